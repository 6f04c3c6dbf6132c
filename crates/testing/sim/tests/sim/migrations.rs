//! Each part has a token of its own, and a migration goes one way. So no old QEMU gets back in, and none needs force.

use kelpie_node_api::{
    Arrival, ArrivingDisk, ClusterCommand, Control, DiskCommand, Error, GuestSocket, IoError, OutagePolicy,
    Protocol, Refusal, ReservationCommand,
};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::reservations::{ENDED, attach, detach, migrate, migrate_to, reserve, restart, start_vm};
use crate::rig::*;

async fn connect(cluster: &Cluster, node: usize, export: &str) -> Guest {
    cluster.server(node).open(export).await.unwrap()
}

/// Connects, and closes the connection.
async fn visit(cluster: &Cluster, node: usize, export: &str, writes: bool) {
    let visitor = connect(cluster, node, export).await;
    if writes {
        write_block(&visitor, 0, 2).await;
    }
}

async fn detach_gently(cluster: &Cluster, node: usize) {
    reserve(cluster, "vm", ReservationCommand::Detach { node: format!("n{node}"), force: false })
        .await
        .unwrap();
}

/// An old QEMU tries every node that is running, as it might if addresses had changed hands.
async fn assert_kept_out(cluster: &Cluster, export: &str) {
    for server in cluster.nodes().filter_map(|node| cluster.try_server(node)) {
        assert_eq!(
            server.open(export).await.err(),
            Some(ENDED),
            "a detached QEMU got in at n{}",
            server.index
        );
    }
}

/// Migrates to `node` with no force. The `old` export stays out, and the new one reads `number`.
async fn assert_migrates_past(cluster: &Cluster, node: usize, old: &str, number: u64) {
    let export = migrate_to(cluster, node).await;
    assert_kept_out(cluster, old).await;
    assert_eq!(read_number(&connect(cluster, node, &export).await, 0).await, number);
}

async fn assert_fenced(guest: &Guest) {
    let (read, write) = futures::join!(guest.read(0, BLOCK), guest.write(0, block(9)));
    let others = [guest.zero(0, SLOT).await, guest.extents(0, SLOT).await.map(drop), guest.flush().await];
    assert_eq!(([read.map(drop), write], others), ([Err(IoError::Fenced); 2], [Err(IoError::Fenced); 3]));
}

/// Restarts the node at an address that it hasn't had, which may be on any host.
async fn move_node(cluster: &Cluster, node: usize) {
    cluster.machine(node).kill();
    cluster.machine(node).set_address("elsewhere:1");
    restart(cluster, node).await;
    cluster.sleep(secs(10)).await;
}

async fn create_vm(cluster: &Cluster) -> String {
    execute(cluster, "vm", DiskCommand::Create { size: SIZE }).await;
    reserve(cluster, "vm", attach(0, OutagePolicy::Wait, None)).await.unwrap()
}

/// Bug 2544.
#[test]
fn a_destination_reads_for_itself_once_a_source_that_loses_large_messages_is_down() {
    for seed in 0..3 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            execute(&cluster, "vm", DiskCommand::Create { size: SIZE }).await;
            let export = reserve(&cluster, "vm", attach(0, OutagePolicy::Fail, None)).await.unwrap();
            let source = connect(&cluster, 0, &export).await;
            write_block(&source, 0, 7).await;
            let destination = connect(&cluster, 1, &migrate_to(&cluster, 1).await).await;
            assert_eq!(read_number(&destination, 0).await, 7);
            (1..5).for_each(|node| {
                cluster.world.cut_large_messages(&cluster.machine(0), &cluster.machine(node))
            });
            assert_eq!(read_number(&destination, 0).await, 7);
        });
    }
}

/// Bug 2547.
#[test]
fn a_silent_host_is_taken_for_an_arrivals_source_only_if_the_disks_own_node_has_not_denied_it() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        create_vm(&cluster).await;
        let refusal = async |run: Option<&str>| {
            let socket = GuestSocket { protocol: Protocol::Nbd, path: "/vm.kelpie".into() };
            let disks = vec![ArrivingDisk { place: "vda".into(), name: "vm".into(), socket }];
            let arrival = Arrival { domain: "1".into(), run: run.map(Into::into), disks };
            cluster.server(1).call(async |node| node.receive(arrival, None).await).await.unwrap().unwrap_err()
        };
        cluster.machine(4).kill();
        cluster.sleep(secs(30)).await;
        assert!(
            matches!(refusal(None).await, Error::Refused(Refusal::Unsafe { .. })),
            "a bystander is suspected"
        );

        // It may have a VM that was replaced meanwhile, so maintenance acquits nobody.
        cluster.machine(0).kill();
        let command = ClusterCommand::Maintenance { node: "n0".into(), on: true };
        cluster.sleep(secs(30)).await;
        cluster.server(1).call(async |node| node.administer(command, u64::MAX).await).await.unwrap().unwrap();
        cluster.sleep(secs(5)).await;
        for run in [None, Some("2")] {
            assert_eq!(refusal(run).await, Refusal::NodeSilent { node: "n0".into() }.into());
        }
    });
}

fn attach_at(node: usize, owner: Option<&str>, force: bool) -> ReservationCommand {
    let (node, owner) = (format!("n{node}"), owner.map(Into::into));
    ReservationCommand::Attach { node, owner, socket: None, outage: None, force, machine: None }
}

#[test]
fn each_export_works_only_at_its_own_node_and_a_repeat_gives_it_again() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let exports = [create_vm(&cluster).await, migrate_to(&cluster, 1).await];
        assert_eq!(migrate_to(&cluster, 1).await, exports[1]);
        for (node, export) in exports.iter().enumerate() {
            assert_eq!(
                reserve(&cluster, "vm", attach_at(node, Some("uuid"), false)).await.as_ref(),
                Ok(export)
            );
            for other in cluster.nodes() {
                assert_eq!(cluster.server(other).open(export).await.err(), (other != node).then_some(ENDED));
            }
        }
    });
}

#[test]
fn a_destinations_first_write_or_trim_ends_its_source_for_ever() {
    for (is_trim, is_source_cut_off) in [(false, false), (true, false), (false, true)] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let (old, source) = start_vm(&cluster, OutagePolicy::Wait).await;
            let new = migrate_to(&cluster, 1).await;
            let destination = connect(&cluster, 1, &new).await;
            for number in [2, 3] {
                write_block(&source, 0, number).await;
                assert_eq!(read_number(&destination, 0).await, number);
                destination.flush().await.unwrap();
                destination.write(0, Vec::new()).await.unwrap();
            }
            cluster.machine(0).set_isolated(is_source_cut_off);
            if is_trim {
                destination.zero(SLOT, SLOT).await
            } else {
                destination.write(SLOT, block(4)).await
            }
            .unwrap();
            cluster.machine(0).set_isolated(false);
            assert_fenced(&source).await;
            assert_eq!(read_number(&destination, 0).await, 3);

            let migrating = Refusal::Migrating { from: "n0".into(), to: "n1".into() };
            assert_eq!(reserve(&cluster, "vm", migrate(0)).await, Err(migrating.into()));
            let repeat = reserve(&cluster, "vm", attach_at(0, Some("uuid"), false)).await;
            assert_eq!(repeat, Err(Refusal::Reserved { node: "n1".into() }.into()));
            assert_eq!(migrate_to(&cluster, 1).await, new);
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.until_healthy(RECOVERY).await;
            assert_kept_out(&cluster, &old).await;
        });
    }
}

/// Bug 1140.
#[test]
fn a_guest_that_arrived_without_writing_goes_back_one_way_too() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (first_export, first) = start_vm(&cluster, OutagePolicy::Wait).await;
        let second = connect(&cluster, 1, &migrate_to(&cluster, 1).await).await;
        assert_eq!(read_number(&second, 0).await, 1);
        drop(first);
        let migrating = Refusal::Migrating { from: "n0".into(), to: "n1".into() };
        assert_eq!(reserve(&cluster, "vm", migrate(0)).await, Err(migrating.into()));

        detach_gently(&cluster, 0).await;
        let third = connect(&cluster, 0, &migrate_to(&cluster, 0).await).await;
        write_block(&second, 0, 2).await;
        write_block(&third, 0, 3).await;
        assert_fenced(&second).await;
        assert_eq!(read_number(&third, 0).await, 3);
        assert_kept_out(&cluster, &first_export).await;
    });
}

#[test]
fn a_migration_can_be_called_off_until_its_destination_writes() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (_, source) = start_vm(&cluster, OutagePolicy::Wait).await;
        let export = migrate_to(&cluster, 1).await;
        let destination = connect(&cluster, 1, &export).await;
        assert_eq!(read_number(&destination, 0).await, 1);
        reserve(&cluster, "vm", detach(1)).await.unwrap();
        assert_fenced(&destination).await;
        write_block(&source, 0, 3).await;
        assert_migrates_past(&cluster, 1, &export, 3).await;
    });
}

// Known issue: bug 4336.
#[test]
#[should_panic(expected = "doesn't know that it has been outgrown")]
fn an_idle_source_learns_of_growth_after_a_migration_that_took_its_log_was_called_off() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (_, source) = start_vm(&cluster, OutagePolicy::Wait).await;
        let destination = connect(&cluster, 1, &migrate_to(&cluster, 1).await).await;
        let paused = cluster.server(0).process;
        paused.pause();
        assert_eq!(read_number(&destination, 0).await, 1);
        paused.resume();
        drop(destination);
        cluster.until_healthy(RECOVERY).await;
        detach_gently(&cluster, 1).await;
        cluster.sleep(secs(5)).await;
        cluster.server(1).execute("vm", DiskCommand::Resize { size: 2 * SIZE }).await.unwrap();
        let size = source.request(async |connection| kelpie_node_api::Volume::info(&*connection).size).await;
        assert_eq!(size, 2 * SIZE, "the connection doesn't know that it has been outgrown");
    });
}

#[test]
fn a_source_stays_ended_when_its_destination_is_detached_and_attach_gives_it_a_new_export() {
    for owner in [Some("uuid"), None] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let (old, source) = start_vm(&cluster, OutagePolicy::Wait).await;
            visit(&cluster, 1, &migrate_to(&cluster, 1).await, true).await;
            detach_gently(&cluster, 1).await;
            assert_fenced(&source).await;
            assert_eq!(reserve(&cluster, "vm", migrate(2)).await, Err(ENDED));
            let stranger = reserve(&cluster, "vm", attach_at(0, Some("another"), false)).await;
            assert_eq!(stranger, Err(Refusal::Reserved { node: "n0".into() }.into()));

            let new = reserve(&cluster, "vm", attach_at(0, owner, false)).await.unwrap();
            assert_eq!(read_number(&connect(&cluster, 0, &new).await, 0).await, 2);
            assert_fenced(&source).await;
            assert_kept_out(&cluster, &old).await;
            assert_eq!(reserve(&cluster, "vm", attach_at(0, Some("uuid"), false)).await, Ok(new));
        });
    }
}

/// The source asks while only the destination has the write, which then dies with it.
#[test]
fn a_first_write_that_is_lost_does_not_end_the_source() {
    let mut losses = 0;
    for seed in 0..8 {
        losses += Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let (export, source) = start_vm(&cluster, OutagePolicy::Wait).await;
            let destination = connect(&cluster, 1, &migrate_to(&cluster, 1).await).await;
            destination.write(0, Vec::new()).await.unwrap();
            cluster.machine(1).set_filter(Some(kelpie_sim_env::Filter::OutgoingLarge));
            let death = async {
                let _ = cluster.rt().timeout(secs(3), destination.write(0, block(2))).await;
                cluster.destroy(1);
            };
            let read = async {
                cluster.sleep(secs(1) / 10).await;
                source.read(0, BLOCK).await
            };
            let read = futures::join!(death, read).1;
            let opened = cluster.server(0).open(&export).await.err();
            assert_eq!(read.is_err(), opened == Some(ENDED), "the source was ended by a write that was lost");
            u32::from(read == Ok(block(1)))
        });
    }
    assert!(losses > 0, "the write was to be lost");
}

/// Two writes to one block reach the keepers, whose answers don't reach the source. The destination takes the log.
pub fn write_lands_unanswered_under_a_later_one() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (_, source) = start_vm(&cluster, OutagePolicy::Wait).await;
        let destination = connect(&cluster, 1, &migrate_to(&cluster, 1).await).await;
        (1..cluster.size())
            .for_each(|node| cluster.world.cut_one_way(&cluster.machine(node), &cluster.machine(0)));
        let later = async {
            cluster.sleep(secs(1) / 1000).await;
            // Its client stops waiting, so only the earlier one could be made again.
            let _ = cluster.rt().timeout(secs(4), source.write(0, block(3))).await;
        };
        let meanwhile = async {
            cluster.sleep(secs(5)).await;
            assert_eq!(read_number(&destination, 0).await, 3, "the writes were to land");
            cluster.world.heal();
        };
        assert_eq!(futures::join!(source.write(0, block(2)), later, meanwhile).0, Ok(()));
        assert_eq!(read_number(&source, 0).await, 3, "wrong answer: a write landed twice");
    });
}

#[test]
fn a_write_that_was_in_doubt_when_the_destination_took_the_log_to_read_lands_only_once() {
    write_lands_unanswered_under_a_later_one();
}

#[test]
fn a_disk_keeps_its_outage_setting_until_another_is_given() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        create_vm(&cluster).await;
        let outage_after = async |command| {
            reserve(&cluster, "vm", command).await.unwrap();
            let disk = cluster.server(0).call(async |node| node.disk("vm").await).await.unwrap().unwrap();
            disk.reservation.map(|held| held.outage)
        };
        assert_eq!(outage_after(attach_at(1, None, true)).await, Some(OutagePolicy::Wait));
        assert_eq!(outage_after(detach(1)).await, None);
        cluster.sleep(4 * QUIET).await;
        assert_eq!(outage_after(attach_at(2, Some("uuid"), false)).await, Some(OutagePolicy::Wait));
        assert_eq!(outage_after(attach(2, OutagePolicy::Fail, None)).await, Some(OutagePolicy::Fail));
        assert_eq!(outage_after(attach_at(1, None, true)).await, Some(OutagePolicy::Fail));
    });
}

#[test]
fn a_qemu_that_was_between_two_tries_for_a_detach_is_not_let_in_by_a_later_migration() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (old, _source) = start_vm(&cluster, OutagePolicy::Wait).await;
        let export = migrate_to(&cluster, 1).await;
        cluster.machine(0).kill();
        let new = connect(&cluster, 1, &export).await;
        write_block(&new, 0, 3).await;
        restart(&cluster, 0).await;
        cluster.sleep(secs(10)).await;
        detach_gently(&cluster, 0).await;
        assert_migrates_past(&cluster, 0, &old, 3).await;
    });
}

#[test]
fn a_migration_needs_no_force_however_that_nodes_last_client_left() {
    use Event::*;
    enum Event {
        Visit,
        NodeRestarts,
    }
    let cases: [&[Event]; 5] =
        [&[], &[Visit], &[Visit, NodeRestarts, Visit], &[Visit, Visit], &[Visit, NodeRestarts]];
    for events in cases {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let _source = start_vm(&cluster, OutagePolicy::Wait).await;
            let old = migrate_to(&cluster, 1).await;
            for event in events {
                match event {
                    Visit => visit(&cluster, 1, &old, false).await,
                    NodeRestarts => restart(&cluster, 1).await,
                }
                cluster.sleep(secs(10)).await;
            }
            detach_gently(&cluster, 1).await;
            assert_migrates_past(&cluster, 1, &old, 1).await;
        });
    }
}

#[test]
fn a_client_that_hung_up_is_kept_out_whether_or_not_it_had_written() {
    let cases: [(usize, &[bool]); 4] = [(0, &[false]), (1, &[false]), (1, &[true]), (1, &[true, false])];
    for (node, visits) in cases {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let exports = [create_vm(&cluster).await, migrate_to(&cluster, 1).await];
            for &writes in visits {
                visit(&cluster, node, &exports[node], writes).await;
            }
            detach_gently(&cluster, node).await;
            if visits[0] {
                reserve(&cluster, "vm", attach_at(0, Some("uuid"), false)).await.unwrap();
            }
            assert_migrates_past(&cluster, node, &exports[node], if visits[0] { 2 } else { 0 }).await;
        });
    }
}

#[test]
fn a_vm_migrates_back_to_a_node_whose_nbd_qemu_was_killed() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (old, new) = (create_vm(&cluster).await, migrate_to(&cluster, 1).await);
        visit(&cluster, 0, &old, true).await;
        let destination = connect(&cluster, 1, &new).await;
        write_block(&destination, 0, 3).await;
        detach_gently(&cluster, 0).await;
        assert_migrates_past(&cluster, 0, &old, 3).await;
    });
}

/// A VM is cut off at n0. Another client comes and goes, and the disk migrates away and back.
#[test]
fn no_visitor_vouches_for_a_qemu_that_was_cut_off() {
    for (visitor_writes, node_restarts) in [(true, false), (false, false), (false, true)] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let old = create_vm(&cluster).await;
            visit(&cluster, 0, &old, true).await;
            if node_restarts {
                restart(&cluster, 0).await;
            }
            visit(&cluster, 0, &old, visitor_writes).await;
            migrate_to(&cluster, 1).await;
            detach_gently(&cluster, 0).await;
            assert_migrates_past(&cluster, 0, &old, 2).await;
        });
    }
}

#[test]
fn a_destination_that_hung_up_before_its_first_write_is_not_let_in_by_a_later_migration() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (_, source) = start_vm(&cluster, OutagePolicy::Wait).await;
        let old = migrate_to(&cluster, 1).await;
        visit(&cluster, 1, &old, false).await;
        detach_gently(&cluster, 1).await;
        write_block(&source, 0, 3).await;
        assert_migrates_past(&cluster, 1, &old, 3).await;
    });
}

#[test]
fn a_node_that_has_moved_lets_in_only_its_own_parts_client() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (old, source) = start_vm(&cluster, OutagePolicy::Wait).await;
        drop(source);
        let current = migrate_to(&cluster, 1).await;
        reserve(&cluster, "vm", detach(0)).await.unwrap();
        let next = migrate_to(&cluster, 2).await;
        let guest = connect(&cluster, 1, &current).await;
        write_block(&guest, 0, 3).await;
        move_node(&cluster, 2).await;
        assert_kept_out(&cluster, &old).await;
        assert_eq!(read_number(&connect(&cluster, 2, &next).await, 0).await, 3);
    });
}

#[test]
fn a_qemu_that_was_away_for_a_detach_is_kept_out() {
    for restarts in [false, true] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let (old, source) = start_vm(&cluster, OutagePolicy::Wait).await;
            drop(source);
            let guest = connect(&cluster, 1, &migrate_to(&cluster, 1).await).await;
            write_block(&guest, 0, 3).await;
            if restarts {
                restart(&cluster, 0).await;
                cluster.sleep(secs(10)).await;
            }
            detach_gently(&cluster, 0).await;
            assert_migrates_past(&cluster, 0, &old, 3).await;
        });
    }
}

#[test]
fn a_node_that_may_have_the_host_of_a_source_whose_qemu_is_away_gets_its_part_and_keeps_that_qemu_out() {
    for (has_part, is_source_back) in [(false, false), (false, true), (true, false)] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let (old, _source) = start_vm(&cluster, OutagePolicy::Wait).await;
            if has_part {
                migrate_to(&cluster, 2).await;
            }
            cluster.machine(0).kill();
            move_node(&cluster, 2).await;
            if is_source_back {
                restart(&cluster, 0).await;
                cluster.sleep(secs(10)).await;
            }
            migrate_to(&cluster, 2).await;
            assert_eq!(cluster.server(2).open(&old).await.err(), Some(ENDED));
            reserve(&cluster, "vm", detach(0)).await.unwrap();
            assert_migrates_past(&cluster, 2, &old, 1).await;
        });
    }
}

#[test]
fn a_connected_vm_migrates_to_a_newer_node_and_outlasts_its_sources_forced_detach() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let _source = start_vm(&cluster, OutagePolicy::Wait).await;
        move_node(&cluster, 2).await;
        let export = migrate_to(&cluster, 2).await;
        reserve(&cluster, "vm", detach(0)).await.unwrap();
        assert_eq!(read_number(&connect(&cluster, 2, &export).await, 0).await, 1);
    });
}

/// All that n2 sees of a floating IP address that has come from n0 is a client with an export's name.
#[test]
fn a_node_that_a_forced_out_hosts_address_floats_to_does_not_let_its_qemu_in() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (old, _source) = start_vm(&cluster, OutagePolicy::Wait).await;
        let export = migrate_to(&cluster, 1).await;
        reserve(&cluster, "vm", detach(0)).await.unwrap();
        let guest = connect(&cluster, 1, &export).await;
        write_block(&guest, 0, 3).await;
        assert_migrates_past(&cluster, 2, &old, 3).await;
    });
}

/// Once the source's QEMU was connected there, no later detach of its own node would cut it off.
#[test]
fn a_node_that_moves_during_a_migration_serves_its_own_client_at_once_and_never_the_sources() {
    for is_source_dead in [false, true] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let (old, _source) = start_vm(&cluster, OutagePolicy::Wait).await;
            let own = migrate_to(&cluster, 2).await;
            if is_source_dead {
                cluster.machine(0).kill();
            }
            move_node(&cluster, 2).await;
            assert_eq!(cluster.server(2).open(&old).await.err(), Some(ENDED));
            let guest = connect(&cluster, 2, &own).await;
            reserve(&cluster, "vm", detach(0)).await.unwrap();
            write_block(&guest, 0, 3).await;
            assert_migrates_past(&cluster, 1, &old, 3).await;
        });
    }
}
