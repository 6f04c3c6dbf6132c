//! The figures in `journal/store-layout.md`. Build with `--release`; delete the folder afterwards.
//!
//! ```text
//! measure fill FOLDER OBJECTS     one-block objects in random order, ending without any shutdown
//! measure open FOLDER             just opens it
//! measure extend FOLDER           extends the coverage of each copy that `fill` made
//! measure overwrite FOLDER OBJECTS SKEW BATCH BLOCKS
//!                                 full objects, written and read in sequence, then Zipf overwrites
//! ```

mod meter;

use std::cell::Cell;
use std::os::unix::fs::MetadataExt;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kelpie_env::{Folder, Rt};
use kelpie_fake::Random;
use kelpie_os::DataFolder;
use kelpie_store::{Space, Store};
use kelpie_types::{
    BLOCK_SIZE, Block, BlockData, BlockMask, Change, Content, Coverage, DiskId, ObjectId, Position, Slot,
};
use meter::{Counts, Metered, cpu_seconds, peak_memory};

/// A prime: multiplying by it, modulo a smaller count, shuffles the numbers below that count.
const SHUFFLE: u64 = 2_654_435_761;

struct Bench {
    rt: Rt,
    path: String,
    store: Store,
    counts: Rc<Cell<Counts>>,
    bytes: Bytes,
    position: Cell<u64>,
    random: Random,
}

/// As on a host of the target fleet, where a disk has 125 objects.
fn object(number: u64) -> ObjectId {
    let slot = Slot((number % 125) as u32 * 200);
    ObjectId { disk: DiskId(256 + number / 125), slot, birth: Position(1) }
}

impl Bench {
    /// One change for each object among `blocks`, which are (object, index).
    fn changes(&self, mut blocks: Vec<(u64, u16)>) -> Vec<Change> {
        blocks.sort_unstable();
        blocks.dedup();
        let position = Position(self.position.replace(self.position.get() + 1));
        let change = |blocks: &[(u64, u16)]| {
            let object = object(blocks[0].0);
            let block = |&(_, index): &(u64, u16)| {
                let content = Content::Data(BlockData::new(object, index, self.bytes.clone()));
                Block { index, position, floor: Position::ZERO, content }
            };
            Change { object, coverage: Coverage::up_to(position), blocks: blocks.iter().map(block).collect() }
        };
        blocks.chunk_by(|a, b| a.0 == b.0).map(change).collect()
    }

    /// Merges four batches at a time, and returns the number of blocks.
    async fn merge(&self, batches: impl Iterator<Item = Vec<(u64, u16)>>) -> u64 {
        let merges = stream::iter(batches).map(async |blocks| {
            let changes = self.changes(blocks);
            let count = changes.iter().map(|change| change.blocks.len() as u64).sum::<u64>();
            self.store.merge(changes, Space::Normal).await.unwrap();
            count
        });
        merges.buffer_unordered(4).fold(0, async |sum, count| sum + count).await
    }

    /// The CPU includes making up the blocks and their checksums.
    async fn report(&self, name: &str, work: impl Future<Output = u64>) {
        self.counts.take();
        let (start, before) = (Instant::now(), cpu_seconds());
        let blocks = work.await as f64;
        let (seconds, after, counts) = (start.elapsed().as_secs_f64(), cpu_seconds(), self.counts.take());
        println!(
            "{name}: {blocks} in {seconds:.1} s, {:.0} MB/s. Each: {:.2} + {:.2} us user + system, {:.4} writes, \
             {:.4} reads, {:.4} fsyncs, {:.4} others, {:.0} bytes. Longest poll {:.1?}, {} over 1 ms. {}",
            blocks * BLOCK_SIZE as f64 / seconds / 1e6,
            (after.0 - before.0) * 1e6 / blocks,
            (after.1 - before.1) * 1e6 / blocks,
            counts.writes as f64 / blocks,
            counts.reads as f64 / blocks,
            counts.syncs as f64 / blocks,
            counts.others as f64 / blocks,
            counts.bytes_written as f64 / blocks,
            counts.longest_poll,
            counts.polls_over_1ms,
            self.footprint(),
        );
    }

    fn footprint(&self) -> String {
        let files = std::fs::read_dir(&self.path).unwrap();
        let taken: u64 = files.map(|file| file.unwrap().metadata().unwrap().blocks() * 512).sum();
        let (usage, peak) = (self.store.usage(), peak_memory());
        let (used, each) = (usage.used_bytes >> 20, peak / usage.objects as f64);
        format!(
            "{used} MiB used, {} taken. Peak memory {:.0} MB, {each:.0} an object.",
            taken >> 20,
            peak / 1e6
        )
    }

    async fn fill(&self, objects: u64) {
        let batch =
            |first: u64| (first..objects.min(first + 500)).map(|n| (n * SHUFFLE % objects, 0)).collect();
        self.report("fill", self.merge((0..objects).step_by(500).map(batch))).await;
    }

    /// Logs enough to force passes through the whole index.
    async fn touch_all(&self) -> u64 {
        let objects = self.store.usage().objects;
        let version = self.store.info(object(0)).unwrap().coverage.version();
        let coverage = Coverage::up_to(Position(version.0 + (1 << 20)));
        for first in (0..objects).step_by(2000) {
            let change = |n| Change {
                object: object(n * SHUFFLE % objects),
                coverage: coverage.clone(),
                blocks: vec![],
            };
            let changes = (first..objects.min(first + 2000)).map(change).collect();
            self.store.merge(changes, Space::Normal).await.unwrap();
        }
        objects
    }

    async fn overwrite(&self, objects: u64, skew: f64, batch: u64, blocks: u64) {
        let whole = |number| (0..1024).map(|index| (number, index)).collect();
        self.report("sequential writes", self.merge((0..objects).map(whole))).await;
        self.report("1 MiB reads", self.read_all(objects)).await;
        let total = objects * 1024;
        let draw = || {
            // The inverse of the continuous distribution that Zipf's approximates.
            let uniform = self.random.u64() as f64 / u64::MAX as f64;
            let rank = (1.0 + uniform * ((total as f64).powf(1.0 - skew) - 1.0)).powf(1.0 / (1.0 - skew));
            let block = rank as u64 * SHUFFLE % total;
            (block / 1024, (block % 1024) as u16)
        };
        for _ in 0..4 {
            let batches = (0..blocks / batch / 4).map(|_| (0..batch).map(|_| draw()).collect());
            self.report("overwrites", self.merge(batches)).await;
        }
        self.report("1 MiB reads", self.read_all(objects)).await;
        for _ in 0..3 {
            self.rt.sleep(Duration::from_secs(5)).await;
            println!("5 s later: {}", self.footprint());
        }
    }

    async fn read_all(&self, objects: u64) -> u64 {
        let reads = stream::iter(0..4 * objects).map(async |quarter| {
            let (object, first) = (object(quarter / 4), (quarter % 4) as u16 * 256);
            let version = self.store.info(object).unwrap().coverage.version();
            self.store.read(object, version, &BlockMask::of_range(first..first + 256)).await.unwrap().len()
        });
        reads.buffer_unordered(8).fold(0, async |sum, count| sum + count as u64).await
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [command, path, numbers @ ..] = &arguments[..] else { panic!("see the top of this file for usage") };
    let numbers: Vec<f64> = numbers.iter().map(|number| number.parse().unwrap()).collect();
    kelpie_os::run(async |rt| {
        let counts = Rc::new(Cell::default());
        let folder: Rc<dyn Folder> = DataFolder::open(rt.clone(), path).unwrap();
        let (folder, rt) =
            (Rc::new(Metered(folder, counts.clone())), Rt(Rc::new(Metered(rt, counts.clone()))));
        let start = Instant::now();
        let store = Store::open(rt.clone(), folder).await.unwrap();
        let (bytes, random) = (vec![7; BLOCK_SIZE].into(), Random::new(1));
        let bench = Bench { rt, path: path.clone(), store, counts, bytes, position: 1.into(), random };
        println!(
            "opened {} objects in {:.2?}. {}",
            bench.store.usage().objects,
            start.elapsed(),
            bench.footprint()
        );
        match (command.as_str(), &numbers[..]) {
            ("fill", &[objects]) => bench.fill(objects as u64).await,
            ("open", []) => {}
            ("extend", []) => bench.report("coverage only", bench.touch_all()).await,
            ("overwrite", &[objects, skew, batch, blocks]) => {
                bench.overwrite(objects as u64, skew, batch as u64, blocks as u64).await
            }
            _ => panic!("see the top of this file for usage"),
        }
        std::process::exit(0)
    })
}
