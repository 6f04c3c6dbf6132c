//! Exactly the nodes that the operator named are given up, and for good.

use kelpie_node_api::{Error, Refusal};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Filter;

use super::{accept_loss, cut_off, stakes};
use crate::rig::*;

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    None,
    /// Its process ends just after the command has begun, and is started again a minute later.
    Restart,
    /// Its drive hangs from before the command until a minute after. It answers reports all the while.
    Hang,
}

/// After a power cut three hosts of nine don't come back. Two of them kept the disk's log, so the third keeper of
/// its last write is the only one to have that. Says whether the seed allowed for this.
fn accept_loss_beside(seed: u64, trouble: Trouble) -> bool {
    Cluster::simulate(seed, Layout::of(9), async |cluster| {
        create(&cluster, "disk", 0).await.write(0, block(1)).await.unwrap();
        cluster.sleep(4 * QUIET).await;
        let (mut keepers, holders) = locate(&cluster, "disk").await;
        let voters = cluster.server(0).status().await.unwrap().voters;
        keepers.sort_by_key(|&index| voters.contains(&cluster.member(index).name));
        if voters.contains(&cluster.member(keepers[0]).name) {
            return false;
        }
        let (third, asked) = (keepers[0], keepers[3]);
        let other = cluster.nodes().find(|it| !keepers.contains(it) && !holders.contains(it)).unwrap();
        let lost = [keepers[1], keepers[2], other];

        // A write goes to the three keepers that answer soonest.
        keepers[3..].iter().for_each(|&index| cluster.machine(index).set_extra_latency(secs(1) / 50));
        let guest = cluster.server(lost[0]).open("disk").await.unwrap();
        for _ in 0..20 {
            guest.write(0, block(1)).await.unwrap();
        }
        guest.write(0, block(2)).await.unwrap();
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        keepers.iter().for_each(|&index| cluster.machine(index).set_extra_latency(secs(0)));
        lost.iter().for_each(|&index| cluster.destroy(index));
        cluster.nodes().filter(|index| !lost.contains(index)).for_each(|index| cluster.start(index));
        cluster.sleep(secs(60)).await;

        if trouble == Trouble::Hang {
            cluster.machine(third).drive().freeze();
            cluster.sleep(secs(60)).await;
        }
        let stakes = stakes(&cluster, asked, &lost).await;
        assert!(stakes.latest_writes.is_empty() && stakes.last_copies.is_empty(), "{stakes:?}");
        let server = cluster.server(asked);
        let restart = async {
            cluster.sleep(secs(1) / 10).await;
            if trouble == Trouble::Restart {
                cluster.machine(third).kill();
            }
        };
        let (outcome, ()) = futures::join!(server.administer(accept_loss(&cluster, &lost)), restart);
        cluster.sleep(secs(60)).await;
        match trouble {
            Trouble::None => assert_eq!(outcome, Some(Ok(()))),
            Trouble::Restart => cluster.start(third),
            Trouble::Hang => cluster.machine(third).drive().mend(),
        }
        cluster.sleep(secs(60)).await;
        if outcome != Some(Ok(())) {
            assert_eq!(server.administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        }
        cluster.until_healthy(RECOVERY).await;
        let found = read_number(&server.open("disk").await.unwrap(), 0).await;
        assert_eq!(found, 2, "wrong answer: 2 was saved, and one of its keepers was never lost");
        true
    })
}

fn expect_the_saved_write(trouble: Trouble) {
    assert!((0..4).filter(|&seed| accept_loss_beside(seed, trouble)).count() > 1);
}

#[test]
fn a_keeper_that_stays_well_during_accept_loss_keeps_its_write() {
    expect_the_saved_write(Trouble::None);
}

#[test]
fn a_keeper_that_restarts_during_accept_loss_is_not_given_up() {
    expect_the_saved_write(Trouble::Restart);
}

#[test]
fn a_keeper_whose_drive_hangs_during_accept_loss_is_not_given_up() {
    expect_the_saved_write(Trouble::Hang);
}

#[test]
fn a_silent_node_that_is_out_must_be_named_too() {
    Cluster::simulate(1, Layout { repair_after: secs(20), ..Layout::of(9) }, async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 4, 1).await;
        cluster.machine(8).kill();
        cluster.sleep(secs(60)).await;
        cluster.until_healthy(RECOVERY).await;
        cluster.destroy(7);
        let outcome = cluster.server(0).administer(accept_loss(&cluster, &[7])).await;
        let Some(Err(Error::Refused(Refusal::Unsafe { why }))) = outcome else { panic!("{outcome:?}") };
        assert!(why.starts_with("n8 doesn't answer either"), "{why}");
        administer(&cluster, accept_loss(&cluster, &[7, 8])).await;
        assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), 7);
        expect_slots(&open(&cluster, "disk").await, 4, 1).await;
    });
}

/// Three of seven hosts are cut off and given up, with no client on any of them. Then every disk saves a write.
fn save_after_giving_up(seed: u64, they_return: bool) {
    Cluster::simulate(seed, Layout::of(7), async |cluster| {
        let (rest, lost) = ([0, 1, 2, 3], [4, 5, 6]);
        let disks: Vec<_> = (0..16).map(|disk| format!("disk{disk}")).collect();
        for (index, disk) in disks.iter().enumerate() {
            write_slots(&create(&cluster, disk, index % 7).await, 1, 1).await;
        }
        cluster.sleep(2 * QUIET).await;
        cluster.until_healthy(RECOVERY).await;

        cut_off(&cluster, &lost);
        cluster.sleep(secs(60)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        for (index, disk) in disks.iter().enumerate() {
            write_slots(&cluster.server(index % 4).open(disk).await.unwrap(), 1, 2).await;
        }
        cluster.sleep(secs(60)).await;

        // The three share a rack, and so hear each other first.
        rest.iter().for_each(|&node| cluster.machine(node).set_extra_latency(secs(1) / 1000));
        if they_return {
            cluster.world.heal();
        }
        for pause in [secs(2), RECOVERY] {
            cluster.sleep(pause).await;
            for disk in &disks {
                let server = if they_return { cluster.any_server().await } else { cluster.server(0) };
                expect_slots(&server.open(disk).await.unwrap(), 1, 2).await;
            }
        }
        let has_stopped = |node| cluster.member(node).exit_reason().is_some_and(|it| it.contains("removed"));
        assert_eq!(lost.map(has_stopped), [they_return; 3]);
    });
}

#[test]
fn writes_saved_after_accept_loss_outlast_the_return_of_the_hosts_that_were_given_up() {
    (0..4).for_each(|seed| save_after_giving_up(seed, true));
}

#[test]
fn writes_saved_after_accept_loss_stay_while_the_hosts_that_were_given_up_stay_away() {
    save_after_giving_up(0, false);
}

/// Four of a disk's keepers are lost, and no data gets to the fifth. Says whether the seed allowed for this.
fn accept_loss_beside_a_sick_last_keeper(seed: u64) -> bool {
    Cluster::simulate(seed, Layout::of(12), async |cluster| {
        create(&cluster, "disk", 0).await.write(0, block(1)).await.unwrap();
        cluster.sleep(4 * QUIET).await;
        let (keepers, holders) = locate(&cluster, "disk").await;
        let (sick, lost) = (keepers[0], &keepers[1..]);
        let voters = cluster.server(0).status().await.unwrap().voters;
        // It takes an epoch to mark a node as sick.
        let voting_keepers = keepers.iter().filter(|&&it| voters.contains(&cluster.member(it).name));
        if voting_keepers.count() > 2 || holders.iter().all(|holder| keepers.contains(holder)) {
            return false;
        }
        lost.iter().for_each(|&index| cluster.destroy(index));
        cluster.machine(sick).set_filter(Some(Filter::IncomingLarge));
        cluster.sleep(secs(60)).await;
        let server = cluster.server(cluster.nodes().find(|node| !keepers.contains(node)).unwrap());
        let outcome = server.administer(accept_loss(&cluster, lost)).await;
        let problems = server.status().await.unwrap().problems.join("\n");
        assert!(problems.contains(&format!("n{sick} is down: data doesn't get through")), "{problems}");

        cluster.machine(sick).set_filter(None);
        cluster.sleep(RECOVERY).await;
        if outcome != Some(Ok(())) {
            assert_eq!(server.administer(accept_loss(&cluster, lost)).await, Some(Ok(())));
        }
        let guest = server.open("disk").await.expect("accept-loss succeeded, and left the disk stopped");
        assert_eq!(read_number(&guest, 0).await, 1);
        true
    })
}

#[test]
fn accept_loss_is_not_done_while_a_log_is_left_on_a_sick_node() {
    assert!((0..10).any(accept_loss_beside_a_sick_last_keeper));
}
