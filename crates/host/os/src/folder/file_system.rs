//! What a folder must do differently on some kinds of file system.

use std::{fs, io};

use rustix::fs::{FsWord, IFlags};

pub const TMPFS_MAGIC: FsWord = 0x0102_1994;
pub const XFS_MAGIC: FsWord = 0x5846_5342;
pub const FUSE_MAGIC: FsWord = 0x6573_5546;
const EXT4_MAGIC: FsWord = 0xef53;
const BTRFS_MAGIC: FsWord = 0x9123_683e;

/// One part in this many of a file system is kept for overwrites, within these bounds.
const SIZE_PER_OVERWRITE_RESERVE: u64 = 50;
const OVERWRITE_RESERVE_MIN: u64 = 32 << 20;
const OVERWRITE_RESERVE_MAX: u64 = 4 << 30;

/// Has the folder's new files overwritten in place, as far as its file system allows. Gives the free space that must be
/// left alone because overwrites may take room even so: on btrfs they do after a snapshot, and in older files.
pub fn prepare(folder: &fs::File) -> io::Result<u64> {
    let kind = rustix::fs::fstatfs(folder)?.f_type;
    if kind == BTRFS_MAGIC {
        let flags = rustix::fs::ioctl_getflags(folder)?;
        if let Err(error) =
            rustix::fs::ioctl_setflags(folder, flags.difference(IFlags::COMPRESSED) | IFlags::NOCOW)
        {
            tracing::warn!(%error, "btrfs will copy the folder's files on writing, which takes more room");
        }
    }
    let drive = rustix::fs::fstatvfs(folder)?;
    Ok(overwrite_reserve(kind, drive.f_blocks.saturating_mul(drive.f_frsize)))
}

fn overwrite_reserve(kind: FsWord, size: u64) -> u64 {
    if [EXT4_MAGIC, XFS_MAGIC, TMPFS_MAGIC, FUSE_MAGIC].contains(&kind) {
        return 0;
    }
    (size / SIZE_PER_OVERWRITE_RESERVE).clamp(OVERWRITE_RESERVE_MIN, OVERWRITE_RESERVE_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_that_is_not_known_is_taken_to_copy_on_writing() {
        const ZFS_MAGIC: FsWord = 0x2fc1_2fc1;
        assert_eq!(overwrite_reserve(EXT4_MAGIC, 1 << 40), 0);
        assert_eq!(overwrite_reserve(BTRFS_MAGIC, 400 << 20), 32 << 20);
        assert_eq!(overwrite_reserve(ZFS_MAGIC, 50 << 30), 1 << 30);
        assert_eq!(overwrite_reserve(ZFS_MAGIC, 1 << 40), 4 << 30);
    }
}
