//! Advice on which history is the cluster's.

use std::time::Duration;

use kelpie_sim_env::DriveImage;

use super::*;

pub fn back_up(cluster: &Cluster) -> Vec<DriveImage> {
    cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect()
}

pub fn roll_back(cluster: &Cluster, nodes: &[usize], backup: &[DriveImage]) {
    for &node in nodes {
        cluster.machine(node).power_cut();
        cluster.machine(node).drive().restore(&backup[node]);
    }
}

const FIVE: &[usize] = &[0, 1, 2, 3, 4];

async fn confirm_voters(cluster: &Cluster, via: usize) {
    told(cluster, via, Advice::ConfirmVoters).await;
    run(cluster, via, ClusterCommand::ConfirmVoter).await;
}

pub fn confirming_the_voters() {
    harmlessly(Layout::of(3), async |cluster| {
        cut_power(cluster);
        start(cluster, &[0, 1, 2]).await;
        confirm_voters(cluster, 0).await;
    });
}

pub fn emptying_the_folders_of_a_drill() {
    harmlessly(Layout::of(5), async |cluster| {
        cut_power(cluster);
        let real = back_up(cluster);
        start(cluster, FIVE).await;
        cluster.until_healthy(RECOVERY).await;
        save(cluster, 0, 11).await;
        cut_power(cluster);
        roll_back(cluster, &[0, 1, 2, 3], &real);
        start(cluster, FIVE).await;
        told(cluster, 0, Advice::EmptyContender { node: "n4" }).await;
        empty(cluster, &[4]).await;
    });
}

/// Two hosts of the four that are left go back to before the fifth's removal.
pub async fn forget_a_removal(cluster: &Cluster) {
    let before = back_up(cluster);
    cluster.destroy(4);
    remove(cluster, 0, "n4").await;
    cluster.until_healthy(RECOVERY).await;
    save(cluster, 0, 11).await;
    cut_power(cluster);
    roll_back(cluster, &[2, 3], &before);
    start(cluster, &[0, 1, 2, 3]).await;
}

pub fn confirming_a_removal_that_few_remember() {
    with_disk(0, Layout::of(5), async |cluster| {
        forget_a_removal(cluster).await;
        told(cluster, 0, Advice::ConfirmDisputedHistory { behind: "n2, n3" }).await;
        run(cluster, 0, ClusterCommand::ConfirmHistory).await;
        expect_ok_with(cluster, &image(11)).await;
    });
}

pub fn confirming_the_newest_epoch() {
    with_disk(0, quick_to_repair(5), async |cluster| {
        let before = back_up(cluster);
        (2..4).for_each(|node| cluster.destroy(node));
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        save(cluster, 0, 11).await;
        roll_back(cluster, &[4], &before);
        cluster.destroy(1);
        start(cluster, &[0, 1, 4]).await;
        told(cluster, 4, Advice::ConfirmNewestEpoch { ahead: "n0", is_here: false }).await;
        told(cluster, 0, Advice::ConfirmNewestEpoch { ahead: "n0", is_here: true }).await;
        run(cluster, 0, ClusterCommand::ConfirmHistory).await;
        told(cluster, 0, Advice::Remove { nodes: "n2 n3" }).await;
        remove(cluster, 0, "n2 n3").await;
        expect_ok_with(cluster, &image(11)).await;
    });
}

/// The power fails when only some voters have accepted a removal, and the node that it names starts with them.
pub fn ending_a_held_removal() {
    for step in 0..40 {
        with_disk(0, Layout::of(6), async |cluster| {
            let voters = status(cluster, 0).await.voters;
            let node = cluster.nodes().find(|&it| !voters.contains(&cluster.member(it).name)).unwrap();
            let (leaving, via) = (&cluster.member(node).name, cluster.index_of(&voters[0]));
            cluster.machine(node).power_cut();
            cluster.sleep(secs(20)).await;
            let (before, slow) = (back_up(cluster), Duration::from_millis(20));
            cluster.nodes().for_each(|it| cluster.machine(it).drive().set_latency(slow..=slow));
            let server = cluster.server(via);
            let removal = server.administer(ClusterCommand::Remove { nodes: arguments(leaving), yes: true });
            drop(cluster.rt().timeout(step * slow, removal).await);
            cut_power(cluster);
            cluster.nodes().for_each(|it| cluster.machine(it).drive().mend());
            roll_back(cluster, &Vec::from_iter(cluster.nodes().filter(|&it| it != via)), &before);
            start(cluster, &Vec::from_iter(cluster.nodes())).await;
            cluster.sleep(secs(10)).await;
            if said(cluster, via).await.contains("unfinished order") {
                told(cluster, via, Advice::EndHeldRemoval { leaving, voters: &voters[0] }).await;
                cluster.machine(node).kill();
                expect_ok_with(cluster, &image(1)).await;
            }
        });
        if GIVEN.with_borrow(|given| !given.is_empty()) {
            return;
        }
    }
}

pub fn keeping_one_of_two_histories() {
    harmlessly(Layout::of(5), async |cluster| {
        cluster.sleep(secs(60)).await;
        let backup = back_up(cluster);
        save(cluster, 0, 11).await;
        cluster.sleep(secs(30)).await;
        cut_power(cluster);
        (1..5).for_each(|node| cluster.machine(node).drive().restore_files(&backup[node]));
        start(cluster, FIVE).await;
        confirm_voters(cluster, 1).await;
        told(cluster, 1, Advice::KeepHistory).await;
        empty(cluster, &[0]).await;
    });
    // No host was restored: three folders were moved by copying, after a write that was never answered.
    harmlessly(Layout::of(5), async |cluster| {
        let guest = cluster.server(0).open("disk").await.unwrap();
        (2..5).for_each(|node| cluster.machine(node).power_cut());
        assert!(cluster.rt().timeout(secs(1), guest.write(0, block(1))).await.is_err());
        cut_power(cluster);
        (2..5).map(|it| cluster.machine(it).drive()).for_each(|drive| drive.restore_files(&drive.copy()));
        start(cluster, FIVE).await;
        confirm_voters(cluster, 0).await;
        cluster.sleep(secs(30)).await;
        if status(cluster, 0).await.health != Health::Ok {
            told(cluster, 0, Advice::KeepHistory).await;
            run(cluster, 0, ClusterCommand::KeepHistory { nodes: arguments("n0 n1 n2 n3 n4") }).await;
        }
    });
}

pub fn stopping_hosts_that_were_given_up() {
    with_disk(0, Layout::of(6), async |cluster| {
        let voters = status(cluster, 0).await.voters;
        let (lost, left): (Vec<_>, Vec<_>) =
            cluster.nodes().partition(|&it| voters[..3].contains(&cluster.member(it).name));
        lost.iter().for_each(|&node| cluster.machine(node).power_cut());
        cluster.sleep(secs(10)).await;
        run(cluster, left[0], ClusterCommand::AcceptLoss { lost: voters[..3].into() }).await;
        save(cluster, left[0], 11).await;
        for &one in &lost {
            left.iter().for_each(|&other| cluster.world.cut(&cluster.machine(one), &cluster.machine(other)));
        }
        start(cluster, &lost).await;
        run(cluster, lost[0], ClusterCommand::ResumeWithoutMargin).await;
        cluster.sleep(secs(30)).await;
        cluster.world.heal();

        told(cluster, left[0], Advice::StopWrongSide).await;
        for &ghost in &lost {
            told(
                cluster,
                ghost,
                Advice::YieldOrConfirm { node: &cluster.member(ghost).name, may_rejoin: Some(true) },
            )
            .await;
        }
        lost.iter().for_each(|&ghost| cluster.machine(ghost).kill());
        for &ghost in &lost {
            cluster.prepare_to_rejoin(ghost).await;
            cluster.start(ghost);
        }
        expect_ok_with(cluster, &image(11)).await;
    });
}
