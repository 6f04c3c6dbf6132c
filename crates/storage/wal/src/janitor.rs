//! Makes, recycles and deletes segments, and alone writes the manifest.
//!
//! The order is always the same: a file is ready before the manifest lists it, the manifest lists it
//! before the writer may use it, and the manifest drops it before it is overwritten or deleted.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{File, FileError, Instant};
use kelpie_types::ClusterId;

use crate::Dropped;
use crate::blank::blanked_salt;
use crate::blanker::{Blanker, Finished};
use crate::index::Segment;
use crate::layout::Layout;
use crate::manifest::{Listing, Manifest, ManifestFiles, SEGMENTS_MAX};
use crate::space::{self, Adjustment, SEGMENT_SIZE_MIN, TICK};
use crate::state::{Shared, State};

/// Each frame proves that the one before was synced. When none follows this soon, the manifest has to.
const SEAL_AFTER: Duration = Duration::from_millis(100);
/// Keeps seals from tripling the syncs of a light load.
const SEAL_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// Zeros are synced a little at a time, so that an append never waits behind many.
const ZEROS_PER_WRITE: u64 = SEGMENT_SIZE_MIN;
/// A file system that discards what it frees stops the drive for 20 ms to delete a large segment. So one
/// is cut down by this much at a time, with pauses this many times as long as each cut.
const BYTES_PER_CUT: u64 = 1 << 20;
const PAUSE_PER_CUT: u32 = 15;
/// With less free space than this many times the unwanted segments, they are deleted without pauses.
const FREE_PER_UNWANTED_MIN: u64 = 16;

pub struct Janitor {
    shared: Rc<Shared>,
    manifest: ManifestFiles,
    /// As the manifest has it.
    damaged: bool,
    /// Likewise.
    cluster: Option<ClusterId>,
    last_save: Instant,
    /// Segments that the manifest has dropped, and when the next cut to them is due.
    unwanted: Vec<Segment>,
    next_cut: Instant,
    blanker: Blanker,
    /// Until then, a drive that is too full fails the start, which says so.
    is_running: bool,
}

pub async fn write_zeros(file: &dyn File, offset: u64, length: u64) -> Result<(), FileError> {
    let zeros = Bytes::from(vec![0; length.min(ZEROS_PER_WRITE) as usize]);
    for done in (0..length).step_by(ZEROS_PER_WRITE as usize) {
        file.write_synced(offset + done, vec![zeros.slice(..zeros.len().min((length - done) as usize))])
            .await?;
    }
    Ok(())
}

impl Janitor {
    /// Records what recovery found, and prepares the first segments.
    pub async fn start(
        shared: Rc<Shared>,
        manifest: ManifestFiles,
        damaged: bool,
    ) -> Result<Self, FileError> {
        let mut janitor = Self {
            shared,
            manifest,
            damaged,
            cluster: None,
            last_save: Instant::default(),
            unwanted: Vec::new(),
            next_cut: Instant::default(),
            blanker: Blanker::default(),
            is_running: false,
        };
        janitor.save(Vec::new()).await?;
        Ok(janitor)
    }

    /// Deals with the files that the manifest doesn't list. One that was being blanked may be the reserve of a drive that
    /// is full, and wouldn't give the space back.
    pub async fn clear_away(&mut self, unlisted: Vec<String>) -> Result<(), FileError> {
        let folder = self.shared.folder.clone();
        for name in unlisted {
            let file = folder.open(&name).await?;
            let size = file.size();
            let is_needed = size >= SEGMENT_SIZE_MIN
                && size.is_power_of_two()
                && folder.free_space() < FREE_PER_UNWANTED_MIN.saturating_mul(size)
                && self.may_add()
                && file.reserve(0, size).await.is_ok();
            match Listing::id_of(&name) {
                Some(id) if is_needed => {
                    self.adopt(Listing { id, size, salt: self.shared.rt.random() }, file).await?
                }
                _ => folder.remove(&name).await?,
            }
        }
        Ok(())
    }

    /// Makes sure of the reserves, as far as the drive allows.
    pub async fn stock_up(&mut self) -> Result<(), FileError> {
        loop {
            if let Some(Adjustment::Add { size }) = self.adjustment() {
                self.add(size).await?;
            } else if self.blanker.count() > 0 {
                self.blank_some().await?;
            } else if !self.replace_outdated().await? {
                break;
            }
        }
        if self.shared.state.borrow().index.segments.is_empty() { Err(FileError::Full) } else { Ok(()) }
    }

    pub fn shared(&self) -> Rc<Shared> {
        self.shared.clone()
    }

    pub async fn run(mut self) {
        self.is_running = true;
        let shared = self.shared();
        shared.state.borrow_mut().is_exhausted = shared.folder.is_exhausted();
        let mut next_tick = shared.rt.now() + TICK;
        loop {
            if shared.rt.now() >= next_tick {
                next_tick = shared.rt.now() + TICK;
                shared.state.borrow_mut().was_refused = false;
                shared.state.borrow_mut().is_exhausted = shared.folder.is_exhausted();
                shared.state.borrow_mut().demand.tick(shared.folder.free_space());
                shared.upkeep_due.notify();
            }
            let had_job = shared.or_halt(self.step().await).await;
            shared.tended.notify();
            if !had_job {
                let wake = [self.seal_time(), self.cut_time(), self.blanker.due(&shared)]
                    .into_iter()
                    .flatten()
                    .fold(next_tick, Instant::min);
                let _ = shared.rt.deadline(wake, shared.upkeep_due.notified()).await;
            }
        }
    }

    /// Says whether there was anything to do. If not, it hasn't waited.
    async fn step(&mut self) -> Result<bool, FileError> {
        // They take turns, since the writer may be waiting for either.
        let had_job = self.do_most_pressing_job().await?;
        let is_blanking_due = self.blanker.due(&self.shared).is_some_and(|time| time <= self.shared.rt.now());
        if is_blanking_due {
            self.blank_some().await?;
        }
        Ok(had_job || is_blanking_due)
    }

    async fn do_most_pressing_job(&mut self) -> Result<bool, FileError> {
        let adjustment = self.adjustment();
        let retired: Vec<Segment> =
            std::iter::from_fn(|| self.shared.state.borrow_mut().index.retire_oldest()).collect();
        if !retired.is_empty() {
            self.shared.upkeep_due.notify();
            // A file that was found truncated isn't worth keeping. Nor is a damaged one, if there is room for another.
            let has_room = |size| self.shared.folder.free_space() >= FREE_PER_UNWANTED_MIN * size;
            let (whole, stumps) = retired.into_iter().partition(|it| {
                it.listing.size >= SEGMENT_SIZE_MIN && !(it.is_unsound && has_room(it.listing.size))
            });
            let blanks = self.shared.state.borrow().blanks;
            self.recycle(whole).await?;
            if blanks {
                // The manifest drops them before the blanker's next step.
                self.save(Vec::new()).await?;
            }
            self.delete_files(stumps).await?;
        } else if !self.unwanted.is_empty() && self.drive_is_short() {
            let unwanted = std::mem::take(&mut self.unwanted);
            self.delete_files(unwanted).await?;
        } else if let Some(adjustment) = adjustment {
            self.adjust(adjustment).await?;
        } else if self.cluster != self.shared.state.borrow().cluster
            || self.shared.state.borrow().is_epoch_unsaved()
        {
            self.save(Vec::new()).await?;
        } else if self.shared.state.borrow().is_manifest_due {
            self.shared.state.borrow_mut().is_manifest_due = false;
            self.save(Vec::new()).await?;
        } else if self.is_repaired() {
            self.damaged = false;
            self.save(Vec::new()).await?;
        } else if self.seal_time().is_some_and(|time| time <= self.shared.rt.now()) {
            self.save(Vec::new()).await?;
        } else if self.cut_time().is_some_and(|time| time <= self.shared.rt.now()) {
            self.cut_down().await?;
        } else {
            return self.replace_outdated().await;
        }
        Ok(true)
    }

    async fn blank_some(&mut self) -> Result<(), FileError> {
        let Finished { blanked, refused } = self.blanker.step(&self.shared).await?;
        for listing in refused {
            self.abandon(listing).await;
        }
        if !blanked.is_empty() {
            self.save(blanked).await?;
        }
        self.blanker.report(&self.shared);
        Ok(())
    }

    /// Takes a step towards writing only in the newest layout allowed, and says whether there was one to take.
    async fn replace_outdated(&mut self) -> Result<bool, FileError> {
        let may_convert = self.may_convert();
        let spare = {
            let state = &mut *self.shared.state.borrow_mut();
            let is_outdated =
                |it: &Segment| it.layout == Layout::Bare || (it.layout == Layout::Blanked && may_convert);
            let last = state.index.segments.iter().rposition(is_outdated);
            // One at a time, so that the writer has the others.
            match last.filter(|_| state.blanks && self.blanker.count() == 0) {
                Some(at) if at > state.index.closed => state.index.segments.remove(at),
                Some(at) if at == state.index.closed && state.close_before <= state.index.open_number() => {
                    state.close_before = state.index.open_number() + 1;
                    self.shared.work_queued.notify();
                    return Ok(true);
                }
                _ => return Ok(false),
            }
        };
        self.supply(Vec::from_iter(spare), may_convert).await?;
        self.save(Vec::new()).await?;
        Ok(true)
    }

    /// Stamps take a little of a segment, so on a full drive they would take it from the reserves.
    fn may_convert(&self) -> bool {
        let state = self.shared.state.borrow();
        state.stamps && !space::is_short(&state, self.shared.drive_free())
    }

    /// Whether the manifest will have room for another segment.
    fn may_add(&self) -> bool {
        self.shared.state.borrow().index.segments.len() + self.blanker.count() < SEGMENTS_MAX
    }

    fn adjustment(&self) -> Option<Adjustment> {
        let may_add = self.may_add();
        let drive_free = self.shared.drive_free();
        let state = &mut *self.shared.state.borrow_mut();
        space::note_peaks(state);
        space::adjustment(state, drive_free).filter(|it| may_add || !matches!(it, Adjustment::Add { .. }))
    }

    fn is_repaired(&self) -> bool {
        let state = self.shared.state.borrow();
        self.damaged && state.index.oldest >= state.repair_before && state.queue.durable() > 0
    }

    fn seal_time(&self) -> Option<Instant> {
        let state = self.shared.state.borrow();
        let time = (state.last_commit + SEAL_AFTER).max(self.last_save + SEAL_INTERVAL_MIN);
        (state.sealed_before < state.next_serial).then_some(time)
    }

    async fn adjust(&mut self, adjustment: Adjustment) -> Result<(), FileError> {
        match adjustment {
            Adjustment::Add { size } => {
                // Or the files would grow at one end while they were slowly being cut down at the other.
                let is_reusable = |it: &Segment| {
                    !it.is_unsound && it.listing.size <= size && it.file.size() == it.listing.size
                };
                match self.unwanted.iter().position(is_reusable) {
                    Some(index) => {
                        let spare = self.unwanted.remove(index);
                        self.recycle(vec![spare]).await
                    }
                    None => self.add(size).await,
                }
            }
            Adjustment::Delete(index) => {
                let spare = self.shared.state.borrow_mut().index.segments.remove(index);
                self.save(Vec::new()).await?;
                self.unwanted.extend(spare);
                Ok(())
            }
            Adjustment::CloseOpenSegment => {
                let state = &mut *self.shared.state.borrow_mut();
                state.close_before = state.index.open_number() + 1;
                self.shared.work_queued.notify();
                Ok(())
            }
        }
    }

    async fn add(&mut self, size: u64) -> Result<(), FileError> {
        let (rt, folder) = (self.shared.rt.clone(), self.shared.folder.clone());
        let listing = Listing { id: rt.random(), size, salt: rt.random() };
        match self.prepare(listing).await {
            Ok(file) => {
                folder.sync().await?;
                self.adopt(listing, file).await
            }
            Err(FileError::Full) => {
                self.abandon(listing).await;
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    /// For a segment that the drive has no room for.
    async fn abandon(&mut self, listing: Listing) {
        self.shared.state.borrow_mut().was_refused = true;
        // The file may not even exist. If it stays, the next open deals with it.
        let _ = self.shared.folder.remove(&listing.file_name()).await;
    }

    async fn prepare(&self, listing: Listing) -> Result<Rc<dyn File>, FileError> {
        let file = self.shared.folder.open(&listing.file_name()).await?;
        file.reserve(0, listing.size).await?;
        if self.shared.state.borrow().blanks {
            return Ok(file);
        }
        for offset in (0..listing.size).step_by(ZEROS_PER_WRITE as usize) {
            // Slower syncs in unwritten space are better than making the writer wait for zeros.
            if space::is_outrun(&self.shared.state.borrow())
                || !space::is_worth_zeroing(&self.shared.state.borrow())
                || space::is_overgrown(&self.shared.state.borrow())
                || self.shared.state.borrow().is_era_unsaved()
            {
                return file.sync().await.map(|()| file);
            }
            let began = self.shared.rt.now();
            write_zeros(&*file, offset, ZEROS_PER_WRITE).await?;
            // Back to back, these would be ahead of every append in the drive for as long as they last.
            if !space::is_running_low(&self.shared.state.borrow()) {
                self.shared.rt.sleep(self.shared.rt.now() - began).await;
            }
        }
        Ok(file)
    }

    /// Has a file become a spare, whatever is in it.
    async fn adopt(&mut self, listing: Listing, file: Rc<dyn File>) -> Result<(), FileError> {
        let stamps = self.shared.state.borrow().stamps;
        self.supply(vec![Segment::new(listing, Layout::Bare, file, 0)], stamps).await
    }

    async fn recycle(&mut self, retired: Vec<Segment>) -> Result<(), FileError> {
        let capacity = retired.iter().map(|it| it.layout.capacity(it.listing.size)).sum::<u64>();
        self.shared.state.borrow_mut().recycling += capacity;
        self.supply(retired, self.may_convert()).await
    }

    /// Has these segments begin another lap as spares: at once, or when they have been blanked.
    async fn supply(&mut self, retired: Vec<Segment>, may_convert: bool) -> Result<(), FileError> {
        let (blanks, mut bare) = (self.shared.state.borrow().blanks, Vec::new());
        for old in retired {
            let (random, stamped_before) = (self.shared.rt.random(), old.stamped_before());
            let (salt, layout) = match old.layout {
                Layout::Stamped { .. } => (random, Layout::Stamped { last_lap: old.listing.salt }),
                _ if may_convert => (random, Layout::Stamped { last_lap: self.shared.rt.random() }),
                _ if blanks => (blanked_salt(old.listing.id, random), Layout::Blanked),
                _ => (random, Layout::Bare),
            };
            let spare = Segment::new(Listing { salt, ..old.listing }, layout, old.file, 0);
            match layout {
                Layout::Bare => bare.push(spare),
                _ => self.blanker.push(spare, stamped_before),
            }
        }
        if !blanks {
            self.save(bare).await?;
        }
        self.blanker.report(&self.shared);
        Ok(())
    }

    fn drive_is_short(&self) -> bool {
        let unwanted: u64 = self.unwanted.iter().map(|segment| segment.file.size()).sum();
        self.shared.drive_free() < FREE_PER_UNWANTED_MIN * unwanted
    }

    fn cut_time(&self) -> Option<Instant> {
        (!self.unwanted.is_empty()).then_some(self.next_cut)
    }

    async fn cut_down(&mut self) -> Result<(), FileError> {
        let (Some(segment), began) = (self.unwanted.pop(), self.shared.rt.now()) else { return Ok(()) };
        let rest = segment.file.size().saturating_sub(BYTES_PER_CUT);
        if rest > 0 && segment.file.truncate(rest).await.is_ok() {
            self.unwanted.push(segment);
        } else {
            self.delete_files(vec![segment]).await?;
        }
        let now = self.shared.rt.now();
        self.next_cut = now + (now - began) * PAUSE_PER_CUT;
        Ok(())
    }

    async fn delete_files(&self, segments: Vec<Segment>) -> Result<(), FileError> {
        for segment in segments {
            match self.shared.folder.remove(&segment.listing.file_name()).await {
                // btrfs needs room even for this. The next open deals with the file.
                Err(FileError::Full) => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Saves the manifest with `spares` added, and then gives them to the writer.
    async fn save(&mut self, spares: Vec<Segment>) -> Result<(), FileError> {
        let (manifest, layouts) = self.describe(&self.shared.state.borrow(), &spares);
        let Manifest { cluster, epoch, sealed_before, .. } = manifest;
        self.manifest.save(manifest, &layouts, self.is_running.then_some(&self.shared)).await?;
        self.cluster = cluster;
        self.last_save = self.shared.rt.now();
        let state = &mut *self.shared.state.borrow_mut();
        state.sealed_before = sealed_before;
        state.saved_epoch = epoch;
        let first_serial = state.next_serial;
        state.index.segments.extend(spares.into_iter().map(|spare| Segment { first_serial, ..spare }));
        self.shared.work_queued.notify();
        Ok(())
    }

    fn describe(&self, state: &State, spares: &[Segment]) -> (Manifest, Vec<Layout>) {
        let segments = &state.index.segments;
        let (listings, layouts) = segments.iter().chain(spares).map(|it| (it.listing, it.layout)).unzip();
        let manifest = Manifest {
            segments: listings,
            first_serial: segments.front().map_or(state.next_serial, |oldest| oldest.first_serial),
            sealed_before: state.next_serial,
            damaged: self.damaged,
            cluster: state.cluster,
            epoch: state.epoch,
            dropped: match state.queue.durable() < state.dropped_noted_by {
                true => state.dropped.clone(),
                false => Dropped::default(),
            },
        };
        (manifest, layouts)
    }
}
