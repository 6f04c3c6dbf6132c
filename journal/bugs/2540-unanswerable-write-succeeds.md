# Bug 2540: a vhost-user write whose descriptors are in unshared memory succeeds and saves nothing

Status: fixed.

## How it showed

Reading the relay for [bug 2063](2063-private-dimm-saves-zeros.md) suggested it. A real guest was given a `memory-backend-ram` DIMM that its kernel may use too. Some of its direct writes from there succeeded, though the relay could reach none of their data.

## Cause

A chain whose indirect table was outside the relay's memory was given back with no status written. Linux ignores the length of an answer, and took the zero left by an earlier request for success.

## Fix

Such a request isn't given back, nor is one whose status is outside. Its ring stops there, and the node logs the cause and the way out: `share=on`, and a new boot. No error can be given, so the cost is a guest that hangs.
Ending the relay would show in `disk show` too, but would let any guest block its QEMU.

## Tests

`a_write_whose_status_is_out_of_reach_is_not_answered` fails without the fix. It also takes the way out.
