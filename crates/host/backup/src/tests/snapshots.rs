//! Backups of an operator's snapshots in any order, and prunes that look at one disk, over a faulty store.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use object_store::ObjectStoreExt;

use super::disk::{Image, MemoryDisk, Truth, restore};
use super::store::{DELAY_MAX, Faults, all_files, connect, files_but_markers};
use super::{all_but, key, named, prune};
use crate::disks::Snapshots;
use crate::error::{Error, Result};
use crate::format::{File, Id, Increment};
use crate::{Creation, Pruning, Repository, Selection};

async fn take(disk: &MemoryDisk<'_>) -> String {
    disk.take_snapshot(&format!("own-{}", Id::random())).await.unwrap().1.name
}

/// Gives how many bytes it read.
async fn back_up(disk: &MemoryDisk<'_>, snapshot: &str, repository: &Repository, name: &str) -> Result<u64> {
    let mut creation = Creation::new(repository, "vm", &|_, _| {});
    creation.snapshot = Some(snapshot);
    Box::pin(creation.back_up(disk, name, false)).await.map(|it| it.bytes_read)
}

async fn prune_disk(
    repository: &Repository,
    disk: &str,
    selection: Selection,
    unfinished: bool,
) -> Result<Vec<String>> {
    let mut pruning = Pruning::new(repository);
    pruning.disk = Some(disk);
    Box::pin(pruning.run(selection, unfinished)).await.map(|it| it.deleted)
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_sends_its_change_and_an_older_one_never_outranks_a_newer() {
    let (files, truth) = (Arc::default(), Truth::default());
    let (disk, repository) =
        (MemoryDisk::new(&truth), connect(&files, Faults::default(), &mut Rng::with_seed(1)));
    let mut taken = Vec::new();
    for block in 0..3 {
        disk.state.borrow_mut().image[block] = 7;
        taken.push(take(&disk).await);
    }
    assert_eq!(back_up(&disk, &taken[0], &repository, "a").await.unwrap(), 24 << 12);
    disk.state.borrow_mut().name = "renamed".into();
    assert_eq!(back_up(&disk, &taken[2], &repository, "c").await.unwrap(), 2 << 12);
    assert_eq!(back_up(&disk, &taken[1], &repository, "b").await.unwrap(), 1 << 12);
    assert_eq!(disk.snapshots().await.unwrap().len(), 3);
    assert_eq!(prune_disk(&repository, "renamed", all_but(1), false).await.unwrap(), ["b"]);
    assert_eq!(prune_disk(&repository, "vm", all_but(1), false).await.unwrap(), ["a"]);
    let kept = repository.backups_of("renamed").await.unwrap().backups;
    assert_eq!(restore(&repository, &kept[0]).await.unwrap(), disk.state.borrow().image);
}

#[tokio::test(start_paused = true)]
async fn a_pruned_increment_of_an_earlier_release_keeps_what_its_unlisted_child_needs() {
    let (files, truth) = (Arc::default(), Truth::default());
    let (disk, repository) =
        (MemoryDisk::new(&truth), connect(&files, Faults::default(), &mut Rng::with_seed(1)));
    let ids = [disk.back_up(&repository, "old", false).await, disk.back_up(&repository, "new", false).await];
    for id in ids.map(Result::unwrap) {
        let record: Increment = repository.read(File::Increment(id)).await.unwrap();
        repository.write(File::Increment(id), Increment { source: None, ..record }).await.unwrap();
    }
    for it in all_files(&files).await {
        if let Some(File::Child(..) | File::Entry(..) | File::AllEntered) = File::parse(it.location.as_ref())
        {
            files.delete(&it.location).await.unwrap();
        }
    }
    assert_eq!(repository.backups_of("vm").await.unwrap().backups.len(), 2);
    prune(&repository, named(&["old"]), false).await.unwrap();
    assert!(repository.exists(File::AllEntered).await.unwrap());
    let kept = repository.backups_of("vm").await.unwrap().backups;
    assert_eq!(restore(&repository, &kept[0]).await.unwrap(), disk.state.borrow().image);
}

/// Of a backup: its disk, its snapshot's place in that disk's history, and its contents.
type Facts = (usize, u64, Image);

struct World<'a> {
    disks: [MemoryDisk<'a>; 2],
    keep: usize,
    facts: RefCell<BTreeMap<String, Facts>>,
    acknowledged: RefCell<BTreeSet<String>>,
    pruned: RefCell<BTreeSet<String>>,
}

impl World<'_> {
    async fn command(&self, keyed: &Repository, keyless: &Repository, random: &mut Rng) -> Result {
        let (nth, disk_name) = (random.usize(..2), format!("vm{}", random.u8(..3)));
        let (disk, pruner) = (&self.disks[nth], if random.bool() { keyed } else { keyless });
        let any_snapshot = random.choice(disk.state.borrow().snapshots.iter()).cloned();
        let any_backup = random.choice(self.facts.borrow().keys()).cloned();
        match (random.u8(..12), any_snapshot, any_backup) {
            (0, ..) => drop(prune_disk(pruner, &disk_name, named(&[]), true).await?),
            (1, _, Some(name)) => {
                self.pruned.borrow_mut().insert(name.clone());
                prune(pruner, named(&[&name]), false).await?;
            }
            (2..5, ..) => drop(prune_disk(pruner, &disk_name, all_but(self.keep), false).await?),
            (5, Some((snapshot, _)), _) => disk.delete_snapshot(&snapshot.name).await?,
            (choice, any, _) => {
                disk.scribble(random);
                disk.state.borrow_mut().name = disk_name;
                take(disk).await;
                let newest = disk.state.borrow().snapshots.last().cloned();
                let (snapshot, image) = any.filter(|_| choice < 8).or(newest).unwrap();
                let name = Id::random().to_string();
                self.facts.borrow_mut().insert(name.clone(), (nth, snapshot.position.unwrap(), image));
                back_up(disk, &snapshot.name, keyed, &name).await?;
                self.acknowledged.borrow_mut().insert(name);
            }
        }
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn every_backup_of_a_snapshot_that_should_be_kept_restores() {
    let (mut kept, mut deleted) = (0, 0);
    for seed in super::seeds(60) {
        let (files, truth, mut random) = (Arc::default(), Truth::default(), Rng::with_seed(seed));
        fastrand::seed(random.u64(..));
        let world = World {
            disks: [(); 2].map(|()| MemoryDisk::new(&truth)),
            keep: random.usize(1..=2),
            facts: RefCell::default(),
            acknowledged: RefCell::default(),
            pruned: RefCell::default(),
        };
        world.disks[1].state.borrow_mut().id = seed % 3;
        let key = (seed % 2 == 0).then(|| key(1));
        let operate = async |mut random: Rng| {
            for _ in 0..20 {
                let mut sometimes = |chance| if random.u8(..3) == 0 { chance } else { 0.0 };
                let (failure, stall, lie) = (sometimes(0.02), sometimes(0.05), sometimes(0.7));
                let faults = Faults { failure, stall, lie, ..Faults::default() };
                let keyed = connect(&files, faults, &mut random).with_key(key.clone());
                let keyless = connect(&files, faults, &mut random);
                let lifetime =
                    Duration::from_millis(if random.u8(..5) == 0 { random.u64(..600) } else { 1 << 30 });
                match tokio::time::timeout(lifetime, Box::pin(world.command(&keyed, &keyless, &mut random)))
                    .await
                {
                    Err(_)
                    | Ok(Ok(()) | Err(Error::Superseded | Error::Cluster(_) | Error::NoSuchBackup(_))) => {}
                    Ok(Err(Error::Store { .. })) if failure > 0.0 => {}
                    Ok(Err(Error::BadListing { .. })) if lie > 0.0 => {}
                    Ok(Err(error)) => panic!("seed {seed}: {error}"),
                }
            }
        };
        futures::future::join_all((0..3).map(|_| operate(random.fork()))).await;
        tokio::time::sleep(DELAY_MAX).await;

        let sound = connect(&files, Faults::default(), &mut random).with_key(key);
        let (facts, pruned, mut whole) = (world.facts.take(), world.pruned.take(), BTreeSet::new());
        for disk in ["vm0", "vm1", "vm2"] {
            for backup in sound.backups_of(disk).await.unwrap().backups {
                if let Ok(image) = restore(&sound, &backup).await {
                    assert_eq!(image, facts[backup.name()].2, "seed {seed}");
                    whole.insert(backup.manifest.name);
                }
            }
        }
        let is_accounted_for = |name: &String| whole.contains(name) || pruned.contains(name);
        for name in world.acknowledged.take().iter().filter(|it| !is_accounted_for(it)) {
            let (disk, position, _) = facts[name];
            let followers = facts
                .iter()
                .filter(|(other, it)| it.0 == disk && it.1 >= position && is_accounted_for(other));
            assert!(followers.count() >= world.keep, "seed {seed}: backup {name} is lost");
            deleted += 1;
        }
        kept += whole.len();
        let all = sound.backups().await.unwrap().backups;
        prune(&sound, named(&Vec::from_iter(all.iter().map(|it| it.name()))), true).await.unwrap();
        assert_eq!(files_but_markers(&files).await, [""; 0], "seed {seed}");
    }
    assert!(kept.min(deleted) > 120, "too few: {kept} were kept, and {deleted} deleted");
}
