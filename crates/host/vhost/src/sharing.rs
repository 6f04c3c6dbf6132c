//! Leaving out the guest's memory that QEMU doesn't share.
//!
//! QEMU sends every region that has a file, even one that it has mapped privately. The file then lacks what the guest
//! has written, and a write from there would save zeros. A request whose buffer is in no region fails instead.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;

use rustix::process::Pid;

use crate::memory::Region;

/// QEMU's list of them, unless this process may not see it.
pub struct Mappings(Option<File>);

impl Mappings {
    /// Linux checks the right only now, so a relay does this before it gives its own up.
    pub fn of(qemu: Option<Pid>) -> Self {
        Self(qemu.and_then(|pid| File::open(format!("/proc/{}/maps", pid.as_raw_nonzero())).ok()))
    }

    pub fn without_private(&self, table: Vec<(Region, File)>) -> io::Result<Vec<(Region, File)>> {
        let Some(mut list) = self.0.as_ref() else { return Ok(table) };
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
}

/// A line is `START-END RIGHTS OFFSET DEVICE INODE PATH`.
fn maps_privately(line: &str, address: u64, inode: u64) -> Option<bool> {
    let mut fields = line.split_ascii_whitespace();
    let ((start, end), rights, file) = (fields.next()?.split_once('-')?, fields.next()?, fields.nth(2)?);
    let addresses = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
    Some(addresses.contains(&address) && rights.ends_with('p') && file.parse() == Ok(inode))
}
