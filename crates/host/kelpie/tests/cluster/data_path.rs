//! Reads and writes on a healthy cluster: exactness, thin disks, and bounds on memory.

use std::fs;

use crate::harness::nbd::Command;
use crate::harness::*;

/// Queues 64 misaligned writes on an empty disk. Each crosses from one object into the next, and overlaps
/// another. Whatever their order, every sector must end up as one of the writes to it left it.
fn overlapping_writes(cluster: &Cluster, disk: &str) -> Result<(), String> {
    const WRITES: usize = 64;
    let size = (WRITES / 2 + 1) * OBJECT;
    cluster.run(&format!("disk create {disk} --size {size}"));
    let mut random = fastrand::Rng::with_seed(64);
    let mut odd_sectors = || (2 * random.usize(..64) + 1) * SECTOR;
    let writes: Vec<_> = (0..WRITES)
        .map(|write| {
            let (before, after) = (odd_sectors(), odd_sectors());
            ((write / 2 + 1) * OBJECT - before, pattern(before + after))
        })
        .collect();

    let connect = |node| match disk {
        "reserved" => cluster.connect_reserved(node, disk),
        _ => cluster.connect(node, disk),
    };
    let mut client = connect(0);
    writes.iter().for_each(|(offset, data)| client.send(Command::Write, *offset, data.len(), data).unwrap());
    writes.iter().for_each(|_| _ = client.receive().unwrap());
    client.flush().unwrap();
    let at_first = client.read_all();
    drop(client);
    cluster.await_checkpoints();
    let found = connect(1).read_all();

    let mut expected = vec![0; size];
    for (offset, data) in &writes {
        for (sector, at) in data.chunks(SECTOR).zip((*offset..).step_by(SECTOR)) {
            let place = at..at + SECTOR;
            if expected[place.clone()] == [0; SECTOR] || found[place.clone()] == *sector {
                expected[place].copy_from_slice(sector);
            }
        }
    }
    compare(&found, &expected, "the disk").and(compare(&found, &at_first, "the second gateway's view"))
}

#[test]
fn queued_overlapping_writes_lose_no_slot_and_no_block() {
    let cluster = Cluster::start(6);
    overlapping_writes(&cluster, "unreserved").unwrap();
    overlapping_writes(&cluster, "reserved").unwrap();
    cluster.run("check");
}

#[test]
fn a_stale_range_write_of_the_inode_is_caught() {
    let mut cluster = Cluster::plan(6, &[]);
    cluster.environment.push(("KELPIE_SABOTAGE", "StaleInodeRange"));
    let complaint = overlapping_writes(&cluster.launch(), "unreserved").unwrap_err();
    assert!(complaint.contains("first zeros"), "{complaint}");
}

#[test]
fn partial_and_zeroing_requests_are_exact_to_the_sector() {
    let cluster = Cluster::start(5);
    // The last block is partial too.
    let size = 2 * OBJECT + 3 * SECTOR;
    let mut image = cluster.fill("vm", size);
    let mut random = fastrand::Rng::with_seed(2);
    for node in cluster.all() {
        let mut client = cluster.connect(node, "vm");
        for step in 0..60 {
            let length = random.usize(1..40) * SECTOR;
            let near = [0, OBJECT - 20 * SECTOR, size][random.usize(..3)];
            let offset = (near + random.usize(..40) * SECTOR).min(size - length);
            match step % 4 {
                0 => image.trim(&mut client, offset, length),
                1 => {
                    client.call(Command::WriteZeroes, offset, length, &[]).unwrap();
                    image.0[offset..][..length].fill(0);
                }
                _ => image.scribble(&mut client, offset, length),
            }
        }
        assert_same(&client.read_all(), &image, "the disk");
    }
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_16_tib_disk_takes_space_only_where_it_is_written() {
    const SIZE: usize = 16 << 40;
    let cluster = Cluster::start(6);
    cluster.run("disk create vast --size 16T");
    assert_eq!(cluster.run("disk show vast")["allocated"], 0);
    assert_eq!(cluster.total("objects"), 0);

    let writes =
        [0, (4 << 30) - BLOCK, 1 << 40, (8 << 40) + OBJECT, SIZE - BLOCK].map(|at| (at, pattern(BLOCK)));
    let mut client = cluster.connect(0, "vast");
    assert_eq!(client.size, SIZE);
    writes.iter().for_each(|(offset, data)| client.write(*offset, data).unwrap());
    drop(client);
    cluster.await_checkpoints();

    let mut client = cluster.connect(1, "vast");
    for (offset, data) in &writes {
        assert_same(&client.read(*offset, BLOCK).unwrap(), data, "a written block");
        assert_same(&client.read(offset ^ BLOCK, BLOCK).unwrap(), &[0; BLOCK], "its neighbour");
    }
    assert_eq!(cluster.run("disk show vast")["allocated"], writes.len() * BLOCK);
    let used = cluster.total("used_bytes");
    assert!(used < OBJECT, "five blocks take {used} bytes");
    cluster.run("check");
}

pub fn peak_memory(cluster: &Cluster, node: usize) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(node))).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[test]
fn writing_ten_times_the_cache_keeps_memory_and_log_bounded() {
    const CACHE: usize = 32 * MIB;
    let cluster = Cluster::plan(5, &[("cache-size", "32M")]).launch();
    cluster.run(&format!("disk create vm --size {}", 3 * CACHE));
    let at_rest: Vec<_> = cluster.all().into_iter().map(|node| peak_memory(&cluster, node)).collect();
    let log_files = |node| -> usize {
        let sizes = cluster.files(node, "wal-").into_iter().filter_map(|file| file.metadata().ok());
        sizes.map(|file| file.len() as usize).sum()
    };

    let (mut client, mut image) = (cluster.connect_reserved(0, "vm"), Image::zeros(3 * CACHE));
    for written in (0..10 * CACHE).step_by(OBJECT) {
        image.scribble(&mut client, written % image.len(), OBJECT);
        let held = cluster.metric(0, "dirty_bytes") + cluster.metric(0, "cached_bytes");
        assert!(held <= CACHE + 2 * MIB, "the gateway holds {held} bytes");
        for node in cluster.all() {
            let (records, files) = (cluster.metric(node, "log_bytes"), log_files(node));
            assert!(records <= 2 * CACHE, "n{node} keeps {records} bytes of log");
            assert!(files <= 5 * CACHE, "n{node} has {files} bytes of log files");
        }
    }
    client.flush().unwrap();
    drop(client);
    for node in cluster.all() {
        // The kernel's count is rough, so a peak can fall.
        let growth = peak_memory(&cluster, node).saturating_sub(at_rest[node]);
        assert!(growth <= 4 * CACHE, "n{node} grew by {growth} bytes");
    }
    until("the log to be trimmed", || cluster.total("log_bytes"), |&bytes| bytes < MIB);
    cluster.release("vm", 0);
    cluster.assert_holds(1, "vm", &image);
}
