//! Reading a raw image, without its holes and its blocks of zeros.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use kelpie_api::{CHUNK_SIZE, Run};
use kelpie_front::SECTOR_SIZE;

use crate::output::note;

const BLOCK_SIZE: usize = kelpie_front::BLOCK_SIZE as usize;

pub struct Image<'a> {
    pub path: &'a Path,
    file: File,
    pub length: u64,
}

impl<'a> Image<'a> {
    pub fn open(path: &'a Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        let mut magic = [0; 4];
        file.read_at(&mut magic, 0)?;
        if &magic == b"QFI\xfb" {
            note(
                "This looks like qcow2, but is imported as it is. `qemu-img convert -O raw` makes it bootable.",
            );
        }
        // Unlike metadata, this also works for block devices.
        Ok(Self { path, length: file.seek(SeekFrom::End(0))?, file })
    }

    /// The start of the first chunk, from `offset` on, that isn't known to be a hole.
    pub fn next_data(&self, offset: u64) -> Option<u64> {
        let data = match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(offset)) {
            Ok(data) => data.max(offset),
            Err(rustix::io::Errno::NXIO) => return None,
            Err(_) => offset,
        };
        (data < self.length).then_some(data - data % CHUNK_SIZE as u64)
    }

    pub fn read(&self, offset: u64) -> io::Result<Vec<Run>> {
        let length = (self.length - offset).min(CHUNK_SIZE as u64) as usize;
        let mut chunk = vec![0; length.next_multiple_of(SECTOR_SIZE as usize)];
        self.file.read_exact_at(&mut chunk[..length], offset)?;
        let chunk = Bytes::from(chunk);
        let run = |range: Range<usize>| Run { offset: offset + range.start as u64, data: chunk.slice(range) };
        Ok(nonzero_ranges(&chunk).into_iter().map(run).collect())
    }
}

/// The longest stretches of blocks that aren't all zeros.
pub fn nonzero_ranges(bytes: &[u8]) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    for (start, block) in (0..).step_by(BLOCK_SIZE).zip(bytes.chunks(BLOCK_SIZE)) {
        match ranges.last_mut() {
            _ if *block == [0; BLOCK_SIZE][..block.len()] => {}
            Some(last) if last.end == start => last.end += block.len(),
            _ => ranges.push(start..start + block.len()),
        }
    }
    ranges
}
