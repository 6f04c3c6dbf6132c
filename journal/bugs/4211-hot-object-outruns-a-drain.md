# Bug 4211: `drive drain` never ends while a guest keeps overwriting one object

Status: fixed.

## How it showed

In an outside test of the core, by a model, a guest rewrote the same 4 MiB at 30 MiB/s. Its node copied that object again and again, up to 650 MiB in a minute, and the drain ended only when the guest stopped.

## Cause

Write-back went to the object's best copy, which was the one being moved. By the end of each try that had more than the new one, so it stayed the best. Filling a new drive uses the same mover.

## Fix

Once a move has been outrun, the object's changes go to the new copy, as patches, as they already do when a drive is full. The old copy then stands still, and the next try fills the gap. That lasts only until the first try that isn't outrun.

Holding write-back up during a last try was only thought through. On a slow drive it would have made the node look late to every gateway with a change in the same call.

## Cost

For the time of one more copy, this node can't serve that object's newest version, and reads use the other two.

## Tests

`a_drain_ends_although_an_object_is_overwritten_faster_than_it_can_be_copied`, in `drives`.

It fails without the fix.

The outside test's script was run again, and the drain ended.
