//! The recorder: drives a cluster as guests and operators would, and writes down what happens.
//!
//! It judges nothing. Each *lane* owns one disk at a time and has two threads: a guest (`guest`) that
//! keeps requests in flight, and an operator (`lane`) that takes, reads and deletes snapshots meanwhile.

mod command;
mod guest;
mod lane;
mod link;
mod session;
mod workload;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use fastrand::Rng;

use crate::history::{Event, Front, IncidentKind, Journal, NEVER, SECOND};
use crate::kelpie::{Endpoint, Kelpie};
use crate::sector::{Pattern, SECTOR};
use lane::Lane;

#[derive(Clone, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct Load {
    /// Disks under load at once; every other one is writeback.
    #[arg(long, default_value_t = 4)]
    pub disks: usize,
    /// Further disks, whose guests keep falling idle for 6 to 12 seconds.
    #[arg(long, default_value_t = 2)]
    pub drowsy_disks: usize,
    /// The size of each disk, in MiB.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(8..=65536))]
    pub disk_mib: u32,
    /// The most requests in flight on a disk.
    #[arg(long, default_value_t = 64)]
    pub depth: usize,
    /// The most requests a second on a disk. They are sent in bursts of the full depth.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rate: u64,
    /// The percentage of sessions that use vhost-user, if any node has a folder for its sockets.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub vhost_share: u32,
    /// Seconds that the cluster gets to become healthy after a fault.
    #[arg(long, default_value_t = 120)]
    pub settle: u64,
}

/// Where a lane's guest is now, so that faults can be aimed.
#[derive(Clone)]
pub struct Whereabouts {
    pub disk: String,
    pub gateway: String,
}

pub struct Recorder {
    pub journal: Journal,
    pub kelpie: Kelpie,
    pub load: Load,
    pattern: Pattern,
    guests: Mutex<BTreeMap<usize, Whereabouts>>,
    stopping: AtomicBool,
    /// When to stop retrying, so that a cluster which never comes back still gets its verdict.
    deadline: AtomicU64,
}

impl Recorder {
    pub fn new(journal: Journal, kelpie: Kelpie, load: Load) -> Arc<Recorder> {
        Arc::new(Recorder {
            journal,
            kelpie,
            load,
            // Not from the seed: a repeat of a run on the same cluster must not share names or data with it.
            pattern: Pattern { salt: fastrand::u64(..) },
            guests: Mutex::default(),
            stopping: false.into(),
            deadline: NEVER.into(),
        })
    }

    /// Keeps the cluster under load while `meanwhile` runs, then reads everything back.
    pub fn record<T>(self: &Arc<Self>, seed: u64, meanwhile: impl FnOnce() -> T) -> T {
        let mut rng = Rng::with_seed(seed);
        let lanes = 0..self.load.disks + self.load.drowsy_disks;
        let lanes: Vec<_> = lanes.map(|index| Lane::new(self.clone(), index)).collect();
        let result = thread::scope(|scope| {
            for lane in &lanes {
                let (guest_rng, operator_rng) = (rng.fork(), rng.fork());
                scope.spawn(move || guest::run(lane, guest_rng));
                scope.spawn(move || lane.operate(operator_rng));
            }
            let result = meanwhile();
            self.extend_deadline();
            self.stopping.store(true, Ordering::Relaxed);
            result
        });
        self.extend_deadline();
        thread::scope(|scope| {
            for lane in &lanes {
                let rng = rng.fork();
                scope.spawn(move || lane.read_everything(rng));
            }
        });
        result
    }

    /// Waits for `health: ok` from every node, and records whether it came.
    pub fn await_health(&self, mut between_polls: impl FnMut()) -> bool {
        let deadline = self.journal.now() + self.load.settle * SECOND;
        loop {
            match self.kelpie.health() {
                Ok(()) => {
                    self.journal.log(Event::Healthy(self.journal.now()));
                    return true;
                }
                Err(status) if self.journal.now() > deadline => {
                    self.journal.incident(IncidentKind::NeverHealthy, status);
                    return false;
                }
                Err(_) => thread::sleep(Duration::from_millis(500)),
            }
            between_polls();
        }
    }

    /// Has the cluster check its own copies, after repairing them if bits were flipped on purpose.
    pub fn verify(&self, repair_first: bool) {
        let node = &self.kelpie.members()[0];
        let timeout = Duration::from_secs(self.load.settle);
        if repair_first {
            self.kelpie.run(node, "check --repair", timeout);
            self.await_health(|| ());
        }
        let outcome = self.kelpie.run(node, "check", timeout);
        if outcome.exit == Some(0) {
            self.journal.log(Event::Verified);
        } else {
            let detail = format!("exit {:?}: {} {}", outcome.exit, outcome.stdout, outcome.stderr);
            self.journal.incident(IncidentKind::CheckFailed, detail);
        }
    }

    /// Those that keep their disks busy.
    pub fn guests(&self) -> Vec<Whereabouts> {
        self.guests.lock().unwrap().range(..self.load.disks).map(|(_, guest)| guest.clone()).collect()
    }

    fn pick_gateway(&self, rng: &mut Rng, avoid: Option<&str>) -> (Endpoint, Front) {
        let mut local = self.kelpie.members();
        local.retain(|node| node.vhost_dir.is_some() && Some(&*node.name) != avoid);
        if !local.is_empty() && rng.u32(0..100) < self.load.vhost_share {
            return (local.swap_remove(rng.usize(..local.len())), Front::Vhost);
        }
        (self.kelpie.pick(rng, avoid), Front::Nbd)
    }

    fn sectors(&self) -> u32 {
        self.load.disk_mib * ((1 << 20) / SECTOR as u32)
    }

    fn stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    /// Sleeps, but not past the end of the load.
    fn doze(&self, milliseconds: u64) {
        let end = self.journal.now() + milliseconds * SECOND / 1000;
        while self.journal.now() < end && !self.stopping() {
            sleep_ms(50);
        }
    }

    fn extend_deadline(&self) {
        self.deadline.store(self.journal.now() + self.load.settle * SECOND / 2, Ordering::Relaxed);
    }

    fn out_of_time(&self) -> bool {
        self.journal.now() > self.deadline.load(Ordering::Relaxed)
    }
}

fn sleep_ms(milliseconds: u64) {
    thread::sleep(Duration::from_millis(milliseconds));
}
