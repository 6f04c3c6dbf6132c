//! Nothing that was synced is lost in silence.

use kelpie_sim_env::Drive;
use kelpie_types::{LogId, Position};
use kelpie_wal::{ReadError, Recovered};

use crate::rig::{MIB, Rig, SECOND, heads, key};

/// A stopped node, all of whose operations are durable and sealed.
fn used_rig(seed: u64) -> Rig {
    let mut rig = Rig::new(seed);
    rig.work(10 + rig.below(300));
    rig.put(key(9, 1), 4096);
    rig.sync();
    rig.world.run_for(2 * SECOND);
    rig.machine.kill();
    rig
}

/// No read may give the wrong body for a head. Says whether anything was lost.
fn has_lost_something(rig: &Rig, recovered: &Recovered) -> bool {
    let mut lost = recovered.entries != heads(&rig.model);
    for (key, head) in &recovered.entries {
        match (rig.read(*key), rig.model.get(key)) {
            (Err(ReadError::Damaged), _) => lost = true,
            (Err(ReadError::Unreadable), _) => panic!("the drive reads well"),
            (Ok(body), Some(latest)) if latest.0 == head => assert!(body.as_ref() == Some(&latest.1)),
            (Ok(body), _) => assert!(body.is_some()),
        }
    }
    lost
}

#[test]
fn one_flipped_bit_costs_at_most_a_body_and_is_reported_exactly_then() {
    let mut reports = 0;
    for seed in 0..300 {
        let mut rig = used_rig(seed);
        rig.drive.flip_bit("wal").unwrap();
        let recovered = rig.reopen();
        assert!(recovered.entries == heads(&rig.model), "seed {seed}");
        assert_eq!(recovered.is_damaged(), has_lost_something(&rig, &recovered), "seed {seed}");
        reports += u32::from(recovered.is_damaged());
    }
    assert!((20..280).contains(&reports), "{reports}");
}

#[test]
fn a_damaged_body_spoils_none_of_the_others_that_share_its_read() {
    let mut rig = Rig::new(0);
    (0..9).for_each(|position| rig.put(key(1, position), 4096));
    rig.sync();
    let read_before = rig.drive.counters().bytes_read;
    rig.check_bodies(1, 9);
    assert!(rig.drive.counters().bytes_read - read_before <= 10 * 4096, "they were read one by one");

    let body = &rig.model[&key(1, 4)].1;
    let find = |name: String| Some((rig.drive.find_in_payload(&name, body)?, name));
    let (offset, name) = rig.drive.files().into_iter().find_map(find).unwrap();
    rig.drive.flip_bit_at(&name, offset);
    let found = rig.world.run(rig.wal.read_all(LogId(1), &[3, 4, 5].map(Position)));
    let intact = |position| Ok(Some(rig.model[&key(1, position)].1.clone()));
    assert!(found == [intact(3), Err(ReadError::Damaged), intact(5)]);
}

fn vandalise(rig: &Rig) {
    let files = rig.drive.files();
    let Some(name) = files.get(rig.below(files.len() as u64) as usize) else { return };
    let mut bytes = rig.drive.read_file(name).unwrap().to_vec();
    let start = rig.below(2) as usize * rig.below(bytes.len() as u64) as usize;
    let end = bytes.len().min(start + (512 << rig.below(13)));
    match rig.below(4) {
        0 => return rig.drive.remove_file(name),
        1 => bytes.truncate(start),
        2 => bytes[start..end].fill(0),
        _ => bytes[start..end].copy_from_slice(&rig.world.random().bytes(end - start)),
    }
    rig.drive.write_file(name, bytes);
}

#[test]
fn any_loss_is_reported_until_it_has_been_noted_and_repaired() {
    let mut losses = 0;
    for seed in 0..300 {
        let mut rig = used_rig(seed);
        (0..=rig.below(4)).for_each(|_| vandalise(&rig));
        let recovered = rig.reopen();
        let lost = has_lost_something(&rig, &recovered);
        assert!(recovered.is_damaged() || !lost, "seed {seed}");
        losses += u32::from(lost);

        rig.world.run_for(SECOND * rig.below(3) as u32 / 100);
        rig.machine.power_cut();
        let again = rig.reopen();
        assert!(
            again.is_damaged() == recovered.is_damaged() && again.entries == recovered.entries,
            "seed {seed}"
        );

        rig.wal.have_noted_dropped();
        (0..10).for_each(|log| rig.remove(log, 0, u64::MAX));
        rig.put(key(1, 1), 100_000);
        rig.sync();
        rig.world.run_for(5 * SECOND);
        rig.reopen_and_check();
    }
    assert!(losses > 50, "{losses}");
}

/// The last frame is synced but not sealed, so its loss would pass for a torn write.
#[test]
fn a_bad_sector_is_read_around_and_any_loss_to_it_is_reported() {
    let (mut losses, mut harmless) = (0, 0);
    for seed in 0..100 {
        let mut rig = Rig::new(seed);
        rig.work(rig.below(2) * rig.below(60));
        rig.put(key(9, 1), rig.below(9000));
        rig.sync();
        rig.machine.kill();
        let mut used = Vec::new();
        for name in rig.drive.files().into_iter().filter(|name| name.starts_with("wal")) {
            let bytes = rig.drive.read_file(&name).unwrap();
            let pages =
                (0..).step_by(4096).zip(bytes.chunks(4096)).filter(|(_, page)| !Drive::is_unused(page));
            used.extend(pages.map(|(offset, _)| (name.clone(), offset)));
        }
        let (name, offset) = rig.world.random().pick(&used);
        rig.drive.break_sector(name, *offset);
        let recovered = rig.reopen();
        let lost = has_lost_something(&rig, &recovered);
        assert!(recovered.is_damaged() || !lost, "seed {seed}");
        losses += u32::from(lost);
        harmless += u32::from(!recovered.is_damaged());
    }
    assert!(losses > 10 && harmless > 10, "{losses} {harmless}");
}

#[test]
fn losing_both_manifests_is_damage() {
    let mut rig = used_rig(0);
    rig.drive.remove_file("wal.a");
    rig.drive.remove_file("wal.b");
    let recovered = rig.reopen();
    assert!(recovered.is_damaged() && recovered.entries.is_empty());
}

#[test]
fn a_damaged_body_stays_damaged_when_it_is_moved() {
    let mut rig = Rig::new(0);
    rig.put(key(0, 1), 5000);
    rig.put(key(0, 2), 5000);
    rig.sync();
    let holds_it =
        |name: &&String| name.starts_with("wal-") && !Drive::is_unused(&rig.drive.read_file(name).unwrap());
    let name = rig.drive.files().iter().find(holds_it).unwrap().clone();
    rig.drive.flip_bit_at(&name, 2000);
    let first_page = rig.drive.read_file(&name).unwrap().slice(..4096);
    assert_eq!(rig.read(key(0, 1)), Err(ReadError::Damaged));

    while rig.drive.read_file(&name).is_some_and(|bytes| bytes[..4096] == first_page) {
        rig.put(key(1, 1), MIB / 4);
        rig.sync();
        assert!(rig.world.elapsed() < 60 * SECOND, "the segment was never recycled");
    }
    assert_eq!(rig.read(key(0, 1)), Err(ReadError::Damaged));
    let recovered = rig.reopen();
    assert!(recovered.is_damaged() && recovered.entries == heads(&rig.model));
    assert_eq!(rig.read(key(0, 1)), Err(ReadError::Damaged));
    rig.check_body(key(0, 2));
}
