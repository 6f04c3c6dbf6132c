# Bug 1855: a restart undoes `drive drain --cancel`, or `drive add`, of the data folder

Status: fixed.

## How it showed

In an outside test of operations. The node was out of space with 70G free in `--data`.

## Cause

The data folder's entry was marked as named by the settings, though it wasn't. So each start forgot it, and made a new one that was draining.

## Fix

It is marked as not named. A command that was given to 0.2.0 must be given once more.

## Tests

`commands_on_the_data_directory_outlast_a_restart`, in the drives' crate. The outside test no longer shows the bug.
