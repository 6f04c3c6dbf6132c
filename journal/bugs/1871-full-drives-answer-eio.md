# Bug 1871: on full drives, a write that followed an `ENOSPC` got `EIO`

Status: fixed.

## How it showed

An outside test of the data path. QEMU pauses its guest for the first, and hands it the second.

## Cause

After a timeout the NBD front end times requests itself, and its timer beat the volume's. Only the volume knew that the drives were full.

## Fix

Whoever fails an overdue request asks `Volume::lacks_space`: the front end, and the timer of a reservation's connection, which had the same gap. It costs nothing.

## Tests

`on_full_drives_a_write_that_is_timed_here_fails_for_lack_of_space`, which failed before. A test of the reservation's timer passed without the fix, so that part has none. The script that first showed it no longer does.
