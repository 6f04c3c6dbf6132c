//! The manifest names an era before anything is committed in it, and an older one is converted before anything else.

use std::time::Duration;

use kelpie_types::{EpochId, EraId, crc32c};
use kelpie_wal::Wal;

use crate::rig::*;

const MANIFESTS: [&str; 2] = ["wal.a", "wal.b"];

fn formats(rig: &Rig) -> [u8; 2] {
    MANIFESTS.map(|name| rig.drive.read_file(name).unwrap()[8])
}

#[test]
fn no_entry_outlasts_a_power_cut_without_its_era() {
    let epoch = EpochId { number: 9, era: EraId(7) };
    let survivals = (0..100).filter(|&seed| {
        let mut rig = Rig::new(seed);
        rig.wal.set_epoch(epoch);
        rig.put(key(1, 1), 100);
        rig.world.run_for(Duration::from_micros(seed * seed));
        rig.machine.power_cut();
        let has_entry = !rig.reopen().entries.is_empty();
        assert!(!has_entry || rig.wal.epoch() == Some(epoch), "seed {seed}");
        has_entry
    });
    assert!((1..100).contains(&survivals.count()), "the cuts all came on one side of the commit");
}

#[test]
fn a_manifest_of_format_1_is_converted_although_the_power_fails() {
    let interruptions = (0..100).filter(|&seed| {
        let mut rig = Rig::without_stamps(seed);
        rig.put(key(1, 1), 100);
        rig.sync();
        rig.world.run_for(10 * SECOND);
        rig.machine.power_cut();
        for name in MANIFESTS {
            // That format ended a byte sooner, where this one says that it has no epoch.
            let mut bytes = rig.drive.read_file(name).unwrap().to_vec();
            let length = u32::from_le_bytes(bytes[12..16].try_into().unwrap()) - 1;
            let end = 16 + length as usize;
            bytes[8] = 1;
            bytes[12..16].copy_from_slice(&length.to_le_bytes());
            let checksum = crc32c(&bytes[..end]);
            bytes[end..end + 4].copy_from_slice(&checksum.to_le_bytes());
            rig.drive.write_file(name, bytes);
        }
        let process = rig.machine.boot();
        let env = process.env();
        drop(process.spawn(Wal::open(env.rt, env.folder, env.run_dir.marker("wal"))));
        let written = rig.drive.counters().bytes_written;
        while rig.drive.counters().bytes_written == written {
            rig.world.run_for(Duration::from_micros(10));
        }
        rig.world.run_for(Duration::from_micros(seed * seed / 4));
        rig.machine.power_cut();
        let was_halfway = formats(&rig).contains(&1) && formats(&rig).contains(&2);
        let recovered = rig.reopen();
        assert!(!recovered.is_damaged() && recovered.entries == heads(&rig.model), "seed {seed}");
        assert_eq!(formats(&rig), [2, 2], "seed {seed}");
        was_halfway
    });
    assert!(interruptions.count() > 0, "no cut came between the two copies");
}
