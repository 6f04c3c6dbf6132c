//! A file as the event loop sees it: hands each operation to the ring or to the thread pool, unless it can't block.

use std::future::poll_fn;
use std::os::fd::{AsFd, AsRawFd};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{ALIGNMENT, File, FileError, Local};

use super::aligned::Aligned;
use super::pool::Pool;
use super::ring::Ring;
use super::stored::Stored;
use crate::offload;

/// Up to this size, copying from the page cache costs the event loop less than waking a thread.
const INLINE_READ_SIZE_MAX: usize = 64 << 10;
/// Even an idle event loop leaves a longer copy to another thread, since a guest's request may come meanwhile.
const IN_MEMORY_SIZE_MAX: usize = 1 << 20;

type Outcome<T> = Local<'static, Result<T, FileError>>;

pub struct DataFile {
    stored: Arc<Stored>,
    pool: Pool,
    ring: Option<Rc<Ring>>,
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
    pub fn new(stored: Arc<Stored>, pool: Pool, ring: Option<Rc<Ring>>) -> Self {
        let _closer = Closer { stored: Some(stored.clone()), pool: pool.clone() };
        Self { ring: ring.filter(|_| stored.direct && !stored.is_in_memory), stored, pool, _closer }
    }

    fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Stored) -> Result<T, FileError> + Send + 'static,
    ) -> Outcome<T> {
        let stored = self.stored.clone();
        self.pool.run(stored.as_fd().as_raw_fd(), move || work(&stored))
    }

    fn change(&self, work: impl FnOnce(&Stored) -> Result<(), FileError> + Send + 'static) -> Outcome<()> {
        let changing = self.stored.begin_change();
        self.run(move |stored| {
            let _changing = changing;
            work(stored)
        })
    }

    /// Whether the event loop should itself move so many bytes. io_uring would wake a thread for any call on tmpfs.
    fn is_quick(&self, length: usize) -> bool {
        self.stored.is_in_memory && length <= IN_MEMORY_SIZE_MAX && !offload::should_copy(length)
    }

    fn start_write(&self, offset: u64, parts: Vec<Bytes>, synced: bool) -> Outcome<()> {
        let length = parts.iter().map(Bytes::len).sum();
        check_alignment(offset, length);
        if let Some(ring) = &self.ring {
            return ring.write(&self.stored, offset, parts, synced);
        }
        let write = move |stored: &Stored| {
            stored.write(offset, &parts)?;
            if synced { stored.sync() } else { Ok(()) }
        };
        if self.is_quick(length) && !self.stored.is_changing() {
            finished(write(&self.stored))
        } else {
            self.change(write)
        }
    }
}

/// Lets the tasks that are ready run first, or a long run of calls that never wait would keep the thread to itself.
fn finished<T: 'static>(outcome: Result<T, FileError>) -> Outcome<T> {
    let mut has_yielded = false;
    let yielded = poll_fn(move |context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    });
    Box::pin(yielded.map(|()| outcome))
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
        if self.is_quick(length) {
            return finished(self.stored.read(offset, length));
        }
        if length <= INLINE_READ_SIZE_MAX
            && let Some(bytes) = self.stored.read_cached(offset, length)
        {
            return finished(Ok(bytes));
        }
        self.run(move |stored| stored.read(offset, length))
    }

    fn read_uncached(&self, offset: u64, length: usize) -> Outcome<Bytes> {
        check_alignment(offset, length);
        match &self.ring {
            Some(ring) => ring.read(&self.stored, offset, length),
            None if self.stored.is_in_memory => self.read(offset, length),
            None => self.run(move |stored| stored.read_uncached(offset, length)),
        }
    }

    fn lay_out(&self, length: usize, fill: &mut dyn FnMut(&mut [u8])) -> Bytes {
        let mut buffer = Aligned::new(length);
        fill(&mut buffer);
        Bytes::from_owner(buffer)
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
            None if self.stored.is_in_memory => finished(self.stored.sync()),
            None => self.run(Stored::sync),
        }
    }

    fn reserve(&self, offset: u64, length: u64) -> Outcome<()> {
        self.change(move |stored| stored.reserve(offset, length))
    }

    fn punch(&self, offset: u64, length: u64) -> Outcome<()> {
        self.change(move |stored| stored.punch(offset, length))
    }

    fn truncate(&self, size: u64) -> Outcome<()> {
        self.change(move |stored| stored.truncate(size))
    }
}
