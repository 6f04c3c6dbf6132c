//! Clusters at their limits, which are scaled down so that a few nodes and objects meet them.

use std::collections::BTreeSet;

use futures::future::join_all;
use kelpie_env::{Bound, Bounds};
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Error, Refusal};
use kelpie_sim::{Cluster, Layout, run_seed, scaled_bounds};
use strum::VariantArray;

use crate::rig::*;

fn times_reached(cluster: &Cluster, bound: Bound) -> u64 {
    cluster.rt().bounds_reached().get(&bound).copied().unwrap_or(0)
}

async fn problems(cluster: &Cluster) -> String {
    cluster.any_server().await.status().await.unwrap().problems.join("\n")
}

#[test]
fn random_seeds_reach_every_limit_that_a_correct_node_can() {
    // The others keep a node from these two, which every seed asserts.
    let out_of_reach = [Bound::MessageBytes, Bound::CheckpointBytes];
    let mut unmet: BTreeSet<_> =
        Bound::VARIANTS.iter().filter(|bound| !out_of_reach.contains(bound)).collect();
    for seed in (0..1000).filter(|&seed| scaled_bounds(seed).is_some()) {
        let reached = run_seed(seed).bounds_reached;
        unmet.retain(|bound| !reached.contains_key(bound));
        if unmet.is_empty() {
            return;
        }
    }
    panic!("no seed reached {unmet:?}");
}

#[test]
fn a_node_that_all_the_others_are_filling_answers_control_calls_and_keeps_its_disk() {
    const NODES: usize = 24;
    const SLOTS: u64 = 2400;
    // A lane runs 64 requests, and the others ask for eight fetches each.
    let bounds = Bounds { lane_divisor: 128, long_calls: 8, ..Bounds::STANDARD };
    Cluster::simulate(1, Layout { bounds, ..Layout::of(NODES) }, async |cluster| {
        execute(&cluster, "data", DiskCommand::Create { size: SLOTS * SLOT }).await;
        let guest = open_reserved(&cluster, "data", cluster.any_server().await.index).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(4 * QUIET).await;
        // So slow that the sources give up on most of the fetches that they ask for.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(4096) }).await;

        let newcomer = cluster.add(NODES);
        cluster.start(newcomer);
        cluster.sleep(secs(5)).await;
        let idle = create(&cluster, "vm", newcomer).await;
        for _ in 0..20 {
            cluster.sleep(secs(6)).await;
            let status = cluster.server(0).status().await.unwrap();
            assert!(status.nodes.iter().all(|node| node.reporting), "{:?}", status.problems);
            assert!(status.recovery.objects_left > 0, "the filling is over too soon to show anything");
            let second = cluster.server(1).open("vm").await.err();
            assert!(matches!(second, Some(Error::Refused(Refusal::InUse { .. }))), "{second:?}");
        }
        assert!(times_reached(&cluster, Bound::LongCalls) > 0);
        write_slots(&idle, 1, 2).await;

        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "data").await;
    });
}

#[test]
fn what_many_snapshots_need_of_many_objects_is_sent_in_pieces() {
    const SLOTS: u64 = 64;
    let bounds = Bounds { message_bytes: 768 << 10, batch_bytes: 32 << 10, pins: 8192, ..Bounds::STANDARD };
    Cluster::simulate(1, Layout { bounds, cache_size: 1 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "vm", 0).await;
        let write_everywhere = async |offset, number| {
            let writes = (0..SLOTS).map(|slot| guest.write(slot * SLOT + offset, block(number)));
            assert!(join_all(writes).await.iter().all(Result::is_ok));
        };
        // So many separate runs that each pin takes a whole bitmap.
        for run in 0..40 {
            write_everywhere(2 * run * BLOCK as u64, 1).await;
        }
        for number in 0..100 {
            write_everywhere(0, number).await;
            snapshot(&cluster, "vm", &format!("s{number}")).await;
        }
        cluster.sleep(QUIET).await;

        execute(&cluster, "vm", DiskCommand::DeleteSnapshot { snapshot: "s50".into() }).await;
        cluster.sleep(secs(1)).await;
        let report = cluster.server(0).call(async |node| node.check_leaks(false).await).await;
        assert_eq!(report.unwrap().unwrap().leaked, 0);
        assert_eq!(times_reached(&cluster, Bound::MessageBytes), 0);
        expect_slots(&open(&cluster, "vm@s51").await, SLOTS, 51).await;
    });
}

#[test]
fn small_writes_far_apart_are_charged_for_their_inode_pages() {
    const WRITES: u64 = 512;
    const PAGE: u64 = 128 * SLOT;
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        execute(&cluster, "vm", DiskCommand::Create { size: WRITES * PAGE }).await;
        let guest = open_reserved(&cluster, "vm", 0).await;
        let charged =
            async || cluster.server(0).call(async |node| node.metrics().await.dirty_bytes).await.unwrap();
        let mut charges = Vec::new();
        for stride in [BLOCK as u64, PAGE] {
            for number in 0..WRITES {
                guest.write(number * stride, block(1)).await.unwrap();
            }
            charges.push(charged().await / (WRITES * BLOCK as u64));
            cluster.sleep(2 * QUIET).await;
            assert_eq!(charged().await, 0);
        }
        assert_eq!(charges, [1, 2], "in whole multiples of the data");
    });
}

/// Whoever takes the disk over must look at every slot that each trim in the tail spans.
#[test]
fn trims_of_holes_are_charged_for_their_length() {
    const TRIM: u64 = 4 << 30;
    let layout = Layout { cache_size: 256 << 20, drives: 1, ..Layout::of(3) };
    Cluster::simulate(1, layout, async |cluster| {
        execute(&cluster, "vm", DiskCommand::Create { size: 2 * TRIM }).await;
        let guest = cluster.server(0).open("vm").await.unwrap();
        let drives: Vec<_> =
            cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()).collect();
        // No checkpoint can cover this write, so the tail only grows.
        drives.iter().for_each(|drive| drive.freeze());
        guest.write(TRIM, block(1)).await.unwrap();
        let mut trims = 0;
        while cluster.rt().timeout(secs(1), guest.zero(0, TRIM)).await.is_ok() {
            trims += 1;
            assert!(trims * (TRIM / SLOT) < 10_000_000, "the tail spans too many slots");
        }
        assert!(trims > 1000, "only {trims} trims were taken");
        drives.iter().for_each(|drive| drive.mend());
        cluster.machine(0).kill();
        cluster.start(0);
        assert_eq!(read_number(&open(&cluster, "vm").await, TRIM).await, 1);
    });
}

#[test]
fn a_disk_whose_state_outgrows_a_checkpoint_is_stopped_and_can_be_deleted() {
    // As if a release had got the limit on snapshots wrong.
    let bounds = Bounds { checkpoint_bytes: 4096, ..Bounds::STANDARD };
    Cluster::simulate(1, Layout { bounds, ..Layout::of(5) }, async |cluster| {
        write_slots(&create(&cluster, "vm", 0).await, 2, 1).await;
        for number in 0.. {
            let snapshot = format!("{number:0128}");
            if cluster.server(1).execute("vm", DiskCommand::CreateSnapshot { snapshot }).await.is_err() {
                break;
            }
            assert!(number < 100, "nothing stops it");
            cluster.sleep(secs(1)).await;
        }
        expect_stopped_and_delete(&cluster, "its state takes").await;
    });
}

/// Shows that `vm` is stopped at every node and across restarts, that another disk isn't, and that it can go.
async fn expect_stopped_and_delete(cluster: &Cluster, cause: &str) {
    for _ in 0..2 {
        cluster.nodes().for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        let problems = problems(cluster).await;
        assert!(problems.contains(&format!("disk vm is stopped, because {cause}")), "{problems}");
        for index in cluster.nodes() {
            let refusal = cluster.server(index).open("vm").await.err();
            assert!(matches!(refusal, Some(Error::Refused(Refusal::Stopped { .. }))), "{refusal:?}");
        }
    }
    write_slots(&create(cluster, "other", 2).await, 1, 1).await;
    for disk in ["vm", "other"] {
        execute(cluster, disk, DiskCommand::Delete { with_snapshots: true }).await;
    }
    cluster.until_empty(RECOVERY).await;
}

#[cfg(feature = "sabotage")]
mod garbled {
    use kelpie_env::sabotage::{self, Rule};

    use super::*;

    #[test]
    fn a_record_that_cannot_be_decoded_stops_one_disk() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let guest = create(&cluster, "vm", 0).await;
            write_slots(&guest, 2, 1).await;
            cluster.sleep(QUIET).await;
            sabotage::set(&[Rule::GarbleDiskRecords]);
            write_slots(&guest, 1, 2).await;
            sabotage::set(&[]);
            expect_stopped_and_delete(&cluster, "its record").await;
        });
    }

    /// Every log changes hands while its keepers lie, and must be taken over once they have stopped.
    fn survives_absurd_replies(lie: Rule) {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            write_slots(&create(&cluster, "vm", 0).await, 2, 1).await;
            sabotage::set(&[lie]);
            cluster.nodes().for_each(|index| cluster.start(index));
            cluster.sleep(secs(20)).await;
            sabotage::set(&[]);
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&open(&cluster, "vm").await, 2, 1).await;
        });
    }

    #[test]
    fn a_keeper_that_reports_an_absurd_round_aborts_no_node() {
        survives_absurd_replies(Rule::ReportLastRound);
    }

    #[test]
    fn a_keeper_that_reports_an_absurd_position_aborts_no_node() {
        survives_absurd_replies(Rule::ReportLastPosition);
    }

    #[test]
    fn a_checkpoint_that_cannot_be_decoded_stops_one_catalog_shard() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let create = DiskCommand::Create { size: SIZE };
            sabotage::set(&[Rule::GarbleShardCheckpoints]);
            execute(&cluster, "vm", create.clone()).await;
            cluster.sleep(QUIET).await;
            sabotage::set(&[]);
            cluster.nodes().for_each(|index| cluster.start(index));
            cluster.sleep(secs(30)).await;

            let problems = problems(&cluster).await;
            assert_eq!(problems.matches("is stopped, because its checkpoint").count(), 1, "{problems}");
            assert!(problems.contains("catalog shard"), "{problems}");
            assert_eq!(cluster.server(0).open("vm").await.err(), Some(Error::Unavailable));
            // This name is in another shard.
            execute(&cluster, "other", create).await;
            write_slots(&open(&cluster, "other").await, 1, 1).await;
        });
    }
}

/// Bug 3462. No epoch can say that the two are down, so all the others look for a way to them.
#[test]
fn relayed_pings_to_dead_hosts_leave_room_for_a_resume() {
    let bounds = Bounds { lane_divisor: 512, requests_per_peer: 8, long_calls: 1, ..Bounds::STANDARD };
    for seed in 0..12 {
        Cluster::simulate(seed, Layout { bounds, ..Layout::of(6) }, async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 4, 1).await;
            cluster.nodes().for_each(|it| cluster.machine(it).power_cut());
            (0..2).for_each(|it| cluster.machine(it).set_isolated(true));
            (2..6).for_each(|it| cluster.start(it));
            cluster.sleep(secs(3)).await;
            let outcome =
                cluster.server(2).administer(kelpie_node_api::ClusterCommand::ResumeWithoutMargin).await;
            assert_eq!(outcome, Some(Ok(())), "seed {seed}");
        });
    }
}

/// A delete goes to the disk's writer, which then calls the catalog. Both calls may need the same relay.
#[test]
fn a_relayed_call_does_not_take_the_place_of_one_that_it_waits_for() {
    let bounds = Bounds { long_calls: 1, ..Bounds::STANDARD };
    Cluster::simulate(1, Layout { bounds, ..Layout::of(3) }, async |cluster| {
        cluster.world.cut(&cluster.machine(0), &cluster.machine(1));
        for (caller, writer) in [(0, 1), (1, 0)].repeat(8) {
            let name = format!("disk{}", cluster.random().u64());
            drop(create(&cluster, &name, writer).await);
            let began = cluster.rt().now();
            let outcome =
                cluster.server(caller).execute(&name, DiskCommand::Delete { with_snapshots: false }).await;
            let took = cluster.rt().now() - began;
            assert!(outcome.is_ok() && took < secs(4), "{outcome:?} after {took:?}");
        }
    });
}

#[test]
fn a_second_client_is_refused_at_once_while_commands_fill_the_disks_node() {
    let bounds = Bounds { long_calls: 1, ..Bounds::STANDARD };
    Cluster::simulate(1, Layout { bounds, ..Layout::of(6) }, async |cluster| {
        let _guest = create(&cluster, "vm", 0).await;
        let image = create(&cluster, "image", 5).await;
        write_slots(&image, 1, 1).await;
        snapshot(&cluster, "image", "s").await;
        execute(&cluster, "clone", DiskCommand::Clone { parent: "image".into(), snapshot: "s".into() }).await;
        let clone = cluster.server(0).open("clone").await.unwrap();
        // Each of these waits for write-back, and holds its place until its time is up.
        cluster.world.lose_calls_to(Some(kelpie_peers::Kind::Merge as u8));
        write_slots(&clone, 2, 2).await;
        let flatten = async |sender| loop {
            assert_ne!(cluster.server(sender).execute("clone", DiskCommand::Flatten).await, Ok(()));
        };
        let second_clients = async {
            for _ in 0..5 {
                cluster.sleep(secs(2)).await;
                let began = cluster.rt().now();
                let outcome = cluster.server(1).open("vm").await.err();
                assert!(matches!(outcome, Some(Error::Refused(Refusal::InUse { .. }))), "{outcome:?}");
                assert!(cluster.rt().now() - began < secs(1), "it took {:?}", cluster.rt().now() - began);
            }
        };
        kelpie_env::race(second_clients, async { drop::<Vec<()>>(join_all((2..5).map(flatten)).await) })
            .await;
        assert!(times_reached(&cluster, Bound::LongCalls) > 0);
    });
}
