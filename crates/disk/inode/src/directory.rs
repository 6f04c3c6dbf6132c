//! The upper two levels of a stored inode. Its root lists directories, and each of those lists pages.

use std::ops::{Range, RangeInclusive};

use kelpie_types::{BLOCK_SIZE, DiskId, ObjectId, Slot};
use serde::{Deserialize, Serialize};

use crate::BLOCKS_PER_PAGE;

/// A directory maps 64 GiB, and about fills one block.
const PAGES_PER_DIRECTORY: u32 = 128;
const FIRST_DIRECTORY: Slot = Slot(0xc000_0000);

/// A page, or a directory below the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub id: ObjectId,
    /// How many blocks it takes itself.
    pub length: u16,
    /// How many blocks it maps, and how many of those are in objects of the disk that wrote it.
    pub mapped: u32,
    pub own: u32,
}

/// The children that aren't empty, in order. A root is one too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Child>")]
pub struct Directory(Vec<Child>);

impl TryFrom<Vec<Child>> for Directory {
    type Error = &'static str;

    fn try_from(children: Vec<Child>) -> Result<Self, Self::Error> {
        let is_possible = children.is_sorted_by(|one, next| one.id.slot < next.id.slot)
            && children.iter().all(|child| child.id.slot.is_inode() && child.own <= child.mapped);
        if is_possible { Ok(Self(children)) } else { Err("an impossible directory") }
    }
}

pub(crate) fn is_page(number: Slot) -> bool {
    (Slot::FIRST_PAGE..FIRST_DIRECTORY).contains(&number)
}

/// The number of the directory that lists this page. For a directory's own number, that number.
pub(crate) fn directory_of(page: Slot) -> Slot {
    if !is_page(page) {
        return page;
    }
    Slot(FIRST_DIRECTORY.0 + (page.0 - Slot::FIRST_PAGE.0) / PAGES_PER_DIRECTORY)
}

/// A stretch of a disk that is made of whole directories, so that a large disk can be gone through bit by bit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region(Range<u32>);

impl Region {
    pub const ALL: Self = Self(0..u32::MAX);
    /// Each has 256 GiB, which is 65,536 slots.
    pub const FIRST: Self = Self(0..4);

    /// The one after this, if a disk of `size` bytes reaches into it.
    pub fn next(&self, size: u64) -> Option<Self> {
        const DIRECTORY_BYTES: u64 = PAGES_PER_DIRECTORY as u64 * BLOCKS_PER_PAGE * BLOCK_SIZE as u64;
        let start = self.0.end;
        let has_more = u64::from(start) < size.div_ceil(DIRECTORY_BYTES);
        has_more.then(|| Self(start..start + Self::FIRST.0.end))
    }

    /// Roots and lists of snapshots count as being at the start.
    pub(crate) fn has_start(&self) -> bool {
        self.0.start == 0
    }

    /// Whether it has the page or directory with this number.
    pub(crate) fn has(&self, number: Slot) -> bool {
        self.0.contains(&directory_of(number).0.saturating_sub(FIRST_DIRECTORY.0))
    }
}

impl Child {
    /// How many of the blocks that it maps come from ancestors of `disk`.
    pub fn inherited(&self, disk: DiskId) -> u32 {
        if self.id.disk == disk { self.mapped - self.own } else { self.mapped }
    }
}

impl Directory {
    pub fn children(&self) -> &[Child] {
        &self.0
    }

    pub fn child(&self, number: Slot) -> Option<&Child> {
        self.0.binary_search_by_key(&number, |child| child.id.slot).ok().map(|index| &self.0[index])
    }

    pub(crate) fn within(&self, numbers: RangeInclusive<Slot>) -> &[Child] {
        let rest = &self.0[self.0.partition_point(|child| child.id.slot < *numbers.start())..];
        &rest[..rest.partition_point(|child| child.id.slot <= *numbers.end())]
    }

    /// Puts `child` under `number`, and returns what was there.
    pub(crate) fn replace(&mut self, number: Slot, child: Option<Child>) -> Option<Child> {
        let start = self.0.partition_point(|child| child.id.slot < number);
        let end = start + usize::from(self.child(number).is_some());
        self.0.splice(start..end, child).next()
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::codec;

    use super::*;

    #[test]
    fn a_directory_that_would_mislead_look_ups_does_not_decode() {
        let page =
            |slot, own| Child { id: ObjectId { slot, ..ObjectId::default() }, length: 1, mapped: 1, own };
        let decodes =
            |pages: &[Child]| codec::decode::<Directory>(&codec::encode(&Directory(pages.to_vec()))).is_ok();
        let good = page(Slot::FIRST_PAGE, 1);
        assert!(decodes(&[good]) && !decodes(&[good, good]));
        assert!(!decodes(&[page(Slot(0), 1)]) && !decodes(&[page(Slot::FIRST_PAGE, 2)]));
    }
}
