//! Five voters, of which some have left, and two others then forget that.

use kelpie_fake::DriveImage;
use kelpie_membership::Request;

use crate::cluster::{Cluster, secs};

const STAYERS: [usize; 2] = [0, 1];

fn five() -> Cluster {
    let mut cluster = Cluster::formed(1, 5);
    cluster.hosts[0].config.bootstrap = false;
    cluster.forks_allowed = true;
    cluster
}

fn back_up(cluster: &Cluster) -> Vec<DriveImage> {
    cluster.run_for(secs(1));
    cluster.hosts.iter().map(|host| host.machine.drive().copy()).collect()
}

/// Switches a host off, and has another take its name. Gives that one.
fn replace(cluster: &mut Cluster, old: usize) -> usize {
    cluster.machine(old).power_cut();
    let new = cluster.add();
    cluster.hosts[new].config.name = format!("n{old}");
    cluster.start(new);
    cluster.settle(secs(20));
    cluster.run_for(secs(1));
    new
}

/// Starts a host again, on a backup or on an empty folder.
fn lose(cluster: &mut Cluster, index: usize, backup: Option<&DriveImage>) {
    cluster.machine(index).power_cut();
    match backup {
        Some(backup) => cluster.machine(index).drive().restore(backup),
        None => cluster.machine(index).drive().wipe(),
    }
    cluster.start(index);
}

#[track_caller]
fn expect_one_history(cluster: &Cluster) {
    cluster.run_for(secs(60));
    assert!(cluster.history.borrow().forks.is_empty(), "five voters made a second epoch with one number");
}

fn expect_setting_kept(cluster: &mut Cluster) {
    cluster.world.heal();
    cluster.settle(secs(30));
    assert_eq!(cluster.view(0).settings.scrub_rate, Some(7));
}

/// The last to leave knows that the others have, and so waits for their successors.
#[test]
fn three_that_were_replaced_one_by_one_make_no_epoch_with_two_that_are_lost() {
    for emptied in 0..=2 {
        let mut cluster = five();
        let backups = back_up(&cluster);
        let successors = [2, 3, 4].map(|old| replace(&mut cluster, old));
        assert_eq!(cluster.request(0, Request::ScrubRate(Some(7))), Ok(()));
        cluster.run_for(secs(1));

        successors.iter().for_each(|&index| cluster.machine(index).set_isolated(true));
        for index in STAYERS {
            lose(&mut cluster, index, backups.get(index).filter(|_| index >= emptied));
        }
        (2..5).for_each(|index| cluster.start(index));
        expect_one_history(&cluster);
        expect_setting_kept(&mut cluster);
    }
}

/// The old n4 has been given its successor's address, and its slow drive keeps it from stopping at once.
#[test]
fn a_replaced_folder_is_no_sign_that_its_successor_is_gone() {
    let mut cluster = five();
    let successor = replace(&mut cluster, 4);
    let backups = back_up(&cluster);
    [2, 3].into_iter().for_each(|index| cluster.machine(index).set_isolated(true));
    assert_eq!(cluster.request(0, Request::ScrubRate(Some(7))), Ok(()));

    cluster.machine(successor).power_cut();
    STAYERS.into_iter().for_each(|index| lose(&mut cluster, index, Some(&backups[index])));
    cluster.world.heal();
    let address = cluster.machine(successor).address();
    cluster.machine(successor).set_address("unplugged:1");
    cluster.machine(4).set_address(address);
    cluster.machine(4).drive().set_latency(secs(2)..=secs(2));
    cluster.start(4);
    expect_one_history(&cluster);

    cluster.start(successor);
    expect_setting_kept(&mut cluster);
}

/// n3 and n4 are removed by the other three, and n2 later on. Then n0 and n1 are rolled back to before all that,
/// and reach only those that have left. n2 starts on a backup of that time too, or on an empty folder.
fn three_leave_and_return(is_third_emptied: bool) {
    let mut cluster = five();
    let backups = back_up(&cluster);
    let mut later = Vec::new();
    for leavers in [&[3, 4][..], &[2]] {
        leavers.iter().for_each(|&index| cluster.machine(index).power_cut());
        let nodes = leavers.iter().map(|&index| cluster.id(index)).collect();
        assert_eq!(cluster.request(0, Request::Remove { nodes }), Ok(()));
        for _ in leavers {
            let new = cluster.add();
            cluster.start(new);
            later.push(new);
        }
        cluster.settle(secs(20));
    }

    later.iter().for_each(|&index| cluster.machine(index).power_cut());
    STAYERS.into_iter().for_each(|index| lose(&mut cluster, index, Some(&backups[index])));
    lose(&mut cluster, 2, backups.get(2).filter(|_| !is_third_emptied));
    [3, 4].into_iter().for_each(|index| cluster.start(index));
    expect_one_history(&cluster);
}

// Known issue: bug 136.
#[test]
#[should_panic(expected = "five voters made a second epoch")]
fn a_removed_voter_on_an_older_copy_makes_no_epoch_with_two_that_are_lost() {
    three_leave_and_return(false);
}

// Known issue: bug 136.
#[test]
#[should_panic(expected = "five voters made a second epoch")]
fn an_empty_folder_under_a_removed_voters_name_makes_no_epoch_with_two_that_are_lost() {
    three_leave_and_return(true);
}
