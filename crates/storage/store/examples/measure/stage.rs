//! How fast staged writes are stored, and how long each waits.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use clap::Args;
use futures::{StreamExt, stream};
use kelpie_env::race;

use crate::load::{Bench, sum};

const OBJECTS: u64 = 256;
const PROMOTED_TOGETHER: usize = 64;

#[derive(Args)]
pub struct Options {
    #[arg(long, default_value_t = 32)]
    kib: u16,
    #[arg(long, default_value_t = 32)]
    depth: usize,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
}

pub async fn stage(bench: &Bench, options: &Options) {
    bench.report("fill", bench.fill(OBJECTS)).await;
    run(bench, options, "staged alone").await;
    let write_back = |_| bench.write_back((0..512).map(|_| bench.random.below(OBJECTS * 1024)).collect());
    let write_backs = |count| sum(stream::iter(0..count).map(write_back).buffer_unordered(4));
    bench.report("write-back alone", write_backs(500)).await;
    race(run(bench, options, "staged beside write-back"), async { _ = write_backs(u64::MAX).await }).await;
}

async fn run(bench: &Bench, options: &Options, name: &str) {
    let (waits, length, began) = (RefCell::new(Vec::new()), options.kib / 4, Instant::now());
    let stage = async |_| {
        let (first, began) = (bench.random.below(u64::from(1024 / length)) as u16 * length, Instant::now());
        let promotion = bench.stage(bench.random.below(OBJECTS), first..first + length).await;
        waits.borrow_mut().push(began.elapsed());
        promotion
    };
    let writes = (0..).take_while(|_| began.elapsed() < Duration::from_secs(options.seconds));
    let checkpoints =
        stream::iter(writes).map(stage).buffer_unordered(options.depth).chunks(PROMOTED_TOGETHER);
    bench.report(name, sum(checkpoints.map(|changes| bench.promote(changes)).buffer_unordered(4))).await;
    let mut waits = waits.take();
    waits.sort();
    println!(
        "{name}: waits {:.1?} at the median, {:.1?} at p99",
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100]
    );
}
