//! Writes in order from a partition that begins at sector 63, so that each shares a block with the next.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all, poll_immediate};
use futures::{StreamExt, stream};
use kelpie_node::StagingPolicy;
use kelpie_node_api::{Control, IoError, Volume};
use kelpie_sim::{Cluster, Guest, Layout, run_seed_with_runs};

use crate::rig::*;

const START: usize = 7 * 512;
const OLD: u8 = 0xee;

fn layout() -> Layout {
    Layout {
        cache_size: 256 << 20,
        staging: StagingPolicy { logged_rate: 0, ..StagingPolicy::default() },
        ..Layout::of(9)
    }
}

/// A disk whose first slot is full of [`OLD`] and isn't cached, with its gateway and that slot's holders.
async fn filled_disk(cluster: &Cluster) -> (Guest, usize, Vec<usize>) {
    execute(cluster, "disk", kelpie_node_api::DiskCommand::Create { size: SIZE }).await;
    let (keepers, holders) = locate(cluster, "disk").await;
    let is_apart = |node: &usize| !holders.contains(node) && !keepers.contains(node);
    let gateway = (0..cluster.size()).find(is_apart).unwrap();
    let guest = cluster.server(gateway).open("disk").await.unwrap();
    fill_mebibytes(cluster, &guest, 4, u64::from_le_bytes([OLD; 8])).await;
    (guest, gateway, holders)
}

/// The `nth` is full of `nth`. Up to 24 are under way.
async fn write_run(guest: &Guest, size: usize, count: u8) {
    let run = guest.request(async move |handle| {
        let write = |nth| handle.write((START + usize::from(nth) * size) as u64, vec![nth; size].into());
        stream::iter(0..count).map(write).buffer_unordered(24).collect::<Vec<_>>().await
    });
    assert_eq!(run.await, vec![Ok(()); count.into()]);
}

/// How many of a run's writes there are, from the first on. Everything else must be as it was.
async fn whole_writes(guest: &Guest, size: usize) -> usize {
    let bytes = guest.read(0, SLOT as usize).await.unwrap();
    let is_whole = |(nth, write): &(usize, &[u8])| write.iter().all(|&byte| usize::from(byte) == nth % 200);
    let count = bytes[START..].chunks(size).enumerate().take_while(is_whole).count();
    let mut others = bytes[..START].iter().chain(&bytes[START + count * size..]);
    assert!(others.all(|&byte| byte == OLD), "wrong answer: write {count} is there in part");
    count
}

#[test]
fn a_run_logs_each_block_once_and_reads_none_that_it_covers() {
    for size in [4 << 10, 8 << 10, 64 << 10] {
        // One run's time depends on the delays that it draws, so the tighter bound is on the median.
        let mut times = [0, 1, 2, 3, 4].map(|seed| {
            Cluster::simulate(seed, layout(), async move |cluster| {
                let (guest, gateway, _) = filled_disk(&cluster).await;
                let metrics =
                    async || cluster.server(gateway).call(async |node| node.metrics().await).await.unwrap();
                let (before, began) = (metrics().await, cluster.rt().now());
                write_run(&guest, size, 24).await;
                let took = cluster.rt().now() - began;
                let after = metrics().await;
                assert_eq!(after.cache_misses - before.cache_misses, 2, "only the run's two ends are read");
                // Each record also counts for a few hundred bytes.
                let (logged, blocks) = ((after.dirty_bytes - before.dirty_bytes) as usize, 24 * size + BLOCK);
                assert!((blocks..blocks + 26 * 512).contains(&logged), "{logged} bytes for {blocks}");

                cluster.start(gateway);
                assert_eq!(whole_writes(&open(&cluster, "disk").await, size).await, 24);
                took
            })
        });
        times.sort();
        assert!(
            times[2] < Duration::from_millis(8) && times[4] < Duration::from_millis(9),
            "{size}: they waited for each other, and took {times:?}"
        );
    }
}

#[test]
fn writes_in_order_that_come_one_at_a_time_seldom_ask_a_holder() {
    Cluster::simulate(0, layout(), async |cluster| {
        let (guest, gateway, _) = filled_disk(&cluster).await;
        let asked = || cluster.machine(gateway).sent().lane_bytes(kelpie_env::Lane::Read);
        let at_first = asked();
        guest.read(SLOT / 2, BLOCK).await.unwrap();
        let one_read = asked() - at_first;
        for nth in 0..64 {
            guest.write((START + usize::from(nth) * BLOCK) as u64, vec![nth; BLOCK]).await.unwrap();
        }
        let reads = (asked() - at_first) / one_read;
        assert!(reads <= 16, "64 writes took {reads} reads");
        assert_eq!(whole_writes(&guest, BLOCK).await, 64);
    });
}

#[test]
fn a_run_that_is_longer_than_its_queue_is_whole_to_its_end() {
    Cluster::simulate(0, layout(), async |cluster| {
        let (guest, ..) = filled_disk(&cluster).await;
        write_run(&guest, BLOCK, 200).await;
        assert_eq!(whole_writes(&guest, BLOCK).await, 200);
    });
}

/// Bug 3680. A database writes its log's last page again with each commit, so most writes have no sequel.
#[test]
fn a_log_that_rewrites_its_last_page_keeps_up_with_a_deep_queue() {
    Cluster::simulate(0, layout(), async |cluster| {
        const PAGE: usize = 8 << 10;
        let (guest, ..) = filled_disk(&cluster).await;
        let waits = guest.request(|handle| {
            let rt = cluster.rt().clone();
            async move {
                let write = async |nth: u16| {
                    rt.sleep(Duration::from_micros(100) * nth.into()).await;
                    let (page, began) = (nth / 3, rt.now());
                    let content = if nth % 3 == 2 { page as u8 } else { 0xdd };
                    let offset = (START + usize::from(page) * PAGE) as u64;
                    handle.write(offset, vec![content; PAGE].into()).await.unwrap();
                    rt.now() - began
                };
                join_all((0..600).map(write)).await
            }
        });
        let longest = waits.await.into_iter().max().unwrap();
        assert!(longest < Duration::from_millis(10), "they went one by one, and the last took {longest:?}");
        assert_eq!(whole_writes(&guest, PAGE).await, 200);
    });
}

#[test]
fn a_snapshot_in_the_middle_of_a_run_has_only_whole_writes() {
    Cluster::simulate(0, layout(), async |cluster| {
        let (guest, ..) = filled_disk(&cluster).await;
        // Each comes while the last is still reading its edge, so one is always in the log in part.
        let paced = guest.request(|handle| {
            let rt = cluster.rt().clone();
            async move {
                let write = async |nth: u16| {
                    rt.sleep(Duration::from_micros(100) * nth.into()).await;
                    handle
                        .write(
                            (START + usize::from(nth) * BLOCK) as u64,
                            vec![(nth % 200) as u8; BLOCK].into(),
                        )
                        .await
                        .unwrap()
                };
                join_all((0..230).map(write)).await
            }
        });
        join(paced, snapshot(&cluster, "disk", "s")).await;
        let count = whole_writes(&open(&cluster, "disk@s").await, BLOCK).await;
        assert!((1..230).contains(&count), "the snapshot missed the run: {count}");
    });
}

#[test]
fn a_write_that_was_given_up_is_not_landed_by_the_one_before() {
    Cluster::simulate(0, layout(), async |cluster| {
        const SIZE: usize = 64 << 10;
        let (guest, ..) = filled_disk(&cluster).await;
        let outcomes = guest.request(async |handle| {
            let write = |nth| handle.write((START + usize::from(nth) * SIZE) as u64, vec![nth; SIZE].into());
            let (mut kept, mut last) = (pin!(join(write(0), write(1))), Box::pin(write(2)));
            assert_eq!(poll_immediate(kept.as_mut()).await, None);
            assert_eq!(poll_immediate(last.as_mut()).await, None::<Result<(), IoError>>);
            // The second now begins to stage the block that it shares with the last.
            assert_eq!(poll_immediate(kept.as_mut()).await, None);
            drop(last);
            kept.await
        });
        assert_eq!(outcomes.await, (Ok(()), Ok(())));
        assert_eq!(whole_writes(&guest, SIZE).await, 2);
    });
}

#[test]
fn seeds_keep_the_promises_with_writes_in_runs() {
    assert!((1..5).all(|seed| run_seed_with_runs(seed).work.writes > 0));
}
