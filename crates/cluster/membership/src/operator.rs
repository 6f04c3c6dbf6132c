//! An operator's requests, including those that the voters can take while they wait for silent ones.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use kelpie_epoch::{Member, State};
use kelpie_types::{EpochId, EraId, FORCED_LEAP, Incarnation, Lineage, NodeId};
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::ledger::{Delta, Ledger};
use crate::node::{Node, Phase};
use crate::round::{Awaited, Round, RoundError};
use crate::seats;
use crate::spread::FETCH_LIMIT;
use crate::wire::{Answer, Ask, Sender, Wish};

const LIMIT: Duration = Duration::from_secs(13);
const CENSUS_LIMIT: Duration = Duration::from_secs(4);
const CENSUS_AT_ONCE: usize = 128;

/// An operator's change to the epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Drain {
        node: NodeId,
        on: bool,
    },
    Maintenance {
        node: NodeId,
        on: bool,
    },
    /// For good: those folders are never admitted again. Each node must be silent, draining, down or out.
    ///
    /// The voters don't wait for the nodes that it names, if those and the emptied ones are two at most. A sole
    /// voter that it names is done without, if every other member answers.
    Remove {
        nodes: Vec<NodeId>,
    },
    /// The operator's word that the epoch which the voters have, in these incarnations, lists the present members.
    ConfirmVoters {
        incarnations: Vec<(NodeId, Incarnation)>,
    },
    /// Sets the automatic weights of those of the nodes that are still members.
    Reweigh(Vec<(NodeId, u32)>),
    RecoveryRate(Option<u64>),
    ScrubRate(Option<u64>),
    /// Removes `lost`, and accepts that what only they had is gone. It works without a quorum of voters, by seating new ones.
    AcceptLoss {
        lost: Vec<NodeId>,
    },
    /// Says that some object was seen to have no good copy.
    ReportLoss,
    /// Says that a running node has lost copies.
    ReportDamage {
        node: NodeId,
    },
    /// Empties the epoch's losses, unless they have changed since they had this serial.
    ClearLosses {
        serial: u64,
    },
    /// On the same condition, stops holding them against health, although something may still be lost.
    DismissLosses {
        serial: u64,
    },
    /// Makes a token of the API, or without a record revokes it.
    SetToken {
        name: String,
        record: Option<Box<kelpie_epoch::TokenRecord>>,
    },
    /// Has every node write this format from now on. Each member that isn't out must be listed with a release that has it.
    Upgrade {
        format: u32,
    },
    /// Retires the `old` secrets. [`Membership::change_secret`](crate::Membership::change_secret) first checks that it is safe.
    ChangeSecret {
        new: kelpie_epoch::SecretId,
        old: Vec<kelpie_epoch::OldSecret>,
    },
    /// Changes nothing, but supersedes every earlier ticket for that command.
    RecordRefusal {
        command: u64,
    },
    /// Retires the `old` secrets with no endorsement, and revokes every token.
    ChangeLeakedSecret {
        new: kelpie_epoch::SecretId,
        old: Vec<kelpie_epoch::SecretId>,
    },
}

/// What keeps an order that was held up from taking effect after its repeat.
#[derive(Clone, Copy, Debug)]
pub struct OrderTicket {
    /// The epoch in which it was given.
    pub epoch: u64,
    /// Stands for the operator's command that it is a step of, and is the same for a repeat of that.
    pub command: Option<u64>,
}

impl From<u64> for OrderTicket {
    fn from(epoch: u64) -> Self {
        Self { epoch, command: None }
    }
}

impl Request {
    /// The nodes that it says are gone.
    pub(crate) fn given_up(&self) -> &[NodeId] {
        match self {
            Self::Remove { nodes } | Self::AcceptLoss { lost: nodes } => nodes,
            _ => &[],
        }
    }

    /// Whether `other` could undo or repeat this one.
    pub(crate) fn has_subject_of(&self, other: &Self) -> bool {
        if let (Self::SetToken { name, .. }, Self::SetToken { name: other, .. }) = (self, other) {
            return name == other;
        }
        // A token that was asked for before the leak was dealt with must not be made after it.
        if let (Self::ChangeLeakedSecret { .. }, Self::SetToken { .. }) = (self, other) {
            return true;
        }
        let node = |request: &Self| match *request {
            Self::Drain { node, .. } | Self::Maintenance { node, .. } | Self::ReportDamage { node } => {
                Some(node)
            }
            _ => None,
        };
        std::mem::discriminant(self) == std::mem::discriminant(other) && node(self) == node(other)
    }

    /// Whether voters that wait might be able to decide, given what it says.
    pub(crate) fn speaks_for_voters(&self) -> bool {
        matches!(self, Self::ConfirmVoters { .. }) || !self.given_up().is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("too few voters answer, so nothing was changed")]
    Unavailable,
    #[error("the voters didn't decide in time, so the outcome is unknown")]
    Unknown,
    #[error("another request on the same subject got in first, so nothing was changed")]
    Superseded,
    #[error("{0}")]
    Refused(String),
}

pub(crate) fn names(ledger: &Ledger, nodes: &[NodeId]) -> String {
    nodes.iter().map(|&node| ledger.name_of(node)).collect::<Vec<_>>().join(", ")
}

fn unconfirmed() -> RequestError {
    RequestError::Refused(
        "the voters can't tell that their epoch is the newest; see `kelpie cluster confirm-voter`".into(),
    )
}

pub(crate) fn disputed(ledger: &Ledger, behind: &[NodeId]) -> RequestError {
    RequestError::Refused(format!(
        "{} can't tell that this node has the cluster's history; see `kelpie status`, and `kelpie cluster confirm-history`",
        names(ledger, behind)
    ))
}

impl Node {
    pub async fn request(self: &Rc<Self>, request: Request, seen: OrderTicket) -> Result<(), RequestError> {
        if self.phase.get() != Phase::Running {
            return Err(RequestError::Unavailable);
        }
        if matches!(
            request,
            Request::Remove { .. } | Request::ConfirmVoters { .. } | Request::RecordRefusal { .. }
        ) && let Some(complaint) = self.running_contender().await
        {
            return Err(RequestError::Refused(complaint));
        }
        if matches!(request, Request::Upgrade { .. }) {
            self.check_releases_are_current().await?;
        }
        let id = self.env.rt.random();
        match &request {
            Request::AcceptLoss { lost } => return self.accept_loss(id, seen, lost).await,
            Request::Remove { nodes } => {
                if self.remove_sole_voter(id, seen, nodes).await? {
                    return Ok(());
                }
                self.check_removal(&request).await?
            }
            // Asked before an order is sent, since afterwards nobody could say that it had no effect.
            _ => match self.awaited_voters_once_caught_up(&request).await {
                Some(Awaited { unconfirmed: Some(_), .. }) => return Err(unconfirmed()),
                Some(it) if !it.behind.is_empty() => return Err(disputed(&self.ledger(), &it.behind)),
                Some(_) => return Err(RequestError::Unavailable),
                None => {}
            },
        }
        self.order(id, seen, &request).await?;
        // No view has a new format until it is stored.
        if self.saver.stored_format() < self.ledger().format {
            let _ = self.env.rt.timeout(crate::node::CALL_LIMIT, self.saver.settled()).await;
        }
        Ok(())
    }

    pub async fn awaited_voters(self: &Rc<Self>, order: Option<&Request>) -> Option<Awaited> {
        let number = self.ledger().number;
        match Round::new(self, order).probe().await {
            Err(RoundError::NoQuorum(awaited)) if self.ledger().number == number => {
                let may_confirm = awaited.unconfirmed.is_some() && self.running_contender().await.is_none();
                Some(Awaited { unconfirmed: awaited.unconfirmed.filter(|_| may_confirm), ..awaited })
            }
            _ => None,
        }
    }

    /// Voters that have just begun an era count as silent, until this node has fetched it from them.
    async fn awaited_voters_once_caught_up(self: &Rc<Self>, order: &Request) -> Option<Awaited> {
        let number = self.ledger().number;
        let awaited = self.awaited_voters(Some(order)).await?;
        if self.fetches.get() > 0 {
            self.await_epoch_after(number, crate::node::CALL_LIMIT).await;
        }
        if self.ledger().number == number { Some(awaited) } else { self.awaited_voters(Some(order)).await }
    }

    async fn check_removal(self: &Rc<Self>, removal: &Request) -> Result<(), RequestError> {
        let roll_call = self.roll_call(removal.given_up().to_vec());
        let (present, awaited) = futures::join!(roll_call, self.awaited_voters(Some(removal)));
        let ledger = self.ledger();
        let mut present = present.iter().filter_map(|&node| ledger.member(node));
        let reason = match (present.find(|member| member.state == State::Up && !member.draining), awaited) {
            (Some(member), _) if member.is_gateway_only() => {
                format!("{} is up, and may serve disks; stop it or drain it first", member.name)
            }
            (Some(member), _) => format!("{} is up and holds data; drain it first", member.name),
            (None, Some(Awaited { unconfirmed: Some(_), .. })) => return Err(unconfirmed()),
            (None, Some(it)) if !it.behind.is_empty() => return Err(disputed(&ledger, &it.behind)),
            (None, Some(Awaited { voters, can_be_removed: true, .. })) => format!(
                "the voters also wait for {}; bring them back, or remove them in the same command",
                // A sole voter is waited for even if an empty folder answers for it.
                names(&ledger, if voters.is_empty() { &ledger.voters } else { &voters })
            ),
            (None, Some(_)) => {
                "too few voters would be left; bring nodes back, or see `kelpie cluster accept-loss`".into()
            }
            (None, None) => return Ok(()),
        };
        Err(RequestError::Refused(reason))
    }

    /// Forces an epoch if `nodes` include the only voter, and that doesn't answer. Says whether it did.
    ///
    /// Any member may be the only one to have heard of the voter's last epoch, so all the rest must answer. That the
    /// voter had admitted nobody else is the operator's word, as with any removal of voters that are waited for.
    async fn remove_sole_voter(
        self: &Rc<Self>,
        id: u64,
        seen: OrderTicket,
        nodes: &[NodeId],
    ) -> Result<bool, RequestError> {
        let names_sole_voter =
            |ledger: &Ledger| matches!(ledger.voters[..], [voter] if nodes.contains(&voter));
        if !names_sole_voter(&self.ledger()) {
            return Ok(false);
        }
        let peers = self.census(nodes).await;
        self.follow_newer_eras(&peers).await;
        let (mut present, ledger) = (self.of_same_history(&peers), self.ledger());
        present.push(self.identity.node);
        if !names_sole_voter(&ledger) || present.contains(&ledger.voters[0]) {
            return Ok(false);
        }
        let members = ledger.members.iter().map(|member| member.id);
        let (answering, silent): (Vec<_>, Vec<_>) = members
            .filter(|node| nodes.contains(node) == present.contains(node))
            .partition(|it| present.contains(it));
        if !answering.is_empty() {
            let reason = format!(
                "{} still answers; remove it once there is a voter again",
                names(&ledger, &answering)
            );
            return Err(RequestError::Refused(reason));
        }
        if !silent.is_empty() {
            return Err(RequestError::Refused(format!(
                "without the only voter, {} must answer; bring them back, or remove them in the same command",
                names(&ledger, &silent)
            )));
        }
        let request = Request::Remove { nodes: nodes.to_vec() };
        self.force(&ledger, id, seen, &request, &present).await.map(|()| true)
    }

    async fn order(
        self: &Rc<Self>,
        id: u64,
        seen: OrderTicket,
        request: &Request,
    ) -> Result<(), RequestError> {
        let asking = async {
            // It has yet to be sent, so it has done nothing, however many orders have come since `seen`.
            self.ledger().check_order_is_fresh(request, seen).map_err(|_| RequestError::Superseded)?;
            let (mut turn, mut seen) = (0, seen);
            while !self.ledger().has_receipt(id) {
                // Voters ignore a wish that was made before the last order, so this check can't be outrun.
                self.ledger().check_order_is_fresh(request, seen)?;
                let number = self.ledger().number;
                // Nothing up to here stands in its way, so those receipts may be forgotten.
                seen.epoch = number;
                let refusal = self.wish(Wish::Order { id, request: request.clone() }, turn).await;
                if let Some(reason) = refusal.filter(|_| !self.ledger().has_receipt(id)) {
                    return Err(RequestError::Refused(reason));
                }
                turn = if self.ledger().number == number { turn + 1 } else { 0 };
            }
            Ok(())
        };
        self.env.rt.timeout(LIMIT, asking).await.unwrap_or(Err(RequestError::Unknown))?;
        // The operator is next told which tokens are suspended.
        if self.ledger().tokens.values().any(|token| token.role.is_suspended()) {
            let _ = self.env.rt.timeout(crate::node::CALL_LIMIT, self.until_epoch_is_in_view()).await;
        }
        Ok(())
    }

    /// The members that answer, voters and `lost` first. This node catches up with the newest of them.
    async fn census(self: &Rc<Self>, lost: &[NodeId]) -> Vec<Sender> {
        let ledger = self.ledger();
        let mut members: Vec<_> = ledger.members.iter().collect();
        members.sort_by_key(|member| (!ledger.voters.contains(&member.id), !lost.contains(&member.id)));
        let mut answers = futures::stream::iter(members)
            .map(async |member| self.greet(&self.address_of(member)).await)
            .buffer_unordered(CENSUS_AT_ONCE);
        let (deadline, mut peers) = (self.now() + CENSUS_LIMIT, Vec::new());
        while let Ok(Some(answer)) = self.env.rt.deadline(deadline, answers.next()).await {
            peers.extend(answer.ok().filter(|peer| self.is_ours(peer)));
        }
        peers.sort_by_key(|peer| peer.stamp.number);
        for peer in peers.iter().rev() {
            if self.is_news(peer.epoch()) {
                self.fetch(&peer.address).await;
            }
            // The voters that would say whether it is undone may be the very ones that are being given up.
            if self.lineage(peer.epoch()) == Lineage::Ahead && !self.disputes(peer.epoch()) {
                self.fetch_confirmed(&peer.address).await;
            }
        }
        peers
    }

    fn of_same_history(&self, peers: &[Sender]) -> Vec<NodeId> {
        peers
            .iter()
            .filter(|peer| self.lineage(peer.epoch()).is_same_history())
            .map(|peer| peer.node)
            .collect()
    }

    /// An era's voters may be among the lost, and unable to vouch for it. Forcing an older epoch would make strays of
    /// all who have it. Says whether this node took one on.
    async fn follow_newer_eras(self: &Rc<Self>, peers: &[Sender]) -> bool {
        let before = self.ledger().eras.current();
        for peer in peers.iter().rev() {
            if self.lineage(peer.epoch()) == Lineage::Unknown
                && let Ok(reply) = self.ask(&peer.address, Ask::Fetch, FETCH_LIMIT).await
                && let Answer::Whole(theirs) = reply.body
                && self.may_follow(&theirs)
                && theirs.member(self.identity.node).is_some()
            {
                self.adopt_era(theirs);
            }
        }
        self.ledger().eras.current() != before
    }

    /// Leaves it to the voters if enough of them are left to decide, and otherwise forces an epoch.
    async fn accept_loss(
        self: &Rc<Self>,
        id: u64,
        seen: OrderTicket,
        lost: &[NodeId],
    ) -> Result<(), RequestError> {
        let peers = self.census(lost).await;
        let ledger = self.ledger();
        let answers = |node: NodeId| node == self.identity.node || peers.iter().any(|peer| peer.node == node);
        if let Some(&alive) = lost.iter().find(|&&node| answers(node)) {
            return Err(RequestError::Refused(format!(
                "{} answers, so it isn't lost",
                ledger.name_of(alive)
            )));
        }
        if let Some(complaint) = self.running_contender().await {
            return Err(RequestError::Refused(complaint));
        }
        let request = Request::AcceptLoss { lost: lost.to_vec() };
        let mut round = Round::new(self, Some(&request));
        match round.probe().await {
            Err(RoundError::NoQuorum(Awaited { unconfirmed: Some(_), .. })) => Err(unconfirmed()),
            Err(RoundError::NoQuorum(it)) if !it.behind.is_empty() => Err(disputed(&ledger, &it.behind)),
            Err(RoundError::NoQuorum(Awaited { voters, .. })) if round.could_reach_quorum() => {
                Err(RequestError::Refused(format!(
                    "the voters {} don't answer either; bring them back, or name them as lost",
                    names(&ledger, &voters)
                )))
            }
            Err(RoundError::NoQuorum(_)) if self.ledger().stamp() == ledger.stamp() => {
                if self.follow_newer_eras(&peers).await {
                    return Box::pin(self.accept_loss(id, seen, lost)).await;
                }
                self.force(&ledger, id, seen, &request, &self.of_same_history(&peers)).await
            }
            _ => self.order(id, seen, &request).await,
        }
    }

    /// They may have been rebooted since the epoch listed them, and the operator has just spoken for them. If this
    /// fails, the status asks for that word again.
    async fn confirm_forced_voters(self: &Rc<Self>) {
        if let Some(Awaited { unconfirmed: Some(incarnations), .. }) = self.awaited_voters(None).await {
            let (id, seen) = (self.env.rt.random(), self.ledger().number.into());
            let _ = self.order(id, seen, &Request::ConfirmVoters { incarnations }).await;
        }
    }

    /// Makes the next epoch without any agreement, and seats voters from among the `present`.
    async fn force(
        self: &Rc<Self>,
        ledger: &Ledger,
        id: u64,
        seen: OrderTicket,
        request: &Request,
        present: &[NodeId],
    ) -> Result<(), RequestError> {
        ledger.check_order_is_fresh(request, seen)?;
        let mut draft = Draft::new(ledger);
        draft.order(id, request).map_err(|objection| RequestError::Refused(objection.to_string()))?;
        // If this node is left as the sole voter, it can go on only in the incarnation that is listed.
        let me = self.identity.node;
        draft.set_voter_incarnation(me, self.saver.incarnation());
        let mut delta = draft.finish(|_| false);
        // The voters that are given up may have revoked a token, and told nobody else.
        delta.amendments.extend(crate::freshness::suspension(ledger));
        let next = ledger.apply(&delta);
        let survivors = next.members.iter().filter(|member| present.contains(&member.id));
        let survivors: Vec<_> =
            survivors.map(|member| Member { state: State::Up, ..member.clone() }).collect();
        let preferred = [&[me], &ledger.voters[..]].concat();
        delta.voters = seats::choose(&survivors.iter().collect::<Vec<_>>(), &preferred, |_| false);
        if delta.voters.is_empty() {
            return Err(RequestError::Unavailable);
        }
        delta.number += FORCED_LEAP;
        delta.era = ledger.is_established.then(|| EraId::drawn_from(self.env.rt.random()));
        if !self.invite_survivors(ledger, &delta, &survivors).await || self.ledger().stamp() != ledger.stamp()
        {
            return Err(RequestError::Unavailable);
        }
        let delta = Rc::new(delta);
        self.submit_forced_epoch(&survivors[0], &delta).await?;
        tracing::warn!(epoch = delta.number, "an operator gave up the voters; new ones are seated");
        self.advance([delta]);
        self.saver.settled().await;
        self.confirm_forced_voters().await;
        Ok(())
    }

    /// Two nodes may take the same command at once, and their eras would refuse each other. Both have heard from the
    /// same survivors, so the one with the lowest id is the `arbiter`, and chooses.
    async fn submit_forced_epoch(
        self: &Rc<Self>,
        arbiter: &Member,
        delta: &Rc<Delta>,
    ) -> Result<(), RequestError> {
        if arbiter.id == self.identity.node {
            return Ok(());
        }
        match self.ask_repeatedly(&self.address_of(arbiter), Ask::Force(delta.clone())).await {
            Some(reply) if matches!(reply.body, Answer::Noted) => Ok(()),
            Some(reply) if reply.from.stamp.number >= delta.number => Err(RequestError::Superseded),
            _ => Err(RequestError::Unknown),
        }
    }

    /// The arbiter's end of that. Choosing and adopting are one step, so no attempt can be left half done.
    pub async fn choose_forced_epoch(self: &Rc<Self>, from: &Sender, delta: Rc<Delta>) -> Answer {
        if self.is_news(from.epoch()) {
            self.fetch_confirmed(&from.address).await;
        }
        self.advance([delta.clone()]);
        let forced = EpochId { number: delta.number, era: delta.era.unwrap_or(from.era) };
        if self.is_news(forced) { Answer::Misdirected } else { Answer::Noted }
    }
}
