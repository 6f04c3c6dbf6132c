//! Commands that overlap and are killed, over a faulty store, with renames, reused names, wrong clocks and disks that go
//! back in time. `BACKUP_SEEDS=FROM..TO` runs other seeds.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;

use super::disk::{MemoryDisk, State, Truth, restore};
use super::store::{DELAY_MAX, Faults, all_files, bytes_used, connect};
use super::{all_but, named, prune};
use crate::Repository;
use crate::error::{Error, Result};
use crate::format::{File, Id};

const ROUNDS: usize = 4;
const OPERATORS: usize = 3;
const COMMANDS: usize = 6;
const NAMES: u8 = 16;

#[derive(Clone, Copy, PartialEq)]
enum Damage {
    None,
    /// Files are lost or cut short.
    Lengths,
    /// Bytes change too, which a new backup can't notice.
    Rot,
}

struct World<'a> {
    seed: u64,
    files: Arc<InMemory>,
    truth: &'a Truth,
    disks: [MemoryDisk<'a>; 2],
    keep: usize,
    damage: Damage,
    /// In this round: the backups that were acknowledged, and the names that were pruned.
    acknowledged: RefCell<BTreeSet<Id>>,
    pruned_names: RefCell<BTreeSet<String>>,
}

impl World<'_> {
    async fn command(&self, repository: &Repository, random: &mut Rng) -> Result {
        let (disk, name) = (&self.disks[random.usize(..2)], format!("day-{}", random.u8(..NAMES)));
        match random.u8(..12) {
            0 => drop(prune(repository, named(&[]), true).await?),
            1 => {
                self.pruned_names.borrow_mut().insert(name.clone());
                prune(repository, named(&[&name]), false).await?;
            }
            2..5 => drop(prune(repository, all_but(self.keep), false).await?),
            _ => {
                disk.scribble(random);
                disk.state.borrow_mut().name = format!("vm{}", random.u8(..2));
                let id = disk.back_up(repository, &name, random.u8(..5) == 0).await?;
                self.acknowledged.borrow_mut().insert(id);
            }
        }
        Ok(())
    }

    async fn operate(&self, capacity: Option<u64>, mut random: Rng) {
        for _ in 0..COMMANDS {
            let mut sometimes = |chance| if random.u8(..3) == 0 { chance } else { 0.0 };
            let faults = Faults {
                failure: sometimes(0.03),
                stall: sometimes(0.05),
                lie: sometimes(0.7),
                capacity,
                ..Faults::default()
            };
            let repository = connect(&self.files, faults, &mut random);
            let lifetime =
                Duration::from_millis(if random.u8(..5) == 0 { random.u64(..600) } else { 1 << 30 });
            match tokio::time::timeout(lifetime, Box::pin(self.command(&repository, &mut random))).await {
                Err(_) | Ok(Ok(())) => {}
                Ok(Err(Error::Store { .. })) if faults.failure > 0.0 || capacity.is_some() => {}
                Ok(Err(Error::BadListing { .. })) if faults.lie > 0.0 => {}
                // Two backups of one disk at once may delete each other's snapshots.
                Ok(Err(
                    Error::Superseded | Error::Cluster(_) | Error::NameTaken(_) | Error::NoSuchBackup(_),
                )) => {}
                Ok(Err(error)) => panic!("seed {}: {error}", self.seed),
            }
        }
    }

    async fn harm_a_file(&self, random: &mut Rng) {
        let mut files = all_files(&self.files).await;
        let is_data = |file| matches!(file, Some(File::Pack(..) | File::Index(_) | File::Lengths(_)));
        files.retain(|it| it.size > 0 && is_data(File::parse(it.location.as_ref())));
        let Some(path) = random.choice(&files).map(|it| &it.location) else { return };
        let mut bytes = self.files.get(path).await.unwrap().bytes().await.unwrap().to_vec();
        let at = random.usize(..bytes.len());
        match (self.damage, random.bool()) {
            (Damage::None, _) => {}
            (Damage::Lengths, true) => return self.files.delete(path).await.unwrap(),
            (Damage::Rot, true) => bytes[at] ^= 1,
            (_, false) => bytes.truncate(at),
        }
        self.files.put(path, bytes.into()).await.unwrap();
    }

    /// The listed backups that restore. None may restore wrongly.
    async fn restorable(&self, repository: &Repository) -> BTreeSet<Id> {
        let mut whole = BTreeSet::new();
        for backup in repository.backups().await.unwrap().backups {
            if let Ok(image) = restore(repository, &backup).await {
                assert_eq!(image, self.truth.borrow()[&backup.id()].image, "seed {}", self.seed);
                whole.insert(backup.id());
            }
        }
        whole
    }

    /// Gives how many backups were rightly kept, and how many rightly deleted.
    async fn round(&self, random: &mut Rng) -> [usize; 2] {
        let sound = connect(&self.files, Faults::default(), random);
        self.harm_a_file(random).await;
        let mut owed = self.restorable(&sound).await;
        let capacity = (random.u8(..5) == 0).then_some(bytes_used(&self.files).await + random.u64(..2000));
        futures::future::join_all((0..OPERATORS).map(|_| self.operate(capacity, random.fork()))).await;
        tokio::time::sleep(DELAY_MAX).await;
        prune(&sound, named(&[]), false).await.unwrap_or_else(|error| panic!("seed {}: {error}", self.seed));

        owed.extend(self.acknowledged.take().into_iter().filter(|_| self.damage != Damage::Rot));
        let (whole, pruned_names, truth) =
            (self.restorable(&sound).await, self.pruned_names.take(), self.truth.borrow());
        let is_accounted_for = |id: &Id| whole.contains(id) || pruned_names.contains(&truth[id].name);
        for id in owed.iter().filter(|id| !is_accounted_for(id)) {
            let followers =
                truth.iter().filter(|(later, it)| it.past.contains(id) && is_accounted_for(later));
            assert!(followers.count() >= self.keep, "seed {}: backup {id} is lost", self.seed);
        }
        [owed.intersection(&whole).count(), owed.difference(&whole).count()]
    }

    /// With no room at all, everything can still be freed.
    async fn empty_the_store(&self, random: &mut Rng) {
        let full = connect(&self.files, Faults { capacity: Some(0), ..Faults::default() }, random);
        let all = full.backups().await.unwrap().backups;
        prune(&full, named(&Vec::from_iter(all.iter().map(|it| it.name()))), true).await.unwrap();
        let mut left = Vec::from_iter(all_files(&self.files).await.iter().map(|it| it.location.to_string()));
        left.retain(|it| !matches!(File::parse(it), Some(File::Seen(_) | File::AllSeen)));
        assert_eq!(left, [File::AllEntered, File::Marker].map(|it| it.to_string()), "seed {}", self.seed);
    }
}

#[tokio::test(start_paused = true)]
async fn every_backup_that_should_be_kept_restores() {
    let (seeds, mut kept, mut deleted) = (super::seeds(90), 0, 0);
    for seed in seeds.clone() {
        let (truth, mut random) = (Truth::default(), Rng::with_seed(seed));
        fastrand::seed(random.u64(..));
        let world = World {
            seed,
            files: Arc::default(),
            truth: &truth,
            disks: [(); 2].map(|()| MemoryDisk::new(&truth)),
            keep: random.usize(1..=2),
            damage: [Damage::None, Damage::Lengths, Damage::Rot][seed as usize % 3],
            acknowledged: RefCell::default(),
            pruned_names: RefCell::default(),
        };
        let mut moments = Vec::<State>::new();
        for _ in 0..ROUNDS {
            moments.extend(world.disks.iter().map(|it| it.state.borrow().clone()));
            let counts = Box::pin(world.round(&mut random)).await;
            (kept, deleted) = (kept + counts[0], deleted + counts[1]);
            let disk = &world.disks[random.usize(..2)];
            match random.u8(..4) {
                0 => disk.state.borrow_mut().history_id = None,
                1 => disk.branch(),
                // Folders are restored, perhaps as a drill beside the disk that they are from.
                _ => {
                    disk.state.replace(random.choice(&moments).unwrap().clone());
                    disk.branch();
                }
            }
        }
        world.empty_the_store(&mut random).await;
    }
    println!("{kept} backups were kept, and {deleted} deleted");
    assert!(kept.min(deleted) > 2 * seeds.count(), "too few: {kept} were kept, and {deleted} deleted");
}
