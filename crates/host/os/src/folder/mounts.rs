//! Opening the folders on a machine's other drives, without the event loop's waiting for any of them.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use futures::TryFutureExt;
use kelpie_env::{FileError, Folder, Local, Mounts, Rt};
use kelpie_event_loop::Polling;

use super::pool::Pool;
use super::{DataFolder, Engine, Locked, file_error};

pub struct LocalMounts {
    pub rt: Rt,
    pub engine: Engine,
    pub polling: Polling,
}

/// Each call has a thread of its own, which ends soon after it does.
fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Local<'static, Result<T, FileError>> {
    Pool::default().run(0, || work().map_err(file_error))
}

impl Mounts for LocalMounts {
    fn mount_point(&self, path: &str) -> Local<'static, Result<String, FileError>> {
        let path = PathBuf::from(path);
        off_thread(move || Ok(mount_point(&path)?.display().to_string()))
    }

    fn open(&self, path: &str, create: bool) -> Local<'static, Result<Rc<dyn Folder>, FileError>> {
        let (path, rt, engine, polling) = (PathBuf::from(path), self.rt.clone(), self.engine, self.polling);
        let locked = off_thread(move || {
            if !create {
                path.metadata()?;
            }
            Ok(Locked::take(&path)?)
        });
        Box::pin(locked.map_ok(move |locked| DataFolder::start(rt, locked, engine, polling, false) as _))
    }
}

/// The highest ancestor that is on the same device as the path is, or would be. Links are followed for their
/// devices but keep their names, so that one which comes to dangle shows as a file system that has gone.
pub(super) fn mount_point(path: &Path) -> io::Result<&Path> {
    highest_alike(path, |ancestor| Ok(ancestor.metadata()?.dev()))
}

pub(super) fn highest_alike(path: &Path, id_of: impl Fn(&Path) -> io::Result<u64>) -> io::Result<&Path> {
    let mut found = None;
    for ancestor in path.ancestors() {
        match id_of(ancestor) {
            Ok(id) if found.is_some_and(|(_, below)| below != id) => break,
            Ok(id) => found = Some((ancestor, id)),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    found.map(|(ancestor, _)| ancestor).ok_or_else(|| ErrorKind::NotFound.into())
}
