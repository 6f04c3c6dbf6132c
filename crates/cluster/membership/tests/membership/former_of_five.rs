//! Five voters, of which some have left, and two others then forget that.

use kelpie_membership::Request;
use kelpie_sim_env::{Drive, DriveImage};

use crate::cluster::{Cluster, secs};

const STAYERS: [usize; 2] = [0, 1];

type Restore = fn(&Drive, &DriveImage);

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
        let successors = [2, 3, 4].map(|old| {
            let new = replace(&mut cluster, old);
            cluster.record_repair();
            new
        });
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
/// Gives the cluster, and the hosts that joined later.
fn three_leave_and_return(is_third_emptied: bool, restore: Restore) -> (Cluster, Vec<usize>) {
    three_leave_and_return_by(is_third_emptied, [restore; 3])
}

fn three_leave_and_return_by(is_third_emptied: bool, restores: [Restore; 3]) -> (Cluster, Vec<usize>) {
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
    assert_eq!(cluster.request(0, Request::ScrubRate(Some(7))), Ok(()));
    cluster.run_for(secs(1));

    (0..cluster.hosts.len()).for_each(|index| cluster.machine(index).power_cut());
    (0..3).for_each(|index| restores[index](&cluster.machine(index).drive(), &backups[index]));
    if is_third_emptied {
        cluster.machine(2).drive().wipe();
    }
    (0..5).for_each(|index| cluster.start(index));
    expect_one_history(&cluster);
    (cluster, later)
}

#[test]
fn a_removed_voter_makes_no_epoch_with_two_others_if_all_are_copies_or_empty() {
    for restore in [Drive::restore_files, Drive::restore_files_in_place] {
        for is_third_emptied in [false, true] {
            let (mut cluster, later) = three_leave_and_return(is_third_emptied, restore);
            // The sign outlasts crashes and reboots.
            (0..5).for_each(|index| cluster.start(index));
            expect_one_history(&cluster);
            (0..5).for_each(|index| cluster.machine(index).power_cut());
            (0..5).for_each(|index| cluster.start(index));
            expect_one_history(&cluster);
            assert!(cluster.awaited_voters(0).is_some_and(|it| it.unconfirmed.is_some()));

            // The operator sees that the list is old, stops those that had left, and starts the missing.
            (2..5).for_each(|index| cluster.machine(index).power_cut());
            later.iter().for_each(|&index| cluster.start(index));
            expect_setting_kept(&mut cluster);
        }
    }
}

/// The hosts' folders are moved to other drives while the power is off.
fn copy_in_a_power_cut(cluster: &mut Cluster, copied: std::ops::Range<usize>) {
    (0..5).for_each(|index| cluster.machine(index).power_cut());
    copied.map(|index| cluster.machine(index).drive()).for_each(|drive| drive.restore_files(&drive.copy()));
    (0..5).for_each(|index| cluster.start(index));
}

#[test]
fn two_copies_at_a_time_need_no_operator_and_three_need_one_word() {
    let mut cluster = five();
    cluster.run_for(secs(1));
    // No room is needed to forget that a folder was a copy.
    (0..2).for_each(|index| cluster.machine(index).drive().set_capacity(0));
    for copied in [0..2, 2..4, 3..5] {
        cluster.run_for(secs(1));
        copy_in_a_power_cut(&mut cluster, copied);
        cluster.settle(secs(20));
    }

    let mut cluster = five();
    cluster.run_for(secs(1));
    let number = cluster.newest().number;
    copy_in_a_power_cut(&mut cluster, 0..3);
    cluster.run_for(secs(30));
    assert_eq!(cluster.newest().number, number, "three copies went on unconfirmed");
    let incarnations = cluster.awaited_voters(0).and_then(|it| it.unconfirmed).unwrap();
    assert_eq!(cluster.request(0, Request::ConfirmVoters { incarnations }), Ok(()));
    cluster.settle(secs(20));
    cluster.run_for(secs(1));
    copy_in_a_power_cut(&mut cluster, 0..0);
    cluster.settle(secs(20));
}

/// Bugs 2 and 136.
#[test]
fn a_removed_voter_makes_no_epoch_with_two_others_whose_volumes_alone_went_back() {
    for is_third_emptied in [false, true] {
        let (mut cluster, later) = three_leave_and_return(is_third_emptied, Drive::restore_volume);
        (2..5).for_each(|index| cluster.machine(index).power_cut());
        later.iter().for_each(|&index| cluster.start(index));
        expect_setting_kept(&mut cluster);
    }
}

/// The others go back whole.
#[test]
fn one_anchor_among_the_three_is_enough() {
    for anchored in 0..3 {
        let mut restores: [Restore; 3] = [Drive::restore; 3];
        restores[anchored] = Drive::restore_volume;
        three_leave_and_return_by(false, restores);
    }
}

// Known issue: bug 3000.
#[test]
#[should_panic(expected = "five voters made a second epoch")]
fn a_removed_voter_on_an_older_copy_makes_no_epoch_with_two_that_are_lost() {
    three_leave_and_return(false, Drive::restore);
}

// Known issue: bug 3000.
#[test]
#[should_panic(expected = "five voters made a second epoch")]
fn an_empty_folder_under_a_removed_voters_name_makes_no_epoch_with_two_that_are_lost() {
    three_leave_and_return(true, Drive::restore);
}
