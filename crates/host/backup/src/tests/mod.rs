//! Chains and prunes, on a store in memory. Whole commands are tested in `kelpie/tests/cluster/backups`.

mod conditions;
mod disk;
mod keys;
mod memory;
mod overlaps;
mod prunes;
mod schedules;
mod snapshots;
mod store;
mod swarm;

use crate::error::{Error, Result};
use crate::format::{File, Id, Index};
use crate::{Key, Pruned, Pruning, Repository, S3Access, Selection};

fn key(byte: u8) -> Key {
    Key::parse(&hex::encode([byte; 32])).unwrap()
}

/// `BACKUP_SEEDS=FROM..TO` gives others.
fn seeds(count: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("BACKUP_SEEDS") else { return 0..count };
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

fn named(names: &[&str]) -> Selection {
    Selection::Named(names.iter().map(ToString::to_string).collect())
}

fn all_but(count: usize) -> Selection {
    Selection::AllButNewest(count.try_into().unwrap())
}

async fn prune(repository: &Repository, selection: Selection, unfinished: bool) -> Result<Pruned> {
    Box::pin(Pruning::new(repository).run(selection, unfinished)).await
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
