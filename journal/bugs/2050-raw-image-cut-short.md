# Bug 2050: a raw image that was cut short is imported as a smaller disk

Status: partly fixed.

Harm: data.

Known issue: A raw image that was cut short, as by a pipe whose writer failed, is imported as a smaller disk if it begins with no partition table or known superblock. Check the writer's exit status.

## How it showed

A review of the clients noted it for pipes, and the manual admitted it. It holds for a file whose download was cut off too.

## Cause

A raw image has no mark at its end, and a pipe ends in the same way whether or not its writer failed.

## Fix

An image must be as long as its MBR or GPT says (`transfer/raw.rs`). That is checked for a pipe even with `--format raw`, which is how one cluster's export is fed to another's import. An image that was trimmed on purpose can be imported from a plain file with `--format raw`.

With no table, it must be as long as the superblock of ext2 to ext4, XFS, btrfs, ZFS, F2FS, NTFS, FAT, exFAT, SquashFS, EROFS, LVM or ISO 9660 says.

**What is left:** half of an image that states no length is, byte for byte, a whole smaller one, and its pipe ends in the same way. So it is with LUKS or a database's own layout, and a device of RAID-Z or of an F2FS on several states only their sum.
Rarer file systems, such as UFS and HFS+, state a length that isn't read.

## Tests

`whole_images::a_raw_image_must_be_as_long_as_its_partition_table_says` failed before the fix. `a_raw_image_must_be_as_long_as_its_superblock_says` has real ext2 and ext4 images, and lays the other headers out by hand. It and `a_zfs_device_must_be_as_long_as_its_label_says_unless_that_counts_others_too` fail without the fix.
Images from each format's own tools, except LVM's, were also imported once whole and once cut. `a_raw_stream_with_no_partition_table_is_refused_if_its_writer_fails` is expected to fail.
