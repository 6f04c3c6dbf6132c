//! One log's records on a keeper, by position.
//!
//! Nearly every record comes after all the others. The way down a tree to its end has left the cache by the time that
//! the same log's next record comes, so the newest are kept in a short list, and go into the tree together.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use kelpie_types::Position;

use super::kept::Stub;

const NEWEST_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Stubs {
    older: BTreeMap<Position, Stub>,
    /// In order, and after all of those.
    newest: Vec<(Position, Stub)>,
    /// No record is beyond this.
    bound: Position,
}

impl Stubs {
    pub fn is_empty(&self) -> bool {
        self.older.is_empty() && self.newest.is_empty()
    }

    pub fn get(&self, position: Position) -> Option<&Stub> {
        (position <= self.bound)
            .then(|| self.range(position..=position).next())
            .flatten()
            .map(|(_, stub)| stub)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Position, &Stub)> {
        self.range(..)
    }

    pub fn range(
        &self,
        range: impl RangeBounds<Position> + Clone,
    ) -> impl DoubleEndedIterator<Item = (Position, &Stub)> {
        let older = self.older.range(range.clone()).map(|(&position, stub)| (position, stub));
        let newest = self.newest.iter().filter(move |(position, _)| range.contains(position));
        older.chain(newest.map(|(position, stub)| (*position, stub)))
    }

    pub fn insert(&mut self, position: Position, stub: Stub) {
        if position > self.bound && self.newest.len() < NEWEST_MAX {
            self.newest.push((position, stub));
        } else {
            self.older.extend(self.newest.drain(..));
            self.older.insert(position, stub);
        }
        self.bound = self.bound.max(position);
    }

    /// All of them, to change or remove. None may be added this way.
    pub fn existing(&mut self) -> &mut BTreeMap<Position, Stub> {
        // An idle log keeps no list.
        self.older.extend(std::mem::take(&mut self.newest));
        &mut self.older
    }
}

#[cfg(test)]
mod tests {
    use kelpie_sim_env::World;

    use super::*;
    use crate::record::{Generation, RecordKind};

    #[test]
    fn they_behave_as_one_map() {
        let (rt, mut stubs, mut model) = (World::new(0).rt(), Stubs::default(), BTreeMap::new());
        for weight in 1..2000 {
            let near = || Position(u64::from(weight).saturating_sub(rt.random() % 40));
            let position = if weight % 50 < 45 { Position(weight.into()) } else { near() };
            let (author, head) = (Generation::default(), Default::default());
            stubs.insert(position, Stub { author, accepted: author, kind: RecordKind::Data, head, weight });
            model.insert(position, weight);
            if weight % 70 == 0 {
                let gone = near();
                assert_eq!(stubs.existing().remove(&gone).map(|it| it.weight), model.remove(&gone));
            }
            let from = near();
            assert_eq!(stubs.get(from).map(|it| it.weight), model.get(&from).copied());
            let found = stubs.range(from..).rev().map(|(at, stub)| (at, stub.weight));
            assert!(found.eq(model.range(from..).rev().map(|(&at, &weight)| (at, weight))));
        }
        assert!(stubs.iter().map(|(at, _)| at).eq(model.into_keys()));
    }
}
