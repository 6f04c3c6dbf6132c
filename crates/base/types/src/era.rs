//! Telling the epochs of one history from those of another.
//!
//! A cluster that goes back to a backup numbers its epochs as it did the first time, and so does a drill of that backup.
//! Its voters can't tell either from a power cut. So whenever they can't prove their memory, their next epoch starts an
//! **era** with a random id. An era and a number together name one epoch, in any history.

use std::fmt;

use serde::{Deserialize, Serialize};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Era {
    pub id: EraId,
    /// The epoch that it went on from. Any later one of the era before is undone.
    pub follows: u64,
    /// An operator forced it, without the voters. They may have decided later epochs, unheard.
    pub is_forced: bool,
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
        self.0.iter().zip(&other.0).find(|(one, other)| one != other).is_some_and(|(era, _)| era.is_forced)
    }

    fn successor(&self, era: EraId) -> Option<&Era> {
        let ids = std::iter::once(EraId::default()).chain(self.0.iter().map(|era| era.id));
        ids.zip(&self.0).find(|&(id, _)| id == era).map(|(_, next)| next)
    }
}

/// What a node has stored of its cluster's history. Its logs and stores are labelled from this, and judged by it.
///
/// A label is never ahead of what its node has stored, so no power cut can make a node refuse its own files.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub eras: Eras,
    pub newest: u64,
    /// The undone epoch that the node had when an operator accepted its loss. It may have last copies.
    pub given_up_in: Option<EpochId>,
}

impl History {
    pub fn epoch(&self) -> EpochId {
        EpochId { number: self.newest, era: self.eras.current() }
    }

    /// How files with this label stand.
    pub fn lineage(&self, label: EpochId) -> Lineage {
        match self.given_up_in {
            Some(last) if label.era == last.era && label.number <= last.number => Lineage::Ancestor,
            // What the lost hosts' drives bring back may fill what the salvage left as an error.
            _ if self.eras.successor(label.era).is_some_and(|next| next.is_forced) => Lineage::Ancestor,
            _ => self.eras.lineage(self.newest, label),
        }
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
        Eras([(7, 10), (3, 20)].map(|(id, follows)| Era { id: EraId(id), follows, is_forced: false }).into())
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
        let history = History { eras: eras(), newest: 25, given_up_in: Some(epoch(0, 12)) };
        let labels = [epoch(0, 12), epoch(0, 13), epoch(7, 21)];
        assert_eq!(labels.map(|label| history.lineage(label)), [Ancestor, Undone, Undone]);
    }

    #[test]
    fn a_forced_era_takes_the_later_files_of_the_one_before_but_no_calls() {
        let mut history = History { eras: eras(), newest: 1030, given_up_in: None };
        history.eras.begin(Era { id: EraId(5), follows: 25, is_forced: true });
        assert_eq!([epoch(3, 26), epoch(7, 21)].map(|label| history.lineage(label)), [Ancestor, Undone]);
        assert_eq!(history.eras.lineage(1030, epoch(3, 26)), Undone);
    }

    #[test]
    fn a_label_never_goes_back_within_its_era() {
        assert_eq!(epoch(3, 22).relabel(Some(epoch(3, 24))), epoch(3, 24));
        assert_eq!(epoch(3, 22).relabel(Some(epoch(0, 24))), epoch(3, 22));
    }
}
