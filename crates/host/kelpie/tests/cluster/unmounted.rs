//! Bug 1931: a folder whose mount has gone is never taken for an empty one.

use std::fs;

use crate::harness::network::in_namespaces;
use crate::harness::*;

const NODE: usize = 4;

/// How the volume is made, and what follows its unmounting: another file system, a folder of the same one, and the first
/// with the bare folder bound onto itself, as systemd does. In the last, a container's volume has the bare folder.
const MOUNTS: [(&str, &str); 4] = [
    ("mount -t tmpfs volume volume", "true"),
    ("true", "true"),
    ("mount -t tmpfs volume volume", "mount --bind $at $at"),
    (
        "mkdir host && mount -t tmpfs host host && mkdir host/bare && mount -t tmpfs volume volume",
        "mount --bind host/bare $at",
    ),
];

fn is_empty(path: &str) -> bool {
    fs::read_dir(path).unwrap().next().is_none()
}

#[test]
fn a_node_does_not_start_on_a_bare_mount_point_until_it_is_mounted_or_the_note_is_deleted() {
    in_namespaces(|| {
        for (make_volume, after_unmounting) in MOUNTS {
            let mut cluster = Cluster::plan(5, &[]);
            let at = cluster.data(NODE).display().to_string();
            cluster.shell(&format!(
                "ip link set lo up && mkdir -p volume {at} && {make_volume} && mount --bind volume {at}"
            ));
            cluster = cluster.launch();
            let image = cluster.fill("vm", MIB);
            let refusal_once_unmounted = |cluster: &mut Cluster| {
                cluster.cut_power(&[NODE]);
                cluster.shell(&format!("at={at}; umount -l $at && {after_unmounting}"));
                let refusal = cluster.refused_start(NODE);
                assert!(
                    refusal.contains(&format!("nothing is mounted on {at} ")) && is_empty(&at),
                    "{refusal}"
                );
                refusal
            };

            for beforehand in ["true", "rm volume/*"] {
                refusal_once_unmounted(&mut cluster);
                cluster.shell(&format!("{beforehand} && mount --bind volume {at}"));
                cluster.revive(&[NODE]);
                cluster.assert_heals(&[("vm", &image)]);
            }

            let refusal = refusal_once_unmounted(&mut cluster);
            fs::remove_file(refusal.rsplit_once("delete ").unwrap().1.trim()).unwrap();
            cluster.revive(&[NODE]);
            cluster.assert_heals(&[("vm", &image)]);
            cluster.try_shell(&format!("umount -l volume host {at} {at} {at}"));
        }
    });
}

/// The data folder has a note of its own, which goes when that is emptied.
#[test]
fn a_bare_drive_is_missing_even_to_a_node_whose_data_folder_is_new() {
    in_namespaces(|| {
        let mut cluster = Cluster::plan(5, &[]);
        cluster.plan_drive(NODE, "other");
        let at = cluster.plan_drive(NODE, "mounted");
        cluster.shell(&format!(
            "ip link set lo up && mkdir -p volume {at} && mount -t tmpfs volume volume && mount --bind volume {at}"
        ));
        cluster = cluster.launch();
        let image = cluster.fill("vm", MIB);
        cluster.destroy(&[NODE]);
        cluster.shell(&format!("umount -l {at}"));
        cluster.revive(&[NODE]);
        let drives = || cluster.try_run(&format!("drive list n{NODE}")).stdout;
        until("the drive to be missing", drives, |drives| drives.contains("nothing is mounted"));
        assert!(is_empty(&at));

        cluster.shell(&format!("mount --bind volume {at}"));
        until("the drive to be back", drives, |drives| drives.contains(&at) && !drives.contains("missing"));
        cluster.assert_heals(&[("vm", &image)]);
        cluster.try_shell(&format!("umount -l volume {at}"));
    });
}
