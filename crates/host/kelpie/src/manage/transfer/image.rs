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
use xattr::FileExt as _;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::convert::{ImageError, Source, read_up_to};
use super::format::Format;
use super::raw::{check_length, has_footer};
use super::{BATCH_SIZE, EXPORT_MARK, nonzero_ranges};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Reading {
    /// Convert qcow2, vmdk, vhdx, vhd and vdi, and unpack ova, tar, gzip, xz, zstd and bzip2. Refuse what may also be a raw disk
    Auto,
    /// Take the bytes as they are; use it for what `disk export` wrote, since a guest chooses those
    Raw,
    /// Convert or unpack it even if it may be a raw disk, and leave out whatever follows its end
    Packed,
}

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
    may_have_footer: bool,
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

/// Its length, and its last sector's worth. Unlike metadata, this also works for block devices.
fn read_end(mut file: &File) -> io::Result<(u64, Vec<u8>)> {
    let length = file.seek(SeekFrom::End(0))?;
    let start = length.saturating_sub(SECTOR_SIZE);
    let mut tail = vec![0; (length - start) as usize];
    file.read_exact_at(&mut tail, start).and_then(|()| file.rewind()).map(|()| (length, tail))
}

fn looks_raw(file: &File) -> io::Result<bool> {
    let ((head, _), (length, tail)) = (Source::File(file.try_clone()?).peek()?, read_end(file)?);
    Ok(Format::of(&head) == Format::Raw && matches!(has_footer(&tail, length), Ok(false)))
}

/// QEMU doesn't shorten a file when it frees the last clusters, so many that have been in use go on after their end.
fn is_named_as_its_container(path: &Path, file: &File) -> io::Result<bool> {
    let (head, _) = Source::File(file.try_clone()?).peek()?;
    let Format::Container(container) = Format::of(&head) else { return Ok(false) };
    Ok(path.extension().is_some_and(|suffix| suffix.eq_ignore_ascii_case(container.name())))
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

impl Stream {
    fn read_chunk(&mut self, offset: u64) -> Result<(Vec<u8>, bool), ImageError> {
        const SECTOR: usize = SECTOR_SIZE as usize;
        let mut chunk = read_up_to(&mut self.bytes, CHUNK_SIZE)?;
        self.tail.extend(&chunk[chunk.len().saturating_sub(SECTOR)..]);
        self.tail.drain(..self.tail.len().saturating_sub(SECTOR));
        let is_last = self.bytes.fill_buf()?.is_empty();
        if is_last {
            if self.may_have_footer && has_footer(&self.tail, offset + chunk.len() as u64)? {
                chunk.truncate(chunk.len().checked_sub(SECTOR).ok_or(ImageError::WrongFooter)?);
            }
            check_length(&self.head, offset + chunk.len() as u64)?;
        }
        Ok((chunk, is_last))
    }
}

impl Image {
    pub fn open(path: &Path, mut reading: Reading) -> Result<Self, ImageError> {
        let mut file = if path == Path::new("-") {
            io::stdin().as_fd().try_clone_to_owned()?.into()
        } else {
            File::open(path)?
        };
        let kind = file.metadata()?.file_type();
        let is_stored = kind.is_file() || kind.is_block_device();
        let is_seekable = is_stored && file.stream_position()? == 0;
        let is_packed = is_seekable && reading != Reading::Raw && !looks_raw(&file)?;
        if is_packed && reading == Reading::Auto {
            if matches!(file.get_xattr(EXPORT_MARK), Ok(Some(_))) {
                return Err(ImageError::Exported);
            } else if is_named_as_its_container(path, &file)? {
                reading = Reading::Packed;
            }
        }
        let original = is_stored.then(|| Original::of(&file, is_packed || !is_seekable)).transpose()?;
        let source = if is_seekable { Source::File(file) } else { Source::Stream(Box::new(file)) };
        let unpacked = if reading == Reading::Raw { Ok((source, true)) } else { source.unpack(reading) };
        // A file that is still being written looks damaged, but that isn't the cause.
        original.iter().try_for_each(|it| it.check_unchanged(None))?;
        let (source, is_verbatim) = unpacked?;
        let reader = match source.peek()? {
            (head, Source::Stream(bytes)) => {
                let bytes = BufReader::new(bytes);
                Reader::Stream(Stream { bytes, may_have_footer: !is_verbatim, head, tail: Vec::new() })
            }
            (head, Source::File(file)) => {
                let (mut length, tail) = read_end(&file)?;
                if !is_verbatim {
                    length -= if has_footer(&tail, length)? { SECTOR_SIZE } else { 0 };
                    check_length(&head, length)?;
                }
                Reader::File { file, length }
            }
        };
        Ok(Self { reader, offset: 0, fingerprint: Fingerprint::default(), original })
    }

    /// A stream's isn't known until its end.
    pub fn length(&self) -> Option<u64> {
        match self.reader {
            Reader::File { length, .. } => Some(length),
            Reader::Stream(_) => None,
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
