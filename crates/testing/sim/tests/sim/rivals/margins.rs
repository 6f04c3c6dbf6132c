//! One folder goes back unseen, beside hosts that have been off for long. Nobody waives the margin.

use super::*;

/// The `asleep` go off one by one, and 2 is saved without them. After a power cut they start with n0, which is back
/// on its folder of the time when `backup_after` of them had gone.
fn wake_with_one_rollback(founders: usize, asleep: &[usize], backup_after: usize) {
    let layout = Layout { repair_after: secs(10), trust_drives: true, ..Layout::of(founders) };
    Cluster::simulate(0, layout, async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        let mut backups = vec![cluster.machine(0).drive().copy()];
        for &node in asleep {
            cluster.start(cluster.add(cluster.size()));
            cluster.sleep(secs(2)).await;
            cluster.machine(node).power_cut();
            cluster.sleep(secs(30)).await;
            cluster.until_healthy(RECOVERY).await;
            backups.push(cluster.machine(0).drive().copy());
        }
        expect_nothing_stale(&cluster, &backups[backup_after], asleep).await;
    });
}

async fn expect_nothing_stale(cluster: &Cluster, backup: &kelpie_sim_env::DriveImage, asleep: &[usize]) {
    write_block(&cluster.server(0).open("disk").await.unwrap(), 0, 2).await;
    cluster.sleep(2 * QUIET).await;
    cut_power(cluster);
    cluster.machine(0).drive().restore(backup);
    let early = [&[0], asleep].concat();
    start(cluster, &early).await;
    drop(resume(cluster, 0).await);
    assert_ne!(read(cluster, 0).await, Some(1), "wrong answer: one rollback has undone a saved write");
    start(cluster, &all_but(cluster, &early)).await;
    cluster.sleep(secs(10)).await;
    if cluster.server(0).is_confirmation_advised().await {
        administer(cluster, ClusterCommand::ConfirmVoter).await;
    }
    cluster.until_healthy(RECOVERY).await;
    assert_eq!(read(cluster, 0).await, Some(2));
}

#[test]
fn three_voters_that_went_out_in_turn_make_no_margin_with_one_rollback() {
    (0..3).for_each(|backup_after| wake_with_one_rollback(5, &[4, 3, 2], backup_after));
}

#[test]
fn two_of_three_founders_that_went_out_do_not_resume_with_one_rollback() {
    (0..2).for_each(|backup_after| wake_with_one_rollback(3, &[2, 1], backup_after));
}

/// Bug 2230. Only n0 has stored the removal.
#[test]
fn two_of_three_founders_that_were_removed_do_not_resume_with_one_rollback() {
    for trust_drives in [false, true] {
        Cluster::simulate(0, Layout { trust_drives, ..Layout::of(3) }, async |cluster| {
            write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
            cluster.sleep(2 * QUIET).await;
            let backup = cluster.machine(0).drive().copy();
            (1..3).for_each(|node| cluster.machine(node).power_cut());
            cluster.sleep(secs(10)).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[1, 2]), yes: false })
                .await;
            (3..7).for_each(|host| cluster.start(cluster.add(host)));
            cluster.sleep(secs(30)).await;
            cluster.until_healthy(RECOVERY).await;
            expect_nothing_stale(&cluster, &backup, &[1, 2]).await;
        });
    }
}

/// Bug 2237.
#[test]
fn two_voters_that_slept_and_two_on_new_drives_do_not_go_on_with_one_rollback() {
    Cluster::simulate(0, five_hosts(), async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        let backup = cluster.machine(0).drive().copy();
        (3..5).for_each(|node| cluster.machine(node).power_cut());
        (5..9).for_each(|host| cluster.start(cluster.add(host)));
        for node in [None, Some(2), Some(1)] {
            node.inspect(|&node| cluster.destroy(node));
            cluster.sleep(secs(30)).await;
            cluster.until_healthy(RECOVERY).await;
        }
        expect_nothing_stale(&cluster, &backup, &[1, 2, 3, 4]).await;
    });
}
