//! Using no more of the gateway's threads than the load needs.
//!
//! Disks on one thread share its wake-ups, its caches and its messages. So a shard gives its guests' disks to an
//! earlier one that has long had room for them all, and a full one gives some to those that have room. Each decides
//! for itself, and only while it has lately had requests, so an idle thread is never woken. See `journal/one-thread.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use kelpie_env::Instant;

use crate::disk::Disk;
use crate::{Gateway, timeouts};

/// A thread that is awake for this share of the time is full. From a usual load, that takes two looks with no sleep.
const FULL: f32 = 0.75;
/// No move is meant to make a thread busier than this, which leaves room for its guests' surges.
const ROOMY: f32 = 0.5;
/// This many bytes take a thread as long as a small request does.
const BYTES_PER_REQUEST: u64 = 32 << 10;

/// When guests' disks move between the gateway's threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Balancing {
    #[default]
    ByLoad,
    /// All the time, and for no reason. It is for testing the moves, and gains nothing.
    AtRandom,
}

/// What the shards know of each other.
pub(crate) struct Loads(Mutex<Board>);

struct Board {
    /// By shard: how busy it has lately been, and when it said so.
    loads: Vec<(f32, Instant)>,
    /// By shard: when it last found no earlier one with room for all its disks.
    needed_at: Vec<Instant>,
    gathered_at: Option<Instant>,
    /// For how long a shard must have been needless. It grows while gathering turns out to be wrong.
    calm_min: Duration,
}

/// One shard's part.
#[derive(Default)]
pub(crate) struct Balancer {
    /// Since the last look, in small requests.
    work: Cell<u64>,
    is_running: Cell<bool>,
}

impl Loads {
    pub fn new(shards: usize) -> Self {
        Self(Mutex::new(Board::new(shards)))
    }

    fn board(&self) -> MutexGuard<'_, Board> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Board {
    fn new(shards: usize) -> Self {
        Self {
            loads: vec![Default::default(); shards],
            needed_at: vec![Instant::default(); shards],
            gathered_at: None,
            calm_min: timeouts::GATHERING_CALM_MIN,
        }
    }

    /// `None` if it has had no request lately.
    fn load(&self, shard: usize, now: Instant) -> Option<f32> {
        let (load, as_of) = self.loads[shard];
        (as_of != Instant::default() && now - as_of < timeouts::LOAD_MEMORY).then_some(load)
    }

    fn add(&mut self, shard: usize, more: f32, now: Instant) {
        self.loads[shard] = ((self.load(shard, now).unwrap_or_default() + more).max(0.0), now);
    }

    /// Shard 0 comes last, since its thread has the node's other work too.
    fn in_order(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        (1..self.loads.len()).chain([0])
    }

    /// Takes in how `busy` the shard has been since its last look, and says where each of its disks is to go.
    /// `shares` are theirs of its work, largest first.
    fn plan(&mut self, shard: usize, busy: f32, shares: &[f32], now: Instant) -> Vec<Option<usize>> {
        let earlier = self.load(shard, now);
        let load = (earlier.unwrap_or_default() + busy) / 2.0;
        self.loads[shard] = (load, now);
        if earlier.is_none() {
            self.needed_at[shard] = now;
        }
        if load >= FULL {
            return self.spread(shard, shares, now);
        }
        let has_room = |&other: &usize| self.load(other, now).unwrap_or_default() + load <= ROOMY;
        match self.in_order().take_while(|&other| other != shard).find(has_room) {
            Some(to) if now - self.needed_at[shard] >= self.calm_min && !shares.is_empty() => {
                self.add(to, load * shares.iter().sum::<f32>(), now);
                self.gathered_at = Some(now);
                return vec![Some(to); shares.len()];
            }
            Some(_) => {}
            None => self.needed_at[shard] = now,
        }
        Vec::new()
    }

    fn spread(&mut self, shard: usize, shares: &[f32], now: Instant) -> Vec<Option<usize>> {
        let load = self.loads[shard].0;
        let (mut left, mut plan) = (load, Vec::new());
        for (rank, part) in shares.iter().map(|share| share * load).enumerate() {
            let others = self.in_order().filter(|&other| other != shard);
            let with_it = |other: usize| self.load(other, now).unwrap_or_default() + part;
            let roomy = others.clone().find(|&other| with_it(other) <= ROOMY);
            let to = roomy.or_else(|| others.min_by(|&one, &next| with_it(one).total_cmp(&with_it(next))));
            // The busiest would lose most by a pause, and gains as much if the others go.
            let to = to.filter(|&to| rank > 0 && part > 0.0 && left > ROOMY && with_it(to) <= left - part);
            if let Some(to) = to {
                self.add(to, part, now);
                (self.needed_at[to], left) = (now, left - part);
            }
            plan.push(to);
        }
        self.needed_at[shard] = now;
        if left < load
            && let Some(gathered_at) = self.gathered_at.take()
        {
            self.calm_min = match now - gathered_at < timeouts::GATHERING_REGRET {
                true => (2 * self.calm_min).min(timeouts::GATHERING_CALM_MAX),
                false => timeouts::GATHERING_CALM_MIN,
            };
        }
        plan
    }
}

impl Gateway {
    /// For each request as it begins. `disk` is the live one that it is for, if any.
    pub(crate) fn note_work(self: &Rc<Self>, disk: Option<&Disk>, bytes: u64) {
        let work = 1 + bytes / BYTES_PER_REQUEST;
        disk.inspect(|disk| disk.work.update(|sum| sum + work));
        self.balancer.work.update(|sum| sum + work);
        if !self.balancer.is_running.replace(true) && self.common.sharding.count() > 1 {
            self.rt().spawn(self.clone().balance());
        }
    }

    async fn balance(self: Rc<Self>) {
        self.rt().busy_share();
        let mut worked_at = self.rt().now();
        loop {
            self.rt().sleep(timeouts::BALANCING_LOOK).await;
            let (busy, all_work) = (self.rt().busy_share(), self.balancer.work.take());
            let now = self.rt().now();
            if all_work > 0 {
                worked_at = now;
            }
            let with_share = |disk: Rc<Disk>| (disk.work.take() as f32 / all_work.max(1) as f32, disk);
            let mut disks = Vec::from_iter(self.open_disks().into_iter().map(with_share));
            disks.retain(|(_, disk)| disk.can_follow());
            // Disks that have fallen idle are gathered too, since they may wake together.
            if all_work == 0 && (disks.is_empty() || now - worked_at > 2 * timeouts::GATHERING_CALM_MIN) {
                return self.balancer.is_running.set(false);
            }
            disks.sort_by(|(one, _), (next, _)| next.total_cmp(one));
            let shares = Vec::from_iter(disks.iter().map(|&(share, _)| share));
            let plan = match self.common.balancing {
                Balancing::ByLoad => self.common.loads.board().plan(self.shard, busy, &shares, now),
                Balancing::AtRandom => shares.iter().map(|_| self.any_other_shard()).collect(),
            };
            for ((_, disk), to) in disks.iter().zip(plan) {
                to.inspect(|&to| disk.ask_to_move(to));
            }
        }
    }

    fn any_other_shard(&self) -> Option<usize> {
        Some(self.rt().random() as usize % self.common.sharding.count()).filter(|&to| to != self.shard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOK: Duration = timeouts::BALANCING_LOOK;

    /// Disks that would each keep a thread so busy. They move as soon as they are asked.
    struct Host {
        board: Board,
        now: Instant,
        shards: Vec<usize>,
        moves: usize,
    }

    impl Host {
        fn dealt(disks: usize) -> Self {
            let shards = (1..=disks).map(|nth| nth % 8).collect();
            Self { board: Board::new(8), now: Instant(1), shards, moves: 0 }
        }

        /// Says how many threads are then in use.
        fn run(&mut self, seconds: u32, demand: impl Fn(usize) -> f32) -> usize {
            for _ in 0..Duration::from_secs(seconds.into()).div_duration_f32(LOOK) as u32 {
                self.now = self.now + LOOK;
                for shard in 0..8 {
                    let own = Vec::from_iter((0..self.shards.len()).filter(|&it| self.shards[it] == shard));
                    let sum: f32 = own.iter().map(|&disk| demand(disk)).sum();
                    let shares = Vec::from_iter(own.iter().map(|&disk| demand(disk) / sum));
                    if sum > 0.0 {
                        let plan = self.board.plan(shard, sum.min(1.0), &shares, self.now);
                        for (disk, to) in own.into_iter().zip(plan).filter_map(|(disk, to)| Some((disk, to?)))
                        {
                            (self.shards[disk], self.moves) = (to, self.moves + 1);
                        }
                    }
                }
            }
            (0..8).filter(|shard| self.shards.contains(shard)).count()
        }
    }

    #[test]
    fn calm_disks_gather_on_one_thread_and_busy_ones_soon_have_all() {
        let mut host = Host::dealt(20);
        assert_eq!(host.run(1, |_| 0.02), 8);
        assert_eq!(host.run(6, |_| 0.02), 1);
        assert_eq!(host.run(4, |_| 0.4), 8);
        let moves = host.moves;
        host.run(60, |_| 0.4);
        assert!(host.moves - moves < 10, "disks go round among threads that are all full");
        assert_eq!(host.run(20, |_| 0.02), 1);
    }

    #[test]
    fn a_hot_disk_stays_and_its_neighbours_leave() {
        let mut host = Host::dealt(20);
        assert_eq!(host.run(10, |_| 0.01), 1);
        let home = host.shards[0];
        assert_eq!(host.run(5, |disk| if disk == 0 { 3.0 } else { 0.01 }), 2);
        assert_eq!(Vec::from_iter((0..20).filter(|&disk| host.shards[disk] == home)), [0]);
    }

    #[test]
    fn a_load_that_keeps_coming_back_keeps_its_threads() {
        let mut host = Host::dealt(20);
        let mut cycle = || {
            host.run(2, |_| 0.1);
            host.run(20, |_| 0.01)
        };
        assert_eq!(cycle(), 1);
        assert!((0..8).map(|_| cycle()).skip(5).all(|threads| threads > 1));
    }
}
