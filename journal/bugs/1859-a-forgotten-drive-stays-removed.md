# Bug 1859: a new drive at a forgotten drive's path is left unused

Status: fixed.

## How it showed

In an outside test of operations. The new drive was `removed`, and `status` had no warning.

## Cause

A start forgot a removed drive only in memory.

## Fix

It saves the list once the node has joined.

## Tests

`a_new_drive_at_the_path_of_one_that_was_forgotten_is_used`, in the drives' crate. The outside test no longer shows the bug.
