# Bug 1857: `member drain` says "holds nothing" of a node that is loading its store

Status: fixed.

## How it showed

In an outside test of operations, with some 40 objects still there.

## Cause

A store that is loading, or whose drive is out of service, counts none of its objects.

## Fix

The command waits until every drive serves or is removed. If one has been given up, it fails, and names `kelpie drive remove`.

## Tests

`a_drain_is_not_done_while_a_drive_may_hide_copies` has a missing drive. The outside test has the loading store, and no longer shows the bug.
