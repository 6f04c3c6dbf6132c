//! Where a container ends, by its own tables.
//!
//! QEMU reads zeros beyond a file's end, and ignores whatever follows a container's. So it converts a download that was
//! cut short, or a raw disk that only begins with a container, without an error. It has accepted the headers that are
//! read here, and so bounded their sizes.

use std::fs::File;
use std::io::{self, Read};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;

use bytes::Buf;
use kelpie_node_api::SECTOR_SIZE;

use super::format::VHD_SIGNATURE;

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

/// The end of the last block.
pub fn of_vdi(image: &File) -> io::Result<u64> {
    let header = read(image, 0, SECTOR_SIZE)?;
    let field = |offset: usize| u64::from((&header[offset..]).get_u32_le());
    let (data_offset, block_size, allocated_blocks) = (field(344), field(376), field(388));
    Ok(data_offset + allocated_blocks * block_size)
}

/// The end of its footer. `data_end` is that of the last bytes that the disk uses.
pub fn of_vhd(image: &File, length: u64, data_end: u64) -> io::Result<u64> {
    // The earliest makers left out the footer's last byte.
    const FOOTER_SIZES: RangeInclusive<u64> = 511..=512;
    for size in FOOTER_SIZES {
        if read(image, length.saturating_sub(size), size)?.starts_with(VHD_SIGNATURE) {
            return Ok(length);
        }
    }
    Ok(data_end)
}

/// The end of the last grain, or of the footer. `data_end` is that of the last grain that isn't compressed.
pub fn of_vmdk(image: &File, length: u64, data_end: u64) -> io::Result<u64> {
    const HAS_MARKERS: u32 = 1 << 17;
    const MARKER_SIZE: u64 = 12;
    let header = read(image, 0, SECTOR_SIZE)?;
    let sectors_at = |offset: usize| (&header[offset..]).get_u64_le().saturating_mul(SECTOR_SIZE);
    let (grain_size, mut end) = (sectors_at(20), sectors_at(64).max(data_end));
    if (&header[8..]).get_u32_le() & HAS_MARKERS != 0 {
        if read(image, length.saturating_sub(2 * SECTOR_SIZE), 4)? == header[..4] {
            return Ok(length);
        }
        while end.saturating_add(MARKER_SIZE) <= length
            && let size @ 1.. = (&read(image, end + 8, 4)?[..]).get_u32_le()
        {
            end += MARKER_SIZE + u64::from(size);
            read(image, end - 1, 1)?;
            end = end.next_multiple_of(SECTOR_SIZE);
        }
    }
    // The disk may use only a part of its last grain, and QEMU makes room for a whole one before it compresses it.
    Ok(end.saturating_add(grain_size))
}

/// The end of the last block, region or log.
pub fn of_vhdx(image: &File, length: u64, block_size: u64) -> io::Result<u64> {
    const HEADER_OFFSET: u64 = 64 << 10;
    const REGION_TABLE_OFFSET: u64 = 192 << 10;
    const BAT_GUID_START: &[u8] = b"\x66\x77\xc2\x2d\x23\xf6\x00\x42";
    const OFFSET_MASK: u64 = !0xf_ffff;
    // QEMU notices a missing block, but rounds the file up to a sector first.
    if !length.is_multiple_of(SECTOR_SIZE) {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let header = read(image, HEADER_OFFSET, 80)?;
    let mut end = (&header[72..]).get_u64_le().saturating_add((&header[68..]).get_u32_le().into());
    let table = read(image, REGION_TABLE_OFFSET, 64 << 10)?;
    for region in table[16..].chunks_exact(32).take((&table[8..]).get_u32_le() as usize) {
        let (offset, length) = ((&region[16..]).get_u64_le(), u64::from((&region[24..]).get_u32_le()));
        end = end.max(offset.saturating_add(length));
        if region.starts_with(BAT_GUID_START) {
            let blocks = read(image, offset, length)?;
            end = blocks.chunks_exact(8).map(|mut it| it.get_u64_le() & OFFSET_MASK).fold(end, u64::max);
        }
    }
    // QEMU leaves 4 MiB after the regions of an empty one.
    Ok(end.saturating_add(block_size.max(4 << 20)))
}
