//! The branches that a disk's log has been through.
//!
//! A log that may have lost its end will use the same positions again, and holders may have blocks from those. So it
//! starts a new branch at its last checkpoint. The objects of that checkpoint are never written again, and are read
//! only at the versions that it names. Everything later, the surviving tail too, goes into objects of the new branch.

use std::collections::BTreeSet;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{Branch, DiskId, ObjectId, Position};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Action, Meta, Step};

/// Every checkpoint carries them. Forgetting one costs only a question to the disk's writer, before an audit frees
/// an object of that branch.
const PAST_BRANCHES_MAX: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Branches {
    pub current: Branch,
    /// Some that will never be written again, oldest first.
    pub past: Vec<Branch>,
    /// One of them began with an accepted loss.
    pub was_salvaged: bool,
    pub lost_holds: LostHolds,
    /// The clones that turned out to have no hold. Their very snapshot may have been lost, so nothing says what
    /// they need, and they hold every object of an earlier branch.
    pub holds: BTreeSet<DiskId>,
    /// Only until the first branch.
    pub leap: Option<Leap>,
}

/// Which clones may have had their holds in records that are lost, and are yet to be looked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LostHolds {
    #[default]
    None,
    /// Those that the catalog has.
    OfListedClones,
    /// After an accepted loss, also those that the catalog has lost. Finding them takes every node's answer.
    OfAnyClones,
}

/// A salvage in folder format 9, which had no branches and skipped positions instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leap {
    /// Of its record.
    pub position: Position,
    pub distance: u64,
}

/// The first two are the bytes of format 9's `Option`.
#[derive(Serialize, Deserialize)]
enum Stored {
    Unbranched,
    Format9 { leap: Leap, may_lack_holds: bool, holds: BTreeSet<DiskId> },
    Branched(#[serde(with = "Branches")] Branches),
}

impl Serialize for Branches {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored =
            if *self == Self::default() { Stored::Unbranched } else { Stored::Branched(self.clone()) };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Branches {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Stored::deserialize(deserializer)? {
            Stored::Unbranched => Self::default(),
            Stored::Format9 { leap, may_lack_holds, holds } => {
                let lost_holds = if may_lack_holds { LostHolds::OfAnyClones } else { LostHolds::None };
                Self { was_salvaged: true, lost_holds, holds, leap: Some(leap), ..Self::default() }
            }
            Stored::Branched(branches) => branches,
        })
    }
}

impl Branches {
    /// If not, the branch was undone, or has been forgotten, or began after this state.
    pub fn knows(&self, branch: Branch) -> bool {
        branch == self.current || self.past.contains(&branch)
    }

    pub fn may_have_gone_back(&self) -> bool {
        self.current != Branch::ZERO || self.leap.is_some()
    }

    /// Whether it was there when the log last went back, so that it may have blocks from records that were lost.
    pub fn predates_last(&self, object: ObjectId) -> bool {
        let precedes = |leap: Leap| object.birth.0 < leap.position.0.saturating_add(leap.distance);
        !object.is_staged() && (object.branch != self.current || self.leap.is_some_and(precedes))
    }

    pub fn is_held(&self) -> bool {
        self.lost_holds != LostHolds::None || !self.holds.is_empty()
    }

    /// Whether a clone may need the object, whatever the disk's own inodes say.
    pub(crate) fn keeps(&self, object: ObjectId) -> bool {
        self.is_held() && self.predates_last(object)
    }
}

impl Step {
    /// The branch that it starts, if any.
    pub fn branch(&self) -> Option<Branch> {
        if let Some(&Action::Branch { branch, .. }) = self.op.action() { Some(branch) } else { None }
    }
}

impl Meta {
    /// The branch that new objects are born in.
    pub fn branch(&self) -> Branch {
        self.branches.current
    }

    /// This checkpoint's state, ready for all the `steps` that follow it. A branch among them begins here, and not at
    /// its record: holders may have later blocks in the objects that the records before it went to.
    pub fn ready_for(&self, steps: &[Step]) -> Self {
        let mut meta = self.clone();
        for branch in steps.iter().filter_map(Step::branch).filter(|_| !broken(Rule::StayInOldBranch)) {
            let Branches { current, past, .. } = &mut meta.branches;
            past.push(std::mem::replace(current, branch));
            past.drain(..past.len().saturating_sub(PAST_BRANCHES_MAX));
            if !self.is_inode_stored() {
                meta.root.iter_mut().for_each(|root| root.branch = branch);
            }
        }
        meta
    }

    /// What the record of a branch changes, besides ids.
    pub(crate) fn note_lost_records(&mut self, is_salvage: bool) {
        let (disk, is_gone, branches) = (self.disk, self.is_gone(), &mut self.branches);
        branches.was_salvaged |= is_salvage;
        // A disk that is gone gives no holds, so none can have been lost after that.
        if !is_gone {
            let lost = if is_salvage { LostHolds::OfAnyClones } else { LostHolds::OfListedClones };
            branches.lost_holds = branches.lost_holds.max(lost);
        }
        // A clone of a snapshot that has moved to this branch names the objects that it had before.
        let has_moved = |root: ObjectId| root.disk == disk && root.branch == branches.current;
        let moved = self.snapshots.iter().filter(|snapshot| snapshot.root.is_some_and(has_moved));
        let holds: Vec<_> = moved.flat_map(|snapshot| &snapshot.holds).collect();
        branches.holds.extend(holds);
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::codec::{decode, encode};

    use super::*;

    #[test]
    fn what_format_9_stored_of_a_salvage_is_read() {
        type Salvaged = (Position, u64, bool, BTreeSet<DiskId>);
        assert_eq!(decode(&encode(&None::<Salvaged>)), Ok(Branches::default()));

        let old: Salvaged = (Position(7), 1 << 32, false, [DiskId(300)].into());
        let branches: Branches = decode(&encode(&Some(old))).unwrap();
        let born_at = |birth| ObjectId { birth: Position(birth), ..ObjectId::default() };
        assert!(branches.was_salvaged && branches.keeps(born_at(1 << 32)));
        assert!(!branches.keeps(born_at((1 << 32) + 7)));
        assert_eq!(decode(&encode(&branches)), Ok(branches));
    }
}
