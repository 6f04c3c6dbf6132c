//! Objects end up in many pieces, because ever different hosts have room. Then none has room to join them.

use kelpie_node_api::{ClusterCommand, DiskCommand, DriveAction};
use kelpie_sim::{Cluster, Layout};

use super::rollbacks::{BLOCKS, Image, change, expect};
use super::{fill, restart};
use crate::rig::*;

fn run(seed: u64) {
    Cluster::simulate(seed, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(8) }, async |cluster| {
        let (random, mut image) = (cluster.random(), vec![[0; BLOCKS]; 2]);
        // Or recovery would join the pieces as they are made.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let mut guest = create(&cluster, "disk", 0).await;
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

/// One holder has an object's older part on one drive, and a patch on another. The other two holders are down.
#[test]
fn a_block_is_read_from_pieces_on_two_full_drives_of_one_node() {
    Cluster::simulate(0, Layout { drives: 2, ..Layout::of(5) }, async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let (_, holders) = locate(&cluster, "disk").await;
        let (split, gateway) = (holders[0], cluster.nodes().find(|node| !holders.contains(node)).unwrap());
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        guest.write(0, block(1).repeat(2)).await.unwrap();
        cluster.sleep(3 * QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;

        let drive = |path: &str| cluster.machine(split).mounted(path).unwrap();
        let has = |path: &str, number| {
            drive(path)
                .read_file("store-data-0")
                .unwrap_or_default()
                .chunks(BLOCK)
                .any(|it| it == block(number))
        };
        let mut paths = ["/drives/0", "/drives/1"];
        paths.sort_by_key(|path| !has(path, 1));
        let removal = cluster.change_drive(split, paths[0], DriveAction::Remove { force: true }).await;
        assert_eq!(removal, Some(Ok(())));
        guest.write(BLOCK as u64, block(2)).await.unwrap();
        cluster.sleep(3 * QUIET).await;
        assert!(has(paths[1], 2) && !has(paths[1], 1), "the second drive should have only a patch");
        cluster
            .nodes()
            .flat_map(|node| cluster.machine(node).drives().split_off(1))
            .for_each(|it| fill(&it, 0));
        assert_eq!(cluster.change_drive(split, paths[0], DriveAction::Add).await, Some(Ok(())));
        drop(guest);
        restart(&cluster, gateway).await;
        cluster.sleep(secs(10)).await;

        holders[1..].iter().for_each(|&node| cluster.machine(node).kill());
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        let read = guest.read(0, 2 * BLOCK).await.expect("saved blocks are unreadable");
        assert!(read == [block(1), block(2)].concat(), "wrong answer");
    });
}
