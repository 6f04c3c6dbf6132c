//! Keeping out a node whose release lacks the cluster's format.
//!
//! Every call and reply begins with a [`Sender`], whose layout no release changes. What follows it is read only if both
//! nodes have the newer of their two formats.

use std::collections::BTreeSet;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_epoch::{Member, Release, State};
use kelpie_node_api::Advice;
use kelpie_types::{Lineage, NodeId};

use crate::node::Node;
use crate::operator::names;
use crate::wire::{Answer, Ask, Envelope, Sender};
use crate::{RequestError, StartError};

/// How long a status goes on telling of a refusal. No more than one is logged in that time.
const REFUSAL_KEPT: Duration = Duration::from_secs(60);

/// A node whose release lacks the format that the cluster uses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrongRelease {
    pub name: String,
    pub release: Release,
    pub format: u32,
}

impl WrongRelease {
    /// Of `node`, given what it and its `peer` know of the cluster's format.
    pub(crate) fn of(node: &Sender, peer: &Sender) -> Option<Self> {
        let format = node.format.max(peer.format);
        let lacks_it = format > 0 && !node.release.has_format(format);
        lacks_it.then(|| Self { name: node.name.clone(), release: node.release.clone(), format })
    }
}

impl fmt::Display for WrongRelease {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, release: Release { version, oldest_format, newest_format }, format } = self;
        let (age, limit) = match format > newest_format {
            true => ("old", format!("after {newest_format}")),
            false => ("new", format!("before {oldest_format}")),
        };
        write!(
            f,
            "{name} runs kelpie {version}, which is too {age}: the cluster uses format {format}, and that release has \
             none {limit}. {}",
            Advice::InstallRelease
        )
    }
}

#[derive(Default)]
pub struct Refusals {
    latest: Option<(Instant, WrongRelease)>,
    /// Set if some peer's format is one that this node lacks.
    own: Option<WrongRelease>,
    /// The voters among those peers.
    voters: BTreeSet<NodeId>,
}

impl Node {
    /// For greetings, which every format has alike. A cluster that has never had three hosts may be an emptied member's
    /// mistake, so its format must not keep the real one's nodes from starting, or from being heard.
    pub fn sender_for_strangers(&self) -> Sender {
        let me = self.sender();
        Sender { format: if me.is_established { me.format } else { 0 }, ..me }
    }

    /// Whether the rest of a message from `peer` may be read.
    pub fn shares_format_with(&self, peer: &Sender) -> bool {
        let is_stranger = peer.cluster.is_some() && !self.is_ours(peer);
        let me = if is_stranger { self.sender_for_strangers() } else { self.sender() };
        // This folder was converted, but its cluster has gone on in the old format.
        let is_left_behind = self.is_ours(peer) && self.lineage(peer.epoch()) == Lineage::Ahead;
        let format = if is_left_behind { 0 } else { me.format };
        let own = WrongRelease::of(&Sender { format, ..me.clone() }, peer);
        let Some(wrong) = own.clone().or_else(|| WrongRelease::of(peer, &me)) else { return true };
        let is_news = self.recent_refusal().is_none();
        let mut refusals = self.refusals.borrow_mut();
        if own.is_some() {
            refusals.own = own;
            let is_voter = self.is_ours(peer) && self.ledger().voters.contains(&peer.node);
            if is_voter && refusals.voters.insert(peer.node) {
                self.changed.notify();
            }
        }
        if is_news {
            tracing::warn!(peer = %peer.address, "{wrong}");
            refusals.latest = Some((self.now(), wrong));
        }
        false
    }

    pub fn recent_refusal(&self) -> Option<WrongRelease> {
        let latest = self.refusals.borrow().latest.clone();
        latest.filter(|&(at, _)| self.now() - at < REFUSAL_KEPT).map(|(_, wrong)| wrong)
    }

    /// A member that is silent, or has only just started, may have been taken back to an older release than the epoch
    /// lists. An upgrade would lock it out, and the cluster may need it.
    pub async fn check_releases_are_current(self: &Rc<Self>) -> Result<(), RequestError> {
        let ledger = self.ledger();
        let replies = self.ask_members(&ledger, Ask::Hello).await;
        let is_unsure = |(member, reply): &&(&Member, Option<Envelope<Answer>>)| {
            member.state != State::Out && reply.as_ref().is_none_or(|reply| reply.from.life != member.life)
        };
        match &replies.iter().filter(is_unsure).map(|(member, _)| member.id).collect::<Vec<_>>()[..] {
            [] => Ok(()),
            unsure => Err(RequestError::Refused(format!(
                "the release on {} isn't known, for want of an answer; wait until `kelpie status` says ok",
                names(&ledger, unsure)
            ))),
        }
    }

    /// For a start at which no member has answered in a format that this node has.
    pub fn check_release(&self) -> Result<(), StartError> {
        self.refusals.borrow().own.clone().map_or(Ok(()), |wrong| Err(StartError::WrongRelease(wrong)))
    }

    /// For a node that is running, which no single peer may stop.
    pub fn check_release_with_voters(&self) -> Result<(), StartError> {
        let is_majority = 2 * self.refusals.borrow().voters.len() > self.ledger().voters.len();
        if is_majority { self.check_release() } else { Ok(()) }
    }
}
