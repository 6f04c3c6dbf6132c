//! What the log holds. Replaying any stretch of commits that runs to the log's end gives a true, if
//! partial, picture: records about a copy whose state lies before the stretch are ignored.

use bytes::Bytes;
use kelpie_types::{ObjectId, codec};
use serde::{Deserialize, Serialize};

use crate::CopyInfo;
use crate::log::Location;
use crate::pages::{MIB, PAGE, PAGES_MAX, Run};

/// Far more than a commit ever frees or takes in one piece.
const RUN_LENGTH_MAX: u64 = (1 << 20) * MIB;

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    State(State),
    /// A change to a copy: what it is now, and the edits to its map.
    Delta {
        info: CopyInfo,
        edits: Bytes,
    },
    Removed(ObjectId),
    /// Data pages that nothing names, but which still take room on the drive.
    Spare(Vec<Run>),
    /// Data pages that have been put to use, or given back to the file system.
    Taken(Vec<Run>),
    /// Ends every commit.
    Totals(Totals),
    /// This commit didn't wait for its blocks. If it is the last, it counts only if they are all there.
    Unverified,
}

/// A whole copy. Its map is the base, if any, with the edits applied.
#[derive(Debug, Serialize, Deserialize)]
pub struct State {
    pub info: CopyInfo,
    pub base: Option<Base>,
    pub edits: Bytes,
}

/// A map too large for the log, written twice to data pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    pub mirrors: [Vec<Run>; 2],
    pub length: usize,
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// No data page from here on has ever been used.
    pub frontier: u64,
    /// Data pages that copies name.
    pub used: u64,
}

impl Record {
    pub fn append_to(&self, commit: &mut Vec<u8>) {
        postcard::to_io(self, commit).expect("records have no unsized sequences");
    }

    /// Whether its numbers are safe to add up and to allocate by.
    fn is_possible(&self) -> bool {
        let are_possible =
            |runs: &[Run]| runs.iter().all(|run| run.start < PAGES_MAX && run.length <= RUN_LENGTH_MAX);
        match self {
            Self::Spare(runs) | Self::Taken(runs) => are_possible(runs),
            Self::Totals(totals) => totals.frontier.max(totals.used) < PAGES_MAX,
            Self::State(State { base: Some(base), .. }) => base.mirrors.iter().all(|runs| {
                let pages = (base.length as u64).div_ceil(PAGE);
                are_possible(runs) && runs.iter().map(|run| run.length).sum::<u64>() == pages
            }),
            Self::State(_) | Self::Delta { .. } | Self::Removed(_) | Self::Unverified => true,
        }
    }

    /// The records of the commit at `address`, ending with `None` at one that is malformed.
    pub fn parse(address: u64, commit: &[u8]) -> impl Iterator<Item = Option<(Record, Location)>> {
        let mut rest = commit;
        std::iter::from_fn(move || {
            let before = Some(std::mem::take(&mut rest)).filter(|before| !before.is_empty())?;
            let decoded = codec::decode_prefix::<Self>(before).ok();
            Some(decoded.filter(|(record, _)| record.is_possible()).map(|(record, after)| {
                rest = after;
                let address = address + (commit.len() - before.len()) as u64;
                (record, Location { address, length: (before.len() - after.len()) as u32 })
            }))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn impossible_numbers_make_a_record_malformed() {
        let parses =
            |record: Record| Record::parse(0, &codec::encode(&record)).all(|parsed| parsed.is_some());
        assert!(parses(Record::Spare(vec![Run { start: 7, length: 7 }])));
        assert!(!parses(Record::Spare(vec![Run { start: u64::MAX, length: 7 }])));
        assert!(!parses(Record::Taken(vec![Run { start: 7, length: 1 << 40 }])));
        assert!(!parses(Record::Totals(Totals { frontier: 7, used: u64::MAX })));
    }
}
