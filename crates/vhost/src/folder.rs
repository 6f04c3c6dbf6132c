//! A folder of sockets, which is also the list of disks to serve.
//!
//! Making an empty file `NAME.sock` asks for a disk, and the node swaps it for a socket. Removing that
//! withdraws it, though a connected guest carries on. Sockets are left behind when the node stops, so its
//! next life knows which guests are waiting to reconnect.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use kelpie_front::{Exports, check_export_name};
use kelpie_turns::GuardedListener;
use rustix::fs::inotify;
use tokio::io::Interest;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, spawn_blocking};
use tracing::{info, warn};

use crate::{Stop, accept, note_path};

const SUFFIX: &str = ".sock";
/// No disk's name starts with a dot.
const UNFINISHED: &str = ".new";
const RETRY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("another node is using the vhost folder {0}; give each node its own")]
    InUse(PathBuf),
    #[error("cannot use the vhost folder {0}: {1}")]
    Io(PathBuf, io::Error),
}

pub fn socket_path(folder: &Path, export: &str) -> PathBuf {
    folder.join(format!("{export}{SUFFIX}"))
}

pub struct Folder {
    path: PathBuf,
    changes: OwnedFd,
    _lock: File,
}

/// The inode of each export's socket, to notice when one is removed and asked for again.
type Inodes = BTreeMap<String, u64>;

impl Folder {
    /// Creates it if need be. This needs no runtime, so a node can fail early.
    pub fn open(path: &Path) -> Result<Self, FolderError> {
        let failed = |error| FolderError::Io(path.to_owned(), error);
        let lock = fs::create_dir_all(path).and_then(|()| File::open(path)).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => FolderError::InUse(path.to_owned()),
            TryLockError::Error(error) => failed(error),
        })?;
        let watch = || {
            use inotify::{CreateFlags, WatchFlags as On};
            let changes = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
            inotify::add_watch(&changes, path, On::CREATE | On::DELETE | On::MOVE)?;
            Ok(changes)
        };
        Ok(Self { path: path.to_owned(), changes: watch().map_err(failed)?, _lock: lock })
    }

    /// Runs inside a `LocalSet`. After `stop` it saves every guest's writes, hangs up and returns.
    /// Dropping it hangs up at once, which to a guest is the same as a crash.
    pub async fn serve<E: Exports>(self, exports: Rc<E>, stop: impl Future) -> io::Result<()> {
        let (running, stopping) = oneshot::channel();
        let mut tasks = JoinSet::new();
        tokio::select! {
            failed = self.follow(exports, &mut tasks, stopping.shared()) => return failed,
            _ = stop => drop(running),
        }
        tasks.join_all().await;
        Ok(())
    }

    async fn follow<E: Exports>(
        &self,
        exports: Rc<E>,
        tasks: &mut JoinSet<()>,
        stop: Stop,
    ) -> io::Result<()> {
        let changes = crate::watch(self.changes.try_clone()?.into())?;
        let mut inodes = Inodes::new();
        // Dropping a sender retires its socket.
        let mut served = BTreeMap::<u64, oneshot::Sender<()>>::new();
        loop {
            let (path, known) = (self.path.clone(), inodes.clone());
            let scan = spawn_blocking(move || Scan::of(&path, &known)).await?;
            inodes = scan.inodes;
            served.retain(|inode, _| inodes.values().any(|kept| kept == inode));
            for (export, listener) in scan.new {
                info!(export, "serving over vhost-user");
                let (keep, retired) = oneshot::channel();
                served.insert(inodes[&export], keep);
                let (exports, listener) = (exports.clone(), GuardedListener::new(listener)?);
                let stop = stop.clone();
                tasks.spawn_local(
                    async move { accept::serve(exports, &export, listener, retired, stop).await },
                );
            }
            while tasks.try_join_next().is_some() {}

            if let Some(error) = scan.error {
                warn!(folder = %self.path.display(), %error, "cannot set up a vhost-user socket");
                tokio::time::sleep(RETRY).await;
            } else {
                changes.async_io(Interest::READABLE, |fd| Ok(rustix::io::read(fd, &mut [0; 4096])?)).await?;
            }
        }
    }
}

#[derive(Default)]
struct Scan {
    inodes: Inodes,
    new: Vec<(String, UnixListener)>,
    error: Option<io::Error>,
}

impl Scan {
    fn of(folder: &Path, known: &Inodes) -> Self {
        let mut scan = Self::default();
        match exports_in(folder) {
            Ok(exports) => {
                for export in exports {
                    scan.error = scan.visit(folder, export, known).err().or(scan.error);
                }
            }
            Err(error) => (scan.inodes, scan.error) = (known.clone(), Some(error)),
        }
        scan
    }

    fn visit(&mut self, folder: &Path, export: String, known: &Inodes) -> io::Result<()> {
        let path = socket_path(folder, &export);
        // A reservation's note is made before its socket and removed after it, perhaps during this scan.
        let is_reserved = || note_path(&path).exists();
        if is_reserved() {
            return Ok(());
        }
        let found = fs::symlink_metadata(&path)?;
        if is_reserved() {
            return Ok(());
        }
        if known.get(&export) == Some(&found.ino()) {
            self.inodes.insert(export, found.ino());
        } else if found.file_type().is_socket() || (found.is_file() && found.len() == 0) {
            // By renaming, so that a crash can't make the folder forget a disk.
            let unfinished = folder.join(UNFINISHED);
            let _ = fs::remove_file(&unfinished);
            let listener = UnixListener::bind(&unfinished)?;
            listener.set_nonblocking(true)?;
            fs::set_permissions(&unfinished, Permissions::from_mode(0o660))?;
            let inode = fs::metadata(&unfinished)?.ino();
            fs::rename(&unfinished, &path)?;
            self.inodes.insert(export.clone(), inode);
            self.new.push((export, listener));
        }
        Ok(())
    }
}

fn exports_in(folder: &Path) -> io::Result<Vec<String>> {
    let mut exports = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let export = name.to_str().and_then(|name| name.strip_suffix(SUFFIX));
        exports.extend(export.filter(|export| check_export_name(export).is_ok()).map(String::from));
    }
    Ok(exports)
}
