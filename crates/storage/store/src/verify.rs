//! Reading a copy from the drive to find damage, for the scrubber and for `kelpie check`.
//!
//! It goes in short steps, so that a caller can pause between them without keeping any page from being reused.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{BLOCK_SIZE, ObjectId, Position};
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Kind};
use crate::load::Loader;
use crate::pages::{MIB, Via};
use crate::{CopyInfo, ReadError, Store};

const BLOCKS_PER_STEP: usize = MIB as usize;
/// A guest's read may have to wait behind this many.
const BLOCKS_PER_READ: usize = 32;
/// A small store mends its log at once. Until a large one has, a check calls all its copies damaged.
const MENDING_LOOKS: u32 = 100;
const MENDING_LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Where in a copy a step begins: at an index and a position. The default is the copy's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerifyCursor((u16, Position));

/// What is done about blocks that fail their checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDamage {
    /// They are marked, which shows in [`Store::info`], and has them repaired.
    Mark,
    Report,
}

/// The outcome of one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verified {
    pub bytes_read: u64,
    /// Whether it found damage and left it unmarked.
    pub has_unmarked_damage: bool,
    /// `None` after the copy's last block.
    pub next: Option<VerifyCursor>,
}

/// A copy, and the index and position of each of its damaged blocks. The others can be counted on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyDamage {
    pub info: CopyInfo,
    pub blocks: BTreeSet<(u16, Position)>,
}

impl Store {
    /// The damage that has been marked. It fails if that can't be pinned down to blocks.
    pub async fn known_damage(&self, object: ObjectId) -> Result<CopyDamage, ReadError> {
        let (info, entries) = self.select(object, |entry| entry.kind.needs_repair()).await?;
        let blocks: BTreeSet<_> = entries.iter().map(Entry::key).collect();
        if info.damaged && blocks.is_empty() {
            return Err(ReadError::Damaged);
        }
        Ok(CopyDamage { info, blocks })
    }

    /// The same after reading the whole copy. It includes damage that there is no room to mark.
    pub async fn find_damage(&self, object: ObjectId) -> Result<CopyDamage, ReadError> {
        let (mut failed, mut next) = (BTreeSet::new(), Some(VerifyCursor::default()));
        while let Some(from) = next {
            next = self.read_step(object, from, OnDamage::Mark, &mut failed).await?.next;
        }
        let mut damage = self.known_damage(object).await?;
        damage.blocks.append(&mut failed);
        Ok(damage)
    }

    /// Whether it has good bytes for any of the writes at exactly these positions.
    ///
    /// A copy may be dropped on a no, and a failed read proves nothing. So it fails if the drive can't be believed.
    pub async fn has_any_write_intact(
        &self,
        object: ObjectId,
        wanted: &BTreeSet<(u16, Position)>,
    ) -> Result<bool, ReadError> {
        if wanted.is_empty() {
            return Ok(false);
        }
        let is_wanted = |entry: &Entry| entry.kind.has_page() && wanted.contains(&entry.key());
        let (_, entries) = self.select(object, is_wanted).await?;
        self.is_any_intact(object, entries).await
    }

    async fn is_any_intact(&self, object: ObjectId, mut entries: Vec<Entry>) -> Result<bool, ReadError> {
        let (data, witness) = (&self.shared.data, &self.shared.log.witness);
        for entry in &entries {
            let is_good = |bytes: &Bytes| entry.verified(object, bytes).is_some();
            match data.read_surely(witness, entry.page, is_good).await {
                Ok(bytes) if is_good(&bytes) => return Ok(true),
                Err(_) if !data.is_on_bad_sector(witness, entry.page).await => {
                    return Err(ReadError::Damaged);
                }
                Ok(_) | Err(_) => {}
            }
        }
        // A block that has moved meanwhile was looked for in the wrong page.
        if self.drop_outdated(object, &mut entries).await { Ok(false) } else { Err(ReadError::Damaged) }
    }

    /// Reads a whole copy, marks any damage, and returns how many bytes that was.
    pub async fn verify(&self, object: ObjectId) -> Result<u64, ReadError> {
        let (mut bytes, mut next) = (0, Some(VerifyCursor::default()));
        while let Some(from) = next {
            let step = self.verify_step(object, from, OnDamage::Mark).await?;
            bytes += step.bytes_read;
            next = step.next;
        }
        Ok(bytes)
    }

    /// Reads both mirrors of one leaf of a copy's map, and up to a MiB of its blocks.
    ///
    /// A block that is written or moved between two steps may be left out. It was checked on its way in.
    pub async fn verify_step(
        &self,
        object: ObjectId,
        from: VerifyCursor,
        on_damage: OnDamage,
    ) -> Result<Verified, ReadError> {
        self.read_step(object, from, on_damage, &mut BTreeSet::new()).await
    }

    /// Adds to `failed` the blocks that it is the first to find damaged.
    async fn read_step(
        &self,
        object: ObjectId,
        from: VerifyCursor,
        on_damage: OnDamage,
        failed: &mut BTreeSet<(u16, Position)>,
    ) -> Result<Verified, ReadError> {
        self.info(object).ok_or(ReadError::Unknown)?;
        let takes_in_log = from == VerifyCursor::default();
        let log_pages = if takes_in_log { self.scrub_log(on_damage).await } else { 0 };

        let VerifyCursor(from) = from;
        let has_cursor = |leaf: &Range<u16>| leaf.contains(&from.0);
        let map = self.shared.map(object, &has_cursor, Loader::Scrubber).await?.ok_or(ReadError::Unknown)?;
        let _reading = self.shared.gauge.reading();
        let (indices, entries) = &map.0[0];
        let rest = &entries[entries.partition_point(|entry| entry.key() < from)..];
        let (taken, left) = rest.split_at(rest.len().min(BLOCKS_PER_STEP));
        let pages = log_pages
            + self.count_leaf_pages(object, from.0)
            + taken.iter().filter(|entry| entry.kind.has_page()).count();

        let has_unmarked_damage = self.read_entries(object, taken, on_damage, failed).await
            || (on_damage == OnDamage::Report && self.shared.log.has_hole());
        let next_leaf = crate::root::ALL.contains(&indices.end).then_some((indices.end, Position::ZERO));
        Ok(Verified {
            bytes_read: (pages * BLOCK_SIZE) as u64,
            has_unmarked_damage,
            next: left.first().map(Entry::key).or(next_leaf).map(VerifyCursor),
        })
    }

    /// Reads from the drive those of `writes` that the copy has bytes for, and their part of its map. Marks those that
    /// fail, if there is room to, and gives them.
    pub(crate) async fn read_writes(
        &self,
        object: ObjectId,
        writes: &BTreeSet<(u16, Position)>,
    ) -> Result<BTreeSet<(u16, Position)>, ReadError> {
        let mut failed = BTreeSet::new();
        if broken(Rule::ConfirmUnread) {
            return Ok(failed);
        }
        // Evidence comes in pieces, and a map may have millions of entries.
        let (first, last) = (writes.first().map_or(0, |it| it.0), writes.last().map_or(u16::MAX, |it| it.0));
        let mut walk = self.walk(object).starting_at(first).with_loader(Loader::Scrubber);
        while let Some(part) = walk.next().await?.filter(|part| part.indices.start <= last) {
            let is_wanted = |entry: &Entry| entry.kind.has_page() && writes.contains(&entry.key());
            for entries in Vec::from_iter(part.entries().copied().filter(is_wanted)).chunks(BLOCKS_PER_STEP) {
                self.read_entries(object, entries, OnDamage::Mark, &mut failed).await;
            }
        }
        Ok(failed)
    }

    /// Adds to `failed` the blocks that it is the first to find damaged. Says whether it left any unmarked on purpose.
    async fn read_entries(
        &self,
        object: ObjectId,
        entries: &[Entry],
        on_damage: OnDamage,
        failed: &mut BTreeSet<(u16, Position)>,
    ) -> bool {
        let mut news = Vec::new();
        for chunk in entries.chunks(BLOCKS_PER_READ) {
            news.extend(self.read_pages(object, chunk, Via::Drive).await.1);
        }
        self.drop_outdated(object, &mut news).await;
        failed.extend(news.iter().filter(|entry| entry.kind == Kind::Suspect).map(Entry::key));
        if on_damage == OnDamage::Mark {
            self.record(object, std::mem::take(&mut news)).await;
        }
        news.iter().any(|entry| entry.kind == Kind::Suspect)
    }

    /// Of both mirrors of the leaf that has this index.
    fn count_leaf_pages(&self, object: ObjectId, index: u16) -> usize {
        let roots = self.shared.index.borrow();
        let listing = roots.root(object).and_then(|root| root.listings().find(|it| index < it.indices.end));
        listing.and_then(|listing| listing.leaf()).map_or(0, |leaf| leaf.pages.len())
    }

    /// Reads one copy's share of the log, so that a round of all copies covers it. A flaw is mended from memory, which
    /// changes no copy. Returns the pages.
    async fn scrub_log(&self, on_damage: OnDamage) -> usize {
        let (length, had_hole) = (self.shared.log.extent().length, self.shared.log.has_hole());
        // A check leaves garbage out, and needs only to know that one mirror has each page.
        let length = if on_damage == OnDamage::Report { length + length / 2 } else { length };
        let share = length.div_ceil(self.usage().objects.max(1)).min(MIB);
        let pages = self.shared.log.scrub(share, on_damage == OnDamage::Mark).await;
        if self.shared.log.is_flawed() {
            self.shared.work.notify();
        }
        for _ in (0..MENDING_LOOKS).take_while(|_| !had_hole && self.shared.log.has_hole()) {
            self.shared.rt.sleep(MENDING_LOOK_INTERVAL).await;
        }
        pages
    }
}
