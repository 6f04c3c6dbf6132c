# Bug 21: a salvage loses a clone's hold, so deleting its image destroys the clone

Status: fixed.

## How it showed

A disk was cloned just before three of its image's keepers were lost. After `accept-loss` all was well, until the image was deleted. The clone's inherited blocks were then unreadable, with health `ok`.

## Cause

The hold was in the lost end of the image's log, and no holds was taken for no clones. The clone's very snapshot can be lost in the same way.

By reading, deleting a stopped disk had a like fault: it asked the catalog for clones without first listing those whose names were lost.

## Fix

A salvaged disk keeps every object from before its leap, and outlives its deletion, until its writer has found all its clones (`Session::recover_holds`). Those without a hold get one on all
those objects, since nothing says which they need. That, and the deletion of a disk that is stopped or has no log, now all go through `CloneFinder`, which lists nameless disks first.

## Cost

Space: while such a clone lives unflattened, its parent frees nothing that it had before the salvage. After a catalog shard was salvaged, a stopped disk can be deleted only while every member answers.
Format: a disk's state and records have more to say of a salvage.

## Tests

In the simulator's `salvage::holds`: `a_clone_whose_hold_was_lost_outlives_its_image`, `a_clone_whose_hold_was_lost_outlives_an_image_that_is_deleted_at_once` and
`a_clone_whose_snapshot_was_lost_outlives_its_image`, with a control. Each ends by deleting the clone, and sees everything freed. The stopped disk's case has no test of its own.

The three failed without the fix.

## Attack

A review read the fix, and found nothing. The stopped disk's case still has no test.
