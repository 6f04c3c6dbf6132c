//! What a store in a directory needs beyond `object_store`.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use crate::error::{Error, Result};
use crate::format::{BY_ID, BY_NAME, DATA, DiskKey, File, INCREMENTS, Id, MANIFESTS, TOMBSTONES};

const OTHER_USERS: u32 = 0o007;

/// Makes the folders, for their owner alone: backups hold all of their guests' data, and the directory itself may be a
/// mount point that anybody can enter. A prune then needs no room for a new folder, either.
pub fn prepare(root: &Path) -> Result {
    for folder in [MANIFESTS, INCREMENTS, DATA, TOMBSTONES, BY_NAME, BY_ID].map(|it| root.join(it)) {
        DirBuilder::new().recursive(true).mode(0o700).create(&folder).map_err(failed(&folder))?;
        let mode = folder.metadata().map_err(failed(&folder))?.permissions().mode();
        if mode & OTHER_USERS != 0 {
            // Release 0.2.0 left them open. This fails where modes are the mount's, or another user's, to set.
            let _ = fs::set_permissions(&folder, Permissions::from_mode(mode & !OTHER_USERS));
        }
    }
    sync(root)
}

/// `umount` is refused while this is open.
pub fn keep_mounted(root: &Path) -> Result<fs::File> {
    fs::File::open(root).map_err(failed(root))
}

pub fn sync(folder: &Path) -> Result {
    fs::File::open(folder).and_then(|it| it.sync_all()).map_err(failed(folder))
}

/// The library's listing leaves out whatever it fails to look at, and fails at other programs' odd files. This is the reverse.
pub fn list(root: &Path, folder: &str) -> Result<BTreeMap<File, u64>> {
    let (mut files, place) = (BTreeMap::new(), root.join(folder));
    for entry in if_there(fs::read_dir(&place)).map_err(failed(&place))?.into_iter().flatten() {
        let name = entry.map_err(failed(&place))?.file_name().to_string_lossy().into_owned();
        let path = format!("{folder}/{name}");
        if let Some(file) = File::parse(&path) {
            let place = root.join(path);
            let found = if_there(place.metadata()).map_err(failed(&place))?;
            files.extend(found.filter(|it| it.is_file()).map(|it| (file, it.len())));
        } else if (folder == DATA && Id::parse(&name).is_some()) || DiskKey::parse(&path).is_some() {
            files.extend(list(root, &path)?);
        }
    }
    Ok(files)
}

/// A killed command leaves half-written files there, which aren't listed. They only cost space.
pub fn clear_away(root: &Path, id: Id) -> Result {
    let _ = fs::remove_dir_all(root.join(DATA).join(id.to_string()));
    Ok(())
}

/// Removes a disk's folder of entries, if it is empty. A write makes it again.
pub fn tidy(root: &Path, disk: &DiskKey) -> Result {
    let _ = fs::remove_dir(root.join(disk.to_string()));
    Ok(())
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn failed(path: &Path) -> impl Fn(io::Error) -> Error {
    move |source| Error::Directory { path: path.display().to_string(), source }
}
