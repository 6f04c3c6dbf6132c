//! The plugin for Proxmox VE, against real nodes and QEMU, with stand-ins for Proxmox itself.

mod devices;
mod host;

use std::os::unix::process::ExitStatusExt;

use serde_json::{Value, json};

use self::host::{Host, PLUGIN, Site};
use crate::guests::vm::Vm;
use crate::harness::*;

const DISK: &str = "vm-100-disk-0";
const BASE: &str = "base-100-disk-0";

#[test]
fn a_volume_is_snapshotted_rolled_back_made_a_template_cloned_and_freed() {
    let site = Site::start(3);
    let (host, other) = (site.host(0), site.host(1).with_vm_at(0));
    site.cluster.run("disk create vm-100-disk-0 --size 1M");
    assert_eq!(host.allocate(100), DISK);
    host.qemu_io(DISK, None, "write -P 1 0 64k");
    host.call("volume_snapshot", json!([DISK, "one"]));
    host.refuses("volume_snapshot", json!([DISK, "one"]), "taken");
    host.qemu_io(DISK, None, "write -P 2 0 64k");
    other.qemu_io(DISK, Some("one"), "read -P 1 0 64k");
    host.refuses("volume_rollback_is_possible", json!([DISK, "two"]), "no snapshot");
    host.call("volume_snapshot_rollback", json!([DISK, "one"]));
    host.call("volume_snapshot_delete", json!([DISK, "one"]));
    host.call("volume_resize", json!([DISK, 2 * MIB, 0]));

    assert_eq!(host.call("create_base", json!([DISK])), BASE);
    for host in [&host, &other] {
        host.qemu_io(BASE, None, "read -P 1 0 64k");
    }
    assert_eq!(other.call("clone_image", json!([BASE, 101])), "vm-101-disk-0");
    assert_eq!(host.call("rename_volume", json!(["vm-101-disk-0", 100])), "fast:vm-100-disk-1");
    assert_eq!(host.volumes(), [BASE, "vm-100-disk-1"]);
    host.call("free_image", json!([BASE]));
    host.qemu_io("vm-100-disk-1", None, "read -P 1 0 64k");

    let stream = site.folder.path().join("stream");
    let transfer = |mode, may_rename| json!([{"open": mode, "path": stream}, "vm-100-disk-1", "raw+size", null, null, 0, may_rename]);
    host.call("volume_export", transfer(">", 0));
    host.refuses("volume_import", transfer("<", 0), "already exists");
    assert_eq!(host.call("volume_import", transfer("<", 1)), format!("fast:{DISK}"));
    host.qemu_io(DISK, None, "read -P 1 0 64k");
    assert_eq!(host.call("volume_size_info", json!([DISK])), 2 * MIB);
    for volume in host.volumes() {
        host.call("free_image", json!([volume]));
    }
    assert_eq!(site.cluster.names("disk list"), ["vm-100-disk-0"]);
    assert!(host.call("status", json!([])).as_u64() > Some(0));
}

#[test]
fn a_volume_that_is_freed_into_the_trash_gives_up_its_name_and_can_come_back() {
    let site = Site::start(3);
    let mut host = site.host(0);
    assert_eq!(host.allocate(100), DISK);
    host.qemu_io(DISK, None, "write -P 1 0 64k");
    host.call("volume_snapshot", json!([DISK, "one"]));
    host.settings["kelpie-trash"] = "7d --force".into();
    host.refuses("free_image", json!([DISK]), "not a valid kelpie-trash");
    host.settings["kelpie-trash"] = "7d".into();
    for _ in 0..2 {
        host.call("free_image", json!([DISK]));
    }
    assert!(host.volumes().is_empty());
    assert_eq!(host.allocate(100), DISK);
    site.cluster.run(&format!("disk undelete pve-{DISK} --as pve-vm-100-disk-1"));
    host.qemu_io("vm-100-disk-1", Some("one"), "read -P 1 0 64k");
}

#[test]
fn names_stay_text_and_a_new_storage_has_no_others_disks() {
    let site = Site::start(3);
    let mut host = site.host(0);
    for name in [
        "vm-100-a b",
        "vm-100-$(true)",
        "vm-100-a@b",
        "vm-100-a/../b",
        "vm-100-a\n",
        "--help",
        "vm-101-a",
        "base-100-a",
    ] {
        host.refuses("alloc_image", json!([100, "raw", name, 1024]), "name");
    }
    host.refuses("alloc_image", json!([100, "qcow2", null, 1024]), "format");
    host.allocate(100);
    host.refuses("alloc_image", json!([100, "raw", DISK, 1024]), "taken");
    host.refuses("volume_snapshot", json!([DISK, "--label=a=b"]), "not a valid name");
    assert_eq!(site.cluster.names("disk list"), ["pve-vm-100-disk-0"]);

    host.settings.as_object_mut().unwrap().remove("kelpie-prefix");
    host.refuses("list_images", json!([]), "needs a kelpie-prefix");
    let [first, second] = [(); 2].map(|()| host.reply("on_add_hook", json!([]))["settings"].clone());
    assert_ne!(first["kelpie-prefix"], second["kelpie-prefix"]);
    host.settings = first;
    assert!(host.volumes().is_empty());
}

#[test]
fn the_draft_that_a_killed_import_or_restore_leaves_is_no_volume() {
    let site = Site::start(3);
    let host = site.host(0);
    for purpose in ["importing", "restoring"] {
        let draft = format!("{DISK}.{purpose}-0006c523273abb57");
        host.refuses("alloc_image", json!([100, "raw", draft, 1024]), "name");
        site.cluster.run(&format!("disk create pve-{draft} --size 1M"));
    }
    assert_eq!(host.allocate(100), DISK);
    assert_eq!(host.volumes(), [DISK]);
}

// Known issue: bug 4125.
#[test]
#[should_panic(expected = "it was deleted under its reader")]
fn a_template_is_not_freed_while_another_host_reads_it() {
    let site = Site::start(3);
    let (host, other) = (site.host(0), site.host(1).with_vm_at(0));
    host.call("create_base", json!([host.allocate(100)]));
    other.call("activate_volume", json!([BASE]));
    let mut reader = QemuIo::open(&["-r", "-f", "raw", other.call("path", json!([BASE])).as_str().unwrap()]);
    assert!(reader.is_served("read 0 512"));
    host.reply("free_image", json!([BASE]));
    assert_eq!(host.volumes(), [BASE], "it was deleted under its reader");
}

#[test]
fn an_error_is_never_taken_for_absence() {
    let site = Site::start(3);
    let mut host = site.host(0);
    host.allocate(100);
    site.cluster.shell("$KELPIE secret >wrong");
    host.settings["kelpie-secret-file"] = json!(site.cluster.path("wrong"));
    for method in ["free_image", "volume_size_info", "deactivate_volume", "create_base", "activate_volume"] {
        host.refuses(method, json!([DISK]), "is no node of the cluster");
    }
    host.refuses("list_images", json!([]), "is no node of the cluster");
    host.refuses("volume_snapshot_delete", json!([DISK, "one"]), "is no node of the cluster");
}

/// Has the call meet a fault after its first command, then after its second, and so on. `check` leaves things as they were.
fn at_each_step(host: &Host, is_killed: bool, method: &str, arguments: Value, check: impl Fn()) {
    for step in 1.. {
        let output = host.with("fault_at", step).with("is_killed", is_killed).launch(method, &arguments);
        let was_killed = output.status.signal().is_some();
        if was_killed {
            host.call(method, arguments.clone());
        } else {
            assert!(
                output.stdout.windows(7).any(|it| it == b"\"value\""),
                "{method}, step {step}: {output:?}"
            );
        }
        check();
        if !was_killed && output.stderr.is_empty() {
            return assert!(step > 1, "{method} met no fault");
        }
    }
}

#[test]
fn a_template_is_whole_wherever_its_making_was_killed_or_lost_an_answer() {
    let site = Site::start(3);
    let host = site.host(0);
    let prepare = || host.qemu_io(&host.allocate(100), None, "write -P 7 0 4k");
    prepare();
    for is_killed in [true, false] {
        at_each_step(&host, is_killed, "create_base", json!([DISK]), || {
            assert_eq!(site.cluster.names("disk list"), ["pve-base-100-disk-0"]);
            host.qemu_io(BASE, None, "read -P 7 0 4k");
            site.cluster.run("disk delete pve-base-100-disk-0 --with-snapshots");
            prepare();
        });
    }
}

#[test]
fn a_repeat_finishes_what_was_killed_and_a_lost_answer_makes_nothing_twice() {
    let site = Site::start(3);
    let host = site.host(0);
    at_each_step(&host, false, "alloc_image", json!([100, "raw", null, 1024]), || {
        assert_eq!(host.volumes(), [DISK]);
        site.cluster.run("disk delete pve-vm-100-disk-0");
    });
    let prepare = || {
        host.qemu_io(&host.allocate(100), None, "write -P 1 0 4k");
        host.call("volume_snapshot", json!([DISK, "one"]));
    };
    prepare();
    at_each_step(&host, true, "volume_snapshot_rollback", json!([DISK, "one"]), || {
        host.qemu_io(DISK, None, "read -P 1 0 4k");
        host.qemu_io(DISK, None, "write -P 2 0 4k");
    });
    at_each_step(&host, true, "free_image", json!([DISK]), || {
        assert!(host.volumes().is_empty());
        prepare();
    });
}

/// Bug 4364.
#[test]
fn a_repeat_after_a_lost_answer_spares_the_next_volume_of_that_name() {
    let site = Site::start(3);
    let (host, flag) = (site.host(0), |name| site.cluster.flag(0, name));
    let create = format!(
        "{KELPIE} --api {} --secret-file {} disk create pve-{DISK} --size 2M >/dev/null 2>&1",
        flag("api"),
        flag("secret-file")
    );
    for (method, arguments) in [("free_image", json!([DISK])), ("rename_volume", json!([DISK, 101]))] {
        // The new volume can be made only after the step that frees the name, which is the last to lose its answer.
        let mut is_spared = false;
        for step in 1.. {
            host.allocate(100);
            let output = host.with("fault_at", step).with("meanwhile", &*create).launch(method, &arguments);
            assert!(
                output.stdout.windows(7).any(|it| it == b"\"value\""),
                "{method}, step {step}: {output:?}"
            );
            for disk in site.cluster.run("disk list").as_array().unwrap() {
                is_spared |= disk["name"] == format!("pve-{DISK}") && disk["size"] == 2 * MIB;
                site.cluster.run(&format!("disk delete {}", disk["name"].as_str().unwrap()));
            }
            if is_spared || output.stderr.is_empty() {
                break;
            }
        }
        assert!(is_spared, "{method} struck the next volume");
    }
}

#[test]
fn a_disk_leaves_a_running_vm_only_for_its_migration_or_for_ha() {
    let site = Site::start(3);
    let (home, away) = (site.host(0), site.host(1).with_vm_at(0));
    let mut vm = home.open(&home.allocate(100));
    home.call("volume_snapshot", json!([DISK, "one"]));
    away.refuses("activate_volume", json!([DISK]), "reserved");
    away.with("migrated_from", "pve2").refuses("activate_volume", json!([DISK]), "reserved");
    away.with("is_ha", true).refuses("activate_volume", json!([DISK]), "reserved");
    away.call("deactivate_volume", json!([DISK]));
    let moved = site.host(1);
    moved.refuses("activate_volume", json!([DISK]), "has a client");
    moved.with("is_ha", true).with("lacks_quorum", true).refuses(
        "activate_volume",
        json!([DISK]),
        "reserved",
    );
    for host in [&home, &away, &moved.with("is_ha", true)] {
        host.refuses("free_image", json!([DISK]), "node n0");
        host.refuses("volume_snapshot_rollback", json!([DISK, "one"]), "node n0");
    }
    assert!(vm.is_served("write -P 1 0 4k"));

    // A migration that is called off, and one whose source is killed before it gives the disk up.
    let target = away.with("migrated_from", "pve0");
    drop(target.open(DISK));
    target.call("deactivate_volume", json!([DISK]));
    let mut migrated = target.open(DISK);
    assert!(vm.is_served("write -P 2 0 4k"));
    assert!(migrated.is_served("write -P 3 4k 4k"));
    assert!(!vm.is_served("write -P 9 0 4k"));

    let mut restarted = site.host(2).with("is_ha", true).open(DISK);
    migrated.assert_never_served("write -P 9 0 4k");
    assert!(restarted.is_served("read -P 2 0 4k") && restarted.is_served("read -P 3 4k 4k"));
    assert_eq!(site.cluster.run("disk list")[0]["reserved_at"], json!(["n2"]));
}

#[test]
fn a_vm_starts_elsewhere_once_its_host_is_down_and_the_old_qemu_stays_out() {
    let mut site = Site::start(5);
    let home = site.host(0);
    let mut old = home.open(&home.allocate(100));
    assert!(old.is_served("write -P 1 0 4k"));
    site.cluster.kill(&[0]);
    site.cluster.await_state(0, "down");
    site.host(1).qemu_io(DISK, None, "read -P 1 0 4k");
    site.cluster.revive(&[0]);
    old.assert_never_served("write -P 2 0 4k");
    site.host(1).qemu_io(DISK, None, "read -P 1 0 4k");
}

#[test]
fn a_guest_of_a_new_or_an_old_machine_rides_out_its_nodes_death_and_sees_its_disks_grow() {
    let mut site = Site::start(3);
    let monitor = site.folder.path().join("qmp").display().to_string();
    let (host, volumes) = (site.host(0).with("monitor", &*monitor), [DISK, "vm-100-disk-1"]);
    volumes.iter().for_each(|_| _ = host.call("activate_volume", json!([host.allocate(100)])));
    let file = host.call("qemu_blockdev_options", json!([volumes[0]]));
    let blockdev = json!({"driver": "raw", "node-name": "vda", "file": file});
    let path = host.with("is_old_machine", true).call("path", json!([volumes[1]]));
    let vm = Vm::boot(&format!(
        "-qmp unix:{monitor},server=on,wait=off -blockdev {blockdev} -device virtio-blk-pci,drive=vda \
         -drive file={},if=none,id=old,node-name=vdb,format=raw -device virtio-blk-pci,drive=old",
        path.as_str().unwrap()
    ));
    vm.run("dd if=/dev/urandom of=/tmp/data bs=4k count=16");
    site.cluster.kill(&[0]);
    site.cluster.spawn(0);
    for (volume, device) in volumes.into_iter().zip(["vda", "vdb"]) {
        vm.run(&format!("dd if=/tmp/data of=/dev/{device} bs=4k oflag=direct"));
        host.call("volume_resize", json!([volume, 3 * MIB, 1]));
        vm.command("block_resize", json!({"node-name": device, "size": 3 * MIB}));
        until(
            "the guest to see it",
            || vm.run(&format!("blockdev --getsize64 /dev/{device}")),
            |it| it == "3145728",
        );
        vm.run(&format!(
            "dd if=/dev/{device} of=/dev/{device} bs=4k count=16 seek=700 iflag=direct oflag=direct"
        ));
        vm.run(&format!("dd if=/dev/{device} bs=4k count=16 skip=700 iflag=direct | cmp - /tmp/data"));
    }
}

#[test]
fn the_package_has_the_plugin_where_proxmox_looks() {
    let cluster = Cluster::plan(0, &[]);
    cluster.shell(&format!("{PLUGIN}/build-deb . && dpkg-deb --extract kelpie-proxmox_*_all.deb root"));
    cluster.shell(&format!("diff -r {PLUGIN}/lib root/usr/share/perl5"));
    let version = cluster.shell("dpkg-deb --field kelpie-proxmox_*_all.deb Version").stdout;
    assert_eq!(version.trim(), env!("CARGO_PKG_VERSION"));
}
