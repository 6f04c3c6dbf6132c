//! Meeting another era: taking it on if it is the cluster's, and otherwise keeping apart from it.
//!
//! | The other's epoch, by this node's | This node's, by the other's | What follows                                    |
//! |-----------------------------------|-----------------------------|-------------------------------------------------|
//! | an ancestor                       | unknown                     | the other is served, and catches up             |
//! | unknown                           | an ancestor                 | adopted, once the [`Evidence`] suffices         |
//! | unknown                           | undone, and it was given up | the same, so that it can rejoin with its copies |
//! | undone or unknown                 | undone or unknown           | refused; it stops if three of its voters differ |

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::{Address, Instant};
use kelpie_epoch::{Evidence, Member, witnesses_needed};
use kelpie_types::{EpochId, EraId, Lineage, NodeId};

use crate::StartError;
use crate::ledger::{Delta, Ledger, Stamp};
use crate::node::Node;
use crate::quorum::QUORUM;
use crate::seats::SEATS;
use crate::wire::{Answer, Ask, Envelope, Sender};

/// Far more than there can be rival proposals between an invitation and its decision.
const INVITATIONS_KEPT: usize = 16;
/// How often a stray's era is looked at again.
const STRAY_REVIEW: Duration = Duration::from_secs(2);

/// What a node remembers of the eras that it has met and not taken on.
#[derive(Default)]
pub struct Encounters {
    /// When each may next be fetched. Each has a timer of its own, so that a stray can't crowd out the real news.
    next_fetch: BTreeMap<EraId, Instant>,
    has_warned: bool,
    contender: Option<Contender>,
}

/// A node whose era descends from this node's epoch, met while this node couldn't prove its memory.
#[derive(Clone)]
struct Contender {
    epoch: Stamp,
    address: Address,
    complaint: String,
}

impl Encounters {
    /// Says whether the era may be fetched now, and if so not again before `next`.
    pub fn take_turn(&mut self, era: EraId, now: Instant, next: Instant) -> bool {
        self.next_fetch.retain(|_, at| *at > now);
        !self.next_fetch.contains_key(&era) && self.next_fetch.insert(era, next).is_none()
    }

    pub fn contender_address(&self) -> Option<Address> {
        Some(self.contender.as_ref()?.address.clone())
    }

    pub fn contender(&self) -> Option<Stamp> {
        self.contender.as_ref().map(|contender| contender.epoch)
    }
}

/// A member's answer about an epoch.
struct Opinion {
    voter: Sender,
    lineage: Lineage,
    is_witness: bool,
    is_proven: bool,
}

impl Opinion {
    fn vouches(&self) -> bool {
        self.is_witness || self.lineage.is_same_history()
    }
}

impl Node {
    /// Whether the epoch lists its present incarnation, so that it has forgotten nothing since.
    pub fn is_proven(&self) -> bool {
        let is_seated = |me: &Member| me.voter_incarnation == self.saver.incarnation();
        self.ledger().member(self.identity.node).is_some_and(is_seated)
    }

    pub fn lineage(&self, other: EpochId) -> Lineage {
        self.ledger.borrow().lineage(other)
    }

    pub fn give_opinion(&self, epoch: EpochId) -> Answer {
        let is_witness = self.invitations.borrow().contains(&epoch.era);
        Answer::Opinion { lineage: self.lineage(epoch), is_witness, is_proven: self.is_proven() }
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
        self.saver.settled().await;
        Answer::Noted
    }

    /// Tells the voters of the era that `delta` would begin. Says whether enough have noted it for the rest to follow.
    pub async fn invite_witnesses(self: &Rc<Self>, ledger: &Ledger, delta: &Delta) -> bool {
        let Some(era) = delta.era else { return true };
        let next = ledger.apply(delta);
        let invitations = self.invite(&next, era).filter(|&has_noted| std::future::ready(has_noted));
        let wanted = QUORUM.min(next.voters.len());
        invitations.take(wanted).count().await >= witnesses_needed(next.voters.len())
    }

    /// Passes on an operator's word that this node's era is the cluster's, to voters that were rolled back to before it.
    pub fn vouch_for_era(self: &Rc<Self>) {
        let ledger = self.ledger();
        if ledger.eras.current() != EraId::default() {
            self.env.rt.spawn(self.invite(&ledger, ledger.eras.current()).for_each(|_| async {}));
        }
    }

    fn invite(
        self: &Rc<Self>,
        ledger: &Ledger,
        era: EraId,
    ) -> FuturesUnordered<impl Future<Output = bool> + use<>> {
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
        ledger.voting_members().map(invite).collect()
    }

    /// Where the member was last met, and where that epoch has it. Either may be the newer.
    fn addresses_of(&self, member: &Member) -> Vec<Address> {
        let mut addresses = vec![self.address_of(member), member.address.clone()];
        addresses.dedup();
        addresses
    }

    /// Asks the others among `members` about an epoch, until `is_enough` holds of the answers or no more come.
    async fn opinions(
        self: &Rc<Self>,
        members: impl Iterator<Item = &Member>,
        epoch: EpochId,
        is_enough: impl Fn(&[Opinion]) -> bool,
    ) -> Vec<Opinion> {
        self.canvass(members, epoch, is_enough).await.0
    }

    /// The same, and also whoever answered in a member's place.
    async fn canvass(
        self: &Rc<Self>,
        members: impl Iterator<Item = &Member>,
        epoch: EpochId,
        is_enough: impl Fn(&[Opinion]) -> bool,
    ) -> (Vec<Opinion>, Vec<Sender>) {
        let others = members.filter(|member| member.id != self.identity.node);
        let targets = others.flat_map(|voter| self.addresses_of(voter).into_iter().map(|at| (voter.id, at)));
        let ask = async |(voter, at): (NodeId, _)| (voter, self.ask_briefly(&at, Ask::Opinion(epoch)).await);
        let mut calls: FuturesUnordered<_> = targets.map(ask).collect();
        let (mut opinions, mut strangers) = (Vec::<Opinion>::new(), Vec::new());
        while !is_enough(&opinions)
            && let Some((voter, reply)) = calls.next().await
        {
            match reply {
                Some(Envelope { from, .. }) if from.node != voter => strangers.push(from),
                Some(Envelope { from, body: Answer::Opinion { lineage, is_witness, is_proven } })
                    if opinions.iter().all(|old| old.voter.node != voter) =>
                {
                    opinions.push(Opinion { voter: from, lineage, is_witness, is_proven })
                }
                _ => {}
            }
        }
        (opinions, strangers)
    }

    /// Whether a later epoch of this node's own era has been undone. A host that starts late after a restore might
    /// otherwise take it from a stray, and become one.
    pub async fn is_undone(self: &Rc<Self>, epoch: EpochId) -> bool {
        let ledger = self.ledger();
        let others = ledger.voters.iter().filter(|&&voter| voter != self.identity.node).count();
        let undone = |all: &[Opinion]| all.iter().filter(|it| it.lineage == Lineage::Undone).count();
        let is_settled =
            |all: &[Opinion]| undone(all) >= QUORUM || others - (all.len() - undone(all)) < QUORUM;
        undone(&self.opinions(ledger.voting_members(), epoch, is_settled).await) >= QUORUM
    }

    /// `theirs` is `peer`'s ledger, and of another era than this node's.
    pub async fn meet_era(self: &Rc<Self>, theirs: Rc<Ledger>, peer: &Sender) {
        if !self.may_follow(&theirs) {
            return self.keep_apart(peer).await;
        }
        let evidence = self.gather_evidence(&theirs).await;
        // The node may have moved on meanwhile.
        if !self.may_follow(&theirs) {
            return;
        }
        if evidence.suffices() {
            return self.adopt_era(theirs);
        }
        let complaint = format!(
            "{} has {}, which too few of that era's voters vouch for, so {} takes nothing from it. If it runs on the folder \
             of a drill, stop it and empty it. If it is the real cluster, start its voters, or follow `kelpie status` there",
            peer.name,
            theirs.id(),
            self.config.name
        );
        self.warn_once(peer, &complaint);
        // This node and its voters may be the ones who are on old folders.
        let contender = Contender { epoch: theirs.stamp(), address: peer.address.clone(), complaint };
        self.encounters.borrow_mut().contender = (!self.is_proven()).then_some(contender);
    }

    /// A real member may have reached only one of the old folders, and the others must hear of its era too.
    pub fn share_doubt(self: &Rc<Self>, peer: &Sender) {
        let Some(address) = peer.contender.clone().filter(|_| !self.is_proven()) else { return };
        let (mut encounters, now) = (self.encounters.borrow_mut(), self.now());
        if encounters.contender.is_none() && encounters.take_turn(peer.era, now, now + STRAY_REVIEW) {
            let node = self.clone();
            self.env.rt.spawn(async move { node.fetch(&address).await });
        }
    }

    fn warn_once(&self, peer: &Sender, complaint: &str) {
        if !std::mem::replace(&mut self.encounters.borrow_mut().has_warned, true) {
            tracing::warn!(address = %peer.address, "{complaint}");
        }
    }

    /// Why no operator's word is taken here just now: a node with a newer era is running, and may be the real cluster.
    pub async fn running_contender(self: &Rc<Self>) -> Option<String> {
        let Contender { address, complaint, .. } = self.encounters.borrow().contender.clone()?;
        let peer = self.ask_briefly(&address, Ask::Hello).await?.from;
        (self.is_ours(&peer) && self.lineage(peer.epoch()) == Lineage::Unknown).then_some(complaint)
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
                Lineage::Undone => was_given_up,
                Lineage::Ahead | Lineage::Unknown => false,
            }
    }

    pub fn adopt_era(&self, theirs: Rc<Ledger>) {
        let mine = self.ledger().id();
        if theirs.lineage(mine) == Lineage::Undone {
            self.given_up_in.set(Some(mine));
        }
        self.history.borrow_mut().clear();
        self.adopt(theirs);
    }

    async fn gather_evidence(self: &Rc<Self>, theirs: &Ledger) -> Evidence {
        let (me, mine) = (self.identity.node, self.ledger());
        // This incarnation has lasted since the epoch that they went on from, so another one was a copy's.
        let is_copy = |it: &Member| it.voter_incarnation != self.saver.incarnation();
        let mut evidence = Evidence {
            is_witness: self.invitations.borrow().contains(&theirs.eras.current()),
            other_voters: theirs
                .voting_members()
                .filter(|it| it.id != me && it.name != self.config.name)
                .count(),
            is_contradicted: self.is_proven() && theirs.member(me).is_some_and(is_copy),
            ..Evidence::default()
        };
        if evidence.suffices() {
            return evidence;
        }
        let vouchers = |all: &[Opinion]| all.iter().filter(|it| it.vouches()).count();
        // Two of the voters may have been lost, and the rest seated before they had heard of the era.
        let others = theirs.members.iter().filter(|it| !theirs.voters.contains(&it.id) && it.id != me);
        let mut others: Vec<_> = others.collect();
        others.sort_by_cached_key(|member| (member.state as u8, self.env.rt.random()));
        let asked = theirs.voting_members().chain(others.into_iter().take(SEATS));
        let (opinions, strangers) = self.canvass(asked, theirs.id(), |all| vouchers(all) >= QUORUM).await;
        evidence.vouchers = vouchers(&opinions);
        evidence.vouching_voters =
            opinions.iter().filter(|it| it.vouches() && theirs.voters.contains(&it.voter.node)).count();
        // The era may have replaced one of this node's voters, whose host then answers under a new id.
        let is_on_host = |peer: &Sender, voter: &Member| {
            peer.node == voter.id || (peer.name == voter.name && peer.address == self.address_of(voter))
        };
        let vouches = |voter: &Member| opinions.iter().any(|it| it.vouches() && is_on_host(&it.voter, voter));
        let is_missed = |voter: &&Member| voter.name != self.config.name && !vouches(voter);
        let is_emptied = |voter: &&Member| strangers.iter().any(|it| self.awaits_place_of(it, voter, theirs));
        evidence.emptied_voters = theirs.voting_members().filter(is_missed).filter(is_emptied).count();
        evidence.own_voters_left =
            mine.voting_members().filter(is_missed).filter(|it| !is_emptied(it)).count();
        if evidence.vouchers < QUORUM && evidence.suffices() && theirs.is_former(me) {
            // A drill on one host has given all the others up.
            let objectors = |all: &[Opinion]| all.iter().filter(|it| it.is_proven && !it.vouches()).count();
            let own = usize::from(self.is_proven() && mine.voters.contains(&me));
            let is_majority = |all: &[Opinion]| 2 * (own + objectors(all)) > mine.voters.len().max(QUORUM);
            let opinions = self.opinions(mine.voting_members(), theirs.id(), &is_majority).await;
            evidence.is_contradicted = is_majority(&opinions);
        }
        evidence
    }

    /// Whether `peer` is a new folder under the member's name, which no epoch of its own lists. One that the real
    /// cluster has admitted since the backup of a drill is no loss, and has an epoch that the drill lacks.
    fn awaits_place_of(&self, peer: &Sender, member: &Member, theirs: &Ledger) -> bool {
        peer.is_successor_of(member, theirs)
            && theirs.member(peer.node).is_none()
            && (peer.cluster.is_none() || self.is_ours(peer))
            && theirs.lineage(peer.epoch()) == Lineage::Ancestor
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
            .opinions(mine.voting_members(), mine.id(), |all| all.iter().filter(differs).count() >= QUORUM)
            .await;
        let voters: Vec<_> = opinions.iter().filter(differs).map(|it| it.voter.name.clone()).collect();
        if voters.len() >= QUORUM && self.ledger().eras.current() == mine.eras.current() {
            // The stored epoch stays, so that every later start is refused too.
            self.env.rt.halt(&StartError::Undone { voters }.to_string()).await
        }
    }

    /// Why this node waits, if that is because of an era which it can't take on.
    pub fn era_problem(&self) -> Option<String> {
        Some(self.encounters.borrow().contender.as_ref()?.complaint.clone())
    }
}
