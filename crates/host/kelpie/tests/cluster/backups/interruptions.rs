//! A backup or a restore that is cut off carries on from where it was.

use std::fs;

use super::{assert_restores, files_under, repository};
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
