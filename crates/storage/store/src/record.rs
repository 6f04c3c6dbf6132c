//! What the log holds. Replaying any stretch of commits that runs to the log's end gives a true, if
//! partial, picture: records about a copy whose state lies before the stretch are ignored.

use kelpie_types::{ClusterId, ObjectId};
use serde::{Deserialize, Serialize, Serializer};

use crate::CopyInfo;
use crate::pages::{MIB, PAGES_MAX, Run};
use crate::root::Root;
use crate::spare::{REGION, REGION_BYTES};

/// Far more than a commit ever frees or takes in one piece.
const RUN_LENGTH_MAX: u64 = (1 << 20) * MIB;

#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    /// A whole copy.
    State {
        info: CopyInfo,
        #[serde(serialize_with = "as_bytes")]
        root: &'a [u8],
    },
    /// A change to a copy: what it is now, and the edits to its map.
    Delta {
        info: CopyInfo,
        #[serde(serialize_with = "as_bytes")]
        edits: &'a [u8],
    },
    Removed(ObjectId),
    /// Data pages that nothing names, but which still take room on the drive.
    Spare(Vec<Run>),
    /// Data pages that have been put to use, or given back to the file system.
    Taken(Vec<Run>),
    /// Ends every commit.
    Totals(Totals),
    /// Begins a commit that didn't wait for its blocks. If it is the last, it counts only if they are all there.
    Unverified,
    /// Pages that this commit's edits name, and that are overwritten only once it is durable. The writer's
    /// next commit shows that they have been.
    Overwrites(Vec<u64>),
    /// Spare pages of one region, a bit for each.
    SpareBits {
        region: u64,
        #[serde(serialize_with = "as_bytes")]
        bits: &'a [u8],
    },
    /// Is in every commit of a store that has been labelled, since the log can be copied without the head.
    Cluster(ClusterId),
}

/// Otherwise they would be encoded one at a time.
fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// No data page from here on has ever been used.
    pub frontier: u64,
    /// Data pages that copies name.
    pub used: u64,
}

impl<'a> Record<'a> {
    pub fn append_to(&self, commit: &mut Vec<u8>) {
        postcard::to_io(self, commit).expect("records have no unsized sequences");
    }

    /// Whether its numbers are safe to add up and to allocate by.
    fn is_possible(&self) -> bool {
        match self {
            Self::Spare(runs) | Self::Taken(runs) => {
                runs.iter().all(|run| run.start < PAGES_MAX && run.length <= RUN_LENGTH_MAX)
            }
            Self::SpareBits { region, bits } => *region < PAGES_MAX / REGION && bits.len() == REGION_BYTES,
            Self::Totals(totals) => totals.frontier.max(totals.used) < PAGES_MAX,
            Self::State { root, .. } => Root::checked(root).is_some(),
            Self::Delta { .. }
            | Self::Removed(_)
            | Self::Unverified
            | Self::Overwrites(_)
            | Self::Cluster(_) => true,
        }
    }

    /// The records of a commit, each with its bytes, ending with `None` at one that is malformed.
    pub fn parse(mut rest: &'a [u8]) -> impl Iterator<Item = Option<(Self, &'a [u8])>> {
        std::iter::from_fn(move || {
            let before = Some(std::mem::take(&mut rest)).filter(|before| !before.is_empty())?;
            let decoded = postcard::take_from_bytes::<Self>(before).ok();
            Some(decoded.filter(|(record, _)| record.is_possible()).map(|(record, after)| {
                rest = after;
                (record, &before[..before.len() - after.len()])
            }))
        })
    }

    /// The records of a commit that is known to be well formed.
    pub fn all_of(commit: &'a [u8]) -> impl Iterator<Item = Self> {
        Self::parse(commit).map(|parsed| parsed.expect("it is well formed").0)
    }

    pub fn delta_of(&self) -> Option<ObjectId> {
        if let Self::Delta { info, .. } = self { Some(info.object) } else { None }
    }

    /// The copy that it is about, and the encoded edits that it brings.
    pub fn edits(&self) -> Option<(ObjectId, &'a [u8])> {
        match *self {
            Self::State { ref info, root } => Some((info.object, Root::of(root).edits)),
            Self::Delta { ref info, edits } => Some((info.object, edits)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::codec;

    use super::*;

    #[test]
    fn impossible_numbers_make_a_record_malformed() {
        let parses = |record: Record| Record::parse(&codec::encode(&record)).all(|parsed| parsed.is_some());
        assert!(parses(Record::Spare(vec![Run { start: 7, length: 7 }])));
        assert!(!parses(Record::Spare(vec![Run { start: u64::MAX, length: 7 }])));
        assert!(!parses(Record::Taken(vec![Run { start: 7, length: 1 << 40 }])));
        assert!(!parses(Record::Totals(Totals { frontier: 7, used: u64::MAX })));
        assert!(!parses(Record::SpareBits { region: u64::MAX, bits: &[0; REGION_BYTES] }));
    }
}
