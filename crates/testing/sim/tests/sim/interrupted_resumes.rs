//! A resume is cut short while it copies a long tail, of which the two absent hosts have the other copies.

use kelpie_node_api::ClusterCommand;
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, DriveImage};

use crate::resuming::{open_in_time, resume_without_margin, start, status};
use crate::rig::*;

const WRITES: u64 = 2000;
const FIRST: u64 = 1 << 40;
const RESUMED: [usize; 3] = [0, 3, 4];

fn cut_power(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut_losing_all());
}

/// Saves the writes on n0, n1 and n2 alone, and cuts the power. Gives n0's folder from before.
async fn write_tail(cluster: &Cluster) -> DriveImage {
    let guest = create(cluster, "disk", 1).await;
    cluster.sleep(QUIET).await;
    let before = cluster.machine(0).drive().copy();
    (3..5).for_each(|node| cluster.machine(node).kill());
    for batch in (0..WRITES).step_by(50) {
        let writes = (batch..batch + 50).map(|it| write_block(&guest, 2 * it * BLOCK as u64, FIRST + it));
        futures::future::join_all(writes).await;
    }
    cut_power(cluster);
    before
}

/// About how many of the writes a keeper has. Each repeats its number, at any alignment.
fn blocks_in_log(drive: &Drive) -> u64 {
    let top = &FIRST.to_le_bytes()[2..];
    let is_write =
        |page: &&[u8]| page[..8] == page[8..16] && page[..16].windows(top.len()).any(|it| it == top);
    let files = drive.files().into_iter().filter(|name| !name.starts_with("store"));
    files
        .map(|name| drive.read_file(&name).unwrap().chunks_exact(BLOCK).filter(is_write).count() as u64)
        .sum()
}

/// Resumes, and returns once the tail is being copied. Gives how many blocks had been before.
async fn begin_copying(cluster: &Cluster) -> u64 {
    let drives = [3, 4].map(|node| cluster.machine(node).drive());
    start(cluster, &RESUMED).await;
    drives.iter().for_each(|drive| drive.set_bandwidth(2 << 20));
    let copied = || drives.iter().map(blocks_in_log).max().unwrap();
    let before = copied();
    assert_eq!(resume_without_margin(cluster, 3).await, Ok(()));
    for _ in 0..600 {
        if copied() > before {
            break;
        }
        cluster.sleep(secs(1) / 20).await;
    }
    before
}

/// Resumes, lets the `late` hosts boot and another be `stopped` while the tail is being copied, and cuts the power before that has ended.
async fn resume_in_part(cluster: &Cluster, late: &[usize], stopped: Option<usize>) {
    let drives = [3, 4].map(|node| cluster.machine(node).drive());
    let copied = || drives.iter().map(blocks_in_log).max().unwrap();
    let before = begin_copying(cluster).await;
    if !late.is_empty() {
        // The copying all but stops, but epochs and invitations are prompt.
        let delay_appends = |by| cluster.world.delay_calls_to(Some((kelpie_peers::Kind::Append as u8, by)));
        delay_appends(secs(if stopped.is_some() { 3 } else { 60 }));
        drives.iter().for_each(|drive| drive.set_bandwidth(1 << 30));
        late.iter().for_each(|&node| cluster.machine(node).set_isolated(false));
        late.iter().for_each(|&node| cluster.start(node));
        if let Some(node) = stopped {
            // By then the late hosts vote, so it is marked down before the takeover gives up.
            cluster.sleep(secs(1)).await;
            delay_appends(secs(60));
            cluster.machine(node).kill();
        }
        cluster.sleep(secs(25)).await;
    }
    cut_power(cluster);
    cluster.world.delay_calls_to(None);
    assert!((before + 1..WRITES).contains(&copied()), "the cut missed the copying: {} blocks", copied());
    drives.iter().for_each(|drive| drive.set_bandwidth(1 << 30));
}

/// Starts every host, follows the advice, and reads every write. Says whether that took `accept-loss`.
async fn recover(cluster: &Cluster, kept: &[usize]) -> bool {
    start(cluster, &[0, 1, 2, 3, 4]).await;
    cluster.sleep(secs(20)).await;
    drop(cluster.server(3).administer(ClusterCommand::ConfirmHistory).await);
    let waits = open_in_time(cluster, "disk", 3).await.is_none();
    if waits {
        let problems = status(cluster, 3).await.problems;
        let is_forked = problems.iter().any(|it| it.contains("two histories"));
        assert!(is_forked, "the absent hosts have lost the log: {problems:?}");
        let nodes = kept.iter().map(|&node| cluster.member(node).name.clone()).collect();
        administer(cluster, ClusterCommand::KeepHistory { nodes }).await;
    }
    let guest = open_in_time(cluster, "disk", 3).await.expect("the disk is still stopped");
    for index in 0..WRITES {
        let found = read_number(&guest, 2 * index * BLOCK as u64).await;
        assert_eq!(found, FIRST + index, "one loss has cost a saved write");
    }
    waits
}

/// Bug 2401.
#[test]
fn a_disk_bears_one_loss_after_a_resume_that_was_cut_short_twice() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_tail(&cluster).await;
        for _ in 0..2 {
            resume_in_part(&cluster, &[], None).await;
        }
        cluster.destroy(0);
        assert!(!recover(&cluster, &[1, 2, 3, 4]).await, "one loss takes `accept-loss`");
    });
}

fn roll_one_back() -> bool {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let before = write_tail(&cluster).await;
        resume_in_part(&cluster, &[], None).await;
        cluster.machine(0).drive().restore(&before);
        recover(&cluster, &[3, 4]).await
    })
}

/// Bug 2401.
#[test]
fn keeping_a_branch_that_served_nothing_keeps_the_writes_of_its_parent() {
    roll_one_back();
}

/// Bug 2401.
#[test]
fn a_side_with_more_unfinished_branches_than_can_be_retracted_is_not_kept() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_tail(&cluster).await;
        begin_copying(&cluster).await;
        // Each takeover now stalls, and the next proposes another branch.
        cluster.world.delay_calls_to(Some((kelpie_peers::Kind::Append as u8, secs(3600))));
        for _ in 0..10 {
            assert!(open_in_time(&cluster, "disk", 3).await.is_none(), "the copying has ended");
        }
        cut_power(&cluster);
        cluster.world.delay_calls_to(None);
        (3..5).for_each(|node| cluster.machine(node).drive().set_bandwidth(1 << 30));
        cluster.destroy(0);
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        cluster.sleep(secs(20)).await;
        drop(cluster.server(3).administer(ClusterCommand::ConfirmHistory).await);
        assert!(open_in_time(&cluster, "disk", 3).await.is_none(), "the disk has only one history");
        let nodes = vec!["n3".into(), "n4".into()];
        let refusal = cluster.server(3).administer(ClusterCommand::KeepHistory { nodes }).await.unwrap();
        assert!(format!("{refusal:?}").contains("Keep the other side"), "{refusal:?}");
        assert!(recover(&cluster, &[1, 2]).await);
    });
}

// Known issue: bug 1600.
#[test]
#[should_panic(expected = "one rollback takes `accept-loss`")]
fn a_rollback_after_a_resume_that_was_cut_short_needs_no_choice() {
    assert!(!roll_one_back(), "one rollback takes `accept-loss`");
}

/// Bug 2402.
#[test]
fn hosts_that_boot_during_a_resume_keep_their_copies_until_it_has_ended() {
    for stopped in [None, Some(0), Some(3), Some(4)] {
        Cluster::simulate(0, Layout::of(5), async |cluster| {
            write_tail(&cluster).await;
            resume_in_part(&cluster, &[1, 2], stopped).await;
            cluster.destroy(0);
            recover(&cluster, &[1, 2, 3, 4]).await;
        });
    }
}

/// Bug 2407.
#[test]
fn one_loss_needs_no_operator_while_absent_hosts_are_seated_again() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", 1).await);
        cluster.sleep(QUIET).await;
        cut_power(&cluster);
        start(&cluster, &RESUMED).await;
        assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
        let guest = open_in_time(&cluster, "disk", 0).await.expect("the disk is served");
        write_slots(&guest, 4, 1).await;
        cluster.sleep(QUIET).await;
        // The move that seats them begins, and can't end.
        cluster.world.delay_calls_to(Some((kelpie_peers::Kind::Brief as u8, secs(600))));
        start(&cluster, &[1, 2]).await;
        cluster.destroy(0);
        cluster.world.delay_calls_to(None);
        start(&cluster, &[0]).await;
        let guest = open_in_time(&cluster, "disk", 3).await.expect("one loss takes `accept-loss`");
        expect_slots(&guest, 4, 1).await;
    });
}
