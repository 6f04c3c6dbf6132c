//! `--machine`, without which QEMU neither saves nor moves a vhost-user guest.

use std::path::Path;

use super::{socket_path, start};
use crate::harness::*;

/// Whether a QEMU that is started there now would save its guest.
#[track_caller]
fn can_be_saved(cluster: &Cluster, socket: &Path) -> bool {
    let qemu = format!(
        "printf 'migrate \"exec:cat >/dev/null\"\\ninfo migrate\\nquit\\n' | qemu-system-x86_64 -nodefaults -display none -S \
         -monitor stdio -m 16M -object memory-backend-memfd,id=ram,size=16M -machine pc,memory-backend=ram \
         -chardev socket,id=vda,path={},reconnect=1 -device vhost-user-blk-pci,chardev=vda 2>&1",
        socket.display()
    );
    let said = cluster.shell(&qemu).stdout;
    assert_ne!(said.contains("Migration status: completed"), said.contains("Migration disabled"), "{said}");
    !said.contains("Migration disabled")
}

/// Bug 3040.
#[test]
fn a_declaration_lasts_as_long_as_its_part_and_follows_a_migration() {
    let (mut cluster, _sockets) = start();
    let [here, there] = [0, 1].map(|node| socket_path(&cluster, node));
    let attach = format!("disk attach vm --node n0 --owner vm --vhost {}", here.display());
    cluster.via(2, &attach);
    assert!(!can_be_saved(&cluster, &here));
    cluster.via(2, &format!("{attach} --machine pc"));
    cluster.run(&format!("{attach} --outage wait"));
    cluster.kill(&[0]);

    let migrate = format!("disk migrate vm --to n1 --vhost {}", there.display());
    cluster.await_state(0, "down");
    cluster.try_run(&migrate).exits(1).says("give --machine");
    cluster.revive(&[0]);
    assert!(can_be_saved(&cluster, &here));
    cluster.via(2, &migrate);
    assert!(can_be_saved(&cluster, &there));

    cluster.run("disk detach vm --node n1 --force");
    until(
        "the declaration to go",
        || there.parent().unwrap().read_dir().unwrap().count(),
        |&files| files == 0,
    );
    // A node that is away can't remove it.
    cluster.kill(&[0]);
    cluster.run("disk detach vm --node n0 --force");
    cluster.revive(&[0]);
    let left = here.with_file_name(".vm.sock.machine");
    let _ = std::fs::remove_file(&left);
    std::os::unix::fs::symlink("pc:00000000", left).unwrap();
    cluster.run(&attach);
    assert!(!can_be_saved(&cluster, &here), "it has an earlier reservation's machine");
}

#[test]
fn a_snapshots_socket_has_a_machine_too_and_no_other_kind_of_socket_does() {
    let (cluster, _sockets) = start();
    let path = socket_path(&cluster, 0);
    cluster.run("snapshot create vm@image");
    let attach = format!("disk attach vm@image --node n0 --vhost {}", path.display());
    cluster.run(&attach);
    assert!(!can_be_saved(&cluster, &path));
    cluster.via(2, &format!("{attach} --machine other"));
    assert!(can_be_saved(&cluster, &path));
    for socket in ["", "--socket a"] {
        cluster.try_run(&format!("disk attach vm --node n0 --machine pc {socket}")).exits(2);
    }
}
