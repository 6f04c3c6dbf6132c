//! Restarts, reboots and rollbacks: a keeper counts only if it can prove that it forgot nothing.

use kelpie_node_api::{ClusterCommand, Health};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Conditions, DriveImage};

use crate::rig::*;

/// Writes 1, and then 2 on n0, n1 and n2 alone, and kills all five nodes. Gives n0's folder in between.
async fn write_on_three(cluster: &Cluster) -> DriveImage {
    let guest = create(cluster, "disk", 1).await;
    guest.write(0, block(1)).await.unwrap();
    cluster.sleep(QUIET).await;
    let before = cluster.machine(0).drive().copy();
    (3..5).for_each(|index| cluster.machine(index).kill());
    guest.write(0, block(2)).await.unwrap();
    (0..3).for_each(|index| cluster.machine(index).kill());
    before
}

async fn expect_second_write(cluster: &Cluster) {
    cluster.until_healthy(RECOVERY).await;
    assert_eq!(read_number(&open(cluster, "disk").await, 0).await, 2, "wrong answer");
}

/// With n1 and n2 away, nobody who answers has the second write.
async fn expect_wait_for_the_other_two(cluster: &Cluster) {
    [0, 3, 4].into_iter().for_each(|index| cluster.start(index));
    cluster.sleep(secs(5)).await;
    for _ in 0..30 {
        if let Ok(guest) = cluster.server(3).open("disk").await {
            panic!("wrong answer: the disk is served, with write {}", read_number(&guest, 0).await);
        }
        cluster.sleep(secs(30)).await;
    }
    let status = cluster.server(3).status().await.unwrap();
    assert_eq!(status.health, Health::Unavailable);
    assert!(status.problems.iter().any(|it| it.contains("member remove n1 n2")), "{:?}", status.problems);
    (1..3).for_each(|index| cluster.start(index));
    expect_second_write(cluster).await;
}

#[test]
fn one_rollback_and_two_late_nodes_lose_nothing() {
    rollback_and_two_late_nodes();
}

pub fn rollback_and_two_late_nodes() {
    for (seed, rebooted) in [(0, 5), (1, 1), (2, 0)] {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            let before = write_on_three(&cluster).await;
            (0..rebooted).for_each(|index| cluster.machine(index).power_cut());
            cluster.machine(0).drive().restore(&before);
            expect_wait_for_the_other_two(&cluster).await;
        });
    }
}

/// In the last frame of the keeper's file, that passes for a write that a crash tore.
#[test]
fn a_flipped_bit_in_the_last_record_and_two_late_nodes_lose_nothing() {
    for (seed, rebooted) in [(0, 0), (1, 5)] {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            write_on_three(&cluster).await;
            (0..rebooted).for_each(|index| cluster.machine(index).reboot());
            damage_first_record_of(&cluster.machine(0).drive(), 2);
            expect_wait_for_the_other_two(&cluster).await;
        });
    }
}

#[test]
fn a_power_cut_from_which_all_return_needs_no_operator_despite_two_losses() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            let before = write_on_three(&cluster).await;
            cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
            cluster.machine(0).drive().restore(&before);
            cluster.destroy(1);
            cluster.nodes().for_each(|index| cluster.start(index));
            expect_second_write(&cluster).await;
        });
    }
}

#[test]
fn a_node_that_is_late_with_one_report_is_not_put_up_for_removal() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_on_three(&cluster).await;
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        (1..5).for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        let late = cluster.server(4).process;
        late.pause();
        let hiccup = async {
            cluster.sleep(secs(8) / 5).await;
            late.resume();
        };
        let problems = futures::join!(async { cluster.server(3).status().await }, hiccup).0.unwrap().problems;
        for sentence in ["not answering: n0", "running, but sent no report in time: n4"] {
            assert!(problems.iter().any(|it| it == sentence), "{problems:?}");
        }
        assert!(problems.iter().any(|it| it.contains("`kelpie member remove n0`")), "{problems:?}");
    });
}

#[test]
fn any_number_of_restarts_needs_no_answer_from_a_dead_host() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_on_three(&cluster).await;
        for _ in 0..100 {
            (0..2).for_each(|index| cluster.start(index));
            cluster.sleep(cluster.random().duration(&(secs(0)..=secs(1) / 20))).await;
        }
        (0..3).for_each(|index| cluster.start(index));
        cluster.sleep(secs(5)).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 2, "wrong answer");
    });
}

/// Beyond the promise, but Kelpie can tell, and so must refuse.
#[test]
fn three_keepers_that_know_that_they_were_rolled_back_serve_nothing() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 1).await;
        guest.write(0, block(1)).await.unwrap();
        cluster.sleep(QUIET).await;
        let before: Vec<_> = (0..3).map(|index| cluster.machine(index).drive().copy()).collect();
        (3..5).for_each(|index| cluster.machine(index).kill());
        guest.write(0, block(2)).await.unwrap();
        for (index, image) in before.iter().enumerate() {
            cluster.machine(index).kill();
            cluster.machine(index).drive().restore(image);
        }
        cluster.nodes().for_each(|index| cluster.start(index));
        cluster.sleep(secs(60)).await;
        assert!(cluster.server(3).open("disk").await.is_err(), "the disk was served without its last write");
        let status = cluster.server(3).status().await.unwrap();
        assert!(status.problems.iter().any(|it| it.contains("accept-loss")), "{:?}", status.problems);
        assert!(status.stranded.iter().any(|it| it.contains("disk")), "{:?}", status.stranded);
        administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 1);
    });
}

/// Beyond the promise, and no keeper can tell. But the gateway still has the write, and other guests to serve.
#[test]
fn a_gateway_whose_saved_write_three_rollbacks_have_erased_saves_it_again() {
    Cluster::simulate(0, Layout::of(6), async |cluster| {
        drop(create(&cluster, "disk", 0).await);
        let (keepers, _) = locate(&cluster, "disk").await;
        let gateway = cluster.nodes().find(|node| !keepers.contains(node)).unwrap();
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        guest.write(0, block(1)).await.unwrap();
        cluster.sleep(QUIET).await;
        let (rolled_back, late) = keepers.split_at(3);
        let before: Vec<_> = rolled_back.iter().map(|&node| cluster.machine(node).drive().copy()).collect();
        late.iter().for_each(|&node| cluster.machine(node).kill());
        guest.write(0, block(2)).await.unwrap();
        for (&node, image) in rolled_back.iter().zip(&before) {
            cluster.machine(node).power_cut();
            cluster.machine(node).drive().restore(image);
        }
        keepers.iter().for_each(|&node| cluster.start(node));
        assert_eq!(read_number(&guest, 0).await, 2, "wrong answer");
    });
}

/// A node that is cut off keeps trying for its logs, and may get them back before it hears that it was out.
fn power_cut_after_a_writer_returns(seed: u64) {
    Cluster::simulate(seed, Layout { repair_after: secs(8), ..Layout::of(6) }, async |cluster| {
        for disk in ["disk", "other"] {
            drop(create(&cluster, disk, 0).await);
        }
        let absentee = locate(&cluster, "disk").await.0[0];
        let guest = cluster.server(absentee).open("disk").await.unwrap();
        write_slots(&guest, 8, 1).await;
        cluster.machine(absentee).set_isolated(true);
        cluster.sleep(secs(40)).await;
        // Health mustn't be ok again, which would end the epoch's memory of the return.
        let other = cluster.server((absentee + 1) % 6);
        write_slots(&other.open("other").await.unwrap(), 8, 1).await;
        assert_eq!(other.administer(ClusterCommand::RecoveryRate { rate: Some(0) }).await, Some(Ok(())));
        cluster.sleep(secs(15)).await;
        // The news of the epoch is sometimes lost, and asked for again.
        cluster.world.set_conditions(Conditions::faulty(0.05));
        cluster.machine(absentee).set_isolated(false);
        cluster.sleep(secs(1)).await;
        cluster.world.set_conditions(Conditions::faulty(0.0));
        cluster.sleep(secs(10)).await;

        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.nodes().for_each(|index| cluster.start(index));
        cluster.sleep(secs(20)).await;
        let problems = cluster.server(0).status().await.unwrap().problems;
        let is_stopped = problems.iter().any(|problem| problem.contains("can't be taken over"));
        assert!(!is_stopped, "seed {seed}: a plain power cut stopped a log: {problems:?}");
        expect_slots(&open(&cluster, "disk").await, 8, 1).await;
    });
}

#[test]
fn a_power_cut_soon_after_a_writer_returns_from_being_out_stops_no_log() {
    (0..60).for_each(power_cut_after_a_writer_returns);
}
