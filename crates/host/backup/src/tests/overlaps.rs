//! Trees of increments, built on any backup, beside prunes by name.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rangemap::RangeSet;

use super::disk::{Image, restore};
use super::store::files_but_markers;
use super::{named, prune};
use crate::Repository;
use crate::error::{Error, Result};
use crate::format::{BLOCK, Backup, File, Id, Increment, Index, Manifest, Pack};
use crate::location::Location;

const BLOCKS_MAX: usize = 24;

/// Each kind of request takes its own time, from nothing to a long pause. So commands interleave in many ways.
fn connect(store: &Arc<InMemory>, random: &mut Rng) -> Repository {
    let mut time = || Duration::from_millis((1 << random.u32(..10)) - 1);
    let config = ThrottleConfig {
        wait_delete_per_call: time(),
        wait_get_per_call: time(),
        wait_list_per_call: time(),
        wait_put_per_call: time(),
        ..ThrottleConfig::default()
    };
    let store = Arc::new(ThrottledStore::new(store.clone(), config));
    Repository::at(Location { store, url: "memory:".into(), endpoint: None, directory: None, bucket: None })
}

/// Resizes, writes and trims at random, and backs the result up.
pub async fn back_up(
    repository: &Repository,
    base: Option<&(Backup, Image)>,
    random: &mut Rng,
) -> Result<(Backup, Image)> {
    let mut image = base.map(|(_, image)| image.clone()).unwrap_or_default();
    if image.is_empty() || random.u8(..4) == 0 {
        image.resize(random.usize(1..=BLOCKS_MAX), 0);
    }
    let (mut written, mut zeroed) = (RangeSet::new(), RangeSet::new());
    for (block, byte) in (0..).zip(&mut image) {
        if random.u8(..3) == 0 {
            *byte = if random.u8(..4) == 0 { 0 } else { random.u8(1..) };
            if *byte == 0 { &mut zeroed } else { &mut written }.insert(block..block + 1);
        }
    }
    let id = Id::parse(&format!("{:016x}", random.u64(..))).unwrap();
    let (size, depth) = (image.len() as u64 * BLOCK, base.map_or(1, |(it, _)| it.manifest.created + 1));
    let parent = base.map(|(it, _)| it.id());
    let increment = Increment { parent, depth, size, backup: id.to_string(), ..Increment::default() };
    let index = Index { written: written.into_iter().collect(), zeroed: zeroed.into_iter().collect() };
    repository.announce(id, &increment, &index).await?;
    for (number, runs) in index.packs().into_iter().enumerate() {
        let blocks = runs.iter().cloned().flatten().map(|block| [image[block as usize]; BLOCK as usize]);
        let data = Vec::from_iter(blocks).concat().into();
        repository.write(File::Pack(id, number), Pack { runs, data }).await?;
    }
    let (name, disk, settings) = (increment.backup, "disk".into(), Default::default());
    let manifest = Manifest { name, disk, created: depth, finished_ms: 0, size, settings, increment: id };
    let backup = Backup {
        manifest,
        origin: None,
        follows: Some(Vec::new()),
        signature: None,
        first_name: None,
        run: None,
    };
    repository.commit(&backup).await.map(|()| (backup, image))
}

/// Runs commands at random, and kills some. `kept` has the backups that were acknowledged, and not chosen for removal.
async fn operate(store: &Arc<InMemory>, kept: &RefCell<BTreeMap<String, (Backup, Image)>>, mut random: Rng) {
    for _ in 0..15 {
        let repository = connect(store, &mut random);
        let chosen = random.choice(kept.borrow().values()).cloned();
        let lifetime = Duration::from_millis(if random.u8(..4) == 0 { random.u64(..2000) } else { 1 << 30 });
        let command = async {
            match (random.u8(..8), chosen) {
                (0, _) => return prune(&repository, named(&[]), true).await.map(drop),
                (1..4, Some((backup, _))) => {
                    kept.borrow_mut().remove(backup.name());
                    repository.remove(&backup).await?;
                }
                (_, base) => {
                    let made = back_up(&repository, base.as_ref(), &mut random).await?;
                    kept.borrow_mut().insert(made.0.name().into(), made);
                    return Ok(());
                }
            }
            prune(&repository, named(&[]), false).await.map(drop)
        };
        match tokio::time::timeout(lifetime, command).await {
            Err(_) | Ok(Ok(()) | Err(Error::Superseded)) => {}
            Ok(Err(error)) => panic!("{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backups_and_prunes_that_overlap_and_die_harm_no_other_backup_and_leave_nothing() {
    let mut restored = 0;
    for seed in 0..60 {
        let (store, kept, mut random) = (Arc::default(), RefCell::default(), Rng::with_seed(seed));
        futures::future::join_all((0..4).map(|_| operate(&store, &kept, random.fork()))).await;
        let repository = connect(&store, &mut random);
        for (manifest, image) in kept.take().into_values() {
            let found = restore(&repository, &manifest).await;
            assert_eq!(found.map_err(|error| error.to_string()), Ok(image), "seed {seed}");
            restored += 1;
        }
        for backup in repository.backups().await.unwrap().backups {
            repository.remove(&backup).await.unwrap();
        }
        prune(&repository, named(&[]), true).await.unwrap();
        assert_eq!(files_but_markers(&store).await, [""; 0], "seed {seed}");
    }
    assert!(restored > 120, "only {restored} backups were kept");
}
