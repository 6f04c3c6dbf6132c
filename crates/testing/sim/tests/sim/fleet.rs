//! A power cut of a whole fleet, from which six hosts never return.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_node_api::{ClusterCommand, Control, Health, Status, Volume};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const NODES: usize = 600;
const RACKS: usize = 30;
const LOST: usize = 6;
const DISKS_AT_ONCE: usize = 64;
/// Guests begin to write one after another, so the cut finds logs before, during and after their move to the gateway.
const LAST_START: Duration = STAY.saturating_add(secs(1));

fn disk_of(node: usize) -> String {
    format!("disk{node}")
}

fn keepers(cluster: &Cluster, status: &Status) -> BTreeSet<usize> {
    status.nodes.iter().filter(|node| node.logs > 0).map(|node| cluster.index_of(&node.name)).collect()
}

/// A voter, a keeper of the catalog, and other keepers. They are in two racks, so that nothing loses three copies.
fn choose_lost(cluster: &Cluster, catalog_keepers: &BTreeSet<usize>, status: &Status) -> BTreeSet<usize> {
    let voter = cluster.index_of(&status.voters[0]);
    let catalog_keeper = *catalog_keepers.iter().find(|&node| node % RACKS != voter % RACKS).unwrap();
    let is_in_their_racks = |node: &usize| [voter % RACKS, catalog_keeper % RACKS].contains(&(node % RACKS));
    let mut lost = BTreeSet::from([voter, catalog_keeper]);
    let mut others = keepers(cluster, status).into_iter().filter(is_in_their_racks);
    while lost.len() < LOST {
        lost.insert(others.next().unwrap());
    }
    lost
}

/// Has the node count upwards in the second slot of its disk until it dies. Gives the last number that was saved.
async fn keep_writing(cluster: &Cluster, index: usize) -> Rc<Cell<u64>> {
    let (server, saved) = (cluster.server(index), Rc::new(Cell::new(0)));
    let (rt, last) = (server.process.rt(), saved.clone());
    let start = async move |node: Rc<kelpie_node::Node>| {
        let disk = node.open_by_name(&disk_of(index)).await.unwrap();
        rt.clone().spawn(async move {
            rt.sleep(LAST_START * index as u32 / NODES as u32).await;
            for number in 1.. {
                disk.write(SLOT, block(number).into()).await.unwrap();
                last.set(number);
                rt.sleep(rt.jitter(secs(1) / 5)).await;
            }
        });
    };
    server.call(start).await.unwrap();
    saved
}

/// The arguments of every `kelpie member remove` that the status suggests.
fn suggested_removals(status: &Status) -> Vec<Vec<String>> {
    let commands = status.problems.iter().flat_map(|problem| problem.split("`kelpie member remove ").skip(1));
    commands.map(|rest| rest.split('`').next().unwrap().split(' ').map(String::from).collect()).collect()
}

#[test]
fn one_command_brings_back_every_disk_of_600_hosts_when_six_never_return_from_a_power_cut() {
    let layout = Layout { racks: RACKS, cache_size: 2 << 20, ..Layout::of(NODES) };
    Cluster::simulate(1, layout, async |cluster| {
        let catalog_keepers = keepers(&cluster, &cluster.until_healthy(RECOVERY).await);
        // One block of each disk is in an object by the time of the cut, and another is only in its log.
        let fill = async |index: usize| {
            let guest = create(&cluster, &disk_of(index), index).await;
            guest.write(0, block(index as u64 + 1)).await.unwrap();
        };
        stream::iter(cluster.nodes()).for_each_concurrent(DISKS_AT_ONCE, fill).await;
        cluster.sleep(QUIET).await;
        let lost = choose_lost(&cluster, &catalog_keepers, &cluster.until_healthy(RECOVERY).await);
        let writers = stream::iter(cluster.nodes()).map(|index| keep_writing(&cluster, index));
        let saved: Vec<_> = writers.buffered(DISKS_AT_ONCE).collect().await;
        cluster.sleep(LAST_START + secs(1)).await;

        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.nodes().filter(|index| !lost.contains(index)).for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        let status = cluster.any_server().await.status().await.unwrap();
        assert_eq!(status.health, Health::Unavailable);
        assert!(status.stranded.iter().any(|log| log.contains("catalog shard")), "{:?}", status.stranded);
        assert!(status.problems.iter().any(|it| it.contains("agreement")), "{:?}", status.problems);
        let [nodes] = &suggested_removals(&status)[..] else {
            panic!("not one command: {:?}", status.problems)
        };
        assert_eq!(nodes.iter().map(|name| cluster.index_of(name)).collect::<BTreeSet<_>>(), lost);

        let began = cluster.world.elapsed();
        administer(&cluster, ClusterCommand::Remove { nodes: nodes.clone(), yes: true }).await;
        let check = async |index: usize| {
            let (guest, saved) = (open(&cluster, &disk_of(index)).await, saved[index].get());
            assert_eq!(read_number(&guest, 0).await, index as u64 + 1, "wrong answer");
            let found = read_number(&guest, SLOT).await;
            assert!(saved > 0 && (saved..=saved + 1).contains(&found), "wrong answer: {found} after {saved}");
            guest.write(0, block(0)).await.unwrap();
        };
        stream::iter(cluster.nodes()).for_each_concurrent(DISKS_AT_ONCE, check).await;
        let serving = cluster.world.elapsed() - began;
        cluster.until_healthy(RECOVERY).await;
        let healthy = cluster.world.elapsed() - began;
        println!(
            "{} logs waited; all disks served after {serving:?}, ok after {healthy:?}",
            status.stranded.len()
        );
    });
}
