//! Random concurrent work against the model, with crashes, full drives and damage.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Rt;
use kelpie_sim_env::Random;
use kelpie_store::{ReadError, Space, Store, WriteError};
use kelpie_types::{BlockMask, Change, Content, Coverage, ObjectId, Pin, Position};

use crate::model::{Copy, kind};
use crate::rig::{MIB, Rig, START, block, data};

const WORKERS: u32 = 5;
const OBJECTS_EACH: u32 = 3;

/// The last worker's are staged, so that those it makes anew go past the others' batches.
fn object(slot: u32) -> ObjectId {
    let object = crate::rig::object(slot);
    if slot / OBJECTS_EACH == WORKERS - 1 {
        ObjectId { birth: Position::FIRST_STAGED, ..object }
    } else {
        object
    }
}

/// What the test knows of one object.
#[derive(Default)]
struct Known {
    now: Option<Copy>,
    /// What else a crash may leave: an operation under way, or a removal undone.
    maybe: Vec<Option<Copy>>,
    /// The blocks of the merge that is under way. A crash may damage these, and no others.
    unanswered: Vec<(u16, Position)>,
    /// Everything that it has ever been, or nearly been.
    history: Vec<Copy>,
    position: u64,
    floor: u64,
}

#[derive(Clone)]
struct Worker {
    rt: Rt,
    store: Store,
    random: Rc<Random>,
    known: Rc<RefCell<Vec<Known>>>,
}

impl Worker {
    async fn work(self, first_slot: u32) {
        loop {
            let pick = || first_slot + self.random.below(OBJECTS_EACH.into()) as u32;
            match self.random.below(40) {
                0 => self.remove(pick()),
                1..10 if object(first_slot).is_staged() => self.remove(pick()),
                1..5 => self.retain(pick()).await,
                5..15 => self.read(pick()).await,
                15 => self.rt.sleep(Duration::from_millis(self.random.below(20))).await,
                _ => self.merge((0..=self.random.below(3)).map(|_| self.change(pick())).collect()).await,
            }
        }
    }

    /// Mostly the next write, but also patches, repeats and stragglers.
    fn change(&self, slot: u32) -> Change {
        let (random, known) = (&self.random, &mut self.known.borrow_mut()[slot as usize]);
        if random.chance(0.1) {
            known.floor = known.position;
        }
        known.position += 1;
        let position = if random.chance(0.2) { 1 + random.below(known.position) } else { known.position };
        let floor = if known.floor < position { known.floor } else { random.below(position) };
        let (count, spread) = if random.chance(0.04) { (400, 1024) } else { (random.below(8), 24) };
        // Some are consecutive, as those of one large write are.
        let first = random.chance(0.2).then(|| random.below(24));
        let count = if first.is_some() { count + random.below(16) } else { count };
        let blocks = (0..count).map(|nth| {
            let index = first.map_or_else(|| random.below(spread), |first| first + nth);
            let mut block = block(object(slot), index as u16, position, floor);
            if random.chance(0.1) {
                block.content = random.pick(&[Content::Discarded, Content::Damaged]).clone();
            }
            block
        });
        let from = if random.chance(0.2) { 0 } else { position - 1 };
        let coverage = Coverage::span(Position(from), Position(position));
        Change { object: object(slot), coverage, blocks: blocks.collect() }
    }

    async fn merge(&self, changes: Vec<Change>) {
        let mut outcomes = Vec::new();
        for (slot, known) in self.known.borrow_mut().iter_mut().enumerate() {
            let mine: Vec<_> = changes.iter().filter(|change| change.object == object(slot as u32)).collect();
            if !mine.is_empty() {
                let mut copy = known.now.clone().unwrap_or_default();
                let blocks = mine.iter().flat_map(|change| &change.blocks);
                known.unanswered = blocks.map(|block| (block.index, block.position)).collect();
                mine.into_iter().for_each(|change| copy.merge(change));
                known.maybe.push(Some(copy.clone()));
                known.history.push(copy.clone());
                outcomes.push((slot, copy));
            }
        }
        let result = self.store.merge(changes, *self.random.pick(&[Space::Normal, Space::Reserve])).await;
        for (slot, copy) in outcomes {
            let known = &mut self.known.borrow_mut()[slot];
            known.unanswered.clear();
            match result {
                Ok(()) => (known.now, known.maybe) = (Some(copy), Vec::new()),
                Err(WriteError::Full) => drop(known.maybe.pop()),
                Err(error) => panic!("{error}"),
            }
            let coverage = self.store.info(object(slot as u32)).map(|info| info.coverage);
            assert_eq!(coverage.as_ref(), known.now.as_ref().map(|copy| &copy.coverage));
        }
    }

    fn remove(&self, slot: u32) {
        let known = &mut self.known.borrow_mut()[slot as usize];
        known.maybe.push(known.now.take());
        self.store.remove(object(slot));
        assert_eq!(self.store.info(object(slot)), None);
    }

    async fn retain(&self, slot: u32) {
        let Some(mut copy) = self.known.borrow()[slot as usize].now.clone() else { return };
        let version = || Position(self.random.below(copy.coverage.version().0 + 2));
        let blocks = || BlockMask::of_range(self.random.below(4) as u16..900);
        let pins: Vec<_> = (0..3).map(|_| Pin { version: version(), blocks: blocks() }).collect();
        let (after, as_of) = (Position(version().0 / 2), version());
        let expected = copy.retain(after, as_of, &pins);
        assert_eq!(self.store.unpinned(object(slot), after, as_of, &pins).await, expected);
        self.known.borrow_mut()[slot as usize].maybe.push(Some(copy.clone()));
        self.known.borrow_mut()[slot as usize].history.push(copy.clone());
        let freed = self.store.retain(object(slot), after, as_of, &pins).await;
        let free_bytes = self.store.usage().free_bytes;
        let found = observe(&self.store, object(slot)).await;
        let known = &mut self.known.borrow_mut()[slot as usize];
        known.maybe.pop();
        if found == Some(copy) {
            assert_eq!(freed, expected);
            known.now = found;
        } else {
            assert_eq!((freed, &found), (Ok(0), &known.now), "only a full drive may refuse a retain");
            assert_eq!(free_bytes, 0);
        }
    }

    async fn read(&self, slot: u32) {
        let copy = self.known.borrow()[slot as usize].now.clone();
        let newest = copy.as_ref().map_or(0, |copy| copy.coverage.version().0);
        let version = Position((newest + 1).saturating_sub(self.random.below(6)));
        let index = self.random.below(24) as u16;
        let expected = copy.ok_or(ReadError::Unknown).and_then(|copy| copy.read(index, version));
        let found = self.store.read(object(slot), version, &BlockMask::of_range(index..index + 1)).await;
        assert_eq!(found, expected.map(|position| vec![data(object(slot), index, position.0)]));
    }

    /// Reads copies while others change them. A page reused under it would show as damage.
    async fn snoop(self) {
        loop {
            let object = object(self.random.below((WORKERS * OBJECTS_EACH).into()) as u32);
            self.store.verify(object).await.ok();
            if let Ok(export) = self.store.export(object, &Coverage::default(), START, 1 << 17).await {
                let known = &self.known.borrow()[object.slot.0 as usize];
                for block in export.blocks {
                    let seen = (block.floor, kind(&block));
                    let was = |copy: &Copy| copy.blocks.get(&(block.index, block.position)) == Some(&seen);
                    assert!(known.history.iter().rev().any(was), "{object} never had {seen:?}");
                }
            }
            self.rt.sleep(Duration::from_millis(5)).await;
        }
    }
}

/// Reads a whole copy in several steps, checking its bytes.
async fn observe(store: &Store, object: ObjectId) -> Option<Copy> {
    let (mut copy, mut next) = (Copy::default(), Some(START));
    while let Some(from) = next {
        let export = store.export(object, &Coverage::default(), from, 1 << 19).await.ok()?;
        for block in export.blocks {
            if let Content::Data(found) = &block.content {
                assert!(*found == data(object, block.index, block.position.0), "wrong bytes");
            }
            assert_eq!(copy.blocks.insert((block.index, block.position), (block.floor, kind(&block))), None);
        }
        (copy.coverage, next) = (export.coverage, export.next);
    }
    Some(copy)
}

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    Crashes,
    FullDrive,
    /// One flipped bit for each crash, in metadata that the next start mends, or in data.
    Flips,
    Wreckage,
}

/// Says what went wrong, if a crash left a copy in a state that it shouldn't have.
fn run(seed: u64, trouble: Trouble) -> Result<u64, String> {
    let (mut rig, random) = (Rig::new(seed), Rc::new(Random::new(seed)));
    let known =
        Rc::new(RefCell::new((0..WORKERS * OBJECTS_EACH).map(|_| Known::default()).collect::<Vec<_>>()));
    for round in 0..6 {
        let (rt, store) = (rig.process.rt(), rig.store.clone());
        let worker = Worker { rt: rt.clone(), store, random: random.clone(), known: known.clone() };
        (0..WORKERS).for_each(|n| rt.spawn(worker.clone().work(n * OBJECTS_EACH)));
        rt.spawn(worker.snoop());
        for _ in 0..3 {
            if trouble == Trouble::FullDrive {
                rig.drive.set_capacity(rig.drive.used_space() + random.below(2) * random.below(8 * MIB));
            }
            rig.world.run_for(Duration::from_micros(random.below(50_000)));
        }
        assert!(rig.process.is_alive() && rig.store.take_forgotten().is_empty());
        if trouble == Trouble::Flips || random.chance(0.4) {
            rig.machine.kill();
        } else {
            rig.machine.power_cut();
        }
        match trouble {
            Trouble::Flips => {
                // Lets both mirrors of the commit that was under way land, or neither.
                rig.boot();
                rig.rest();
                rig.machine.kill();
                rig.drive.flip_bit(["store-head", "store-log", "store-data"][random.below(3) as usize]);
            }
            Trouble::Wreckage => (0..=random.below(4)).for_each(|_| wreck(&rig, &random)),
            Trouble::Crashes | Trouble::FullDrive => {}
        }
        rig.boot();
        if random.chance(0.5) {
            // What a start shows must outlive a power cut.
            let shown = rig.store.scan(ObjectId::default(), usize::MAX);
            rig.power_cycle();
            assert_eq!(rig.store.scan(ObjectId::default(), usize::MAX), shown);
        }
        for slot in 0..WORKERS * OBJECTS_EACH {
            rig.run(rig.store.verify(object(slot))).ok();
            let found = rig.run(observe(&rig.store, object(slot)));
            let known = &mut known.borrow_mut()[slot as usize];
            let mut recent = known.maybe.iter().chain(std::slice::from_ref(&known.now));
            let is_allowed = match (trouble, &found) {
                (Trouble::Wreckage, None) => true,
                (Trouble::Wreckage, Some(found)) => known.history.iter().any(|c| found.is_damaged_form_of(c)),
                (Trouble::Flips, Some(found)) => recent.flatten().any(|copy| found.is_damaged_form_of(copy)),
                (_, None) => recent.any(Option::is_none),
                (_, Some(found)) => {
                    let is_torn = |copy| found.is_damaged_only_in(copy, |key| known.unanswered.contains(key));
                    known.now.as_ref() == Some(found) || known.maybe.iter().flatten().any(is_torn)
                }
            };
            if !is_allowed {
                return Err(format!("seed {seed}, round {round}: slot {slot} is {found:?}"));
            }
            let damaged = rig.run(rig.store.damaged_blocks(object(slot)));
            assert_eq!(rig.store.damaged().contains(&object(slot)), !damaged.is_empty());
            known.history.extend(found.clone());
            (known.now, known.maybe, known.unanswered) = (found, Vec::new(), Vec::new());
        }
        // Copies that were forgotten just now must be durably gone before the model relies on it.
        rig.rest();
        assert!(rig.store.take_forgotten().is_empty() || trouble == Trouble::Wreckage);
    }
    rig.drive.set_capacity(1 << 40);
    if trouble != Trouble::Wreckage {
        rig.assert_empties();
    }
    Ok(rig.world.trace())
}

fn wreck(rig: &Rig, random: &Random) {
    let files = rig.drive.files();
    let name = random.pick(&files);
    let mut bytes = rig.drive.read_file(name).unwrap().to_vec();
    let at = random.below(bytes.len() as u64 + 1) as usize;
    let length = random.below((bytes.len() - at) as u64 + 1) as usize;
    match random.below(5) {
        0 => return rig.drive.remove_file(name),
        1 => return (0..200).for_each(|_| drop(rig.drive.flip_bit("store"))),
        2 => bytes.truncate(at),
        3 => bytes
            .copy_within(at / 4096 * 4096..at + length, random.below(at as u64 / 4096 + 1) as usize * 4096),
        _ => bytes[at..at + length].copy_from_slice(&random.bytes(length)),
    }
    rig.drive.write_file(name, bytes);
}

/// Panics if a crash loses anything.
pub fn crash(seed: u64) {
    run(seed, Trouble::Crashes).unwrap();
}

/// `KELPIE_SEEDS=FROM..TO` asks for others.
fn survives(trouble: Trouble) {
    let seeds = std::env::var("KELPIE_SEEDS").unwrap_or("0..24".into());
    let (from, to) = seeds.split_once("..").unwrap_or(("0", &seeds));
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        println!("seed {seed}");
        run(seed, trouble).unwrap();
    }
}

#[test]
fn crashes_lose_nothing_that_was_answered() {
    survives(Trouble::Crashes);
}

#[test]
fn a_full_drive_loses_nothing() {
    survives(Trouble::FullDrive);
}

#[test]
fn a_flipped_bit_costs_no_copy() {
    survives(Trouble::Flips);
}

#[test]
fn wrecked_files_never_give_a_wrong_answer() {
    survives(Trouble::Wreckage);
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(1, Trouble::Crashes).unwrap(), run(1, Trouble::Crashes).unwrap());
}
