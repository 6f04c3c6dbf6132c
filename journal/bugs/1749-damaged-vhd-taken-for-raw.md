# Bug 1749: a damaged VHD is imported as a raw image

Status: fixed.

## How it showed

An outside test of backups and images zeroed a dynamic VHD's first sector, and took a MiB out of a fixed one. Both imported with exit 0, as other disks.

## Cause

Anything that ended with a footer's signature was taken for a fixed VHD.

## Fix

The footer must say that the image is fixed, and give exactly the length that precedes it (`transfer/raw.rs`). `--format raw` is the way out. It costs nothing.

## Tests

`whole_images::a_vhd_must_be_what_its_footer_says`. It failed before the fix.
