//! Reads that go wrong for a while cost nothing that the drive still has.

use kelpie_sim_env::Drive;
use kelpie_wal::{ReadError, Wal};

use crate::rig::{MIB, Rig, SECOND, key};

const HICCUPS: [fn(&Drive); 3] =
    [|drive| drive.fail_reads(1.0), |drive| drive.garble_reads(1.0), Drive::blank_reads];

#[test]
fn neither_a_read_nor_the_cleaner_writes_a_body_off() {
    for hiccup in HICCUPS {
        let mut rig = Rig::new(0);
        rig.put(key(0, 1), 50_000);
        rig.sync();
        hiccup(&rig.drive);
        // Noise may happen to fall beside the body.
        let whole = Ok(Some(rig.model[&key(0, 1)].1.clone()));
        let failure = (0..100).map(|_| rig.read(key(0, 1))).find(|outcome| *outcome != whole);
        assert!(failure == Some(Err(ReadError::Unreadable)));
        for _ in 0..400 {
            rig.put(key(1, 1), MIB / 4);
            rig.sync();
        }
        rig.world.run_for(15 * SECOND);
        rig.drive.mend_reads();
        rig.world.run_for(60 * SECOND);
        assert!(rig.machine.process().is_some());
        rig.check_body(key(0, 1));
        rig.reopen_and_check();
    }
}

#[test]
fn a_body_that_stays_unreadable_halts_the_node() {
    let mut rig = Rig::new(0);
    rig.put(key(0, 1), 5000);
    rig.sync();
    rig.drive.fail_reads(1.0);
    let (process, wal) = (rig.machine.process().unwrap(), rig.wal.clone());
    let reading = process.spawn(async move {
        for _ in 0..1000 {
            assert_eq!(wal.read(key(0, 1)).await, Err(ReadError::Unreadable));
        }
    });
    assert_eq!(rig.world.run(reading), None);
    assert!(process.halt_reason().is_some_and(|reason| reason.contains("can't read")));
    rig.drive.mend_reads();
    rig.reopen_and_check();
}

#[test]
fn opening_during_bad_reads_drops_nothing() {
    let mut opened = 0;
    for seed in 0..60 {
        let mut rig = Rig::new(seed);
        rig.work(50);
        rig.put(key(9, 1), 100_000);
        rig.sync();
        let env = rig.machine.boot().env();
        [Drive::fail_reads, Drive::garble_reads][seed as usize % 2](&rig.drive, 0.4);
        opened += rig.world.run(Wal::open(env.rt, env.folder, env.run_dir.marker("wal"))).is_ok() as u32;
        rig.drive.mend_reads();
        rig.reopen_and_check();
    }
    assert!((1..60).contains(&opened), "{opened}");
}
