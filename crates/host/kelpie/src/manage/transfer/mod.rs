//! Moving a disk's contents to and from files.

mod archive;
mod compressed;
mod convert;
mod destination;
pub mod export;
mod extent;
mod format;
mod image;
pub mod import;
mod layers;
mod raw;

use std::pin::pin;
use std::time::Duration;

use kelpie_client::{Request, Session, nonzero_ranges};
pub use layers::Reading;
use tokio::task::JoinHandle;

use crate::error::Result;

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
