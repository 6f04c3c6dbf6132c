//! Nodes with several drives: one that fails costs only its own data, and operators change them as the node serves.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use kelpie_node_api::{
    Control, DriveAction, DriveCommand, DriveState, DriveStatus, Error, Health, NodeState, Refusal,
};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Drive;

use crate::rig::*;

const SLOTS: u64 = 96;
/// Of each slot. Writes of all of them are staged.
const BLOCKS: usize = 32;
const VICTIM: usize = 1;
const PATH: &str = "/drives/2";
const SPARE: &str = "/drives/spare";

fn layout(nodes: usize) -> Layout {
    Layout { drives: 4, repair_after: secs(20), ..Layout::of(nodes) }
}

/// A disk, and what each of its slots should hold.
struct Disk {
    guest: Guest,
    numbers: Vec<Cell<u64>>,
}

impl Disk {
    async fn filled(cluster: &Cluster) -> Self {
        let guest = create(cluster, "disk", 0).await;
        for slot in 0..SLOTS {
            guest.write(slot * SLOT, block(1).repeat(BLOCKS)).await.unwrap();
        }
        cluster.sleep(2 * QUIET).await;
        Self { guest, numbers: vec![Cell::new(1); SLOTS as usize] }
    }

    /// Reads and writes, logged and staged, until `event` ends. Gives the longest wait.
    async fn under_load(&self, cluster: &Cluster, event: impl Future<Output = ()>) -> Duration {
        let (rt, longest, is_over) = (cluster.rt(), Cell::new(Duration::ZERO), Cell::new(false));
        let worker = async |first: u64| {
            for slot in (first..SLOTS).step_by(4).cycle().take_while(|_| !is_over.get()) {
                let (began, number) = (rt.now(), &self.numbers[slot as usize]);
                assert_eq!(read_number(&self.guest, slot * SLOT).await, number.get(), "wrong answer");
                number.update(|number| number + 1);
                let blocks = if (slot / 4 + number.get()) % 4 == 0 { BLOCKS } else { 7 };
                self.guest.write(slot * SLOT, block(number.get()).repeat(blocks)).await.unwrap();
                longest.update(|longest| longest.max(rt.now() - began));
                cluster.sleep(Duration::from_millis(20)).await;
            }
        };
        let event = async {
            cluster.sleep(secs(1)).await;
            event.await;
            is_over.set(true);
        };
        futures::join!(event, join_all((0..4).map(worker)));
        longest.get()
    }

    async fn expect_whole(&self, cluster: &Cluster) {
        cluster.sleep(2 * QUIET).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(cluster, "disk").await;
        for (slot, number) in (0..).zip(&self.numbers) {
            assert_eq!(
                read_number(&self.guest, slot * SLOT).await,
                number.get(),
                "wrong answer in slot {slot}"
            );
        }
    }
}

async fn drives(cluster: &Cluster, index: usize) -> Vec<DriveStatus> {
    let name = cluster.member(index).name.clone();
    cluster.server(0).call(async move |node| node.drives(&name).await).await.unwrap().unwrap().drives
}

async fn drive(cluster: &Cluster, path: &str) -> DriveStatus {
    drives(cluster, VICTIM).await.into_iter().find(|drive| drive.path == path).expect("it is listed")
}

async fn until(cluster: &Cluster, path: &str, test: impl Fn(&DriveStatus) -> bool) {
    let deadline = cluster.rt().now() + RECOVERY;
    while let found = drive(cluster, path).await
        && !test(&found)
    {
        assert!(cluster.rt().now() < deadline, "it stays as {found:?}");
        cluster.sleep(Duration::from_millis(100)).await;
    }
}

async fn change(cluster: &Cluster, path: &str, action: DriveAction) -> Result<(), Error> {
    cluster.change_drive(VICTIM, path, action).await.unwrap()
}

async fn restart(cluster: &Cluster, index: usize) {
    cluster.start(index);
    cluster.sleep(secs(5)).await;
    cluster.until_healthy(RECOVERY).await;
}

async fn bytes_copied(cluster: &Cluster) -> u64 {
    cluster.until_healthy(RECOVERY).await.recovery.bytes_copied
}

fn device(cluster: &Cluster, index: usize) -> Drive {
    cluster.machine(index).mounted(PATH).unwrap()
}

#[test]
fn drives_fill_by_their_size_and_staged_blocks_are_written_once() {
    Cluster::simulate(0, layout(3), async |cluster| {
        cluster.machine(VICTIM).mount_new(SPARE).set_capacity(4 << 40);
        assert_eq!(change(&cluster, SPARE, DriveAction::Add).await, Ok(()));
        let written =
            || cluster.machine(VICTIM).drives().iter().map(|it| it.counters().bytes_written).sum::<u64>();
        let before = written();
        let disk = Disk::filled(&cluster).await;
        let ratio = (written() - before) as f64 / (SLOTS as usize * BLOCKS * BLOCK) as f64;
        assert!(ratio < 1.6, "{ratio} bytes were written for each");
        let counts: Vec<_> = drives(&cluster, VICTIM).await.iter().map(|drive| drive.objects).collect();
        assert!(
            counts[..4].iter().all(|count| (4..24).contains(count)) && (36..60).contains(&counts[4]),
            "{counts:?}"
        );
        assert!(!cluster.machine(VICTIM).drive().files().iter().any(|name| name.starts_with("store")));
        disk.expect_whole(&cluster).await;
    });
}

/// With three nodes there is no stand-in, so the node itself must go round its drive.
fn expect_unfelt(fault: impl Fn(&Drive), is_noticed: impl Fn(&DriveStatus) -> bool) {
    for (seed, nodes) in [(0, 3), (1, 6)] {
        // So little memory that guests wait as soon as write-back does.
        Cluster::simulate(seed, Layout { cache_size: 1 << 20, ..layout(nodes) }, async |cluster| {
            let disk = Disk::filled(&cluster).await;
            let process = cluster.machine(VICTIM).process().unwrap();
            let trouble = async {
                fault(&device(&cluster, VICTIM));
                until(&cluster, PATH, &is_noticed).await;
                cluster.sleep(secs(10)).await;
            };
            let longest = disk.under_load(&cluster, trouble).await;
            println!("{nodes} nodes: the longest read and write took {longest:?}");
            assert!(longest < secs(1), "a guest waited {longest:?}");
            disk.expect_whole(&cluster).await;
            let status = cluster.until_healthy(RECOVERY).await;
            assert!(process.is_alive() && status.nodes.iter().all(|node| node.state == NodeState::Up));
            assert!(
                drives(&cluster, VICTIM).await.iter().all(|it| it.path == PATH || it.state == DriveState::Ok)
            );
            let is_named =
                status.warnings.iter().any(|it| it.contains(&format!("drive {PATH} of n{VICTIM}")));
            assert_eq!(is_named, drive(&cluster, PATH).await.given_up, "{:?}", status.warnings);
        });
    }
}

#[test]
fn a_drive_that_dies_is_not_felt() {
    expect_unfelt(Drive::die, |drive| drive.state == DriveState::Failed);
}

/// Bug 2482.
#[test]
fn a_node_outlives_the_drive_of_its_data_folder() {
    Cluster::simulate(0, layout(6), async |cluster| {
        let guest = create(&cluster, "disk", VICTIM).await;
        draw_log(&cluster, "disk", &guest, 0).await;
        cluster.machine(VICTIM).drive().die();
        let expect_life =
            || assert_eq!(cluster.member(VICTIM).exit_reason(), None, "one drive has ended its node");
        // The node may end before it has answered.
        let mut write = std::pin::pin!(guest.write(0, block(1)));
        let write = std::future::poll_fn(|context| {
            expect_life();
            write.as_mut().poll(context)
        });
        let _ = cluster.rt().timeout(secs(30), write).await;
        cluster.sleep(secs(30)).await;
        expect_life();
    });
}

#[test]
fn a_drive_that_hangs_is_not_felt() {
    expect_unfelt(Drive::freeze, |drive| drive.state == DriveState::Stalled && drive.given_up);
}

#[test]
fn a_drive_that_returns_rubbish_is_not_felt() {
    expect_unfelt(|drive| drive.garble_reads(1.0), |drive| drive.given_up);
    expect_unfelt(Drive::blank_reads, |drive| drive.given_up);
}

#[test]
fn a_drive_that_fills_is_not_felt() {
    expect_unfelt(|drive| drive.set_capacity(drive.used_space()), |drive| drive.moved_bytes > 0);
}

#[test]
fn an_idle_drive_that_dies_is_noticed_and_only_its_data_is_copied() {
    Cluster::simulate(0, layout(5), async |cluster| {
        let disk = Disk::filled(&cluster).await;
        let (objects, before) = (drive(&cluster, PATH).await.objects, bytes_copied(&cluster).await);
        device(&cluster, VICTIM).die();
        let died_at = cluster.rt().now();
        until(&cluster, PATH, |drive| drive.state == DriveState::Failed).await;
        assert!(cluster.rt().now() - died_at < secs(6), "health may lag by only a few seconds");
        assert_eq!(cluster.server(0).status().await.unwrap().health, Health::Degraded);
        assert_eq!(bytes_copied(&cluster).await - before, objects * (BLOCKS * BLOCK) as u64);
        disk.expect_whole(&cluster).await;

        cluster.machine(VICTIM).mount_new(PATH);
        assert_eq!(change(&cluster, PATH, DriveAction::Add).await, Ok(()));
        until(&cluster, PATH, |drive| drive.objects > objects / 2).await;
        assert_eq!(cluster.until_healthy(RECOVERY).await.warnings, [""; 0]);
    });
}

#[test]
fn a_drive_that_is_emptied_under_its_node_is_given_up_and_can_be_added_again() {
    Cluster::simulate(0, layout(3), async |cluster| {
        let disk = Disk::filled(&cluster).await;
        let (objects, before) = (drive(&cluster, PATH).await.objects, bytes_copied(&cluster).await);
        device(&cluster, VICTIM).wipe();
        cluster.sleep(secs(6)).await;
        assert_eq!(drive(&cluster, PATH).await.state, DriveState::Failed, "deleted files count as copies");
        assert_eq!(bytes_copied(&cluster).await - before, objects * (BLOCKS * BLOCK) as u64);
        assert_eq!(change(&cluster, PATH, DriveAction::Add).await, Ok(()));
        until(&cluster, PATH, |drive| drive.objects > objects / 2).await;
        disk.expect_whole(&cluster).await;
    });
}

/// Reads that are slow to fail keep the store's writer waiting until the drive is left aside.
#[test]
fn a_map_on_bad_sectors_costs_its_copy_and_not_its_drive() {
    // The holder may drop the copy before the drive is left aside. Either way it must end well.
    let stalls = (0..8).filter(|&seed| break_a_map(seed)).count();
    assert!(stalls > 0, "the drive was never left aside");
}

/// Says whether the drive was left aside.
fn break_a_map(seed: u64) -> bool {
    Cluster::simulate(seed, Layout { drives: 2, ..with_maps_on_drives(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 1).await;
        widen_slot(&guest, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        restart(&cluster, VICTIM).await;
        let path =
            drives(&cluster, VICTIM).await.into_iter().max_by_key(|drive| drive.used_bytes).unwrap().path;
        let (device, latency) = (cluster.machine(VICTIM).mounted(&path).unwrap(), Duration::from_millis(40));
        leaves(&device, 1).into_iter().for_each(|offset| device.break_sector("store-data-0", offset));
        device.set_latency(latency..=latency);

        write_slots(&guest, 1, 2).await;
        let stalling = until(&cluster, &path, |drive| drive.state == DriveState::Stalled);
        let has_stalled = cluster.rt().timeout(RECOVERY / 2, stalling).await.is_ok();
        cluster.sleep(secs(60)).await;
        assert_eq!(drive(&cluster, &path).await.state, DriveState::Ok, "one leaf has cost its whole drive");
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        expect_slots(&guest, 1, 2).await;
        has_stalled
    })
}

#[test]
fn the_probe_of_a_drive_that_reads_rubbish_is_not_fooled_by_the_page_cache() {
    Cluster::simulate(0, layout(3), async |cluster| {
        device(&cluster, VICTIM).use_page_cache();
        device(&cluster, VICTIM).blank_reads();
        until(&cluster, PATH, |drive| drive.state == DriveState::Stalled).await;
        device(&cluster, VICTIM).mend();
        until(&cluster, PATH, |drive| drive.state == DriveState::Ok).await;
    });
}

#[test]
fn a_drive_that_hangs_for_a_while_comes_back_with_its_data() {
    Cluster::simulate(0, layout(3), async |cluster| {
        let disk = Disk::filled(&cluster).await;
        let objects = drive(&cluster, PATH).await.objects;
        let hiccup = async {
            device(&cluster, VICTIM).freeze();
            cluster.sleep(secs(5)).await;
            let problems = cluster.server(0).status().await.unwrap().problems;
            assert!(
                problems.iter().any(|it| it.contains("drive /drives/2 of n1 is stalled")),
                "{problems:?}"
            );
            device(&cluster, VICTIM).mend();
            cluster.sleep(secs(5)).await;
        };
        disk.under_load(&cluster, hiccup).await;
        disk.expect_whole(&cluster).await;
        cluster.sleep(secs(30)).await;
        assert_eq!(drive(&cluster, PATH).await.objects, objects);
        let status = cluster.until_healthy(RECOVERY).await;
        assert!(
            status.nodes.iter().all(|node| node.objects == SLOTS),
            "duplicates are left: {:?}",
            status.nodes
        );
    });
}

#[test]
fn the_loss_of_all_three_drives_of_an_object_is_reported() {
    Cluster::simulate(0, Layout { drives: 2, ..layout(3) }, async |cluster| {
        let disk = Disk::filled(&cluster).await;
        let first = |index| cluster.machine(index).mounted("/drives/0").unwrap();
        cluster.nodes().for_each(|index| first(index).die());
        cluster.sleep(RECOVERY).await;
        let problems = cluster.server(0).status().await.unwrap().problems;
        assert!(
            problems.iter().any(|it| it.contains("data is lost or out of reach in: disk")),
            "{problems:?}"
        );

        for index in cluster.nodes() {
            first(index).mend();
            assert_eq!(cluster.change_drive(index, "/drives/0", DriveAction::Add).await, Some(Ok(())));
        }
        disk.expect_whole(&cluster).await;
    });
}

#[test]
fn a_node_that_loses_its_last_drive_goes_out_until_it_is_given_another() {
    Cluster::simulate(0, Layout { drives: 1, ..layout(5) }, async |cluster| {
        let disk = Disk::filled(&cluster).await;
        cluster.machine(VICTIM).mounted("/drives/0").unwrap().die();
        let longest = disk.under_load(&cluster, cluster.sleep(secs(60))).await;
        assert!(longest < secs(1), "a guest waited {longest:?}");
        assert_eq!(cluster.server(0).status().await.unwrap().nodes[VICTIM].state, NodeState::Out);
        expect_three_copies(&cluster, "disk").await;

        cluster.machine(VICTIM).mount_new(SPARE);
        assert_eq!(change(&cluster, SPARE, DriveAction::Add).await, Ok(()));
        until(&cluster, SPARE, |drive| drive.objects > 0).await;
        disk.expect_whole(&cluster).await;
    });
}

#[test]
fn drives_that_are_missing_rolled_back_or_swapped_give_no_old_data() {
    Cluster::simulate(0, layout(5), async |cluster| {
        let (disk, machine) = (Disk::filled(&cluster).await, cluster.machine(VICTIM));
        let image = device(&cluster, VICTIM).copy();
        machine.kill();
        let unplugged = machine.unmount(PATH).unwrap();
        disk.under_load(&cluster, restart(&cluster, VICTIM)).await;
        assert_eq!(
            drive(&cluster, PATH).await.cause.unwrap(),
            "nothing is mounted at /drives/2, where it was before"
        );
        disk.expect_whole(&cluster).await;

        unplugged.restore(&image);
        machine.mount(PATH, unplugged);
        disk.under_load(&cluster, until(&cluster, PATH, |drive| drive.state == DriveState::Ok)).await;
        disk.expect_whole(&cluster).await;

        let swap = async {
            let (mine, theirs) = (device(&cluster, VICTIM), device(&cluster, 2));
            [VICTIM, 2].into_iter().for_each(|index| cluster.machine(index).power_cut());
            machine.mount(PATH, theirs);
            cluster.machine(2).mount(PATH, mine);
            cluster.start(2);
            restart(&cluster, VICTIM).await;
        };
        disk.under_load(&cluster, swap).await;
        disk.expect_whole(&cluster).await;
        cluster.sleep(secs(30)).await;
        let status = cluster.until_healthy(RECOVERY).await;
        assert_eq!(status.nodes.iter().map(|node| node.objects).sum::<u64>(), 3 * SLOTS);
    });
}

#[test]
fn another_clusters_drive_is_refused() {
    let foreign = Cluster::simulate(7, layout(3), async |cluster| {
        Disk::filled(&cluster).await;
        device(&cluster, VICTIM).copy()
    });
    Cluster::simulate(0, layout(3), async |cluster| {
        cluster.machine(VICTIM).mount_new(SPARE).restore(&foreign);
        let refusal = change(&cluster, SPARE, DriveAction::Add).await.unwrap_err().to_string();
        assert!(refusal.contains("another cluster"), "{refusal}");

        cluster.machine(VICTIM).kill();
        device(&cluster, VICTIM).restore(&foreign);
        restart(&cluster, VICTIM).await;
        assert!(drive(&cluster, PATH).await.cause.unwrap().contains("another cluster"));
        assert_eq!(cluster.until_healthy(RECOVERY).await.nodes[VICTIM].objects, 0);
    });
}

/// Both other copies are destroyed the moment that the drain ends, so each object's last write must have moved.
pub fn drain_under_load() {
    Cluster::simulate(0, Layout { cache_size: 1 << 20, ..layout(3) }, async |cluster| {
        let disk = Disk::filled(&cluster).await;
        // With these, nothing makes up for a write that a move has dropped, and moves are slow enough to meet some.
        administer(&cluster, kelpie_node_api::ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster
            .machine(VICTIM)
            .mount_new(SPARE)
            .set_latency(Duration::from_millis(20)..=Duration::from_millis(30));
        let drains = async {
            assert_eq!(change(&cluster, SPARE, DriveAction::Add).await, Ok(()));
            until(&cluster, SPARE, |drive| drive.state == DriveState::Ok).await;
            for path in cluster.layout.drive_paths() {
                assert_eq!(change(&cluster, &path, DriveAction::Drain { on: true }).await, Ok(()));
                until(&cluster, &path, |drive| drive.objects == 0).await;
                assert_eq!(change(&cluster, &path, DriveAction::Remove { force: false }).await, Ok(()));
            }
        };
        let longest = disk.under_load(&cluster, drains).await;
        cluster.sleep(2 * QUIET).await;
        expect_three_copies(&cluster, "disk").await;
        // A dropped write leaves a gap in its copy, even if the guest has overwritten its blocks since.
        let problems = cluster.server(0).status().await.unwrap().problems;
        let has_gap = |problem: &String| problem.contains("hold only recent writes");
        assert!(!problems.iter().any(has_gap), "missing copies: {problems:?}");
        disk.expect_whole(&cluster).await;
        // Last, so that a long wait doesn't hide a missing copy.
        assert!(longest < secs(1), "a guest waited {longest:?}");
    });
}

#[test]
fn drains_move_every_write_and_never_go_below_three_copies() {
    drain_under_load();
}

#[test]
fn commands_are_checked_and_outlast_a_restart() {
    Cluster::simulate(0, Layout { drives: 3, ..layout(3) }, async |cluster| {
        let disk = Disk::filled(&cluster).await;
        let is_refused = |outcome| matches!(outcome, Err(Error::Refused(Refusal::Drive { .. })));
        assert!(is_refused(change(&cluster, PATH, DriveAction::Remove { force: false }).await));
        assert!(is_refused(change(&cluster, SPARE, DriveAction::Add).await));
        cluster.machine(VICTIM).mount_new(SPARE).write_file("somebody's", vec![1]);
        assert!(is_refused(change(&cluster, SPARE, DriveAction::Add).await));
        assert_eq!(
            change(&cluster, SPARE, DriveAction::Drain { on: true }).await,
            Err(Refusal::NoSuchDrive.into())
        );

        let revision =
            cluster.server(0).call(async |node| node.drives("n1").await).await.unwrap().unwrap().revision;
        assert_eq!(change(&cluster, PATH, DriveAction::Remove { force: true }).await, Ok(()));
        let late = DriveCommand { path: PATH.into(), action: DriveAction::Add, revision };
        let outcome = cluster.server(0).call(async |node| node.change_drive("n1", late).await).await;
        assert_eq!(outcome, Some(Err(Refusal::Superseded.into())));
        assert_eq!(change(&cluster, "/drives/1", DriveAction::Drain { on: true }).await, Ok(()));
        assert!(is_refused(change(&cluster, "/drives/0", DriveAction::Drain { on: true }).await));
        cluster.machine(VICTIM).mount_new(SPARE);
        assert_eq!(change(&cluster, SPARE, DriveAction::Add).await, Ok(()));

        restart(&cluster, VICTIM).await;
        disk.expect_whole(&cluster).await;
        let listed = drives(&cluster, VICTIM).await;
        let found: Vec<_> = listed.iter().map(|it| (it.state, it.draining, it.objects > 0)).collect();
        let (in_use, drained) = ((DriveState::Ok, false, true), (DriveState::Ok, true, false));
        assert_eq!(found, [in_use, drained, (DriveState::Removed, false, false), in_use]);
    });
}

/// The settings may have come to name it since the node started, and would then bring it back.
#[test]
fn the_removal_of_an_added_drive_is_remembered_until_the_next_start() {
    Cluster::simulate(0, layout(3), async |cluster| {
        cluster.machine(VICTIM).mount_new(SPARE);
        assert_eq!(change(&cluster, SPARE, DriveAction::Add).await, Ok(()));
        until(&cluster, SPARE, |drive| drive.state == DriveState::Ok).await;
        assert_eq!(change(&cluster, SPARE, DriveAction::Remove { force: true }).await, Ok(()));
        assert_eq!(drive(&cluster, SPARE).await.state, DriveState::Removed);
        restart(&cluster, VICTIM).await;
        assert!(drives(&cluster, VICTIM).await.iter().all(|drive| drive.path != SPARE));
    });
}

#[test]
fn a_drive_command_cannot_take_effect_after_its_repeat_was_refused() {
    Cluster::simulate(0, layout(3), async |cluster| {
        let revision =
            cluster.server(0).call(async |node| node.drives("n1").await).await.unwrap().unwrap().revision;
        let repeat = change(&cluster, SPARE, DriveAction::Add).await;
        assert!(matches!(repeat, Err(Error::Refused(Refusal::Drive { .. }))));
        cluster.machine(VICTIM).mount_new(SPARE);
        let first = DriveCommand { path: SPARE.into(), action: DriveAction::Add, revision };
        let outcome = cluster.server(0).call(async |node| node.change_drive("n1", first).await).await;
        assert_eq!(outcome, Some(Err(Refusal::Superseded.into())));
    });
}

#[test]
fn objects_move_out_of_the_data_directory_and_back() {
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        let disk = Disk::filled(&cluster).await;
        cluster.machine(VICTIM).mount_new(SPARE);
        for (from, to) in [("/data", SPARE), (SPARE, "/data")] {
            assert_eq!(change(&cluster, to, DriveAction::Add).await, Ok(()));
            until(&cluster, to, |drive| drive.state == DriveState::Ok).await;
            assert_eq!(change(&cluster, from, DriveAction::Drain { on: true }).await, Ok(()));
            until(&cluster, from, |drive| drive.objects == 0).await;
            assert_eq!(change(&cluster, from, DriveAction::Remove { force: false }).await, Ok(()));
            restart(&cluster, VICTIM).await;
            assert_eq!(drive(&cluster, to).await.objects, SLOTS);
        }
        assert_eq!(bytes_copied(&cluster).await, 0);
        disk.expect_whole(&cluster).await;
    });
}

/// Megabytes a second written and then read, on three hosts whose drives are all that limits them.
fn throughput(drives: usize) -> (u64, u64) {
    const MIB: usize = 1 << 20;
    Cluster::simulate(0, Layout { drives, cache_size: 64 << 20, ..Layout::of(3) }, async |cluster| {
        let mut guests = Vec::new();
        for disk in 0..6 {
            guests.push(create(&cluster, &format!("disk{disk}"), disk % 3).await);
        }
        for index in cluster.nodes() {
            cluster.machine(index).drives()[1..].iter().for_each(|drive| drive.set_bandwidth(20_000_000));
        }
        let (rt, pieces) = (cluster.rt(), 16 * drives);
        let timed = async |is_write: bool| {
            let began = rt.now();
            // Sixteen at a time on each disk, each in another slot.
            let lane = async |(guest, lane): (&Guest, usize)| {
                for offset in (0..pieces / 16).map(|piece| ((lane * 16 + piece) * MIB) as u64) {
                    match is_write {
                        true => guest.write(offset, block(1).repeat(MIB / BLOCK)).await.unwrap(),
                        false => drop(guest.read(offset, MIB).await.unwrap()),
                    }
                }
            };
            join_all(guests.iter().flat_map(|guest| (0..16).map(move |lane| (guest, lane))).map(lane)).await;
            while cluster.any_server().await.call(async |node| node.metrics().await.dirty_bytes).await
                > Some(8 << 20)
            {
                cluster.sleep(Duration::from_millis(10)).await;
            }
            (guests.len() * pieces * MIB) as u64 / (rt.now() - began).as_micros() as u64
        };
        let written = timed(true).await;
        cluster.sleep(secs(20)).await;
        let read = timed(false).await;
        let moved: u64 = drives_of_all(&cluster).await.iter().map(|drive| drive.moved_bytes).sum();
        println!("{drives} drives: {written} MB/s written, {read} MB/s read, {moved} bytes moved");
        (written, read)
    })
}

async fn drives_of_all(cluster: &Cluster) -> Vec<DriveStatus> {
    join_all(cluster.nodes().map(|index| drives(cluster, index))).await.concat()
}

/// A drive that is only busy must not be taken for one that hangs.
#[test]
fn throughput_grows_with_drives() {
    let (one, eight) = (throughput(1), throughput(8));
    assert!(eight.0 >= 4 * one.0 && eight.1 >= 4 * one.1, "{one:?} became {eight:?}");
}

#[test]
fn a_slow_drive_is_named_and_not_felt() {
    Cluster::simulate(0, Layout { cache_size: 1 << 20, ..layout(6) }, async |cluster| {
        let disk = Disk::filled(&cluster).await;
        device(&cluster, VICTIM).set_operation_rate(50);
        let longest = disk.under_load(&cluster, cluster.sleep(secs(20))).await;
        println!("the longest read and write took {longest:?}");
        assert!(longest < secs(1), "a guest waited {longest:?}");
        let warnings = cluster.server(0).status().await.unwrap().warnings;
        assert!(
            matches!(&warnings[..], [only] if only.contains("drive /drives/2 of n1 is slow")),
            "{warnings:?}"
        );
        disk.expect_whole(&cluster).await;
    });
}

/// Its store can't commit without them, though the drive answers every probe.
#[test]
fn block_maps_on_bad_sectors_do_not_take_the_node_down() {
    Cluster::simulate(0, Layout { drives: 3, ..with_maps_on_drives(5) }, async |cluster| {
        let disk = Disk::filled(&cluster).await;
        let device = device(&cluster, VICTIM);
        let leaves = leaves(&device, 1);
        assert!(!leaves.is_empty());
        leaves.into_iter().for_each(|offset| device.break_sector("store-data-0", offset));
        let watch = async {
            for _ in 0..45 {
                let status = cluster.server(0).status().await.unwrap();
                assert_eq!(status.nodes[VICTIM].state, NodeState::Up, "{status:?}");
                cluster.sleep(secs(1)).await;
            }
        };
        let longest = disk.under_load(&cluster, watch).await;
        assert!(longest < secs(1), "a guest waited {longest:?}");
        disk.expect_whole(&cluster).await;
    });
}

#[test]
fn a_drive_that_hangs_at_start_holds_up_neither_its_node_nor_health() {
    Cluster::simulate(0, layout(3), async |cluster| {
        let disk = Disk::filled(&cluster).await;
        cluster.machine(VICTIM).kill();
        device(&cluster, VICTIM).freeze();
        cluster.start(VICTIM);
        cluster.sleep(secs(3)).await;
        assert!(cluster.try_server(VICTIM).is_some(), "it hasn't joined");
        disk.expect_whole(&cluster).await;
        assert_eq!(drive(&cluster, PATH).await.state, DriveState::Missing);
        device(&cluster, VICTIM).mend();
        until(&cluster, PATH, |drive| drive.state == DriveState::Ok).await;
        disk.expect_whole(&cluster).await;
    });
}

#[test]
fn slow_drives_serve_once_a_read_or_the_cluster_has_no_other_copy() {
    for is_read in [true, false] {
        Cluster::simulate(0, Layout { repair_after: secs(60), ..layout(3) }, async |cluster| {
            drop(Disk::filled(&cluster).await);
            let slow = Duration::from_millis(450);
            for machine in cluster.nodes().map(|index| cluster.machine(index)) {
                ["/drives/1", PATH, "/drives/3"]
                    .iter()
                    .for_each(|path| machine.mounted(path).unwrap().set_latency(slow..=slow));
            }
            cluster.sleep(secs(10)).await;
            assert_eq!(drive(&cluster, PATH).await.state, DriveState::Stalled);
            if !is_read {
                cluster.sleep(secs(60)).await;
                cluster.until_healthy(10 * RECOVERY).await;
            }
            expect_slots(&cluster.server(2).open("disk").await.unwrap(), SLOTS, 1).await;
        });
    }
}

#[test]
fn a_round_of_scrubbing_leaves_out_no_drive_that_stalls_for_a_while() {
    Cluster::simulate(0, Layout { repair_after: secs(300), ..layout(3) }, async |cluster| {
        let _disk = Disk::filled(&cluster).await;
        let last_finished =
            async || cluster.server(0).status().await.unwrap().nodes[VICTIM].scrub.last_finished;
        device(&cluster, VICTIM).freeze();
        until(&cluster, PATH, |drive| drive.state == DriveState::Stalled).await;
        cluster.sleep(secs(10)).await;
        let before = last_finished().await;
        cluster.sleep(secs(90)).await;
        assert_eq!(last_finished().await, before, "a round was finished without the drive");
        device(&cluster, VICTIM).mend();
        cluster.sleep(secs(60)).await;
        assert!(last_finished().await > before);
    });
}
