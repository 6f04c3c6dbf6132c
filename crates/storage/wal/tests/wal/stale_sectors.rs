//! No sector of another lap is taken for a record, although it passes the record's checksum.

use std::collections::BTreeMap;

use bytes::Bytes;
use kelpie_sim_env::Machine;
use kelpie_types::{LogId, Position, crc32c};
use kelpie_wal::{Condition, ReadError};

use crate::ends::{cut_after_a_last_frame, write_a_last_frame};
use crate::laps::segments;
use crate::rig::{Rig, SECOND, key};

const PAGE: usize = 4096;
const SECTOR: usize = 512;
const SECTOR_PAYLOAD: usize = 504;

/// Goes round the files a few times, with a record that is always replaced.
fn run_laps(rig: &mut Rig) {
    for _ in 0..40 {
        rig.put(key(1, 1), 300_000);
        rig.sync();
    }
    rig.world.run_for(5 * SECOND);
}

/// Files that are full of bodies whose sectors pass for each other, and what they hold.
fn used_rig(seed: u64) -> (Rig, BTreeMap<String, Bytes>) {
    let mut rig = Rig::with_stamps(seed);
    rig.use_twin_bodies();
    run_laps(&mut rig);
    let before = segments(&rig);
    (rig, before)
}

/// Gives the first `count` sectors that differ from those in `other`, and yet have their CRC-32Cs, that one's bytes.
fn swap_in_twins(rig: &Rig, name: &str, page: u64, other: &[u8], count: usize) -> bool {
    let mut bytes = rig.drive.read_file(name).unwrap()[page as usize..][..PAGE].to_vec();
    let twins = bytes.chunks_mut(SECTOR).zip(other.chunks(SECTOR)).filter(|(ours, other)| {
        let (ours, other) = (&ours[..SECTOR_PAYLOAD], &other[..SECTOR_PAYLOAD]);
        ours != other && crc32c(ours) == crc32c(other)
    });
    let swapped = twins.take(count).map(|(ours, other)| ours.copy_from_slice(other)).count();
    rig.drive.overwrite_pages(name, page, bytes);
    swapped > 0
}

/// Has sectors in the middle of a frame go back to the last lap, and no checksum show it.
fn take_back(rig: &Rig, before: &BTreeMap<String, Bytes>, (name, pages): &(String, Vec<u64>), count: usize) {
    let goes_back = |&page: &u64| swap_in_twins(rig, name, page, &before[name][page as usize..], count);
    assert!(pages[1..pages.len() - 1].iter().any(goes_back), "the last lap has no twin there");
}

/// A frame that a start has found whole, and sealed.
fn write_a_sealed_frame(rig: &mut Rig) -> (String, Vec<u64>) {
    let frame = write_a_last_frame(rig, 30_000);
    rig.reopen_and_check();
    frame
}

#[test]
fn a_last_frame_with_a_sector_of_the_last_lap_is_unfinished_whatever_its_checksums_say() {
    for count in [1, 8] {
        let (mut rig, before) = used_rig(count as u64);
        let frame = write_a_last_frame(&mut rig, 30_000);
        take_back(&rig, &before, &frame, count);
        let recovered = rig.reopen();
        assert!(!recovered.is_damaged() && !recovered.dropped.concerns(LogId(9)));
        assert!(rig.read(key(9, 1)) == Ok(None), "a torn frame was applied");
    }
}

#[test]
fn such_a_sector_in_a_sealed_frame_is_damage() {
    let (mut rig, before) = used_rig(0);
    let frame = write_a_sealed_frame(&mut rig);
    take_back(&rig, &before, &frame, 1);
    assert_eq!(rig.reopen().ruined, [key(9, 1)]);
}

#[test]
fn reads_and_rereads_notice_a_write_that_the_drive_has_lost() {
    let (mut rig, before) = used_rig(0);
    let frame = write_a_sealed_frame(&mut rig);
    take_back(&rig, &before, &frame, 1);
    assert!(rig.read(key(9, 1)) == Err(ReadError::Damaged));
    assert!(rig.world.run(rig.wal.read_all(LogId(9), &[Position(1)])) == [Err(ReadError::Damaged)]);
    assert_eq!(rig.world.run(rig.wal.reread()), Ok(Condition::Ruined(vec![key(9, 1)])));
    assert!(rig.world.run(rig.wal.mend(key(9, 1), rig.model[&key(9, 1)].1.clone())));
    rig.sync();
    rig.check_body(key(9, 1));
}

#[test]
fn the_cleaner_gives_no_new_stamp_to_a_stale_sector() {
    let (mut rig, before) = used_rig(0);
    let frame = write_a_sealed_frame(&mut rig);
    take_back(&rig, &before, &frame, 1);
    let salt = |rig: &Rig| rig.drive.read_file(&frame.0).map(|bytes| bytes.slice(SECTOR_PAYLOAD..SECTOR));
    let salt_before = salt(&rig);
    run_laps(&mut rig);
    assert_ne!(salt(&rig), salt_before, "the segment was never cleaned");
    assert!(rig.read(key(9, 1)) == Err(ReadError::Damaged));
}

#[test]
fn a_table_with_a_stale_sector_gives_way_to_its_other_copy() {
    let (mut rig, before) = used_rig(0);
    let head = rig.model[&key(1, 1)].1.slice(..12_000);
    rig.wal.put(key(8, 1), head.clone(), Bytes::new());
    let frame = cut_after_a_last_frame(&mut rig);
    take_back(&rig, &before, &(frame.0, frame.1[..3].to_vec()), 1);
    assert!(rig.reopen().entries.contains(&(key(8, 1), head)));
}

fn leaves_a_prefix(crash: fn(&Machine)) {
    for seed in 0..4 {
        let (mut rig, _) = used_rig(seed);
        for _ in 0..40 {
            rig.put(key(1, 1), rig.below(100_000));
            rig.world.run_for(SECOND / 1_000_000 * rig.below(400) as u32);
            crash(&rig.machine);
            rig.reopen_and_check();
        }
    }
}

#[test]
fn a_power_cut_leaves_a_prefix_whatever_the_bodies_are() {
    leaves_a_prefix(Machine::power_cut);
}

#[test]
fn so_does_a_kill_that_cuts_a_write_short() {
    leaves_a_prefix(Machine::kill);
}

// Known issue: bug 4201
#[should_panic(expected = "a misplaced sector was taken for part of a record")]
#[test]
fn a_sector_that_the_drive_misplaces_within_a_lap_is_noticed() {
    let (mut rig, _) = used_rig(0);
    let (name, pages) = write_a_last_frame(&mut rig, 30_000);
    let bytes = rig.drive.read_file(&name).unwrap();
    assert!(swap_in_twins(&rig, &name, pages[2], &bytes[pages[4] as usize..], 1));
    rig.reopen();
    let is_wrong = |body: Bytes| body != rig.model[&key(9, 1)].1;
    let found = rig.read(key(9, 1)).ok().flatten();
    assert!(!found.is_some_and(is_wrong), "a misplaced sector was taken for part of a record");
}
