//! Making room again for a block that something which should never have counted has replaced.
//!
//! After a salvage, a copy may have a block from a lost record, a discarded block that stands in for whatever such a
//! record replaced, or a block whose floor the lost deletion of a snapshot has lowered. Each **shadows** a write that the
//! disk names. A merge can't bring that back, since the later block wins. But another copy may prove that nothing else
//! was written there for a stretch of the log. The shadow then gives up that stretch, and the write is listed as
//! damaged, to be mended like any other. A copy that lacks the write may still prove that nothing followed it.

use kelpie_types::{Block, BlockData, Content, Coverage, ObjectId, Position};
use serde::{Deserialize, Serialize};

use crate::entry::{self, Entry, Kind};
use crate::fetch::Prefetched;
use crate::map::{self, Map};
use crate::rules::{self, Difference};
use crate::shared::Amendment;
use crate::{ReadError, Store, root};

/// A copy serves the write at `position` to a read of this index at any version from there to `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub index: u16,
    pub position: Position,
    pub until: Position,
}

/// A copy's patch shows that nothing was written to this index in (`after`, `until`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unwritten {
    pub index: u16,
    pub after: Position,
    pub until: Position,
}

/// What another copy shows, up to the position after which records may have been lost.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// In order of index and position.
    pub blocks: Vec<Served>,
    /// In the same order.
    pub unwritten: Vec<Unwritten>,
}

impl Evidence {
    pub fn is_well_formed(&self) -> bool {
        let is_possible = |it: &Served| {
            root::ALL.contains(&it.index) && Position::ZERO < it.position && it.position <= it.until
        };
        self.blocks.iter().all(is_possible)
            && self.blocks.is_sorted_by(|one, next| (one.index, one.until) < (next.index, next.position))
            && self.unwritten.iter().all(|it| root::ALL.contains(&it.index) && it.after < it.until)
            && self.unwritten.is_sorted_by(|one, next| (one.index, one.until) <= (next.index, next.after))
    }

    pub fn count(&self) -> usize {
        self.blocks.len() + self.unwritten.len()
    }

    /// Splits it into pieces whose count is at most `most`.
    pub fn pieces(&self, most: usize) -> impl Iterator<Item = Self> {
        let blocks = self.blocks.chunks(most).map(|it| Self { blocks: it.to_vec(), ..Self::default() });
        blocks.chain(self.unwritten.chunks(most).map(|it| Self { unwritten: it.to_vec(), ..Self::default() }))
    }

    pub(crate) fn lift_shadows(&self, map: &Map) -> Difference {
        let mut difference = Difference::default();
        let (mut blocks, mut unwritten) = (self.blocks.iter().peekable(), self.unwritten.iter().peekable());
        for index in root::ALL {
            let before = map.versions(index);
            let mut after = before.to_vec();
            while let Some(served) = blocks.next_if(|it| it.index == index) {
                lift(&mut after, served);
            }
            while let Some(stretch) = unwritten.next_if(|it| it.index == index) {
                give_up(&mut after, stretch);
            }
            difference.add(before, &after);
            let dropped = before.iter().filter(|old| entry::find(&after, old.key()).is_none());
            difference.edits.extend(dropped.map(|old| old.removal()));
        }
        difference.edits.sort_by_key(Entry::key);
        difference
    }
}

/// It drops no entry that has a page, and adds none.
fn lift(versions: &mut Vec<Entry>, served: &Served) {
    let mut uncovered = None;
    for entry in versions.iter_mut() {
        let is_shadow = entry.kind == Kind::Discarded || entry.position > served.until;
        if !is_shadow || entry.position < served.position || entry.floor >= served.until {
            continue;
        }
        if entry.floor < served.position {
            // It keeps the floor, so that whatever the shadow replaced before then stays replaced.
            uncovered = Some(Entry { position: served.position, ..entry.emptied(Kind::Damaged) });
        }
        *entry = if entry.position > served.until {
            Entry { floor: served.until, ..*entry }
        } else {
            // A stand-in. It will have the same bytes once more.
            Entry { floor: just_before(entry.position), ..entry.emptied(Kind::Damaged) }
        };
    }
    if let Some(entry) = uncovered {
        versions.retain(|other| other.position != entry.position);
        versions.insert(versions.partition_point(|other| other.position < entry.position), entry);
    }
}

/// Takes the stretch out of what the entries replace. Every write that one stood for still has one that does.
fn give_up(versions: &mut Vec<Entry>, &Unwritten { after, until, .. }: &Unwritten) {
    // Nothing was written there, so a discarded block in the stretch is only a stand-in.
    let is_stand_in = |it: &Entry| it.kind == Kind::Discarded && after < it.position && it.position <= until;
    let reaches_below = |it: &Entry| it.floor < after && (until < it.position || is_stand_in(it));
    if let Some(at) = versions.iter().position(reaches_below) {
        // Discarded, so that nothing older gets past it until a copy shows what it stands in for.
        let stand_in = Entry { position: after, ..versions[at].emptied(Kind::Discarded) };
        versions[at].floor = after;
        versions.insert(at, stand_in);
    }
    versions.retain(|it| !is_stand_in(it));
    for entry in versions.iter_mut().filter(|it| (after..until).contains(&it.floor)) {
        entry.floor = until.min(just_before(entry.position));
    }
}

/// The start of each patch, up to where an entry may have replaced a write.
fn unwritten_at(index: u16, map: &Map, coverage: &Coverage, through: Position) -> Vec<Unwritten> {
    let unwritten = |&(after, to): &(Position, Position)| {
        let next = map.versions(index).iter().find(|entry| entry.position > after);
        let until = through.min(to).min(next.map_or(to, |next| next.floor));
        (Position::ZERO < after && after < until).then_some(Unwritten { index, after, until })
    };
    coverage.spans().iter().filter_map(unwritten).collect()
}

fn just_before(position: Position) -> Position {
    Position(position.0 - 1)
}

fn served_among(versions: &[Entry], coverage: &Coverage, through: Position) -> Vec<Served> {
    let served = |(nth, entry): (usize, &Entry)| {
        let span = coverage.spans().iter().find(|&&(from, to)| (from..=to).contains(&entry.position))?;
        let replaced_after = versions.get(nth + 1).map_or(through, |next| next.floor);
        let until = through.min(span.1).min(replaced_after);
        let is_of_use = entry.kind.has_page() && entry.position <= until;
        is_of_use.then_some(Served { index: entry.index, position: entry.position, until })
    };
    versions.iter().enumerate().filter_map(served).collect()
}

/// The entry that a read of this index at this version is served from, if it has a page.
pub(crate) fn entry_as_of(
    map: &Map,
    coverage: &Coverage,
    (index, version): (u16, Position),
) -> Option<Entry> {
    let versions = root::ALL.contains(&index).then(|| map.versions(index))?;
    let entry = rules::served(versions, coverage.unbroken_since(version), version).ok()?;
    entry.kind.has_page().then_some(entry)
}

impl Store {
    /// What the copy shows of versions up to `intact_through`.
    pub async fn evidence(&self, object: ObjectId, intact_through: Position) -> Result<Evidence, ReadError> {
        let (info, map) = self.copy(object, &map::whole).await?;
        let indices = map.leaves().flat_map(|leaf| leaf.chunk_by(|one, next| one.index == next.index));
        let blocks = indices.flat_map(|it| served_among(it, &info.coverage, intact_through)).collect();
        let unwritten = root::ALL.flat_map(|it| unwritten_at(it, &map, &info.coverage, intact_through));
        Ok(Evidence { blocks, unwritten: unwritten.collect() })
    }

    /// Says whether the copy shadowed any of those blocks. It may still do so, if the drive is too full to log it.
    pub async fn lift_shadows(&self, object: ObjectId, evidence: Evidence) -> Result<bool, ReadError> {
        assert!(evidence.is_well_formed(), "the evidence for {object} is out of order");
        let (_, map) = self.copy(object, &map::whole).await?;
        if evidence.lift_shadows(&map).edits.is_empty() {
            return Ok(false);
        }
        drop(map);
        self.shared.amend(self.shared.watches.watch(object), Amendment::LiftShadows(evidence)).await?;
        Ok(true)
    }

    /// For each wanted index and position, what a read at that version gives, as a block that replaces no other.
    pub async fn export_as_of(
        &self,
        object: ObjectId,
        wanted: &[(u16, Position)],
    ) -> Result<Vec<Block>, ReadError> {
        loop {
            let (info, map) = self.copy(object, &map::whole).await?;
            let found = wanted.iter().filter_map(|&key| Some((key, entry_as_of(&map, &info.coverage, key)?)));
            let found: Vec<_> = found.collect();
            drop(map);
            let mut entries: Vec<_> = found.iter().map(|&(_, entry)| entry).collect();
            entries.sort_by_key(Entry::key);
            entries.dedup();
            let Some(blocks) = self.blocks(object, &entries, Prefetched::new()).await else { continue };
            let data_of = |entry: Entry| -> Option<BlockData> {
                match &blocks[entries.binary_search_by_key(&entry.key(), Entry::key).ok()?].content {
                    Content::Data(data) => Some(data.clone()),
                    _ => None,
                }
            };
            let block = |((index, position), entry)| {
                let content = Content::Data(data_of(entry)?);
                Some(Block { index, position, floor: just_before(position), content })
            };
            return Ok(found.into_iter().filter_map(block).collect());
        }
    }
}
