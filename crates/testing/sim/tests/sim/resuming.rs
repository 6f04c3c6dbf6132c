//! `cluster resume` and `--trust-drives`: going on after a power cut without the hosts that stay away.

use std::time::Duration;

use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Error, Health, Status};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::DriveImage;

use crate::rig::*;

const SLOTS: u64 = 4;
const RESUME_LIMIT: Duration = secs(60);

pub fn cut_power(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
}

/// Starts these nodes. Those that aren't running fall silent, as a host without power does.
pub async fn start(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.start(node));
    for machine in cluster.nodes().map(|node| cluster.machine(node)) {
        machine.set_isolated(machine.process().is_none());
    }
    cluster.sleep(secs(5)).await;
}

pub async fn resume(cluster: &Cluster, via: usize) -> Result<(), Error> {
    cluster.server(via).administer(ClusterCommand::Resume).await.expect("the node runs on")
}

pub async fn resume_without_margin(cluster: &Cluster, via: usize) -> Result<(), Error> {
    cluster.server(via).administer(ClusterCommand::ResumeWithoutMargin).await.expect("the node runs on")
}

async fn is_waiver_advised(cluster: &Cluster, via: usize) -> bool {
    status(cluster, via).await.problems.iter().any(|it| it.contains("`kelpie cluster resume --yes`"))
}

pub async fn status(cluster: &Cluster, via: usize) -> Status {
    cluster.server(via).status().await.expect("the node runs on")
}

pub async fn open_in_time(cluster: &Cluster, disk: &str, via: usize) -> Option<Guest> {
    let opening = async {
        loop {
            match cluster.server(via).open(disk).await {
                Ok(guest) => return guest,
                Err(_) => cluster.sleep(secs(1)).await,
            }
        }
    };
    cluster.rt().timeout(RESUME_LIMIT, opening).await.ok()
}

/// Reads `number`, and saves the next.
async fn expect_service(cluster: &Cluster, disk: &str, via: usize, number: u64) {
    let guest = open_in_time(cluster, disk, via).await.expect("the disk is still stopped");
    expect_slots(&guest, SLOTS, number).await;
    write_slots(&guest, SLOTS, number + 1).await;
}

async fn expect_no_service(cluster: &Cluster, via: usize) {
    let epoch = status(cluster, via).await.epoch;
    if let Some(guest) = open_in_time(cluster, "disk", via).await {
        panic!("wrong answer: the disk is served, with write {}", read_number(&guest, 0).await);
    }
    assert_eq!(status(cluster, via).await.epoch, epoch, "wrong answer: too few voters decided an epoch");
}

async fn expect_health(cluster: &Cluster, number: u64) {
    let status = cluster.until_healthy(RECOVERY).await;
    assert_eq!(status.nodes.len(), cluster.size(), "a node was removed");
    expect_slots(&open(cluster, "disk").await, SLOTS, number).await;
    expect_three_copies(cluster, "disk").await;
}

/// Saves 1, and then 2 on n0, n1 and n2 alone, and kills every node. Gives the folders from in between.
async fn write_on_three(cluster: &Cluster) -> Vec<DriveImage> {
    let guest = create(cluster, "disk", 1).await;
    write_slots(&guest, SLOTS, 1).await;
    cluster.sleep(QUIET).await;
    let before = cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect();
    // A start rewrites the voter's record, so the copy is behind in that too.
    start(cluster, &[0]).await;
    (3..cluster.size()).for_each(|node| cluster.machine(node).kill());
    write_slots(&guest, SLOTS, 2).await;
    (0..3).for_each(|node| cluster.machine(node).kill());
    before
}

#[test]
fn one_command_serves_a_disk_with_three_keepers_and_the_others_may_return() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_on_three(&cluster).await;
        cut_power(&cluster);
        start(&cluster, &[0, 3, 4]).await;
        expect_no_service(&cluster, 3).await;
        let problems = status(&cluster, 3).await.problems;
        let is_advice =
            |it: &String| it.contains("missing: n1, n2.") && it.contains("`kelpie cluster resume`");
        assert!(problems.iter().any(is_advice), "{problems:?}");

        assert_eq!(resume(&cluster, 4).await, Ok(()));
        expect_no_service(&cluster, 3).await;
        assert!(!cluster.server(3).is_resume_advised().await && is_waiver_advised(&cluster, 3).await);
        assert_eq!(resume_without_margin(&cluster, 4).await, Ok(()));
        expect_service(&cluster, "disk", 3, 2).await;
        start(&cluster, &[1, 2]).await;
        expect_health(&cluster, 3).await;
    });
}

/// Two voters stay away. Every disk's log follows its gateway, and one of those is among the two.
#[test]
fn the_catalog_and_repair_go_on_without_the_missing_hosts() {
    for trust_drives in [false, true] {
        let layout = Layout { trust_drives, repair_after: secs(90), ..Layout::of(10) };
        Cluster::simulate(1, layout, async |cluster| {
            let name = |node: usize| if node == 0 { "disk".into() } else { format!("vm{node}") };
            let guests = futures::future::join_all(cluster.nodes().map(async |node| {
                let guest = create(&cluster, &name(node), node).await;
                cluster.sleep(STAY).await;
                write_slots(&guest, SLOTS, 1).await;
                cluster.sleep(QUIET).await;
                write_slots(&guest, SLOTS, 2).await;
                guest
            }));
            let _guests = guests.await;
            let voters = status(&cluster, 0).await.voters;
            let missing = [cluster.index_of(&voters[0]), cluster.index_of(&voters[1])];
            let running = Vec::from_iter(cluster.nodes().filter(|node| !missing.contains(node)));
            cut_power(&cluster);
            start(&cluster, &running).await;
            assert!(cluster.server(running[0]).is_resume_advised().await);

            let began = cluster.rt().now();
            assert_eq!(resume_without_margin(&cluster, running[7]).await, Ok(()));
            futures::future::join_all(cluster.nodes().map(async |node| {
                expect_service(&cluster, &name(node), running[node % running.len()], 2).await;
                execute(&cluster, &format!("new{node}"), DiskCommand::Create { size: SIZE }).await;
            }))
            .await;
            let disks = cluster.server(running[0]).call(async |node| node.disks().await).await;
            assert_eq!(disks.unwrap().unwrap().len(), 2 * cluster.size());
            assert!(cluster.rt().now() - began < RESUME_LIMIT);

            cluster.sleep(cluster.layout.repair_after).await;
            expect_health(&cluster, 3).await;
            start(&cluster, &missing).await;
            expect_health(&cluster, 3).await;
        });
    }
}

#[test]
fn the_word_outlasts_a_restart_but_not_a_reboot() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_on_three(&cluster).await;
        for reboots in [true, false] {
            cut_power(&cluster);
            start(&cluster, &[0, 2, 3, 4]).await;
            // So that nothing is stored on the strength of the word before the restart.
            let machine = cluster.machine(0);
            machine.drive().freeze();
            assert_eq!(resume(&cluster, 3).await, Ok(()));
            if reboots {
                machine.power_cut_losing_all()
            } else {
                machine.kill()
            }
            machine.drive().mend();
            if reboots {
                // Three that still had the word would have their margin in n0.
                cluster.machine(2).power_cut_losing_all();
                start(&cluster, &[0, 2]).await;
                expect_no_service(&cluster, 3).await;
                assert!(cluster.server(3).is_resume_advised().await);
            }
        }
        start(&cluster, &[0, 2]).await;
        expect_service(&cluster, "disk", 3, 2).await;
    });
}

#[test]
fn the_word_does_not_cover_a_host_that_starts_afterwards() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
        let before = write_on_three(&cluster).await;
        cluster.machine(0).power_cut();
        cluster.machine(0).drive().restore(&before[0]);
        start(&cluster, &[0, 3, 4]).await;
        expect_no_service(&cluster, 3).await;
        start(&cluster, &[1, 2]).await;
        expect_health(&cluster, 2).await;
    });
}

/// Four hosts would be a margin, if the two whose files are evidently copies counted.
#[test]
fn hosts_that_trust_their_drives_do_not_trust_copies() {
    Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(5) }, async |cluster| {
        let before = write_on_three(&cluster).await;
        cut_power(&cluster);
        (0..2).for_each(|node| cluster.machine(node).drive().restore_files(&before[node]));
        start(&cluster, &[0, 1, 3, 4]).await;
        expect_no_service(&cluster, 3).await;
    });
}

/// n0 is the only running keeper of the last write, and has visibly lost it.
fn expect_no_cover_for(harm: impl Fn(&Cluster, &DriveImage)) {
    for trust_drives in [false, true] {
        Cluster::simulate(0, Layout { trust_drives, ..Layout::of(5) }, async |cluster| {
            let before = write_on_three(&cluster).await;
            (1..5).for_each(|node| cluster.machine(node).power_cut());
            harm(&cluster, &before[0]);
            start(&cluster, &[0, 3, 4]).await;
            // The sign must outlast the process that saw it.
            start(&cluster, &[0]).await;
            assert!(!cluster.server(3).is_resume_advised().await);
            let outcome = resume_without_margin(&cluster, 3).await;
            assert!(matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
            expect_no_service(&cluster, 3).await;

            start(&cluster, &[1]).await;
            assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
            expect_service(&cluster, "disk", 3, 2).await;
            start(&cluster, &[2]).await;
            expect_health(&cluster, 3).await;
        });
    }
}

#[test]
fn the_word_does_not_cover_an_empty_folder() {
    expect_no_cover_for(|cluster, _| cluster.destroy(0));
}

#[test]
fn the_word_does_not_cover_a_folder_that_is_evidently_a_copy() {
    expect_no_cover_for(|cluster, before| {
        cluster.machine(0).power_cut();
        cluster.machine(0).drive().restore_files(before);
    });
}

#[test]
fn the_word_does_not_cover_a_folder_that_is_behind_its_marker() {
    expect_no_cover_for(|cluster, before| cluster.machine(0).drive().restore(before));
}

#[test]
fn the_word_does_not_cover_a_damaged_log() {
    Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(5) }, async |cluster| {
        write_on_three(&cluster).await;
        cut_power(&cluster);
        damage_first_record_of(&cluster.machine(0).drive(), 2);
        start(&cluster, &[0, 3, 4]).await;
        assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
        assert!(
            open_in_time(&cluster, "disk", 3).await.is_none(),
            "wrong answer: served without a saved write"
        );
        start(&cluster, &[1]).await;
        assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
        expect_service(&cluster, "disk", 3, 2).await;
    });
}

/// Bug 1180. The write is in n0's very last frame, so the damage looks like a write that the power cut tore.
#[test]
fn the_word_does_not_cover_a_log_whose_last_frame_was_dropped() {
    for trust_drives in [false, true] {
        Cluster::simulate(0, Layout { trust_drives, ..Layout::of(5) }, async |cluster| {
            write_slots(&create(&cluster, "idle", 1).await, SLOTS, 5).await;
            let guest = create(&cluster, "disk", 1).await;
            write_slots(&guest, SLOTS, 1).await;
            cluster.sleep(QUIET).await;
            (3..5).for_each(|node| cluster.machine(node).kill());
            write_block(&guest, 0, 2).await;
            cut_power(&cluster);
            damage_first_record_of(&cluster.machine(0).drive(), 2);

            // The doubt must outlast the boot that wiped the frame.
            start(&cluster, &[0]).await;
            cut_power(&cluster);
            start(&cluster, &[0, 3, 4]).await;
            assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
            expect_service(&cluster, "idle", 3, 5).await;
            if let Some(guest) = open_in_time(&cluster, "disk", 3).await {
                panic!("wrong answer: the disk is served, with write {}", read_number(&guest, 0).await);
            }

            start(&cluster, &[1, 2]).await;
            cluster.until_healthy(RECOVERY).await;
            let guest = open(&cluster, "disk").await;
            assert_eq!(read_number(&guest, 0).await, 2);
            write_slots(&guest, SLOTS, 3).await;
            cluster.sleep(QUIET).await;

            // Once n0 has been seated again, the word covers it.
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut_losing_all());
            start(&cluster, &[0, 3, 4]).await;
            assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
            expect_service(&cluster, "disk", 3, 3).await;
        });
    }
}

#[test]
fn three_hosts_resume_only_all_together() {
    for trust_drives in [false, true] {
        Cluster::simulate(0, Layout { trust_drives, ..Layout::of(3) }, async |cluster| {
            write_on_three(&cluster).await;
            cut_power(&cluster);
            start(&cluster, &[0, 1]).await;
            assert!(matches!(resume_without_margin(&cluster, 0).await, Err(Error::Refused(_))));
            expect_no_service(&cluster, 0).await;
            start(&cluster, &[2]).await;
            assert_eq!(resume(&cluster, 0).await, Ok(()));
            expect_no_service(&cluster, 0).await;
            assert_eq!(status(&cluster, 0).await.health, Health::Unavailable);
            assert!(cluster.server(0).is_confirmation_advised().await);
            assert_eq!(resume_without_margin(&cluster, 0).await, Ok(()));
            expect_health(&cluster, 2).await;
        });
    }
}

/// The two that were absent are on no branch that has the disk's last writes, and yet they have lost nothing.
#[test]
fn keepers_that_were_absent_count_again_when_two_others_are() {
    for are_emptied in [false, true] {
        Cluster::simulate(0, Layout::of(12), async |cluster| {
            let voters = status(&cluster, 0).await.voters;
            write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
            let mut keepers = locate(&cluster, "disk").await.0;
            keepers.sort_by_key(|&node| voters.contains(&cluster.member(node).name));
            let all_but =
                |absent: &[usize]| Vec::from_iter(cluster.nodes().filter(|it| !absent.contains(it)));
            let (second, first, via) = (&keepers[..2], &keepers[2..4], keepers[4]);
            cut_power(&cluster);
            start(&cluster, &all_but(first)).await;
            assert_eq!(resume_without_margin(&cluster, via).await, Ok(()));
            expect_service(&cluster, "disk", via, 1).await;
            cluster.sleep(secs(30)).await;

            cut_power(&cluster);
            if are_emptied {
                second.iter().for_each(|&node| cluster.destroy(node));
            } else {
                start(&cluster, &all_but(second)).await;
                assert_eq!(resume_without_margin(&cluster, via).await, Ok(()));
                expect_service(&cluster, "disk", via, 2).await;
            }
            start(&cluster, &all_but(&[])).await;
            let voters = status(&cluster, via).await.voters;
            if are_emptied && second.iter().all(|&node| voters.contains(&cluster.member(node).name)) {
                assert_eq!(cluster.server(via).administer(ClusterCommand::ConfirmVoter).await, Some(Ok(())));
            }
            expect_health(&cluster, if are_emptied { 2 } else { 3 }).await;
        });
    }
}

/// Three hosts go back to snapshots, and the operator says that none has. The other two have the undone writes, in
/// objects and in their logs, under a higher checkpoint.
#[test]
fn a_false_word_undoes_writes_but_mixes_no_histories() {
    for resumes_again in [false, true] {
        Cluster::simulate(0, Layout::of(7), async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 2 * SLOTS, 1).await;
            cluster.sleep(2 * QUIET).await;
            let keepers = locate(&cluster, "disk").await.0;
            let (later, via) = (&keepers[..2], keepers[2]);
            let restored = Vec::from_iter(cluster.nodes().filter(|node| !later.contains(node)));
            let backups = Vec::from_iter(restored.iter().map(|&node| cluster.machine(node).drive().copy()));
            let guest = cluster.server(later[0]).open("disk").await.unwrap();
            for number in [7, 8, 9] {
                cluster.sleep(secs(1) / 2).await;
                for slot in 0..2 * SLOTS {
                    write_block(&guest, slot * SLOT + BLOCK as u64, number).await;
                }
            }
            cluster.sleep(QUIET).await;

            cut_power(&cluster);
            restored.iter().zip(&backups).for_each(|(&node, it)| cluster.machine(node).drive().restore(it));
            start(&cluster, &restored).await;
            assert_eq!(resume_without_margin(&cluster, via).await, Ok(()));
            expect_service(&cluster, "disk", via, 1).await;
            cluster.sleep(secs(30)).await;
            if resumes_again {
                cut_power(&cluster);
                start(&cluster, &Vec::from_iter(cluster.nodes().filter(|it| !keepers[3..].contains(it))))
                    .await;
                assert_eq!(resume_without_margin(&cluster, via).await, Ok(()));
                expect_slots(&open_in_time(&cluster, "disk", later[0]).await.unwrap(), SLOTS, 2).await;
            }
            start(&cluster, if resumes_again { &keepers[3..] } else { later }).await;

            expect_health(&cluster, 2).await;
            let guest = cluster.server(later[1]).open("disk").await.unwrap();
            for slot in 0..2 * SLOTS {
                assert_eq!(read_number(&guest, slot * SLOT).await, if slot < SLOTS { 2 } else { 1 });
                assert_eq!(
                    read_number(&guest, slot * SLOT + BLOCK as u64).await,
                    0,
                    "wrong answer: an undone write"
                );
            }
        });
    }
}

// Known issue: bug 1200.
#[test]
#[should_panic(expected = "four hosts wait for `confirm-history`")]
fn four_of_five_hosts_go_on_although_two_missed_the_last_resume() {
    Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(5) }, async |cluster| {
        write_on_three(&cluster).await;
        cut_power(&cluster);
        start(&cluster, &[0, 2, 3]).await;
        assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
        expect_service(&cluster, "disk", 3, 2).await;
        cut_power(&cluster);
        start(&cluster, &[1, 2, 3, 4]).await;
        drop(resume(&cluster, 3).await);
        let waits = open_in_time(&cluster, "disk", 3).await.is_none();
        if waits {
            assert_eq!(cluster.server(3).administer(ClusterCommand::ConfirmHistory).await, Some(Ok(())));
            assert_eq!(resume(&cluster, 3).await, Ok(()));
        }
        expect_service(&cluster, "disk", 3, 3).await;
        assert!(!waits, "four hosts wait for `confirm-history`");
    });
}

/// As [`expect_no_cover_for`], but n0 loses power again after it has seen the sign.
fn expect_no_cover_after_a_reboot_for(harm: impl Fn(&Cluster, &DriveImage)) {
    Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(5) }, async |cluster| {
        let before = write_on_three(&cluster).await;
        (1..5).for_each(|node| cluster.machine(node).power_cut());
        harm(&cluster, &before[0]);
        for boot in ["first", "second"] {
            start(&cluster, &[0, 3, 4]).await;
            drop(resume_without_margin(&cluster, 3).await);
            if let Some(guest) = open_in_time(&cluster, "disk", 3).await {
                assert_eq!(read_number(&guest, 0).await, 2, "wrong answer: stale in the {boot} boot");
            }
            cut_power(&cluster);
        }
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        expect_health(&cluster, 2).await;
    });
}

#[test]
fn a_copy_is_not_trusted_after_another_reboot() {
    expect_no_cover_after_a_reboot_for(|cluster, before| {
        cluster.machine(0).power_cut();
        cluster.machine(0).drive().restore_files(before);
    });
}

#[test]
fn a_folder_that_was_behind_its_marker_is_not_trusted_after_a_reboot() {
    expect_no_cover_after_a_reboot_for(|cluster, before| cluster.machine(0).drive().restore(before));
}

/// Bug 1723. The three would begin an era, and then refuse the two that have the write.
#[test]
fn a_rollback_that_was_noticed_is_remembered_until_the_host_has_caught_up() {
    Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(5) }, async |cluster| {
        let before = write_on_three(&cluster).await;
        cluster.machine(0).drive().restore(&before[0]);
        start(&cluster, &[0]).await;
        for _ in 0..2 {
            cut_power(&cluster);
            start(&cluster, &[0, 3, 4]).await;
            let outcome = resume_without_margin(&cluster, 3).await;
            assert!(matches!(outcome, Err(Error::Refused(_))), "the rollback is forgotten: {outcome:?}");
            expect_no_service(&cluster, 3).await;
        }
        start(&cluster, &[1, 2]).await;
        expect_health(&cluster, 2).await;

        cluster.nodes().for_each(|node| cluster.machine(node).power_cut_losing_all());
        start(&cluster, &[0, 3, 4]).await;
        assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
        expect_service(&cluster, "disk", 3, 2).await;
    });
}

/// Bug 1722. Of the write's three keepers, one is away and one has forgotten it.
#[test]
fn four_of_five_go_on_and_bear_a_rollback_that_left_no_sign() {
    for trust_drives in [false, true] {
        Cluster::simulate(0, Layout { trust_drives, ..Layout::of(5) }, async |cluster| {
            let before = write_on_three(&cluster).await;
            cut_power(&cluster);
            cluster.machine(0).drive().restore(&before[0]);
            start(&cluster, &[0, 3, 4]).await;
            assert_eq!(resume(&cluster, 3).await, Ok(()));
            expect_no_service(&cluster, 3).await;

            start(&cluster, &[2]).await;
            assert_eq!(resume(&cluster, 3).await, Ok(()));
            expect_service(&cluster, "disk", 3, 2).await;
            start(&cluster, &[1]).await;
            expect_health(&cluster, 3).await;
        });
    }
}

/// Bug 2490.
#[test]
fn a_resume_counts_on_no_volume_that_has_gone_back() {
    for trust_drives in [false, true] {
        Cluster::simulate(0, Layout { trust_drives, ..Layout::of(5) }, async |cluster| {
            write_slots(&create(&cluster, "disk", 1).await, SLOTS, 1).await;
            cluster.sleep(QUIET).await;
            let before = [0, 2].map(|node| (node, cluster.machine(node).drive().copy()));
            (3..5).for_each(|node| cluster.machine(node).kill());
            write_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
            cluster.sleep(secs(2)).await;
            cut_power(&cluster);
            before.iter().for_each(|(node, image)| cluster.machine(*node).drive().restore_volume(image));
            start(&cluster, &[0, 2, 3, 4]).await;
            assert!(matches!(resume_without_margin(&cluster, 3).await, Err(Error::Refused(_))));
            expect_no_service(&cluster, 3).await;
            start(&cluster, &[1]).await;
            expect_health(&cluster, 2).await;
        });
    }
}

// Known issue: bug 3001.
#[test]
#[should_panic(expected = "a resume undid a saved write")]
fn a_resume_bears_two_rollbacks_that_left_no_sign() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let before = write_on_three(&cluster).await;
        cut_power(&cluster);
        [0, 2].into_iter().for_each(|node| cluster.machine(node).drive().restore(&before[node]));
        start(&cluster, &[0, 2, 3, 4]).await;
        assert_eq!(resume(&cluster, 3).await, Ok(()));
        if let Some(guest) = open_in_time(&cluster, "disk", 3).await {
            assert_eq!(read_number(&guest, 0).await, 2, "a resume undid a saved write");
        }
    });
}

#[test]
fn three_of_four_hosts_have_no_margin() {
    Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(4) }, async |cluster| {
        write_on_three(&cluster).await;
        cut_power(&cluster);
        start(&cluster, &[0, 1, 2, 3]).await;
        expect_service(&cluster, "disk", 3, 2).await;
        expect_health(&cluster, 3).await;

        cluster.nodes().for_each(|node| cluster.machine(node).power_cut_losing_all());
        start(&cluster, &[0, 2, 3]).await;
        assert_eq!(resume(&cluster, 3).await, Ok(()));
        expect_no_service(&cluster, 3).await;
        assert!(is_waiver_advised(&cluster, 3).await);
        assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
        expect_service(&cluster, "disk", 3, 3).await;
    });
}

/// Bug 1729. The write's third keeper is emptied, so the two that were removed have its last copies.
#[test]
fn hosts_that_rejoin_keep_the_last_copies_of_a_saved_write() {
    Cluster::simulate(0, Layout::of(9), async |cluster| {
        let guest = create(&cluster, "disk", 8).await;
        let (voters, mut keepers) =
            (status(&cluster, 0).await.voters, draw_log(&cluster, "disk", &guest, 0).await);
        keepers.sort_by_key(|&node| (node != 8, voters.contains(&cluster.member(node).name)));
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(QUIET).await;
        keepers[3..].iter().for_each(|&node| cluster.machine(node).kill());
        write_slots(&guest, SLOTS, 2).await;
        keepers[..3].iter().for_each(|&node| cluster.machine(node).kill());
        start(&cluster, &keepers[3..]).await;
        cluster.sleep(secs(10)).await;
        let nodes = keepers[1..3].iter().map(|&node| cluster.member(node).name.clone()).collect();
        administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
        cluster.destroy(8);
        start(&cluster, &keepers[..3]).await;
        cluster.sleep(secs(20)).await;

        for &node in &keepers[1..3] {
            cluster.prepare_to_rejoin(node).await;
        }
        start(&cluster, &keepers[1..3]).await;
        cluster.sleep(secs(60)).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        expect_service(&cluster, "disk", keepers[3], 2).await;
        expect_health(&cluster, 3).await;
    });
}

#[test]
fn a_damaged_log_is_not_trusted_after_another_reboot() {
    expect_no_cover_after_a_reboot_for(|cluster, _| {
        cluster.machine(0).power_cut();
        damage_first_record_of(&cluster.machine(0).drive(), 2);
    });
}

#[test]
fn an_emptied_folder_is_not_trusted_after_another_reboot() {
    expect_no_cover_after_a_reboot_for(|cluster, _| cluster.destroy(0));
}

/// No epoch passes after the snapshot, so only the keeper's marker shows that n0 has gone back.
#[test]
fn a_log_behind_its_marker_is_not_trusted_after_a_restart() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 1).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(QUIET).await;
        let before = cluster.machine(0).drive().copy();
        (3..5).for_each(|node| cluster.machine(node).power_cut());
        write_slots(&guest, SLOTS, 2).await;
        (1..3).for_each(|node| cluster.machine(node).power_cut());
        cluster.machine(0).kill();
        cluster.machine(0).drive().restore(&before);
        start(&cluster, &[0, 3, 4]).await;
        let outcome = resume_without_margin(&cluster, 3).await;
        if let Some(guest) = open_in_time(&cluster, "disk", 3).await {
            assert_eq!(read_number(&guest, 0).await, 2, "wrong answer: stale after the resume: {outcome:?}");
        }
        start(&cluster, &[1, 2]).await;
        expect_health(&cluster, 2).await;
    });
}

/// The power fails again `delay` into a takeover by three resumed hosts, and one of those comes back empty. Says whether
/// the disk then waits, with every host running.
fn waits_after_an_interrupted_resume(delay: Duration) -> bool {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_on_three(&cluster).await;
        cut_power(&cluster);
        start(&cluster, &[0, 3, 4]).await;
        let sync = Duration::from_millis(100);
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(sync..=sync));
        assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
        drop(cluster.rt().timeout(delay, open_in_time(&cluster, "disk", 3)).await);
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut_losing_all());
        cluster.destroy(4);
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        cluster.sleep(secs(20)).await;
        assert_eq!(cluster.server(3).administer(ClusterCommand::ConfirmHistory).await, Some(Ok(())));
        let waits = open_in_time(&cluster, "disk", 3).await.is_none();
        if waits {
            let nodes = cluster.nodes().map(|node| cluster.member(node).name.clone()).collect();
            administer(&cluster, ClusterCommand::KeepHistory { nodes }).await;
        }
        expect_service(&cluster, "disk", 3, 2).await;
        waits
    })
}

/// Bug 1560.
#[test]
fn a_disk_bears_one_loss_after_a_resume_that_was_cut_short() {
    // A takeover is open to this for four syncs, so steps of two can't miss it.
    let mut delays = (1..40).map(|step| step * Duration::from_millis(200));
    assert!(!delays.any(waits_after_an_interrupted_resume), "one loss takes `accept-loss`");
}

/// Bug 4283. One host of ten is within the tenth, so the logs that it doesn't keep are taken over.
#[test]
fn a_disk_that_opens_while_the_voters_wait_takes_more_writes_than_its_gateway_has_memory() {
    Cluster::simulate(0, Layout::of(10), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let export = reserve_at(&cluster, "disk", 0).await;
        cluster.until_healthy(RECOVERY).await;
        let (keepers, before) = (locate(&cluster, "disk").await.0, status(&cluster, 0).await);
        let mut voters = before.voters.iter().map(|name| cluster.index_of(name));
        let away = voters.find(|voter| *voter != 0 && !keepers.contains(voter)).expect("the seed has one");
        cut_power(&cluster);
        start(&cluster, &Vec::from_iter(cluster.nodes().filter(|&node| node != away))).await;
        let guest = open_in_time(&cluster, &export, 0).await.expect("its keepers are back");
        fill_mebibytes(&cluster, &guest, 16, 7).await;
        assert_eq!(status(&cluster, 0).await.epoch, before.epoch, "the voters didn't wait");
        cluster.machine(away).set_isolated(false);
        cluster.start(away);
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&guest, SLOTS, 7).await;
        expect_three_copies(&cluster, "disk").await;
    });
}
