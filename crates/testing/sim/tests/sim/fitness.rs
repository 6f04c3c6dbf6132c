//! A drive that can't keep its copies is known within seconds, even if it is its node's last. One that is busy is well.

use std::time::Duration;

use futures::future::join_all;
use kelpie_env::race;
use kelpie_node_api::{Control, DriveState, Health, NodeState, Status};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Drive;

use crate::rig::*;

const VICTIM: usize = 1;
const SLOTS: u64 = 8;
const BLOCKS: u64 = 256;
const FEW_SECONDS: Duration = secs(9);

async fn status(cluster: &Cluster) -> Status {
    cluster.server(0).status().await.unwrap()
}

async fn states_of_drives(cluster: &Cluster) -> Vec<DriveState> {
    let name = cluster.member(VICTIM).name.clone();
    let found = cluster.server(0).call(async move |node| node.drives(&name).await).await.unwrap().unwrap();
    found.drives.iter().map(|drive| drive.state).collect()
}

async fn until(cluster: &Cluster, limit: Duration, what: &str, is_wanted: impl Fn(&Status) -> bool) {
    let deadline = cluster.rt().now() + limit;
    while !is_wanted(&status(cluster).await) {
        assert!(cluster.rt().now() < deadline, "not {what} after {limit:?}");
        cluster.sleep(Duration::from_millis(200)).await;
    }
}

/// Those that hold objects.
fn stores(cluster: &Cluster) -> Vec<Drive> {
    let (machine, paths) = (cluster.machine(VICTIM), cluster.layout.drive_paths());
    match paths.is_empty() {
        true => vec![machine.drive()],
        false => paths.iter().map(|path| machine.mounted(path).unwrap()).collect(),
    }
}

/// Bug 4204.
fn last_drive_is_noticed_and_repaired(drives: usize, fault: fn(&Drive)) {
    Cluster::simulate(0, Layout { drives, repair_after: secs(8), ..Layout::of(4) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(secs(30)).await;
        stores(&cluster).iter().for_each(fault);
        until(&cluster, FEW_SECONDS, "degraded", |it| it.health != Health::Ok).await;
        let is_out = |it: &Status| it.nodes[VICTIM].state == NodeState::Out;
        let is_down = |it: &Status| it.nodes[VICTIM].state != NodeState::Up;
        until(&cluster, secs(20), "down", is_down).await;
        assert_eq!(states_of_drives(&cluster).await, vec![DriveState::Stalled; drives.max(1)]);
        until(&cluster, RECOVERY, "repaired", |it| is_out(it) && it.health == Health::Ok).await;
        for _ in 0..30 {
            assert!(is_out(&status(&cluster).await), "it flaps");
            cluster.sleep(secs(1)).await;
        }
        expect_three_copies(&cluster, "disk").await;

        stores(&cluster).iter().for_each(Drive::mend);
        until(&cluster, RECOVERY, "back", |it| !is_down(it) && it.health == Health::Ok).await;
        cluster.sleep(FEW_SECONDS).await;
        assert_eq!(states_of_drives(&cluster).await, vec![DriveState::Ok; drives.max(1)]);
        expect_slots(&guest, SLOTS, 1).await;
    });
}

#[test]
fn an_idle_node_whose_last_drive_hangs_is_repaired() {
    (1..=2).for_each(|drives| last_drive_is_noticed_and_repaired(drives, Drive::freeze));
}

#[test]
fn a_node_whose_last_drive_fails_every_read_is_repaired() {
    (0..=2).for_each(|drives| last_drive_is_noticed_and_repaired(drives, |drive| drive.fail_reads(1.0)));
}

#[test]
fn a_node_whose_last_drive_returns_rubbish_is_repaired() {
    last_drive_is_noticed_and_repaired(0, Drive::blank_reads);
    last_drive_is_noticed_and_repaired(1, |drive| drive.garble_reads(1.0));
}

/// Bug 4207.
#[test]
fn an_idle_log_device_that_dies_or_hangs_is_noticed_within_seconds() {
    for (moment, fault) in (0..4).flat_map(|at| [(at, Drive::die as fn(&Drive)), (at, Drive::freeze)]) {
        Cluster::simulate(0, Layout { drives: 1, ..Layout::of(4) }, async |cluster| {
            cluster.sleep(secs(20 + 7 * moment)).await;
            fault(&cluster.machine(VICTIM).drive());
            until(&cluster, FEW_SECONDS, "degraded", |it| it.health != Health::Ok).await;
        });
    }
}

/// Three hosts with no cache to speak of, and a disk whose blocks are on their drives.
fn with_a_full_disk(drives: usize, script: impl AsyncFnOnce(&Cluster, &Guest)) {
    Cluster::simulate(0, Layout { drives, cache_size: 1 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for slot in 0..SLOTS {
            guest.write(slot * SLOT, block(1).repeat(BLOCKS as usize)).await.unwrap();
        }
        cluster.sleep(2 * QUIET).await;
        script(&cluster, &guest).await;
    });
}

/// Keeps so many reads open, and writes now and then. It never ends.
async fn read_hard(cluster: &Cluster, guest: &Guest, depth: u64) {
    let anywhere = || cluster.random().below(SLOTS) * SLOT + cluster.random().below(BLOCKS) * BLOCK as u64;
    let reader = async |_| {
        loop {
            assert_eq!(read_number(guest, anywhere()).await, 1);
        }
    };
    let writer = async {
        loop {
            // Readers can starve it, which is another matter than whether the drive is blamed.
            let _ = guest.write(SLOTS * SLOT + anywhere(), block(2)).await;
            cluster.sleep(Duration::from_millis(20)).await;
        }
    };
    race(async { drop(join_all((0..depth).map(reader)).await) }, writer).await
}

/// Bugs 4205 and 4206.
#[test]
fn drives_that_are_busy_with_reads_are_not_taken_for_hung() {
    for drives in 0..=2 {
        with_a_full_disk(drives, async |cluster, guest| {
            for machine in cluster.nodes().map(|node| cluster.machine(node)) {
                let paths = cluster.layout.drive_paths();
                let mounted = paths.iter().map(|path| machine.mounted(path).unwrap());
                mounted
                    .chain((drives == 0).then(|| machine.drive()))
                    .for_each(|it| it.set_operation_rate(100));
            }
            let watch = async {
                for _ in 0..120 {
                    cluster.sleep(Duration::from_millis(500)).await;
                    let problems = status(cluster).await.problems;
                    let is_blame = |it: &String| it.contains("stalled") || it.contains("overdue");
                    assert!(!problems.iter().any(is_blame), "{drives} drives: {problems:?}");
                }
            };
            race(watch, read_hard(cluster, guest, 200 * drives.max(1) as u64)).await;
        });
    }
}

#[test]
fn a_drive_that_holds_one_sync_is_stalled_however_much_else_it_ends() {
    for drives in 0..=2 {
        with_a_full_disk(drives, async |cluster, guest| {
            stores(cluster).iter().for_each(|drive| {
                drive.set_latency(Duration::from_millis(2)..=Duration::from_millis(5));
                drive.lose_a_sync();
            });
            let is_blamed = |status: &Status| {
                let is_blame =
                    |it: &String| it.contains("n1") && (it.contains("stalled") || it.contains("overdue"));
                status.problems.iter().any(is_blame)
            };
            race(until(cluster, secs(20), "blamed", is_blamed), read_hard(cluster, guest, 2)).await;
        });
    }
}

#[test]
fn a_node_whose_drive_has_all_but_stopped_is_marked_down() {
    for drives in 0..=1 {
        Cluster::simulate(0, Layout { drives, cache_size: 1 << 20, ..Layout::of(4) }, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            stores(&cluster).iter().for_each(|drive| drive.set_operation_rate(8));
            let writes = async {
                loop {
                    let offset = cluster.random().below(SLOTS * SLOT / BLOCK as u64) * BLOCK as u64;
                    write_block(&guest, offset, 1).await;
                    cluster.sleep(Duration::from_millis(20)).await;
                }
            };
            race(until(&cluster, secs(60), "down", |it| it.nodes[VICTIM].state != NodeState::Up), writes)
                .await;
        });
    }
}

#[test]
fn a_last_drive_that_pauses_for_seven_seconds_costs_no_epoch() {
    Cluster::simulate(0, Layout { drives: 1, ..Layout::of(4) }, async |cluster| {
        let epoch = status(&cluster).await.epoch;
        for _ in 0..24 {
            stores(&cluster).iter().for_each(Drive::freeze);
            cluster.sleep(secs(7)).await;
            stores(&cluster).iter().for_each(Drive::mend);
            cluster.sleep(Duration::from_millis(8300)).await;
        }
        assert_eq!(status(&cluster).await.epoch, epoch);
    });
}
