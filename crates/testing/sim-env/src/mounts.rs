//! The drives that a machine has besides the one with its data directory.

use std::future::ready;
use std::rc::Rc;

use kelpie_env::{FileError, Folder, Local, Mounts};

use crate::Process;

impl Mounts for Process {
    fn mount_point(&self, path: &str) -> Local<'static, Result<String, FileError>> {
        let is_mounted = self.0.host.mounts.borrow().contains_key(path);
        Box::pin(ready(Ok(if is_mounted { path } else { "/" }.to_owned())))
    }

    fn open(&self, path: &str, _: bool) -> Local<'static, Result<Rc<dyn Folder>, FileError>> {
        let outcome = match self.0.host.mounts.borrow().get(path) {
            Some(drive) if drive.is_in_use_by(&self.0.group) => Err("it is in use"),
            Some(drive) => Ok(drive.folder(self.0.group.clone())),
            None => Err("no such file or directory"),
        };
        Box::pin(ready(outcome.map_err(|why| FileError::Failed(why.into()))))
    }
}
