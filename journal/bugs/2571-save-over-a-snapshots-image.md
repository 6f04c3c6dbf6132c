# Bug 2571: a save over a snapshot's memory file is taken for that snapshot

Status: partly fixed.

Harm: error.

Known issue: A `virsh save` onto the memory file of a listed snapshot is refused at its restore, if the domain has a disk over NBD or isn't a PC. The error says how to let it through.

## How it showed

An outside test of the fix for [bug 1995](1995-older-image-passes.md). The refusal said that the guest had run on, which was untrue, and left only discarding its memory.

## Cause

At a save, the hook takes the file at each snapshot's path for an earlier image.

## Fix

The refusal now says what is known, and names a way out that keeps the guest's memory.

It stays because the hook sees the same in both cases: one image of the run, at a snapshot's path, and no word of where the save went. The files' times would usually tell, but a copy changes them, and a wrong guess corrupts the disk. So a time only ever refuses an image. Undoing the fix for bug 1995 would too.

## Tests

`a_save_over_a_snapshots_image_is_restored_as_its_refusal_advises` takes the way out, and fails without the fix. `a_save_over_a_snapshots_image_is_restored_at_once` is expected to fail.
