# Bug 1140: a guest that had migrated without writing went back with its parts reversed

Status: fixed.

## How it showed

[An attack](../attack-on-clients.md) on real nodes. A client moved from n1 to n2 and only read, as a VM does with an idle second disk. n1 wasn't detached, and `migrate --to n1` succeeded, with n1's old export.
The new client at n1 wrote. The one at n2 was then resumed, and could read and write, and its write gave the one at n1 only errors.

## Cause

The log learns that a guest has arrived only from its first write. Until then it took `migrate --to` the source for a repeat. So n2 stayed the destination, and any write there ended n1's part. A write during the copy would do that too, and the guest would arrive to a dead disk.

## Fix

While two parts are listed, `migrate` succeeds only for the destination. The same slip was refused already if the guest had written. A repeated `attach` still gives the source's export.

Swapping the parts was only thought about. A late or mistaken command would then reverse a migration that is under way.

## Tests

`a_guest_that_arrived_without_writing_goes_back_one_way_too`. The model had taken a migration's direction from the order of the parts, as the product does. It now takes it from the operator's commands, and finds the harm without `DetachBeforeReturn`.
