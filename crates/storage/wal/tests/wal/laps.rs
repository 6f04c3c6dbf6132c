//! Segments are written once a lap, and the last lap's stamp proves what blanking did.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kelpie_sim_env::Drive;
use kelpie_types::LogId;
use kelpie_wal::{Dropped, Room};

use crate::ends::write_a_last_frame;
use crate::rig::{MIB, Rig, SECOND, key};

const PAGE: usize = 4096;

pub fn segments(rig: &Rig) -> BTreeMap<String, Bytes> {
    let names = rig.drive.files().into_iter().filter(|name| name.starts_with("wal-"));
    names.map(|name| (name.clone(), rig.drive.read_file(&name).unwrap())).collect()
}

fn manifest_format(rig: &Rig) -> u8 {
    rig.drive.read_file("wal.a").unwrap()[8]
}

/// Goes round the few small segments that files start with, in frames of many sizes.
fn run_laps(rig: &mut Rig, laps: u64) {
    for _ in 0..laps * 100 {
        rig.put(key(1, 1), rig.below(80_000));
        rig.sync();
        rig.world.run_for(Duration::from_millis(1));
    }
}

#[test]
fn a_steady_load_writes_each_byte_once_and_keeps_its_files() {
    let mut rig = Rig::with_stamps(0);
    // 30 logs each take 24 KiB puts in bursts, and are trimmed every two seconds or so.
    let mut position = 0;
    let mut run = |rig: &mut Rig, seconds: u32| {
        let (until, first) = (rig.world.elapsed() + seconds * SECOND, position);
        while rig.world.elapsed() < until {
            for _ in 0..1 + rig.below(4) * rig.below(4) {
                position += 1;
                rig.put(key(rig.below(30), position), 24 << 10);
            }
            if rig.below(7) == 0 {
                rig.remove(rig.below(30), 0, position);
            }
            rig.sync();
            rig.world.run_for(Duration::from_millis(10));
        }
        (position - first) * (24 << 10)
    };
    run(&mut rig, 30);
    let (before, files) = (rig.drive.counters(), rig.drive.files());
    let put = run(&mut rig, 30);
    let after = rig.drive.counters();
    let (written, blanked) =
        (after.bytes_written - before.bytes_written, after.bytes_blanked - before.bytes_blanked);
    println!("{written} written for {put}, of which {blanked} blanked");
    assert!(written < put / 5 * 6 && blanked < put / 30);
    assert!(files.iter().all(|name| rig.drive.files().contains(name)), "a segment was deleted");
    rig.reopen_and_check();
}

#[test]
fn a_last_frame_over_an_earlier_lap_is_unfinished_only_if_a_sector_is_the_last_laps() {
    let mut over_frames = 0;
    for seed in 0..24 {
        let mut rig = Rig::with_stamps(seed);
        run_laps(&mut rig, 2);
        let long_ago = segments(&rig);
        run_laps(&mut rig, 4);
        rig.world.run_for(5 * SECOND);
        let before = segments(&rig);
        let (name, pages) = write_a_last_frame(&mut rig, 30_000);
        let page =
            |files: &BTreeMap<String, Bytes>| Some(files.get(&name)?[pages[3] as usize..][..PAGE].to_vec());
        over_frames += u32::from(!Drive::is_unused(&page(&before).unwrap()));

        let is_torn = seed % 2 == 0;
        let stale = if is_torn {
            page(&before)
        } else {
            page(&long_ago).filter(|it| Some(it) != page(&before).as_ref())
        };
        rig.drive.overwrite_pages(&name, pages[3], stale.unwrap_or(vec![0; PAGE]));
        let recovered = rig.reopen();
        let doubted = if is_torn { Dropped::default() } else { Dropped::Of([LogId(9)].into()) };
        assert!(recovered.dropped == doubted && !recovered.is_damaged(), "seed {seed}");
        assert!(recovered.entries.iter().all(|(key, _)| key.log != LogId(9)), "seed {seed}");
    }
    assert!(over_frames > 12, "{over_frames}");
}

/// Or a power cut in the next lap could end where nothing is blank.
#[test]
fn a_segment_is_listed_again_only_with_one_stamp_in_every_sector() {
    for seed in 0..10 {
        let mut rig = Rig::with_stamps(seed);
        run_laps(&mut rig, 2);
        rig.put(key(1, 1), 0);
        rig.sync();
        rig.machine.kill();
        // A flipped bit in a stamp harms no frame.
        for (name, bytes) in segments(&rig) {
            rig.drive.flip_bit_at(&name, rig.below(bytes.len() as u64 / 512) * 512 + 511);
        }
        rig.reopen_and_check();
        for _ in 0..20 {
            run_laps(&mut rig, 1);
            rig.world.run_for(SECOND);
            for (name, bytes) in segments(&rig) {
                let mut stamps = Vec::from_iter(bytes.chunks(512).map(|sector| &sector[504..]));
                stamps.dedup();
                assert!(stamps.len() <= 2, "seed {seed}: {name} has {} runs of stamps", stamps.len());
            }
        }
    }
}

#[test]
fn files_stay_in_the_last_releases_format_until_they_are_told_otherwise() {
    let mut rig = Rig::without_stamps(0);
    rig.work(500);
    rig.reopen_and_check();
    run_laps(&mut rig, 2);
    assert_eq!(manifest_format(&rig), 2);
    rig.wal.begin_stamping();
    rig.world.run_for(SECOND);
    assert_eq!(manifest_format(&rig), 3);
}

#[test]
fn converting_loses_nothing_to_a_crash_and_keeps_the_frames_numbers() {
    for seed in 0..100 {
        let mut rig = Rig::without_stamps(seed);
        rig.work(rig.below(300));
        for _ in 0..4 {
            rig.wal.begin_stamping();
            rig.work(rig.below(20));
            rig.world.run_for(Duration::from_micros(rig.below(3000)));
            let floor = rig.world.run(rig.wal.next_floor(u64::MAX));
            if rig.below(2) == 0 {
                rig.machine.power_cut();
            }
            rig.reopen_and_check();
            assert!(rig.world.run(rig.wal.next_floor(u64::MAX)) >= floor, "seed {seed}");
        }
    }
}

#[test]
fn converting_waits_for_room() {
    let mut rig = Rig::without_stamps(0);
    rig.drive.set_capacity(12 * MIB);
    let mut position = 0;
    while rig.world.run(rig.wal.make_room(70_000, kelpie_wal::RESERVE)) {
        position += 1;
        rig.put(key(1, position), 70_000);
        rig.sync();
    }
    rig.world.run_for(5 * SECOND);
    rig.wal.begin_stamping();
    for _ in 0..500 {
        assert_ne!(rig.wal.room(100), Room::None);
        rig.put(key(2, 1), 100);
        rig.sync();
        rig.world.run_for(Duration::from_millis(5));
    }
    assert_eq!(manifest_format(&rig), 2);
    rig.remove(1, 0, u64::MAX);
    rig.world.run_for(5 * SECOND);
    assert_eq!(manifest_format(&rig), 3);
    rig.reopen_and_check();
}
