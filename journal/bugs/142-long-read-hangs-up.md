# Bug 142: a long read with simple replies that fails midway makes the gateway hang up

Status: open.

Known issue: if an NBD client doesn't use structured replies, or sets DF, and a long read fails after its first piece, the gateway closes the connection instead of answering with an error. No wrong data is returned.

## How it showed

In comparing the promises: a running gateway doesn't hang up, but [nbd-memory.md](../nbd-memory.md) records that it does here. A read of 16 MiB whose fifth mebibyte fails ends its connection.

## Cause

A read that exceeds its connection's memory allowance is streamed. A simple reply's header, which says whether the read succeeded, goes out with the first piece, so a later failure can only be told by hanging up (`Hangup::BrokenReply`).

## What was tried

No fix yet. The whole read would have to be held before its header is sent: in memory, which gives up the bound on what clients can make a node hold, or on a drive.

## Cost

None.

## Tests

`a_connection_with_simple_replies_outlives_a_long_read_that_fails_midway` is expected to fail. Its control, `a_connection_with_structured_replies_outlives_a_long_read_that_fails_midway`, passes. DF takes the same branch, but has no test of this.
`a_long_read_that_fails_never_looks_complete` relies on the hang-up, and must change with a fix.
