# Bug 4373: a container that Kelpie doesn't know is imported as a raw disk

Status: fixed.

## How it showed

An outside test of other systems' bug reports, by a model, imported a compressed DMG of 8 MiB. The command exited 0, and made a disk of the container's 2 MiB (D19). EWF images went the same way.

## Cause

Unknown was taken for raw. The table of signatures lacked them, and a DMG's is at its end.

## Fix

A DMG is refused by its last sector, also from a pipe or within an archive, and twelve more signatures are known. Of those, only EWF's is tested, and not against a real image.
No table has every container. So a file is also refused if its suffix is unknown and it begins with no partition table or superblock, unless `--format` or `--size` says that it is raw.

Refusing all such bytes, whatever their name, was only thought about. Encrypted and blank disks look like that, and are commonly called `.img`, or are devices.

## Cost

A raw image that states no length and has an odd suffix needs `--format raw`. An unknown container that is called `.img`, has no suffix, or is within an archive still passes for raw.

## Tests

`unknown_bytes_under_an_unknown_suffix_are_raw_only_if_that_is_said` and `an_image_that_cannot_be_read_whole_is_refused_by_name_and_leaves_no_disk`.

The fix's first tests were seen to fail without it.
