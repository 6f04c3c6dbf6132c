//! The one way in which text files that users give are read.

use std::io;
use std::path::Path;

/// Reads UTF-8, or what a byte order mark names: Notepad may add one, and PowerShell's `>` writes UTF-16.
///
/// Lines may still end in CRLF, so split them with [`str::lines`], or trim them.
pub fn read_text(path: &Path) -> io::Result<String> {
    decode_text(&std::fs::read(path)?)
}

/// As [`read_text`], for a file that is already in memory.
pub fn decode_text(bytes: &[u8]) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text.into_owned()),
        (_, _, true) => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not text; save it as UTF-8")),
    }
}
