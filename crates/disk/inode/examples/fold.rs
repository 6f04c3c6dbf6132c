//! The fold's CPU time for each block, less its checksums, and how long it runs without yielding.
//!
//!     cargo run --release -p kelpie-inode --example fold

use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kelpie_inode::*;
use kelpie_types::{BLOCK_SIZE, BlockData, DiskId, Map, ObjectId, Position};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS_PER_CHECKPOINT: u64 = 12_288;
const CHECKPOINTS: usize = 45;
const CHECKPOINTS_PER_STORE: usize = 3;

#[derive(Default)]
struct Stored(Map<ObjectId, Rc<Directory>>, Map<ObjectId, Page>);

impl Pages for Stored {
    async fn read_directory(&self, id: ObjectId, _: u16) -> Result<Rc<Directory>, Unreadable> {
        Ok(self.0[&id].clone())
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        Ok(self.1[&page.id].clone())
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        Err(Unreadable(list))
    }
}

struct Disk {
    meta: Meta,
    position: Position,
    stored: Stored,
}

impl Disk {
    /// Returns how many blocks are to be written back, and how long each poll took.
    fn fold(
        &mut self,
        starts: impl Iterator<Item = u64>,
        body: &Bytes,
        stores: bool,
    ) -> (usize, Vec<Duration>) {
        let writes = starts.map(|block| (Op::Write { serial: 0, block }, body.clone()));
        let step = |(op, body)| {
            self.position = self.position.next();
            Step { position: self.position, op, body }
        };
        let store = stores.then(|| (Op::act(0, Action::StoreInode), Bytes::new()));
        let steps: Vec<_> = writes.chain(store).map(step).collect();
        let (mut future, mut polls) = (Box::pin(fold(&self.meta, &steps, &self.stored)), Vec::new());
        let folded = loop {
            let began = Instant::now();
            let poll = future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            polls.push(began.elapsed());
            if let Poll::Ready(folded) = poll {
                break folded.unwrap();
            }
        };
        drop(future);
        self.meta = folded.meta;
        self.stored.0.extend(folded.directories);
        self.stored.1.extend(folded.pages);
        (folded.data.iter().map(|change| change.blocks.len()).sum(), polls)
    }
}

fn checksum_time() -> Duration {
    let (began, block) = (Instant::now(), Bytes::from(vec![1; BLOCK_SIZE]));
    (0..1000).for_each(|index| {
        _ = std::hint::black_box(BlockData::new(ObjectId::default(), index, block.clone()))
    });
    began.elapsed() / 1000
}

fn main() {
    let checksum = (0..20).map(|_| checksum_time()).min().unwrap();
    println!("a checksum takes {checksum:?}");
    for (gib, is_full, per_write) in
        [(1, true, 1), (1, false, 1), (100, true, 1), (100, false, 1), (100, true, 256)]
    {
        let meta = Meta::new(DiskId(256), gib << 30);
        let mut disk = Disk { meta, position: Position::ZERO, stored: Stored::default() };
        let (blocks, slot) = (gib << 18, Bytes::from(vec![1; 1024 * BLOCK_SIZE]));
        for gib in (0..gib).filter(|_| is_full) {
            disk.fold((gib << 18..(gib + 1) << 18).step_by(1024), &slot, true);
        }
        let (body, mut state) = (slot.slice(..per_write as usize * BLOCK_SIZE), 1u64);
        let mut random = || {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 24) % (blocks / per_write) * per_write
        };
        let (mut costs, mut all_polls) = (Vec::new(), Vec::new());
        for _ in 0..CHECKPOINTS / CHECKPOINTS_PER_STORE {
            let mut cost = Duration::ZERO;
            for nth in 1..=CHECKPOINTS_PER_STORE {
                let starts = (0..BLOCKS_PER_CHECKPOINT / per_write).map(|_| random());
                let (written, polls) = disk.fold(starts, &body, nth == CHECKPOINTS_PER_STORE);
                cost += polls.iter().sum::<Duration>().saturating_sub(checksum * written as u32);
                all_polls.extend(polls);
            }
            costs.push(cost / (BLOCKS_PER_CHECKPOINT as u32 * CHECKPOINTS_PER_STORE as u32));
        }
        costs.sort();
        all_polls.sort();
        let (cost, longest) =
            (costs[costs.len() / 2], [990, 999].map(|rank| all_polls[all_polls.len() * rank / 1000]));
        let kind = if is_full { "full" } else { "partly written" };
        println!(
            "{gib} GiB, {kind}, {} KiB writes: {cost:?} a block; polls' p99 and p99.9 {longest:?}",
            per_write * 4
        );
    }
}
