//! Links that stay broken between nodes that are all up, and nodes that aren't where the epoch says.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use kelpie_env::race;
use kelpie_node::Node;
use kelpie_node_api::{CheckOptions, Control, DiskCommand, Health, IoError, NodeState, Refusal};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const DISKS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const SLOTS: u64 = 12;

/// Writes and reads back until told to stop, and gives the last number written.
async fn keep_busy(cluster: &Cluster, guest: &Guest, slots: u64, stop: &Cell<bool>) -> u64 {
    let mut number = 0;
    while !stop.get() {
        number += 1;
        join_all((0..slots).map(async |slot| guest.write(slot * SLOT, block(number)).await.unwrap())).await;
        expect_slots(guest, slots, number).await;
        cluster.sleep(cluster.rt().jitter(Duration::from_millis(500))).await;
    }
    number
}

async fn busy_disks(cluster: &Cluster) -> Vec<Guest> {
    let attach = async |(node, disk)| create(cluster, disk, node).await;
    join_all(DISKS.into_iter().enumerate().map(attach)).await
}

#[test]
fn repair_finishes_and_health_is_ok_despite_lasting_cuts() {
    for seed in 0..6 {
        Cluster::simulate(seed, Layout { repair_after: secs(5), ..Layout::of(12) }, async |cluster| {
            let (guests, stop, random) = (busy_disks(&cluster).await, Cell::new(false), cluster.random());
            let trouble = async {
                // A ring, so each node loses two links at most, and every gateway keeps most of its keepers.
                let step = 1 + random.below(5) as usize;
                for one in (0..11).filter(|&one| one == 0 || random.chance(0.6)) {
                    let (one, other) = (cluster.machine(one), cluster.machine((one + step) % 11));
                    match random.chance(0.5) {
                        true => cluster.world.cut(&one, &other),
                        false => cluster.world.cut_one_way(&one, &other),
                    }
                }
                cluster.sleep(secs(20)).await;
                cluster.machine(11).set_isolated(true);
                cluster.destroy(11);
                cluster.sleep(secs(10)).await;
                cluster.until_healthy(RECOVERY).await;
                stop.set(true);
            };
            let loads = join_all(guests.iter().map(|guest| keep_busy(&cluster, guest, SLOTS, &stop)));
            let (numbers, ()) = join(loads, trouble).await;
            cluster.sleep(QUIET).await;

            // The first try through a node may be what shows it that a link is broken.
            join_all((0..11).map(async |node| cluster.server(node).status().await)).await;
            cluster.sleep(secs(10)).await;
            for node in 0..11 {
                let status = cluster.server(node).status().await.unwrap();
                assert_eq!(status.health, Health::Ok, "{:?}", status.problems);
                assert!(
                    status.warnings.iter().any(|warning| warning.contains("n0")),
                    "{:?}",
                    status.warnings
                );
            }
            for (disk, number) in DISKS.into_iter().zip(numbers) {
                expect_three_copies(&cluster, disk).await;
                snapshot(&cluster, disk, "s").await;
                expect_slots(&open(&cluster, &format!("{disk}@s")).await, SLOTS, number).await;
            }

            cluster.world.heal();
            cluster.sleep(secs(3)).await;
            assert_eq!(cluster.until_healthy(secs(1)).await.warnings, [""; 0]);
        });
    }
}

#[test]
fn three_nodes_keep_writing_with_one_link_cut() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        cluster.world.cut(&cluster.machine(0), &cluster.machine(1));
        write_slots(&guest, SLOTS, 1).await;
        // The far end goes down and comes back, while the disk is idle.
        cluster.sleep(QUIET).await;
        cluster.machine(1).kill();
        cluster.sleep(secs(20)).await;
        cluster.start(1);
        cluster.until_healthy(RECOVERY).await;
        write_slots(&guest, SLOTS, 2).await;
        cluster.sleep(QUIET).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// Bug 2605.
#[test]
fn writes_go_on_soon_after_the_only_way_round_a_cut_is_back() {
    (6..20).for_each(|absence| write_across_the_relays_absence(1, absence));
}

fn write_across_the_relays_absence(seed: u64, absence: u64) {
    Cluster::simulate(seed, Layout::of(3), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        cluster.world.cut(&cluster.machine(0), &cluster.machine(1));
        write_block(&guest, 0, 1).await;
        cluster.machine(2).set_isolated(true);
        let outage = async {
            cluster.sleep(secs(absence)).await;
            cluster.machine(2).set_isolated(false);
            cluster.rt().now()
        };
        let ((), back) = join(write_block(&guest, 0, 2), outage).await;
        let wait = cluster.rt().now() - back;
        assert!(wait < secs(4), "after {absence} s, the write waited {wait:?} more");
    });
}

/// Bug 3340. By then the gateway has lost its log, and its few calls can all be under way for longer than a search takes.
#[test]
fn a_broken_link_is_remembered_while_no_call_fails() {
    (2..6).for_each(|seed| (15..20).for_each(|absence| write_across_the_relays_absence(seed, absence)));
}

/// The world in which the gateway also writes the shard that has the disk's name, and takes longest to give way.
const LATE_LOOKUP: u64 = 8;

#[test]
fn a_gateway_that_is_cut_off_from_most_keepers_cannot_keep_its_disk_by_relays() {
    (0..12).filter(|&seed| seed != LATE_LOOKUP).for_each(take_over_across_a_cut);
}

/// Bug 3540.
#[test]
fn a_disk_is_taken_over_in_time_although_its_name_is_beyond_the_cut_too() {
    take_over_across_a_cut(LATE_LOOKUP);
}

fn take_over_across_a_cut(seed: u64) {
    let cut_earlier = [0, 2][seed as usize % 2];
    Cluster::simulate(seed, Layout::of(15), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let gateway = seed as usize;
        let old = cluster.server(gateway).open("disk").await.unwrap();
        let mut keepers = draw_log(&cluster, "disk", &old, 0).await;
        keepers.retain(|&keeper| keeper != gateway);
        let cut = |&keeper: &usize| cluster.world.cut(&cluster.machine(gateway), &cluster.machine(keeper));
        keepers[..cut_earlier].iter().for_each(cut);
        cluster.sleep(secs(15)).await;
        write_slots(&old, 4, 1).await;

        keepers[..3].iter().for_each(cut);
        let successor = async {
            // At once, or when all the relays are in place.
            cluster.sleep(secs(if seed % 4 < 2 { 0 } else { 15 })).await;
            (cluster.rt().now(), cluster.server(keepers[2]).open("disk").await.unwrap())
        };
        let writing = async {
            loop {
                let _ = old.write(9 * SLOT, block(1)).await;
                cluster.sleep(Duration::from_millis(50)).await;
            }
        };
        let (began, new) = race(successor, writing).await;
        write_slots(&new, 4, 2).await;
        let took = cluster.rt().now() - began;
        assert_eq!(old.write(0, block(3)).await, Err(IoError::Fenced), "wrong answer");
        expect_slots(&new, 4, 2).await;
        assert!(took < secs(5), "the takeover took {took:?}");
    });
}

#[test]
fn the_first_check_across_a_cut_finds_every_copy() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 40, 1).await;
        cluster.sleep(QUIET).await;
        (2..4).for_each(|other| cluster.world.cut(&cluster.machine(1), &cluster.machine(other)));
        let report =
            cluster.server(1).call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await).await;
        assert_eq!(report.unwrap().unwrap().findings, [""; 0]);
        (4..6).for_each(|other| cluster.world.cut(&cluster.machine(6), &cluster.machine(other)));
        let report = cluster.server(6).call(async |node| node.check_leaks(false).await).await;
        assert_eq!(report.unwrap().unwrap().findings, [""; 0]);
    });
}

#[test]
fn a_disk_in_use_is_refused_across_a_cut() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        cluster.world.cut(&cluster.machine(0), &cluster.machine(1));
        let refusal = cluster.server(1).open("disk").await.err();
        assert_eq!(refusal, Some(Refusal::InUse { node: "n0".into() }.into()));
        write_slots(&guest, 4, 1).await;
    });
}

#[test]
fn a_node_that_returns_at_a_new_address_is_used_while_agreement_is_halted() {
    for seed in 0..5 {
        Cluster::simulate(seed, Layout::of(6), async |cluster| {
            let before = cluster.until_healthy(RECOVERY).await;
            let voters: Vec<_> = before.voters.iter().map(|name| cluster.index_of(name)).collect();
            let mover = (0..6).find(|node| !voters.contains(node)).unwrap();
            // A disk that can't do without the mover, once three voters are gone.
            let mut guests = Vec::new();
            for disk in DISKS {
                let guest = create(&cluster, disk, voters[0]).await;
                write_slots(&guest, 1, 1).await;
                let (keepers, _) = locate(&cluster, disk).await;
                if [voters[0], voters[1], mover].iter().all(|node| keepers.contains(node)) {
                    guests.push(guest);
                }
            }
            let guest = guests.pop().expect("half of all disks are like that");
            cluster.sleep(QUIET).await;
            voters[2..].iter().chain([&mover]).for_each(|&node| cluster.machine(node).kill());
            cluster.sleep(secs(10)).await;
            cluster.machine(mover).set_address("elsewhere:1");
            cluster.start(mover);
            cluster.sleep(secs(15)).await;

            write_slots(&guest, 1, 2).await;
            expect_slots(&guest, 1, 2).await;
            let status = cluster.server(voters[0]).status().await.unwrap();
            assert_eq!(status.epoch, before.epoch, "agreement went on");
            assert!(status.nodes[mover].reporting, "{:?}", status.problems);
        });
    }
}

/// Keeps disks busy for two minutes beside `trouble`, while health must stay ok.
fn health_stays_ok(slots: u64, trouble: impl AsyncFn(&Cluster)) {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (guests, stop) = (busy_disks(&cluster).await, Cell::new(false));
        cluster.until_healthy(RECOVERY).await;
        let watch = async {
            let end = cluster.rt().now() + secs(120);
            while cluster.rt().now() < end {
                assert_eq!(cluster.server(0).status().await.unwrap().problems, [""; 0]);
                cluster.sleep(Duration::from_millis(20)).await;
            }
            stop.set(true);
        };
        let loads = join_all(guests.iter().map(|guest| keep_busy(&cluster, guest, slots, &stop)));
        join(loads, race(watch, trouble(&cluster))).await;
    });
}

#[test]
fn a_holder_that_stalls_for_a_moment_does_not_degrade_health() {
    health_stays_ok(SLOTS, async |cluster| {
        let holder = cluster.server(6).process;
        loop {
            cluster.sleep(cluster.rt().jitter(secs(1))).await;
            holder.pause();
            cluster.sleep(Duration::from_millis(600)).await;
            holder.resume();
        }
    });
}

#[test]
fn the_scrubber_does_not_take_write_back_under_way_for_a_missing_copy() {
    health_stays_ok(100, async |cluster| {
        for node in 4..7 {
            cluster.machine(node).drive().set_latency(Duration::from_millis(20)..=Duration::from_millis(40));
        }
        std::future::pending().await
    });
}

/// Two nodes are overdue to go out, which the restarted voters may not decide. A cut has one voter suspect
/// the one that is told of the restarts, so it doesn't wait for that one's turn.
#[test]
fn empty_epochs_dont_crowd_out_the_news_of_a_restart() {
    for (seed, (from, to)) in
        (0..).zip([3, 4].into_iter().flat_map(|from| (0..3).map(move |to| (from, to))).cycle().take(24))
    {
        Cluster::simulate(seed, Layout { repair_after: secs(8), ..Layout::of(5) }, async |cluster| {
            (3..5).for_each(|index| cluster.machine(index).kill());
            cluster.sleep(secs(5)).await;
            cluster.halt_agreement(true);
            cluster.world.cut_one_way(&cluster.machine(from), &cluster.machine(to));
            (0..5).for_each(|index| cluster.start(index));
            cluster.sleep(secs(15)).await;
            cluster.halt_agreement(false);
            let epoch = cluster.until_healthy(RECOVERY).await.epoch;
            assert!(epoch < 30, "seed {seed}: {epoch} epochs");
        });
    }
}

/// The relay writes to the far node too, so its own queue to that one fills, and no fourth host can stand in.
#[test]
fn write_back_does_not_choke_on_a_relays_queue() {
    let staging = kelpie_node::StagingPolicy { bytes_min: u64::MAX, ..Default::default() };
    Cluster::simulate(11, Layout { staging, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let near = create_reserved(&cluster, "near", 0).await;
        let at_relay = create_reserved(&cluster, "at-relay", 2).await;
        cluster.world.cut(&cluster.machine(0), &cluster.machine(1));
        write_slots(&near, 1, 1).await;
        cluster.sleep(QUIET).await;
        cluster.machine(2).set_bandwidth(Some(30 << 20));
        let flood = async |guest: &Guest| {
            let whole = |slot| guest.write(slot * SLOT, block(1).repeat(SLOT as usize / BLOCK));
            // More than the log's tail may hold, so the later ones wait for write-back.
            for _ in 0..3 {
                futures::future::try_join_all((0..12).map(whole)).await.unwrap();
            }
            guest.flush().await.unwrap();
        };
        join(flood(&near), flood(&at_relay)).await;
        cluster.sleep(QUIET).await;
        expect_three_copies(&cluster, "near").await;
    });
}

/// With every host restarted, health isn't ok until one node has had each disk looked over, across the cut.
#[test]
fn three_nodes_that_restart_across_a_lasting_cut_become_healthy() {
    for seed in 0..36 {
        Cluster::simulate(seed, Layout::of(3), async |cluster| {
            for (node, disk) in DISKS.into_iter().enumerate().take(4) {
                write_slots(&create(&cluster, disk, node % 3).await, 3, 1).await;
            }
            let (one, step) = (seed as usize % 3, 1 + seed as usize / 3 % 2);
            let (one, other) = (cluster.machine(one), cluster.machine((one + step) % 3));
            match seed / 6 % 3 {
                0 => cluster.world.cut(&one, &other),
                1 => cluster.world.cut_one_way(&one, &other),
                _ => cluster.world.cut_large_messages(&one, &other),
            }
            for node in cluster.nodes() {
                match cluster.random().chance(0.5) {
                    true => cluster.machine(node).power_cut(),
                    false => cluster.machine(node).kill(),
                }
                cluster.sleep(cluster.rt().jitter(secs(seed / 18 * 3))).await;
                cluster.start(node);
            }
            cluster.sleep(secs(5)).await;
            let operator = async {
                if cluster.nodes().any(|node| cluster.machine(node).reboots() > 0) {
                    cluster.confirm_voters().await;
                }
                std::future::pending().await
            };
            kelpie_env::race(cluster.until_healthy(RECOVERY), operator).await;
            for disk in DISKS.into_iter().take(4) {
                expect_slots(&open(&cluster, disk).await, 3, 1).await;
            }
        });
    }
}

#[test]
fn a_check_reaches_a_home_beyond_a_cut_although_the_last_search_for_a_detour_was_in_vain() {
    for seed in 0..8 {
        Cluster::simulate(seed, Layout::of(4), async |cluster| {
            write_slots(&create(&cluster, "disk", 3).await, SLOTS, 1).await;
            cluster.sleep(QUIET).await;
            let findings = async || {
                let check = async |node: Rc<Node>| node.check_disk("disk", CheckOptions::PLAIN).await;
                cluster.server(0).call(check).await.unwrap().map(|report| report.findings)
            };
            // No relay carries a search's echo from n0 to n1. That ends before anybody is marked down for it.
            let [n0, n1, n2, n3] = [0, 1, 2, 3].map(|node| cluster.machine(node));
            cluster.world.cut(&n0, &n1);
            cluster.world.cut_large_messages(&n0, &n2);
            cluster.world.cut_large_messages(&n3, &n1);
            let checking = async {
                loop {
                    assert_ne!(findings().await, Ok(Vec::new()), "seed {seed}");
                }
            };
            race(checking, cluster.sleep(secs(6))).await;
            cluster.world.mend(&n0, &n2);
            cluster.world.mend(&n3, &n1);
            assert_eq!(findings().await, Ok(Vec::new()), "seed {seed}");
        });
    }
}

/// Bug 2102.
#[test]
fn hosts_that_all_reach_one_other_are_not_all_marked_down() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        for _ in 0..40 {
            for (one, other) in (1..5).flat_map(|one| (1..one).map(move |other| (one, other))) {
                cluster.world.cut(&cluster.machine(one), &cluster.machine(other));
            }
            for _ in 0..15 {
                cluster.sleep(secs(1)).await;
                let nodes = cluster.server(0).status().await.unwrap().nodes;
                let up = nodes.iter().filter(|node| node.state == NodeState::Up).count();
                assert!(up >= 3, "too few hosts are up to write back");
            }
            cluster.world.heal();
            cluster.until_healthy(RECOVERY).await;
        }
    });
}

/// Bug 3621. Only that one host is slow, so nobody takes the cluster for congested.
#[test]
fn commands_reach_a_writer_whose_answers_take_over_half_a_second() {
    for (seed, millis) in (0..4).flat_map(|seed| [(seed, 300), (seed, 500)]) {
        take_snapshots_at_a_distant_writer(seed, millis);
    }
}

/// Bug 3910. It takes a ping that happens to be under way, so one schedule proves little.
#[test]
fn commands_reach_a_distant_writer_that_seems_silent_between_its_answers() {
    for (seed, millis) in (0..20).flat_map(|seed| [(seed, 500), (seed, 600)]) {
        take_snapshots_at_a_distant_writer(seed, millis);
    }
}

fn take_snapshots_at_a_distant_writer(seed: u64, millis: u64) {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        // The founder writes the catalog too.
        let slow = seed as usize % 2;
        let guest = create(&cluster, "disk", slow).await;
        cluster.machine(slow).set_extra_latency(Duration::from_millis(millis));
        for (nth, through) in [2, 2, 3, 2].into_iter().enumerate() {
            let command = DiskCommand::CreateSnapshot { snapshot: format!("s{nth}") };
            let outcome = cluster.server(through).execute("disk", command).await;
            assert_eq!(outcome, Ok(()), "seed {seed}, {millis} ms, command {nth}");
            write_block(&guest, 0, nth as u64).await;
        }
    });
}
