//! Reading all of a long read before any of its simple reply is sent.
//!
//! A simple reply has its error in front of its data, so a later failure could only be told by hanging up. A read that
//! memory has no room for therefore goes to a file beside the [`crate::spool`], and is sent from there.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_event_loop::{Account, Budget};
use kelpie_node_api::BLOCK_SIZE;
use kelpie_types::crc32c;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tracing::debug;

use crate::spool::{SpoolDirectory, close, spawn_job};

/// Each has up to a piece of data, and keeps it and its thread for as long as the drive hangs.
const JOBS_MAX: usize = 4;
/// The drive is then done without, since no guest may wait for it.
const JOB_TIME_MAX: Duration = Duration::from_millis(500);

/// What a node's long reads share.
#[derive(Clone)]
pub struct ReadSpools {
    directory: Option<SpoolDirectory>,
    budget: Arc<Budget>,
    jobs: Arc<Semaphore>,
}

/// Some of a disk's bytes, appended in order. Every range that it is given or asked for ends between blocks, or where
/// the read does.
pub struct SpooledRead {
    spools: ReadSpools,
    directory: SpoolDirectory,
    _account: Account,
    file: Option<Arc<File>>,
    held: Range<u64>,
    /// One for each block.
    checksums: Vec<u32>,
}

impl ReadSpools {
    pub fn new(directory: Option<SpoolDirectory>, budget: Arc<Budget>) -> Self {
        Self { directory, budget, jobs: Arc::new(Semaphore::new(JOBS_MAX)) }
    }

    /// Gives nothing if there is no room for those bytes of the disk.
    pub fn begin(&self, bytes: &Range<u64>) -> Option<SpooledRead> {
        assert!(bytes.start.is_multiple_of(BLOCK_SIZE), "pieces are cut between blocks");
        let (mut account, length) = (Account::new(self.budget.clone()), (bytes.end - bytes.start) as usize);
        let directory = self.directory.clone().filter(|_| length <= account.allowance())?;
        account.take(length);
        let (spools, held) = (self.clone(), bytes.start..bytes.start);
        Some(SpooledRead { spools, directory, _account: account, file: None, held, checksums: Vec::new() })
    }

    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let running = async {
            let permit = self.jobs.clone().acquire_owned().await.expect("it is never closed");
            spawn_job(move || (job(), permit).0).await?
        };
        let outcome = timeout(JOB_TIME_MAX, running).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        outcome.inspect_err(|error| debug!(%error, "cannot spool a long NBD read, so it is streamed")).ok()
    }
}

impl SpooledRead {
    /// Gives nothing if the drive has failed it.
    pub async fn append(mut self, parts: Vec<Bytes>) -> Option<Self> {
        let (directory, file, position) =
            (self.directory.clone(), self.file.clone(), self.held.end - self.held.start);
        // The parts may keep far larger buffers alive.
        let data = parts.concat();
        drop(parts);
        self.held.end += data.len() as u64;
        let write = move || Ok((directory.write(file, position, &data)?, checksums(&data)));
        let (file, checksums) = self.spools.run(write).await?;
        self.file = Some(file);
        self.checksums.extend(checksums);
        Some(self)
    }

    /// Gives nothing if the drive has failed or damaged them.
    pub async fn read(&self, offset: u64, length: usize) -> Option<Bytes> {
        assert!(offset.is_multiple_of(BLOCK_SIZE), "pieces are cut between blocks");
        assert!(
            self.held.start <= offset && offset + length as u64 <= self.held.end,
            "it holds the whole read"
        );
        let (file, position) = (self.file.clone().expect("it holds something"), offset - self.held.start);
        let mut data = vec![0; length];
        let read = move || {
            file.read_exact_at(&mut data, position)?;
            Ok((checksums(&data), data))
        };
        let (found, data) = self.spools.run(read).await?;
        self.checksums[(position / BLOCK_SIZE) as usize..].starts_with(&found).then(|| data.into())
    }
}

impl Drop for SpooledRead {
    fn drop(&mut self) {
        close(self.file.take());
    }
}

fn checksums(data: &[u8]) -> Vec<u32> {
    data.chunks(BLOCK_SIZE as usize).map(crc32c).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bytes_that_the_drive_has_damaged_are_not_given_back() {
        let _alone = crate::spool::ONE_TEST_AT_A_TIME.lock().await;
        let folder = tempfile::tempdir().unwrap();
        let directory = SpoolDirectory { path: folder.path().into(), free_space_min: 0 };
        let spooled = ReadSpools::new(Some(directory), Budget::new(1 << 20)).begin(&(4096..13_000)).unwrap();
        let spooled = spooled.append(vec![vec![7; 8904].into()]).await.unwrap();
        spooled.file.as_ref().unwrap().write_all_at(&[8], 100).unwrap();
        assert_eq!(spooled.read(4096, 4096).await, None);
        assert_eq!(spooled.read(8192, 4808).await, Some(vec![7; 4808].into()));
    }
}
