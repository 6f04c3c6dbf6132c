# Bug 1837: a snapshot's attach and detach ignore their tickets

Status: fixed.

## How it showed

An outside test of the API held `detach img@s` in a paused node, repeated it elsewhere, and attached the snapshot again. The late detach closed the new socket.

## Cause

No log knows of a snapshot's sockets, so the ticket was dropped.

## Fix

The sockets' node judges the ticket against the disk's log, records the command there, and carries it out, under one lock. An attach is superseded by a later detach of that snapshot at that node, and the other way round. Two of a kind don't conflict, or many VMs that start at once would keep each other repeating.

Each costs a record in the disk's log. While the drives are full none is written, so a command made then supersedes nothing. In format 10 the node that is asked judges, and a pause just after that can still make the command late.

## Tests

`an_attach_or_detach_that_was_held_up_does_not_undo_a_later_one`. It wasn't run without the fix. The outside test's script no longer shows the bug.
