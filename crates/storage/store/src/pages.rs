//! A sparse array of 4 KiB pages, spread over as many files as it needs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use kelpie_env::sabotage::StoreSync;
use kelpie_env::{File, FileError, Folder, Instant, Local, Rt, Witness};
use kelpie_types::BLOCK_SIZE;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::breath::Breath;
use crate::precedence::{Depth, Precedence, Waiter};

pub const PAGE: u64 = BLOCK_SIZE as u64;
/// Pages in a MiB.
pub const MIB: u64 = (1 << 20) / PAGE;
/// No page's number gets this far in decades of writing. A stored one that has is damage.
pub const PAGES_MAX: u64 = 1 << 51;
/// The largest single read. Longer ones would keep guests' reads waiting in the drive.
const TRANSFER_MAX: u64 = MIB;
/// Reading this many unwanted pages costs less than a second operation.
const GAP_MAX: u64 = 8;

/// Consecutive pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub start: u64,
    pub length: u64,
}

impl Run {
    pub fn between(start: u64, end: u64) -> Self {
        Self { start, length: end - start }
    }

    pub fn end(self) -> u64 {
        self.start + self.length
    }

    pub fn pages(self) -> std::ops::Range<u64> {
        self.start..self.end()
    }

    /// Cuts it at every multiple of `size`.
    pub fn split(mut self, size: u64) -> impl Iterator<Item = Run> {
        std::iter::from_fn(move || {
            let piece = Run { start: self.start, length: self.length.min(size - self.start % size) };
            self = Run::between(piece.end(), self.end());
            (piece.length > 0).then_some(piece)
        })
    }

    /// Adds it to a list, joined to the last one if they touch.
    pub fn append_to(self, runs: &mut Vec<Run>) {
        match runs.last_mut() {
            Some(last) if last.end() == self.start => last.length += self.length,
            _ => runs.push(self),
        }
    }
}

/// The one failure of a write that the node outlives.
#[derive(Clone, Copy, Debug)]
pub struct Full;

/// Why neither mirror of something could be read. It may be all there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// The drive gives nothing else either.
    Drive,
    Sectors,
}

/// Where a read may be answered from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Via {
    /// For a reader that only wants the bytes, and checks them.
    PageCache,
    /// For one that concludes something about what is stored.
    Drive,
}

impl Via {
    fn read(self, file: &dyn File, offset: u64, length: usize) -> Local<'static, Result<Bytes, FileError>> {
        match self {
            Self::PageCache => file.read(offset, length),
            Self::Drive => file.read_uncached(offset, length),
        }
    }
}

/// Runs of pages, in order, and what each held.
#[derive(Default)]
pub struct Fetched(SmallVec<[(Run, Bytes); 1]>);

impl Fetched {
    fn run_with(&self, page: u64) -> Option<&(Run, Bytes)> {
        self.0.get(self.0.partition_point(|(run, _)| run.end() <= page)).filter(|(run, _)| run.start <= page)
    }

    pub fn has(&self, page: u64) -> bool {
        self.run_with(page).is_some()
    }

    /// As many of `count` pages from `page` on as lie in its buffer.
    pub fn starting_at(&self, page: u64, count: usize) -> Option<Bytes> {
        let (run, bytes) = self.run_with(page)?;
        let offset = ((page - run.start) * PAGE) as usize;
        Some(bytes.slice(offset..bytes.len().min(offset + count * BLOCK_SIZE)))
    }
}

pub struct Pages {
    rt: Rt,
    folder: Rc<dyn Folder>,
    prefix: &'static str,
    pages_per_file: u64,
    files: RefCell<BTreeMap<u64, Rc<dyn File>>>,
    unsynced: RefCell<BTreeSet<u64>>,
    pub precedence: Precedence,
}

impl Pages {
    pub async fn open(
        rt: Rt,
        folder: Rc<dyn Folder>,
        prefix: &'static str,
        pages_per_file: u64,
    ) -> Result<Self, FileError> {
        let mut files = BTreeMap::new();
        for name in folder.list().await? {
            if let Some(number) = name.strip_prefix(prefix).and_then(|number| number.parse::<u64>().ok())
                && name == format!("{prefix}{number}")
            {
                files.insert(number, folder.open(&name).await?);
            }
        }
        // A process that was killed may have left writes that no fsync has covered.
        let unsynced = RefCell::new(files.keys().copied().collect());
        let (files, precedence) = (RefCell::new(files), Precedence::new(rt.clone()));
        Ok(Self { rt, folder, prefix, pages_per_file, files, unsynced, precedence })
    }

    /// The given pages, in the given order, in few reads. One that is missing or unreadable comes back
    /// as zeros, for its checksum to reject.
    pub async fn read(&self, pages: &[u64], via: Via) -> Vec<Bytes> {
        let fetched = self.fetch(pages, via).await;
        pages.iter().map(|&page| fetched.starting_at(page, 1).expect("it was asked for")).collect()
    }

    /// The same for work that no guest waits for.
    pub async fn read_in_background(&self, pages: &[u64], via: Via) -> Vec<Bytes> {
        let (began, mut rest, mut contents) = (self.rt.now(), pages, Vec::with_capacity(pages.len()));
        while !rest.is_empty() {
            let depth = self.precedence.depth(Waiter::Background, began);
            let runs = rest.chunk_by(|one, next| one + 1 == *next).take(depth.operations);
            let count = runs.map(<[u64]>::len).sum::<usize>().min(depth.pages);
            let some = rest.split_off(..count).expect("they were counted from it");
            contents.extend(self.read(some, via).await);
        }
        contents
    }

    /// As [`read`](Self::read), in the buffers that they were read into.
    pub async fn fetch(&self, pages: &[u64], via: Via) -> Fetched {
        match *pages {
            [] => Fetched::default(),
            [start] => {
                let run = Run { start, length: 1 };
                Fetched([(run, self.read_run(run, via).await)].into())
            }
            // Boxed, so that the usual read's future doesn't carry it.
            _ => Box::pin(self.fetch_several(pages, via)).await,
        }
    }

    async fn fetch_several(&self, pages: &[u64], via: Via) -> Fetched {
        let mut sorted = pages.to_vec();
        sorted.sort_unstable();
        let mut runs: Vec<Run> = Vec::new();
        for page in sorted {
            match runs.last_mut() {
                Some(run)
                    if page <= run.end() + GAP_MAX
                        && page - run.start < TRANSFER_MAX
                        && page / self.pages_per_file == run.start / self.pages_per_file =>
                {
                    run.length = page + 1 - run.start
                }
                _ => runs.push(Run { start: page, length: 1 }),
            }
        }
        let reads = stream::iter(runs).map(async |run| (run, self.read_run(run, via).await));
        Fetched(reads.buffered(Depth::FULL.operations).collect().await)
    }

    /// What a page really holds, for one that [`read`](Self::read) got nothing good from.
    pub async fn read_surely(
        &self,
        witness: &Witness,
        page: u64,
        is_good: impl Fn(&Bytes) -> bool,
    ) -> Result<Bytes, FileError> {
        let file = self.files.borrow().get(&(page / self.pages_per_file)).cloned();
        let Some(file) = file else { return Ok(vec![0; BLOCK_SIZE].into()) };
        witness.read_surely(&*file, self.offset(page), BLOCK_SIZE, is_good).await
    }

    /// Whether a page keeps failing, on a drive that reads other things.
    pub async fn is_on_bad_sector(&self, witness: &Witness, page: u64) -> bool {
        let file = self.files.borrow().get(&(page / self.pages_per_file)).cloned();
        let Some(file) = file else { return false };
        witness.has_bad_sector(&*file, self.offset(page), BLOCK_SIZE).await
    }

    async fn read_run(&self, run: Run, via: Via) -> Bytes {
        let length = (run.length * PAGE) as usize;
        let file = self.files.borrow().get(&(run.start / self.pages_per_file)).cloned();
        let Some(file) = file else { return vec![0; length].into() };
        match self.timed(via.read(&*file, self.offset(run.start), length)).await {
            Ok(bytes) => return bytes,
            Err(error) => tracing::warn!(%error, file = self.prefix, page = run.start, "a read failed"),
        }
        // One bad sector shouldn't condemn its neighbours.
        let mut salvaged = vec![0; length];
        for (page, into) in run.pages().zip(salvaged.chunks_mut(BLOCK_SIZE)) {
            if let Ok(bytes) = via.read(&*file, self.offset(page), BLOCK_SIZE).await {
                into.copy_from_slice(&bytes);
            }
        }
        salvaged.into()
    }

    /// Writes pages, joining neighbours in the list that are neighbours on the drive.
    pub async fn write(&self, pages: &[(u64, Bytes)]) -> Result<(), Full> {
        self.unsynced.borrow_mut().extend(self.files_of(pages));
        self.transfer(pages, false, Waiter::Background).await
    }

    /// Writes pages and makes them durable, whatever else is being written or synced.
    ///
    /// So are those that it did write, if it fails: they read well, so nothing will write them again.
    pub async fn write_durably(&self, pages: &[(u64, Bytes)], sync: bool) -> Result<(), Full> {
        self.write_and_sync(pages, sync, Waiter::Background).await
    }

    /// The same, for pages that a guest is waiting for.
    pub async fn write_for_guest(&self, pages: &[(u64, Bytes)], sync: bool) -> Result<(), Full> {
        self.write_and_sync(pages, sync, Waiter::Guest).await
    }

    async fn write_and_sync(&self, pages: &[(u64, Bytes)], sync: bool, waiter: Waiter) -> Result<(), Full> {
        let is_one_operation =
            self.first_piece(pages, self.precedence.depth(waiter, self.rt.now())) == pages.len();
        let outcome = self.transfer(pages, is_one_operation && sync, waiter).await;
        if sync && (!is_one_operation || outcome.is_err()) {
            self.sync_files(self.files_of(pages)).await;
        }
        outcome
    }

    fn files_of(&self, pages: &[(u64, Bytes)]) -> BTreeSet<u64> {
        let by_file = pages.chunk_by(|a, b| a.0 / self.pages_per_file == b.0 / self.pages_per_file);
        by_file.map(|same_file| same_file[0].0 / self.pages_per_file).collect()
    }

    /// How many of them go into the next operation.
    fn first_piece(&self, pages: &[(u64, Bytes)], depth: Depth) -> usize {
        let pages = &pages[..pages.len().min(depth.pages_per_operation)];
        pages.chunk_by(|a, b| a.0 + 1 == b.0 && b.0 % self.pages_per_file != 0).next().map_or(0, <[_]>::len)
    }

    /// If it is `synced`, so is each of its operations.
    async fn transfer(&self, mut pages: &[(u64, Bytes)], synced: bool, waiter: Waiter) -> Result<(), Full> {
        let (mut in_flight, mut outcome, mut breath) = (VecDeque::new(), Ok(()), Breath::default());
        let (mut writing, began) = (0, self.rt.now());
        while !pages.is_empty() {
            let depth = self.precedence.depth(waiter, began);
            let piece = pages.split_off(..self.first_piece(pages, depth)).expect("it is a part of them");
            while (in_flight.len() >= depth.operations || writing + piece.len() > depth.pages)
                && let Some((oldest, length)) = in_flight.pop_front()
            {
                writing -= length;
                outcome = outcome.and(self.check(oldest.await).await);
            }
            let parts = piece.iter().map(|(_, bytes)| bytes.clone()).collect();
            match self.file_to_change(piece[0].0).await {
                Ok(file) => {
                    writing += piece.len();
                    let offset = self.offset(piece[0].0);
                    let write =
                        if synced { file.write_synced(offset, parts) } else { file.write(offset, parts) };
                    in_flight.push_back((self.timed(write), piece.len()));
                }
                Err(full) => outcome = Err(full),
            }
            breath.spend(5_000 + 1_000 * piece.len()).await;
        }
        // Even after a failure: a write still under way must not land on a page's next owner.
        for (write, _) in in_flight {
            outcome = outcome.and(self.check(write.await).await);
        }
        outcome
    }

    /// When a read or write last ended that had taken far too long.
    pub fn last_stall(&self) -> Option<Instant> {
        self.precedence.last_stall()
    }

    /// For an operation that has just been begun.
    fn timed<T>(&self, operation: Local<'static, T>) -> impl Future<Output = T> {
        let began = self.rt.now();
        operation.inspect(move |_| self.precedence.note_operation(began))
    }

    pub async fn sync(&self) {
        self.sync_files(self.unsynced.take()).await
    }

    async fn sync_files(&self, numbers: BTreeSet<u64>) {
        let syncs: Vec<_> =
            numbers.iter().filter_map(|number| Some(self.files.borrow().get(number)?.sync())).collect();
        for result in join_all(syncs).await {
            // Even for want of room: the kernel may have dropped the pages, and would not say so again.
            if let Err(error) = result {
                self.rt.halt(&format!("an fsync of {}* failed: {error}", self.prefix)).await
            }
        }
    }

    pub async fn reserve(&self, run: Run) -> Result<(), Full> {
        for piece in run.split(self.pages_per_file) {
            let file = self.file_to_change(piece.start).await?;
            self.check(file.reserve(self.offset(piece.start), piece.length * PAGE).await).await?;
            self.unsynced.borrow_mut().insert(piece.start / self.pages_per_file);
        }
        Ok(())
    }

    pub async fn punch(&self, run: Run) -> Result<(), Full> {
        for piece in run.split(self.pages_per_file) {
            let number = piece.start / self.pages_per_file;
            let Some(file) = self.files.borrow().get(&number).cloned() else { continue };
            self.check(file.punch(self.offset(piece.start), piece.length * PAGE).await).await?;
            self.unsynced.borrow_mut().insert(number);
        }
        Ok(())
    }

    /// Gives back every page before `start`.
    pub async fn drop_before(&self, start: u64) -> Result<(), Full> {
        let first = start / self.pages_per_file;
        self.remove_files(|number| number < first).await?;
        // If they can't be given back now, they go with their file.
        self.punch(Run::between(first * self.pages_per_file, start)).await.ok();
        Ok(())
    }

    /// Gives back every page from `end` on.
    pub async fn drop_from(&self, end: u64) -> Result<(), Full> {
        let last = end / self.pages_per_file;
        self.remove_files(|number| number > last).await?;
        let file = self.files.borrow().get(&last).cloned();
        if let Some(file) = file.filter(|file| file.size() > self.offset(end)) {
            self.unsynced.borrow_mut().insert(last);
            self.check(file.truncate(self.offset(end)).await).await?;
        }
        Ok(())
    }

    async fn remove_files(&self, unwanted: impl Fn(u64) -> bool) -> Result<(), Full> {
        let numbers: Vec<u64> = self.files.borrow().keys().copied().filter(|&n| unwanted(n)).collect();
        for &number in &numbers {
            self.check(self.folder.remove(&format!("{}{number}", self.prefix)).await).await?;
            self.files.borrow_mut().remove(&number);
        }
        if numbers.is_empty() { Ok(()) } else { self.sync_names().await }
    }

    async fn sync_names(&self) -> Result<(), Full> {
        if StoreSync::Names.is_made() { self.check(self.folder.sync().await).await } else { Ok(()) }
    }

    async fn file_to_change(&self, page: u64) -> Result<Rc<dyn File>, Full> {
        let number = page / self.pages_per_file;
        if let Some(file) = self.files.borrow().get(&number) {
            return Ok(file.clone());
        }
        let file = self.check(self.folder.open(&format!("{}{number}", self.prefix)).await).await?;
        self.sync_names().await?;
        self.files.borrow_mut().insert(number, file.clone());
        Ok(file)
    }

    fn offset(&self, page: u64) -> u64 {
        page % self.pages_per_file * PAGE
    }

    async fn check<T>(&self, result: Result<T, FileError>) -> Result<T, Full> {
        match result {
            Ok(value) => Ok(value),
            Err(FileError::Full) => Err(Full),
            Err(error) => self.rt.halt(&format!("a write to {}* failed: {error}", self.prefix)).await,
        }
    }
}
