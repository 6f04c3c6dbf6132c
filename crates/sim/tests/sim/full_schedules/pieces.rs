//! Objects end up in many pieces, because ever different hosts have room. Then none has room to join them.

use kelpie_front::{CacheMode, ClusterCommand, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use super::rollbacks::{BLOCKS, Image, change, expect};
use super::{fill, restart};
use crate::rig::*;

fn run(seed: u64) {
    Cluster::simulate(seed, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(8) }, async |cluster| {
        let (random, mut image) = (cluster.random(), vec![[0; BLOCKS]; 2]);
        // Or recovery would join the pieces as they are made.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let mut guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        let drives: Vec<_> =
            cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()).collect();
        let mut snapshots = Vec::<(String, Image)>::new();
        for round in 0..5 {
            for step in 0..12 {
                let some = random.below(snapshots.len().max(1) as u64) as usize;
                match random.below(24) {
                    0..3 => {
                        snapshot(&cluster, "disk", &format!("s{round}-{step}")).await;
                        snapshots.push((format!("s{round}-{step}"), image.clone()));
                    }
                    3 if !snapshots.is_empty() => {
                        let snapshot = snapshots.remove(some).0;
                        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot }).await;
                    }
                    4 if !snapshots.is_empty() => {
                        drop(guest);
                        let snapshot;
                        (snapshot, image) = snapshots[some].clone();
                        execute(&cluster, "disk", DiskCommand::Rollback { snapshot }).await;
                        guest = open(&cluster, "disk").await;
                    }
                    _ => change(&cluster, &guest, &mut image).await,
                }
            }
            cluster.sleep(3 * QUIET).await;
            drives.iter().for_each(|drive| fill(drive, 0));
            drop(guest);

            // A gateway that has nothing cached.
            let reader = random.below(drives.len() as u64) as usize;
            restart(&cluster, reader).await;
            guest = cluster.server(reader).open("disk").await.unwrap();
            expect(&cluster, &guest, &image).await;
            for (name, image) in &snapshots {
                expect(&cluster, &open(&cluster, &format!("disk@{name}")).await, image).await;
            }

            let first = random.below(drives.len() as u64) as usize;
            drives.iter().cycle().skip(first).take(3).for_each(|drive| drive.mend());
        }
    });
}

#[test]
fn a_disk_and_its_snapshots_read_right_from_pieces_that_there_is_no_room_to_join() {
    (0..4).for_each(run);
}
