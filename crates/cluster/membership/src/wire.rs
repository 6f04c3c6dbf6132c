//! The calls between nodes.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::{Address, Env, Lane};
use kelpie_epoch::{Member, Release};
use kelpie_types::{ClusterId, EpochId, EraId, Incarnation, Life, NodeId};
use serde::{Deserialize, Serialize};

use crate::acceptor::{Ballot, Proposal, Step};
use crate::attestation::Waivers;
use crate::folder::Record;
use crate::ledger::{Delta, Ledger, Stamp};
use crate::vouching::Testimony;
use crate::{Config, HeldSecrets, Request};

/// Heads every request and every reply, in every release.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sender {
    /// Unset until the node has an epoch.
    pub cluster: Option<ClusterId>,
    /// Whether that cluster has ever had three hosts.
    pub is_established: bool,
    pub stamp: Stamp,
    pub era: EraId,
    /// Where it has met an epoch that descends from its own, and that too few vouch for.
    pub contender: Option<Address>,
    pub node: NodeId,
    pub life: Life,
    pub name: String,
    pub address: Address,
    pub release: Release,
    /// Its epoch's.
    pub format: u32,
}

impl Sender {
    /// For a call that is made before the folder is opened, under a `blank` record.
    pub fn stranger(env: &Env, config: &Config, blank: &Record) -> Self {
        Self {
            cluster: None,
            is_established: false,
            stamp: blank.ledger.stamp(),
            era: blank.ledger.eras.current(),
            contender: None,
            node: blank.node,
            life: Life(env.rt.random()),
            name: config.name.clone(),
            address: config.address.clone(),
            release: config.release.clone(),
            format: blank.ledger.format,
        }
    }

    pub fn epoch(&self) -> EpochId {
        EpochId { number: self.stamp.number, era: self.era }
    }

    /// Whether it is a new folder under the member's name. One that had the name before says nothing of the member.
    pub fn is_successor_of(&self, member: &Member, ledger: &Ledger) -> bool {
        self.name == member.name && self.node != member.id && !ledger.is_former(self.node)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Envelope<T> {
    pub from: Sender,
    pub body: T,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Hello,
    /// Asks for whatever follows the sender's epoch.
    Fetch,
    /// To a voter, which answers when it has a new epoch or has waited a while.
    Wish(Wish),
    /// To a voter: all the nodes that the sender suspects, as of epoch `seen`.
    Report {
        seen: u64,
        serial: u64,
        suspects: Suspects,
    },
    /// To a neighbour, to try whether data gets through.
    Probe {
        call_back: bool,
        padding: Bytes,
    },
    /// An encoded call, to be passed on.
    Relay {
        to: Address,
        request: Bytes,
    },
    /// A step of the Paxos instance that decides what follows `epoch`.
    Vote {
        epoch: Stamp,
        voter: NodeId,
        step: Step,
        /// The proposer is going through the step again, for the sake of a voter with a slow drive.
        is_repeat: bool,
    },
    /// An operator's word that the files of this process were not restored. Without one, it only asks who runs.
    Attest(Option<Life>),
    /// To a voter that is late with a step.
    IsSaving,
    /// To a voter: how does this epoch stand to yours?
    Opinion(EpochId, Stamp),
    /// To a voter of an era: store that it is this cluster's.
    Witness(EraId),
    /// An operator says that the sender's epoch is the cluster's.
    Confirm,
    /// To the one survivor that chooses among forced epochs: take this one on, unless another came first.
    Force(Rc<Delta>),
    /// Which secrets do you have?
    Secrets,
    /// An operator lets these attested processes go on without a margin.
    WaiveMargin(Waivers),
    /// A `Vote` in a round that gives these nodes up, so that a rebooted voter needn't wait to hear them.
    VoteWithout {
        given_up: Vec<NodeId>,
        epoch: Stamp,
        voter: NodeId,
        step: Step,
        is_repeat: bool,
    },
    /// To a voter: what do you know against your epoch's tokens?
    Doubts,
}

impl Ask {
    /// The others say something about the direct link, or about the sender's side of a partition.
    pub fn may_be_relayed(&self) -> bool {
        !matches!(self, Self::Hello | Self::Report { .. } | Self::Probe { .. } | Self::Relay { .. })
    }

    /// Whether it waits for no drive and no third node.
    pub fn is_instant(&self) -> bool {
        matches!(
            self,
            Self::Hello
                | Self::Fetch
                | Self::Report { .. }
                | Self::Opinion(..)
                | Self::Probe { call_back: false, .. }
        )
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Probe { .. } => Lane::Probe,
            // What is relayed may be a vote.
            Self::Vote { .. } | Self::VoteWithout { .. } | Self::Witness(_) | Self::Relay { .. } => {
                Lane::Synced
            }
            _ => Lane::Control,
        }
    }
}

/// The neighbours that a node finds fault with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspects {
    /// They miss its heartbeats.
    pub silent: Vec<NodeId>,
    /// They answer those, but not its probes.
    pub blocked: Vec<NodeId>,
}

/// Something to put in the next epoch. It is void if its subject has changed since the sender's epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wish {
    /// The sender's entry, as it ought to read.
    Announce(Member),
    Order {
        id: u64,
        request: Request,
    },
    /// Any new epoch will do: the sender's has a rival with the same number.
    Advance,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// Lists voters that have been met at another address than the epoch's.
    Hello {
        moved: Vec<(NodeId, Address)>,
    },
    Deltas(Vec<Rc<Delta>>),
    Whole(Rc<Ledger>),
    Noted,
    /// Whether the call back got through, if one was asked for.
    Probed(bool),
    /// The encoded reply, if the relay got one.
    Relayed(Option<Bytes>),
    Refused(String),
    /// Whether it is waiting for its drive.
    Saving(bool),
    Attest {
        /// Nothing shows that its files were restored.
        is_eligible: bool,
    },
    Vote {
        incarnation: Incarnation,
        /// Or it has yet to hear enough of the hosts. Either is a reason to think its folder old.
        is_on_copy: bool,
        is_attested: bool,
        /// After the step, which was refused if this is above its ballot.
        promised: Ballot,
        /// Only in answer to a prepare.
        accepted: Option<Proposal>,
    },
    /// It has met the epoch that it is asked about, and can't take it on without an operator's word.
    Behind,
    Opinion(Testimony),
    /// The only answer that a node of another cluster gets.
    OtherCluster {
        /// Whether a member has the caller's name.
        lists_caller: bool,
    },
    /// The request was malformed, of another format, or meant for another node or epoch. The header tells which.
    Misdirected,
    Secrets(Option<HeldSecrets>),
    Doubts(crate::freshness::Doubts),
}
