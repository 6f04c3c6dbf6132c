# Bug 1714: replacing a drive that hung while it was being added aborts the node

Status: fixed.

## How it showed

In an outside test of drives, with "two stores would be open on one drive".

## Cause

The hung drive was `missing`, with its store loaded. `drive add` began to open the new one without closing that.

## Fix

It closes the old store first.

## Tests

`a_drive_that_hangs_at_any_moment_of_being_added_can_be_replaced`, in the drives' crate. The outside test no longer shows the bug.
