//! Whatever stops the process, a prefix survives, and it has all that was synced.

use std::time::Duration;

use futures::FutureExt;
use kelpie_env::sabotage::{self, Rule};
use kelpie_wal::Wal;

use crate::rig::{MIB, Rig, SECOND, heads, key};

fn crash(rig: &Rig) {
    rig.world.run_for(Duration::from_micros(rig.below(600)));
    if rig.below(2) == 0 { rig.machine.kill() } else { rig.machine.power_cut() }
}

#[test]
fn kills_and_power_cuts_leave_a_prefix() {
    for seed in 0..300 {
        let mut rig = Rig::new(seed);
        for _ in 0..8 {
            rig.work(rig.below(250));
            crash(&rig);
            // Recovery gets interrupted too.
            while rig.below(2) == 0 {
                let process = rig.machine.boot();
                process.spawn(Wal::open(
                    process.rt(),
                    process.env().folder,
                    process.env().run_dir.marker("wal"),
                ));
                rig.world.run_for(Duration::from_micros(rig.below(12_000)));
                crash(&rig);
            }
            rig.reopen_and_check();
        }
    }
}

#[test]
fn what_open_returns_is_durable() {
    for seed in 0..300 {
        let mut rig = Rig::new(seed);
        rig.work(20);
        rig.put(key(0, 0), 5000);
        rig.world.run_for(Duration::from_micros(rig.below(600)));
        let entries = rig.reopen().entries;
        rig.machine.power_cut();
        let again = rig.reopen();
        assert!(again.entries == entries && !again.is_damaged(), "seed {seed}");
    }
}

#[test]
fn a_crash_during_creation_leaves_an_empty_map() {
    for seed in 0..300 {
        let mut rig = Rig::new(seed);
        rig.machine.kill();
        rig.drive.wipe();
        for _ in 0..2 {
            let process = rig.machine.boot();
            process.spawn(Wal::open(process.rt(), process.env().folder, process.env().run_dir.marker("wal")));
            rig.world.run_for(Duration::from_micros(rig.below(4000)));
            crash(&rig);
        }
        rig.reopen_and_check();
    }
}

#[test]
fn the_largest_body_is_all_or_nothing() {
    let mut lengths = Vec::new();
    for seed in 0..30 {
        let mut rig = Rig::new(seed);
        rig.put(key(1, 1), 100);
        rig.sync();
        rig.put(key(1, 1), 8 * MIB);
        rig.world.run_for(Duration::from_micros(rig.below(30_000)));
        rig.machine.power_cut();
        rig.reopen_and_check();
        lengths.push(rig.model[&key(1, 1)].1.len() as u64);
    }
    assert!(lengths.contains(&100) && lengths.contains(&(8 * MIB)));
}

#[test]
fn a_failed_write_or_sync_halts_the_node_unanswered() {
    for seed in 0..40 {
        let mut rig = Rig::new(seed);
        rig.work(50);
        rig.sync();
        let process = rig.machine.process().unwrap();
        if seed % 2 == 0 {
            rig.drive.fail_syncs(1.0)
        } else {
            rig.drive.fail_writes(1.0)
        }
        rig.put(key(1, 1), 20_000);
        assert_eq!(rig.world.run(rig.begin_sync()), None);
        assert!(process.halt_reason().is_some());
        rig.drive.fail_syncs(0.0);
        rig.drive.fail_writes(0.0);
        rig.reopen_and_check();
    }
}

#[test]
fn a_frame_whose_sync_failed_is_not_believed_for_being_in_the_page_cache() {
    for seed in 0..20 {
        let mut rig = Rig::new(seed);
        rig.drive.use_page_cache();
        rig.put(key(1, 1), 20_000);
        rig.sync();
        rig.drive.fail_syncs(1.0);
        rig.put(key(1, 2), 20_000);
        assert_eq!(rig.world.run(rig.begin_sync()), None);
        rig.drive.mend();
        rig.reopen_and_check();
        rig.put(key(1, 3), 20_000);
        rig.sync();
        rig.machine.power_cut();
        rig.reopen_and_check();
    }
}

#[test]
fn puts_made_together_share_one_write_and_one_sync() {
    let mut rig = Rig::new(0);
    rig.world.run_for(2 * SECOND);
    assert!(rig.wal.sync().now_or_never().is_some());
    let before = rig.drive.counters();
    (0..8).for_each(|log| rig.put(key(log, 1), 4096));
    assert!(rig.wal.sync().now_or_never().is_none());
    rig.sync();
    let after = rig.drive.counters();
    assert_eq!((after.syncs - before.syncs, after.bytes_written - before.bytes_written), (1, 9 * 4096));
}

#[test]
fn a_slow_read_survives_its_segment_being_recycled() {
    let mut rig = Rig::new(0);
    rig.put(key(0, 1), 4096);
    rig.sync();
    rig.drive.set_latency(10 * SECOND..=10 * SECOND);
    let wal = rig.wal.clone();
    let read = rig.machine.process().unwrap().spawn(async move { wal.read(key(0, 1)).await });
    rig.world.run_for(Duration::from_micros(1));
    rig.drive.set_latency(Duration::ZERO..=Duration::ZERO);
    for _ in 0..200 {
        rig.put(key(1, 1), MIB / 4);
        rig.sync();
    }
    assert!(rig.world.elapsed() < 10 * SECOND);
    assert!(rig.world.run(read) == Some(Ok(Some(rig.model[&key(0, 1)].1.clone()))));
}

#[test]
fn a_seed_replays_exactly() {
    let run = || {
        let mut rig = Rig::new(5);
        rig.work(500);
        rig.machine.power_cut();
        rig.reopen_and_check();
        (rig.world.trace(), heads(&rig.model))
    };
    assert_eq!(run(), run());
}

#[test]
fn skipping_the_sync_is_caught() {
    sabotage::set(&[Rule::SkipLogSync]);
    let mut rig = Rig::new(0);
    rig.work(100);
    rig.put(key(9, 1), 4096);
    rig.sync();
    rig.machine.power_cut();
    let entries = rig.reopen().entries;
    assert!(!rig.adopt_prefix(&entries));
}
