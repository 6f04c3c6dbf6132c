//! One socket of a node that has yet to join a cluster.

use std::fs;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::rc::Rc;

use kelpie_node_api::{GuestSocket, OutagePolicy, Protocol};
use kelpie_vhost::Launcher;
use tokio::sync::watch;
use tokio::task::{LocalSet, yield_now};

use super::note::note_path;
use super::{Joining, Note, Servers, Service, Socket};

const EXPORT: &str = "_reserved";

fn with_vhost_socket(test: impl AsyncFnOnce(&Rc<Socket>, &Path, &Rc<Servers>)) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let (folder, exports) = (tempfile::tempdir().unwrap(), Rc::new(Joining::default()));
        let nbd = kelpie_nbd::Server::new(exports.clone(), kelpie_nbd::Options::default());
        let servers = Rc::new(Servers {
            exports,
            nbd,
            launcher: Launcher::Thread,
            old_serials: Default::default(),
            stopping: watch::Sender::new(false),
        });
        let path = folder.path().join("vm");
        let service = Service {
            socket: GuestSocket { protocol: Protocol::Vhost, path: path.display().to_string() },
            disk: "vm".into(),
            export: EXPORT.into(),
            outage: OutagePolicy::Fail,
        };
        let socket = Socket::new(&path, Note::new("n0"));
        socket.listen(service, &servers).unwrap();
        socket.confirm();
        test(&socket, &path, &servers).await;
    });
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        yield_now().await;
    }
}

#[test]
fn a_qemu_counts_while_it_is_connected_although_it_has_started_no_ring() {
    with_vhost_socket(async |socket, path, _| {
        let qemu = UnixStream::connect(path).unwrap();
        until(|| socket.has_qemu(EXPORT)).await;
        assert!(!socket.has_qemu("_another"));
        drop(qemu);
        until(|| !socket.has_qemu(EXPORT)).await;
    });
}

#[test]
fn a_socket_that_was_removed_is_made_again_with_its_note() {
    with_vhost_socket(async |socket, path, servers| {
        fs::remove_file(path).and_then(|()| fs::remove_file(note_path(path))).unwrap();
        socket.renew(servers).unwrap();
        assert!(note_path(path).exists());
        let _qemu = UnixStream::connect(path).unwrap();
        until(|| socket.has_qemu(EXPORT)).await;
    });
}

#[test]
fn a_qemu_counts_although_its_path_has_come_to_serve_nbd() {
    with_vhost_socket(async |socket, path, servers| {
        let _qemu = UnixStream::connect(path).unwrap();
        until(|| socket.has_qemu(EXPORT)).await;
        let mut service = socket.service().unwrap();
        service.socket.protocol = Protocol::Nbd;
        socket.listen(service, servers).unwrap();
        assert!(socket.has_qemu(EXPORT), "a detach would need no force");
    });
}

#[test]
fn a_qemu_counts_although_its_reservation_has_gone_to_another_path() {
    with_vhost_socket(async |socket, path, _| {
        let _qemu = UnixStream::connect(path).unwrap();
        until(|| socket.has_qemu(EXPORT)).await;
        socket.close().unwrap();
        assert!(socket.has_qemu(EXPORT), "a detach would need no force");
    });
}
