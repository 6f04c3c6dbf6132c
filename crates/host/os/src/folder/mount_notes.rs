//! Where each of a node's folders is mounted, noted outside all of them.
//!
//! A bare mount point looks just like a folder that was emptied. A node that started on it would take its own place as
//! an empty one, and an operator could then give up writes that are intact.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rustix::fs::{AtFlags, CWD, StatxFlags};

use super::mounts::{highest_alike, mount_point};

static NOTES: OnceLock<PathBuf> = OnceLock::new();

/// Has each folder that is opened from now on noted in `directory`, and refused once its mount has gone.
pub fn note_mounts_in(directory: PathBuf) {
    NOTES.get_or_init(|| directory);
}

/// Counts of components. The first two are of the path's ancestors, and only fall when something is unmounted.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Depths {
    /// Where its file system begins. This shows through the bind mounts that systemd makes of a service's folders.
    device: usize,
    /// Where its mount begins, which may be a bind mount within one file system.
    mount: usize,
    /// How far the folder is below its file system's root. This rises even behind a link, or a container's volume.
    inner: usize,
}

impl Depths {
    fn of(path: &Path) -> io::Result<Self> {
        let [device, mount] =
            [mount_point(path)?, highest_alike(path, mount_id)?].map(|it| it.components().count());
        Ok(Self { device, mount, inner: depth_in_file_system(path)? })
    }

    fn load(note: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(note) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            // This user has no such directory to write in, and so has never had a note.
            Err(error) if has_no_directory(&error, note) => return Ok(None),
            Err(error) => return Err(error),
        };
        let text = String::from_utf8_lossy(&bytes);
        let mut numbers = text.split(' ').map_while(|word| word.parse().ok());
        let (device, mount) = numbers.next().zip(numbers.next()).ok_or(ErrorKind::InvalidData)?;
        Ok(Some(Self { device, mount, inner: numbers.next().unwrap_or(usize::MAX) }))
    }

    fn save(self, path: &Path, note: &Path, directory: &Path) -> io::Result<()> {
        let missing = directory.ancestors().take_while(|it| !it.exists()).count();
        fs::create_dir_all(directory)?;
        let draft = note.with_extension("new");
        let mut file = File::create(&draft)?;
        // The path is only for whoever reads it.
        writeln!(file, "{} {} {} {}", self.device, self.mount, self.inner, path.display())?;
        file.sync_all()?;
        fs::rename(draft, note)?;
        directory.ancestors().take(missing + 1).try_for_each(|it| File::open(it)?.sync_all())
    }
}

fn mount_id(path: &Path) -> io::Result<u64> {
    Ok(rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)?.stx_mnt_id)
}

/// The path need not exist. A mount that isn't listed, as that around a chroot, counts as the root.
fn depth_in_file_system(path: &Path) -> io::Result<usize> {
    let depth = |path: &Path| path.components().count();
    let existing = path.ancestors().find(|it| it.exists()).ok_or(ErrorKind::NotFound)?;
    let real = depth(&existing.canonicalize()?) + depth(path) - depth(existing);
    let (id, mounts) = (mount_id(existing)?.to_string(), fs::read("/proc/self/mountinfo")?);
    let within = |line: &str| match Vec::from_iter(line.split(' '))[..] {
        [this, _, _, root, at, ..] if this == id => {
            (real + depth(root.as_ref())).checked_sub(depth(at.as_ref()))
        }
        _ => None,
    };
    Ok(String::from_utf8_lossy(&mounts).lines().find_map(within).unwrap_or(real))
}

fn has_no_directory(error: &io::Error, note: &Path) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotADirectory)
        && note.symlink_metadata().is_err()
}

fn is_empty(path: &Path) -> io::Result<bool> {
    match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
        entries => Ok(entries?.next().is_none()),
    }
}

/// Fails if the folder used to be on a mount that has gone. Otherwise it notes the one that it is on.
pub(super) fn check(path: &Path) -> io::Result<()> {
    let Some(directory) = NOTES.get() else { return Ok(()) };
    let path: PathBuf = std::path::absolute(path)?.components().collect();
    let ancestor = |depth| PathBuf::from_iter(path.components().take(depth));
    let note = directory.join(&blake3::hash(path.as_os_str().as_bytes()).to_hex()[..32]);
    let refuse = |why| {
        io::Error::other(format!("{why}. If the folder is where it belongs, delete {}", note.display()))
    };

    let now = Depths::of(&path)?;
    let usual =
        Depths::load(&note).map_err(|error| refuse(format!("can't read where it is mounted: {error}")))?;
    let gone = match usual {
        Some(usual) if now.device < usual.device => Some(usual.device),
        // One with files in it may only have been bound onto itself.
        Some(usual) if now.mount < usual.mount && is_empty(&path)? => Some(usual.mount),
        _ => None,
    };
    if let Some(depth) = gone {
        let at = ancestor(depth);
        return Err(refuse(format!(
            "nothing is mounted on {} any more. Mount it, or an empty drive",
            at.display()
        )));
    }
    if usual.is_some_and(|usual| now.inner > usual.inner) && is_empty(&path)? {
        let path = path.display();
        return Err(refuse(format!(
            "nothing is mounted on {path} any more, where that leads. Mount it, or an empty drive"
        )));
    }

    let deepest = ancestor(now.device.max(now.mount));
    let outcome = if directory.starts_with(&path) {
        Err(io::Error::other("that is inside it"))
    } else if usual == Some(now) || (usual.is_none() && directory.starts_with(deepest)) {
        // A note on the same mount would go with it, and the root's never goes.
        Ok(())
    } else {
        now.save(&path, &note, directory)
    };
    if let Err(error) = outcome {
        let (path, directory) = (path.display(), directory.display());
        tracing::warn!(
            "can't note in {directory} where {path} is mounted: {error}. Set XDG_STATE_HOME, or a bare mount point \
             will pass for an empty folder"
        );
    }
    Ok(())
}
