//! What an operator does with `--chores`, while the guest carries on.

use fastrand::Rng;

use super::{Estate, Lane};
use crate::history::{Kind, Op, SECOND, Snapshot, Volume};
use crate::record::command::{Evidence, Verdict};
use crate::record::sleep_ms;
use crate::sector::{BLOCK, MIB, SECTOR};

/// Disks stop growing at this many times their first size.
const MOST_GROWTH: u32 = 2;

impl Lane {
    pub(super) fn do_chore(&self, estate: &mut Estate, volume: &Volume, rng: &mut Rng) {
        match (rng.u32(0..6), rng.choice(&estate.snapshots)) {
            _ if estate.shares => {
                estate.shares = false;
                self.recorder.command(&format!("disk flatten {}", volume.name), None, rng);
            }
            (0, Some(snapshot)) => self.deface(snapshot, rng),
            (1 | 2, Some(snapshot)) => self.recorder.export(snapshot, rng),
            (3, _) => self.import_aside(rng),
            _ => self.grow(estate, volume, rng),
        }
    }

    fn grow(&self, estate: &mut Estate, volume: &Volume, rng: &mut Rng) {
        let sectors = estate.largest.max(volume.sectors) + rng.u32(1..=5) * MIB;
        if sectors > MOST_GROWTH * self.recorder.first_sectors() {
            return;
        }
        estate.largest = sectors;
        let line = format!("disk resize {} --size {}M", volume.name, sectors / MIB);
        let evidence = Evidence::size(&volume.name, u64::from(sectors) * SECTOR as u64);
        if let Verdict::Done(_) = self.recorder.command(&line, evidence, rng) {
            *self.current.lock().unwrap() = Some(Volume { sectors, ..volume.clone() });
        }
    }

    /// Imports a disk, reads it and deletes it.
    fn import_aside(&self, rng: &mut Rng) {
        let aside = Lane::new(self.recorder.clone(), self.index, None);
        aside.import(self.new_name(), rng);
        if let Some(volume) = aside.current() {
            aside.read((&volume).into(), None, rng);
            aside.delete_disk(&volume, rng);
        }
    }

    /// Tries to change a snapshot, which must fail.
    fn deface(&self, snapshot: &Snapshot, rng: &mut Rng) {
        let Some(session) = self.open(snapshot.into(), None, rng) else { return };
        for kind in [Kind::Write, Kind::Trim, Kind::WriteZeroes] {
            session.submit(Op { kind, fua: false, first: 0, count: BLOCK });
        }
        while session.waiting().is_some_and(|waited| waited < SECOND) {
            sleep_ms(10);
        }
        session.close();
    }
}
