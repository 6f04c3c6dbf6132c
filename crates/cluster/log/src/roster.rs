//! Who keeps a log.

use kelpie_epoch::{Nodes, State, View};
use kelpie_types::{COPIES, Incarnation, LogId, NodeId};
use serde::{Deserialize, Serialize};

use crate::ancestry::{Ancestry, BranchId};
use crate::record::Generation;
use crate::salvage::Salvage;

/// No keeper ever draws this tenure.
const VACANT: u64 = 0;

/// A keeper, for as long as it can prove that it has forgotten nothing of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub tenure: u64,
}

impl Seat {
    /// What is left of a seat whose keeper a takeover found lost. Quorums do without it, but it stays in
    /// its set, so that later takeovers still count the loss.
    pub fn vacated(self) -> Self {
        Self { node: self.node, incarnation: Incarnation::default(), tenure: VACANT }
    }

    pub fn is_vacant(self) -> bool {
        self.tenure == VACANT
    }

    /// What is left of a seat that a takeover went on without, on an operator's word. No keeper answers as this, so
    /// none takes the new branch's records beside its old ones. Unlike a vacancy it makes no quorum smaller.
    pub fn excused(self) -> Self {
        Self { incarnation: Incarnation::default(), ..self }
    }

    pub fn is_excused(self) -> bool {
        self == self.excused() && !self.is_vacant()
    }

    pub fn is_filled(self) -> bool {
        !self.is_vacant() && !self.is_excused()
    }

    /// Whether its node is no member any more. A folder that was only replaced may come back under another id.
    pub fn is_given_up(self, view: &View) -> bool {
        self.is_vacant() || view.is_removed(self.node) || view.is_replaced(self.node)
    }

    /// Whether the epoch has its node in this incarnation. Either may be the newer.
    pub fn is_current(self, view: &View) -> bool {
        view.member(self.node).is_some_and(|member| member.keeper_incarnation == self.incarnation)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub generation: Generation,
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub stamp: Stamp,
    /// Stamps can be compared only within one branch.
    pub ancestry: Ancestry,
    pub seats: Vec<Seat>,
    /// The second set, during a move.
    pub next: Option<Vec<Seat>>,
    /// The first set has no room for the tail, so the second commits by itself. It can't be exchanged for another.
    pub is_evacuating: bool,
    /// The epoch in which `seats` were chosen. Only the end of a move changes it, since a quorum has then shown that
    /// the writer hadn't been replaced by that time. One that had been would make an old roster pass for a new one.
    pub epoch: u64,
    /// The epoch in which `next` was chosen.
    pub next_epoch: u64,
    /// A weak takeover relabelled its seats and hasn't committed START yet. One of them may have been
    /// rolled back and still lack records, so the next takeover must be weak as well.
    pub provisional: bool,
    /// The gateway whose keepers the log belongs on. With none, it belongs on its homes.
    pub follows: Option<NodeId>,
    /// Oldest first.
    pub salvages: Vec<Salvage>,
    /// The log's user has yet to commit a record of the last salvage. Whoever takes the log over must do that.
    pub is_salvage_unrecorded: bool,
    /// The same for a new branch. Every salvage begins one.
    pub is_branch_unrecorded: bool,
}

/// Where a log belongs in some epoch.
pub(crate) struct Placement {
    pub nodes: Nodes,
    /// None if those are its homes.
    pub follows: Option<NodeId>,
}

impl Placement {
    pub fn of(log: LogId, to_follow: Option<NodeId>, view: &View) -> Self {
        let homes = view.keepers(log.partition());
        let near = to_follow.and_then(|gateway| view.keepers_near(gateway));
        match near.filter(|near| !near.iter().all(|node| homes.contains(node))) {
            Some(nodes) => Self { nodes, follows: to_follow },
            None => Self { nodes: homes, follows: None },
        }
    }
}

impl Roster {
    /// A log's first.
    pub fn new(stamp: Stamp, seats: Vec<Seat>) -> Self {
        Self {
            stamp,
            ancestry: Ancestry::default(),
            seats,
            next: None,
            is_evacuating: false,
            epoch: 0,
            next_epoch: 0,
            provisional: false,
            follows: None,
            salvages: Vec::new(),
            is_salvage_unrecorded: false,
            is_branch_unrecorded: false,
        }
    }

    /// For when every seat has stored the proposal. Says whether there was one.
    pub fn begin_proposed_branch(&mut self) -> bool {
        self.ancestry.proposal().inspect(|&branch| self.ancestry.begin(branch)).is_some()
    }

    /// Whether it is the other roster, or a later one of the same history.
    pub fn is_at_least(&self, other: &Self) -> bool {
        let (mine, theirs) = (&self.ancestry, &other.ancestry);
        if mine.is_on(theirs.branch()) || theirs.is_on(mine.branch()) {
            self.stamp >= other.stamp
        } else {
            mine.supersedes(theirs)
        }
    }

    pub fn sets(&self) -> impl Iterator<Item = &[Seat]> {
        [Some(&self.seats[..]), self.next.as_deref()].into_iter().flatten()
    }

    /// The set that every new commit is on, wherever the log goes from here.
    pub fn committing_set(&self) -> &[Seat] {
        self.next.as_deref().filter(|_| self.is_evacuating).unwrap_or(&self.seats)
    }

    /// A seat that is in both sets comes twice.
    pub fn all_seats(&self) -> impl Iterator<Item = Seat> {
        self.sets().flatten().copied()
    }

    pub fn nodes(&self) -> Nodes {
        let mut nodes = Nodes::new();
        for seat in self.all_seats() {
            if !nodes.contains(&seat.node) {
                nodes.push(seat.node);
            }
        }
        nodes
    }

    /// Whether it seats that keeper's folder as another node, from before or after an empty folder stood in for it.
    pub fn has_under_another_id(&self, seat: Seat) -> bool {
        !seat.is_vacant() && self.all_seats().any(|it| it.tenure == seat.tenure && it.node != seat.node)
    }

    /// Whether it seats that keeper's folder as a node that has since been removed.
    pub fn had_as_a_removed_node(&self, seat: Seat, view: &View) -> bool {
        self.all_seats().any(|it| it.tenure == seat.tenure && view.is_removed(it.node))
    }

    pub fn has_quorum(&self, counts: impl Fn(Seat) -> bool) -> bool {
        self.sets().all(|set| set.iter().filter(|&&seat| counts(seat)).count() >= quorum_size(set))
    }

    /// Less than a quorum, in a set of three. It serves only to judge who is cut off.
    pub fn has_majority(&self, counts: impl Fn(Seat) -> bool) -> bool {
        let counted = |set: &[Seat]| set.iter().filter(|&&seat| counts(seat)).count();
        self.sets().all(|set| counted(set) >= quorum_size(set).min(set.len() / 2 + 1))
    }

    /// Whether every commit still has a copy, if the seats that `is_lost` picks have none.
    pub fn survives(&self, is_lost: impl Fn(Seat) -> bool) -> bool {
        self.sets().all(|set| set.iter().filter(|&&seat| is_lost(seat)).count() < COPIES.min(set.len()))
    }

    /// Whether the epoch shows that the log has had a later roster, whether or not any node still has that.
    pub fn is_known_to_be_old(&self, view: &View) -> bool {
        self.all_seats().any(|seat| self.was_done_without(seat, view))
    }

    /// Whether health has been ok without the seat's node since its set was chosen. Keepers that went back in time may
    /// have taken the log over with it, under an old epoch. So it makes no quorum, however well it proves its memory.
    pub fn was_done_without(&self, seat: Seat, view: &View) -> bool {
        let mut sets = self.sets().zip([self.epoch, self.next_epoch]);
        sets.any(|(set, chosen)| set.contains(&seat) && view.has_done_without(seat.node, chosen))
    }

    /// Whether keepers that went back in time could have made it. Seats that took no part in that show nothing.
    pub fn may_be_of_ghosts(&self, view: &View) -> bool {
        let vouches = |seat: Seat| seat.is_filled() && !self.was_done_without(seat, view);
        self.is_known_to_be_old(view) && !self.has_quorum(vouches)
    }

    /// The second set, unless the writer has no choice but to store it: a takeover begins with the roster that it
    /// found, and an evacuation keeps its destination.
    fn proposed_set(&self) -> Option<&[Seat]> {
        self.next.as_deref().filter(|_| self.stamp.serial > 0 && !self.is_evacuating)
    }

    /// Whether it proposes a node that has gone since it was chosen. It is known to be old, or soon may be.
    pub fn has_outdated_proposal(&self, view: &View) -> bool {
        let has_gone = |seat: &Seat| {
            view.is_former(seat.node)
                || view.member(seat.node).is_some_and(|member| member.state == State::Out)
                || view.has_done_without(seat.node, self.next_epoch)
        };
        self.next_epoch < view.number && self.proposed_set().is_some_and(|set| set.iter().any(has_gone))
    }

    /// The nodes that a weak takeover must hear from, if the seats that `is_lost` picks are lost.
    ///
    /// Three of a set know when it has been left, and at most two of those have been rolled back. But the third
    /// may be the one that is lost, long ago and at no cost, and fewer were told when a smaller set was left.
    /// Then any member may be the only one that knows. Placement can't say which, since it passes over nodes that
    /// are out or draining. The third may also have been rolled back at no cost, while it was out, and then the
    /// roster is known to be old.
    pub fn witnesses(&self, log: LogId, view: &View, is_lost: impl Fn(Seat) -> bool) -> Vec<NodeId> {
        let seated = self.all_seats().filter(|seat| !seat.is_given_up(view)).map(|seat| seat.node);
        let is_small = self.sets().any(|set| set.len() < COPIES);
        let has_lost_a_seat = self.all_seats().any(|seat| seat.is_given_up(view) || is_lost(seat));
        let mut nodes: Vec<_> = if is_small || has_lost_a_seat || self.is_known_to_be_old(view) {
            view.members.iter().map(|member| member.id).chain(seated).collect()
        } else {
            view.keepers(log.partition()).into_iter().chain(seated).collect()
        };
        nodes.sort();
        nodes.dedup();
        nodes
    }

    /// Whether it is one set, of the right nodes, in the incarnations that the epoch knows, that a weak takeover
    /// would go on from.
    pub fn fits(&self, log: LogId, view: &View) -> bool {
        let near = self.follows.and_then(|gateway| view.keepers_near(gateway));
        let wanted = near.unwrap_or_else(|| view.keepers(log.partition()));
        // Nothing can be done for an excused seat until its node is back, or out.
        let is_in_order = |seat: Seat| seat.is_current(view) || (seat.is_excused() && !view.is_up(seat.node));
        self.next.is_none()
            && !self.provisional
            && !self.is_known_to_be_old(view)
            && wanted.len() == self.seats.len()
            && self.seats.iter().all(|&seat| wanted.contains(&seat.node) && is_in_order(seat))
    }
}

/// Whether what a node holds of a log is of that branch, given the branch that it is `joining` and its roster.
pub(crate) fn is_on(branch: BranchId, joining: Option<BranchId>, roster: Option<&Roster>) -> bool {
    match joining {
        Some(joining) => joining == branch,
        None => roster.is_none_or(|roster| roster.ancestry.is_on(branch)),
    }
}

/// How many seats speak for a set: three, or all that it has left.
///
/// Two of three would be a majority, but what two have stored, two rollbacks can erase.
pub(crate) fn quorum_size(set: &[Seat]) -> usize {
    // Only a salvage makes a set so large that three are no majority.
    let wanted = COPIES.max(set.len() / 2 + 1);
    wanted.min(set.iter().filter(|seat| !seat.is_vacant()).count()).max(1)
}
