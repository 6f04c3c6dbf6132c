//! A log's duty as folder format 9 stored it.

use bytes::Bytes;
use kelpie_types::NodeId;
use kelpie_types::codec::{self, Malformed};
use serde::Deserialize;

use super::kept::{Duty, Stretch};
use super::pointers::FormerPeers;
use crate::ancestry::Ancestry;
use crate::record::Generation;
use crate::roster::{Roster, Seat, Stamp};
use crate::salvage::Salvage;

/// Comes before every later duty. One of format 9 begins with its keeper's id, which is random.
const LATER_FORMAT: NodeId = NodeId(u64::MAX);

#[derive(Deserialize)]
struct DutyV9 {
    _keeper: NodeId,
    tenure: Option<u64>,
    promised: Generation,
    writer: Option<NodeId>,
    roster: Option<RosterV9>,
    invited: Option<Stamp>,
    former_peers: FormerPeers,
    reaccepted: Vec<Stretch>,
}

#[derive(Deserialize)]
struct RosterV9 {
    stamp: Stamp,
    seats: Vec<Seat>,
    next: Option<Vec<Seat>>,
    is_evacuating: bool,
    epoch: u64,
    next_epoch: u64,
    provisional: bool,
    follows: Option<NodeId>,
    salvages: Vec<Salvage>,
    is_salvage_unrecorded: bool,
}

impl From<RosterV9> for Roster {
    fn from(old: RosterV9) -> Self {
        // So that a folder which a salvage did without counts for nothing. Some seat may lack an unfinished one.
        let mut ancestry = Ancestry::default();
        for (index, salvage) in old.salvages.iter().enumerate() {
            ancestry.propose(salvage.branch_in_format_9());
            if index + 1 < old.salvages.len() || !old.provisional || !old.is_salvage_unrecorded {
                ancestry.begin(salvage.branch_in_format_9());
            }
        }
        Self {
            stamp: old.stamp,
            ancestry,
            seats: old.seats,
            next: old.next,
            is_evacuating: old.is_evacuating,
            epoch: old.epoch,
            next_epoch: old.next_epoch,
            provisional: old.provisional,
            follows: old.follows,
            salvages: old.salvages,
            is_salvage_unrecorded: old.is_salvage_unrecorded,
            // A provisional roster has relabelled its seats, so it no longer shows how many were unproven.
            is_branch_unrecorded: old.is_salvage_unrecorded || old.provisional,
        }
    }
}

impl Duty {
    pub fn encode(&self) -> Bytes {
        codec::encode(&(LATER_FORMAT, self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        if let (LATER_FORMAT, rest) = codec::decode_prefix(bytes)? {
            return codec::decode(rest);
        }
        let old: DutyV9 = codec::decode(bytes)?;
        Ok(Self {
            tenure: old.tenure,
            promised: old.promised,
            writer: old.writer,
            roster: old.roster.map(Roster::from),
            joining: None,
            invited: old.invited,
            former_peers: old.former_peers,
            reaccepted: old.reaccepted,
        })
    }
}
