//! Reading everything back at start, and telling a torn tail from damage.
//!
//! Only one frame is ever being written. So a frame is known to have been synced if a later one exists,
//! the manifest has sealed it, the run directory names it, or it is under the [floor](crate::Floor).
//!
//! | Found                           | Known synced                        | Not known synced        |
//! |---------------------------------|-------------------------------------|-------------------------|
//! | a table, and sound bodies       | applied                             | applied, and now synced |
//! | a table, and a bad body         | applied; damage if the part is live | dropped and wiped       |
//! | no table (a gap in the serials) | damage                              | dropped and wiped       |
//! | a listed file missing or short  | damage                              | damage                  |
//! | segments, but no manifest       | damage, and nothing is recovered    | the same                |
//!
//! A table or a body counts only if it passes its checksum, and every sector under it has its lap's stamp.
//!
//! A dropped frame may have been synced after all, unless one of its sectors is still [blank](crate::blank) or the run
//! directory shows otherwise. So its logs are reported, which without a table is all of them. A page on a bad sector
//! counts as zeros.
//!
//! A segment that wasn't blanked shows nothing of a frame that has no table. There a bad sector past the last good
//! frame is damage.

use std::ops::Range;
use std::rc::Rc;

use kelpie_env::{ALIGNMENT, File, FileError, Folder, Marker, Rt, Witness};
use kelpie_types::{Incarnation, LogId};

use crate::bad_sectors::BAD_PAGES_MAX;
use crate::blank::Blank;
use crate::frame::{Frame, FrameId, Record};
use crate::incarnation::Progress;
use crate::index::{Index, Segment};
use crate::janitor::{Janitor, write_zeros};
use crate::layout::{Lap, Layout, Payload, SECTOR, has_stamp};
use crate::manifest::{Listing, Loaded, Manifest, ManifestFiles, SEGMENT_PREFIX};
use crate::state::{Shared, State};
use crate::writer::FRAME_SIZE_MAX;
use crate::{Dropped, Floor, Key, OpenError, Recovered, bad_sectors};

/// A place in the segments. Later ones compare higher.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Spot {
    /// An index into the segments.
    segment: usize,
    offset: u64,
}

/// A stretch of a file that is to be overwritten, with zeros unless it is to be blank again.
struct Wipe {
    file: Rc<dyn File>,
    extent: Range<u64>,
    blank: Option<Blank>,
}

struct Found {
    /// An index into the segments.
    segment: usize,
    frame: Frame,
    bodies_are_sound: bool,
    /// They aren't, and a sector is still blank, so it was never synced.
    is_unfinished: bool,
}

/// Takes in the files one by one.
#[derive(Default)]
struct Replay {
    index: Index,
    /// The last frame seen. It is held back until we know whether another follows.
    tail: Option<Found>,
    /// Where the last frame that was applied ends.
    applied_end: Spot,
    /// Pages on bad sectors.
    bad_pages: Vec<Spot>,
    /// For each segment, the first sector that hasn't its lap's stamp.
    stamped_before: Vec<u64>,
    /// What isn't blank after the last frame seen, in segments that were blanked.
    leftovers: Vec<Wipe>,
    /// A later frame than that may begin among those.
    may_hide_a_frame: bool,
    next_serial: u64,
    next_put: u64,
    /// The last frame that was applied, and the one before it.
    latest: [Option<FrameId>; 2],
    is_incomplete: bool,
    ruined: Vec<Key>,
    /// Those with operations in a frame that was dropped, and isn't known to be unfinished.
    torn_logs: Vec<LogId>,
}

pub async fn recover(
    rt: Rt,
    folder: Rc<dyn Folder>,
    marker: Box<dyn Marker>,
    floor: Floor,
) -> Result<(Janitor, Recovered), OpenError> {
    let witness = Witness::open(&rt, &*folder).await?;
    let (manifest_files, loaded) = ManifestFiles::open(&witness, &*folder).await?;
    let mut unlisted = folder.list().await?;
    unlisted.retain(|name| name.starts_with(SEGMENT_PREFIX));
    let (manifest, layouts) = match loaded {
        Loaded::Intact(manifest, layouts) => (manifest, layouts),
        Loaded::Ruined => (Manifest { damaged: true, ..Manifest::default() }, Vec::new()),
        Loaded::Absent => (Manifest { damaged: !unlisted.is_empty(), ..Manifest::default() }, Vec::new()),
    };

    let mut replay =
        Replay { next_serial: manifest.first_serial, is_incomplete: manifest.damaged, ..Replay::default() };
    for (listing, layout) in manifest.segments.iter().zip(layouts) {
        match unlisted.binary_search(&listing.file_name()) {
            Ok(at) => {
                unlisted.remove(at);
                replay.scan(&witness, &*folder, *listing, layout).await?;
            }
            Err(_) => replay.note_damage("a segment is missing"),
        }
    }
    let noted = Progress::load(&*marker);
    let noted_before = noted.map_or(0, |noted| noted.synced.serial + 1);
    let is_proven = noted.is_some_and(|noted| replay.ends_near(noted.synced));
    let floor_before = if is_proven { 0 } else { floor.frames };
    if !replay.is_incomplete && (manifest.sealed_before..floor_before).contains(&replay.next_serial) {
        floor.on_rollback.await?;
    }
    let to_wipe = replay.finish(manifest.sealed_before.max(noted_before).max(floor_before))?;
    let may_hide_a_frame = replay.may_hide_a_frame;
    let entries = replay.index.heads().collect();

    let Replay { index, next_put, next_serial, latest, is_incomplete, ruined, torn_logs, .. } = replay;
    let damaged = is_incomplete || !ruined.is_empty();
    // The last process may have synced one more frame than it had time to note.
    let proof = noted.filter(|noted| !damaged && latest.contains(&Some(noted.synced)));
    let incarnation = proof.map_or_else(|| Incarnation(rt.random()), |noted| noted.incarnation);
    let mut dropped = manifest.dropped;
    let is_in_doubt = proof.is_none() && (may_hide_a_frame || !torn_logs.is_empty());
    if is_in_doubt {
        tracing::warn!("the keeper's last write can't be read, and nothing shows that it was never finished");
        dropped.add(torn_logs);
        // Damage already says more than that of every log.
        if may_hide_a_frame && !is_incomplete {
            dropped = Dropped::OfAnyLog;
        }
    }
    let state = State {
        blanks: index.segments.is_empty() || index.segments.iter().any(|it| it.layout != Layout::Bare),
        stamps: index.segments.iter().any(|it| it.layout.is_stamped()),
        dropped: dropped.clone(),
        cluster: manifest.cluster,
        epoch: manifest.epoch,
        ..State::new(index, next_put, next_serial, damaged)
    };
    let shared = Shared::new(rt, folder.clone(), witness, marker, incarnation, state);
    // The damage is on record before any of the evidence is deleted.
    let mut janitor = Janitor::start(shared.clone(), manifest_files, is_incomplete).await?;
    // Otherwise the marker would prove the same old files whole, if they were put back again.
    if let Some(synced) = latest[0].filter(|_| !is_incomplete) {
        Progress { incarnation, synced }.store(&*shared.marker);
    }
    // Left in place, a torn frame's table could turn up again behind the frames written over it.
    // A bad sector would fail the reads of its neighbours, until a write makes the drive replace it.
    for Wipe { file, extent, blank } in to_wipe {
        match blank {
            Some(blank) => blank.write(&*file, extent).await?,
            None => write_zeros(&*file, extent.start, extent.end - extent.start).await?,
        }
    }
    janitor.clear_away(unlisted).await?;
    janitor.stock_up().await?;
    Ok((janitor, Recovered { entries, ruined, is_incomplete, dropped, incarnation }))
}

impl Replay {
    fn note_damage(&mut self, what: &str) {
        tracing::warn!("in the keeper's files, {what}");
        self.is_incomplete = true;
    }

    async fn scan(
        &mut self,
        witness: &Witness,
        folder: &dyn Folder,
        mut listing: Listing,
        layout: Layout,
    ) -> Result<(), FileError> {
        let file = folder.open(&listing.file_name()).await?;
        if file.size() < listing.size {
            self.note_damage("a segment is too short");
            listing.size = file.size() - file.size() % ALIGNMENT as u64;
        }
        // After a mere kill, the last frame may be only in the page cache.
        file.sync().await?;
        let blank = Blank::of(listing, layout);
        // A power cut can spoil all of the frame that was being written.
        let bad_pages_max = BAD_PAGES_MAX + blank.as_ref().map_or(0, |_| FRAME_SIZE_MAX as usize / ALIGNMENT);
        // Always twice: a bad read of the last frame would look just like its never having been written.
        let (bytes, bad_pages) =
            bad_sectors::read_around(witness, &*file, listing.size as usize, bad_pages_max, |_| false)
                .await?;
        let segment = self.index.segments.len();
        self.bad_pages.extend(bad_pages.into_iter().map(|offset| Spot { segment, offset }));
        self.index.segments.push_back(Segment::new(listing, layout, file, self.next_serial));
        let stamped = bytes.chunks(SECTOR).take_while(|sector| has_stamp(sector, listing.salt));
        self.stamped_before.push((stamped.count() * SECTOR) as u64);
        let lap = Lap { salt: listing.salt, layout };
        let payload = Payload::of(&bytes, 0, lap);
        let (mut offset, mut end) = (0, 0);
        while let Some(mut frame) = Frame::find(&payload, lap, offset) {
            offset = frame.extent.end;
            if frame.id.serial != self.next_serial {
                self.note_damage("frames are missing or out of place");
            }
            if frame.id.serial >= self.next_serial {
                self.next_serial = frame.id.serial + 1;
                let bodies_are_sound = frame.verify(&payload);
                let pages = &bytes[frame.extent.start as usize..frame.extent.end as usize];
                let is_unfinished =
                    !bodies_are_sound && blank.as_ref().is_some_and(|it| it.is_any_sector_of(pages));
                (end, self.leftovers, self.may_hide_a_frame) = (offset, Vec::new(), false);
                if let Some(earlier) =
                    self.tail.replace(Found { segment, frame, bodies_are_sound, is_unfinished })
                {
                    self.apply(earlier);
                }
            }
        }
        if let Some(blank) = blank {
            // The next frame went either right after the last, or to the start of some later segment.
            let next = Frame::least_pages(&bytes, listing.salt, end);
            self.may_hide_a_frame |= !next.is_empty() && !blank.is_any_sector_of(next);
            for extent in blank.exceptions(&bytes, end) {
                self.leftovers.push(self.unwrite(segment, extent));
            }
        }
        Ok(())
    }

    fn apply(&mut self, Found { segment, frame, .. }: Found) {
        for record in &frame.records {
            if let Record::Part(part) = record {
                self.next_put = self.next_put.max(part.id.put + 1);
            }
        }
        self.applied_end = Spot { segment, offset: frame.extent.end };
        self.latest = [Some(frame.id), self.latest[0]];
        self.index.closed = segment;
        self.index.apply(frame);
    }

    /// After the last segment: judges the tail and the entries, and says what must be wiped.
    fn finish(&mut self, sealed_before: u64) -> Result<Vec<Wipe>, FileError> {
        let torn = self.settle_tail(sealed_before);
        if self.bad_pages_past_end().any(|page| self.index.segments[page.segment].layout == Layout::Bare) {
            self.note_damage("a bad sector may hide the last frame");
        }
        for (segment, &stamped_before) in self.index.segments.iter_mut().zip(&self.stamped_before) {
            segment.lacks_stamps = stamped_before < segment.filled;
        }
        self.index.free_strays();
        let is_ruined = |&key: &Key| self.index.look_up(key).is_some_and(|(_, is_sound)| !is_sound);
        self.ruined = self.index.heads().map(|(key, _)| key).filter(is_ruined).collect();
        if !self.ruined.is_empty() {
            tracing::warn!("in the keeper's files, {} entries' bodies are damaged", self.ruined.len());
        }
        self.check_count_of_bad_pages()?;
        let mut wipes = Vec::from_iter(torn.into_iter().chain(std::mem::take(&mut self.leftovers)));
        for &page in &self.bad_pages {
            let Wipe { file, extent, blank } =
                self.unwrite(page.segment, page.offset..page.offset + ALIGNMENT as u64);
            if !wipes.iter().any(|it| Rc::ptr_eq(&it.file, &file) && it.extent.contains(&page.offset)) {
                wipes.push(Wipe { file, extent, blank: blank.filter(|_| page >= self.applied_end) });
            }
        }
        Ok(wipes)
    }

    /// Whether the frame is the last that was found, or the one before it.
    fn ends_near(&self, frame: FrameId) -> bool {
        [self.tail.as_ref().map(|tail| tail.frame.id), self.latest[0]].contains(&Some(frame))
    }

    fn bad_pages_past_end(&self) -> impl Iterator<Item = &Spot> {
        self.bad_pages.iter().filter(|&&page| page >= self.applied_end)
    }

    /// Refuses a file with many that no power cut explains, rather than overwrite what another drive might yet read.
    fn check_count_of_bad_pages(&self) -> Result<(), FileError> {
        let is_unexplained = |page: &&Spot| self.is_incomplete || **page < self.applied_end;
        let mut by_file = self.bad_pages.chunk_by(|a, b| a.segment == b.segment);
        match by_file.any(|pages| pages.iter().filter(is_unexplained).count() > BAD_PAGES_MAX) {
            true => Err(FileError::Failed(format!("one file has over {BAD_PAGES_MAX} pages on bad sectors"))),
            false => Ok(()),
        }
    }

    /// Makes the stretch as it was before any frame was written there.
    fn unwrite(&self, segment: usize, extent: Range<u64>) -> Wipe {
        let segment = &self.index.segments[segment];
        Wipe { file: segment.file.clone(), extent, blank: segment.blank() }
    }

    fn log_changed_by(&self, record: &Record) -> Option<LogId> {
        match record {
            // Only the latest put can go on from an earlier frame. Those before it are the cleaner's copies.
            Record::Part(part) if part.id.put + 1 < self.next_put => None,
            Record::Part(part) => part.label.as_ref().map(|(key, _)| key.log),
            Record::Remove(log, _) => Some(*log),
        }
    }

    /// Applies the last frame, or says where it is if it was torn.
    fn settle_tail(&mut self, sealed_before: u64) -> Option<Wipe> {
        match self.tail.take() {
            Some(Found { segment, frame, bodies_are_sound: false, is_unfinished })
                if frame.id.serial >= sealed_before =>
            {
                self.next_serial = frame.id.serial;
                if !is_unfinished {
                    self.torn_logs = frame.records.iter().filter_map(|it| self.log_changed_by(it)).collect();
                }
                return Some(self.unwrite(segment, frame.extent));
            }
            Some(found) => self.apply(found),
            None => {}
        }
        if self.next_serial < sealed_before {
            self.note_damage(
                "the last frames are missing: they are older than what the last process had synced",
            );
            self.next_serial = sealed_before;
        }
        None
    }
}
