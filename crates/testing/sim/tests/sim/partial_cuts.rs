//! A node has lost some of its links, and a sound way to it is left.

use kelpie_node_api::{Control, DiskCommand, NodeState, OutagePolicy};
use kelpie_sim::{Cluster, Layout};

use crate::reservations::{migrate_to, start_vm};
use crate::rig::*;

async fn state_of_gateway(cluster: &Cluster, via: usize) -> NodeState {
    cluster.server(via).status().await.unwrap().nodes[0].state
}

/// Bug 2870.
#[test]
fn a_destination_reads_by_a_detour_when_a_large_reply_jams_its_link_to_the_source() {
    for seed in 0..8 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            let (_, _source) = start_vm(&cluster, OutagePolicy::Fail).await;
            let to = 1 + seed as usize % 4;
            let destination = cluster.server(to).open(&migrate_to(&cluster, to).await).await.unwrap();
            assert_eq!(read_number(&destination, 0).await, 1);
            cluster.sleep(2 * QUIET).await;
            cluster.world.jam_on_large_messages(&cluster.machine(0), &cluster.machine(to));
            let began = cluster.rt().now();
            assert_eq!(read_number(&destination, 0).await, 1);
            let took = cluster.rt().now() - began;
            assert!(took < secs(10), "seed {seed}: {took:?}");
        });
    }
}

/// Bug 2871.
#[test]
fn a_gateway_that_is_served_by_way_of_others_keeps_its_disk_when_it_is_marked_sick() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let (_, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        for other in 2..5 {
            cluster.world.cut_large_messages(&cluster.machine(0), &cluster.machine(other));
            cluster.world.cut_large_messages(&cluster.machine(other), &cluster.machine(0));
        }
        for number in 2..60 {
            if guest.write(0, block(number)).await.is_err() {
                assert!(number > 2, "the guest was to be served at first");
                assert_ne!(state_of_gateway(&cluster, 1).await, NodeState::Up);
                panic!("a gateway with a sound way round has lost its disk");
            }
            cluster.sleep(secs(1)).await;
        }
    });
}

/// The same for longer, with reads, and past the time when the gateway goes out. A sound node can still take the disk.
#[test]
fn a_sick_gateway_with_one_sound_link_reads_and_writes_and_gives_way_to_a_forced_attach() {
    for seed in 0..6 {
        let nodes = [5, 9][seed as usize % 2];
        Cluster::simulate(seed, Layout { repair_after: secs(20), ..Layout::of(nodes) }, async |cluster| {
            let (_, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
            let via = 1 + seed as usize % 4;
            for other in (1..nodes).filter(|&node| node != via) {
                cluster.world.cut_large_messages(&cluster.machine(0), &cluster.machine(other));
                cluster.world.cut_large_messages(&cluster.machine(other), &cluster.machine(0));
            }
            for number in 2..90 {
                let offset = number % 8 * SLOT;
                write_block(&guest, offset, number).await;
                assert_eq!(read_number(&guest, offset).await, number, "wrong answer");
                cluster.sleep(secs(1)).await;
            }
            assert_eq!(state_of_gateway(&cluster, via).await, NodeState::Out);
            let began = cluster.rt().now();
            assert_eq!(read_number(&open_reserved(&cluster, "vm", 1 + via % 4).await, SLOT).await, 89);
            let took = cluster.rt().now() - began;
            assert!(took < secs(5), "seed {seed}: the forced attach took {took:?}");
            assert!(guest.write(0, block(90)).await.is_err(), "wrong answer: two VMs write the disk");
        });
    }
}

/// Bug 2872. The gateway reaches one of its log's other keepers, and nobody else.
#[test]
fn commands_reach_a_gateway_that_is_marked_down_by_way_of_its_keepers() {
    for seed in 0..8 {
        let nodes = [5, 9][seed as usize / 4];
        Cluster::simulate(seed, Layout::of(nodes), async |cluster| {
            let (_, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
            let mut keepers = draw_log(&cluster, "vm", &guest, SLOT).await;
            keepers.retain(|&node| node != 0);
            assert_eq!(keepers.len(), 4, "the log was to follow its gateway");
            let via = keepers[seed as usize % 4];
            let at =
                (1..nodes).filter(|&node| node != via).min_by_key(|node| keepers.contains(node)).unwrap();
            for other in (1..nodes).filter(|&node| node != via) {
                cluster.world.cut(&cluster.machine(0), &cluster.machine(other));
            }
            for number in 2..=16 {
                write_block(&guest, 0, number).await;
                cluster.sleep(secs(1)).await;
            }
            assert_eq!(state_of_gateway(&cluster, at).await, NodeState::Down);

            let shown = cluster.server(at).call(async |node| node.disk("vm").await).await.unwrap();
            assert_eq!(shown.map(|disk| disk.size), Ok(SIZE), "seed {seed}");
            let command = DiskCommand::CreateSnapshot { snapshot: "new".into() };
            assert_eq!(cluster.server(at).execute("vm", command).await, Ok(()), "seed {seed}");
            write_block(&guest, 0, 17).await;
            let began = cluster.rt().now();
            let export = reserve_at(&cluster, "vm", at).await;
            let took = cluster.rt().now() - began;
            assert!(took < secs(5), "seed {seed}: {took:?}");
            assert_eq!(read_number(&cluster.server(at).open(&export).await.unwrap(), 0).await, 17);
            assert!(guest.write(0, block(18)).await.is_err(), "wrong answer: two VMs write the disk");
        });
    }
}

/// Bug 2874.
#[test]
fn a_last_holder_with_two_broken_links_is_read_by_way_of_others() {
    const SLOTS: u64 = 96;
    for seed in 0..8 {
        Cluster::simulate(seed, Layout::of(6), async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
            cluster.sleep(2 * QUIET).await;
            let guest = cluster.server(2).open("disk").await.unwrap();
            for other in [2, 5] {
                cluster.world.cut(&cluster.machine(1), &cluster.machine(other));
            }
            cluster.sleep(secs(12)).await;
            for dead in [4, 3] {
                cluster.machine(dead).kill();
                cluster.sleep(secs(1)).await;
            }
            cluster.sleep(secs(15)).await;
            for slot in 0..SLOTS {
                if guest.read(slot * SLOT, BLOCK).await.is_err() {
                    let nodes = cluster.server(0).status().await.unwrap().nodes;
                    assert_eq!(nodes[1].state, NodeState::Down, "seed {seed}: another cause");
                    panic!("the last holder runs, and isn't read from");
                }
            }
        });
    }
}

/// The same for a log: two of its five keepers die, and the gateway's link to a third is broken.
#[test]
fn a_last_keeper_that_is_marked_down_is_written_to_by_way_of_others() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(8), async |cluster| {
            let (_, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
            let mut keepers = draw_log(&cluster, "vm", &guest, SLOT).await;
            keepers.retain(|&node| node != 0);
            let via = (1..8).find(|node| !keepers.contains(node)).unwrap();
            for other in (0..8).filter(|node| ![via, keepers[0]].contains(node)) {
                cluster.world.cut(&cluster.machine(keepers[0]), &cluster.machine(other));
            }
            cluster.sleep(secs(2 + 3 * seed)).await;
            keepers[1..3].iter().for_each(|&dead| cluster.machine(dead).kill());
            for number in 2..30 {
                write_block(&guest, 0, number).await;
                cluster.sleep(secs(1)).await;
            }
            assert_eq!(read_number(&guest, 0).await, 29);
        });
    }
}

/// Bug 2873. The gateway reaches one host, which it has no other business with.
#[test]
fn a_gateway_goes_on_soon_after_its_only_relay_is_back() {
    const NODES: usize = 20;
    for seed in 0..6 {
        Cluster::simulate(seed, Layout::of(NODES), async |cluster| {
            let (_, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
            let keepers = draw_log(&cluster, "vm", &guest, SLOT).await;
            let via = (1..NODES).filter(|node| !keepers.contains(node)).nth(2 * seed as usize).unwrap();
            for other in (1..NODES).filter(|&node| node != via) {
                cluster.world.cut(&cluster.machine(0), &cluster.machine(other));
            }
            let write_for = async |seconds| {
                let (end, mut longest) = (cluster.rt().now() + secs(seconds), secs(0));
                while cluster.rt().now() < end {
                    let began = cluster.rt().now();
                    let write = cluster.rt().timeout(secs(120), write_block(&guest, 0, 2)).await;
                    assert!(write.is_ok(), "seed {seed}: the guest is never served");
                    longest = longest.max(cluster.rt().now() - began);
                    cluster.sleep(secs(1) / 10).await;
                }
                longest
            };
            write_for(30).await;
            for _ in 0..3 {
                let restart = async {
                    cluster.machine(via).kill();
                    cluster.sleep(secs(6)).await;
                    cluster.start(via);
                };
                let ((), longest) = futures::join!(restart, write_for(30));
                assert!(longest < secs(6 + 6), "seed {seed}: a write waited {longest:?}");
            }
        });
    }
}
