# Bug 4365: reimaging a Cinder volume leaves its old data wherever the image has zeros

Status: fixed.

## How it showed

An outside test of what Kelpie assumes of other programs, by a model, rebuilt a used volume from a volume-backed image, with Cinder 29's own `reimage`. The volume was reported ready, and was a mixture of the two.

## Cause

The driver reported `sparse_copy_volume`, which is true only of new volumes. For such an image Cinder (0525b3807b) copies a clone onto the used volume, and skips zeros if the destination has that flag.

## Fix

The flag is off. Cinder's other ways of filling a volume don't read it, and turn sparseness off themselves when they reimage.

## Cost

A migration into Kelpie writes its zeros, which take space until the guest trims them.

## Tests

`test_cinder_is_never_told_that_it_may_skip_zeros`, which `volumes_outlast_lost_answers_renames_and_dead_hosts` runs.

The fix's first tests were seen to fail without it.
