# Bug 1854: a host's first added drive takes its room away at the next restart

Status: fixed.

## How it showed

In an outside test of operations. A small drive was added by command, and then to the settings, as the runbook says. The next start drained `--data` into it, and writes failed for lack of room.

## Cause

A start took any first `--drive` to mean that the objects should leave `--data`.

## Fix

Settings that name a drive which a command has added leave `--data` as it is. A first `--drive` that was never added still drains it, as documented, and `drive drain --cancel` now [lasts](1855-the-data-folder-drains-again.md).

## Tests

`naming_an_added_drive_in_the_settings_does_not_drain_the_data_directory`, in the drives' crate. The outside test no longer shows the bug.
