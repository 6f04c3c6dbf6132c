# Bug 1874: small misaligned requests take a gateway past its bound on memory

Status: fixed.

## How it showed

An outside test of the data path kept deep queues of misaligned 1 KiB writes on 256 disks. The node peaked at 933 and 1,027 MiB, against a bound of 768.

## Cause

The gateway completes a change's partial blocks before it waits for room, and NBD charged only the request's own length.

## Fix

NBD also charges a block for each misaligned end of a write or trim. So fewer of them run at once when its memory is short.
In three runs each of the first case, in turn, bc661c56 peaked at 873 to 1,004 MiB, and e4cbe3ba at 511 to 521. That was on four cores. On more, the case also met [bug 2700](2700-spool-threads-outgrow-memory.md).

## Tests

`outages::a_misaligned_change_is_charged_for_the_blocks_that_must_be_completed`, in `kelpie-nbd`. It was written after the fix, and not run without it.
