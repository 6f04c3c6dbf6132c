# Bug 1843: a tenant's escape codes reach the operator's terminal

Status: fixed.

## How it showed

An outside test of the API attached a disk at a socket whose name had ESC and a newline. `disk show` printed them as they were.

## Cause

Only a path's length was checked.

## Fix

A path with a control character is refused, as an owner is. One that 0.2.0 has stored is shown quoted. Names and labels allow no such characters.

## Tests

`a_misspelt_node_or_a_control_character_in_a_path_is_refused_at_once`. It wasn't run without the fix. The outside test's script no longer shows the bug.
