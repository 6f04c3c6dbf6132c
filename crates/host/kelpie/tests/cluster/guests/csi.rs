//! Both halves of the CSI driver, called as Kubernetes calls them, on a guest that is a host.

use kelpie_csi::spec::*;

use super::host::Host;
use crate::harness::MIB;
use crate::harness::csi::requests::*;
use crate::harness::csi::*;

fn stage(id: &str, path: &str, is_block: bool) -> NodeStageVolumeRequest {
    let volume_context = [("outage".into(), "wait".into())].into();
    NodeStageVolumeRequest {
        volume_id: id.into(),
        staging_target_path: path.into(),
        volume_capability: capability(is_block),
        volume_context,
    }
}

fn give(staged: &NodeStageVolumeRequest, path: &str, readonly: bool) -> NodePublishVolumeRequest {
    let NodeStageVolumeRequest { volume_id, staging_target_path, volume_capability, .. } = staged.clone();
    NodePublishVolumeRequest {
        volume_id,
        staging_target_path,
        target_path: path.into(),
        volume_capability,
        readonly,
    }
}

fn at(id: &str, path: &str) -> VolumeAtPath {
    VolumeAtPath { volume_id: id.into(), path: path.into() }
}

#[test]
fn a_pod_keeps_its_files_and_only_a_disk_with_no_data_is_formatted() {
    let host = Host::boot();
    for (half, role) in [("controller", "disk-manager"), ("node", "mapper")] {
        host.kelpie(&format!("token create {half} --role {role} --prefix k8s- >/run/{half}.token"));
        host.run(&format!("start_plugin {half}"));
    }
    host.run("cd /run && mkdir -p /k/stage /k/other");
    let shell = |line: &str| host.run(line);
    let controller = Csi { shell: &shell, socket: "/run/controller.sock", service: "Controller" };
    let node = Csi { shell: &shell, socket: "/run/node.sock", service: "Node" };
    assert_eq!(node.ask::<NodeGetInfoResponse>("NodeGetInfo", &Empty {}).node_id, "n0");
    let total = |id: &str, path| {
        node.ask::<NodeGetVolumeStatsResponse>("NodeGetVolumeStats", &at(id, path)).usage[0].total as usize
    };

    // The plugin is killed halfway through a formatting, which leaves a superblock that would be recognised.
    let id = controller.create(&volume("files", 16 * MIB, None));
    controller.ask::<Empty>("ControllerPublishVolume", &publish(&id, "n0"));
    let staged = stage(&id, "/k/stage", false);
    node.assert_fails("NodePublishVolume", &give(&staged, "/k/pod", false), FAILED_PRECONDITION);
    host.run(r#"printf '#!/bin/sh\n/usr/bin/mkfs.ext4 "$@"; dd if=/dev/zero of=/dev/kelpie/k8s-files bs=4k seek=1 count=64 conv=fsync; touch /run/cut; kill -9 $PPID\n' >/run/first/mkfs.ext4; chmod +x /run/first/*"#);
    host.await_true(&format!("{}; test -e /run/cut", node.line("NodeStageVolume", &staged)));
    host.run("rm /run/first/*; wait $(cat /run/node.pid); start_plugin node; mkdir /run/kept; cp /run/formatting-* /run/kept 2>&1; true");
    // Bug 4361: it grows before the repeat.
    controller.ask::<Empty>("ControllerExpandVolume", &growth(&id, 17 * MIB));
    node.tell("NodeStageVolume", &staged);
    node.tell("NodePublishVolume", &give(&staged, "/k/pod", false));
    node.tell("NodePublishVolume", &give(&staged, "/k/reader", true));
    node.assert_fails("NodePublishVolume", &give(&staged, "/k/reader", false), ALREADY_EXISTS);
    host.run("echo first >/k/pod/file && sync && ! touch /k/reader/file");
    // Bug 4360. A note that has come back counts for nothing once the volume has been mounted.
    host.run("! ls /run/formatting-* 2>&1 && umount /k/pod /k/reader /k/stage && cp /run/kept/* /run");
    node.ask::<Empty>("NodeStageVolume", &staged);
    node.ask::<Empty>("NodePublishVolume", &give(&staged, "/k/pod", false));
    node.ask::<Empty>("NodePublishVolume", &give(&staged, "/k/reader", true));
    assert_eq!(host.run("cat /k/pod/file"), "first");
    let taken = controller.snapshot(&id, "snapshot");

    host.run("end KILL n0; start_node 0; echo second >>/k/pod/file && sync");
    assert!(total(&id, "/k/pod") < 16 * MIB);
    controller.ask::<Empty>("ControllerExpandVolume", &growth(&id, 48 * MIB));
    node.tell(
        "NodeExpandVolume",
        &NodeExpandVolumeRequest {
            volume_id: id.clone(),
            volume_path: "/k/pod".into(),
            capacity_range: None,
        },
    );
    assert!(total(&id, "/k/pod") > 32 * MIB);

    // A larger volume from the snapshot has its files, and its own size.
    let restored = controller.create(&volume("restored", 48 * MIB, from_snapshot(&taken)));
    node.assert_fails("NodeStageVolume", &stage(&restored, "/k/stage", false), ALREADY_EXISTS);
    node.ask::<Empty>("NodeStageVolume", &stage(&restored, "/k/other", false));
    assert_eq!(host.run("cat /k/other/file"), "first");
    assert!(total(&restored, "/k/other") > 32 * MIB);
    node.ask::<Empty>("NodeUnstageVolume", &at(&restored, "/k/other"));

    // Bug 4360. A file can put any bytes into the last block, such as the mark that 0.4.0 formatted by.
    let mark = "Kelpie\\047s CSI driver is formatting this disk, which has never been mounted.";
    let overwrite = |block: usize, text: &str| {
        let write =
            format!("printf '{text}' | dd of=/dev/kelpie/k8s-restored bs=4k seek={block} conv=sync,fsync");
        host.kelpie("disk map k8s-restored");
        host.run(&write);
        host.kelpie("disk unmap k8s-restored");
    };
    overwrite(48 * MIB / 4096 - 1, mark);
    node.ask::<Empty>("NodeStageVolume", &stage(&restored, "/k/other", false));
    assert_eq!(host.run("cat /k/other/file"), "first");
    node.ask::<Empty>("NodeUnstageVolume", &at(&restored, "/k/other"));
    // Nor does that, or a note of another reservation's, have it formatted once its superblock is damaged.
    overwrite(0, "damage");
    host.run(&format!("cp /run/kept/* /run/formatting-{}", restored.split_once(':').unwrap().1));
    node.assert_fails("NodeStageVolume", &stage(&restored, "/k/other", false), FAILED_PRECONDITION);
    node.ask::<Empty>("NodeUnstageVolume", &at(&restored, "/k/other"));

    // A host finishes its formatting before it gives the volume up.
    let cut = controller.create(&volume("cut", 16 * MIB, None));
    host.run(r#"printf '#!/bin/sh\necho half | dd of=/dev/kelpie/k8s-cut bs=4k seek=1 conv=fsync; exit 1\n' >/run/first/mkfs.ext4; chmod +x /run/first/*"#);
    host.await_true(&format!(
        "{}; head -c 8192 /dev/kelpie/k8s-cut | grep -q half",
        node.line("NodeStageVolume", &stage(&cut, "/k/other", false))
    ));
    host.run("rm /run/first/*");
    node.ask::<Empty>("NodeUnstageVolume", &at(&cut, "/k/other"));
    node.ask::<Empty>("NodeStageVolume", &stage(&cut, "/k/other", false));
    node.ask::<Empty>("NodeUnstageVolume", &at(&cut, "/k/other"));

    node.tell("NodeUnpublishVolume", &at(&id, "/k/reader"));
    node.assert_fails("NodeUnstageVolume", &at(&id, "/k/stage"), FAILED_PRECONDITION);
    node.ask::<Empty>("NodeUnpublishVolume", &at(&id, "/k/pod"));
    node.tell("NodeUnstageVolume", &at(&id, "/k/stage"));
    node.ask::<Empty>("NodeStageVolume", &staged);
    assert_eq!(host.run("cat /k/stage/file"), "first\nsecond");

    // A host that has been given up can still clean up, even after its volume has been deleted.
    host.kelpie("disk detach k8s-files --node n0 --force");
    controller.ask::<Empty>("DeleteVolume", &named(&id));
    node.tell("NodeUnstageVolume", &at(&id, "/k/stage"));

    // Data with no signature, and too new to have been written back, is still data.
    let raw = controller.create(&volume("raw", 16 * MIB, None));
    let staged = stage(&raw, "/k/stage", true);
    node.ask::<Empty>("NodeStageVolume", &staged);
    node.assert_fails("NodePublishVolume", &give(&staged, "/k/block", true), INVALID_ARGUMENT);
    node.tell("NodePublishVolume", &give(&staged, "/k/block", false));
    assert_eq!(total(&raw, "/k/block"), 16 * MIB);
    host.run("echo precious | dd of=/k/block bs=4k seek=2000 conv=sync,fsync");
    node.assert_fails("NodeStageVolume", &stage(&raw, "/k/stage", false), FAILED_PRECONDITION);
    assert_eq!(host.run("tr -d '\\0' </k/block"), "precious");
    node.tell("NodeUnpublishVolume", &at(&raw, "/k/block"));
    node.ask::<Empty>("NodeUnstageVolume", &at(&raw, "/k/stage"));
    assert_eq!(host.run("find /k /dev/kelpie -mindepth 1 | sort"), "/k/other\n/k/stage");
}
