//! Encrypted backups, and backups of snapshots.

use super::{assert_restores, files_under, repository, run_when_unused};
use crate::harness::*;

#[test]
fn snapshots_are_backed_up_incrementally_and_each_disk_is_listed_and_pruned_alone() {
    let cluster = Cluster::start(3);
    let (url, monday) = (repository(&cluster), cluster.fill("vm", MIB));
    let (mut guest, mut tuesday) = (cluster.connect_reserved(0, "vm"), monday.clone());
    cluster.run("snapshot create vm@monday");
    tuesday.scribble(&mut guest, BLOCK, 2 * BLOCK);
    cluster.run("snapshot create vm@tuesday");
    tuesday.clone().scribble(&mut guest, 0, 3 * BLOCK);
    let read = |line: &str| number(&cluster.run(&format!("backup create {line} --to {url}"))["bytes_read"]);
    assert_eq!([read("vm@monday --as monday"), read("vm@tuesday --as tuesday")], [MIB, 2 * BLOCK]);
    assert_eq!(cluster.names("snapshot list vm"), ["monday", "tuesday"]);
    assert_eq!([read("vm@tuesday"), read("vm --as now")], [0, 3 * BLOCK]);
    cluster.try_run(&format!("backup create vm@sunday --to {url}")).exits(1).says("no such snapshot");
    assert_restores(&cluster, &url, "monday", &monday);
    assert_restores(&cluster, &url, "tuesday", &tuesday);

    // Whatever read the other disk's files would fail.
    cluster.fill("other", BLOCK);
    let other = cluster.run(&format!("backup create other --to {url} --as other"))["increment"].clone();
    cluster.shell(&format!("for it in backups/other increments/{other}; do rm backups/$it; ln -s $PWD/backups/$it backups/$it; done"));
    cluster.try_run(&format!("backup list --from {url}")).exits(1);
    assert_eq!(cluster.names(&format!("backup list --disk vm --from {url}")).len(), 4);
    cluster.run(&format!("backup prune monday --from {url}"));
    cluster.run(&format!("backup prune --disk vm --keep 1 --unfinished --from {url}"));
    assert_eq!(cluster.names(&format!("backup verify --disk vm --from {url}")), ["now"]);
}

#[test]
fn the_backup_of_a_deleted_disks_snapshot_restores() {
    let cluster = Cluster::start(3);
    let (url, image) = (repository(&cluster), cluster.fill("vm", BLOCK));
    cluster.run("snapshot create vm@last");
    run_when_unused(&cluster, "vm", "disk delete vm --keep-snapshots");
    cluster.run(&format!("backup create {}@last --to {url} --as last", cluster.names("disk list")[0]));
    assert_restores(&cluster, &url, "last", &image);
}

#[test]
fn an_encrypted_backup_shows_no_data_and_restores_only_with_its_key() {
    let cluster = Cluster::start(3);
    let (url, mut image) = (repository(&cluster), cluster.fill("vm", MIB));
    cluster
        .shell(r"$KELPIE secret >key; $KELPIE secret >other; printf '\357\273\277%s\r\n' $(cat key) >edited");
    cluster.shell("echo correct horse battery staple >password");
    let path = |name: &str| format!("--key-file {}", cluster.path(name).display());
    let run = |line: &str, key: &str| cluster.try_run(&format!("backup {line} {url} {key}"));
    run("create vm --to", &path("password")).exits(1).says("64 hex digits");
    run("create vm --to", &path("absent")).exits(1).says("can't read the key file");
    run("create vm --as first --to", &path("key")).exits(0);
    image.scribble(&mut cluster.connect_reserved(0, "vm"), 0, BLOCK);
    assert_eq!(
        number(&run("create vm --as second --to", &path("edited")).exits(0).json()["bytes_read"]),
        BLOCK
    );
    // The disk's bytes don't compress, so a plain pack has them as they are.
    for file in files_under(&cluster.path("backups")) {
        let bytes = std::fs::read(&file).unwrap();
        assert!(
            bytes.windows(16).all(|it| *it != image[64..80] && *it != image[2 * BLOCK..][..16]),
            "{file:?}"
        );
    }

    for (key, advice) in [(String::new(), "give its --key-file"), (path("other"), "give the other file")] {
        for line in ["create vm --to", "restore second copy --from", "verify --from"] {
            run(line, &key).exits(1).says(advice);
        }
    }
    assert_eq!((cluster.names("disk list").len(), cluster.names("snapshot list vm").len()), (1, 1));
    assert_eq!(cluster.names(&format!("backup list --from {url}")), ["first", "second"]);
    run("prune --keep 1 --from", "").exits(0);
    run("verify --from", &path("key")).exits(0);
    assert_restores(&cluster, &format!("{url} {}", path("key")), "second", &image);

    run("create vm --as plain --full --to", "").exits(0);
    run("restore plain copy --from", &path("key")).exits(1).says("leave out --key-file");
    assert_restores(&cluster, &url, "plain", &image);
}

#[test]
fn a_key_is_not_forgotten_with_the_snapshot_that_it_was_used_for() {
    let cluster = Cluster::start(3);
    let (url, _) = (repository(&cluster), cluster.fill("vm", BLOCK));
    cluster.shell("$KELPIE secret >old; $KELPIE secret >new");
    let [old, new] = ["old", "new"].map(|name| format!("--key-file {}", cluster.path(name).display()));
    let create = |words: &str| cluster.try_run(&format!("backup create {words} --to {url}"));
    for (round, earlier) in ["", &*old].into_iter().enumerate() {
        create(&format!("vm --as first-{round} --full {earlier}")).exits(0);
        create(&format!("vm --as second-{round} {earlier}")).exits(0);
        cluster.run("snapshot create vm@brief");
        create(&format!("vm@brief --as changed-{round} --full {new}")).exits(0);
        cluster.run("snapshot delete vm@brief");
        create(&format!("vm --as lapse {earlier}")).exits(1).says("--full");
        create(&format!("vm --as last-{round} {new}")).exits(0);
    }
}
