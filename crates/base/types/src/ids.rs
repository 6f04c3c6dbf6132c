//! A type for each kind of number, so that they can't be mixed up.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

id!(
    /// The upper half is drawn at random when a cluster is founded. The lower is zero until it has had three hosts.
    ///
    /// A founder that is rolled back to its first day may find two more hosts a second time. The lower half
    /// then tells the two clusters apart.
    ClusterId(u64), "{:016x}"
);

impl ClusterId {
    const LOWER_HALF: u64 = u32::MAX as u64;

    /// The id as it was before the cluster had three hosts.
    pub fn as_founded(self) -> Self {
        Self(self.0 & !Self::LOWER_HALF)
    }

    /// Whether the cluster has had three hosts.
    pub fn is_established(self) -> bool {
        self != self.as_founded()
    }

    /// The id from the epoch with this hash onwards, which is the first to have three hosts.
    pub fn established_by(self, epoch_hash: u64) -> Self {
        Self(self.as_founded().0 | (epoch_hash & Self::LOWER_HALF).max(1))
    }

    /// Whether the two name one cluster, perhaps before and after it had three hosts.
    pub fn matches(self, other: Self) -> bool {
        self == other || self == other.as_founded() || self.as_founded() == other
    }
}

id!(
    /// The identity of a data folder. An empty folder draws a new one.
    NodeId(u64), "{:016x}"
);
id!(
    /// One run of a node's process, drawn at random at every start.
    Life(u64), "{:016x}"
);
id!(
    /// A keeper or voter, for as long as it can prove that it has forgotten nothing. Drawn at random.
    Incarnation(u64), "{:016x}"
);
id!(
    /// A disk. Its catalog shard hands out each id once, and never one below [`DiskId::FIRST`]. It tells the
    /// disk's [layout](crate::DiskLayout).
    DiskId(u64), "d{:x}"
);
id!(
    /// A replicated log: a catalog shard's number, or a disk's id.
    LogId(u64), "log{:x}"
);
id!(
    /// A place in a log. The first record is at 1, so 0 means "before everything".
    Position(u64), "@{}"
);
id!(
    /// A stretch of a disk's history in which no position is used twice. A log that may have gone back to an earlier
    /// position draws a new one at random, so its objects never have the ids of those that it has forgotten.
    Branch(u64), "b{:016x}"
);
id!(
    /// The number of a 4 MiB stretch of a disk. Inode pages use numbers beyond any disk's end.
    Slot(u32), "s{}"
);
id!(
    /// The unit of placement and of recovery.
    Partition(u32), "p{}"
);

impl Position {
    pub const ZERO: Self = Self(0);
    /// Births from here on are of staged objects, and are no place in any log.
    pub const FIRST_STAGED: Self = Self(1 << 62);

    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Branch {
    /// Where every disk begins, and all that folder format 9 has.
    pub const ZERO: Self = Self(0);

    /// Puts the branch above another number. As a varint, that number with branch zero has the bytes of the number
    /// alone, so what was stored before there were branches needs no conversion.
    fn pack(self, number: u64) -> u128 {
        u128::from(self.0) << u64::BITS | u128::from(number)
    }

    fn unpack(packed: u128) -> (Self, u64) {
        (Self((packed >> u64::BITS) as u64), packed as u64)
    }
}

impl Slot {
    /// Where the numbers of inode pages begin.
    pub const FIRST_PAGE: Self = Self(1 << 31);
    /// The top of an inode's tree of pages.
    pub const ROOT: Self = Self(u32::MAX);

    /// The slot that a block of a disk lies in.
    pub fn of_block(block: u64) -> Self {
        Self((block / crate::BLOCKS_PER_OBJECT as u64) as u32)
    }

    /// The number, within its disk, of the slot's block at `index`.
    pub fn block(self, index: u16) -> u64 {
        u64::from(self.0) * crate::BLOCKS_PER_OBJECT as u64 + u64::from(index)
    }

    pub fn is_inode(self) -> bool {
        self >= Self::FIRST_PAGE
    }
}

impl DiskId {
    /// The logs with lower numbers are the catalog's.
    pub const FIRST: Self = Self(256);
}

impl From<DiskId> for LogId {
    fn from(disk: DiskId) -> Self {
        Self(disk.0)
    }
}

impl LogId {
    /// The disk that this log belongs to, unless it is a catalog shard's.
    pub fn disk(self) -> Option<DiskId> {
        (self.0 >= DiskId::FIRST.0).then_some(DiskId(self.0))
    }

    /// A disk's layout is about its objects alone, and has no part in this.
    pub fn partition(self) -> Partition {
        Partition::of(&(self.0 & !crate::layout::LAYOUT_MASK).to_le_bytes())
    }
}

/// An object: up to 4 MiB of one disk, or one inode page.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "PackedId", into = "PackedId")]
pub struct ObjectId {
    pub disk: DiskId,
    pub slot: Slot,
    /// The position, in the disk's log, of the record that gave birth to it.
    pub birth: Position,
    /// The branch that it was born in, and the only one that writes to it.
    pub branch: Branch,
}

type PackedId = (u128, Slot, Position);

impl From<ObjectId> for PackedId {
    fn from(ObjectId { disk, slot, birth, branch }: ObjectId) -> Self {
        (branch.pack(disk.0), slot, birth)
    }
}

impl From<PackedId> for ObjectId {
    fn from((packed, slot, birth): PackedId) -> Self {
        let (branch, disk) = Branch::unpack(packed);
        Self { disk: DiskId(disk), slot, birth, branch }
    }
}

/// What tells an object from the others of its slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Origin {
    pub birth: Position,
    pub branch: Branch,
}

impl Origin {
    pub fn object(self, disk: DiskId, slot: Slot) -> ObjectId {
        ObjectId { disk, slot, birth: self.birth, branch: self.branch }
    }

    /// The object with this origin in the slot of `other`.
    pub fn beside(self, other: ObjectId) -> ObjectId {
        self.object(other.disk, other.slot)
    }
}

impl From<Origin> for u128 {
    fn from(Origin { birth, branch }: Origin) -> Self {
        branch.pack(birth.0)
    }
}

impl From<u128> for Origin {
    fn from(packed: u128) -> Self {
        let (branch, birth) = Branch::unpack(packed);
        Self { birth: Position(birth), branch }
    }
}

impl ObjectId {
    /// Below every object of the slot, in their order.
    pub fn first_in(disk: DiskId, slot: Slot) -> Self {
        Origin::default().object(disk, slot)
    }

    pub fn origin(&self) -> Origin {
        Origin { birth: self.birth, branch: self.branch }
    }

    /// Whether it holds a large write on its way into another object.
    pub fn is_staged(&self) -> bool {
        self.birth >= Position::FIRST_STAGED
    }

    /// Depends on disk and slot alone, so a slot stays with its holders through every rebirth and branch.
    pub fn partition(&self) -> Partition {
        self.disk.partition_of(self.slot)
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}{}", self.disk, self.slot, self.birth)?;
        if self.branch == Branch::ZERO { Ok(()) } else { write!(f, "/{}", self.branch) }
    }
}

impl fmt::Debug for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    const OLD: ObjectId =
        ObjectId { disk: DiskId(u64::MAX), slot: Slot::ROOT, birth: Position(300), branch: Branch::ZERO };

    #[test]
    fn branch_zero_has_the_bytes_of_format_9() {
        assert_eq!(encode(&OLD), encode(&(OLD.disk, OLD.slot, OLD.birth)));
        assert_eq!(encode(&OLD.origin()), encode(&OLD.birth));
    }

    #[test]
    fn a_branch_survives_encoding_and_moves_nothing() {
        for branch in [0, 1, u64::MAX].map(Branch) {
            let object = ObjectId { branch, ..OLD };
            assert_eq!(decode(&encode(&object)), Ok(object));
            assert_eq!(decode(&encode(&object.origin())), Ok(object.origin()));
            assert_eq!(object.partition(), OLD.partition());
        }
    }
}
