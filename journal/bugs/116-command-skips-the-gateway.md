# Bug 116: a rollback goes ahead under a healthy client, if another command has just made it possible

Status: fixed.

## How it showed

In a review, in the simulator. An idle gateway had lost its log during a short cut, and didn't know. `snapshot create` and a rollback to that snapshot were then sent together. Both succeeded, and the client was fenced.

## Cause

The log's writer asks the disk's gateway only about a command that could go ahead. It then waits for a confirming round, and judges the command again. One that had become possible in between was carried out with nobody asked.
A delete that comes with the deletion of the last snapshot takes the same path.

## Fix

Such a command starts again from the top (`Disk::act`).

## Cost

None.

## Tests

`a_rollback_that_another_command_has_just_made_possible_is_refused_under_a_client`, which fails without the fix.

## Attack

A tester cut an idle gateway off while a snapshot was taken elsewhere, healed the cut, and raced a `snapshot create` with five rollbacks to it, on real nodes, five times. Every rollback was refused, and the client read on.
Nothing was found, but there was no control on older programs, so it isn't known whether the window was hit.
