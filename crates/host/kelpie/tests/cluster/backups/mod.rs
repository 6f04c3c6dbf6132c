//! `kelpie snapshot diff`, `kelpie backup` and `kelpie mirror`.

mod damage;
mod diffs;
mod histories;
mod interruptions;
mod keys;
pub mod link;
mod mirrors;
mod s3;
mod schedules;
mod stores;

use std::path::{Path, PathBuf};

use serde_json::json;

use crate::harness::*;

/// The URL of the cluster's folder `backups`.
fn repository(cluster: &Cluster) -> String {
    format!("file://{}", cluster.path("backups").display())
}

/// In order of path, without the empty files that mark a store for good.
fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        entries.flat_map(|it| if it.is_dir() { files_under(&it) } else { vec![it] }).collect();
    files.retain(|it| !it.ends_with("increments/mark") && !it.ends_with("by-name/_complete"));
    files.retain(|it| !it.to_string_lossy().contains("/by-id/_seen"));
    files.sort();
    files
}

fn bytes_under(folder: &Path) -> usize {
    files_under(folder).iter().map(|file| file.metadata().unwrap().len() as usize).sum()
}

/// A node takes a moment to see that a client has left.
#[track_caller]
fn run_when_unused(cluster: &Cluster, disk: &str, line: &str) {
    until(
        "the client to leave",
        || cluster.run(&format!("disk show {disk}")),
        |it| it["attached_to"].is_null(),
    );
    cluster.run(line);
}

/// Restores it as a disk of the same name.
#[track_caller]
fn assert_restores(cluster: &Cluster, url: &str, backup: &str, expected: &[u8]) {
    cluster.run(&format!("backup restore {backup} {backup} --from {url}"));
    cluster.assert_holds(0, backup, expected);
    assert_eq!(cluster.names(&format!("snapshot list {backup}")), [""; 0]);
}

#[test]
fn a_backup_restore_or_mirror_that_the_token_may_not_make_exits_1() {
    let cluster = Cluster::start(3);
    let (url, api) = (repository(&cluster), cluster.flag(0, "api"));
    cluster.run("disk create vm --size 1M");
    cluster.run(&format!("backup create vm --to {url} --as first"));
    for role in ["viewer", "vm-host"] {
        let token = &cluster.run(&format!("token create {role} --role {role}"))["token"];
        for line in [
            format!("backup create vm --to {url}"),
            format!("backup restore first copy --from {url}"),
            format!("mirror vm --to {api} --to-token-file secret"),
        ] {
            cluster
                .try_shell(&format!("KELPIE_TOKEN={token} $KELPIE --api {api} {line}"))
                .exits(1)
                .says("not allowed");
        }
    }
    assert_eq!((cluster.names("disk list").len(), cluster.names("snapshot list vm").len()), (1, 1));
}

/// Never change these files: `tests/backups/README.md` says how they were made.
#[test]
fn backups_of_format_1_restore_for_ever() {
    for folder in ["format-1", "0.2.0", "0.3.0"] {
        assert_kept_backups_restore(&format!("file://{}/tests/backups/{folder}", env!("CARGO_MANIFEST_DIR")));
    }
}

#[test]
fn backups_of_format_2_restore_for_ever() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups/format-2");
    assert_kept_backups_restore(&format!("file://{folder} --key-file {folder}.key"));
}

/// The key, if there is one, follows the URL.
fn assert_kept_backups_restore(url: &str) {
    let cluster = Cluster::start(3);
    for filter in ["", "--disk vm"] {
        let line = format!("backup list {filter} --from {}", url.split(' ').next().unwrap());
        assert_eq!(cluster.names(&line), ["tuesday", "wednesday"]);
    }
    cluster.run(&format!("backup verify --from {url}"));
    let mut image = vec![0; 16 * MIB];
    image[..10 * MIB].fill(1);
    image[MIB..7 * MIB].fill(2);
    image[9 * MIB..9 * MIB + 2 * BLOCK].fill(0);
    assert_restores(&cluster, url, "tuesday", &image);
    image.resize(20 * MIB + SECTOR, 0);
    image[20 * MIB - BLOCK..].fill(3);
    assert_restores(&cluster, url, "wednesday", &image);
    let disk = cluster.run("disk show wednesday");
    assert_eq!((&disk["limits"]["iops"], &disk["outage"]), (&json!(50000), &json!("wait")));
}
