# Bug 46: a `writeback` disk that fills the cluster can't be opened, trimmed or deleted

Status: fixed.

## How it showed

The guest got ENOSPC, and left. `status` said to delete data, and `disk delete`, `disk show` and a new connection each failed after 25 s.

## Cause

Records that full keepers refused were abandoned only if no write was under way and none had been answered. Otherwise every command waited behind them in the log, and so did the checkpoint that would have made room.
The same went for a `writethrough` disk whose guest always had a write under way, or was told to wait without end.

## Fix

No refused record stays in the log (`crates/disk/gateway/src/disk/shortage.rs`). After a second they are abandoned, whoever waits for them, and the gateway **withholds** the writes: it keeps them in memory, and appends them again when the keepers say that they have room.
New writes stay out of the log until then too, so a guest that keeps trying no longer costs a takeover each time.

Reads show withheld writes that were answered, and a trim may pass them. A flush, a snapshot and a migration wait for them. The log keeps saying that the disk has unsaved writes, so a gateway that dies has the VM told.

An answered write is given up only by `disk detach --force`. Without that flag the detach is refused, and the refusal names both ways out. Answering from memory only what the keepers have room for would avoid that, but logs and other programs share
a drive, so no keeper can promise room.

## Cost

Protocol: a new refusal, `NoRoomForCachedWrites`. Deleting such a disk takes `detach --force`, or room made elsewhere. New writes wait while a refused record is on its way to another keeper.

## Tests

In `full_vms`: `a_writeback_disk_that_fills_the_cluster_can_be_deleted`, `cached_writes_that_find_no_room_are_read_and_trimmed_and_saved_once_there_is_some`,
`a_flush_does_not_succeed_over_cached_writes_that_were_lost_while_they_waited_for_room` and `a_write_that_waits_for_room_without_end_holds_up_no_command`.

The first was an expected failure that wanted a detach without `--force` to succeed. That would lose answered writes while their gateway lives, so it now checks the refusal, and follows its advice.
`answered_writes_are_not_given_up_for_a_delete_that_never_happens` relied on the delete hanging. Its sender now gives up within the second before the records are abandoned, and `answered_writes_are_not_given_up_for_a_delete_that_is_refused` has a later one.

The original case, on five real processes with a reserved `writeback` disk, now gets ENOSPC, and can then be shown, opened, read, detached and deleted. That one run left no cached write unsaved, so it needed no `--force`.

## Attack

A review read the order of withheld writes, trims and partial blocks, their serials, and each way to a flush, snapshot, migration, detach or stop. It found nothing wrong.

`full_schedules::cached_writes` has four lanes write, trim, read, flush and take snapshots while drives fill, keepers restart and the gateway is cut off. It ends with a flush, or else a SIGTERM that must wait for room, and checks every sector
after a restart. Some 90 seeds passed, about a quarter of them by way of SIGTERM. Migration wasn't run.

The four tests above fail with the fix taken out. The first read only one block after `detach --force`, and now checks that a flushed write is kept and only the newest are given up.

A later review had takeovers treat answered writes as unanswered, and both tests of the delete failed. The original script, the audit's `full` and `rot`, and the real-process tests of full drives passed once each after the fix for [bug 230](230-read-waits-for-a-refused-write.md).
