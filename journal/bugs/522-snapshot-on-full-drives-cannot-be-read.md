# Bug 522: a snapshot that is taken on full drives can't be opened

Status: fixed.

## How it showed

A tester of the core found it, with no fault. `kelpie snapshot create` succeeded on full drives. Opening the snapshot then failed after 25 s, saying that too few nodes answer. It also hit an idle disk, whose patches had to become pages.

## Cause

A snapshot was read only from objects, so it waited for a checkpoint, which needs room.

## Fix

If the disk's write-back has no room, the snapshot opens at once, and the disk's writer makes its reads (`crates/disk/gateway/src/disk/tail_snapshot.rs`). It lays the records of the tail that lead up to the snapshot over a stored inode, as it does [after a rollback](47-rollback-on-full-drives.md).
Once a checkpoint covers the snapshot the writer says so, and that connection reads from objects.

Refusing the snapshot wouldn't do: the drives may fill just after it is taken, and a copy is what an operator needs then.

A salvaged log that has yet to leap serves no such reads, since its records may never have been committed. A clone still waits for room: that is [bug 523](523-clone-waits-for-room.md).

## Cost

A new call, `ReadSnapshot`, and a field in a disk's description (wire 9). Until it is stored, such a snapshot needs its disk's writer, which goes through the tail once for each MiB that is read.

## Tests

`a_snapshot_that_is_taken_while_the_drives_are_full_can_be_read` failed without the fix. `a_snapshot_that_has_found_no_room_is_read_across_a_takeover_until_it_is_deleted` has an inherited staged write.
`every_snapshot_reads_right_whether_or_not_it_has_found_room` checks a snapshot's blocks and extents after each step of a random schedule, and 125 more seeds passed.

## Attack

A tester ran four random schedules on real processes with full drives, and compared every block of snapshots with a model, through new connections, old ones and `disk export`.
They had 170 snapshots, 75 rollbacks, 49 kills of the gateway and 26 pauses of two hosts, with trims, deletes, growth, and room that came and went. No read was wrong or failed.

Such a snapshot was also read while a reserved disk's node and another were paused, and while a `writeback` gateway was cut off. Both guests' flushes then succeeded, with their data intact. One of 8 TiB, nearly empty, was exported in 33 s.
A salvage wasn't tried. The random schedule's test that was changed runs the same seeds and assertions.
