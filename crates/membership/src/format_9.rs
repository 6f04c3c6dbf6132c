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
            eras.begin(Era { id: EraId(gap.end), follows: gap.start.saturating_sub(1), is_forced: false });
        }
        Self {
            cluster: old.cluster,
            number: old.number,
            members: old.members,
            voters: old.voters,
            mass_failure: old.mass_failure,
            settings: old.settings,
            losses: old.losses,
            removed: old.removed,
            replaced: old.replaced,
            losses_accepted: old.losses_accepted,
            given_up: old.given_up,
            barred: old.barred,
            undone: old.gaps,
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
        given_up_in: None,
    };
    Some((old.serial, record))
}
