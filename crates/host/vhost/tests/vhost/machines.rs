//! Whether a guest has a stamp page is declared, and each stamp there names its socket.

use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::Command;

use kelpie_node_api::Machine;
use kelpie_vhost::declaration;
use vhost::VhostBackend;
use vhost::vhost_user::Frontend;
use vmm_sys_util::sock_ctrl_msg::ScmSocket;

use crate::driver::*;
use crate::migration::{arrive, assert_refused, assert_served};
use crate::{Node, SIZE, run};

const STAMP_PAGE: u64 = 0xb_4000;
const STAMP_PAGE_SIZE: u64 = 0x4000;

/// The guest as it is saved, once its QEMU has ended.
async fn save_suspended(mut guest: Driver) -> Driver {
    assert_served(&mut guest).await;
    guest.suspend().await;
    guest.copy()
}

/// Bug 3040.
#[test]
fn only_a_declared_pc_is_given_a_stamp_page_whatever_its_memory_looks_like() {
    for machine in [None, Some(Machine::Other), Some(Machine::Pc)] {
        for has_gap in [false, true] {
            run(async |mut node, _| {
                node.machine = machine;
                let socket = node.socket("disk");
                let guest =
                    if has_gap { Driver::boot_pc(&socket).await } else { Driver::boot(&socket).await };
                let page = save_suspended(guest).await.get(STAMP_PAGE, STAMP_PAGE_SIZE);
                assert_eq!(page.iter().any(|&byte| byte != 0), machine == Some(Machine::Pc));
            });
        }
    }
}

#[test]
fn a_pc_is_checked_and_stamped_again_wherever_it_is_restored() {
    for machine in [None, Some(Machine::Other)] {
        run(async |node, disk| {
            let (mut other, node) = (Node::start(&node.disks), node.for_pcs());
            other.machine = machine;
            let (socket, there) = (node.socket("disk"), other.socket("disk"));
            let first = save_suspended(Driver::boot_pc(&socket).await).await;
            let second = save_suspended(arrive(&first, &there).await).await;
            assert_refused(&mut arrive(&first, &there).await, &disk).await;
            assert_served(&mut arrive(&second, &socket).await).await;
            assert_refused(&mut arrive(&second, &socket).await, &disk).await;
        });
    }
}

/// Bug 1040.
#[test]
fn a_suspended_pc_that_finds_another_disk_at_its_socket_is_refused_wherever_it_goes_next() {
    run(async |node, _| {
        let (stranger, node) = (node.disks.add("stranger", SIZE), node.for_pcs());
        let saved = save_suspended(Driver::boot_pc(&node.socket("disk")).await).await;
        let mut restored = arrive(&saved, &node.replace_socket("disk", "stranger")).await;
        assert_refused(&mut restored, &stranger).await;
        restored.suspend().await;
        let saved_again = restored.copy();
        drop(restored);
        assert_refused(&mut arrive(&saved_again, &node.socket("stranger")).await, &stranger).await;
    });
}

#[test]
fn a_path_that_a_guest_has_left_or_unplugged_may_go_to_another_of_its_disks() {
    run(async |node, _| {
        node.disks.add("second", SIZE);
        let node = node.for_pcs();
        let saved = save_suspended(Driver::boot_pc(&node.socket("disk")).await).await;
        let mut guest = arrive(&saved, &node.replace_socket("elsewhere", "disk")).await;
        for export in ["second", "disk"] {
            assert_served(&mut guest).await;
            guest.suspend().await;
            guest.hang_up();
            crate::until(|| node.relay_processes().is_empty()).await;
            guest.plug_in(&node.replace_socket("disk", export)).await;
        }
        assert_served(&mut guest).await;
    });
}

/// That release wrote the same tables, but for the first page.
#[test]
fn a_stamp_that_0_3_0_left_is_still_checked() {
    run(async |node, disk| {
        let node = node.for_pcs();
        let saved = save_suspended(Driver::boot_pc(&node.socket("disk")).await).await;
        saved.put(STAMP_PAGE, &[0; 4096]);
        assert_served(&mut arrive(&saved, &node.socket("disk")).await).await;
        assert_refused(&mut arrive(&saved, &node.socket("disk")).await, &disk).await;
    });
}

/// The relay service has the package that is installed, and the node may not have been restarted yet.
#[test]
fn a_relay_whose_node_is_of_0_3_0_finds_the_declaration_itself() {
    for machine in [None, Some(Machine::Pc)] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("vda.sock");
        let (socket, link) = (UnixListener::bind(&path).unwrap(), folder.path().join("link"));
        let (qemu, link) = (Frontend::connect(&path, 1).unwrap(), UnixListener::bind(link).unwrap());
        link.set_nonblocking(true).unwrap();
        machine.inspect(|&machine| declaration::store(&path, "export", machine).unwrap());

        let ((node, stdin), accepted) = (UnixStream::pair().unwrap(), socket.accept().unwrap().0);
        node.send_with_fds(&[&[0_u8; 9][..]], &[accepted.as_raw_fd(), link.as_raw_fd()]).unwrap();
        let started = Command::new(env!("CARGO_BIN_EXE_test_relay")).stdin(OwnedFd::from(stdin)).status();
        assert!(started.unwrap().success());
        assert_eq!(qemu.get_features().unwrap() & LOG_ALL != 0, machine.is_some());
    }
}
