//! Making a secret, and keeping the files that hold one from other users.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use kelpie_os::Secret;
use rustix::fs::{FileType, Mode, fchmod, fstat};

use crate::error::Result;
use crate::output;

/// The shell makes the file in `kelpie secret > FILE`, and usually lets everyone read it.
pub fn print() -> Result {
    let stdout = std::io::stdout();
    if let Ok(status) = fstat(&stdout)
        && FileType::from_raw_mode(status.st_mode).is_file()
    {
        // If the file isn't ours to change, the node that reads it will warn.
        let _ = fchmod(&stdout, Mode::from_raw_mode(status.st_mode) - Mode::RWXO);
    }
    output::write(format_args!("{}\n", Secret::generate().reveal()))
}

/// Not a refusal: container runtimes mount secrets this way, in a folder that is private.
pub fn warn_if_exposed(path: &Path) {
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o006 != 0) {
        tracing::warn!(file = %path.display(), "any user of this machine can read or change this key; run chmod o= on it");
    }
}
