//! A directory of backups that is shared, unmounted, unreadable in part, or from an earlier release.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::json;

use super::{assert_restores, repository};
use crate::harness::*;

#[test]
fn backups_in_a_shared_directory_are_private_and_other_programs_files_stop_nothing() {
    let cluster = Cluster::start(3);
    let (url, image) = (repository(&cluster), cluster.fill("vm", 4 * BLOCK));
    cluster.shell("mkdir -m 755 backups backups/data");
    cluster.run(&format!("backup create vm --to {url} --as first"));
    for folder in fs::read_dir(cluster.path("backups")).unwrap().map(Result::unwrap) {
        assert_eq!(folder.metadata().unwrap().permissions().mode() & 0o007, 0, "{folder:?}");
    }

    cluster.shell(
        r#"cp backups/backups/first backups/backups/first.bak
        for it in backups/* backups/data/*; do
            echo text >$it/Thumbs.db; touch "$it/$(printf 'Icon\r')" "$it/$(printf '\377')"; ln -s . $it/loop
        done"#,
    );
    cluster.run(&format!("backup create vm --to {url} --as second"));
    assert_eq!(cluster.names(&format!("backup list --from {url}")), ["first", "second"]);
    cluster.run(&format!("backup verify --from {url}"));
    assert_eq!(
        cluster.run(&format!("backup prune --keep 1 --unfinished --from {url}"))["deleted"],
        json!(["first"])
    );
    assert_restores(&cluster, &url, "second", &image);
}

#[test]
fn a_bare_mount_point_is_refused_until_it_is_mounted_or_the_snapshot_is_deleted() {
    let cluster = Cluster::start(3);
    let (url, image) = (repository(&cluster), cluster.fill("vm", 4 * BLOCK));
    let create = |name: &str| cluster.try_run(&format!("backup create vm --to {url} --as {name}"));
    create("first").exits(0);
    cluster.shell("mv backups away");
    create("second").exits(1).says("nothing is there now");
    create("second --full").exits(1).says("nothing is there now");
    cluster.shell("mv -T away backups");
    assert_eq!(create("second").exits(0).json()["bytes_read"], 0);

    cluster.shell("rm -r backups");
    let way_out = format!("snapshot delete vm@{}", cluster.names("snapshot list vm")[0]);
    create("third").exits(1).says(&way_out);
    cluster.run(&way_out);
    create("third").exits(0);
    assert_restores(&cluster, &url, "third", &image);
}

#[test]
fn verify_names_the_backup_of_an_unreadable_file_and_goes_on() {
    let cluster = Cluster::start(3);
    let url = repository(&cluster);
    // A link to itself can't be read, but is neither missing nor damaged.
    for (disk, harm) in [("db", "rm 00000000; ln -s 00000000 00000000"), ("web", "echo rot >00000000")] {
        cluster.fill(disk, BLOCK);
        let made = cluster.run(&format!("backup create {disk} --to {url} --as {disk}-monday"));
        cluster.shell(&format!("cd backups/data/{}; {harm}", made["increment"]));
    }
    cluster
        .try_run(&format!("backup verify --from {url}"))
        .exits(1)
        .says("db-monday can't")
        .says("web-monday can't");
}

#[test]
fn backups_of_format_1_are_pruned_by_their_chain_and_not_for_a_new_disk_of_their_name() {
    let cluster = Cluster::start(3);
    let url = repository(&cluster);
    cluster.shell(concat!("cp -r ", env!("CARGO_MANIFEST_DIR"), "/tests/backups/format-1 backups"));
    cluster.fill("vm", BLOCK);
    cluster.run(&format!("backup create vm --to {url} --as new"));
    assert_eq!(cluster.run(&format!("backup prune --keep 1 --from {url}"))["deleted"], json!(["tuesday"]));
    let mut whole = cluster.names(&format!("backup verify --from {url}"));
    whole.sort();
    assert_eq!(whole, ["new", "wednesday"]);
}
