//! A gateway that has a client, and others who would take its disk from under that.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use kelpie_node::Node;
use kelpie_node_api::{
    ClusterCommand, Control, DiskCommand, Error, NodeState, Refusal, ReservationCommand, Ticket,
};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::resting::REST;
use crate::rig::*;

const GATEWAY: usize = 6;
const RIVAL: usize = 1;

fn in_use() -> Error {
    Refusal::InUse { node: format!("n{GATEWAY}") }.into()
}

/// It has written a 1, and its gateway has had nothing to say to the keepers since.
async fn idle_guest(cluster: &Cluster) -> Guest {
    let guest = create(cluster, "disk", GATEWAY).await;
    write_slots(&guest, 1, 1).await;
    cluster.sleep(REST).await;
    guest
}

async fn expect_unharmed(guest: &Guest) {
    expect_slots(guest, 1, 1).await;
    write_slots(guest, 1, 2).await;
}

#[test]
fn a_gateway_whose_answers_are_late_keeps_its_disk() {
    for (seed, milliseconds) in (0..).zip([120, 160, 250]) {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let guest = idle_guest(&cluster).await;
            cluster.machine(GATEWAY).set_extra_latency(Duration::from_millis(milliseconds));
            for _ in 0..5 {
                let opened = cluster.server(RIVAL).open("disk").await;
                assert_eq!(opened.err(), Some(in_use()), "{milliseconds} ms each way");
            }
            expect_unharmed(&guest).await;
        });
    }
}

/// A node that is marked down gets only a moment to answer.
#[test]
fn a_gateway_that_is_down_for_its_drive_keeps_its_disk_from_a_rival_whose_calls_are_slow() {
    for (seed, milliseconds) in (0..).zip([160, 250, 400]) {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let guest = idle_guest(&cluster).await;
            cluster.machine(GATEWAY).drive().freeze();
            while cluster.server(RIVAL).status().await.unwrap().nodes[GATEWAY].state == NodeState::Up {
                cluster.sleep(secs(1)).await;
            }
            cluster.machine(RIVAL).set_extra_latency(Duration::from_millis(milliseconds));
            for _ in 0..5 {
                let opened = cluster.server(RIVAL).open("disk").await;
                assert!(opened.is_err(), "{milliseconds} ms each way: the disk was taken");
            }
            cluster.machine(RIVAL).set_extra_latency(Duration::ZERO);
            expect_unharmed(&guest).await;
        });
    }
}

/// The gateway is paused while the rival asks for the disk. Gives how long that took, if the rival got it.
/// At `swap`, the gateway is resumed and the rival is paused for a second.
fn time_to_take_disk(seed: u64, swap: Option<Duration>) -> Option<Duration> {
    Cluster::simulate(seed, Layout::of(7), async |cluster| {
        let _guest = idle_guest(&cluster).await;
        // It is further away than the keepers are.
        cluster.machine(GATEWAY).set_extra_latency(Duration::from_millis(20));
        let (gateway, rival, began) = (cluster.server(GATEWAY), cluster.server(RIVAL), cluster.rt().now());
        gateway.process.pause();
        let swapping = async {
            let Some(swap) = swap else { return };
            cluster.sleep(swap).await;
            rival.process.pause();
            gateway.process.resume();
            cluster.sleep(secs(1)).await;
            rival.process.resume();
        };
        let (opened, ()) = join(rival.open("disk"), swapping).await;
        opened.ok().map(|_| cluster.rt().now() - began)
    })
}

/// The rival wakes to find both that its time is up, and that the gateway answered long ago.
#[test]
fn a_gateway_that_answers_in_time_keeps_its_disk_from_a_rival_that_stands_still() {
    for seed in 0..6 {
        let took = time_to_take_disk(seed, None).expect("a paused gateway loses its disk");
        for early in (8..20).step_by(3).map(Duration::from_millis) {
            assert_eq!(time_to_take_disk(seed, Some(took - early)), None, "seed {seed}, {early:?} early");
        }
    }
}

async fn ticket(cluster: &Cluster) -> Ticket {
    cluster.server(RIVAL).call(async |node| node.ticket("disk").await).await.unwrap().unwrap()
}

async fn execute_under(cluster: &Cluster, ticket: Ticket, command: DiskCommand) -> Result<(), Error> {
    let execute = async move |node: Rc<Node>| node.execute("disk", command, ticket).await;
    cluster.server(RIVAL).call(execute).await.unwrap()
}

/// The gateway is well, but doesn't know that it has lost the log. The rollback finds no snapshot at first.
#[test]
fn a_rollback_that_another_command_has_just_made_possible_is_refused_under_a_client() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let guest = idle_guest(&cluster).await;
            // Taking a ticket would tell the gateway.
            let tickets = [ticket(&cluster).await, ticket(&cluster).await, ticket(&cluster).await];
            let take = |name: &str| DiskCommand::CreateSnapshot { snapshot: name.into() };
            cluster.machine(GATEWAY).set_isolated(true);
            execute_under(&cluster, tickets[0], take("earlier")).await.unwrap();
            cluster.world.heal();

            let roll_back = async {
                cluster.sleep(Duration::from_micros(100 * seed)).await;
                execute_under(&cluster, tickets[2], DiskCommand::Rollback { snapshot: "s".into() }).await
            };
            let (taken, rolled_back) = join(execute_under(&cluster, tickets[1], take("s")), roll_back).await;
            let refusals = [Err(in_use()), Err(Refusal::NoSuchSnapshot.into())];
            assert!(
                taken.is_ok() && refusals.contains(&rolled_back),
                "seed {seed}: {taken:?}, {rolled_back:?}"
            );
            expect_unharmed(&guest).await;
        });
    }
}

fn is_refused_under_a_client(command: DiskCommand, is_reserved: bool) {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let guest = match is_reserved {
            true => create_reserved(&cluster, "disk", GATEWAY).await,
            false => create(&cluster, "disk", GATEWAY).await,
        };
        snapshot(&cluster, "disk", "empty").await;
        write_slots(&guest, 1, 1).await;
        let gateway = cluster.server(GATEWAY).process;
        gateway.pause();
        let outcome = cluster.server(RIVAL).execute("disk", command).await;
        gateway.resume();
        assert!(outcome.is_err(), "it went ahead under a paused gateway's client");
        expect_unharmed(&guest).await;
    });
}

#[test]
fn a_reserved_disk_is_neither_deleted_nor_rolled_back_while_its_gateway_is_paused() {
    is_refused_under_a_client(DiskCommand::Delete { with_snapshots: true }, true);
    is_refused_under_a_client(DiskCommand::Rollback { snapshot: "empty".into() }, true);
}

#[test]
fn a_delete_is_refused_under_a_bare_names_client_whose_gateway_is_paused() {
    is_refused_under_a_client(DiskCommand::Delete { with_snapshots: true }, false);
}

#[test]
fn a_rollback_is_refused_under_a_bare_names_client_whose_gateway_is_paused() {
    is_refused_under_a_client(DiskCommand::Rollback { snapshot: "empty".into() }, false);
}

#[test]
fn a_dead_gateways_disk_is_rolled_back_or_deleted_once_the_refusals_advice_is_followed() {
    let rollback = DiskCommand::Rollback { snapshot: "first".into() };
    for command in [rollback.clone(), DiskCommand::Delete { with_snapshots: true }] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let guest = idle_guest(&cluster).await;
            snapshot(&cluster, "disk", "first").await;
            write_slots(&guest, 1, 2).await;
            cluster.machine(GATEWAY).kill();
            let (server, node) = (cluster.server(RIVAL), format!("n{RIVAL}"));
            let refusal = Refusal::MayBeInUse { node: format!("n{GATEWAY}") };
            assert_eq!(server.execute("disk", command.clone()).await, Err(refusal.into()));

            let (owner, socket, outage) = (None, None, None);
            let attach = ReservationCommand::Attach {
                node: node.clone(),
                owner,
                socket,
                outage,
                force: true,
                machine: None,
            };
            for step in [attach, ReservationCommand::Detach { node, force: false }] {
                let change =
                    async |node: Rc<Node>| node.reserve("disk", step, node.ticket("disk").await?).await;
                server.call(change).await.unwrap().unwrap();
            }
            assert_eq!(server.execute("disk", command.clone()).await, Ok(()));
            match server.open("disk").await {
                Ok(guest) if command == rollback => expect_slots(&guest, 1, 1).await,
                outcome => assert_eq!(outcome.err(), Some(Refusal::NoSuchDisk.into())),
            }
        });
    }
}

/// The gateway's host hangs, and its address is given to a new one.
#[test]
fn a_rollback_is_refused_under_a_client_whose_paused_gateway_has_lost_its_address() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let guest = idle_guest(&cluster).await;
        snapshot(&cluster, "disk", "first").await;
        write_slots(&guest, 1, 2).await;
        let (gateway, spare) = (cluster.machine(GATEWAY), cluster.add(cluster.size()));
        let (process, address) = (cluster.server(GATEWAY).process, gateway.address());
        process.pause();
        gateway.set_address("nowhere");
        cluster.machine(spare).set_address(address.clone());
        cluster.start(spare);
        cluster.sleep(secs(20)).await;

        let rollback = DiskCommand::Rollback { snapshot: "first".into() };
        let refusal = Refusal::MayBeInUse { node: format!("n{GATEWAY}") };
        assert_eq!(cluster.server(RIVAL).execute("disk", rollback).await, Err(refusal.into()));
        cluster.machine(spare).kill();
        cluster.machine(spare).set_address("spare");
        gateway.set_address(address);
        process.resume();
        expect_slots(&guest, 1, 2).await;
    });
}

#[test]
fn a_disk_is_deleted_once_its_silent_gateway_is_removed_or_replaced() {
    for is_replaced in [false, true] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let _guest = idle_guest(&cluster).await;
            cluster.destroy(GATEWAY);
            cluster.sleep(secs(20)).await;
            let delete = DiskCommand::Delete { with_snapshots: true };
            let node = format!("n{GATEWAY}");
            let refusal = Refusal::MayBeInUse { node: node.clone() };
            assert_eq!(cluster.server(RIVAL).execute("disk", delete.clone()).await, Err(refusal.into()));
            if is_replaced {
                cluster.start(GATEWAY);
            } else {
                administer(&cluster, ClusterCommand::Remove { nodes: vec![node], yes: false }).await;
            }
            cluster.until_healthy(RECOVERY).await;
            assert_eq!(cluster.server(RIVAL).execute("disk", delete).await, Ok(()));
        });
    }
}

/// Bug 1732.
#[test]
fn a_second_client_hears_of_the_first_although_its_distant_gateway_is_marked_down() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        let guest = idle_guest(&cluster).await;
        cluster.machine(GATEWAY).set_isolated(true);
        cluster.sleep(secs(20)).await;
        cluster.halt_agreement(true);
        cluster.machine(GATEWAY).set_extra_latency(Duration::from_millis(120));
        cluster.machine(GATEWAY).set_isolated(false);
        let keep_writing = async {
            while guest.write(0, block(1)).await.is_ok() {}
            std::future::pending().await
        };
        let opened = kelpie_env::race(cluster.server(RIVAL).open("disk"), keep_writing).await;
        assert_eq!(opened.err(), Some(in_use()), "the gateway went unheard");
    });
}
