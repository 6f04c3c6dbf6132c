# Bug 142: a long read with simple replies that fails midway makes the gateway hang up

Status: partly fixed.

Harm: error.

Known issue: **Guests' requests.** If a long read fails midway, and the NBD client doesn't use structured replies, the gateway hangs up instead of returning an error. That takes under 2 GiB free in `--data`, or a read of hundreds of MiB. Keep 2 GiB free, or use structured replies.

## How it showed

In comparing the promises: a running gateway doesn't hang up, but [nbd-memory.md](../nbd-memory.md) recorded that it does here, and when a read has DF set. A read of 16 MiB whose fifth mebibyte fails ended its connection.

## Cause

A read that exceeds its connection's memory allowance is streamed. Its header, which said that the read had succeeded, went out with the first piece, so a later failure could only be told by hanging up (`Hangup::BrokenReply`).

## Fix

With DF, the chunk of data no longer claims to be the last. If a piece fails, the chunk is padded with zeros and an error follows, as the protocol says (`nbd/outbox.rs`).

A simple reply has its error in front of its data, so such a read is now done in full before a byte is sent. All but its first piece waits in a file without a name, with a checksum for each block (`nbd/long_read.rs`).
These files share the spool's bound. The whole read has one time limit, where each piece had its own.

## What is left, and why

If the spool has no room, or its drive fails or takes half a second, the read is streamed as before. The whole of it would have to be held until the client has taken it. That is 32 MiB for each of 4,096 connections, in a node that has
64 MiB for them all. If reads waited their turn for that, two clients that take no replies would stall the others for ever. Reading twice doesn't help, since the second time may fail. Refusing the read would give an error with no fault, every time.
So with nowhere to put it, the bound on memory, the limit of 30 s and this promise can't all be kept.

## Cost

A long read with DF ends with one more chunk, of 20 bytes. A simple reply that exceeds its connection's allowance, which is 8 MiB at most, is written to `--data` and read back, unsynced, with or without a fault. That wasn't measured. QEMU uses structured replies.

## Tests

`a_connection_outlives_a_long_unfragmented_read_that_fails_midway` failed without its fix. `a_connection_with_simple_replies_outlives_a_long_read_that_fails_midway` was expected to fail, and passes now that its server has a spool, as a node does.
Both were later run with the padding and the spooling switched off, and both failed because the gateway hung up.
`a_long_simple_reply_has_every_byte_whether_or_not_it_can_be_spooled`, `stalled_clients_spool_a_bounded_amount_and_starve_nobody` and `bytes_that_the_drive_has_damaged_are_not_given_back` check the file. No test has its drive hang.

`a_connection_outlives_a_long_read_that_fails_midway_on_a_drive_too_full_to_spool` is expected to fail.

## Attack

A review read the padding for a second chunk of it, for a reply that comes in between, and for memory that is not counted, and found nothing. The test client counts only chunks of data now, which is what DF limits.

A second review read the spooling, and ran nothing new. The file has no name, its blocks are checked, and bytes that can't be read back are read from the disk again. It found no wrong byte and no memory without a bound.
Two suspicions are left. Closing these files on a hung drive takes a blocking thread each, of 32. And stalled clients can hold most of the bound that other guests' queues share.
