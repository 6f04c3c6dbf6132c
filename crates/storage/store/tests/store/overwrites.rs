//! Blocks that are written over older ones: what a crash costs, and what readers see meanwhile.

use std::time::Duration;

use futures::future::join;
use kelpie_store::{ReadError, Space, WriteError};
use kelpie_types::{BLOCK_SIZE, BlockData, BlockMask, Change, Content, Coverage, Position};

use crate::rig::{Rig, START, object, self_checked, write};

/// Every third block, so that each has neighbours that the write doesn't carry.
fn scattered(position: u64, floor: u64) -> Change {
    self_checked(write(object(0), (0..48).step_by(3), position, floor))
}

fn filled(seed: u64) -> (Rig, Change) {
    let (rig, first) = (Rig::new(seed), self_checked(write(object(0), 0..48, 1, 0)));
    rig.merge(first.clone()).unwrap();
    rig.rest();
    (rig, first)
}

#[test]
fn a_torn_write_harms_only_what_it_carried_and_only_until_it_is_repeated() {
    let (a, mut torn) = (object(0), 0);
    for seed in 0..400 {
        // In half the runs a snapshot keeps the first write.
        let ((mut rig, first), floor) = (filled(seed), seed / 2 % 2);
        let (store, second) = (rig.store.clone(), scattered(2, floor));
        rig.process
            .rt()
            .spawn(async move { _ = store.merge(vec![scattered(2, floor)], Space::Normal).await });
        rig.world.run_for(Duration::from_micros(rig.world.random().below(2_000)));
        rig.power_cycle();
        // A later commit, after which no start looks at those pages again.
        if seed % 3 == 0 {
            rig.merge(write(object(1), [0], 1, 0)).unwrap();
            rig.power_cycle();
        }
        // Before anything has been read: its peers mustn't rely on this copy.
        let info = rig.store.info(a).unwrap();
        torn += u32::from(info.damaged);
        let is_merged = info.coverage.version() == Position(2);
        let mut expected = first.blocks.clone();
        expected.retain(|old| floor == 1 || old.index % 3 != 0);
        expected.extend(second.blocks.clone());
        expected.sort_by_key(|block| (block.index, block.position));
        // Reading would find the damage that the start should have, so most runs repeat the write blind.
        if seed % 5 == 0 {
            let found = rig.blocks(a);
            assert_eq!(found.len(), if is_merged { expected.len() } else { first.blocks.len() });
            for (found, right) in found.iter().zip(if is_merged { &expected } else { &first.blocks }) {
                let is_torn =
                    info.damaged && found.position == Position(2) && found.content == Content::Damaged;
                assert!(found == right || is_torn, "seed {seed}, block {}", found.index);
            }
        }
        rig.merge(second).unwrap();
        assert!(rig.blocks(a) == expected, "seed {seed}");
        assert_eq!(rig.store.damaged(), []);
        rig.assert_empties();
    }
    assert!(torn > 20, "only {torn} runs tore a write");
}

#[test]
fn a_read_beside_an_overwrite_is_never_told_of_damage() {
    for (seed, floor) in (0..200).zip([0, 0, 1, 1].into_iter().cycle()) {
        let ((rig, first), a) = (filled(seed), object(0));
        let Content::Data(old) = &first.blocks[3].content else { unreachable!() };
        let reads = async {
            while rig.store.info(a).unwrap().coverage.version() < Position(2) {
                let (read, export) = join(
                    rig.store.read(a, Position(1), &BlockMask::of_range(3..4)),
                    rig.store.export(a, &Coverage::default(), START, usize::MAX),
                )
                .await;
                assert!(
                    read == Ok(vec![old.clone()]) || (floor == 0 && read == Err(ReadError::Gone)),
                    "seed {seed}"
                );
                assert!(export.unwrap().blocks.iter().all(|block| block.content != Content::Damaged));
            }
        };
        rig.run(join(rig.store.merge(vec![scattered(2, floor)], Space::Normal), reads)).0.unwrap();
        rig.rest();
        assert_eq!(rig.store.damaged(), []);
    }
}

#[test]
fn a_snapshots_block_that_reads_badly_is_not_overwritten() {
    let (rig, first) = filled(0);
    rig.run(rig.store.read(object(0), Position(1), &BlockMask::of_range(0..1))).unwrap();
    rig.drive.garble_reads(1.0);
    rig.merge(scattered(2, 1)).unwrap();
    rig.drive.mend_reads();
    let mut found = rig.blocks(object(0));
    found.retain(|block| block.position == Position(1));
    assert!(found == first.blocks);
}

#[test]
fn a_log_that_is_older_than_the_data_never_serves_new_bytes_as_old() {
    let (mut rig, first) = filled(0);
    let log = rig.drive.files().into_iter().filter(|name| !name.starts_with("store-data"));
    let log: Vec<_> = log.map(|name| (rig.drive.read_file(&name).unwrap(), name)).collect();
    rig.merge(scattered(2, 1)).unwrap();
    rig.machine.kill();
    log.into_iter().for_each(|(bytes, name)| rig.drive.write_file(&name, bytes.to_vec()));
    rig.boot();
    let found = rig.blocks(object(0));
    assert_eq!(found.len(), first.blocks.len());
    assert!(
        found.iter().zip(&first.blocks).all(|(found, old)| found == old || found.content == Content::Damaged)
    );
}

#[test]
pub fn what_a_start_finds_whole_outlives_a_power_cut() {
    for seed in 0..100 {
        let (mut rig, _) = filled(seed);
        let store = rig.store.clone();
        rig.process.rt().spawn(async move { _ = store.merge(vec![scattered(2, 0)], Space::Normal).await });
        rig.world.run_for(Duration::from_micros(rig.world.random().below(2_000)));
        rig.machine.kill();
        rig.boot();
        // On the strength of this, a peer may drop its own copy.
        let found = rig.blocks(object(0));
        rig.machine.power_cut_losing_all();
        rig.boot();
        assert!(rig.blocks(object(0)) == found, "seed {seed}");
    }
}

#[test]
fn overwrites_that_partly_find_the_drive_full_are_durable_once_repeated() {
    let (mut rig, _) = filled(0);
    // As on a file system that copies on write, one of the pages needs room again.
    let file = rig.run(rig.process.env().folder.open("store-data-0")).unwrap();
    rig.run(file.punch(45 * BLOCK_SIZE as u64, BLOCK_SIZE as u64)).unwrap();
    rig.run(file.sync()).unwrap();
    rig.drive.set_capacity(rig.drive.used_space());
    assert_eq!(rig.run(rig.store.merge(vec![scattered(2, 0)], Space::Reserve)), Err(WriteError::Full));
    assert_eq!(rig.store.damaged(), [object(0)]);
    rig.drive.mend();
    rig.merge(scattered(2, 0)).unwrap();
    let found = rig.blocks(object(0));
    rig.machine.power_cut_losing_all();
    rig.boot();
    assert!(rig.blocks(object(0)) == found && rig.store.damaged().is_empty());
}

// Known issue: bug 4202.
#[test]
#[should_panic(expected = "an old version passes for the new one")]
fn a_cut_overwrite_is_noticed_although_its_guest_has_given_it_both_of_the_old_checksums() {
    // The product of the two polynomials adds nothing to either checksum, wherever it is.
    let (castagnoli, autosar) = (0x1_05ec_76f1_u128, 0x1_91be_6a5f_u128);
    let product = (0..33).filter(|bit| autosar >> bit & 1 == 1).fold(0, |sum, bit| sum ^ castagnoli << bit);
    let version = |position: u64| {
        let (mut change, mut bytes) = (write(object(0), [0], position, 0), vec![0; BLOCK_SIZE]);
        bytes[16 * position as usize..][..16].copy_from_slice(&product.to_le_bytes());
        change.blocks[0].content = Content::Data(BlockData::new(object(0), 0, bytes.into()));
        change
    };
    for seed in 0..100 {
        let mut rig = Rig::new(seed);
        rig.merge(version(1)).unwrap();
        let (store, second) = (rig.store.clone(), version(2));
        rig.process.rt().spawn(async move { store.merge(vec![second], Space::Normal).await.unwrap() });
        rig.world.run_for(Duration::from_micros(20 * seed));
        rig.power_cycle();
        for block in rig.blocks(object(0)).into_iter().filter(|it| it.content != Content::Damaged) {
            assert!(block == version(block.position.0).blocks[0], "an old version passes for the new one");
        }
    }
}
