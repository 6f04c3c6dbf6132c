//! A power cut tears a block on all its holders, and an earlier staged write to that block is still in the log.

use std::time::Duration;

use kelpie_node_api::DiskCommand;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const OTHER_SLOTS: u64 = 12;

#[derive(Clone, Copy, PartialEq)]
enum Tearing {
    /// The power fails when the first holder overwrites, which tears all three about one time in twenty.
    ByChance,
    /// Each holder stops at its overwrite, and is left with neither block.
    Everywhere,
}

fn has_block(cluster: &Cluster, node: usize, number: u64) -> bool {
    let bytes = cluster.machine(node).drive().read_file("store-data-0").unwrap_or_default();
    bytes.chunks(BLOCK).any(|page| page == block(number))
}

/// The gateway is restarted cleanly during a checkpoint, and the power fails during its successor's. No copy
/// is lost. Says whether the disk can be read and written ten minutes later.
fn recovers(seed: u64, first_write_blocks: usize, tearing: Tearing) -> bool {
    Cluster::simulate(seed, Layout::of(7), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let (_, holders) = locate(&cluster, "disk").await;
        let others: Vec<_> = cluster.nodes().filter(|node| !holders.contains(node)).collect();
        let (gateway, slow) = (others[0], others[1]);
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        guest.write(0, block(1).repeat(first_write_blocks)).await.unwrap();
        for slot in 1..=OTHER_SLOTS {
            guest.write(slot * SLOT, block(9)).await.unwrap();
        }
        // Like a few hundred scattered writes, this has the checkpoint begin with a `StoreInode` record.
        guest.zero(SIZE / 2, SIZE / 4).await.unwrap();

        // The first slot is written back, and another keeps the checkpoint waiting.
        cluster.machine(slow).drive().freeze();
        cluster.sleep(secs(3)).await;
        guest.write(0, block(2)).await.unwrap();
        assert_eq!(cluster.server(gateway).shut_down().await, Some(()));
        cluster.machine(slow).drive().mend();

        cluster.start(gateway);
        survives_power_cut(&cluster, seed, &holders, first_write_blocks, tearing).await
    })
}

/// The only fault is one power cut. A clone is being flattened, which puts a `StoreInode` in the middle of a tail.
fn recovers_while_flattened(seed: u64, first_write_blocks: usize, tearing: Tearing) -> bool {
    Cluster::simulate(seed, Layout::of(7), async |cluster| {
        create(&cluster, "image", 0).await.write(SIZE / 4, block(8)).await.unwrap();
        snapshot(&cluster, "image", "s").await;
        let clone = DiskCommand::Clone { parent: "image".into(), snapshot: "s".into() };
        execute(&cluster, "disk", clone).await;
        let (_, holders) = locate(&cluster, "disk").await;
        let others: Vec<_> = cluster.nodes().filter(|node| !holders.contains(node)).collect();
        let guest = cluster.server(others[0]).open("disk").await.unwrap();
        for slot in 0..=OTHER_SLOTS {
            guest.write(slot * SLOT, block(9)).await.unwrap();
        }
        // All that follows falls within one checkpoint, which takes a moment.
        let slow = cluster.machine(others[1]).drive();
        slow.freeze();
        cluster.sleep(secs(3)).await;
        guest.write(0, block(1).repeat(first_write_blocks)).await.unwrap();
        let server = cluster.server(others[0]);
        let _ = cluster.rt().timeout(secs(1) / 100, server.execute("disk", DiskCommand::Flatten)).await;
        guest.write(0, block(2)).await.unwrap();
        slow.mend();
        survives_power_cut(&cluster, seed, &holders, first_write_blocks, tearing).await
    })
}

/// The power fails as the holders overwrite the first block.
async fn survives_power_cut(
    cluster: &Cluster,
    seed: u64,
    holders: &[usize],
    first_write_blocks: usize,
    tearing: Tearing,
) -> bool {
    let latency = Duration::from_millis(5);
    holders.iter().for_each(|&node| cluster.machine(node).drive().set_latency(latency..=latency));
    let give_up = cluster.rt().now() + secs(30);
    let overwriting = || holders.iter().copied().filter(|&node| has_block(cluster, node, 2));
    let awaited = if tearing == Tearing::Everywhere { holders.len() } else { 1 };
    while overwriting().count() < awaited && cluster.rt().now() < give_up {
        overwriting().for_each(|node| cluster.machine(node).drive().freeze());
        cluster.sleep(Duration::from_millis(1)).await;
    }
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut_losing_all());
    if tearing == Tearing::Everywhere {
        holders.iter().for_each(|&node| cluster.machine(node).drive().mend());
        overwriting().for_each(|node| rot_block(cluster, node, 2));
    }
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(secs(600)).await;

    let guest = open(cluster, "disk").await;
    assert_eq!(read_number(&guest, 0).await, 2);
    let read = guest.read(BLOCK as u64, BLOCK).await;
    match &read {
        Ok(bytes) => assert!(*bytes == block(1), "wrong answer"),
        Err(error) => println!("seed {seed}: a saved block can't be read: {error}"),
    }
    guest.write(0, block(4).repeat(first_write_blocks)).await.unwrap();
    for nth in 0..64 {
        if let Err(error) = guest.write(SIZE / 2 + (nth << 20), block(3).repeat(256)).await {
            let status = cluster.any_server().await.status().await.unwrap();
            println!("seed {seed}: after {nth} MiB, {error}; {:?} {:?}", status.health, status.problems);
            return false;
        }
    }
    read.is_ok()
}

fn stuck_seeds(recovers: fn(u64, usize, Tearing) -> bool, first_write_blocks: usize) -> Vec<u64> {
    (0..10).filter(|&seed| !recovers(seed, first_write_blocks, Tearing::ByChance)).collect()
}

#[test]
fn a_power_cut_during_a_successors_write_back_does_not_stop_the_disk_for_good() {
    assert_eq!(stuck_seeds(recovers, 16), [0; 0], "write-back never ends");
}

#[test]
fn a_power_cut_while_a_clone_is_flattened_does_not_stop_the_disk_for_good() {
    assert_eq!(stuck_seeds(recovers_while_flattened, 16), [0; 0], "write-back never ends");
}

#[test]
fn a_block_that_is_torn_on_every_holder_does_not_stop_the_disk_for_good() {
    for seed in 0..3 {
        assert!(recovers(seed, 16, Tearing::Everywhere), "seed {seed}: write-back never ends");
        assert!(
            recovers_while_flattened(seed, 16, Tearing::Everywhere),
            "seed {seed}: write-back never ends"
        );
    }
}

/// The control: the first write is too small to be staged.
#[test]
fn a_power_cut_during_write_back_of_logged_writes_does_not_stop_the_disk() {
    assert_eq!(stuck_seeds(recovers, 4), [0; 0], "write-back never ends");
    assert_eq!(stuck_seeds(recovers_while_flattened, 4), [0; 0], "write-back never ends");
}
