//! A data directory that is emptied under its running node, whose open files go on working.

use kelpie_node_api::Health;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

#[test]
fn an_idle_node_whose_folder_is_emptied_stops_counting_and_is_refilled() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 1, 1).await;
        cluster.sleep(4 * QUIET).await;
        let holders = locate(&cluster, "disk").await.1;
        let emptied = holders[0];
        cluster.machine(emptied).drive().wipe();
        cluster.sleep(secs(5)).await;
        let health = cluster.server(holders[1]).status().await.unwrap().health;
        assert_ne!(health, Health::Ok, "deleted files count as a copy");
        assert!(cluster.member(emptied).exit_reason().unwrap().contains("removed or replaced"));

        cluster.start(emptied);
        cluster.until_healthy(RECOVERY).await;
        holders[1..].iter().for_each(|&index| cluster.destroy(index));
        holders.iter().for_each(|&index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 1, 1).await;
    });
}

/// With three hosts, a saved write needs every one.
#[test]
fn no_write_is_saved_in_files_that_have_just_been_deleted() {
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 1).await;
        cluster.machine(2).drive().wipe();
        let write = cluster.rt().timeout(secs(5), guest.write(0, block(2))).await;
        assert!(write.is_err(), "a write was answered with two copies");
        cluster.start(2);
        cluster.confirm_voters().await;
        cluster.until_healthy(RECOVERY).await;
        assert!(matches!(read_number(&guest, 0).await, 1 | 2));
    });
}

/// Nothing tells this from a host that was reinstalled. The member that it replaces loses only its place.
#[test]
fn an_empty_folder_that_is_started_under_a_stopped_members_name_costs_no_data() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 20, 1).await;
        cluster.sleep(4 * QUIET).await;
        let (replaced, usurper) = (5, cluster.add_named("n5".into(), 6));
        [replaced, 6].into_iter().for_each(|node| cluster.machine(node).kill());
        cluster.sleep(secs(10)).await;
        cluster.start(usurper);
        cluster.sleep(secs(30)).await;
        [replaced, 6].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30)).await;
        assert!(cluster.member(replaced).exit_reason().is_some_and(|reason| reason.contains("replaced")));

        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        expect_slots(&cluster.server(1).open("disk").await.unwrap(), 20, 1).await;
    });
}
