//! The bytes of a file, and edits to them, whole or torn.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, Bytes};
use kelpie_env::ALIGNMENT;

use crate::Random;

pub(crate) const PAGE: u64 = ALIGNMENT as u64;
pub(crate) const SECTOR: usize = 512;
static ZEROS: [u8; ALIGNMENT] = [0; ALIGNMENT];

/// By offset. Pages of zeros are left out.
type Pages = BTreeMap<u64, Bytes>;

fn flip_bit(pages: &mut Pages, offset: u64, bit: u8) {
    let at = offset - offset % PAGE;
    let mut page = pages.get(&at).map_or(&ZEROS[..], |page| page).to_vec();
    page[(offset - at) as usize] ^= 1 << bit;
    pages.insert(at, page.into());
}

pub(crate) enum Edit {
    Write(Range<u64>, Pages),
    Reserve(Range<u64>),
    Punch(Range<u64>),
    Truncate(u64),
}

impl Edit {
    /// Shares the caller's buffers wherever a page lies within one part.
    pub fn write(offset: u64, parts: Vec<Bytes>) -> Self {
        let (mut pages, mut end) = (Pages::new(), offset);
        let mut joined = Vec::new();
        for mut part in parts {
            while !part.is_empty() {
                let page = if joined.is_empty() && part.len() >= ALIGNMENT {
                    part.split_to(ALIGNMENT)
                } else {
                    let length = part.len().min(ALIGNMENT - joined.len());
                    joined.reserve_exact(ALIGNMENT - joined.len());
                    joined.extend_from_slice(&part[..length]);
                    part.advance(length);
                    if joined.len() < ALIGNMENT {
                        continue;
                    }
                    std::mem::take(&mut joined).into()
                };
                if page != ZEROS[..] {
                    pages.insert(end, page);
                }
                end += PAGE;
            }
        }
        assert!(offset.is_multiple_of(PAGE) && joined.is_empty(), "a write at {offset} is not aligned");
        Self::Write(offset..end, pages)
    }

    /// The range that must have space on the drive afterwards.
    pub fn claim(&self) -> Range<u64> {
        match self {
            Self::Write(range, _) | Self::Reserve(range) => range.clone(),
            Self::Punch(_) | Self::Truncate(_) => 0..0,
        }
    }

    /// Does nothing unless it writes that byte.
    pub fn flip_bit(&mut self, offset: u64, bit: u8) {
        if let Self::Write(range, pages) = self
            && range.contains(&offset)
        {
            flip_bit(pages, offset, bit);
        }
    }

    /// As far as it got before it was interrupted.
    pub fn cut_short(self, random: &Random) -> Self {
        let Self::Write(range, mut pages) = self else { return self };
        let end = range.start + random.below((range.end - range.start) / PAGE + 1) * PAGE;
        pages.split_off(&end);
        Self::Write(range.start..end, pages)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Contents {
    pub size: u64,
    pub pages: Pages,
    /// The stretches that take space, as start and end. None touches another.
    extents: BTreeMap<u64, u64>,
    /// The sum of their lengths, which every write asks for.
    space: u64,
}

impl Contents {
    pub fn read(&self, offset: u64, length: usize) -> Bytes {
        if length == ALIGNMENT {
            return self.pages.get(&offset).cloned().unwrap_or(Bytes::from_static(&ZEROS));
        }
        let mut bytes = Vec::with_capacity(length);
        for (at, page) in self.pages.range(offset..offset + length as u64) {
            bytes.resize((at - offset) as usize, 0);
            bytes.extend_from_slice(page);
        }
        bytes.resize(length, 0);
        bytes.into()
    }

    pub fn space(&self) -> u64 {
        self.space
    }

    pub fn space_within(&self, range: Range<u64>) -> u64 {
        self.extents_touching(&range).map(|(start, end)| end.min(range.end) - start.max(range.start)).sum()
    }

    fn extents_touching(&self, range: &Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let before = self.extents.range(..=range.end).rev().map(|(&start, &end)| (start, end));
        before.take_while(|&(_, end)| end >= range.start)
    }

    fn allocate(&mut self, range: &Range<u64>) {
        if range.is_empty() {
            return;
        }
        self.space += range.end - range.start - self.space_within(range.clone());
        let mut merged = range.clone();
        for (start, end) in self.extents_touching(range).collect::<Vec<_>>() {
            self.extents.remove(&start);
            merged = merged.start.min(start)..merged.end.max(end);
        }
        self.extents.insert(merged.start, merged.end);
        self.size = self.size.max(range.end);
    }

    fn zero(&mut self, range: &Range<u64>) {
        self.pages.extract_if(range.clone(), |_, _| true).for_each(drop);
    }

    fn release(&mut self, range: &Range<u64>) {
        self.zero(range);
        self.space -= self.space_within(range.clone());
        for (start, end) in self.extents_touching(range).collect::<Vec<_>>() {
            self.extents.remove(&start);
            let rest = [(start, range.start), (range.end, end)];
            self.extents.extend(rest.into_iter().filter(|(start, end)| start < end));
        }
    }

    pub fn apply(&mut self, edit: &Edit) {
        match edit {
            Edit::Write(range, pages) => {
                self.allocate(range);
                self.zero(range);
                self.pages.extend(pages.iter().map(|(&at, page)| (at, page.clone())));
            }
            Edit::Reserve(range) => self.allocate(range),
            Edit::Punch(range) if range.is_empty() => {}
            Edit::Punch(range) => self.release(range),
            Edit::Truncate(size) => {
                self.release(&(*size..u64::MAX));
                self.size = *size;
            }
        }
    }

    /// Puts `pages` in `range`, but only some of their sectors.
    fn tear(&mut self, range: &Range<u64>, pages: &Pages, random: &Random) {
        let chance = *random.pick(&[0.1, 0.5, 0.9, 0.99]);
        let mut changing: Vec<u64> =
            self.pages.range(range.clone()).chain(pages).map(|(&at, _)| at).collect();
        changing.sort_unstable();
        changing.dedup();
        for at in changing {
            let mut page = self.read(at, ALIGNMENT).to_vec();
            let new = pages.get(&at).map_or(&ZEROS[..], |page| page);
            for (old, new) in page.chunks_mut(SECTOR).zip(new.chunks(SECTOR)) {
                if random.chance(chance) {
                    old.copy_from_slice(new);
                }
            }
            match page == ZEROS {
                true => self.pages.remove(&at),
                false => self.pages.insert(at, page.into()),
            };
        }
    }

    /// An edit that wasn't synced meets a power cut.
    pub fn gamble(&mut self, edit: &Edit, random: &Random) {
        let size_before = self.size;
        match (random.below(3), edit) {
            (0, _) => {}
            (1, Edit::Write(range, pages)) => {
                self.allocate(range);
                self.tear(range, pages, random);
                if random.chance(0.25) {
                    self.apply(&Edit::Truncate(size_before));
                }
            }
            (1, Edit::Punch(range)) => self.tear(range, &Pages::new(), random),
            _ => self.apply(edit),
        }
    }

    /// Does nothing beyond the end of the file.
    pub fn flip_bit(&mut self, offset: u64, bit: u8) {
        if offset < self.size {
            flip_bit(&mut self.pages, offset, bit);
        }
    }
}
