//! Nodes on a real file system that copies on writing.

use crate::harness::nbd::ENOSPC;
use crate::harness::*;

/// Bug 3300. A snapshot keeps what is overwritten, so overwrites alone fill the drives.
#[test]
fn drives_that_overwrites_have_filled_refuse_writes_while_starts_reads_and_deletes_go_on() {
    let has_btrfs = std::fs::read_to_string("/proc/filesystems").unwrap().contains("btrfs");
    if !rustix::process::getuid().is_root() || !has_btrfs {
        return eprintln!("SKIPPED: mounting btrfs takes root, and a kernel that has it");
    }
    network::in_namespaces(|| {
        let cluster = Cluster::plan(3, &[]);
        let on_each = |cluster: &Cluster, line: &str| {
            cluster.shell(&format!("for n in n0 n1 n2; do {line} || exit; done"))
        };
        cluster.shell("ip link set lo up && mkdir images && mount -t tmpfs images images");
        on_each(&cluster, "mkdir $n && truncate -s 256M images/$n && mkfs.btrfs -q images/$n");
        on_each(&cluster, "mount -o loop images/$n $n && chmod 700 $n");
        let mut cluster = cluster.launch();
        on_each(&cluster, "lsattr $n/wal.a | grep -q '^[^ ]*C'");

        let kept = cluster.fill("kept", OBJECT);
        cluster.run("disk create hog --size 8M");
        let (mut hog, data) = (cluster.connect(0, "hog"), pattern(16 * BLOCK));
        let refusal = (0..10_000).find_map(|count| {
            if count % 128 == 0 {
                on_each(&cluster, &format!("btrfs -q subvolume snapshot -r $n $n/snapshot{count}"));
            }
            hog.write(count % 64 * 2 * data.len(), &data).err()
        });
        assert_eq!(refusal, Some(ENOSPC));
        drop(hog);

        cluster.kill(&[1]);
        cluster.revive(&[1]);
        cluster.assert_holds(1, "kept", &kept);
        cluster.run("disk delete hog");
        // A node that saw its folder go would halt, which counts as a crash.
        cluster.kill(&[0, 1, 2]);
        cluster.shell("umount --lazy n0 n1 n2 images");
    });
}
