//! Reading and listing the node's copies, wherever they are. Each method does what the store's of that name does.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::DriveState;
use kelpie_store::{
    CopyDamage, CopyInfo, Evidence, Export, OnDamage, ReadError, Redundant, Store, Usage, Verified,
    VerifyCursor,
};
use kelpie_types::{Block, BlockData, BlockMask, BlockRuns, Coverage, ObjectId, Partition, Pin, Position};
use serde::{Deserialize, Serialize};

use crate::Drives;
use crate::drive::Volume;

/// Whether a node has a copy of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Held(CopyInfo),
    /// All its drives serve, and none has a copy.
    Absent,
    /// The drives that serve have none, but another may.
    Unknown,
}

impl Presence {
    /// For callers that look for a copy to use, and conclude nothing from finding none.
    pub fn held(self) -> Option<CopyInfo> {
        match self {
            Self::Held(copy) => Some(copy),
            Self::Absent | Self::Unknown => None,
        }
    }
}

impl Drives {
    pub async fn read(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<Vec<BlockData>, ReadError> {
        self.read_runs(object, version, blocks).await.map(BlockRuns::into_blocks)
    }

    /// Any copy that serves the version will do, so this seldom looks beyond the preferred drive.
    pub async fn read_runs(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<BlockRuns, ReadError> {
        let mut refusal = ReadError::Unknown;
        for volume in self.order(object) {
            match volume.attempt(volume.store.read_runs(object, version, blocks)).await {
                None | Some(Err(ReadError::Unknown)) => {}
                // After a salvage, even a block that is gone from one copy may be in another.
                Some(Err(error)) if refusal != ReadError::Gone => refusal = error,
                Some(Err(_)) => {}
                Some(Ok(blocks)) => return Ok(blocks),
            }
        }
        self.note_refused_read(object, version, blocks);
        Err(refusal)
    }

    /// `None` if there is no copy, or its drive is taken out of service meanwhile.
    async fn on_best<T>(&self, object: ObjectId, work: impl AsyncFnOnce(&Store) -> T) -> Option<T> {
        let (volume, _) = self.best(object)?;
        volume.attempt(work(&volume.store)).await
    }

    async fn read_best<T>(
        &self,
        object: ObjectId,
        work: impl AsyncFnOnce(&Store) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        self.on_best(object, work).await.unwrap_or(Err(ReadError::Unknown))
    }

    pub async fn has_outrun(&self, object: ObjectId, pins: &[Pin]) -> bool {
        self.on_best(object, async |store| store.has_outrun(object, pins).await).await.unwrap_or(false)
    }

    pub async fn missed(
        &self,
        object: ObjectId,
        pins: &[Pin],
        counts_gone: bool,
    ) -> Result<Vec<BlockMask>, ReadError> {
        self.read_best(object, async |store| store.missed(object, pins, counts_gone).await).await
    }

    pub async fn unchanged(
        &self,
        object: ObjectId,
        since: Position,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<BlockMask, ReadError> {
        self.read_best(object, async |store| store.unchanged(object, since, version, blocks).await).await
    }

    pub async fn unwritten(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> Result<(Position, BlockMask), ReadError> {
        // The best copy may end before a patch that there is no room to unite it with.
        let reach = |volume: &Rc<Volume>| Some(volume.store.info(object)?.coverage.unbroken_since(version));
        let copies = self.order(object).into_iter().filter_map(|volume| Some((reach(&volume)?, volume)));
        let (_, volume) = copies.min_by_key(|&(since, _)| since).ok_or(ReadError::Unknown)?;
        volume
            .attempt(volume.store.unwritten(object, version, blocks))
            .await
            .unwrap_or(Err(ReadError::Unknown))
    }

    /// The coverage of each copy. It is for finding blocks to read, and proves nothing.
    pub fn pieces(&self, object: ObjectId) -> Vec<Coverage> {
        self.serving().iter().filter_map(|volume| Some(volume.store.info(object)?.coverage)).collect()
    }

    pub async fn export(
        &self,
        object: ObjectId,
        except: &Coverage,
        from: (u16, Position),
        bytes_max: usize,
    ) -> Result<Export, ReadError> {
        self.read_best(object, async |store| store.export(object, except, from, bytes_max).await).await
    }

    pub async fn damaged_blocks(&self, object: ObjectId) -> Vec<(u16, Position)> {
        self.on_best(object, async |store| store.damaged_blocks(object).await).await.unwrap_or_default()
    }

    /// It also fails for a copy in which a check has seen damage, and left it unmarked.
    pub async fn known_damage(&self, object: ObjectId) -> Result<CopyDamage, ReadError> {
        let damage = self.read_best(object, async |store| store.known_damage(object).await).await?;
        if self.has_seen_damage(object) { Err(ReadError::Damaged) } else { Ok(damage) }
    }

    /// What it describes is the very copy that was read, whatever other drives have.
    pub async fn find_damage(&self, object: ObjectId) -> Result<CopyDamage, ReadError> {
        self.read_best(object, async |store| store.find_damage(object).await).await
    }

    /// In any of the copies: a write may be only in a patch that there is no room to unite with the best.
    pub async fn has_any_write_intact(
        &self,
        object: ObjectId,
        wanted: &BTreeSet<(u16, Position)>,
    ) -> Result<bool, ReadError> {
        let copies = self.holding(object);
        let mut outcome = if copies.is_empty() { Err(ReadError::Unknown) } else { Ok(false) };
        for volume in copies {
            match volume.attempt(volume.store.has_any_write_intact(object, wanted)).await {
                Some(Ok(true)) => return Ok(true),
                Some(Ok(false)) => {}
                Some(Err(error)) => outcome = Err(error),
                None => outcome = Err(ReadError::Unknown),
            }
        }
        outcome
    }

    /// It is about the best copy alone. A lesser one may have a patch that the best lacks, and needs a proof of its own.
    pub async fn prove_redundant(
        &self,
        object: ObjectId,
        covered: &Coverage,
        reconcile: impl AsyncFnOnce(Evidence) -> Option<BTreeSet<(u16, Position)>>,
    ) -> Option<Redundant> {
        self.on_best(object, async |store| store.prove_redundant(object, covered, reconcile).await).await?
    }

    /// Those that the best copy has nothing for come from the others.
    pub async fn export_blocks(
        &self,
        object: ObjectId,
        wanted: &[(u16, Position)],
    ) -> Result<Vec<Block>, ReadError> {
        let (best, _) = self.best(object).ok_or(ReadError::Unknown)?;
        let others = self.holding(object).into_iter().filter(|volume| !Rc::ptr_eq(volume, &best));
        let export = async |volume: &Volume, wanted: &[(u16, Position)]| {
            volume
                .attempt(volume.store.export_blocks(object, wanted))
                .await
                .unwrap_or(Err(ReadError::Unknown))
        };
        let mut blocks = export(&best, wanted).await?;
        for volume in others {
            let mut missing = wanted.to_vec();
            missing.retain(|&(index, position)| {
                !blocks.iter().any(|it| it.index == index && it.floor < position && position <= it.position)
            });
            blocks.extend(export(&volume, &missing).await.unwrap_or_default());
            blocks.sort_by_key(|block| (block.index, block.position));
            blocks.dedup_by_key(|block| (block.index, block.position));
        }
        Ok(blocks)
    }

    pub async fn verify(&self, object: ObjectId) -> Result<u64, ReadError> {
        self.read_best(object, async |store| store.verify(object).await).await
    }

    pub async fn verify_step(
        &self,
        object: ObjectId,
        from: VerifyCursor,
        on_damage: OnDamage,
    ) -> Result<Verified, ReadError> {
        self.read_best(object, async |store| store.verify_step(object, from, on_damage).await).await
    }

    pub async fn retry(&self, object: ObjectId) {
        self.on_best(object, async |store| store.retry(object).await).await;
    }

    pub async fn unpinned(
        &self,
        object: ObjectId,
        after: Position,
        as_of: Position,
        pins: &[Pin],
    ) -> Result<u64, ReadError> {
        self.read_best(object, async |store| store.unpinned(object, after, as_of, pins).await).await
    }

    /// What the node tells others of its copy, and the only proof that it has none.
    pub fn look_up(&self, object: ObjectId) -> Presence {
        match self.info(object) {
            Some(copy) => {
                Presence::Held(CopyInfo { damaged: copy.damaged || self.has_seen_damage(object), ..copy })
            }
            None if self.all_serve() => Presence::Absent,
            None => Presence::Unknown,
        }
    }

    /// The copy that can be used just now. `None` proves nothing: see [`look_up`](Self::look_up).
    pub fn info(&self, object: ObjectId) -> Option<CopyInfo> {
        self.best(object).map(|(_, copy)| copy)
    }

    /// Even on a drive that is stalled, as its store's writer may be by waiting for that very map.
    pub fn is_map_on_bad_sectors(&self, object: ObjectId) -> bool {
        self.adopted().iter().any(|volume| volume.store.is_map_on_bad_sectors(object))
    }

    /// The objects that stalled drives have such a copy of.
    pub fn stalled_on_bad_sectors(&self) -> Vec<ObjectId> {
        let unreadable = |volume: Rc<Volume>| {
            volume.store.damaged().into_iter().filter(move |&it| volume.store.is_map_on_bad_sectors(it))
        };
        self.adopted().into_iter().filter(|volume| !volume.is_serving()).flat_map(unreadable).collect()
    }

    /// What all the stores give, sorted and without repeats.
    fn union<T: Ord>(&self, of_store: impl Fn(&Store) -> Vec<T>) -> Vec<T> {
        let mut all: Vec<T> = self.serving().iter().flat_map(|volume| of_store(&volume.store)).collect();
        all.sort();
        all.dedup();
        all
    }

    /// The best copy of each object that some store gives, in order.
    fn best_of(&self, of_store: impl Fn(&Store) -> Vec<CopyInfo>) -> Vec<CopyInfo> {
        let mut all: Vec<_> = self.serving().iter().flat_map(|volume| of_store(&volume.store)).collect();
        all.sort_by_key(|copy| copy.object);
        all.dedup_by(|later, kept| {
            let is_duplicate = later.object == kept.object;
            if is_duplicate {
                *kept = self.info(kept.object).expect("it has just been listed");
            }
            is_duplicate
        });
        all
    }

    pub fn partitions(&self) -> Vec<Partition> {
        self.union(Store::partitions)
    }

    pub fn list(&self, partition: Partition) -> Vec<CopyInfo> {
        self.best_of(|store| store.list(partition))
    }

    pub fn scan(&self, from: ObjectId, limit: usize) -> Vec<CopyInfo> {
        let mut copies = self.best_of(|store| store.scan(from, limit));
        copies.truncate(limit);
        copies
    }

    /// An object with copies on two drives counts twice.
    pub fn count(&self, partition: Partition) -> usize {
        self.serving.borrow().iter().map(|volume| volume.store.count(partition)).sum()
    }

    /// An object with copies on two drives makes it differ from other nodes', which then compare lists.
    pub fn digest(&self, partition: Partition) -> u64 {
        self.serving.borrow().iter().map(|volume| volume.store.digest(partition)).fold(0, u64::wrapping_add)
    }

    /// With the objects whose best copy lacks a patch that is on another drive.
    pub fn incomplete(&self) -> Vec<ObjectId> {
        self.union(|store| {
            let mut objects = store.incomplete();
            objects.retain(|&object| {
                let copies = self.info(object).zip(store.info(object));
                copies.is_some_and(|(best, it)| {
                    !best.coverage.is_whole() || !best.coverage.includes(&it.coverage)
                })
            });
            objects
        })
    }

    pub fn damaged(&self) -> Vec<ObjectId> {
        let mut objects = self.union(Store::damaged);
        objects.retain(|&object| self.info(object).is_some_and(|best| best.damaged));
        objects
    }

    pub fn take_forgotten(&self) -> Vec<ObjectId> {
        self.union(Store::take_forgotten)
    }

    /// The longest of any serving drive. One that stalls stops serving, unless it is the last.
    pub fn stall(&self) -> Duration {
        self.serving.borrow().iter().map(|volume| volume.store.stall()).max().unwrap_or_default()
    }

    /// The latest of any serving drive.
    pub fn last_stall(&self) -> Option<kelpie_env::Instant> {
        self.serving.borrow().iter().filter_map(|volume| volume.store.last_stall()).max()
    }

    pub fn is_in_surge(&self) -> bool {
        self.serving.borrow().iter().any(|volume| volume.store.is_in_surge())
    }

    /// A stalled drive counts until it is given up, so that a hiccup doesn't change the node's size.
    pub fn usage(&self) -> Usage {
        let mut listed = self.listed();
        listed.retain(|drive| matches!(drive.state(), DriveState::Ok | DriveState::Stalled));
        let volumes =
            listed.iter().filter(|drive| !drive.is_given_up.get()).filter_map(|drive| drive.volume());
        let (draining, staying): (Vec<_>, Vec<_>) = volumes.partition(|volume| volume.is_draining.get());
        let (draining_usage, staying_usage) = (sum(&draining), sum(&staying));
        Usage {
            objects: draining_usage.objects + staying_usage.objects,
            used_bytes: draining_usage.used_bytes + staying_usage.used_bytes,
            // With nowhere to go, a drain waits, and its drive takes writes as before.
            free_bytes: match staying.is_empty() {
                true => draining_usage.free_bytes,
                false => staying_usage.free_bytes.saturating_sub(draining_usage.used_bytes),
            },
        }
    }
}

fn sum(volumes: &[Rc<Volume>]) -> Usage {
    volumes.iter().map(|volume| volume.store.usage()).fold(Usage::default(), |sum, usage| Usage {
        objects: sum.objects + usage.objects,
        used_bytes: sum.used_bytes + usage.used_bytes,
        free_bytes: sum.free_bytes + usage.free_bytes,
    })
}

#[cfg(test)]
mod tests {
    use kelpie_store::Space;
    use kelpie_types::{BLOCK_SIZE, Change, Content};

    use super::*;
    use crate::Config;

    #[test]
    fn a_write_is_found_in_a_patch_that_has_yet_to_be_united_with_the_best_copy() {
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
            // Behind the mover's back. Each drive has one write, to a block of its own.
            let (object, writes) = (ObjectId::default(), [(0, Position(1)), (1, Position(2))]);
            for (volume, (index, position)) in drives.serving().iter().zip(writes) {
                let content = Content::Data(BlockData::new(object, index, vec![1; BLOCK_SIZE].into()));
                let blocks = vec![Block { index, position, floor: Position::ZERO, content }];
                let coverage = Coverage::span(Position(position.0 - 1), position);
                volume.store.merge(vec![Change { object, coverage, blocks }], Space::Normal).await.unwrap();
            }
            for write in writes {
                assert_eq!(
                    drives.has_any_write_intact(object, &[write].into()).await,
                    Ok(true),
                    "it is denied"
                );
            }
            let blocks = drives.export_blocks(object, &writes).await.unwrap();
            assert_eq!(Vec::from_iter(blocks.iter().map(|block| (block.index, block.position))), writes);
            assert_eq!(drives.pieces(object).len(), 2);
            let evidence = drives.best(object).unwrap().0.store.evidence(object).await.unwrap();
            let reconciled = drives.reconcile(object, &evidence, async |_: &[_]| Vec::new()).await;
            assert_eq!(reconciled.expect("no other node could drop its copy").lacking, []);
            let all = Coverage::span(Position::ZERO, Position(2));
            let proof = drives.prove_redundant(object, &all, async |_| Some(BTreeSet::new())).await;
            assert!(proof.unwrap().remove());
            assert_eq!(drives.pieces(object).len(), 1, "a patch went on the proof for another copy");
            assert_eq!(drives.has_any_write_intact(object, &[(1, Position(1))].into()).await, Ok(false));
        });
    }
}
