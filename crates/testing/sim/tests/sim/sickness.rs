//! Nodes that answer heartbeats but can't store data, and nodes that are only busy.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use kelpie_env::race;
use kelpie_node_api::{CheckOptions, Control, DiskCommand, Health, NodeState, Status};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Filter;

use crate::rig::*;

const SLOTS: u64 = 12;
const NO_DATA: &str = "data doesn't get through";
const STALLED: &str = "drive has stalled";

async fn status(cluster: &Cluster, through: usize) -> Status {
    cluster.server(through).status().await.unwrap()
}

fn not_up(status: &Status) -> Vec<&str> {
    status.nodes.iter().filter(|node| node.state != NodeState::Up).map(|node| node.name.as_str()).collect()
}

fn says(sentences: &[String], node: usize, words: &str) -> bool {
    sentences.iter().any(|sentence| sentence.contains(&format!("n{node}")) && sentence.contains(words))
}

/// Waits for a status that is `wanted`. No node but `sick` may be down meanwhile.
async fn until(cluster: &Cluster, sick: usize, limit: Duration, wanted: impl Fn(&Status) -> bool) -> Status {
    let deadline = cluster.rt().now() + limit;
    loop {
        let status = status(cluster, (sick + 1) % cluster.size()).await;
        assert!(not_up(&status).iter().all(|&name| cluster.index_of(name) == sick), "{status:?}");
        if wanted(&status) {
            return status;
        }
        assert!(cluster.rt().now() < deadline, "n{sick}: {:?} {:?}", not_up(&status), status.problems);
        cluster.sleep(Duration::from_millis(200)).await;
    }
}

async fn keep_writing(cluster: &Cluster, guest: &Guest, stop: &Cell<bool>) -> u64 {
    let mut number = 1;
    while !stop.get() {
        number += 1;
        write_slots(guest, SLOTS, number).await;
        cluster.sleep(secs(1)).await;
    }
    number
}

/// The node goes down for its `cause`, and out; it stays out, even if it restarts; and it returns once cured.
/// Even seeds have a busy guest. Some strike the founder, which is a voter and owns the catalog's shards.
fn is_repaired(seed: u64, cause: &str, restarts: bool, strike: impl Fn(&Cluster, usize)) {
    let nodes = [4, 5, 9][seed as usize % 3];
    Cluster::simulate(seed, Layout { repair_after: secs(8), ..Layout::of(nodes) }, async |cluster| {
        let sick = if seed % 4 < 2 { 0 } else { seed as usize % nodes };
        let well = (sick + 1) % nodes;
        let guest = create(&cluster, "disk", well).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(QUIET).await;
        let stop = Cell::new(seed % 2 == 1);
        let trouble = async {
            strike(&cluster, sick);
            let down = until(&cluster, sick, secs(45), |status| !not_up(status).is_empty()).await;
            assert!(says(&down.problems, sick, cause), "seed {seed}: {:?}", down.problems);
            let out = until(&cluster, sick, RECOVERY, |status| status.health == Health::Ok).await;
            assert!(says(&out.warnings, sick, cause), "seed {seed}: {:?}", out.warnings);
            if restarts {
                cluster.start(sick);
            }
            for _ in 0..90 {
                assert_eq!(status(&cluster, well).await.nodes[sick].state, NodeState::Out, "seed {seed}");
                cluster.sleep(secs(1)).await;
            }
            stop.set(true);
        };
        let (number, ()) = join(keep_writing(&cluster, &guest, &stop), trouble).await;
        let check =
            cluster.server(well).call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await).await;
        assert_eq!(check.unwrap().unwrap().findings, [""; 0]);
        assert_eq!(
            cluster.server(well).call(async |node| node.disks().await).await.unwrap().unwrap().len(),
            1
        );

        cluster.world.heal();
        cluster.machine(sick).drive().mend();
        let status = cluster.until_healthy(RECOVERY).await;
        assert_eq!((not_up(&status), &status.warnings), (vec![], &vec![]));
        expect_slots(&guest, SLOTS, number).await;
    });
}

#[test]
fn a_node_that_takes_no_data_goes_out_and_is_repaired() {
    for (seed, filter) in (0..20).zip(Filter::ALL.into_iter().cycle()) {
        is_repaired(seed, NO_DATA, true, |cluster, sick| cluster.machine(sick).set_filter(Some(filter)));
    }
}

#[test]
fn a_node_whose_drive_is_frozen_goes_out_and_is_repaired() {
    for seed in 0..4 {
        is_repaired(seed, STALLED, false, |cluster, sick| cluster.machine(sick).drive().freeze());
    }
}

/// Once it is down it has no work, and so nothing that is overdue.
#[test]
fn a_drive_that_takes_seconds_for_each_write_does_not_flap() {
    for seed in 0..4 {
        is_repaired(seed, STALLED, false, |cluster, sick| {
            cluster.machine(sick).drive().set_latency(secs(14)..=secs(14));
        });
    }
}

/// Its guest goes on trying, and its small messages may still reach the keepers.
#[test]
fn the_disks_of_a_gateway_that_takes_no_data_are_repaired_and_can_move() {
    for (seed, filter) in (0..60).zip(Filter::ALL.into_iter().cycle()) {
        Cluster::simulate(seed, Layout { repair_after: secs(8), ..Layout::of(7) }, async |cluster| {
            execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
            let sick = locate(&cluster, "disk").await.0[0];
            let old = cluster.server(sick).open("disk").await.unwrap();
            write_slots(&old, SLOTS, 1).await;
            cluster.machine(sick).set_filter(Some(filter));
            let trying = async {
                loop {
                    let _ = old.write(SLOTS * SLOT, block(2)).await;
                    cluster.sleep(secs(1)).await;
                }
            };
            let moving = async {
                until(&cluster, sick, secs(45), |status| !not_up(status).is_empty()).await;
                if seed < 5 {
                    until(&cluster, sick, RECOVERY, |status| status.health == Health::Ok).await;
                }
                let new = cluster.server((sick + 1) % 7).open("disk").await.unwrap();
                expect_slots(&new, SLOTS, 1).await;
                write_slots(&new, SLOTS, 3).await;
                until(&cluster, sick, RECOVERY, |status| status.health == Health::Ok).await;
            };
            race(moving, trying).await;
        });
    }
}

#[test]
fn two_sick_nodes_get_no_healthy_one_marked_down() {
    for seed in 0..25 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            cluster.machine(3).set_filter(Some(Filter::ALL[seed as usize % 5]));
            cluster.machine(4).set_filter(Some(Filter::ALL[seed as usize / 5]));
            for _ in 0..30 {
                assert!(not_up(&status(&cluster, 0).await).iter().all(|name| ["n3", "n4"].contains(name)));
                cluster.sleep(secs(1)).await;
            }
            assert_eq!(not_up(&status(&cluster, 0).await), ["n3", "n4"], "seed {seed}");
        });
    }
}

#[test]
fn a_sick_node_that_three_hosts_cannot_spare_is_named() {
    for (seed, filter) in (0..).zip(Filter::ALL) {
        Cluster::simulate(seed, Layout::of(3), async |cluster| {
            cluster.machine(2).set_filter(Some(filter));
            cluster.sleep(secs(30)).await;
            let status = status(&cluster, 0).await;
            let cannot_be_asked = matches!(filter, Filter::IncomingCalls | Filter::AllCalls);
            let words = if cannot_be_asked { "not answering" } else { NO_DATA };
            assert!(says(&status.problems, 2, words), "{filter:?}: {:?}", status.problems);
        });
    }
}

/// Its link is full for a minute, with seconds' worth queued on each lane, and its process keeps stopping.
#[test]
fn a_node_that_is_only_overloaded_stays_up() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        let attach = async |node| create(&cluster, &format!("disk{node}"), node).await;
        let guests = join_all((0..6).map(attach)).await;
        // Writers go round it, so it is its own guest's reads that keep its link full.
        let reader = create(&cluster, "read", 5).await;
        for slot in 0..SLOTS {
            reader.write(slot * SLOT, block(1).repeat(256)).await.unwrap();
        }
        cluster.sleep(QUIET).await;
        let epoch = cluster.until_healthy(RECOVERY).await.epoch;
        let (busy, before) = (cluster.machine(5), cluster.machine(5).received().total_bytes());
        busy.set_bandwidth(Some(1 << 20));
        let flood = join_all(guests.iter().enumerate().map(async |(node, guest)| {
            for slot in (0..SLOTS).cycle() {
                let outcome = guest.write(slot * SLOT, block(1).repeat(128)).await;
                // The busy node's own guest asks for several times what its link can carry.
                assert!(outcome.is_ok() || node == 5, "n{node}: {outcome:?}");
                cluster.sleep(Duration::from_millis(500)).await;
            }
        }));
        let starve = async {
            for _ in 0..40 {
                busy.process().unwrap().pause();
                cluster.sleep(Duration::from_millis(1400)).await;
                busy.process().unwrap().resume();
                cluster.sleep(Duration::from_millis(100)).await;
            }
            Vec::new()
        };
        let reads = join_all((0..4).map(async |first| {
            for slot in (first..SLOTS).step_by(4).cycle() {
                drop(reader.read(slot * SLOT, 256 * BLOCK).await);
            }
        }));
        race(starve, race(flood, reads)).await;
        assert!(busy.received().total_bytes() - before > 50 << 20, "the link wasn't full");
        assert_eq!(status(&cluster, 0).await.epoch, epoch);
    });
}

/// Only one link is at fault, so neither end is marked down, and repair must go round it.
#[test]
fn repair_goes_round_a_link_that_loses_large_messages() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(3), async |cluster| {
            let (from, to) = (seed as usize % 3, (seed as usize + 1) % 3);
            let guest = create(&cluster, "disk", from).await;
            cluster.world.cut_large_messages(&cluster.machine(from), &cluster.machine(to));
            write_slots(&guest, SLOTS, 1).await;
            cluster.sleep(secs(30)).await;
            let status = cluster.until_healthy(RECOVERY).await;
            assert!(says(&status.warnings, to, "only by way of other nodes"), "{:?}", status.warnings);
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

/// n0 loses large packets, so its VM can't work. Gives how long it takes to start that VM on n1.
fn time_to_move_a_vm(filter: Filter, seed: u64, has_stalled_drive: bool, is_reserved: bool) -> Duration {
    Cluster::simulate(seed, Layout { repair_after: secs(8), ..Layout::of(7) }, async |cluster| {
        let start_at = async |node| match is_reserved {
            true => open_reserved(&cluster, "vm", node).await,
            false => cluster.server(node).open("vm").await.unwrap(),
        };
        execute(&cluster, "vm", DiskCommand::Create { size: SIZE }).await;
        let old = start_at(0).await;
        write_slots(&old, 4, 1).await;
        if has_stalled_drive {
            cluster.machine(0).drive().freeze();
            // Once it is down for that, nobody watches its network.
            let is_out = |status: &Status| status.nodes[0].state == NodeState::Out;
            until(&cluster, 0, secs(90), is_out).await;
        }
        cluster.machine(0).set_filter(Some(filter));
        let trying = async {
            loop {
                let _ = old.write(8 * SLOT, block(2)).await;
                cluster.sleep(secs(1)).await;
            }
        };
        let moving = async {
            cluster.sleep(secs(1)).await;
            let began = cluster.rt().now();
            expect_slots(&start_at(1).await, 4, 1).await;
            cluster.rt().now() - began
        };
        race(moving, trying).await
    })
}

#[test]
fn a_vm_is_moved_off_a_node_that_sends_no_data_even_if_its_drive_has_stalled_too() {
    for (seed, has_stalled_drive) in (0..5).flat_map(|seed| [(seed, true), (seed, false)]) {
        let took = time_to_move_a_vm(Filter::OutgoingLarge, seed, has_stalled_drive, true);
        assert!(took < secs(5), "seed {seed}, stalled drive {has_stalled_drive}: {took:?}");
    }
}

#[test]
fn a_bare_name_is_taken_from_a_node_that_sends_no_data_even_if_its_drive_has_stalled_too() {
    let cases = (0..5).flat_map(|seed| [(seed, true), (seed, false)]);
    let times: Vec<_> = cases
        .map(|(seed, is_stalled)| time_to_move_a_vm(Filter::OutgoingLarge, seed, is_stalled, false))
        .collect();
    assert!(times.iter().all(|&took| took < secs(5)), "{times:?}");
}

/// Bug 2405.
#[test]
fn a_disk_is_taken_from_a_node_that_receives_no_data() {
    for (seed, is_reserved) in (0..5).flat_map(|seed| [(seed, false), (seed, true)]) {
        let took = time_to_move_a_vm(Filter::IncomingLarge, seed, false, is_reserved);
        assert!(took < secs(5), "seed {seed}, reserved {is_reserved}: {took:?}");
    }
}
