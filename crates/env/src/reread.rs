//! Telling what a drive holds from what it happens to answer.
//!
//! A read can fail, or bring the wrong bytes, and be fine the next time. So one bad read is never
//! a reason to give anything up.

use std::time::Duration;

use bytes::Bytes;

use crate::{File, FileError, Rt};

/// How long a node waits for something that it can neither read nor do without, before it halts.
pub const READ_PATIENCE: Duration = Duration::from_secs(30);
/// Before each try. A healthy drive needs only the first two.
const PAUSES_MS: [u64; 6] = [0, 0, 5, 10, 20, 40];

/// Reads until `is_good` accepts the bytes, or the same ones have come twice and so are what is stored.
/// An error says nothing of what is stored.
pub async fn read_surely(
    rt: &Rt,
    file: &dyn File,
    offset: u64,
    length: usize,
    is_good: impl Fn(&Bytes) -> bool,
) -> Result<Bytes, FileError> {
    let (mut previous, mut failure) = (None, None);
    for pause in PAUSES_MS {
        if pause > 0 {
            rt.sleep(Duration::from_millis(pause)).await;
        }
        match file.read(offset, length).await {
            Ok(bytes) if previous.as_ref() == Some(&bytes) || is_good(&bytes) => return Ok(bytes),
            Ok(bytes) => previous = Some(bytes),
            Err(error) => failure = Some(error),
        }
    }
    Err(failure.unwrap_or_else(|| FileError::Failed("each read brings other bytes".into())))
}
