//! A backup or a restore that is cut off carries on from where it was.

use std::fs;

use super::link::with_link;
use super::{assert_restores, files_under, repository, run_when_unused};
use crate::harness::*;

const PACK: usize = 8 * MIB;
/// Eight are sent at once, so the last begins only when two are stored.
const PACKS: usize = 10;

#[test]
fn a_killed_backup_and_a_failed_restore_resume() {
    let cluster = Cluster::start(3);
    let (url, mut image) = (repository(&cluster), Image(vec![7; (PACKS - 1) * PACK + MIB]));
    cluster.run(&format!("disk create vm --size {}", image.len()));
    let mut guest = cluster.connect_reserved(0, "vm");
    (0..).step_by(MIB).zip(image.chunks(MIB)).for_each(|(at, bytes)| guest.write(at, bytes).unwrap());
    image.scribble(&mut guest, (PACKS - 1) * PACK, MIB);

    // Only the last pack is too large for this limit, so the kernel kills the command in the middle of that.
    let kelpie = format!("$KELPIE --api {} --secret-file secret", cluster.flag(0, "api"));
    let killed = cluster
        .try_shell(&format!("ulimit -c 0; ulimit -f 256; {kelpie} backup create vm --to {url} --as b"));
    assert_ne!(killed.says("Backing up: 0").code, Some(0));
    assert_eq!(cluster.names(&format!("backup list --from {url}")), [""; 0]);
    assert_eq!(cluster.run(&format!("backup prune --from {url}"))["unfinished"], 1);

    // The backup is of the disk as it is at the second attempt.
    image.scribble(&mut guest, 0, BLOCK);
    let report = cluster.via(1, &format!("backup create vm --to {url} --as b"));
    assert!(number(&report["bytes_read"]) <= image.len() - 2 * PACK + BLOCK, "{report}");
    assert_eq!(cluster.names("snapshot list vm").len(), 1);
    assert_eq!(cluster.run(&format!("backup prune --from {url}"))["unfinished"], 0);

    // A link to itself can't be read, but is neither missing nor damaged.
    let pack =
        |name| files_under(&cluster.path("backups")).into_iter().find(|it| it.ends_with(name)).unwrap();
    let (early, late, aside) = (pack("00000001"), pack("00000005"), cluster.path("aside"));
    fs::rename(&late, &aside).unwrap();
    std::os::unix::fs::symlink(&late, &late).unwrap();
    cluster.try_run(&format!("backup restore b b --from {url}")).exits(3).says("to resume");
    cluster.try_run("disk show b").exits(1);
    fs::rename(&aside, &late).unwrap();
    // It would fail now if it began again.
    fs::remove_file(early).unwrap();
    assert_restores(&cluster, &url, "b", &image);
    assert_eq!(cluster.names("disk list"), ["b", "vm"]);
}

#[test]
fn a_killed_full_backup_resumes_and_depends_on_no_earlier_one() {
    let cluster = Cluster::start(3);
    let (url, image) = (repository(&cluster), cluster.fill("vm", 4 * BLOCK));
    let earlier = cluster.run(&format!("backup create vm --to {url} --as earlier"));

    // A folder is in the manifest's place, so it fails when everything has been sent.
    let create = format!("backup create vm --to {url} --as b --full");
    cluster.shell("mkdir backups/backups/b");
    cluster.try_run(&create).exits(3).says("to resume");
    cluster.shell("rmdir backups/backups/b");
    assert_eq!(cluster.run(&create)["bytes_read"], 0);
    assert_eq!(cluster.names("snapshot list vm").len(), 1);
    cluster.shell(&format!("rm -r backups/data/{}", earlier["increment"]));
    assert_restores(&cluster, &url, "b", &image);
}

#[test]
fn a_resumed_restore_undoes_what_was_written_to_its_draft() {
    let cluster = Cluster::start(3);
    let (url, mut image) = (repository(&cluster), cluster.fill("vm", PACK + BLOCK));
    image.0.resize(PACK + MIB, 0);
    cluster.run(&format!("disk resize vm --size {}", image.len()));
    let made = cluster.run(&format!("backup create vm --to {url} --as b"));
    let in_folder = |line: String| cluster.shell(&format!("cd backups/data/{}; {line}", made["increment"]));
    // Before it has recorded any progress, and after.
    for pack in ["00000000", "00000001"] {
        let restore = format!("backup restore b {pack} --from {url}");
        in_folder(format!("mv {pack} aside; ln -s {pack} {pack}"));
        cluster.try_run(&restore).exits(3);
        let draft = cluster.names("disk list").into_iter().find(|it| it.contains("restoring")).unwrap();
        let mut tool = cluster.connect(0, &draft);
        [0, image.len() - BLOCK].into_iter().for_each(|at| tool.write(at, &pattern(BLOCK)).unwrap());
        drop(tool);
        in_folder(format!("mv aside {pack}"));
        run_when_unused(&cluster, &draft, &restore);
        cluster.assert_holds(0, pack, &image);
    }
}

/// Bug 4379.
#[test]
fn a_restore_begins_again_if_its_draft_has_lost_blocks() {
    let mut cluster = Cluster::start(7);
    let (url, image) = (repository(&cluster), cluster.fill("vm", 2 * PACK + BLOCK));
    let made = cluster.run(&format!("backup create vm --to {url} --as b"));
    run_when_unused(&cluster, "vm", "disk delete vm --with-snapshots");
    let (pack, restore) = (
        format!("backups/data/{}/00000002", made["increment"]),
        format!("backup restore b copy --from {url}"),
    );
    cluster.shell(&format!("mv {pack} aside; ln -s 00000002 {pack}"));
    cluster.try_run(&restore).exits(3);
    cluster.shell(&format!("mv aside {pack}"));

    let draft = cluster.names("disk list").remove(0);
    cluster.await_five_keepers(&draft);
    cluster.await_checkpoints();
    cluster.await_three_copies_and_no_more();
    // The first slot shares its partition with a part of the map.
    let of_map = cluster.holders(&draft, 0);
    let mut of_data = (1..4).map(|slot| cluster.holders(&draft, slot * OBJECT));
    let lost = of_data.find(|nodes| nodes.iter().any(|node| !of_map.contains(node))).unwrap();
    cluster.destroy(&lost);
    let names = Vec::from_iter(lost.iter().map(|node| format!("n{node}"))).join(" ");
    let accept = || cluster.try_run(&format!("cluster accept-loss --yes {names}")).code;
    until("the loss to be accepted", accept, |it| *it == Some(0));
    until("the restore", || cluster.try_run(&restore), |it| it.code == Some(0));
    cluster.assert_holds(cluster.other_than(&[]), "copy", &image);
}

#[test]
fn a_restore_that_is_cut_off_at_any_step_shows_no_unfinished_disk_and_its_repeat_finishes() {
    let cluster = Cluster::start(3);
    let (url, image) = (repository(&cluster), cluster.fill("vm", BLOCK));
    cluster.run("disk limit vm --iops 5000");
    cluster.run("disk label vm tenant=x");
    cluster.attach("vm", 0, "--force --outage wait");
    cluster.release("vm", 0);
    cluster.run(&format!("backup create vm --to {url} --as b"));
    let settings = |disk: &str| {
        let shown = cluster.run(&format!("disk show {disk}"));
        ["limits", "labels", "outage", "reservation"].map(|field| shown[field].clone())
    };
    // A change takes four pieces: a ping and a ticket, and a ping and the command.
    for cut in (0..).step_by(4) {
        let restore = format!("backup restore b copy --from {url}");
        let first = with_link(
            cluster.flag(0, "api"),
            |piece| piece < cut,
            |api| cluster.try_run(&format!("--api {api} {restore}")),
        );
        if first.code != Some(0) {
            let left = cluster.names("disk list").into_iter().find(|it| it != "vm");
            let is_named = left.as_deref() == Some("copy");
            assert!(
                !is_named || settings("copy") == settings("vm"),
                "cut at {cut}, it has its name too soon"
            );
            if !is_named || !cluster.names("snapshot list copy").is_empty() {
                run_when_unused(&cluster, left.as_deref().unwrap_or("vm"), &restore);
            }
        }
        assert_eq!(
            (settings("copy"), cluster.names("snapshot list copy")),
            (settings("vm"), Vec::new()),
            "cut at {cut}"
        );
        cluster.assert_holds(0, "copy", &image);
        if first.code == Some(0) {
            break;
        }
        run_when_unused(&cluster, "copy", "disk delete copy");
    }
}

#[test]
fn a_resumed_restore_believes_no_record_that_came_late() {
    let cluster = Cluster::start(3);
    let (url, image) = (repository(&cluster), cluster.fill("vm", PACK + BLOCK));
    let made = cluster.run(&format!("backup create vm --to {url} --as b"));
    let (id, restore) = (made["increment"].as_str().unwrap(), format!("backup restore b b --from {url}"));
    cluster.shell(&format!("cd backups/data/{id}; mv 00000001 aside; ln -s 00000001 00000001"));
    cluster.try_run(&restore).exits(3);
    // An earlier run had written everything, and this is its last record.
    let draft = cluster.names("disk list").into_iter().find(|it| it.contains("restoring")).unwrap();
    cluster.run(&format!("snapshot create {draft}@packs-all-{id}"));
    cluster.shell(&format!("cd backups/data/{id}; mv aside 00000001"));
    run_when_unused(&cluster, &draft, &restore);
    cluster.assert_holds(0, "b", &image);
    assert_eq!(cluster.names("snapshot list b"), [""; 0]);
}

#[test]
fn a_restore_goes_on_with_a_draft_that_is_created_just_before_its_own() {
    let cluster = Cluster::start(3);
    let (url, image) = (repository(&cluster), cluster.fill("vm", BLOCK));
    let made = cluster.run(&format!("backup create vm --to {url} --as b"));
    for late in (0..).step_by(2) {
        let draft = format!("d{late}.restoring-{}", made["increment"].as_str().unwrap());
        let rival = std::sync::OnceLock::new();
        let create = || cluster.try_run(&format!("disk create {draft} --size {BLOCK}")).code;
        let restore =
            |api: &str| cluster.try_run(&format!("--api {api} backup restore b d{late} --from {url}"));
        with_link(cluster.flag(0, "api"), |piece| piece != late || rival.set(create()).is_ok(), restore)
            .exits(0);
        cluster.assert_holds(0, &format!("d{late}"), &image);
        if rival.get() != Some(&Some(0)) {
            break;
        }
    }
}
