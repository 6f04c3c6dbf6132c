# Bug 230: on full drives, a read waits for a write that finds no room, and can fail with it

Status: partly fixed.

Harm: stop.

Known issue: **Full drives.** While drives are full, a migration's destination can't read a block that the source is waiting to write, and the read can fail with that write. Make room before you migrate.

## How it showed

In [the check of the promises](../promise-checks.md), another program filled the drives of all four hosts. An NBD client of a bare name sent three writes and five reads of the same blocks together. The first write was saved.
The other two, and all five reads, got ENOSPC after 25.0 s. S18 says that full drives refuse writes and nothing else.

A probe aimed at it filled four drives, and wrote one block until a write had waited 3 s. On other connections, a read of that block then took 21.8 s, and a read of another took none.

## Cause

A read waits for every unanswered write to its blocks, since that write's client may have died unnoticed. The older block would then show that the write never happened, and it could still land (D12).
A write that lacks room waits in `gateway/order.rs`, or is [withheld](46-full-writeback-disk.md), and reads waited in both places. One that came with the write ran out of time with it.

## Fix

A client that sends a read hasn't given up its own connection's writes. So while a disk lacks space, a read passes those that are still to be answered, in the queue and among the withheld.
Withheld writes that were never answered are no longer in the dirty map, so it has what such a read shows. A VM has one connection to its disk.

A read that waits for another connection's write has 2 s more while the disk lacks space. That write came first, so it has been refused by then.

## What is left

A URL now has [one connection](2480-closed-write-through-a-proxy.md), so only a migration has another. The gateway can't tell whether another connection's client is alive. To let the read by, it would have to fail the write even if room came a moment later, and an error does a guest more harm than a wait.
NBD could instead ask for new evidence of the client before such a write lands, as `witness.rs` does for a doubted one. That wasn't built.

An outside test of recorded requests found that the two waits add up. A read [queued for 24 s](2661-read-waits-behind-its-own-writes.md), and so took its place behind another connection's write that was sent 10 s after it. It failed after 25 s.
It could wait for that write only by passing the 30 s. It could pass it only if the order of a disk's requests went by when each front end first saw them, and a mistake there gives wrong answers. That case has no test of its own.

A later outside test of recorded requests, by a model, showed the migration's case on real nodes of 0.4.0, in 4 runs of 4 (S18, R9). With `--outage wait` the destination's read had no answer in 35 s. In a random run with `--outage fail`, three reads waited 24.6 s, until the source's writes had failed. It hasn't been rerun since [bug 4081](4081-failed-write-lands-after-a-snapshot.md)'s fix changed how withheld writes are kept.

## Cost

A read that can't be made on a disk that lacks space fails after 27 s, and not 25.

## Tests

In `full_vms`, `a_block_can_be_read_while_a_write_to_it_waits_for_room` was an expected failure. `a_read_passes_a_withheld_write_of_its_own_connection_which_is_saved_once_there_is_room` and
`a_read_does_not_fail_with_a_write_that_another_connection_sent_at_the_same_time` are new. `a_write_that_waits_for_room_never_lands_after_another_connection_has_read_the_older_block` guards the reason for the wait.
`a_block_can_be_read_while_another_connections_write_to_it_waits_for_room` is expected to fail.
Since 0.4.0 the other connection is a migration's destination. Its read has no 2 s more, and times out with the write, so `a_read_does_not_fail_with_a_write_that_another_connection_…` is expected to fail too. The 2 s are tested on one connection, by `a_read_does_not_fail_with_a_write_that_was_sent_a_moment_before_…`.

## Attack

A review read who shares a connection's identity, the serials of withheld writes, and the dirty map without the unanswered ones, for D4 and D12 to D14. It found no wrong read, and added two tests:

- `a_read_that_passes_a_waiting_write_shows_the_cached_one_beneath_it`, whether the waiting one is then saved or given up.
- `a_write_that_failed_for_lack_of_room_never_lands_after_its_own_connection_has_read_the_older_block`. A write that has failed stays withheld while a later one waits. A read of its blocks waits for that too, even on the same connection.

With the passing and the 2 s switched off, the first of those fails, as do `a_block_can_be_read_while_a_write_to_it_waits_for_room`, `a_read_passes_a_withheld_write_…` and `a_read_does_not_fail_with_a_write_…`.
With reads made to pass every write, both tests of what `never_lands` fail.

On four real processes, three writes and five reads were sent together on one connection. The reads were right after 2.0 s, and the writes got ENOSPC after 25 s. The probe with another connection still takes 22 s.
