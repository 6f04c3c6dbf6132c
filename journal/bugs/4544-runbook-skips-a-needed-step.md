# Bug 4544: the runbook's restore with deleted anchors leaves every disk stopped

Status: open.

Harm: stop.

Known issue: **Restoring or rolling back hosts.** The steps for restoring a whole cluster say to skip `accept-loss` if you deleted the anchors. If those anchors were evidence, as with `anchor` set, every disk then stays stopped. Run `kelpie cluster accept-loss --yes` when `status` asks for it. No test repeats it.

## How it showed

In two outside tests by models, of recorded requests and of old bugs, in 4 runs of 4 and 2 of 2. `confirm-voter` exited 0, and health stayed `unavailable`. `accept-loss` brought the disk back with the right bytes. Deleting the anchors is also the way round [bug 3220](3220-restore-leaves-former-hosts-out.md).

## Cause

A folder whose anchor was evidence and is gone counts as old, and its logs as lost (`membership/src/anchor/mod.rs`), as the nodes' logs confirm. So deleted anchors do show the restore, against [the runbook](../../docs/recovering.md#restoring-a-whole-cluster). The fault model's words on a host that is left out seem to rest on the same belief. The simulator's test runs `accept-loss` either way.

## Fix to try

No fix has been tried. The code is on the safe side, so mend the runbook: skip that step only if the anchors were restored, or were no evidence. Test its branch with deleted anchors that were evidence.
