//! The log of records, kept twice.
//!
//! A commit takes whole pages, so a torn write can't harm an earlier one. Each page has its own
//! checksum, and is good if either mirror has it. The log ends before the first commit that lacks a page.

mod page;
mod replay;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use kelpie_env::sabotage::StoreSync;
use kelpie_env::{FileError, Folder, Rt, Witness};
use kelpie_types::{ClusterId, Provenance};
use page::PAYLOAD;
use page::Page;
pub use replay::Replay;

use crate::OpenError;
use crate::breath::Breath;
use crate::head::Head;
use crate::pages::{Full, MIB, Pages, Run, Unreadable, Via};

const PAGES_PER_FILE: u64 = 256 * MIB;
/// Taken ahead of need, so that removals can be logged on a drive that something else has filled.
const HEADROOM: u64 = MIB / 4;
/// An answer waits only for the first mirror's fsync. The second is synced once in this many pages.
const MIRROR_LAG_MAX: u64 = 64;
/// How many pages are searched for the end of a commit. Few commits are a tenth as long.
const LOOK_AHEAD: usize = 4 * MIB as usize;

/// A place between two commits.
#[derive(Clone, Copy)]
pub struct Mark {
    pub page: u64,
    /// How much of the log lies before it, without the padding.
    pub record_bytes: u64,
}

pub struct Log {
    rt: Rt,
    pub witness: Witness,
    head: Head,
    /// What the head must say before the next commit.
    epoch: Cell<Option<Provenance>>,
    mirrors: [Pages; 2],
    start: Cell<u64>,
    end: Cell<u64>,
    reserved_end: Cell<u64>,
    mirrored_end: Cell<u64>,
    last_checksum: Cell<u32>,
    /// The bytes of records from `start` to `end`.
    record_bytes: Cell<u64>,
    /// The last page found bad in either mirror.
    flaw: Cell<Option<u64>>,
    next_scrubbed: Cell<u64>,
}

impl Log {
    /// Must be followed by [`replay`](Self::replay).
    pub async fn open(rt: Rt, folder: Rc<dyn Folder>) -> Result<Self, OpenError> {
        let witness = Witness::open(&rt, &*folder).await?;
        let (head, start) = Head::open(&witness, &*folder).await?;
        let mirrors = [
            Pages::open(rt.clone(), folder.clone(), "store-log-a-", PAGES_PER_FILE).await?,
            Pages::open(rt.clone(), folder.clone(), "store-log-b-", PAGES_PER_FILE).await?,
        ];
        match head.write(start.unwrap_or(0)).await {
            // Only a head that is damaged needs new room, and its twin will do for now.
            Err(FileError::Full) if start.is_some() => {}
            result => result?,
        }
        folder.sync().await?;
        let start = Cell::new(start.unwrap_or(0));
        Ok(Self {
            rt,
            witness,
            epoch: head.epoch.clone(),
            head,
            mirrors,
            end: start.clone(),
            reserved_end: start.clone(),
            mirrored_end: start.clone(),
            start,
            last_checksum: Cell::new(0),
            record_bytes: Cell::new(0),
            flaw: Cell::new(None),
            next_scrubbed: Cell::new(0),
        })
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.head.cluster.get()
    }

    /// Overrules the head, without writing it.
    pub fn assume_cluster(&self, cluster: ClusterId) {
        self.head.cluster.set(Some(cluster));
    }

    pub async fn label(&self, cluster: ClusterId) -> Result<(), Full> {
        self.or_halt(self.head.label(cluster).await).await
    }

    pub fn epoch(&self) -> Option<Provenance> {
        self.head.epoch.get()
    }

    pub fn set_epoch(&self, epoch: Provenance) {
        self.epoch.set(Some(epoch.relabel(self.epoch.get())));
    }

    /// Only a head that is damaged needs new room. The commit may be one that frees some, and the next tries again.
    pub async fn record_epoch(&self) {
        if let Some(epoch) = self.epoch.get().filter(|&epoch| Some(epoch) != self.epoch()) {
            let _ = self.or_halt(self.head.record_epoch(epoch).await).await;
        }
    }

    /// For a write of the head.
    async fn or_halt(&self, outcome: Result<(), FileError>) -> Result<(), Full> {
        match outcome {
            Ok(()) => Ok(()),
            Err(FileError::Full) => Err(Full),
            Err(error) => self.rt.halt(&format!("a write of the store's head failed: {error}")).await,
        }
    }

    /// The pages in use.
    pub fn extent(&self) -> Run {
        Run::between(self.start.get(), self.end.get())
    }

    /// The present end, as a place to trim to later. No other trim may come between.
    pub fn mark(&self) -> Mark {
        Mark { page: self.end.get(), record_bytes: self.record_bytes.get() }
    }

    /// Whether a page in use is known to be bad in a mirror.
    pub fn is_flawed(&self) -> bool {
        self.flaw.get() >= Some(self.start.get())
    }

    /// To be asked between a bad read and the one that is to confirm it.
    pub async fn check_drive(&self) -> Result<(), Unreadable> {
        if self.head.is_readable().await { Ok(()) } else { Err(Unreadable::Drive) }
    }

    /// `None` only if what both mirrors really hold is no good, or is on a bad sector where the log may end.
    async fn read_surely<T>(
        &self,
        number: u64,
        decode: impl Fn(&Bytes) -> Option<T>,
    ) -> Result<Option<T>, FileError> {
        let mut failures = Vec::new();
        for mirror in &self.mirrors {
            let read = mirror.read_surely(&self.witness, number, |bytes| decode(bytes).is_some());
            match read.await.map(|it| decode(&it)) {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                Err(error) => failures.push((mirror, error)),
            }
        }
        // A power cut can leave the sector that was being written unreadable, and the other mirror without the page.
        for (mirror, error) in failures {
            if !mirror.is_on_bad_sector(&self.witness, number).await || self.goes_on_far_after(number).await {
                return Err(error);
            }
        }
        Ok(None)
    }

    /// Whether later commits show that both mirrors once had this page synced. It isn't a torn end then, and what
    /// follows is too much to give up while the sector may yet be read.
    async fn goes_on_far_after(&self, number: u64) -> bool {
        let numbers: Vec<u64> = (number + MIRROR_LAG_MAX..).take(LOOK_AHEAD).collect();
        let pages = numbers.iter().zip(self.mirrors[0].read(&numbers, Via::Drive).await);
        let mut good = pages.filter_map(|(&number, bytes)| Page::decode(number, &bytes));
        good.any(|page| page.last) && good.next().is_some()
    }

    /// Reads the next `count` pages of both mirrors, going round and round. Nothing else reads them until the
    /// next start, which would be too late to mend them from memory.
    pub async fn scrub(&self, count: u64) {
        let extent = self.extent();
        let first = Some(self.next_scrubbed.get()).filter(|next| extent.pages().contains(next));
        let first = first.unwrap_or(extent.start);
        let numbers: Vec<u64> = (first..extent.end().min(first + count)).collect();
        self.next_scrubbed.set(first + count);
        for mirror in &self.mirrors {
            let pages = numbers.iter().zip(mirror.read(&numbers, Via::Drive).await);
            let last_bad = pages.rev().find(|(number, bytes)| Page::decode(**number, bytes).is_none());
            self.flaw.set(self.flaw.get().max(last_bad.map(|(&number, _)| number)));
        }
    }

    /// Restores the headroom, and says whether the drive had room for that.
    pub async fn top_up(&self) -> bool {
        self.make_room((HEADROOM * PAYLOAD) as usize).await.is_ok()
    }

    /// Takes space for a commit of `length` bytes.
    pub async fn make_room(&self, length: usize) -> Result<(), Full> {
        let needed = self.end.get() + (length as u64).div_ceil(PAYLOAD);
        if needed <= self.reserved_end.get() {
            return Ok(());
        }
        for end in [needed + self.growth_step(), needed] {
            let run = Run::between(self.reserved_end.get(), end);
            if self.mirrors[0].reserve(run).await.is_ok() && self.mirrors[1].reserve(run).await.is_ok() {
                self.reserved_end.set(end);
                return Ok(());
            }
        }
        Err(Full)
    }

    fn growth_step(&self) -> u64 {
        (self.extent().length / 4).clamp(HEADROOM, 4 * MIB)
    }

    /// Writes a commit that room has been made for.
    pub async fn append(&self, commit: &[u8], sync: bool) {
        self.record_epoch().await;
        let (first, mut pages, mut breath) = (self.end.get(), Vec::new(), Breath::default());
        let end = first + (commit.len() as u64).div_ceil(PAYLOAD);
        for (number, payload) in (first..).zip(commit.chunks(PAYLOAD as usize)) {
            let (checksum, page) = Page::encode(number, self.last_checksum.get(), number + 1 == end, payload);
            self.last_checksum.set(checksum);
            pages.push((number, page));
            breath.spend(2_000).await;
        }
        let sync_second = sync && end - self.mirrored_end.get() >= MIRROR_LAG_MAX;
        let write = async |mirror: &Pages, sync: bool| {
            // A copy-on-write file system can be full even where space was taken. Part of the commit
            // may be on the drive by then, so there is no way but forward.
            while mirror.write(&pages).await.is_err() {
                self.rt.sleep(Duration::from_secs(1)).await;
            }
            if sync {
                mirror.sync().await;
            }
        };
        join(
            write(&self.mirrors[0], sync),
            write(&self.mirrors[1], sync_second && StoreSync::SecondMirror.is_made()),
        )
        .await;
        self.end.set(end);
        self.record_bytes.update(|bytes| bytes + commit.len() as u64);
        if sync_second {
            self.mirrored_end.set(end);
        }
    }

    /// Whether both mirrors are durable.
    pub fn is_synced(&self) -> bool {
        self.mirrored_end.get() == self.end.get()
    }

    pub async fn sync(&self) {
        let synced = if StoreSync::SecondMirror.is_made() { 2 } else { 1 };
        join_all(self.mirrors[..synced].iter().map(Pages::sync)).await;
        self.mirrored_end.set(self.end.get());
    }

    /// Drops the pages before `mark`.
    pub async fn trim(&self, mark: Mark) -> Result<(), Full> {
        let start = mark.page;
        self.sync().await;
        self.or_halt(self.head.write(start).await).await?;
        self.start.set(start);
        self.record_bytes.update(|bytes| bytes - mark.record_bytes);
        // A log that has become short needs less room ahead, too.
        self.reserved_end.update(|reserved| reserved.min(self.end.get() + HEADROOM + self.growth_step()));
        for mirror in &self.mirrors {
            mirror.drop_before(start).await?;
            mirror.drop_from(self.reserved_end.get()).await?;
        }
        Ok(())
    }
}
