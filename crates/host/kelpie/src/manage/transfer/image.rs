//! Reading an image in order, without its holes and its blocks of zeros.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use kelpie_client::{CHUNK_SIZE, Run};
use kelpie_node_api::{DISK_SIZE_MAX, SECTOR_SIZE};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::convert::{Content, ImageError, Source, read_up_to};
use super::layers::{Reading, unknown_suffix};
use super::raw::{check_length, footer_size, read_end, stated_length};
use super::{BATCH_SIZE, nonzero_ranges};

pub struct Image {
    reader: Reader,
    /// How far it has been read.
    offset: u64,
    /// Of what has been read.
    fingerprint: Fingerprint,
    original: Option<Original>,
}

/// A hash of an image's chunks, which is the same whether or not its zeros are holes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Fingerprint(u128);

impl Fingerprint {
    fn add(&mut self, offset: u64, chunk: &[u8]) {
        if !nonzero_ranges(chunk).is_empty() {
            self.0 ^= xxh3_128_with_seed(chunk, offset);
        }
    }

    fn of(mut file: &File) -> io::Result<Self> {
        let (position, length) = (file.stream_position()?, file.seek(SeekFrom::End(0))?);
        let (mut fingerprint, mut offset) = (Self::default(), 0);
        while offset < length {
            let chunk = read_next_data(file, &mut offset, length)?;
            fingerprint.add(offset, &chunk);
            offset += chunk.len() as u64;
        }
        file.seek(SeekFrom::Start(position)).map(|_| fingerprint)
    }
}

/// The file or device that was named, and how it was when it was opened. A download that hasn't ended, or a running
/// VM's image, would give a disk of no one moment.
struct Original {
    file: File,
    version: (u64, SystemTime),
    /// Unless the image is exactly its bytes, and so has the same.
    fingerprint: Option<Fingerprint>,
}

impl Original {
    fn of(file: &File, is_packed: bool) -> io::Result<Self> {
        let version = Self::version(file)?;
        let fingerprint = is_packed.then(|| Fingerprint::of(file)).transpose()?;
        Ok(Self { file: file.try_clone()?, version, fingerprint })
    }

    fn version(file: &File) -> io::Result<(u64, SystemTime)> {
        let metadata = file.metadata()?;
        Ok((metadata.len(), metadata.modified()?))
    }

    /// Writes through a mapping, or to a device, leave its time as it was. So once the `whole` image has been read,
    /// the file is read again.
    fn check_unchanged(&self, whole: Option<Fingerprint>) -> io::Result<()> {
        let has_same_bytes = match whole {
            Some(image) => Fingerprint::of(&self.file)? == self.fingerprint.unwrap_or(image),
            None => true,
        };
        if has_same_bytes && Self::version(&self.file)? == self.version {
            return Ok(());
        }
        Err(io::Error::other("it changed while it was read; stop whatever writes it, or let that finish"))
    }
}

enum Reader {
    File { file: File, length: u64 },
    Stream(Stream),
}

/// What it says of its length can be checked only at its end.
struct Stream {
    bytes: BufReader<Box<dyn Read + Send>>,
    content: Content,
    /// What `--size` says.
    size: Option<u64>,
    head: Vec<u8>,
    /// The last sector's worth that has been read.
    tail: Vec<u8>,
}

pub struct Batch {
    /// The runs of each chunk that isn't all zeros.
    pub chunks: Vec<Vec<Run>>,
    /// The disk must be this large by now. The last batch gives its size.
    pub size: u64,
    pub end: u64,
    pub is_last: bool,
}

/// Moves `offset` on to the next chunk that isn't known to be a hole, and reads that.
fn read_next_data(file: &File, offset: &mut u64, length: u64) -> io::Result<Vec<u8>> {
    let data = match rustix::fs::seek(file, rustix::fs::SeekFrom::Data(*offset)) {
        Ok(data) => data.clamp(*offset, length),
        Err(rustix::io::Errno::NXIO) => length,
        Err(_) => *offset,
    };
    *offset = data - data % CHUNK_SIZE as u64;
    let mut chunk = vec![0; (length - *offset).min(CHUNK_SIZE as u64) as usize];
    file.read_exact_at(&mut chunk, *offset).map(|()| chunk)
}

fn check_size(length: u64, size: Option<u64>) -> Result<(), ImageError> {
    match size {
        Some(stated) if stated != length => Err(ImageError::WrongSize { length, stated }),
        _ => Ok(()),
    }
}

impl Stream {
    fn read_chunk(&mut self, offset: u64) -> Result<(Vec<u8>, bool), ImageError> {
        const SECTOR: usize = SECTOR_SIZE as usize;
        let mut chunk = read_up_to(&mut self.bytes, CHUNK_SIZE)?;
        self.tail.extend(&chunk[chunk.len().saturating_sub(SECTOR)..]);
        self.tail.drain(..self.tail.len().saturating_sub(SECTOR));
        let is_last = self.bytes.fill_buf()?.is_empty();
        if is_last {
            let footer = footer_size(&self.content, &self.tail, offset + chunk.len() as u64)?;
            let is_torn = || ImageError::WrongFooter { outer: self.content.outer().into() };
            chunk.truncate(chunk.len().checked_sub(footer as usize).ok_or_else(is_torn)?);
            check_length(&self.head, offset + chunk.len() as u64)?;
        }
        let end = offset + chunk.len() as u64;
        if is_last || self.size.is_some_and(|size| end > size) {
            check_size(end, self.size)?;
        }
        Ok((chunk, is_last))
    }
}

impl Image {
    pub fn open(path: &Path, reading: Reading, size: Option<u64>) -> Result<Self, ImageError> {
        let mut file = if path == Path::new("-") {
            io::stdin().as_fd().try_clone_to_owned()?.into()
        } else {
            File::open(path)?
        };
        let kind = file.metadata()?.file_type();
        let is_stored = kind.is_file() || kind.is_block_device();
        let is_seekable = is_stored && file.stream_position()? == 0;
        let goes_by_name = kind.is_file() && size.is_none() && !matches!(reading, Reading::Given(_));
        let layers = reading.layers_of(path);
        let is_packed = layers.are_packing();
        let original = is_stored.then(|| Original::of(&file, is_packed || !is_seekable)).transpose()?;
        let source = if is_seekable { Source::File(file) } else { Source::Stream(Box::new(file)) };
        let unpacked = source.unpack(layers);
        // A file that is still being written looks damaged, but that isn't the cause.
        original.iter().try_for_each(|it| it.check_unchanged(None))?;
        let (source, content) = unpacked?;
        let (head, source) = source.peek()?;
        // No table of signatures has every container.
        if let Content::Presumed(outer) = &content
            && let Some(suffix) =
                unknown_suffix(path).filter(|_| goes_by_name && stated_length(&head).is_none())
        {
            return Err(ImageError::UnknownSuffix { suffix, outer: outer.clone() });
        }
        let reader = match source {
            Source::Stream(bytes) => {
                // A compressor ends its stream properly though its own input has failed, so that proves no length.
                let shows_length =
                    is_packed && (matches!(content, Content::FixedVhd(_)) || stated_length(&head).is_some());
                if !is_stored && !shows_length && size.is_none() {
                    return Err(ImageError::NoSize);
                }
                Reader::Stream(Stream { bytes: BufReader::new(bytes), content, size, head, tail: Vec::new() })
            }
            Source::File(file) => {
                let (length, tail) = read_end(&file)?;
                let length = length - footer_size(&content, &tail, length)?;
                if content != Content::Certain {
                    check_length(&head, length)?;
                }
                check_size(length, size)?;
                Reader::File { file, length }
            }
        };
        Ok(Self { reader, offset: 0, fingerprint: Fingerprint::default(), original })
    }

    /// A stream's isn't known until its end, unless it was given.
    pub fn length(&self) -> Option<u64> {
        match &self.reader {
            Reader::File { length, .. } => Some(*length),
            Reader::Stream(stream) => stream.size,
        }
    }

    pub fn read_batch(&mut self) -> Result<Batch, ImageError> {
        let (mut chunks, mut is_last) = (Vec::new(), false);
        // A stream of zeros may have no end.
        while !is_last && chunks.len() * CHUNK_SIZE < BATCH_SIZE && self.offset <= DISK_SIZE_MAX {
            let mut chunk;
            (chunk, is_last) = self.read_chunk()?;
            self.fingerprint.add(self.offset, &chunk);
            chunk.resize(chunk.len().next_multiple_of(SECTOR_SIZE as usize), 0);
            let (chunk, offset) = (Bytes::from(chunk), self.offset);
            let run =
                |range: Range<usize>| Run { offset: offset + range.start as u64, data: chunk.slice(range) };
            let runs: Vec<_> = nonzero_ranges(&chunk).into_iter().map(run).collect();
            chunks.extend((!runs.is_empty()).then_some(runs));
            self.offset += chunk.len() as u64;
        }
        self.original.iter().try_for_each(|it| it.check_unchanged(is_last.then_some(self.fingerprint)))?;
        let size = self.length().unwrap_or(self.offset).next_multiple_of(SECTOR_SIZE);
        Ok(Batch { chunks, size, end: self.offset, is_last })
    }

    /// Also says whether that is the last.
    fn read_chunk(&mut self) -> Result<(Vec<u8>, bool), ImageError> {
        match &mut self.reader {
            Reader::File { file, length } => {
                let chunk = read_next_data(file, &mut self.offset, *length)?;
                let is_last = self.offset + chunk.len() as u64 == *length;
                Ok((chunk, is_last))
            }
            Reader::Stream(stream) => stream.read_chunk(self.offset),
        }
    }
}
