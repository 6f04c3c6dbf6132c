//! The blocking calls on a data folder itself: its locks, its names and its free space.

use std::collections::HashMap;
use std::fs::{self, TryLockError};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;

use super::file_system;
use super::renaming::change_name;
use super::stored::Stored;

/// How long a process that was killed may take to let go of the folder.
const FOLDER_LOCK_WAIT: Duration = Duration::from_secs(2);
/// How long its last writes may take to leave the drive's queue.
const FILE_LOCK_WAIT: Duration = Duration::from_secs(60);
const LOCK_RETRY: Duration = Duration::from_millis(10);

/// By name, so that opening a file twice gives two views of one size.
type OpenFiles = HashMap<String, Weak<Stored>>;

/// The part of a folder that the pool's threads use.
pub struct Directory {
    pub handle: Arc<fs::File>,
    /// The free space that nothing may grow into, since overwrites need some.
    pub overwrite_reserve: u64,
    path: PathBuf,
    /// Held while a name is changed or checked, so that the two always agree unless somebody else has been at work.
    open: Mutex<OpenFiles>,
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        create_durably(&path)?;
        let handle = fs::File::open(&path)?;
        // The lock is on the folder itself: there is no lock file to go stale, or to be deleted.
        lock(&handle, FOLDER_LOCK_WAIT)?;
        // A predecessor that was killed may have left names that we can see but a power cut would undo.
        handle.sync_all()?;
        let overwrite_reserve = file_system::prepare(&handle)?;
        Ok(Self { handle: Arc::new(handle), overwrite_reserve, path, open: Mutex::default() })
    }

    /// The kernel's name for the block device that it is on, if it is on one.
    pub fn device_name(&self) -> Option<String> {
        let device = self.handle.metadata().ok()?.dev();
        let link = format!("/sys/dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        Some(fs::read_link(link).ok()?.file_name()?.to_string_lossy().into_owned())
    }

    pub fn open_file(&self, name: &str, direct: bool) -> io::Result<Arc<Stored>> {
        let mut open = self.open_files();
        open.retain(|_, stored| stored.strong_count() > 0);
        if let Some(stored) = open.get(name).and_then(Weak::upgrade) {
            return Ok(stored);
        }
        let open_with = |flags: OFlags| {
            let mode = Mode::RUSR | Mode::WUSR;
            rustix::fs::openat(&self.handle, name, flags | OFlags::CLOEXEC, mode).map(fs::File::from)
        };
        let file = match open_with(OFlags::RDWR) {
            Err(Errno::NOENT) => {
                self.check_names_of(&open)?;
                change_name(self.handle.as_raw_fd(), || open_with(OFlags::RDWR | OFlags::CREATE))?
            }
            outcome => outcome?,
        };
        // Writes given to io_uring can outlive their process, and so its lock on the folder. They
        // keep their own file open, though, so once we hold this lock none can still land.
        lock(&file, FILE_LOCK_WAIT)?;
        let reopen = || Ok(open_with(OFlags::RDONLY)?);
        let stored = Arc::new(Stored::new(file, reopen, direct, self.handle.clone())?);
        open.insert(name.to_owned(), Arc::downgrade(&stored));
        Ok(stored)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        let mut open = self.open_files();
        open.get(name).and_then(Weak::upgrade).inspect(|stored| stored.disown());
        change_name(self.handle.as_raw_fd(), || rustix::fs::unlinkat(&self.handle, name, AtFlags::empty()))?;
        open.remove(name);
        Ok(())
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut open = self.open_files();
        open.get(to).and_then(Weak::upgrade).inspect(|stored| stored.disown());
        change_name(self.handle.as_raw_fd(), || rustix::fs::renameat(&self.handle, from, &self.handle, to))?;
        let renamed = open.remove(from).unwrap_or_default();
        open.insert(to.to_owned(), renamed);
        Ok(())
    }

    pub fn check_names(&self) -> io::Result<()> {
        self.check_names_of(&self.open_files())
    }

    fn check_names_of(&self, open: &OpenFiles) -> io::Result<()> {
        if leads_elsewhere(rustix::fs::stat(&self.path), &*self.handle) {
            return Err(io::Error::other("the folder was removed or replaced while it was in use"));
        }
        for (name, stored) in open {
            if let Some(stored) = stored.upgrade()
                && leads_elsewhere(rustix::fs::statat(&self.handle, name, AtFlags::empty()), &*stored)
            {
                return Err(io::Error::other(format!(
                    "`{name}` was removed or replaced while it was in use"
                )));
            }
        }
        Ok(())
    }

    fn open_files(&self) -> MutexGuard<'_, OpenFiles> {
        self.open.lock().expect("nothing panics under this lock")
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

    pub fn change_times(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        let with_time = |name: String| {
            let stat = rustix::fs::statat(&self.handle, name.as_str(), rustix::fs::AtFlags::empty())?;
            Ok((name, (stat.st_ctime as u64).wrapping_mul(1_000_000_000).wrapping_add(stat.st_ctime_nsec)))
        };
        self.list()?.into_iter().filter(|name| name.starts_with(prefix)).map(with_time).collect()
    }

    /// Of the whole file system.
    pub fn used_space(&self) -> io::Result<u64> {
        let drive = rustix::fs::fstatvfs(&self.handle)?;
        Ok(drive.f_blocks.saturating_sub(drive.f_bfree).saturating_mul(drive.f_frsize))
    }

    pub fn free_space(&self) -> io::Result<u64> {
        let drive = rustix::fs::fstatvfs(&self.handle)?;
        Ok(drive.f_bavail.saturating_mul(drive.f_frsize))
    }
}

/// Whether a name that was looked up is known not to be the file's. A drive's other failures show in its writes.
fn leads_elsewhere(found: Result<Stat, Errno>, file: impl AsFd) -> bool {
    match (found, rustix::fs::fstat(file)) {
        (Ok(found), Ok(own)) => (found.st_dev, found.st_ino) != (own.st_dev, own.st_ino),
        (found, _) => matches!(found, Err(Errno::NOENT | Errno::NOTDIR)),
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
