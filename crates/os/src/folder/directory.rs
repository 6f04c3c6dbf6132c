//! The blocking calls on a data folder itself: its locks, its names and its free space.

use std::collections::HashMap;
use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use rustix::fs::{FileType, Mode, OFlags};

use super::stored::Stored;

/// How long a process that was killed may take to let go of the folder.
const FOLDER_LOCK_WAIT: Duration = Duration::from_secs(2);
/// How long its last writes may take to leave the drive's queue.
const FILE_LOCK_WAIT: Duration = Duration::from_secs(60);
const LOCK_RETRY: Duration = Duration::from_millis(10);

/// The part of a folder that the pool's threads use.
pub struct Directory {
    pub handle: Arc<fs::File>,
    /// By inode, so that opening a file twice gives two views of one size.
    open: Mutex<HashMap<u64, Weak<Stored>>>,
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        create_durably(&std::path::absolute(path)?)?;
        let handle = fs::File::open(path)?;
        // The lock is on the folder itself: there is no lock file to go stale, or to be deleted.
        lock(&handle, FOLDER_LOCK_WAIT)?;
        // A predecessor that was killed may have left names that we can see but a power cut would undo.
        handle.sync_all()?;
        Ok(Self { handle: Arc::new(handle), open: Mutex::default() })
    }

    /// The kernel's name for the block device that it is on, if it is on one.
    pub fn device_name(&self) -> Option<String> {
        let device = self.handle.metadata().ok()?.dev();
        let link = format!("/sys/dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        Some(fs::read_link(link).ok()?.file_name()?.to_string_lossy().into_owned())
    }

    pub fn open_file(&self, name: &str, direct: bool) -> io::Result<Arc<Stored>> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC;
        let file = fs::File::from(rustix::fs::openat(&self.handle, name, flags, Mode::RUSR | Mode::WUSR)?);
        let inode = file.metadata()?.ino();
        let mut open = self.open.lock().expect("nothing panics under this lock");
        open.retain(|_, stored| stored.strong_count() > 0);
        if let Some(stored) = open.get(&inode).and_then(Weak::upgrade) {
            return Ok(stored);
        }
        // Writes given to io_uring can outlive their process, and so its lock on the folder. They
        // keep their own file open, though, so once we hold this lock none can still land.
        lock(&file, FILE_LOCK_WAIT)?;
        let reopen = || {
            let flags = OFlags::RDONLY | OFlags::CLOEXEC;
            Ok(rustix::fs::openat(&self.handle, name, flags, Mode::empty())?.into())
        };
        let stored = Arc::new(Stored::new(file, reopen, direct, self.handle.clone())?);
        open.insert(inode, Arc::downgrade(&stored));
        Ok(stored)
    }

    pub fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in rustix::fs::Dir::read_from(&self.handle)? {
            let entry = entry?;
            // A folder at the top of a drive holds `lost+found`. Some file systems give no types.
            if entry.file_type() != FileType::Directory
                && let Ok(name) = entry.file_name().to_str()
                && !matches!(name, "." | "..")
            {
                names.push(name.to_owned());
            }
        }
        names.sort();
        Ok(names)
    }

    pub fn free_space(&self) -> io::Result<u64> {
        let drive = rustix::fs::fstatvfs(&self.handle)?;
        Ok(drive.f_bavail.saturating_mul(drive.f_frsize))
    }
}

fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    match fs::create_dir(path) {
        Err(error) if !path.is_dir() => Err(error),
        _ => fs::File::open(parent)?.sync_all(),
    }
}

/// Fails with `WouldBlock` if somebody else still has the lock after `patience`.
fn lock(file: &fs::File, patience: Duration) -> io::Result<()> {
    let deadline = Instant::now() + patience;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(LOCK_RETRY),
            outcome => return Ok(outcome?),
        }
    }
}
