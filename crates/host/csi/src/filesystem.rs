//! Making, mounting and growing a volume's ext4. These calls block.
//!
//! Nothing is formatted because no file system could be found: a damaged one looks just like that. A disk is formatted
//! only if the cluster says that it has no data, or if `formatting` shows that this host's own was cut short.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

const BLOCK: usize = 4096;
/// Release 0.4.0 put it in the device's last whole block while it formatted, and formats whatever has it there.
const OLD_MARK: &[u8] = b"Kelpie's CSI driver is formatting this disk, which has never been mounted.";
/// Enough to show that a disk in ordinary use has data, without asking the cluster.
const HEAD_SIZE: usize = 64 << 10;

/// Where the fields of ext4's superblock are on its device.
mod superblock {
    use std::ops::Range;

    const fn field(offset: usize, length: usize) -> Range<usize> {
        1024 + offset..1024 + offset + length
    }

    pub const BLOCKS_LOW: Range<usize> = field(0x4, 4);
    pub const MOUNT_TIME: Range<usize> = field(0x2c, 4);
    pub const MOUNT_COUNT: Range<usize> = field(0x34, 2);
    pub const MAGIC: Range<usize> = field(0x38, 2);
}

#[derive(Debug, PartialEq, Eq)]
pub enum Contents {
    /// The cluster must say whether there is any.
    NoneInSight,
    /// It may be damaged. A mount that is read-only leaves no trace.
    Ext4 {
        was_mounted: bool,
    },
    Other,
}

pub fn size(mut device: &File) -> io::Result<u64> {
    device.seek(SeekFrom::End(0))
}

fn head(device: &File) -> io::Result<Vec<u8>> {
    let mut head = vec![0; HEAD_SIZE];
    device.read_exact_at(&mut head[..size(device)?.min(HEAD_SIZE as u64) as usize], 0).map(|()| head)
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

pub fn inspect(path: &Path) -> io::Result<Contents> {
    let head = head(&File::open(path)?)?;
    Ok(if head[superblock::MAGIC] == [0x53, 0xef] {
        Contents::Ext4 {
            was_mounted: !is_zero(&head[superblock::MOUNT_TIME]) || !is_zero(&head[superblock::MOUNT_COUNT]),
        }
    } else if is_zero(&head) {
        Contents::NoneInSight
    } else {
        Contents::Other
    })
}

/// `mkfs.ext4` syncs all else before it writes the superblock, so what it leaves if it is cut short can't be mounted.
pub fn format(path: &Path) -> io::Result<()> {
    run(Command::new("mkfs.ext4").args(["-q", "-F", "-m", "0", "-b", &BLOCK.to_string()]).arg(path))?;
    File::open(path)?.sync_all()
}

/// Release 0.4.0 may have been killed just before it would have done this, and another host may still run it.
/// Only a block that is outside the file system is touched.
pub fn erase_old_mark(path: &Path) -> io::Result<()> {
    let device = File::open(path)?;
    let last = (size(&device)? / BLOCK as u64).saturating_sub(1);
    let (offset, mut block) = (last * BLOCK as u64, [0; BLOCK]);
    if head(&device)?[superblock::BLOCKS_LOW] != last.to_le_bytes()[..4] {
        return Ok(());
    }
    device.read_exact_at(&mut block, offset)?;
    if !block.strip_prefix(OLD_MARK).is_some_and(is_zero) {
        return Ok(());
    }
    let device = File::options().write(true).open(path)?;
    device.write_all_at(&[0; BLOCK], offset).and_then(|()| device.sync_all())
}

pub fn mount(device: &Path, target: &Path, flags: &[String]) -> io::Result<()> {
    let options = (!flags.is_empty()).then(|| ["-o".into(), flags.join(",")]);
    let paths = [OsStr::new("--"), device.as_os_str(), target.as_os_str()];
    run(Command::new("mount").args(["-t", "ext4"]).args(options.into_iter().flatten()).args(paths))
}

/// To its device's size, while it is mounted.
pub fn grow(device: &Path) -> io::Result<()> {
    run(Command::new("resize2fs").arg(device))
}

fn run(command: &mut Command) -> io::Result<()> {
    let program = command.get_program().display().to_string();
    let ended = command
        .stdin(Stdio::null())
        .output()
        .map_err(|cause| io::Error::other(format!("{program}: {cause}")))?;
    let said = String::from_utf8_lossy(&ended.stderr);
    if ended.status.success() {
        Ok(())
    } else {
        Err(io::Error::other(format!("{program} failed: {}", said.trim())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_mark_is_erased_only_if_it_is_beyond_the_file_system() {
        let path = std::env::temp_dir().join(format!("kelpie-old-mark-{}", std::process::id()));
        let stays = [31u32, 32].map(|blocks| {
            let mut image = vec![0; 32 * BLOCK];
            image[superblock::BLOCKS_LOW].copy_from_slice(&blocks.to_le_bytes());
            image[31 * BLOCK..][..OLD_MARK.len()].copy_from_slice(OLD_MARK);
            std::fs::write(&path, &image).unwrap();
            erase_old_mark(&path).unwrap();
            std::fs::read(&path).unwrap() == image
        });
        std::fs::remove_file(path).unwrap();
        assert_eq!(stays, [false, true]);
    }
}
