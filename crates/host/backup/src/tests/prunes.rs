//! The ways in which a prune has destroyed good backups, or failed to free anything.

use std::sync::Arc;

use fastrand::Rng;
use futures::FutureExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;

use super::disk::{LOST, MemoryDisk, Truth, restore};
use super::store::{Faults, bytes_used, connect};
use super::{all_but, named, prune};
use crate::disks::Snapshots;
use crate::error::Error;
use crate::format::{Backup, File, Id};
use crate::{Creation, Repository};

struct Site {
    files: Arc<InMemory>,
    repository: Repository,
    truth: Truth,
}

impl Site {
    fn new() -> Self {
        fastrand::seed(1);
        let files = Arc::default();
        Self {
            repository: connect(&files, Faults::default(), &mut Rng::with_seed(1)),
            files,
            truth: Truth::default(),
        }
    }

    /// Overwrites the disk's first blocks, and backs it up.
    async fn back_up(&self, disk: &MemoryDisk<'_>, name: &str, blocks: usize, is_full: bool) -> Id {
        disk.state.borrow_mut().image[..blocks].iter_mut().for_each(|byte| *byte += 1);
        disk.back_up(&self.repository, name, is_full).await.unwrap()
    }

    async fn edit(&self, file: File, change: impl FnOnce(&mut Vec<u8>)) {
        let path = file.to_string().into();
        let mut bytes = self.files.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
        change(&mut bytes);
        self.files.put(&path, bytes.into()).await.unwrap();
    }

    /// The backups that restore, oldest first.
    async fn whole(&self) -> Vec<String> {
        let mut names = Vec::new();
        for backup in self.repository.backups().await.unwrap().backups {
            if let Ok(image) = restore(&self.repository, &backup).await {
                assert_eq!(image, self.truth.borrow()[&backup.id()].image);
                names.push(backup.manifest.name);
            }
        }
        names
    }

    async fn keep(&self, count: usize) -> Vec<String> {
        prune(&self.repository, all_but(count), false).await.unwrap().deleted
    }
}

#[tokio::test(start_paused = true)]
async fn no_listing_makes_a_prune_free_what_a_backup_needs() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    site.back_up(&disk, "old", 1, false).await;
    site.back_up(&disk, "new", 1, false).await;
    prune(&site.repository, named(&["old"]), false).await.unwrap();
    let (mut random, mut refused) = (Rng::with_seed(1), 0);
    for _ in 0..300 {
        let lying = connect(&site.files, Faults { lie: 0.8, ..Faults::default() }, &mut random);
        refused +=
            usize::from(matches!(prune(&lying, named(&[]), true).await, Err(Error::BadListing { .. })));
    }
    assert!((1..300).contains(&refused));
    assert_eq!(site.whole().await, ["new"]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_not_built_on_a_pack_of_the_wrong_length() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    let first = site.back_up(&disk, "one", 1, false).await;
    site.edit(File::Pack(first, 2), Vec::clear).await;
    site.back_up(&disk, "two", 1, false).await;
    assert_eq!(site.whole().await, ["one", "two"], "the base's own pack is sent again");
    site.edit(File::Pack(first, 2), |bytes| bytes.truncate(50)).await;
    site.back_up(&disk, "three", 1, false).await;
    assert_eq!(site.whole().await, ["three"]);
}

/// Bug 1960.
#[tokio::test(start_paused = true)]
async fn a_backup_is_not_built_on_a_rotten_pack() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    let first = site.back_up(&disk, "one", 1, false).await;
    site.edit(File::Pack(first, 2), |bytes| bytes[50] ^= 1).await;
    site.back_up(&disk, "two", 1, false).await;
    assert!(site.whole().await.contains(&"two".into()), "a backup that succeeded doesn't restore");
    // No snapshot is left to mend it from.
    site.edit(File::Pack(first, 2), |bytes| bytes[50] ^= 1).await;
    site.back_up(&disk, "three", 1, false).await;
    assert_eq!(site.whole().await, ["three"]);
}

#[tokio::test(start_paused = true)]
async fn the_last_backup_that_restores_is_kept_though_rotten_ones_follow_it() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    site.back_up(&disk, "good", 1, false).await;
    let rotten = site.back_up(&disk, "rotten", 1, true).await;
    site.back_up(&disk, "built-on-it", 1, false).await;
    site.edit(File::Pack(rotten, 2), |bytes| bytes[50] ^= 1).await;
    assert_eq!(prune(&site.repository, all_but(1), false).await.unwrap().damage.len(), 1);
    assert_eq!(site.whole().await, ["good"]);
    site.back_up(&disk, "afresh", 1, true).await;
    assert_eq!(site.keep(1).await, ["built-on-it", "good"]);
    assert_eq!(site.whole().await, ["afresh"]);
}

/// Makes three backups. The manifest of the last arrives after its increment has been freed.
async fn leave_a_phantom(site: &Site) -> MemoryDisk<'_> {
    let disk = MemoryDisk::new(&site.truth);
    for name in ["old", "good", "phantom"] {
        site.back_up(&disk, name, 8, false).await;
    }
    let phantom = site.repository.backup("phantom").await.unwrap();
    prune(&site.repository, named(&["phantom"]), false).await.unwrap();
    site.repository.write(File::Manifest("phantom".into()), phantom).await.unwrap();
    disk
}

// Known issue: bug 1744.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a backup that was given up is listed")]
async fn a_backup_that_was_given_up_is_never_listed() {
    let site = Site::new();
    leave_a_phantom(&site).await;
    assert_eq!(
        site.repository.backups().await.unwrap().backups.len(),
        2,
        "a backup that was given up is listed"
    );
}

#[tokio::test(start_paused = true)]
async fn the_late_manifest_of_a_backup_that_was_given_up_neither_counts_nor_stops_a_prune() {
    let site = Site::new();
    let disk = leave_a_phantom(&site).await;
    let pruned = prune(&site.repository, all_but(1), false).await.unwrap();
    assert!(pruned.deleted == ["old"] && pruned.bytes_freed > 0);
    assert_eq!(site.whole().await, ["good"]);
    site.back_up(&disk, "next", 1, false).await;
    assert_eq!(site.keep(1).await, ["phantom", "good"]);
}

#[tokio::test(start_paused = true)]
async fn backups_are_ordered_by_their_history_across_full_ones_and_power_cuts() {
    let site = Site::new();
    let (disk, names) = (MemoryDisk::new(&site.truth), ["h", "g", "f", "e", "d", "c", "b", "a"]);
    for (nth, name) in names.iter().enumerate() {
        site.back_up(&disk, name, 1, nth % 2 == 0).await;
        if nth % 3 == 0 {
            disk.branch();
        }
    }
    assert_eq!(site.whole().await, names);
    site.keep(2).await;
    assert_eq!(site.whole().await, ["b", "a"]);
}

#[tokio::test(start_paused = true)]
async fn another_disk_of_the_name_and_a_history_that_was_undone_keep_their_newest() {
    let site = Site::new();
    let (disk, other) = (MemoryDisk::new(&site.truth), MemoryDisk::new(&site.truth));
    site.back_up(&other, "other", 1, false).await;
    site.back_up(&disk, "shared", 1, false).await;
    let folders = disk.state.borrow().clone();
    site.back_up(&disk, "undone", 2, false).await;
    disk.state.replace(folders);
    disk.branch();
    site.back_up(&disk, "restored", 3, false).await;
    disk.state.borrow_mut().name = "renamed".into();
    site.back_up(&disk, "newest", 4, false).await;
    assert_eq!(site.keep(1).await, ["restored", "shared"]);
    assert_eq!(site.whole().await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_has_come_round_survives_a_slow_prune_and_a_late_deletion() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    site.back_up(&disk, "monday", 1, false).await;
    let last_week = site.repository.backup("monday").await.unwrap();
    prune(&site.repository, named(&["monday"]), false).await.unwrap();
    let id = site.back_up(&disk, "monday", 1, false).await;
    site.repository.remove(&last_week).await.unwrap();
    assert_eq!(site.whole().await, ["monday"]);

    let manifest = File::Manifest("monday".into());
    site.repository.delete(&manifest).await.unwrap();
    prune(&site.repository, named(&[]), true).await.unwrap();
    assert_eq!(site.whole().await, ["monday"]);
    site.repository.delete(&manifest).await.unwrap();
    site.back_up(&disk, "monday", 1, false).await;
    prune(&site.repository, named(&[]), true).await.unwrap();
    assert_eq!(site.whole().await, [format!("monday-{id}"), "monday".into()]);
}

#[tokio::test(start_paused = true)]
async fn a_full_store_is_freed_though_a_pack_is_to_be_rewritten() {
    let site = Site::new();
    let (disk, other) = (MemoryDisk::new(&site.truth), MemoryDisk::new(&site.truth));
    for name in ["one", "two"] {
        site.back_up(&disk, name, 3, false).await;
        site.back_up(&other, &format!("other-{name}"), 1, true).await;
    }
    let capacity = Some(bytes_used(&site.files).await - 1000);
    let full = connect(&site.files, Faults { capacity, ..Faults::default() }, &mut Rng::with_seed(1));
    prune(&full, all_but(1), false).await.unwrap();
    assert!(Some(bytes_used(&site.files).await) < capacity);
    assert_eq!(site.whole().await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_pruned_meanwhile_fails_neither_a_verify_nor_another_prune() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    for name in ["one", "two", "three"] {
        site.back_up(&disk, name, 8, true).await;
    }
    let listed = site.repository.backups().await.unwrap().backups;
    futures::join!(site.keep(1), site.keep(1));
    let verdicts = site.repository.verify(&listed, &|_, _| {}).await.unwrap();
    assert_eq!(verdicts, [(&listed[2], Vec::new())]);
}

#[tokio::test(start_paused = true)]
async fn a_chain_that_release_0_2_0_made_is_checked_continued_and_pruned() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    for (name, is_full) in [("earlier-chain", true), ("one", true), ("two", false)] {
        site.back_up(&disk, name, 3, is_full).await;
        let backup = Backup { origin: None, follows: None, ..site.repository.backup(name).await.unwrap() };
        site.repository.write(File::Manifest(name.into()), backup).await.unwrap();
    }
    for file in site.repository.list("").await.unwrap().keys() {
        if matches!(file, File::Child(..) | File::Lengths(_) | File::Outcome(_) | File::Marker) {
            site.repository.delete(file).await.unwrap();
        }
    }
    let id = site.back_up(&disk, "three", 1, false).await;
    assert!(!site.repository.exists(File::Pack(id, 1)).await.unwrap(), "only the change is sent");
    assert_eq!(site.keep(2).await, ["one"], "nothing says that the earlier chain is of this disk");
    assert_eq!(site.whole().await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_backup_fails_if_the_store_has_not_kept_its_packs_and_its_repeat_restores() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    let lose_the_pack = |_, _| {
        let pack = File::Pack(*site.truth.borrow().keys().next().unwrap(), 0).to_string();
        site.files.delete(&pack.into()).now_or_never().unwrap().unwrap();
    };
    let creation = Creation::new(&site.repository, "vm", &lose_the_pack);
    assert!(matches!(Box::pin(creation.back_up(&disk, "a", false)).await, Err(Error::NotKept { .. })));
    site.back_up(&disk, "a", 0, false).await;
    assert_eq!(site.whole().await, ["a"]);
}

#[tokio::test(start_paused = true)]
async fn backups_that_met_lost_blocks_neither_pile_up_nor_stop_a_later_one() {
    for is_full in [false, true] {
        let site = Site::new();
        let disk = MemoryDisk::new(&site.truth);
        disk.state.borrow_mut().image = LOST.into();
        for name in ["a", "b"] {
            disk.back_up(&site.repository, name, false).await.unwrap_err();
            assert_eq!(disk.snapshots().await.unwrap().len(), 1);
        }
        site.back_up(&disk, "c", LOST.len(), is_full).await;
        assert_eq!(site.whole().await, ["c"]);
    }
}

/// Bug 2497.
#[tokio::test(start_paused = true)]
async fn a_backup_on_full_drives_is_made_in_full_and_outlasts_its_base() {
    let site = Site::new();
    let disk = MemoryDisk::new(&site.truth);
    site.back_up(&disk, "before", 2, false).await;
    disk.state.borrow_mut().are_drives_full = true;
    disk.state.borrow_mut().image[1] = 0;
    site.back_up(&disk, "full", 1, false).await;
    assert_eq!(site.whole().await, ["before", "full"]);
    prune(&site.repository, named(&["before"]), false).await.unwrap();
    assert_eq!(site.whole().await, ["full"]);
}
