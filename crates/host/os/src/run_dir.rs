//! The run directory: one locked file on tmpfs for each marker.
//!
//! A marker is worth something only if it can't be rolled back together with the data. So it is
//! believed only in memory, outside the data folder, in the boot and the very file that it was
//! written in. Without one a node is just as safe, but each restart counts as a reboot.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use kelpie_env::{MARKER_SIZE_MAX, Marker, RunDir};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const SEAL_SIZE: usize = 16;
/// The seal, the length, and the padded contents. Within one page, a write to tmpfs is all or nothing.
const FILE_SIZE: usize = SEAL_SIZE + 2 + MARKER_SIZE_MAX;

/// Memory on every Linux system, whoever the user is.
pub fn default_run_dir() -> PathBuf {
    format!("/dev/shm/kelpie-{}", rustix::process::geteuid().as_raw()).into()
}

pub fn is_in_memory(path: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(path)?.f_type == libc::TMPFS_MAGIC)
}

#[derive(Debug, thiserror::Error)]
enum Unusable {
    #[error("it is not on tmpfs")]
    NotInMemory,
    #[error("it is inside the data folder")]
    InsideData,
    #[error("other users can change it")]
    NotPrivate,
    #[error("another process has locked the marker")]
    Locked,
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone)]
pub struct RunDirectory {
    path: PathBuf,
    /// Absent if the directory can't be trusted.
    boot_id: Option<Vec<u8>>,
}

impl RunDirectory {
    /// Makes the directory if need be, and warns if it is of no use. `data` must exist.
    pub fn open(path: &Path, data: &Path) -> Self {
        let boot_id = check(path, data).and_then(|()| Ok(std::fs::read(BOOT_ID)?));
        Self { path: path.into(), boot_id: boot_id.map_err(|cause| warn(path, &cause)).ok() }
    }

    fn open_file(&self, name: &str, boot_id: &[u8]) -> Result<MarkerFile, Unusable> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        let file = options.open(self.path.join(name))?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Unusable::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        // With the space taken now, no later write can find the file system full.
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, FILE_SIZE as u64)
            .map_err(io::Error::from)?;
        let origin = [boot_id, &file.metadata()?.ino().to_le_bytes()].concat();
        Ok(MarkerFile { file, key: *blake3::hash(&origin).as_bytes() })
    }
}

fn check(path: &Path, data: &Path) -> Result<(), Unusable> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let metadata = path.metadata()?;
    let is_ours = metadata.uid() == rustix::process::geteuid().as_raw();
    let others_may_write = metadata.mode() & 0o022 != 0;
    let others_may_delete = others_may_write && metadata.mode() & libc::S_ISVTX == 0;
    if !is_in_memory(path)? {
        Err(Unusable::NotInMemory)
    } else if path.canonicalize()?.starts_with(data.canonicalize()?) {
        Err(Unusable::InsideData)
    } else if !is_ours || others_may_delete {
        Err(Unusable::NotPrivate)
    } else {
        Ok(())
    }
}

fn warn(path: &Path, cause: &Unusable) {
    tracing::warn!(
        "ignoring the run directory {}, because {cause}; a restart of this node will count as a reboot",
        path.display()
    );
}

impl RunDir for RunDirectory {
    fn marker(&self, name: &str) -> Box<dyn Marker> {
        let Some(boot_id) = &self.boot_id else { return Box::new(Forgetful) };
        match self.open_file(name, boot_id) {
            Ok(file) => Box::new(file),
            Err(cause) => {
                warn(&self.path, &cause);
                Box::new(Forgetful)
            }
        }
    }
}

struct MarkerFile {
    file: File,
    /// Differs for another boot, and for a copy of the file.
    key: [u8; 32],
}

impl MarkerFile {
    fn seal(&self, contents: &[u8]) -> [u8; SEAL_SIZE] {
        *blake3::keyed_hash(&self.key, contents).as_bytes().first_chunk().expect("a hash is longer")
    }
}

impl Marker for MarkerFile {
    fn load(&self) -> Option<Vec<u8>> {
        let mut bytes = [0; FILE_SIZE];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let (seal, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let contents = rest.get(..usize::from(u16::from_le_bytes(*length)))?;
        (*seal == self.seal(contents)).then(|| contents.into())
    }

    fn store(&self, contents: &[u8]) {
        assert!(contents.len() <= MARKER_SIZE_MAX, "a marker of {} bytes is too long", contents.len());
        let bytes = [&self.seal(contents)[..], &(contents.len() as u16).to_le_bytes(), contents].concat();
        // Going on would leave an old marker, which would vouch for a folder that was rolled back to it.
        self.file.write_all_at(&bytes, 0).expect("the marker's space was taken beforehand");
    }
}

struct Forgetful;

impl Marker for Forgetful {
    fn load(&self) -> Option<Vec<u8>> {
        None
    }

    fn store(&self, _: &[u8]) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_memory() -> tempfile::TempDir {
        tempfile::tempdir_in("/dev/shm").unwrap()
    }

    fn survives_restart(run_dir: &Path, data: &Path) -> bool {
        RunDirectory::open(run_dir, data).marker("m").store(b"seven");
        RunDirectory::open(run_dir, data).marker("m").load().is_some_and(|bytes| bytes == b"seven")
    }

    #[test]
    fn a_marker_counts_only_in_memory_and_outside_the_data() {
        let (run_dir, data) = (in_memory(), in_memory());
        assert!(survives_restart(run_dir.path(), data.path()));
        assert!(!survives_restart(&data.path().join("run"), data.path()));
        let on_drive = tempfile::tempdir_in("/var/tmp").unwrap();
        let is_tmpfs = rustix::fs::statfs(on_drive.path()).unwrap().f_type == libc::TMPFS_MAGIC;
        assert_eq!(survives_restart(on_drive.path(), data.path()), is_tmpfs);
    }

    #[test]
    fn a_copy_of_a_marker_and_a_locked_one_prove_nothing() {
        let (path, data) = (in_memory(), in_memory());
        let run_dir = RunDirectory::open(path.path(), data.path());
        let first = run_dir.marker("m");
        first.store(b"a longer one");
        first.store(b"first");
        let second = run_dir.marker("m");
        second.store(b"second");
        assert_eq!((first.load(), second.load()), (Some(b"first".into()), None));
        std::fs::copy(path.path().join("m"), path.path().join("copy")).unwrap();
        assert_eq!(run_dir.marker("copy").load(), None);
    }
}
