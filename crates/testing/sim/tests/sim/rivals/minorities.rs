//! A few hosts don't stand for a large cluster, even if they are its voters.

use super::*;

/// Bugs 2, 127, 130 and 136. All five voters go back to snapshots, and start before anybody else.
#[test]
fn ghosts_that_are_no_majority_serve_nothing_and_begin_no_era() {
    Cluster::simulate(0, Layout { repair_after: secs(10), ..Layout::of(10) }, async |cluster| {
        let ghosts = voters(&cluster).await;
        let export = save_on(&cluster, &ghosts).await;
        let backups = Vec::from_iter(ghosts.iter().map(|&node| cluster.machine(node).drive().copy()));
        ghosts[2..].iter().for_each(|&node| cluster.machine(node).power_cut());
        start(&cluster, &ghosts[2..3]).await;
        assert_eq!(resume_without_margin(&cluster, ghosts[0]).await, Ok(()));
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        cluster.machine(ghosts[2]).power_cut();
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        write_block(&cluster.server(ghosts[0]).open(&export).await.unwrap(), 0, 2).await;
        cut_power(&cluster);
        ghosts.iter().zip(&backups).for_each(|(&node, backup)| cluster.machine(node).drive().restore(backup));

        start(&cluster, &ghosts[..4]).await;
        let removal = ClusterCommand::Remove { nodes: names(&cluster, &ghosts[4..]), yes: false };
        assert!(matches!(cluster.server(ghosts[0]).administer(removal).await, Some(Err(Error::Refused(_)))));
        start(&cluster, &ghosts[4..]).await;
        assert!(open_in_time(&cluster, &export, ghosts[0]).await.is_none(), "wrong answer: ghosts serve it");

        start(&cluster, &all_but(&cluster, &ghosts)).await;
        assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), 10);
        assert_eq!(read_number(&cluster.server(ghosts[0]).open(&export).await.unwrap(), 0).await, 2);
    });
}

#[test]
fn voters_that_are_no_majority_go_on_with_all_but_a_tenth_or_on_an_operators_word() {
    for way_out in [None, Some(ClusterCommand::Resume), Some(ClusterCommand::ConfirmVoter)] {
        Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(10) }, async |cluster| {
            let early = voters(&cluster).await;
            let export = save_on(&cluster, &early).await;
            write_block(&cluster.server(early[0]).open(&export).await.unwrap(), 0, 2).await;
            cut_power(&cluster);
            start(&cluster, &early).await;
            assert!(open_in_time(&cluster, &export, early[0]).await.is_none(), "they go on unasked");
            let problems = status(&cluster, early[0]).await.problems;
            assert!(problems.iter().any(|it| it.contains("heard only 5 of 10 hosts")), "{problems:?}");
            assert!(cluster.server(early[0]).is_confirmation_advised().await);
            match way_out {
                Some(command) => administer(&cluster, command).await,
                None => {
                    let late = all_but(&cluster, &early);
                    start(&cluster, &late[..3]).await;
                    assert!(open_in_time(&cluster, &export, early[0]).await.is_none(), "eight go on unasked");
                    assert_eq!(status(&cluster, early[0]).await.health, Health::Unavailable);
                    start(&cluster, &late[3..4]).await
                }
            }
            assert_eq!(read_number(&open_in_time(&cluster, &export, early[0]).await.unwrap(), 0).await, 2);
        });
    }
}

/// Bug 2232. The real cluster has neither taken in a host nor removed one.
#[test]
fn a_minority_that_resumed_on_a_false_word_stops_on_meeting_the_rest() {
    Cluster::simulate(0, Layout { repair_after: secs(10), ..Layout::of(8) }, async |cluster| {
        let ghosts = voters(&cluster).await.split_off(2);
        let (export, real) = (save_on(&cluster, &ghosts).await, all_but(&cluster, &ghosts));
        let backup = cluster.machine(ghosts[0]).drive().copy();
        for leaving in [&ghosts[1..], &ghosts[..1]] {
            leaving.iter().for_each(|&node| cluster.machine(node).power_cut());
            cluster.sleep(secs(30)).await;
            cluster.until_healthy(RECOVERY).await;
        }
        let guest = open_reserved(&cluster, "disk", real[0]).await;
        write_block(&guest, 0, 2).await;

        cluster.machine(ghosts[0]).drive().restore(&backup);
        cut_off(&cluster, &ghosts);
        start(&cluster, &ghosts).await;
        assert_eq!(resume_without_margin(&cluster, ghosts[0]).await, Ok(()));
        drop(open_in_time(&cluster, &export, ghosts[0]).await.unwrap());
        cluster.world.heal();
        cluster.sleep(secs(30)).await;
        assert!(open_in_time(&cluster, &export, ghosts[0]).await.is_none(), "wrong answer: ghosts serve it");
        expect_superseded(&cluster, &ghosts).await;
        assert_ne!(status(&cluster, real[0]).await.health, Health::Ok);
        assert_eq!(read_number(&guest, 0).await, 2);
    });
}
