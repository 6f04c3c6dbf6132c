//! Who keeps a log.

use kelpie_epoch::{Nodes, View};
use kelpie_types::{Life, LogId, NodeId};
use serde::{Deserialize, Serialize};

use crate::record::Generation;

/// A keeper, for as long as it neither restarts nor loses the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub node: NodeId,
    pub life: Life,
    pub tenure: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub generation: Generation,
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub stamp: Stamp,
    pub seats: Vec<Seat>,
    /// The second set, during a move.
    pub next: Option<Vec<Seat>>,
    /// A weak takeover relabelled its seats and hasn't committed START yet. One of them may have been
    /// rolled back and still lack records, so the next takeover must be weak as well.
    pub provisional: bool,
}

impl Roster {
    pub fn sets(&self) -> impl Iterator<Item = &[Seat]> {
        [Some(&self.seats[..]), self.next.as_deref()].into_iter().flatten()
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

    pub fn has_majority(&self, counts: impl Fn(Seat) -> bool) -> bool {
        self.sets().all(|set| is_majority(set.iter().filter(|&&seat| counts(seat)).count(), set.len()))
    }

    /// Whether it is one set, of the right nodes, none of which has restarted as far as the epoch knows.
    pub fn fits(&self, log: LogId, view: &View) -> bool {
        let wanted = view.keepers(log.partition());
        let is_current = |seat: &Seat| view.member(seat.node).is_some_and(|member| member.life == seat.life);
        self.next.is_none()
            && !self.provisional
            && wanted.len() == self.seats.len()
            && self.seats.iter().all(|seat| wanted.contains(&seat.node) && is_current(seat))
    }
}

pub(crate) fn is_majority(count: usize, of: usize) -> bool {
    count * 2 > of
}
