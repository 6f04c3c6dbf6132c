# Bug 2364: `backup restore` says that a free name is taken

Status: fixed.

## How it showed

An outside test of the operator's tools began two restores at once. One exited 1, in the words that mean that a restore has finished.

## Cause

It passed on the refusal of its draft's creation.

## Fix

It looks for the draft again.

## Tests

`a_restore_goes_on_with_a_draft_that_is_created_just_before_its_own` didn't pass without the fix. The outside test's script no longer shows the bug.
