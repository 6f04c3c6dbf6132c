//! A holder's copy of the object, and what is done to it: merge, read, retain and the two ends of a fetch.

use std::hash::{Hash, Hasher};

use super::Rule;
use super::history::{History, INDICES, POSITIONS};

/// A set of positions, a bit each.
pub type Coverage = u16;

/// The positions in (`after`, `last`].
pub fn span(after: u8, last: u8) -> Coverage {
    (2 << last) - (2 << after)
}

/// In a merge, the greater wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Content {
    Damaged,
    Data,
    Discarded,
}

/// Its position tells its index and, to the checker, whether it is the right block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Block {
    floor: u8,
    content: Content,
}

/// A copy, or what travels to one. Having none is the same as having an empty one: both refuse every read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Replica {
    blocks: [Option<Block>; POSITIONS],
    pub coverage: Coverage,
}

impl Hash for Replica {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let pack =
            |block: &Option<Block>| block.map_or(0, |block| (block.content as u8 + 1) << 4 | block.floor);
        let word = self
            .blocks
            .iter()
            .fold(u128::from(self.coverage), |word, block| word << 8 | u128::from(pack(block)));
        hasher.write_u128(word);
    }
}

impl Replica {
    fn block(&self, position: u8) -> Option<Block> {
        self.blocks[usize::from(position)]
    }

    fn positions_where(&self, test: impl Fn(Block) -> bool) -> Coverage {
        (0..).zip(self.blocks).filter(|(_, block)| block.is_some_and(&test)).map(|(at, _)| 1 << at).sum()
    }

    pub fn damaged(&self) -> Coverage {
        self.positions_where(|block| block.content == Content::Damaged)
    }

    pub fn discarded(&self) -> Coverage {
        self.positions_where(|block| block.content == Content::Discarded)
    }

    pub fn covers(&self, coverage: Coverage) -> bool {
        coverage & !self.coverage == 0
    }

    pub fn has_patch(&self) -> bool {
        !(self.coverage + 2).is_power_of_two()
    }

    /// What is left of a merge whose metadata reached the drive without its data. Checksums tell.
    pub fn torn(mut self) -> Replica {
        self.blocks.iter_mut().flatten().for_each(|block| block.content = Content::Damaged);
        self
    }
}

/// The operations on copies, for one history and under one set of rules.
#[derive(Clone, Copy)]
pub struct Store<'a> {
    pub history: &'a History,
    pub without: Option<Rule>,
}

impl Store<'_> {
    pub fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// What a gateway sends after folding the records in (`from`, `to`].
    pub fn write_back(&self, from: u8, to: u8) -> Replica {
        let coverage = span(self.history.at(from).version, self.history.at(to).version);
        let blocks = std::array::from_fn(|position| {
            let write = self.history.writes[position].filter(|_| coverage >> position & 1 == 1)?;
            let floor = if self.keeps(Rule::FloorKeepsSnapshots) { write.floor } else { 0 };
            Some(Block { floor, content: Content::Data })
        });
        self.merge(&Replica::default(), &Replica { blocks, coverage })
    }

    pub fn merge(&self, one: &Replica, other: &Replica) -> Replica {
        let mut blocks =
            std::array::from_fn(|position| match (one.blocks[position], other.blocks[position]) {
                (Some(a), Some(b)) => {
                    Some(Block { floor: a.floor.min(b.floor), content: a.content.max(b.content) })
                }
                (a, b) => a.or(b),
            });
        for index in 0..INDICES {
            // Going back in time: the last block that stayed, and the lowest floor so far.
            let mut replacer: Option<(usize, u8)> = None;
            for position in self.history.writes_to(index).rev() {
                let Some(block) = blocks[usize::from(position)] else { continue };
                match &mut replacer {
                    Some((later, floor)) if *floor < position => {
                        blocks[usize::from(position)] = None;
                        *floor = block.floor.min(*floor);
                        if self.keeps(Rule::ReplacerInheritsFloor) {
                            blocks[*later] = blocks[*later].map(|later| Block { floor: *floor, ..later });
                        }
                    }
                    _ => replacer = Some((usize::from(position), block.floor)),
                }
            }
        }
        Replica { blocks, coverage: one.coverage | other.coverage }
    }

    fn version(&self, copy: &Replica) -> u8 {
        let coverage = copy.coverage | 1;
        (if self.keeps(Rule::PatchIsNoVersion) { coverage.trailing_ones() - 1 } else { coverage.ilog2() })
            as u8
    }

    fn newest(&self, copy: &Replica, index: u8, version: u8) -> Option<u8> {
        self.history.writes_to(index).rfind(|&position| position <= version && copy.block(position).is_some())
    }

    /// The position of the block that is served, or nothing for any kind of refusal.
    pub fn read(&self, copy: &Replica, index: u8, version: u8) -> Option<u8> {
        let position = self.newest(copy, index, version)?;
        let is_whole = self.version(copy) >= version;
        let since = if self.keeps(Rule::PatchReadChecksGaps) { position } else { version - 1 };
        let is_current = copy.covers(span(since, version)) && self.keeps(Rule::PatchServesReads);
        let behind = !is_whole && !is_current && self.keeps(Rule::ReadChecksVersion);
        let mut later =
            self.history.writes_to(index).filter(|&at| at > version).filter_map(|at| copy.block(at));
        let gone = later.any(|block| block.floor < version) && self.keeps(Rule::LaterFloorMeansGone);
        (!behind && !gone && copy.block(position)?.content == Content::Data).then_some(position)
    }

    /// Where the stretch of a patch that reaches `version` begins, if the copy says that it has no write to `index`.
    pub fn unwritten_since(&self, copy: &Replica, index: u8, version: u8) -> Option<u8> {
        let since = (1..=version).rfind(|&position| copy.coverage >> position & 1 == 0)?;
        let sees_replacers = self.keeps(Rule::UnwrittenChecksLaterFloors);
        let shows_write = |position: u8| {
            let is_looked_at = position >= since && (position <= version || sees_replacers);
            is_looked_at && copy.block(position).is_some_and(|block| block.floor < version)
        };
        (!self.history.writes_to(index).any(shows_write)).then_some(since)
    }

    /// Judges the blocks in (`after`, `until`] by the checkpoint at `as_of`.
    pub fn retain(&self, copy: &Replica, as_of: u8, after: u8, until: u8) -> Replica {
        let pins = || self.history.at(as_of).pins_for(after, until);
        let version = self.version(copy);
        // The object is born with the first record.
        let judges_birth = after == 0 || !self.keeps(Rule::RemovalJudgesBirth);
        if pins().next().is_none() && judges_birth {
            return Replica::default();
        }
        if pins().any(|pin| version < pin.version) && self.keeps(Rule::RetainWaitsForVersion) {
            return *copy;
        }
        let mut retained = *copy;
        // A pin sees through discarded blocks.
        let seen_at = |index, version| {
            std::iter::successors(self.newest(copy, index, version), move |&at| {
                let is_discarded = copy.block(at).is_some_and(|block| block.content == Content::Discarded);
                self.newest(copy, index, at - 1).filter(|_| is_discarded)
            })
        };
        let seen =
            pins().flat_map(|pin| pin.blocks().flat_map(move |(index, _)| seen_at(index, pin.version)));
        let newer = if self.keeps(Rule::RetainSparesNewerBlocks) { !span(0, until) } else { 0 };
        let older = if self.keeps(Rule::RetainSparesOlderBlocks) { span(0, after) } else { 0 };
        let seen = seen.fold(0, |seen, position| seen | 1 << position);
        let kept = seen | newer | older;
        for (position, block) in retained.blocks.iter_mut().enumerate() {
            if let Some(block) = block.as_mut().filter(|_| kept >> position & 1 == 0) {
                block.content = Content::Discarded;
            }
        }
        (0..INDICES).for_each(|index| self.fold_discarded(&mut retained, index, version, seen));
        retained
    }

    fn fold_discarded(&self, copy: &mut Replica, index: u8, version: u8, seen: u16) {
        let mut discarded: Option<(usize, u8)> = None;
        for position in self.history.writes_to(index).filter(|&at| at <= version).map(usize::from) {
            let Some(mut block) = copy.blocks[position] else { continue };
            if let Some((earlier, floor)) = discarded {
                copy.blocks[earlier] = None;
                if self.keeps(Rule::FoldLowersFloor) {
                    block.floor = block.floor.min(floor);
                }
            }
            copy.blocks[position] = Some(block);
            let is_seen = seen >> position & 1 == 1;
            discarded = (block.content == Content::Discarded && !is_seen).then_some((position, block.floor));
        }
    }

    /// The positions that a copy asks a source to leave out.
    pub fn skipped_by(&self, target: &Replica) -> Coverage {
        if self.keeps(Rule::FetchRepairsDamage) {
            target.coverage & !target.damaged()
        } else {
            target.coverage
        }
    }

    /// Adds the source's blocks at `index` to what has been fetched.
    pub fn read_chunk(&self, source: &Replica, index: u8, skipped: Coverage, fetched: &mut Replica) {
        for position in self.history.writes_to(index) {
            fetched.blocks[usize::from(position)] = source.block(position).and_then(|block| {
                if skipped >> position & 1 == 0 {
                    return Some(block);
                }
                // The target has the content, so only the floor need travel.
                let replaces_more = span(block.floor, position) & !skipped != 0;
                (replaces_more && self.keeps(Rule::FetchSendsLoweredFloors))
                    .then_some(Block { content: Content::Damaged, ..block })
            });
        }
    }

    /// A whole fetch with nothing in between its steps.
    pub fn fetch(&self, target: &Replica, source: &Replica) -> Replica {
        let mut fetched = Replica { coverage: source.coverage, ..Replica::default() };
        (0..INDICES).for_each(|index| self.read_chunk(source, index, self.skipped_by(target), &mut fetched));
        self.merge(target, &fetched)
    }
}
