//! Whether a container has all that its own tables name.
//!
//! QEMU reads zeros beyond a file's end, so it converts a download that was cut short without an error. It has accepted
//! the headers that are read here, and so bounded their sizes.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Buf;
use kelpie_node_api::SECTOR_SIZE;

const VHDX_TABLE_SIZE: u64 = 64 << 10;

/// Fails with `UnexpectedEof` if the file lacks any of them.
fn read(image: &File, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    image.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// Checks that the tables and the compressed clusters are all within the file's `length`. A table that is cut off reads
/// as one that maps nothing, and `qemu-img check` then finds only leaks.
pub fn check_qcow2(image: &File, length: u64) -> io::Result<()> {
    const OFFSET_MASK: u64 = 0x00ff_ffff_ffff_fe00;
    const COMPRESSED: u64 = 1 << 62;
    let header = read(image, 0, 80)?;
    let cluster_bits = (&header[20..]).get_u32();
    let has_feature = |bit: u8| header[7] > 2 && header[79] & (1 << bit) != 0;
    let (is_zstd, entry_size) = (has_feature(3), if has_feature(4) { 16 } else { 8 });
    let (cluster_size, offset_bits) = (1 << cluster_bits, 62 - (cluster_bits - 8));
    let l1_table = read(image, (&header[40..]).get_u64(), u64::from((&header[36..]).get_u32()) * 8)?;
    for l2_offset in l1_table.chunks(8).map(|mut entry| entry.get_u64() & OFFSET_MASK).filter(|&it| it != 0) {
        let l2_table = read(image, l2_offset, cluster_size)?;
        for entry in l2_table.chunks(entry_size).map(|mut it| it.get_u64()).filter(|it| it & COMPRESSED != 0)
        {
            let (offset, sectors) = (entry % (1 << offset_bits), ((entry % COMPRESSED) >> offset_bits) + 1);
            if (offset / SECTOR_SIZE + sectors) * SECTOR_SIZE <= length {
                continue;
            }
            // A whole file may end within the last of those sectors, so only decompressing can tell.
            let stored = read(image, offset, length.saturating_sub(offset))?;
            let mut decoder: Box<dyn Read> = if is_zstd {
                Box::new(zstd::Decoder::new(&stored[..])?)
            } else {
                Box::new(flate2::read::DeflateDecoder::new(&stored[..]))
            };
            decoder.read_exact(&mut vec![0; cluster_size as usize])?;
        }
    }
    Ok(())
}

/// Checks that no compressed grain is cut off. `data_end` is the end of the last that isn't compressed.
pub fn check_vmdk(image: &File, length: u64, data_end: u64) -> io::Result<()> {
    const HAS_MARKERS: u32 = 1 << 17;
    const MARKER_SIZE: u64 = 12;
    let header = read(image, 0, SECTOR_SIZE)?;
    let has_markers = (&header[8..]).get_u32_le() & HAS_MARKERS != 0;
    // A footer comes after every grain.
    if !has_markers || read(image, length.saturating_sub(2 * SECTOR_SIZE), 4)? == header[..4] {
        return Ok(());
    }
    let mut end = (&header[64..]).get_u64_le().saturating_mul(SECTOR_SIZE).max(data_end);
    while end.saturating_add(MARKER_SIZE) <= length
        && let size @ 1.. = (&read(image, end + 8, 4)?[..]).get_u32_le()
    {
        end += MARKER_SIZE + u64::from(size);
        read(image, end - 1, 1)?;
        end = end.next_multiple_of(SECTOR_SIZE);
    }
    Ok(())
}

/// Where a VHDX has the regions whose GUIDs begin so.
fn vhdx_regions(image: &File, guid_start: &[u8]) -> io::Result<Vec<Range<u64>>> {
    const TABLE_OFFSET: u64 = 192 << 10;
    let table = read(image, TABLE_OFFSET, VHDX_TABLE_SIZE)?;
    let regions = table[16..].chunks_exact(32).take((&table[8..]).get_u32_le() as usize);
    let place = |region: &[u8]| {
        let start = (&region[16..]).get_u64_le();
        start..start.saturating_add((&region[24..]).get_u32_le().into())
    };
    Ok(regions.filter(|it| it.starts_with(guid_start)).map(place).collect())
}

/// It only words a refusal, since QEMU opens no such image. So damage is left for QEMU to name.
pub fn vhdx_has_parent(image: &File) -> bool {
    const METADATA_GUID_START: &[u8] = b"\x06\xa2\x7c\x8b\x90\x47\x9a\x4b";
    const PARAMETERS_GUID_START: &[u8] = b"\x37\x67\xa1\xca\x36\xfa\x43\x4d";
    const HAS_PARENT: u8 = 2;
    let flags = || {
        let start = vhdx_regions(image, METADATA_GUID_START).ok()?.first()?.start;
        let table = read(image, start, VHDX_TABLE_SIZE).ok()?;
        let mut items = table[32..].chunks_exact(32).take((&table[10..]).get_u16_le().into());
        let offset = (&items.find(|it| it.starts_with(PARAMETERS_GUID_START))?[16..]).get_u32_le();
        Some(read(image, start.checked_add(offset.into())?, 8).ok()?[4])
    };
    flags().is_some_and(|flags| flags & HAS_PARENT != 0)
}

/// Checks that it has its last sector, and its table of blocks.
pub fn check_vhdx(image: &File, length: u64) -> io::Result<()> {
    const BAT_GUID_START: &[u8] = b"\x66\x77\xc2\x2d\x23\xf6\x00\x42";
    let lacks_table = vhdx_regions(image, BAT_GUID_START)?.iter().any(|region| region.end > length);
    // QEMU notices a missing block, but rounds the file up to a sector first.
    if lacks_table || !length.is_multiple_of(SECTOR_SIZE) {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(())
}
