//! What it costs a read to ask the keepers, and what must not add to that.

use std::time::Duration;

use futures::future::{join, join_all};
use kelpie_node_api::Control;
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

/// A round trip takes 1 ms at most, and a round is late after a few.
const PROMPT: Duration = Duration::from_millis(10);

/// How many calls of this kind the node has sent over the network.
pub async fn calls(cluster: &Cluster, node: usize, kind: &str) -> u64 {
    let metrics = cluster.server(node).call(async |node| node.metrics().await).await.unwrap();
    metrics.peer_calls.get(kind).copied().unwrap_or(0)
}

/// A disk whose first block the gateway has in memory. Node 0 is left to the catalog, which it founded.
async fn cached_disk(cluster: &Cluster, name: &str) -> Guest {
    cache_first_block(cluster, create(cluster, name, 1).await).await
}

async fn cache_first_block(cluster: &Cluster, guest: Guest) -> Guest {
    write_slots(&guest, 1, 1).await;
    cluster.sleep(QUIET).await;
    expect_slots(&guest, 1, 1).await;
    guest
}

async fn timed_read(cluster: &Cluster, guest: &Guest) -> Duration {
    let began = cluster.rt().now();
    expect_slots(guest, 1, 1).await;
    cluster.rt().now() - began
}

#[test]
fn reads_of_many_disks_share_one_message_to_each_keeper() {
    read_many_disks_at_once(Layout::of(5));
}

/// Bug 1383.
#[test]
fn reads_on_several_gateway_threads_share_one_message_to_each_keeper() {
    read_many_disks_at_once(Layout { gateway_threads: 3, ..Layout::of(5) });
}

fn read_many_disks_at_once(layout: Layout) {
    Cluster::simulate(1, layout, async |cluster| {
        let names: Vec<_> = (0..20).map(|number| format!("disk{number}")).collect();
        let guests = join_all(names.iter().map(|name| cached_disk(&cluster, name))).await;
        let before = calls(&cluster, 1, "confirm").await;
        join_all(guests.iter().cycle().take(160).map(|guest| expect_slots(guest, 1, 1))).await;
        // The gateway is a keeper too, and asks itself for nothing.
        assert_eq!(calls(&cluster, 1, "confirm").await - before, 2, "the reads didn't share their messages");
    });
}

#[test]
fn an_idle_disk_costs_no_message_at_all() {
    [true, false].into_iter().for_each(idle_at_no_cost);
}

fn idle_at_no_cost(is_reserved: bool) {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let guest = match is_reserved {
            true => cache_first_block(&cluster, create_reserved(&cluster, "disk", 1).await).await,
            false => cached_disk(&cluster, "disk").await,
        };
        let about_logs = async || {
            let kinds = ["confirm", "append", "brief", "ask", "ping"];
            join_all(kinds.map(|kind| calls(&cluster, 1, kind))).await
        };
        cluster.sleep(secs(30)).await;
        let before = about_logs().await;
        cluster.sleep(secs(120)).await;
        assert_eq!(about_logs().await, before);
        assert!(timed_read(&cluster, &guest).await < PROMPT);
    });
}

#[test]
fn a_read_waits_for_no_keepers_drive() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = cached_disk(&cluster, "disk").await;
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(secs(1)..=secs(1)));
        let reads = async {
            for _ in 0..100 {
                let took = timed_read(&cluster, &guest).await;
                assert!(took < PROMPT, "{took:?}");
                cluster.sleep(PROMPT).await;
            }
        };
        join(guest.write(SLOT, block(2).repeat(16)), reads).await.0.unwrap();
    });
}

#[test]
fn a_read_hardly_notices_two_frozen_keepers() {
    for frozen in [[0, 2], [0, 3], [0, 4], [2, 3], [2, 4], [3, 4]] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let guest = cached_disk(&cluster, "disk").await;
            frozen.iter().for_each(|&node| cluster.server(node).process.pause());
            for _ in 0..300 {
                let took = timed_read(&cluster, &guest).await;
                assert!(took < PROMPT, "{took:?} with {frozen:?} frozen");
                cluster.sleep(secs(1) / 10).await;
            }
        });
    }
}

#[test]
fn a_question_that_is_lost_is_soon_asked_again() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let guest = cached_disk(&cluster, "disk").await;
        cluster.world.cut(&cluster.machine(1), &cluster.machine(2));
        let mend = async {
            cluster.sleep(PROMPT).await;
            cluster.world.heal();
        };
        let (took, ()) = join(timed_read(&cluster, &guest), mend).await;
        assert!(took < secs(1) / 2, "{took:?}");
    });
}

/// The other two may have been removed by an operator, and the third have gone on to a new writer.
#[test]
fn two_keepers_of_three_confirm_no_read() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let guest = cached_disk(&cluster, "disk").await;
        cluster.machine(2).set_isolated(true);
        let outage = async {
            cluster.sleep(secs(12)).await;
            cluster.world.heal();
        };
        let (took, ()) = join(timed_read(&cluster, &guest), outage).await;
        assert!(took >= secs(12), "wrong answer: two keepers were enough, after {took:?}");
    });
}

#[test]
fn a_vms_write_waits_for_the_keepers_drives_and_its_flush_for_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (guest, rt) = (create_reserved(&cluster, "disk", 1).await, cluster.rt());
        guest.write(0, block(1)).await.unwrap();
        cluster.nodes().for_each(|node| cluster.machine(node).drive().freeze());
        assert!(rt.timeout(secs(1), guest.write(0, block(2))).await.is_err(), "it was answered from memory");
        cluster.machine(1).set_isolated(true);
        assert_eq!(rt.timeout(PROMPT, guest.flush()).await, Ok(Ok(())));
        assert!(rt.timeout(secs(1), guest.write(0, block(3))).await.is_err(), "it was answered from memory");
    });
}

#[test]
fn a_tools_write_waits_for_the_keepers_drives() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 1).await;
        write_slots(&guest, 4, 1).await;
        cluster.nodes().for_each(|node| cluster.machine(node).drive().freeze());
        let written = cluster.rt().timeout(secs(1), guest.write(0, block(2))).await;
        assert!(written.is_err(), "a write that could be lost unnoticed was answered");
    });
}
