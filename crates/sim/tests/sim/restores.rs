//! A whole cluster goes back to Monday's backup, and saves new writes. Then one host turns up with Tuesday's files.

use kelpie_fake::{Drive, DriveImage};
use kelpie_front::{CacheMode, ClusterCommand};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const SLOTS: u64 = 16;
const LATE: usize = 2;
const MONDAY: u64 = 1;
const TUESDAY: u64 = 2;
const WEDNESDAY: u64 = 3;

type Restore = fn(&Drive, &DriveImage);

async fn save(cluster: &Cluster, day: u64) {
    write_slots(&open(cluster, "disk").await, SLOTS, day).await;
    cluster.sleep(2 * QUIET).await;
}

fn back_up(cluster: &Cluster) -> Vec<DriveImage> {
    cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect()
}

/// Gives both days' backups. Each restart between them makes an epoch.
async fn live_until_tuesday(cluster: &Cluster, restarts: usize) -> [Vec<DriveImage>; 2] {
    drop(create(cluster, "disk", CacheMode::Writethrough, 0).await);
    save(cluster, MONDAY).await;
    let monday = back_up(cluster);
    for _ in 0..restarts {
        cluster.start(0);
        cluster.sleep(QUIET).await;
        cluster.until_healthy(RECOVERY).await;
    }
    for _ in 0..3 {
        save(cluster, TUESDAY).await;
    }
    let tuesday = back_up(cluster);
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    [monday, tuesday]
}

fn restore(cluster: &Cluster, node: usize, how: Restore, backups: &[DriveImage]) {
    cluster.machine(node).power_cut();
    how(&cluster.machine(node).drive(), &backups[node]);
    cluster.start(node);
}

async fn restore_all(cluster: &Cluster, backups: &[DriveImage]) {
    cluster.nodes().for_each(|node| restore(cluster, node, Drive::restore_files, backups));
    cluster.sleep(secs(10)).await;
    administer(cluster, ClusterCommand::ConfirmVoter).await;
    cluster.until_healthy(RECOVERY).await;
}

async fn expect_wednesday(cluster: &Cluster) {
    cluster.sleep(secs(30)).await;
    for server in cluster.nodes().filter(|&node| node != LATE).map(|node| cluster.server(node)) {
        let guest = server.open("disk").await.expect("the undone history is back: the disk won't open");
        for slot in 0..SLOTS {
            let is_right = guest.read(slot * SLOT, BLOCK).await.is_ok_and(|it| it == block(WEDNESDAY));
            assert!(is_right, "the undone history is back in slot {slot}");
        }
    }
}

/// The refusal's advice is followed.
async fn expect_refusal(cluster: &Cluster) {
    expect_wednesday(cluster).await;
    assert!(cluster.member(LATE).exit_reason().is_some_and(|it| it.contains("restored to a backup")));
    cluster.destroy(LATE);
    cluster.start(LATE);
    cluster.sleep(secs(10)).await;
    cluster.until_healthy(RECOVERY).await;
    expect_wednesday(cluster).await;
    expect_three_copies(cluster, "disk").await;
}

#[test]
fn a_host_that_is_restored_to_a_later_backup_than_its_cluster_is_refused() {
    for restarts in [1, 12] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let [monday, tuesday] = live_until_tuesday(&cluster, restarts).await;
            restore_all(&cluster, &monday).await;
            save(&cluster, WEDNESDAY).await;
            restore(&cluster, LATE, Drive::restore_files, &tuesday);
            expect_refusal(&cluster).await;
        });
    }
}

/// It runs on its stored epoch, and has offers for the others as soon as it reaches them.
#[test]
fn a_host_with_later_files_that_starts_out_of_reach_gives_nothing_to_the_others() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            let [monday, tuesday] = live_until_tuesday(&cluster, 1).await;
            restore_all(&cluster, &monday).await;
            save(&cluster, WEDNESDAY).await;
            cluster.halt_agreement(true);
            cluster.machine(LATE).set_isolated(true);
            restore(&cluster, LATE, Drive::restore, &tuesday);
            cluster.sleep(secs(5)).await;
            cluster.machine(LATE).set_isolated(false);
            cluster.sleep(secs(20)).await;
            cluster.halt_agreement(false);
            expect_refusal(&cluster).await;
        });
    }
}

#[test]
fn a_host_that_was_removed_instead_of_restored_cannot_rejoin_with_its_later_files() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, _] = live_until_tuesday(&cluster, 1).await;
        let others = cluster.nodes().filter(|&node| node != LATE);
        others.for_each(|node| restore(&cluster, node, Drive::restore_files, &monday));
        cluster.sleep(secs(10)).await;
        let nodes = vec![cluster.member(LATE).name.clone()];
        administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
        cluster.until_healthy(RECOVERY).await;
        save(&cluster, WEDNESDAY).await;
        for _ in 0..2 {
            cluster.prepare_to_rejoin(LATE).await;
            cluster.start(LATE);
            cluster.sleep(secs(10)).await;
        }
        expect_refusal(&cluster).await;
    });
}

#[test]
fn a_host_may_go_back_again_to_the_backup_that_its_cluster_was_restored_to() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, _] = live_until_tuesday(&cluster, 1).await;
        restore_all(&cluster, &monday).await;
        save(&cluster, WEDNESDAY).await;
        restore(&cluster, LATE, Drive::restore_files, &monday);
        expect_wednesday(&cluster).await;
        assert_eq!(cluster.member(LATE).exit_reason(), None);
        cluster.until_healthy(RECOVERY).await;
    });
}

// Known issue: bug 700.
#[test]
#[should_panic(expected = "the undone history is back")]
fn later_files_of_the_very_epoch_that_was_restored_overwrite_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, tuesday] = live_until_tuesday(&cluster, 0).await;
        restore_all(&cluster, &monday).await;
        save(&cluster, WEDNESDAY).await;
        restore(&cluster, LATE, Drive::restore_files, &tuesday);
        expect_wednesday(&cluster).await;
    });
}

// Known issue: bug 700.
#[test]
#[should_panic(expected = "the undone history is back")]
fn later_files_overwrite_nothing_in_a_cluster_that_went_back_to_snapshots_of_its_volumes() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, tuesday] = live_until_tuesday(&cluster, 1).await;
        cluster.nodes().for_each(|node| restore(&cluster, node, Drive::restore, &monday));
        cluster.until_healthy(RECOVERY).await;
        save(&cluster, WEDNESDAY).await;
        restore(&cluster, LATE, Drive::restore, &tuesday);
        expect_wednesday(&cluster).await;
    });
}
