//! A writer's last changes to objects are held up until after its log has been salvaged without them.

use kelpie_node_api::ClusterCommand;
use kelpie_peers::Kind;
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

/// Only about one in six has no keeper among its homes, and so has the change on its way to every copy.
const SLOTS: u64 = 96;
const DELAY: std::time::Duration = secs(120);

fn salvage_while_delayed(kind: Kind, change: impl AsyncFnOnce(&Guest)) {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
        cluster.sleep(2 * QUIET).await;
        let (keepers, _) = locate(&cluster, "disk").await;
        let others: Vec<_> = cluster.nodes().filter(|node| !keepers.contains(node)).collect();
        let (gateway, (doomed, spared)) = (others[0], keepers.split_at(3));
        let guest = cluster.server(gateway).open("disk").await.unwrap();

        cluster.halt_agreement(true);
        spared.iter().for_each(|&node| cluster.machine(node).set_isolated(true));
        cluster.world.delay_calls_to(Some((kind as u8, DELAY)));
        change(&guest).await;
        drop(guest);
        cluster.sleep(3 * QUIET).await;
        doomed.iter().for_each(|&node| cluster.destroy(node));
        cluster.start(gateway);
        cluster.sleep(secs(1)).await;
        cluster.world.delay_calls_to(None);
        cluster.world.heal();
        cluster.halt_agreement(false);
        cluster.sleep(secs(15)).await;
        let lost = doomed.iter().map(|&node| cluster.member(node).name.clone()).collect();
        administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;

        let read_through = async |node: usize| {
            let (guest, mut found) = (cluster.server(node).open("disk").await.unwrap(), Vec::new());
            for slot in 0..SLOTS {
                found.push(guest.read(slot * SLOT, BLOCK).await.ok().map(|bytes| bytes[0]));
            }
            found
        };
        let before = read_through(others[1]).await;
        assert!(before.contains(&Some(1)), "the salvage lost nothing: {before:?}");
        cluster.sleep(DELAY).await;
        assert_eq!(read_through(others[2]).await, before, "blocks that had been read are gone");
    });
}

#[test]
fn write_back_that_was_sent_before_a_loss_was_accepted_does_not_land_after() {
    salvage_while_delayed(Kind::Merge, async |guest| write_slots(guest, SLOTS, 2).await);
}

#[test]
fn nor_does_freeing() {
    salvage_while_delayed(Kind::Free, async |guest| guest.zero(0, SLOTS * SLOT).await.unwrap());
}
