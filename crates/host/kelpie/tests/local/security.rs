//! The claims of `docs/internals/security.md`, against real processes.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kelpie_nbd_wire::transmission::{Command, Request, SimpleReply};
use serde_json::Value;

use crate::{Cluster, NODES, await_that};

const MIB: usize = 1 << 20;
/// A node's ports, counted from its first.
const PEER: u16 = 0;
const API: u16 = 1;
pub const NBD: u16 = 2;
/// The server's greeting, and the export's size and flags.
pub const NBD_WELCOME_SIZE: usize = 18 + 10;

impl Cluster {
    pub fn started(flags: &str) -> Self {
        let cluster = Self::new();
        cluster.run(0, format!("{} --detach {flags}", cluster.up()).trim_end());
        cluster
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn status(&self) -> Value {
        serde_json::from_str(&self.run(0, "status --json")).unwrap()
    }

    fn import(&self, disk: &str, contents: &[u8]) {
        fs::write(self.path("in"), contents).unwrap();
        self.run(0, &format!("disk import in {disk}"));
    }

    pub fn export(&self, disk: &str) -> Vec<u8> {
        self.run(0, &format!("disk export {disk} {disk}.out"));
        fs::read(self.path(&format!("{disk}.out"))).unwrap()
    }

    /// All that a client need say to the first node, to open a disk by a new URL.
    fn handshake_for(&self, disk: &str) -> Vec<u8> {
        let given: Value =
            serde_json::from_str(&self.run(0, &format!("disk url {disk} --node n0 --json"))).unwrap();
        nbd_handshake(given["export"].as_str().unwrap())
    }

    /// Connects to the first node, and sends as much of `bytes` as it takes at once.
    pub fn offer(&self, port: u16, bytes: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(("127.0.0.1", self.base_port + port)).unwrap();
        stream.set_nonblocking(true).unwrap();
        let _ = stream.write_all(bytes);
        stream.set_nonblocking(false).unwrap();
        stream
    }

    fn peak_memory(&self) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid(0))).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        1024 * line.trim_end_matches("kB").trim().parse::<usize>().unwrap()
    }
}

/// All that a client need say to open a disk, by the old option `EXPORT_NAME`. A flood can't wait for replies.
pub fn nbd_handshake(disk: &str) -> Vec<u8> {
    [b"\0\0\0\x03IHAVEOPT\0\0\0\x01", &(disk.len() as u32).to_be_bytes()[..], disk.as_bytes()].concat()
}

pub fn nbd_request(command: Command, offset: usize, length: usize) -> Vec<u8> {
    Request { flags: 0, command, cookie: 0, offset: offset as u64, length: length as u32 }.encode().into()
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode()
}

#[test]
fn another_secret_can_neither_join_nor_use_the_api() {
    let cluster = Cluster::started("");
    cluster.import("private", &[1; 4096]);
    fs::write(cluster.path("other"), cluster.run(0, "secret")).unwrap();
    let (peer, api) = (cluster.base_port + PEER, cluster.base_port + API);
    let spare = cluster.base_port + 3 * NODES;
    let node = format!(
        "node --name stranger --data stranger --listen 127.0.0.1:{spare} --api 127.0.0.1:0 --join 127.0.0.1:{peer}"
    );
    let said = cluster.run(1, &format!("{node} --secret-file other"));
    assert!(said.contains("another secret"), "{said}");
    for command in
        ["status", "disk list", "disk export private out", "disk import in a", "disk delete private"]
    {
        let said = cluster.run(1, &format!("{command} --api 127.0.0.1:{api} --secret-file other"));
        assert!(said.contains("secret"), "{said}");
    }
    assert_eq!(cluster.status()["nodes"].as_array().unwrap().len(), usize::from(NODES));
    assert!(cluster.export("private") == [1; 4096] && !cluster.path("out").exists());
}

#[test]
fn echoed_and_altered_heartbeats_do_not_hide_a_death() {
    let cluster = Cluster::started("");
    cluster.crash(1);
    let port = ("127.0.0.1", cluster.base_port + 3);
    await_that(|| UdpSocket::bind(port).is_ok());
    let impostor = UdpSocket::bind(port).unwrap();
    impostor.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let is_down = |node: &Value| node["name"] == "n1" && node["state"] == "down";
    std::thread::scope(|scope| {
        let watcher =
            scope.spawn(|| await_that(|| cluster.status()["nodes"].as_array().unwrap().iter().any(is_down)));
        while !watcher.is_finished() {
            let mut buffer = [0; 2000];
            let (length, from) = impostor.recv_from(&mut buffer).unwrap();
            // The last round changes nothing.
            for at in 0..=length {
                let mut datagram = buffer;
                datagram[at] ^= 1;
                impostor.send_to(&datagram[..length], from).unwrap();
            }
        }
    });
}

#[test]
fn the_secret_stays_in_its_own_private_file() {
    let cluster = Cluster::new();
    let up =
        cluster.command(&format!("{} --detach", cluster.up())).env("KELPIE_LOG", "trace").output().unwrap();
    assert!(up.status.success());
    cluster.import("a", &[1; 4096]);
    let file = PathBuf::from(cluster.manifest()["secret_file"].as_str().unwrap());
    let mut metrics = Vec::new();
    cluster.offer(API, b"GET /metrics HTTP/1.0\r\n\r\n").read_to_end(&mut metrics).unwrap();
    let mistaken = cluster.run(2, &format!("node --config {}", file.display()));
    let mut shown = vec![up.stdout, up.stderr, metrics, mistaken.into(), cluster.status().to_string().into()];
    shown.extend(
        ["cmdline", "environ"].map(|name| fs::read(format!("/proc/{}/{name}", cluster.pid(0))).unwrap()),
    );
    cluster.run(0, "down");
    shown.extend(
        files_in(cluster.home.path()).iter().filter(|it| **it != file).map(|it| fs::read(it).unwrap()),
    );

    let secret = fs::read_to_string(&file).unwrap();
    let appears = |text: &str| shown.iter().any(|bytes| String::from_utf8_lossy(bytes).contains(text));
    assert!(appears("DEBUG") && !appears(&secret[..16]));
    let mut private = files_in(Path::new(cluster.manifest()["nodes"][0]["data"].as_str().unwrap()));
    private.push(file);
    assert!(private.len() > 1 && private.iter().all(|path| mode(path) & 0o077 == 0));
}

#[test]
fn a_new_secret_is_kept_from_other_users_and_an_exposed_one_is_named() {
    let cluster = Cluster::new();
    let path = cluster.path("key");
    let expose = |mode| fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
    let file = fs::File::create(&path).unwrap();
    expose(0o644);
    assert!(cluster.command("secret").stdout(file).status().unwrap().success());
    assert_eq!(mode(&path) & 0o777, 0o600);
    // With nothing to join, it ends at once.
    let node = "node --data data --secret-file key --listen 127.0.0.1:0 --api 127.0.0.1:0";
    assert!(!cluster.run(1, node).contains("chmod"));
    for mode in [0o604, 0o640] {
        expose(mode);
        assert!(cluster.run(1, node).contains("chmod"));
    }
}

#[test]
fn a_node_takes_its_secret_file_from_a_flag_or_else_the_environment_or_else_its_configuration() {
    let cluster = Cluster::new();
    fs::write(cluster.path("config"), "secret-file = 'from-config'").unwrap();
    let node = "node --config config --data data --listen 127.0.0.1:0 --api 127.0.0.1:0";
    let cases = [
        ("", "", "from-config"),
        ("", "from-variable", "from-variable"),
        (" --secret-file from-flag", "from-variable", "from-flag"),
    ];
    for (flag, variable, missing) in cases {
        let output = cluster.command(&format!("{node}{flag}")).env("KELPIE_SECRET_FILE", variable).output();
        let complaint = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(complaint.contains(missing), "{complaint}");
    }
}

#[test]
fn floods_on_every_port_take_bounded_memory_and_starve_no_other_disk() {
    kelpie_os::raise_file_limit();
    let cluster = Cluster::started("--cache-size 32M");
    cluster.import("loud", &vec![1; 32 * MIB]);
    cluster.run(0, "snapshot create loud@s");
    // A disk takes one connection, so each writer has its own.
    let writers = Vec::from_iter((0..200).map(|nth| {
        cluster.run(0, &format!("disk create loud{nth} --size 32M"));
        cluster.handshake_for(&format!("loud{nth}"))
    }));
    let before = cluster.peak_memory();
    // Between them these ask for 2 TiB, and announce 6 GiB more.
    let unread =
        [cluster.handshake_for("loud@s"), nbd_request(Command::Read, 0, 32 * MIB).repeat(320)].concat();
    let unfinished = [nbd_request(Command::Write, 0, 32 * MIB), vec![2; MIB]].concat();
    let header = [&b"GET /metrics HTTP/1.1\r\nx: "[..], &[b'x'; 15_000]].concat();
    let scrapes = b"GET /metrics HTTP/1.1\r\n\r\n".repeat(100);
    let hello = [&[22, 3, 1, 0x40, 0, 1, 0, 0xff, 0][..], &[0; 16_000]].concat();
    let floods = [(NBD, unread, 200), (API, header, 600), (API, scrapes, 100), (PEER, hello, 600)];
    let mut crowd =
        Vec::from_iter(writers.iter().map(|it| cluster.offer(NBD, &[&it[..], &unfinished].concat())));
    for (port, bytes, count) in floods {
        crowd.extend((0..count).map(|_| cluster.offer(port, &bytes)));
    }

    let quiet: Vec<u8> = (0..8 * MIB).map(|index| (index % 251) as u8).collect();
    fs::write(cluster.path("in"), &quiet).unwrap();
    cluster.run(
        0,
        &format!(
            "disk import in quiet --api 127.0.0.1:{} --secret-file {}",
            cluster.base_port + API,
            cluster.manifest()["secret_file"].as_str().unwrap()
        ),
    );
    let mut guest = cluster
        .offer(NBD, &[cluster.handshake_for("quiet"), nbd_request(Command::Read, 0, quiet.len())].concat());
    let mut received = vec![0; NBD_WELCOME_SIZE + SimpleReply::SIZE + quiet.len()];
    guest.read_exact(&mut received).unwrap();
    assert!(received.ends_with(&quiet));
    // The kernel's count is rough, so a peak can fall.
    let growth = cluster.peak_memory().saturating_sub(before);
    println!("the node's peak grew by {} MiB, from {}", growth / MIB, before / MIB);
    assert!(growth < 256 * MIB);
}

#[test]
fn a_new_disk_shows_nothing_of_a_deleted_one_with_the_same_name() {
    const SIZE: usize = 16 * MIB;
    let cluster = Cluster::started("");
    cluster.import("a", &vec![0xaa; SIZE]);
    cluster.run(0, "snapshot create a@s");
    cluster.export("a@s");
    cluster.run(0, "disk delete a --with-snapshots");
    cluster.run(0, "disk create a --size 16M");

    // Parts of blocks, so that the rest of each must be filled in, on pages that have been used before.
    let (mut expected, mut guest) = (vec![0; SIZE], cluster.offer(NBD, &cluster.handshake_for("a")));
    guest.read_exact(&mut [0; NBD_WELCOME_SIZE]).unwrap();
    for offset in (512..SIZE).step_by(MIB / 4) {
        expected[offset..][..512].fill(0x55);
        guest.write_all(&[nbd_request(Command::Write, offset, 512), vec![0x55; 512]].concat()).unwrap();
        guest.read_exact(&mut [0; SimpleReply::SIZE]).unwrap();
    }
    guest.write_all(&nbd_request(Command::Read, 0, SIZE)).unwrap();
    let mut received = vec![0; SimpleReply::SIZE + SIZE];
    guest.read_exact(&mut received).unwrap();
    assert!(received.ends_with(&expected));
    // And again from the drives, with nothing cached.
    cluster.run(0, "snapshot create a@t");
    cluster.run(0, "down");
    cluster.run(0, "up --detach");
    assert!(cluster.export("a@t") == expected);
}
