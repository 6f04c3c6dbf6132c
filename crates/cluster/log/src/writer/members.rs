//! The writer's view of its keepers, and what counts as enough of them.

use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::View;
use kelpie_types::{COPIES, NodeId, Position};
use smallvec::SmallVec;

use super::confirming::Contact;
use crate::roster::{Roster, Seat, Stamp, quorum_size};

/// A set of members, one bit each.
pub(super) type Bits = u32;

pub(super) struct Member {
    pub seat: Seat,
    /// Members on one host share this.
    host: NodeId,
    /// It has a new incarnation or has lost the log. This writer never counts it again.
    pub gone: bool,
    /// The epoch says that it isn't up. It is asked only when the others won't do.
    pub down: bool,
    /// The newest roster and mark that it has stored for this generation.
    pub stamp: Option<Stamp>,
    pub mark: Option<Position>,
    pub being_briefed: bool,
    /// It has just failed, and is sent no record until then.
    pub shunned_until: Instant,
    /// Inherited records up to here can be trusted if need be, and so must stay out of its reserve.
    pub spared_through: Position,
    pub contact: Contact,
}

impl Member {
    pub fn is_usable(&self) -> bool {
        !self.gone && !self.down
    }

    /// Only then is it sent records, or asked to confirm.
    pub fn is_briefed(&self) -> bool {
        !self.gone && self.stamp.is_some()
    }
}

/// A member keeps its bit for as long as it is in the roster.
#[derive(Default)]
pub(super) struct Members {
    slots: Vec<Option<Member>>,
    seated: Bits,
    /// Nearly always none do, and then each answer is spared the search.
    some_share_a_host: bool,
}

impl Members {
    pub fn iter(&self) -> impl Iterator<Item = (Bits, &Member)> {
        self.slots.iter().enumerate().filter_map(|(index, member)| Some((1 << index, member.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Bits, &mut Member)> {
        self.slots.iter_mut().enumerate().filter_map(|(index, member)| Some((1 << index, member.as_mut()?)))
    }

    pub fn find(&mut self, seat: Seat) -> Option<(Bits, &mut Member)> {
        self.iter_mut().find(|(_, member)| member.seat == seat)
    }

    pub fn those(&self, test: impl Fn(&Member) -> bool) -> Bits {
        self.iter().filter(|(_, member)| test(member)).map(|(bit, _)| bit).sum()
    }

    pub fn seats(&self, test: impl Fn(&Member) -> bool) -> Vec<Seat> {
        self.iter().filter(|(_, member)| test(member)).map(|(_, member)| member.seat).collect()
    }

    pub fn bit(&self, seat: Seat) -> Bits {
        self.those(|member| member.seat == seat)
    }

    pub fn bits(&self, seats: &[Seat]) -> Bits {
        self.those(|member| seats.contains(&member.seat))
    }

    pub fn briefed_on(&self, stamp: Stamp) -> Bits {
        self.those(|member| !member.gone && member.stamp >= Some(stamp))
    }

    pub fn with_mark(&self, through: Position) -> Bits {
        self.those(|member| !member.gone && member.mark >= Some(through))
    }

    /// Adds the roster's seats that aren't members yet.
    pub fn seat_all(&mut self, roster: &Roster, view: &View) {
        for seat in roster.all_seats() {
            if self.bit(seat) != 0 {
                continue;
            }
            let member = Member {
                seat,
                host: seat.node,
                gone: seat.is_vacant() || seat.is_excused(),
                down: !view.is_up(seat.node),
                stamp: None,
                mark: None,
                being_briefed: false,
                shunned_until: Instant::default(),
                spared_through: Position::ZERO,
                contact: Contact::default(),
            };
            match self.slots.iter_mut().find(|slot| slot.is_none()) {
                Some(free) => *free = Some(member),
                None => self.slots.push(Some(member)),
            }
        }
        self.seated = self.those(|_| true);
        self.group_by_host(view);
    }

    /// For each new epoch too, since a node may come back with another `--host` label.
    pub fn group_by_host(&mut self, view: &View) {
        let seats = self.seats(|_| true);
        for (_, member) in self.iter_mut() {
            let neighbours = seats.iter().filter(|other| view.same_host(other.node, member.seat.node));
            member.host = neighbours.map(|other| other.node).fold(member.seat.node, NodeId::min);
        }
        self.some_share_a_host = self.count_hosts(Bits::MAX) < seats.len();
    }

    pub fn unseat(&mut self, leavers: Bits) {
        self.seated &= !leavers;
        for (index, slot) in self.slots.iter_mut().enumerate() {
            slot.take_if(|_| leavers >> index & 1 == 1);
        }
    }

    pub fn quorum_of(&self, roster: &Roster) -> Quorum {
        Quorum { sets: roster.sets().map(|set| (self.bits(set), quorum_size(set))).collect(), alone: None }
    }

    pub fn quorum_of_set(&self, set: &[Seat]) -> Quorum {
        let bits = self.bits(set);
        // A set with vacant seats must still have three hosts of its own.
        Quorum { sets: [(bits, COPIES.max(quorum_size(set)))].into_iter().collect(), alone: None }
    }

    pub fn hosts(&self, among: Bits) -> usize {
        if self.some_share_a_host {
            self.count_hosts(among)
        } else {
            (among & self.seated).count_ones() as usize
        }
    }

    fn count_hosts(&self, among: Bits) -> usize {
        let mut hosts: SmallVec<[NodeId; 16]> = SmallVec::new();
        for (bit, member) in self.iter() {
            if bit & among != 0 && !hosts.contains(&member.host) {
                hosts.push(member.host);
            }
        }
        hosts.len()
    }
}

/// A quorum of every set of a roster, which for a commit must span three hosts.
pub(super) struct Quorum {
    /// Each set, and how many of it are needed.
    sets: SmallVec<[(Bits, usize); 2]>,
    /// Near the end of a move: the set that will be left, which must be enough by itself.
    pub alone: Option<Bits>,
}

impl Quorum {
    pub fn is_joint(&self) -> bool {
        self.sets.len() > 1
    }

    pub fn is_met_in_each_set(&self, have: Bits) -> bool {
        self.sets.iter().all(|&(set, needed)| (set & have).count_ones() as usize >= needed)
    }

    /// Less than a quorum, in a set of three. It serves only to judge who is cut off.
    pub fn has_majority(&self, have: Bits) -> bool {
        let majority = |set: Bits| set.count_ones() as usize / 2 + 1;
        self.sets.iter().all(|&(set, needed)| (set & have).count_ones() as usize >= needed.min(majority(set)))
    }

    /// How many more members it would take, at least.
    pub fn shortfall(&self, have: Bits, members: &Members) -> usize {
        let slack = usize::from(broken(Rule::CommitOnTwo));
        let lacking = |&(set, needed): &(Bits, usize)| {
            needed.saturating_sub((set & have).count_ones() as usize + slack)
        };
        let votes = self.sets.iter().map(lacking);
        let hosts = members.hosts(have & self.alone.unwrap_or(Bits::MAX));
        votes.sum::<usize>() + COPIES.saturating_sub(hosts + slack)
    }

    pub fn is_met(&self, have: Bits, members: &Members) -> bool {
        self.shortfall(have, members) == 0
    }
}

#[cfg(test)]
mod tests {
    use kelpie_epoch::Epoch;
    use kelpie_types::Incarnation;

    use super::*;
    use crate::tests::member;

    #[test]
    fn a_removed_keeper_still_counts_as_part_of_its_host() {
        let seat = |index| Seat { node: NodeId(index), incarnation: Incarnation(1), tenure: 1 };
        let mut epoch = Epoch { members: (0..2).map(member).collect(), ..Epoch::default() };
        epoch.removed.insert(NodeId(2));
        epoch.losses.folders.insert(NodeId(2), member(1).host);
        let mut members = Members::default();
        members.seat_all(&Roster::new(Stamp::default(), (0..3).map(seat).collect()), &View::new(epoch));
        assert_eq!(members.hosts(Bits::MAX), 2);
    }
}
