//! A cut-off gateway's write fails, a snapshot through another node shows it lost, and the gateway returns.

use std::rc::Rc;

use futures::future::{join, select_all};
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, IoError, OutagePolicy, ReservationCommand, Volume};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const GATEWAY: usize = 5;
const SECTOR: usize = 512;
/// At the start of the disk. They hold `OLD`, and the gateway has never seen them.
const BLOCKS: usize = 4;
const OLD: u8 = 1;
const FAILED: u8 = 2;
const LATER: u8 = 3;

fn with_cut_off_guest(script: impl AsyncFnOnce(&Cluster, &Guest)) {
    Cluster::simulate(1, Layout { gateways: 1, ..Layout::of(GATEWAY) }, async |cluster| {
        create(&cluster, "disk", 0).await.write(0, vec![OLD; BLOCKS * BLOCK]).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let command = ReservationCommand::Attach {
            node: cluster.member(GATEWAY).name.clone(),
            owner: None,
            socket: None,
            outage: Some(OutagePolicy::Fail),
            force: true,
            machine: None,
        };
        let reserve = async |node: Rc<Node>| node.reserve("disk", command, node.ticket("disk").await?).await;
        let export = cluster.server(GATEWAY).call(reserve).await.unwrap().unwrap().unwrap().export;
        let guest = cluster.server(GATEWAY).open(&export).await.unwrap();
        write_block(&guest, SLOT, 1).await;
        cluster.machine(GATEWAY).set_isolated(true);
        script(&cluster, &guest).await;
    });
}

/// The byte that each sector is full of.
fn sectors(bytes: &[u8]) -> Vec<u8> {
    assert!(bytes.chunks(SECTOR).all(|sector| sector == [sector[0]; SECTOR]), "wrong answer: a torn sector");
    bytes.iter().step_by(SECTOR).copied().collect()
}

async fn snapshot_and_heal(cluster: &Cluster) {
    let server = cluster.server(1);
    server.execute("disk", DiskCommand::CreateSnapshot { snapshot: "s".into() }).await.unwrap();
    let shown = server.open("disk@s").await.unwrap().read(0, BLOCKS * BLOCK).await.unwrap();
    assert!(shown == [OLD; BLOCKS * BLOCK], "the snapshot has a write that no keeper got");
    cluster.world.heal();
}

/// Only `later` may have landed.
async fn expect_only(guest: &Guest, later: std::ops::Range<usize>) {
    write_block(guest, SLOT, 2).await;
    let mut expected = vec![OLD; BLOCKS * BLOCK];
    expected[later.clone()].fill(LATER);
    let found = guest.read(0, BLOCKS * BLOCK).await.unwrap();
    assert!(found[later.clone()] == expected[later], "wrong answer: an answered write is lost");
    assert_eq!(sectors(&found), sectors(&expected), "a failed write has landed after a snapshot lacked it");
}

/// A write to the first two blocks is given up, while one to these bytes waits until the gateway is back.
fn fail_before(later: std::ops::Range<usize>) {
    fail_all_before(vec![(0, 2 * BLOCK)], later);
}

/// Each of `failed` is an offset and a length. The last write follows at once, since a writer that can't hear its
/// keepers soon stops appending.
fn fail_all_before(failed: Vec<(u64, usize)>, later: std::ops::Range<usize>) {
    with_cut_off_guest(async |cluster, guest| {
        let rt = cluster.server(GATEWAY).process.rt();
        let failing = async {
            let write = guest.request(async move |handle| {
                let writes = failed.iter().map(|&(at, length)| handle.write(at, vec![FAILED; length].into()));
                rt.timeout(secs(1), select_all(writes.map(Box::pin))).await.map(drop)
            });
            assert!(write.await.is_err(), "wrong answer: a write was answered that no other node has");
            snapshot_and_heal(cluster).await;
        };
        let waiting = async {
            cluster.sleep(secs(1) / 100).await;
            assert_eq!(guest.write(later.start as u64, vec![LATER; later.len()]).await, Ok(()));
        };
        join(failing, waiting).await;
        expect_only(guest, later).await;
    });
}

#[test]
fn a_failed_write_that_a_snapshot_lacks_stays_lost() {
    with_cut_off_guest(async |cluster, guest| {
        assert_eq!(guest.write(0, vec![FAILED; 2 * BLOCK]).await, Err(IoError::TimedOut));
        snapshot_and_heal(cluster).await;
        expect_only(guest, 0..0).await;
    });
}

#[test]
fn so_it_does_before_an_unaligned_write_that_waits_for_the_next_session() {
    with_cut_off_guest(async |cluster, guest| {
        let later = BLOCK + SECTOR..3 * BLOCK;
        let failing = async {
            assert_eq!(guest.write(0, vec![FAILED; 2 * BLOCK]).await, Err(IoError::TimedOut));
            snapshot_and_heal(cluster).await;
        };
        let waiting = async {
            cluster.sleep(secs(24)).await;
            assert_eq!(guest.write(later.start as u64, vec![LATER; later.len()]).await, Ok(()));
        };
        join(failing, waiting).await;
        expect_only(guest, later).await;
    });
}

#[test]
fn so_it_does_before_a_write_that_is_still_awaited() {
    fail_before(3 * BLOCK..4 * BLOCK);
}

#[test]
fn so_it_does_before_one_that_replaces_a_block_of_it() {
    fail_before(BLOCK..3 * BLOCK);
}

/// Its other edge needs the holders, so it has no record until the gateway is back.
#[test]
fn so_it_does_before_one_that_has_filled_an_edge_from_it_and_has_no_record_yet() {
    fail_before(BLOCK + SECTOR..2 * BLOCK + SECTOR);
}

#[test]
fn so_it_does_before_one_whose_record_has_an_edge_from_it() {
    fail_before(BLOCK + SECTOR..3 * BLOCK);
}

/// The second failed write has an edge from the first, and the awaited one has an edge from the second.
#[test]
fn so_it_does_before_one_that_shares_no_block_with_it() {
    let second = ((BLOCK + SECTOR) as u64, 2 * BLOCK - SECTOR);
    fail_all_before(vec![(0, 2 * BLOCK), second], 2 * BLOCK + SECTOR..2 * BLOCK + 2 * SECTOR);
}

#[test]
fn a_failed_trim_stays_lost_too() {
    with_cut_off_guest(async |cluster, guest| {
        assert_eq!(guest.zero(0, 2 * BLOCK as u64).await, Err(IoError::TimedOut));
        snapshot_and_heal(cluster).await;
        expect_only(guest, 0..0).await;
    });
}

/// The two meet within a block, which only the first one logs.
#[test]
fn an_awaited_write_keeps_the_bytes_that_an_abandoned_one_has_logged_for_it() {
    with_cut_off_guest(async |cluster, guest| {
        let (rt, later) = (cluster.server(GATEWAY).process.rt(), BLOCK + SECTOR..3 * BLOCK);
        let (start, length) = (later.start, later.len());
        let writes = guest.request(async move |handle| {
            let first = rt.timeout(secs(1), handle.write(0, vec![FAILED; start].into()));
            let (first, second) = join(first, handle.write(start as u64, vec![LATER; length].into())).await;
            (first.is_err(), second)
        });
        let outage = async {
            cluster.sleep(secs(2)).await;
            snapshot_and_heal(cluster).await;
        };
        assert_eq!(join(writes, outage).await.0, (true, Ok(())));
        expect_only(guest, later).await;
    });
}

#[test]
fn an_awaited_write_lands_without_the_bytes_that_it_has_logged_for_an_abandoned_one() {
    with_cut_off_guest(async |cluster, guest| {
        let (rt, end) = (cluster.server(GATEWAY).process.rt(), BLOCK + SECTOR);
        let writes = guest.request(async move |handle| {
            let second = handle.write(end as u64, vec![FAILED; 2 * BLOCK - SECTOR].into());
            let (first, second) =
                join(handle.write(0, vec![LATER; end].into()), rt.timeout(secs(1), second)).await;
            (first, second.is_err())
        });
        let outage = async {
            cluster.sleep(secs(2)).await;
            snapshot_and_heal(cluster).await;
        };
        assert_eq!(join(writes, outage).await.0, (Ok(()), true));
        expect_only(guest, 0..end).await;
    });
}

/// The second awaited write was filled out from the first, and that from the failed one.
#[test]
fn awaited_writes_to_one_block_keep_each_other_s_bytes() {
    with_cut_off_guest(async |cluster, guest| {
        let rt = cluster.server(GATEWAY).process.rt();
        let writes = guest.request(async move |handle| {
            let failed = rt.timeout(secs(1), handle.write(0, vec![FAILED; BLOCK].into()));
            let later = |sector: usize| handle.write((sector * SECTOR) as u64, vec![LATER; SECTOR].into());
            let (failed, second, first) = futures::join!(failed, later(2), later(1));
            (failed.is_err(), second, first)
        });
        let outage = async {
            cluster.sleep(secs(2)).await;
            snapshot_and_heal(cluster).await;
        };
        assert_eq!(join(writes, outage).await.0, (true, Ok(()), Ok(())));
        expect_only(guest, SECTOR..3 * SECTOR).await;
    });
}

/// Each write that fails makes the next one's first block a block to read, and they fail faster than one is read.
#[test]
fn a_run_whose_writes_fail_in_turn_goes_on_once_its_gateway_is_back() {
    with_cut_off_guest(async |cluster, guest| {
        let (rt, gap) = (cluster.server(GATEWAY).process.rt(), secs(1) / 100);
        let run = guest.request(async move |handle| {
            let write = |nth: u32| {
                let bytes = handle.write(u64::from(nth + 1) * BLOCK as u64 - 512, vec![LATER; BLOCK].into());
                rt.timeout(secs(1) + 6 * gap * nth, bytes)
            };
            // The run begins and ends between blocks, so every write has its record without a read.
            let first = rt.timeout(secs(1), handle.write(0, vec![FAILED; BLOCK - 512].into()));
            let last = handle.write(251 * BLOCK as u64 - 512, vec![LATER; 512].into());
            futures::join!(first, futures::future::join_all((0..250).map(write)), last).1
        });
        let outage = async {
            cluster.sleep(secs(2)).await;
            snapshot_and_heal(cluster).await;
            cluster.machine(GATEWAY).set_extra_latency(4 * gap);
        };
        let answered = join(run, outage).await.0.into_iter().filter(|it| matches!(it, Ok(Ok(())))).count();
        assert!(answered >= 50, "only {answered} writes were answered");
    });
}
