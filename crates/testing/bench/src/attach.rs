//! Connects to a plan's disks, shares them out among threads, and fills them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use crate::block::BLOCK_SIZE;
use crate::disk::{Demand, Disk};
use crate::ledger::Ledger;
use crate::link::Link;
use crate::mix::{REQUEST_BLOCKS_MAX, Requests};
use crate::scatter::Scatter;
use crate::tally::{Tally, Window};
use crate::worker::{Schedule, Worker};
use crate::{Error, Fault, Mix, Overrides, Plan};

/// Enough for all of a host's VMs to start together.
const ATTACHES_AT_ONCE: usize = 128;
/// For each thread.
const FILLS_AT_ONCE: usize = 4;
const FILL_DEPTH: usize = 4;
/// Its writes are of one block.
const SCATTERED_FILL_DEPTH: usize = 32;

pub struct Attached {
    pub index: usize,
    pub link: Link,
    /// How much of the disk is used: a whole number of 4 KiB blocks.
    pub bytes: u64,
}

impl Attached {
    pub fn blocks(&self) -> u64 {
        self.bytes / BLOCK_SIZE as u64
    }
}

pub fn in_parallel<T: Send, R: Send>(items: &mut [T], work: impl Fn(&mut T) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.iter_mut().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no worker panics")).collect()
    })
}

/// Returns each thread's disks. They are dealt in turn, so that the busiest go to different threads.
/// `size_needed` is given a disk's index, and may leave its size to the server.
pub fn attach(
    plan: &Plan,
    size_needed: impl Fn(usize) -> Option<u64> + Sync,
) -> Result<Vec<Vec<Attached>>, Error> {
    let connect = |index: usize| {
        let uri = &plan.uris[index];
        let blame = |fault| Error::Disk { uri: uri.clone(), fault };
        let link = Link::connect(uri, plan.block_size(), plan.patience).map_err(blame)?;
        let size = link.device.size;
        let used = size_needed(index).unwrap_or(size).min(plan.span.unwrap_or(u64::MAX));
        match used / BLOCK_SIZE as u64 {
            _ if used > size => Err(blame(Fault::SmallerThanLoad(used))),
            ..REQUEST_BLOCKS_MAX => Err(blame(Fault::TooSmall)),
            blocks => Ok(Attached { index, link, bytes: blocks * BLOCK_SIZE as u64 }),
        }
    };
    let count = plan.uris.len();
    let mut firsts: Vec<usize> = (0..count.min(ATTACHES_AT_ONCE)).collect();
    let batches = in_parallel(&mut firsts, |first| {
        (*first..count).step_by(ATTACHES_AT_ONCE).map(connect).collect::<Result<Vec<_>, _>>()
    });
    let threads = plan.threads.min(count);
    let mut shares: Vec<Vec<Attached>> = (0..threads).map(|_| Vec::new()).collect();
    for batch in batches {
        batch?.into_iter().for_each(|disk| shares[disk.index % threads].push(disk));
    }
    Ok(shares)
}

/// Writes and flushes every block in use, stamped with `run` and with what `number_of` makes of its disk's index.
pub fn fill(
    plan: &Plan,
    shares: &mut [Vec<Attached>],
    run: u64,
    number_of: impl Fn(usize) -> u32 + Sync,
) -> Result<(), Error> {
    let one_block = Overrides { request_size: Some(BLOCK_SIZE as u64), ..Overrides::default() };
    let in_order = |disk: &Attached| match (Scatter::planned(plan, disk.index, disk.blocks()), disk.blocks())
    {
        (Some(scatter), _) => {
            Demand::Count(Requests::scattered(Mix::SeqWrite, scatter, 0.0, 0).with(one_block), scatter.blocks)
        }
        (None, blocks) => {
            Demand::Count(Requests::new(Mix::SeqWrite, blocks, 0.0, 0), blocks.div_ceil(REQUEST_BLOCKS_MAX))
        }
    };
    write(plan, shares, run, number_of, in_order)
}

/// Like [`fill`], with the writes that `demand_of` gives for each disk.
pub fn write(
    plan: &Plan,
    shares: &mut [Vec<Attached>],
    run: u64,
    number_of: impl Fn(usize) -> u32 + Sync,
    demand_of: impl Fn(&Attached) -> Demand + Sync,
) -> Result<(), Error> {
    let failed = AtomicBool::new(false);
    let depth = if plan.overrides.scattered_blocks.is_some() { SCATTERED_FILL_DEPTH } else { FILL_DEPTH };
    let fill_batch = |batch: &mut [Attached]| {
        let now = Instant::now();
        let mut unreported = Tally::new(Window { start: now, mark: None, end: now, interval: plan.interval });
        let disks = batch.iter_mut().map(|disk| {
            let demand = demand_of(disk);
            let ledger = Ledger::new(run, number_of(disk.index), None);
            Disk::new(disk.index, &mut disk.link, ledger, demand, depth)
        });
        Worker::new(plan, disks.collect(), Schedule::None, &mut unreported)?.run(&failed)
    };
    let outcomes = in_parallel(shares, |share| {
        let outcome = share.chunks_mut(FILLS_AT_ONCE).try_for_each(fill_batch);
        outcome.inspect_err(|_| failed.store(true, Ordering::Relaxed))
    });
    outcomes.into_iter().collect()
}

pub fn disconnect(shares: Vec<Vec<Attached>>) {
    shares.into_iter().flatten().for_each(|disk| disk.link.disconnect());
}
