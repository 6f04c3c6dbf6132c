# Bug 142: a long read with simple replies that fails midway makes the gateway hang up

Status: partly fixed.

Known issue: if an NBD client doesn't use structured replies, and a long read fails after its first piece, the gateway closes the connection instead of answering with an error. No wrong data is returned.

## How it showed

In comparing the promises: a running gateway doesn't hang up, but [nbd-memory.md](../nbd-memory.md) recorded that it does here, and when a read has DF set. A read of 16 MiB whose fifth mebibyte fails ended its connection.

## Cause

A read that exceeds its connection's memory allowance is streamed. Its header, which said that the read had succeeded, went out with the first piece, so a later failure could only be told by hanging up (`Hangup::BrokenReply`).

## Fix

With DF, the chunk of data no longer claims to be the last. If a piece fails, the chunk is padded with zeros and an error follows, as the protocol says (`nbd/outbox.rs`).

## What is left, and why

A simple reply has its error in front of its data, so the whole read must be held before a byte is sent, and then until the client has taken it. That is 32 MiB for each of 4,096 connections, in a node that has 64 MiB for them all. If reads
waited their turn for it, two clients that take no replies would stall the others for ever. Reading twice doesn't help, since the second time may fail. So memory alone can't keep this promise, the bound on memory and the limit of 30 s.

The spool could hold such reads while its drive has room, at the price of writing each one there, with or without a fault. That was only thought about. QEMU uses structured replies.

## Cost

A long read with DF ends with one more chunk, of 20 bytes.

## Tests

`a_connection_outlives_a_long_unfragmented_read_that_fails_midway` failed without the fix.

`a_connection_with_simple_replies_outlives_a_long_read_that_fails_midway` is expected to fail. `a_long_read_that_fails_never_looks_complete` relies on the hang-up, and must change with a fix.

## Attack

A review read the padding for a second chunk of it, for a reply that comes in between, and for memory that is not counted, and found nothing. The test client counts only chunks of data now, which is what DF limits. Spooling a simple reply still has not been tried.
