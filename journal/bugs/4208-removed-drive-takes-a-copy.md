# Bug 4208: `drive remove` can take a copy away with a drained drive

Status: fixed.

## How it showed

An outside test of repair, by a model, saw it by reading. It was then shown on the simulated drives.

## Cause

The command checked that the drive was empty, saved the list of drives, and closed it. A draining drive is still the last resort when the others are stalled or full. So during the save it could take a copy, and answer for it.

Closing it then counted as the loss of a drive, and had the cluster copy its data afresh. So it cost one copy, without `--force`. To lose data, that had to be the last one.

## Fix

From the check on, the drive takes nothing, and answers for nothing that is under way. If the list can't be saved, it serves again.

## Cost

A write that has no other drive is sent again.

## Tests

`a_drained_drive_takes_no_copy_while_it_is_being_removed`, in `drives`.

Without the fix the copy was answered for, and removed with its drive.
