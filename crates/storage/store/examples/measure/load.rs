//! Writes and reads as gateways would send them, and the report of what they cost.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kelpie_env::{Folder, Rt};
use kelpie_sim_env::Random;
use kelpie_store::{Options, Space, Store};
use kelpie_types::{
    BLOCK_SIZE, Block, BlockData, BlockMask, Change, Content, Coverage, DiskId, DiskLayout, ObjectId,
    Position, Slot, readdress,
};

use crate::meter::{Meter, Metered, cpu_seconds, peak_memory};

/// A prime: multiplying by it, modulo a smaller count, shuffles the numbers below that count.
const SHUFFLE: u128 = 2_654_435_761;
const PAYLOADS: usize = 64;

pub struct Bench {
    pub rt: Rt,
    pub store: Store,
    pub meter: Rc<Meter>,
    pub random: Random,
    /// The position of the newest snapshot.
    pub floor: Cell<Position>,
    pub position: Cell<Position>,
    payloads: Vec<Bytes>,
}

/// As on a host of the target fleet, which has one stripe of a disk: a slot in each row of 32.
pub fn object(number: u64) -> ObjectId {
    let (disk, row) =
        (DiskId(((1 + number / 800) << 8) | DiskLayout::Striped.id_bits()), (number % 800) as u32);
    let slot = Slot(32 * row + (row + row / 32).wrapping_neg() % 32);
    ObjectId { birth: Position(1), ..ObjectId::first_in(disk, slot) }
}

pub fn shuffle(number: u64, count: u64) -> u64 {
    (u128::from(number) * SHUFFLE % u128::from(count)) as u64
}

impl Bench {
    pub async fn open(rt: Rt, folder: Rc<dyn Folder>, meter: Rc<Meter>, options: Options) -> Self {
        let (folder, rt) = (Rc::new(Metered(folder, meter.clone())), Rt(Rc::new(Metered(rt, meter.clone()))));
        let store = Store::open(rt.clone(), folder, options).await.unwrap();
        let random = Random::new(1);
        let payload = |_| Bytes::from(random.bytes(BLOCK_SIZE));
        let payloads = (0..PAYLOADS).map(payload).collect();
        Self { rt, store, meter, random, floor: Cell::default(), position: Cell::default(), payloads }
    }

    pub fn next_position(&self) -> Position {
        self.position.update(Position::next);
        self.position.get()
    }

    fn block(&self, object: ObjectId, index: u16, position: Position, floor: Position) -> Block {
        let bytes = self.payloads[(position.0 as usize + usize::from(index)) % PAYLOADS].clone();
        Block { index, position, floor, content: Content::Data(BlockData::new(object, index, bytes)) }
    }

    /// A number below `count`, by Zipf's law with exponent `skew`. The popular ones are scattered.
    pub fn draw(&self, count: u64, skew: f64) -> u64 {
        // The inverse of the continuous distribution that Zipf's approximates.
        let uniform = self.random.u64() as f64 / u64::MAX as f64;
        let rank = (1.0 + uniform * ((count as f64).powf(1.0 - skew) - 1.0)).powf(1.0 / (1.0 - skew));
        shuffle(rank as u64, count)
    }

    /// One write-back of single blocks, numbered across all objects. Returns how many were distinct.
    pub async fn write_back(&self, mut blocks: Vec<u64>) -> u64 {
        blocks.sort_unstable();
        blocks.dedup();
        let change = |blocks: &[u64]| {
            let object = object(blocks[0] / 1024);
            let block =
                |number| self.block(object, (number % 1024) as u16, self.next_position(), self.floor.get());
            let blocks = blocks.iter().map(block).collect();
            Change { object, coverage: Coverage::up_to(self.position.get()), blocks }
        };
        let changes = blocks.chunk_by(|a, b| a / 1024 == b / 1024).map(change).collect();
        self.store.merge(changes, Space::Normal).await.unwrap();
        blocks.len() as u64
    }

    /// Stages a write, and returns the change that promotes it.
    pub async fn stage(&self, number: u64, indices: Range<u16>) -> Change {
        let (object, position) = (object(number), self.next_position());
        let birth = Position(Position::FIRST_STAGED.0 + position.0);
        let staged = ObjectId { birth, ..object };
        let blocks: Vec<_> = indices.map(|index| self.block(staged, index, birth, Position::ZERO)).collect();
        let reference = |block: &Block| {
            let Content::Data(data) = &block.content else { unreachable!("it was made above") };
            let content = Content::Staged {
                origin: staged.origin(),
                checksum: readdress(data.checksum, block.index, staged, object),
            };
            Block { index: block.index, position, floor: self.floor.get(), content }
        };
        let promotion = Change {
            object,
            coverage: Coverage::up_to(position),
            blocks: blocks.iter().map(reference).collect(),
        };
        let change = Change { object: staged, coverage: Coverage::up_to(birth), blocks };
        self.store.merge(vec![change], Space::Normal).await.unwrap();
        promotion
    }

    /// Returns how many blocks that was.
    pub async fn promote(&self, changes: Vec<Change>) -> u64 {
        let blocks = changes.iter().map(|change| change.blocks.len() as u64).sum();
        self.store.merge(changes, Space::Normal).await.unwrap();
        blocks
    }

    /// Writes whole objects in order, a staged MiB at a time.
    pub async fn fill(&self, objects: u64) -> u64 {
        let quarter = |at: u64| self.stage(at / 4, (at % 4) as u16 * 256..(at % 4 + 1) as u16 * 256);
        let checkpoints = stream::iter(0..4 * objects).map(quarter).buffered(8).chunks(16);
        sum(checkpoints.then(|changes| self.promote(changes))).await
    }

    pub async fn read(&self, number: u64, indices: Range<u16>) -> u64 {
        let version = self.store.info(object(number)).unwrap().coverage.version();
        self.store.read(object(number), version, &BlockMask::of_range(indices)).await.unwrap().len() as u64
    }

    /// Reads whole objects in order, a MiB at a time.
    pub async fn read_in_order(&self, objects: Range<u64>) -> u64 {
        let quarter = |at: u64| self.read(at / 4, (at % 4) as u16 * 256..(at % 4 + 1) as u16 * 256);
        sum(stream::iter(4 * objects.start..4 * objects.end).map(quarter).buffer_unordered(8)).await
    }

    async fn read_one(&self, objects: u64) -> u64 {
        let index = self.random.below(1024) as u16;
        self.read(self.random.below(objects), index..index + 1).await
    }

    /// Reports uniformly random reads of one block: their cost at depth 64, and their waits one at a time.
    pub async fn read_at_random(&self, name: &str, objects: u64, count: u64) {
        let reads = stream::iter(0..count).map(|_| self.read_one(objects)).buffer_unordered(64);
        self.report(name, sum(reads)).await;
        let mut waits = Vec::new();
        for _ in 0..count / 20 {
            self.meter.waits.set(0);
            self.read_one(objects).await;
            waits.push(self.meter.waits.get());
        }
        let mean = waits.iter().sum::<u64>() as f64 / waits.len() as f64;
        println!("{name}: {mean:.2} waits in the mean, {} at most", waits.iter().max().unwrap());
    }

    /// `work` returns how many blocks it moved. The CPU includes making up their checksums.
    pub async fn report(&self, name: &str, work: impl Future<Output = u64>) {
        self.meter.counts.take();
        self.meter.made_up.take();
        let (start, before) = (Instant::now(), cpu_seconds());
        let blocks = work.await as f64;
        let (seconds, after, counts) =
            (start.elapsed().as_secs_f64(), cpu_seconds(), self.meter.counts.take());
        let bytes = blocks * BLOCK_SIZE as f64;
        println!(
            "{name}: {:.0} MiB/s, {:.0} blocks/s. A block: {:.2} + {:.2} us user + system, {:.3} writes, {:.3} reads, \
             {:.4} syncs, {:.4} others. A byte: {:.3} written, {:.3} read. Polls over 200 us: {:.2}%, longest {:.1?}. \
             Space {:.3} of live. Peak memory {:.0} MB.",
            bytes / seconds / f64::from(1 << 20),
            blocks / seconds,
            (after.0 - before.0 - self.meter.made_up.get().as_secs_f64()) * 1e6 / blocks,
            (after.1 - before.1) * 1e6 / blocks,
            counts.writes as f64 / blocks,
            counts.reads as f64 / blocks,
            counts.syncs as f64 / blocks,
            counts.others as f64 / blocks,
            counts.bytes_written as f64 / bytes,
            counts.bytes_read as f64 / bytes,
            100.0 * counts.long_polls as f64 / counts.polls.max(1) as f64,
            counts.longest_poll,
            self.meter.taken() as f64 / self.store.usage().used_bytes as f64,
            peak_memory() / 1e6,
        );
    }
}

pub async fn sum(counts: impl futures::Stream<Item = u64>) -> u64 {
    counts.fold(0, async |sum, count| sum + count).await
}
