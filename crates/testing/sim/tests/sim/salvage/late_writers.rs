//! The writer of the lost records survives, and has yet to write them back when the loss is accepted.

use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Filter;

use super::accept_loss;
use super::rejoining::image;
use crate::rig::*;

const SLOTS: u64 = 20;

/// Says whether the records were lost.
fn pause_the_writer_as_the_loss_is_accepted(seed: u64) -> bool {
    Cluster::simulate(seed, Layout::of(9), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
        cluster.sleep(secs(60)).await;
        let (voters, mut keepers) =
            (cluster.server(0).status().await.unwrap().voters, locate(&cluster, "disk").await.0);
        keepers.sort_by_key(|&node| voters.contains(&cluster.member(node).name));
        let (lost, spared) = keepers.split_at(3);
        // It is no keeper, since a log follows its gateway only after some seconds.
        let writer = cluster.nodes().find(|node| !keepers.contains(node)).unwrap();
        let guest = cluster.server(writer).open("disk").await.unwrap();
        // No record reaches them, now or when the writer misses the others.
        spared.iter().for_each(|&node| cluster.machine(node).set_filter(Some(Filter::IncomingLarge)));
        write_slots(&guest, SLOTS, 2).await;
        lost.iter().for_each(|&node| cluster.machine(node).power_cut());

        let asked = cluster.nodes().find(|node| *node != writer && !keepers.contains(node)).unwrap();
        let (server, process) = (cluster.server(asked), cluster.machine(writer).process().unwrap());
        let pause = async {
            // By then it has told the command that it is there.
            cluster.sleep(secs(1) / 10).await;
            process.pause();
            spared.iter().for_each(|&node| cluster.start(node));
            spared.iter().for_each(|&node| cluster.machine(node).set_filter(None));
        };
        futures::join!(server.administer(accept_loss(&cluster, lost)), pause);
        let offsets = Vec::from_iter((0..SLOTS).map(|slot| slot * SLOT));
        cluster.sleep(secs(60)).await;
        let before = match cluster.server(spared[1]).open("disk").await {
            Ok(_) => image(&cluster, spared[1], "disk", &offsets).await,
            Err(_) => Vec::new(),
        };

        spared.iter().for_each(|&node| cluster.machine(node).set_filter(Some(Filter::IncomingLarge)));
        process.resume();
        cluster.sleep(secs(10)).await;
        cluster.start(writer);
        spared.iter().for_each(|&node| cluster.machine(node).set_filter(None));
        cluster.sleep(secs(10)).await;
        let members = server.status().await.unwrap().nodes.len();
        let named = if members == cluster.size() { lost } else { &[] };
        assert_eq!(server.administer(accept_loss(&cluster, named)).await, Some(Ok(())));
        cluster.sleep(RECOVERY).await;
        cluster.nodes().filter(|node| !lost.contains(node)).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        let after = image(&cluster, spared[1], "disk", &offsets).await;
        let is_kept = before.iter().zip(&after).all(|(before, after)| before.is_none() || before == after);
        assert!(is_kept, "blocks were destroyed: {before:?} became {after:?}");
        !after.contains(&Some(2))
    })
}

#[test]
fn a_writer_that_is_paused_during_a_salvage_destroys_no_block_when_it_resumes() {
    assert!((0..8).filter(|&seed| pause_the_writer_as_the_loss_is_accepted(seed)).count() > 0);
}
