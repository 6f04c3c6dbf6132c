//! What a raw image says of its own length: in a fixed VHD's footer, or in its partition table.

use bytes::Buf;
use kelpie_node_api::SECTOR_SIZE;

use super::convert::ImageError;
use super::format::VHD_SIGNATURE;

const SECTOR: usize = SECTOR_SIZE as usize;

/// Whether an image of this `length`, which ends with `tail`, is a fixed VHD: a raw image with a sector added.
pub fn has_footer(tail: &[u8], length: u64) -> Result<bool, ImageError> {
    const FIXED: u32 = 2;
    let Some(footer) = tail.last_chunk::<SECTOR>().filter(|it| it.starts_with(VHD_SIGNATURE)) else {
        return Ok(false);
    };
    let (size, kind) = ((&footer[48..]).get_u64(), (&footer[60..]).get_u32());
    if kind == FIXED && size == length - SECTOR_SIZE { Ok(true) } else { Err(ImageError::WrongFooter) }
}

pub fn check_partitions(head: &[u8], length: u64) -> Result<(), ImageError> {
    match partitioned_length(head) {
        Some(stated) if stated > length => Err(ImageError::ShorterThanPartitions { length, stated }),
        _ => Ok(()),
    }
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
