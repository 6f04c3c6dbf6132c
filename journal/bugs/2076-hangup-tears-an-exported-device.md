# Bug 2076: a hang-up during an export to a device leaves part of each image

Status: fixed.

## How it showed

An outside test of the operator's tools sent SIGHUP, as a dropped ssh connection does, during the step that "can't be interrupted".

## Cause

Only SIGINT and SIGTERM were caught.

## Fix

That step ignores SIGHUP too. It costs nothing.

## Tests

`images::a_device_is_not_touched_unless_the_whole_disk_fits_and_can_be_read`. That case wasn't run without the fix.
