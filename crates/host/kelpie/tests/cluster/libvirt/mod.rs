//! Two hosts, each with a real libvirtd and the package's hook, run a real guest. It needs root.

mod arrivals;
mod growth;
mod hook;
mod saves;

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::{Signal, set_parent_process_death_signal};
use tempfile::TempDir;

use crate::harness::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const GUIDE: &str = include_str!("../../../../../../docs/libvirt.md");
const PATH: &str = "/usr/local/bin:/usr/sbin:/usr/bin";
const DISKS: [&str; 2] = ["web1", "data"];

/// Makes the folder `$HOST` into a host's own files, and runs libvirtd on them. It has no `/dev/kvm`, so that every
/// machine emulates. Its QEMU takes 8 KiB off 256 MiB, as `guests/vm.rs` explains, since libvirt asks only for whole MiB.
const BOOT_HOST: &str = r#"
    cd $HOST; mkdir -p run bin drivers var/lib var/log var/cache dev; mkdir -m 1777 incoming
    cp -a /etc etc; rm -rf etc/libvirt etc/kelpie
    install -D $ROOT/packaging/libvirt-hook etc/libvirt/hooks/qemu.d/kelpie
    printf '%s\n' 'security_driver="none"' 'namespaces=[]' 'cgroup_controllers=[]' 'stdio_handler="file"' \
        'remember_owner=0' >etc/libvirt/qemu.conf
    printf '%s\n' 'auth_unix_rw="none"' "host_uuid=\"$(cat /proc/sys/kernel/random/uuid)\"" >etc/libvirt/libvirtd.conf
    printf '#!/bin/sh\nexec %s --api %s --secret-file %s "$@"\n' $KELPIE $API $SECRET >bin/kelpie; chmod +x bin/kelpie
    printf '%s\n' '#!/bin/bash' 'words=("${@//268435456/268427264}")' \
        'exec /usr/bin/qemu-system-x86_64 "${words[@]}" -m 262136k' >bin/qemu-system-x86_64; chmod 755 bin bin/qemu-*
    for driver in qemu secret; do ln -s /usr/lib/*/libvirt/connection-driver/libvirt_driver_$driver.so drivers; done
    mount -t tmpfs -o mode=755 dev dev
    for device in null zero random urandom; do touch dev/$device; mount --bind /dev/$device dev/$device; done
    mkdir dev/shm; mount --bind /dev/shm dev/shm
    for folder in run etc var/lib var/log var/cache dev; do mount --no-mtab --rbind $folder /$folder; done
    mount --no-mtab --bind bin /usr/local/bin
    for user in libvirt-qemu vm-web1; do getent passwd $user || useradd --system --user-group $user; done
    LIBVIRT_DRIVER_DIR=$HOST/drivers exec libvirtd"#;

struct Hosts {
    daemons: Vec<Child>,
    cluster: Cluster,
    /// Apart from the cluster's, since sockets' paths must be short, and QEMU's user must reach them.
    folder: TempDir,
}

impl Hosts {
    fn start() -> Option<Self> {
        if !rustix::process::getuid().is_root() {
            eprintln!("SKIPPED: running libvirtd takes root");
            return None;
        }
        let (mut cluster, folder) = (Cluster::plan(5, &[]), tempfile::tempdir().unwrap());
        let top = folder.path().display();
        cluster.shell(&format!("chmod 755 {top}; install -m 644 $({ROOT}/scripts/guest-image)/* {top}"));
        let mut daemons = Vec::new();
        for host in [0, 1] {
            cluster.shell(&format!("mkdir -pm 755 {top}/{host}/sockets {top}/sockets"));
            cluster.set_flag(host, "socket-dir", format!("{top}/sockets"));
            // Both hosts have their sockets at one path, as a domain's XML needs.
            let script = format!("mount --no-mtab --bind $HOST/sockets {top}/sockets\n{BOOT_HOST}");
            let mut boot = Command::new("unshare");
            boot.args(["--mount", "sh", "-ec", &script]).env_clear().stdout(Stdio::null());
            boot.envs([("PATH", PATH), ("ROOT", ROOT)]).env("KELPIE", env!("CARGO_BIN_EXE_kelpie"));
            boot.env("HOST", format!("{top}/{host}")).env("SECRET", cluster.path("secret"));
            boot.env("API", cluster.flag(host, "api"));
            // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
            unsafe { boot.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
            daemons.push(boot.spawn().unwrap());
            let socket = folder.path().join(format!("{host}/run/libvirt/libvirt-sock"));
            eventually("libvirtd", || UnixStream::connect(&socket));
            cluster.enter_mounts_of(host, daemons[host].id());
        }
        let hosts = Self { daemons, cluster: cluster.launch(), folder };
        hosts.cluster.shell("printf template >image; truncate -s 1M image");
        for line in ["disk import image image", "snapshot create image@v1"] {
            hosts.cluster.run(line);
        }
        DISKS.iter().for_each(|disk| drop(hosts.cluster.run(&format!("disk create {disk} --size 64M"))));
        Some(hosts)
    }

    fn path(&self, host: usize, path: &str) -> PathBuf {
        self.folder.path().join(host.to_string()).join(path)
    }

    fn enter(&self, host: usize) -> String {
        format!("nsenter --mount --target {}", self.daemons[host].id())
    }

    #[track_caller]
    fn shell(&self, host: usize, script: &str) -> String {
        let path = self.cluster.path("script");
        std::fs::write(&path, script).unwrap();
        self.cluster.shell(&format!("{} env PATH={PATH} sh -e {}", self.enter(host), path.display())).stdout
    }

    /// libvirt's calls of this kind no longer reach the hook.
    fn skip_hook(&self, host: usize, operation: &str) {
        self.shell(
            host,
            &format!("sed -i '2i [ $2 != {operation} ] || exit 0' /etc/libvirt/hooks/qemu.d/kelpie"),
        );
    }

    fn try_kelpie(&self, host: usize, line: &str) -> Outcome {
        self.cluster.try_shell(&format!("{} env PATH={PATH} kelpie {line}", self.enter(host)))
    }

    fn try_virsh(&self, host: usize, line: &str) -> Outcome {
        self.cluster.try_shell(&format!("{} virsh --connect qemu:///system {line}", self.enter(host)))
    }

    #[track_caller]
    fn virsh(&self, host: usize, line: &str) -> String {
        self.try_virsh(host, line).exits(0).stdout.trim().into()
    }

    /// The guide's domain, made small and emulated, with one more disk and a snapshot over NBD.
    fn define(&self, host: usize, name: &str, uuid: u8) {
        self.define_as(host, name, uuid, |xml| xml);
    }

    fn define_as(&self, host: usize, name: &str, uuid: u8, edit: impl Fn(String) -> String) {
        let top = self.folder.path().display();
        let nbd = |name: &str, device: &str, rest: &str| {
            format!(
                "<disk type='network'><driver type='raw'/><source protocol='nbd'>
                 <host transport='unix' socket='/var/lib/kelpie-sockets/web1/{name}.kelpie'/></source>
                 <target dev='{device}' bus='virtio'/>{rest}</disk>"
            )
        };
        let devices = format!(
            "{}{}<serial type='unix'><source mode='bind' path='/var/lib/libvirt/qemu/{name}.console'/></serial>
             <controller type='usb' model='none'/><memballoon model='none'/></devices>",
            nbd("data", "vdb", ""),
            nbd("image@v1", "vdc", "<readonly/>")
        );
        let kernel = format!(
            "<kernel>{top}/vmlinuz</kernel><initrd>{top}/initrd</initrd>
             <cmdline>console=ttyS0 loglevel=1 no_timer_check</cmdline></os>"
        );
        let xml = (GUIDE.split("```xml\n").nth(1).unwrap().split("```").next().unwrap())
            .replace("'kvm'", "'qemu'")
            .replace("web1</name>", &format!("{name}</name><uuid>{uuid:032x}</uuid>"))
            .replace("'GiB'>4", "'MiB'>256")
            // scripts/guest-image says why there is room for a second CPU.
            .replace("<devices>", "<vcpu current='1'>2</vcpu><devices>")
            .replace("</os>", &kernel)
            .replace("</devices>", &devices)
            .replace("/var/lib/kelpie-sockets", &format!("{top}/sockets"));
        std::fs::write(self.folder.path().join("domain.xml"), edit(xml)).unwrap();
        self.virsh(host, &format!("define --validate {top}/domain.xml"));
    }

    /// At the first host, over vhost-user.
    fn plug_in(&self, disk: &str, device: &str, owner: &str) {
        let socket = format!("{}/sockets/web1/{disk}.kelpie", self.folder.path().display());
        let script = format!(
            r#"kelpie disk attach {disk} --node n0 --owner {owner} --vhost {socket}
            echo "<disk type='vhostuser'><driver type='raw'/><source type='unix' path='{socket}'/>
                  <target dev='{device}' bus='virtio'/></disk>" >/run/disk.xml
            virsh attach-device web1 /run/disk.xml"#
        );
        self.shell(0, &script);
    }

    fn console(&self, host: usize) -> Console {
        let stream = UnixStream::connect(self.path(host, "var/lib/libvirt/qemu/web1.console")).unwrap();
        stream.set_read_timeout(Some(GIVE_UP)).unwrap();
        Console(BufReader::new(stream))
    }

    #[track_caller]
    fn boot(&self, host: usize) -> Console {
        self.virsh(host, "start web1 --paused");
        let mut console = self.console(host);
        self.virsh(host, "resume web1");
        console.read_until("<<ready>>");
        console
    }

    fn migration_to(&self, host: usize) -> String {
        let (daemon, memory) =
            (self.path(host, "run/libvirt/libvirt-sock"), self.path(host, "incoming/memory"));
        format!("migrate web1 'qemu+unix:///system?socket={}' unix://{}", daemon.display(), memory.display())
    }

    #[track_caller]
    fn assert_reserved_at(&self, hosts: &[usize]) {
        for disk in DISKS {
            let shown = self.cluster.run(&format!("disk show {disk}"));
            let parts = shown["reservation"]["nodes"].as_array().into_iter().flatten();
            let nodes = parts.map(|part| part["node"].as_str().unwrap());
            assert!(nodes.eq(hosts.iter().map(|host| format!("n{host}"))), "{shown}");
        }
    }
}

/// For [`Hosts::define_as`]: every disk is a vhost-user one, so the domain can be restored.
fn over_vhost(xml: String) -> String {
    let words = xml.split_whitespace().collect::<Vec<_>>().join(" ");
    (words.replace("<disk type='network'>", "<disk type='vhostuser'>").replace("<readonly/>", ""))
        .replace("<source protocol='nbd'> <host transport='unix' socket=", "<source type='unix' path=")
        .replace(".kelpie'/></source>", ".kelpie'/>")
}

impl Drop for Hosts {
    fn drop(&mut self) {
        for host in [0, 1] {
            self.try_virsh(host, "destroy web1");
            let _ = self.daemons[host].kill().and_then(|()| self.daemons[host].wait());
        }
    }
}

struct Console(BufReader<UnixStream>);

impl Console {
    #[track_caller]
    fn read_until(&mut self, marker: &str) -> String {
        let mut output = String::new();
        while !output.contains(marker) {
            assert!(self.0.read_line(&mut output).is_ok_and(|length| length > 0), "no answer: {output}");
        }
        output
    }

    #[track_caller]
    fn try_run(&mut self, command: &str) -> Option<String> {
        writeln!(self.0.get_ref(), "{command}").unwrap();
        self.read_until("<<done ").strip_suffix("<<done 0>>\n").map(String::from)
    }

    #[track_caller]
    fn try_write(&mut self, device: &str, word: &str) -> bool {
        self.try_run(&format!("printf {word} | dd of=/dev/{device} bs=4k conv=sync oflag=direct")).is_some()
    }

    #[track_caller]
    fn write(&mut self, word: &str) {
        assert!(self.try_write("vda", word) && self.try_write("vdb", word));
    }

    #[track_caller]
    fn read(&mut self) -> Option<String> {
        self.try_run(
            "for d in a b c; do dd if=/dev/vd$d bs=4k count=1 iflag=direct status=none; done | strings",
        )
    }

    #[track_caller]
    fn expect(&mut self, word: &str) -> &mut Self {
        assert_eq!(self.read(), Some(format!("{word}\n{word}\ntemplate\n")));
        self
    }
}

#[test]
fn a_domain_starts_migrates_is_saved_and_stops_with_no_kelpie_command() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.boot(0).write("booted");
    hosts.assert_reserved_at(&[0]);
    assert!(hosts.virsh(0, "qemu-monitor-command web1 query-memory-size-summary").contains("268427264"));
    let look = format!("{} stat -c '%a %G' {}", hosts.enter(0), hosts.path(0, "sockets/web1").display());
    assert_eq!(hosts.cluster.shell(&look).stdout, "2750 vm-web1\n");

    for (from, to, before, after) in [(0, 1, "booted", "there"), (1, 0, "there", "back")] {
        hosts.virsh(from, &hosts.migration_to(to));
        hosts.console(to).expect(before).write(after);
        hosts.assert_reserved_at(&[to]);
    }

    hosts.virsh(0, "destroy web1");
    hosts.define_as(0, "web1", 1, over_vhost);
    hosts.boot(0).expect("back");
    hosts.virsh(0, "managedsave web1");
    hosts.assert_reserved_at(&[]);
    hosts.virsh(0, "start web1");
    hosts.console(0).expect("back").write("restored");
    hosts.virsh(0, "destroy web1");
    hosts.assert_reserved_at(&[]);
}

#[test]
fn a_second_start_is_refused_and_releases_nothing() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    let mut guest = hosts.boot(0);
    let mut assert_refused = |host, domain: &str| {
        hosts.try_virsh(host, &format!("start {domain}")).exits(1).says("it is reserved at n0");
        hosts.assert_reserved_at(&[0]);
        guest.write("still");
    };
    hosts.define(0, "other", 2);
    assert_refused(0, "other");
    hosts.define(1, "web1", 1);
    assert_refused(1, "web1");

    // This calls the hook as an arrival does, and starts nothing.
    hosts.virsh(0, &format!("{} --offline --persistent", hosts.migration_to(1)));
    assert_refused(1, "web1");
    // What a migration leaves if its destination's host fails.
    hosts.cluster.run(&format!(
        "disk migrate web1 --to n1 --vhost {}/sockets/web1/web1.kelpie",
        hosts.folder.path().display()
    ));
    assert_refused(1, "web1");
}

#[test]
fn a_domain_is_taken_from_a_host_only_once_its_node_is_down() {
    let Some(mut hosts) = Hosts::start() else { return };
    [0, 1].into_iter().for_each(|host| hosts.define(host, "web1", 1));
    let mut old = hosts.boot(0);
    old.write("first");
    hosts.cluster.try_run("disk detach web1 --node n0 --if-down").exits(1).says("n0 is up");
    hosts.assert_reserved_at(&[0]);

    hosts.cluster.freeze(&[0]);
    hosts.cluster.await_state(0, "down");
    DISKS.iter().for_each(|disk| drop(hosts.cluster.run(&format!("disk detach {disk} --node n0 --if-down"))));
    let mut new = hosts.boot(1);
    new.expect("first").write("second");
    hosts.cluster.thaw(&[0]);
    assert!(!old.try_write("vda", "stale") && !old.try_write("vdb", "stale"));
    hosts.virsh(0, "destroy web1");
    hosts.assert_reserved_at(&[1]);
    new.expect("second");
}

#[test]
fn an_autostart_waits_for_the_cluster() {
    let Some(mut hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "autostart web1");
    let nodes = hosts.cluster.all();
    hosts.cluster.kill(&nodes);

    let line = format!("exec {} {ROOT}/packaging/kelpie-autostart", hosts.enter(0));
    let mut unit = Command::new("sh").args(["-c", &line]).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(unit.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notes.any(|note| note.starts_with("Waiting for web1")));
    assert_eq!(hosts.virsh(0, "domstate web1"), "shut off");
    hosts.cluster.revive(&nodes);
    let notes = Vec::from_iter(notes);
    assert!(unit.wait().unwrap().success());
    assert_eq!(hosts.virsh(0, "domstate web1"), "running", "{notes:?}");
    hosts.assert_reserved_at(&[0]);
}

#[test]
fn a_running_guests_qcow2_image_is_moved_in_and_its_disk_grows() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    let image = hosts.path(0, "old.qcow2").display().to_string();
    hosts.cluster.shell(&format!("qemu-img create -f qcow2 {image} 64M"));
    hosts.virsh(0, &format!("attach-disk web1 {image} vdd --subdriver qcow2 --config"));
    let mut guest = hosts.boot(0);
    assert!(guest.try_write("vdd", "before"));

    let recipe = GUIDE.split("\n\n").find(|block| block.contains("virsh blockcopy")).unwrap();
    let recipe = (recipe.replace("store1", "n0").replace("100G", "64M").replace("web1 vda", "web1 vdd"))
        .replace("/var/lib/kelpie-sockets", &format!("{}/sockets", hosts.folder.path().display()));
    hosts.shell(0, &format!("cd /run\n{recipe}"));
    assert!(guest.try_run("printf after | dd of=/dev/vdd bs=4k seek=1 conv=sync oflag=direct").is_some());

    hosts.cluster.run("disk resize web1 --size 128M");
    let sectors = || guest.try_run("cat /sys/block/vda/size").unwrap();
    until("the guest to see its disk grow", sectors, |sectors| sectors == "262144\n");
    hosts.virsh(0, "destroy web1");
    hosts.cluster.run("disk export web1-root copy");
    assert_eq!(hosts.cluster.shell("tr -d '\\0' <copy").stdout, "beforeafter");
}

#[test]
fn an_nbd_disk_grows_under_its_guest_and_is_released_after_a_rename() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    let mut guest = hosts.boot(0);
    guest.write("before");
    let grow = |words: &str| hosts.try_kelpie(0, &format!("libvirt grow web1 {words}"));
    grow("vdz --size 128M").exits(1).says("no Kelpie disk at vdz");
    grow("vda --size 128M").exits(0);
    grow("vdb --size 128M").exits(0);
    assert_eq!(hosts.virsh(0, "domstate web1"), "running");
    let sectors = || guest.try_run("cat /sys/block/vdb/size").unwrap();
    until("the guest to see its disk grow", sectors, |sectors| sectors == "262144\n");
    assert!(guest.try_run("printf after | dd of=/dev/vdb bs=4k seek=30000 conv=sync oflag=direct").is_some());

    hosts.cluster.run("disk rename data moved");
    guest.expect("before");
    hosts.virsh(0, "destroy web1");
    hosts.cluster.run("disk export moved copy");
    assert_eq!(hosts.cluster.shell("tr -d '\\0' <copy").stdout, "beforeafter");
}
