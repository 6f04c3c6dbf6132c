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

// Known issue: bug 2871.
#[test]
#[should_panic(expected = "a gateway with a sound way round has lost its disk")]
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

// Known issue: bug 2874.
#[test]
#[should_panic(expected = "the last holder runs, and isn't read from")]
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
