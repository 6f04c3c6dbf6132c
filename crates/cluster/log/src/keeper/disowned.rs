//! What a keeper has dropped of another branch.
//!
//! Damage to the file can undo a removal and spare a later duty. The dropped mark and records would then pass for the new
//! branch's, and may rank above them. So the duty itself says what is not its own.

use bytes::Bytes;
use kelpie_types::codec::{self, Malformed};
use kelpie_types::{NodeId, Position};
use serde::{Deserialize, Serialize};

use super::kept::Duty;
use crate::record::{Generation, MarkHead};

/// Comes before a duty that has this, where format 9 has a random id.
const DISOWNING_TAG: NodeId = NodeId(u64::MAX - 1);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Disowned {
    /// Its position and author.
    pub mark: Option<(Position, Generation)>,
    /// The records were accepted under this or less.
    pub accepted: Option<Generation>,
}

impl Disowned {
    pub fn has_mark(&self, mark: &MarkHead) -> bool {
        self.mark == Some((mark.through, mark.author))
    }

    pub fn has_records_of(&self, accepted: Generation) -> bool {
        Some(accepted) <= self.accepted
    }

    pub fn encode_with(&self, duty: &Duty) -> Bytes {
        match *self == Self::default() {
            true => duty.encode(),
            false => [codec::encode(&(DISOWNING_TAG, self)), duty.encode()].concat().into(),
        }
    }

    pub fn decode_with_duty(bytes: &[u8]) -> Result<(Self, Duty), Malformed> {
        let (disowned, rest) = match codec::decode_prefix(bytes)? {
            (DISOWNING_TAG, rest) => codec::decode_prefix(rest)?,
            _ => (Self::default(), bytes),
        };
        Ok((disowned, Duty::decode(rest)?))
    }
}

#[cfg(test)]
mod tests {
    use kelpie_sim_env::{Drive, World};
    use kelpie_types::{Life, LogId};
    use kelpie_wal::Wal;

    use super::super::kept::Kept;
    use super::super::loading;
    use super::*;
    use crate::ancestry::BranchId;
    use crate::record::{Mark, Payload, Record, RecordKind};

    const LOG: LogId = LogId(256);
    const UNDONE: u64 = 90;

    /// A keeper of an undone branch joins the real one, and is sent a mark at `through` and a record after it. Gives the
    /// positions that it then has after a power cut, which may have erased the frame with all that.
    fn positions_after_a_start(through: u64, is_erased: bool) -> Vec<u64> {
        let world = World::new(0);
        let machine = world.machine("keeper");
        let open = || {
            let env = machine.boot().env();
            let (wal, recovered) =
                world.run(Wal::open(env.rt.clone(), env.folder, env.run_dir.marker("wal"))).unwrap();
            (loading::load(&env.rt, &wal, recovered).logs, wal)
        };
        let ((_, wal), mut kept, author) = (open(), Kept::new(LOG), Generation { round: 1, life: Life(1) });
        for (random, through) in [(1, UNDONE), (2, through)] {
            kept.join(&wal, BranchId { salvages: 0, random }, || random);
            kept.save_duty(&wal);
            let head = MarkHead { through: Position(through), author, chores: false };
            kept.set_mark(&wal, Mark { head, state: Bytes::new() });
            let (position, payload) = (Position(through + 1), Payload::default());
            let record = Record { position, author, kind: RecordKind::Data, payload };
            let accepted = Generation { round: if through == UNDONE { 1 } else { 2 }, ..author };
            kept.accept_all(&wal, vec![record], false, accepted).unwrap();
            world.run(wal.sync());
        }
        kept.save_duty(&wal);
        world.run(wal.sync());
        machine.power_cut();

        let drive = machine.drive();
        let is_used =
            |name: &String| name.starts_with("wal-") && !Drive::is_unused(&drive.read_file(name).unwrap());
        if is_erased {
            drive.zero_pages(&drive.files().into_iter().find(is_used).unwrap(), 4096, 4096);
        }
        let kept = &open().0[&LOG];
        assert!(kept.is_on(BranchId { salvages: 0, random: 2 }));
        kept.mark.iter().map(|mark| mark.through.0).chain(kept.records.keys().map(|at| at.0)).collect()
    }

    /// Bug 2200.
    #[test]
    fn damage_brings_nothing_of_another_branch_back() {
        assert_eq!(positions_after_a_start(5, true), [0; 0]);
    }

    #[test]
    fn what_the_new_branch_sends_is_kept_even_if_it_is_like_what_was_dropped() {
        for through in [5, UNDONE] {
            assert_eq!(positions_after_a_start(through, false), [through, through + 1]);
        }
    }
}
