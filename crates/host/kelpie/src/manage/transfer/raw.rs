//! What a raw image says of its own length: in a fixed VHD's footer, its partition table or its file system.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use bytes::Buf;
use kelpie_node_api::SECTOR_SIZE;

use super::convert::{Content, ImageError};
use super::format::VHD_SIGNATURE;

const SECTOR: usize = SECTOR_SIZE as usize;

/// Its length, and its last sector's worth. Unlike metadata, this also works for block devices.
pub fn read_end(mut file: &File) -> io::Result<(u64, Vec<u8>)> {
    let length = file.seek(SeekFrom::End(0))?;
    let start = length.saturating_sub(SECTOR_SIZE);
    let mut tail = vec![0; (length - start) as usize];
    file.read_exact_at(&mut tail, start).and_then(|()| file.rewind()).map(|()| (length, tail))
}

/// How many bytes at the end of an image aren't its disk's.
pub fn footer_size(content: &Content, tail: &[u8], length: u64) -> Result<u64, ImageError> {
    /// With its version and its own length.
    const DMG_SIGNATURE: &[u8] = b"koly\0\0\0\x04\0\0\x02\0";
    let outer = content.outer().into();
    if *content != Content::Certain && tail.starts_with(DMG_SIGNATURE) {
        return Err(ImageError::Unsupported { what: "a DMG image", outer });
    }
    match (content, footer_fits(tail, length)) {
        (Content::Certain, _) | (Content::Presumed(_), None) => Ok(0),
        (_, Some(false)) => Err(ImageError::WrongFooter { outer }),
        (Content::FixedVhd(_), Some(true)) => Ok(SECTOR_SIZE),
        (Content::FixedVhd(_), None) => Err(ImageError::NoFooter { outer }),
        (Content::Presumed(_), Some(true)) => Err(ImageError::Ambiguous { format: "vhd", outer }),
    }
}

pub fn ends_as_fixed_vhd(file: &File) -> io::Result<bool> {
    read_end(file).map(|(length, tail)| footer_fits(&tail, length) == Some(true))
}

/// If `tail` is a VHD's footer, whether it makes an image of this `length` a fixed one: a raw image with a sector added.
fn footer_fits(tail: &[u8], length: u64) -> Option<bool> {
    const FIXED: u32 = 2;
    let footer = tail.last_chunk::<SECTOR>().filter(|it| it.starts_with(VHD_SIGNATURE))?;
    let (size, kind) = ((&footer[48..]).get_u64(), (&footer[60..]).get_u32());
    Some(kind == FIXED && size == length - SECTOR_SIZE)
}

/// With what says so.
pub fn stated_length(head: &[u8]) -> Option<(u64, &'static str)> {
    // A disk that has been partitioned may keep the superblock of an earlier use.
    let by_table = partitioned_length(head).zip(Some("partition table"));
    by_table.or_else(|| formatted_length(head).zip(Some("superblock")))
}

pub fn check_length(head: &[u8], length: u64) -> Result<(), ImageError> {
    match stated_length(head) {
        Some((stated, by)) if stated > length => Err(ImageError::ShorterThanStated { length, by, stated }),
        _ => Ok(()),
    }
}

fn formatted_length(head: &[u8]) -> Option<u64> {
    const EXT: usize = 1024;
    const EXT_64_BIT: u64 = 0x80;
    const F2FS: usize = 1024;
    const F2FS_DEVICES: usize = 2201;
    const EROFS: usize = 1024;
    const HFS_PLUS: usize = 1024;
    const ZFS: usize = 16 << 10;
    const ISO_9660: usize = 32 << 10;
    const BTRFS: usize = 64 << 10;
    let has = |at: usize, magic: &[u8]| head.get(at..).is_some_and(|rest| rest.starts_with(magic));
    let little = |at: usize, size| head.get(at..)?.try_get_uint_le(size).ok();
    let big = |at: usize, size| head.get(at..)?.try_get_uint(size).ok();
    let power = |at: usize| little(at, 1).filter(|shift| (9..=16).contains(shift)).map(|shift| 1 << shift);
    let (count, unit) = if has(0, b"XFSB") {
        (big(8, 8)?, big(4, 4)?)
    } else if has(3, b"NTFS    ") {
        (little(40, 8)?, little(11, 2)?)
    } else if has(54, b"FAT1") || has(82, b"FAT32") {
        (little(19, 2).filter(|&short| short > 0).or(little(32, 4))?, little(11, 2)?)
    } else if has(SECTOR, b"LABELONE") && has(SECTOR + 24, b"LVM2 001") {
        (little(SECTOR + little(SECTOR + 20, 4)? as usize + 32, 8)?, 1)
    } else if has(EXT + 56, &[0x53, 0xef]) {
        let high = if little(EXT + 96, 4)? & EXT_64_BIT == 0 { 0 } else { little(EXT + 336, 4)? };
        (high << 32 | little(EXT + 4, 4)?, 1024 << little(EXT + 24, 4).filter(|&shift| shift <= 6)?)
    } else if has(ISO_9660, b"\x01CD001") {
        (little(ISO_9660 + 80, 4)?, little(ISO_9660 + 128, 2)?)
    } else if has(3, b"EXFAT   ") {
        (little(72, 8)?, power(108)?)
    } else if has(0, b"hsqs") && has(28, &[4, 0]) {
        (little(40, 8)?, 1)
    } else if has(EROFS, &[0xe2, 0xe1, 0xf5, 0xe0]) {
        (little(EROFS + 36, 4)?, power(EROFS + 12)?)
    } else if has(F2FS, &[0x10, 0x20, 0xf5, 0xf2]) {
        // One that lists devices counts the blocks of them all.
        (little(F2FS + 36, 8).filter(|_| has(F2FS + F2FS_DEVICES, &[0]))?, power(F2FS + 16)?)
    } else if has(BTRFS + 64, b"_BHRfS_M") {
        // The size of this device, where there may be several.
        (little(BTRFS + 209, 8)?, 1)
    } else if has(HFS_PLUS, b"H+\0\x04") || has(HFS_PLUS, b"HX\0\x05") {
        (big(HFS_PLUS + 44, 4)?, big(HFS_PLUS + 40, 4)?)
    } else {
        (ufs_length(head).or_else(|| zfs_length(head.get(ZFS..)?))?, 1)
    };
    count.checked_mul(unit)
}

/// Its superblock has the byte order of the machine that made it, and a new UFS2 leaves an earlier UFS1's in place.
fn ufs_length(head: &[u8]) -> Option<u64> {
    const UFS1: u64 = 0x01_1954;
    const UFS2: u64 = 0x1954_0119;
    [(64 << 10, false), (64 << 10, true), (8 << 10, false), (8 << 10, true)].into_iter().find_map(
        |(start, is_big)| {
            let field = |at: usize, size| {
                let mut bytes = head.get(start + at..)?;
                if is_big { bytes.try_get_uint(size) } else { bytes.try_get_uint_le(size) }.ok()
            };
            let fragments = match field(1372, 4)? {
                UFS1 => field(36, 4)?,
                UFS2 => field(1080, 8)?,
                _ => return None,
            };
            fragments.checked_mul(field(52, 4)?)
        },
    )
}

/// A label is a list of names, types and values in XDR.
fn zfs_length(label: &[u8]) -> Option<u64> {
    /// Four labels and the room for a boot loader.
    const OVERHEAD: u64 = 4608 << 10;
    let label = label.strip_prefix(&[1])?;
    let after = |name: &[u8]| Some(label.windows(name.len()).position(|it| it == name)? + name.len());
    // With parity, the size is that of all the group's devices.
    if after(b"\x09pool_guid").is_none() || after(b"\x07nparity").is_some() {
        return None;
    }
    (&label[after(b"\x05asize\0\0\0\0\0\0\x08\0\0\0\x01")?..]).try_get_u64().ok()?.checked_add(OVERHEAD)
}

fn partitioned_length(head: &[u8]) -> Option<u64> {
    const UNUSED: u8 = 0;
    const PROTECTIVE: u8 = 0xee;
    let entries = head.get(446..SECTOR)?.strip_suffix(&[0x55, 0xaa])?.chunks(16);
    // A file system's boot sector has the same signature, but code where the flags would be.
    if entries.clone().any(|entry| entry[0] & 0x7f != 0) {
        return None;
    }
    if entries.clone().any(|entry| entry[4] == PROTECTIVE) {
        return [SECTOR, 4096].into_iter().find_map(|sector| {
            let header = head.get(sector..sector + 40).filter(|it| it.starts_with(b"EFI PART"))?;
            let last_sector = (&header[32..]).get_u64_le();
            Some(last_sector.saturating_add(1).saturating_mul(sector as u64))
        });
    }
    let end = |mut place: &[u8]| u64::from(place.get_u32_le()) + u64::from(place.get_u32_le());
    entries.filter(|entry| entry[4] != UNUSED).map(|entry| end(&entry[8..]) * SECTOR_SIZE).max()
}
