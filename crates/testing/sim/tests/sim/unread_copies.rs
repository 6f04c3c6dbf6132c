//! A node starts with a store whose log names blocks that its data file doesn't have.

use std::time::Duration;

use kelpie_node_api::{CheckOptions, ClusterCommand, Control, Stakes};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Drive;

use crate::rig::*;

const NODE: usize = 1;
const DATA: &str = "store-data-0";
const SLOTS: u64 = 8;

/// Gives the node's data file from before the last writes.
async fn write_twice(cluster: &Cluster, store: &Drive) -> Vec<u8> {
    administer(cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
    let guest = create(cluster, "disk", 0).await;
    fill_mebibytes(cluster, &guest, 4 * SLOTS, 1).await;
    let earlier = store.read_file(DATA).unwrap().to_vec();
    write_slots(&guest, SLOTS, 2).await;
    drop(guest);
    cluster.sleep(2 * QUIET).await;
    earlier
}

/// The same, and the node is left stopped.
async fn begin(cluster: &Cluster, store: &Drive) -> Vec<u8> {
    let earlier = write_twice(cluster, store).await;
    cluster.machine(NODE).kill();
    earlier
}

/// Makes the files what a backup has that took the data file first, and the log later.
fn restore_torn_backup(store: &Drive, mut earlier: Vec<u8>) {
    earlier.resize(store.read_file(DATA).unwrap().len(), 0);
    store.write_file(DATA, earlier);
    store.restore_files(&store.copy());
}

async fn expect_three_good_copies_once_healthy(cluster: &Cluster) {
    cluster.start(NODE);
    cluster.sleep(QUIET).await;
    cluster.until_healthy(RECOVERY).await;
    let server = cluster.server(0);
    let check = server.call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await);
    let report = check.await.unwrap().unwrap();
    assert!(report.degraded + report.lost == 0, "health was ok with damaged copies: {report:?}");
}

fn with_a_drive() -> Layout {
    Layout { drives: 1, ..Layout::of(3) }
}

fn store_of(cluster: &Cluster) -> Drive {
    let machine = cluster.machine(NODE);
    cluster.layout.drive_paths().first().map_or(machine.drive(), |path| machine.mounted(path).unwrap())
}

#[test]
fn health_is_not_ok_until_a_data_file_that_was_lost_or_cut_short_is_made_good() {
    for layout in [Layout::of(3), with_a_drive()] {
        for kept in [None, Some(1 << 20), Some(30 << 20)] {
            Cluster::simulate(1, layout.clone(), async |cluster| {
                let store = store_of(&cluster);
                begin(&cluster, &store).await;
                match kept {
                    Some(bytes) => store.write_file(DATA, store.read_file(DATA).unwrap()[..bytes].to_vec()),
                    None => store.remove_file(DATA),
                }
                expect_three_good_copies_once_healthy(&cluster).await;
            });
        }
    }
}

#[test]
fn health_is_not_ok_until_a_backup_of_a_running_node_is_made_good() {
    for layout in [Layout::of(3), with_a_drive()] {
        Cluster::simulate(1, layout, async |cluster| {
            let (store, data_directory) = (store_of(&cluster), cluster.machine(NODE).drive());
            restore_torn_backup(&store, begin(&cluster, &store).await);
            data_directory.restore_files(&data_directory.copy());
            expect_three_good_copies_once_healthy(&cluster).await;
        });
    }
}

/// By the second start the folder no longer shows that it is a copy.
#[test]
fn a_restart_does_not_end_the_reading_of_a_restored_store() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let store = store_of(&cluster);
        restore_torn_backup(&store, begin(&cluster, &store).await);
        store.set_bandwidth(2 << 20);
        cluster.start(NODE);
        let is_reading = async || {
            let problems = cluster.server(0).status().await.unwrap().problems;
            problems.iter().any(|it| it.contains("being read for damage on: n1"))
        };
        let begun = async {
            while !is_reading().await {
                cluster.sleep(secs(1)).await;
            }
        };
        cluster.rt().timeout(RECOVERY, begun).await.expect("the copies are never read");
        cluster.sleep(2 * QUIET).await;
        assert!(is_reading().await);
        cluster.machine(NODE).kill();
        store.set_bandwidth(1 << 30);
        expect_three_good_copies_once_healthy(&cluster).await;
        cluster.sleep(QUIET).await;
        cluster.machine(NODE).kill();
        assert!(!is_read_at_start(&cluster).await, "it is all read again");
    });
}

#[test]
fn health_is_not_ok_until_a_backup_of_one_running_drive_is_made_good() {
    Cluster::simulate(1, with_a_drive(), async |cluster| {
        let store = store_of(&cluster);
        restore_torn_backup(&store, begin(&cluster, &store).await);
        expect_three_good_copies_once_healthy(&cluster).await;
    });
}

/// The data directory shows that it is a copy only at the first start.
#[test]
fn a_restored_drive_is_read_although_its_node_restarts_before_it_opens() {
    Cluster::simulate(1, with_a_drive(), async |cluster| {
        let (store, machine) = (store_of(&cluster), cluster.machine(NODE));
        restore_torn_backup(&store, begin(&cluster, &store).await);
        machine.drive().restore_files(&machine.drive().copy());
        let restored = store.copy();
        store.wipe();
        store.write_file("not-a-drive", vec![0]);
        cluster.start(NODE);
        cluster.sleep(secs(20)).await;
        machine.kill();
        store.restore(&restored);
        expect_three_good_copies_once_healthy(&cluster).await;
    });
}

/// The node runs on for so long after the backup, which is then copied over the drive's files.
fn restore_a_drive_in_place(after: Duration) {
    Cluster::simulate(1, with_a_drive(), async move |cluster| {
        let store = store_of(&cluster);
        let mut earlier = write_twice(&cluster, &store).await;
        let backup = store.copy();
        cluster.sleep(after).await;
        cluster.machine(NODE).kill();
        store.restore_files_in_place(&backup);
        earlier.resize(store.read_file(DATA).unwrap().len(), 0);
        store.write_file(DATA, earlier);
        expect_three_good_copies_once_healthy(&cluster).await;
    });
}

#[test]
fn health_is_not_ok_until_a_backup_that_was_copied_over_a_drive_is_made_good() {
    restore_a_drive_in_place(secs(600));
}

#[test]
fn health_is_not_ok_until_a_backup_that_was_copied_over_a_drive_at_once_is_made_good() {
    restore_a_drive_in_place(Duration::ZERO);
}

async fn bytes_read_at_start(cluster: &Cluster) -> u64 {
    let store = store_of(cluster);
    let before = store.counters().bytes_read;
    cluster.start(NODE);
    cluster.sleep(secs(30)).await;
    store.counters().bytes_read - before
}

/// Starts the node, and says whether it reads as much as it holds of one disk.
async fn is_read_at_start(cluster: &Cluster) -> bool {
    bytes_read_at_start(cluster).await >= SLOTS * SLOT
}

#[test]
fn a_drive_at_rest_is_not_read_after_a_crash_or_a_power_cut_nor_twice_after_a_restore() {
    Cluster::simulate(1, with_a_drive(), async |cluster| {
        let (store, machine) = (store_of(&cluster), cluster.machine(NODE));
        restore_torn_backup(&store, begin(&cluster, &store).await);
        expect_three_good_copies_once_healthy(&cluster).await;
        cluster.sleep(QUIET).await;
        store.set_bandwidth(2 << 20);
        for is_power_cut in [false, true, true] {
            if is_power_cut {
                machine.power_cut()
            } else {
                machine.kill()
            }
            assert!(bytes_read_at_start(&cluster).await < SLOTS * SLOT / 4, "it is taken for a copy");
        }
    });
}

#[test]
fn a_busy_store_is_read_after_a_crash_and_not_after_a_clean_stop() {
    for (layout, is_clean) in [Layout::of(3), with_a_drive()].iter().flat_map(|it| [(it, false), (it, true)])
    {
        Cluster::simulate(1, layout.clone(), async |cluster| {
            write_twice(&cluster, &store_of(&cluster)).await;
            let guest = cluster.server(0).open("disk").await.unwrap();
            guest.write(0, block(3).repeat(64)).await.unwrap();
            if is_clean {
                cluster.server(NODE).call(async |node| node.shutdown().await).await.unwrap();
            }
            cluster.machine(NODE).power_cut();
            assert_eq!(is_read_at_start(&cluster).await, !is_clean);
        });
    }
}

/// The start that finds the torn files dies at any moment, and so leaves files that it has itself written to.
#[test]
fn no_crash_during_a_start_makes_a_restored_store_pass_for_whole() {
    for (layout, micros) in
        [Layout::of(3), with_a_drive()].iter().flat_map(|it| (7..22).map(move |at| (it, 1 << at)))
    {
        Cluster::simulate(1, layout.clone(), async |cluster| {
            let store = store_of(&cluster);
            restore_torn_backup(&store, begin(&cluster, &store).await);
            cluster.start(NODE);
            cluster.sleep(Duration::from_micros(micros)).await;
            cluster.machine(NODE).kill();
            expect_three_good_copies_once_healthy(&cluster).await;
        });
    }
}

fn log_pages(store: &Drive) -> u64 {
    store.read_file("store-log-a-0").unwrap().chunks(BLOCK).rposition(|page| page != [0; BLOCK]).unwrap()
        as u64
}

/// Rots both mirrors of the first commit after which blocks were overwritten in place.
async fn rot_the_log(cluster: &Cluster) {
    administer(cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
    let (guest, store) = (create(cluster, "disk", 0).await, store_of(cluster));
    write_slots(&guest, SLOTS, 1).await;
    snapshot(cluster, "disk", "old").await;
    cluster.sleep(2 * QUIET).await;
    let page = log_pages(&store) + 1;
    write_slots(&guest, SLOTS, 2).await;
    drop(guest);
    cluster.sleep(2 * QUIET).await;
    ["store-log-a-0", "store-log-b-0"].iter().for_each(|file| store.flip_bit_at(file, page * BLOCK as u64));
}

#[test]
fn a_store_whose_log_was_cut_short_by_rot_is_read() {
    Cluster::simulate(1, with_a_drive(), async |cluster| {
        rot_the_log(&cluster).await;
        cluster.server(NODE).shut_down().await;
        crate::returning::rot(&store_of(&cluster));
        expect_three_good_copies_once_healthy(&cluster).await;
    });
}

#[test]
fn a_check_that_passes_leaves_no_rot_in_a_stores_log() {
    Cluster::simulate(1, with_a_drive(), async |cluster| {
        rot_the_log(&cluster).await;
        expect_three_copies(&cluster, "disk").await;
        for node in cluster.nodes() {
            cluster.machine(node).kill();
            if node != NODE {
                cluster.machine(node).mount_new("/drives/0");
            }
        }
        cluster.nodes().for_each(|node| cluster.start(node));
        expect_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
    });
}

/// Some of the disk's homes are off, and the others are slowly reading their stores, which may be torn backups.
/// Gives what removing the first would cost during the reading, and after it.
fn stakes_beside_unread_stores(off: usize, is_torn: bool, slots: u64) -> [Stakes; 2] {
    stakes_beside_unread_stores_in(with_lasting_faults(5).scattered(), off, is_torn, slots)
}

/// No host goes out.
fn with_lasting_faults(nodes: usize) -> Layout {
    Layout { drives: 1, repair_after: secs(3600), ..Layout::of(nodes) }
}

fn stakes_beside_unread_stores_in(layout: Layout, off: usize, is_torn: bool, slots: u64) -> [Stakes; 2] {
    Cluster::simulate(1, layout, async |cluster| {
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let guest = create(&cluster, "disk", 0).await;
        fill_mebibytes(&cluster, &guest, 4 * slots, 1).await;
        drop(guest);
        cluster.sleep(2 * QUIET).await;
        let homes = locate(&cluster, "disk").await.1;
        let (leaving, staying) = homes.split_at(off);
        homes.iter().for_each(|&home| cluster.machine(home).kill());
        let path = &cluster.layout.drive_paths()[0];
        let stores = Vec::from_iter(staying.iter().map(|&home| cluster.machine(home).mounted(path).unwrap()));
        for (&home, store) in staying.iter().zip(&stores) {
            let data = store.read_file(DATA).unwrap().to_vec();
            restore_torn_backup(store, if is_torn { Vec::new() } else { data });
            store.set_bandwidth(256 << 10);
            cluster.start(home);
        }
        let names = Vec::from_iter(leaving.iter().map(|node| format!("n{node}")));
        let ask = async || {
            let (server, names) = (cluster.server(staying[0]), names.clone());
            server.call(async move |node| node.stakes(&names).await).await.unwrap().unwrap()
        };
        cluster.sleep(secs(15)).await;
        let during = ask().await;
        stores.iter().for_each(|store| store.set_bandwidth(1 << 30));
        cluster.sleep(secs(60)).await;
        [during, ask().await]
    })
}

/// Bug 2663.
#[test]
fn a_removal_does_not_count_on_a_last_copy_that_is_yet_to_be_read() {
    for is_torn in [true, false] {
        let [during, after] = stakes_beside_unread_stores(2, is_torn, SLOTS);
        assert_eq!(during.unexamined.len(), usize::from(is_torn), "{during:?}");
        assert_eq!((after.last_copies.len(), after.unexamined.len()), (usize::from(is_torn), 0), "{after:?}");
    }
}

/// The same of a striped disk. Its store may find a last copy torn before the question, and then that is the answer.
#[test]
fn a_removal_does_not_count_on_a_striped_disks_copies_that_are_yet_to_be_read() {
    for (off, is_torn) in [(1, true), (1, false), (2, true), (2, false)] {
        let [during, after] = stakes_beside_unread_stores_in(with_lasting_faults(5), off, is_torn, SLOTS);
        assert_eq!(during.unexamined.len() + during.last_copies.len(), usize::from(is_torn), "{during:?}");
        assert_eq!((after.last_copies.len(), after.unexamined.len()), (usize::from(is_torn), 0), "{after:?}");
    }
}

/// Bug 2865. The node tries its drive again every few seconds, so each delay opens it at another step.
#[test]
fn a_removal_does_not_count_on_a_drive_that_opens_while_it_is_examined() {
    for (is_torn, delay) in (0..5).map(|delay| (true, delay)).chain([(false, 0)]) {
        let layout = Layout { drives: 1, repair_after: secs(3600), ..Layout::of(5) };
        Cluster::simulate(1, layout, async |cluster| {
            administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            let guest = create(&cluster, "disk", 0).await;
            fill_mebibytes(&cluster, &guest, 4 * SLOTS, 1).await;
            drop(guest);
            cluster.sleep(2 * QUIET).await;
            let (homes, path) = (locate(&cluster, "disk").await.1, &cluster.layout.drive_paths()[0]);
            let (last, bystander) = (homes[2], cluster.nodes().find(|node| !homes.contains(node)).unwrap());
            homes.iter().chain([&bystander]).for_each(|&node| cluster.machine(node).kill());
            // The examination waits for a while for the bystander's store to be read.
            let stores = [last, bystander].map(|node| cluster.machine(node).mounted(path).unwrap());
            for (store, is_torn) in stores.iter().zip([is_torn, false]) {
                let data = store.read_file(DATA).unwrap().to_vec();
                restore_torn_backup(store, if is_torn { Vec::new() } else { data });
                store.set_bandwidth(256 << 10);
            }
            stores[0].set_bandwidth(1 << 20);
            let drive = cluster.machine(last).unmount(path).unwrap();
            [last, bystander].into_iter().for_each(|node| cluster.start(node));
            cluster.sleep(secs(15 + delay)).await;

            cluster.machine(last).mount(path, drive);
            let names = Vec::from_iter(homes[..2].iter().map(|node| format!("n{node}")));
            let ask = async || {
                let (server, names) = (cluster.server(bystander), names.clone());
                server.call(async move |node| node.stakes(&names).await).await.unwrap().unwrap()
            };
            let finish_reading = async {
                cluster.sleep(secs(5)).await;
                stores[1].set_bandwidth(1 << 30);
            };
            let during = futures::join!(ask(), finish_reading).0;
            assert!(!is_torn || !during.is_harmless(), "a torn drive is counted on, after {delay} s");
            stores.iter().for_each(|store| store.set_bandwidth(1 << 30));
            cluster.sleep(secs(60)).await;
            let after = ask().await;
            assert_eq!(after.is_harmless(), !is_torn, "{after:?}");
        });
    }
}

#[test]
fn one_host_is_removed_unforced_while_the_others_read_their_stores() {
    assert!(stakes_beside_unread_stores(1, false, SLOTS).iter().all(Stakes::is_harmless));
}

/// Bug 2663.
#[test]
fn a_removal_does_not_count_on_two_stores_that_are_yet_to_be_read() {
    let [during, after] = stakes_beside_unread_stores(1, true, SLOTS);
    assert_eq!(after.last_copies.len(), 1, "{after:?}");
    assert!(!during.is_harmless(), "two torn stores are counted on");
}

#[test]
fn a_removal_that_needs_more_copies_than_can_be_read_in_time_is_harmless_once_the_stores_are_read() {
    for off in [1, 2] {
        let [during, after] = stakes_beside_unread_stores(off, false, 8 * SLOTS);
        assert_eq!(during.unexamined.len(), 1, "an unread copy is counted on: {during:?}");
        assert!(after.is_harmless(), "{after:?}");
    }
}

/// The power fails under a guest, and all hosts but one start again on slow drives. Gives how long its removal took.
fn remove_after_a_power_cut(seed: u64, is_a_home: bool, yes: bool) -> Duration {
    remove_after_a_power_cut_in(with_lasting_faults(6).scattered(), seed, is_a_home, yes)
}

fn remove_after_a_power_cut_in(layout: Layout, seed: u64, is_a_home: bool, yes: bool) -> Duration {
    Cluster::simulate(seed, layout, async |cluster| {
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let guest = create(&cluster, "disk", 0).await;
        fill_mebibytes(&cluster, &guest, 4, 1).await;
        let homes = locate(&cluster, "disk").await.1;
        let dead = cluster.nodes().find(|node| homes.contains(node) == is_a_home).unwrap();
        guest.write(1 << 20, block(2)).await.unwrap();
        cluster.sleep(secs(2)).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for node in cluster.nodes().filter(|&node| node != dead) {
            let store = cluster.machine(node).mounted(&cluster.layout.drive_paths()[0]).unwrap();
            store.set_bandwidth(256 << 10);
            cluster.start(node);
        }
        cluster.sleep(secs(3)).await;
        let problems = cluster.any_server().await.status().await.unwrap().problems;
        assert!(problems.iter().any(|it| it.contains("being read for damage")), "{problems:?}");
        let (began, nodes) = (cluster.rt().now(), vec![format!("n{dead}")]);
        administer(&cluster, ClusterCommand::Remove { nodes, yes }).await;
        let took = cluster.rt().now() - began;
        for node in cluster.nodes() {
            cluster.machine(node).mounted(&cluster.layout.drive_paths()[0]).unwrap().set_bandwidth(1 << 30);
        }
        cluster.sleep(QUIET).await;
        let guest = open(&cluster, "disk").await;
        assert_eq!(
            [read_number(&guest, 0).await, read_number(&guest, 1 << 20).await],
            [1, 2],
            "wrong answer"
        );
        took
    })
}

#[test]
fn a_host_that_did_not_survive_a_power_cut_is_removed_unforced_and_only_its_objects_are_read() {
    let (of_a_home, of_another) =
        (remove_after_a_power_cut(0, true, false), remove_after_a_power_cut(0, false, false));
    let reading = secs(SLOT / (256 << 10));
    assert!(of_another < reading && reading < of_a_home, "{of_a_home:?} and {of_another:?}");
}

/// Bug 3541. The cut tears it in about a quarter of the worlds.
#[test]
fn a_host_is_removed_unforced_although_the_power_cut_tore_an_overwrite_on_the_other_homes() {
    for layout in [with_lasting_faults(6).scattered(), with_lasting_faults(6)] {
        for seed in 0..6 {
            let took = remove_after_a_power_cut_in(layout.clone(), seed, true, false);
            assert!(secs(SLOT / (256 << 10)) < took, "seed {seed}: {took:?}");
        }
    }
}

/// What lets that removal through must not pass over a single block that the log doesn't have.
#[test]
fn a_removal_does_not_count_on_unread_copies_that_all_lack_one_block() {
    // The last, so that the stores haven't found it by themselves when the question comes.
    let offset = SLOT - BLOCK as u64;
    for is_rewritten in [false, true] {
        Cluster::simulate(0, with_lasting_faults(6), async |cluster| {
            administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            let guest = create(&cluster, "disk", 0).await;
            fill_mebibytes(&cluster, &guest, 4, 1).await;
            write_block(&guest, offset, 7).await;
            // The log may replace a block for the live disk, but not for a snapshot.
            snapshot(&cluster, "disk", "old").await;
            cluster.sleep(2 * QUIET).await;
            let homes = locate(&cluster, "disk").await.1;
            if is_rewritten {
                write_block(&guest, offset, 8).await;
            }
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            for &home in &homes[1..] {
                let store = cluster.machine(home).mounted(&cluster.layout.drive_paths()[0]).unwrap();
                let mut data = store.read_file(DATA).unwrap().to_vec();
                data.chunks_mut(BLOCK).find(|page| **page == *block(7)).unwrap().fill(0);
                restore_torn_backup(&store, data);
                store.set_bandwidth(256 << 10);
            }
            cluster.nodes().filter(|&node| node != homes[0]).for_each(|node| cluster.start(node));
            cluster.sleep(secs(5)).await;
            let (server, names) = (cluster.server(homes[1]), vec![format!("n{}", homes[0])]);
            let stakes = server.call(async move |node| node.stakes(&names).await).await.unwrap().unwrap();
            assert_eq!(stakes.unexamined.len(), 1, "{stakes:?}");
        });
    }
}

#[test]
fn a_confirmed_removal_loses_no_block_that_was_torn_on_the_other_homes() {
    remove_after_a_power_cut(0, true, true);
}
