# Bug 305: a request that only queued for too long says that too few nodes answered

Status: fixed.

## How it showed

In [the hostile run](../hostile.md#a-longer-run), a guest's discards of 200 TiB waited 25 s behind each other and failed, which is allowed. The node's log and the client's error blamed "too few nodes", though all were up.

## Cause

Every timeout had that one message, though a timeout doesn't show its cause.

## Fix

The message says only what is known: that the disk didn't serve the request in time, for lack of nodes or because of overload (`front/volume.rs`). The report of a [slow request](../../docs/operating.md#slow-requests) says what it waited for.

## Cost

None.

## Tests

`a_request_that_only_queued_for_too_long_blames_no_node` failed without the fix. The hostile run wasn't repeated at that length.

## Attack

A review only read the message, and found it true of every timeout.
