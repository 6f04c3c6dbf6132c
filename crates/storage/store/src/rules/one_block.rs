//! A copy of an object of one block, in memory and without bytes, so that a model can run the rules that ship.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_types::{Block, BlockData, BlockMask, Content, Coverage, Pin, Position};

use super::{Difference, Incoming, Retain, fill};
use crate::entry::{self, Entry};
use crate::map::Map;
use crate::{Evidence, ReadError, root};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct OneBlock {
    pub coverage: Coverage,
    versions: Vec<Entry>,
}

fn incoming(blocks: Vec<Block>) -> Vec<Incoming> {
    blocks
        .into_iter()
        .map(|block| Incoming { local_checksum: Incoming::local_checksum_of(&block), block })
        .collect()
}

impl OneBlock {
    /// A write as write-back sends it.
    pub fn write(position: Position, floor: Position) -> Block {
        let content = Content::Data(BlockData { bytes: Bytes::new(), checksum: 0 });
        Block { index: 0, position, floor, content }
    }

    pub fn merge(&mut self, coverage: &Coverage, blocks: &[Block]) {
        self.take_in(coverage, &incoming(blocks.to_vec()), false);
    }

    fn take_in(&mut self, coverage: &Coverage, blocks: &[Incoming], revive: bool) {
        self.apply(super::merge(&self.map(), blocks, revive, |_| None, &mut Vec::new()));
        self.coverage.merge(coverage);
    }

    pub fn fill(&mut self, coverage: &Coverage, blocks: Vec<Block>) {
        let blocks = fill::cut(&self.map(), &self.coverage, incoming(blocks));
        self.take_in(coverage, &blocks, true);
    }

    /// Keeps what a read at one of `versions` needs of the writes up to `as_of`.
    pub fn retain(&mut self, as_of: Position, versions: &[Position]) {
        let pin = |&version| Pin { version, blocks: BlockMask::of_range(0..1) };
        let retain = Retain::new(Position::ZERO, as_of, &Vec::from_iter(versions.iter().map(pin)));
        let mut difference = Difference::default();
        retain.apply_to_leaf(&self.versions, self.coverage.version(), &mut difference);
        self.apply(difference);
    }

    /// The position of the write that it serves.
    pub fn read(&self, version: Position) -> Result<Position, ReadError> {
        Ok(super::served(&self.versions, self.coverage.unbroken_since(version), version)?.position)
    }

    pub fn blocks(&self) -> Vec<Block> {
        let block = |entry: &Entry| match entry.kind.has_page() {
            true => Self::write(entry.position, entry.floor),
            false => Block { content: Content::Discarded, ..Self::write(entry.position, entry.floor) },
        };
        self.versions.iter().map(block).collect()
    }

    /// Takes in the other copy's evidence. Gives the positions of the writes whose bytes it then lacks.
    pub fn rule_out(&mut self, other: &Self) -> Vec<Position> {
        let evidence = Evidence::of(&other.map(), &other.coverage, 0..1);
        self.apply(evidence.apply(&self.map()));
        evidence.lacking_in(&self.map(), &self.coverage).into_iter().map(|(_, position)| position).collect()
    }

    fn map(&self) -> Map {
        Map([(root::ALL, Rc::new(self.versions.clone()))].into_iter().collect())
    }

    fn apply(&mut self, difference: Difference) {
        entry::apply(&mut self.versions, &difference.edits);
        self.versions.iter_mut().for_each(|entry| entry.page = 0);
    }
}
