# Bug 534: an NBD read or write of over 32 MiB is refused

Status: partly fixed.

Harm: error.

Known issue: An NBD read or write of over 32 MiB is refused with `EINVAL`. QEMU and other clients that heed the size which the node announces never send one.

## How it showed

A tester of the clients sent requests of 32 MiB and 512 bytes. Promise D15 says that requests of any size work.

## Cause

`is_oversized` in `nbd/src/request.rs` refuses them on purpose. 32 MiB is the protocol's customary bound, and the handshake announces it. A write that claimed more was taken for garbage, so the connection was closed.

## Fix

Such a write's payload is read and thrown away, like that of any refused write, and the connection lives. Only one that is also longer than the whole disk is still taken for garbage.

## What is left, and why

Serving them wasn't built. A write that waits for evidence of its client is taken into memory whole (`nbd/gate.rs`), so 32 MiB is what bounds that, and a length can be 4 GiB.
A read that has begun is seen through when its node stops, and one with DF is padded to its end if it fails. Those rest on the same bound.

## Cost

None.

## Tests

`a_connection_outlives_a_write_that_is_too_long` fails without the fix. `a_read_may_be_of_any_size` and `a_write_may_be_of_any_size` are expected to fail.

## Attack

A tester sent writes of 32 MiB and one byte, 32 MiB and 512 bytes, the whole of a 128 MiB disk, and 40 MiB that ran past its end. Their payloads were made of valid write requests. Each was sent with simple and structured replies, in a migration and outside one.
All got `EINVAL`, the block that the payload aimed at was unchanged, and the connection went on serving. A write of exactly 32 MiB was served. Nothing was found. The changed test, which was only read, asks for the same as before.
