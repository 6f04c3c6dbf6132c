//! The log of records, kept twice.
//!
//! A commit takes whole pages, so a torn write can't harm an earlier one. Each page has its own
//! checksum, and is good if either mirror has it. The log ends before the first commit that lacks a page.
//!
//! A commit is one synced write, to the first mirror. The second gets many commits at a time, a moment later.

mod page;
mod replay;
mod room;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use kelpie_env::sabotage::StoreSync;
use kelpie_env::{FileError, Folder, Instant, Rt, Witness};
use kelpie_types::{ClusterId, Provenance};
use page::PAYLOAD;
use page::Page;
pub use replay::Replay;
use tokio::sync::Mutex;

use crate::OpenError;
use crate::breath::Breath;
use crate::head::Head;
use crate::pages::{Full, MIB, Pages, Run, Unreadable, Via};

const PAGES_PER_FILE: u64 = 256 * MIB;
/// Taken ahead of need, so that removals can be logged on a drive that something else has filled.
const HEADROOM: u64 = MIB / 4;
/// The second mirror is never this many pages behind when a commit ends. It is written at half that, so that a commit
/// seldom has to wait for it.
const MIRROR_LAG_MAX: u64 = 64;
/// A punch stops every write to its file, so a trim makes up to this many, each of a MiB or more.
const PUNCHES_PER_TRIM: u64 = 8;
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
    /// Where the replay found it.
    pub end_at_open: Cell<u64>,
    reserved_end: Cell<u64>,
    /// The end of the longest commit that room has been made for.
    promised_end: Cell<u64>,
    /// Held while the files are made longer or shorter.
    resizing: Mutex<()>,
    /// The second mirror durably has the pages before this one, and is yet to be given these.
    mirrored_end: Cell<u64>,
    unmirrored: RefCell<Vec<(u64, Bytes)>>,
    mirroring: Mutex<()>,
    last_checksum: Cell<u32>,
    /// The bytes of records from `start` to `end`.
    record_bytes: Cell<u64>,
    /// The last page found bad in either mirror.
    flaw: Cell<Option<u64>>,
    /// And in both.
    hole: Cell<Option<u64>>,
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
            end_at_open: start.clone(),
            reserved_end: start.clone(),
            promised_end: start.clone(),
            resizing: Mutex::default(),
            mirrored_end: start.clone(),
            unmirrored: RefCell::default(),
            mirroring: Mutex::default(),
            start,
            last_checksum: Cell::new(0),
            record_bytes: Cell::new(0),
            flaw: Cell::new(None),
            hole: Cell::new(None),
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

    pub fn last_stall(&self) -> Option<Instant> {
        self.mirrors[0].last_stall()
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

    /// Whether one is known to be bad in both, so that a restart would lose all that follows it.
    pub fn has_hole(&self) -> bool {
        self.hole.get() >= Some(self.start.get())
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
    ///
    /// Unless it `reads_both`, the second is read only if the first has a bad page. Returns how many pages it read.
    pub async fn scrub(&self, count: u64, reads_both: bool) -> usize {
        let extent = self.extent();
        let first = Some(self.next_scrubbed.get()).filter(|next| extent.pages().contains(next));
        let first = first.unwrap_or(extent.start);
        self.next_scrubbed.set(first + count);
        let (mut bad, mut read) = ([Vec::new(), Vec::new()], 0);
        for ((mirror, end), bad) in
            self.mirrors.iter().zip([extent.end(), self.mirrored_end.get()]).zip(&mut bad)
        {
            let numbers: Vec<u64> = (first..end.min(first + count)).collect();
            let pages = numbers.iter().zip(mirror.read(&numbers, Via::Drive).await);
            bad.extend(
                pages.filter(|(number, bytes)| Page::decode(**number, bytes).is_none()).map(|it| *it.0),
            );
            self.flaw.set(self.flaw.get().max(bad.last().copied()));
            read += numbers.len();
            if bad.is_empty() && !reads_both {
                break;
            }
        }
        self.hole.set(self.hole.get().max(bad[0].iter().copied().rfind(|number| bad[1].contains(number))));
        read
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
        self.unmirrored.borrow_mut().extend_from_slice(&pages);
        let second = async {
            if sync && end - self.mirrored_end.get() >= MIRROR_LAG_MAX {
                self.mirror().await;
            }
        };
        join(self.write(&self.mirrors[0], &pages, sync), second).await;
        self.end.set(end);
        self.record_bytes.update(|bytes| bytes + commit.len() as u64);
    }

    async fn write(&self, mirror: &Pages, pages: &[(u64, Bytes)], sync: bool) {
        // A copy-on-write file system can be full even where space was taken. Part of the commit
        // may be on the drive by then, so there is no way but forward.
        while mirror.write_durably(pages, sync).await.is_err() {
            self.rt.sleep(Duration::from_secs(1)).await;
        }
    }

    pub fn is_mirror_behind(&self) -> bool {
        !self.unmirrored.borrow().is_empty()
    }

    pub fn is_mirror_far_behind(&self) -> bool {
        self.unmirrored.borrow().len() as u64 >= MIRROR_LAG_MAX / 2
    }

    /// Returns once the second mirror durably has every commit so far.
    pub async fn mirror(&self) {
        let _mirroring = self.mirroring.lock().await;
        let pages = self.unmirrored.take();
        if let Some(&(last, _)) = pages.last() {
            self.write(&self.mirrors[1], &pages, StoreSync::SecondMirror.is_made()).await;
            self.mirrored_end.set(last + 1);
        }
    }

    /// Drops the pages before `mark`. Commits may go on meanwhile. The store has `used` pages of data.
    pub async fn trim(&self, mark: Mark, used: u64) -> Result<(), Full> {
        let dropped = Run::between(self.start.get(), mark.page);
        self.mirror().await;
        self.or_halt(self.head.write(mark.page).await).await?;
        self.start.set(mark.page);
        self.record_bytes.update(|bytes| bytes - mark.record_bytes);
        let in_last_file = dropped.split(PAGES_PER_FILE).last().unwrap_or_default();
        let step = (in_last_file.length / PUNCHES_PER_TRIM).max(MIB);
        for run in in_last_file.split(step).filter(|run| run.length == step) {
            self.mirrors[0].punch(run).await.ok();
        }
        for mirror in &self.mirrors {
            mirror.drop_before(mark.page).await?;
        }
        self.give_back_room(used).await
    }
}
