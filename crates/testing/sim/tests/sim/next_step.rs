//! After a power cut, the command that the status names is run, and nothing else. Then every disk must be served.

use kelpie_node_api::{ClusterCommand, NextStep};
use kelpie_sim::{Cluster, Layout};

use crate::resuming::{cut_power, start, status};
use crate::rig::*;

const DISKS: [&str; 4] = ["a", "b", "c", "d"];

/// `choose` is given the voters and the keepers of a busy log, and picks the hosts that stay away.
fn comes_back_by(
    step: impl Fn() -> NextStep,
    hosts: usize,
    choose: impl Fn(&[usize], &[usize]) -> Vec<usize>,
) {
    Cluster::simulate(0, Layout { cache_size: 2 << 20, ..Layout::of(hosts) }, async |cluster| {
        let mut guests = Vec::new();
        for (index, disk) in DISKS.into_iter().enumerate() {
            guests.push(create(&cluster, disk, index * hosts / DISKS.len()).await);
        }
        cluster.sleep(QUIET).await;
        let voters = cluster.until_healthy(RECOVERY).await.voters;
        let voters = Vec::from_iter(voters.iter().map(|it| cluster.index_of(it)));
        for guest in &guests {
            write_block(guest, 0, 7).await;
        }
        let away = choose(&voters, &locate(&cluster, DISKS[0]).await.0);
        let back = Vec::from_iter(cluster.nodes().filter(|it| !away.contains(it)));
        cut_power(&cluster);
        start(&cluster, &back).await;
        cluster.sleep(secs(20)).await;

        let waiting = status(&cluster, back[0]).await;
        assert_eq!(waiting.next_step, Some(step()), "{:?}", waiting.problems);
        let command = match &Vec::from_iter(step().command.split(' '))[1..] {
            ["cluster", "resume"] => ClusterCommand::Resume,
            ["cluster", "resume", "--yes"] => ClusterCommand::ResumeWithoutMargin,
            ["cluster", "confirm-voter"] => ClusterCommand::ConfirmVoter,
            ["member", "remove", node] => ClusterCommand::Remove { nodes: vec![node.to_string()], yes: true },
            other => panic!("{other:?}"),
        };
        let is_removal = matches!(command, ClusterCommand::Remove { .. });
        assert_eq!(cluster.server(back[0]).administer(command).await, Some(Ok(())));
        if is_removal {
            cluster.start(cluster.add(hosts));
            cluster.until_healthy(RECOVERY).await;
        }
        for disk in DISKS {
            let guest = cluster.server(back[0]).open(disk).await.expect("one command wasn't enough");
            assert_eq!(read_number(&guest, 0).await, 7, "wrong answer");
            write_block(&guest, 0, 8).await;
        }
        cluster.sleep(secs(20)).await;
        let serving = status(&cluster, back[0]).await;
        assert_eq!((serving.next_step, serving.stranded), (None, Vec::new()), "{:?}", serving.problems);
    });
}

fn those_of(hosts: &[usize], but: &[usize], count: usize) -> Vec<usize> {
    hosts.iter().copied().filter(|it| !but.contains(it)).take(count).collect()
}

#[test]
fn a_hundred_hosts_resume_without_a_voter_and_a_keeper() {
    comes_back_by(NextStep::resume, 100, |voters, keepers| {
        [those_of(voters, keepers, 1), those_of(keepers, voters, 1)].concat()
    });
}

#[test]
fn a_hundred_hosts_waive_the_margin_at_once_without_two_keepers_of_one_log() {
    comes_back_by(NextStep::resume_without_margin, 100, |voters, keepers| those_of(keepers, voters, 2));
}

#[test]
fn a_hundred_hosts_waive_the_margin_at_once_without_two_voters() {
    comes_back_by(NextStep::resume_without_margin, 100, |voters, keepers| those_of(voters, keepers, 2));
}

#[test]
fn voters_that_lack_over_a_tenth_of_the_hosts_resume_and_need_no_confirmation() {
    comes_back_by(NextStep::resume, 7, |voters, _| those_of(&Vec::from_iter(0..7), voters, 1));
}

#[test]
fn small_clusters_have_one_command_too() {
    comes_back_by(NextStep::confirm_voters, 3, |_, _| Vec::new());
    comes_back_by(|| NextStep::remove("n2"), 3, |_, _| vec![2]);
    comes_back_by(NextStep::resume_without_margin, 4, |_, _| vec![3]);
    comes_back_by(NextStep::resume, 5, |_, _| vec![4]);
    comes_back_by(NextStep::resume_without_margin, 5, |_, _| vec![3, 4]);
}

#[test]
fn three_lost_hosts_lead_to_the_list_of_what_is_at_stake() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 7).await;
        assert_eq!(status(&cluster, 0).await.next_step, None);
        cut_power(&cluster);
        start(&cluster, &[0, 1]).await;
        cluster.sleep(secs(20)).await;
        assert_eq!(status(&cluster, 0).await.next_step, Some(NextStep::list_losses()));
    });
}

/// One host stays away, and n1 has gone back beside its anchor. Gives the commands that were named, each of which was run.
fn steps_beside_a_restored_host(hosts: usize, is_a_copy: bool, first_look: u64) -> Vec<String> {
    Cluster::simulate(0, Layout::of(hosts), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 6).await;
        cluster.sleep(QUIET).await;
        let drive = cluster.machine(1).drive();
        let backup = drive.copy();
        cluster.machine(1).kill();
        cluster.start(1);
        cluster.sleep(QUIET).await;
        cluster.until_healthy(RECOVERY).await;
        write_block(&guest, 0, 7).await;
        cluster.sleep(QUIET).await;
        cut_power(&cluster);
        match is_a_copy {
            true => drive.restore_files(&backup),
            false => drive.restore_volume(&backup),
        }
        (0..hosts - 1).for_each(|node| cluster.start(node));
        cluster.sleep(secs(first_look)).await;
        let mut commands = Vec::new();
        while let Some(step) = status(&cluster, 0).await.next_step {
            assert!(!commands.contains(&step.command), "{step:?} is named again");
            let command = match &*step.command {
                "kelpie cluster resume" => ClusterCommand::Resume,
                "kelpie cluster resume --yes" => ClusterCommand::ResumeWithoutMargin,
                other => panic!("{other}"),
            };
            assert_eq!(cluster.server(0).administer(command).await, Some(Ok(())));
            commands.push(step.command);
            cluster.sleep(secs(20)).await;
        }
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 7, "wrong answer");
        commands
    })
}

// Known issue: bug 3821.
#[test]
#[should_panic(expected = "it took a second command")]
fn one_command_is_enough_beside_a_host_whose_anchor_shows_that_it_went_back() {
    let mut slow = Vec::new();
    for (hosts, is_a_copy) in [(6, true), (7, true), (7, false)] {
        for first_look in [8, 30] {
            if steps_beside_a_restored_host(hosts, is_a_copy, first_look).len() > 1 {
                slow.push((hosts, is_a_copy, first_look));
            }
        }
    }
    assert!(slow.is_empty(), "it took a second command: {slow:?}");
}
