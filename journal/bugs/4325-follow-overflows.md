# Bug 4325: a vm-host aborts any node with one number in its ticket

Status: fixed.

## How it showed

An outside test of tokens, by a model, sent `follow` with a count of 2^64 - 1, beside a detach of the source. The node aborted on an overflow.

## Cause

A detach that finds no part is done before its count is judged, and `follow` then adds one to that.

## Fix

The sum saturates, and [the API refuses such a ticket](4326-ticket-from-the-future.md) for every caller. No other code does sums with a ticket's counts.

## Tests

`a_follow_whose_count_is_the_greatest_is_refused`, in the simulator, and the table of bug 4326.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
