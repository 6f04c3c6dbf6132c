# Bug 1715: `drive add` of a drive that is not mounted moves data into the folder underneath

Status: fixed.

## How it showed

In an outside test of drives. An operator tried `missing` drives again, and mounted them only afterwards. The mounts hid what had been moved there, and 3 to 7 of 100 saved writes gave errors.

## Cause

A start refused the bare folder, but the command took whatever was there for what the operator meant.

## Fix

The command goes by the remembered mount point too, also after `drive remove`. It says to mount a drive, or to add another folder.

## Tests

`the_folder_under_a_drive_that_is_not_mounted_is_never_added`, in the drives' crate. The outside test no longer shows the bug.
