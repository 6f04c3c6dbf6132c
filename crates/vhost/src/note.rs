//! The name of the file beside a reservation's socket. A [`Folder`](crate::Folder) leaves such sockets alone.

use std::path::{Path, PathBuf};

const SUFFIX: &str = ".reserved";

pub fn note_path(socket: &Path) -> PathBuf {
    socket.with_file_name(format!(".{}{SUFFIX}", socket.file_name().unwrap_or_default().display()))
}

/// The socket that `file` is the note of, if it is one.
pub fn noted_socket(file: &Path) -> Option<PathBuf> {
    Some(file.with_file_name(file.file_name()?.to_str()?.strip_prefix('.')?.strip_suffix(SUFFIX)?))
}
