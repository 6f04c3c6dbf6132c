//! A node's data folder.
//!
//! Until a later [`File::sync`] returns, a crash may keep or lose any 512-byte sector of a write,
//! and any change of length. Likewise for names and [`Folder::sync`].

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use crate::Local;

/// Offsets and total lengths are multiples of this, which allows direct I/O.
pub const ALIGNMENT: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    #[error("the drive is full")]
    Full,
    #[error("the drive failed: {0}")]
    Failed(String),
}

/// Each operation starts when it is called, and carries on if its future is dropped.
/// Operations that are under way together may take effect in any order.
pub trait File {
    fn size(&self) -> u64;
    /// Asks the file system, so unlike [`size`](Self::size) it shows that somebody else has cut the file short.
    fn size_uncached(&self) -> Local<'static, Result<u64, FileError>>;
    /// When it was created, in nanoseconds, if the file system says. A copy of it has another, and a renaming keeps it.
    fn birth_time(&self) -> Option<u64>;
    /// Holes, and whatever lies past the end, read as zeros.
    ///
    /// The answer may come from the page cache, which keeps what a failed sync never stored, and what a bad read
    /// brought. So it says nothing of what the drive holds.
    fn read(&self, offset: u64, length: usize) -> Local<'static, Result<Bytes, FileError>>;
    /// Reads what the drive holds, or will hold once a sync succeeds, and has the page cache forget anything else.
    fn read_uncached(&self, offset: u64, length: usize) -> Local<'static, Result<Bytes, FileError>>;
    /// Has `fill` set every one of so many bytes, in memory that a write can take as it is.
    fn lay_out(&self, length: usize, fill: &mut dyn FnMut(&mut [u8])) -> Bytes {
        let mut bytes = vec![0; length];
        fill(&mut bytes);
        bytes.into()
    }
    /// Writes `parts` end to end, growing the file if need be. Only their sum must be aligned.
    fn write(&self, offset: u64, parts: Vec<Bytes>) -> Local<'static, Result<(), FileError>>;
    /// A write that is durable when it ends. Earlier ones may not be,
    /// and a failure is as for [`sync`](Self::sync).
    fn write_synced(&self, offset: u64, parts: Vec<Bytes>) -> Local<'static, Result<(), FileError>>;
    /// Makes durable what had completed before this call. After a failure the contents are unknown, and the
    /// caller must halt. Callers that share a file each hear of a failure that may have cost them a write.
    ///
    /// It fails, too, if somebody else has deleted the file.
    fn sync(&self) -> Local<'static, Result<(), FileError>>;
    /// Takes space for a range, growing the file if need be, so that writes there can't find the drive full.
    /// On a file system that copies on writing they still can, once it [is exhausted](Folder::is_exhausted).
    fn reserve(&self, offset: u64, length: u64) -> Local<'static, Result<(), FileError>>;
    /// Gives a range's space back. It then reads as zeros; the size stays. A file system that has no holes, or no room
    /// to note this one, answers [`FileError::Full`], and the space stays the caller's.
    fn punch(&self, offset: u64, length: u64) -> Local<'static, Result<(), FileError>>;
    fn truncate(&self, size: u64) -> Local<'static, Result<(), FileError>>;
}

/// A flat folder that this process alone has open.
pub trait Folder {
    /// Creates the file, empty, if it isn't there.
    fn open(&self, name: &str) -> Local<'static, Result<Rc<dyn File>, FileError>>;
    /// The names, sorted.
    fn list(&self) -> Local<'static, Result<Vec<String>, FileError>>;
    /// The files whose names start with `prefix`, sorted, each with the time of its last change (`ctime`). Whoever
    /// writes to a file changes that, and nobody can set it. It is only for comparing.
    fn change_times(&self, prefix: &str) -> Local<'static, Result<Vec<(String, u64)>, FileError>>;
    fn remove(&self, name: &str) -> Local<'static, Result<(), FileError>>;
    /// Replaces `to` atomically.
    fn rename(&self, from: &str, to: &str) -> Local<'static, Result<(), FileError>>;
    fn sync(&self) -> Local<'static, Result<(), FileError>>;
    /// Fails if somebody else has removed or replaced the folder, or a file of it that is open. Such a file goes on
    /// working, but nothing of it would be found after a restart. Then no file is created either, so that an emptied
    /// folder stays empty.
    fn check_names(&self) -> Local<'static, Result<(), FileError>>;
    /// Where an operator would find it, and its drive.
    fn location(&self) -> String;
    /// For how long the drive has had the oldest operation that it hasn't ended, of this folder or its files. Zero if
    /// there is none. One that still waits in this process, for a thread or for its turn, doesn't count.
    fn oldest_operation(&self) -> Duration;
    /// Bytes that can still be written to the drive, as of about a second ago at worst.
    fn free_space(&self) -> u64;
    /// Whether overwriting takes room here, and the little that is left must be kept for what frees some.
    /// Then even space that was [reserved](File::reserve) is not for guests' data.
    fn is_exhausted(&self) -> bool {
        false
    }
    /// Bytes in use on its file system, by anybody, as of a moment ago. Zero if that isn't known.
    fn used_space(&self) -> u64 {
        0
    }
}

/// Where a host remembers how far its data folder has got.
#[derive(Clone)]
pub struct AnchorPlace {
    /// For one data folder's path alone. It may hang without holding up that folder.
    pub folder: Rc<dyn Folder>,
    /// No snapshot has both folders, as far as the host can tell or an operator has said.
    pub is_separate: bool,
}

/// The folders on a machine's other drives, by absolute path. Neither call holds up the thread, even on a hung drive.
pub trait Mounts {
    /// Where the file system that has this path is mounted. The path need not exist.
    fn mount_point(&self, path: &str) -> Local<'static, Result<String, FileError>>;
    /// Fails while anybody has the folder open, or has operations under way there, this process included.
    fn open(&self, path: &str, create: bool) -> Local<'static, Result<Rc<dyn Folder>, FileError>>;
}
