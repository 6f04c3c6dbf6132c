//! The drive of a node's data folder dies or hangs, and its guests go on.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node::Node;
use kelpie_node_api::{
    ClusterCommand, Control, Error, Health, NextStep, NodeState, Refusal, ReservationCommand, Status,
};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Drive;

use crate::rig::*;

const VICTIM: usize = 1;
const SLOTS: u64 = 16;
/// Three times the gateway's cache, so that most reads of it go to holders.
const COLD: std::ops::Range<u64> = 100 * SLOT..106 * SLOT;
/// The target for a durable write when a host is lost.
const WAIT_MAX: Duration = Duration::from_millis(250);

fn layout(drives: usize) -> Layout {
    Layout { drives, repair_after: secs(30), ..Layout::of(6) }
}

async fn create_with_cold_data(cluster: &Cluster, disk: &str, gateway: usize) -> Guest {
    let guest = create_reserved(cluster, disk, gateway).await;
    for offset in COLD.step_by(1 << 20) {
        guest.write(offset, block(7).repeat(256)).await.unwrap();
    }
    guest
}

/// A VM on the victim, whose log has followed it there, and whose slots all hold 1.
async fn start_vm(cluster: &Cluster) -> Guest {
    let guest = create_with_cold_data(cluster, "disk", VICTIM).await;
    write_slots(&guest, SLOTS, 1).await;
    assert!(draw_log(cluster, "disk", &guest, SLOTS * SLOT).await.contains(&VICTIM));
    guest
}

/// Writes and reads for so long. Gives what the slots then hold, and the longest wait.
async fn work(cluster: &Cluster, guest: &Guest, time: Duration) -> (u64, Duration) {
    let (rt, longest) = (cluster.rt(), Cell::new(Duration::ZERO));
    let (end, mut number) = (rt.now() + time, cluster.world.elapsed().as_millis() as u64);
    while rt.now() < end {
        number += 1;
        for slot in 0..SLOTS {
            let began = rt.now();
            write_block(guest, slot * SLOT, number).await;
            let cold =
                COLD.start + cluster.random().below((COLD.end - COLD.start) / BLOCK as u64) * BLOCK as u64;
            assert_eq!(read_number(guest, cold).await, 7);
            longest.update(|longest| longest.max(rt.now() - began));
            cluster.sleep(Duration::from_millis(20)).await;
        }
    }
    expect_slots(guest, SLOTS, number).await;
    (number, longest.get())
}

async fn status(cluster: &Cluster) -> Status {
    cluster.server(0).status().await.unwrap()
}

async fn until_ok(cluster: &Cluster) -> Status {
    for _ in 0..RECOVERY.as_secs() {
        cluster.sleep(secs(1)).await;
        if let found @ Status { health: Health::Ok, .. } = status(cluster).await {
            return found;
        }
    }
    panic!("never healthy: {:?}", status(cluster).await.problems);
}

pub fn replace_device(cluster: &Cluster, index: usize) {
    cluster.machine(index).kill();
    cluster.machine(index).drive().mend();
    cluster.machine(index).drive().wipe();
    cluster.start(index);
}

fn bytes_written_to_drives(cluster: &Cluster) -> u64 {
    let machine = cluster.machine(VICTIM);
    cluster
        .drive_paths(VICTIM)
        .iter()
        .map(|path| machine.mounted(path).unwrap().counters().bytes_written)
        .sum()
}

/// Every other host is rebooted, so the voters begin an era.
async fn cut_power_elsewhere(cluster: &Cluster) {
    let others = || cluster.nodes().filter(|&index| index != VICTIM);
    others().for_each(|index| cluster.machine(index).power_cut());
    others().for_each(|index| cluster.start(index));
    cluster.sleep(secs(1)).await;
}

#[test]
fn guests_do_not_feel_a_log_device_that_dies_or_hangs() {
    for (seed, drives) in [(0, 0), (1, 2), (2, 2)] {
        for (name, fault) in [("dies", Drive::die as fn(&Drive)), ("hangs", Drive::freeze)] {
            Cluster::simulate(seed, layout(drives), async |cluster| {
                let (own, neighbour) =
                    (start_vm(&cluster).await, create_with_cold_data(&cluster, "other", 2).await);
                let both =
                    async |time| futures::join!(work(&cluster, &own, time), work(&cluster, &neighbour, time));
                both(secs(5)).await;
                fault(&cluster.machine(VICTIM).drive());
                let ((_, here), (_, there)) = both(secs(70)).await;
                println!("it {name}, beside {drives} drives: {here:?} on its host, and {there:?} on another");
                assert!(here.max(there) < WAIT_MAX, "{here:?}, {there:?}");
                assert_eq!(cluster.member(VICTIM).exit_reason(), None);
                let found = until_ok(&cluster).await;
                assert_eq!(found.nodes[VICTIM].state, NodeState::Out);
                assert!(!found.voters.contains(&"n1".into()), "{found:?}");
                expect_three_copies(&cluster, "disk").await;
            });
        }
    }
}

#[test]
fn the_drives_wait_whole_and_are_taken_up_by_the_new_device() {
    Cluster::simulate(0, Layout { repair_after: secs(600), ..layout(2) }, async |cluster| {
        let guest = start_vm(&cluster).await;
        let idle = create(&cluster, "idle", 0).await;
        fill_mebibytes(&cluster, &idle, 24, 7).await;
        let held = status(&cluster).await.nodes[VICTIM].used_bytes;
        cluster.machine(VICTIM).drive().die();
        work(&cluster, &guest, secs(2)).await;
        let written = bytes_written_to_drives(&cluster);
        let (number, _) = work(&cluster, &guest, secs(30)).await;
        assert_eq!(bytes_written_to_drives(&cluster), written);

        let found = status(&cluster).await;
        assert_eq!((found.health, found.nodes[VICTIM].state), (Health::Degraded, NodeState::Down));
        assert!(found.problems.iter().any(|it| it.contains("n1 only serves its guests")), "{found:?}");
        let metrics = cluster.server(VICTIM).call(async |node| node.metrics().await).await.unwrap();
        assert!(metrics.has_log_device_failed);

        replace_device(&cluster, VICTIM);
        let found = cluster.until_healthy(RECOVERY).await;
        assert!(held > 4 << 20 && found.nodes[VICTIM].bytes_copied < held / 4, "{held}: {found:?}");
        expect_slots(&open_reserved(&cluster, "disk", VICTIM).await, SLOTS, number).await;
        expect_three_copies(&cluster, "idle").await;
    });
}

#[test]
fn an_idle_node_notices_and_takes_back_a_device_that_recovers() {
    Cluster::simulate(0, Layout { repair_after: secs(600), ..layout(2) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(secs(30)).await;
        cluster.machine(VICTIM).drive().die();
        cluster.sleep(secs(40)).await;
        assert_eq!(status(&cluster).await.nodes[VICTIM].state, NodeState::Down);
        assert_eq!(cluster.member(VICTIM).exit_reason(), None);
        cluster.machine(VICTIM).drive().mend();
        cluster.sleep(secs(10)).await;
        assert!(cluster.member(VICTIM).exit_reason().is_some_and(|it| it.contains("works again")));
        cluster.start(VICTIM);
        cluster.until_healthy(RECOVERY).await;
        assert!(cluster.server(0).call(async |node| node.view()).await.unwrap().replaced.is_empty());
        expect_slots(&guest, SLOTS, 1).await;
    });
}

#[test]
fn its_guests_go_on_in_an_era_that_it_cannot_store() {
    for fault in [Drive::die as fn(&Drive), Drive::freeze] {
        Cluster::simulate(0, layout(2), async |cluster| {
            let guest = start_vm(&cluster).await;
            fault(&cluster.machine(VICTIM).drive());
            work(&cluster, &guest, secs(60)).await;
            until_ok(&cluster).await;
            let era = async || cluster.server(VICTIM).call(async |node| node.view().id().era).await.unwrap();
            let before = era().await;
            cut_power_elsewhere(&cluster).await;
            let (number, _) = work(&cluster, &guest, secs(40)).await;
            assert_ne!(era().await, before);

            // Its folder and its drives are as they were, and none names the era that it never stored.
            cluster.machine(VICTIM).power_cut();
            cluster.machine(VICTIM).drive().mend();
            cluster.start(VICTIM);
            let found = cluster.until_healthy(RECOVERY).await;
            assert!(found.warnings.is_empty(), "{found:?}");
            expect_slots(&open_reserved(&cluster, "disk", VICTIM).await, SLOTS, number).await;
        });
    }
}

#[test]
fn a_running_vm_is_not_taken_from_it_as_from_a_dead_host() {
    Cluster::simulate(0, layout(2), async |cluster| {
        let guest = start_vm(&cluster).await;
        cluster.machine(VICTIM).drive().die();
        work(&cluster, &guest, secs(10)).await;
        assert_eq!(status(&cluster).await.nodes[VICTIM].state, NodeState::Down);
        let detach = async |node: Rc<Node>| {
            let command = ReservationCommand::DetachIfDown { node: "n1".into() };
            node.reserve("disk", command, node.ticket("disk").await?).await.map(drop)
        };
        let refused = cluster.server(0).call(detach).await.unwrap();
        assert!(matches!(refused, Err(Error::Refused(Refusal::NodeIsUp { .. }))), "{refused:?}");
        for command in [
            ClusterCommand::Remove { nodes: vec!["n1".into()], yes: true },
            ClusterCommand::AcceptLoss { lost: Vec::new() },
        ] {
            let refusal = format!("{:?}", cluster.server(0).administer(command).await);
            assert!(refusal.contains("without its log device"), "{refusal}");
        }
        let (number, _) = work(&cluster, &guest, secs(1)).await;
        cluster.machine(VICTIM).kill();
        assert_eq!(cluster.server(0).call(detach).await, Some(Ok(())));
        expect_slots(&open(&cluster, "disk").await, SLOTS, number).await;
    });
}

/// Bug 3805.
#[test]
fn the_status_warns_against_a_restart_once_it_is_out_too() {
    Cluster::simulate(0, layout(2), async |cluster| {
        cluster.machine(VICTIM).drive().die();
        cluster.sleep(secs(70)).await;
        let found = until_ok(&cluster).await;
        assert_eq!(found.nodes[VICTIM].state, NodeState::Out);
        assert!(found.warnings.iter().any(|it| it.contains("still serves its guests")), "{found:?}");
    });
}

/// Bug 3801.
#[test]
fn nor_by_a_node_that_cannot_hear_it() {
    for fault in [Drive::die as fn(&Drive), Drive::freeze] {
        Cluster::simulate(0, layout(2), async |cluster| {
            let guest = start_vm(&cluster).await;
            fault(&cluster.machine(VICTIM).drive());
            work(&cluster, &guest, secs(20)).await;
            assert_eq!(status(&cluster).await.nodes[VICTIM].state, NodeState::Down);
            cluster.world.cut_one_way(&cluster.machine(VICTIM), &cluster.machine(0));
            let detach = async |node: Rc<Node>| {
                let command = ReservationCommand::DetachIfDown { node: "n1".into() };
                node.reserve("disk", command, node.ticket("disk").await?).await.map(drop)
            };
            let refused = cluster.server(0).call(detach).await.unwrap();
            assert!(matches!(refused, Err(Error::Refused(Refusal::NodeIsUp { .. }))), "{refused:?}");
            for command in [
                ClusterCommand::Remove { nodes: vec!["n1".into()], yes: true },
                ClusterCommand::AcceptLoss { lost: vec!["n1".into()] },
            ] {
                let refusal = format!("{:?}", cluster.server(0).administer(command).await);
                assert!(refusal.contains("without its log device"), "{refusal}");
            }
            work(&cluster, &guest, secs(1)).await;
            cluster.machine(VICTIM).kill();
            assert_eq!(cluster.server(0).call(detach).await, Some(Ok(())));
        });
    }
}

/// Bug 3802.
#[test]
fn after_a_power_cut_elsewhere_the_next_step_brings_its_disks_back() {
    for (fault, has_guest) in
        [(Drive::die as fn(&Drive), true), (Drive::freeze, true), (Drive::freeze, false)]
    {
        Cluster::simulate(0, Layout { repair_after: secs(600), ..layout(2) }, async |cluster| {
            let guest = match has_guest {
                true => start_vm(&cluster).await,
                false => create_with_cold_data(&cluster, "disk", 2).await,
            };
            fault(&cluster.machine(VICTIM).drive());
            let (number, _) = work(&cluster, &guest, secs(40)).await;
            assert_eq!(status(&cluster).await.nodes[VICTIM].state, NodeState::Down);
            cut_power_elsewhere(&cluster).await;
            cluster.sleep(secs(20)).await;
            let found = status(&cluster).await;
            assert_eq!(found.next_step, Some(NextStep::resume()), "{has_guest}: {:?}", found.problems);
            assert_eq!(cluster.server(0).administer(ClusterCommand::Resume).await, Some(Ok(())));
            cluster.sleep(secs(20)).await;
            let found = status(&cluster).await;
            assert_eq!((found.next_step, found.stranded), (None, Vec::new()), "{:?}", found.problems);
            let guest = if has_guest { guest } else { open_reserved(&cluster, "disk", 2).await };
            expect_slots(&guest, SLOTS, number).await;
        });
    }
}

/// Bug 3803. A rolling restart stops only the nodes whose maintenance it has begun.
#[test]
fn a_gateway_only_node_that_could_not_start_again_gets_no_maintenance() {
    for fault in [Drive::die as fn(&Drive), Drive::freeze] {
        Cluster::simulate(0, Layout { gateways: 1, ..Layout::of(5) }, async |cluster| {
            let maintenance = || ClusterCommand::Maintenance { node: "g5".into(), on: true };
            fault(&cluster.machine(5).drive());
            cluster.sleep(secs(40)).await;
            let refusal = format!("{:?}", cluster.server(0).administer(maintenance()).await);
            assert!(refusal.contains("dead or hung"), "{refusal}");
            cluster.machine(5).kill();
            cluster.sleep(secs(10)).await;
            assert_eq!(cluster.server(0).administer(maintenance()).await, Some(Ok(())));
        });
    }
}

/// Three hosts alone have a write. Two of their devices are dead, and the third only seems to be.
#[test]
fn a_third_device_is_not_replaced_and_no_takeover_goes_on_without_it() {
    Cluster::simulate(0, Layout { repair_after: secs(600), drives: 1, ..Layout::of(5) }, async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(2 * QUIET).await;
        [3, 4].into_iter().for_each(|index| cluster.machine(index).set_isolated(true));
        write_block(&guest, 0, 2).await;
        (0..3).for_each(|index| cluster.machine(index).drive().die());
        cluster.machine(0).kill();
        let last_copy = cluster.machine(2).drive().copy();
        cluster.world.heal();
        cluster.sleep(secs(40)).await;
        assert_eq!(cluster.member(2).exit_reason(), None);
        (0..2).for_each(|index| replace_device(&cluster, index));
        cluster.sleep(secs(30)).await;
        let found = cluster.server(3).status().await.unwrap();
        assert_eq!(found.health, Health::Unavailable, "{found:?}");

        replace_device(&cluster, 2);
        cluster.sleep(secs(60)).await;
        assert!(cluster.try_server(2).is_none(), "a third empty folder was admitted");
        cluster.machine(2).kill();
        cluster.machine(2).drive().restore(&last_copy);
        cluster.start(2);
        cluster.sleep(secs(30)).await;
        if cluster.server(3).is_confirmation_advised().await {
            assert_eq!(cluster.server(3).administer(ClusterCommand::ConfirmVoter).await, Some(Ok(())));
        }
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&open_reserved(&cluster, "disk", 3).await, 0).await, 2);
    });
}

/// Bug 4210.
#[test]
fn a_voter_that_is_back_on_its_own_device_is_not_replaced_by_the_empty_one_that_had_asked() {
    Cluster::simulate(0, Layout { repair_after: secs(600), drives: 1, ..Layout::of(5) }, async |cluster| {
        (0..3).for_each(|index| cluster.machine(index).kill());
        let own = cluster.machine(2).drive().copy();
        replace_device(&cluster, 2);
        cluster.sleep(secs(20)).await;
        cluster.machine(2).kill();
        cluster.machine(2).drive().restore(&own);
        cluster.start(2);
        cluster.sleep(secs(20)).await;
        assert_eq!(cluster.member(2).exit_reason(), None);
        (0..2).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn with_three_hosts_the_status_says_that_writes_wait() {
    Cluster::simulate(0, Layout { drives: 1, ..Layout::of(3) }, async |cluster| {
        cluster.machine(VICTIM).drive().die();
        cluster.sleep(secs(40)).await;
        let found = status(&cluster).await;
        assert_eq!(found.health, Health::Unavailable, "{found:?}");
        assert!(found.problems.iter().any(|it| it.contains("n1 only serves its guests")), "{found:?}");
    });
}

#[test]
fn a_gateway_only_node_needs_no_drive_at_all() {
    Cluster::simulate(0, Layout { gateways: 1, ..Layout::of(5) }, async |cluster| {
        let guest = create_with_cold_data(&cluster, "disk", 5).await;
        cluster.machine(5).drive().die();
        assert!(work(&cluster, &guest, secs(40)).await.1 < WAIT_MAX);
        let found = cluster.until_healthy(secs(5)).await;
        assert!(found.warnings.iter().any(|it| it.contains("g5 only serves its guests")), "{found:?}");
    });
}

// Known issue: bug 3660.
#[test]
#[should_panic(expected = "it can't start without its log device")]
fn a_node_starts_without_its_log_device() {
    Cluster::simulate(0, layout(2), async |cluster| {
        cluster.machine(VICTIM).drive().die();
        cluster.start(VICTIM);
        cluster.sleep(secs(60)).await;
        assert!(cluster.try_server(VICTIM).is_some(), "it can't start without its log device");
    });
}
