//! A copy as `docs/internals/objects.md` describes it, written for plainness instead of speed.

use std::collections::BTreeMap;

use kelpie_store::ReadError;
use kelpie_types::{Block, Change, Content, Coverage, Pin, Position};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Damaged,
    Data,
    Discarded,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Copy {
    pub coverage: Coverage,
    /// The floor and kind at each index and position.
    pub blocks: BTreeMap<(u16, Position), (Position, Kind)>,
}

pub fn kind(block: &Block) -> Kind {
    match block.content {
        Content::Data(_) => Kind::Data,
        Content::Discarded => Kind::Discarded,
        Content::Staged { .. } => unreachable!("a copy never holds a reference"),
        Content::Damaged => Kind::Damaged,
    }
}

impl Copy {
    pub fn merge(&mut self, change: &Change) {
        self.coverage.merge(&change.coverage);
        for block in &change.blocks {
            let both = self.blocks.entry((block.index, block.position)).or_insert((block.floor, kind(block)));
            *both = (both.0.min(block.floor), both.1.max(kind(block)));
        }
        for key in self.blocks.keys().copied().rev().collect::<Vec<_>>() {
            if let Some(next) = self.successor(key).filter(|next| self.blocks[next].0 < key.1) {
                self.fold(key, next);
            }
        }
    }

    fn successor(&self, (index, position): (u16, Position)) -> Option<(u16, Position)> {
        self.blocks.range((index, position.next())..(index + 1, Position::ZERO)).next().map(|(&key, _)| key)
    }

    fn fold(&mut self, key: (u16, Position), into: (u16, Position)) {
        let (floor, _) = self.blocks.remove(&key).unwrap();
        self.blocks.entry(into).and_modify(|block| block.0 = block.0.min(floor));
    }

    fn newest(&self, index: u16, version: Position) -> Option<(u16, Position)> {
        self.blocks.range((index, Position::ZERO)..=(index, version)).next_back().map(|(&key, _)| key)
    }

    /// The position of the block that is served.
    pub fn read(&self, index: u16, version: Position) -> Result<Position, ReadError> {
        if self.coverage.version() >= version {
            return self.read_whole(index, version);
        }
        let is_current = |(_, position)| self.coverage.includes(&Coverage::span(position, version));
        match self.read_whole(index, version) {
            Err(ReadError::Gone) => Err(ReadError::Behind),
            outcome if self.newest(index, version).is_some_and(is_current) => outcome,
            _ => Err(ReadError::Behind),
        }
    }

    fn read_whole(&self, index: u16, version: Position) -> Result<Position, ReadError> {
        let key = self.newest(index, version).ok_or(ReadError::Gone)?;
        let mut later = self.blocks.range((index, version.next())..(index + 1, Position::ZERO));
        match self.blocks[&key].1 {
            _ if later.any(|(_, &(floor, _))| floor < version) => Err(ReadError::Gone),
            Kind::Discarded => Err(ReadError::Gone),
            Kind::Damaged => Err(ReadError::Damaged),
            Kind::Data => Ok(key.1),
        }
    }

    pub fn retain(&mut self, after: Position, as_of: Position, pins: &[Pin]) -> Result<u64, ReadError> {
        let version = self.coverage.version();
        let sees = |pin: &Pin, key: (u16, Position)| {
            let mut later = self.blocks.range(key..=(key.0, pin.version)).skip(1);
            pin.blocks.contains(key.0) && later.all(|(_, &(_, kind))| kind == Kind::Discarded)
        };
        let is_unseen =
            |&key: &(u16, Position)| !pins.iter().any(|pin| key.1 <= pin.version && sees(pin, key));
        let (keys, mut freed) = (self.blocks.keys().copied().filter(is_unseen).collect::<Vec<_>>(), 0);
        for &key in keys.iter().filter(|key| after < key.1 && key.1 <= as_of) {
            let kind = &mut self.blocks.get_mut(&key).unwrap().1;
            freed += u64::from(std::mem::replace(kind, Kind::Discarded) == Kind::Data);
        }
        for key in keys {
            let next = self.successor(key).filter(|next| next.1 <= version);
            if let Some(next) = next.filter(|_| self.blocks[&key].1 == Kind::Discarded) {
                self.fold(key, next);
            }
        }
        Ok(freed)
    }

    /// Whether this is `other`, but for blocks that have been damaged.
    pub fn is_damaged_form_of(&self, other: &Self) -> bool {
        self.is_damaged_only_in(other, |_| true)
    }

    /// Likewise, where only some blocks may be.
    pub fn is_damaged_only_in(&self, other: &Self, may_be: impl Fn(&(u16, Position)) -> bool) -> bool {
        let mut mended = self.clone();
        for (key, (_, kind)) in &mut mended.blocks {
            if *kind == Kind::Damaged
                && may_be(key)
                && other.blocks.get(key).is_some_and(|block| block.1 == Kind::Data)
            {
                *kind = Kind::Data;
            }
        }
        mended == *other
    }
}
