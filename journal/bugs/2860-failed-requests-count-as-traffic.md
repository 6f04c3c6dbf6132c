# Bug 2860: a failed request's length counted as traffic, and could overflow the count

Status: fixed.

## How it showed

The `commands` fuzzer failed a run of CI, at its 259th input: a read of nearly 2^64 bytes was refused, and the gateway then panicked while counting it. That input fails every time. The smoke run has a new random seed each time, and the runs before it had passed.

NBD and vhost-user can't ask for such a length. What their users could see is that `kelpie top` and a disk's metrics showed bytes for requests that had failed.

## Cause

Each disk's counts took the length that was asked for, whatever the outcome. They were added after [the long runs](../fuzzing.md#the-long-runs) of that fuzzer, so only smoke runs had tried them.

## Fix

Only a request that succeeded adds its bytes, and its length has been checked by then. A saturating sum would have ended the panic, and kept the false figure.
The first fix missed the node's own counts, which took each length as its request began. An outside test of the fix found that.

## Tests

`insight::a_failed_request_adds_no_bytes_to_its_disks_traffic` fails without the fix. So does the `commands` fuzzer, which now has that input as a seed. `a_failed_request_adds_no_bytes_to_its_nodes_traffic` is for the node's counts, and fails without their fix.
