//! Nothing is called lost that isn't needed, or that merely can't be looked at.

use kelpie_node_api::{CheckOptions, ClusterCommand, Control};
use kelpie_peers::Kind;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

/// All that the status says in that time.
async fn problems_during(cluster: &Cluster, seconds: u64) -> String {
    let mut said = std::collections::BTreeSet::new();
    for _ in 0..seconds {
        cluster.sleep(secs(1)).await;
        said.extend(cluster.any_server().await.status().await.unwrap().problems);
    }
    Vec::from_iter(said).join("\n")
}

/// Nothing frees the torn block while the catalog can't be searched for the disk's clones.
#[test]
fn write_back_that_is_torn_on_every_holder_is_not_called_a_loss() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        create(&cluster, "disk", 0).await.write(0, block(1).repeat(2)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let (keepers, holders) = locate(&cluster, "disk").await;
        let gateway = cluster.nodes().find(|node| !keepers.contains(node)).unwrap();
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        write_block(&guest, 2 * BLOCK as u64, 2).await;
        // The checkpoint's record never commits.
        cluster.world.lose_calls_to(Some(Kind::Append as u8));
        cluster.sleep(QUIET).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for &node in &holders {
            rot_block(&cluster, node, 2);
            cluster.machine(node).drive().remove_file("change-times");
        }
        cluster.world.lose_calls_to(Some(Kind::Catalog as u8));
        cluster.nodes().for_each(|node| cluster.start(node));
        let said = problems_during(&cluster, 120).await;
        assert!(!said.contains("no node has intact"), "a false alarm: {said}");
        assert!(problems_during(&cluster, 1).await.contains("damaged blocks"), "it was freed too early");
        let leaving = [cluster.member(gateway).name.clone()];
        let stakes =
            cluster.server(0).call(async move |node| node.stakes(&leaving).await).await.unwrap().unwrap();
        assert!(stakes.last_copies.is_empty() && stakes.unexamined.is_empty(), "{stakes:?}");

        cluster.world.lose_calls_to(None);
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        let guest = open(&cluster, "disk").await;
        assert!(guest.read(0, 3 * BLOCK).await.unwrap() == [block(1), block(1), block(2)].concat());
    });
}

#[test]
fn write_back_that_is_slow_is_not_called_a_loss() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 4, 1).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.world.delay_calls_to(Some((Kind::Merge as u8, secs(100))));
        cluster.nodes().for_each(|node| cluster.start(node));
        let said = problems_during(&cluster, 90).await;
        assert!(!said.contains("data is lost"), "a false alarm: {said}");
        assert!(said.contains("can't be looked over yet") && said.contains(": disk;"), "{said}");
        cluster.world.delay_calls_to(None);
        cluster.until_healthy(2 * RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 4, 1).await;
    });
}

/// Slow answers stand in for thousands of snapshots, whose roots are read for each region of the disk.
#[test]
fn a_survey_that_takes_over_ten_minutes_for_one_disk_ends() {
    const REGION: u64 = 256 << 30;
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", kelpie_node_api::DiskCommand::Create { size: 128 * REGION }).await;
        let guest = open(&cluster, "disk").await;
        for region in 0..128 {
            write_block(&guest, region * REGION, 1).await;
        }
        cluster.sleep(2 * QUIET).await;
        cluster.world.delay_calls_to(Some((Kind::Inspect as u8, secs(8))));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(620)).await;
        assert!(problems_during(&cluster, 1).await.contains("looked over"), "it was quick");
        cluster.until_healthy(secs(4000)).await;
    });
}

/// Bug 2113.
#[test]
fn a_disk_whose_list_of_snapshots_is_gone_is_called_a_loss() {
    Cluster::simulate(1, Layout { drives: 1, ..Layout::of(3) }, async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        for nth in 0..300 {
            snapshot(&cluster, "disk", &format!("s{nth}")).await;
        }
        cluster.sleep(4 * QUIET).await;
        for machine in cluster.nodes().map(|node| cluster.machine(node)) {
            machine.kill();
            machine.mount_new("/drives/0");
        }
        cluster.nodes().for_each(|node| cluster.start(node));
        let said = problems_during(&cluster, 120).await;
        assert!(said.contains("data is lost"), "{said}");
    });
}

/// Bug 2420. Three hosts have an object's start, three a patch that replaces all of that, and three a later patch.
#[test]
fn a_block_that_only_two_patches_together_can_serve_is_not_called_lost() {
    Cluster::simulate(0, Layout { drives: 1, ..Layout::of(9) }, async |cluster| {
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let (guest, drive) =
            (create(&cluster, "disk", 0).await, |it| cluster.machine(it).drives()[1].clone());
        for (turn, index) in [0, 0, 1].into_iter().enumerate() {
            cluster.nodes().map(drive).for_each(|it| it.set_capacity(it.used_space()));
            (3 * turn..3 * turn + 3).map(drive).for_each(|it| it.mend());
            write_block(&guest, index * BLOCK as u64, 1 + turn as u64).await;
            cluster.sleep(8 * QUIET).await;
        }
        drop(guest);
        let at_stake = async |hosts: std::ops::Range<usize>| {
            let names = Vec::from_iter(hosts.map(|it| format!("n{it}")));
            let stakes = cluster.server(0).call(async move |node| node.stakes(&names).await).await;
            stakes.unwrap().unwrap().last_copies.len()
        };
        let alarms = [at_stake(0..3).await, at_stake(3..6).await, at_stake(6..9).await];

        for node in 0..3 {
            cluster.machine(node).kill();
            cluster.machine(node).mount_new("/drives/0");
            cluster.start(node);
        }
        cluster.sleep(secs(20)).await;
        let check = cluster.server(0);
        let check =
            check.call(async |node| node.check_disk("disk", kelpie_node_api::CheckOptions::PLAIN).await);
        let report = check.await.unwrap().unwrap();
        assert!(
            open(&cluster, "disk").await.read(0, 2 * BLOCK).await.unwrap() == [block(2), block(3)].concat()
        );
        assert_eq!((alarms, report.lost), ([0, 1, 1], 0), "{report:?}");
        cluster.nodes().map(drive).for_each(|it| it.mend());
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
    });
}

/// Bug 4248. Recovery is paused, as if it had much else to do.
#[test]
pub fn damage_in_a_block_that_was_replaced_while_its_holder_was_away_is_not_called_a_loss() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        create(&cluster, "disk", 0).await.write(0, [1, 2].map(block).concat()).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let away = locate(&cluster, "disk").await.1[0];
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster.machine(away).kill();
        rot_block(&cluster, away, 2);
        // It reads its store for damage when it starts.
        cluster.machine(away).drive().remove_file("change-times");
        write_block(&open(&cluster, "disk").await, BLOCK as u64, 3).await;
        cluster.sleep(secs(20)).await;
        cluster.start(away);
        cluster.sleep(secs(10)).await;
        cluster.server(away).call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await).await;
        let said = problems_during(&cluster, 60).await;
        assert!(said.contains("damaged blocks") && !said.contains("no node has intact"), "{said}");
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}
