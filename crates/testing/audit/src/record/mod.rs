//! The recorder: drives a cluster as guests and operators would, and writes down what happens.
//!
//! It judges nothing. Each *lane* owns one disk at a time and has two threads: a guest (`guest`) that
//! keeps requests in flight, and an operator (`lane`) that takes, reads and deletes snapshots meanwhile.

mod command;
mod complaints;
mod counters;
mod cue;
mod deserter;
mod feed;
mod flood;
mod guest;
mod lane;
mod link;
mod load;
mod scheduler;
mod session;
mod transfer;
mod urls;
mod vm;
mod workload;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use fastrand::Rng;

use crate::history::{Event, Id, IncidentKind, Journal, NEVER, SECOND};
use crate::kelpie::{Endpoint, Kelpie, Outcome};
use crate::sector::{MIB, Pattern};
use complaints::Complaints;
use cue::Cues;
pub use cue::Moment;
use lane::Lane;
pub use load::{Load, UNLIMITED_RATE};

/// Where a lane's guest is now, so that faults can be aimed.
#[derive(Clone, PartialEq)]
pub struct Whereabouts {
    pub disk: String,
    pub gateway: String,
}

pub struct Recorder {
    pub journal: Journal,
    pub kelpie: Kelpie,
    pub load: Load,
    pub cues: Cues,
    pattern: Pattern,
    guests: Mutex<BTreeMap<usize, Whereabouts>>,
    /// By session, the node and the client's port of each connection that its VM would soon give up on.
    impatient: Mutex<BTreeMap<Id, (String, u16)>>,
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
            cues: Cues::default(),
            guests: Mutex::default(),
            impatient: Mutex::default(),
            stopping: false.into(),
            deadline: NEVER.into(),
        })
    }

    /// Keeps the cluster under load while `meanwhile` runs, then reads everything back.
    pub fn record<T>(self: &Arc<Self>, seed: u64, meanwhile: impl FnOnce() -> T) -> T {
        let mut rng = Rng::with_seed(seed);
        let lanes = 0..self.load.disks + self.load.drowsy_disks;
        let images = if self.load.from_images { 0..2 } else { 0..0 };
        let images: Vec<_> =
            images.map(|index| Lane::new(self.clone(), index, None).make_image(&mut rng)).collect();
        let lanes: Vec<_> =
            lanes.map(|index| Lane::new(self.clone(), index, images.get(index % 2).cloned())).collect();
        let result = thread::scope(|scope| {
            scope.spawn(|| counters::follow(self));
            for lane in &lanes {
                let (guest_rng, operator_rng) = (rng.fork(), rng.fork());
                let guest = match lane.index {
                    index if index < self.load.deserters => flood::run,
                    _ if lane.is_reserved() => scheduler::run,
                    _ => guest::run,
                };
                scope.spawn(move || guest(lane, guest_rng));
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
        let mut complaints = Complaints::default();
        loop {
            match self.kelpie.health() {
                Ok(()) => {
                    self.journal.log(Event::Healthy(self.journal.now()));
                    return true;
                }
                Err(unhealthy) => complaints.note(self.journal.now(), unhealthy),
            }
            if self.journal.now() > deadline {
                self.journal.incident(IncidentKind::NeverHealthy, complaints.to_string());
                return false;
            }
            thread::sleep(Duration::from_millis(500));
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
        for line in ["check --quick", "check"] {
            let Outcome { exit, stdout, stderr } = self.kelpie.run(node, line, timeout);
            if exit != Some(0) {
                let detail = format!("`{line}` exited {exit:?}: {stdout} {stderr}");
                return self.journal.incident(IncidentKind::CheckFailed, detail);
            }
        }
        self.journal.log(Event::Verified);
    }

    /// Health has just been ok, so every saved block must have three good copies.
    ///
    /// The guests go on, and a holder that is late for one of their writes is behind until health is next ok.
    /// So an object is accused if it still lacks a copy then.
    pub fn count_copies(&self) {
        let suspects = self.short_of_copies();
        if suspects.is_empty() || !self.await_health(|| ()) {
            return;
        }
        self.tally("checks under load that were repeated");
        for (_, finding) in self.short_of_copies().into_iter().filter(|(it, _)| suspects.contains_key(it)) {
            self.journal.incident(IncidentKind::CheckFailed, format!("health was ok, but {finding}"));
        }
    }

    /// What `check` says of each such object. It also fails for a disk that is deleted under it, which doesn't count.
    fn short_of_copies(&self) -> BTreeMap<String, String> {
        let timeout = Duration::from_secs(self.load.settle);
        let Outcome { stdout, .. } = self.kelpie.run(&self.kelpie.members()[0], "check", timeout);
        let report: serde_json::Value = serde_json::from_str(&stdout).unwrap_or_default();
        let Some((degraded, lost)) = report["degraded"].as_u64().zip(report["lost"].as_u64()) else {
            self.tally("checks under load, with no report");
            return BTreeMap::new();
        };
        self.tally("checks under load");
        // Such as "vm: object d10d/s2@6 has 2 good copies: n1 is behind".
        let findings = report["findings"].as_array().into_iter().flatten().filter_map(|it| it.as_str());
        let short = findings.filter(|finding| finding.contains(" good cop"));
        let objects: BTreeMap<_, _> =
            short.filter_map(|it| Some((it.split_once(" has ")?.0.to_owned(), it.to_owned()))).collect();
        if lost > 0 || (degraded > 0 && objects.is_empty()) {
            self.journal.incident(IncidentKind::CheckFailed, format!("health was ok, but: {report}"));
        }
        objects
    }

    /// Those that keep their disks busy.
    pub fn guests(&self) -> Vec<Whereabouts> {
        self.guests.lock().unwrap().range(..self.load.disks).map(|(_, guest)| guest.clone()).collect()
    }

    /// The node and the client's port of connections that will be closed and made again if they stall.
    pub fn impatient_connections(&self) -> Vec<(String, u16)> {
        self.impatient.lock().unwrap().values().cloned().collect()
    }

    pub fn tally(&self, name: &str) {
        self.journal.log(Event::Tally(name.into(), 1));
    }

    fn pick_gateway(&self, rng: &mut Rng, avoid: Option<&str>) -> Endpoint {
        self.pick_gateway_for(rng, avoid, false)
    }

    /// Only some nodes may be able to serve vhost-user, so for that one of those is preferred.
    fn pick_gateway_for(&self, rng: &mut Rng, avoid: Option<&str>, wants_vhost: bool) -> Endpoint {
        let mut nodes = self.kelpie.members();
        nodes.truncate(self.load.gateways.map_or(usize::MAX, |count| count as usize));
        rng.shuffle(&mut nodes);
        nodes.sort_by_key(|node| (Some(&*node.name) == avoid, wants_vhost && node.socket_dir.is_none()));
        nodes.swap_remove(0)
    }

    /// The size that every disk starts with.
    fn first_sectors(&self) -> u32 {
        self.load.disk_mib * MIB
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
