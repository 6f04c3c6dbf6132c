//! Chains and prunes, on a store in memory. Whole commands are tested in `kelpie/tests/cluster/backups`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rangemap::RangeSet;

use crate::error::{Error, Result};
use crate::format::{BLOCK, File, Id, Increment, Index, Manifest, Pack};
use crate::location::Location;
use crate::{Repository, S3Access};

/// The byte that fills each block.
type Image = Vec<u8>;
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
    Repository::at(Location { store, url: "memory:".into(), endpoint: None, directory: None })
}

/// Resizes, writes and trims at random, and backs the result up.
async fn back_up(
    repository: &Repository,
    base: Option<&(Manifest, Image)>,
    random: &mut Rng,
) -> Result<(Manifest, Image)> {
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
    let (size, depth) = (image.len() as u64 * BLOCK, base.map_or(1, |(it, _)| it.created + 1));
    let parent = base.map(|(it, _)| it.increment);
    let increment = Increment { parent, depth, size, backup: id.to_string(), snapshot_id: String::new() };
    let index = Index { written: written.into_iter().collect(), zeroed: zeroed.into_iter().collect() };
    repository.announce(id, &increment, &index).await?;
    for (number, runs) in index.packs().into_iter().enumerate() {
        let blocks = runs.iter().cloned().flatten().map(|block| [image[block as usize]; BLOCK as usize]);
        let data = Vec::from_iter(blocks).concat().into();
        repository.write(File::Pack(id, number), Pack { runs, data }).await?;
    }
    let (name, disk, settings) = (increment.backup, "disk".into(), Default::default());
    let manifest = Manifest { name, disk, created: depth, finished_ms: 0, size, settings, increment: id };
    repository.commit(&manifest).await.map(|()| (manifest, image))
}

async fn restore(repository: &Repository, manifest: &Manifest) -> Result<Image> {
    let mut image = vec![0; (manifest.size / BLOCK) as usize];
    for (pack, runs) in repository.plan(manifest.increment).await? {
        let data = repository.read_blocks(pack, &runs).await?.concat();
        for (block, bytes) in runs.into_iter().flatten().zip(data.chunks(BLOCK as usize)) {
            image[block as usize] = bytes[0];
        }
    }
    Ok(image)
}

/// Runs commands at random, and kills some. `kept` has the backups that were acknowledged, and not chosen for removal.
async fn operate(
    store: &Arc<InMemory>,
    kept: &RefCell<BTreeMap<String, (Manifest, Image)>>,
    mut random: Rng,
) {
    for _ in 0..15 {
        let repository = connect(store, &mut random);
        let chosen = random.choice(kept.borrow().values()).cloned();
        let lifetime = Duration::from_millis(if random.u8(..4) == 0 { random.u64(..2000) } else { 1 << 30 });
        let command = async {
            match (random.u8(..8), chosen) {
                (0, _) => repository.abandon_unfinished().await?,
                (1..4, Some((manifest, _))) => {
                    kept.borrow_mut().remove(&manifest.name);
                    repository.remove(&manifest.name).await?;
                }
                (_, base) => {
                    let made = back_up(&repository, base.as_ref(), &mut random).await?;
                    kept.borrow_mut().insert(made.0.name.clone(), made);
                    return Ok(());
                }
            }
            repository.collect().await.map(drop)
        };
        match tokio::time::timeout(lifetime, command).await {
            // A collection stops if another has freed a backup that it had listed.
            Err(_) | Ok(Ok(()) | Err(Error::Superseded | Error::Missing { .. })) => {}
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
            repository.remove(&backup.name).await.unwrap();
        }
        repository.abandon_unfinished().await.unwrap();
        repository.collect().await.unwrap();
        assert_eq!(repository.list("").await.unwrap(), BTreeMap::new(), "seed {seed}");
    }
    assert!(restored > 120, "only {restored} backups were kept");
}

#[test]
fn a_file_with_any_byte_changed_or_cut_off_or_under_another_name_is_refused() {
    let (id, index) = (Id::random(), Index { written: vec![1..3, 9..10], zeroed: vec![4..5, 7..8] });
    let good = File::Index(id).seal(&index);
    assert_eq!(File::Index(id).unseal::<Index>(&good).unwrap().written, index.written);
    assert!(File::Index(Id::random()).unseal::<Index>(&good).is_err());
    for at in 0..good.len() {
        let mut bytes = good.to_vec();
        bytes[at] ^= 1;
        assert!(File::Index(id).unseal::<Index>(&bytes).is_err());
        assert!(File::Index(id).unseal::<Index>(&good[..at]).is_err());
    }
}

/// Opening sends no request.
#[test]
fn a_bad_url_or_a_lack_of_credentials_is_refused_at_once() {
    for url in
        ["", "/tmp", "file:tmp", "file://tmp/x", "file:///tmp?x", "gs://a/b", "s3://", "s3://k:secret@b/c"]
    {
        let error = Repository::open(url, S3Access::default()).err().unwrap();
        assert!(
            matches!(error, Error::BadUrl { .. }) && !error.to_string().contains("secret"),
            "{url}: {error}"
        );
    }
    for key_id in [None, Some("key".into())] {
        let opened = Repository::open("s3://bucket/prefix", S3Access { key_id, ..S3Access::default() });
        assert!(matches!(opened, Err(Error::NoCredentials)));
    }
}
