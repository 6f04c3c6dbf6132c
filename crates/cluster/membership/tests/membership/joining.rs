//! Founding, joining, and coming back in every condition.

use kelpie_membership::StartError;

use crate::cluster::{Cluster, secs};

#[test]
fn clusters_of_every_small_size_form_and_then_stay_still() {
    for (count, voters) in [(1, 1), (2, 1), (3, 3), (4, 4), (5, 5), (7, 5), (12, 5)] {
        for seed in 0..5 {
            let cluster = Cluster::formed(seed, count);
            let number = cluster.newest().number;
            cluster.run_for(secs(30));
            assert_eq!((cluster.newest().number, cluster.voters().len()), (number, voters));
            assert_eq!(cluster.problems(), [""; 0]);
            assert_eq!(cluster.history.borrow().foundings, 1);
        }
    }
}

#[test]
fn a_seed_replays_exactly() {
    let run = || {
        let mut cluster = Cluster::formed(1, 7);
        let process = cluster.machine(2).process().expect("it runs");
        for _ in 0..8 {
            let (mut views, rt) = (cluster.membership(2).views(), process.rt());
            process.rt().spawn(async move {
                while views.changed().await.is_ok() {
                    rt.sleep(rt.jitter(secs(1))).await;
                }
            });
        }
        cluster.machine(0).kill();
        cluster.start(1);
        cluster.run_for(secs(10));
        cluster.world.trace()
    };
    assert_eq!(run(), run());
}

#[test]
fn an_empty_folder_takes_over_its_name_at_once_and_founds_nothing() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 3 + seed as usize % 5);
        let old = cluster.id(0);
        cluster.machine(0).kill();
        cluster.machine(0).drive().wipe();
        cluster.start(0);
        match cluster.hosts.len() {
            3 => cluster.settle_once_confirmed(1, secs(2)),
            _ => _ = cluster.settle(secs(2)),
        }
        assert!(cluster.newest().member(old).is_none());
        assert_eq!(cluster.newest().members.len(), cluster.hosts.len());
        assert_eq!(cluster.history.borrow().foundings, 1);
    }
}

#[test]
fn a_second_live_node_with_one_name_is_refused() {
    let mut cluster = Cluster::formed(1, 5);
    let number = cluster.newest().number;
    for copied in [false, true] {
        let twin = cluster.add();
        cluster.hosts[twin].config.name = "n3".into();
        if copied {
            cluster.machine(twin).drive().restore(&cluster.machine(3).drive().copy());
        }
        cluster.start(twin);
        cluster.run_for(secs(3));
        let taken = StartError::NameTaken { name: "n3".into(), address: "n3:1".into() };
        assert_eq!((cluster.outcome(twin), cluster.newest().number), (Some(Err(taken)), number));
    }
}

#[test]
fn a_newcomer_that_alone_cannot_reach_a_member_does_not_get_its_name() {
    let mut cluster = Cluster::formed(1, 6);
    let twin = cluster.add();
    cluster.hosts[twin].config.name = "n5".into();
    cluster.world.cut(cluster.machine(twin), cluster.machine(5));
    cluster.start(twin);
    cluster.run_for(secs(10));
    let taken = StartError::NameTaken { name: "n5".into(), address: "n5:1".into() };
    assert_eq!(cluster.outcome(twin), Some(Err(taken)));
    assert!(cluster.newest().is_up(cluster.id(5)));

    cluster.machine(5).kill();
    cluster.start(twin);
    cluster.settle(secs(10));
}

#[test]
fn a_member_that_any_voter_can_reach_keeps_its_name() {
    for reaching in 0..5 {
        let mut cluster = Cluster::formed(1, 6);
        let voters = cluster.voters();
        let holder = (0..6).find(|index| !voters.contains(index)).expect("one has no seat");
        let twin = cluster.add();
        cluster.hosts[twin].config.name = format!("n{holder}");
        let others = voters.iter().filter(|&&voter| voter != voters[reaching]).chain([&twin]);
        others.for_each(|&other| cluster.world.cut(cluster.machine(other), cluster.machine(holder)));
        cluster.start(twin);
        cluster.run_for(secs(20));
        assert!(!cluster.newest().is_replaced(cluster.id(holder)), "a node that answers was replaced");
        assert!(matches!(cluster.outcome(twin), Some(Err(StartError::NameTaken { .. }))));
    }
}

fn wrong_folder(owner: usize, name: usize) -> StartError {
    StartError::WrongFolder { owner: format!("n{owner}"), name: format!("n{name}") }
}

#[test]
fn a_members_folder_is_refused_under_another_members_name() {
    for is_owner_running in [true, false] {
        let mut cluster = Cluster::formed(1, 5);
        let (ids, own) = ([1, 2].map(|index| cluster.id(index)), cluster.machine(2).drive().copy());
        cluster.machine(2).kill();
        cluster.machine(2).drive().restore(&cluster.machine(1).drive().copy());
        if !is_owner_running {
            cluster.machine(1).kill();
        }
        cluster.start(2);
        cluster.run_for(secs(10));
        assert_eq!(cluster.outcome(2), Some(Err(wrong_folder(1, 2))));
        assert_eq!(cluster.machine(1).process().is_some(), is_owner_running);

        cluster.machine(2).drive().restore(&own);
        [1, 2].into_iter().for_each(|index| cluster.start(index));
        cluster.settle(secs(30));
        assert_eq!(ids.map(|id| cluster.newest().name_of(id).to_owned()), ["n1", "n2"]);
    }
}

#[test]
fn a_backup_from_before_a_member_joined_does_not_get_its_name() {
    // Without a join address that answers, it runs on its stored epoch until it hears of a later one.
    for join in ["n0:1", "nowhere:1"] {
        let mut cluster = Cluster::formed(1, 6);
        let (backup, late) = (cluster.machine(5).drive().copy(), cluster.add());
        cluster.start(late);
        cluster.settle(secs(10));
        let ids = [5, late].map(|index| cluster.id(index));
        [5, late].into_iter().for_each(|index| cluster.machine(index).kill());
        cluster.machine(late).drive().restore(&backup);
        cluster.hosts[late].config.join = vec![join.into()];
        cluster.start(late);
        cluster.run_for(secs(20));
        assert_eq!(ids.map(|id| cluster.newest().name_of(id).to_owned()), ["n5", "n6"]);
        assert!(cluster.machine(late).process().is_none(), "it runs on under the wrong name");
    }
}

#[test]
fn a_member_keeps_its_name_when_it_starts_under_one_that_is_not_in_use() {
    let mut cluster = Cluster::formed(1, 5);
    let id = cluster.id(2);
    cluster.hosts[2].config.name = "other".into();
    cluster.start(2);
    cluster.settle(secs(10));
    assert_eq!(cluster.newest().name_of(id), "n2");
}

#[test]
fn two_clusters_never_merge() {
    let mut cluster = Cluster::formed(1, 3);
    let stranger = cluster.add();
    cluster.hosts[stranger].config.join.clear();
    cluster.start(stranger);
    cluster.run_for(secs(1));
    assert_eq!(cluster.outcome(stranger), Some(Err(StartError::NowhereToJoin)));
    cluster.hosts[stranger].config.bootstrap = true;
    cluster.start(stranger);
    cluster.run_for(secs(1));
    cluster
        .membership(stranger)
        .heard_of(kelpie_types::EpochId { number: 99, ..Default::default() }, &"n0:1".into());
    cluster.run_for(secs(1));
    assert_eq!(cluster.view(stranger).members.len(), 1);

    for _ in 0..2 {
        let follower = cluster.add();
        cluster.hosts[follower].config.join = vec![cluster.machine(stranger).address()];
        cluster.start(follower);
    }
    cluster.until(secs(5), |cluster| cluster.view(stranger).members.len() == 3);
    cluster.run_for(secs(1));
    cluster.hosts[stranger].config.join = vec!["n0:1".into()];
    cluster.start(stranger);
    cluster.run_for(secs(1));
    assert!(matches!(cluster.outcome(stranger), Some(Err(StartError::OtherCluster { .. }))));
    assert_eq!(cluster.view(0).members.len(), 3);
}

#[test]
fn an_identity_outlasts_damage_to_one_file_but_not_to_both() {
    let mut cluster = Cluster::formed(1, 3);
    let node = cluster.id(1);
    cluster.machine(1).kill();
    cluster.machine(1).drive().flip_bit("member").expect("there are files");
    cluster.start(1);
    cluster.settle(secs(3));
    assert_eq!(cluster.id(1), node);

    cluster.machine(1).kill();
    ["member-a", "member-b"].iter().for_each(|name| cluster.machine(1).drive().flip_bit_at(name, 25));
    cluster.start(1);
    cluster.run_for(secs(1));
    assert_eq!(cluster.outcome(1), Some(Err(StartError::Damaged)));
}

#[test]
fn a_whole_cluster_comes_back_at_other_addresses() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 8);
        for (index, host) in cluster.hosts.iter_mut().enumerate() {
            host.machine.kill();
            host.machine.set_address(format!("moved{index}:1").as_str());
            host.config.join = vec!["moved7:1".into()];
        }
        cluster.start_all();
        cluster.settle(secs(30));
        assert!(cluster.newest().members.iter().all(|member| member.address.0.starts_with("moved")));
    }
}

#[test]
fn an_emptied_member_whose_join_addresses_are_dead_joins_through_a_node_that_calls_it() {
    let mut cluster = Cluster::formed(1, 5);
    cluster.machine(4).kill();
    cluster.machine(4).drive().wipe();
    cluster.hosts[4].config.join = vec!["nowhere:1".into()];
    cluster.start(4);
    cluster.settle(secs(30));
}

#[test]
fn emptied_members_that_know_only_each_other_join_through_a_node_that_calls_them() {
    let mut cluster = Cluster::formed(1, 5);
    let join = vec![cluster.machine(3).address(), cluster.machine(4).address()];
    for index in [3, 4] {
        cluster.machine(index).kill();
        cluster.machine(index).drive().wipe();
        cluster.hosts[index].config.join = join.clone();
        cluster.start(index);
    }
    cluster.settle(secs(30));
}
