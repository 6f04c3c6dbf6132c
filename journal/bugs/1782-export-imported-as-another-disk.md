# Bug 1782: an export that is imported with no flags becomes another disk

Status: fixed.

## How it showed

An outside test of other systems' users' mishaps had a guest write a tar archive or a qcow2 image at the start of its disk. The export of 8 MiB came back as 1 MiB of other bytes, with exit 0.

## Cause

The format was told from the first bytes alone, and whatever followed the container was ignored.

## What 0.3.0 tried

A container, archive or compressed stream had to account for the whole file, by its own tables, and `disk export` marked its files with an extended attribute. That [refused real containers](2053-used-containers-refused.md), and still unpacked a disk
that was to its last sector one container, once a pipe or a copy had lost the attribute. The import then had the same bytes and the same command line as for that container, so no rule about bytes could do.

## Fix

Bytes only ever refuse. Each layer that is taken off is named by `--format` or by a suffix (`transfer/layers.rs`), and must then look like what was named. `disk export` refuses any name that would be unpacked, also through a link or a redirected stdout.
The attribute, the rule for padding and the sums of where containers end are gone.

Three ways for a guest's bytes to decide were found while writing it, and each has a test:

- **An inner layer.** `export | gzip >disk.raw.gz` names only the gzip. So what comes out isn't unpacked again, and `--format packed` now covers one layer.
- **A fixed VHD's footer,** which is the last sector of a raw disk too. It needs `vhd` like any other container.
- **A fixed VHD's head,** which is its guest's. Its footer is looked at first.

Somebody who renames an export to `.qcow2`, or keeps one that 0.3.0 wrote under such a name, has said that it is one. It is refused unless its guest wrote that very format.

## Cost

A container from a pipe, or under a name such as `.img`, needs `--format`.

## Tests

In `whole_images`: `a_disk_that_is_exactly_a_container_comes_back_as_it_was_or_is_refused`, which was the expected failure, `nothing_is_unpacked_unless_the_flag_or_the_name_says_so`,
`a_fixed_vhd_is_not_taken_for_the_container_that_its_guest_wrote` and `an_export_is_refused_a_name_that_an_import_would_unpack`.
All the containers were made by QEMU 7.2. None from VMware, VirtualBox or Hyper-V was at hand.
