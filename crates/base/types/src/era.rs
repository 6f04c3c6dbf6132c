//! Telling the epochs of one history from those of another.
//!
//! A cluster that goes back to a backup numbers its epochs as it did the first time, and so does a drill of that backup.
//! Its voters can't tell either from a power cut. So whenever they can't prove their memory, their next epoch starts an
//! **era** with a random id. An era and a number together name one epoch, in any history.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Logs may name epochs that the lost voters decided unheard, and wait for them. A forced epoch is this far beyond.
pub const FORCED_LEAP: u64 = 1000;

/// Zero is the era in which the cluster was founded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EraId(pub u64);

impl EraId {
    /// Folders of format 9 named an era by its first epoch, and no epoch's number has this bit.
    const DRAWN: u64 = 1 << 63;

    pub fn drawn_from(random: u64) -> Self {
        Self(random | Self::DRAWN)
    }

    pub fn was_drawn(self) -> bool {
        self.0 & Self::DRAWN != 0
    }
}

/// The order means something only within one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochId {
    pub number: u64,
    pub era: EraId,
}

impl EpochId {
    /// What files that are labelled `label` are to say from now on. They never disown what they did in a later epoch.
    pub fn relabel(self, label: Option<Self>) -> Self {
        label.filter(|label| label.era == self.era).map_or(self, |label| label.max(self))
    }
}

impl fmt::Display for EpochId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "epoch {} of era {:x}", self.number, self.era.0)
    }
}

/// What a store says of itself: the epoch in which it last changed, and the node that had that epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Provenance {
    pub epoch: EpochId,
    pub node: NodeId,
}

impl Provenance {
    /// See [`EpochId::relabel`].
    pub fn relabel(self, label: Option<Self>) -> Self {
        label.filter(|label| self.epoch.relabel(Some(label.epoch)) == label.epoch).unwrap_or(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Era {
    pub id: EraId,
    /// The epoch that it went on from. Any later one of the era before is undone.
    pub follows: u64,
    /// If an operator forced it, without the voters: the members that were left, none of which had a later epoch.
    pub survivors: Option<Vec<NodeId>>,
}

impl Era {
    /// Whether it was forced without that node, which may have had epochs that the survivors never heard of.
    fn was_forced_without(&self, node: NodeId) -> bool {
        self.survivors.as_ref().is_some_and(|survivors| !survivors.contains(&node))
    }
}

/// Every era but the founding one, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Eras(Vec<Era>);

/// How an epoch stands to the newest that a node has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lineage {
    /// It is that epoch, or led to it.
    Ancestor,
    /// It is a later one of the same era.
    Ahead,
    /// Its era was left before it, as by a restore.
    Undone,
    /// Its era isn't listed. That may be news, or a drill's or another restore's.
    Unknown,
}

impl Lineage {
    /// Whether anything may be taken from a node that has such an epoch.
    pub fn is_same_history(self) -> bool {
        matches!(self, Self::Ancestor | Self::Ahead)
    }
}

impl Eras {
    pub fn current(&self) -> EraId {
        self.0.last().map_or(EraId::default(), |era| era.id)
    }

    /// The era of this history's epoch with that number.
    pub fn of(&self, number: u64) -> EraId {
        self.0.iter().rfind(|era| era.follows < number).map_or(EraId::default(), |era| era.id)
    }

    /// Every epoch of the present era has this number at least, and no earlier one has.
    pub fn began_in(&self) -> u64 {
        self.0.last().map_or(0, |era| era.follows + 1)
    }

    pub fn begin(&mut self, era: Era) {
        self.0.push(era);
    }

    /// Whether they can have led to an epoch with this number.
    pub fn are_possible(&self, number: u64) -> bool {
        self.0.is_sorted_by(|one, next| one.follows < next.follows)
            && self.0.last().is_none_or(|era| era.follows < number)
    }

    /// How `other` stands to the epoch of the present era that has the number `newest`.
    pub fn lineage(&self, newest: u64, other: EpochId) -> Lineage {
        if other.era == self.current() {
            return if other.number > newest { Lineage::Ahead } else { Lineage::Ancestor };
        }
        match self.successor(other.era) {
            Some(next) if other.number > next.follows => Lineage::Undone,
            Some(_) => Lineage::Ancestor,
            None => Lineage::Unknown,
        }
    }

    /// Whether each has an era that the other lacks, and the first such of these was forced. Nobody could then vouch that
    /// the voters had begun no era of their own.
    pub fn were_forced_apart_from(&self, other: &Self) -> bool {
        self.0
            .iter()
            .zip(&other.0)
            .find(|(one, other)| one != other)
            .is_some_and(|(era, _)| era.survivors.is_some())
    }

    /// Whether the epoch's era was ended by a forced one.
    pub fn were_forced_after(&self, epoch: EpochId) -> bool {
        self.successor(epoch.era).is_some_and(|next| next.survivors.is_some())
    }

    /// The last epoch of each era, given that of the present one.
    pub fn last_epochs(&self, newest: u64) -> impl Iterator<Item = EpochId> {
        let numbers = self.0.iter().map(|era| era.follows).chain([newest]);
        numbers.map(|number| EpochId { number, era: self.of(number) })
    }

    fn successor(&self, era: EraId) -> Option<&Era> {
        let ids = std::iter::once(EraId::default()).chain(self.0.iter().map(|era| era.id));
        ids.zip(&self.0).find(|&(id, _)| id == era).map(|(_, next)| next)
    }
}

/// What a node has stored of its cluster's history. Its logs and stores are labelled from this, and judged by it.
///
/// A label is never ahead of what its node has stored, so no power cut can make a node refuse its own files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub node: NodeId,
    pub eras: Eras,
    pub newest: u64,
    /// The last epoch, in each era, that the node had and an `accept-loss` left out. It may have last copies from those.
    pub given_up_in: Vec<EpochId>,
}

impl Default for History {
    fn default() -> Self {
        Self { node: NodeId(0), eras: Eras::default(), newest: 0, given_up_in: Vec::new() }
    }
}

impl History {
    pub fn epoch(&self) -> EpochId {
        EpochId { number: self.newest, era: self.eras.current() }
    }

    pub fn provenance(&self) -> Provenance {
        Provenance { epoch: self.epoch(), node: self.node }
    }

    /// How files with this label stand.
    pub fn lineage(&self, Provenance { epoch, node }: Provenance) -> Lineage {
        let was_own =
            self.given_up_in.iter().any(|last| epoch.era == last.era && epoch.number <= last.number);
        // What the lost hosts' drives bring back may fill what the salvage left as an error.
        let is_a_lost_hosts =
            self.eras.successor(epoch.era).is_some_and(|next| next.was_forced_without(node));
        if was_own || is_a_lost_hosts { Lineage::Ancestor } else { self.eras.lineage(self.newest, epoch) }
    }

    /// Whether a store may be of an era that lost hosts began unheard. A drill on those hosts leaves the same label, so
    /// it takes an operator to let it in.
    pub fn may_be_of_unheard_era(&self, label: Provenance) -> bool {
        let was_skipped =
            |era: &Era| (era.follows + 1..=era.follows + FORCED_LEAP).contains(&label.epoch.number);
        self.lineage(label) == Lineage::Unknown
            && self.eras.0.iter().any(|era| era.was_forced_without(label.node) && was_skipped(era))
    }
}

#[cfg(test)]
mod tests {
    use super::Lineage::*;
    use super::*;

    fn epoch(era: u64, number: u64) -> EpochId {
        EpochId { number, era: EraId(era) }
    }

    fn eras() -> Eras {
        Eras([(7, 10), (3, 20)].map(|(id, follows)| Era { id: EraId(id), follows, survivors: None }).into())
    }

    #[test]
    fn an_era_ends_where_the_next_went_on_from() {
        let cases = [
            (0, 10, Ancestor),
            (0, 11, Undone),
            (7, 20, Ancestor),
            (7, 21, Undone),
            (3, 25, Ancestor),
            (3, 26, Ahead),
            (9, 5, Unknown),
        ];
        for (era, number, lineage) in cases {
            assert_eq!(eras().lineage(25, epoch(era, number)), lineage, "epoch {number} of era {era}");
        }
        assert_eq!([10, 11, 20, 21].map(|number| eras().of(number).0), [0, 7, 7, 3]);
        assert!(eras().are_possible(eras().began_in()) && !eras().are_possible(20));
    }

    #[test]
    fn a_node_that_was_given_up_keeps_only_the_files_of_its_own_time() {
        let history = History { node: NodeId(1), eras: eras(), newest: 25, given_up_in: vec![epoch(0, 12)] };
        let labels = [store(1, 0, 12), store(1, 0, 13), store(1, 7, 21)];
        assert_eq!(labels.map(|label| history.lineage(label)), [Ancestor, Undone, Undone]);
    }

    fn store(node: u64, era: u64, number: u64) -> Provenance {
        Provenance { epoch: epoch(era, number), node: NodeId(node) }
    }

    #[test]
    fn a_forced_era_takes_the_later_files_of_those_that_it_went_on_without() {
        let mut history = History { node: NodeId(1), eras: eras(), newest: 1030, given_up_in: Vec::new() };
        history.eras.begin(Era { id: EraId(5), follows: 25, survivors: Some(vec![NodeId(1)]) });
        let labels = [store(2, 3, 26), store(1, 3, 26), store(2, 7, 21), store(2, 9, 26)];
        assert_eq!(labels.map(|label| history.lineage(label)), [Ancestor, Undone, Undone, Unknown]);
        assert_eq!(history.eras.lineage(1030, epoch(3, 26)), Undone, "its calls are refused");
        let labels = [store(2, 9, 26), store(1, 9, 26), store(2, 9, 25), store(2, 9, 1027)];
        assert_eq!(labels.map(|label| history.may_be_of_unheard_era(label)), [true, false, false, false]);
    }

    #[test]
    fn a_label_never_goes_back_within_its_era() {
        assert_eq!(epoch(3, 22).relabel(Some(epoch(3, 24))), epoch(3, 24));
        assert_eq!(epoch(3, 22).relabel(Some(epoch(0, 24))), epoch(3, 22));
    }
}
