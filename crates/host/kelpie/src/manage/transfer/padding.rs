//! What may follow the end of an archive, a compressed stream or a container.
//!
//! A guest chooses its disk's bytes, so a raw disk may begin with any of those. What gives it away is that it goes on.

use std::io::{self, Read};

use super::convert::ImageError;
use super::image::Reading;

/// `tar` pads an archive to a record of 10 KiB after its two closing blocks, and BSD's pads a compressed one too.
const PADDING_MAX: u64 = 11 << 10;

/// Reads the `rest` to its end, where an outer layer has its checksum. `what` is the thing that has ended.
pub fn pass_padding(mut rest: impl Read, what: &'static str, reading: Reading) -> Result<(), ImageError> {
    if reading == Reading::Packed {
        io::copy(&mut rest, &mut io::sink())?;
        return Ok(());
    }
    let mut padding = Vec::new();
    rest.take(PADDING_MAX + 1).read_to_end(&mut padding)?;
    let is_padding = padding.len() as u64 <= PADDING_MAX && padding.iter().all(|&byte| byte == 0);
    if is_padding { Ok(()) } else { Err(ImageError::Ambiguous(what)) }
}
