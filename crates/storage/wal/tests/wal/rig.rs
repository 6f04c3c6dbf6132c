//! One machine running a [`Wal`], and a model of what it must hold.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_sim_env::{Drive, Machine, World};
use kelpie_types::{LogId, Position, crc32c};
use kelpie_wal::{Dropped, Key, ReadError, Recovered, Wal};

pub const MIB: u64 = 1 << 20;
pub const SECOND: Duration = Duration::from_secs(1);

pub fn key(log: u64, position: u64) -> Key {
    Key { log: LogId(log), position: Position(position) }
}

/// Heads and bodies. No two puts have the same head.
pub type Model = BTreeMap<Key, (Bytes, Bytes)>;

enum Operation {
    Put(Key, Bytes, Bytes),
    Remove(RangeInclusive<Key>),
}

impl Operation {
    fn apply(&self, model: &mut Model) {
        match self {
            Self::Put(key, head, body) => drop(model.insert(*key, (head.clone(), body.clone()))),
            Self::Remove(keys) => model.retain(|key, _| !keys.contains(key)),
        }
    }
}

pub fn heads(model: &Model) -> Vec<(Key, Bytes)> {
    model.iter().map(|(key, (head, _))| (*key, head.clone())).collect()
}

pub struct Rig {
    pub seed: u64,
    pub world: World,
    pub machine: Machine,
    pub drive: Drive,
    pub wal: Wal,
    /// With every operation applied.
    pub model: Model,
    at_open: Model,
    since_open: Vec<Operation>,
    /// How many of `since_open` have been reported durable.
    synced: Rc<Cell<usize>>,
    noise: Bytes,
}

fn open(world: &World, machine: &Machine) -> (Wal, Recovered) {
    let process = machine.boot();
    let env = process.env();
    world.run(process.spawn(Wal::open(env.rt, env.folder, env.run_dir.marker("wal")))).unwrap().unwrap()
}

impl Rig {
    /// One seed in five stays in format 11, as a cluster does until it is upgraded.
    pub fn new(seed: u64) -> Self {
        if seed % 5 == 4 { Self::without_stamps(seed) } else { Self::with_stamps(seed) }
    }

    pub fn with_stamps(seed: u64) -> Self {
        let rig = Self::without_stamps(seed);
        rig.wal.begin_stamping();
        rig.world.run_for(SECOND / 10);
        rig
    }

    pub fn without_stamps(seed: u64) -> Self {
        let world = World::new(seed);
        let machine = world.machine("keeper");
        let (wal, recovered) = open(&world, &machine);
        assert!(recovered.entries.is_empty() && !recovered.is_damaged());
        thread_local!(static NOISE: Bytes = kelpie_sim_env::Random::new(0).bytes(9 << 20).into());
        let (drive, noise) = (machine.drive(), NOISE.with(Bytes::clone));
        let (model, at_open, since_open, synced) = Default::default();
        Self { seed, world, machine, drive, wal, model, at_open, since_open, synced, noise }
    }

    /// From now on bodies are zeros but for a word here and there, which is followed by what cancels its CRC-32C. So a
    /// body keeps its checksum when it is given sectors of others, unless a word is cut in two.
    pub fn use_twin_bodies(&mut self) {
        let word = |number: u32| {
            let check = crc32c(&number.to_le_bytes()) ^ crc32c(&[0; 4]);
            [&number.to_le_bytes()[..], &check.to_le_bytes(), &[0; 492]].concat()
        };
        self.noise = (1..5000).flat_map(word).collect();
    }

    pub fn below(&self, bound: u64) -> u64 {
        self.world.random().below(bound)
    }

    pub fn put(&mut self, key: Key, length: u64) {
        let head = Bytes::from(self.world.random().bytes(8 + self.below(40) as usize));
        let start = self.below(MIB) as usize;
        let body = self.noise.slice(start..start + length as usize);
        self.wal.put(key, head.clone(), body.clone());
        self.record(Operation::Put(key, head, body));
    }

    pub fn remove(&mut self, log: u64, first: u64, last: u64) {
        self.wal.remove(LogId(log), Position(first)..=Position(last));
        self.record(Operation::Remove(key(log, first)..=key(log, last)));
    }

    fn record(&mut self, operation: Operation) {
        operation.apply(&mut self.model);
        self.since_open.push(operation);
    }

    /// Starts a sync, and notes when it ends.
    pub fn begin_sync(&self) -> impl Future<Output = Option<()>> + use<> {
        let (sync, synced, count) = (self.wal.sync(), self.synced.clone(), self.since_open.len());
        self.machine.process().unwrap().spawn(async move {
            sync.await;
            synced.set(synced.get().max(count));
        })
    }

    pub fn sync(&self) {
        let outcome = self.world.run(self.world.rt().timeout(20 * SECOND, self.begin_sync()));
        assert_eq!(outcome, Ok(Some(())), "seed {}", self.seed);
    }

    pub fn read(&self, key: Key) -> Result<Option<Bytes>, ReadError> {
        self.world.run(self.wal.read(key))
    }

    pub fn check_body(&self, key: Key) {
        let expected = self.model.get(&key).map(|(_, body)| body.clone());
        assert!(self.read(key) == Ok(expected), "seed {}: the body of {key:?}", self.seed);
    }

    /// The same for all of a log's first `count` positions at once.
    pub fn check_bodies(&self, log: u64, count: u64) {
        let positions: Vec<_> = (0..count).map(Position).collect();
        let expected = (0..count).map(|at| Ok(self.model.get(&key(log, at)).map(|(_, body)| body.clone())));
        let found = self.world.run(self.wal.read_all(LogId(log), &positions));
        assert!(found.into_iter().eq(expected), "seed {}: the bodies of log {log}", self.seed);
    }

    /// Keeps the cleaner busy: log 0 is hardly ever removed from, and the others often.
    pub fn work(&mut self, steps: u64) {
        for _ in 0..steps {
            let (log, position) = (self.below(4), self.below(24));
            match self.below(20) {
                0..10 => {
                    let length_max = *self.world.random().pick(&[1, 300, 9000, 9000, 200_000, 600_000]);
                    if log > 0 || self.world.random().chance(0.2) {
                        self.put(key(log, position), self.below(length_max));
                    }
                }
                10..12 => self.remove(log.max(1), position, position + self.below(24)),
                12 => self.check_body(key(log, position)),
                13 => self.check_bodies(log, position),
                14..16 => drop(self.begin_sync()),
                16 => self.sync(),
                _ if self.world.random().chance(0.01) => self.world.run_for(SECOND * self.below(50) as u32),
                _ => self.world.run_for(Duration::from_micros(self.below(1500))),
            }
        }
    }

    /// Kills the process if it lives, and opens the files again.
    pub fn reopen(&mut self) -> Recovered {
        let recovered;
        (self.wal, recovered) = open(&self.world, &self.machine);
        recovered
    }

    /// Adopts the prefix of the operations that gives `entries`, if one does and it has all that was synced.
    pub fn adopt_prefix(&mut self, entries: &[(Key, Bytes)]) -> bool {
        let mut model = self.at_open.clone();
        let (synced, mut unsynced) = self.since_open.split_at(self.synced.get());
        synced.iter().for_each(|operation| operation.apply(&mut model));
        while heads(&model) != entries {
            let Some(operation) = unsynced.split_off_first() else { return false };
            operation.apply(&mut model);
        }
        (self.at_open, self.model) = (model.clone(), model);
        (self.since_open, self.synced) = Default::default();
        true
    }

    pub fn reopen_and_check(&mut self) {
        let recovered = self.reopen();
        assert!(!recovered.is_damaged(), "seed {}: a crash was taken for damage", self.seed);
        assert_eq!(recovered.dropped, Dropped::default(), "seed {}: a crash has left a doubt", self.seed);
        assert!(
            self.adopt_prefix(&recovered.entries),
            "seed {}: not a prefix with all that was synced",
            self.seed
        );
        let bytes: usize = self.model.values().map(|(head, body)| head.len() + body.len()).sum();
        assert_eq!(self.wal.live_bytes(), bytes as u64, "seed {}", self.seed);
        self.model.keys().for_each(|&key| self.check_body(key));
    }
}
