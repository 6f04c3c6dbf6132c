//! A shard's checkpoint, in this format and in those that were released before.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use kelpie_types::codec::{self, Malformed};
use kelpie_types::{Branch, DiskId, Recent};
use serde::Deserialize;

use super::ids::Ids;
use super::naming::Naming;
use super::{Entry, Phase, Shard, SinceFormat12};
use crate::messages::{Draft, Listing};

/// Format 9 has no tag. It begins with a disk's id, whose first byte is 128 or more.
const FORMAT: u8 = 10;
/// The same, and then a [`SinceFormat12`].
const FORMAT_WITH_DIGESTS: u8 = 12;

#[derive(Deserialize)]
struct EntryV9 {
    phase: Phase,
    draft: Draft,
    listing: Listing,
    ticket: Option<u64>,
    stale_since: Option<u16>,
}

#[derive(Deserialize)]
struct ShardV9 {
    next: DiskId,
    entries: BTreeMap<DiskId, EntryV9>,
    names: BTreeMap<String, DiskId>,
    removals: Recent,
    in_doubt: Vec<Range<DiskId>>,
    deletions: VecDeque<(DiskId, u64)>,
}

impl From<ShardV9> for Shard {
    fn from(ShardV9 { next, entries, names, removals, in_doubt, deletions }: ShardV9) -> Self {
        let convert = |EntryV9 { phase, draft, listing, ticket, stale_since }| Entry {
            phase,
            draft,
            listing,
            branch: Branch::ZERO,
            ticket,
            unconfirmed_since: stale_since,
        };
        let entries = entries.into_iter().map(|(disk, entry)| (disk, convert(entry))).collect();
        Self {
            ids: Ids::of_format_9(next, &in_doubt),
            entries,
            names,
            removals,
            deletions,
            naming: Naming::default(),
            newer: SinceFormat12::default(),
        }
    }
}

impl Shard {
    pub fn encode(&self) -> Bytes {
        match self.newer == SinceFormat12::default() {
            true => codec::encode(&(FORMAT, self)),
            false => codec::encode(&(FORMAT_WITH_DIGESTS, self, &self.newer)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        match bytes {
            [FORMAT, rest @ ..] => codec::decode(rest),
            [FORMAT_WITH_DIGESTS, rest @ ..] => {
                codec::decode(rest).map(|(shard, newer)| Self { newer, ..shard })
            }
            _ => codec::decode::<ShardV9>(bytes).map(Self::from),
        }
    }
}
