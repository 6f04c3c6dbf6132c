# Bug 2051: ordinary archives of one image are refused

Status: fixed.

## How it showed

An outside test of other systems' users' mishaps noted that some archives which gzip and tar unpack were refused. It left no script, so the cases come from reading.

## Cause

Zeros after a gzip stream, which BSD's tar adds, were taken for a damaged member. A README or one of macOS's `._` files counted as a second disk. A volume label failed in the library, which also doesn't expand the pax format's sparse files.

## Fix

Padding is allowed, files that can't be disks are passed over, and the three pax formats are expanded. Those take a second scratch file for a moment.

## Tests

`whole_images::ordinary_archives_of_one_image_are_imported`. It failed before the fix. Four of its cases were refusals in `images.rs`.
