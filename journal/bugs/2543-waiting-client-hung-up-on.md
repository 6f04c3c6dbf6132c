# Bug 2543: a restored node hangs up on a client that waits at a path which has changed hands

Status: fixed.

## How it showed

A tester's reading suggested it, and a test of stale notes excused it. A node came back with an old folder and an old note, and a new client waited at a path that had since gone to another disk.

## Cause

The node closed the remembered socket before it opened the right one, and the waiting clients went with the task that had accepted them.

## Fix

They now belong to the path, and are kept for 25 s after it is closed. One that connects in the instant between the two still has to try again.

## Tests

`a_stale_note_gives_no_new_client_the_disk_that_its_path_once_had` no longer has the excuse, and fails without the fix. Its client speaks NBD, and vhost-user clients wait in the same code.
