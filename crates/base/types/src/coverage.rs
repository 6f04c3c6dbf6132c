//! Which stretches of a disk's log a copy of an object accounts for.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Position;

type Spans = SmallVec<[(Position, Position); 1]>;

/// A set of log positions, as spans `(from, to]`.
///
/// The span that starts at zero ends at the copy's *version*. Any other span is a *patch*.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Spans")]
pub struct Coverage(Spans);

impl From<Spans> for Coverage {
    fn from(spans: Spans) -> Self {
        // As nearly all are, and a store's start decodes millions.
        if matches!(spans[..], [(from, to)] if from < to) {
            return Self(spans);
        }
        let mut coverage = Self::default();
        spans.into_iter().for_each(|(from, to)| coverage.add(from, to));
        coverage
    }
}

impl Coverage {
    /// The positions after `from`, up to and including `to`.
    pub fn span(from: Position, to: Position) -> Self {
        if from < to { Self(Spans::from_buf([(from, to)])) } else { Self::default() }
    }

    pub fn up_to(version: Position) -> Self {
        Self::span(Position::ZERO, version)
    }

    /// The spans in order. They neither touch nor overlap.
    pub fn spans(&self) -> &[(Position, Position)] {
        &self.0
    }

    /// The position up to which nothing is missing.
    pub fn version(&self) -> Position {
        match self.0.first() {
            Some(&(Position::ZERO, to)) => to,
            _ => Position::ZERO,
        }
    }

    /// The earliest position after which nothing is missing up to `version`. It is `version` itself if that
    /// isn't covered.
    pub fn unbroken_since(&self, version: Position) -> Position {
        self.0.iter().find(|&&(from, to)| from < version && version <= to).map_or(version, |&(from, _)| from)
    }

    /// Whether there is a version, and no patch beyond it.
    pub fn is_whole(&self) -> bool {
        matches!(self.0[..], [(Position::ZERO, _)])
    }

    pub fn contains(&self, position: Position) -> bool {
        self.0.iter().any(|&(from, to)| from < position && position <= to)
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|&(start, end)| self.0.iter().any(|&(from, to)| from <= start && end <= to))
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&(from, to)| self.add(from, to));
    }

    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        for &(mut from, to) in &self.0 {
            for &(start, end) in &other.0 {
                rest.add(from, start.min(to));
                from = from.max(end);
            }
            rest.add(from, to);
        }
        rest
    }

    fn add(&mut self, mut from: Position, mut to: Position) {
        if from >= to {
            return;
        }
        let first = self.0.partition_point(|span| span.1 < from);
        let end = self.0.partition_point(|span| span.0 <= to);
        if first < end {
            from = from.min(self.0[first].0);
            to = to.max(self.0[end - 1].1);
            self.0.drain(first..end);
        }
        self.0.insert(first, (from, to));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn behaves_like_a_set_of_positions(spans in prop::collection::vec((0..30u64, 0..30u64), 0..8)) {
            let mut coverage = Coverage::default();
            for &(from, to) in &spans {
                coverage.merge(&Coverage::span(Position(from), Position(to)));
            }
            let has = |p: u64| spans.iter().any(|&(from, to)| from < p && p <= to);
            for p in 0..32 {
                prop_assert_eq!(coverage.contains(Position(p)), has(p));
                let since = (0..=p).rev().find(|&earlier| !has(earlier));
                prop_assert_eq!(Some(coverage.unbroken_since(Position(p)).0), since);
            }
            let rest = Coverage::span(Position(3), Position(25)).without(&coverage);
            prop_assert!((0..32).all(|p| rest.contains(Position(p)) == ((4..=25).contains(&p) && !has(p))));
            let version = (1..).take_while(|&p| has(p)).count() as u64;
            prop_assert_eq!(coverage.version(), Position(version));
            prop_assert!(coverage.includes(&Coverage::up_to(Position(version))));
            prop_assert!(!coverage.includes(&Coverage::up_to(Position(version + 1))));
        }
    }
}
