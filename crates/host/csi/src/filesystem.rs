//! Making, mounting and growing a volume's ext4. These calls block.
//!
//! Nothing is formatted because no file system could be found: a damaged one looks just like that. A disk is formatted
//! only if the cluster says that it has no data, or if it has the mark of a formatting that never ended.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

const BLOCK: usize = 4096;
/// It is in the device's last whole block, which the new file system leaves out.
const MARK: &[u8] = b"Kelpie's CSI driver is formatting this disk, which has never been mounted.";
/// Enough to show that a disk in ordinary use has data, without asking the cluster.
const HEAD_SIZE: u64 = 64 << 10;

pub enum Contents {
    /// The cluster must say whether there is any.
    NoneInSight,
    HalfFormatted,
    Data,
}

pub fn size(mut device: &File) -> io::Result<u64> {
    device.seek(SeekFrom::End(0))
}

fn blocks_before_mark(device: &File) -> io::Result<u64> {
    (size(device)? / BLOCK as u64)
        .checked_sub(1)
        .ok_or_else(|| io::Error::other("it is too small for a file system"))
}

fn mark() -> Vec<u8> {
    [MARK, &[0; BLOCK][MARK.len()..]].concat()
}

pub fn inspect(path: &Path) -> io::Result<Contents> {
    let device = File::open(path)?;
    let (mut head, mut last) = (vec![0; HEAD_SIZE.min(size(&device)?) as usize], vec![0; BLOCK]);
    device.read_exact_at(&mut last, blocks_before_mark(&device)? * BLOCK as u64)?;
    if last == mark() {
        return Ok(Contents::HalfFormatted);
    }
    device.read_exact_at(&mut head, 0)?;
    Ok(if head.iter().all(|&byte| byte == 0) { Contents::NoneInSight } else { Contents::Data })
}

pub fn format(path: &Path) -> io::Result<()> {
    let device = File::options().write(true).open(path)?;
    let blocks = blocks_before_mark(&device)?;
    let write_last =
        |block: &[u8]| device.write_all_at(block, blocks * BLOCK as u64).and_then(|()| device.sync_all());
    write_last(&mark())?;
    let options = ["-q", "-F", "-m", "0", "-b", &BLOCK.to_string()];
    run(Command::new("mkfs.ext4").args(options).arg(path).arg(blocks.to_string()))?;
    device.sync_all()?;
    write_last(&[0; BLOCK])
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
