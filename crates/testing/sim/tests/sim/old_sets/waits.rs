//! What it costs to find the newest roster: after a power cut, one host that stays down can stop a disk.

use super::*;

/// The power fails, and `trouble` says which one host stays down, given a disk's keepers. Says whether the disk was
/// served without the `remedy`.
fn lose_a_host_in_a_power_cut(
    hosts: usize,
    trouble: impl Fn(&Cluster, &[usize]) -> usize,
    remedy: ClusterCommand,
) -> bool {
    Cluster::simulate(1, Layout::of(hosts), async |cluster| {
        let keepers = begin(&cluster).await;
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        let down = trouble(&cluster, &keepers);
        cluster.nodes().filter(|&index| index != down).for_each(|index| cluster.start(index));
        cluster.sleep(RECOVERY).await;
        let Ok(guest) = cluster.server(keepers[1]).open("disk").await else {
            if hosts >= 10 {
                expect_wait(&cluster, &[down], keepers[1]).await;
            } else {
                // The voters may be waiting to hear that host too, and then advise no removal.
                expect_refusal(&cluster, "`kelpie cluster resume`", keepers[1]).await;
            }
            administer(&cluster, remedy).await;
            cluster.sleep(secs(30)).await;
            assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 1, "wrong answer");
            return false;
        };
        assert_eq!(read_number(&guest, 0).await, 1, "wrong answer");
        true
    })
}

fn lose_a_keeper(hosts: usize) -> bool {
    lose_a_host_in_a_power_cut(hosts, |_, keepers| keepers[0], ClusterCommand::Resume)
}

fn empty_a_keeper_and_lose_a_bystander(hosts: usize) -> bool {
    let trouble = |cluster: &Cluster, keepers: &[usize]| {
        cluster.destroy(keepers[0]);
        cluster.nodes().find(|index| !keepers.contains(index)).unwrap()
    };
    // With two hosts out of the count, there is no margin here.
    lose_a_host_in_a_power_cut(hosts, trouble, ClusterCommand::ResumeWithoutMargin)
}

// Known issue: bug 284.
#[test]
#[should_panic(expected = "a disk waits for one keeper of five")]
fn a_disk_is_served_after_a_power_cut_with_one_keeper_down() {
    assert!(lose_a_keeper(10), "a disk waits for one keeper of five");
}

// Known issue: bug 284.
#[test]
#[should_panic(expected = "a disk waits for a host that never kept it")]
fn a_disk_is_served_after_a_power_cut_with_one_keeper_emptied_and_a_bystander_down() {
    assert!(empty_a_keeper_and_lose_a_bystander(10), "a disk waits for a host that never kept it");
}

#[test]
fn the_same_commands_end_those_waits_if_the_host_is_over_a_tenth() {
    assert_eq!([lose_a_keeper(7), empty_a_keeper_and_lose_a_bystander(7)], [false; 2]);
}

/// Why the bystander is waited for: the five keepers start just as they would after that power cut.
#[test]
fn a_host_that_never_kept_the_first_set_may_have_the_only_copy_of_a_write() {
    Cluster::simulate(1, layout(6, 6), async |cluster| {
        let keepers = begin(&cluster).await;
        let bystander = cluster.nodes().find(|index| !keepers.contains(index)).unwrap();
        let backups: Vec<_> = keepers[..2].iter().map(|&it| cluster.machine(it).drive().copy()).collect();
        for leavers in [&keepers[3..], &keepers[2..3]] {
            leavers.iter().for_each(|&index| cluster.machine(index).power_cut());
            cluster.sleep(secs(90)).await;
            until_the_moment_of_health(&cluster, bystander).await;
        }
        cluster.destroy(keepers[2]);
        save_second_write(&cluster, bystander).await;

        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        keepers.iter().zip(&backups).for_each(|(&index, backup)| restore(&cluster, index, backup));
        keepers[2..].iter().for_each(|&index| cluster.start(index));
        expect_wait(&cluster, &[bystander], keepers[0]).await;
        cluster.start(bystander);
        cluster.sleep(secs(30)).await;
        cluster.confirm_voters().await;
        expect_both_writes(&cluster).await;
    });
}
