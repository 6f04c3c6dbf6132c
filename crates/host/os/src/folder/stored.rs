//! An open file as all threads see it, and the blocking calls on it.

use std::fs;
use std::io::{self, ErrorKind, IoSlice};
use std::num::NonZeroU64;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Once};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, FileError};
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, AtFlags, FallocateFlags, FsWord, OFlags, StatxFlags};
use rustix::io::{Errno, ReadWriteFlags};

use super::aligned::Aligned;
use super::file_error;
use super::file_system::{FUSE_MAGIC, TMPFS_MAGIC, XFS_MAGIC};
use super::syncs::Syncs;

/// How much is zeroed at a time on a file system that can't allocate.
const ZEROING_STEP: u64 = 1 << 20;
/// The page cache keeps a file in aligned pieces of up to this size, and drops only those that are named whole.
const FOLIO_SIZE_MAX: u64 = 2 << 20;

/// tmpfs takes and frees space page by page, and keeps the file's writes waiting meanwhile.
const IN_MEMORY_ALLOCATION_STEP: u64 = 128 << 10;

pub struct Stored {
    file: fs::File,
    pub direct: bool,
    /// Whether it is on tmpfs, where no call waits for a drive.
    pub is_in_memory: bool,
    /// io_uring takes a FUSE file never to block, and so begins its reads and writes on the thread that submits them.
    pub is_on_fuse: bool,
    pub birth_time: Option<u64>,
    /// If it isn't direct, the same file opened for direct reads, unless its file system refuses those.
    bypass: Option<fs::File>,
    pub syncs: Syncs,
    /// Whether this process has removed it, or is about to.
    is_disowned: AtomicBool,
    size: AtomicU64,
    /// How many [`Changing`] there are.
    changes: AtomicUsize,
    _folder_lock: Arc<fs::File>,
}

/// Stands for a call that may hold the file's lock in the kernel, from when it is queued until it has ended.
pub struct Changing(Arc<Stored>);

impl Drop for Changing {
    fn drop(&mut self) {
        self.0.changes.fetch_sub(1, SeqCst);
    }
}

impl AsFd for Stored {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

/// Whether `O_DIRECT` is known to be more than accepted. ext4 with `data=journal`, and btrfs at times, take the flag and
/// use the page cache. A scrub would then read that, and of two syncs at once only one would hear of a failed write.
fn bypasses_cache(file: &fs::File, file_system: FsWord) -> bool {
    // These say nothing, or only on newer kernels. But XFS and FUSE have no such fallback, and tmpfs no drive.
    if [XFS_MAGIC, FUSE_MAGIC, TMPFS_MAGIC].contains(&file_system) {
        return true;
    }
    let status = rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    let is_direct =
        status.is_ok_and(|it| it.stx_mask & StatxFlags::DIOALIGN.bits() != 0 && it.stx_dio_offset_align > 0);
    if !is_direct {
        static NOTICE: Once = Once::new();
        NOTICE.call_once(|| {
            tracing::info!("a file system doesn't promise direct I/O, so using threads for it")
        });
    }
    is_direct
}

impl Stored {
    /// `reopen` gives a descriptor of the same file that shares no flags with the first.
    pub fn new(
        file: fs::File,
        reopen: impl FnOnce() -> io::Result<fs::File>,
        want_direct: bool,
        folder_lock: Arc<fs::File>,
    ) -> io::Result<Self> {
        let make_direct = |file: &fs::File| rustix::fs::fcntl_setfl(file, OFlags::DIRECT).is_ok();
        let file_system = rustix::fs::fstatfs(&file)?.f_type;
        let direct = want_direct && bypasses_cache(&file, file_system) && make_direct(&file);
        let bypass = if direct { None } else { Some(reopen()?).filter(make_direct) };
        // Pages that an earlier process failed to sync are still cached, and pass for written.
        rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
        // Neighbouring blocks belong to other objects, so reading ahead would be waste.
        rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        let metadata = file.metadata()?;
        let birth = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(Self {
            file,
            direct,
            is_in_memory: file_system == TMPFS_MAGIC,
            is_on_fuse: file_system == FUSE_MAGIC,
            // Some file systems say zero for a time that they don't know.
            birth_time: birth.map(|since| since.as_nanos() as u64).filter(|&time| time > 0),
            bypass,
            syncs: Syncs::default(),
            is_disowned: false.into(),
            size: metadata.len().into(),
            changes: 0.into(),
            _folder_lock: folder_lock,
        })
    }

    pub fn size(&self) -> u64 {
        self.size.load(SeqCst)
    }

    pub fn size_uncached(&self) -> Result<u64, FileError> {
        self.file.metadata().map(|metadata| metadata.len()).map_err(file_error)
    }

    /// Answered from memory, so the event loop may ask.
    pub fn is_removed(&self) -> bool {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        match rustix::fs::statx(&self.file, c"", flags, StatxFlags::NLINK) {
            Ok(status) => status.stx_nlink == 0,
            // Old containers forbid that call.
            Err(_) => self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0),
        }
    }

    /// To be called before this process removes it.
    pub fn disown(&self) {
        self.is_disowned.store(true, SeqCst);
    }

    /// Ends every sync. A file that has been deleted syncs as well as any, and is gone with the process.
    pub fn check_linked(&self) -> Result<(), FileError> {
        if self.is_removed() && !self.is_disowned.load(SeqCst) {
            return Err(FileError::Failed("a file was removed or replaced while it was in use".into()));
        }
        Ok(())
    }

    pub fn begin_change(self: &Arc<Self>) -> Changing {
        self.changes.fetch_add(1, SeqCst);
        Changing(self.clone())
    }

    pub fn is_changing(&self) -> bool {
        self.changes.load(SeqCst) > 0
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
        let mut buffer = Vec::with_capacity(length);
        while buffer.len() < length {
            let next = offset + buffer.len() as u64;
            match rustix::io::pread(&self.file, spare_capacity(&mut buffer), next) {
                Ok(0) => break,
                Ok(_) | Err(Errno::INTR) => {}
                Err(errno) => return Err(file_error(errno.into())),
            }
        }
        buffer.resize(length, 0);
        Ok(buffer.into())
    }

    /// For a file that isn't direct.
    pub fn read_uncached(&self, offset: u64, length: usize) -> Result<Bytes, FileError> {
        let start = offset - offset % FOLIO_SIZE_MAX;
        let end = (offset + length as u64).next_multiple_of(FOLIO_SIZE_MAX);
        if let Some(span) = NonZeroU64::new(end - start) {
            rustix::fs::fadvise(&self.file, start, Some(span), Advice::DontNeed)
                .map_err(|errno| file_error(errno.into()))?;
        }
        // That spares pieces that are in use or have a dirty page, so it is relied on only for want of better.
        let Some(bypass) = &self.bypass else { return self.read(offset, length) };
        let (mut buffer, mut filled) = (Aligned::new(length), 0);
        while filled < length {
            let read = || rustix::io::pread(bypass, &mut buffer[filled..], offset + filled as u64);
            let count = match rustix::io::retry_on_intr(read) {
                // Some file systems take the flag, and then refuse the read.
                Err(Errno::INVAL) => return self.read(offset, length),
                outcome => outcome.map_err(|errno| file_error(errno.into()))?,
            };
            filled += count;
            let at_end_of_file = count == 0 || !count.is_multiple_of(ALIGNMENT);
            if at_end_of_file {
                break;
            }
        }
        buffer[filled..].fill(0);
        Ok(Bytes::from_owner(buffer))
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
        self.syncs.run(|| self.file.sync_data())?;
        self.check_linked()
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
        match self.allocate(FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length) {
            // Zeros would read the same, but the caller would forget space that the file still takes.
            Err(Errno::OPNOTSUPP) => Err(FileError::Full),
            outcome => outcome.map_err(|errno| file_error(errno.into())),
        }
    }

    pub fn truncate(&self, size: u64) -> Result<(), FileError> {
        self.file.set_len(size).map_err(file_error)?;
        self.size.store(size, SeqCst);
        Ok(())
    }

    fn allocate(&self, flags: FallocateFlags, offset: u64, length: u64) -> Result<(), Errno> {
        let step = if self.is_in_memory { IN_MEMORY_ALLOCATION_STEP } else { length.max(1) };
        (0..length).step_by(step as usize).try_for_each(|done| {
            let allocate =
                || rustix::fs::fallocate(&self.file, flags, offset + done, step.min(length - done));
            rustix::io::retry_on_intr(allocate)
        })
    }

    fn write_zeros(&self, start: u64, end: u64) -> io::Result<()> {
        let mut zeros = Aligned::new(ZEROING_STEP as usize);
        zeros.fill(0);
        (start..end).step_by(ZEROING_STEP as usize).try_for_each(|offset| {
            self.file.write_all_at(&zeros[..ZEROING_STEP.min(end - offset) as usize], offset)
        })
    }
}
