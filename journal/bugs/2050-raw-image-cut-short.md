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

With no table, it must be as long as the superblock of ext2 to ext4, XFS, NTFS, FAT, LVM or ISO 9660 says.

**What is left:** half of an image that states no length is, byte for byte, a whole smaller one. Other file systems, such as btrfs and ZFS, state one that isn't read.

## Tests

`whole_images::a_raw_image_must_be_as_long_as_its_partition_table_says` failed before the fix. `a_raw_image_must_be_as_long_as_its_superblock_says` has real ext2 and ext4 images, and fails without its fix. It lays the other headers out by hand, and those weren't compared with their own tools'. `a_raw_stream_with_no_partition_table_is_refused_if_its_writer_fails` is expected to fail.
