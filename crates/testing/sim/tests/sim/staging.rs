//! Large writes that are on their holders and not in the log, when the gateway that has their bytes dies.

use kelpie_node::StagingPolicy;
use kelpie_node_api::DiskCommand;
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const WRITE_BLOCKS: u64 = 64;
const WRITES: u64 = 4;

fn layout() -> Layout {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Layout { staging, repair_after: secs(5), ..Layout::of(7) }
}

fn pattern(round: u64, write: u64) -> Vec<u8> {
    (0..WRITE_BLOCKS).flat_map(|index| block(round << 32 | write << 16 | index)).collect()
}

/// All within the first slot.
async fn write_round(guest: &Guest, round: u64) {
    for write in 0..WRITES {
        guest.write(write * WRITE_BLOCKS * BLOCK as u64, pattern(round, write)).await.unwrap();
    }
}

async fn expect_round(cluster: &Cluster, export: &str, round: u64) {
    let check = async {
        let guest = open(cluster, export).await;
        for write in 0..WRITES {
            let bytes = guest.read(write * WRITE_BLOCKS * BLOCK as u64, WRITE_BLOCKS as usize * BLOCK).await;
            assert!(bytes.expect("unreadable") == pattern(round, write), "wrong answer in {export}");
        }
    };
    assert!(cluster.rt().timeout(secs(30), check).await.is_ok(), "{export} is unreadable");
}

/// Creates the disk and attaches it through a node that doesn't hold its first slot.
/// Gives that node and the holders too.
async fn attach_apart(cluster: &Cluster) -> (Guest, usize, Vec<usize>) {
    execute(cluster, "disk", DiskCommand::Create { size: SIZE }).await;
    let (_, holders) = locate(cluster, "disk").await;
    let gateway = (0..cluster.size()).find(|node| !holders.contains(node)).unwrap();
    (cluster.server(gateway).open("disk").await.unwrap(), gateway, holders)
}

/// The gateway is killed, and all the holders but the one at `survivor` are destroyed in the same instant.
pub fn two_holders_and_the_gateway_lost(seed: u64, survivor: usize) {
    Cluster::simulate(seed, layout(), async |cluster| {
        let (guest, gateway, mut holders) = attach_apart(&cluster).await;
        write_round(&guest, 1).await;
        snapshot(&cluster, "disk", "old").await;
        write_round(&guest, 2).await;
        holders.remove(survivor);
        holders.iter().for_each(|&holder| cluster.destroy(holder));
        // It comes back with its folder and no memory, as the log may need it for a majority.
        cluster.start(gateway);

        expect_round(&cluster, "disk", 2).await;
        expect_round(&cluster, "disk@old", 1).await;
        cluster.sleep(secs(30)).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn staged_writes_outlive_two_holders_and_the_gateway() {
    (0..9).for_each(|seed| two_holders_and_the_gateway_lost(seed, seed as usize % 3));
}

#[test]
fn a_successor_finds_blocks_that_were_promoted_without_a_checkpoint() {
    Cluster::simulate(0, layout(), async |cluster| {
        let (guest, gateway, holders) = attach_apart(&cluster).await;
        write_round(&guest, 1).await;
        // Write-back begins after two seconds. Two holders promote, and the third keeps it waiting.
        let slow = cluster.machine(holders[0]).drive();
        slow.set_latency(secs(10)..=secs(10));
        cluster.sleep(secs(3)).await;
        cluster.destroy(holders[0]);
        cluster.start(gateway);
        expect_round(&cluster, "disk", 1).await;
    });
}

#[test]
fn a_successor_does_not_take_one_holders_damage_for_the_loss_of_a_staged_block() {
    for seed in 0..4 {
        Cluster::simulate(seed, layout(), async |cluster| {
            let (guest, gateway, holders) = attach_apart(&cluster).await;
            write_round(&guest, 1).await;
            // One holder promotes. The others, whose staged copies are good, then go away for a while.
            holders[1..].iter().for_each(|&holder| cluster.machine(holder).drive().freeze());
            cluster.sleep(secs(3)).await;
            holders[1..].iter().for_each(|&holder| cluster.machine(holder).kill());
            let drive = cluster.machine(holders[0]).drive();
            let pages = drive.read_file("store-data-0").unwrap();
            let page = pages.chunks(BLOCK).position(|page| *page == pattern(1, 0)[..BLOCK]).unwrap();
            drive.flip_bit_at("store-data-0", (page * BLOCK) as u64);
            cluster.start(gateway);
            cluster.rt().timeout(secs(20), open(&cluster, "disk")).await.ok();
            cluster.sleep(secs(20)).await;

            for &holder in &holders[1..] {
                cluster.machine(holder).drive().mend();
                cluster.start(holder);
            }
            cluster.sleep(secs(30)).await;
            expect_round(&cluster, "disk", 1).await;
        });
    }
}

#[test]
fn inherited_staged_writes_can_be_read_while_there_is_no_room_for_a_checkpoint() {
    Cluster::simulate(0, layout(), async |cluster| {
        let (guest, gateway, _) = attach_apart(&cluster).await;
        write_round(&guest, 1).await;
        // That leaves room for the keepers, and none for the stores.
        let drives: Vec<_> = (0..cluster.size()).map(|node| cluster.machine(node).drive()).collect();
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space() + (1 << 20)));
        cluster.start(gateway);
        expect_round(&cluster, "disk", 1).await;

        drives.iter().for_each(|drive| drive.mend());
        cluster.sleep(secs(30)).await;
        expect_round(&cluster, "disk", 1).await;
        expect_three_copies(&cluster, "disk").await;
        let objects: u64 = cluster.until_healthy(RECOVERY).await.nodes.iter().map(|node| node.objects).sum();
        assert_eq!(objects, 3, "only the slot's object should be left");
    });
}

#[test]
fn a_staged_byte_crosses_the_network_three_times() {
    Cluster::simulate(0, layout(), async |cluster| {
        let (guest, gateway, _) = attach_apart(&cluster).await;
        let sent = || cluster.machine(gateway).sent().total_bytes();
        let (before, rounds) = (sent(), 16);
        for round in 0..rounds {
            write_round(&guest, round).await;
            cluster.sleep(QUIET).await;
        }
        let ratio = (sent() - before) as f64 / (rounds * WRITES * WRITE_BLOCKS * BLOCK as u64) as f64;
        assert!((3.0..3.3).contains(&ratio), "{ratio} bytes were sent for each byte written");
    });
}

#[test]
fn write_back_of_many_whole_objects_that_were_not_staged_does_not_choke_its_own_links() {
    let staging = StagingPolicy { bytes_min: u64::MAX, ..StagingPolicy::default() };
    Cluster::simulate(1, Layout { staging, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        cluster.machine(0).set_bandwidth(Some(1 << 30));
        let whole = |slot| guest.write(slot * SLOT, block(1).repeat(SLOT as usize / BLOCK));
        // More than the log's tail may hold, so the later ones wait for write-back.
        for _ in 0..3 {
            futures::future::try_join_all((0..12).map(whole)).await.unwrap();
        }
    });
}

/// Another slot's holder keeps the checkpoint waiting, so all three holders of the first have promoted its writes.
#[test]
fn a_silent_gateways_successor_soon_reads_the_many_writes_that_it_had_promoted() {
    const BLOCKS: u64 = 8;
    const WRITES: u64 = SLOT / BLOCK as u64 / BLOCKS;
    let data = |write: u64| block(write + 1).repeat(BLOCKS as usize);
    for seed in 0..4 {
        let staging = StagingPolicy { bytes_min: BLOCK as u64, ..layout().staging };
        Cluster::simulate(seed, Layout { staging, cache_size: 64 << 20, ..Layout::of(7) }, async |cluster| {
            let (guest, gateway, holders) = attach_apart(&cluster).await;
            let slow = cluster.nodes().find(|node| *node != gateway && !holders.contains(node)).unwrap();
            for write in 0..WRITES {
                guest.write(write * BLOCKS * BLOCK as u64, data(write)).await.unwrap();
            }
            for slot in 1..12 {
                guest.write(slot * SLOT, block(9)[..512].to_vec()).await.unwrap();
            }
            cluster.machine(slow).drive().freeze();
            cluster.sleep(secs(3)).await;
            cluster.machine(gateway).set_isolated(true);
            cluster.machine(slow).drive().mend();

            let successor = cluster.server(holders[0]).open("disk").await.unwrap();
            let began = cluster.rt().now();
            let read = successor.read(0, SLOT as usize).await.expect("saved writes are unreadable");
            assert!(read == Vec::from_iter((0..WRITES).flat_map(data)), "wrong answer");
            assert!(cluster.rt().now() - began < secs(5), "it took {:?}", cluster.rt().now() - began);
        });
    }
}
