//! Getting the bytes of blocks whose entries are known, and noticing when they are wrong. None of it waits for
//! the writer until they are.

use std::time::Duration;

use kelpie_types::{BLOCK_SIZE, Block, BlockMask, BlockRun, BlockRuns, Content, ObjectId};
use smallvec::SmallVec;

use crate::breath::Breath;
use crate::entry::{Entry, Kind};
use crate::pages::{Fetched, Via};
use crate::shared::Amendment;
use crate::{ReadError, Store, map};

/// How long a read waits to see damage recorded. The writer may be waiting for the drive itself.
const RECORDING_WAIT: Duration = Duration::from_millis(100);
/// Roughly what it takes to check one block.
const BLOCK_NANOSECONDS: usize = 400;

impl Store {
    /// Nothing keeps these pages from being reused meanwhile: the checksums decide whether they are of use.
    pub(crate) async fn prefetch(&self, object: ObjectId, blocks: &BlockMask) -> Fetched {
        let indices: Vec<u16> = blocks.iter().collect();
        let guesses =
            self.shared.index.borrow().root(object).map(|root| root.guess(&indices)).unwrap_or_default();
        let pages: Vec<u64> = guesses.into_iter().flatten().collect();
        self.shared.data.fetch(&pages, Via::PageCache).await
    }

    /// The blocks of entries that are kept from reuse by the caller, unless there is any doubt of one.
    pub(crate) async fn sound_runs(
        &self,
        object: ObjectId,
        entries: &[Entry],
        prefetched: &Fetched,
    ) -> Option<BlockRuns> {
        if entries.iter().any(|entry| entry.kind != Kind::Data) {
            return None;
        }
        let lacking: SmallVec<[u64; 2]> =
            entries.iter().map(|entry| entry.page).filter(|&page| !prefetched.has(page)).collect();
        let fetched = self.shared.data.fetch(&lacking, Via::PageCache).await;
        let (mut runs, mut breath) = (BlockRuns::default(), Breath::default());
        for mut neighbours in entries.chunk_by(|one, next| one.page + 1 == next.page) {
            while let Some(first) = neighbours.first() {
                let look = |source: &Fetched| source.starting_at(first.page, neighbours.len());
                let bytes = look(&fetched).or_else(|| look(prefetched)).expect("one of them has each page");
                let own;
                (own, neighbours) = neighbours.split_at(bytes.len() / BLOCK_SIZE);
                if !own.iter().zip(bytes.chunks(BLOCK_SIZE)).all(|(entry, page)| entry.is_in(object, page)) {
                    return None;
                }
                runs.0.push(BlockRun { checksums: own.iter().map(|entry| entry.checksum).collect(), bytes });
                breath.spend(BLOCK_NANOSECONDS * own.len()).await;
            }
        }
        Some(runs)
    }

    /// Reads the blocks of entries that are current, or kept from reuse by the caller. Bad ones are marked.
    /// `None` means that one has been overwritten since it was looked up.
    pub(crate) async fn blocks(&self, object: ObjectId, entries: &[Entry], via: Via) -> Option<Vec<Block>> {
        // Only the drive can clear a block, and the page cache may still have the bad read that marked it.
        let via = if entries.iter().any(|entry| entry.kind == Kind::Suspect) { Via::Drive } else { via };
        let (mut blocks, mut news) = self.read_pages(object, entries, via).await;
        if !news.is_empty() && via == Via::PageCache {
            // The bad read may be an old one that the cache has kept.
            (blocks, news) = Box::pin(self.read_pages(object, entries, Via::Drive)).await;
        }
        if news.is_empty() {
            return Some(blocks);
        }
        // Boxed, so that the usual read's future doesn't carry it.
        let are_current = Box::pin(async {
            let are_current = self.drop_outdated(object, &mut news).await;
            self.shared.rt.timeout(RECORDING_WAIT, self.record(object, news)).await.ok();
            are_current
        });
        are_current.await.then_some(blocks)
    }

    /// Also gives the entries that turned out to be of another kind: suspect, or sound after all.
    pub(crate) async fn read_pages(
        &self,
        object: ObjectId,
        entries: &[Entry],
        via: Via,
    ) -> (Vec<Block>, Vec<Entry>) {
        let (reading, mut breath) = (self.shared.gauge.reading(), Breath::default());
        let pages: Vec<u64> =
            entries.iter().filter(|entry| entry.kind.has_page()).map(|entry| entry.page).collect();
        let mut contents = self.shared.data.read(&pages, via).await.into_iter();
        drop(reading);

        let (mut blocks, mut news) = (Vec::with_capacity(entries.len()), Vec::new());
        for &entry @ Entry { index, position, floor, .. } in entries {
            let mut data = None;
            if entry.kind.has_page() {
                data = entry.verified(object, &contents.next().expect("one for each page"));
                breath.spend(BLOCK_NANOSECONDS).await;
            }
            let kind = if data.is_some() { Kind::Data } else { Kind::Suspect };
            if entry.kind.has_page() && kind != entry.kind {
                news.push(Entry { kind, ..entry });
            }
            let otherwise = if entry.kind == Kind::Discarded { Content::Discarded } else { Content::Damaged };
            blocks.push(Block { index, position, floor, content: data.map_or(otherwise, Content::Data) });
        }
        (blocks, news)
    }

    /// Drops the news of blocks that are no longer in the pages that were read, and says whether there was none.
    pub(crate) async fn drop_outdated(&self, object: ObjectId, news: &mut Vec<Entry>) -> bool {
        let (shared, count) = (&self.shared, news.len());
        if count == 0 {
            return true;
        }
        let may_lag = || shared.is_overwriting.get() && shared.claimed.borrow().contains(&object);
        shared.overwritten.until(|| (!may_lag()).then_some(())).await;
        let copy = self.copy(object, &map::any_of(news, |entry| entry.index)).await;
        match copy {
            Ok((_, map)) => news.retain(|read| {
                map.find(read.key()).is_some_and(|now| now.kind.has_page() && now.page == read.page)
            }),
            // The writer will look at the map itself.
            Err(ReadError::Damaged) => {}
            Err(_) => news.clear(),
        }
        news.len() == count
    }

    pub(crate) async fn record(&self, object: ObjectId, news: Vec<Entry>) {
        match news.iter().filter(|entry| entry.kind == Kind::Suspect).count() {
            0 if news.is_empty() => return,
            0 => tracing::info!(%object, blocks = news.len(), "damaged blocks read well again"),
            blocks => tracing::warn!(%object, blocks, "blocks failed their checksums"),
        }
        assert!(news.is_sorted_by_key(Entry::key), "blocks are read in order");
        // The only error is that the copy has gone, damage and all.
        self.shared.amend(self.shared.watches.watch(object), Amendment::Judge(news)).await.ok();
    }
}
