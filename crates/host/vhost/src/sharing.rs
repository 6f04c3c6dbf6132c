//! Leaving out the guest's memory that QEMU isn't shown to share.
//!
//! QEMU sends every region that has a file, even one that it has mapped privately. The file then lacks what the guest
//! has written, and a write from there would save other bytes. A request whose buffer is in no region fails instead.
//!
//! Only QEMU's list of mappings tells the two apart. That a list has no private mapping of a region proves nothing,
//! since it is the list of whichever process connected, and that may have handed its connection to QEMU.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use rustix::process::Pid;

use crate::memory::Region;

pub type Table = Vec<(Region, File)>;

/// A file in the form of `/proc/PID/maps`.
pub struct Mappings(pub File);

impl Mappings {
    /// Linux checks the right only now, so a relay does this before it gives its own up.
    pub(crate) fn of(qemu: Option<Pid>) -> io::Result<Self> {
        let pid = qemu.ok_or_else(|| io::Error::other("it is in another PID namespace"));
        pid.and_then(|pid| File::open(format!("/proc/{}/maps", pid.as_raw_nonzero()))).map(Self).map_err(|cause| {
            io::Error::other(format!(
                "it can't see which memory QEMU's process shares: {cause}. Give the node --relay-service, or use NBD"
            ))
        })
    }

    /// The part of QEMU's new table that may be used.
    pub(crate) fn shared(&mut self, table: Table) -> io::Result<Table> {
        let mut bytes = Vec::new();
        self.0.rewind().and_then(|()| self.0.read_to_end(&mut bytes))?;
        let mappings =
            Vec::from_iter(String::from_utf8_lossy(&bytes).lines().filter_map(SharedMapping::parse));
        let mut shared = Vec::new();
        for (region, file) in table {
            if covers(&mappings, &region, file.metadata()?.ino()) {
                shared.push((region, file));
            }
        }
        Ok(shared)
    }
}

struct SharedMapping {
    addresses: Range<u64>,
    file_offset: u64,
    /// Its device isn't compared, since on btrfs and overlayfs the list and `stat` name different ones.
    inode: u64,
}

impl SharedMapping {
    /// A line is `START-END RIGHTS OFFSET DEVICE INODE PATH`.
    fn parse(line: &str) -> Option<Self> {
        let (mut fields, hex) = (line.split_ascii_whitespace(), |text| u64::from_str_radix(text, 16).ok());
        let (start, end) = fields.next()?.split_once('-')?;
        fields.next().filter(|rights| rights.ends_with('s'))?;
        let (file_offset, inode) = (hex(fields.next()?)?, fields.nth(1)?.parse().ok()?);
        Some(Self { addresses: hex(start)?..hex(end)?, file_offset, inode })
    }
}

/// The mappings are in order of address. Advice on a part of one cuts it into several.
fn covers(mappings: &[SharedMapping], region: &Region, inode: u64) -> bool {
    let origin = region.host_address.wrapping_sub(region.file_offset);
    let is_same =
        |it: &&SharedMapping| it.inode == inode && it.addresses.start.wrapping_sub(it.file_offset) == origin;
    let extend =
        |end, next: &SharedMapping| if next.addresses.contains(&end) { next.addresses.end } else { end };
    mappings.iter().filter(is_same).fold(region.host_address, extend) - region.host_address >= region.size
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_must_be_shared_from_end_to_end_in_that_place_of_that_file() {
        let region = Region { guest_address: 0, size: 0x2000, host_address: 0x11000, file_offset: 0x1000 };
        for (list, is_shared) in [
            ("10000-14000 rw-s 00000000 00:01 7 /memfd:a b (deleted)", true),
            ("10000-12000 rw-s 00000000 00:01 7\n12000-13000 rw-s 00002000 00:01 7", true),
            ("", false),
            ("10000-14000 rw-p 00000000 00:01 7", false),
            ("10000-14000 rw-s 00000000 00:01 8", false),
            ("10000-14000 rw-s 00001000 00:01 7", false),
            ("10000-12000 rw-s 00000000 00:01 7", false),
            ("12000-14000 rw-s 00002000 00:01 7", false),
            ("10000-12000 rw-s 00000000 00:01 7\n12000-14000 rw-p 00002000 00:01 7", false),
        ] {
            let mappings = Vec::from_iter(list.lines().filter_map(SharedMapping::parse));
            assert_eq!(covers(&mappings, &region, 7), is_shared, "{list}");
        }
    }
}
