//! Meeting a history that neither leads to this node's nor follows from it. [`Rivalry`] says when this one yields.
//!
//! A node that yields serves nothing and erases nothing. It keeps running, so that the rest of its side hears of the
//! other from it, and an operator can ask it why. A file in the folder has it stay so when the others fall silent.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use kelpie_env::{Address, FileError, Folder, small_file};
use kelpie_epoch::{Member, Rivalry, State, is_majority};
use kelpie_node_api::Advice;
use kelpie_types::{EpochId, EraId, Lineage, NodeId, codec};

use crate::eras::STRAY_REVIEW;
use crate::ledger::Ledger;
use crate::node::Node;
use crate::quorum::QUORUM;
use crate::rejoin::gave_up_unheard;
use crate::signs;
use crate::wire::{Answer, Ask, Envelope, Sender};

/// With the id of the era. So a folder that has rejoined the other history isn't held to it.
const SIGN_PREFIX: &str = "superseded-";

/// Where the other history was met, so that a later process can tell whether it still runs.
const ADDRESSES: &str = "superseders";

fn sign_of(era: EraId) -> String {
    format!("{SIGN_PREFIX}{:x}", era.0)
}

pub struct Rivals {
    superseded: BTreeSet<EraId>,
    /// Set while enough hosts answer with another history to serve disks from it.
    meeting: Option<Meeting>,
    /// Those of every meeting that this node has yielded in.
    superseders: BTreeSet<Address>,
    is_under_review: bool,
}

#[derive(Clone)]
struct Meeting {
    addresses: Vec<Address>,
    names: String,
    /// Whether `--rejoin` would take this node's folder into that history.
    may_rejoin: bool,
}

impl Rivals {
    pub async fn open(folder: &dyn Folder) -> Result<Self, FileError> {
        let era_of = |name: &String| u64::from_str_radix(name.strip_prefix(SIGN_PREFIX)?, 16).ok().map(EraId);
        let superseded = folder.list().await?.iter().filter_map(era_of).collect();
        // Without it the node stays superseded, and only the operator checks that the other side is stopped.
        let stored = small_file::load(folder, ADDRESSES).await.ok().flatten();
        let superseders = stored.and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default();
        Ok(Self { superseded, meeting: None, superseders, is_under_review: false })
    }
}

impl Node {
    pub fn is_superseded(&self) -> bool {
        let is_own = |&era: &EraId| self.lineage(EpochId { number: 0, era }) != Lineage::Unknown;
        self.rivals.borrow().superseded.iter().any(is_own)
    }

    /// Where the history that supersedes this node's was last met.
    pub fn superseder_address(&self) -> Option<Address> {
        self.rivals.borrow().meeting.as_ref().filter(|_| self.is_superseded())?.addresses.first().cloned()
    }

    /// Weighs the history of the node at `address`, and takes nothing on. Says whether three hosts have it.
    pub async fn look_at_rival(self: &Rc<Self>, address: &Address) -> bool {
        match self.ask_repeatedly(address, Ask::Fetch).await {
            Some(Envelope { from, body: Answer::Whole(theirs) }) if self.is_ours(&from) => {
                self.weigh_rival(&theirs, &from).await
            }
            _ => false,
        }
    }

    /// `theirs` is `peer`'s ledger. Says whether it is of another history, which three hosts have.
    pub async fn weigh_rival(self: &Rc<Self>, theirs: &Ledger, peer: &Sender) -> bool {
        let mine = self.ledger();
        if mine.lineage(theirs.id()).is_same_history() || theirs.lineage(mine.id()).is_same_history() {
            return false;
        }
        let opinions = self.opinions(self.sample_of(theirs, peer.node).into_iter(), theirs, |_| false).await;
        let shown = opinions
            .iter()
            .filter(|it| it.lineage.is_same_history() && !mine.lineage(it.voter.epoch()).is_same_history());
        let witnesses = Vec::from_iter(shown.clone().filter_map(|it| theirs.member(it.voter.node)));
        let hosts = |counts: &dyn Fn(NodeId) -> bool| {
            BTreeSet::from_iter(witnesses.iter().filter(|it| counts(it.id)).map(|it| &it.host)).len()
        };
        if hosts(&|_| true) < QUORUM {
            return false;
        }

        let concerned = witnesses.iter().map(|it| it.id).chain(theirs.voters.iter().copied());
        let here = self.running_apart_from(theirs, concerned.collect()).await;
        let has_taken_part = |node| mine.is_up(node) && mine.changed(node) >= mine.eras.began_in();
        let listed = |ledger: &Ledger, counts: fn(State) -> bool| {
            BTreeSet::from_iter(ledger.members.iter().filter(|it| counts(it.state)).map(|it| &it.host)).len()
        };
        let up = |ledger| listed(ledger, |it| it == State::Up);
        let rivalry = Rivalry {
            has_own_era: theirs.lineage(mine.id()) == Lineage::Unknown,
            gave_up_own_voter: mine.voters.iter().any(|&voter| theirs.is_former(voter)),
            barred_own_voter: theirs.bars_a_voter_of(&mine),
            is_larger: up(&mine) > up(theirs),
            is_minority: !is_majority(up(&mine), listed(&mine, |it| it != State::Out)),
            outcasts: hosts(&|it| mine.barred.contains(&it)),
            strangers: hosts(&|it| mine.member(it).is_none() && !mine.is_former(it)),
            absentees: hosts(&|it| mine.member(it).is_some() && !here.contains(&it) && !has_taken_part(it)),
            their_voters_here: theirs.voters.iter().filter(|it| here.contains(it)).count(),
        };
        if !self.lineage(mine.id()).is_same_history() {
            return false;
        }
        let names = BTreeSet::from_iter(witnesses.iter().map(|it| it.name.as_str()));
        let names = Vec::from_iter(names).join(", ");
        let addresses = Vec::from_iter(shown.map(|it| it.voter.address.clone()));
        let may_rejoin = gave_up_unheard(theirs, &mine, self.identity.node) && !mine.bars_a_voter_of(theirs);
        self.rivals.borrow_mut().meeting = Some(Meeting { addresses: addresses.clone(), names, may_rejoin });
        self.review_meeting();
        if rivalry.is_superseded() && !self.is_superseded() {
            self.rivals.borrow_mut().superseders.extend(addresses);
            self.yield_to_rival(mine.eras.current()).await;
        }
        true
    }

    /// Those of `nodes` that answer from this node's history, and from a part of it that `theirs` lacks.
    pub async fn running_apart_from(
        self: &Rc<Self>,
        theirs: &Ledger,
        nodes: BTreeSet<NodeId>,
    ) -> Vec<NodeId> {
        let mine = self.ledger();
        let calls = nodes.into_iter().filter_map(|node| mine.member(node)).map(async |member| {
            let peer = match member.id == self.identity.node {
                true => self.sender(),
                false => self.ask_briefly(&self.address_of(member), Ask::Hello).await?.from,
            };
            let is_here = mine.lineage(peer.epoch()).is_same_history()
                && !theirs.lineage(peer.epoch()).is_same_history();
            (peer.node == member.id && is_here).then_some(member.id)
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    async fn yield_to_rival(self: &Rc<Self>, era: EraId) {
        self.rivals.borrow_mut().superseded.insert(era);
        self.post_bulletin();
        self.rival_problem().inspect(|problem| tracing::error!("{problem}"));
        // The other history may never call those that it has given up. Each greeting tells one where to look.
        let (node, ledger) = (self.clone(), self.ledger());
        self.env.rt.spawn(async move {
            let greet = async |it: &Member| node.ask_briefly(&node.address_of(it), Ask::Hello).await;
            join_all(ledger.everybody().map(greet)).await;
        });
        while let Err(error) = signs::put(&*self.env.folder, &sign_of(era)).await
            && self.is_superseded()
        {
            tracing::debug!(%error, "can't store that this node's history is superseded");
            self.env.rt.sleep(STRAY_REVIEW).await;
        }
        let addresses = codec::encode(&self.rivals.borrow().superseders);
        if let Err(error) = small_file::save(&*self.env.folder, ADDRESSES, &addresses).await {
            tracing::debug!(%error, "can't store where the other history was met");
        }
    }

    /// Ends the meeting once the other side is too few to serve. It need never call this node again.
    fn review_meeting(self: &Rc<Self>) {
        if std::mem::replace(&mut self.rivals.borrow_mut().is_under_review, true) {
            return;
        }
        let node = self.clone();
        self.env.rt.spawn(async move {
            node.env.rt.sleep(STRAY_REVIEW).await;
            while node.is_rival_running().await {
                node.env.rt.sleep(STRAY_REVIEW).await;
            }
            let mut rivals = node.rivals.borrow_mut();
            (rivals.meeting, rivals.is_under_review) = (None, false);
        });
    }

    pub async fn is_rival_running(self: &Rc<Self>) -> bool {
        let mut addresses = self.rivals.borrow().superseders.clone();
        addresses.extend(self.rivals.borrow().meeting.iter().flat_map(|it| it.addresses.clone()));
        // All are greeted at once, since each that is stopped takes long to give up on.
        let greet = async |at: Address| self.ask_briefly(&at, Ask::Hello).await.map(|_| at);
        for address in join_all(addresses.into_iter().map(greet)).await.iter().flatten() {
            if self.look_at_rival(address).await {
                return true;
            }
        }
        false
    }

    /// Takes an operator's word that this node's history is the cluster's after all, unless the other still runs.
    pub async fn reinstate(self: &Rc<Self>) -> Result<(), String> {
        if self.is_superseded() && self.is_rival_running().await {
            return self.rival_problem().map_or(Ok(()), Err);
        }
        let eras = self.rivals.borrow().superseded.clone();
        for era in eras {
            signs::remove(&*self.env.folder, &sign_of(era))
                .await
                .map_err(|error| format!("{} can't change its data folder: {error}", self.config.name))?;
            self.rivals.borrow_mut().superseded.remove(&era);
            self.post_bulletin();
        }
        Ok(())
    }

    pub fn rival_problem(&self) -> Option<String> {
        let (rivals, me) = (self.rivals.borrow(), &self.config.name);
        let names = rivals.meeting.as_ref().map(|it| it.names.as_str());
        if self.is_superseded() {
            let may_rejoin = rivals.meeting.as_ref().map(|it| it.may_rejoin);
            return Some(format!(
                "{me} serves nothing, since {} have shown it a history of this cluster that supersedes its own; nothing \
                 was erased. {}",
                names.unwrap_or("three hosts"),
                Advice::YieldOrConfirm { node: me, may_rejoin }
            ));
        }
        names.map(|names| {
            format!(
                "{names} are running with another history of this cluster than {me}'s, so a disk may have other data \
                 there. {}", Advice::StopWrongSide
            )
        })
    }
}
