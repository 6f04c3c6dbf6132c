//! What a QEMU's user can reach on a host that is set up as the package and the documents say.
//!
//! The host is a mount namespace with its own /etc, /var/lib and /run, and real users. There is no systemd
//! in it, so the test does what the unit asks of systemd.

use std::process::{Child, Command};

use crate::harness::network::in_namespaces;
use crate::harness::*;

const PACKAGING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../packaging");
const UNIT: &str = include_str!("../../../../../packaging/kelpie.service");
const RELAY_SOCKET: &str = include_str!("../../../../../packaging/kelpie-relay.socket");
const RELAY_UNIT: &str = include_str!("../../../../../packaging/kelpie-relay@.service");
const SETTINGS: &str = include_str!("../../../../../packaging/kelpie.toml");
const INSTALLING: &str = include_str!("../../../../../docs/installing.md");
const GUIDE: &str = include_str!("../../../../../docs/guests.md");
const SOCKETS: &str = "/var/lib/kelpie-sockets";

fn unit(key: &str) -> &'static str {
    setting(UNIT, key)
}

fn setting(unit: &'static str, key: &str) -> &'static str {
    unit.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix('=')).unwrap()
}

/// The indented block of commands that contains `words`.
fn commands(page: &'static str, words: &str) -> &'static str {
    page.split("\n\n").find(|block| block.starts_with("    ") && block.contains(words)).unwrap()
}

/// Ends with the test.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct Host<'a> {
    cluster: &'a Cluster,
    namespaces: &'static str,
    namespace: Process,
}

impl<'a> Host<'a> {
    /// `namespaces` are flags for `unshare` and `nsenter`, and include `--mount`.
    fn new(cluster: &'a Cluster, namespaces: &'static str) -> Self {
        let holder = Command::new("setpriv")
            .args(format!("--pdeathsig KILL unshare {namespaces} sleep infinity").split(' '))
            .spawn();
        let host = Self { cluster, namespaces, namespace: Process(holder.unwrap()) };
        // The mounts below must not be made before the namespace is, or they would be the machine's.
        let program = || std::fs::read_to_string(format!("/proc/{}/comm", host.namespace.0.id())).unwrap();
        until("the namespace", program, |program| program == "sleep\n");
        host.run(
            "mount -t tmpfs -o mode=755 run /run; mount -t tmpfs -o mode=755 lib /var/lib
             cp -a /etc /run/etc; mount --bind /run/etc /etc; rm -rf /etc/kelpie
             mkdir /run/bin; touch /run/bin/kelpie; mount --bind $KELPIE /run/bin/kelpie",
        );
        host
    }

    fn enter(&self) -> String {
        format!("nsenter --target {} {}", self.namespace.0.id(), self.namespaces)
    }

    fn try_run(&self, script: &str) -> Outcome {
        let (path, api) = (self.cluster.path("script"), self.cluster.flag(0, "api"));
        std::fs::write(&path, format!("export PATH=/run/bin:$PATH KELPIE_API={api}\n{script}\n")).unwrap();
        let outcome = self.cluster.try_shell(&format!("{} sh -e {}", self.enter(), path.display()));
        Outcome { line: script.into(), ..outcome }
    }

    #[track_caller]
    fn run(&self, script: &str) -> Outcome {
        self.try_run(script).exits(0)
    }

    fn try_as(&self, user: &str, command: &str) -> Outcome {
        self.try_run(&format!("LC_ALL=C setpriv --reuid {user} --regid {user} --init-groups {command}"))
    }

    #[track_caller]
    fn assert_denied(&self, user: &str, command: &str) {
        let outcome = self.try_as(user, command).says("Permission denied");
        assert_ne!(outcome.code, Some(0), "{outcome:#?}");
    }

    /// As the package and the manual do, but with the running cluster's secret.
    fn install(&self) {
        let secret = format!("cat {}", self.cluster.path("secret").display());
        let make_secret = commands(INSTALLING, "kelpie secret |").lines().next().unwrap();
        self.run(&format!("install -D -m 644 {PACKAGING}/kelpie.toml /etc/kelpie/kelpie.toml"));
        self.run(&format!(
            "{PACKAGING}/postinst configure; {}",
            make_secret.replace("kelpie secret", &secret)
        ));
    }

    /// Has systemd's own tool listen as the socket unit says, and start the relay's unit for each connection.
    fn start_relay_socket(&self) -> Process {
        let (path, program) = (setting(RELAY_SOCKET, "ListenStream"), setting(RELAY_UNIT, "ExecStart"));
        assert!(unit("ExecStart").ends_with(&format!("--relay-service {path}")));
        assert_eq!(
            [setting(RELAY_SOCKET, "Accept"), setting(RELAY_UNIT, "StandardInput")],
            ["yes", "socket"]
        );
        let program = program.replace("/usr/libexec", "/run/bin");
        self.run(&format!("ln -s kelpie {program}"));
        let rights = setting(RELAY_UNIT, "CapabilityBoundingSet")
            .to_lowercase()
            .replace("cap_", "+")
            .replace(' ', ",");
        let line = format!(
            "exec {} setpriv --pdeathsig KILL --no-new-privs --bounding-set -all,{rights} \
             systemd-socket-activate --inetd --accept --listen {path} {program} 2>/dev/null",
            self.enter()
        );
        let listener = Process(Command::new("sh").args(["-c", &line]).spawn().unwrap());
        let [user, mode] = ["SocketUser", "SocketMode"].map(|key| setting(RELAY_SOCKET, key));
        let restrict = || self.try_run(&format!("chown {user} {path} && chmod {mode} {path}"));
        until("the relays' socket", restrict, |outcome| outcome.code == Some(0));
        listener
    }

    /// `flags` keep it off the machine's real ports.
    fn start_service(&self, flags: &str) -> Process {
        let (user, group) = (unit("User"), unit("Group"));
        for (kind, top) in [("StateDirectory", "/var/lib"), ("RuntimeDirectory", "/run")] {
            let (mode, name) = (unit(&format!("{kind}Mode")), unit(kind));
            self.run(&format!("install -d -o {user} -g {group} -m {mode} {top}/{name}"));
        }
        let (umask, start) = (unit("UMask"), unit("ExecStart").replace("/usr/bin", "/run/bin"));
        // As systemd does, it leaves out a capability that this machine withholds.
        let is_available = |cap: &String| {
            Command::new("setpriv").args(["--inh-caps", cap, "true"]).output().unwrap().status.success()
        };
        let [bounding, ambient] = ["CapabilityBoundingSet", "AmbientCapabilities"].map(|key| {
            let listed = unit(key).to_lowercase().replace("cap_", "+");
            format!(
                "-all,{}",
                Vec::from_iter(listed.split(' ').map(String::from).filter(is_available)).join(",")
            )
        });
        let as_user = format!(
            "setpriv --reuid {user} --regid {group} --init-groups --pdeathsig KILL --no-new-privs \
             --bounding-set {bounding} --inh-caps {ambient} --ambient-caps {ambient}"
        );
        let log = self.cluster.path("store1.log");
        let line = format!(
            "umask {umask}; exec env {} {} {as_user} {start} {flags} 2>{}",
            unit("Environment"),
            self.enter(),
            log.display()
        );
        Process(Command::new("sh").args(["-c", &line]).spawn().unwrap())
    }
}

#[test]
fn a_vms_user_reaches_its_own_disk_and_nothing_else() {
    let mut cluster = Cluster::plan(3, &[]);
    if cluster.try_shell("test $(id -u) = 0 && unshare --mount setpriv --reuid 4242 true").code != Some(0) {
        return eprintln!("SKIPPED: making users in a mount namespace takes root");
    }
    cluster = cluster.launch();
    let spare = cluster.plan_node();
    let host = Host::new(&cluster, "--mount");
    host.install();
    // Even a user who may open every disk by name has no power over the cluster.
    host.run("adduser --system --group --no-create-home tools; adduser tools kelpie");
    host.assert_denied("tools", "cat /etc/kelpie/secret");

    let (listen, api, join) =
        (cluster.flag(spare, "listen"), cluster.flag(spare, "api"), cluster.flag(0, "listen"));
    let _relays = host.start_relay_socket();
    host.run("mkdir /var/lib/kelpie; mount -t tmpfs data /var/lib/kelpie");
    let _node = host
        .start_service(&format!("--name store1 --host store1 --listen {listen} --api {api} --join {join}"));
    let disks = || host.try_run(&format!("kelpie --api {api} disk list"));
    until("the node to join", disks, |outcome| outcome.code == Some(0));
    let log = std::fs::read_to_string(cluster.path("store1.log")).unwrap();
    assert!(!log.contains("run directory") && !log.contains("chmod"), "{log}");
    host.run("grep -r ' /var/lib/kelpie$' /var/lib/kelpie-mounts");
    assert!(
        unit("ExecStart").contains("--run-dir /run/kelpie/") && unit("RuntimeDirectoryPreserve") == "yes"
    );

    host.run("getent group kvm || addgroup --system kvm");
    host.run("for disk in web1 web2 spare; do kelpie disk create $disk --size 4M; done; kelpie snapshot create web1@then");
    let set_up = commands(GUIDE, "adduser --system");
    host.run(set_up);
    host.run(&set_up.replace("web1", "web2").replace("--vhost", "--socket").replace(" --machine pc", ""));

    let over_vhost = format!(
        "sh -c 'echo quit | qemu-system-x86_64 -S -nodefaults -display none -monitor stdio \
         -chardev socket,id=vda,path={SOCKETS}/web1/vda.sock -device vhost-user-blk-pci,chardev=vda'"
    );
    let over_nbd = |socket: &str, name: &str| {
        format!("qemu-io -rf raw 'nbd+unix:///{name}?socket={socket}' -c 'read 0 4k'")
    };
    let second = format!("{SOCKETS}/web2/vda.sock");
    host.try_as("vm-web1", &over_vhost).exits(0);
    host.try_as("vm-web2", &over_nbd(&second, "")).exits(0);
    let url = host.run("kelpie disk url spare --node store1").stdout;
    host.try_as("tools", &format!("qemu-io -rf raw '{}' -c 'read 0 4k'", url.trim())).exits(0);

    // While that QEMU waits for its monitor, its user has the relay's two processes.
    let relays = "sleep 2; grep -slx kelpie-relay /proc/*/comm | sed s/comm/status/ | xargs grep -s \"^Uid:.$(id -u)\" >&2";
    let users =
        host.try_as("vm-web1", &over_vhost.replace("echo quit", &format!("({relays}; echo quit)"))).exits(0);
    assert_eq!(users.stderr.matches("Uid:").count(), 2, "{users:#?}");

    host.assert_denied("vm-web2", &over_vhost);
    host.assert_denied("vm-web1", &over_nbd(&second, ""));
    for name in ["web1", "web1@then", "spare"] {
        host.try_as("vm-web2", &over_nbd(&second, name)).exits(1).says("no such disk");
        host.assert_denied("vm-web2", &over_nbd("/run/kelpie/nbd.sock", name));
    }
    host.assert_denied("vm-web1", &format!("touch {SOCKETS}/web1/mine"));
    host.assert_denied("vm-web1", &format!("touch {SOCKETS}/mine"));
    let private = format!("/etc/kelpie/secret /var/lib/kelpie /run/kelpie {SOCKETS}");
    let files = host.run(&format!("find {private} -type f")).stdout;
    assert!(files.contains("vda.sock.reserved") && files.contains("/var/lib/kelpie/"), "{files}");
    for user in ["vm-web1", "tools"] {
        files.lines().for_each(|file| host.assert_denied(user, &format!("head -c 1 {file}")));
        host.assert_denied(user, "kelpie disk delete spare");
    }

    // Earlier releases had the secret open to the group, and QEMU in that group.
    host.run("chown root:kelpie /etc/kelpie/secret; chmod 640 /etc/kelpie/secret");
    host.run(&format!("{PACKAGING}/postinst configure"));
    host.assert_denied("tools", "cat /etc/kelpie/secret");
    host.try_as("kelpie", "cat /etc/kelpie/secret").exits(0);
}

#[test]
fn a_host_that_boots_before_its_network_fails_in_a_way_that_systemd_retries() {
    in_namespaces(|| {
        let cluster = Cluster::plan(1, &[]);
        cluster.shell("ip link set lo up");
        // The second has the host's own name among the members, which Debian maps to loopback.
        for join in ["10.0.0.2:7400", "127.0.1.1:7400,10.0.0.2:7400"] {
            let line = format!(
                "timeout 10 $KELPIE node --data data --run-dir run --secret-file secret --listen 0.0.0.0:7400 \
                 --api 127.0.0.1:7401 --join {join}"
            );
            cluster.try_shell(&line).exits(1).says("no route");
        }
        assert_eq!((unit("Restart"), unit("RestartPreventExitStatus")), ("on-failure", "2"));
    });
}

#[test]
fn a_running_node_keeps_systemds_watchdog_fed() {
    assert!(unit("Restart") == "on-failure" && unit("WatchdogSec").parse::<u32>().unwrap() > 0);
    let (mut cluster, folder) = (Cluster::plan(1, &[]), tempfile::tempdir().unwrap());
    let path = folder.path().join("notify");
    let systemd = std::os::unix::net::UnixDatagram::bind(&path).unwrap();
    systemd.set_read_timeout(Some(GIVE_UP)).unwrap();
    cluster.environment =
        vec![("NOTIFY_SOCKET", path.display().to_string().leak()), ("WATCHDOG_USEC", "400000")];
    cluster.found();
    let mut heard = std::iter::repeat_with(|| {
        let mut message = [0; 64];
        let length = systemd.recv(&mut message).expect("the node has gone quiet");
        String::from_utf8_lossy(&message[..length]).into_owned()
    });
    heard.find(|message| message == "READY=1");
    assert!(heard.take(3).all(|message| message == "WATCHDOG=1"));
}

#[test]
fn no_local_user_can_take_a_packaged_nodes_port_while_it_is_away() {
    let cluster = Cluster::plan(1, &[]);
    if cluster.try_shell("test $(id -u) = 0 && unshare --mount --net setpriv --reuid 4242 true").code
        != Some(0)
    {
        return eprintln!("SKIPPED: making users in a mount namespace takes root");
    }
    let host = Host::new(&cluster, "--mount --net");
    host.install();
    host.run("ip link set lo up; adduser --system --group --no-create-home stranger");
    let nbd = SETTINGS.split_once("add \"0.0.0.0:").unwrap().1.split_once('"').unwrap().0;
    host.run(&format!(r#"sed -i 's/^nbd = ./&"0.0.0.0:{nbd}", /' /etc/kelpie/kelpie.toml"#));
    let [listen, api] = ["listen", "api"].map(|key| {
        let line = SETTINGS.lines().find(|line| line.starts_with(&format!("{key} = "))).unwrap();
        line.split([':', '"']).nth(2).unwrap()
    });
    let take = |port: &str, protocol: &str| {
        let bind = format!("IO::Socket::INET->new(LocalPort => {port}, Proto => {protocol}, ReuseAddr => 1)");
        host.try_as("stranger", &format!("perl -MIO::Socket::INET -e '{bind} or die $!'"))
    };
    take("7401", "tcp").exits(0);

    for _ in 0..2 {
        for (port, protocol) in [(listen, "tcp"), (listen, "udp"), (api, "tcp"), (nbd, "tcp")] {
            let outcome = take(port, protocol);
            assert_ne!(outcome.code, Some(0), "a stranger took {protocol} port {port}");
            outcome.says("Permission denied");
        }
        let _node = host.start_service(&format!("--bootstrap --advertise 127.0.0.1:{listen}"));
        // With no settings, a command finds the packaged API.
        let members = || host.try_run("env -u KELPIE_API kelpie member list");
        until("the node to serve", members, |outcome| outcome.code == Some(0));
    }
}

// Known issue: bug 41.
#[test]
#[should_panic(expected = "a stranger on the API's port kept the node from its guests")]
fn a_node_with_high_ports_comes_back_though_a_local_user_has_taken_its_apis() {
    let mut cluster = Cluster::start(3);
    cluster.run("disk create vm --size 4M");
    cluster.kill(&[0]);
    let _stranger = std::net::TcpListener::bind(cluster.flag(0, "api"));
    cluster.spawn(0);
    eventually("the node to serve", || {
        let was_refused = cluster.log(0).contains(&format!("listen on {}", cluster.flag(0, "api")));
        assert!(!was_refused, "a stranger on the API's port kept the node from its guests");
        cluster.try_connect(0, "vm")
    });
}
