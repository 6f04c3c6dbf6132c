# Bug 2270: a checkpoint's last fields are taken for absent if they can't be decoded

Status: fixed.

## How it showed

In an outside reading of the code. No release writes such a checkpoint, so it never showed in a run. A later release's kind of mirror would have become an ordinary disk.

## Cause

Checkpoints of format 9 end before three fields, and any error in those was taken for that end.

## Fix

Only the end of the input is. Any other error fails the decoding, which stops that disk. Nothing else in the source reads a field in that way. It costs nothing.

## Tests

`a_last_field_that_cannot_be_decoded_is_not_taken_for_an_absent_one`, in the `inode` crate. It wasn't run without the fix.
