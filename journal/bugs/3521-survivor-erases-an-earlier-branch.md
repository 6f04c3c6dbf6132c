# Bug 3521: a node that runs on through a restore erases restored logs of an earlier branch

Status: fixed.

## How it showed

By reading, while tracing [bug 3520](3520-survivor-seats-restored-keepers.md). `a_writer_that_never_stopped_erases_no_restored_log_of_an_earlier_branch` repeated it.

## Cause

The survivor's writer finds one or two seats gone, and installs the log on their keepers before a third refusal deposes it. An install erases whatever is of another branch. That is right for one host that went back, and the keeper can't tell the two apart by the message.
A record is on three keepers. If those were the two and the survivor, whose side is given up, no copy is left.

## Fix

The keeper asks the writer's other keepers itself (`log/src/keeper/backups.rs`). It finds the newest roster of the writer's generation, and goes on only if a quorum of its first set answers as those very seats. Restored keepers have rebooted, so they don't.

It asks before any install that would erase a log which it has had since before its reboot, and before any install at all if it knows that it is on a copy. The same proof guards pointers and retirements ([bug 3600](3600-survivor-points-restored-homes-away.md)).

- It needs no new message, so it holds in format 11, and against a survivor that runs 0.3.0.
- The proof is made by the process that erases, so no restore can come between the two, however the writer pauses.
- An erasure needs no sign of a restore to be questioned, so hosts that went back with their anchors ask too.

It costs the newcomer about six small calls, in one or two round trips, and only in those cases.

A restored host may itself still run 0.3.0, and then asks nobody. So until `cluster upgrade`, a writer has its old set confirm it before each install and each round of pointers.

The model `late_writers` has a counterexample without the proof, and another if the writer's own confirmation stands in for it.

| Option | |
|---|---|
| Refuse, until the writer has asked for the keeper's seat, been confirmed, and sent a `ConfirmedInstall` that names the seat | Built first, and removed. A writer of 0.3.0 can't send that, so it was off before format 12. It took three round trips, guarded only installs, and only on keepers that had noticed their restore. |
| Confirm before installing on a seat that is gone | Built, for every install, and kept only for keepers of 0.3.0. By itself it does nothing about a survivor of 0.3.0, or a restore between the confirmation and the install. |
| Have the keeper ask the writer `IsWriting` | Only read. That check counts a refusal as an answer, so it proves nothing. The wrong guess was that a keeper which can't ask the writer can ask nobody. |
| Have the keeper run an ordinary poll | Only read. A poll ends at the first strong roster, which may be that of keepers that a salvage gave up, so the real writer could be refused for good. |
| Erase at the first brief, and not at the install | Only thought through. The keeper must meanwhile answer for two branches, and a writer of 0.3.0 briefs at once. |

## What no keeper can refuse

**Hosts that are restored one at a time, into a running cluster.** While three of a log's seats run on, a restored keeper is a host that has gone back alone, and promise P5 has it catch up. It has the same bits, and gets the same answers, whether or not an operator means to restore more hosts later. So it is repaired, and is then a host of the later history. No saved write is lost by that, since the running quorum has them all. It is no restore, which is why the runbook stops every node first.

**A restored host that still runs 0.3.0** has that release's bug: it takes any install, whenever that arrives. A survivor of 0.4.0 sends none, unless the hosts are stopped, restored and started again between its confirmation and its install. Upgrading that host ends it.

## Tests

In the simulator's `left_out::`, `a_writer_that_never_stopped_erases_no_restored_log_of_format_11` was the expected failure. `…_erases_no_log_of_keepers_that_ask_nobody` has the keepers' rule off, as in 0.3.0.
The log's `a_late_install_erases_no_restored_log` sends a bare install, as a writer of 0.3.0 does, to keepers with no sign of their restore. It fails with `TrustLateWriters`. [An outside check](../outside-comebacks.md) ran real processes of 0.3.0, and found [bug 3822](3822-old-survivor-hides-the-fork.md).
