# Bug 534: an NBD read or write of over 32 MiB is refused

Status: open.

Known issue: an NBD read or write of over 32 MiB is refused, and such a write also closes the connection. QEMU and other clients that heed the size which the node announces never send one.

## How it showed

A tester of the clients sent requests of 32 MiB and 512 bytes. Promise D15 says that requests of any size work.

## Cause

`is_oversized` in `nbd/src/request.rs` refuses them on purpose. 32 MiB is the protocol's customary bound, and the handshake announces it. A write that claims more is taken for garbage, so the connection is closed.

## What was tried

Nothing. Long requests are already cut into pieces, but the spool's shares and the time limits of long requests were worked out for 32 MiB, and a length can be 4 GiB. Lifting the bound needs all of those checked again.

## Cost

None.

## Tests

`a_read_may_be_of_any_size` and `a_write_may_be_of_any_size` are expected to fail.
