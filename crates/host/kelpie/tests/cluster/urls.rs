//! `kelpie disk url`, with the tools that reconnect by themselves.

use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::mpsc;
use std::thread;

use kelpie_nbd_wire::transmission::{Command, Request};

use crate::harness::nbd::Client;
use crate::harness::*;

/// Stands for the network between a client and a node's Unix socket. Gives the node's end of each connection, to break.
fn forward(from: &Path, to: &Path) -> mpsc::Receiver<UnixStream> {
    let (listener, to, (made, connections)) =
        (UnixListener::bind(from).unwrap(), to.to_owned(), mpsc::channel());
    thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let Ok(node) = UnixStream::connect(&to) else { continue };
            for (from, to) in [(&client, &node), (&node, &client)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || {
                    let _ = std::io::copy(&mut from, &mut to);
                    to.shutdown(Shutdown::Both)
                });
            }
            let _ = made.send(node);
        }
    });
    connections
}

#[test]
fn the_command_prints_a_new_url_for_the_node_that_is_named_and_no_log_shows_it() {
    let mut cluster = Cluster::plan(3, &[]);
    cluster.environment.push(("KELPIE_LOG", "debug"));
    let mut cluster = cluster.launch();
    let image = cluster.fill("vm", MIB);
    cluster.run("snapshot create vm@then");
    let api = cluster.flag(1, "api");
    let printed = cluster.shell(&format!("$KELPIE --api {api} --secret-file secret disk url vm")).stdout;
    assert!(printed.starts_with(&format!("nbd://{}/", cluster.flag(1, "nbd"))), "{printed}");
    cluster.shell(&format!("qemu-io -f raw {} -c 'read 0 1M'", printed.trim_end()));

    let given = cluster.via(1, "disk url vm@then --node n2");
    let export = given["export"].as_str().unwrap();
    assert_eq!(given["url"], format!("nbd://{}/{export}", cluster.flag(2, "nbd")));
    assert!(cluster.try_connect(1, export).err().unwrap().contains("another node's"));
    cluster.assert_holds(2, export, &image);
    assert_ne!(cluster.export(2, "vm@then"), export);
    for node in cluster.all() {
        let shown = cluster.log(node) + &cluster.metrics(node);
        assert!(!shown.contains(&export[1..]) && !shown.contains(&printed.trim_end()[printed.len() - 20..]));
    }

    for (line, why) in [
        ("nothing", "no such disk"),
        ("vm@never", "no such snapshot"),
        ("../vm", "valid name"),
        ("vm --node nobody", "no such node"),
    ] {
        cluster.try_run(&format!("disk url {line}")).exits(1).says(why);
    }
    cluster.kill(&[2]);
    cluster.try_run("disk url vm --node n2").exits(1).says("kelpie status");
}

#[test]
fn a_bare_name_is_refused_with_the_new_usage_at_every_port_and_none_is_listed() {
    let mut cluster = Cluster::plan(3, &[]);
    cluster.set_flag(0, "vm-nbd", fresh_address());
    let cluster = cluster.launch();
    for disk in ["mine", "theirs", "spare"] {
        cluster.run(&format!("disk create {disk} --size 4M"));
    }
    cluster.run("snapshot create theirs@nightly");
    cluster.attach("theirs", 1, "");
    let exports = [cluster.attach("mine", 0, ""), cluster.export(0, "spare")];
    let guesses = exports.clone().map(|export| format!("{}{:032x}", &export[..export.len() - 32], 1));
    for port in ["nbd", "vm-nbd"].map(|flag| cluster.flag(0, flag)) {
        let listing = cluster.shell(&format!("nbdinfo --list nbd://{port}")).stdout;
        assert!(!listing.contains("export="), "{listing}");
        for name in ["", "mine", "theirs", "theirs@nightly", "spare"] {
            let outcome = cluster.try_shell(&format!("qemu-io -r -f raw nbd://{port}/{name} -c 'read 0 4k'"));
            outcome.exits(1).says("kelpie disk url");
        }
        for name in ["_spare", "_@nightly", "~spare", &guesses[0], &guesses[1]] {
            assert!(Client::connect(port, name).is_err(), "it opens {name}");
        }
        let refusal = |name| Client::connect(port, name).err();
        assert_eq!(refusal("theirs"), refusal("nobodys"), "it tells which names are taken");
        for export in &exports {
            let data = pattern(BLOCK);
            Client::connect(port, export).unwrap().write(0, &data).unwrap();
            assert_eq!(cluster.connect(0, export).read(0, BLOCK).unwrap(), data);
        }
    }
}

/// n0 serves NBD at a Unix socket, which clients reach through a link that can be broken.
struct Breakable {
    cluster: Cluster,
    folder: tempfile::TempDir,
    connections: mpsc::Receiver<UnixStream>,
}

impl Breakable {
    fn start() -> Self {
        let (mut cluster, folder) = (Cluster::plan(5, &[]), tempfile::tempdir().unwrap());
        let path = folder.path().join("node");
        cluster.set_flag(0, "nbd", format!("unix:{}", path.display()));
        let connections = forward(&folder.path().join("link"), &path);
        let cluster = cluster.launch();
        cluster.run("disk create vm --size 4M");
        Self { cluster, folder, connections }
    }

    fn url(&self, name: &str) -> String {
        let export = self.cluster.export(0, name);
        format!("nbd+unix:///{export}?socket={}", self.folder.path().join("link").display())
    }

    fn break_link(&self) {
        self.connections.try_iter().for_each(|stream| _ = stream.shutdown(Shutdown::Both));
    }

    /// Through another node.
    fn write(&self, byte: u8) {
        eventually("the disk to be free", || self.cluster.try_connect(1, "vm"))
            .write(0, &[byte; BLOCK])
            .unwrap();
    }
}

#[test]
fn a_reader_that_reconnects_never_gets_a_later_snapshot_of_the_same_name() {
    for is_restarted in [true, false] {
        let mut rig = Breakable::start();
        rig.write(0x11);
        rig.cluster.run("snapshot create vm@s");
        let mut qemu = QemuIo::open(&["-r", "-f", "raw", &rig.url("vm@s")]);
        assert!(qemu.is_served("read -P 0x11 0 4k"));
        rig.break_link();
        until("it to reconnect to its own snapshot", || qemu.is_served("read -P 0x11 0 4k"), |&is| is);

        rig.cluster.run("snapshot delete vm@s");
        rig.write(0x22);
        rig.cluster.run("snapshot create vm@s");
        if is_restarted {
            rig.cluster.stop(0);
            rig.cluster.revive(&[0]);
        }
        rig.break_link();
        qemu.assert_never_served("read -P 0x11 0 4k");
        assert!(rig.connections.try_recv().is_ok(), "it never tried to reconnect");
    }
}

#[test]
fn a_writer_that_reconnects_is_served_until_another_has_had_the_disk_and_never_again() {
    let rig = Breakable::start();
    let mut qemu = QemuIo::open(&["-f", "raw", &rig.url("vm")]);
    assert!(qemu.is_served("write -P 1 0 4k"));
    rig.break_link();
    until("it to reconnect", || qemu.is_served("write -P 2 0 4k"), |&is| is);

    // It makes no request meanwhile, so it has no connection.
    rig.break_link();
    rig.write(3);
    qemu.assert_never_served("write -P 4 0 4k");
    qemu.assert_never_served("read 0 4k");
    assert!(rig.connections.try_recv().is_ok(), "it never tried to reconnect");
    assert_eq!(rig.cluster.connect(1, "vm").read(0, BLOCK).unwrap(), [3; BLOCK]);

    rig.cluster.run("disk delete vm");
    rig.cluster.run("disk create vm --size 4M");
    qemu.assert_never_served("write -P 4 0 4k");
}

#[test]
fn a_tool_that_is_killed_amid_writes_leaves_the_disk_to_the_next_and_none_of_its_writes_lands_later() {
    let cluster = Cluster::start(5);
    cluster.run("disk create vm --size 32M");
    for next_node in [0, 1] {
        let mut qemu = QemuIo::open(&["-f", "raw", &cluster.url(0, "vm")]);
        assert!(qemu.is_served("write -P 1 0 4k"));
        let before = cluster.metric(0, "guest_written_bytes_total");
        for nth in 0..256 {
            writeln!(qemu.process.stdin.as_mut().unwrap(), "aio_write -q -P 2 {}M 1M", nth % 32).unwrap();
            thread::sleep(std::time::Duration::from_millis(1));
        }
        until("its writes to begin", || cluster.metric(0, "guest_written_bytes_total"), |&now| now > before);
        drop(qemu);

        let mut next = eventually("the disk to be free", || cluster.try_connect(next_node, "vm"));
        let mut image = Image::zeros(32 * MIB);
        image.scribble(&mut next, 0, 32 * MIB);
        drop(next);
        cluster.await_checkpoints();
        cluster.assert_holds(2, "vm", &image);
    }
}

/// Bug 2480. The test is the proxy: it keeps the connection open, and passes the tool's write on late.
#[test]
fn a_write_that_a_proxy_holds_never_lands_on_the_tools_later_one() {
    let cluster = Cluster::start(3);
    cluster.run("disk create vm --size 1M");
    let export = cluster.export(0, "vm");
    let write_anew = || cluster.try_connect(0, &export).map(|mut new| new.write(0, &[9; BLOCK]).unwrap());
    let mut proxy = cluster.connect(0, &export);
    let early = write_anew();
    proxy.write(0, &[7; BLOCK]).unwrap();
    drop(proxy);
    early.or_else(|_| write_anew()).unwrap();
    let found = cluster.connect(0, &export).read(0, BLOCK).unwrap();
    assert!(found == [9; BLOCK], "a dead client's write landed on a later one");
}

/// Sends writes of sevens and trims, and takes no replies.
fn send_queue(mut stream: &TcpStream, queue: &[(Command, usize, usize)]) -> io::Result<()> {
    queue.iter().zip(0..).try_for_each(|(&(command, offset, length), cookie)| {
        let header = Request { flags: 0, command, cookie, offset: offset as u64, length: length as u32 };
        stream.write_all(&header.encode())?;
        stream.write_all(&vec![7; if command == Command::Write { length } else { 0 }])
    })
}

/// Each queue is more than the node and the sockets take in, so it hides the end of its stream. It changes the target
/// just behind what can run at once, and again at its end.
#[test]
fn a_queue_that_a_tool_deserts_in_a_stall_never_lands_on_what_it_writes_after_reconnecting() {
    const TARGET: usize = 8 * MIB;
    let mut cluster = Cluster::start(3);
    cluster.run("disk create vm --size 64M");
    let export = cluster.export(0, "vm");
    let filler = |count| vec![(Command::Write, 0, BLOCK); count];
    let small =
        |change| [filler(256), vec![(change, TARGET, BLOCK)], filler(4000), vec![(change, TARGET, BLOCK)]];
    let queues = [
        small(Command::Write).concat(),
        small(Command::Trim).concat(),
        (1..48).chain([8]).map(|nth| (Command::Write, nth * MIB, MIB)).collect(),
        vec![(Command::Write, MIB, 32 * MIB); 2],
    ];
    for (queue, has_proxy) in queues.iter().flat_map(|queue| [(queue, false), (queue, true)]) {
        let mut old = TcpStream::connect(cluster.flag(0, "nbd")).unwrap();
        kelpie_nbd_wire::client::open(&mut old, &export).unwrap();
        cluster.freeze(&[1, 2]);
        let (stall, queue) = (std::time::Duration::from_millis(300), queue.clone());
        let proxy = if has_proxy {
            // It delivers all that the tool gave it, and only then passes the close on.
            let mut replies = old.try_clone().unwrap();
            thread::spawn(move || send_queue(&old, &queue).and_then(|()| old.shutdown(Shutdown::Write)));
            thread::sleep(stall);
            Some(thread::spawn(move || io::copy(&mut replies, &mut io::sink())))
        } else {
            // The kernel sends the rest, with the news of the close behind it.
            old.set_write_timeout(Some(stall)).unwrap();
            let _ = send_queue(&old, &queue);
            drop(old);
            None
        };
        cluster.thaw(&[1, 2]);

        let mut new = eventually("the old connection to end", || cluster.try_connect(0, &export));
        new.write(TARGET, &[9; BLOCK]).unwrap();
        proxy.into_iter().for_each(|proxy| _ = proxy.join().unwrap().unwrap());
        cluster.await_checkpoints();
        assert!(
            new.read(TARGET, BLOCK).unwrap() == [9; BLOCK],
            "a dead client's write landed on a later one"
        );
    }
}

/// Bug 2025.
#[test]
fn a_url_on_a_tools_command_line_is_of_no_use_to_another_user() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("SKIPPED: acting as another user takes root");
    }
    let mut cluster = Cluster::plan(3, &[]);
    let socket = cluster.path("tools.sock");
    cluster.set_flag(0, "vm-nbd", format!("unix:{}", socket.display()));
    let cluster = cluster.launch();
    cluster.run("disk create vm --size 1M");
    let mut tool = QemuIo::open(&["-f", "raw", cluster.via(0, "disk url vm")["url"].as_str().unwrap()]);
    assert!(tool.is_served("write -P 7 0 4k"));
    let as_other = "setpriv --reuid 4242 --regid 4242 --clear-groups";
    let seen = cluster.shell(&format!("{as_other} cat /proc/{}/cmdline", tool.process.id())).stdout;
    let url = seen.split('\0').find(|word| word.starts_with("nbd://")).unwrap();
    // The URL outlasts its connection.
    drop(tool);
    let read = cluster.try_shell(&format!("{as_other} qemu-io -r -f raw '{url}' -c 'read -P 7 0 4k'"));
    assert_ne!(read.code, Some(0), "another user has read the disk");
    read.says("Unix socket");

    cluster.shell("chmod o+x . && chown 4242 tools.sock");
    let url = format!("nbd+unix:///{}?socket={}", url.rsplit('/').next().unwrap(), socket.display());
    cluster.shell(&format!("{as_other} qemu-io -r -f raw '{url}' -c 'read -P 7 0 4k'"));
}

// Known issue: bug 2025.
#[test]
#[should_panic(expected = "another program has read the disk")]
fn a_url_on_a_command_line_is_of_no_use_to_others_on_a_remote_tools_host() {
    let mut is_inside = false;
    network::in_namespaces(|| {
        is_inside = true;
        let mut cluster = Cluster::plan(3, &[]);
        cluster.bridge();
        let cluster = cluster.launch();
        cluster.run("disk create vm --size 1M");
        let mut tool = QemuIo::open(&["-f", "raw", cluster.run("disk url vm")["url"].as_str().unwrap()]);
        assert!(tool.is_served("write -P 7 0 4k"));
        let seen = std::fs::read_to_string(format!("/proc/{}/cmdline", tool.process.id())).unwrap();
        let url = seen.split('\0').find(|word| word.starts_with("nbd://")).unwrap();
        drop(tool);
        let read = cluster.try_shell(&format!("qemu-io -r -f raw '{url}' -c 'read -P 7 0 4k'"));
        assert_ne!(read.code, Some(0), "another program has read the disk");
    });
    assert!(
        is_inside,
        "the copy in namespaces was skipped, or has shown that another program has read the disk"
    );
}
