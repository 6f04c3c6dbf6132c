//! Moving a disk's contents to and from files.

mod convert;
mod destination;
pub mod export;
mod format;
mod image;
pub mod import;

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

pub use image::Reading;
use kelpie_http_api::{Request, Session};
use tokio::task::JoinHandle;

use crate::error::Result;

const BLOCK_SIZE: usize = kelpie_node_api::BLOCK_SIZE as usize;
/// Data passes between the file's thread and the node's connection in batches of about this much.
const BATCH_SIZE: usize = 16 << 20;
/// A node ends a transfer that has been idle for two minutes.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

/// Keeps the session open while a thread is busy with a file. The other end of a pipe may pause for any time.
async fn wait_for_file<T>(session: &mut Session, work: JoinHandle<T>) -> Result<T> {
    let mut work = pin!(work);
    loop {
        match tokio::time::timeout(KEEPALIVE_INTERVAL, &mut work).await {
            Ok(outcome) => return Ok(outcome.expect("the file's thread doesn't panic")),
            Err(_) => drop(session.call(Request::Size).await?),
        }
    }
}

/// The longest stretches of blocks that aren't all zeros.
fn nonzero_ranges(bytes: &[u8]) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    for (start, block) in (0..).step_by(BLOCK_SIZE).zip(bytes.chunks(BLOCK_SIZE)) {
        match ranges.last_mut() {
            _ if *block == [0; BLOCK_SIZE][..block.len()] => {}
            Some(last) if last.end == start => last.end += block.len(),
            _ => ranges.push(start..start + block.len()),
        }
    }
    ranges
}
