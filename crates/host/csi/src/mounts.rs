//! The host's mounts. These calls block.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use rustix::fs::{
    AtFlags, CWD, Dev, FileType, StatVfsMountFlags, StatxAttributes, StatxFlags, makedev, statvfs, statx,
};
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree};

/// What is mounted at a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mounted {
    Block(Dev),
    /// A file system that is on this device.
    Files(Dev),
}

/// `None` only if the path isn't there, or is surely no mount point.
pub fn at(path: &Path) -> io::Result<Option<Mounted>> {
    let found = match statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::TYPE) {
        Err(Errno::NOENT) => return Ok(None),
        found => found?,
    };
    if !found.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) {
        return Err(io::Error::other("this kernel doesn't say which paths are mount points"));
    }
    Ok(found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT).then(|| {
        match FileType::from_raw_mode(found.stx_mode.into()) {
            FileType::BlockDevice => Mounted::Block(makedev(found.stx_rdev_major, found.stx_rdev_minor)),
            _ => Mounted::Files(makedev(found.stx_dev_major, found.stx_dev_minor)),
        }
    }))
}

pub fn is_read_only(path: &Path) -> io::Result<bool> {
    Ok(statvfs(path)?.f_flag.contains(StatVfsMountFlags::RDONLY))
}

/// In one step. A bind that was made read-only afterwards would stay writable in the host's own namespace.
pub fn bind(source: &Path, target: &Path, is_read_only: bool) -> io::Result<()> {
    let tree = open_tree(CWD, source, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    if is_read_only {
        make_read_only(&tree)?;
    }
    Ok(move_mount(&tree, "", CWD, target, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

fn make_read_only(tree: &OwnedFd) -> io::Result<()> {
    let change =
        libc::mount_attr { attr_set: libc::MOUNT_ATTR_RDONLY, attr_clr: 0, propagation: 0, userns_fd: 0 };
    // SAFETY: the kernel only reads the path, which ends in a zero, and `change`, whose size it is given. Both outlive the call.
    let status = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            tree.as_raw_fd(),
            c"".as_ptr(),
            libc::AT_EMPTY_PATH,
            &raw const change,
            size_of_val(&change),
        )
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// It is never lazy, so one that is in use stays.
pub fn unmount(path: &Path) -> io::Result<()> {
    while at(path)?.is_some() {
        rustix::mount::unmount(path, UnmountFlags::NOFOLLOW)?;
    }
    Ok(())
}
