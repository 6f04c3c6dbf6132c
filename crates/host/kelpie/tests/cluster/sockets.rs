//! A reservation's own socket: where it may be, what it serves, and when it comes and goes.

use std::fs;
use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::harness::nbd::{Client, EIO};
use crate::harness::*;

/// The disks `vm` and `other`. Nodes n0 and n1 share `sockets`, and n0 has `nbd` too.
fn start() -> (Cluster, TempDir) {
    let (mut cluster, top) = (Cluster::plan(5, &[]), tempfile::tempdir().unwrap());
    fs::create_dir(top.path().join("nbd")).unwrap();
    [0, 1]
        .into_iter()
        .for_each(|node| cluster.set_flag(node, "socket-dir", top.path().join("sockets").display()));
    cluster.set_flag(0, "nbd", format!("unix:{}", top.path().join("nbd/all").display()));
    let cluster = cluster.launch();
    cluster.run("disk create vm --size 4M");
    cluster.run("disk create other --size 4M");
    (cluster, top)
}

fn attach(cluster: &Cluster, path: &Path, flags: &str) -> String {
    cluster.attach("vm", 0, &format!("--socket {} {flags}", path.display()))
}

fn note_path(socket: &Path) -> PathBuf {
    socket.with_file_name(format!(".{}.reserved", socket.file_name().unwrap().display()))
}

fn files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn a_socket_serves_its_reservation_and_nothing_else_until_it_is_detached() {
    let (cluster, top) = start();
    cluster.run("snapshot create vm@then");
    let others = cluster.attach("other", 0, "");
    for path in ["sockets/vm", "nbd/vm"].map(|path| top.path().join(path)) {
        let before = files(path.parent().unwrap());
        let (export, data) = (attach(&cluster, &path, ""), pattern(BLOCK));
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o660);
        Client::connect_unix(&path, "").unwrap().write(0, &data).unwrap();
        for name in ["vm", &export] {
            assert_eq!(Client::connect_unix(&path, name).unwrap().read(0, BLOCK).unwrap(), data);
        }
        for name in ["other", "vm@then", &others] {
            assert!(Client::connect_unix(&path, name).is_err(), "it serves {name}");
        }
        let listing =
            cluster.shell(&format!("nbdinfo --list 'nbd+unix://?socket={}'", path.display())).stdout;
        assert!(listing.contains(r#"export="vm""#) && listing.matches("export=").count() == 1, "{listing}");
        assert!(!listing.contains(&export) && !cluster.log(0).contains(&export));

        cluster.run("disk detach vm --node n0");
        assert!(!path.exists());
        until("its note to go too", || files(path.parent().unwrap()), |now| *now == before);
    }
}

#[test]
fn a_path_outside_the_nodes_directories_or_in_use_is_refused_and_reserves_nothing() {
    let (cluster, top) = start();
    let at = |path: &str| top.path().join(path);
    ["outside", "sockets/one/two", "nbd/inner"].iter().for_each(|path| fs::create_dir_all(at(path)).unwrap());
    symlink(at("outside"), at("sockets/escape")).unwrap();
    symlink(at("outside/target"), at("sockets/link")).unwrap();
    fs::write(at("sockets/precious"), "precious").unwrap();
    let _stranger = UnixListener::bind(at("sockets/live")).unwrap();
    cluster.attach("other", 1, &format!("--socket {}", at("sockets/taken").display()));

    let too_long = format!("sockets/{}", "x".repeat(108));
    let outside =
        ["outside/s", "sockets/../outside/s", "sockets/escape/s", "sockets/one/two/s", "nbd/inner/s"];
    let unusable = ["sockets/missing/s", "sockets/.s", "sockets", &too_long];
    let occupied =
        ["sockets/link", "sockets/precious", "sockets/live", "sockets/taken", "sockets/one", "nbd/all"];
    for path in outside.iter().chain(&unusable).chain(&occupied) {
        for flag in ["socket", "vhost"] {
            let line = format!("disk attach vm --node n0 --{flag} {}", at(path).display());
            cluster.try_run(&line).exits(1).says("socket");
        }
    }
    assert!(cluster.run("disk show vm")["reservation"].is_null() && files(&at("outside")).is_empty());
    assert_eq!(fs::read(at("sockets/precious")).unwrap(), b"precious");
    attach(&cluster, &at("sockets/one/s"), "");
    Client::connect_unix(&at("sockets/one/s"), "").unwrap().read(0, BLOCK).unwrap();
}

#[test]
fn a_socket_comes_back_whatever_its_node_has_lost_unless_it_was_detached_meanwhile() {
    let (mut cluster, top) = start();
    let (path, data) = (top.path().join("sockets/other.sock"), pattern(BLOCK));
    attach(&cluster, &path, "--owner vm");
    Client::connect_unix(&path, "").unwrap().write(0, &data).unwrap();
    for (loses_folder, loses_sockets) in [(false, false), (false, true), (true, false), (true, true)] {
        if loses_folder {
            cluster.destroy(&[0])
        } else {
            cluster.kill(&[0])
        }
        if loses_sockets {
            // As /run is by a reboot.
            fs::remove_dir_all(path.parent().unwrap()).unwrap();
        }
        cluster.revive(&[0]);
        let mut client = eventually("the socket", || Client::connect_unix(&path, ""));
        assert_eq!(client.read(0, BLOCK).unwrap(), data);
        drop(client);
        cluster.await_ok();
    }
    // Or the note would stay, to keep this process from the next reservation.
    cluster.run("disk detach vm --node n0");
    for loses_folder in [false, true] {
        attach(&cluster, &path, "--owner vm");
        if loses_folder {
            cluster.destroy(&[0])
        } else {
            cluster.stop(0)
        }
        cluster.run("disk detach vm --node n0 --force");
        cluster.revive(&[0]);
        until("the socket to go", || files(path.parent().unwrap()), Vec::is_empty);
        cluster.await_ok();
    }
}

#[test]
fn a_socket_is_back_before_its_node_has_joined() {
    let (mut cluster, top) = start();
    let path = top.path().join("sockets/vm");
    attach(&cluster, &path, "");
    cluster.freeze(&[1, 2, 3, 4]);
    cluster.destroy(&[0]);
    cluster.spawn(0);
    eventually("the socket", || UnixStream::connect(&path));
}

/// The path was `vm`'s at the backup, and is `other`'s now. A client is waiting when the node can first reach a log.
fn restore_a_node_whose_path_has_changed_hands(are_notes_stale: bool) {
    let (mut cluster, top) = start();
    let (path, data) = (top.path().join("sockets/one"), pattern(BLOCK));
    cluster.connect(1, "other").write(0, &data).unwrap();
    let note = note_path(&path);
    attach(&cluster, &path, "--owner vm");
    cluster.stop(0);
    cluster.shell(&format!("cp -a n0 backup && cp -a {} note", note.display()));
    cluster.back_up_anchor(0);
    cluster.revive(&[0]);
    cluster.await_ok();
    attach(&cluster, &top.path().join("sockets/two"), "--owner vm");
    cluster.attach("other", 0, &format!("--socket {}", path.display()));

    cluster.stop(0);
    cluster.shell("rm -r n0 && cp -a backup n0");
    cluster.restore_anchor(0);
    if are_notes_stale {
        // They are never synced, so a power cut can do this.
        cluster.shell(&format!("cp -a note {}", note.display()));
    }
    cluster.freeze(&[1, 2, 3, 4]);
    cluster.spawn(0);
    eventually("the socket", || UnixStream::connect(&path));
    let mut stream = UnixStream::connect(&path).unwrap();
    let backlog = || cluster.shell(&format!("ss -Hxl src {} | awk '{{ print $3 }}'", path.display())).stdout;
    until("the node to take the connection", backlog, |length| length.trim() == "0");
    cluster.thaw(&[1, 2, 3, 4]);
    let size = kelpie_nbd_wire::client::open(&mut stream, "").expect("a waiting client is kept");
    let mut client = Client::over(OwnedFd::from(stream).into(), size as usize);
    assert_same(&client.read(0, BLOCK).unwrap(), &data, "the disk at the socket");
}

#[test]
fn a_restored_node_serves_a_path_only_the_disk_that_has_it_now() {
    restore_a_node_whose_path_has_changed_hands(false);
}

#[test]
fn a_stale_note_gives_no_new_client_the_disk_that_its_path_once_had() {
    restore_a_node_whose_path_has_changed_hands(true);
}

#[test]
fn a_restored_node_does_not_take_a_running_vm_for_one_that_was_replaced() {
    let (mut cluster, top) = start();
    let path = top.path().join("sockets/vm");
    let attach = |cluster: &Cluster| cluster.attach("vm", 0, &format!("--vhost {}", path.display()));
    attach(&cluster);
    cluster.stop(0);
    cluster.shell("cp -a n0 backup");
    cluster.back_up_anchor(0);
    cluster.revive(&[0]);
    cluster.await_ok();
    cluster.run("disk detach vm --node n0");
    attach(&cluster);
    assert!(greet_vhost(&path).is_some());

    // With only itself and one other keeper, the disk's log can't say which export is right.
    let keepers = cluster.await_five_keepers("vm");
    cluster.stop(0);
    cluster.shell("rm -r n0 && cp -a backup n0");
    cluster.restore_anchor(0);
    cluster.freeze(&Vec::from_iter(keepers.into_iter().filter(|&node| node != 0).skip(1)));
    let started = cluster.log(0).matches("serving api").count();
    cluster.spawn(0);
    until("it to join", || cluster.log(0).matches("serving api").count(), |&count| count > started);
    assert!(greet_vhost(&path).is_some(), "the VM was turned away");
}

#[test]
fn a_stranger_that_waits_at_an_unconfirmed_socket_does_not_hold_up_its_vm() {
    let (mut cluster, top) = start();
    let path = top.path().join("sockets/vm");
    cluster.attach("vm", 0, &format!("--vhost {}", path.display()));
    assert!(greet_vhost(&path).is_some());
    cluster.stop(0);
    cluster.freeze(&[1, 2, 3, 4]);
    cluster.spawn(0);
    let probe = format!("perl -MIO::Socket::UNIX -e 'IO::Socket::UNIX->new(q({})) or die'", path.display());
    eventually("the socket", || cluster.try_shell(&probe).code.eq(&Some(0)).then_some(()).ok_or("refused"));
    assert!(greet_vhost(&path).is_some(), "the VM was held up");
}

#[test]
fn a_vm_that_waits_at_a_restored_socket_is_served_once_the_log_has_answered() {
    let (mut cluster, top) = start();
    let path = top.path().join("sockets/vm");
    let note = note_path(&path);
    let attach = |cluster: &Cluster| cluster.attach("vm", 0, &format!("--vhost {}", path.display()));
    attach(&cluster);
    cluster.stop(0);
    cluster.shell(&format!("cp -a n0 backup && cp -a {} note", note.display()));
    cluster.back_up_anchor(0);
    cluster.revive(&[0]);
    cluster.await_ok();
    cluster.run("disk detach vm --node n0");
    attach(&cluster);

    cluster.stop(0);
    cluster.shell(&format!("rm -r n0 && cp -a backup n0 && cp -a note {}", note.display()));
    cluster.restore_anchor(0);
    cluster.freeze(&[1, 2, 3, 4]);
    cluster.spawn(0);
    let stream = eventually("the socket", || UnixStream::connect(&path));
    cluster.thaw(&[1, 2, 3, 4]);
    assert!(ask_vhost(stream).is_some(), "the VM was hung up on");
}

#[test]
fn a_path_can_be_given_to_a_new_vm_while_the_old_one_is_still_connected() {
    let (cluster, top) = start();
    let path = top.path().join("sockets/vm");
    attach(&cluster, &path, "--owner old");
    let mut old = Client::connect_unix(&path, "").unwrap();
    old.write(0, &[1; BLOCK]).unwrap();
    let export = attach(&cluster, &path, "--owner new --force");
    let mut new = Client::connect_unix(&path, &export).unwrap();
    assert_eq!(old.write(0, &[2; BLOCK]), Err(EIO));
    assert_eq!(new.read(0, BLOCK).unwrap(), [1; BLOCK]);
}

/// Ends the reservation of `vm` at n0 by force, in each way that there is.
const FORCED_ENDS: [&str; 3] = [
    "disk detach vm --node n0 --force",
    "disk attach vm --node n1 --force",
    "disk attach vm --node n0 --force",
];

#[test]
fn a_replaced_process_gets_no_later_reservation_through_its_nbd_socket() {
    let (mut cluster, top) = start();
    let mut last = None;
    for (number, end) in FORCED_ENDS.into_iter().enumerate() {
        for (has_left, next) in [(false, "vm"), (true, "vm"), (false, "other"), (true, "other")] {
            let path = top.path().join(format!("sockets/{number}-{has_left}-{next}"));
            attach(&cluster, &path, "--force");
            let mut old = Client::connect_unix(&path, "").unwrap();
            old.write(0, &[1; BLOCK]).unwrap();
            let old = (!has_left).then_some(old);
            cluster.run(end);
            cluster.attach(next, 0, &format!("--force --socket {}", path.display()));

            assert!(Client::connect_unix(&path, "").is_err(), "it got {next} after `{end}`");
            drop(old);
            assert!(Client::connect_unix(&path, next).is_err(), "it got {next} after `{end}` and leaving");
            cluster.shell(&format!("qemu-io -f raw -c 'write 0 4k' 'nbd+unix://?socket={}'", path.display()));
            last = Some(path);
        }
    }
    // Neither a clean detach of the VM that replaced it nor a restart makes a difference.
    let path = last.unwrap();
    cluster.run("disk detach other --node n0");
    cluster.kill(&[0]);
    cluster.revive(&[0]);
    let export = attach(&cluster, &path, "--force");
    assert!(Client::connect_unix(&path, "").is_err());
    Client::connect_unix(&path, &export).unwrap().read(0, BLOCK).unwrap();
}

#[test]
fn a_process_is_served_again_only_if_it_gave_its_disk_up_before_a_plain_detach() {
    let (cluster, top) = start();
    let path = top.path().join("sockets/vm");
    for _ in 0..2 {
        attach(&cluster, &path, "");
        Client::connect_unix(&path, "").unwrap().read(0, BLOCK).unwrap();
        cluster.run("disk detach vm --node n0");
    }
    // As a client does that has timed out, and means to connect again.
    attach(&cluster, &path, "");
    Client::connect_unix(&path, "").unwrap().stream.shutdown(Shutdown::Both).unwrap();
    cluster.run("disk detach vm --node n0");
    attach(&cluster, &path, "");
    assert!(Client::connect_unix(&path, "").is_err());
}

/// A QEMU that was let in would hang if the start then failed, and get errors if it was slow.
#[test]
fn a_node_listens_for_its_vms_only_once_it_has_opened_its_folder() {
    let (mut cluster, top) = start();
    let (path, old) = (top.path().join("sockets/vm"), top.path().join("old"));
    cluster.attach("vm", 0, &format!("--vhost {}", path.display()));
    cluster.stop(0);
    // Listening makes a new socket. A link keeps the old one's number from being used again.
    fs::hard_link(&path, &old).unwrap();
    let has_listened = || path.metadata().unwrap().ino() != old.metadata().unwrap().ino();

    let files = cluster.files(0, "member").into_iter().map(|file| (fs::read(&file).unwrap(), file));
    let files: Vec<_> = files.collect();
    files.iter().for_each(|(_, file)| fs::write(file, pattern(BLOCK)).unwrap());
    cluster.refused_start(0);
    assert!(!has_listened(), "a node that couldn't start let its VMs connect");

    files.iter().for_each(|(contents, file)| fs::write(file, contents).unwrap());
    cluster.revive(&[0]);
    assert!(has_listened() && greet_vhost(&path).is_some());
}

/// A connection on which the node has answered vhost-user's first question.
fn greet_vhost(path: &Path) -> Option<UnixStream> {
    ask_vhost(UnixStream::connect(path).unwrap())
}

fn ask_vhost(mut stream: UnixStream) -> Option<UnixStream> {
    let get_features = [1u32, 1, 0].map(u32::to_ne_bytes);
    stream.set_read_timeout(Some(GIVE_UP)).unwrap();
    stream.write_all(get_features.as_flattened()).ok()?;
    stream.read_exact(&mut [0; 20]).ok().map(|()| stream)
}

#[test]
fn a_process_gets_a_later_reservation_through_its_vhost_socket_only_after_a_plain_detach() {
    let (cluster, top) = start();
    let ends = FORCED_ENDS.into_iter().chain(["disk detach vm --node n0"]);
    for (number, (end, has_left)) in ends.flat_map(|end| [(end, false), (end, true)]).enumerate() {
        let path = top.path().join(format!("sockets/{number}"));
        let flags = format!("--force --vhost {}", path.display());
        cluster.attach("vm", 0, &flags);
        let old = Some(greet_vhost(&path).unwrap()).filter(|_| !has_left);
        if !has_left && !end.contains("--force") {
            // Only a migration's part ends without force under a QEMU that is connected.
            cluster.try_run(end).exits(1);
            cluster.run("disk migrate vm --to n1 --managed");
        }
        cluster.run(end);
        cluster.attach("vm", 0, &flags);
        drop(old);
        let was_released = has_left && !end.contains("--force");
        assert_eq!(greet_vhost(&path).is_some(), was_released, "after `{end}`; it had left: {has_left}");
    }
}

/// With `hidepid`, a process is hidden from one that has fewer capabilities and isn't in the mount's group.
const HIDING_PROCESSES: [&str; 6] = [
    "unshare",
    "--mount",
    "sh",
    "-c",
    "mount -t proc -o hidepid=2,gid=4242 proc /proc && exec setpriv --bounding-set -sys_ptrace \"$@\"",
    "-",
];
pub const IN_A_CONTAINER: [&str; 5] = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"];

/// From its next start, this process starts n0's relays, as the package's unit would. So they are outside its wrapper.
pub fn give_relay_service(cluster: &mut Cluster) {
    use std::os::unix::process::CommandExt;

    let service = std::os::unix::net::UnixListener::bind(cluster.path("relay.sock")).unwrap();
    std::thread::spawn(move || {
        for node in service.incoming() {
            let mut relay = std::process::Command::new(env!("CARGO_BIN_EXE_kelpie"));
            relay.arg0("kelpie-relay").stdin(std::os::fd::OwnedFd::from(node.unwrap())).status().unwrap();
        }
    });
    cluster.set_flag(0, "relay-service", cluster.path("relay.sock").display().to_string());
}

fn kill_with_wrapper(cluster: &mut Cluster) {
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", cluster.pid(0))).unwrap();
    cluster.kill(&[0]);
    // In a container the node is its wrapper's child, and dies a moment later. Its first thread may go before the others.
    for child in children.split_whitespace() {
        let status = || fs::read_to_string(format!("/proc/{child}/status")).unwrap_or_default();
        let is_dead =
            |it: &String| it.is_empty() || (it.contains("(zombie)") && it.contains("Threads:\t1\n"));
        until("the node to die", status, is_dead);
    }
}

pub fn restart_through(cluster: &mut Cluster, wrapper: &[&str]) {
    kill_with_wrapper(cluster);
    cluster.wrapper = wrapper.iter().map(ToString::to_string).collect();
    cluster.revive(&[0]);
    cluster.await_ok();
}

/// To a node in a container, this process is both the path's first VM and its second.
#[test]
fn a_stale_note_gives_no_client_a_disk_for_being_as_unknown_as_its_vm() {
    let (mut cluster, top) = start();
    if cluster.try_shell("test $(id -u) = 0 && unshare --pid --fork --mount-proc true").code != Some(0) {
        return eprintln!("SKIPPED: hiding processes takes root");
    }
    restart_through(&mut cluster, &IN_A_CONTAINER);
    let path = top.path().join("sockets/one");
    let note = note_path(&path);
    attach(&cluster, &path, "--owner vm");
    let client = Client::connect_unix(&path, "").unwrap();
    cluster.shell(&format!("cp -a {} note", note.display()));
    drop(client);
    attach(&cluster, &top.path().join("sockets/two"), "--owner vm");
    cluster.attach("other", 0, &format!("--socket {}", path.display()));

    kill_with_wrapper(&mut cluster);
    cluster.shell(&format!("cp -a note {}", note.display()));
    cluster.freeze(&[1, 2, 3, 4]);
    cluster.spawn(0);
    let mut stream = eventually("the socket", || UnixStream::connect(&path));
    cluster.thaw(&[1, 2, 3, 4]);
    stream.set_read_timeout(Some(GIVE_UP)).unwrap();
    assert!(kelpie_nbd_wire::client::open(&mut stream, "vm").is_err(), "it got the path's earlier disk");
}

/// This process plays a VM that is replaced. Its node runs through `before` until then, and later through `after`.
fn replace_a_process_that_is_hard_to_see(before: &[&str], after: &[&str]) {
    let (mut cluster, top) = start();
    if cluster.try_shell("test $(id -u) = 0 && unshare --pid --fork --mount-proc true").code != Some(0) {
        return eprintln!("SKIPPED: hiding processes takes root");
    }
    give_relay_service(&mut cluster);
    let [nbd, vhost, fresh] = ["nbd", "vhost", "fresh"].map(|name| top.path().join("sockets").join(name));
    let attach_other = |cluster: &Cluster, path: &Path| {
        cluster.attach("other", 0, &format!("--force --vhost {}", path.display()));
    };
    attach(&cluster, &nbd, "");
    attach_other(&cluster, &vhost);
    for _ in 0..2 {
        restart_through(&mut cluster, before);
        Client::connect_unix(&nbd, "").expect("the same VM may connect again").write(0, &[1; BLOCK]).unwrap();
        greet_vhost(&vhost).expect("the same VM may connect again");
    }

    let export = attach(&cluster, &nbd, "--force");
    attach_other(&cluster, &vhost);
    for has_restarted in [false, true] {
        if has_restarted {
            restart_through(&mut cluster, after);
        }
        assert!(Client::connect_unix(&nbd, "").is_err(), "it got its successor's disk: {has_restarted}");
        assert!(greet_vhost(&vhost).is_none(), "it got its successor's device: {has_restarted}");
        assert_eq!(Client::connect_unix(&nbd, &export).unwrap().read(0, BLOCK).unwrap(), [1; BLOCK]);
    }

    // Where processes have ids, another is no suspect. Elsewhere the log's advice works.
    if [before, after].contains(&&IN_A_CONTAINER[..]) {
        assert!(cluster.log(0).contains("attach the disk at a new path"));
        attach_other(&cluster, &fresh);
        greet_vhost(&fresh).expect("a new path serves anybody");
    } else {
        cluster.shell(&format!("qemu-io -f raw -c 'read -P 1 0 4k' 'nbd+unix://?socket={}'", nbd.display()));
    }
}

#[test]
fn a_replaced_process_that_proc_hides_gets_no_later_reservation() {
    replace_a_process_that_is_hard_to_see(&HIDING_PROCESSES, &HIDING_PROCESSES);
}

#[test]
fn a_replaced_process_outside_the_nodes_container_gets_no_later_reservation() {
    replace_a_process_that_is_hard_to_see(&IN_A_CONTAINER, &IN_A_CONTAINER);
}

#[test]
fn a_replaced_process_stays_refused_when_its_node_restarts_with_another_view_of_it() {
    replace_a_process_that_is_hard_to_see(&[], &HIDING_PROCESSES);
    replace_a_process_that_is_hard_to_see(&[], &IN_A_CONTAINER);
    replace_a_process_that_is_hard_to_see(&IN_A_CONTAINER, &[]);
}

#[test]
fn a_vhost_folder_is_refused_with_the_command_that_replaces_it() {
    let cluster = Cluster::plan(1, &[]);
    std::fs::write(cluster.path("old.toml"), "vhost-dir = 'v'").unwrap();
    for line in ["node --vhost-dir v", "node --config old.toml", "up --dir local --vhost"] {
        cluster
            .try_shell(&format!("$KELPIE {line}"))
            .exits(2)
            .says("disk attach NAME --node NODE --vhost PATH");
    }
}

#[test]
fn a_snapshots_socket_outlasts_restarts_and_never_serves_a_later_snapshot_of_its_name() {
    let (mut cluster, top) = start();
    let [one, two, taken] = ["one", "two", "taken"].map(|name| top.path().join("sockets").join(name));
    let data = pattern(BLOCK);
    attach(&cluster, &taken, "");
    Client::connect_unix(&taken, "").unwrap().write(0, &data).unwrap();
    cluster.run("snapshot create vm@then");
    let give = |path: &Path| format!("disk attach vm@then --node n0 --socket {}", path.display());
    cluster.try_run("disk attach vm@then --node n0").exits(1).says("--socket or --vhost");
    cluster.try_run(&give(&taken)).exits(1).says("serves disk vm");
    let export = cluster.run(&give(&one))["export"].clone();
    assert_eq!(cluster.run(&give(&one))["export"], export);
    cluster.run(&give(&two));
    cluster.try_run(&format!("disk attach other --node n0 --socket {}", one.display())).exits(1);

    cluster.destroy(&[0]);
    cluster.revive(&[0]);
    let mut client = eventually("the socket", || Client::connect_unix(&one, ""));
    assert!(client.read(0, BLOCK).unwrap() == data && client.write(0, &data).is_err());
    // Only the socket that has no client goes.
    cluster.run("disk detach vm@then --node n0");
    assert!(one.exists() && !two.exists());
    drop(client);

    cluster.run("snapshot delete vm@then");
    cluster.run("snapshot create vm@then");
    assert!(Client::connect_unix(&one, "").is_err());
    cluster.run("disk detach vm@then --node n0 --force");
    assert!(!one.exists());
}

#[test]
fn a_snapshots_socket_ends_with_its_token_once_no_vm_has_it_even_after_a_restart() {
    end_sockets_with_their_token(|_| {});
}

/// Bug 4331.
#[test]
fn and_even_if_the_data_directory_has_forgotten_whose_it_is() {
    end_sockets_with_their_token(|cluster| {
        std::fs::remove_file(cluster.data(0).join("socket-grants")).unwrap()
    });
}

/// As one that 0.4.0 opened.
#[test]
fn and_even_if_nothing_beside_it_says_whose_it_is() {
    end_sockets_with_their_token(|cluster| {
        drop(cluster.shell(&format!("rm {}/.*.owner", cluster.flag(0, "socket-dir"))))
    });
}

fn end_sockets_with_their_token(while_stopped: fn(&Cluster)) {
    use crate::access::{issue, with_token};
    let (mut cluster, top) = start();
    let [unused, used, operators] =
        ["vm-unused", "vm-used", "operators"].map(|name| top.path().join("sockets").join(name));
    let give = |path: &Path| format!("disk attach vm@then --node n0 --socket {}", path.display());
    let token = issue(&cluster, "shop --role disk-manager --prefix v");
    cluster.run("snapshot create vm@then");
    cluster.run(&give(&operators));
    for path in [&unused, &used, &operators] {
        with_token(&cluster, 0, &token, &give(path)).exits(0);
    }
    cluster.kill(&[0]);
    while_stopped(&cluster);
    cluster.revive(&[0]);
    cluster.await_ok();
    let mut guest = Client::connect_unix(&used, "").unwrap();
    cluster.run("token revoke shop");
    until("the unused socket to close", || unused.exists(), |exists| !exists);
    guest.read(0, BLOCK).unwrap();
    drop(guest);
    until("the other to close", || used.exists(), |exists| !exists);
    assert!(operators.exists());
}

#[test]
fn a_snapshots_socket_is_closed_by_its_disks_new_name() {
    let (cluster, top) = start();
    let path = top.path().join("sockets/one");
    cluster.run("snapshot create vm@then");
    cluster.run(&format!("disk attach vm@then --node n0 --socket {}", path.display()));
    cluster.run("disk rename vm renamed");
    cluster.run("disk detach renamed@then --node n0");
    assert!(!path.exists());
}

/// Its node is frozen when it leaves, and never hears of that.
#[test]
fn a_vm_that_left_unnoticed_does_not_keep_its_socket_from_the_next_in_an_outage() {
    let (mut cluster, top) = start();
    let path = top.path().join("sockets/vm");
    cluster.attach("vm", 0, &format!("--vhost {}", path.display()));
    cluster.freeze(&[1, 2, 3, 4]);
    let first = greet_vhost(&path).unwrap();
    cluster.freeze(&[0]);
    drop(first);
    std::thread::sleep(std::time::Duration::from_millis(200));
    cluster.kill(&[0]);
    cluster.spawn(0);
    assert!(
        ask_vhost(eventually("the socket", || UnixStream::connect(&path))).is_some(),
        "the VM was held up"
    );
}

/// Bug 1146. This process is the QEMU that was forced out.
#[test]
fn a_replaced_vm_is_kept_from_a_path_whose_folder_was_removed_and_made_again() {
    remake_a_replaced_vms_folder(start());
}

/// Bug 2542.
#[test]
fn a_replaced_vm_is_kept_from_a_remade_folder_by_a_node_with_no_run_directory() {
    let (mut cluster, top) = start();
    cluster.stop(0);
    fs::write(cluster.path("file"), "").unwrap();
    cluster.set_flag(0, "run-dir", cluster.path("file/run").display());
    cluster.revive(&[0]);
    cluster.await_ok();
    remake_a_replaced_vms_folder((cluster, top));
}

fn remake_a_replaced_vms_folder((mut cluster, top): (Cluster, TempDir)) {
    for restarts in [false, true] {
        let folder = top.path().join(format!("sockets/{restarts}"));
        let path = folder.join("vda");
        fs::create_dir(&folder).unwrap();
        attach(&cluster, &path, "");
        Client::connect_unix(&path, "").unwrap().write(0, &pattern(BLOCK)).unwrap();
        cluster.run("disk detach vm --node n0 --force");
        until("the socket to go", || path.exists(), |exists| !exists);
        eventually("the folder to be removed", || fs::remove_dir_all(&folder));
        if restarts {
            cluster.kill(&[0]);
            cluster.revive(&[0]);
            cluster.await_ok();
        }
        fs::create_dir(&folder).unwrap();
        cluster.attach("other", 0, &format!("--socket {} --force", path.display()));
        assert!(Client::connect_unix(&path, "").is_err(), "it got the next VM's disk");
        cluster.shell(&format!("qemu-io -f raw 'nbd+unix://?socket={}' -c 'read -P 0 0 4k'", path.display()));
    }
}

/// Bugs 1727, 1807 and 2061. QEMU doesn't notice a hang-up until its next request.
#[test]
fn an_idle_qemu_keeps_its_disk_and_its_snapshot_after_its_nodes_restart() {
    let (mut cluster, top) = start();
    cluster.run("snapshot create other@v1");
    let paths = ["sockets/vm", "sockets/image"].map(|path| top.path().join(path));
    let export = attach(&cluster, &paths[0], "");
    cluster.attach("other@v1", 0, &format!("--socket {}", paths[1].display()));
    let mut guests = paths.each_ref().map(|path| {
        let options =
            format!("driver=nbd,server.type=unix,server.path={},reconnect-delay=600", path.display());
        QemuIo::open(&["-r", "--image-opts", &options])
    });
    assert!(guests.iter_mut().all(|guest| guest.is_served("read 0 4k")));
    cluster.kill(&[0]);
    cluster.revive(&[0]);
    cluster.await_ok();

    assert!(Client::connect_unix(&top.path().join("nbd/all"), &export).is_err(), "a tool got in first");
    assert!(Client::connect_unix(&paths[0], "").is_err(), "a tool got in first");
    cluster.try_run("disk detach vm --node n0").exits(1).says("client on node n0");
    cluster.run("disk detach other@v1 --node n0");
    assert!(paths[1].exists() && guests.iter_mut().all(|guest| guest.is_served("read 0 4k")));

    cluster.run("disk resize vm --size 8M --reconnect");
    cluster.try_run("disk detach vm --node n0").exits(1).says("client on node n0");
    drop(guests);
    cluster.run("disk detach vm --node n0");
}

/// Bug 1727.
#[test]
fn a_vm_that_the_node_cannot_see_is_refused_once_a_tool_has_had_its_disk() {
    let_a_tool_overtake_an_unseen_vm(|cluster| restart_through(cluster, &IN_A_CONTAINER));
}

/// Bug 1727.
#[test]
fn a_vm_that_a_stopping_node_hangs_up_on_has_not_given_its_disk_up() {
    let_a_tool_overtake_an_unseen_vm(|cluster| {
        // The node is its wrapper's child.
        cluster.shell(&format!("kill -TERM $(cat /proc/{0}/task/{0}/children)", cluster.pid(0)));
        cluster.await_exit(0);
        cluster.revive(&[0]);
        cluster.await_ok();
    });
}

fn let_a_tool_overtake_an_unseen_vm(cut_off: impl FnOnce(&mut Cluster)) {
    let (mut cluster, top) = start();
    let has_pidfs = r"printf '6.9\n%s\n' $(uname -r) | sort -VC";
    if cluster.try_shell(&format!("{has_pidfs} && unshare --pid --fork --mount-proc true")).code != Some(0) {
        return eprintln!("SKIPPED: it takes root, and Linux 6.9");
    }
    restart_through(&mut cluster, &IN_A_CONTAINER);
    let path = top.path().join("sockets/vm");
    attach(&cluster, &path, "");
    let write =
        || Client::connect_unix(&path, "").map(|mut vm| vm.write(0, &[1; BLOCK]).map(|()| vm).unwrap());
    let tool =
        |command: &str| format!("qemu-io -f raw -c '{command}' nbd+unix:///?socket={}", path.display());
    let _first = write().unwrap();
    assert_ne!(cluster.try_shell(&tool("read 0 4k")).code, Some(0), "a tool got in beside the VM");
    restart_through(&mut cluster, &IN_A_CONTAINER);
    let _second = write().expect("no tool has had the disk");

    cut_off(&mut cluster);
    cluster.shell(&tool("write -P 2 0 4k"));
    for _ in 0..2 {
        let refusal = write().err().expect("a guest with a stale cache was served");
        assert!(refusal.contains("restart it"), "{refusal}");
        restart_through(&mut cluster, &IN_A_CONTAINER);
    }
    // As the restarted VM would be, this is a new process.
    cluster.shell(&tool("read -P 2 0 4k"));
}

/// Bug 1727. A node in a container can't tell that the VM is still there.
#[test]
fn a_part_has_a_socket_or_a_name_and_not_both() {
    let (cluster, top) = start();
    let (path, port) = (top.path().join("sockets/vm"), top.path().join("nbd/all"));
    for export in [attach(&cluster, &path, "--owner vm"), cluster.attach("vm", 0, "--owner vm")] {
        let refusal = Client::connect_unix(&port, &export).err().expect("a tool got in by the VM's name");
        assert!(refusal.contains("only at its own path"), "{refusal}");
        Client::connect_unix(&path, &export).unwrap().read(0, BLOCK).unwrap();
    }

    cluster.run("disk detach vm --node n0");
    let name = cluster.attach("vm", 0, "--owner vm");
    for command in ["attach vm --owner vm --node n0", "migrate vm --to n0"] {
        cluster.try_run(&format!("disk {command} --socket {}", path.display())).exits(1).says("disk detach");
    }
    Client::connect_unix(&port, &name).unwrap().read(0, BLOCK).unwrap();
    cluster.run("disk detach vm --node n0");
    attach(&cluster, &path, "--owner vm");
    assert!(Client::connect_unix(&port, &name).is_err());
}

// Known issue: bug 1727.
#[test]
#[should_panic(expected = "a guest with a stale cache was served")]
fn a_vm_with_no_socket_is_refused_once_a_tool_has_written_by_its_name() {
    let (cluster, _top) = start();
    let name = cluster.attach("vm", 1, "");
    cluster.connect(1, &name).read(0, BLOCK).unwrap();
    cluster.connect(1, &name).write(0, &pattern(SECTOR)).unwrap();
    let written = cluster.try_connect(1, &name).map(|mut guest| guest.write(0, &[0; BLOCK]));
    assert!(written != Ok(Ok(())), "a guest with a stale cache was served");
}

/// Bug 2647.
#[test]
fn an_idle_qemu_that_is_hidden_keeps_its_disk_after_its_nodes_restart_but_not_after_its_hosts() {
    let (mut cluster, top) = start();
    if cluster.try_shell("test $(id -u) = 0 && unshare --pid --fork --mount-proc true").code != Some(0) {
        return eprintln!("SKIPPED: hiding processes takes root");
    }
    restart_through(&mut cluster, &HIDING_PROCESSES);
    let path = top.path().join("sockets/vm");
    attach(&cluster, &path, "");
    let options = format!("driver=nbd,server.type=unix,server.path={},reconnect-delay=600", path.display());
    let mut guest = QemuIo::open(&["-r", "--image-opts", &options]);
    assert!(guest.is_served("read 0 4k"));
    let restart_with_start = |cluster: &mut Cluster, started: &str| {
        cluster.kill(&[0]);
        cluster.shell(&format!(
            r#"sed -Ei 's/"started":(\w+)/"started":{started}/g' {}"#,
            note_path(&path).display()
        ));
        cluster.revive(&[0]);
        cluster.await_ok();
    };
    // As this release notes it, and as 0.2.0 did.
    for started in [r"\1", "null"] {
        restart_with_start(&mut cluster, started);
        assert!(Client::connect_unix(&path, "").is_err(), "a tool got in first");
        cluster.try_run("disk detach vm --node n0").exits(1).says("client on node n0");
        assert!(guest.is_served("read 0 4k"));
    }
    // It is of another boot, and some other process has its id now.
    restart_with_start(&mut cluster, &u64::MAX.to_string());
    Client::connect_unix(&path, "").unwrap().read(0, BLOCK).unwrap();
}

/// Bug 1822.
#[test]
fn a_forced_detach_of_a_snapshot_ends_its_open_connections() {
    let (cluster, top) = start();
    cluster.run("snapshot create vm@v1");
    let path = top.path().join("sockets/image");
    cluster.attach("vm@v1", 0, &format!("--socket {}", path.display()));
    let mut client = Client::connect_unix(&path, "").unwrap();
    client.read(0, BLOCK).unwrap();
    cluster.run("disk detach vm@v1 --node n0 --force");
    assert!(client.read(0, BLOCK).is_err());
}
