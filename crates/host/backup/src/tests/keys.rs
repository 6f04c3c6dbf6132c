//! Encrypted backups, in a store whose keeper has no key and can work out checksums.

use std::sync::Arc;

use fastrand::Rng;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;

use super::disk::{MemoryDisk, Truth, restore};
use super::store::{Faults, all_files, bytes_used, connect};
use super::{all_but, key, named, prune};
use crate::error::Error;
use crate::format::{Backup, File, Id, Increment, Index, Pack};
use crate::{Key, Repository};

fn open(files: &Arc<InMemory>, key: Option<Key>) -> Repository {
    connect(files, Faults::default(), &mut Rng::with_seed(1)).with_key(key)
}

async fn bytes_of(files: &InMemory, file: &File) -> Vec<u8> {
    files.get(&file.to_string().into()).await.unwrap().bytes().await.unwrap().into()
}

/// With a right checksum, by the manual's recipe.
async fn plant(files: &InMemory, file: &File, version: u8, body: &[u8]) {
    let checksum = blake3::hash(&[file.to_string().as_bytes(), &[0, version], body].concat());
    let bytes = [b"KELPBAK", &[version][..], checksum.as_bytes(), body].concat();
    files.put(&file.to_string().into(), bytes.into()).await.unwrap();
}

async fn restore_by_name(repository: &Repository, name: &str) -> Result<Vec<u8>, Error> {
    restore(repository, &repository.backup(name).await?).await
}

/// Two backups, of which the second has overwritten three blocks.
async fn make_chain(disk: &MemoryDisk<'_>, repository: &Repository) -> [Id; 2] {
    let first = disk.back_up(repository, "first", false).await.unwrap();
    disk.state.borrow_mut().image[..3].fill(2);
    [first, disk.back_up(repository, "second", false).await.unwrap()]
}

#[test]
fn only_64_hex_digits_are_a_key() {
    let digits = "0f".repeat(32);
    assert_eq!(Key::parse(&format!(" {}\r\n", digits.to_uppercase())).unwrap().id(), key(0x0f).id());
    assert_ne!(key(1).id(), key(2).id());
    for text in ["", "a password of a good length, and then some", &digits[2..], &format!("{digits}00")] {
        assert!(Key::parse(text).is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_that_a_restore_goes_by_can_be_changed_swapped_or_cut_unseen() {
    let (files, truth) = (Arc::default(), Truth::default());
    let (disk, owner, keeper) = (MemoryDisk::new(&truth), open(&files, Some(key(1))), open(&files, None));
    let [first, second] = make_chain(&disk, &owner).await;
    let good = restore_by_name(&owner, "second").await.unwrap();
    assert_eq!(good, disk.state.borrow().image);

    let (manifest, pack) = (File::Manifest("second".into()), File::Pack(first, 1));
    let (older, newer) = (keeper.backup("first").await.unwrap(), keeper.backup("second").await.unwrap());
    let record: Increment = keeper.read(File::Increment(second)).await.unwrap();
    let changed = |mut backup: Backup, change: fn(&mut Backup)| {
        change(&mut backup);
        (manifest.clone(), manifest.seal(&backup).to_vec())
    };
    let with_record = |it: Increment| (File::Increment(second), File::Increment(second).seal(&it).to_vec());
    let plain = Pack { runs: Vec::from_iter(Some(4..8)), data: vec![9; 4 << 12].into() };
    let ciphertext = bytes_of(&files, &pack).await;
    let mut forgeries = vec![
        changed(older.clone(), |_| {}),
        changed(older.clone(), |it| it.manifest.name = "second".into()),
        changed(older, |it| (it.manifest.name, it.first_name) = ("second".into(), Some("first".into()))),
        changed(newer.clone(), |it| it.manifest.size -= 4096),
        changed(newer.clone(), |it| it.manifest.settings.iops = Some(1)),
        changed(newer, |it| it.signature = None),
        with_record(Increment { parent: None, ..record.clone() }),
        with_record(Increment { size: 4096, ..record.clone() }),
        with_record(Increment { signature: None, ..record }),
        (File::Increment(second), bytes_of(&files, &File::Increment(first)).await),
        (File::Index(second), File::Index(second).seal(&Index::default()).to_vec()),
        (File::Index(first), File::Index(first).seal(&Index::default()).to_vec()),
        (pack.clone(), pack.seal_pack(&plain, None).to_vec()),
        (pack.clone(), pack.seal_pack(&plain, Some(&key(2))).to_vec()),
        (File::Pack(second, 0), bytes_of(&files, &File::Pack(first, 0)).await),
    ];
    for at in 40..ciphertext.len() {
        let mut flipped = ciphertext.clone();
        flipped[at] ^= 1;
        forgeries.extend([(pack.clone(), flipped), (pack.clone(), ciphertext[..at].into())]);
    }
    for (nth, (file, forged)) in forgeries.into_iter().enumerate() {
        let real = bytes_of(&files, &file).await;
        plant(&files, &file, forged[7], &forged[40..]).await;
        let error = restore_by_name(&owner, "second").await.expect_err(&format!("forgery {nth}"));
        assert!(error.is_damage() || error.is_about_key(), "{error}");
        assert!(!error.to_string().contains("checksum"), "{error}");
        if let Ok(backup) = owner.backup("second").await {
            assert_ne!(owner.verify(&[backup], &|_, _| {}).await.unwrap()[0].1, [""; 0], "forgery {nth}");
        }
        plant(&files, &file, real[7], &real[40..]).await;
    }
    assert_eq!(restore_by_name(&owner, "second").await.unwrap(), good);
}

#[tokio::test(start_paused = true)]
async fn no_backup_is_built_on_a_forged_index() {
    let (files, truth) = (Arc::default(), Truth::default());
    let (disk, owner) = (MemoryDisk::new(&truth), open(&files, Some(key(1))));
    let [_, second] = make_chain(&disk, &owner).await;
    open(&files, None).write(File::Index(second), Index::default()).await.unwrap();
    disk.back_up(&owner, "third", false).await.unwrap();
    assert_eq!(restore_by_name(&owner, "third").await.unwrap(), disk.state.borrow().image);
}

#[tokio::test(start_paused = true)]
async fn a_chain_has_one_key_and_only_a_full_backup_changes_that() {
    let (files, truth) = (Arc::default(), Truth::default());
    let disk = MemoryDisk::new(&truth);
    let [plain, one, other] = [None, Some(key(1)), Some(key(2))].map(|key| open(&files, key));
    let depth = async |id| plain.read::<Increment>(File::Increment(id)).await.unwrap().depth;
    disk.back_up(&plain, "plain", false).await.unwrap();
    assert_eq!(depth(disk.back_up(&one, "one", false).await.unwrap()).await, 1);

    let before = all_files(&files).await.len();
    for wrong in [&plain, &other] {
        assert!(matches!(disk.back_up(wrong, "no", false).await, Err(Error::ChainHasOtherKey { .. })));
        assert!(matches!(restore_by_name(wrong, "one").await, Err(Error::NeedsKey { .. })));
    }
    assert!(matches!(restore_by_name(&one, "plain").await, Err(Error::NotEncrypted(_))));
    // Nor does a disk that has lost its base go out in the clear.
    let with_base = disk.state.borrow().clone();
    disk.state.borrow_mut().snapshots.clear();
    assert!(matches!(disk.back_up(&plain, "no", false).await, Err(Error::ChainHasOtherKey { .. })));
    disk.state.replace(with_base);
    assert_eq!(all_files(&files).await.len(), before);

    assert_eq!(depth(disk.back_up(&other, "other", true).await.unwrap()).await, 1);
    assert_eq!(depth(disk.back_up(&other, "next", false).await.unwrap()).await, 2);
    assert_eq!(prune(&plain, all_but(1), false).await.unwrap().deleted, ["other", "one", "plain"]);
    assert_eq!(restore_by_name(&other, "next").await.unwrap(), disk.state.borrow().image);
}

#[tokio::test(start_paused = true)]
async fn a_prune_needs_the_key_only_to_thin_packs() {
    let (files, truth) = (Arc::default(), Truth::default());
    let (disk, owner, keeper) = (MemoryDisk::new(&truth), open(&files, Some(key(1))), open(&files, None));
    let [first, second] = make_chain(&disk, &owner).await;
    for stranger in [&keeper, &open(&files, Some(key(2)))] {
        assert_eq!(prune(stranger, all_but(1), false).await.unwrap().locked_packs, 1);
    }
    let before = bytes_used(&files).await;
    assert_eq!(prune(&owner, all_but(1), false).await.unwrap().locked_packs, 0);
    assert!(bytes_used(&files).await != before);
    assert_eq!(owner.read_pack(File::Pack(first, 0), Some(&key(1))).await.unwrap().data.len(), 4096);

    // A manifest that is put back under its spare name is still as good as signed.
    keeper.delete(&File::Manifest("second".into())).await.unwrap();
    MemoryDisk::new(&truth).back_up(&owner, "second", false).await.unwrap();
    prune(&keeper, named(&[]), false).await.unwrap();
    let restored = restore_by_name(&owner, &format!("second-{second}")).await.unwrap();
    assert_eq!(restored, disk.state.borrow().image);
}

/// Bug 4375.
#[tokio::test(start_paused = true)]
async fn a_restored_disk_is_not_sent_in_the_clear_unasked() {
    let (files, truth) = (Arc::default(), Truth::default());
    let disks = [0, 1, 2].map(|id| {
        let disk = MemoryDisk::new(&truth);
        disk.state.borrow_mut().id = id;
        disk
    });
    disks[0].back_up(&open(&files, Some(key(1))), "before", false).await.unwrap();
    let refused = disks[1].back_up(&open(&files, None), "after", false).await;
    assert!(matches!(refused, Err(Error::ChainHasOtherKey { given: None, .. })), "{refused:?}");
    disks[1].back_up(&open(&files, None), "after", true).await.unwrap();
    disks[1].back_up(&open(&files, None), "later", false).await.unwrap();
    disks[2].back_up(&open(&files, Some(key(2))), "anothers", false).await.unwrap();
}

// Known issue: bug 4376.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it restores as the earlier one")]
async fn a_store_cannot_bring_back_the_last_backup_of_a_name() {
    let (files, truth) = (Arc::<InMemory>::default(), Truth::default());
    let (disk, owner) = (MemoryDisk::new(&truth), open(&files, Some(key(1))));
    disk.back_up(&owner, "latest", false).await.unwrap();
    let copy = open(&Arc::new(files.fork()), Some(key(1)));
    prune(&owner, named(&["latest"]), false).await.unwrap();
    disk.state.borrow_mut().image.fill(2);
    disk.back_up(&owner, "latest", false).await.unwrap();
    if let Ok(image) = restore_by_name(&copy, "latest").await {
        assert_eq!(image, disk.state.borrow().image, "it restores as the earlier one");
    }
}
