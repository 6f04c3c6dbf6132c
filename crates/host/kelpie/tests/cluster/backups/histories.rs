//! Increments are small, and right whatever has happened to the disk.

use serde_json::json;

use super::{assert_restores, bytes_under, files_under, repository, run_when_unused};
use crate::harness::*;

#[test]
fn rollbacks_resizes_trims_and_reused_names_never_make_an_increment_wrong() {
    let cluster = Cluster::start(3);
    let (url, mut made) = (repository(&cluster), Vec::new());
    let mut back_up = |name: &'static str, image: &Image, bytes_read: usize| {
        let report = cluster.run(&format!("backup create vm --to {url} --as {name}"));
        assert_eq!((&report["name"], number(&report["bytes_read"])), (&json!(name), bytes_read));
        made.push((name, image.clone()));
    };
    let base = || {
        let mut all = cluster.names("snapshot list vm");
        all.retain(|name| name.starts_with("backup-"));
        <[_; 1]>::try_from(all).expect("one snapshot is kept")[0].clone()
    };
    let small = cluster.fill("vm", MIB + SECTOR);
    cluster.run("snapshot create vm@small");
    back_up("first", &small, MIB + SECTOR);

    cluster.run("disk resize vm --size 6M");
    let (mut image, mut guest) = (small.clone(), cluster.connect_reserved(0, "vm"));
    image.0.resize(6 * MIB, 0);
    image.scribble(&mut guest, MIB, 2 * BLOCK);
    image.scribble(&mut guest, 5 * MIB, BLOCK);
    image.trim(&mut guest, BLOCK, 4 * BLOCK);
    back_up("grown", &image, 3 * BLOCK);
    drop(guest);
    cluster.release("vm", 0);

    run_when_unused(&cluster, "vm", "snapshot rollback vm@small");
    back_up("shrunk", &small, 4 * BLOCK + SECTOR);
    cluster.run("disk resize vm --size 6M");
    image = small.clone();
    image.0.resize(6 * MIB, 0);
    back_up("regrown", &image, 0);

    let impostor = base();
    cluster.run(&format!("snapshot delete vm@{impostor}"));
    image.scribble(&mut cluster.connect(0, "vm"), 0, BLOCK);
    cluster.run(&format!("snapshot create vm@{impostor}"));
    back_up("other-base", &image, MIB + BLOCK);

    let impostor = base();
    run_when_unused(&cluster, "vm", "disk delete vm --with-snapshots");
    image = cluster.fill("vm", 8 * BLOCK);
    cluster.run(&format!("snapshot create vm@{impostor}"));
    back_up("other-disk", &image, 8 * BLOCK);

    assert_eq!(
        cluster.names(&format!("backup list --from {url}")),
        Vec::from_iter(made.iter().map(|it| it.0))
    );
    cluster.try_run(&format!("backup create vm --to {url} --as first")).exits(1).says("already");
    cluster.try_run(&format!("backup restore first vm --from {url}")).exits(1).says("taken");
    cluster.try_run(&format!("backup prune first misspelt --from {url}")).exits(1).says("no backup misspelt");
    // Each is restored after all that it was built on have been pruned.
    for (name, image) in &made {
        assert_restores(&cluster, &url, name, image);
        cluster.run(&format!("backup prune {name} --from {url}"));
    }
    assert_eq!(files_under(&cluster.path("backups")), [] as [std::path::PathBuf; 0]);
}

#[test]
fn an_increment_of_a_16_tib_disk_reads_and_sends_little_more_than_what_changed() {
    const PLACES: usize = 64;
    let (cluster, place) = (Cluster::start(3), |nth| nth * ((16 << 40) / PLACES));
    let (url, folder) = (repository(&cluster), cluster.path("backups"));
    cluster.run("disk create vm --size 16T");
    let mut guest = cluster.connect_reserved(0, "vm");
    let mut pieces = Vec::from_iter((0..PLACES).map(|_| pattern(8 * BLOCK)));
    (0..PLACES).for_each(|nth| guest.write(place(nth), &pieces[nth]).unwrap());
    cluster.run(&format!("backup create vm --to {url}"));
    for count in [1, PLACES] {
        for (nth, piece) in pieces.iter_mut().enumerate().take(count) {
            piece[..BLOCK].copy_from_slice(&pattern(BLOCK));
            guest.write(place(nth), &piece[..BLOCK]).unwrap();
        }
        let before = bytes_under(&folder);
        let report = cluster.via(1, &format!("backup create vm --to {url} --as changed-{count}"));
        assert_eq!(number(&report["bytes_read"]), count * BLOCK);
        assert_eq!(number(&report["bytes_sent"]), bytes_under(&folder) - before);
        assert!(2 * number(&report["bytes_sent"]) <= 3 * count * BLOCK, "{report}");
        println!("{count} blocks changed: {report}");
    }
    cluster.run(&format!("backup restore changed-{PLACES} copy --from {url}"));
    let mut copy = cluster.connect(0, "copy");
    assert_eq!(
        (copy.size, number(&cluster.run("disk show copy")["allocated"])),
        (16 << 40, PLACES * 8 * BLOCK)
    );
    (0..PLACES)
        .for_each(|nth| assert_same(&copy.read(place(nth), 8 * BLOCK).unwrap(), &pieces[nth], "the copy"));
}

#[test]
fn a_prune_frees_overwritten_blocks_though_their_pack_is_still_needed() {
    let cluster = Cluster::start(3);
    let (url, mut image) = (repository(&cluster), cluster.fill("vm", 4 * MIB));
    let mut guest = cluster.connect_reserved(0, "vm");
    for name in ["one", "two", "three"] {
        image.scribble(&mut guest, MIB / 2, 3 * MIB);
        cluster.run(&format!("backup create vm --to {url} --as {name}"));
    }
    assert_eq!(cluster.run(&format!("backup prune --keep 1 --from {url}"))["deleted"], json!(["two", "one"]));
    assert!(bytes_under(&cluster.path("backups")) < 4 * MIB + 2 * BLOCK);
    assert_restores(&cluster, &url, "three", &image);
    // With its base pruned, the next has nothing to build on.
    cluster.run(&format!("backup prune three --from {url}"));
    cluster.run(&format!("backup create vm --to {url} --as four"));
    assert_restores(&cluster, &url, "four", &image);
}
