//! Stores that answer conditional writes, or requests that take long, in other ways than the simplest.

use std::sync::Arc;

use fastrand::Rng;
use object_store::memory::InMemory;

use super::disk::{MemoryDisk, Truth, restore};
use super::overlaps::back_up;
use super::store::{Faults, all_files, connect};
use super::{named, prune};
use crate::disks::Snapshots;
use crate::error::Error;
use crate::format::{File, Id, Increment, Index, spare_name};

/// Bug 3080.
#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_conditions_takes_no_backup_and_still_restores() {
    let (files, random) = (Arc::<InMemory>::default(), &mut Rng::with_seed(1));
    let (backup, image) = back_up(&connect(&files, Faults::default(), random), None, random).await.unwrap();
    let ignoring = connect(&files, Faults { ignores_conditions: true, ..Faults::default() }, random);
    assert!(matches!(ignoring.mark().await, Err(Error::IgnoresConditions { .. })));
    assert!(matches!(back_up(&ignoring, None, random).await, Err(Error::IgnoresConditions { .. })));
    assert!(matches!(ignoring.abandon(backup.id()).await, Err(Error::IgnoresConditions { .. })));
    assert_eq!(ignoring.backups().await.unwrap().backups.len(), 1);
    assert_eq!(restore(&ignoring, &backup).await.unwrap(), image);
}

/// Bug 3081.
#[tokio::test(start_paused = true)]
async fn a_backup_is_not_given_up_while_its_outcome_may_be_on_its_way() {
    let (files, random) = (Arc::<InMemory>::default(), &mut Rng::with_seed(1));
    let (id, plain) = (Id::random(), connect(&files, Faults::default(), random));
    let increment =
        Increment { parent: None, depth: 1, size: 4096, backup: "b".into(), ..Increment::default() };
    plain.announce(id, &increment, &Index { written: Vec::new(), zeroed: Vec::new() }).await.unwrap();

    let rivalled = connect(&files, Faults { has_rival: true, ..Faults::default() }, random);
    assert!(matches!(prune(&rivalled, named(&[]), true).await, Err(Error::Contended { .. })));
    assert!(plain.is_unpruned(id).await.unwrap(), "it was given up, and could still succeed");
    prune(&plain, named(&[]), true).await.unwrap();
    assert_eq!(all_files(&files).await.len(), 1, "only the marker is left");
}

/// Bug 3081. The library gives such a request up, since its signature is too old.
#[tokio::test(start_paused = true)]
async fn a_request_that_times_out_is_made_anew() {
    let (files, random) = (Arc::<InMemory>::default(), &mut Rng::with_seed(1));
    let repository = connect(&files, Faults { silence: 0.05, ..Faults::default() }, random);
    let began = tokio::time::Instant::now();
    for id in (0..50).map(|_| Id::random()) {
        let index = Index { written: vec![1..3, 9..10], zeroed: Vec::new() };
        repository.write(File::Index(id), index.clone()).await.unwrap();
        assert!(repository.exists(File::Index(id)).await.unwrap());
        assert_eq!(repository.read::<Index>(File::Index(id)).await.unwrap().written, index.written);
    }
    assert!(began.elapsed() > 3 * crate::location::S3_TIMEOUT, "too few requests timed out");
}

/// Bug 4367.
#[tokio::test(start_paused = true)]
async fn a_store_that_another_disk_has_begun_does_not_pass_for_this_disks() {
    let (truth, random) = (Truth::default(), &mut Rng::with_seed(1));
    let [mounted, bare] = [(); 2].map(|()| connect(&Arc::default(), Faults::default(), random));
    let [old, new] = [(); 2].map(|()| MemoryDisk::new(&truth));
    new.state.borrow_mut().id = 1;
    old.back_up(&mounted, "monday", false).await.unwrap();
    new.back_up(&bare, "new", false).await.unwrap();
    assert!(matches!(old.back_up(&bare, "tuesday", false).await, Err(Error::StoreLooksNew { .. })));

    // Its own store still knows it once all of its backups have gone, and the error's way out works.
    // That holds though 0.4.0 made them, and so left no such file.
    mounted.delete(&File::Seen(old.identity())).await.unwrap();
    prune(&mounted, named(&["monday"]), true).await.unwrap();
    old.back_up(&mounted, "tuesday", false).await.unwrap();
    old.state.borrow_mut().snapshots.clear();
    old.back_up(&bare, "wednesday", false).await.unwrap();
}

// Known issue: bug 4377.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the name is another backup's")]
async fn a_name_stays_its_backups_though_a_racing_write_is_let_through() {
    let (files, truth) = (Arc::default(), Truth::default());
    let repository = connect(&files, Faults::default(), &mut Rng::with_seed(1));
    let [first, second] = [(); 2].map(|()| MemoryDisk::new(&truth));
    second.state.borrow_mut().id = 1;
    let id = first.back_up(&repository, "name", false).await.unwrap();
    // The store judged the second's condition before the first's manifest had landed.
    repository.delete(&File::Manifest("name".into())).await.unwrap();
    second.back_up(&repository, "name", false).await.unwrap();
    prune(&repository, named(&[]), true).await.unwrap();
    assert!(repository.backup(&spare_name("name", id)).await.is_ok(), "a backup is lost");
    assert_eq!(repository.backup("name").await.unwrap().id(), id, "the name is another backup's");
}
