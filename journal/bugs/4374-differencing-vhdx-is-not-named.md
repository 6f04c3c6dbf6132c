# Bug 4374: a differencing VHDX is refused without its cause

Status: fixed.

## How it showed

An outside test of other systems' bug reports, by a model, imported a Hyper-V checkpoint, and got "Could not open '/dev/stdin': Operation not supported".

## Cause

`qemu-img` can't open such an image even to describe it, and its words were passed on.

## Fix

Kelpie reads the image's flag for a parent, and says to merge the checkpoints. That advice wasn't tried, for lack of Hyper-V.

## Tests

`an_image_that_cannot_be_read_whole_is_refused_by_name_and_leaves_no_disk`.
It wasn't seen to fail for this image without the fix. The outside script no longer shows it.
