//! A guest on a thread of its own. It writes, flushes and reads, and panics at any error or wrong answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::nbd::{Client, Command};
use super::{Image, SECTOR, assert_same, pattern, until};

const DEPTH: usize = 8;
const WRITE_SECTORS_MAX: usize = 24;
/// Long enough to pass the gateway's cache by.
const READ_SIZE: usize = 128 << 10;
/// Leaves the machine to the other tests.
const REST: Duration = Duration::from_millis(10);
const ROUNDS_OF_PROGRESS: usize = 30;

#[derive(Default)]
struct Shared {
    rounds: AtomicUsize,
    stop: AtomicBool,
    longest_round_ms: AtomicUsize,
}

pub struct Load {
    shared: Arc<Shared>,
    thread: JoinHandle<Image>,
}

impl Load {
    /// `image` is what the disk holds now.
    pub fn start(mut client: Client, mut image: Image) -> Self {
        let shared = Arc::new(Shared::default());
        let theirs = shared.clone();
        let thread = thread::spawn(move || {
            let mut random = fastrand::Rng::with_seed(1);
            while !theirs.stop.load(Ordering::Relaxed) {
                let began = Instant::now();
                round(&mut client, &mut image, &mut random);
                theirs.longest_round_ms.fetch_max(began.elapsed().as_millis() as usize, Ordering::Relaxed);
                theirs.rounds.fetch_add(1, Ordering::Relaxed);
                thread::sleep(REST);
            }
            image
        });
        let load = Self { shared, thread };
        load.await_progress();
        load
    }

    /// Waits until the guest has done a good deal more.
    #[track_caller]
    pub fn await_progress(&self) {
        let rounds = || self.shared.rounds.load(Ordering::Relaxed);
        let goal = rounds() + ROUNDS_OF_PROGRESS;
        until("the guest to get on", rounds, |&rounds| rounds >= goal || self.thread.is_finished());
        assert!(!self.thread.is_finished(), "the guest failed");
    }

    /// Disconnects, and returns what the disk holds, all of it flushed.
    #[track_caller]
    pub fn finish(self) -> Image {
        self.await_progress();
        eprintln!(
            "the longest round of writes, a flush and a read took {:?} ms",
            self.shared.longest_round_ms
        );
        self.shared.stop.store(true, Ordering::Relaxed);
        self.thread.join().expect("the guest failed")
    }
}

fn round(client: &mut Client, image: &mut Image, random: &mut fastrand::Rng) {
    // Each write has a stripe to itself, so their order doesn't matter.
    let stripe = image.len() / DEPTH / SECTOR;
    for lane in 0..DEPTH {
        let data = pattern(random.usize(1..=WRITE_SECTORS_MAX) * SECTOR);
        let offset = (lane * stripe + random.usize(..stripe - WRITE_SECTORS_MAX)) * SECTOR;
        client.send(Command::Write, offset, data.len(), &data).expect("the gateway hung up");
        image.0[offset..][..data.len()].copy_from_slice(&data);
    }
    (0..DEPTH).for_each(|_| _ = client.receive().expect("a write failed"));
    client.flush().expect("a flush failed");

    let offset = random.usize(..(image.len() - READ_SIZE) / SECTOR) * SECTOR;
    let found = client.read(offset, READ_SIZE).expect("a read failed");
    assert_same(&found, &image[offset..][..READ_SIZE], &format!("the read at {offset}"));
}
