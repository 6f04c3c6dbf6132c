//! Tails that a gateway inherits while the drives have no room for their write-back.

use kelpie_node::StagingPolicy;
use kelpie_node_api::{Control, DiskCommand, IoError};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

fn fill_the_drives(cluster: &Cluster) {
    let drives = cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap());
    drives.for_each(|drive| drive.set_capacity(drive.used_space()));
}

/// 8 MiB, in writes that are too small to be staged.
async fn write_a_backlog(guest: &Guest) {
    for nth in 0..512 {
        guest.write(SLOT + nth * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
    }
}

/// A checkpoint that found no room has promoted the snapshot's staged writes. The disk has trimmed some since.
#[test]
fn a_snapshot_that_has_found_no_room_is_soon_read_after_its_gateway_goes_silent() {
    const BLOCKS: u64 = 16;
    const WRITES: u64 = SLOT / BLOCK as u64 / BLOCKS;
    let data = |write: u64| block(write + 1).repeat(BLOCKS as usize);
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    for seed in 0..3 {
        let layout = Layout { staging, drives: 1, cache_size: 256 << 20, ..Layout::of(6) };
        Cluster::simulate(seed, layout, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            for write in 0..WRITES {
                guest.write(write * BLOCKS * BLOCK as u64, data(write)).await.unwrap();
            }
            fill_the_drives(&cluster);
            write_a_backlog(&guest).await;
            snapshot(&cluster, "disk", "late").await;
            guest.zero(0, SLOT / 2).await.unwrap();
            cluster.sleep(secs(5)).await;
            cluster.machine(0).set_isolated(true);
            cluster.sleep(secs(8)).await;

            let reader = cluster.server(1).open("disk@late").await.unwrap();
            let read = cluster.rt().timeout(secs(5), reader.read(0, SLOT as usize)).await;
            let read = read.expect("each write is searched for where it no longer is").unwrap();
            assert!(read == Vec::from_iter((0..WRITES).flat_map(data)), "wrong answer");
        });
    }
}

#[test]
fn a_gateway_stays_within_its_cache_however_many_disks_come_to_it_while_the_drives_are_full() {
    const CACHE_SIZE: u64 = 64 << 20;
    Cluster::simulate(0, Layout { drives: 1, cache_size: CACHE_SIZE, ..Layout::of(3) }, async |cluster| {
        let names: Vec<_> = (0..10).map(|nth| format!("disk{nth}")).collect();
        for name in &names {
            drop(create(&cluster, name, 1).await);
        }
        fill_the_drives(&cluster);
        let mut guests = Vec::new();
        for name in &names {
            write_a_backlog(&cluster.server(1).open(name).await.unwrap()).await;
            let guest = cluster.server(0).open(name).await.unwrap();
            assert_eq!(read_number(&guest, SLOT).await, 9);
            guests.push(guest);
        }
        let held = dirty_bytes(&cluster, 0).await;
        assert!(held <= CACHE_SIZE, "inherited tails outgrow the cache: {held} bytes");
    });
}

async fn dirty_bytes(cluster: &Cluster, node: usize) -> u64 {
    cluster.server(node).call(async |node| node.metrics().await.dirty_bytes).await.unwrap()
}

/// A disk at node 0, which has had no memory for its tail.
struct Shed {
    guest: Guest,
    /// Each block's number, now and in the snapshot "early".
    live: Vec<u64>,
    early: Vec<u64>,
}

impl Shed {
    const BLOCKS: usize = 512;

    fn layout() -> Layout {
        let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
        Layout { staging, drives: 1, cache_size: 16 << 20, repair_after: secs(20), ..Layout::of(8) }
    }

    async fn new(cluster: &Cluster) -> Self {
        let (ballast, guest) = (create(cluster, "ballast", 0).await, create(cluster, "disk", 1).await);
        let mut this = Self { guest, live: vec![0; Self::BLOCKS], early: Vec::new() };
        // This one is staged.
        this.write(0, 128, 1).await;
        fill_the_drives(cluster);
        for nth in 0..256 {
            this.write(64 + nth * 7 % 440, 4, 2 + nth as u64).await;
            if nth == 100 {
                snapshot(cluster, "disk", "early").await;
                this.early = this.live.clone();
            }
            ballast.write(nth as u64 * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
        }
        let (Self { guest, live, early }, before) = (this, dirty_bytes(cluster, 0).await);
        drop(guest);
        let this = Self { guest: cluster.server(0).open("disk").await.unwrap(), live, early };
        cluster.sleep(secs(10)).await;
        let more = dirty_bytes(cluster, 0).await.checked_sub(before);
        assert!(
            more.is_some_and(|it| (64 << 10..1 << 20).contains(&it)),
            "it holds {more:?} bytes of the tail"
        );
        this
    }

    async fn write(&mut self, first: usize, blocks: usize, number: u64) {
        self.guest.write((first * BLOCK) as u64, block(number).repeat(blocks)).await.unwrap();
        self.live[first..first + blocks].fill(number);
    }
}

async fn expect_blocks(guest: &Guest, numbers: &[u64]) {
    let read = guest.read(0, numbers.len() * BLOCK).await.unwrap();
    assert!(read == Vec::from_iter(numbers.iter().flat_map(|&number| block(number))), "wrong answer");
}

async fn make_room(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.machine(node).mounted("/drives/0").unwrap().mend());
    cluster.sleep(secs(30)).await;
    assert_eq!(dirty_bytes(cluster, 0).await, 0);
}

#[test]
fn a_shed_tail_is_read_written_over_trimmed_and_at_last_written_back() {
    Cluster::simulate(0, Shed::layout(), async |cluster| {
        let mut disk = Shed::new(&cluster).await;
        disk.write(62, 5, 1000).await;
        disk.guest.zero(201 * BLOCK as u64, 2 * BLOCK as u64).await.unwrap();
        disk.live[201..203].fill(0);
        // Each of these is completed with the rest of its block.
        for at in [3, 300] {
            disk.guest
                .write((at * BLOCK + 512) as u64, block(disk.live[at])[512..1024].into())
                .await
                .unwrap();
        }
        for _ in 0..2 {
            expect_blocks(&disk.guest, &disk.live).await;
            expect_blocks(&cluster.server(2).open("disk@early").await.unwrap(), &disk.early).await;
            make_room(&cluster).await;
        }
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn a_disk_is_rolled_back_to_a_snapshot_in_a_shed_tail() {
    Cluster::simulate(0, Shed::layout(), async |cluster| {
        let Shed { early, guest, .. } = Shed::new(&cluster).await;
        drop(guest);
        execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "early".into() }).await;
        let guest = cluster.server(0).open("disk").await.unwrap();
        for _ in 0..2 {
            expect_blocks(&guest, &early).await;
            make_room(&cluster).await;
        }
    });
}

#[test]
fn a_shed_tail_is_copied_whole_as_its_keepers_are_lost_one_after_another() {
    Cluster::simulate(0, Shed::layout(), async |cluster| {
        let Shed { guest, live, .. } = Shed::new(&cluster).await;
        let keepers = locate(&cluster, "disk").await.0;
        for keeper in keepers.into_iter().filter(|&keeper| keeper != 0) {
            // Its drive for objects stays, since the staged write has no room for another copy.
            cluster.machine(keeper).kill();
            let drive = cluster.machine(keeper).drive();
            drive
                .files()
                .iter()
                .filter(|name| name.starts_with("wal"))
                .for_each(|name| drive.remove_file(name));
            cluster.start(keeper);
            cluster.sleep(secs(30)).await;
        }
        expect_blocks(&guest, &live).await;
        drop(guest);
        expect_blocks(&cluster.server(2).open("disk").await.unwrap(), &live).await;
    });
}

#[test]
fn a_disk_whose_tail_was_shed_is_told_of_the_lack_of_space() {
    Cluster::simulate(0, Shed::layout(), async |cluster| {
        let (disk, mut offset) = (Shed::new(&cluster).await, SLOT);
        let error = loop {
            match disk.guest.write(offset, block(9).repeat(4)).await {
                Ok(()) => offset += 4 * BLOCK as u64,
                Err(error) => break error,
            }
        };
        assert_eq!(error, IoError::NoSpace);
        expect_blocks(&disk.guest, &disk.live).await;
    });
}

// Known issue: bug 632.
#[test]
#[should_panic(expected = "shed records outgrow the cache")]
fn a_gateway_stays_within_its_cache_however_many_records_it_has_shed() {
    const CACHE_SIZE: u64 = 1 << 20;
    Cluster::simulate(0, Layout { drives: 1, cache_size: CACHE_SIZE, ..Layout::of(3) }, async |cluster| {
        let _hog = write_until_refused(&cluster).await;
        let mut guests = Vec::new();
        for name in (0..64).map(|nth| format!("disk{nth}")) {
            let guest = create(&cluster, &name, 1).await;
            for nth in 0..56 {
                write_block(&guest, nth * BLOCK as u64, 9).await;
            }
            drop(guest);
            guests.push(cluster.server(0).open(&name).await.unwrap());
        }
        assert!(dirty_bytes(&cluster, 0).await <= CACHE_SIZE, "shed records outgrow the cache");
    });
}

// Known issue: bug 2301.
#[test]
#[should_panic(expected = "trims have run out of room")]
fn a_disk_can_be_trimmed_any_number_of_times_while_the_drives_are_full() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 64 << 20, ..Layout::of(3) }, async |cluster| {
        let hog = write_until_refused(&cluster).await;
        for _ in 0..1024 {
            let trims = (0..64).map(|nth| hog.zero(SIZE - SLOT + nth * BLOCK as u64, BLOCK as u64));
            futures::future::try_join_all(trims).await.expect("trims have run out of room");
        }
    });
}

async fn write_until_refused(cluster: &Cluster) -> Guest {
    let (hog, mut offset) = (create(cluster, "hog", 2).await, 0);
    fill_the_drives(cluster);
    while hog.write(offset, block(9).repeat(4)).await.is_ok() {
        offset += 4 * BLOCK as u64;
    }
    hog
}
