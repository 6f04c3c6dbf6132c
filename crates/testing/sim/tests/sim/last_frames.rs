//! A keeper's last write before a power cut: torn, erased or unreadable.

use std::collections::BTreeMap;

use kelpie_node_api::{ClusterCommand, Error, Refusal};
use kelpie_sim::{Cluster, Layout};

use crate::resuming::{cut_power, open_in_time, resume_without_margin, start};
use crate::rig::*;

struct Page {
    file: String,
    offset: u64,
    /// What it had before the frame was written.
    before: Vec<u8>,
}

/// Saves 1, and then 2 on n0, n1 and n2 alone, as the last frame of each, and cuts the power. Gives the pages of those frames.
/// No anchor has heard of them, as none has of a frame that is being written, or that is under a second old.
async fn write_a_last_frame(cluster: &Cluster) -> [Vec<Page>; 3] {
    let guest = create(cluster, "disk", 1).await;
    write_block(&guest, 0, 1).await;
    cluster.sleep(QUIET).await;
    (3..5).for_each(|node| cluster.machine(node).kill());
    let pages = |node: usize| {
        let (drive, mut pages) = (cluster.machine(node).drive(), BTreeMap::new());
        for name in drive.files().into_iter().filter(|name| name.starts_with("wal-")) {
            let bytes = drive.read_file(&name).unwrap();
            let all = (0..).step_by(BLOCK).zip(bytes.chunks(BLOCK));
            pages.extend(all.map(|(offset, page): (u64, _)| ((name.clone(), offset), page.to_vec())));
        }
        pages
    };
    let before = [0, 1, 2].map(|node| (node, pages(node)));
    let anchors = [0, 1, 2].map(|node| cluster.machine(node).anchor()).map(|it| (it.copy(), it));
    write_block(&guest, 0, 2).await;
    cut_power(cluster);
    anchors.iter().for_each(|(image, anchor)| anchor.restore(image));
    before.map(|(node, before)| {
        let after = pages(node);
        let changed = before.into_iter().filter(|(at, page)| after[at] != *page);
        let frame = Vec::from_iter(changed.map(|((file, offset), before)| Page { file, offset, before }));
        assert!(frame.len() >= 2, "n{node} hasn't got the write");
        frame
    })
}

fn erase(cluster: &Cluster, node: usize, frame: &[Page]) {
    frame.iter().for_each(|page| cluster.machine(node).drive().zero_pages(&page.file, page.offset, BLOCK));
}

fn make_unreadable(cluster: &Cluster, node: usize, frame: &[Page]) {
    frame.iter().for_each(|page| cluster.machine(node).drive().break_sector(&page.file, page.offset));
}

/// n0's last frame is erased, and the hosts that are `running` resume. The others return afterwards.
fn read_after_an_erased_frame(running: &[usize], command: ClusterCommand) -> Option<u64> {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        erase(&cluster, 0, &write_a_last_frame(&cluster).await[0]);
        start(&cluster, running).await;
        assert_eq!(cluster.server(3).administer(command).await, Some(Ok(())));
        if let Some(guest) = open_in_time(&cluster, "disk", 3).await {
            return Some(read_number(&guest, 0).await);
        }
        start(&cluster, &Vec::from_iter(cluster.nodes().filter(|node| !running.contains(node)))).await;
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 2);
        None
    })
}

#[test]
fn a_resume_with_a_margin_bears_a_last_frame_that_was_wholly_erased() {
    assert_eq!(read_after_an_erased_frame(&[0, 3, 4], ClusterCommand::Resume), None);
    assert_eq!(read_after_an_erased_frame(&[0, 2, 3, 4], ClusterCommand::Resume), Some(2));
}

/// Bug 1603.
#[test]
fn a_resume_without_a_margin_notices_a_last_frame_that_was_wholly_erased() {
    let found = read_after_an_erased_frame(&[0, 3, 4], ClusterCommand::ResumeWithoutMargin);
    assert_eq!(found, None, "an erased frame is taken for an unwritten one");
}

/// Bug 1422.
#[test]
fn three_keepers_resume_although_the_cut_tore_a_write_on_one() {
    for unwritten in [0, 1] {
        Cluster::simulate(0, Layout::of(5), async |cluster| {
            // These are the bits of a write that was never answered, and of which one page never reached n0's drive.
            let [mut frame, ..] = write_a_last_frame(&cluster).await;
            let Page { file, offset, before } = frame.remove(frame.len() - 1 - unwritten);
            cluster.machine(0).drive().overwrite_pages(&file, offset, before);
            start(&cluster, &[0, 3, 4]).await;
            assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
            let guest =
                open_in_time(&cluster, "disk", 3).await.expect("a torn frame is taken for a damaged one");
            assert_eq!(read_number(&guest, 0).await, 1);
        });
    }
}

/// Bug 1713.
#[test]
fn disks_return_after_a_cut_that_leaves_the_sectors_in_mid_write_unreadable() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "idle", 1).await, 0, 5).await;
        for (node, frame) in write_a_last_frame(&cluster).await.iter().enumerate() {
            make_unreadable(&cluster, node, frame);
        }
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        let guest = open_in_time(&cluster, "idle", 3).await.expect("a power cut alone takes `accept-loss`");
        assert_eq!(read_number(&guest, 0).await, 5);
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 1);

        // By then no doubt is left to count beside later losses.
        cluster.until_healthy(RECOVERY).await;
        cut_power(&cluster);
        (3..5).for_each(|node| cluster.destroy(node));
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        assert_eq!(cluster.server(0).administer(ClusterCommand::ConfirmVoter).await, Some(Ok(())));
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&open(&cluster, "idle").await, 0).await, 5);
    });
}

// Known issue: bug 1713.
#[test]
#[should_panic(expected = "a power cut and one emptied host take `accept-loss`")]
fn an_idle_disk_returns_after_such_a_cut_although_a_host_is_emptied_too() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "idle", 1).await, 0, 5).await;
        let frames = write_a_last_frame(&cluster).await;
        (0..2).for_each(|node| make_unreadable(&cluster, node, &frames[node]));
        cluster.destroy(2);
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        let guest = open_in_time(&cluster, "idle", 3).await;
        assert_eq!(
            read_number(&guest.expect("a power cut and one emptied host take `accept-loss`"), 0).await,
            5
        );
    });
}

// Known issue: bug 4209.
#[test]
#[should_panic(expected = "a saved write is undone in silence")]
fn a_saved_write_that_three_drives_destroy_in_a_power_cut_is_missed() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        for (node, frame) in write_a_last_frame(&cluster).await.iter().enumerate() {
            erase(&cluster, node, frame);
        }
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        if let Some(guest) = open_in_time(&cluster, "disk", 3).await {
            assert_eq!(read_number(&guest, 0).await, 2, "a saved write is undone in silence");
        }
    });
}

/// That is three losses, and no power cut explains them.
#[test]
fn last_frames_that_cannot_be_read_count_as_lost_beside_an_emptied_keeper() {
    let erase: fn(&Cluster, usize, &[Page]) = erase;
    for (harm, harmed) in [(erase, 1), (make_unreadable, 2), (make_unreadable, 1)] {
        Cluster::simulate(0, Layout::of(5), async |cluster| {
            let frames = write_a_last_frame(&cluster).await;
            (0..harmed).for_each(|node| harm(&cluster, node, &frames[node]));
            (harmed..3).for_each(|node| cluster.destroy(node));
            start(&cluster, &[0, 1, 2, 3, 4]).await;
            if (harmed..3).len() == 2 {
                assert_eq!(cluster.server(0).administer(ClusterCommand::ConfirmVoter).await, Some(Ok(())));
            }
            assert!(
                open_in_time(&cluster, "disk", 3).await.is_none(),
                "wrong answer: a saved write is undone"
            );
            administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
            cluster.until_healthy(RECOVERY).await;
            assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 1);
        });
    }
}

#[test]
fn one_erased_last_frame_and_one_emptied_keeper_cost_nothing() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        erase(&cluster, 0, &write_a_last_frame(&cluster).await[0]);
        cluster.destroy(1);
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 2);
    });
}

/// Bug 2203. The late host has the only copy that can be read.
#[test]
fn a_keeper_is_not_removed_unasked_while_two_others_are_in_doubt() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let frames = write_a_last_frame(&cluster).await;
        (0..2).for_each(|node| erase(&cluster, node, &frames[node]));
        start(&cluster, &[0, 1, 3, 4]).await;
        cluster.sleep(secs(20)).await;
        let remove = ClusterCommand::Remove { nodes: vec![cluster.member(2).name.clone()], yes: false };
        let outcome = cluster.server(3).administer(remove).await;
        assert_eq!(outcome, Some(Err(Error::Refused(Refusal::Unconfirmed))));
        start(&cluster, &[2]).await;
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 2);
    });
}
