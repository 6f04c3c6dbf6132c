//! What a removal is said to cost, against what it does cost.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use kelpie_node::StagingPolicy;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, DiskRef, Refusal, Stakes};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const DISKS: usize = 24;
/// Draws each step of a write-back out, so that a power cut can be aimed at it.
const SLOW_DRIVE: Duration = Duration::from_millis(4);

fn names(cluster: &Cluster, nodes: &[usize]) -> Vec<String> {
    nodes.iter().map(|&node| cluster.member(node).name.clone()).collect()
}

async fn stakes(cluster: &Cluster, nodes: &[usize]) -> Stakes {
    let nodes = names(cluster, nodes);
    cluster.any_server().await.call(async move |node| node.stakes(&nodes).await).await.unwrap().unwrap()
}

async fn is_refused_without_yes(cluster: &Cluster, nodes: &[usize]) -> bool {
    let remove = ClusterCommand::Remove { nodes: names(cluster, nodes), yes: false };
    let outcome = cluster.any_server().await.administer(remove).await;
    outcome == Some(Err(Refusal::Unconfirmed.into()))
}

fn has(disks: &[DiskRef], name: &str) -> bool {
    disks.iter().any(|disk| disk.name.as_deref() == Some(name))
}

#[test]
fn exactly_the_disks_that_lose_data_are_named_while_the_voters_and_the_catalog_are_stopped() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        let disks: Vec<_> = (0..DISKS).map(|disk| format!("disk{disk}")).collect();
        for disk in &disks {
            write_slots(&create(&cluster, disk, 0).await, 4, 1).await;
        }
        cluster.sleep(2 * QUIET).await;
        let voters = cluster.until_healthy(RECOVERY).await.voters;
        let doomed: Vec<_> = voters[..3].iter().map(|name| cluster.index_of(name)).collect();
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().filter(|node| !doomed.contains(node)).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;

        let stakes = stakes(&cluster, &doomed).await;
        assert!(stakes.unexamined.is_empty() && !stakes.catalog_shards.is_empty(), "{stakes:?}");
        assert!((1..DISKS).contains(&stakes.last_copies.len()), "{stakes:?}");
        assert!(is_refused_without_yes(&cluster, &doomed).await);

        administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &doomed) }).await;
        for disk in &disks {
            let (guest, mut is_whole) = (open(&cluster, disk).await, true);
            for slot in 0..4 {
                is_whole &= guest.read(slot * SLOT, BLOCK).await == Ok(block(1));
            }
            assert_eq!(is_whole, !has(&stakes.last_copies, disk), "{disk}: {stakes:?}");
        }
    });
}

#[test]
fn a_staged_write_that_no_inode_names_yet_is_at_stake() {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(1, Layout { staging, ..Layout::of(9) }, async |cluster| {
        drop(create(&cluster, "disk", 0).await);
        let (_, holders) = locate(&cluster, "disk").await;
        let guest = cluster.server(holders[0]).open("disk").await.unwrap();
        guest.write(0, block(1).repeat(256)).await.unwrap();
        holders.iter().for_each(|&node| cluster.machine(node).kill());
        assert!(has(&stakes(&cluster, &holders).await.last_copies, "disk"));
    });
}

#[test]
fn a_copy_that_is_not_at_its_home_yet_counts() {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let (_, homes) = locate(&cluster, "disk").await;
        drop(guest);
        cluster.machine(homes[0]).kill();
        cluster.sleep(secs(20)).await;
        write_slots(&open(&cluster, "disk").await, 1, 1).await;
        cluster.sleep(2 * QUIET).await;
        homes[1..].iter().for_each(|&node| cluster.machine(node).kill());
        assert_eq!(stakes(&cluster, &homes).await.last_copies, []);
    });
}

#[test]
fn a_node_that_is_removed_while_it_runs_leaves_no_log_out_of_reach() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        administer(&cluster, ClusterCommand::Drain { node: "n0".into(), on: true }).await;
        cluster.sleep(secs(30)).await;
        assert!(has(&stakes(&cluster, &[0]).await.in_use, "disk"));
        assert!(is_refused_without_yes(&cluster, &[0]).await);

        write_slots(&guest, 4, 1).await;
        administer(&cluster, ClusterCommand::Remove { nodes: vec!["n0".into()], yes: true }).await;
        cluster.sleep(secs(2)).await;
        assert_eq!(cluster.member(0).exit_reason().unwrap(), "removed, and shut down");
        release(&cluster, "disk", 0).await;
        expect_slots(&open(&cluster, "disk").await, 4, 1).await;
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn removed_nodes_bring_back_their_objects_and_nothing_that_has_been_overwritten_since() {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        create(&cluster, "disk", 0).await.write(0, block(1).repeat(2)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let (_, homes) = locate(&cluster, "disk").await;
        // One by one, so that logs move away in time, and with no recovery, so that objects don't.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        for (nth, &node) in (2..).zip(&homes) {
            cluster.machine(node).kill();
            cluster.sleep(secs(20)).await;
            open(&cluster, "disk").await.write(0, block(nth)).await.unwrap();
            cluster.sleep(2 * QUIET).await;
        }
        assert!(has(&stakes(&cluster, &homes).await.last_copies, "disk"));
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &homes), yes: true }).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        assert!(open(&cluster, "disk").await.read(BLOCK as u64, BLOCK).await.is_err());

        // The one that has been away the longest.
        cluster.start(homes[0]);
        cluster.sleep(secs(5)).await;
        assert!(cluster.member(homes[0]).exit_reason().unwrap().contains("--rejoin"));
        cluster.prepare_to_rejoin(homes[0]).await;
        assert!(cluster.machine(homes[0]).drive().files().iter().any(|name| name.starts_with("wal")));
        cluster.start(homes[0]);
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        let guest = open(&cluster, "disk").await;
        assert_eq!((read_number(&guest, 0).await, read_number(&guest, BLOCK as u64).await), (4, 1));
    });
}

/// Two keepers that know that they were rolled back still answer, but no longer for what they had.
#[test]
fn the_last_keeper_of_a_write_is_not_removed_unconfirmed_when_the_other_two_have_lost_it() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 2).await;
        guest.write(0, block(1)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let before = [0, 1].map(|node| cluster.machine(node).drive().copy());
        (3..5).for_each(|node| cluster.machine(node).kill());
        guest.write(0, block(2)).await.unwrap();
        (0..3).for_each(|node| cluster.machine(node).kill());
        (0..2).for_each(|node| cluster.machine(node).drive().restore(&before[node]));
        [0, 1, 3, 4].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;

        let stakes = stakes(&cluster, &[2]).await;
        assert!(has(&stakes.latest_writes, "disk"), "{stakes:?}");
        assert!(is_refused_without_yes(&cluster, &[2]).await);
        cluster.start(2);
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 2);
    });
}

/// The rolled-back keeper's roster names two keepers that have retired since. No takeover would go by it.
#[test]
fn a_removal_within_two_losses_is_harmless_although_a_keeper_has_gone_back_to_before_a_move() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        create(&cluster, "disk", 0).await.write(0, block(1)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let (before, _) = locate(&cluster, "disk").await;
        let backups: Vec<_> = cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect();
        let mut stayers = before.clone();
        for gateway in cluster.nodes().filter(|node| !before.contains(node)) {
            let guest = cluster.server(gateway).open("disk").await.unwrap();
            let after = draw_log(&cluster, "disk", &guest, SLOT).await;
            stayers = before.iter().copied().filter(|node| after.contains(node)).collect();
            if stayers.len() == 3 {
                guest.write(0, block(2)).await.unwrap();
                cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
                break;
            }
        }
        let [stale, dead, third] = stayers[..] else { panic!("no move left out two keepers") };
        cluster.machine(stale).drive().restore(&backups[stale]);
        cluster.nodes().filter(|&node| node != dead).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;

        let newcomer = cluster.nodes().find(|node| !before.contains(node)).unwrap();
        assert!(has(&stakes(&cluster, &[dead, third, newcomer]).await.latest_writes, "disk"));
        let stakes = stakes(&cluster, &[dead]).await;
        assert!(stakes.is_harmless(), "false alarm: {stakes:?}");
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[dead]), yes: false }).await;
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 2, "wrong answer");
    });
}

/// A disk is deleted, and after a power cut the catalog waits for a node that never returns. Either a rolled-back
/// keeper has the disk's log, or the cut came so soon that the catalog's checkpoint lists the disk.
/// Gives the problems that the status named before the removal.
fn remove_a_node_after_a_deletion(has_rollback: bool) -> Vec<String> {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        for disk in ["deleted", "disk"] {
            write_slots(&create(&cluster, disk, 0).await, 1, 1).await;
        }
        cluster.sleep(4 * QUIET).await;
        let backup = cluster.machine(1).drive().copy();
        execute(&cluster, "deleted", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.sleep(if has_rollback { 4 * QUIET } else { secs(1) / 2 }).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        if has_rollback {
            cluster.machine(1).drive().restore(&backup);
        }
        (0..4).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;

        let stakes = stakes(&cluster, &[4]).await;
        assert!(stakes.is_harmless(), "false alarm: {stakes:?}");
        let problems = cluster.server(0).status().await.unwrap().problems;
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[4]), yes: false }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 1, 1).await;
        problems
    })
}

/// Bug 692.
#[test]
fn the_status_does_not_ask_for_accept_loss_because_of_a_deleted_disk() {
    let problems = remove_a_node_after_a_deletion(true);
    let warns = problems.iter().any(|problem| problem.contains("accept-loss"));
    assert!(!warns, "the status warns of a deleted disk's writes: {problems:?}");
}

#[test]
fn a_removal_is_harmless_although_a_keeper_has_gone_back_to_before_a_deletion() {
    remove_a_node_after_a_deletion(true);
}

#[test]
fn a_removal_is_harmless_although_a_disk_was_deleted_just_before_the_power_failed() {
    remove_a_node_after_a_deletion(false);
}

/// Two holders of an object are emptied, and recovery is paused. Gives the third.
async fn leave_one_copy(cluster: &Cluster) -> usize {
    write_slots(&create(cluster, "disk", 0).await, 1, 1).await;
    cluster.sleep(2 * QUIET).await;
    cluster.until_healthy(RECOVERY).await;
    let (_, holders) = locate(cluster, "disk").await;
    administer(cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
    for &node in &holders[..2] {
        cluster.destroy(node);
        cluster.start(node);
    }
    cluster.sleep(secs(20)).await;
    holders[2]
}

#[test]
fn a_dismissal_forgets_no_loss_that_is_still_being_repaired() {
    // A third host's restart makes the list grave, which is when there is something to dismiss.
    for (dismisses, is_grave) in [(false, false), (true, false), (true, true)] {
        Cluster::simulate(1, Layout::of(12), async |cluster| {
            let last = leave_one_copy(&cluster).await;
            if is_grave {
                cluster.start(last);
                cluster.sleep(secs(10)).await;
            }
            if dismisses {
                administer(&cluster, ClusterCommand::DismissLoss).await;
            }
            cluster.machine(last).kill();
            cluster.sleep(secs(10)).await;
            assert!(is_refused_without_yes(&cluster, &[last]).await, "the last copy went without a word");

            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[last]), yes: true }).await;
            administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
            cluster.sleep(RECOVERY).await;
            let problems = cluster.any_server().await.status().await.unwrap().problems;
            assert!(problems.iter().any(|it| it.contains("out of reach in: disk;")), "{problems:?}");
        });
    }
}

/// Bug 2604.
#[test]
fn a_keeper_that_has_found_damage_counts_as_a_loss_though_it_never_restarted() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        cluster.until_healthy(RECOVERY).await;
        // Only the first three get this write.
        [3, 4].iter().for_each(|&node| cluster.machine(node).set_isolated(true));
        write_block(&guest, 0, 7).await;
        [0, 1].iter().for_each(|&node| cluster.machine(node).kill());
        damage_first_record_of(&cluster.machine(2).drive(), 7);
        cluster.world.heal();
        cluster.sleep(secs(30)).await;
        assert!(is_refused_without_yes(&cluster, &[0, 1]).await, "the last copies went without a word");

        [0, 1].iter().for_each(|&node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(open(&cluster, "disk").await.read(0, BLOCK as _).await, Ok(block(7)));
    });
}

/// Bug 2600.
#[test]
fn a_node_that_has_joined_another_host_counts_apart_until_its_copies_are_spread() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        cluster.sleep(3 * QUIET).await;
        cluster.until_healthy(RECOVERY).await;
        let (_, holders) = locate(&cluster, "disk").await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster.restart_on_host(holders[1], cluster.member(holders[0]).host);
        cluster.sleep(secs(10)).await;
        for &node in &holders {
            cluster.machine(node).kill();
            cluster.sleep(secs(30)).await;
        }
        assert!(is_refused_without_yes(&cluster, &holders).await, "the last copies went without a word");

        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &holders), yes: true }).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(RECOVERY).await;
        let problems = cluster.any_server().await.status().await.unwrap().problems;
        assert!(problems.iter().any(|it| it.contains("out of reach in: disk;")), "{problems:?}");
    });
}

/// Four hosts lose power `delay` into some commands that prompt the write-back of `blocks` blocks. One home stays
/// away, and one is rolled back. Says whether the first was said to have last copies, having shown that it had none.
fn is_alarmed_after_power_cut(seed: u64, blocks: usize, delay: Duration) -> bool {
    Cluster::simulate(seed, Layout::of(4), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        guest.write(0, block(1).repeat(blocks)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        snapshot(&cluster, "disk", "old").await;
        cluster.sleep(2 * QUIET).await;
        let (_, homes) = locate(&cluster, "disk").await;
        let (gone, stale) = (homes[0], homes[1]);
        let backup = cluster.machine(stale).drive().copy();
        guest.write(0, block(2).repeat(blocks)).await.unwrap();
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(SLOW_DRIVE..=SLOW_DRIVE));
        let prompt = async {
            execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "old".into() }).await;
            snapshot(&cluster, "disk", "new").await;
            std::future::pending::<()>().await;
        };
        select(pin!(prompt), pin!(cluster.sleep(delay))).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.machine(stale).drive().restore(&backup);
        cluster.nodes().filter(|&node| node != gone).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;

        let is_alarmed = has(&stakes(&cluster, &[gone]).await.last_copies, "disk");
        assert_eq!(is_refused_without_yes(&cluster, &[gone]).await, is_alarmed);
        if is_alarmed {
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[gone]), yes: true }).await;
        }
        cluster.until_healthy(RECOVERY).await;
        let bytes = open(&cluster, "disk").await.read(0, blocks * BLOCK).await.unwrap();
        assert!(bytes == block(2).repeat(blocks), "wrong answer");
        expect_three_copies(&cluster, "disk").await;
        is_alarmed
    })
}

/// Tries cuts all through the write-back, and with several seeds, since what a cut tears is a matter of chance.
fn first_false_alarm(blocks: usize) -> Option<(u64, Duration)> {
    let mut cuts = (1..=4).flat_map(|seed| (0..30).map(move |step| (seed, step * SLOW_DRIVE / 2)));
    cuts.find(|&(seed, delay)| is_alarmed_after_power_cut(seed, blocks, delay))
}

#[test]
fn a_removal_within_two_losses_is_harmless_although_a_power_cut_followed_a_promotion() {
    let alarm = first_false_alarm(256);
    assert_eq!(alarm, None, "a staged write that is in its object already was taken for lost");
}

#[test]
fn a_removal_within_two_losses_is_harmless_although_a_power_cut_tore_an_overwrite() {
    assert_eq!(first_false_alarm(4), None, "a torn block that the log still has was taken for lost");
}

#[test]
fn a_removal_within_two_losses_is_harmless_after_a_power_cut_between_write_backs() {
    for blocks in [4, 256] {
        for delay in [Duration::ZERO, 2 * QUIET] {
            assert!(!is_alarmed_after_power_cut(1, blocks, delay), "false alarm: {blocks} blocks, {delay:?}");
        }
    }
}

/// Cuts the power of all hosts `delay` into the write-back that deleting the snapshot `old` prompts, and starts all but `gone`.
async fn cut_power_in_write_back(cluster: &Cluster, delay: Duration, gone: &[usize]) {
    cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(SLOW_DRIVE..=SLOW_DRIVE));
    let prompt = async {
        execute(cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "old".into() }).await;
        std::future::pending::<()>().await;
    };
    select(pin!(prompt), pin!(cluster.sleep(delay))).await;
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    cluster.nodes().filter(|node| !gone.contains(node)).for_each(|node| cluster.start(node));
    cluster.sleep(secs(10)).await;
}

fn cuts_through_a_write_back() -> impl Iterator<Item = Duration> {
    (0..12).map(|step| step * SLOW_DRIVE)
}

/// The home that stays has the object from before the write.
#[test]
fn a_staged_write_that_was_promoted_only_on_the_hosts_that_leave_is_at_stake() {
    for delay in cuts_through_a_write_back() {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            snapshot(&cluster, "disk", "old").await;
            fill_mebibytes(&cluster, &guest, 1, 1).await;
            drop(guest);
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            cluster.machine(locate(&cluster, "disk").await.1[0]).kill();
            cluster.sleep(secs(20)).await;
            let guest = open(&cluster, "disk").await;
            guest.write(0, block(2).repeat(256)).await.unwrap();
            // A hedge may have made a fourth copy.
            cluster.sleep(secs(1) / 10).await;
            let has_it = |&node: &usize| {
                let bytes = cluster.machine(node).drive().read_file("store-data-0").unwrap_or_default();
                bytes.chunks(BLOCK).any(|page| page == block(2))
            };
            let holders: Vec<_> = cluster.nodes().filter(has_it).collect();
            assert!((3..=4).contains(&holders.len()), "it wasn't staged: {holders:?}");
            cut_power_in_write_back(&cluster, delay, &holders).await;
            assert!(has(&stakes(&cluster, &holders).await.last_copies, "disk"), "no warning after {delay:?}");
        });
    }
}

/// The home that stays may also have a torn block, which the log does have.
#[test]
fn a_block_that_has_rotted_on_the_home_that_stays_is_at_stake_unless_the_log_has_it() {
    for delay in cuts_through_a_write_back().step_by(2) {
        Cluster::simulate(1, Layout { scrub_period: secs(30), ..Layout::of(7) }, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            snapshot(&cluster, "disk", "old").await;
            guest.write(0, [block(1), block(7)].concat()).await.unwrap();
            cluster.sleep(2 * QUIET).await;
            let (_, homes) = locate(&cluster, "disk").await;
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            write_block(&guest, 0, 2).await;
            cut_power_in_write_back(&cluster, delay, &homes[1..]).await;
            rot_block(&cluster, homes[0], 7);
            // Until the scrubber has found it.
            cluster.sleep(secs(70)).await;
            let stakes = stakes(&cluster, &homes[1..]).await;
            assert!(has(&stakes.last_copies, "disk"), "no warning after {delay:?}: {stakes:?}");
        });
    }
}

/// Between a checkpoint's commit and its marks, only a record says that the log no longer answers for a write.
#[test]
fn a_write_is_at_stake_from_the_moment_that_its_checkpoint_commits() {
    let is_readable = |delay| {
        Cluster::simulate(1, Layout::of(9), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            snapshot(&cluster, "disk", "old").await;
            let (keepers, mut slot) = (locate(&cluster, "disk").await.0, 0);
            let homes = loop {
                let found =
                    cluster.server(0).call(async move |node| node.locate("disk", slot * SLOT).await).await;
                let homes = found.unwrap().unwrap().holders;
                let homes: Vec<_> = homes.iter().map(|name| cluster.index_of(name)).collect();
                // The log waits for that one, so no takeover turns the record into marks.
                if homes.iter().filter(|home| keepers.contains(home)).count() == 1 {
                    break homes;
                }
                slot += 1;
            };
            write_block(&guest, slot * SLOT, 2).await;
            cut_power_in_write_back(&cluster, delay, &homes).await;
            let is_alarmed = has(&stakes(&cluster, &homes).await.last_copies, "disk");
            administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &homes) }).await;
            let is_readable = open(&cluster, "disk").await.read(slot * SLOT, BLOCK).await == Ok(block(2));
            assert_eq!(is_alarmed, !is_readable, "the warning was wrong after {delay:?}");
            is_readable
        })
    };
    // The search closes in on that moment.
    let (mut before, mut after) = (Duration::ZERO, 32 * SLOW_DRIVE);
    assert!(is_readable(before) && !is_readable(after), "the cuts missed the commit");
    while after - before > SLOW_DRIVE / 8 {
        let between = (before + after) / 2;
        *(if is_readable(between) { &mut before } else { &mut after }) = between;
    }
    is_readable(after + SLOW_DRIVE / 2);
}

/// One host stays away, and no other is harmed. Says whether that was said to cost anything.
fn is_alarmed_by_one_loss(seed: u64, blocks: usize, delay: Duration) -> bool {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        guest.write(0, block(1).repeat(blocks)).await.unwrap();
        snapshot(&cluster, "disk", "old").await;
        guest.write(0, block(2).repeat(blocks)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let gone = locate(&cluster, "disk").await.1[0];
        guest.write(0, block(3).repeat(blocks)).await.unwrap();
        cut_power_in_write_back(&cluster, delay, &[gone]).await;
        let is_alarmed = !stakes(&cluster, &[gone]).await.is_harmless();
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[gone]), yes: is_alarmed })
            .await;
        let bytes = open(&cluster, "disk").await.read(0, blocks * BLOCK).await.unwrap();
        assert!(bytes == block(3).repeat(blocks), "wrong answer");
        is_alarmed
    })
}

#[test]
fn removing_one_host_is_harmless_wherever_a_power_cut_stopped_a_write_back() {
    for blocks in [4, 256] {
        let cuts = (1..=2).flat_map(|seed| cuts_through_a_write_back().map(move |delay| (seed, delay)));
        let alarms: Vec<_> =
            cuts.filter(|&(seed, delay)| is_alarmed_by_one_loss(seed, blocks, delay)).collect();
        assert_eq!(alarms, [], "false alarms with {blocks} blocks");
    }
}

/// A write-back of writes, staged writes, trims and snapshots is cut, and some hosts stay away. Gives whether they were
/// said to have last copies, and whether everything could be read without them.
fn warning_and_outcome(seed: u64) -> (bool, bool) {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(seed, Layout { staging, ..Layout::of(8) }, async |cluster| {
        const SPAN: usize = 48;
        let (random, guest) = (cluster.random(), create(&cluster, "disk", 0).await);
        snapshot(&cluster, "disk", "old").await;
        let (_, homes) = locate(&cluster, "disk").await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let (mut image, away) = (vec![0; SPAN * BLOCK], homes.iter().copied().find(|&it| it != 0).unwrap());
        let mut images = Vec::new();
        for number in 1..=8 {
            if number == 4 {
                cluster.sleep(2 * QUIET).await;
                if random.chance(0.5) {
                    cluster.machine(away).kill();
                    cluster.sleep(secs(20)).await;
                }
            }
            let (first, count) = (random.below(16) as usize, *random.pick(&[1, 4, 32]));
            let range = first * BLOCK..(first + count) * BLOCK;
            if random.chance(0.15) {
                guest.zero(range.start as u64, range.len() as u64).await.unwrap();
                image[range].fill(0);
            } else {
                guest.write(range.start as u64, block(number).repeat(count)).await.unwrap();
                image[range].copy_from_slice(&block(number).repeat(count));
            }
            if random.chance(0.1) {
                snapshot(&cluster, "disk", &format!("s{number}")).await;
                images.push((format!("disk@s{number}"), image.clone()));
            }
        }
        images.push(("disk".into(), image));
        let mut gone: Vec<_> = homes.iter().copied().filter(|&it| it != away || random.chance(0.3)).collect();
        while gone.len() < 3 {
            gone.extend(Some(random.below(8) as usize).filter(|it| !gone.contains(it) && *it != away));
        }
        cut_power_in_write_back(&cluster, SLOW_DRIVE * random.below(24) as u32 / 2, &gone).await;

        let stakes = stakes(&cluster, &gone).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &gone) }).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(30)).await;
        let mut is_whole = true;
        for (export, image) in images {
            let read = async {
                cluster.any_server().await.open(&export).await.ok()?.read(0, image.len()).await.ok()
            };
            is_whole &=
                read.await.inspect(|bytes| assert!(*bytes == image, "wrong answer: seed {seed}")).is_some();
        }
        (has(&stakes.last_copies, "disk"), is_whole)
    })
}

#[test]
fn no_loss_goes_without_a_warning_wherever_a_power_cut_stopped_a_mixed_write_back() {
    let outcomes: Vec<_> = (0..16).map(warning_and_outcome).collect();
    assert!(!outcomes.contains(&(false, false)), "data was lost without a warning: {outcomes:?}");
    assert!(outcomes.contains(&(true, false)) && outcomes.contains(&(false, true)), "{outcomes:?}");
}

/// Every holder of a slot leaves, and the log has a later write to its first block. `before` precedes the checkpoint.
/// Gives whether the disk is listed, and then what the first two blocks of `export` are.
fn overwrite_and_lose_holders(
    export: &str,
    before: impl AsyncFnOnce(&Cluster, &kelpie_sim::Guest),
) -> (bool, [Option<Vec<u8>>; 2]) {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        before(&cluster, &guest).await;
        cluster.sleep(2 * QUIET).await;
        let (_, homes) = locate(&cluster, "disk").await;
        write_block(&guest, 0, 2).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().filter(|node| !homes.contains(node)).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        let is_alarmed = has(&stakes(&cluster, &homes).await.last_copies, "disk");
        administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &homes) }).await;
        let guest = open(&cluster, export).await;
        (is_alarmed, [guest.read(0, BLOCK).await.ok(), guest.read(BLOCK as u64, BLOCK).await.ok()])
    })
}

#[test]
fn the_last_copies_of_blocks_that_the_log_has_replaced_are_not_at_stake() {
    let (is_alarmed, blocks) = overwrite_and_lose_holders("disk", async |_, _| {});
    assert!(blocks == [Some(block(2)), Some(block(0))], "wrong answer");
    assert!(!is_alarmed, "blocks that the log has replaced were taken for needed");
}

#[test]
fn a_block_beside_those_that_the_log_has_replaced_is_at_stake() {
    let outcome =
        overwrite_and_lose_holders("disk", async |_, guest| write_block(guest, BLOCK as u64, 1).await);
    assert!(outcome == (true, [Some(block(2)), None]));
}

#[test]
fn a_block_that_the_log_has_replaced_is_at_stake_if_a_snapshot_has_it() {
    let outcome =
        overwrite_and_lose_holders("disk@old", async |cluster, _| snapshot(cluster, "disk", "old").await);
    assert!(outcome.0 && outcome.1[0].is_none());
}

/// A stand-in has the later write to a slot's only block, and a checkpoint covers that. All the slot's homes leave.
#[test]
fn the_last_copies_of_blocks_that_a_patch_has_replaced_are_not_at_stake() {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        let (_, homes) = locate(&cluster, "disk").await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster.machine(homes.iter().copied().find(|&it| it != 0).unwrap()).kill();
        cluster.sleep(secs(20)).await;
        write_block(&guest, 0, 2).await;
        drop(guest);
        cluster.sleep(4 * QUIET).await;
        homes.iter().for_each(|&node| cluster.machine(node).kill());
        cluster.sleep(secs(20)).await;

        let is_listed = has(&stakes(&cluster, &homes).await.last_copies, "disk");
        administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &homes) }).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 2);
        assert!(!is_listed, "a disk that a patch serves whole was listed");
    });
}

#[test]
fn what_a_deleted_parent_has_rightly_freed_is_not_at_stake() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_slots(&create(&cluster, "base", 0).await, 2, 1).await;
        snapshot(&cluster, "base", "s").await;
        execute(&cluster, "disk", DiskCommand::Clone { parent: "base".into(), snapshot: "s".into() }).await;
        execute(&cluster, "base", DiskCommand::Delete { with_snapshots: true }).await;
        write_block(&open(&cluster, "disk").await, 0, 2).await;
        cluster.sleep(RECOVERY).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        (0..4).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        let stakes = stakes(&cluster, &[4]).await;
        assert!(stakes.last_copies.is_empty() && stakes.unexamined.is_empty(), "{stakes:?}");
    });
}

#[test]
fn a_disk_whose_creation_a_power_cut_ended_is_not_at_stake() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        cluster.sleep(secs(30)).await;
        cluster.world.lose_calls_to(Some(kelpie_peers::Kind::Brief as u8));
        let server = cluster.server(0);
        let creation = server.execute("disk", DiskCommand::Create { size: SIZE });
        assert!(cluster.rt().timeout(secs(1) / 4, creation).await.is_err());
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.world.lose_calls_to(None);
        (0..5).for_each(|node| cluster.start(node));
        cluster.sleep(secs(15)).await;
        assert_eq!(stakes(&cluster, &[5, 6]).await, Stakes::default());
    });
}
