//! Reading the record as folders of format 9 have it. The next save, which every start begins with, converts it.
//!
//! That format had no eras. After a restore that it could tell, an epoch skipped a random million numbers or more, and
//! each such gap stands for an era that is named by its first epoch. Every node converts alike, whenever it returns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use kelpie_env::Address;
use kelpie_epoch::{Epoch, Losses, Member, Settings};
use kelpie_types::{ClusterId, Era, EraId, Eras, NodeId, codec};
use serde::Deserialize;

use crate::Request;
use crate::acceptor::{Acceptor, Ballot, Proposal};
use crate::folder::Record;
use crate::ledger::{Delta, Ledger, Receipt, Stamp};

pub const FORMAT: u32 = 9;
/// A forced epoch skipped fewer numbers than this.
const RESTORE_GAP_MIN: u64 = 1_000_000;

#[derive(Deserialize)]
struct StoredV9 {
    serial: u64,
    node: NodeId,
    epoch: EpochV9,
    hash: u64,
    is_established: bool,
    changed: BTreeMap<NodeId, u64>,
    vacated: BTreeMap<String, NodeId>,
    receipts: Vec<Receipt>,
    promised: Ballot,
    accepted: Option<(Ballot, DeltaV9)>,
    abandoned_for: Option<Address>,
}

#[derive(Deserialize)]
struct EpochV9 {
    cluster: ClusterId,
    number: u64,
    members: Vec<Member>,
    voters: Vec<NodeId>,
    mass_failure: bool,
    settings: Settings,
    losses: Losses,
    removed: BTreeSet<NodeId>,
    replaced: BTreeSet<NodeId>,
    losses_accepted: u64,
    given_up: BTreeSet<String>,
    barred: BTreeSet<NodeId>,
    gaps: Vec<Range<u64>>,
}

#[derive(Deserialize)]
struct DeltaV9 {
    parent: Stamp,
    number: u64,
    members: Vec<Member>,
    gone: Vec<NodeId>,
    removed: Vec<NodeId>,
    voters: Vec<NodeId>,
    mass_failure: bool,
    settings: Settings,
    losses: Losses,
    receipt: Option<(u64, Request)>,
}

impl From<EpochV9> for Epoch {
    fn from(old: EpochV9) -> Self {
        let mut eras = Eras::default();
        for gap in &old.gaps {
            eras.begin(Era { id: EraId(gap.end), follows: gap.start.saturating_sub(1), survivors: None });
        }
        Self {
            cluster: old.cluster,
            number: old.number,
            members: old.members,
            gateways: Vec::new(),
            voters: old.voters,
            mass_failure: old.mass_failure,
            settings: old.settings,
            losses: old.losses,
            removed: old.removed,
            replaced: old.replaced,
            losses_accepted: old.losses_accepted,
            given_up: old.given_up,
            barred: old.barred,
            tokens: Default::default(),
            format: FORMAT + 1,
            releases: Default::default(),
            retired_secrets: Default::default(),
            eras,
        }
    }
}

impl From<DeltaV9> for Delta {
    fn from(old: DeltaV9) -> Self {
        Self {
            era: (old.number.saturating_sub(old.parent.number) > RESTORE_GAP_MIN)
                .then_some(EraId(old.number)),
            parent: old.parent,
            number: old.number,
            members: old.members,
            gone: old.gone,
            removed: old.removed,
            voters: old.voters,
            mass_failure: old.mass_failure,
            settings: old.settings,
            losses: old.losses,
            receipt: old.receipt,
            amendments: Vec::new(),
        }
    }
}

/// The record and its serial, unless they are impossible.
pub fn decode(payload: &[u8]) -> Option<(u64, Record)> {
    let old: StoredV9 = codec::decode(payload).ok()?;
    let ledger = Ledger::assemble(
        old.epoch.into(),
        old.hash,
        old.is_established,
        old.changed,
        old.vacated,
        old.receipts,
    )?;
    let accepted = old.accepted.map(|(ballot, delta)| Proposal { ballot, delta: Rc::new(delta.into()) });
    let record = Record {
        node: old.node,
        ledger: Rc::new(ledger),
        invitations: accepted.iter().filter_map(|proposal| proposal.delta.era).collect(),
        acceptor: Acceptor { promised: old.promised, accepted },
        abandoned_for: old.abandoned_for,
        given_up_in: Vec::new(),
    };
    Some((old.serial, record))
}

#[cfg(test)]
pub mod tests {
    use kelpie_types::{EpochId, Lineage};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::draft::Draft;

    const GAP: Range<u64> = 6..3_000_006;
    const BALLOT: Ballot = Ballot { round: 4, nonce: 5 };

    /// What a voter would have stored in an epoch with this number, having accepted a proposal for the `next`.
    pub fn sample(number: u64, gaps: &[Range<u64>], next: u64) -> (Vec<u8>, u64) {
        let ledger = Ledger::sample(5, 1);
        let mut delta = Draft::new(&ledger).finish(|_| false);
        (delta.parent.number, delta.number) = (number, next);
        let Delta { parent, members, gone, removed, voters, settings, losses, receipt, .. } = &delta;
        let delta = (parent, next, members, gone, removed, voters, false, settings, losses, receipt);
        // Postcard writes an empty list, a zero and a `None` alike.
        let epoch =
            (ledger.cluster, number, &ledger.members, voters, false, settings, losses, [0u8; 5], gaps);
        let stored =
            (7u64, NodeId(3), epoch, parent.hash, true, [0u8; 3], BALLOT, Some((BALLOT, delta)), 0u8);
        (codec::encode(&stored).to_vec(), xxh3_64(&codec::encode(&delta)))
    }

    fn record(number: u64, gaps: &[Range<u64>], next: u64) -> Record {
        decode(&sample(number, gaps, next).0).expect("it is possible").1
    }

    #[test]
    fn the_strays_of_a_past_restore_stay_refused() {
        let restored = record(GAP.end, &[GAP], GAP.end + 1).ledger;
        let lineage = |number, gaps: &[_]| restored.lineage(record(number, gaps, number + 1).ledger.id());
        assert_eq!((lineage(5, &[]), lineage(6, &[])), (Lineage::Ancestor, Lineage::Undone));
        assert_eq!(lineage(GAP.end + 9, &[GAP]), Lineage::Ahead);
        for end in [1_000_006, 9_000_006] {
            let other_restore = GAP.start..end;
            assert_eq!(lineage(end, &[other_restore]), Lineage::Unknown);
        }
    }

    #[test]
    fn an_accepted_proposal_makes_the_epoch_that_another_node_made_of_it_before_the_conversion() {
        for (number, era) in [(6, 0), (GAP.end, GAP.end)] {
            let Record { ledger, acceptor, .. } = record(5, &[], number);
            let next = ledger.apply(&acceptor.accepted.expect("it is kept").delta);
            assert_eq!(next.id(), EpochId { number, era: EraId(era) });
            assert_eq!(next.stamp().hash, sample(5, &[], number).1);
        }
    }
}
