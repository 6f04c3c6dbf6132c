//! Damage in chosen places, and what it costs.

use kelpie_sim_env::Drive;
use kelpie_store::{OpenError, ReadError, Space, Store};
use kelpie_types::{BLOCK_SIZE, BlockMask, Position, crc32c};

use crate::rig::{Rig, data, object, write};

#[test]
fn a_bad_block_is_durably_marked_and_then_repaired() {
    let (mut rig, a) = (Rig::new(0), object(0));
    rig.merge(write(a, [7], 1, 0)).unwrap();
    rig.drive.flip_bit("store-data").unwrap();
    let mask = BlockMask::of_range(7..8);
    assert_eq!(rig.run(rig.store.read(a, Position(1), &mask)), Err(ReadError::Damaged));
    rig.power_cycle();
    assert_eq!(
        (rig.store.damaged(), rig.run(rig.store.damaged_blocks(a))),
        (vec![a], vec![(7, Position(1))])
    );
    rig.merge(write(a, [7], 1, 0)).unwrap();
    assert_eq!(rig.run(rig.store.read(a, Position(1), &mask)), Ok(vec![data(a, 7, 1)]));
    assert_eq!(rig.store.damaged(), []);
    assert!(rig.store.usage().used_bytes < 2 * 4096, "the bad page is freed once it is replaced");
    rig.assert_empties();
}

#[test]
fn scrubbing_mends_either_mirror_of_the_log() {
    let (mut rig, a) = (Rig::new(0), object(0));
    rig.merge(write(a, [0], 1, 0)).unwrap();
    for name in ["store-log-b-0", "store-log-a-0"].repeat(2) {
        rig.rest();
        let bytes = rig.drive.read_file(name).unwrap();
        let used = (0..bytes.len()).step_by(4096).filter(|&at| bytes[at..at + 12] != [0; 12]);
        used.for_each(|at| rig.drive.flip_bit_at(name, at as u64));
        rig.run(rig.store.verify(a)).unwrap();
    }
    rig.power_cycle();
    assert_eq!(rig.blocks(a), write(a, [0], 1, 0).blocks);
}

fn newest_log_page(drive: &Drive) -> u64 {
    let log = drive.read_file("store-log-a-0").unwrap();
    (log.iter().rposition(|&byte| byte != 0).unwrap() / BLOCK_SIZE * BLOCK_SIZE) as u64
}

/// The second mirror is synced only now and then, so after a power cut the first has the newest pages alone.
#[test]
fn a_bad_sector_in_the_logs_newest_page_costs_no_more_than_a_flipped_bit() {
    let spoilers: [fn(&Drive, u64); 3] = [
        |drive, at| drive.flip_bit_at("store-log-a-0", at),
        |drive, at| drive.break_sector("store-log-a-0", at),
        |drive, at| ["store-log-a-0", "store-log-b-0"].iter().for_each(|name| drive.break_sector(name, at)),
    ];
    for spoil in spoilers {
        let mut rig = Rig::new(0);
        rig.merge(write(object(1), 0..8, 1, 0)).unwrap();
        rig.rest();
        rig.merge(write(object(2), [0], 1, 0)).unwrap();
        rig.machine.power_cut_losing_all();
        spoil(&rig.drive, newest_log_page(&rig.drive));
        rig.boot();
        rig.merge(write(object(2), [0], 1, 0)).unwrap();
        rig.power_cycle();
        assert_eq!(rig.blocks(object(1)), write(object(1), 0..8, 1, 0).blocks);
        assert_eq!(rig.blocks(object(2)), write(object(2), [0], 1, 0).blocks);
    }
}

#[test]
fn bad_sectors_far_from_the_logs_end_do_not_cut_it() {
    let rig = Rig::new(0);
    rig.merge(write(object(0), [0], 1, 0)).unwrap();
    let early = newest_log_page(&rig.drive);
    (1..80).for_each(|slot| rig.merge(write(object(slot), [0], 1, 0)).unwrap());
    rig.machine.kill();
    let before = rig.drive.read_file("store-log-a-0");
    ["store-log-a-0", "store-log-b-0"].iter().for_each(|name| rig.drive.break_sector(name, early));
    let env = rig.machine.boot().env();
    assert!(rig.run(Store::open(env.rt, env.folder, rig.options)).is_err());
    assert!(rig.drive.read_file("store-log-a-0") == before);
}

#[test]
fn a_copy_whose_map_is_lost_is_forgotten_alone() {
    let (mut rig, a, b) = (Rig::new(0), object(0), object(1));
    rig.merge(write(a, 0..1024, 1, 0)).unwrap();
    // Enough commits for a pass, which gives the large map a base in the data file.
    (1..400).for_each(|position| rig.merge(write(b, [], position, 0)).unwrap());
    // A map that is still in memory would simply be written again.
    rig.rest();
    rig.power_cycle();
    let bytes = rig.drive.read_file("store-data-0").unwrap();
    let is_block = |page: &[u8]| page[..16] == page[16..32] && page[..16] == page[4080..];
    for (number, _) in bytes.chunks(4096).enumerate().filter(|(_, page)| !is_block(page)) {
        rig.drive.flip_bit_at("store-data-0", number as u64 * 4096);
    }
    assert_eq!(rig.run(rig.store.verify(a)), Err(ReadError::Unknown));
    assert_eq!((rig.store.take_forgotten(), rig.store.take_forgotten()), (vec![a], vec![]));
    rig.rest();
    rig.power_cycle();
    assert_eq!((rig.store.info(a), rig.store.usage().objects), (None, 1));
}

#[test]
fn a_failed_write_or_fsync_halts_the_node() {
    for fail in [Drive::fail_writes, Drive::fail_syncs] {
        let rig = Rig::new(0);
        fail(&rig.drive, 1.0);
        let store = rig.store.clone();
        let merge = async move { store.merge(vec![write(object(0), [0], 1, 0)], Space::Normal).await };
        assert_eq!(rig.run(rig.process.spawn(merge)), None);
        assert!(rig.process.halt_reason().is_some());
    }
}

#[test]
fn any_other_format_is_refused_and_left_alone() {
    for found in [2u32, 5] {
        let rig = Rig::new(0);
        rig.machine.kill();
        let mut head = [&b"kelpieST"[..], &found.to_le_bytes(), &[0; 8]].concat();
        head.extend(crc32c(&head).to_le_bytes());
        rig.drive.write_file("store-head-a", head.clone());
        rig.drive.write_file("store-head-b", head);
        let (env, before) = (rig.machine.boot().env(), rig.drive.counters().bytes_written);
        let opened = rig.run(Store::open(env.rt, env.folder, rig.options));
        assert_eq!(opened.err(), Some(OpenError::OtherFormat { found, supported: 4 }));
        assert_eq!(rig.drive.counters().bytes_written, before);
    }
}
