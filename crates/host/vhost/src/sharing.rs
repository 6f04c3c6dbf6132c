//! Leaving out the guest's memory that QEMU doesn't share.
//!
//! QEMU sends every region that has a file, even one that it has mapped privately. The file then lacks what the guest
//! has written, and a write from there would save zeros. A request whose buffer is in no region fails instead.
//!
//! A relay that may not see QEMU's mappings goes by the files themselves. A private mapping leaves its file as it was,
//! so a file that QEMU made blank is *proven* shared by any other byte. A file that QEMU only opened can't be proven.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use rustix::process::Pid;

use crate::memory::Region;

const CHUNK_SIZE: usize = 64 << 10;

pub type Table = Vec<(Region, File)>;

pub enum Mappings {
    /// QEMU's list of them.
    Seen(File),
    /// `proven` has files' devices and inodes.
    Unseen { offered: Table, proven: BTreeSet<(u64, u64)> },
}

impl Mappings {
    /// Linux checks the right only now, so a relay does this before it gives its own up.
    pub fn of(qemu: Option<Pid>) -> Self {
        let list = qemu.and_then(|pid| File::open(format!("/proc/{}/maps", pid.as_raw_nonzero())).ok());
        list.map_or(Self::Unseen { offered: Table::new(), proven: BTreeSet::new() }, Self::Seen)
    }

    /// The part of QEMU's new table that may be used.
    pub fn shared(&mut self, table: Table) -> io::Result<Table> {
        let (offered, proven) = match self {
            Self::Seen(list) => return without_private(list, table),
            Self::Unseen { offered, proven } => (offered, proven),
        };
        let present = table.iter().map(|(_, file)| identity(file)).collect::<io::Result<Vec<_>>>()?;
        proven.retain(|file| present.contains(file));
        // The firmware's rings are in this one, so a guest that doesn't share it gets no answers.
        if let Some((_, lowest)) = table.iter().min_by_key(|(region, _)| region.guest_address) {
            proven.insert(identity(lowest)?);
        }
        *offered = table;
        select(offered, proven)
    }

    /// For when the guest has named an address in no region. Gives a new table, if more is proven by now.
    pub fn widened(&mut self) -> io::Result<Option<Table>> {
        let Self::Unseen { offered, proven } = self else { return Ok(None) };
        let count = proven.len();
        for (_, file) in offered.iter() {
            if !proven.contains(&identity(file)?) && is_surely_shared(file)? {
                proven.insert(identity(file)?);
            }
        }
        (proven.len() > count).then(|| select(offered, proven)).transpose()
    }

    /// The files that are left out only for want of proof.
    fn unproven(&self) -> Vec<&File> {
        let Self::Unseen { offered, proven } = self else { return Vec::new() };
        let files = offered.iter().map(|(_, file)| file);
        files.filter(|file| !identity(file).is_ok_and(|it| proven.contains(&it))).collect()
    }

    pub fn has_unproven(&self) -> bool {
        !self.unproven().is_empty()
    }

    pub fn may_widen(&self) -> bool {
        self.unproven().into_iter().any(began_blank)
    }
}

fn identity(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|found| (found.dev(), found.ino()))
}

fn select(table: &Table, wanted: &BTreeSet<(u64, u64)>) -> io::Result<Table> {
    let mut selected = Table::new();
    for (region, file) in table {
        if wanted.contains(&identity(file)?) {
            selected.push((*region, file.try_clone()?));
        }
    }
    Ok(selected)
}

fn is_surely_shared(file: &File) -> io::Result<bool> {
    // A DAX device can't be read, and can't be mapped privately either.
    Ok(file.metadata()?.file_type().is_char_device() || (began_blank(file) && has_been_written(file)?))
}

/// It is a memfd, or the temporary file that QEMU makes if `mem-path` is a folder, as for huge pages.
fn began_blank(file: &File) -> bool {
    std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).is_ok_and(|path| {
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        name.starts_with(b"memfd:") || name.starts_with(b"qemu_back_mem.")
    })
}

/// Having pages proves nothing, since a private mapping's faults fill a file in memory with blank ones.
fn has_been_written(file: &File) -> io::Result<bool> {
    let (mut chunk, zeros, mut at) = (vec![0; CHUNK_SIZE], vec![0; CHUNK_SIZE], 0);
    loop {
        at = match seek(file, SeekFrom::Data(at)) {
            Err(Errno::NXIO) => return Ok(false),
            found => found?,
        };
        let count = file.read_at(&mut chunk, at)?;
        if count == 0 || chunk != zeros {
            return Ok(count > 0);
        }
        at += count as u64;
    }
}

fn without_private(list: &mut File, table: Table) -> io::Result<Table> {
    let mut bytes = Vec::new();
    list.rewind().and_then(|()| list.read_to_end(&mut bytes))?;
    let text = String::from_utf8_lossy(&bytes);
    let mut shared = Vec::new();
    for (region, file) in table {
        let inode = file.metadata()?.ino();
        if !text.lines().any(|line| maps_privately(line, region.host_address, inode) == Some(true)) {
            shared.push((region, file));
        }
    }
    Ok(shared)
}

/// A line is `START-END RIGHTS OFFSET DEVICE INODE PATH`.
fn maps_privately(line: &str, address: u64, inode: u64) -> Option<bool> {
    let mut fields = line.split_ascii_whitespace();
    let ((start, end), rights, file) = (fields.next()?.split_once('-')?, fields.next()?, fields.nth(2)?);
    let addresses = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
    Some(addresses.contains(&address) && rights.ends_with('p') && file.parse() == Ok(inode))
}
