# Bug 2082: `check` and `drive list` aborted if stderr was full or closed

Status: fixed.

## How it showed

A review of the code.

## Cause

They printed a note with `eprintln!`, which panics.

## Fix

They use `output::note`, and clippy now refuses those macros in the command's crate.

## Tests

`a_note_that_cannot_be_printed_ends_no_command`. It wasn't seen to fail for this reason, since the fix came before its last form.
