# Bug 740: `member remove` asks for `--yes` over a disk that is deleted while it runs

Status: fixed.

## How it showed

An attack on [bug 623](623-new-disks-said-to-be-lost.md#attack)'s fix found it. While three clients created and deleted disks, 10 questions of 78 named one that "could not be looked over in time". Nothing was lost, and a repeat went ahead.

## Cause

Dead disks were told from the catalog's checkpoints, and from the records that its keepers had when they first answered. A disk that was deleted after that answer, and was in no checkpoint as dead yet, was examined when its log had gone.
The simulator shows it once the drives are slow enough for the checkpoints to lag.

## Fix

After the examination, the catalog is asked about each disk that would be named for its data. Those that it calls dead are struck off (`node/src/stakes/mod.rs`). That is the proof on which a disk's log and objects are freed, so it can hide no loss.
If the catalog doesn't answer in time, the rest stay listed.

## Cost

When some disk's data is at stake, the question takes one query more for each such disk, and at most 2 s more in all.

## Tests

`a_disk_that_is_deleted_while_a_dead_node_is_awaited_is_not_at_stake` fails without the fix. `a_disk_that_loses_all_its_keepers_is_at_stake_among_creations` checks that a real loss is still named.
The original case was run again with a test build, and named no disk in 30 questions. Nor did that build without the fix, so this shows little.

## Attack

A tester ran the first case again with a release build, and no disk was named in 50 questions. Nor in 50 more, in which the deleted disks also had data, snapshots and clones. No build without the fix was run beside it.

Then three of eight hosts were killed, with the only copies of some disks, while clients went on creating and deleting others. `member remove` and `accept-loss` were asked 30 times with the catalog whole, and 14 times with four of its shards stopped.
Every answer named each disk that `disk locate` had shown to be at stake, and a deleted disk whose clone still needed it. None named a disk that came and went.
