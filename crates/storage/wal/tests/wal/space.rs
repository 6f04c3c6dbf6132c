//! The files stay near the size of what is live, and go on working when the drive is full.

use std::time::Duration;

use kelpie_sim_env::Overwrites;
use kelpie_wal::{RESERVE, Room};

use crate::rig::{MIB, Rig, SECOND, key};

#[test]
fn the_files_start_small_grow_under_load_and_shrink_when_idle() {
    grow_and_shrink(2048 * MIB, 90 * SECOND);
    // Where nobody else needs the space, it is held for the next surge.
    grow_and_shrink(1 << 40, 180 * SECOND);
}

fn grow_and_shrink(capacity: u64, idleness: Duration) {
    let mut rig = Rig::new(0);
    rig.drive.set_capacity(capacity);
    assert!(rig.drive.used_space() < 4 * MIB);
    rig.put(key(0, 1), 4096);
    for position in 0..300 {
        rig.put(key(1, position), MIB);
        rig.sync();
    }
    assert!(rig.drive.used_space() > 300 * MIB);
    rig.remove(1, 0, u64::MAX);
    rig.world.run_for(idleness);
    assert!(rig.drive.used_space() < 6 * MIB, "{}", rig.drive.used_space());

    let before = rig.drive.counters();
    rig.world.run_for(600 * SECOND);
    assert_eq!(rig.drive.counters(), before, "an idle node leaves its drive alone");
    rig.reopen_and_check();
}

#[test]
fn a_slow_log_pins_neither_space_nor_much_copying() {
    let mut rig = Rig::new(0);
    let (mut written, mut used_max) = (0, 0);
    // 1.6 MB a second is trimmed after half a second, and a fiftieth as much is never trimmed.
    for position in 100..20_000 {
        rig.put(key(u64::from(position % 50 != 0), position), 16 << 10);
        written += 16 << 10;
        if position % 50 == 1 {
            rig.remove(1, 0, position - 50);
        }
        rig.sync();
        rig.world.run_for(Duration::from_millis(10));
        used_max = used_max.max(rig.drive.used_space());
    }
    let (live, drive_written) = (rig.wal.live_bytes(), rig.drive.counters().bytes_written);
    println!("{live} live, {used_max} used at most, {drive_written} written for {written}");
    assert!(used_max < 2 * live + 24 * MIB);
    let blanked = rig.drive.counters().bytes_blanked;
    assert!(drive_written - blanked < 2 * written);
    assert!(blanked < drive_written - blanked + 2 * used_max, "{blanked} blanked");
    rig.reopen_and_check();
}

#[test]
fn a_full_drive_refuses_guests_but_takes_small_puts_for_ever() {
    for seed in 0..12 {
        let mut rig = Rig::new(seed);
        rig.drive.set_capacity((4 + rig.below(40)) * MIB);
        let length = [4096, 70_000, 500_000][seed as usize % 3];
        let mut position = 0;
        for _ in 0..3 {
            while rig.wal.room(length as usize) == Room::Plenty {
                position += 1;
                rig.put(key(1, position), length);
                if rig.below(20) == 0 {
                    rig.sync();
                }
            }
            rig.sync();
            rig.world.run_for(2 * SECOND);
        }
        assert!(position > 0);
        // Several times what the reserve holds, so it must be won back.
        for _ in 0..1000 {
            assert_ne!(rig.wal.room(100), Room::None, "seed {seed}");
            rig.put(key(2, 1), 100);
            rig.sync();
            rig.world.run_for(Duration::from_millis(5));
        }
        rig.machine.power_cut();
        rig.reopen_and_check();
        rig.remove(1, 0, u64::MAX);
        rig.sync();
        rig.world.run_for(2 * SECOND);
        assert_eq!(rig.wal.room(length as usize), Room::Plenty, "seed {seed}");
    }
}

/// Queues guests' data for as long as the WAL takes it, with no time for any of it to be written.
fn put_a_burst(rig: &mut Rig) {
    const LENGTH: u64 = 16 << 10;
    let mut position = 0;
    while rig.wal.room(LENGTH as usize) == Room::Plenty {
        position += 1;
        rig.put(key(1, position), LENGTH);
    }
}

fn expect_a_small_put_to_be_saved(rig: &mut Rig) {
    rig.world.run_for(2 * SECOND);
    rig.drive.set_capacity(rig.drive.used_space());
    assert_ne!(rig.wal.room(100), Room::None, "guests have spent the reserve");
    rig.put(key(2, 1), 100);
    rig.sync();
    rig.reopen_and_check();
}

#[test]
fn a_burst_leaves_the_reserve_alone_if_another_program_has_just_filled_the_drive() {
    let mut rig = Rig::new(0);
    rig.world.run_for(2 * SECOND);
    rig.drive.fill_unnoticed();
    put_a_burst(&mut rig);
    expect_a_small_put_to_be_saved(&mut rig);
}

#[test]
fn a_burst_leaves_the_reserve_alone_if_another_program_fills_the_drive_before_the_files_have_grown() {
    let mut rig = Rig::new(0);
    rig.world.run_for(2 * SECOND);
    put_a_burst(&mut rig);
    rig.drive.fill_unnoticed();
    expect_a_small_put_to_be_saved(&mut rig);
}

#[test]
fn a_put_that_waits_for_growth_is_refused_if_the_drive_turns_out_to_be_full() {
    let mut rig = Rig::new(0);
    rig.world.run_for(2 * SECOND);
    rig.drive.fill_unnoticed();
    let rt = rig.world.rt();
    let asked = rt.timeout(SECOND / 2, rig.wal.make_room(8 << 20, RESERVE));
    assert_eq!(rig.world.run(asked), Ok(false));
    expect_a_small_put_to_be_saved(&mut rig);
}

#[test]
fn the_reserve_is_there_throughout_as_the_files_shrink_after_a_surge() {
    let mut rig = Rig::new(0);
    for position in 0..300 {
        assert!(rig.world.run(rig.wal.make_room(1 << 20, RESERVE)));
        rig.put(key(1, position), MIB);
        rig.sync();
    }
    rig.remove(1, 0, 297);
    for _ in 0..200_000 {
        rig.world.run_for(Duration::from_millis(1));
        assert!(rig.wal.has_room(0, RESERVE / 2), "after {:?}", rig.world.elapsed());
    }
    assert!(rig.drive.used_space() < 16 * MIB);
    rig.reopen_and_check();
}

#[test]
fn a_put_that_finds_no_space_waits_for_some() {
    let mut rig = Rig::new(0);
    rig.drive.set_capacity(rig.drive.used_space());
    assert_eq!(rig.wal.room(8 << 20), Room::None);
    rig.put(key(1, 1), 8 * MIB);
    assert!(rig.world.run(rig.world.rt().timeout(10 * SECOND, rig.begin_sync())).is_err());
    rig.drive.set_capacity(100 * MIB);
    rig.sync();
    rig.reopen_and_check();
}

#[test]
fn the_queue_is_bounded() {
    let mut rig = Rig::new(0);
    let mut queued = 0;
    assert!(rig.world.run(rig.wal.make_room((63 * MIB + MIB / 2) as usize, RESERVE)));
    while rig.wal.room(1 << 20) == Room::Plenty && queued < 100 {
        queued += 1;
        rig.put(key(1, queued), MIB);
    }
    assert_eq!((queued, rig.wal.room(8 << 20)), (63, Room::None));
    assert_ne!(rig.wal.room(100), Room::None);
    rig.sync();
    assert!(rig.world.run(rig.wal.make_room(8 << 20, RESERVE)));
    assert_eq!(rig.wal.room(8 << 20), Room::Plenty);
}

#[test]
fn the_files_follow_what_is_live_however_fast_it_is_written() {
    for (seed, window) in [(0, 4), (1, 12), (2, 32)] {
        let mut rig = Rig::new(seed);
        let (began, mut used_max) = (rig.world.elapsed(), 0);
        // A busy log is trimmed each time that it fills its window, and a slow one pins every segment.
        for position in 1..=1200 {
            rig.put(key(1, position), MIB);
            rig.put(key(0, position % 200), 2000);
            if position % window == 0 {
                rig.remove(1, 0, position);
            }
            rig.sync();
            used_max = used_max.max(rig.drive.used_space());
        }
        let (time, written) = (rig.world.elapsed() - began, rig.drive.counters().bytes_written / MIB);
        println!("{} MiB used at most, for {window} live; {written} MiB written in {time:?}", used_max / MIB);
        assert!(used_max <= 7 * window * MIB + 16 * MIB);
        rig.reopen_and_check();
    }
}

/// Bug 3300.
#[test]
fn a_file_system_with_no_room_to_overwrite_only_makes_the_files_wait() {
    for seed in 0..40 {
        let mut rig = Rig::new(seed);
        rig.work(rig.below(300));
        rig.drive.set_overwrites(Overwrites::Refused);
        rig.put(key(1, 1), 50_000);
        rig.world.run_for(5 * SECOND);
        assert!(rig.machine.process().is_some(), "seed {seed}: it halted");
        assert_eq!(rig.wal.room(100), Room::None, "seed {seed}");
        rig.model.keys().for_each(|&key| rig.check_body(key));

        rig.drive.set_overwrites(Overwrites::Taken);
        if seed % 2 == 0 {
            rig.sync();
            rig.world.run_for(2 * SECOND);
            assert_eq!(rig.wal.room(4096), Room::Plenty, "seed {seed}");
        }
        rig.machine.power_cut();
        rig.reopen_and_check();
    }
}

/// Bug 3300.
#[test]
fn the_last_room_to_overwrite_is_kept_for_small_puts() {
    let mut rig = Rig::new(0);
    rig.work(200);
    rig.drive.set_overwrites(Overwrites::OutOfTheReserve);
    rig.reopen_and_check();
    rig.world.run_for(SECOND / 100);
    for _ in 0..1000 {
        assert_eq!((rig.wal.room(100), rig.wal.room_for_guests()), (Room::ReserveOnly, 0));
        assert!(!rig.world.run(rig.wal.make_room(4096, RESERVE)));
        rig.put(key(2, 1), 100);
        rig.sync();
        rig.world.run_for(Duration::from_millis(5));
    }
    rig.drive.set_overwrites(Overwrites::Taken);
    rig.world.run_for(2 * SECOND);
    assert_eq!(rig.wal.room(4096), Room::Plenty);
}

// Known issue: bug 3301.
#[test]
#[should_panic(expected = "File(Full)")]
fn the_files_open_although_there_is_no_room_to_overwrite() {
    let mut rig = Rig::new(0);
    rig.work(50);
    rig.drive.set_overwrites(Overwrites::Refused);
    rig.reopen_and_check();
}
