//! The volumes that Proxmox maps: containers', and TPM state. The plugin runs in a guest, which has the devices.

use std::process::Command;

use serde_json::{Value, json};

use super::DISK;
use super::host::{Host, PLUGIN};
use crate::guests;

/// Prints where Perl's own modules are, and the one other that the plugin needs.
const MODULES: &str = r#"use Config; use JSON; print "@Config{qw(privlib archlib)} $INC{'JSON.pm'}""#;

#[test]
fn a_volume_is_mounted_beside_its_snapshot_and_leaves_its_host_only_when_it_is_unused() {
    let modules =
        String::from_utf8(Command::new("perl").args(["-e", MODULES]).output().unwrap().stdout).unwrap();
    let plugin = std::fs::canonicalize(PLUGIN).unwrap().display().to_string();
    let machine = guests::host::Host::boot_with("perl", &format!("{modules} {plugin}"));
    let reply = |host: &Host, method: &str, arguments: Value| -> Value {
        let request = host.request(method, &arguments);
        let said =
            machine.run(&format!("/host{plugin}/test/call /host{plugin}/lib /usr/bin/kelpie '{request}'"));
        serde_json::from_str(&said).expect(&said)
    };
    let call = |host: &Host, method: &str, arguments: Value| {
        let reply = reply(host, method, arguments);
        assert!(reply["error"].is_null(), "{method}: {reply}");
        reply["value"][0].as_str().unwrap_or_default().to_owned()
    };
    let [home, away] = [(0, "127.0.0.1:341"), (1, "127.0.0.1:351")]
        .map(|(node, api)| Host::new(node, api, "/host/nodes/secret", "/run/kelpie"));
    let name = format!("pve-{DISK}");
    machine.kelpie(&format!("disk create {name} --size 8M"));

    // TPM state is first activated as any disk of its VM is.
    call(&home, "activate_volume", json!([DISK]));
    let device = call(&home, "map_volume", json!([DISK]));
    assert_eq!(call(&home, "path", json!([DISK])), device);
    machine.run(&format!("/usr/bin/mkfs.ext4 -q {device} && mount -t ext4 {device} /mnt && mkdir /snapshot"));

    // A backup that is killed leaves its snapshot mapped, and the next one's has the same name.
    for text in ["first", "second"] {
        machine.run(&format!("echo {text} >/mnt/file && mount -o remount,ro /mnt"));
        machine.kelpie(&format!("snapshot create {name}@vzdump"));
        machine.run("mount -o remount,rw /mnt && echo later >/mnt/file && sync");
        let view = call(&home, "map_volume", json!([DISK, "vzdump"]));
        assert_eq!(
            machine.run(&format!("mount -t ext4 -o ro,noload {view} /snapshot && cat /snapshot/file")),
            text
        );
        machine.run("umount /snapshot");
        // Bug 4363.
        machine.run(&format!("! dd if=/dev/zero of={view} bs=4k count=1 conv=fsync 2>&1"));
        machine.kelpie(&format!("snapshot delete {name}@vzdump"));
    }
    call(&home, "deactivate_volume", json!([DISK, "vzdump"]));
    assert_eq!(machine.run("ls /dev/kelpie"), name);

    // Bug 4362. The link outlasts a rename, and the next volume of that name isn't given it.
    machine.kelpie(&format!("disk rename {name} kept"));
    let refusal = reply(&home, "unmap_volume", json!([DISK]));
    machine.kelpie(&format!("disk create {name} --size 8M"));
    assert!(call(&home, "path", json!([DISK])).starts_with("nbd+unix:"), "it was given another disk");
    // Nor if it is reserved as a device, as a reboot leaves it.
    machine.kelpie(&format!("disk attach {name} --node n0 --owner device:proxmox-100"));
    assert_eq!(reply(&home, "qemu_blockdev_options", json!([DISK]))["value"][0]["driver"], "nbd");
    assert!(refusal["error"].as_str().unwrap().contains("with its new name"), "{refusal}");
    machine.kelpie(&format!("disk detach {name} --node n0 && kelpie disk delete {name}"));
    machine.kelpie(&format!("disk rename kept {name}"));

    let refusal = reply(&away, "free_image", json!([DISK]));
    assert!(refusal["error"].as_str().unwrap().contains("is in use"), "{refusal}");
    assert_eq!(machine.run("cat /mnt/file && umount /mnt"), "later");
    call(&away, "free_image", json!([DISK]));
    assert_eq!(machine.run("ls /dev/kelpie; kelpie disk list --json"), "[]");
}
