//! Ageing a store by random overwrites, with snapshots coming and going.

use std::collections::VecDeque;

use clap::Args;
use futures::future::join;
use futures::{FutureExt, StreamExt, stream};
use kelpie_types::{BlockMask, OBJECT_SIZE, Pin, Position};

use crate::load::{Bench, object, shuffle, sum};

/// What one round writes: about one message of write-back.
const ROUND_BLOCKS: u64 = 512;
const RANDOM_READS: u64 = 100_000;

#[derive(Args)]
pub struct Options {
    /// The share of the drive that is live, snapshots included.
    #[arg(long, default_value_t = 0.85)]
    full: f64,
    /// Fills it a block at a time, in no order.
    #[arg(long)]
    thin: bool,
    /// How many times its size is written over the data.
    #[arg(long, default_value_t = 3)]
    times: u64,
    /// The share of the bytes that is staged. The rest come as single blocks.
    #[arg(long, default_value_t = 0.0)]
    staged: f64,
    /// Staged writes are 32 KiB, 64 KiB and so on up to this many, each as often, and start at any block.
    #[arg(long, default_value_t = 1024)]
    staged_kib_max: u64,
    /// Zipf's exponent for the places written; 0 is uniform.
    #[arg(long, default_value_t = 0.0)]
    skew: f64,
    /// How many snapshots are kept. The oldest goes as a new one comes.
    #[arg(long, default_value_t = 0)]
    snapshots: usize,
    /// The share of the data's size that is written between snapshots.
    #[arg(long, default_value_t = 0.03)]
    snapshot_every: f64,
    /// Seconds without writes before the last reads, for the cleaner.
    #[arg(long, default_value_t = 0)]
    rest: u64,
}

pub async fn age(bench: &Bench, options: &Options) {
    let in_snapshots = options.snapshots as f64 * options.snapshot_every;
    let live_bytes = bench.meter.capacity as f64 * options.full / (1.0 + in_snapshots);
    let objects = live_bytes as u64 / OBJECT_SIZE as u64;
    if options.thin {
        let shuffled = (0..objects * 1024).map(|nth| shuffle(nth, objects * 1024));
        let rounds =
            stream::iter(shuffled).chunks(ROUND_BLOCKS as usize).map(|blocks| bench.write_back(blocks));
        bench.report("fill", sum(rounds.buffer_unordered(4))).await;
    } else {
        bench.report("fill", bench.fill(objects)).await;
    }
    read(bench, "fresh", objects).await;

    let rounds_each = (options.snapshot_every * (objects * 1024) as f64) as u64 / ROUND_BLOCKS;
    let mut snapshots = VecDeque::new();
    for time in 1..=options.times {
        let overwrite = async {
            let mut written = 0;
            while written < objects * 1024 {
                if options.snapshots > 0 {
                    rotate(bench, &mut snapshots, options.snapshots, objects).await;
                }
                let rounds = stream::iter(0..rounds_each).map(|_| round(bench, options, objects));
                written += sum(rounds.buffer_unordered(4)).await;
            }
            written
        };
        bench.report(&format!("overwrites {time}"), overwrite).await;
    }
    if options.rest > 0 {
        let rest = bench.rt.sleep(std::time::Duration::from_secs(options.rest));
        bench.report("rest", rest.map(|()| objects * 1024)).await;
    }
    read(bench, "aged", objects).await;
}

async fn read(bench: &Bench, name: &str, objects: u64) {
    for _ in 0..2 {
        bench.report(&format!("{name} 1 MiB reads"), bench.read_in_order(0..objects)).await;
    }
    bench.read_at_random(&format!("{name} 4 KiB reads"), objects, RANDOM_READS).await;
}

/// Takes a snapshot, and deletes the oldest if there are too many.
async fn rotate(bench: &Bench, snapshots: &mut VecDeque<Position>, kept: usize, objects: u64) {
    bench.floor.set(bench.next_position());
    snapshots.push_back(bench.floor.get());
    if snapshots.len() > kept {
        let oldest = snapshots.pop_front().expect("there are some");
        let pins = [Pin { version: snapshots[0], blocks: BlockMask::full() }];
        let retain =
            async |number| bench.store.retain(object(number), Position::ZERO, oldest, &pins).await.unwrap();
        sum(stream::iter(0..objects).map(retain).buffer_unordered(256)).await;
    }
}

async fn round(bench: &Bench, options: &Options, objects: u64) -> u64 {
    let staged_blocks = (options.staged * ROUND_BLOCKS as f64) as u64;
    let singles = (staged_blocks..ROUND_BLOCKS).map(|_| bench.draw(objects * 1024, options.skew)).collect();
    let (mut writes, sizes) = (Vec::new(), u64::from((options.staged_kib_max / 32).ilog2()) + 1);
    let mean_length = 8 * ((1 << sizes) - 1) / sizes;
    for _ in 0..(staged_blocks + bench.random.below(mean_length)) / mean_length {
        let (length, block) = (8 << bench.random.below(sizes), bench.draw(objects * 1024, options.skew));
        let first = ((block % 1024) as u16).min(1024 - length);
        writes.push(bench.stage(block / 1024, first..first + length));
    }
    let staged = async { bench.promote(futures::future::join_all(writes).await).await };
    let (singles, staged) = join(bench.write_back(singles), staged).await;
    singles + staged
}

#[derive(Args)]
pub struct SnapshotOptions {
    #[arg(long, default_value_t = 128)]
    objects: u64,
    #[arg(long, default_value_t = 1000)]
    snapshots: u64,
    /// The share of the blocks that is overwritten, one at a time, after each snapshot.
    #[arg(long, default_value_t = 0.005)]
    changed: f64,
    #[arg(long, default_value_t = 0.0)]
    skew: f64,
}

pub async fn snapshots(bench: &Bench, options: &SnapshotOptions) {
    let (objects, blocks) = (options.objects, options.objects * 1024);
    bench.report("fill", bench.fill(objects)).await;
    read(bench, "no snapshots", objects).await;
    let snapshot = async |_| {
        bench.floor.set(bench.next_position());
        let changed = (0..(options.changed * blocks as f64) as u64).map(|_| bench.draw(blocks, options.skew));
        bench.write_back(changed.collect()).await
    };
    bench.report("overwrites", sum(stream::iter(0..options.snapshots).then(snapshot))).await;
    read(bench, "snapshots", objects).await;
}
