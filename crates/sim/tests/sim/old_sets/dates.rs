//! A roster's date decides whether it is known to be old, so a writer that is behind must set none.

use super::*;

/// A writer is paused, and its log leaves two keepers that sleep and a third that is restored. It wakes when those
/// three are back and the log's new keepers are paused, so its own set is the right one again. Then the last two
/// that knew better are restored.
#[test]
fn a_deposed_writer_that_wakes_cannot_make_its_roster_pass_for_a_new_one() {
    for seed in 0..2 {
        Cluster::simulate(seed, layout(16, 16), async |cluster| {
            let keepers = begin(&cluster).await;
            let writer = cluster.nodes().find(|index| !keepers.contains(index)).unwrap();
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
