//! `kelpie libvirt grow` of disks that aren't plain, and of two at once.

use super::*;

/// Bugs 2062 and 2068.
#[test]
fn an_encrypted_disk_grows_and_one_that_holds_qcow2_is_refused() {
    const SECRET: &str = "00000000-0000-0000-0000-0000000000aa";
    let Some(hosts) = Hosts::start() else { return };
    let start_with = |options: &str, (old, new): (&str, &str)| {
        let url = hosts.cluster.url(0, "data");
        hosts
            .cluster
            .shell(&format!("qemu-img create {options} && qemu-img convert -n -f raw -O raw made '{url}'"));
        hosts.define_as(0, "web1", 1, |xml| xml.replacen(old, new, 1));
        hosts.virsh(0, "start web1 --paused");
    };
    let capacity =
        || hosts.virsh(0, "domblkinfo web1 vdb | awk '/Capacity/ { print $2 }'").parse::<usize>().unwrap();

    start_with("-f qcow2 made 256M", ("<driver type='raw'/>", "<driver type='qcow2'/>"));
    hosts.try_kelpie(0, "libvirt grow web1 vdb --size 128M").exits(1).says("isn't a whole raw disk");
    assert_eq!(capacity(), 256 * MIB);
    hosts.virsh(0, "destroy web1");

    hosts.shell(
        0,
        &format!(
            "cd /run; echo '<secret><uuid>{SECRET}</uuid></secret>' >secret.xml; printf made-up >phrase
             virsh secret-define secret.xml; virsh secret-set-value {SECRET} --plain --file phrase"
        ),
    );
    let encrypted =
        format!("'nbd'><encryption format='luks'><secret type='passphrase' uuid='{SECRET}'/></encryption>");
    start_with(
        "--object secret,id=s,data=made-up -f luks -o key-secret=s,iter-time=10,hash-alg=sha512 made 8M",
        ("'nbd'>", &encrypted),
    );
    let before = capacity();
    hosts.try_kelpie(0, "libvirt grow web1 vdb --size 128M").exits(0);
    assert_eq!(capacity(), before + 64 * MIB);
}

/// Bug 2067. The first is kept in its pause until the second has either gone on or is waiting for its turn.
#[test]
fn each_of_two_commands_pauses_the_guest_for_itself() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1");
    let script = r#"cd /run
        printf '%s\n' '#!/bin/sh' 'echo $3 >>/run/calls' '[ "$3 $HELD" != "resume yes" ] || read line </run/go' \
            'exec /usr/bin/virsh "$@"' >/usr/local/bin/virsh
        chmod +x /usr/local/bin/virsh; mkfifo go; touch calls
        HELD=yes kelpie libvirt grow web1 vdb --size 128M >&2 &
        until grep -q resume calls; do sleep 0.05; done
        kelpie libvirt grow web1 vdb --size 192M >second &
        until [ -s second ] || grep -q -e "-> FLOCK.* $! " /proc/locks; do sleep 0.05; done
        echo >go; wait; grep -e suspend -e resume calls"#;
    assert_eq!(hosts.shell(0, script), "suspend\nresume\nsuspend\nresume\n");
}
