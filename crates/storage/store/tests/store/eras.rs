//! The head names the epoch in which the store last changed, and an older head is converted before anything else.

use std::time::Duration;

use kelpie_store::{Space, Store};
use kelpie_types::{EpochId, EraId, NodeId, Provenance, crc32c};

use crate::rig::*;

const HEADS: [&str; 2] = ["store-head-a", "store-head-b"];

fn formats(rig: &Rig) -> [u8; 2] {
    HEADS.map(|name| rig.drive.read_file(name).unwrap()[8])
}

#[test]
fn no_change_outlasts_a_power_cut_without_its_epoch() {
    let epoch = Provenance { epoch: EpochId { number: 9, era: EraId(7) }, node: NodeId(3) };
    let survivals = (0..200).filter(|&seed| {
        let mut rig = Rig::new(seed);
        rig.rest();
        let before = rig.drive.counters().bytes_written;
        rig.store.set_epoch(epoch);
        rig.rest();
        assert_eq!(rig.drive.counters().bytes_written, before, "an idle store wrote");
        let store = rig.store.clone();
        drop(
            rig.process
                .spawn(async move { store.merge(vec![write(object(0), 0..4, 1, 0)], Space::Normal).await }),
        );
        rig.world.run_for(Duration::from_micros(seed * seed / 4));
        rig.power_cycle();
        let has_changed = rig.store.usage().objects > 0;
        assert!(!has_changed || rig.store.epoch() == Some(epoch), "seed {seed}");
        has_changed
    });
    assert!((1..200).contains(&survivals.count()), "the cuts all came on one side of the commit");
}

#[test]
fn a_head_of_format_3_is_converted_although_the_power_fails() {
    let interruptions = (0..100).filter(|&seed| {
        let mut rig = Rig::new(seed);
        rig.merge(write(object(0), 0..4, 1, 0)).unwrap();
        let blocks = rig.blocks(object(0));
        rig.machine.power_cut();
        for name in HEADS {
            let mut head = rig.drive.read_file(name).unwrap().to_vec();
            for sector in head.chunks_mut(512) {
                sector[8] = 3;
                let checksum = crc32c(&sector[..20]);
                sector[20..24].copy_from_slice(&checksum.to_le_bytes());
            }
            rig.drive.write_file(name, head);
        }
        let process = rig.machine.boot();
        drop(process.spawn(Store::open(process.env().rt, process.env().folder, rig.options)));
        rig.world.run_for(Duration::from_micros(seed * seed));
        rig.machine.power_cut();
        let was_halfway = formats(&rig) == [4, 3];
        rig.boot();
        assert_eq!((formats(&rig), rig.blocks(object(0))), ([4, 4], blocks), "seed {seed}");
        was_halfway
    });
    assert!(interruptions.count() > 0, "no cut came between the two heads");
}
