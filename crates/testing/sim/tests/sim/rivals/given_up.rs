//! Hosts that `accept-loss` has given up, and that run again.

use kelpie_node_api::Control;

use super::*;

async fn give_up(cluster: &Cluster, via: usize, lost: &[usize]) {
    let command = ClusterCommand::AcceptLoss { lost: names(cluster, lost) };
    assert_eq!(cluster.server(via).administer(command).await, Some(Ok(())));
}

/// Four keepers of a disk are given up, and boot out of the cluster's reach. Says whether they serve it until they
/// meet the others.
fn do_four_resume_unasked(hosts: usize, do_they_vote: bool) -> bool {
    Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(hosts) }, async |cluster| {
        let voters = voters(&cluster).await;
        let lost = &if do_they_vote { voters } else { all_but(&cluster, &voters) }[..4];
        let (export, left) = (save_on(&cluster, lost).await, all_but(&cluster, lost));
        lost.iter().for_each(|&node| cluster.machine(node).power_cut_losing_all());
        cluster.sleep(secs(10)).await;
        give_up(&cluster, left[0], lost).await;
        let guest = open_reserved(&cluster, "disk", left[0]).await;
        write_block(&guest, 0, 2).await;

        cut_off(&cluster, lost);
        start(&cluster, lost).await;
        let is_served = open_in_time(&cluster, &export, lost[0]).await.is_some();
        cluster.world.heal();
        cluster.sleep(secs(30)).await;
        let running = Vec::from_iter(lost.iter().copied().filter(|&node| cluster.try_server(node).is_some()));
        if !running.is_empty() {
            expect_superseded(&cluster, &running).await;
        }
        assert_eq!(read_number(&guest, 0).await, 2);
        is_served
    })
}

/// Bug 1725.
#[test]
fn four_hosts_that_were_given_up_do_not_resume_unasked() {
    assert_eq!([(8, true), (9, false)].map(|(hosts, vote)| do_four_resume_unasked(hosts, vote)), [false; 2]);
}

/// Bug 1725.
#[test]
fn nor_do_four_that_were_most_of_the_cluster() {
    assert!(!do_four_resume_unasked(7, true), "they resume unasked");
}

/// Bug 1725.
#[test]
fn nor_do_all_five_voters_of_eight_hosts_with_default_settings() {
    Cluster::simulate(0, Layout::of(8), async |cluster| {
        let (left, lost, export) = lose_all_but(&cluster, 3).await;
        give_up(&cluster, left[0], &lost).await;
        expect_no_restart(&cluster, &lost, &export).await;
    });
}

async fn expect_no_restart(cluster: &Cluster, lost: &[usize], export: &str) {
    cut_off(cluster, lost);
    start(cluster, lost).await;
    assert!(open_in_time(cluster, export, lost[0]).await.is_none(), "they resume unasked");
}

/// Cuts the power of all but so many hosts that neither vote nor keep the disk. Gives the survivors, the lost, and its export.
async fn lose_all_but(cluster: &Cluster, survivors: usize) -> (Vec<usize>, Vec<usize>, String) {
    let voters = voters(cluster).await;
    let bystanders = cluster.size() - voters.len();
    let export =
        save_on(cluster, &voters[..voters.len().saturating_sub(bystanders - survivors).max(1)]).await;
    let left =
        all_but(cluster, &[voters.clone(), locate(cluster, "disk").await.0].concat())[..survivors].to_vec();
    let lost = [voters.clone(), all_but(cluster, &[voters, left.clone()].concat())].concat();
    lost.iter().for_each(|&node| cluster.machine(node).power_cut_losing_all());
    cluster.sleep(secs(10)).await;
    (left, lost, export)
}

async fn expect_too_few_survivors(cluster: &Cluster, via: usize, lost: &[usize]) {
    let refusal =
        cluster.server(via).administer(ClusterCommand::AcceptLoss { lost: names(cluster, lost) }).await;
    assert!(format!("{refusal:?}").contains("--destroyed"), "{refusal:?}");
    assert_eq!(status(cluster, via).await.nodes.len(), cluster.nodes().count(), "somebody was removed");
}

/// Has the survivor go on with two new hosts, and serve a new disk.
async fn say_destroyed(cluster: &Cluster, via: usize, lost: &[usize]) {
    let address = cluster.machine(via).address();
    for _ in 0..2 {
        let newcomer = cluster.add(cluster.nodes().count());
        cluster.start_with(newcomer, |it| it.join = vec![address.clone()]);
    }
    let command = ClusterCommand::AcceptLossOfDestroyed { lost: names(cluster, lost) };
    assert_eq!(cluster.server(via).administer(command).await, Some(Ok(())));
    cluster.sleep(secs(20)).await;
    let guest = create(cluster, "new", via).await;
    write_block(&guest, 0, 2).await;
    assert_eq!(read_number(&guest, 0).await, 2);
}

/// Bug 1725.
#[test]
fn a_loss_that_leaves_a_tenth_is_refused_until_more_hosts_are_started() {
    Cluster::simulate(0, Layout::of(10), async |cluster| {
        let (mut left, mut lost, export) = lose_all_but(&cluster, 1).await;
        expect_too_few_survivors(&cluster, left[0], &lost).await;
        left.extend(lost.drain(lost.len() - 2..));
        start(&cluster, &left[1..]).await;
        expect_too_few_survivors(&cluster, left[0], &lost).await;
        left.extend(lost.pop());
        start(&cluster, &left[3..]).await;
        give_up(&cluster, left[0], &lost).await;
        assert_eq!(status(&cluster, left[0]).await.nodes.len(), 4);

        expect_no_restart(&cluster, &lost, &export).await;
    });
}

#[test]
fn a_tenth_of_the_hosts_go_on_once_the_rest_are_said_to_be_destroyed() {
    Cluster::simulate(0, Layout::of(10), async |cluster| {
        let (left, lost, _) = lose_all_but(&cluster, 1).await;
        say_destroyed(&cluster, left[0], &lost).await;
    });
}

/// As many hosts are given up as may be, and then so many survivors are emptied beside them.
fn empty_survivors_beside_given_up_hosts(hosts: usize, trust_drives: bool, emptied: usize) {
    Cluster::simulate(0, Layout { trust_drives, ..Layout::of(hosts) }, async |cluster| {
        let voters = voters(&cluster).await;
        let export = save_on(&cluster, &voters).await;
        let mut lost = [voters.clone(), all_but(&cluster, &voters)].concat();
        let mut left = vec![lost.pop().unwrap()];
        lost.iter().for_each(|&node| cluster.machine(node).power_cut_losing_all());
        cluster.sleep(secs(10)).await;
        let start_beside = |node: usize, peer: usize| {
            cluster.start_with(node, |it| it.join = vec![cluster.machine(peer).address()]);
        };
        (hosts..hosts + 2).for_each(|host| start_beside(cluster.add(host), left[0]));
        loop {
            let command = ClusterCommand::AcceptLoss { lost: names(&cluster, &lost) };
            match cluster.server(left[0]).administer(command).await {
                Some(Ok(())) => break,
                refusal => assert!(format!("{refusal:?}").contains("--destroyed"), "{refusal:?}"),
            }
            left.extend(lost.pop());
            start(&cluster, &left[left.len() - 1..]).await;
        }
        cluster.sleep(secs(60)).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for &node in left.iter().take(emptied) {
            cluster.destroy(node);
            start_beside(node, lost[0]);
        }
        start(&cluster, &lost).await;
        assert!(open_in_time(&cluster, &export, lost[0]).await.is_none(), "they resume unasked");
    });
}

/// Bug 3224.
#[test]
fn an_empty_folder_under_a_survivors_name_lets_no_given_up_hosts_restart() {
    for (hosts, trust_drives) in [(5, false), (5, true), (6, false), (6, true), (8, false), (8, true)] {
        empty_survivors_beside_given_up_hosts(hosts, trust_drives, 2);
    }
}

// Known issue: bug 4284.
#[test]
#[should_panic(expected = "they resume unasked")]
fn three_empty_folders_under_survivors_names_let_no_given_up_hosts_restart() {
    empty_survivors_beside_given_up_hosts(8, false, 3);
}

/// Any of those that are given up may boot into 0.3.0, which restarts with a majority.
#[test]
fn until_the_upgrade_a_loss_must_leave_over_half_of_the_hosts() {
    Cluster::simulate(0, Layout { newest_format: 11, ..Layout::of(8) }, async |cluster| {
        let (left, mut lost, _) = lose_all_but(&cluster, 3).await;
        expect_too_few_survivors(&cluster, left[0], &lost).await;
        start(&cluster, &[lost.pop().unwrap()]).await;
        expect_too_few_survivors(&cluster, left[0], &lost).await;
        start(&cluster, &[lost.pop().unwrap()]).await;
        give_up(&cluster, left[0], &lost).await;
    });
}

// Known issue: bug 3001.
#[test]
#[should_panic(expected = "they resume unasked")]
fn hosts_that_were_said_to_be_destroyed_resume_unasked() {
    Cluster::simulate(0, Layout::of(10), async |cluster| {
        let (left, lost, export) = lose_all_but(&cluster, 1).await;
        say_destroyed(&cluster, left[0], &lost).await;
        expect_no_restart(&cluster, &lost, &export).await;
    });
}

/// Six hosts are split in two, and each side gives up the other. The side with three voters, which is given first,
/// saves 2 and needs no salvage. The other salvages the disk, and saves 3.
async fn give_each_other_up(cluster: &Cluster) -> [Vec<usize>; 2] {
    let first = voters(cluster).await[..3].to_vec();
    save_on(cluster, &first).await;
    release(cluster, "disk", first[0]).await;
    let second = all_but(cluster, &first);
    cut_off(cluster, &first);
    cluster.sleep(secs(10)).await;
    for (side, other, number) in [(&first, &second, 2), (&second, &first, 3)] {
        give_up(cluster, side[0], other).await;
        write_block(&open_in_time(cluster, "disk", side[0]).await.unwrap(), 0, number).await;
    }
    cluster.sleep(secs(20)).await;
    [first, second]
}

/// Bug 1725.
#[test]
fn two_sides_that_gave_each_other_up_both_stop_and_either_can_be_kept() {
    for (kept, is_rebooted) in [(0, true), (1, true), (0, false), (1, false)] {
        Cluster::simulate(0, Layout::of(6), async |cluster| {
            let sides = give_each_other_up(&cluster).await;
            if is_rebooted {
                sides[0].iter().for_each(|&node| cluster.machine(node).power_cut());
                start(&cluster, &sides[0]).await;
                assert_eq!(
                    cluster.server(sides[0][0]).administer(ClusterCommand::ConfirmVoter).await,
                    Some(Ok(()))
                );
            }
            cluster.world.heal();
            cluster.sleep(secs(30)).await;
            for side in &sides {
                expect_superseded(&cluster, side).await;
            }

            sides[1 - kept].iter().for_each(|&node| cluster.machine(node).kill());
            let via = sides[kept][0];
            assert_eq!(cluster.server(via).administer(ClusterCommand::ConfirmHistory).await, Some(Ok(())));
            assert_eq!(read(&cluster, via).await, Some(2 + kept as u64));
        });
    }
}

/// Bug 2231. Only the smaller side has salvaged the disk, and a salvage outranks any history that has had fewer.
#[test]
fn no_rejoin_lets_the_other_sides_salvage_replace_a_saved_write() {
    Cluster::simulate(0, Layout::of(11), async |cluster| {
        let ghosts = voters(&cluster).await.split_off(2);
        let real = all_but(&cluster, &ghosts);
        save_on(&cluster, &[&real[..3], &ghosts[..2]].concat()).await;
        release(&cluster, "disk", real[0]).await;
        cut_off(&cluster, &ghosts);
        cluster.sleep(secs(10)).await;
        give_up(&cluster, real[0], &ghosts).await;
        let false_word = ClusterCommand::AcceptLossOfDestroyed { lost: names(&cluster, &real) };
        assert_eq!(cluster.server(ghosts[0]).administer(false_word).await, Some(Ok(())));
        write_block(&open_in_time(&cluster, "disk", real[0]).await.unwrap(), 0, 2).await;
        cluster.world.heal();
        cluster.sleep(secs(30)).await;
        assert_eq!(read(&cluster, real[0]).await, Some(2), "the larger side has stopped");
        ghosts.iter().for_each(|&node| cluster.machine(node).kill());
        for &node in &ghosts {
            if cluster.try_prepare_to_rejoin(node).await.is_err() {
                cluster.destroy(node);
            }
        }
        // With a keeper late after a power cut, the log's first takeover comes once they have been admitted.
        let voters = status(&cluster, real[0]).await.voters;
        let mut late = locate(&cluster, "disk").await.0;
        late.retain(|&node| !voters.contains(&cluster.member(node).name));
        cut_power(&cluster);
        start(&cluster, &all_but(&cluster, &late[..1])).await;
        cluster.sleep(secs(20)).await;
        start(&cluster, &late[..1]).await;
        cluster.sleep(secs(30)).await;
        let found = read(&cluster, real[0]).await;
        drop(cluster.server(real[0]).administer(ClusterCommand::AcceptLoss { lost: Vec::new() }).await);
        assert_eq!([found, read(&cluster, real[0]).await], [Some(2); 2], "wrong answer");
    });
}

/// The three have a last write that the salvage lacks. The power fails, and a loss is accepted again, at any moment of
/// their return.
#[test]
fn logs_that_a_rejoin_has_kept_change_no_block_that_was_read_since() {
    for delay in [0, 1, 2, 4, 8] {
        Cluster::simulate(0, Layout::of(8), async |cluster| {
            let lost = all_but(&cluster, &voters(&cluster).await);
            let mut export = save_on(&cluster, &lost).await;
            // The older block must outlive the three.
            while locate(&cluster, "disk").await.1.iter().all(|holder| lost.contains(holder)) {
                release(&cluster, "disk", lost[0]).await;
                execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
                export = save_on(&cluster, &lost).await;
            }
            let mut spared = locate(&cluster, "disk").await.0;
            spared.retain(|node| !lost.contains(node));
            let guest = cluster.server(lost[0]).open(&export).await.unwrap();
            spared.iter().for_each(|&node| cluster.machine(node).kill());
            write_block(&guest, 0, 2).await;
            lost.iter().for_each(|&node| cluster.machine(node).kill());
            start(&cluster, &spared).await;
            give_up(&cluster, 0, &lost).await;
            assert_eq!(read(&cluster, 0).await, Some(1));

            start(&cluster, &lost).await;
            cluster.world.heal();
            rejoin(&cluster, &lost).await;
            cluster.sleep(secs(delay)).await;
            cut_power(&cluster);
            start(&cluster, &all_but(&cluster, &[])).await;
            assert_eq!(read(&cluster, 0).await, Some(1), "wrong answer, with a delay of {delay}");
            give_up(&cluster, 0, &[]).await;
            assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), 8);
            assert_eq!(read(&cluster, lost[0]).await, Some(1), "wrong answer, with a delay of {delay}");
        });
    }
}

/// Bug 2234. One survivor is stopped before it has the forced epoch, and the other is then rebooted.
#[test]
fn the_second_of_two_survivors_follows_an_epoch_that_was_forced_just_before_a_reboot() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        (2..5).for_each(|node| cluster.machine(node).power_cut());
        let epoch = async |node| cluster.server(node).call(async |it| it.metrics().await.epoch).await;
        let before = epoch(0).await;
        let interrupt = async {
            while epoch(0).await == before && epoch(1).await == before {
                cluster.sleep(secs(1) / 10_000).await;
            }
            cluster.machine(1).power_cut_losing_all();
        };
        let (asked, lost) = (cluster.server(0), names(&cluster, &[2, 3, 4]));
        let slow = secs(1) / 10;
        cluster.machine(1).drive().set_latency(slow..=slow);
        futures::join!(asked.administer(ClusterCommand::AcceptLoss { lost }), interrupt);
        cluster.machine(0).power_cut();
        start(&cluster, &[0, 1]).await;
        cluster.sleep(secs(20)).await;
        assert!(epoch(0).await > before);
        assert_eq!(epoch(1).await, epoch(0).await, "it waits for `confirm-history`");
    });
}

/// Bug 2404. They miss the forced epoch, and the next makes all three voters.
#[test]
fn three_emptied_hosts_follow_an_era_that_admitted_them_together() {
    for step in 0..5 {
        Cluster::simulate(step.into(), Layout::of(5), async |cluster| {
            let emptied = [1, 3, 4];
            emptied.iter().for_each(|&node| cluster.destroy(node));
            start(&cluster, &emptied).await;
            cluster.sleep(secs(5) + step * secs(1) / 5).await;
            cut_off(&cluster, &emptied);
            let (server, lost) = (cluster.server(0), names(&cluster, &emptied));
            let healing = async {
                cluster.sleep(secs(3)).await;
                cluster.world.heal();
            };
            let (outcome, ()) =
                futures::join!(server.administer(ClusterCommand::AcceptLoss { lost }), healing);
            assert_eq!(outcome, Some(Ok(())), "{:?}", status(&cluster, 0).await.problems);
            assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), 5);
        });
    }
}
