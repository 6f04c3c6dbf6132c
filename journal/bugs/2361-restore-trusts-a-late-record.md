# Bug 2361: a resumed restore believes a record of progress that landed late

Status: fixed.

## How it showed

An outside test of the operator's tools held up the command that takes a restore's snapshot `packs-N`, until a repeat had rolled the draft back. It interrupted the repeat too. A third run exited 0, with 1,024 of 5,120 blocks missing.

## Cause

The snapshot's name said how much the draft had when the command was sent, and its contents were of when it landed. A rollback doesn't supersede a snapshot's ticket.

## Fix

A record counts only with a *seal*: a second snapshot, whose name has a digest of the record's name and contents. The restore asks for that after it has seen the record taken while it still had the draft open. A seal is therefore true whenever it lands.

Having a rollback supersede snapshots was only thought about. It wouldn't help beside a node of 0.2.0, nor when a stranger writes the draft before the command lands.

It costs one more snapshot for each 128 MiB. A draft of 0.2.0 has no seal, so its restore begins again. If 0.2.0 finishes a restore that this release began, it can leave `packs-seal-...` snapshots on the new disk, which may be deleted.

## Tests

`a_resumed_restore_believes_no_record_that_came_late` fails without the fix. The outside test's script no longer shows the bug.
