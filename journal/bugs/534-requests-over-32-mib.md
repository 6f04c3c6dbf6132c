# Bug 534: an NBD read or write of over 32 MiB is refused

Status: fixed.

## How it showed

A tester of the clients sent requests of 32 MiB and 512 bytes. Promise D15 says that requests of any size work.

## Cause

`is_oversized` in `nbd/src/request.rs` refuses them on purpose. 32 MiB is the protocol's customary bound, and the handshake announces it. A write that claimed more was taken for garbage, so the connection was closed.

## Fix

They are served, in pieces like any long request. A length can be 4 GiB, so three things that rested on the bound have changed:

- A write that waits for evidence of its client isn't taken into memory whole, if it is over 32 MiB. Its client is challenged at once, with one byte.
- Such a read is left unanswered when its node stops, and isn't seen through.
- The padding of a failed read with DF takes no memory.

The handshake still announces 32 MiB. A write that is also longer than the whole disk is still taken for garbage.

## What 0.3.0 left

Each stall of a second, and each overtaking by another connection, made the rest of a URL's write need new evidence. NBD lets a server send only four bytes ahead of a reply, so the fifth wait timed out.
A URL now has [one connection](2480-closed-write-through-a-proxy.md), and its writes need no evidence. A migration's still can, which is [bug 591](591-live-client-is-hung-up-on.md).

## Cost

None.

## Tests

`a_read_may_be_of_any_size` and `a_write_may_be_of_any_size` were expected failures. `nbd/tests/nbd/oversized.rs` checks every byte, the memory and a shutdown. There, `a_write_that_stalls_again_and_again_succeeds` has nine stalls.

## Attack

An earlier fix only kept the connection open. A tester sent writes of 32 MiB and one byte, 32 MiB and 512 bytes, the whole of a 128 MiB disk, and 40 MiB that ran past its end. Their payloads were made of valid write requests. Each was sent with simple and structured replies, in a migration and outside one.
All got `EINVAL`, the block that the payload aimed at was unchanged, and the connection went on serving. A write of exactly 32 MiB was served. Nothing was found. The changed test, which was only read, asks for the same as before.
