//! What a disk's state keeps of a salvage of its log.

use std::collections::BTreeSet;

use kelpie_types::{DiskId, ObjectId, Position};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvaged {
    /// Of its record.
    pub position: Position,
    /// How many positions the log skips, before it takes another write.
    pub leap: u64,
    /// Lost records may have given clones their holds, and the catalog is yet to be asked which.
    pub may_lack_holds: bool,
    /// The clones that turned out to have no hold. Their very snapshot may have been lost, so nothing says what
    /// they need, and they hold every object from before the leap.
    pub holds: BTreeSet<DiskId>,
}

impl Salvaged {
    /// The first position that no lost record can have had.
    pub fn first_new_position(&self) -> Position {
        Position(self.position.0.saturating_add(self.leap))
    }

    pub(crate) fn is_held(&self) -> bool {
        self.may_lack_holds || !self.holds.is_empty()
    }

    /// Whether a clone may need the object, whatever the disk's own inodes say.
    pub(crate) fn keeps(&self, object: ObjectId) -> bool {
        self.is_held() && !object.is_staged() && object.birth < self.first_new_position()
    }
}
