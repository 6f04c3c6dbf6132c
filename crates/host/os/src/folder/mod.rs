//! A node's data folder, and the two engines that move its data.
//!
//! Names and space are always handled on the thread pool. The engines differ in reads, writes and syncs:
//! `ring` is the usual one, and `pool` is the fallback where io_uring or direct I/O is refused. A file that is in
//! memory needs neither.

pub(crate) mod aligned;
mod directory;
mod dsync;
mod file;
mod file_system;
pub(crate) mod mount_notes;
mod mounts;
mod operation;
mod outstanding;
mod pool;
mod renaming;
mod ring;
pub(crate) mod separate;
mod stored;
mod syncs;

use std::cell::Cell;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::rc::{Rc, Weak};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use kelpie_env::{File, FileError, Folder, Local, Mounts, Rt};
use kelpie_event_loop::Polling;

use self::directory::Directory;
use self::file::DataFile;
use self::pool::Pool;
pub(crate) use self::renaming::stop_changing_names;
use self::ring::Ring;

const FREE_SPACE_PERIOD: Duration = Duration::from_secs(1);
/// With less than this free, the figure is fetched whenever it is wanted.
const FREE_SPACE_LOW: u64 = 4 << 30;
/// Between tries at what the host has refused for want of a descriptor or a thread.
const SHORTAGE_PAUSE: Duration = Duration::from_millis(20);

/// How data moves between memory and the drive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Engine {
    // Reads a hot block in 1 µs, against 89. Not the default because the gateway caches those anyway, and
    // write-back, large writes and cold reads take three to ten times the CPU. Choose it if the kernel's
    // io_uring misbehaves, or to test syncs against the page cache. See `journal/io-engine.md`.
    /// Blocking calls on a pool of threads, through the page cache.
    Threads,
    /// io_uring and direct I/O, driven by the event loop. Gives way to threads where the kernel
    /// forbids the one or the file system doesn't promise the other.
    #[default]
    Uring,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no I/O engine `{0}`: choose `uring` or `threads`")]
pub struct UnknownEngine(String);

impl FromStr for Engine {
    type Err = UnknownEngine;

    fn from_str(name: &str) -> Result<Self, UnknownEngine> {
        match name {
            "threads" => Ok(Self::Threads),
            "uring" => Ok(Self::Uring),
            _ => Err(UnknownEngine(name.to_owned())),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("the data folder {0} is in use by another process")]
    InUse(PathBuf),
    #[error("can't open the data folder {0}: {1}")]
    Failed(PathBuf, io::Error),
}

/// For folders other than the data folder, whose callers name them.
impl From<FolderError> for io::Error {
    fn from(error: FolderError) -> Self {
        match error {
            FolderError::InUse(_) => Self::other("it is in use, or has operations that never ended"),
            FolderError::Failed(_, error) => error,
        }
    }
}

/// A folder that stays locked until it, its files and their operations are all gone.
pub struct DataFolder {
    directory: Arc<Directory>,
    pool: Pool,
    ring: Option<Rc<Ring>>,
    polling: Polling,
    free_space: Cell<u64>,
    used_space: Cell<u64>,
    location: String,
    /// Whether the keeper shares it. If not, it may hang while the node goes on, so the event loop never waits for it.
    has_keeper: bool,
}

/// What the blocking part of opening a folder gives.
struct Locked {
    directory: Arc<Directory>,
    location: String,
    free_space: u64,
}

impl Locked {
    fn take(path: &Path) -> Result<Self, FolderError> {
        mount_notes::check(path).map_err(|error| FolderError::Failed(path.to_owned(), error))?;
        let directory = Directory::open(path).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => FolderError::InUse(path.to_owned()),
            _ => FolderError::Failed(path.to_owned(), error),
        })?;
        let free_space =
            directory.free_space().map_err(|error| FolderError::Failed(path.to_owned(), error))?;
        let location = match directory.device_name() {
            Some(device) => format!("{} on {device}", path.display()),
            None => path.display().to_string(),
        };
        Ok(Self { directory: Arc::new(directory), location, free_space })
    }
}

impl DataFolder {
    /// Creates the folder if need be, and locks it.
    ///
    /// Unlike the folder's operations this blocks, for up to two seconds if the lock is taken.
    pub fn open(rt: Rt, path: impl AsRef<Path>) -> Result<Rc<Self>, FolderError> {
        Self::open_with(rt, path, Engine::default(), Polling::default())
    }

    /// As [`open`](Self::open), with a choice of engine, and of whether io_uring polls for a lone read.
    pub fn open_with(
        rt: Rt,
        path: impl AsRef<Path>,
        engine: Engine,
        polling: Polling,
    ) -> Result<Rc<Self>, FolderError> {
        Ok(Self::start(rt, Locked::take(path.as_ref())?, engine, polling, true))
    }

    /// The folder in `directory` for the anchors of the data folder at this path, so that a drill at another can't write
    /// them. One that is inside `directory` goes by the rest of its path, so that both can move together.
    pub fn open_anchor(rt: Rt, directory: &Path, data: &Path) -> io::Result<Rc<Self>> {
        let [directory, data] = [std::path::absolute(directory)?, std::path::absolute(data)?];
        let data = PathBuf::from_iter(data.strip_prefix(&directory).unwrap_or(&data).components());
        let hash = blake3::hash(data.as_os_str().as_encoded_bytes()).to_hex();
        let name = data.file_name().unwrap_or_default().to_string_lossy();
        let name = String::from_iter(name.chars().take(32));
        let locked = Locked::take(&directory.join(format!("anchor-{name}-{}", &hash[..16])))?;
        Ok(Self::start(rt, locked, Engine::Threads, Polling::default(), false))
    }

    fn start(rt: Rt, locked: Locked, engine: Engine, polling: Polling, has_keeper: bool) -> Rc<Self> {
        let Locked { directory, location, free_space } = locked;
        let pool = Pool::default();
        let ring = match engine {
            Engine::Threads => None,
            Engine::Uring => Ring::start(&rt, polling, pool.outstanding.clone())
                .inspect_err(|error| tracing::info!(%error, "no io_uring, so using threads"))
                .ok(),
        };
        let free_space = free_space.into();
        let folder = Rc::new(Self {
            directory,
            pool,
            ring,
            polling,
            free_space,
            used_space: Cell::new(0),
            location,
            has_keeper,
        });
        rt.spawn(watch_free_space(rt.clone(), Rc::downgrade(&folder)));
        folder
    }

    /// Gives the same folder, under the same lock, to the thread that calls the result.
    pub(crate) fn for_another_thread(&self) -> impl FnOnce(Rt) -> Rc<Self> + Send + use<> {
        let (directory, free_space) = (self.directory.clone(), self.free_space.get());
        let (engine, polling, location) = (self.engine(), self.polling, self.location.clone());
        move |rt| Self::start(rt, Locked { directory, location, free_space }, engine, polling, true)
    }

    /// Opens folders with the same engine as this one. Each has its own ring and threads, so that one which hangs
    /// holds up no other.
    pub(crate) fn other_drives(&self, rt: &Rt) -> Rc<dyn Mounts> {
        Rc::new(mounts::LocalMounts { rt: rt.clone(), engine: self.engine(), polling: self.polling })
    }

    /// The engine in use, which is threads if io_uring was asked for but forbidden.
    pub fn engine(&self) -> Engine {
        if self.ring.is_some() { Engine::Uring } else { Engine::Threads }
    }

    fn free_space_with_reserve(&self) -> u64 {
        // The keeper and the store share the drive, and either could take the rest within one period.
        if self.free_space.get() < FREE_SPACE_LOW + self.directory.overwrite_reserve
            && self.has_keeper
            && let Ok(exact) = self.directory.free_space()
        {
            self.free_space.set(exact);
        }
        self.free_space.get()
    }

    fn run<T: Send + 'static>(
        &self,
        work: impl Fn(&Directory) -> io::Result<T> + Send + 'static,
    ) -> Local<'static, Result<T, FileError>> {
        let directory = self.directory.clone();
        self.pool.run(self.directory.handle.as_raw_fd(), move || {
            until_it_has_a_descriptor(|| work(&directory)).map_err(file_error)
        })
    }
}

impl Folder for DataFolder {
    fn open(&self, name: &str) -> Local<'static, Result<Rc<dyn File>, FileError>> {
        let (name, pool, ring) = (name.to_owned(), self.pool.clone(), self.ring.clone());
        let direct = ring.is_some();
        let opened = self.run(move |directory| directory.open_file(&name, direct));
        Box::pin(opened.map_ok(|stored| Rc::new(DataFile::new(stored, pool, ring)) as Rc<dyn File>))
    }

    fn list(&self) -> Local<'static, Result<Vec<String>, FileError>> {
        self.run(Directory::list)
    }

    fn change_times(&self, prefix: &str) -> Local<'static, Result<Vec<(String, u64)>, FileError>> {
        let prefix = prefix.to_owned();
        self.run(move |directory| directory.change_times(&prefix))
    }

    fn remove(&self, name: &str) -> Local<'static, Result<(), FileError>> {
        let name = name.to_owned();
        self.run(move |directory| directory.remove(&name))
    }

    fn rename(&self, from: &str, to: &str) -> Local<'static, Result<(), FileError>> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.run(move |directory| directory.rename(&from, &to))
    }

    fn sync(&self) -> Local<'static, Result<(), FileError>> {
        let handle = self.directory.handle.clone();
        self.pool.run(self.directory.handle.as_raw_fd(), move || handle.sync_all().map_err(sync_error))
    }

    fn check_names(&self) -> Local<'static, Result<(), FileError>> {
        self.run(Directory::check_names)
    }

    fn location(&self) -> String {
        self.location.clone()
    }

    fn oldest_operation(&self) -> Duration {
        self.pool.outstanding.oldest()
    }

    fn free_space(&self) -> u64 {
        self.free_space_with_reserve().saturating_sub(self.directory.overwrite_reserve)
    }

    /// The first half of the reserve is for guests' overwrites, so that a drive isn't exhausted merely by being full.
    fn is_exhausted(&self) -> bool {
        let kept = self.directory.overwrite_reserve / 2;
        kept > 0 && self.free_space_with_reserve() < kept
    }

    fn used_space(&self) -> u64 {
        self.used_space.get()
    }
}

async fn watch_free_space(rt: Rt, folder: Weak<DataFolder>) {
    loop {
        rt.sleep(FREE_SPACE_PERIOD).await;
        let Some(folder) = folder.upgrade() else { return };
        if let Ok((free_space, used_space)) = folder.run(|it| Ok((it.free_space()?, it.used_space()?))).await
        {
            folder.free_space.set(free_space);
            folder.used_space.set(used_space);
        }
    }
}

/// Blocks. A lack of descriptors is no fault of the drive's, so it must only look slow.
fn until_it_has_a_descriptor<T>(work: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match work() {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "waiting to open a file; raise the limit on open files");
                }
                std::thread::sleep(SHORTAGE_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}

fn file_error(error: io::Error) -> FileError {
    if is_full(&error) { FileError::Full } else { FileError::Failed(error.to_string()) }
}

/// Never `Full`: whatever the cause, a failed sync may have lost data, and waiting for space won't help.
fn sync_error(error: io::Error) -> FileError {
    FileError::Failed(format!("sync: {error}"))
}
