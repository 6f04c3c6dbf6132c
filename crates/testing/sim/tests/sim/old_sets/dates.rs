//! A roster's date decides whether it is known to be old, so a writer that is behind must set none.

use std::time::Duration;

use kelpie_sim::Guest;

use super::*;

/// The first node but the `keepers` that the cluster can lose together with two `others`. Health would never be ok
/// without three of the voters, or of a catalog shard's keepers.
async fn node_that_can_sleep_with(cluster: &Cluster, others: &[usize], keepers: &[usize]) -> usize {
    let voters = cluster.server(0).status().await.unwrap().voters;
    let mut sets = vec![voters.iter().map(|name| cluster.index_of(name)).collect()];
    for shard in 0..kelpie_catalog::SHARDS {
        sets.push(homes_of_log(cluster, 0, kelpie_types::LogId(shard)).await);
    }
    sets.retain(|set| others.iter().all(|other| set.contains(other)));
    let is_spare = |index: &usize| !keepers.contains(index) && !sets.iter().any(|set| set.contains(index));
    cluster.nodes().find(is_spare).expect("few sets have both of the others")
}

/// A writer is paused, and its log leaves two keepers that sleep and a third that is restored. It wakes when those
/// three are back and the log's new keepers are paused, so its own set is the right one again. Then the last two
/// that knew better are restored.
#[test]
fn a_deposed_writer_that_wakes_cannot_make_its_roster_pass_for_a_new_one() {
    for seed in 0..2 {
        Cluster::simulate(seed, layout(16, 16), async |cluster| {
            let keepers = begin(&cluster).await;
            let writer = node_that_can_sleep_with(&cluster, &keepers[3..], &keepers).await;
            let idle_guest = cluster.server(writer).open("disk").await.unwrap();
            cluster.sleep(QUIET).await;
            let backups: Vec<_> = keepers[..3].iter().map(|&it| cluster.machine(it).drive().copy()).collect();
            // Or they would find the news of the move waiting for them.
            let sleepers = [writer, keepers[3], keepers[4]];
            sleepers.iter().for_each(|&index| cluster.machine(index).set_isolated(true));
            let resume = |index: usize| {
                cluster.machine(index).set_isolated(false);
                cluster.machine(index).process().unwrap().resume();
            };
            pause_until_out(&cluster, &sleepers, keepers[0]).await;
            until_the_moment_of_health(&cluster, keepers[0]).await;
            cluster.machine(keepers[2]).power_cut();
            cluster.machine(keepers[2]).drive().restore(&backups[2]);
            cluster.sleep(secs(90)).await;
            until_the_moment_of_health(&cluster, keepers[0]).await;
            write_block(&cluster.server(keepers[0]).open("disk").await.unwrap(), SLOT, 2).await;
            cluster.sleep(secs(60)).await;
            until_the_moment_of_health(&cluster, keepers[0]).await;

            let mut paused = locate(&cluster, "disk").await.0;
            paused.retain(|index| !keepers.contains(index));
            assert_eq!(paused.len(), 3);
            paused.iter().for_each(|&index| cluster.server(index).process.pause());
            cluster.start(keepers[2]);
            keepers[3..].iter().copied().for_each(resume);
            cluster.sleep(secs(10)).await;
            resume(writer);
            cluster.sleep(secs(5)).await;
            drop(idle_guest);

            keepers.iter().zip(&backups[..2]).for_each(|(&index, backup)| restore(&cluster, index, backup));
            expect_wait_until_resumed(&cluster, &paused, keepers[0]).await;
        });
    }
}

/// A gateway is cut off until health is ok without it. Its guest then writes on, while the news of that is held up.
#[test]
fn a_gateway_that_has_not_heard_that_it_was_out_does_not_draw_a_log_onto_itself() {
    Cluster::simulate(0, layout(16, 16), async |cluster| {
        let keepers = begin(&cluster).await;
        let gateway = cluster.nodes().find(|index| !keepers.contains(index)).unwrap();
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        cluster.sleep(QUIET).await;
        pause_until_out(&cluster, &[gateway], keepers[0]).await;
        until_the_moment_of_health(&cluster, keepers[0]).await;
        cluster.halt_agreement(true);
        cluster.machine(gateway).process().unwrap().resume();
        for _ in 0..10 {
            write_block(&guest, SLOT, 2).await;
            cluster.sleep(secs(1)).await;
        }

        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.halt_agreement(false);
        cluster.nodes().for_each(|index| cluster.start(index));
        expect_both_writes(&cluster).await;
    });
}

/// When a gateway's guest makes the write that has the log follow it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Write {
    BeforeTheCutEnds,
    AfterTheCutEnds,
}

/// An idle gateway is cut off until health is ok without it, so it hears nothing of that, and stays the log's writer.
/// The cut then ends, and its guest writes.
async fn end_a_long_cut(cluster: &Cluster, write: Write, has_news: bool) -> (Guest, Vec<usize>) {
    let keepers = begin(cluster).await;
    let gateway = cluster.nodes().find(|index| !keepers.contains(index)).unwrap();
    let guest = cluster.server(gateway).open("disk").await.unwrap();
    write_block(&guest, SLOT, 2).await;
    cluster.sleep(2 * QUIET).await;
    cluster.machine(gateway).set_isolated(true);
    cluster.sleep(secs(90)).await;
    until_the_moment_of_health(cluster, keepers[0]).await;

    cluster.halt_agreement(!has_news);
    cluster.machine(gateway).set_isolated(write == Write::BeforeTheCutEnds);
    let wait = if write == Write::BeforeTheCutEnds { secs(5) / 2 } else { Duration::from_micros(50) };
    let _ = cluster.rt().timeout(wait, guest.zero(2 * SLOT, BLOCK as u64)).await;
    cluster.machine(gateway).set_isolated(false);
    (guest, keepers)
}

async fn cut_power_and_expect_both_writes(cluster: &Cluster) {
    cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
    cluster.halt_agreement(false);
    cluster.nodes().for_each(|index| cluster.start(index));
    expect_both_writes(cluster).await;
}

#[test]
fn a_power_cut_just_after_a_long_cut_has_ended_stops_no_log() {
    for millis in [3, 5, 8] {
        Cluster::simulate(0, layout(10, 10), async |cluster| {
            let _guest = end_a_long_cut(&cluster, Write::AfterTheCutEnds, true).await;
            cluster.sleep(Duration::from_millis(millis)).await;
            cut_power_and_expect_both_writes(&cluster).await;
        });
    }
}

#[test]
fn keepers_do_not_store_a_move_that_was_begun_by_an_old_epoch() {
    for write in [Write::BeforeTheCutEnds, Write::AfterTheCutEnds] {
        Cluster::simulate(0, layout(10, 10), async |cluster| {
            let _guest = end_a_long_cut(&cluster, write, false).await;
            cluster.sleep(secs(10)).await;
            cut_power_and_expect_both_writes(&cluster).await;
        });
    }
}

/// With a keeper emptied, the takeover hears every member, and so the gateway too.
#[test]
fn a_move_that_only_its_outdated_writer_has_stored_stops_no_log() {
    Cluster::simulate(0, layout(10, 10), async |cluster| {
        let (_guest, keepers) = end_a_long_cut(&cluster, Write::BeforeTheCutEnds, false).await;
        cluster.sleep(secs(10)).await;
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.destroy(keepers[0]);
        cluster.halt_agreement(false);
        cluster.nodes().for_each(|index| cluster.start(index));
        cluster.sleep(RECOVERY).await;
        let problems = cluster.server(keepers[1]).status().await.unwrap().problems;
        let needs_salvage = problems.iter().any(|it| it.contains("`kelpie cluster accept-loss`"));
        assert!(!needs_salvage, "the gateway's own roster stops the log");
        expect_both_writes(&cluster).await;
    });
}

/// By the time that the gateway has the news, it is back, so it chooses the very set that was refused.
#[test]
fn a_move_that_was_refused_is_made_once_its_writer_has_the_news() {
    for write in [Write::BeforeTheCutEnds, Write::AfterTheCutEnds] {
        Cluster::simulate(0, layout(10, 10), async |cluster| {
            let (_guest, homes) = end_a_long_cut(&cluster, write, true).await;
            cluster.sleep(secs(15)).await;
            let keepers = locate(&cluster, "disk").await.0;
            assert!(keepers.iter().any(|index| !homes.contains(index)), "{write:?}: {keepers:?}");
            cluster.until_healthy(RECOVERY).await;
            cut_power_and_expect_both_writes(&cluster).await;
        });
    }
}
