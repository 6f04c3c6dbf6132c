# Bug 4120: a repeated CSI or Cinder clone accepts another disk's data

Status: fixed.

## How it showed

In [an outside test](../outside-drivers.md), a clone's source was renamed and another disk got its name, between the driver's look at it and the command. The driver was killed once the clone was made. The repeat succeeded, and the volume read the other disk's data. That broke K4 and C21. No release had it.

## Cause

A name was taken for an identity. `provision` takes its source by name, so both drivers compared the clone's parent afterwards. But only the attempt that made the clone did, and a repeat returned as soon as it found the disk.

## Fix

Every attempt compares. CSI has the source's id in the request, and Cinder keeps it in the label `cinder/source-disk`. Neither now changes or deletes the wrong clone, and the call fails until somebody has deleted it.
A source's id in `provision` would keep it from being made. That needs a new command, and wasn't built. A wrong clone that an operator flattens before the repeat has no parent to compare.

## Tests

`a_repeat_never_takes_a_clone_of_another_disk_for_its_volume`, for each driver.
