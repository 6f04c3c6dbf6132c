//! What grows with the number of disks.

use kelpie_env::Bounds;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Stakes};
use kelpie_peers::Kind;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

#[test]
fn a_dead_host_is_removed_unforced_although_no_message_can_list_a_nodes_logs() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        for nth in 0..600 {
            execute(&cluster, &format!("d{nth}"), DiskCommand::Create { size: SIZE }).await;
        }
        cluster.destroy(4);
        cluster.sleep(secs(30)).await;
        cluster.world.set_bounds(Bounds { message_bytes: 64 << 10, ..Bounds::STANDARD });
        administer(&cluster, ClusterCommand::Remove { nodes: vec!["n4".into()], yes: false }).await;
    });
}

/// What removing a dead host would cost, once all the others have restarted, so that each disk must be examined.
/// Each keeper examines about two disks a second, and `meanwhile` begins with the first.
fn stakes_of_many_disks(meanwhile: impl AsyncFnOnce(&Cluster)) -> Stakes {
    Cluster::simulate(0, Layout { repair_after: secs(3600), ..Layout::of(6) }, async |cluster| {
        for nth in 0..1000 {
            execute(&cluster, &format!("d{nth}"), DiskCommand::Create { size: SIZE }).await;
        }
        cluster.destroy(5);
        cluster.sleep(secs(30)).await;
        (0..5).for_each(|node| cluster.start(node));
        cluster.sleep(secs(60)).await;
        cluster.world.set_bounds(Bounds { long_calls: 1, ..Bounds::STANDARD });
        cluster.world.delay_calls_to(Some((Kind::Examine as u8, secs(9) / 20)));
        let (server, began) = (cluster.server(0), cluster.rt().now());
        let stakes = server.call(async |node| node.stakes(&["n5".into()]).await);
        let (stakes, ()) = futures::join!(stakes, meanwhile(&cluster));
        assert!(cluster.rt().now() - began < secs(300), "the examination took too long");
        stakes.unwrap().unwrap()
    })
}

/// Bug 2660.
#[test]
fn disks_are_not_at_stake_because_examining_them_all_takes_minutes() {
    let stakes = stakes_of_many_disks(async |_| {});
    assert!(stakes.is_harmless(), "{} disks are unexamined", stakes.unexamined.len());
}

#[test]
fn an_examination_ends_once_it_gets_no_further() {
    let stakes = stakes_of_many_disks(async |cluster| {
        cluster.sleep(secs(65)).await;
        cluster.world.lose_calls_to(Some(Kind::Examine as u8));
    });
    assert!(!stakes.unexamined.is_empty());
}

#[test]
fn an_examination_does_not_go_on_for_long_after_a_new_epoch() {
    let stakes = stakes_of_many_disks(async |cluster| {
        cluster.sleep(secs(10)).await;
        administer(cluster, ClusterCommand::Drain { node: "n4".into(), on: true }).await;
    });
    assert!(!stakes.unexamined.is_empty());
}
