//! Rot is found and mended while the process runs, and nothing else is taken for it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::FileError;
use kelpie_sim_env::Drive;
use kelpie_wal::Condition;

use crate::rig::{Rig, SECOND, key};

fn reread(rig: &Rig) -> Result<Condition, FileError> {
    rig.world.run(rig.wal.reread())
}

/// As a keeper does, with the model for the other keepers. Says whether there was anything to mend.
fn mend(rig: &Rig) -> bool {
    for round in 0..10 {
        match reread(rig).unwrap() {
            Condition::Sound => return round > 0,
            Condition::Rewriting => {}
            Condition::Ruined(keys) => {
                for key in keys {
                    let body = rig.model[&key].1.clone();
                    assert!(
                        !rig.world.run(rig.wal.mend(key, vec![1; body.len()].into())),
                        "a wrong body was taken"
                    );
                    assert!(rig.world.run(rig.wal.mend(key, body)));
                }
            }
        }
        rig.world.run_for(10 * SECOND);
    }
    panic!("seed {}: the files are still damaged", rig.seed);
}

#[test]
fn segments_that_are_being_written_cleaned_and_recycled_are_sound() {
    for seed in 0..12 {
        let mut rig = Rig::new(seed);
        if seed % 2 == 0 {
            rig.drive.use_page_cache();
        }
        if seed % 3 == 0 {
            rig.drive.set_latency(Duration::ZERO..=Duration::from_millis(200));
        }
        let (wal, rt) = (rig.wal.clone(), rig.world.rt());
        let (rereads, findings) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
        let counts = (rereads.clone(), findings.clone());
        drop(rig.machine.process().unwrap().spawn(async move {
            while counts.0.get() < 150 {
                let is_sound = wal.reread().await == Ok(Condition::Sound);
                counts.0.set(counts.0.get() + 1);
                counts.1.set(counts.1.get() + u32::from(!is_sound));
                rt.sleep(Duration::from_millis(1)).await;
            }
        }));
        rig.work(800);
        assert!(rereads.get() > 3 && findings.get() == 0, "seed {seed}: {findings:?} in {rereads:?}");
    }
}

#[test]
fn reads_that_go_wrong_for_a_while_are_not_rot() {
    let hiccups: [fn(&Drive); 3] = [|it| it.fail_reads(1.0), |it| it.garble_reads(1.0), Drive::blank_reads];
    for hiccup in hiccups {
        let mut rig = Rig::new(0);
        rig.put(key(0, 1), 50_000);
        rig.sync();
        hiccup(&rig.drive);
        // Noise may happen to miss every frame.
        assert!(matches!(reread(&rig), Err(_) | Ok(Condition::Sound)));
        rig.world.run_for(60 * SECOND);
        rig.drive.mend_reads();
        assert!(rig.machine.process().is_some() && !mend(&rig));
        rig.reopen_and_check();
    }
}

#[test]
fn rot_that_has_been_mended_costs_the_next_start_nothing() {
    let mut mended = 0;
    for seed in 0..100 {
        let mut rig = Rig::new(seed);
        rig.work(10 + rig.below(200));
        rig.put(key(9, 1), 4096);
        rig.sync();
        rig.world.run_for(2 * SECOND);
        for name in rig.drive.files() {
            let bytes = rig.drive.read_file(&name).unwrap();
            let offset = (rig.below(2) * rig.below(bytes.len() as u64 / 4096) * 4096) as usize;
            let end = bytes.len().min(offset + (4096 << rig.below(9)));
            match rig.below(4) {
                0 => rig.drive.break_sector(&name, if name.starts_with("wal-") { offset as u64 } else { 0 }),
                1 => rig.drive.flip_bit_at(&name, offset as u64 + rig.below(4096)),
                2 => rig.drive.zero_pages(&name, offset as u64, end - offset),
                _ => {}
            }
        }
        mended += u32::from(mend(&rig));
        rig.world.run_for(SECOND);
        assert!(rig.machine.process().is_some(), "seed {seed}: it halted");
        rig.machine.power_cut();
        rig.reopen_and_check();
    }
    assert!(mended > 50, "{mended}");
}

/// Harms each segment of files that have had some use. Mending must leave a start nothing to find.
fn mend_segments_after(harm: impl Fn(&Rig, &str, u64)) {
    for seed in 0..20 {
        let mut rig = Rig::new(seed);
        rig.work(10 + rig.below(200));
        rig.put(key(9, 1), 4096);
        rig.sync();
        rig.world.run_for(2 * SECOND);
        for name in rig.drive.files().iter().filter(|name| name.starts_with("wal-")) {
            harm(&rig, name, rig.drive.read_file(name).unwrap().len() as u64 / 4096);
        }
        assert!(mend(&rig), "seed {seed}: nothing was found");
        rig.world.run_for(SECOND);
        assert!(rig.machine.process().is_some(), "seed {seed}: it halted");
        rig.machine.power_cut();
        rig.reopen_and_check();
    }
}

#[test]
fn segments_with_more_bad_sectors_than_a_start_reads_around_are_replaced() {
    mend_segments_after(|rig, name, pages| {
        let first = rig.below(2) * rig.below(pages - 100);
        (first..first + 100).for_each(|page| rig.drive.break_sector(name, page * 4096));
    });
}

#[test]
fn segments_that_are_cut_short_are_replaced() {
    mend_segments_after(|rig, name, pages| rig.drive.cut_short(name, rig.below(2) * rig.below(pages) * 4096));
}

/// A busy writer could take a recycled one before the next reread, time after time.
#[test]
fn a_damaged_segment_is_not_recycled() {
    let mut rig = Rig::new(0);
    rig.put(key(0, 1), 4096);
    rig.sync();
    for name in rig.drive.files().iter().filter(|name| name.starts_with("wal-")) {
        rig.drive.cut_short(name, 65_536);
    }
    assert_eq!(reread(&rig), Ok(Condition::Rewriting));
    rig.world.run_for(10 * SECOND);
    assert_eq!(reread(&rig), Ok(Condition::Sound));
}
