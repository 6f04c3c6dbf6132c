//! P3, and the two failures of the design's last table.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use kelpie_node_api::ClusterCommand;
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

#[test]
fn every_snapshot_is_an_exact_prefix_and_stays_so() {
    const BLOCKS: u64 = 600;
    let offset = |number: u64| number % 200 * SLOT + number / 200 * BLOCK as u64;
    let prefix = async |guest: Guest| {
        let numbers = join_all((1..=BLOCKS).map(|number| read_number(&guest, offset(number)))).await;
        let length = numbers.iter().take_while(|&&number| number != 0).count() as u64;
        assert!((1..=BLOCKS).map(|number| if number <= length { number } else { 0 }).eq(numbers));
        length
    };
    Cluster::simulate(1, Layout { cache_size: 1 << 20, ..Layout::of(6) }, async |cluster| {
        let (guest, answered) = (create_reserved(&cluster, "disk", 0).await, Cell::new(0));
        let writer = async {
            for number in 1..=BLOCKS {
                guest.write(offset(number), block(number)).await.unwrap();
                answered.set(number);
                cluster.sleep(cluster.random().duration(&(Duration::ZERO..=Duration::from_millis(1)))).await;
            }
        };
        let snapshotter = async {
            let mut taken = Vec::new();
            while answered.get() < BLOCKS {
                let (name, before) = (format!("s{}", taken.len()), answered.get());
                snapshot(&cluster, "disk", &name).await;
                let (export, after) = (format!("disk@{name}"), answered.get());
                let length = prefix(open(&cluster, &export).await).await;
                assert!((before..=after + 1).contains(&length), "{length}, not {before} to {after}");
                taken.push((export, length));
                cluster.sleep(cluster.rt().jitter(Duration::from_millis(10))).await;
            }
            taken
        };
        let ((), taken) = futures::join!(writer, snapshotter);
        assert!(taken.len() >= 5, "{taken:?}");

        for number in 1..=BLOCKS {
            guest.write(offset(number), block(u64::MAX)).await.unwrap();
        }
        cluster.sleep(QUIET).await;
        // Nothing may come from a cache.
        (0..cluster.size()).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        for (export, length) in taken {
            assert_eq!(prefix(open(&cluster, &export).await).await, length);
        }
    });
}

/// 64 queued writes that overlap, are misaligned and span objects, on an empty disk.
pub fn first_failure() {
    Cluster::simulate(2, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let start = |boundary: u64| (boundary + 1) * SLOT - 6000;
        let mut expected = vec![vec![0; 12_000]; 16];
        let writes = (0..64).map(|number: usize| {
            let (boundary, within) = (number % 16, number / 16 * 1100);
            expected[boundary][within..][..7001].fill(number as u8 + 1);
            guest.write(start(boundary as u64) + within as u64, vec![number as u8 + 1; 7001])
        });
        assert!(join_all(writes).await.iter().all(Result::is_ok));
        drop(guest);
        cluster.sleep(QUIET).await;
        let guest = cluster.server(1).open("disk").await.unwrap();
        for (boundary, expected) in (0..).zip(expected) {
            assert!(guest.read(start(boundary), 12_000).await == Ok(expected), "wrong answer at {boundary}");
        }
    });
}

#[test]
fn overlapping_writes_on_an_empty_disk_lose_nothing() {
    first_failure();
}

#[derive(Clone, Copy, PartialEq)]
pub enum Look {
    BeforeTheKill,
    AfterTheKill,
}

/// A snapshot, copy-on-write and recovery all run while the gateway holds newer dirty data. The gateway is
/// the very node whose copies are old, so that they are the first to be asked.
pub fn second_failure(look: Look) {
    const SLOTS: u64 = 100;
    const BEHIND: usize = 4;
    Cluster::simulate(3, Layout::of(5), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(BLOCK as u64) }).await;
        cluster.machine(BEHIND).kill();
        write_slots(&guest, SLOTS, 2).await;
        cluster.sleep(2 * QUIET).await;
        drop(guest);
        let come_back = async || {
            cluster.start(BEHIND);
            cluster.sleep(secs(1)).await;
            open_reserved(&cluster, "disk", BEHIND).await
        };
        let check = async |guest: &Guest| {
            for slot in 0..SLOTS {
                let expected = if slot < SLOTS / 4 { 3 } else { 2 };
                assert_eq!(read_number(guest, slot * SLOT).await, expected, "wrong answer in slot {slot}");
            }
            expect_slots(&cluster.server(BEHIND).open("disk@old").await.unwrap(), SLOTS, 2).await;
        };

        let guest = come_back().await;
        snapshot(&cluster, "disk", "old").await;
        write_slots(&guest, SLOTS / 4, 3).await;
        if look == Look::BeforeTheKill {
            check(&guest).await;
        }
        guest.flush().await.unwrap();
        let guest = come_back().await;
        check(&guest).await;
        // The restart has the objects counted anew, which takes a moment.
        cluster.sleep(secs(1)).await;
        let recovery = cluster.server(0).status().await.unwrap().recovery;
        assert!(recovery.objects_left > 0, "recovery ended too soon to matter");

        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        drop(guest);
        check(&come_back().await).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn no_old_block_comes_back_through_snapshot_copy_on_write_and_recovery() {
    second_failure(Look::BeforeTheKill);
    second_failure(Look::AfterTheKill);
}
