//! Advice on hosts that are off, or have lost their folders.

use super::*;

pub fn resuming() {
    for back in [&[0, 1, 2, 3][..], &[0, 1, 2]] {
        harmlessly(quick_to_repair(5), async |cluster| {
            cut_power(cluster);
            start(cluster, back).await;
            told(cluster, 0, Advice::Resume).await;
            run(cluster, 0, ClusterCommand::Resume).await;
            if back.len() == 3 {
                told(cluster, 0, Advice::ResumeWithoutMargin).await;
                run(cluster, 0, ClusterCommand::ResumeWithoutMargin).await;
            }
        });
    }
}

pub fn resuming_with_half_the_hosts() {
    harmlessly(Layout::of(10), async |cluster| {
        let voters = Vec::from_iter(status(cluster, 0).await.voters.iter().map(|it| cluster.index_of(it)));
        cut_power(cluster);
        start(cluster, &voters).await;
        told(cluster, voters[0], Advice::ResumeWithoutHosts).await;
        run(cluster, voters[0], ClusterCommand::Resume).await;
        cluster.sleep(secs(20)).await;
        assert!(!said(cluster, voters[0]).await.contains("has heard only"));
        start(cluster, &Vec::from_iter(cluster.nodes().filter(|it| !voters.contains(it)))).await;
    });
}

pub fn removing() {
    for (hosts, back, nodes) in [(5, &[0, 1, 2][..], "n3 n4"), (4, &[0, 1, 2], "n3"), (3, &[0], "n1 n2")] {
        harmlessly(Layout::of(hosts), async |cluster| {
            cut_power(cluster);
            start(cluster, back).await;
            told(cluster, 0, Advice::Remove { nodes }).await;
            remove(cluster, 0, nodes).await;
            (back.len()..3).for_each(|host| cluster.start(cluster.add(hosts + host)));
        });
    }
}

pub fn removing_an_emptied_sole_voter() {
    harmlessly(Layout::of(3), async |cluster| {
        cluster.destroy(2);
        remove(cluster, 0, "n2").await;
        cluster.sleep(secs(10)).await;
        let nodes = &status(cluster, 0).await.voters[0];
        let voter = cluster.index_of(nodes);
        empty(cluster, &[voter]).await;
        told(cluster, 1 - voter, Advice::RemoveOldFolders { nodes }).await;
        remove(cluster, 1 - voter, nodes).await;
        cluster.start(cluster.add(3));
    });
}

pub fn admitting_a_third_empty_folder() {
    for is_gone in [false, true] {
        harmlessly(Layout::of(8), async |cluster| {
            // A host that is down keeps the first two from counting as repaired.
            cluster.machine(7).kill();
            for node in [1, 2] {
                empty(cluster, &[node]).await;
                cluster.sleep(secs(20)).await;
            }
            cluster.machine(3).kill();
            let folder = cluster.machine(3).drive().copy();
            empty(cluster, &[3]).await;
            told(cluster, 0, Advice::MountOldFolder { nodes: "n3" }).await;
            if is_gone {
                remove(cluster, 0, "n3").await;
            } else {
                cluster.machine(3).kill();
                cluster.machine(3).drive().restore(&folder);
                cluster.start(3);
            }
            cluster.sleep(secs(20)).await;
            assert!(cluster.try_server(3).is_some(), "it still waits");
            start(cluster, &[7]).await;
        });
    }
}

/// Three of five hosts that have no last copy, and their names.
async fn dispensable_three(cluster: &Cluster) -> ([usize; 3], &'static str) {
    let choices =
        [([2, 3, 4], "n2 n3 n4"), ([1, 3, 4], "n1 n3 n4"), ([1, 2, 4], "n1 n2 n4"), ([1, 2, 3], "n1 n2 n3")];
    for (three, names) in choices {
        if stakes(cluster, 0, names).await.last_copies.is_empty() {
            return (three, names);
        }
    }
    panic!("any three have last copies");
}

pub fn giving_up_three_hosts() {
    harmlessly(Layout::of(5), async |cluster| {
        let (three, names) = dispensable_three(cluster).await;
        three.into_iter().for_each(|node| cluster.destroy(node));
        told(cluster, 0, Advice::AcceptLostKeepers).await;
        told(cluster, 0, Advice::AcceptLostVoters).await;
        cluster.start(cluster.add(5));
        run(cluster, 0, ClusterCommand::AcceptLoss { lost: arguments(names) }).await;
    });
}

pub fn giving_up_three_emptied_voters() {
    harmlessly(Layout::of(5), async |cluster| {
        let (three, names) = dispensable_three(cluster).await;
        empty(cluster, &three).await;
        told(cluster, 0, Advice::AcceptEmptiedVoters).await;
        run(cluster, 0, ClusterCommand::AcceptLoss { lost: arguments(names) }).await;
    });
}
