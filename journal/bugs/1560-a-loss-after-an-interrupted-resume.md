# Bug 1560: one loss after a resume that was cut short takes `accept-loss`

Status: fixed.

## How it showed

In [an attack](../attack-on-repeated-resumes.md), in the simulator. Of 60 random runs with repeated resumes and two lost folders, 2 ended with a stopped log. Those two weren't traced.

A script needs only one loss. n0, n3 and n4 resume, the power fails, n4 is emptied, and all five start. With syncs of 100 ms, the disk waited at 8 of 74 instants of the second cut: 0.4 s for its own log, and 0.4 s for its shard of the catalog.
After `accept-loss --keep` with every node, it had its last saved writes in all 8.

## Cause

Absent keepers [count as losses while the roster is provisional](../../docs/internals/log.md#resuming), since a commit may not have reached all three that went on. Two of them and the emptied one make three.
The absentees are on the parent branch, so the log looks like [a fork](../forks.md).

## Fix

Nothing is served in a branch until three keepers have a roster of it that isn't provisional. So if every member has answered and the newest roster still is, the branch has only what its parent had. A takeover that would otherwise need a salvage then **retracts** the branch: it counts as only proposed, and the absentees count as before (`log/retraction.rs`).

A keeper of 0.2.0 would drop its records on such a roster, so this begins with `cluster upgrade`. Absentees are still losses in the cases of [bug 1600](1600-absent-hosts-count-as-losses.md).

## Tests

`resuming::a_disk_bears_one_loss_after_a_resume_that_was_cut_short` failed before the fix. Every scenario of the model of histories runs the rule, and `histories_resume_cut_short` stops without it.
