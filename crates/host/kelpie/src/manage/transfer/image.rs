//! Reading an image in order, without its holes and its blocks of zeros.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use kelpie_http_api::{CHUNK_SIZE, Run};
use kelpie_node_api::{DISK_SIZE_MAX, SECTOR_SIZE};

use super::convert::{ImageError, Source};
use super::format::VHD_SIGNATURE;
use super::{BATCH_SIZE, nonzero_ranges};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Reading {
    /// Convert qcow2, vmdk, vhdx, vhd and vdi, and unpack ova, tar, gzip, xz, zstd and bzip2
    Auto,
    /// Take the bytes as they are; use it for what `disk export` wrote, since a guest chooses those
    Raw,
}

pub struct Image {
    reader: Reader,
    /// How far it has been read.
    offset: u64,
    /// A fixed VHD is a raw image with a sector added.
    may_have_footer: bool,
    original: Option<Original>,
}

/// The regular file that was named, and how it was when it was opened.
struct Original {
    file: File,
    version: (u64, SystemTime),
}

impl Original {
    fn of(file: &File) -> io::Result<Self> {
        Ok(Self { file: file.try_clone()?, version: Self::version(file)? })
    }

    fn version(file: &File) -> io::Result<(u64, SystemTime)> {
        let metadata = file.metadata()?;
        Ok((metadata.len(), metadata.modified()?))
    }

    /// A download that hasn't ended, or a running VM's image, would give a disk of no one moment.
    fn check_unchanged(&self) -> io::Result<()> {
        if Self::version(&self.file)? == self.version {
            return Ok(());
        }
        Err(io::Error::other("it changed while it was read; stop whatever writes it, or let that finish"))
    }
}

enum Reader {
    File { file: File, length: u64 },
    Stream(BufReader<Box<dyn Read + Send>>),
}

pub struct Batch {
    /// The runs of each chunk that isn't all zeros.
    pub chunks: Vec<Vec<Run>>,
    /// The disk must be this large by now. The last batch gives its size.
    pub size: u64,
    pub end: u64,
    pub is_last: bool,
}

fn is_footer(sector: &[u8]) -> bool {
    sector.len() == SECTOR_SIZE as usize && sector.starts_with(VHD_SIGNATURE)
}

impl Image {
    pub fn open(path: &Path, reading: Reading) -> Result<Self, ImageError> {
        let mut file = if path == Path::new("-") {
            io::stdin().as_fd().try_clone_to_owned()?.into()
        } else {
            File::open(path)?
        };
        let kind = file.metadata()?.file_type();
        let original = kind.is_file().then(|| Original::of(&file)).transpose()?;
        let is_seekable = (kind.is_file() || kind.is_block_device()) && file.stream_position()? == 0;
        let source = if is_seekable { Source::File(file) } else { Source::Stream(Box::new(file)) };
        let (source, is_verbatim) = if reading == Reading::Raw { (source, true) } else { source.unpack()? };
        let reader = match source {
            Source::Stream(stream) => Reader::Stream(BufReader::new(stream)),
            Source::File(mut file) => {
                // Unlike metadata, this also works for block devices.
                let mut length = file.seek(SeekFrom::End(0))?;
                if !is_verbatim && length >= SECTOR_SIZE && length.is_multiple_of(SECTOR_SIZE) {
                    let mut last = [0; SECTOR_SIZE as usize];
                    file.read_exact_at(&mut last, length - SECTOR_SIZE)?;
                    length -= if is_footer(&last) { SECTOR_SIZE } else { 0 };
                }
                Reader::File { file, length }
            }
        };
        Ok(Self { reader, offset: 0, may_have_footer: !is_verbatim, original })
    }

    /// A stream's isn't known until its end.
    pub fn length(&self) -> Option<u64> {
        match self.reader {
            Reader::File { length, .. } => Some(length),
            Reader::Stream(_) => None,
        }
    }

    pub fn read_batch(&mut self) -> io::Result<Batch> {
        let (mut chunks, mut is_last) = (Vec::new(), false);
        // A stream of zeros may have no end.
        while !is_last && chunks.len() * CHUNK_SIZE < BATCH_SIZE && self.offset <= DISK_SIZE_MAX {
            let mut chunk;
            (chunk, is_last) = self.read_chunk()?;
            chunk.resize(chunk.len().next_multiple_of(SECTOR_SIZE as usize), 0);
            let (chunk, offset) = (Bytes::from(chunk), self.offset);
            let run =
                |range: Range<usize>| Run { offset: offset + range.start as u64, data: chunk.slice(range) };
            let runs: Vec<_> = nonzero_ranges(&chunk).into_iter().map(run).collect();
            chunks.extend((!runs.is_empty()).then_some(runs));
            self.offset += chunk.len() as u64;
        }
        self.original.iter().try_for_each(Original::check_unchanged)?;
        let size = self.length().unwrap_or(self.offset).next_multiple_of(SECTOR_SIZE);
        Ok(Batch { chunks, size, end: self.offset, is_last })
    }

    /// Moves on to the next chunk that isn't known to be a hole, and says whether that is the last.
    fn read_chunk(&mut self) -> io::Result<(Vec<u8>, bool)> {
        match &mut self.reader {
            Reader::File { file, length } => {
                let data = match rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(self.offset)) {
                    Ok(data) => data.clamp(self.offset, *length),
                    Err(rustix::io::Errno::NXIO) => *length,
                    Err(_) => self.offset,
                };
                self.offset = data - data % CHUNK_SIZE as u64;
                let mut chunk = vec![0; (*length - self.offset).min(CHUNK_SIZE as u64) as usize];
                file.read_exact_at(&mut chunk, self.offset)?;
                let is_last = self.offset + chunk.len() as u64 == *length;
                Ok((chunk, is_last))
            }
            Reader::Stream(stream) => {
                let mut chunk = Vec::with_capacity(CHUNK_SIZE);
                stream.take(CHUNK_SIZE as u64).read_to_end(&mut chunk)?;
                let is_last = stream.fill_buf()?.is_empty();
                if is_last
                    && self.may_have_footer
                    && chunk.chunks(SECTOR_SIZE as usize).last().is_some_and(is_footer)
                {
                    chunk.truncate(chunk.len() - SECTOR_SIZE as usize);
                }
                Ok((chunk, is_last))
            }
        }
    }
}
