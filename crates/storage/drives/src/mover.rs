//! Bringing each object onto the one drive where it belongs.
//!
//! Filling a new drive, draining an old one, relieving a full one and taking back one that was away are all this.
//! A move is a fetch from one store to another, and the source is removed only once it is proved [`Redundant`].
//! So progress needs no record: a crash leaves two copies, which the next pass unites.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Signal, yield_now};
use kelpie_store::{Redundant, WriteError};
use kelpie_types::{BLOCK_SIZE, Block, Content, Coverage, ObjectId, Position};

use crate::Drives;
use crate::drive::Volume;
use crate::placement::Volumes;
use crate::timeouts::{PASS_PAUSE_MAX, PASS_PAUSE_MIN};

/// Write-back waits in a store behind at most this much for each move.
const CHUNK_BYTES: usize = 512 << 10;
const MOVES_AT_ONCE: usize = 4;
/// How many copies a pass looks at before it lets others run, and how many moves it begins before it looks for
/// more pressing ones.
const COPIES_PER_STEP: usize = 128;
const MOVES_PER_STEP: usize = 4 * MOVES_AT_ONCE;
/// Any more are left to the next pass.
const SPLIT_MAX: usize = 65_536;

#[derive(Default)]
pub struct Mover {
    /// Objects whose latest writes are on one drive and the rest on another. This node can't serve all of them.
    split: RefCell<BTreeSet<ObjectId>>,
    /// Objects that grew faster than they were copied. Their changes go to the new copy, so that the old one stands still.
    outrun: RefCell<BTreeSet<ObjectId>>,
    /// The drives that the present pass has yet to go through, the next one last, and where it is in each.
    pass: RefCell<Vec<(Rc<Volume>, ObjectId)>>,
    is_pass_wanted: Cell<bool>,
    work: Signal,
}

impl Drives {
    /// Has the mover go through all copies, and drops any pass that is under way.
    pub(crate) fn start_pass(&self) {
        let mut volumes = self.serving().to_vec();
        if volumes.len() == 1 {
            volumes.clear();
        }
        volumes.sort_by_key(|volume| volume.is_shedding());
        for volume in &volumes {
            volume.store.incomplete().into_iter().for_each(|object| self.unite_if_split(object));
        }
        self.mover.pass.replace(volumes.into_iter().map(|volume| (volume, ObjectId::default())).collect());
        self.mover.work.notify();
    }

    /// The same, but after any that is under way.
    pub(crate) fn request_pass(&self) {
        self.mover.pass.borrow_mut().sort_by_key(|(volume, _)| volume.is_shedding());
        self.mover.is_pass_wanted.set(true);
        self.mover.work.notify();
    }

    pub(crate) fn unite_if_split(&self, object: ObjectId) {
        if self.holding(object).len() < 2 {
            return;
        }
        if self.mover.split.borrow().len() < SPLIT_MAX {
            self.mover.split.borrow_mut().insert(object);
            self.mover.work.notify();
        } else {
            self.request_pass();
        }
    }

    /// The drive that is to take an object's changes in place of `best`, if they have outrun its move there.
    pub(crate) fn diversion(&self, object: ObjectId, best: &Rc<Volume>) -> Option<Rc<Volume>> {
        let target = self.mover.outrun.borrow().contains(&object).then(|| self.destination(object, best))?;
        target.store.info(object).is_some_and(|copy| !copy.damaged).then_some(target)
    }

    pub(crate) fn holding(&self, object: ObjectId) -> Volumes {
        self.serving.borrow().iter().filter(|volume| volume.store.info(object).is_some()).cloned().collect()
    }

    pub(crate) async fn move_copies(self: Rc<Self>) {
        let (mover, mut pause) = (&self.mover, PASS_PAUSE_MIN);
        let has_work = || !mover.split.borrow().is_empty() || !mover.pass.borrow().is_empty();
        loop {
            if !has_work() {
                if !mover.is_pass_wanted.get() {
                    pause = PASS_PAUSE_MIN;
                    mover.work.until(|| (has_work() || mover.is_pass_wanted.get()).then_some(())).await;
                } else if self.rt.timeout(pause, mover.work.until(|| has_work().then_some(()))).await.is_err()
                {
                    pause = (pause * 2).min(PASS_PAUSE_MAX);
                    mover.is_pass_wanted.set(false);
                    self.start_pass();
                }
                continue;
            }
            let moves = stream::iter(self.next_objects()).map(|object| self.settle(object, false));
            let outcomes: Vec<bool> = moves.buffer_unordered(MOVES_AT_ONCE).collect().await;
            if outcomes.contains(&false) {
                mover.is_pass_wanted.set(true);
            }
            if outcomes.contains(&true) {
                pause = PASS_PAUSE_MIN;
            }
            yield_now().await;
        }
    }

    /// Some split objects, and the next that the pass finds out of place.
    fn next_objects(&self) -> BTreeSet<ObjectId> {
        let mut split = self.mover.split.borrow_mut();
        let mut objects: BTreeSet<_> =
            std::iter::from_fn(|| split.pop_first()).take(MOVES_PER_STEP - 1).collect();
        let mut pass = self.mover.pass.borrow_mut();
        let Some((volume, from)) = pass.last_mut() else { return objects };
        let copies = volume.store.scan(*from, COPIES_PER_STEP + 1);
        for (seen, object) in copies.into_iter().map(|copy| copy.object).enumerate() {
            if seen == COPIES_PER_STEP || objects.len() == MOVES_PER_STEP {
                *from = object;
                return objects;
            }
            if self.needs_move(volume, object) {
                objects.insert(object);
            }
        }
        pass.pop();
        objects
    }

    fn needs_move(&self, volume: &Rc<Volume>, object: ObjectId) -> bool {
        // Of two copies, at least one isn't on the preferred drive. So that one's drive finds the pair.
        let is_preferred = self.order(object).first().is_some_and(|first| Rc::ptr_eq(first, volume));
        if is_preferred && !volume.is_shedding() {
            return false;
        }
        // A staged object will soon be dead, and is of most use where it is.
        let may_stay = object.is_staged() && !volume.is_draining.get();
        self.holding(object).len() > 1 || !(may_stay || Rc::ptr_eq(&self.destination(object, volume), volume))
    }

    /// Says whether the object is then on one drive alone, the right one. If it `must_stay`, its copies are united
    /// where the best one is.
    async fn settle(&self, object: ObjectId, must_stay: bool) -> bool {
        let Some((current, best)) = self.best(object) else {
            self.mover.outrun.borrow_mut().remove(&object);
            return true;
        };
        // A block that fails today may read tomorrow, but only where it is. Peers will have replaced it sooner.
        let stays = must_stay || best.damaged;
        let target = if stays { current.clone() } else { self.destination(object, &current) };
        let mut sources = self.holding(object);
        sources.retain(|source| !Rc::ptr_eq(source, &target));
        let (mut is_settled, mut is_blocked) = (!stays, false);
        let (mut has_come_back, mut has_gained, mut pause) = (false, false, Duration::ZERO);
        let had_copy = target.store.info(object).is_some() || sources.len() > 1;
        for source in &sources {
            pause += self.copy_between(source, &target, object).await.unwrap_or_default();
            let began = self.rt.now();
            let proof = prove_redundant(source, &target, object, &mut has_gained).await;
            pause += self.rt.now() - began;
            // The holder may have dropped it meanwhile, and doesn't expect to have it again.
            has_come_back |= source.store.info(object).is_none();
            is_blocked |= proof.is_some() && target.store.info(object).is_some_and(|copy| copy.damaged);
            is_settled &= drop_source(source, &target, object, proof);
        }
        let has_grown = current.store.info(object).is_some_and(|now| now.coverage != best.coverage);
        if has_grown && !Rc::ptr_eq(&target, &current) && target.store.info(object).is_some() {
            self.mover.outrun.borrow_mut().insert(object);
            self.unite_if_split(object);
        } else {
            self.mover.outrun.borrow_mut().remove(&object);
        }
        if had_copy && !sources.is_empty() {
            self.filled.add(object);
        }
        // A lesser copy may have had blocks that the best had replaced.
        has_gained |= has_come_back || (had_copy && is_settled && !Rc::ptr_eq(&target, &current));
        if self.info(object).is_some_and(|now| has_gained || now.coverage != best.coverage) {
            self.changes.borrow_mut().gained.insert(object.partition());
            self.changed.notify();
        }
        // Only now, so that the source has no time to grow between the copy and its removal.
        self.rt.sleep(pause).await;
        // The target's damage is in blocks that the best copy has freed, and peers mend only the best. So the target's
        // copy must go first, on a proof of its own. A later pass then moves the object.
        if is_blocked && !Rc::ptr_eq(&target, &current) {
            return Box::pin(self.settle(object, true)).await;
        }
        is_settled
    }

    /// Gives the target what it lacks of the source's copy. `None` if that was cut short.
    ///
    /// Guests have the drives for at least half of the time, however quick those are. So each chunk is followed by
    /// a pause as long as it took. The last one's is returned, for the caller to make.
    async fn copy_between(&self, source: &Volume, target: &Volume, object: ObjectId) -> Option<Duration> {
        let (transfer, wanted) = (target.store.transfer(object), source.store.info(object)?.coverage);
        let sound = target.store.info(object).filter(|copy| !copy.damaged).map(|copy| copy.coverage);
        if sound.as_ref().is_some_and(|sound| sound.includes(&wanted)) {
            return Some(Duration::ZERO);
        }
        let (except, mut from) = (sound.unwrap_or_default(), Some((0, Position::ZERO)));
        let mut pause = None;
        while let Some(start) = from {
            if let Some(pause) = pause {
                self.rt.sleep(pause).await;
            }
            let began = self.rt.now();
            let chunk =
                source.attempt(source.store.export(object, &except, start, CHUNK_BYTES)).await?.ok()?;
            if !chunk.coverage.includes(&wanted) {
                return None;
            }
            from = chunk.next;
            let has_data = |block: &&Block| matches!(block.content, Content::Data(_));
            let bytes = chunk.blocks.iter().filter(has_data).count() * BLOCK_SIZE;
            let gained = if from.is_none() { wanted.clone() } else { Coverage::default() };
            let stored = target.attempt(transfer.fill(gained, chunk.blocks)).await?;
            if stored == Err(WriteError::Full) {
                self.note_refusal(target);
            }
            stored.ok()?;
            source.moved_bytes.update(|total| total + bytes as u64);
            pause = Some(self.rt.now() - began);
        }
        pause
    }
}

/// Has the target read, or else take, every block that the source has, once it covers as much.
async fn prove_redundant(
    source: &Volume,
    target: &Volume,
    object: ObjectId,
    has_gained: &mut bool,
) -> Option<Redundant> {
    let covered = target.store.info(object)?.coverage;
    covered.includes(&source.store.info(object)?.coverage).then_some(())?;
    let fetch = async |wanted: &[_]| source.store.export_blocks(object, wanted).await.unwrap_or_default();
    let proof = source.store.prove_redundant(object, &covered, async |evidence| {
        let reconciled = target.attempt(target.store.reconcile(object, &evidence, fetch)).await??;
        *has_gained |= reconciled.has_gained;
        Some(reconciled.lacking.into_iter().collect())
    });
    source.attempt(proof).await?
}

/// Says whether the source's copy is gone.
fn drop_source(source: &Volume, target: &Volume, object: ObjectId, proof: Option<Redundant>) -> bool {
    // A block that fails in both today may read in the source tomorrow.
    if target.is_serving() && target.store.info(object).is_some_and(|copy| !copy.damaged) {
        if broken(Rule::MoveDropsGrownCopy) {
            source.store.remove(object);
        }
        proof.map(Redundant::remove);
    }
    source.store.info(object).is_none()
}

#[cfg(test)]
mod tests {
    use kelpie_node_api::{DriveAction, DriveCommand};
    use kelpie_store::Space;
    use kelpie_types::{BlockData, BlockMask, Change};

    use super::*;
    use crate::Config;

    /// Drops the node's only copy `delay` after its drive began to drain. Says whether the move brought it back.
    fn drop_while_moving(blocks: u16, delay: Duration) -> bool {
        let world = kelpie_sim_env::World::new(0);
        let (machine, paths) = (world.machine("a:1"), ["/a".to_owned(), "/b".to_owned()]);
        paths.iter().for_each(|path| drop(machine.mount_new(path)));
        let process = machine.boot();
        let (env, mounts) = (process.env(), Rc::new(process.clone()));
        let config = Config { data_path: "/data".into(), paths: paths.into(), repair_after: Duration::MAX };
        world.run(async {
            let drives =
                Drives::open(env.rt.clone(), env.folder, mounts, config, Default::default()).await.unwrap();
            drives.serve_for_test().await;
            env.rt.sleep(Duration::from_secs(1)).await;
            let (object, coverage) = (ObjectId::default(), Coverage::span(Position(4), Position(5)));
            let block = |index| {
                let content = Content::Data(BlockData::new(object, index, vec![1; BLOCK_SIZE].into()));
                Block { index, position: Position(5), floor: Position(4), content }
            };
            let blocks = (0..blocks).map(block).collect();
            drives.merge(vec![Change { object, coverage, blocks }], Space::Normal).await.unwrap();

            let listed = drives.describe();
            let path = listed.drives.into_iter().find(|drive| drive.objects == 1).unwrap().path;
            let drain =
                DriveCommand { path, action: DriveAction::Drain { on: true }, revision: listed.revision };
            drives.execute(drain).await.unwrap();
            env.rt.sleep(delay).await;
            drives.changes.take();
            assert!(drives.info(object).is_some());
            drives.holding(object).iter().for_each(|volume| volume.store.remove(object));
            env.rt.sleep(Duration::from_secs(1)).await;
            let is_back = drives.info(object).is_some();
            let is_reported = drives.changes.take().gained.contains(&object.partition());
            assert_eq!(is_back, is_reported, "after {delay:?}: a copy came back unnoticed");
            is_back
        })
    }

    #[test]
    fn damage_in_a_block_that_only_the_target_has_does_not_hold_up_a_move() {
        let world = kelpie_sim_env::World::new(0);
        let (machine, paths) = (world.machine("a:1"), ["/a".to_owned(), "/b".to_owned()]);
        let devices = paths.each_ref().map(|path| machine.mount_new(path));
        let process = machine.boot();
        let (env, mounts) = (process.env(), Rc::new(process.clone()));
        let config = Config { data_path: "/data".into(), paths: paths.into(), repair_after: Duration::MAX };
        world.run(async {
            let drives =
                Drives::open(env.rt.clone(), env.folder, mounts, config, Default::default()).await.unwrap();
            drives.serve_for_test().await;
            env.rt.sleep(Duration::from_secs(1)).await;
            let (object, position) = (ObjectId::default(), Position(5));
            let data = |index| BlockData::new(object, index, vec![1; BLOCK_SIZE].into());
            let block =
                |index| Block { index, position, floor: Position::ZERO, content: Content::Data(data(index)) };
            let write = async |volume: &Volume, count: u16| {
                let (coverage, blocks) =
                    (Coverage::span(Position::ZERO, position), (0..count).map(block).collect());
                volume.store.merge(vec![Change { object, coverage, blocks }], Space::Normal).await.unwrap();
            };
            let order = drives.order(object);
            write(&order[0], 2).await;
            for device in &devices {
                if let Some(bytes) = device.read_file("store-data-0") {
                    (0..bytes.len() as u64)
                        .step_by(BLOCK_SIZE)
                        .for_each(|at| device.break_sector("store-data-0", at));
                }
            }
            order[0].store.verify(object).await.unwrap();
            assert!(drives.info(object).unwrap().damaged);
            write(&order[1], 1).await;

            drives.start_pass();
            env.rt.sleep(Duration::from_secs(30)).await;
            assert!(order[1].store.info(object).is_none(), "the move never ended");
            assert!(!order[0].store.info(object).unwrap().damaged);
            let mut first = BlockMask::default();
            first.insert(0..1);
            assert!(drives.read(object, position, &first).await.unwrap() == [data(0)]);
        })
    }

    #[test]
    fn a_copy_that_a_move_brings_back_after_it_was_dropped_is_reported() {
        let outcomes: Vec<_> =
            (0..40).map(|step| drop_while_moving(1, Duration::from_micros(100 * step))).collect();
        assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
    }

    #[test]
    fn so_is_what_is_left_of_a_move_that_was_interrupted() {
        let blocks = (2 * CHUNK_BYTES / BLOCK_SIZE + 1) as u16;
        let outcomes: Vec<_> =
            (0..80).map(|step| drop_while_moving(blocks, Duration::from_micros(100 * step))).collect();
        assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
    }
}
