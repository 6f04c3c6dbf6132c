//! Reading blocks, for guests and for peers. `fetch.rs` gets their bytes.

use futures::future::join;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{
    BLOCK_SIZE, BLOCKS_PER_OBJECT, Block, BlockData, BlockMask, BlockRuns, Content, Coverage, ObjectId, Pin,
    Position,
};
use smallvec::SmallVec;

use crate::breath::Breath;
use crate::entry::{Entry, Kind};
use crate::load::Loader;
use crate::map::{self, Map, Wanted};
use crate::pages::{Fetched, MIB, Via};
use crate::walk::Part;
use crate::{CopyInfo, Export, ReadError, Store, rules};

/// What a block weighs in an export besides its bytes.
const BLOCK_OVERHEAD: usize = 32;
/// Roughly what it takes to compare one entry of a map with one pin.
const ENTRY_NANOSECONDS: usize = 50;

/// Reads of more blocks than this take turns, so that shorter ones and appends don't wait behind them all.
const SHORT_READ_MAX: usize = 16;
/// How many of their blocks may be in the drive. It is enough for the longest, a whole object.
pub const READING_MAX: usize = BLOCKS_PER_OBJECT;

impl Store {
    /// The blocks as of `version`, one for each index, in order.
    pub async fn read(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<Vec<BlockData>, ReadError> {
        self.read_runs(object, version, blocks).await.map(BlockRuns::into_blocks)
    }

    /// The same, with neighbours on the drive in one buffer.
    pub async fn read_runs(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<BlockRuns, ReadError> {
        let _turn = match blocks.len() {
            ..=SHORT_READ_MAX => None,
            count => Some(self.shared.long_reads.acquire_many(count as u32).await),
        };
        self.shared.last_read.set(self.shared.rt.now());
        self.shared.data.precedence.note_guest();
        let (first, last) =
            (blocks.iter().next().unwrap_or(0), blocks.runs().last().map_or(0, |run| run.end));
        let wanted = map::overlapping(first..last);
        let look_up = |info: &CopyInfo, map: &Map| {
            let since = if broken(Rule::IgnoreVersion) {
                Position::ZERO
            } else {
                info.coverage.unbroken_since(version)
            };
            let entries = blocks.iter().map(|index| rules::served(map.versions(index), since, version));
            entries
                .collect::<Result<SmallVec<[_; 1]>, _>>()
                .map(|entries| (entries, self.shared.gauge.reading()))
        };
        loop {
            let (found, prefetched) = match self.shared.cached_map(object, &wanted) {
                Some(map) => {
                    (look_up(&self.info(object).ok_or(ReadError::Unknown)?, &map), Fetched::default())
                }
                None => {
                    // The leaf and the likely pages are read together, so that there is usually one wait.
                    let found = async {
                        if first + 1 == last
                            && let Some(map) = self.shared.entries_uncached(object, first).await
                        {
                            return look_up(&self.info(object).ok_or(ReadError::Unknown)?, &map);
                        }
                        self.copy(object, &wanted).await.and_then(|(info, map)| look_up(&info, &map))
                    };
                    Box::pin(join(found, self.prefetch(object, blocks))).await
                }
            };
            let (entries, _reading) = found?;
            if let Some(runs) = self.sound_runs(object, &entries, &prefetched).await {
                return Ok(runs);
            }
            // The bad read may be an old one that the page cache has kept.
            let Some(blocks) = Box::pin(self.blocks(object, &entries, Via::Drive)).await else { continue };
            let data = |block: Block| match block.content {
                Content::Data(data) => Ok(data),
                _ => Err(ReadError::Damaged),
            };
            return blocks.into_iter().map(data).collect();
        }
    }

    /// Whether some pinned block has been replaced or discarded here.
    pub async fn has_outrun(&self, object: ObjectId, pins: &[Pin]) -> bool {
        let (mut walk, mut breath) = (self.walk(object), Breath::default());
        while let Ok(Some(part)) = walk.next().await {
            for pin in pins {
                let since = part.info.coverage.unbroken_since(pin.version);
                let is_outrun = |(_, versions)| {
                    rules::knows(versions, since, pin.version)
                        && rules::visible(versions, pin.version).is_err()
                };
                if part.versions_of(&pin.blocks).any(is_outrun) {
                    return true;
                }
                breath.spend(cost_of_a_pin(&part)).await;
            }
        }
        false
    }

    /// For each pin, the blocks that this copy can't serve, because they are damaged or it has missed writes. Those
    /// that it has replaced or freed are among them if it `counts_gone`.
    pub async fn missed(
        &self,
        object: ObjectId,
        pins: &[Pin],
        counts_gone: bool,
    ) -> Result<Vec<BlockMask>, ReadError> {
        let mut all = vec![BlockMask::default(); pins.len()];
        let (mut walk, mut breath) = (self.walk(object), Breath::default());
        while let Some(part) = walk.next().await? {
            for (pin, missed) in pins.iter().zip(&mut all) {
                let since = part.info.coverage.unbroken_since(pin.version);
                let is_missed = |&(_, versions): &(u16, &[Entry])| {
                    !rules::knows(versions, since, pin.version)
                        || rules::visible(versions, pin.version)
                            .map_or(counts_gone, |it| it.kind.needs_repair())
                };
                for (index, _) in part.versions_of(&pin.blocks).filter(is_missed) {
                    missed.insert(index..index + 1);
                }
                breath.spend(cost_of_a_pin(&part)).await;
            }
        }
        Ok(all)
    }

    /// The earliest position after which this copy has missed nothing up to `version`, and those of `blocks` that
    /// weren't written in between. Both are of one instant, or the second would prove nothing.
    /// A damaged block keeps its entry, so it counts as written.
    pub async fn unwritten(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<(Position, BlockMask), ReadError> {
        let (mut walk, mut first, mut unwritten) = (self.walk(object), None, BlockMask::default());
        while let Some(part) = walk.next().await? {
            let since = part.info.coverage.unbroken_since(version);
            if *first.get_or_insert(since) != since {
                return Err(ReadError::Behind);
            }
            let unknown =
                part.versions_of(blocks).filter(|(_, versions)| !rules::knows(versions, since, version));
            unknown.for_each(|(index, _)| unwritten.insert(index..index + 1));
        }
        Ok((first.expect("every map has a part"), unwritten))
    }

    /// Those of `blocks` that a read at `version` would take from a write at or before `since`. They are the same at both.
    pub async fn unchanged(
        &self,
        object: ObjectId,
        since: Position,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<BlockMask, ReadError> {
        let (mut walk, mut unchanged) = (self.walk(object), BlockMask::default());
        while let Some(part) = walk.next().await? {
            let unbroken_since = part.info.coverage.unbroken_since(version);
            for (index, versions) in part.versions_of(blocks) {
                if rules::served(versions, unbroken_since, version)?.position <= since {
                    unchanged.insert(index..index + 1);
                }
            }
        }
        Ok(unchanged)
    }

    /// The blocks from `from` on, in order of index and position, but for those that `except` accounts for.
    /// It gives at least one, and otherwise stays within `bytes_max`.
    pub async fn export(
        &self,
        object: ObjectId,
        except: &Coverage,
        from: (u16, Position),
        bytes_max: usize,
    ) -> Result<Export, ReadError> {
        loop {
            let _reading = self.shared.gauge.reading();
            let (export, entries) = self.choose_export(object, except, from, bytes_max).await?;
            if let Some(blocks) = self.blocks(object, &entries, Via::PageCache).await {
                return Ok(Export { blocks, ..export });
            }
        }
    }

    /// One step of an export without its blocks, and the entries for those.
    async fn choose_export(
        &self,
        object: ObjectId,
        except: &Coverage,
        from: (u16, Position),
        bytes_max: usize,
    ) -> Result<(Export, Vec<Entry>), ReadError> {
        let mut walk = self.walk(object).starting_at(from.0);
        let (mut coverage, mut entries, mut bytes, mut next) = (None, Vec::<Entry>::new(), 0, None);
        'parts: while let Some(part) = walk.next().await? {
            coverage.get_or_insert_with(|| part.info.coverage.clone());
            let rest = part.entries().skip_while(|entry| entry.key() < from);
            for entry in rest.filter(|entry| !except.includes(&Coverage::span(entry.floor, entry.position))) {
                // The asker has this write, but perhaps not with so low a floor. Damaged loses to what it has.
                let entry =
                    if except.contains(entry.position) { entry.emptied(Kind::Damaged) } else { *entry };
                bytes += BLOCK_OVERHEAD + if entry.kind.has_page() { BLOCK_SIZE } else { 0 };
                if let Some(last) = entries.last().filter(|_| bytes > bytes_max) {
                    // Not at this entry: if evidence comes, it may leave a part of its stretch to a new one below it meanwhile.
                    next = Some((last.index, Position(last.position.0.saturating_add(1))));
                    break 'parts;
                }
                entries.push(entry);
            }
        }
        Ok((Export { coverage: coverage.expect("every map has a part"), blocks: Vec::new(), next }, entries))
    }

    /// The index and position of each block that is known to be damaged.
    pub async fn damaged_blocks(&self, object: ObjectId) -> Vec<(u16, Position)> {
        let damaged = self.select(object, |entry| entry.kind.needs_repair()).await;
        damaged.iter().flat_map(|(_, entries)| entries).map(Entry::key).collect()
    }

    /// For each wanted block, that block or the one that replaces it, if there is one. None comes twice.
    pub async fn export_blocks(
        &self,
        object: ObjectId,
        wanted: &[(u16, Position)],
    ) -> Result<Vec<Block>, ReadError> {
        loop {
            let _reading = self.shared.gauge.reading();
            let (mut walk, mut entries) = (self.walk(object), Vec::new());
            while let Some(part) = walk.next().await? {
                for &(index, position) in wanted.iter().filter(|(index, _)| part.indices.contains(index)) {
                    entries.extend(rules::standing_for(part.map.versions(index), position));
                }
            }
            entries.sort_by_key(Entry::key);
            entries.dedup();
            if let Some(blocks) = self.blocks(object, &entries, Via::PageCache).await {
                return Ok(blocks);
            }
        }
    }

    /// Reads again what has failed in a copy. Whatever reads well now is no longer damaged.
    pub async fn retry(&self, object: ObjectId) {
        if self.shared.unreadable.borrow().contains_key(&object) {
            self.read_map_from_drive(object).await.ok();
        }
        let _reading = self.shared.gauge.reading();
        let Ok((_, suspects)) = self.select(object, |entry| entry.kind == Kind::Suspect).await else {
            return;
        };
        for chunk in suspects.chunks(MIB as usize) {
            self.blocks(object, chunk, Via::PageCache).await;
        }
    }

    /// Reads all of a map from both mirrors. If that works, it no longer counts as unreadable.
    async fn read_map_from_drive(&self, object: ObjectId) -> Result<(), ReadError> {
        let mut walk = self.walk(object).with_loader(Loader::Scrubber);
        while walk.next().await?.is_some() {}
        self.shared.unreadable.borrow_mut().remove(&object);
        Ok(())
    }

    /// A copy's description and the wanted leaves of its map, as they are at the moment of returning.
    pub(crate) async fn copy(
        &self,
        object: ObjectId,
        wanted: &impl Wanted,
    ) -> Result<(CopyInfo, Map), ReadError> {
        let map = self.shared.map(object, wanted, Loader::Reader).await?;
        self.info(object).zip(map).ok_or(ReadError::Unknown)
    }
}

fn cost_of_a_pin(part: &Part) -> usize {
    ENTRY_NANOSECONDS * part.map.len().max(part.indices.len())
}
