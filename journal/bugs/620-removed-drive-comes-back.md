# Bug 620: a removed drive comes back at the next restart

Status: fixed.

## How it showed

A tester followed the runbook: `drive add`, and the drive into `kelpie.toml`. With no restart between, it was drained, removed and unmounted. At the next start it was in use again, and the file system under its mount point took 40 MB of objects.

## Cause

A removal was remembered only if the settings named the drive, and those are read only at the start.

## Fix

Every removal is saved. The next start forgets it if the settings don't name the drive then (`drives/src/registry.rs`).

## Cost

Until that start, the drive is listed as `removed`, and counts towards the node's 64.

## Tests

`the_removal_of_an_added_drive_is_remembered_until_the_next_start` and `a_removed_drive_is_remembered_only_if_the_next_start_finds_it_in_the_settings` fail without the fix.
The original case was run again, and the drive stayed `removed`.

## Attack

A tester removed an added drive that the settings had come to name, with a trailing slash and as their only drive. It stayed `removed` through two crashes, and the data directory, though shown as draining, took new objects.
Without the setting it was forgotten. Added, forced out and added again, it was in use after a crash. The disk read back right, and `check` was clean. Nothing was found. Other spellings through links, and the limit of 64, weren't tried.
