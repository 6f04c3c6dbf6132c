# Bug 1838: a late `reconnect` takes effect after its repeat, and after a rename

Status: fixed.

## How it showed

An outside test of the API held a `reconnect` in a paused node, repeated it, and renamed and grew the disk. The late one hung up on the renamed disk's client.

## Cause

Neither `reconnect` nor `flatten` passed its ticket on.

## Fix

Both take it to the disk's writer. A reconnect goes on record like any command. A flatten's step is only checked against renames, since its steps may come in any order. In format 10 the reconnect's record is a call of its own, and a flatten isn't checked.

## Tests

`a_reconnect_or_flatten_that_was_held_up_is_superseded`. It wasn't run without the fix. The outside test's script no longer shows the bug.
