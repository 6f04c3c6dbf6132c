# Bug 1716: a command on the drives of a node whose `--data` is full blames missing nodes

Status: fixed.

## How it showed

In an outside test of drives. `drive add` exited 3 with "too few nodes answer", with every node up.

## Cause

The list of drives is in two files, so any failure to save it was reported as an unknown outcome.

## Fix

After a save that found no room, the node reads the list back. If it is the new one the command goes on, and otherwise it is refused, with the reason and the room to free.

## Tests

`a_full_data_directory_is_named_as_the_reason_for_a_refusal`, in the drives' crate. The outside test no longer shows the bug.
