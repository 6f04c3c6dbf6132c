# Bug 2050: a raw image that was cut short is imported as a smaller disk

Status: partly fixed.

Harm: data.

Known issue: If a raw image was truncated before it was imported or compressed, and begins with no partition table or known superblock, it is imported as a smaller disk with no error. Give the expected size with `--size`.

## How it showed

A review of the clients noted it for pipes, and the manual admitted it. It holds for a file whose download was cut off too.

## Cause

A raw image has no mark at its end, and a pipe ends in the same way whether or not its writer failed.

## Fix

An image must be as long as its MBR or GPT says (`transfer/raw.rs`). That is checked for a pipe too, unless it has both `--format raw` and its exact `--size` ([bug 4382](4382-whole-stream-is-refused-as-truncated.md)). An image that was trimmed on purpose can be imported from a plain file with `--format raw`.

With no table, it must be as long as the superblock of ext2 to ext4, XFS, btrfs, ZFS, F2FS, NTFS, FAT, exFAT, SquashFS, EROFS, UFS, HFS+, LVM or ISO 9660 says.

`--size` must match the unpacked image exactly. A raw pipe needs it. So does a compressed raw image from a pipe, unless it states its own length, because `export | gzip` ends its stream properly when the export fails.

| What was cut | Now |
|---|---|
| A raw pipe, by its writer's failure | Refused, always. |
| A pipe, before its compressor | Refused, unless the cut falls beyond the length that the image states, as after an MBR's last partition. |
| A compressed file or stream itself | Refused by its own checks, as before. If it has several members and is cut exactly between two, it counts as cut before its compressor. |
| A raw file, or the input of a compressed file, before the import | Refused if it states its length, or with `--size`. Otherwise not. |

Requiring `--size` for every raw file would end the last row only on paper: whoever has just the file would copy its length from `ls`. It would also break every plain import. So that wasn't built. `disk export FILE` never leaves a part of a file, and `disk export -` exits 3.

**What is left:** half of a file that states no length is, byte for byte, a whole smaller one. So it is with LUKS or a database's own layout, and a device of RAID-Z or of an F2FS on several states only their sum.
A file system that isn't listed above counts as stating none.

## Tests

`whole_images::a_raw_image_must_be_as_long_as_its_partition_table_says` failed before the fix. `a_raw_image_must_be_as_long_as_its_superblock_says` has real ext2 and ext4 images, and lays the other headers out by hand. It and `a_zfs_device_must_be_as_long_as_its_label_says_unless_that_counts_others_too` fail without the fix.
Images from each format's own tools, except LVM's and HFS+'s, were also imported once whole and once cut. `a_raw_stream_with_no_partition_table_is_refused_if_its_writer_fails` was an expected failure, and `a_raw_file_with_no_partition_table_is_refused_if_it_was_cut_before` now is.
