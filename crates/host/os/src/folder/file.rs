//! A file as the event loop sees it: hands each operation to the ring or to the thread pool.

use std::os::fd::{AsFd, AsRawFd};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, File, FileError, Local};

use super::pool::Pool;
use super::rings::Rings;
use super::stored::Stored;

/// Up to this size, copying from the page cache costs the event loop less than waking a thread.
const INLINE_READ_SIZE_MAX: usize = 64 << 10;

type Outcome<T> = Local<'static, Result<T, FileError>>;

pub struct DataFile {
    stored: Arc<Stored>,
    pool: Pool,
    ring: Option<Rc<Rings>>,
    /// After `stored`, so that it is dropped later.
    _closer: Closer,
}

/// Closing the last handle on a removed file frees its blocks, which takes milliseconds. This one is
/// closed on another thread.
struct Closer {
    stored: Option<Arc<Stored>>,
    pool: Pool,
}

impl Drop for Closer {
    fn drop(&mut self) {
        if let Some(stored) = self.stored.take().filter(|stored| stored.is_removed()) {
            let key = stored.as_fd().as_raw_fd();
            drop(self.pool.run(key, move || {
                drop(stored);
                Ok(())
            }));
        }
    }
}

impl DataFile {
    pub fn new(stored: Arc<Stored>, pool: Pool, ring: Option<Rc<Rings>>) -> Self {
        let _closer = Closer { stored: Some(stored.clone()), pool: pool.clone() };
        Self { ring: ring.filter(|_| stored.direct), stored, pool, _closer }
    }

    fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Stored) -> Result<T, FileError> + Send + 'static,
    ) -> Outcome<T> {
        let stored = self.stored.clone();
        self.pool.run(stored.as_fd().as_raw_fd(), move || work(&stored))
    }

    fn start_write(&self, offset: u64, parts: Vec<Bytes>, synced: bool) -> Outcome<()> {
        check_alignment(offset, parts.iter().map(Bytes::len).sum());
        match &self.ring {
            Some(ring) => ring.write(&self.stored, offset, parts, synced),
            None => self.run(move |stored| {
                stored.write(offset, &parts)?;
                if synced { stored.sync() } else { Ok(()) }
            }),
        }
    }
}

/// Checked for both engines, so that code which works on one works on the other.
fn check_alignment(offset: u64, length: usize) {
    let aligned = offset.is_multiple_of(ALIGNMENT as u64) && length.is_multiple_of(ALIGNMENT);
    assert!(aligned, "{length} bytes at {offset} are not aligned");
}

impl File for DataFile {
    fn size(&self) -> u64 {
        self.stored.size()
    }

    fn size_uncached(&self) -> Outcome<u64> {
        self.run(Stored::size_uncached)
    }

    fn birth_time(&self) -> Option<u64> {
        self.stored.birth_time
    }

    fn read(&self, offset: u64, length: usize) -> Outcome<Bytes> {
        check_alignment(offset, length);
        if let Some(ring) = &self.ring {
            return ring.read(&self.stored, offset, length);
        }
        if length <= INLINE_READ_SIZE_MAX
            && let Some(bytes) = self.stored.read_cached(offset, length)
        {
            return Box::pin(async {
                // A long run of cached reads must not keep the thread to itself.
                tokio::task::coop::consume_budget().await;
                Ok(bytes)
            });
        }
        self.run(move |stored| stored.read(offset, length))
    }

    fn read_uncached(&self, offset: u64, length: usize) -> Outcome<Bytes> {
        check_alignment(offset, length);
        match &self.ring {
            Some(ring) => ring.read(&self.stored, offset, length),
            None => self.run(move |stored| stored.read_uncached(offset, length)),
        }
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>) -> Outcome<()> {
        self.start_write(offset, parts, false)
    }

    fn write_synced(&self, offset: u64, parts: Vec<Bytes>) -> Outcome<()> {
        self.start_write(offset, parts, true)
    }

    fn sync(&self) -> Outcome<()> {
        match &self.ring {
            Some(ring) => ring.sync(&self.stored),
            None => self.run(Stored::sync),
        }
    }

    fn reserve(&self, offset: u64, length: u64) -> Outcome<()> {
        self.run(move |stored| stored.reserve(offset, length))
    }

    fn punch(&self, offset: u64, length: u64) -> Outcome<()> {
        self.run(move |stored| stored.punch(offset, length))
    }

    fn truncate(&self, size: u64) -> Outcome<()> {
        self.run(move |stored| stored.truncate(size))
    }
}
