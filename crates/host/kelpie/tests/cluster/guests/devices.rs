//! `kelpie disk map` and `unmap`. A guest's cluster takes a while to start, so each test makes several points.

use super::host::Host;
use crate::harness::until;

const SERVICE_ANSWERS: &str = "kelpie disk unmap idle";

fn sysfs(host: &Host, disk: &str) -> String {
    host.run(&format!("readlink /dev/kelpie/{disk}")).replace("/dev/", "/sys/block/")
}

/// The sectors that have been read and written.
fn progress(host: &Host, sysfs: &str) -> u64 {
    let said = host.run(&format!("awk '{{ print $3 + $7 }}' {sysfs}/stat"));
    said.parse().expect(&said)
}

#[test]
fn a_device_outlives_its_node_and_its_service_with_no_error_or_stale_block() {
    let host = Host::boot();
    for disk in ["raw --size 4M", "files --size 16M", "idle --size 1M"] {
        host.kelpie(&format!("disk create {disk}"));
    }
    assert_eq!(host.kelpie("disk map raw --outage wait"), "/dev/kelpie/raw");
    let mapped = host.kelpie("--api 127.0.0.1:351 disk map files --node n0 --outage wait --json");
    assert!(mapped.contains(r#""device": "/dev/kelpie/files""#), "{mapped}");
    host.run("/usr/bin/mkfs.ext4 -q /dev/kelpie/files && mount -t ext4 /dev/kelpie/files /mnt");
    host.run("head -c 2000000 /dev/urandom | tee /mnt/before | md5sum >/run/sum");

    // Each of its threads is spared from waiting for the devices' write-back, and none has kept the right to that.
    // An idle one may end between being listed and being read.
    let of_threads = |file: &str| format!("cat /proc/$(cat /run/n0.pid)/task/*/{file} 2>/dev/null");
    assert_eq!(
        host.run(&format!("{} | awk '/^CapPrm/ {{ print $2 }}' | sort -u", of_threads("status"))),
        "0000000000000400"
    );
    let flags = host.run(&format!("{} | sed 's/.*) //' | cut -d' ' -f7", of_threads("stat")));
    assert!(flags.lines().count() > 1, "{flags}");
    assert!(flags.lines().all(|it| it.parse::<u64>().expect(&flags) & 0x18_0000 == 0x18_0000), "{flags}");

    let raw = sysfs(&host, "raw");
    host.run("keep_overwriting /dev/kelpie/raw &");
    let await_progress = || {
        let before = progress(&host, &raw);
        let look = || (progress(&host, &raw), host.attempt("cat /run/rounds").0 == 0);
        let (_, has_ended) = until("more I/O", look, |&(now, has_ended)| now > before + 2048 || has_ended);
        assert!(!has_ended, "the load has failed");
    };
    let strand_requests = || {
        host.run("signal STOP n0");
        host.await_true(&format!("awk '{{ exit $1 + $2 == 0 }}' {raw}/inflight"));
    };
    await_progress();
    strand_requests();
    host.run("end KILL n0; start_node 0");
    await_progress();
    host.run("end TERM n0; start_node 0");
    await_progress();
    host.run("end KILL service");
    await_progress();
    host.run("start_service");
    host.await_true(SERVICE_ANSWERS);
    host.run("end KILL n0; start_node 0");
    await_progress();
    // No service hears that the connection has died.
    strand_requests();
    host.run("end KILL service; end KILL n0; start_node 0");
    host.await_health();
    host.run("start_service");
    await_progress();

    // It grows under load, by itself. A repeat of the command waits for that.
    host.kelpie("disk resize raw --size 5M");
    host.await_true("test $(blockdev --getsize64 /dev/kelpie/raw) = 5242880");
    host.kelpie("disk resize files --size 32M");
    host.kelpie("disk map files");
    assert_eq!(host.run("blockdev --getsize64 /dev/kelpie/files"), (32 << 20).to_string());
    strand_requests();
    host.run("end KILL n0; start_node 0");
    await_progress();
    host.run("touch /run/enough");
    host.await_true("test -s /run/rounds");
    assert_ne!(host.run("cat /run/rounds"), "failed");
    assert_eq!(sysfs(&host, "raw"), raw);

    host.run("resize2fs /dev/kelpie/files && head -c 16000000 /dev/zero >/mnt/after && umount /mnt");
    host.kelpie("disk unmap files");
    host.kelpie("disk map files");
    host.run("e2fsck -fn /dev/kelpie/files && mount -t ext4 /dev/kelpie/files /mnt && md5sum </mnt/before | cmp - /run/sum");

    // A write that was open when the node died stays under one that is made while the node is away. Services may come
    // and go meanwhile.
    let write = |text: &str| {
        format!(
            "(echo {text} | dd of=/dev/kelpie/raw bs=4096 oflag=direct conv=sync,fsync; echo $? >/run/{text}) 2>/dev/null &"
        )
    };
    let service_starts = || host.run("grep -c started /host/service.log");
    for restarts in [0, 2] {
        host.run("rm -f /run/older /run/newer; signal STOP n0");
        host.run(&write("older"));
        host.await_true(&format!("awk '{{ exit $2 == 0 }}' {raw}/inflight"));
        host.run("end KILL n0; await_barrier raw");
        for _ in 0..restarts {
            let before = service_starts();
            host.run("end KILL service; start_service");
            until("the service's start", service_starts, |now| *now != before);
        }
        host.run(&write("newer"));
        host.run("start_node 0");
        host.await_true("test -s /run/older -a -s /run/newer");
        assert_eq!(host.run("echo $(cat /run/older /run/newer)"), "0 0");
        let found = host.run("dd if=/dev/kelpie/raw bs=4096 count=1 iflag=direct status=none | head -n 1");
        assert_eq!(found, "newer", "after {restarts} restarts of the service");
    }

    // Trims and flushes reach the node.
    host.run("blkdiscard /dev/kelpie/raw && head -c 5242880 /dev/zero | cmp - /dev/kelpie/raw");
    assert_ne!(host.run(&format!("awk '{{ print $16 }}' {}/stat", sysfs(&host, "files"))), "0");

    // It grows while requests wait for longer than the driver's timer. Bug 4140 needed Linux 6.12.
    host.kelpie("disk limit raw --iops 2");
    let slow = "dd if=/dev/zero of=/dev/kelpie/raw bs=4096 count=1 oflag=direct status=none seek=$((2 * i))";
    host.run(&format!("for i in $(seq 32); do ({slow}; echo $? >>/run/slow) 2>/dev/null & done"));
    host.kelpie("disk resize raw --size 6M");
    host.await_true("test $(blockdev --getsize64 /dev/kelpie/raw) = 6291456 -a $(wc -l </run/slow) = 32");
    assert_eq!(host.run("sort -u /run/slow"), "0");
    assert_eq!(host.attempt("dmesg | grep 'I/O error'"), (1, String::new()));
}

#[test]
fn a_device_is_never_taken_from_its_user_and_never_becomes_another_disk() {
    let host = Host::boot();
    for disk in ["a", "b", "idle"] {
        host.kelpie(&format!("disk create {disk} --size 1M"));
    }
    let write = |path: &str, text: &str| format!("echo {text} | dd of={path} bs=512 conv=sync,fsync");
    let read = |path: &str| format!("dd if={path} bs=512 count=1 iflag=direct status=none");
    let text = |path: &str| host.run(&format!("{} | tr -d '\\0'", read(path)));

    // Whatever is refused leaves no reservation.
    host.assert_refused("kelpie disk map a --node n1", "needs `device-service`");
    host.assert_refused("kelpie disk map a@snapshot", "not a valid name");
    host.run("end TERM service; rmmod nbd; modprobe nbd max_part=8");
    host.assert_refused("kelpie disk map a", "start kelpie-devices.service");
    host.run("start_service");
    host.await_true(SERVICE_ANSWERS);
    host.assert_refused("kelpie disk map a", "partition table");
    host.run("end TERM service; rmmod nbd; modprobe nbd max_part=0; start_service");
    host.await_true(SERVICE_ANSWERS);
    let token =
        |flags: &str| format!("KELPIE_TOKEN={}", host.kelpie(&format!("token create {flags} 2>/dev/null")));
    let (manager, elsewhere) =
        (token("manager --role disk-manager"), token("elsewhere --role mapper --node n1"));
    host.assert_refused(&format!("{manager} kelpie disk map a"), "that takes mapper");
    host.assert_refused(&format!("{elsewhere} kelpie disk map a"), "maps only at node n1");
    host.kelpie("disk attach a --node n0 --owner vm");
    host.assert_refused("kelpie disk map a", "is reserved");
    host.kelpie("disk unmap a");
    host.assert_refused("kelpie disk delete a", "is reserved");
    host.kelpie("disk detach a --node n0");

    let mapper = token("mapper --role mapper --prefix a");
    host.assert_refused(&format!("{mapper} kelpie disk map b"), "is confined");
    assert_eq!(host.settle(&format!("{mapper} kelpie disk map a --owner one")), (0, "/dev/kelpie/a".into()));
    host.run(&write("/dev/kelpie/a", "first"));
    let first = host.run("readlink /dev/kelpie/a");
    host.assert_refused("kelpie disk map a --owner two", "is reserved");
    host.assert_refused("kelpie disk unmap a --owner two", "is reserved");
    host.assert_refused("kelpie disk detach a --node n0", "has a client");

    // An opener that claims nothing counts too, and a refusal doesn't take effect when it leaves.
    host.run("hold_open /dev/kelpie/a");
    host.assert_refused("kelpie disk unmap a", "is in use");
    host.run("end KILL user");
    assert_eq!(text("/dev/kelpie/a"), "first");

    // A device keeps its path when its disk is renamed, until it is mapped by the new name.
    host.kelpie("disk rename a c");
    host.kelpie("disk rename b a");
    host.assert_refused("kelpie disk map a", "is another disk");
    host.kelpie("disk unmap a");
    assert_eq!(text("/dev/kelpie/a"), "first");
    host.kelpie("disk map c --owner one");
    host.kelpie("disk map a");
    assert_eq!([text("/dev/kelpie/a"), text("/dev/kelpie/c")], ["", "first"]);

    // Its part ends while a write waits for a connection.
    host.run("hold_open /dev/kelpie/c; end KILL service; end KILL n0; start_node 0");
    host.run(&format!("({}; echo $? >/run/late) 2>/dev/null &", write("/dev/kelpie/c", "late")));
    host.kelpie("--api 127.0.0.1:351 disk detach c --node n0 --force");
    host.run("test ! -e /run/late");
    host.run("start_service");
    host.await_true("test -s /run/late");
    assert_ne!(host.run("cat /run/late"), "0");
    host.run("end KILL service; start_service");
    host.await_true(SERVICE_ANSWERS);
    host.assert_refused("kelpie disk map c", "has ended");
    host.assert_refused("kelpie disk unmap c", "is in use");
    host.run("end KILL user");
    assert_ne!(host.attempt(&read("/dev/kelpie/c")).0, 0);
    host.kelpie("disk unmap c");
    host.kelpie("disk map c");
    assert_eq!(text("/dev/kelpie/c"), "first");
    host.await_true(&format!("test ! -e {first}"));

    // Its part ends while it is connected, and the name goes to a new disk.
    host.kelpie("disk detach c --node n0 --force");
    assert_ne!(host.attempt(&write("/dev/kelpie/c", "late")).0, 0);
    host.kelpie("disk delete c");
    host.kelpie("disk create c --size 1M");
    host.assert_refused("kelpie disk map c", "has ended");
    assert_ne!(host.attempt(&read("/dev/kelpie/c")).0, 0);

    // Commands are cut short at various points, and repeated.
    for (delay, victim) in [("0.05", "service"), ("0.1", "service"), ("0.2", "service"), ("0.1", "n0")] {
        for command in ["unmap", "map"] {
            let restart = if victim == "n0" { "start_node 0" } else { "start_service" };
            host.run(&format!("kelpie disk {command} c >/dev/null 2>&1 & cut=$!; sleep {delay}; end KILL {victim}; wait $cut; {restart}"));
            host.await_true(SERVICE_ANSWERS);
            host.kelpie(&format!("disk {command} c"));
        }
        host.run(&write("/dev/kelpie/c", delay));
        assert_eq!(text("/dev/kelpie/c"), delay);
    }
    for disk in ["a", "c"] {
        host.kelpie(&format!("disk unmap {disk}"));
        host.kelpie(&format!("disk delete {disk}"));
    }
    host.await_true("! ls /sys/block | grep 'nbd......'");
    assert_eq!(host.run("find /dev/kelpie /run/kelpie-devices/*.records -name 'kelpie-*' -o -type l"), "");
}
