//! An open file as all threads see it, and the blocking calls on it.

use std::fs;
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use kelpie_env::FileError;
use rustix::fs::{Advice, FallocateFlags, OFlags};
use rustix::io::{Errno, ReadWriteFlags};

use super::aligned::Aligned;
use super::{file_error, sync_error};

/// How much is zeroed at a time on a file system that can't allocate or punch.
const ZEROING_STEP: u64 = 1 << 20;

pub struct Stored {
    file: fs::File,
    pub direct: bool,
    size: AtomicU64,
    _folder_lock: Arc<fs::File>,
}

impl AsFd for Stored {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Stored {
    pub fn new(file: fs::File, want_direct: bool, folder_lock: Arc<fs::File>) -> io::Result<Self> {
        let direct = want_direct && rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).is_ok();
        // Neighbouring blocks belong to other objects, so reading ahead would be waste.
        rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        let metadata = file.metadata()?;
        Ok(Self { file, direct, size: metadata.len().into(), _folder_lock: folder_lock })
    }

    pub fn size(&self) -> u64 {
        self.size.load(SeqCst)
    }

    pub fn is_removed(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
    }

    pub fn grew_to(&self, end: u64) {
        self.size.fetch_max(end, SeqCst);
    }

    /// Succeeds only if the whole range is in the page cache.
    pub fn read_cached(&self, offset: u64, length: usize) -> Option<Bytes> {
        let mut buffer = vec![0; length];
        let slices = &mut [io::IoSliceMut::new(&mut buffer)];
        (rustix::io::preadv2(&self.file, slices, offset, ReadWriteFlags::NOWAIT) == Ok(length))
            .then(|| buffer.into())
    }

    pub fn read(&self, offset: u64, length: usize) -> Result<Bytes, FileError> {
        let mut buffer = vec![0; length];
        let mut filled = 0;
        while filled < length {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(file_error(error)),
            }
        }
        Ok(buffer.into())
    }

    pub fn write(&self, mut offset: u64, parts: &[Bytes]) -> Result<(), FileError> {
        let mut slices: Vec<_> =
            parts.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let count = rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, rest, offset));
            let count = count.map_err(|errno| file_error(errno.into()))?;
            if count == 0 {
                return Err(file_error(ErrorKind::WriteZero.into()));
            }
            IoSlice::advance_slices(&mut rest, count);
            offset += count as u64;
            self.grew_to(offset);
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<(), FileError> {
        self.file.sync_data().map_err(sync_error)
    }

    pub fn reserve(&self, offset: u64, length: u64) -> Result<(), FileError> {
        let end = offset + length;
        let outcome = match self.allocate(FallocateFlags::empty(), offset, length) {
            // Such a file system can't promise space, but the size must still be right. Unlike
            // setting the length, this can't cut off what a concurrent write has added.
            Err(Errno::OPNOTSUPP) => self.write_zeros(offset.max(self.size()), end),
            outcome => outcome.map_err(io::Error::from),
        };
        // Even a failure may have grown the file.
        let size = self.file.metadata().map(|metadata| self.grew_to(metadata.len()));
        outcome.and(size).map_err(file_error)
    }

    pub fn punch(&self, offset: u64, length: u64) -> Result<(), FileError> {
        let outcome =
            match self.allocate(FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length) {
                Err(Errno::OPNOTSUPP) => self.write_zeros(offset, self.size().min(offset + length)),
                outcome => outcome.map_err(io::Error::from),
            };
        outcome.map_err(file_error)
    }

    pub fn truncate(&self, size: u64) -> Result<(), FileError> {
        self.file.set_len(size).map_err(file_error)?;
        self.size.store(size, SeqCst);
        Ok(())
    }

    fn allocate(&self, flags: FallocateFlags, offset: u64, length: u64) -> Result<(), Errno> {
        if length == 0 {
            return Ok(());
        }
        rustix::io::retry_on_intr(|| rustix::fs::fallocate(&self.file, flags, offset, length))
    }

    fn write_zeros(&self, start: u64, end: u64) -> io::Result<()> {
        let mut zeros = Aligned::new(ZEROING_STEP as usize);
        zeros.fill(0);
        (start..end).step_by(ZEROING_STEP as usize).try_for_each(|offset| {
            self.file.write_all_at(&zeros[..ZEROING_STEP.min(end - offset) as usize], offset)
        })
    }
}
