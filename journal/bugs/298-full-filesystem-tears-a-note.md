# Bug 298: a full filesystem lets a replaced VM reach its successor's disk

Status: fixed.

## How it showed

In a review of [bug 27](27-unseen-process.md)'s fix, and then by hand on a full tmpfs, which took the first page of such a write and refused the rest. No real node was made to show it.

## Cause

The note beside a VM's socket is rewritten in place. If it grew into a page that there was no room for, its start was the new note's and the rest was missing.
The node's next process takes a note that makes no sense for none, as after a power cut, and so forgot which processes had had which exports.

## Fix

The part beyond the old end is written first (`node/sockets/note.rs`). If that fails, the old note is whole, and what follows it is ignored. The client that was being noted is refused, as before.

That relies on a filesystem that overwrites in place without new room, as tmpfs, ext4 and XFS do. [Bug 470](470-kill-tears-a-long-note.md) has the rest.

## Cost

One more system call when a note grows.

## Tests

`a_note_that_has_no_room_to_grow_is_left_whole` fails without the fix.

## Attack

A review saw that test fail without the fix. By reading, a crash between the two writes leaves the old note whole too.
