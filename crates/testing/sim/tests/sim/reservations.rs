//! What a reservation promises that random seeds can't judge: no needless loss, waiting, and its sockets.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::{
    ClusterCommand, Control, DiskCommand, Error, Exports, GuestSocket, IoError, Limits, Listeners,
    OutagePolicy, Protocol, Refusal, ReservationCommand, Volume,
};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;
use crate::salvage::lost_shards::keepers_of_shard;

pub const ENDED: Error = Error::Refused(Refusal::ExportEnded);

pub async fn reserve(
    cluster: &Cluster,
    disk: &'static str,
    command: ReservationCommand,
) -> Result<String, Error> {
    let server = cluster.any_server().await;
    let grant = server.call(async |node| node.reserve(disk, command, node.ticket(disk).await?).await).await;
    Ok(grant.unwrap()?.map(|grant| grant.export).unwrap_or_default())
}

pub fn attach(node: usize, outage: OutagePolicy, path: Option<&str>) -> ReservationCommand {
    let socket = path.map(|path| GuestSocket { protocol: Protocol::Nbd, path: path.into() });
    let (node, owner) = (format!("n{node}"), Some("uuid".into()));
    ReservationCommand::Attach { node, owner, socket, outage: Some(outage), force: false, machine: None }
}

pub fn migrate(node: usize) -> ReservationCommand {
    ReservationCommand::Migrate { to: format!("n{node}"), socket: None, machine: None, managed: true }
}

pub fn detach(node: usize) -> ReservationCommand {
    ReservationCommand::Detach { node: format!("n{node}"), force: true }
}

/// A VM at n0 that has saved a 1 in its first block.
pub async fn start_vm(cluster: &Cluster, outage: OutagePolicy) -> (String, Guest) {
    execute(cluster, "vm", DiskCommand::Create { size: SIZE }).await;
    let export = reserve(cluster, "vm", attach(0, outage, None)).await.unwrap();
    let guest = cluster.server(0).open(&export).await.unwrap();
    guest.write(0, block(1)).await.unwrap();
    (export, guest)
}

/// Both slots were answered with a 1, and a 2 for the first was under way. Gives what became of that.
async fn expect_answered_writes(guest: &Guest) -> u64 {
    let first = read_number(guest, 0).await;
    assert!([1, 2].contains(&first) && read_number(guest, SLOT).await == 1, "wrong answer");
    first
}

/// Begins a migration, and gives the destination's export.
pub async fn migrate_to(cluster: &Cluster, node: usize) -> String {
    reserve(cluster, "vm", migrate(node)).await.unwrap()
}

pub async fn restart(cluster: &Cluster, node: usize) {
    cluster.start(node);
    cluster.machine(node).set_isolated(false);
    while cluster.try_server(node).is_none() {
        cluster.sleep(secs(1) / 10).await;
    }
}

#[test]
fn a_reservation_outlasts_a_restart_under_another_name() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (export, _) = start_vm(&cluster, OutagePolicy::Wait).await;
        for name in ["n0", "renamed"] {
            cluster.restart_as(0, name.into(), 0);
            let warnings = cluster.until_healthy(RECOVERY).await.warnings;
            assert_eq!(warnings.iter().any(|it| it.contains("n0 was started as renamed")), name != "n0");
            let opened = cluster.server(0).open(&export).await;
            let guest = opened.unwrap_or_else(|error| panic!("the VM is refused at {name}: {error}"));
            assert_eq!(read_number(&guest, 0).await, 1);
        }
    });
}

#[test]
fn requests_outlast_five_minutes_cut_off_only_if_they_were_asked_to() {
    for outage in [OutagePolicy::Wait, OutagePolicy::Fail] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let (_, guest) = start_vm(&cluster, outage).await;
            cluster.machine(0).set_isolated(true);
            let others = async {
                cluster.sleep(secs(60)).await;
                let command = DiskCommand::CreateSnapshot { snapshot: "meanwhile".into() };
                assert_eq!(cluster.server(1).execute("vm", command).await, Ok(()));
                cluster.sleep(secs(240)).await;
                cluster.machine(0).set_isolated(false);
            };
            let (written, read, flushed, ()) =
                futures::join!(guest.write(SLOT, block(2)), guest.read(0, BLOCK), guest.flush(), others);
            let expected = if outage == OutagePolicy::Wait { Ok(()) } else { Err(IoError::TimedOut) };
            assert_eq!([written, read.map(|bytes| assert!(bytes == block(1)))], [expected; 2]);
            assert_eq!(flushed, Ok(()), "a flush has nothing to wait for");
            assert_eq!(read_number(&guest, 0).await, 1);
        });
    }
}

#[test]
fn a_request_that_waits_out_an_outage_fails_once_its_vm_is_replaced() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (_, old) = start_vm(&cluster, OutagePolicy::Wait).await;
        cluster.machine(0).set_isolated(true);
        let replacement = async {
            cluster.sleep(secs(60)).await;
            let server = cluster.server(1);
            let force = async |node: Rc<kelpie_node::Node>| {
                let (owner, socket, outage) = (None, None, None);
                let command = ReservationCommand::Attach {
                    node: "n1".into(),
                    owner,
                    socket,
                    outage,
                    force: true,
                    machine: None,
                };
                node.reserve("vm", command, node.ticket("vm").await?).await
            };
            let export = server.call(force).await.unwrap().unwrap().unwrap().export;
            let new = server.open(&export).await.unwrap();
            new.write(0, block(3)).await.unwrap();
            cluster.machine(0).set_isolated(false);
            new
        };
        let (written, new) = futures::join!(old.write(0, block(2)), replacement);
        assert_eq!(written, Err(IoError::Fenced));
        assert_eq!(read_number(&new, 0).await, 3);
    });
}

/// The source's write reaches the keepers, but their answers don't reach the source.
#[test]
fn a_write_that_was_in_doubt_when_the_log_moved_lands_only_once() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (_, source) = start_vm(&cluster, OutagePolicy::Wait).await;
        let destination = cluster.server(1).open(&migrate_to(&cluster, 1).await).await.unwrap();
        let links = || (1..cluster.size()).map(|node| (cluster.machine(node), cluster.machine(0)));
        links().for_each(|(from, to)| cluster.world.cut_one_way(&from, &to));
        let meanwhile = async {
            cluster.sleep(secs(5)).await;
            assert_eq!(read_number(&destination, 0).await, 2, "the write was to land");
            destination.write(0, block(3)).await.unwrap();
            cluster.world.heal();
        };
        assert_eq!(futures::join!(source.write(0, block(2)), meanwhile).0, Err(IoError::Fenced));
        assert_eq!(source.read(0, BLOCK).await, Err(IoError::Fenced));
        assert_eq!(read_number(&destination, 0).await, 3, "wrong answer: a write landed twice");
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    /// The VM leaves.
    Clean,
    /// Its node dies with a write under way, and is back before the detach.
    Crash,
    /// The same, but it is the detach that gives the write up.
    ForcedDetach,
}

#[test]
fn however_a_vm_ends_its_answered_writes_are_kept_and_its_disk_needs_no_force() {
    for ending in [Ending::Clean, Ending::Crash, Ending::ForcedDetach] {
        for is_vhost in [true, false] {
            Cluster::simulate(1, Layout::of(7), async |cluster| {
                end_vm_and_attach(&cluster, ending, is_vhost).await
            });
        }
    }
}

/// Puts a vhost-user guest's relay in the place of n0's client.
async fn boot_device(cluster: &Cluster, export: &str, client: Guest) -> Guest {
    drop(client);
    crate::relays::link(cluster, 0, export, crate::relays::new_relay(1)).await.unwrap()
}

#[test]
fn a_snapshots_id_is_the_same_at_every_node_and_differs_from_its_namesakes() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let id_at = async |node, export: &'static str| {
            let server = cluster.server(node);
            let id =
                server.call(async move |node| node.open_by_name(export).await.unwrap().snapshot_id()).await;
            id.unwrap().expect("it is a snapshot")
        };
        for disk in ["a", "b"] {
            create(&cluster, disk, 0).await;
            snapshot(&cluster, disk, "s").await;
        }
        let first = id_at(0, "a@s").await;
        assert_eq!(id_at(1, "a@s").await, first);
        assert_ne!(id_at(0, "b@s").await, first);
        execute(&cluster, "a", DiskCommand::DeleteSnapshot { snapshot: "s".into() }).await;
        snapshot(&cluster, "a", "s").await;
        assert_ne!(id_at(0, "a@s").await, first);
    });
}

async fn end_vm_and_attach(cluster: &Cluster, ending: Ending, is_vhost: bool) {
    let (export, guest) = start_vm(cluster, OutagePolicy::Wait).await;
    let guest = if is_vhost { boot_device(cluster, &export, guest).await } else { guest };
    guest.write(SLOT, block(1)).await.unwrap();
    if ending == Ending::Clean {
        drop(guest);
    } else {
        drop(isolate_during(cluster, 0, write_block(&guest, 0, 2)).await);
    }
    if ending == Ending::Crash {
        restart(cluster, 0).await;
        expect_answered_writes(&cluster.server(0).open(&export).await.unwrap()).await;
    }
    // n0 may be cut off.
    let through_n1 = async |command| {
        let server = cluster.server(1);
        server.call(async |node| node.reserve("vm", command, node.ticket("vm").await?).await).await.unwrap()
    };
    let force = ending == Ending::ForcedDetach;
    through_n1(ReservationCommand::Detach { node: "n0".into(), force }).await.unwrap();

    let export = through_n1(attach(1, OutagePolicy::Wait, None)).await.unwrap().unwrap().export;
    expect_answered_writes(&cluster.server(1).open(&export).await.unwrap()).await;
}

#[test]
fn a_forced_detach_of_a_vhost_guest_whose_writes_are_saved_leaves_its_disk_free() {
    for (has_flushed, is_node_dead) in [(true, true), (true, false), (false, true), (false, false)] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let (export, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
            let guest = boot_device(&cluster, &export, guest).await;
            write_block(&guest, 0, 2).await;
            if has_flushed {
                guest.flush().await.unwrap();
            }
            cluster.sleep(secs(3)).await;
            if is_node_dead {
                cluster.machine(0).kill();
            }
            reserve(&cluster, "vm", detach(0)).await.unwrap();
            let export = reserve(&cluster, "vm", attach(1, OutagePolicy::Wait, None)).await.unwrap();
            assert_eq!(read_number(&cluster.server(1).open(&export).await.unwrap(), 0).await, 2);
        });
    }
}

/// The node of a vhost-user guest has crashed with a write under way. Gives what became of that.
async fn crash_under_a_device(cluster: &Cluster) -> u64 {
    let (export, guest) = start_vm(cluster, OutagePolicy::Wait).await;
    let guest = boot_device(cluster, &export, guest).await;
    snapshot(cluster, "vm", "before").await;
    guest.write(SLOT, block(1)).await.unwrap();
    drop(isolate_during(cluster, 0, write_block(&guest, 0, 2)).await);
    restart(cluster, 0).await;
    let found = expect_answered_writes(&cluster.server(0).open(&export).await.unwrap()).await;
    cluster.sleep(4 * QUIET).await;
    found
}

/// No guest can believe in a write that is lost, so the next needs nobody's word. The disk's first slots have
/// these `numbers`.
async fn expect_plain_attach(cluster: &Cluster, disk: &'static str, node: usize, numbers: &[u64]) {
    let export = reserve(cluster, disk, attach(node, OutagePolicy::Wait, None)).await.unwrap();
    let guest = cluster.server(node).open(&export).await.unwrap();
    for (slot, &number) in (0..).zip(numbers) {
        assert_eq!(read_number(&guest, slot * SLOT).await, number, "wrong answer: slot {slot} of {disk}");
    }
    guest.flush().await.unwrap();
}

#[test]
fn a_crash_under_a_vhost_guest_needs_no_force_after_a_migration_a_rollback_a_checkpoint_and_a_restart() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        crash_under_a_device(&cluster).await;
        for command in [migrate(1), detach(0), detach(1)] {
            reserve(&cluster, "vm", command).await.unwrap();
        }
        execute(&cluster, "vm", DiskCommand::Rollback { snapshot: "before".into() }).await;
        cluster.sleep(4 * QUIET).await;
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        expect_plain_attach(&cluster, "vm", 0, &[1, 0]).await;
    });
}

/// A salvage ends the reservation, if a detach hasn't.
#[test]
fn a_crash_under_a_vhost_guest_needs_no_force_after_a_salvage() {
    for is_detached in [true, false] {
        Cluster::simulate(1, Layout::of(12), async |cluster| {
            let found = crash_under_a_device(&cluster).await;
            if is_detached {
                reserve(&cluster, "vm", detach(0)).await.unwrap();
                cluster.sleep(4 * QUIET).await;
            }
            let (mut lost, holders) = locate(&cluster, "vm").await;
            lost.retain(|&node| node != 0);
            lost.sort_by_key(|node| holders.contains(node));
            lost[..3].iter().for_each(|&node| cluster.destroy(node));
            cluster.sleep(secs(10)).await;
            let lost = lost[..3].iter().map(|&node| cluster.member(node).name.clone()).collect();
            administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;
            expect_plain_attach(&cluster, "vm", 0, &[found]).await;
        });
    }
}

/// Only the three hosts that are lost had the newest records.
#[test]
fn a_crash_under_a_vhost_guest_needs_no_force_after_a_salvage_that_loses_the_newest_records() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (lost, spared) = ([0, 1, 3], [2, 4]);
        let (export, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        let guest = boot_device(&cluster, &export, guest).await;
        cluster.sleep(4 * QUIET).await;
        spared.iter().for_each(|&node| cluster.machine(node).kill());
        guest.write(SLOT, block(1)).await.unwrap();
        drop(isolate_during(&cluster, 0, write_block(&guest, 0, 2)).await);
        lost.iter().for_each(|&node| cluster.destroy(node));
        spared.iter().for_each(|&node| cluster.start(node));
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        let lost = lost.iter().map(|&node| cluster.member(node).name.clone()).collect();
        administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;
        expect_plain_attach(&cluster, "vm", spared[0], &[1]).await;
    });
}

/// The records of the device's first start are lost too, and perhaps that of the reservation.
#[test]
fn a_crash_under_a_vhost_guest_needs_no_force_after_a_salvage_that_loses_every_sign_of_the_guest() {
    for is_reservation_lost in [false, true] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let (lost, spared) = ([0, 1, 3], [2, 4]);
            let (mut export, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
            drop(guest);
            if is_reservation_lost {
                reserve(&cluster, "vm", detach(0)).await.unwrap();
            }
            cluster.sleep(4 * QUIET).await;
            spared.iter().for_each(|&node| cluster.machine(node).kill());
            if is_reservation_lost {
                export = reserve(&cluster, "vm", attach(0, OutagePolicy::Wait, None)).await.unwrap();
            }
            let guest = cluster.server(0).open(&export).await.unwrap();
            let guest = boot_device(&cluster, &export, guest).await;
            guest.write(SLOT, block(1)).await.unwrap();
            drop(isolate_during(&cluster, 0, write_block(&guest, 0, 2)).await);
            lost.iter().for_each(|&node| cluster.destroy(node));
            spared.iter().for_each(|&node| cluster.start(node));
            cluster.start(cluster.add(cluster.size()));
            cluster.sleep(secs(10)).await;
            let lost = lost.iter().map(|&node| cluster.member(node).name.clone()).collect();
            administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;
            expect_plain_attach(&cluster, "vm", spared[0], &[1]).await;
        });
    }
}

#[test]
fn no_clone_needs_force_after_a_crash_under_a_vhost_guest() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (export, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        let guest = boot_device(&cluster, &export, guest).await;
        guest.write(SLOT, block(1)).await.unwrap();
        snapshot(&cluster, "vm", "before").await;
        drop(isolate_during(&cluster, 0, write_block(&guest, 0, 2)).await);
        restart(&cluster, 0).await;
        snapshot(&cluster, "vm", "reserved").await;
        reserve(&cluster, "vm", detach(0)).await.unwrap();
        snapshot(&cluster, "vm", "detached").await;
        let found = expect_answered_writes(&open(&cluster, "vm@reserved").await).await;
        expect_plain_attach(&cluster, "vm", 0, &[found, 1]).await;
        snapshot(&cluster, "vm", "after").await;

        for (name, first) in [("before", 1), ("reserved", found), ("detached", found), ("after", found)] {
            let clone = DiskCommand::Clone { parent: "vm".into(), snapshot: name.into() };
            execute(&cluster, name, clone).await;
            expect_plain_attach(&cluster, name, 0, &[first, 1]).await;
        }
    });
}

#[test]
fn a_vm_carries_on_after_its_node_has_died_with_a_write_under_way() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (export, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        guest.write(SLOT, block(1)).await.unwrap();
        drop(isolate_during(&cluster, 0, write_block(&guest, 0, 2)).await);
        restart(&cluster, 0).await;
        snapshot(&cluster, "vm", "meanwhile").await;
        cluster.sleep(secs(30)).await;

        let again = cluster.server(0).open(&export).await.unwrap();
        assert_eq!(again.flush().await, Ok(()));
        expect_answered_writes(&again).await;
    });
}

/// The VM's node is told to stop just after it has answered a write, and with another that no keeper has yet.
fn stop_with_a_write_under_way(are_keepers_gone: bool) {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        drop(create(&cluster, "vm", 0).await);
        let (keepers, _) = locate(&cluster, "vm").await;
        // A gateway that is a keeper too has the write on its own drive.
        let gateway = cluster.nodes().find(|node| !keepers.contains(node)).unwrap();
        let export = reserve(&cluster, "vm", attach(gateway, OutagePolicy::Wait, None)).await.unwrap();
        let guest = cluster.server(gateway).open(&export).await.unwrap();
        guest.write(0, block(1)).await.unwrap();
        guest.write(SLOT, block(1)).await.unwrap();
        drop(isolate_during(&cluster, gateway, write_block(&guest, 0, 2)).await);
        let gone = if are_keepers_gone { keepers } else { Vec::new() };
        gone.iter().for_each(|&node| cluster.machine(node).kill());
        cluster.machine(gateway).set_isolated(false);
        let keepers_return = async {
            cluster.sleep(secs(300)).await;
            gone.iter().for_each(|&node| cluster.start(node));
        };
        let server = cluster.server(gateway);
        let rt = cluster.rt();
        let stop = rt.timeout(secs(5), server.shut_down());
        assert_eq!(futures::join!(stop, keepers_return).0, Ok(Some(())));

        restart(&cluster, gateway).await;
        cluster.until_healthy(RECOVERY).await;
        let rebooted = cluster.server(gateway).open(&export).await.unwrap();
        assert_eq!(read_number(&rebooted, SLOT).await, 1, "a SIGTERM lost an answered write");
        assert!([1, 2].contains(&read_number(&rebooted, 0).await));
    });
}

#[test]
fn a_sigterm_is_prompt_and_loses_no_answered_write_while_the_keepers_are_up() {
    stop_with_a_write_under_way(false);
}

#[test]
fn a_sigterm_is_prompt_and_loses_no_answered_write_while_the_keepers_are_gone() {
    stop_with_a_write_under_way(true);
}

#[test]
fn no_unforced_command_costs_a_vm_that_is_cut_off_its_write() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (_, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        snapshot(&cluster, "vm", "before").await;
        guest.write(SLOT, block(1)).await.unwrap();
        let write = isolate_during(&cluster, 0, write_block(&guest, 0, 2)).await;

        let server = cluster.server(1);
        let take = |name: &str| server.execute("vm", DiskCommand::CreateSnapshot { snapshot: name.into() });
        let change = async |command| {
            let work = async |node: Rc<kelpie_node::Node>| {
                node.reserve("vm", command, node.ticket("vm").await?).await
            };
            server.call(work).await.unwrap().map(drop)
        };
        assert_eq!(take("s").await, Ok(()));
        assert_eq!(change(migrate(1)).await, Ok(()));
        let unforced = ReservationCommand::Detach { node: "n0".into(), force: false };
        assert_eq!(change(unforced).await, Err(Refusal::NodeSilent { node: "n0".into() }.into()));
        assert_eq!(change(attach(0, OutagePolicy::Wait, None)).await, Ok(()));
        for harmless in [
            DiskCommand::Resize { size: 2 * SIZE },
            DiskCommand::SetLimits { limits: Default::default() },
            DiskCommand::Flatten,
            DiskCommand::DeleteSnapshot { snapshot: "before".into() },
        ] {
            assert_eq!(server.execute("vm", harmless).await, Ok(()));
        }
        cluster.sleep(secs(120)).await;

        cluster.machine(0).set_isolated(false);
        write.await;
        assert_eq!(read_number(&guest, 0).await, 2);
        assert_eq!(take("later").await, Ok(()));
        expect_slots(&open(&cluster, "vm@s").await, 2, 1).await;
        assert_eq!(read_number(&open(&cluster, "vm@later").await, 0).await, 2);
    });
}

/// The VM writes once, or before each of its `flushes`. Its node dies for good `idleness` later.
fn snapshot_and_migrate_without_its_node(flushes: usize, idleness: Duration) {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (_, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        for _ in 0..flushes {
            write_slots(&guest, 2, 2).await;
            guest.flush().await.unwrap();
        }
        if flushes == 0 {
            write_slots(&guest, 2, 2).await;
        }
        cluster.sleep(idleness).await;
        cluster.machine(0).kill();
        let command = DiskCommand::CreateSnapshot { snapshot: "s".into() };
        let taken = cluster.server(1).execute("vm", command).await;
        let moved = reserve(&cluster, "vm", migrate(1)).await;
        assert_eq!([taken.err(), moved.err()], [None, None]);
        expect_slots(&open(&cluster, "vm@s").await, 2, 2).await;
    });
}

#[test]
fn an_idle_vms_disk_can_be_snapshotted_and_migrated_while_its_node_is_silent() {
    snapshot_and_migrate_without_its_node(0, secs(2));
}

#[test]
fn a_vm_that_keeps_flushing_can_be_snapshotted_and_migrated_while_its_node_is_silent() {
    for flushes in [1, 40] {
        snapshot_and_migrate_without_its_node(flushes, Duration::ZERO);
    }
}

#[test]
fn a_busy_vms_disk_can_be_snapshotted_and_migrated_while_its_node_is_silent() {
    snapshot_and_migrate_without_its_node(0, secs(1) / 10);
}

#[test]
fn a_snapshot_is_taken_once_a_node_that_died_with_a_write_under_way_is_back() {
    for is_rebooted in [false, true] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let (export, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
            guest.write(SLOT, block(1)).await.unwrap();
            let machine = cluster.machine(0);
            drop(isolate_during(&cluster, 0, write_block(&guest, 0, 2)).await);
            if is_rebooted {
                machine.reboot()
            } else {
                machine.kill()
            }
            cluster.sleep(secs(1)).await;
            machine.set_isolated(false);

            restart(&cluster, 0).await;
            snapshot(&cluster, "vm", "s").await;
            let found = expect_answered_writes(&open(&cluster, "vm@s").await).await;
            assert_eq!(expect_answered_writes(&cluster.server(0).open(&export).await.unwrap()).await, found);
        });
    }
}

/// A front end takes a long queue for an outage unless it knows that.
#[test]
fn a_migrations_destination_knows_that_its_reads_wait_for_the_limits() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        let _source = start_vm(&cluster, OutagePolicy::Fail).await;
        let limits = Limits { iops: Some(10), bytes_per_second: None, burst_seconds: 0 };
        execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
        let destination = cluster.server(1).open(&migrate_to(&cluster, 1).await).await.unwrap();
        assert!(!destination.is_throttled().await);
        let reads = futures::future::join_all((0..50).map(|_| read_number(&destination, 0)));
        let meanwhile = async {
            cluster.sleep(secs(2)).await;
            destination.is_throttled().await
        };
        assert_eq!(futures::join!(reads, meanwhile), (vec![1; 50], true));
    });
}

#[test]
fn a_stopping_destination_does_not_wait_for_the_sources_limits() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (source, destination) = begin_migration(&cluster).await;
        let limits = Limits { iops: Some(1), bytes_per_second: None, burst_seconds: 0 };
        execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
        let began = cluster.rt().now();
        let reads = futures::future::join_all((0..60).map(|_| read_number(&destination, 0)));
        let stop = async {
            cluster.sleep(secs(2)).await;
            cluster.server(1).call(async |node| node.lift_limits()).await.unwrap();
        };
        assert_eq!(futures::join!(reads, stop).0, [1; 60]);
        assert!(cluster.rt().now() - began < secs(4), "the reads waited for the limits");

        let began = cluster.rt().now();
        futures::future::join_all((0..10).map(|_| read_number(&source, 0))).await;
        assert!(cluster.rt().now() - began > secs(5), "the source's own limits were lifted");
    });
}

/// How long the destination takes over a request that it has had for 2 s when it begins to stop. The source
/// has a minute's worth of `backlog` ahead of it.
async fn time_to_stop(cluster: &Cluster, backlog: impl Future, request: impl Future) -> Duration {
    let limits = Limits { iops: Some(1), bytes_per_second: None, burst_seconds: 0 };
    execute(cluster, "vm", DiskCommand::SetLimits { limits }).await;
    let request = async {
        cluster.sleep(secs(1)).await;
        request.await;
        cluster.rt().now()
    };
    let stop = async {
        cluster.sleep(secs(3)).await;
        cluster.server(1).call(async |node| node.lift_limits()).await.unwrap();
        cluster.rt().now()
    };
    let (_, answered, stopped) = futures::join!(backlog, request, stop);
    assert!(answered >= stopped, "the limits never held the request");
    answered - stopped
}

#[test]
fn a_destinations_flush_does_not_wait_for_the_sources_limits() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (_source, destination) = begin_migration(&cluster).await;
        let limits = Limits { iops: Some(1), bytes_per_second: None, burst_seconds: 0 };
        execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
        let reads = futures::future::join_all((0..60).map(|_| read_number(&destination, 0)));
        let flush = async {
            cluster.sleep(secs(1)).await;
            cluster.rt().timeout(secs(1), destination.flush()).await
        };
        assert_eq!(futures::join!(reads, flush).1, Ok(Ok(())), "the flush waited for the limits");
    });
}

#[test]
fn a_stopping_destination_does_not_wait_for_the_sources_limited_writes() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (source, destination) = begin_migration(&cluster).await;
        let writes = futures::future::join_all((0..60).map(|_| source.write(0, block(1))));
        let read = async { assert_eq!(destination.read(0, BLOCK).await, Err(IoError::ShuttingDown)) };
        assert!(time_to_stop(&cluster, writes, read).await < secs(2), "the read waited for the limits");
    });
}

/// A VM at n0, and the connection of its migration's destination, n1, which has read through n0.
async fn begin_migration(cluster: &Cluster) -> (Guest, Guest) {
    let (_, source) = start_vm(cluster, OutagePolicy::Fail).await;
    let destination = cluster.server(1).open(&migrate_to(cluster, 1).await).await.unwrap();
    assert_eq!(read_number(&destination, 0).await, 1);
    (source, destination)
}

/// Sixteen writes that the disk's limit spreads over half a minute. Gives how many failed.
fn failures_among_limited_writes(at_destination: bool) -> usize {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (source, destination) = begin_migration(&cluster).await;
        let limits = Limits { bytes_per_second: Some(200 << 10), ..Limits::default() };
        execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
        let guest = if at_destination { destination } else { source };
        let writes = (0..16).map(|slot| guest.write(slot * SLOT, block(2).repeat(100)));
        futures::future::join_all(writes).await.iter().filter(|outcome| outcome.is_err()).count()
    })
}

#[test]
fn a_wait_for_the_limits_fails_no_write_at_a_migrations_destination() {
    assert_eq!(failures_among_limited_writes(true), 0, "writes failed for waiting their turn");
}

#[test]
fn a_wait_for_the_limits_fails_no_write_at_a_migrations_source() {
    assert_eq!(failures_among_limited_writes(false), 0);
}

/// Each waits at the source for longer than an outage may last, so no answer tells of the limits.
#[test]
fn a_wait_for_the_limits_fails_no_read_at_a_migrations_destination() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (_source, destination) = begin_migration(&cluster).await;
        let limits = Limits { bytes_per_second: Some(10 << 10), ..Limits::default() };
        execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
        let reads = futures::future::join_all((0..3).map(|_| destination.read(0, 400 << 10))).await;
        assert!(reads.iter().all(Result::is_ok), "reads failed for waiting their turn");
    });
}

#[test]
fn a_disk_with_limits_fails_requests_on_time_at_a_migrations_destination_in_an_outage() {
    for is_write in [false, true] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let (_source, destination) = begin_migration(&cluster).await;
            let limits = Limits { bytes_per_second: Some(200 << 10), ..Limits::default() };
            execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
            cluster.sleep(secs(5)).await;
            (2..5).for_each(|node| cluster.machine(node).kill());
            let began = cluster.rt().now();
            let error = match is_write {
                true => destination.write(0, block(2).repeat(25)).await.err(),
                false => destination.read(0, 100 << 10).await.err(),
            };
            let waited = cluster.rt().now() - began;
            assert!(
                error == Some(IoError::TimedOut) && (secs(24)..secs(30)).contains(&waited),
                "{error:?} after {waited:?}"
            );
        });
    }
}

#[test]
fn a_read_for_the_other_node_of_a_migration_does_not_count_as_a_client() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (source, destination) = begin_migration(&cluster).await;
        // The second of these reads waits at the source for much longer than a detach does.
        let limits = Limits { bytes_per_second: Some(100 << 10), ..Limits::default() };
        execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
        let reads = futures::future::join_all((0..2).map(|_| destination.read(0, 1 << 20)));
        let finish = async {
            cluster.sleep(secs(1)).await;
            drop(source);
            reserve(&cluster, "vm", ReservationCommand::Detach { node: "n0".into(), force: false }).await
        };
        let (reads, detached) = futures::join!(reads, finish);
        assert_eq!(detached.map(drop), Ok(()));
        assert!(reads.iter().all(|read| read.as_ref().is_ok_and(|bytes| bytes[..BLOCK] == block(1))));
    });
}

/// The source is cut off at each moment of the command in turn.
#[test]
fn a_migration_that_has_begun_owes_nothing_to_its_source() {
    let mut late_cuts = 0;
    // The last steps are longer, so as to pass the command's answer.
    for step in (0..40).chain([48, 64, 96, 128, 256, 512]) {
        late_cuts += Cluster::simulate(step, Layout::of(7), async |cluster| {
            let (_, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
            let server = cluster.server(1);
            let ticket = server.call(async |node| node.ticket("vm").await).await.unwrap().unwrap();
            guest.write(SLOT, block(1)).await.unwrap();
            guest.write(0, block(2)).await.unwrap();
            cluster.sleep(secs(1) / 100).await;
            // Then records that are appended together still leave one by one.
            cluster.machine(0).set_bandwidth(Some(200_000));
            let command = migrate(1);
            let migrate = async {
                let grant = server.call(async move |node| node.reserve("vm", command, ticket).await).await;
                (grant.unwrap().unwrap().unwrap().export, cluster.rt().now())
            };
            let cut = async {
                cluster.sleep(Duration::from_micros(500 * step)).await;
                cluster.machine(0).set_isolated(true);
                cluster.rt().now()
            };
            let ((export, answered_at), cut_at) = futures::join!(migrate, cut);
            let destination = server.open(&export).await.unwrap();
            assert_eq!(destination.flush().await, Ok(()), "needless error at step {step}");
            assert_eq!(read_number(&destination, 0).await, 2);
            u32::from(answered_at < cut_at)
        });
    }
    assert!((1..40).contains(&late_cuts), "the cuts were to fall on both sides of the command's answer");
}

#[test]
fn an_attach_that_was_held_up_does_nothing_once_its_repeat_was_refused_a_socket() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        serve_sockets(&cluster).await;
        for disk in ["one", "two"] {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
        }
        let (server, at_path) = (cluster.server(1), || attach(0, OutagePolicy::Fail, Some("/run/vm")));
        reserve(&cluster, "one", at_path()).await.unwrap();
        let held_up = server.call(async |node| node.ticket("two").await).await.unwrap().unwrap();
        let repeat = reserve(&cluster, "two", at_path()).await;
        assert!(matches!(repeat, Err(Error::Refused(Refusal::BadSocket { .. }))), "{repeat:?}");
        reserve(&cluster, "one", detach(0)).await.unwrap();

        let late = server.call(async move |node| node.reserve("two", at_path(), held_up).await).await;
        assert_eq!(late.unwrap().map(drop), Err(Refusal::Superseded.into()));
    });
}

#[test]
fn a_disk_that_was_reserved_just_before_its_node_died_is_at_stake() {
    for seed in 0..6 {
        Cluster::simulate(seed, Layout::of(3), async |cluster| {
            let disks = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
            for disk in disks {
                execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
                if disk == "l" {
                    reserve(&cluster, "a", detach(0)).await.unwrap();
                }
                reserve(&cluster, disk, attach(0, OutagePolicy::Fail, None)).await.unwrap();
            }
            cluster.machine(0).kill();
            cluster.sleep(secs(5)).await;

            let stakes = cluster.server(1).call(async |node| node.stakes(&["n0".into()]).await).await;
            let in_use = stakes.unwrap().unwrap().in_use;
            assert_eq!(
                in_use.iter().map(|disk| disk.name.as_deref().unwrap()).collect::<Vec<_>>(),
                disks[1..]
            );
        });
    }
}

#[test]
fn a_crash_is_only_a_pause_for_a_vm_that_has_flushed_or_been_idle() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (export, mut guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        for (number, flushes) in [(2, true), (3, false)] {
            write_slots(&guest, 4, number).await;
            if flushes {
                guest.flush().await.unwrap()
            } else {
                cluster.sleep(secs(2)).await
            }
            restart(&cluster, 0).await;
            guest = cluster.server(0).open(&export).await.unwrap();
            expect_slots(&guest, 4, number).await;
        }
    });
}

#[test]
fn a_crash_is_only_a_pause_for_a_vm_however_often_it_has_flushed() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        for number in 1..=40 {
            write_slots(&guest, 4, number).await;
            guest.flush().await.unwrap();
        }
        restart(&cluster, 0).await;
        let guest = cluster.server(0).open(&export).await.unwrap();
        assert_eq!(guest.flush().await, Ok(()), "a VM with nothing unflushed was told of a loss");
        expect_slots(&guest, 4, 40).await;
    });
}

/// The VM's node is cut off as soon as either of two flushes has succeeded, and then crashes.
#[test]
fn a_crash_is_only_a_pause_for_a_vm_that_flushed_on_two_queues_at_once() {
    for seed in 0..8 {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
            drop(guest);
            let (name, machine) = (export.clone(), cluster.machine(0));
            let rt = cluster.rt().clone();
            let work = async move |node: Rc<kelpie_node::Node>| {
                let disk = node.open(&name).await.unwrap();
                for number in 2..=4 {
                    disk.write(0, block(number).into()).await.unwrap();
                }
                rt.sleep(secs(1) / 10).await;
                let flushes = [disk.flush(), disk.flush(), disk.flush()].map(Box::pin);
                futures::future::select_all(flushes).await.0.unwrap();
                machine.set_isolated(true);
            };
            cluster.server(0).call(work).await.unwrap();
            restart(&cluster, 0).await;
            let guest = cluster.server(0).open(&export).await.unwrap();
            assert_eq!(guest.flush().await, Ok(()), "a VM with nothing unflushed was told of a loss");
            assert_eq!(read_number(&guest, 0).await, 4);
        });
    }
}

/// Several queues write, trim and flush without pause, and the VM's node is cut off at any moment. Then it crashes, or
/// another takes a snapshot. Either succeeds, and has every write that was answered.
#[test]
fn no_answered_write_is_missed_among_flushes_on_other_queues() {
    for seed in 0..56 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            let (export, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
            let (rt, answered) = (cluster.rt(), RefCell::new([0; 3]));
            let queue = async |queue: usize| {
                for number in 1.. {
                    let offset = (1 + queue as u64) * SLOT;
                    match rt.random() % 8 {
                        0 => guest.write(offset, block(number)).await.unwrap(),
                        _ => guest.write(offset, block(number)).await.unwrap(),
                    }
                    answered.borrow_mut()[queue] = number;
                    match rt.random() % 4 {
                        0 => guest.zero(offset + BLOCK as u64, BLOCK as u64).await.unwrap(),
                        1 => {}
                        _ => guest.flush().await.unwrap(),
                    }
                    cluster.sleep(Duration::from_micros(rt.random() % (100 << (seed % 7)))).await;
                }
            };
            let cut = async {
                cluster.sleep(Duration::from_micros(20_000 + rt.random() % 20_000)).await;
                cluster.machine(0).set_isolated(true);
                cluster.sleep(secs(1)).await;
            };
            let queues = futures::future::join_all([0, 1, 2].map(queue));
            futures::future::select(Box::pin(cut), queues).await;
            let reader = if seed % 2 == 0 {
                restart(&cluster, 0).await;
                cluster.server(0).open(&export).await.unwrap()
            } else {
                let command = DiskCommand::CreateSnapshot { snapshot: "s".into() };
                cluster.server(1).execute("vm", command).await.unwrap();
                cluster.server(1).open("vm@s").await.unwrap()
            };
            for (queue, number) in answered.take().into_iter().enumerate() {
                let found = read_number(&reader, (1 + queue as u64) * SLOT).await;
                assert!((number..=number + 1).contains(&found), "wrong answer: {found} for {number}");
            }
        });
    }
}

#[test]
fn a_reserved_export_opens_while_the_catalog_is_out_of_reach() {
    Cluster::simulate(1, Layout::of(24), async |cluster| {
        let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        drop(guest);
        cluster.sleep(secs(10)).await;
        let (keepers, holders) = locate(&cluster, "vm").await;
        let is_needed = |node: &usize| *node == 0 || keepers.contains(node) || holders.contains(node);
        cluster.nodes().filter(|node| !is_needed(node)).for_each(|node| cluster.machine(node).kill());
        cluster.sleep(secs(10)).await;

        assert_eq!(cluster.server(0).open("vm").await.err(), Some(Error::Unavailable));
        let guest = cluster.server(0).open(&export).await.unwrap();
        guest.write(0, block(2)).await.unwrap();
        assert_eq!(read_number(&guest, 0).await, 2);
    });
}

#[test]
fn a_salvaged_log_keeps_no_reservation() {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        let (export, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        cluster.sleep(QUIET).await;
        let (keepers, _) = locate(&cluster, "vm").await;
        let lost: Vec<_> = keepers.into_iter().filter(|&node| node != 0).take(3).collect();
        lost.iter().for_each(|&node| cluster.destroy(node));
        // The old VM's gateway has lost the log, as it would have to before anybody could salvage it.
        drop(guest);
        restart(&cluster, 0).await;
        cluster.sleep(secs(30)).await;
        let lost = lost.iter().map(|node| format!("n{node}")).collect();
        administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;

        assert_eq!(cluster.server(0).open(&export).await.err(), Some(ENDED));
        assert!(cluster.server(0).open("vm").await.is_ok());
    });
}

/// The export that is served at each path.
/// And the paths that have yet to be confirmed. Then whether any has been checked, and whether any has been closed.
/// Last come the paths whose files have been removed, and the export that a paused QEMU is connected to.
#[derive(Default)]
struct Paths(
    RefCell<BTreeMap<String, String>>,
    RefCell<Vec<GuestSocket>>,
    Cell<bool>,
    Cell<bool>,
    RefCell<Vec<String>>,
    RefCell<Option<String>>,
);

impl Listeners for Paths {
    fn check(&self, socket: &GuestSocket) -> Result<(), String> {
        self.2.set(true);
        if socket.path.starts_with("/run/") { Ok(()) } else { Err("not here".into()) }
    }

    fn open(&self, socket: &GuestSocket, _: &str, export: &str, _: OutagePolicy) -> Result<(), String> {
        let was_expected = self.1.borrow_mut().extract_if(.., |it| it.path == socket.path).count() > 0;
        assert_eq!(self.0.borrow_mut().insert(socket.path.clone(), export.into()).is_some(), was_expected);
        Ok(())
    }

    fn expect(
        &self,
        socket: &GuestSocket,
        disk: &str,
        export: &str,
        outage: OutagePolicy,
    ) -> Result<(), String> {
        self.open(socket, disk, export, outage).map(|()| self.1.borrow_mut().push(socket.clone()))
    }

    fn expected(&self) -> Vec<(GuestSocket, String)> {
        self.1.borrow().iter().map(|socket| (socket.clone(), self.0.borrow()[&socket.path].clone())).collect()
    }

    fn expected_at(&self, socket: &GuestSocket) -> Option<(GuestSocket, String)> {
        self.expected().into_iter().find(|(at, _)| at.path == socket.path)
    }

    /// `/run/link` leads to `/run`.
    fn is_same_path(&self, one: &GuestSocket, other: &GuestSocket) -> bool {
        one.path.replace("/link/", "/") == other.path.replace("/link/", "/")
    }

    fn renew(&self, socket: &GuestSocket) -> Result<(), String> {
        self.4.borrow_mut().retain(|path| *path != socket.path);
        Ok(())
    }

    fn has_qemu(&self, export: &str) -> bool {
        self.5.borrow().as_deref() == Some(export)
    }

    fn close(&self, socket: &GuestSocket, export: &str) {
        self.3.set(true);
        self.1.borrow_mut().retain(|it| it.path != socket.path);
        assert_eq!(self.0.borrow_mut().remove(&socket.path).expect("it was open"), export);
    }

    fn release(&self, _: &GuestSocket, _: &str) {}
}

async fn serve_sockets(cluster: &Cluster) -> Rc<Paths> {
    let paths = Rc::new(Paths::default());
    let listeners = paths.clone();
    cluster.server(0).call(async |node| node.serve_sockets(listeners).await).await.unwrap();
    paths
}

#[test]
fn a_node_serves_the_sockets_that_the_logs_name_whatever_became_of_it() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let paths = serve_sockets(&cluster).await;
        let at = |path| attach(0, OutagePolicy::Fail, Some(path));
        for disk in ["one", "two"] {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
        }
        let one = ("/run/one".to_owned(), reserve(&cluster, "one", at("/run/one")).await.unwrap());
        for path in ["/etc/two", "/run/one"] {
            let refusal = reserve(&cluster, "two", at(path)).await;
            assert!(matches!(refusal, Err(Error::Refused(Refusal::BadSocket { .. }))), "{refusal:?}");
        }
        let two = ("/run/two".to_owned(), reserve(&cluster, "two", at("/run/two")).await.unwrap());
        let both = BTreeMap::from([one.clone(), two]);
        assert_eq!(*paths.0.borrow(), both);

        // From its own notes, with nobody to ask.
        restart(&cluster, 0).await;
        cluster.machine(0).set_isolated(true);
        assert_eq!(*serve_sockets(&cluster).await.0.borrow(), both);

        cluster.machine(0).kill();
        reserve(&cluster, "two", detach(0)).await.unwrap();
        for is_emptied in [false, true] {
            if is_emptied {
                cluster.destroy(0);
            }
            restart(&cluster, 0).await;
            let paths = serve_sockets(&cluster).await;
            cluster.sleep(secs(10)).await;
            assert_eq!(*paths.0.borrow(), BTreeMap::from([one.clone()]));
            assert!(paths.1.borrow().is_empty(), "a socket is still unconfirmed");
            if is_emptied {
                reserve(&cluster, "one", detach(0)).await.unwrap();
                assert_eq!(*paths.0.borrow(), BTreeMap::new());
            }
        }
    });
}

const SHARED: &str = "/run/shared";
const LINKED: &str = "/run/link/shared";

async fn create_two(cluster: &Cluster) {
    for disk in ["one", "two"] {
        execute(cluster, disk, DiskCommand::Create { size: SIZE }).await;
    }
}

async fn attach_at(cluster: &Cluster, disk: &'static str, path: &str) -> Result<String, Error> {
    reserve(cluster, disk, attach(0, OutagePolicy::Fail, Some(path))).await
}

#[test]
fn a_repeated_attach_makes_a_removed_socket_again() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let paths = serve_sockets(&cluster).await;
        create_two(&cluster).await;
        let export = attach_at(&cluster, "one", SHARED).await.unwrap();
        paths.4.borrow_mut().push(SHARED.into());
        assert_eq!(attach_at(&cluster, "one", SHARED).await, Ok(export));
        assert!(paths.4.borrow().is_empty(), "it succeeded with nothing at the path");
    });
}

#[test]
fn a_paused_qemu_keeps_only_the_last_part_from_being_detached() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let paths = serve_sockets(&cluster).await;
        create_two(&cluster).await;
        let plain_detach = || ReservationCommand::Detach { node: "n0".into(), force: false };
        for disk in ["one", "two"] {
            paths.5.replace(attach_at(&cluster, disk, SHARED).await.ok());
            let refusal = reserve(&cluster, disk, plain_detach()).await.err();
            assert_eq!(refusal, Some(Refusal::InUse { node: "n0".into() }.into()));
            if disk == "one" {
                paths.5.take();
            } else {
                reserve(&cluster, disk, migrate(1)).await.unwrap();
            }
            reserve(&cluster, disk, plain_detach()).await.unwrap();
        }
    });
}

#[test]
fn of_two_attaches_that_race_for_a_path_one_reserves_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let paths = serve_sockets(&cluster).await;
        create_two(&cluster).await;
        let (one, two) =
            futures::join!(attach_at(&cluster, "one", SHARED), attach_at(&cluster, "two", SHARED));
        let (won, lost) = if one.is_ok() { (one, two) } else { (two, one) };
        assert_eq!(paths.0.borrow()[SHARED], won.unwrap());
        assert!(matches!(lost, Err(Error::Refused(Refusal::BadSocket { .. }))), "{lost:?}");
    });
}

#[test]
fn of_two_attaches_that_race_for_a_path_by_two_spellings_one_is_refused() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        serve_sockets(&cluster).await;
        create_two(&cluster).await;
        let (one, two) = futures::join!(
            attach_at(&cluster, "one", SHARED),
            attach_at(&cluster, "two", "/run/link/shared")
        );
        let lost = if one.is_ok() { two } else { one };
        assert!(matches!(lost, Err(Error::Refused(Refusal::BadSocket { .. }))), "{lost:?}");
    });
}

#[test]
fn an_attach_that_is_refused_leaves_its_path_free() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        serve_sockets(&cluster).await;
        create_two(&cluster).await;
        reserve(&cluster, "one", attach(1, OutagePolicy::Fail, None)).await.unwrap();
        attach_at(&cluster, "one", SHARED).await.unwrap_err();
        attach_at(&cluster, "two", SHARED).await.unwrap();
    });
}

/// Leaves both disks' logs naming one path, and gives the export that is served there. The loser's command is held
/// up between its check and its commit, and the node restarts meanwhile.
async fn share_a_path(
    cluster: &Cluster,
    winner: &'static str,
    loser: &'static str,
    spelling: &str,
) -> String {
    let paths = serve_sockets(cluster).await;
    create_two(cluster).await;
    let command = attach(0, OutagePolicy::Fail, Some(spelling));
    let server = cluster.server(1);
    let losing = server.call(async move |node| node.reserve(loser, command, node.ticket(loser).await?).await);
    let winning = async {
        while !paths.2.get() {
            cluster.sleep(Duration::from_micros(10)).await;
        }
        cluster.sleep(Duration::from_micros(10)).await;
        cluster.machine(1).process().unwrap().pause();
        cluster.sleep(secs(1)).await;
        cluster.machine(0).kill();
        restart(cluster, 0).await;
        serve_sockets(cluster).await;
        let (command, server) = (attach(0, OutagePolicy::Fail, Some(SHARED)), cluster.server(0));
        let won =
            server.call(async move |node| node.reserve(winner, command, node.ticket(winner).await?).await);
        let export = won.await.unwrap().unwrap().unwrap().export;
        cluster.machine(1).process().unwrap().resume();
        export
    };
    let (lost, export) = futures::join!(losing, winning);
    assert_eq!(lost.unwrap().err(), Some(Error::Unknown));
    export
}

/// The winner's log is the slower to answer, since the node that died was its writer and the loser's has a new one.
fn restart_with_a_shared_path(loses_folder: bool) {
    for (seed, winner, loser) in (1..4).flat_map(|seed| [(seed, "one", "two"), (seed, "two", "one")]) {
        Cluster::simulate(seed, Layout::of(5), async move |cluster| {
            let export = share_a_path(&cluster, winner, loser, SHARED).await;
            let guest = cluster.server(0).open(&export).await.unwrap();
            guest.write(0, block(1)).await.unwrap();
            cluster.until_healthy(RECOVERY).await;
            if loses_folder {
                cluster.destroy(0)
            } else {
                cluster.machine(0).kill()
            }
            execute(&cluster, loser, DiskCommand::SetLimits { limits: Limits::default() }).await;
            restart(&cluster, 0).await;
            let paths = serve_sockets(&cluster).await;
            cluster.sleep(secs(20)).await;
            if loses_folder {
                assert!(paths.0.borrow().is_empty(), "the node guessed whose path it is");
                let socket = Some(GuestSocket { protocol: Protocol::Nbd, path: "/run/other".into() });
                let command = ReservationCommand::Attach {
                    node: "n0".into(),
                    owner: None,
                    socket,
                    outage: None,
                    force: false,
                    machine: None,
                };
                reserve(&cluster, loser, command).await.unwrap_err();
                assert!(paths.0.borrow().is_empty(), "a refused command gave its disk the path");
                reserve(&cluster, loser, detach(0)).await.unwrap();
                cluster.sleep(secs(10)).await;
            }
            assert!(paths.0.borrow()[SHARED] == export, "the path serves another disk");
            assert!(paths.1.borrow().is_empty(), "the path is still unconfirmed");
        });
    }
}

#[test]
fn a_path_that_two_logs_name_stays_with_its_disk_after_a_crash() {
    restart_with_a_shared_path(false);
}

#[test]
fn a_node_that_has_forgotten_a_path_that_two_logs_name_serves_neither() {
    restart_with_a_shared_path(true);
}

#[test]
fn a_command_that_does_not_name_a_disputed_path_does_not_win_it() {
    let (node, owner, outage) = ("n0".to_owned(), Some("other".to_owned()), None);
    let socket = Some(GuestSocket { protocol: Protocol::Nbd, path: "/run/elsewhere".into() });
    let refused = ReservationCommand::Attach { node, owner, socket, outage, force: false, machine: None };
    let commands = [refused, attach(0, OutagePolicy::Fail, None), migrate(1)];
    for (command, spelling) in commands.iter().flat_map(|it| [(it.clone(), SHARED), (it.clone(), LINKED)]) {
        Cluster::simulate(1, Layout::of(5), async move |cluster| {
            let export = share_a_path(&cluster, "one", "two", spelling).await;
            cluster.until_healthy(RECOVERY).await;
            cluster.destroy(0);
            restart(&cluster, 0).await;
            let paths = serve_sockets(&cluster).await;
            cluster.sleep(secs(20)).await;
            let _ = reserve(&cluster, "two", command).await;
            cluster.sleep(secs(10)).await;
            assert!(paths.0.borrow().is_empty(), "the node guessed whose path it is");

            reserve(&cluster, "two", detach(0)).await.unwrap();
            cluster.sleep(secs(10)).await;
            assert_eq!(paths.0.borrow()[SHARED], export);
        });
    }
}

#[test]
fn a_node_that_has_yet_to_recall_a_path_gives_it_to_no_other_disk() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        serve_sockets(&cluster).await;
        create_two(&cluster).await;
        let export = attach_at(&cluster, "one", SHARED).await.unwrap();
        let guest = cluster.server(0).open(&export).await.unwrap();
        guest.write(0, block(1)).await.unwrap();
        cluster.destroy(0);
        restart(&cluster, 0).await;
        let paths = serve_sockets(&cluster).await;
        let _ = attach_at(&cluster, "two", SHARED).await;
        attach_at(&cluster, "two", "/run/link/shared").await.unwrap_err();
        attach_at(&cluster, "two", "/run/two").await.unwrap();
        cluster.sleep(secs(20)).await;
        assert!(paths.0.borrow()[SHARED] == export, "the path serves another disk");
    });
}

/// The catalog loses a VM's disk, or only its attach, and the disk's log loses nothing. Gives the disk and its export.
async fn lose_a_listing(cluster: &Cluster, loses_name: bool) -> (&'static str, String) {
    lose_a_listing_after(cluster, loses_name, async |_| {}).await
}

/// `meanwhile` is given the export, just before the loss is accepted.
async fn lose_a_listing_after(
    cluster: &Cluster,
    loses_name: bool,
    meanwhile: impl AsyncFnOnce(&str),
) -> (&'static str, String) {
    serve_sockets(cluster).await;
    let create = || DiskCommand::Create { size: SIZE };
    let mut names = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"].into_iter();
    let (disk, keepers) = loop {
        let disk = names.next().expect("some disk shares few keepers with its shard");
        execute(cluster, disk, create()).await;
        let disks = cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
        let id = disks.iter().find(|it| it.name == disk).unwrap().id;
        let keepers = keepers_of_shard(cluster, id % kelpie_catalog::SHARDS).await;
        let shared = locate(cluster, disk).await.0.iter().filter(|it| keepers.contains(it)).count();
        if shared <= 2 && !keepers.contains(&0) {
            break (disk, keepers);
        }
    };
    let (lost, spared) = keepers.split_at(if loses_name { 5 } else { 3 });
    cluster.halt_agreement(true);
    spared.iter().for_each(|&node| cluster.machine(node).kill());
    let export = attach_at(cluster, disk, SHARED).await.unwrap();
    cluster.sleep(secs(1)).await;
    lost.iter().for_each(|&node| cluster.machine(node).power_cut());
    cluster.halt_agreement(false);
    cluster.nodes().filter(|node| !lost.contains(node)).for_each(|node| cluster.start(node));
    cluster.sleep(secs(20)).await;
    meanwhile(&export).await;
    let lost = lost.iter().map(|node| format!("n{node}")).collect();
    administer(cluster, ClusterCommand::AcceptLoss { lost }).await;
    (disk, export)
}

async fn forget_sockets(cluster: &Cluster) -> Rc<Paths> {
    cluster.machine(0).kill();
    cluster.machine(0).drive().remove_file("sockets");
    restart(cluster, 0).await;
    serve_sockets(cluster).await
}

/// The node forgets twice: while the loss stands, and long after.
fn forget_a_path_after_a_loss(loses_name: bool) {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        let (_, export) = lose_a_listing(&cluster, loses_name).await;
        for other in ["other", "another"] {
            let paths = forget_sockets(&cluster).await;
            execute(&cluster, other, DiskCommand::Create { size: SIZE }).await;
            let _ = attach_at(&cluster, other, SHARED).await;
            cluster.sleep(RECOVERY).await;
            cluster.server(0).open(&export).await.expect("the reservation has ended");
            assert_eq!(paths.0.borrow().get(SHARED), Some(&export), "the path serves another disk");
        }
        attach_at(&cluster, "other", "/run/other").await.unwrap();
    });
}

#[test]
fn a_node_recalls_the_path_of_a_disk_whose_name_went_with_a_loss() {
    forget_a_path_after_a_loss(true);
}

#[test]
fn a_node_recalls_a_path_whose_listing_went_with_a_loss() {
    forget_a_path_after_a_loss(false);
}

/// The disk is stopped before the loss is accepted, so its log can't repeat the listing.
#[cfg(feature = "sabotage")]
async fn lose_a_stopped_disks_listing(cluster: &Cluster) -> &'static str {
    use kelpie_env::sabotage::{self, Rule};

    let stop = async |export: &str| {
        let guest = cluster.server(0).open(export).await.unwrap();
        sabotage::set(&[Rule::GarbleDiskRecords]);
        guest.write(0, block(1)).await.unwrap();
        sabotage::set(&[]);
        cluster.machine(0).kill();
        cluster.start(0);
        cluster.sleep(secs(20)).await;
    };
    let (disk, _) = lose_a_listing_after(cluster, false, stop).await;
    cluster.sleep(RECOVERY).await;
    disk
}

#[cfg(feature = "sabotage")]
#[test]
fn a_stopped_disk_whose_listing_may_be_lost_is_unconfirmed_and_needs_force() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        let disk = lose_a_stopped_disks_listing(&cluster).await;
        let disks = cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
        let listed = disks.iter().find(|it| it.name == disk).unwrap();
        assert!(listed.unconfirmed, "the list vouches for what it doesn't know");
        let delete = async move |node: std::rc::Rc<kelpie_node::Node>| {
            node.execute(disk, DiskCommand::Delete { with_snapshots: true }, node.ticket(disk).await?).await
        };
        let refusal = cluster.server(0).call(delete).await.unwrap();
        assert!(refusal.unwrap_err().to_string().contains("--force"));
        let later = cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
        assert!(later.iter().any(|it| it.name == disk && it.unconfirmed), "a refused delete took effect");
        assert!(
            disks.iter().all(|it| it.name == disk || !it.unconfirmed),
            "a log that answers confirms its entry"
        );
    });
}

#[cfg(feature = "sabotage")]
#[test]
fn a_stopped_disk_whose_listing_went_with_a_loss_keeps_its_path_until_it_is_deleted() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        let disk = lose_a_stopped_disks_listing(&cluster).await;
        execute(&cluster, "other", DiskCommand::Create { size: SIZE }).await;
        let paths = forget_sockets(&cluster).await;
        cluster.sleep(secs(30)).await;

        let refusal = attach_at(&cluster, "other", SHARED).await.unwrap_err().to_string();
        assert!(
            refusal.contains(&format!("disk {disk},"))
                && refusal.contains(&format!("kelpie disk delete {disk} ")),
            "{refusal}"
        );
        execute(&cluster, disk, DiskCommand::ForceDelete { with_snapshots: true }).await;
        let export = attach_at(&cluster, "other", SHARED).await.unwrap();
        assert_eq!(paths.0.borrow()[SHARED], export);
    });
}

/// A loss that is dismissed has no survey.
#[test]
fn a_reservation_whose_listing_went_with_a_loss_is_listed_again() {
    for is_dismissed in [false, true] {
        Cluster::simulate(1, Layout::of(12), async move |cluster| {
            let (disk, _) = lose_a_listing(&cluster, false).await;
            if is_dismissed {
                administer(&cluster, ClusterCommand::DismissLoss).await;
            }
            cluster.sleep(RECOVERY).await;
            let reserved_at = async || {
                let disks = cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
                disks.into_iter().find(|it| it.name == disk).unwrap().reserved_at
            };
            assert_eq!(reserved_at().await, ["n0"], "the list lacks a reservation");
            reserve(&cluster, disk, detach(0)).await.unwrap();
            assert!(reserved_at().await.is_empty(), "the repeat has outranked a later change");
        });
    }
}

#[test]
fn a_restored_node_does_not_give_a_path_back_to_the_disk_that_once_had_it() {
    for delay in [0, 500, 1000, 2000, 4000].map(Duration::from_millis) {
        Cluster::simulate(1, Layout::of(5), async move |cluster| {
            serve_sockets(&cluster).await;
            create_two(&cluster).await;
            attach_at(&cluster, "one", SHARED).await.unwrap();
            let backup = cluster.machine(0).drive().copy();
            reserve(&cluster, "one", detach(0)).await.unwrap();
            let export = attach_at(&cluster, "two", SHARED).await.unwrap();
            let guest = cluster.server(0).open(&export).await.unwrap();
            guest.write(0, block(1)).await.unwrap();

            cluster.machine(0).reboot();
            cluster.machine(0).drive().restore(&backup);
            restart(&cluster, 0).await;
            let paths = serve_sockets(&cluster).await;
            cluster.sleep(delay).await;
            let _ = attach_at(&cluster, "one", SHARED).await;
            cluster.sleep(secs(20)).await;
            assert!(paths.0.borrow()[SHARED] == export, "the path serves another disk");
        });
    }
}

#[cfg(feature = "sabotage")]
#[test]
fn a_stopped_disk_keeps_a_restarted_node_from_giving_out_paths_until_it_is_detached() {
    use kelpie_env::sabotage::{self, Rule};

    Cluster::simulate(1, Layout::of(5), async |cluster| {
        serve_sockets(&cluster).await;
        create_two(&cluster).await;
        let export = attach_at(&cluster, "one", SHARED).await.unwrap();
        let guest = cluster.server(0).open(&export).await.unwrap();
        sabotage::set(&[Rule::GarbleDiskRecords]);
        guest.write(0, block(1)).await.unwrap();
        sabotage::set(&[]);
        cluster.destroy(0);
        restart(&cluster, 0).await;
        let paths = serve_sockets(&cluster).await;
        cluster.sleep(secs(30)).await;

        let refusal = attach_at(&cluster, "two", SHARED).await;
        let advice = "`kelpie disk detach one --node n0 --force`";
        assert!(
            matches!(&refusal, Err(Error::Refused(Refusal::BadSocket { why })) if why.contains(advice)),
            "{refusal:?}"
        );
        reserve(&cluster, "one", detach(0)).await.unwrap();
        let export = attach_at(&cluster, "two", SHARED).await.unwrap();
        assert_eq!(paths.0.borrow()[SHARED], export);
    });
}

#[test]
fn a_restored_node_keeps_listening_at_a_path_that_has_passed_to_another_disk() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        serve_sockets(&cluster).await;
        create_two(&cluster).await;
        attach_at(&cluster, "one", SHARED).await.unwrap();
        let backup = cluster.machine(0).drive().copy();
        reserve(&cluster, "one", detach(0)).await.unwrap();
        let export = attach_at(&cluster, "two", SHARED).await.unwrap();
        let guest = cluster.server(0).open(&export).await.unwrap();
        guest.write(0, block(1)).await.unwrap();

        cluster.machine(0).reboot();
        cluster.machine(0).drive().restore(&backup);
        restart(&cluster, 0).await;
        let paths = serve_sockets(&cluster).await;
        cluster.sleep(secs(20)).await;
        assert_eq!(paths.0.borrow()[SHARED], export);
        assert!(!paths.3.get(), "a VM that was waiting there was hung up on");
    });
}

#[test]
fn a_socket_beyond_a_nodes_limit_is_refused_until_another_has_gone() {
    const SOCKETS_MAX: usize = 1024;
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let paths = serve_sockets(&cluster).await;
        let at = |disk| attach(0, OutagePolicy::Fail, Some(&format!("/run/{disk}")));
        let disks: Vec<&'static str> =
            (0..=SOCKETS_MAX).map(|number| &*format!("d{number}").leak()).collect();
        for &disk in &disks {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
        }
        for &disk in &disks[1..] {
            reserve(&cluster, disk, at(disk)).await.unwrap();
        }
        let refusal = reserve(&cluster, "d0", at("d0")).await;
        assert!(matches!(refusal, Err(Error::Refused(Refusal::BadSocket { .. }))), "{refusal:?}");
        reserve(&cluster, "d1", at("moved")).await.unwrap();
        reserve(&cluster, "d1", detach(0)).await.unwrap();
        reserve(&cluster, "d0", at("d0")).await.unwrap();
        assert_eq!(paths.0.borrow().len(), SOCKETS_MAX);
    });
}

/// The other two keepers have destroyed the log, which looks just as if they had lost it.
#[test]
fn a_rolled_back_keeper_does_not_bring_a_deleted_disks_export_back() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(3), async |cluster| {
            let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
            let backup = cluster.machine(0).drive().copy();
            drop(guest);
            reserve(&cluster, "vm", detach(0)).await.unwrap();
            execute(&cluster, "vm", DiskCommand::Delete { with_snapshots: false }).await;
            cluster.until_empty(RECOVERY).await;

            cluster.machine(0).reboot();
            cluster.machine(0).drive().restore(&backup);
            restart(&cluster, 0).await;
            assert!(cluster.server(0).open(&export).await.is_err(), "wrong answer");
            cluster.confirm_voters().await;
            assert_eq!(cluster.server(0).open(&export).await.err(), Some(ENDED), "wrong answer");
            cluster.until_empty(RECOVERY).await;
        });
    }
}

/// The same, but the two have since been reinstalled, one at a time, so that the old roster names neither.
#[test]
fn a_rolled_back_keeper_does_not_bring_a_deleted_disk_back_after_the_others_were_replaced() {
    for (seed, replaced) in (0..4).flat_map(|seed| [(seed, 1..2), (seed, 1..3)]) {
        Cluster::simulate(seed, Layout::of(3), async |cluster| {
            let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
            cluster.sleep(QUIET).await;
            let backup = cluster.machine(0).drive().copy();
            drop(guest);
            reserve(&cluster, "vm", detach(0)).await.unwrap();
            execute(&cluster, "vm", DiskCommand::Delete { with_snapshots: false }).await;
            cluster.until_empty(RECOVERY).await;
            for node in replaced {
                cluster.destroy(node);
                cluster.start(node);
                cluster.confirm_voters().await;
                cluster.sleep(secs(10)).await;
                cluster.until_healthy(RECOVERY).await;
            }

            cluster.machine(0).reboot();
            cluster.machine(0).drive().restore(&backup);
            restart(&cluster, 0).await;
            assert!(cluster.server(0).open(&export).await.is_err(), "wrong answer");
            cluster.confirm_voters().await;
            assert_eq!(cluster.server(0).open(&export).await.err(), Some(ENDED), "wrong answer");
            cluster.until_empty(RECOVERY).await;
        });
    }
}

/// The first passes the limits at once, and the others keep those at work for half a minute.
#[test]
fn a_forwarded_read_fails_on_time_in_an_outage_though_later_ones_wait_for_the_limits() {
    for at_destination in [false, true] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let (source, destination) = begin_migration(&cluster).await;
            let limits = Limits { bytes_per_second: Some(200 << 10), ..Limits::default() };
            execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
            cluster.sleep(secs(5)).await;
            (2..5).for_each(|node| cluster.machine(node).kill());
            let (guest, began) = (if at_destination { destination } else { source }, cluster.rt().now());
            let first = async { (guest.read(0, BLOCK).await.err(), cluster.rt().now() - began) };
            let others = async {
                cluster.sleep(Duration::from_millis(100)).await;
                futures::future::join_all((0..15).map(|_| guest.read(0, 400 << 10))).await;
            };
            let (error, waited) = futures::join!(first, others).0;
            assert!(
                error == Some(IoError::TimedOut) && (secs(24)..secs(30)).contains(&waited),
                "{error:?} after {waited:?}, at the destination: {at_destination}"
            );
        });
    }
}

#[test]
fn a_dead_clients_flush_does_not_wait_for_the_limits_and_its_successors_read_does() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "vm", DiskCommand::Create { size: SIZE }).await;
        let limits = Limits { iops: Some(1), bytes_per_second: None, burst_seconds: 0 };
        execute(&cluster, "vm", DiskCommand::SetLimits { limits }).await;
        let export = reserve(&cluster, "vm", attach(0, OutagePolicy::Wait, None)).await.unwrap();
        let (rt, name) = (cluster.rt(), export.clone());
        let die = async move |node: Rc<kelpie_node::Node>| {
            let handle = node.open(&name).await.unwrap();
            handle.write(0, block(2).into()).await.unwrap();
            let queue = (0..40).map(|_| handle.write(BLOCK as u64, block(3).into()));
            assert!(rt.timeout(secs(2), futures::future::join_all(queue)).await.is_err());
            rt.timeout(secs(1), handle.flush()).await.expect("it waits for the limits").unwrap();
        };
        cluster.server(0).call(die).await.unwrap();

        let (next, began) = (cluster.server(0).open(&export).await.unwrap(), cluster.rt().now());
        for earlier in 0..40 {
            assert_eq!(read_number(&next, 0).await, 2);
            assert!(cluster.rt().now() - began > secs(earlier), "dying has got a guest round its limits");
        }
    });
}
