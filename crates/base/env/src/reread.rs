//! Telling what a drive holds from what it happens to answer.
//!
//! A read can fail, or bring the wrong bytes, and be fine the next time. A controller in trouble can even
//! give the same wrong bytes, such as zeros, for as long as the trouble lasts. So bad reads are a reason
//! to give something up only if a page whose contents are known reads well in between.
//! All these reads pass the page cache by, or the witness would always read well, and a bad read always repeat.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use crate::{ALIGNMENT, File, FileError, Folder, Rt};

/// How long a node waits for something that it can neither read nor do without, before it halts.
pub const READ_PATIENCE: Duration = Duration::from_secs(30);
/// Before each try. A healthy drive needs only the first two.
const PAUSES_MS: [u64; 6] = [0, 0, 5, 10, 20, 40];
/// Reads that fail at random, at any rate, pass this many rounds once in 4¹² times at most.
const BAD_SECTOR_ROUNDS: usize = 12;
const BAD_SECTOR_PAUSE: Duration = Duration::from_millis(100);
const NAME: &str = "witness";
const PATTERN: &[u8; 16] = b"Kelpie can read\n";

/// A page with known contents, which shows whether the drive can be believed just now.
#[derive(Clone)]
pub struct Witness {
    rt: Rt,
    file: Rc<dyn File>,
}

impl Witness {
    /// Writes the page if it doesn't read well. All users of a folder share it.
    pub async fn open(rt: &Rt, folder: &dyn Folder) -> Result<Self, FileError> {
        let witness = Self { rt: rt.clone(), file: folder.open(NAME).await? };
        if witness.renew().await? {
            folder.sync().await?;
        }
        Ok(witness)
    }

    /// Writes the page if it doesn't read well, as when it has rotted itself, and says whether it did.
    pub async fn renew(&self) -> Result<bool, FileError> {
        let is_due = !self.reads_well().await;
        if is_due {
            self.file.write_synced(0, vec![PATTERN.repeat(ALIGNMENT / PATTERN.len()).into()]).await?;
        }
        Ok(is_due)
    }

    /// Most of the page is enough, so that flipped bits don't silence it.
    async fn reads_well(&self) -> bool {
        let intact = |page: Bytes| page.chunks(PATTERN.len()).filter(|chunk| chunk == PATTERN).count();
        let page = self.file.read_uncached(0, ALIGNMENT).await;
        page.is_ok_and(|page| 2 * intact(page) * PATTERN.len() > ALIGNMENT)
    }

    /// Reads until `is_good` accepts the bytes, or the same ones have come twice, with the witness reading
    /// well after each, and so are what is stored. An error says nothing of what is stored.
    pub async fn read_surely(
        &self,
        file: &dyn File,
        offset: u64,
        length: usize,
        is_good: impl Fn(&Bytes) -> bool,
    ) -> Result<Bytes, FileError> {
        let (mut previous, mut failure) = (None, None);
        for pause in PAUSES_MS {
            if pause > 0 {
                self.rt.sleep(Duration::from_millis(pause)).await;
            }
            match file.read_uncached(offset, length).await {
                Ok(bytes) if is_good(&bytes) => return Ok(bytes),
                Ok(_) if !self.reads_well().await => previous = None,
                Ok(bytes) if previous.as_ref() == Some(&bytes) => return Ok(bytes),
                Ok(bytes) => previous = Some(bytes),
                Err(error) => failure = Some(error),
            }
        }
        Err(failure.unwrap_or_else(|| FileError::Failed("its reads can't be believed just now".into())))
    }

    /// Whether reads of this range fail again and again, while those of the witness never do.
    pub async fn has_bad_sector(&self, file: &dyn File, offset: u64, length: usize) -> bool {
        for _ in 0..BAD_SECTOR_ROUNDS {
            self.rt.sleep(BAD_SECTOR_PAUSE).await;
            if file.read_uncached(offset, length).await.is_ok() || !self.reads_well().await {
                return false;
            }
        }
        true
    }
}
