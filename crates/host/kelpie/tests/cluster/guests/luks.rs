//! Nodes on LUKS, as docs/encryption.md sets them up.

use super::host::Host;

const SECRET_TEXT: &str = "a-customers-secret";

#[test]
fn nodes_on_luks_leave_no_data_on_their_drives_and_never_start_on_a_locked_one() {
    let host = Host::boot_with("cryptsetup", "");
    let for_each =
        |line: &str| host.run(&format!("for i in 0 1 2; do ({line}) || echo failed $i; done 2>&1"));
    let each = |line: &str| assert_eq!(for_each(line), "", "{line}");
    let open = "cryptsetup open --key-file /run/key --allow-discards /dev/loop$i kelpie-$i";
    let mount = "mount -t ext4 /dev/mapper/kelpie-$i /host/nodes/n$i";
    host.run(
        "for i in 0 1 2; do end KILL n$i; done; rm -r /host/nodes/n? /host/nodes/*.anchor /run/kelpie/*",
    );
    host.run("modprobe -a loop dm-crypt ecb xts; export DM_DISABLE_UDEV=1; mkdir -p /run/cryptsetup");
    host.run("head -c 64 /dev/urandom >/run/key");
    each("truncate -s 1G /host/drive$i && losetup /dev/loop$i /host/drive$i");
    each(
        "cryptsetup luksFormat --batch-mode --type luks2 --sector-size 4096 --pbkdf pbkdf2 \
         --pbkdf-force-iterations 1000 /dev/loop$i /run/key",
    );
    each(&format!(
        "{open} && /usr/bin/mkfs.ext4 -q /dev/mapper/kelpie-$i && mkdir /host/nodes/n$i && {mount}"
    ));
    each("rmdir /host/nodes/n$i/lost+found && chown 100:100 /host/nodes/n$i");
    host.run("start_node 0 --bootstrap; start_node 1; start_node 2");
    host.await_health();
    host.run(&format!("yes {SECRET_TEXT} | head -c 1048576 >/run/image"));
    host.kelpie("disk import /run/image vm --format raw");

    host.run("for i in 0 1 2; do end KILL n$i; done");
    each(&format!("grep -rqF {SECRET_TEXT} /host/nodes/n$i"));
    each("umount /host/nodes/n$i && cryptsetup close kelpie-$i && chown 100:100 /host/nodes/n$i");
    host.run("start_node 1; wait $! || true");
    host.run("tail -n 5 /host/n1.log | grep -i mount && rmdir /host/nodes/n1 && mkdir /host/nodes/n1");

    each(&format!("{open} && {mount}"));
    host.run("start_node 0; start_node 1; start_node 2");
    host.await_health();
    host.kelpie("disk export vm /run/copy.img");
    host.run("cmp /run/image /run/copy.img && sync");

    // The drives are files on the guest's own disk, so this searches them, and the anchors and the logs too.
    // Without `-a`, grep skips holes, and takes a zero byte for the end of a line.
    let search = std::process::Command::new("grep").args(["-qF", SECRET_TEXT]).arg(host.disk()).status();
    assert_eq!(search.unwrap().code(), Some(1));
}
