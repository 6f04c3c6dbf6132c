//! Recoveries that go on from the wrong history of a log, or see two where there is one.

use kelpie_node_api::{ClusterCommand, DiskCommand, Error, Status};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Filter;

use crate::rig::*;

/// Each bug shows on a third of all seeds or more, and a test ends at the first that shows it.
const SEEDS: u64 = 32;
const SLOTS: u64 = 8;
const OLDER: u64 = 1;
const NEWER: u64 = 2;

/// Creates the disk, and has it written back. Gives its keepers, of which the first doesn't vote. So the voters need
/// neither it to confirm a restore, nor the first three to agree.
async fn save_older(cluster: &Cluster, slots: u64) -> Vec<usize> {
    let voters = cluster.server(0).status().await.unwrap().voters;
    let is_voter = |node: &usize| voters.contains(&cluster.member(*node).name);
    loop {
        write_slots(&create(cluster, "disk", 0).await, slots, OLDER).await;
        cluster.sleep(secs(60)).await;
        let mut keepers = locate(cluster, "disk").await.0;
        keepers.sort_by_key(is_voter);
        if !is_voter(&keepers[0]) {
            return keepers;
        }
        execute(cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
    }
}

fn accept_loss(cluster: &Cluster, lost: &[usize]) -> ClusterCommand {
    ClusterCommand::AcceptLoss { lost: lost.iter().map(|&node| cluster.member(node).name.clone()).collect() }
}

/// The number in each slot, or `None` if the read fails.
async fn read_slots(cluster: &Cluster) -> Vec<Option<u64>> {
    let (guest, mut numbers) = (open(cluster, "disk").await, Vec::new());
    for slot in 0..SLOTS {
        let bytes = guest.read(slot * SLOT, BLOCK).await.ok();
        numbers.push(bytes.map(|it| (0..=NEWER).find(|&number| it == block(number)).expect("garbage")));
    }
    numbers
}

/// Three keepers alone have the last writes as the power fails. One is dead, and only that one is given up. The other
/// two boot without their file systems, which are mounted afterwards. Gives what the disk then reads as.
fn accept_a_loss_before_mounting(seed: u64) -> Vec<Option<u64>> {
    Cluster::simulate(seed, Layout::of(9), async |cluster| {
        let keepers = save_older(&cluster, SLOTS).await;
        let (unmounted, dead, spared) = (&keepers[..2], &keepers[2..3], &keepers[3..]);
        let guest = cluster.server(unmounted[0]).open("disk").await.unwrap();
        spared.iter().for_each(|&node| cluster.machine(node).power_cut());
        write_slots(&guest, SLOTS, NEWER).await;
        keepers[..3].iter().for_each(|&node| cluster.machine(node).power_cut());
        spared.iter().for_each(|&node| cluster.start(node));

        cluster.sleep(secs(30)).await;
        let outcome = cluster.server(spared[0]).administer(accept_loss(&cluster, dead)).await;

        unmounted.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(60)).await;
        if outcome != Some(Ok(())) {
            administer(&cluster, accept_loss(&cluster, dead)).await;
        }
        read_slots(&cluster).await
    })
}

/// Bug 1931. That no node starts on a bare mount point is tested on real processes.
#[test]
fn unmounted_hosts_whose_nodes_do_not_start_keep_their_writes_through_a_loss() {
    assert_eq!(accept_a_loss_before_mounting(0), [Some(NEWER); SLOTS as usize]);
}

/// Three keepers die, and their loss is accepted while the gateway can send nothing large. Nothing is ever restored.
/// Gives the problems that are left once the network is mended.
fn accept_a_loss_beside_a_gateway(seed: u64) -> Vec<String> {
    Cluster::simulate(seed, Layout::of(9), async |cluster| {
        let keepers = save_older(&cluster, 20).await;
        let (dead, spared) = keepers.split_at(3);
        let voters = cluster.server(0).status().await.unwrap().voters;
        let mut others = Vec::from_iter(cluster.nodes().filter(|node| !keepers.contains(node)));
        others.sort_by_key(|&node| voters.contains(&cluster.member(node).name));
        let (gateway, asked) = (others[0], cluster.server(others[1]));
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        spared.iter().for_each(|&node| cluster.machine(node).kill());
        write_slots(&guest, SLOTS, NEWER).await;
        dead.iter().for_each(|&node| cluster.machine(node).kill());
        cluster.machine(gateway).set_filter(Some(Filter::OutgoingLarge));
        spared.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(4)).await;
        let outcome = asked.administer(accept_loss(&cluster, dead)).await;
        cluster.world.heal();
        drop(guest);
        cluster.sleep(secs(30)).await;
        let Status { problems, nodes, .. } = asked.status().await.unwrap();
        if matches!(outcome, Some(Err(Error::Refused(_) | Error::Unavailable))) {
            assert_eq!(nodes.len(), cluster.size(), "a command that was refused has removed nodes");
        }
        if outcome != Some(Ok(())) {
            assert_eq!(asked.administer(accept_loss(&cluster, dead)).await, Some(Ok(())), "{problems:?}");
        }
        // The three may have had every copy of some object.
        assert!(read_slots(&cluster).await.iter().any(Option::is_some));
        problems
    })
}

/// Bug 1730.
#[test]
fn accepting_a_loss_while_the_gateway_loses_large_messages_leaves_one_history() {
    for seed in 0..SEEDS {
        let problems = accept_a_loss_beside_a_gateway(seed);
        let is_forked = problems.iter().any(|it| it.contains("two histories"));
        assert!(!is_forked, "accepting the loss has forked the log: {problems:?}");
    }
}
