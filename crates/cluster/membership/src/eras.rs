//! Meeting another era: taking it on if it is the cluster's, and otherwise keeping apart from it.
//!
//! | The other's epoch, by this node's | This node's, by the other's | What follows                                    |
//! |-----------------------------------|-----------------------------|-------------------------------------------------|
//! | an ancestor                       | unknown                     | the other is served, and catches up             |
//! | unknown                           | an ancestor                 | adopted, once it is vouched for (`vouching`)    |
//! | unknown                           | undone, and it was given up | the same, so that it can rejoin with its copies |
//! | undone or unknown                 | undone or unknown           | refused; it stops if three of its voters differ |
//!
//! In the last case it also serves nothing if the other history supersedes its own (`rivals`).

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kelpie_env::{Address, Instant};
use kelpie_epoch::{Member, witnesses_needed};
use kelpie_node_api::Advice;
use kelpie_types::{EpochId, EraId, Lineage, NodeId};

use crate::StartError;
use crate::ledger::{Delta, Ledger};
use crate::node::Node;
use crate::quorum::QUORUM;
use crate::vouching::Opinion;
use crate::wire::{Answer, Ask, Envelope, Sender};

/// Far more than there can be rival proposals between an invitation and its decision.
const INVITATIONS_KEPT: usize = 16;
/// How often a stray's era is looked at again.
pub const STRAY_REVIEW: Duration = Duration::from_secs(2);

/// What a node remembers of the epochs that it has met and not taken on.
#[derive(Default)]
pub struct Encounters {
    /// When each may next be fetched. Each has a timer of its own, so that a stray can't crowd out the real news.
    next_fetch: BTreeMap<EraId, Instant>,
    has_warned: bool,
    contenders: BTreeMap<NodeId, Contender>,
    /// Why this voter leaves an earlier proposal undecided.
    pub held_back: Option<String>,
}

/// A node whose epoch descends from this node's, met while this node couldn't prove its memory.
#[derive(Clone)]
struct Contender {
    epoch: EpochId,
    address: Address,
    complaint: String,
    is_outnumbered: bool,
}

impl Encounters {
    /// Says whether the era may be fetched now, and if so not again before `next`.
    pub fn take_turn(&mut self, era: EraId, now: Instant, next: Instant) -> bool {
        self.next_fetch.retain(|_, at| *at > now);
        !self.next_fetch.contains_key(&era) && self.next_fetch.insert(era, next).is_none()
    }

    /// Of one that may be the real cluster.
    pub fn contender_address(&self) -> Option<Address> {
        Some(self.contenders.values().find(|it| !it.is_outnumbered)?.address.clone())
    }

    pub fn contending_epochs(&self) -> impl Iterator<Item = EpochId> {
        self.contenders.values().map(|it| it.epoch)
    }

    fn disputes(&self, epoch: EpochId) -> bool {
        self.contending_epochs().any(|contender| is_disputed_with(contender, epoch))
    }
}

/// Whether the epoch is the contender's, or follows that in its era.
pub fn is_disputed_with(contender: EpochId, epoch: EpochId) -> bool {
    contender.era == epoch.era && contender.number <= epoch.number
}

impl Node {
    /// Whether the epoch lists its present incarnation, so that it has forgotten nothing since.
    pub fn is_proven(&self) -> bool {
        let is_seated = |me: &Member| me.voter_incarnation == self.saver.incarnation();
        self.ledger().member(self.identity.node).is_some_and(is_seated)
    }

    pub fn is_contested(&self) -> bool {
        self.encounters.borrow().contender_address().is_some() || self.is_superseded()
    }

    pub fn lineage(&self, other: EpochId) -> Lineage {
        self.ledger.borrow().lineage(other)
    }

    pub fn disputes(&self, other: EpochId) -> bool {
        self.encounters.borrow().disputes(other)
    }

    pub fn note_invitation(&self, era: EraId) {
        let mut invitations = self.invitations.borrow_mut();
        if era != self.ledger().eras.current() && !invitations.contains(&era) {
            invitations.insert(0, era);
            invitations.truncate(INVITATIONS_KEPT);
            self.saver.request();
        }
    }

    /// Answers once no power cut can make it forget.
    pub async fn witness(&self, era: EraId) -> Answer {
        self.note_invitation(era);
        self.until_remembered().await;
        Answer::Noted
    }

    /// Tells the voters of the era that `delta` would begin. Says whether enough have noted it for the rest to follow.
    pub async fn invite_witnesses(self: &Rc<Self>, ledger: &Ledger, delta: &Delta) -> bool {
        let Some(era) = delta.era else { return true };
        let next = ledger.apply(delta);
        let invitations =
            self.invite(next.voting_members(), era).filter(|&has_noted| std::future::ready(has_noted));
        let wanted = QUORUM.min(next.voters.len());
        // So few voters can't vouch for the era to a host that is out. It may be dead, so it isn't insisted on.
        let others = next.everybody().filter(|it| wanted < QUORUM && !next.voters.contains(&it.id));
        let others = self.env.rt.timeout(crate::round::SYNC_TIMEOUT / 2, self.invite(others, era).count());
        futures::join!(invitations.take(wanted).count(), others).0 >= witnesses_needed(next.voters.len())
    }

    /// The same for a forced era. So few survivors can't vouch for it to each other, so every member that is
    /// left must have noted it, even one that was away for the census.
    pub async fn invite_survivors(
        self: &Rc<Self>,
        ledger: &Ledger,
        delta: &Delta,
        survivors: &[Member],
    ) -> bool {
        match delta.era.filter(|_| survivors.len() < QUORUM) {
            Some(era) => self.invite(ledger.apply(delta).everybody(), era).all(std::future::ready).await,
            None => self.invite_witnesses(ledger, delta).await,
        }
    }

    fn invite<'a, Members: Iterator<Item = &'a Member>>(
        self: &Rc<Self>,
        members: Members,
        era: EraId,
    ) -> FuturesUnordered<impl Future<Output = bool> + use<Members>> {
        let invite = |voter: &Member| {
            let (node, id, addresses) = (self.clone(), voter.id, self.addresses_of(voter));
            async move {
                if id == node.identity.node {
                    return matches!(node.witness(era).await, Answer::Noted);
                }
                let calls = addresses.iter().map(|at| node.ask_repeatedly(at, Ask::Witness(era)));
                let has_noted = |it: Envelope<Answer>| it.from.node == id && matches!(it.body, Answer::Noted);
                let replies: FuturesUnordered<_> = calls.collect();
                replies.any(|reply| std::future::ready(reply.is_some_and(has_noted))).await
            }
        };
        members.map(invite).collect()
    }

    /// Where the member was last met, and where that epoch has it. Either may be the newer.
    pub fn addresses_of(&self, member: &Member) -> Vec<Address> {
        let mut addresses = vec![self.address_of(member), member.address.clone()];
        addresses.dedup();
        addresses
    }

    /// `theirs` is `peer`'s ledger, and of another era than this node's.
    pub async fn meet_era(self: &Rc<Self>, theirs: Rc<Ledger>, peer: &Sender, is_confirmed: bool) {
        if !self.may_follow(&theirs) || self.is_drill(&theirs, peer).await {
            futures::join!(self.keep_apart(peer), self.weigh_rival(&theirs, peer));
        } else if self.is_believable(&theirs, peer, is_confirmed).await && self.may_follow(&theirs) {
            self.adopt_era(theirs)
        }
    }

    /// Whether those that gave this node up are only copies: three of them have gone on in this node's history too.
    async fn is_drill(self: &Rc<Self>, theirs: &Ledger, peer: &Sender) -> bool {
        let members = || self.sample_of(theirs, peer.node).into_iter().map(|it| it.id).collect();
        theirs.lineage(self.ledger().id()) == Lineage::Undone
            && self.running_apart_from(theirs, members()).await.len() >= QUORUM
    }

    /// Notes that `peer` has an epoch which this node can't take on.
    pub fn dispute(self: &Rc<Self>, theirs: &Ledger, peer: &Sender, is_outnumbered: bool) {
        let complaint = format!(
            "{} has {}, which too few hosts vouch for, so {} takes nothing from it. {}",
            peer.name,
            theirs.id(),
            self.config.name,
            Advice::EmptyContender { node: &peer.name }
        );
        self.warn_once(peer, &complaint);
        if self.is_proven() {
            return;
        }
        let mut encounters = self.encounters.borrow_mut();
        let was_contested = encounters.contender_address().is_some();
        // A host that falls silent doesn't come to have the epoch by that.
        let was_outnumbered =
            encounters.contenders.values().any(|it| it.is_outnumbered && it.epoch == theirs.id());
        let is_outnumbered = is_outnumbered || was_outnumbered;
        let contender =
            Contender { epoch: theirs.id(), address: peer.address.clone(), complaint, is_outnumbered };
        encounters.contenders.insert(peer.node, contender);
        for same in encounters.contenders.values_mut().filter(|it| it.epoch == theirs.id()) {
            same.is_outnumbered = is_outnumbered;
        }
        drop(encounters);
        self.post_bulletin();
        if !was_contested && !is_outnumbered {
            self.env.rt.spawn(self.clone().review_contenders());
        }
    }

    /// Hosts that start later may settle the matter either way, and a contender need never call this node again.
    async fn review_contenders(self: Rc<Self>) {
        loop {
            self.env.rt.sleep(STRAY_REVIEW).await;
            let Some(address) = self.encounters.borrow().contender_address() else { return };
            self.fetch(&address).await;
        }
    }

    /// A real member may have reached only one of the old folders, and the others must hear of its era too.
    pub fn share_doubt(self: &Rc<Self>, peer: &Sender) {
        let Some(address) = peer.contender.clone() else { return };
        let (mut encounters, now) = (self.encounters.borrow_mut(), self.now());
        if encounters.contenders.is_empty() && encounters.take_turn(peer.era, now, now + STRAY_REVIEW) {
            let node = self.clone();
            self.env.rt.spawn(async move {
                if node.is_proven() {
                    node.look_at_rival(&address).await;
                } else {
                    node.fetch(&address).await;
                }
            });
        }
    }

    fn warn_once(&self, peer: &Sender, complaint: &str) {
        if !std::mem::replace(&mut self.encounters.borrow_mut().has_warned, true) {
            tracing::warn!(address = %peer.address, "{complaint}");
        }
    }

    /// Why no operator's word is taken here just now: a node with a newer epoch is running, and may be the real cluster.
    pub async fn running_contender(self: &Rc<Self>) -> Option<String> {
        let contenders = Vec::from_iter(self.encounters.borrow().contenders.values().cloned());
        let calls = contenders.into_iter().map(async |Contender { address, complaint, .. }| {
            let peer = self.ask_briefly(&address, Ask::Hello).await?.from;
            (self.is_ours(&peer) && self.is_news(peer.epoch())).then_some(complaint)
        });
        join_all(calls).await.into_iter().flatten().next()
    }

    /// Whether this node could take `theirs` on, if that is the cluster's.
    pub fn may_follow(&self, theirs: &Ledger) -> bool {
        let mine = self.ledger();
        let is_accepted_loss =
            theirs.barred.contains(&self.identity.node) && theirs.losses_accepted > mine.losses_accepted;
        // A sole voter's removal is forced too, and it may have gone on alone.
        let was_given_up =
            is_accepted_loss || (mine.voters.len() == 1 && theirs.is_removed(self.identity.node));
        mine.lineage(theirs.id()) == Lineage::Unknown
            && match theirs.lineage(mine.id()) {
                Lineage::Ancestor => true,
                // Of two that have given each other up, the smaller yields (`rivals`).
                Lineage::Undone => was_given_up && !mine.bars_a_voter_of(theirs),
                Lineage::Ahead | Lineage::Unknown => false,
            }
    }

    pub fn adopt_era(&self, theirs: Rc<Ledger>) {
        let mine = self.ledger();
        // A backup of a running node may have files that are later than its epoch. Giving others up doesn't end those.
        let is_in_use =
            |&epoch: &EpochId| mine.lineage(epoch) == Lineage::Ahead && theirs.eras.were_forced_after(epoch);
        self.given_up_in
            .borrow_mut()
            .extend(self.files.borrow().iter().map(|label| label.epoch).filter(is_in_use));
        self.given_up_in.borrow_mut().extend(mine.epochs_left_out_of(&theirs));
        self.history.borrow_mut().clear();
        self.adopt(theirs);
    }

    /// Either of the two may be the stray. So this node stops only if three of its own voters are of another history,
    /// which two losses can't make them.
    async fn keep_apart(self: &Rc<Self>, peer: &Sender) {
        let mine = self.ledger();
        if mine.lineage(peer.epoch()).is_same_history() {
            return;
        }
        let complaint = format!(
            "{} and {} are on different sides of a restore, and refuse each other. Stop the one that isn't the real \
             cluster's. If its loss was accepted, it may have last copies: start it once with --rejoin. Otherwise empty it",
            peer.name, self.config.name
        );
        self.warn_once(peer, &complaint);
        self.encounters.borrow_mut().next_fetch.insert(peer.era, self.now() + STRAY_REVIEW);
        let differs = |it: &&Opinion| {
            !it.lineage.is_same_history() && !mine.lineage(it.voter.epoch()).is_same_history()
        };
        let opinions = self
            .opinions(mine.voting_members(), &mine, |all| all.iter().filter(differs).count() >= QUORUM)
            .await;
        let voters: Vec<_> = opinions.iter().filter(differs).map(|it| it.voter.name.clone()).collect();
        if voters.len() >= QUORUM && self.ledger().eras.current() == mine.eras.current() {
            // The stored epoch stays, so that every later start is refused too.
            let refusal = match self.config.gateway_only {
                true => StartError::GatewayUndone { voters },
                false => StartError::Undone { voters },
            };
            self.env.rt.halt(&refusal.to_string()).await
        }
    }

    /// The epochs that this node has met and can't take on.
    pub fn era_problems(&self) -> Vec<String> {
        let encounters = self.encounters.borrow();
        encounters.contenders.values().map(|it| &it.complaint).chain(&encounters.held_back).cloned().collect()
    }
}
