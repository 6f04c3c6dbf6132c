//! Ghosts have begun a branch, and no era, when the real hosts come.

use super::*;

const SLOTS: u64 = 8;
const GHOSTS: [usize; 4] = [1, 2, 3, 4];

/// n3 and n4 stay off, and 2 is saved in every slot. They then write with n1 and n2, which are rolled back.
/// No epoch spreads from then on.
async fn haunt(cluster: &Cluster, hosts: usize) -> kelpie_sim::Guest {
    write_block(&create(cluster, "disk", 0).await, 0, 1).await;
    cluster.sleep(2 * QUIET).await;
    let before = [1, 2].map(|node| (node, cluster.machine(node).drive().copy()));
    (3..5).for_each(|node| cluster.machine(node).power_cut());
    (5..hosts).for_each(|host| cluster.start(cluster.add(host)));
    cluster.sleep(secs(30)).await;
    cluster.until_healthy(RECOVERY).await;
    write_slots(&cluster.server(0).open("disk").await.unwrap(), SLOTS, 2).await;
    cluster.sleep(2 * QUIET).await;
    cut_power(cluster);
    before.iter().for_each(|(node, backup)| cluster.machine(*node).drive().restore(backup));

    start(cluster, &GHOSTS).await;
    assert_eq!(resume(cluster, 3).await, Ok(()));
    cluster.halt_agreement(true);
    let guest = open_in_time(cluster, "disk", 3).await.expect("two rollbacks defeat the margin");
    // So that their checkpoint is past every position of the real history.
    for _ in 0..8 * SLOTS {
        write_block(&guest, 0, 3).await;
    }
    cluster.sleep(2 * QUIET).await;
    guest
}

/// Lets the ghosts take on the real epoch, and keeps the real side if that is asked for.
async fn end_haunting(cluster: &Cluster, wait: std::time::Duration) {
    // Or the four would still begin an era, which keeps the two sides apart.
    cluster.machine(4).kill();
    cluster.halt_agreement(false);
    start(cluster, &all_but(cluster, &GHOSTS)).await;
    start(cluster, &[4]).await;
    cluster.sleep(wait).await;
    if status(cluster, 0).await.problems.iter().any(|it| it.contains("two histories")) {
        let nodes = names(cluster, &all_but(cluster, &GHOSTS));
        administer(cluster, ClusterCommand::KeepHistory { nodes }).await;
    }
    expect_slots(&open(cluster, "disk").await, SLOTS, 2).await;
}

/// Bug 2400.
#[test]
fn a_checkpoint_of_ghosts_frees_nothing_however_long_they_keep_their_seats() {
    for (seed, hosts) in [(0, 8), (2, 12)] {
        Cluster::simulate(seed, five_hosts(), async |cluster| {
            drop(haunt(&cluster, hosts).await);
            cluster.sleep(2 * QUIET).await;
            end_haunting(&cluster, secs(120)).await;
        });
    }
}

/// Bug 2403.
#[test]
fn ghosts_that_are_yet_to_get_the_real_epoch_erase_nothing() {
    for seed in 0..2 {
        Cluster::simulate(seed, five_hosts(), async |cluster| {
            let guest = haunt(&cluster, 8).await;
            start(&cluster, &all_but(&cluster, &GHOSTS)).await;
            cluster.sleep(secs(45)).await;
            drop(guest);
            end_haunting(&cluster, secs(40)).await;
        });
    }
}
