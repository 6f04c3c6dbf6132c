//! What is freed while the drives have no room for the checkpoint that would prove it dead.

use kelpie_node_api::{CheckOptions, CheckReport, Control, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Drive;

use crate::rig::*;

const MIB: u64 = 1 << 20;
/// A write of this many blocks is staged.
const LARGE: usize = 32;

fn layout() -> Layout {
    Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }
}

fn drives(cluster: &Cluster) -> Vec<Drive> {
    cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()).collect()
}

/// Fills the drives, and leaves so many MiB in the log, from slot 100 on.
async fn stall_write_back(cluster: &Cluster, guest: &Guest, mebibytes: u64) {
    drives(cluster).iter().for_each(|drive| drive.set_capacity(drive.used_space()));
    for nth in 0..64 * mebibytes {
        guest.write(100 * SLOT + nth * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
    }
}

fn rot_everywhere(cluster: &Cluster, number: u64) {
    for drive in drives(cluster) {
        let pages = drive.read_file("store-data-0").unwrap();
        let page = pages.chunks(BLOCK).rposition(|page| page == block(number)).unwrap();
        drive.flip_bit_at("store-data-0", (page * BLOCK) as u64);
    }
}

async fn check(cluster: &Cluster) -> CheckReport {
    let check =
        async |node: std::rc::Rc<kelpie_node::Node>| node.check_disk("disk", CheckOptions::PLAIN).await;
    cluster.server(1).call(check).await.unwrap().unwrap()
}

async fn delete_snapshot(cluster: &Cluster, name: &str) {
    execute(cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: name.into() }).await;
}

/// The second slot is given up by a trim, or else by a rollback.
fn check_after_freeing(rolls_back: bool) {
    Cluster::simulate(0, layout(), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        snapshot(&cluster, "disk", "early").await;
        write_block(&guest, SLOT, 2).await;
        cluster.sleep(QUIET).await;
        stall_write_back(&cluster, &guest, 24).await;
        if rolls_back {
            drop(guest);
            execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "early".into() }).await;
        } else {
            guest.zero(0, 2 * SLOT).await.unwrap();
        }
        cluster.sleep(2 * QUIET).await;

        let report = check(&cluster).await;
        assert_eq!((report.lost, report.degraded, report.unchecked), (0, 0, 1), "{report:?}");
        cluster.sleep(secs(15)).await;
        let problems = cluster.server(0).status().await.unwrap().problems;
        assert!(!problems.iter().any(|problem| problem.contains("no copy")), "{problems:?}");
        drives(&cluster).iter().for_each(|drive| drive.mend());
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn what_a_trim_has_freed_on_full_drives_is_not_called_lost() {
    check_after_freeing(false);
}

#[test]
fn what_a_rollback_has_freed_on_full_drives_is_not_called_lost() {
    check_after_freeing(true);
}

/// What `status` says once a lost block, or else a restart of all the nodes, has had the disk looked over. A slot has
/// been freed ahead of the checkpoint.
fn problems_on_full_drives(is_block_lost: bool) -> Vec<String> {
    Cluster::simulate(0, layout(), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        write_block(&guest, SLOT, 2).await;
        cluster.sleep(QUIET).await;
        if is_block_lost {
            rot_everywhere(&cluster, 1);
            assert_eq!(check(&cluster).await.lost, 1);
        }
        stall_write_back(&cluster, &guest, 24).await;
        guest.zero(SLOT, SLOT).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        drop(guest);
        if !is_block_lost {
            cluster.nodes().for_each(|node| cluster.start(node));
        }
        cluster.sleep(secs(180)).await;
        let problems = cluster.server(0).status().await.unwrap().problems;
        if !is_block_lost {
            drives(&cluster).iter().for_each(|drive| drive.mend());
            cluster.until_healthy(RECOVERY).await;
            assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 1);
        }
        problems
    })
}

#[test]
fn a_restart_on_full_drives_is_not_said_to_have_lost_data() {
    let problems = problems_on_full_drives(false);
    assert!(
        !problems.iter().any(|it| it.contains("data is lost")),
        "intact data is called lost: {problems:?}"
    );
    assert!(problems.iter().any(|it| it.contains("looked over")), "{problems:?}");
}

#[test]
fn a_disk_that_has_lost_a_block_is_named_on_full_drives_too() {
    let problems = problems_on_full_drives(true);
    assert!(problems.iter().any(|it| it.contains("lost or out of reach in: disk;")), "{problems:?}");
}

#[test]
fn a_check_on_full_drives_still_finds_a_block_that_is_lost() {
    Cluster::simulate(0, layout(), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        write_block(&guest, SLOT, 2).await;
        cluster.sleep(QUIET).await;
        rot_everywhere(&cluster, 1);
        stall_write_back(&cluster, &guest, 24).await;
        write_block(&guest, BLOCK as u64, 3).await;
        guest.zero(SLOT, SLOT).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        let report = check(&cluster).await;
        assert_eq!((report.lost, report.unchecked), (1, 1), "{report:?}");
    });
}

#[test]
fn deleting_snapshots_on_full_drives_frees_slots_that_have_staged_writes_in_the_log() {
    const SLOTS: u64 = 4;
    Cluster::simulate(0, layout(), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for round in 1..=4 {
            fill_mebibytes(&cluster, &guest, SLOTS * SLOT / MIB, round).await;
            snapshot(&cluster, "disk", &format!("s{round}")).await;
        }
        cluster.sleep(QUIET).await;
        for slot in 0..SLOTS {
            guest.write(slot * SLOT, block(5).repeat(LARGE)).await.unwrap();
        }
        stall_write_back(&cluster, &guest, 24).await;
        cluster.sleep(QUIET).await;
        for round in 1..=4 {
            delete_snapshot(&cluster, &format!("s{round}")).await;
        }
        cluster.sleep(secs(30)).await;
        assert_eq!(check(&cluster).await.unchecked, 0, "write-back still has no room");
        for slot in 0..SLOTS {
            let expected = [block(5).repeat(LARGE), block(4).repeat(LARGE)].concat();
            assert!(guest.read(slot * SLOT, expected.len()).await == Ok(expected));
        }
    });
}

/// A try at a checkpoint has moved a staged write into its object, and only a deleted snapshot has it. The next
/// writer's fold needs its bytes all the same. The object lives on, unless `trimmed` is all of it.
fn take_over_after_freeing(trimmed: u64) {
    Cluster::simulate(0, layout(), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        fill_mebibytes(&cluster, &guest, 1, 1).await;
        guest.write(0, block(2).repeat(LARGE)).await.unwrap();
        stall_write_back(&cluster, &guest, 24).await;
        snapshot(&cluster, "disk", "brief").await;
        cluster.sleep(QUIET).await;
        guest.zero(0, trimmed).await.unwrap();
        delete_snapshot(&cluster, "brief").await;
        cluster.sleep(2 * QUIET).await;

        drop(guest);
        cluster.start(0);
        let guest = cluster.server(1).open("disk").await.unwrap();
        drives(&cluster).iter().for_each(|drive| drive.mend());
        cluster.sleep(secs(30)).await;
        let report = check(&cluster).await;
        assert_eq!(report.lost + report.degraded + report.unchecked, 0, "{report:?}");
        assert_eq!(read_number(&guest, 0).await, 0);
        assert_eq!(read_number(&guest, MIB / 2).await, u64::from(trimmed < SLOT));
    });
}

#[test]
fn the_next_writer_finds_a_staged_write_that_was_trimmed_on_full_drives() {
    take_over_after_freeing((LARGE * BLOCK) as u64);
}

#[test]
fn the_next_writer_finds_a_staged_write_whose_slot_was_trimmed_on_full_drives() {
    take_over_after_freeing(SLOT);
}

// Known issue: bug 2426.
#[test]
#[should_panic(expected = "freed blocks are at stake")]
fn what_a_trim_has_freed_on_full_drives_is_not_at_stake() {
    Cluster::simulate(0, layout(), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 2, 1).await;
        cluster.sleep(QUIET).await;
        stall_write_back(&cluster, &guest, 24).await;
        guest.zero(SLOT, SLOT).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(20)).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, SLOT).await, 0);
        let stakes = cluster.server(0).call(async |node| node.stakes(&["n2".into()]).await).await;
        assert_eq!(stakes.unwrap().unwrap().last_copies, [], "freed blocks are at stake");
    });
}
