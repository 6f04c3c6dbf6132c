//! A disk depends on few hosts: for its data, to be opened, and to be deleted.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_node_api::{ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_types::{DiskId, DiskLayout};

use crate::rig::*;

const SPAN: u64 = 100 << 30;

async fn id(cluster: &Cluster, disk: &str) -> DiskId {
    let disks = cluster.any_server().await.call(async |node| node.disks().await).await.unwrap().unwrap();
    DiskId(disks.iter().find(|it| it.name == disk).unwrap().id)
}

async fn make(cluster: &Cluster, disk: &str, size: u64) -> Guest {
    execute(cluster, disk, DiskCommand::Create { size }).await;
    cluster.server(0).open(disk).await.unwrap()
}

async fn delete(cluster: &Cluster, disk: &str) {
    execute(cluster, disk, DiskCommand::Delete { with_snapshots: true }).await;
}

/// How many copies each node has, if it has any.
async fn copies(cluster: &Cluster) -> Vec<u64> {
    let nodes = cluster.server(0).status().await.unwrap().nodes;
    nodes.iter().map(|node| node.objects).filter(|&count| count > 0).collect()
}

async fn calls(cluster: &Cluster) -> BTreeMap<String, u64> {
    let mut all = BTreeMap::new();
    for node in cluster.nodes() {
        let metrics = cluster.server(node).call(async |node| node.metrics().await).await.unwrap();
        metrics.peer_calls.into_iter().for_each(|(kind, count)| *all.entry(kind).or_default() += count);
    }
    all
}

async fn calls_during<T>(cluster: &Cluster, work: impl Future<Output = T>) -> (BTreeMap<String, u64>, T) {
    let (before, outcome) = (calls(cluster).await, work.await);
    let mut made = calls(cluster).await;
    made.iter_mut().for_each(|(kind, count)| *count -= before.get(kind).unwrap_or(&0));
    made.retain(|_, count| *count > 0);
    (made, outcome)
}

#[test]
fn disks_and_clones_are_striped_only_after_the_upgrade_and_old_ones_stay_whole() {
    Cluster::simulate(
        0,
        Layout { newest_format: 11, repair_after: secs(5), ..Layout::of(7) },
        async |cluster| {
            let clone_of = |parent: &str| DiskCommand::Clone { parent: parent.into(), snapshot: "s".into() };
            write_slots(&create(&cluster, "old", 0).await, 70, 1).await;
            snapshot(&cluster, "old", "s").await;
            // Every node has the new release, and may yet go back.
            cluster.newest_format.set(12);
            for node in cluster.nodes() {
                cluster.start(node);
                cluster.until_healthy(RECOVERY).await;
            }
            execute(&cluster, "early", clone_of("old")).await;
            cluster.upgrade().await;
            execute(&cluster, "late", clone_of("old")).await;
            write_slots(&open(&cluster, "late").await, 40, 2).await;
            snapshot(&cluster, "late", "s").await;

            // From here on, ids have random high bits.
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.until_healthy(RECOVERY).await;
            execute(&cluster, "last", clone_of("late")).await;
            write_slots(&open(&cluster, "last").await, 10, 3).await;
            let ids = join_all(["old", "early", "late", "last"].map(|disk| id(&cluster, disk))).await;
            assert_eq!(Vec::from_iter(ids.iter().map(|id| id.0 & 0xf0)), [0, 0, 0x10, 0x10]);
            assert!(ids[3].0 > 1 << 32 && ids[3].layout() == DiskLayout::Striped);

            cluster.sleep(QUIET).await;
            [5, 6].into_iter().for_each(|node| cluster.destroy(node));
            administer(&cluster, ClusterCommand::Remove { nodes: vec!["n5".into(), "n6".into()], yes: true })
                .await;
            cluster.until_healthy(RECOVERY).await;
            for (disk, ends) in [("old", [0, 0]), ("early", [0, 0]), ("late", [0, 40]), ("last", [10, 40])] {
                let guest = open(&cluster, disk).await;
                for slot in 0..70 {
                    let expected = 1 + ends.iter().filter(|&&end| slot < end).count() as u64;
                    assert_eq!(read_number(&guest, slot * SLOT).await, expected, "slot {slot} of {disk}");
                }
                expect_three_copies(&cluster, disk).await;
            }
            for disk in ["old", "late", "early", "last"] {
                delete(&cluster, disk).await;
            }
            cluster.until_empty(RECOVERY).await;
        },
    );
}

#[test]
fn a_disk_is_stored_opened_and_deleted_without_most_of_a_large_cluster() {
    const HOSTS: usize = 200;
    Cluster::simulate(0, Layout { racks: 20, ..Layout::of(HOSTS) }, async |cluster| {
        let guest = make(&cluster, "disk", SPAN).await;
        for slot in (0..SPAN / SLOT).step_by(53) {
            write_block(&guest, slot * SLOT, 1).await;
        }
        snapshot(&cluster, "disk", "s").await;
        drop(guest);
        let export = reserve_at(&cluster, "disk", 1).await;
        cluster.sleep(2 * QUIET).await;
        assert!((64..=96).contains(&copies(&cluster).await.len()));

        let (mut made, guest) = calls_during(&cluster, async { cluster.server(1).open(&export).await }).await;
        // Audits go on meanwhile, and read marks too.
        made.retain(|kind, _| !["ping", "readmark", "read", "catalog"].contains(&&**kind));
        assert!(made.values().sum::<u64>() <= 24, "{made:?}");
        drop(guest.unwrap());
        release(&cluster, "disk", 1).await;

        let deletion = async {
            delete(&cluster, "disk").await;
            cluster.sleep(secs(1)).await
        };
        let (made, ()) = calls_during(&cluster, deletion).await;
        assert!(made["free"] <= 160 && copies(&cluster).await.is_empty(), "{made:?}");
    });
}

/// Its next audit would find them too, but by then it would have handed them all to the new homes.
#[test]
fn an_earlier_home_frees_a_deleted_disk_that_it_is_not_told_of_and_hands_none_of_it_on() {
    Cluster::simulate(0, Layout::of(6), async |cluster| {
        write_slots(&make(&cluster, "disk", SIZE).await, 64, 1).await;
        // Once it has been through its copies, a node no longer takes itself to have been away.
        cluster.sleep(secs(30)).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        administer(&cluster, ClusterCommand::Drain { node: "n5".into(), on: true }).await;
        cluster.sleep(QUIET).await;
        delete(&cluster, "disk").await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(3)).await;
        let status = cluster.server(0).status().await.unwrap();
        assert_eq!((copies(&cluster).await, status.recovery.bytes_copied), (vec![], 0));
    });
}

#[test]
fn a_disk_that_a_rollback_has_made_smaller_is_freed_wherever_it_has_been() {
    Cluster::simulate(0, Layout { racks: 20, ..Layout::of(100) }, async |cluster| {
        drop(make(&cluster, "disk", SIZE).await);
        snapshot(&cluster, "disk", "small").await;
        execute(&cluster, "disk", DiskCommand::Resize { size: 4 * SPAN }).await;
        let guest = open(&cluster, "disk").await;
        for slot in (1..4).flat_map(|span| (0..32).map(move |slot| span * SPAN / SLOT + slot)) {
            write_block(&guest, slot * SLOT, 1).await;
        }
        drop(guest);
        snapshot(&cluster, "disk", "large").await;
        execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "small".into() }).await;
        cluster.sleep(QUIET).await;
        delete(&cluster, "disk").await;
        cluster.sleep(secs(1)).await;
        assert_eq!(copies(&cluster).await, [0; 0]);
    });
}

#[test]
fn a_wrong_token_neither_takes_the_log_from_its_writer_nor_asks_for_it() {
    Cluster::simulate(0, Layout::of(8), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let keepers = locate(&cluster, "disk").await.0;
        let others = Vec::from_iter(cluster.nodes().filter(|node| !keepers.contains(node)));
        let ended = reserve_at(&cluster, "disk", others[0]).await;
        let guest = open_reserved(&cluster, "disk", others[1]).await;
        write_block(&guest, 0, 1).await;
        let (made, refused) =
            calls_during(&cluster, async { cluster.server(others[0]).open(&ended).await }).await;
        let kinds = BTreeSet::from_iter(made.keys().map(String::as_str));
        assert!(refused.is_err() && kinds.is_disjoint(&["brief", "iswriting", "yield"].into()), "{made:?}");
        assert_eq!(read_number(&guest, 0).await, 1);
    });
}

#[test]
fn a_restart_compares_many_full_partitions_with_a_few_calls_and_repairs_those_that_differ() {
    Cluster::simulate(0, Layout::of(4), async |cluster| {
        let guest = make(&cluster, "disk", SPAN).await;
        stream::iter(0..16_000).for_each_concurrent(64, |slot| write_block(&guest, slot * SLOT, 1)).await;
        cluster.sleep(2 * QUIET).await;
        cluster.start(3);
        cluster.sleep(QUIET).await;
        cluster.until_healthy(RECOVERY).await;
        let compares = cluster.server(3).call(async |node| node.metrics().await).await.unwrap().peer_calls;
        let compares = BTreeMap::from_iter(compares);
        assert!(compares["compare"] <= 6 && !compares.contains_key("offer"), "{compares:?}");

        cluster.machine(3).kill();
        write_slots(&guest, 8, 2).await;
        cluster.sleep(secs(20)).await;
        cluster.start(3);
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}
