//! Reading blocks, for guests, for peers and for the scrubber. None of it waits for the writer,
//! except to record damage.

use std::time::Duration;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{
    BLOCK_SIZE, BLOCKS_PER_OBJECT, Block, BlockData, BlockMask, Content, Coverage, ObjectId, Pin, Position,
};

use crate::breath::Breath;
use crate::cache::BlockMap;
use crate::load::Mirrors;
use crate::map::{ENTRY_BYTES, Entry, Kind};
use crate::pages::MIB;
use crate::shared::Amendment;
use crate::{CopyInfo, Export, ReadError, Store, rules};

/// What a block weighs in an export besides its bytes.
const BLOCK_OVERHEAD: usize = 32;
/// Roughly what it takes to compare one entry of a map with one pin.
const ENTRY_NANOSECONDS: usize = 50;
/// How long a read waits to see damage recorded. The writer may be waiting for the drive itself.
const RECORDING_WAIT: Duration = Duration::from_millis(100);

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
        let _turn = match blocks.len() {
            ..=SHORT_READ_MAX => None,
            count => Some(self.shared.long_reads.acquire_many(count as u32).await),
        };
        self.shared.last_read.set(self.shared.rt.now());
        let (info, map) = self.copy(object).await?;
        let since =
            if broken(Rule::IgnoreVersion) { Position::ZERO } else { info.coverage.unbroken_since(version) };
        let entries = blocks.iter().map(|index| rules::served(&map, index, since, version));
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        drop(map);
        let data = |block: Block| match block.content {
            Content::Data(data) => Ok(data),
            _ => Err(ReadError::Damaged),
        };
        self.blocks(object, &entries).await.into_iter().map(data).collect()
    }

    /// Whether some pinned block has been replaced or discarded here.
    pub async fn has_outrun(&self, object: ObjectId, pins: &[Pin]) -> bool {
        let Ok((info, map)) = self.copy(object).await else { return false };
        let mut breath = Breath::default();
        for pin in pins {
            let since = info.coverage.unbroken_since(pin.version);
            let mut known = pin.blocks.iter().filter(|&index| rules::knows(&map, index, since, pin.version));
            if known.any(|index| rules::visible(&map, index, pin.version).is_err()) {
                return true;
            }
            breath.spend(ENTRY_NANOSECONDS * map.len().max(BLOCKS_PER_OBJECT)).await;
        }
        false
    }

    /// For each pin, the blocks that this copy can't vouch for, because of writes that it has missed.
    pub async fn missed(&self, object: ObjectId, pins: &[Pin]) -> Result<Vec<BlockMask>, ReadError> {
        let (info, map) = self.copy(object).await?;
        let (mut all, mut breath) = (Vec::with_capacity(pins.len()), Breath::default());
        for pin in pins {
            let (since, mut missed) = (info.coverage.unbroken_since(pin.version), BlockMask::default());
            let unknown = pin.blocks.iter().filter(|&index| !rules::knows(&map, index, since, pin.version));
            unknown.for_each(|index| missed.insert(index..index + 1));
            all.push(missed);
            breath.spend(ENTRY_NANOSECONDS * map.len().max(BLOCKS_PER_OBJECT)).await;
        }
        Ok(all)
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
        let (info, map) = self.copy(object).await?;
        let (mut entries, mut bytes, mut next) = (Vec::new(), 0, None);
        let rest = &map[map.partition_point(|entry| entry.key() < from)..];
        for entry in
            rest.iter().filter(|entry| !except.includes(&Coverage::span(entry.floor, entry.position)))
        {
            // The asker has this write, but perhaps not with so low a floor. Damaged loses to what it has.
            let known = except.contains(entry.position);
            let entry = &if known { entry.emptied(Kind::Damaged) } else { *entry };
            bytes += BLOCK_OVERHEAD + if entry.kind.has_page() { BLOCK_SIZE } else { 0 };
            if bytes > bytes_max && !entries.is_empty() {
                next = Some(entry.key());
                break;
            }
            entries.push(*entry);
        }
        drop(map);
        Ok(Export { coverage: info.coverage, blocks: self.blocks(object, &entries).await, next })
    }

    /// The index and position of each block that is known to be damaged.
    pub async fn damaged_blocks(&self, object: ObjectId) -> Vec<(u16, Position)> {
        let Ok((_, map)) = self.copy(object).await else { return Vec::new() };
        map.iter().filter(|entry| entry.kind.needs_repair()).map(Entry::key).collect()
    }

    /// For each wanted block, that block or the one that replaces it, if there is one. None comes twice.
    pub async fn export_blocks(
        &self,
        object: ObjectId,
        wanted: &[(u16, Position)],
    ) -> Result<Vec<Block>, ReadError> {
        let (_, map) = self.copy(object).await?;
        let found = wanted.iter().filter_map(|&(index, position)| rules::standing_for(&map, index, position));
        let mut entries: Vec<Entry> = found.collect();
        drop(map);
        entries.sort_by_key(Entry::key);
        entries.dedup();
        Ok(self.blocks(object, &entries).await)
    }

    /// Reads a copy's map and all its blocks from the drive, and returns how many bytes that was.
    /// Damage to blocks is no error: it shows in [`info`](Self::info) afterwards.
    pub async fn verify(&self, object: ObjectId) -> Result<u64, ReadError> {
        self.info(object).ok_or(ReadError::Unknown)?;
        let stored = self.shared.map_from_drive(object, Mirrors::Both).await?.ok_or(ReadError::Unknown)?;
        let mut bytes = 2 * (stored.len() * ENTRY_BYTES).next_multiple_of(BLOCK_SIZE).max(BLOCK_SIZE);
        // Every chunk's pages are safe from reuse, however long the whole takes.
        let _reading = self.shared.gauge.reading();
        let watch = self.shared.watches.watch(object);
        for chunk in stored.chunks(MIB as usize) {
            if watch.is_interrupted() {
                return Err(ReadError::Unknown);
            }
            let (_, news) = self.read_pages(object, chunk).await;
            self.record(object, news).await;
            bytes += BLOCK_SIZE * chunk.iter().filter(|entry| entry.kind.has_page()).count();
        }
        Ok(bytes as u64)
    }

    /// Reads again what has failed in a copy. Whatever reads well now is no longer damaged.
    pub async fn retry(&self, object: ObjectId) {
        if self.shared.unreadable.borrow().contains_key(&object) {
            self.shared.map_from_drive(object, Mirrors::AsNeeded).await.ok();
        }
        let Ok((_, map)) = self.copy(object).await else { return };
        let suspects: Vec<Entry> = map.iter().filter(|entry| entry.kind == Kind::Suspect).copied().collect();
        drop(map);
        let _reading = self.shared.gauge.reading();
        for chunk in suspects.chunks(MIB as usize) {
            self.blocks(object, chunk).await;
        }
    }

    /// A copy's description and map, both as they are at the moment of returning.
    pub(crate) async fn copy(&self, object: ObjectId) -> Result<(CopyInfo, BlockMap), ReadError> {
        let map = self.shared.map(object).await?;
        self.info(object).zip(map).ok_or(ReadError::Unknown)
    }

    /// Reads the blocks of entries that are current, or kept from reuse by the caller. Bad ones are marked.
    async fn blocks(&self, object: ObjectId, entries: &[Entry]) -> Vec<Block> {
        let (blocks, news) = self.read_pages(object, entries).await;
        if !news.is_empty() {
            // Boxed, so that the usual read's future doesn't carry it.
            Box::pin(self.shared.rt.timeout(RECORDING_WAIT, self.record(object, news))).await.ok();
        }
        blocks
    }

    /// Also gives the entries that turned out to be of another kind: suspect, or sound after all.
    async fn read_pages(&self, object: ObjectId, entries: &[Entry]) -> (Vec<Block>, Vec<Entry>) {
        let reading = self.shared.gauge.reading();
        let pages: Vec<u64> = entries.iter().filter(|e| e.kind.has_page()).map(|e| e.page).collect();
        let mut contents = self.shared.data.read(&pages).await.into_iter();
        drop(reading);
        let (mut blocks, mut news, mut breath) =
            (Vec::with_capacity(entries.len()), Vec::new(), Breath::default());
        for &entry @ Entry { index, position, floor, .. } in entries {
            let content = match entry.kind {
                Kind::Data | Kind::Suspect => {
                    let data = entry.verified(object, &contents.next().expect("one for each page"));
                    breath.spend(400).await;
                    let kind = if data.is_some() { Kind::Data } else { Kind::Suspect };
                    if kind != entry.kind {
                        news.push(Entry { kind, ..entry });
                    }
                    data.map_or(Content::Damaged, Content::Data)
                }
                Kind::Damaged => Content::Damaged,
                Kind::Discarded | Kind::Dropped => Content::Discarded,
            };
            blocks.push(Block { index, position, floor, content });
        }
        (blocks, news)
    }

    async fn record(&self, object: ObjectId, news: Vec<Entry>) {
        match news.iter().filter(|entry| entry.kind == Kind::Suspect).count() {
            0 if news.is_empty() => return,
            0 => tracing::info!(%object, blocks = news.len(), "damaged blocks read well again"),
            blocks => tracing::warn!(%object, blocks, "blocks failed their checksums"),
        }
        // The only error is that the copy has gone, damage and all.
        self.shared.amend(self.shared.watches.watch(object), Amendment::Judge(news)).await.ok();
    }
}
