//! A last frame counts as unwritten only if a blank sector shows it, and a power cut alone is never damage.

use std::time::Duration;

use kelpie_types::{LogId, codec, crc32c};
use kelpie_wal::{Dropped, Room, Wal};

use crate::rig::{MIB, Rig, SECOND, key};

const PAGE: usize = 4096;

/// Syncs a put to log 9, and cuts the power before that is sealed. Gives the file and the pages of its last frame.
pub fn write_a_last_frame(rig: &mut Rig, length: u64) -> (String, Vec<u64>) {
    rig.sync();
    rig.world.run_for(5 * SECOND);
    rig.put(key(9, 1), length);
    cut_after_a_last_frame(rig)
}

/// The same for whatever is queued.
pub fn cut_after_a_last_frame(rig: &mut Rig) -> (String, Vec<u64>) {
    rig.sync();
    rig.machine.power_cut_losing_all();
    let mut frames = Vec::new();
    for name in rig.drive.files().into_iter().filter(|name| name.starts_with("wal-")) {
        let bytes = rig.drive.read_file(&name).unwrap();
        for start in (0..bytes.len()).step_by(PAGE) {
            let stamp = &bytes[start..start + 40];
            let end = start + u32::from_le_bytes(stamp[24..28].try_into().unwrap()) as usize;
            if stamp[36..] == crc32c(&stamp[..36]).to_le_bytes() {
                frames.push((u64::from_le_bytes(stamp[8..16].try_into().unwrap()), name.clone(), start, end));
            }
        }
    }
    let (_, name, start, end) = frames.into_iter().max().unwrap();
    (name, (start as u64..end as u64).step_by(PAGE).collect())
}

/// Files as a release that doesn't blank leaves them.
fn unblanked_rig(seed: u64) -> Rig {
    let mut rig = Rig::new(seed);
    rig.machine.power_cut();
    rig.drive.wipe();
    // One segment, and every other field at its default.
    let payload = codec::encode(&(1u64, vec![(1u64, MIB, 7u64)], [0u8; 7]));
    let mut manifest =
        [&b"KelpWal\n\x02\0\0\0"[..], &(payload.len() as u32).to_le_bytes(), &payload].concat();
    manifest.extend(crc32c(&manifest).to_le_bytes());
    rig.drive.write_file("wal.a", manifest);
    rig.drive.write_file("wal-0000000000000001", vec![0; MIB as usize]);
    rig.reopen_and_check();
    rig
}

#[test]
fn a_last_frame_that_is_erased_in_any_way_is_in_doubt_until_that_is_noted() {
    for seed in 0..60 {
        let mut rig = Rig::new(seed);
        rig.work(rig.below(300));
        let (name, pages) = write_a_last_frame(&mut rig, [0, 4096, 30_000][seed as usize % 3]);
        for page in pages {
            match seed / 3 % 3 {
                0 => rig.drive.zero_pages(&name, page, PAGE),
                1 => rig.drive.overwrite_pages(&name, page, rig.world.random().bytes(PAGE)),
                _ => rig.drive.break_sector(&name, page),
            }
        }
        for _ in 0..2 {
            let recovered = rig.reopen();
            assert!(recovered.dropped.concerns(LogId(9)) && !recovered.is_damaged(), "seed {seed}");
            rig.machine.power_cut();
        }
        rig.reopen();
        rig.put(key(8, 1), 100);
        rig.wal.have_noted_dropped();
        write_a_last_frame(&mut rig, 100);
        assert_eq!(rig.reopen().dropped, Dropped::default(), "seed {seed}");
    }
}

#[test]
fn an_erased_frame_is_in_doubt_if_it_began_a_segment() {
    let mut rig = Rig::new(0);
    let (name, pages) = loop {
        match write_a_last_frame(&mut rig, 60_000) {
            (name, pages) if pages[0] == 0 && rig.world.elapsed() > 10 * SECOND => break (name, pages),
            _ => rig.reopen_and_check(),
        }
    };
    rig.drive.zero_pages(&name, 0, pages.len() * PAGE);
    assert_eq!(rig.reopen().dropped, Dropped::OfAnyLog);
}

#[test]
fn zeros_within_a_last_frame_do_not_show_it_to_be_unfinished() {
    let mut rig = Rig::new(0);
    let (name, pages) = write_a_last_frame(&mut rig, 30_000);
    rig.drive.zero_pages(&name, pages[3], PAGE);
    assert_eq!(rig.reopen().dropped, Dropped::Of([LogId(9)].into()));
}

#[test]
fn a_long_last_frame_may_be_all_on_bad_sectors_but_a_sealed_one_may_not() {
    for is_sealed in [false, true] {
        let mut rig = Rig::new(0);
        let (name, pages) = write_a_last_frame(&mut rig, 900_000);
        if is_sealed {
            rig.reopen();
            rig.machine.power_cut();
        }
        pages.iter().for_each(|&page| rig.drive.break_sector(&name, page));
        let env = rig.machine.boot().env();
        let opened = rig.world.run(Wal::open(env.rt, env.folder, env.run_dir.marker("wal")));
        let found = opened.ok().map(|(_, it)| (it.is_damaged(), it.dropped));
        assert_eq!(found, (!is_sealed).then_some((false, Dropped::OfAnyLog)));
    }
}

#[test]
fn a_bad_sector_where_no_frame_can_begin_costs_nothing() {
    let mut rig = Rig::new(0);
    let (name, pages) = write_a_last_frame(&mut rig, 100);
    rig.drive.break_sector(&name, pages[0] + 2 * PAGE as u64);
    rig.reopen_and_check();
}

#[test]
fn unblanked_files_keep_their_rule_until_they_are_told_otherwise() {
    for (seed, is_upgraded) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut rig = unblanked_rig(seed);
        rig.work(rig.below(2) * 300);
        if is_upgraded {
            rig.wal.begin_blanking();
        }
        let (name, pages) = write_a_last_frame(&mut rig, 100);
        pages.iter().for_each(|&page| rig.drive.break_sector(&name, page));
        let recovered = rig.reopen();
        let found = (recovered.is_damaged(), recovered.dropped.concerns(LogId(9)));
        assert_eq!(found, (!is_upgraded, is_upgraded), "seed {seed}");
    }
}

#[test]
fn the_power_may_fail_while_files_are_first_blanked() {
    for seed in 0..100 {
        let mut rig = unblanked_rig(seed);
        rig.work(rig.below(300));
        for _ in 0..3 {
            rig.wal.begin_blanking();
            rig.work(rig.below(20));
            rig.machine.power_cut();
            let recovered = rig.reopen();
            assert!(!recovered.is_damaged() && rig.adopt_prefix(&recovered.entries), "seed {seed}");
            rig.model.keys().for_each(|&key| rig.check_body(key));
        }
    }
}

#[test]
fn a_crash_while_a_segment_is_being_blanked_costs_a_full_drive_none_of_its_reserve() {
    for seed in 0..40 {
        let mut rig = unblanked_rig(seed);
        let used = rig.drive.used_space();
        // What is given back goes to others.
        rig.drive.set_capacity(0);
        rig.wal.begin_blanking();
        rig.world.run_for(Duration::from_micros(100 * seed));
        rig.machine.power_cut();
        rig.reopen_and_check();
        assert!(rig.drive.used_space() == used && rig.wal.room(100) != Room::None, "seed {seed}");
    }
}
