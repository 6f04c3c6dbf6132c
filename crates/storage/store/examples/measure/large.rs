//! The real store on a generated image, with a stand-in drive that makes up what has never been written.

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Args;
use futures::{StreamExt, TryFutureExt, stream};
use kelpie_env::{File, Folder, Rt};
use kelpie_store::generated::Image;
use kelpie_types::{BLOCK_SIZE, Position, codec};

use crate::load::{Bench, object, sum};
use crate::meter::{Done, Meter};

#[derive(Args)]
pub struct Generate {
    pub objects: u64,
    /// In each object's root, on average. With the deltas, these fill the memory that edits may have.
    #[arg(long, default_value_t = 15)]
    edits: u64,
    /// For each object. A pass begins at about three.
    #[arg(long, default_value_t = 3.0)]
    deltas: f64,
}

#[derive(Args)]
pub struct Options {
    pub objects: u64,
    /// Single blocks, at random.
    #[arg(long, default_value_t = 300_000)]
    operations: u64,
}

fn image(objects: u64) -> Image {
    Image::new(objects, object, vec![7; BLOCK_SIZE].into())
}

pub async fn generate(rt: Rt, folder: Rc<dyn Folder>, options: &Generate) {
    let deltas = (options.deltas * options.objects as f64) as u64;
    image(options.objects).write(rt, folder, options.edits, deltas).await.unwrap();
}

pub async fn serve(bench: &Bench, options: &Options, started: Instant) {
    let Options { objects, operations } = *options;
    bench.read(objects / 2, 0..1).await;
    println!(
        "{objects} objects served after {:.2?}, in {:.0} MB",
        started.elapsed(),
        crate::meter::peak_memory() / 1e6
    );
    compare(bench);
    if operations > 0 {
        bench.position.set(Position(1 << 30));
        bench.read_at_random("4 KiB reads", objects, operations).await;
        let write_back = |_| bench.write_back((0..512).map(|_| bench.random.below(objects * 1024)).collect());
        bench
            .report(
                "4 KiB writes",
                sum(stream::iter(0..operations / 512).map(write_back).buffer_unordered(4)),
            )
            .await;
    }
}

/// What recovery spends on every partition, if their digests agree and if they differ.
fn compare(bench: &Bench) {
    let (store, began) = (&bench.store, Instant::now());
    let partitions = store.partitions();
    std::hint::black_box(Vec::from_iter(partitions.iter().map(|&partition| store.digest(partition))));
    println!("{} partitions' digests: {:.2?}", partitions.len(), began.elapsed());
    let (mut listing, mut looking, mut bytes) = (Duration::ZERO, Duration::ZERO, 0);
    for partition in partitions {
        let began = Instant::now();
        let copies = store.list(partition);
        listing += began.elapsed();
        bytes += copies.iter().map(|copy| codec::size(&(copy.object, &copy.coverage))).sum::<usize>();
        // As the other node does, which hasn't just listed them. So this is a lower bound.
        let began = Instant::now();
        assert!(copies.iter().all(|copy| store.info(copy.object).is_some()));
        looking += began.elapsed();
    }
    println!("their lists: {listing:.2?} to make, {} MB, {looking:.2?} to look up", bytes / 1_000_000);
}

/// Passes everything on to a real folder or file, so that operations cost what they would, and fills in the
/// pages that come back blank.
pub struct StandIn<T> {
    real: T,
    name: Rc<str>,
    image: Rc<Image>,
    meter: Rc<Meter>,
}

impl StandIn<Rc<dyn Folder>> {
    pub fn new(real: Rc<dyn Folder>, objects: u64, meter: Rc<Meter>) -> Self {
        Self { real, name: "".into(), image: image(objects).into(), meter }
    }
}

impl Folder for StandIn<Rc<dyn Folder>> {
    fn open(&self, name: &str) -> Done<Rc<dyn File>> {
        let (opened, image, meter) = (self.real.open(name), self.image.clone(), self.meter.clone());
        let (is_in_image, name) = (image.page(name, 0).is_some(), name.into());
        Box::pin(opened.map_ok(move |real| {
            if is_in_image { Rc::new(StandIn { real, name, image, meter }) } else { real }
        }))
    }
    fn list(&self) -> Done<Vec<String>> {
        self.real.list()
    }
    fn change_times(&self, prefix: &str) -> Done<Vec<(String, u64)>> {
        self.real.change_times(prefix)
    }
    fn remove(&self, name: &str) -> Done {
        self.real.remove(name)
    }
    fn rename(&self, from: &str, to: &str) -> Done {
        self.real.rename(from, to)
    }
    fn sync(&self) -> Done {
        self.real.sync()
    }
    fn check_names(&self) -> Done {
        self.real.check_names()
    }
    fn oldest_operation(&self) -> std::time::Duration {
        self.real.oldest_operation()
    }

    fn location(&self) -> String {
        self.real.location()
    }
    fn free_space(&self) -> u64 {
        self.real.free_space()
    }
}

impl StandIn<Rc<dyn File>> {
    fn fill_in(&self, offset: u64, length: usize, read: Done<Bytes>) -> Done<Bytes> {
        let (name, image, meter) = (self.name.clone(), self.image.clone(), self.meter.clone());
        Box::pin(read.map_ok(move |bytes| {
            let began = Instant::now();
            let page = |at: usize| {
                let real = bytes.slice(at..at + BLOCK_SIZE);
                (real[..32] == [0; 32])
                    .then(|| image.page(&name, offset + at as u64))
                    .flatten()
                    .unwrap_or(real)
            };
            let whole = match length {
                BLOCK_SIZE => page(0),
                _ => (0..length).step_by(BLOCK_SIZE).map(page).collect::<Vec<_>>().concat().into(),
            };
            meter.made_up.update(|spent| spent + began.elapsed());
            whole
        }))
    }
}

impl File for StandIn<Rc<dyn File>> {
    fn size(&self) -> u64 {
        self.real.size()
    }
    fn size_uncached(&self) -> Done<u64> {
        self.real.size_uncached()
    }
    fn birth_time(&self) -> Option<u64> {
        self.real.birth_time()
    }
    fn read(&self, offset: u64, length: usize) -> Done<Bytes> {
        self.fill_in(offset, length, self.real.read(offset, length))
    }
    fn read_uncached(&self, offset: u64, length: usize) -> Done<Bytes> {
        self.fill_in(offset, length, self.real.read_uncached(offset, length))
    }
    fn write(&self, offset: u64, parts: Vec<Bytes>) -> Done {
        self.real.write(offset, parts)
    }
    fn write_synced(&self, offset: u64, parts: Vec<Bytes>) -> Done {
        self.real.write_synced(offset, parts)
    }
    fn sync(&self) -> Done {
        self.real.sync()
    }
    fn reserve(&self, offset: u64, length: u64) -> Done {
        self.real.reserve(offset, length)
    }
    fn punch(&self, offset: u64, length: u64) -> Done {
        self.real.punch(offset, length)
    }
    fn truncate(&self, size: u64) -> Done {
        self.real.truncate(size)
    }
}
