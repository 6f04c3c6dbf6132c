//! One file or folder: what is seen of it, what is durable, and the changes between the two.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use fastrand::Rng;

pub const PAGE: u64 = 4096;
static ZEROS: [u8; PAGE as usize] = [0; PAGE as usize];

/// Counts a drive's requests, so that a sync saves only what came before it.
pub type Time = u64;
/// Names that change together, each with what it now names.
pub type Naming = Vec<(String, Option<u64>)>;

#[derive(Clone)]
pub enum Page {
    /// It takes room, and reads as zeros.
    Reserved,
    Written(Rc<[u8; PAGE as usize]>),
}

/// `None` is a hole.
pub fn bytes_of(page: Option<&Page>) -> &[u8; PAGE as usize] {
    match page {
        Some(Page::Written(bytes)) => bytes,
        Some(Page::Reserved) | None => &ZEROS,
    }
}

#[derive(Clone, Default)]
pub struct Contents {
    pub pages: BTreeMap<u64, Page>,
    pub size: u64,
    pub names: BTreeMap<String, u64>,
}

#[derive(Default)]
pub struct Inode {
    pub name: String,
    pub is_folder: bool,
    pub handles: u32,
    pub seen: Contents,
    durable: Contents,
    unsynced_pages: BTreeMap<u64, Vec<(Time, Option<Page>)>>,
    unsynced_sizes: Vec<(Time, u64)>,
    unsynced_names: Vec<(Time, Naming)>,
    /// Pages that give EIO until they are written, punched or cut off.
    pub unreadable: BTreeSet<u64>,
    /// Whether an unsynced write went over an older version of the same guest's block.
    pub is_overwritten: bool,
}

/// How a power cut treats what isn't synced.
pub struct Cut {
    /// The chance that a change survives.
    pub keep: f64,
    /// Pages survive in pieces of this many bytes.
    pub grain: usize,
    /// The chance that a torn page can't be read.
    pub unreadable: f64,
}

#[derive(Default)]
pub struct Losses {
    pub pages: u32,
    pub torn_pages: u32,
    pub lengths: u32,
    pub names: u32,
}

fn put<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

fn take_until<T>(changes: &mut Vec<(Time, T)>, time: Time) -> impl Iterator<Item = T> {
    changes.drain(..changes.partition_point(|(made, _)| *made <= time)).map(|(_, change)| change)
}

impl Inode {
    pub fn new(name: String, is_folder: bool) -> Inode {
        Inode { name, is_folder, ..Inode::default() }
    }

    pub fn set_page(&mut self, time: Time, number: u64, page: Option<Page>) {
        self.unreadable.remove(&number);
        put(&mut self.seen.pages, number, page.clone());
        self.unsynced_pages.entry(number).or_default().push((time, page));
    }

    pub fn set_size(&mut self, time: Time, size: u64) {
        self.seen.size = size;
        self.unsynced_sizes.push((time, size));
    }

    pub fn punch(&mut self, time: Time, pages: Range<u64>) {
        let present = self.seen.pages.range(pages.start..).map(|(&number, _)| number);
        for number in present.take_while(|&number| number < pages.end).collect::<Vec<_>>() {
            self.set_page(time, number, None);
        }
    }

    pub fn rename(&mut self, time: Time, naming: Naming) {
        naming.iter().for_each(|(name, id)| put(&mut self.seen.names, name.clone(), *id));
        self.unsynced_names.push((time, naming));
    }

    /// All that this folder names, now or after a cut.
    pub fn possible_children(&self) -> impl Iterator<Item = u64> {
        let unsynced = self.unsynced_names.iter().flat_map(|(_, naming)| naming).filter_map(|(_, id)| *id);
        self.seen.names.values().chain(self.durable.names.values()).copied().chain(unsynced)
    }

    pub fn sync(&mut self, time: Time) {
        self.sync_pages(time, 0..u64::MAX);
        self.durable.size = take_until(&mut self.unsynced_sizes, time).last().unwrap_or(self.durable.size);
        for (name, id) in take_until(&mut self.unsynced_names, time).flatten() {
            put(&mut self.durable.names, name, id);
        }
        self.is_overwritten = false;
    }

    /// What an `O_DSYNC` write saves: its pages, and enough of the length to read them.
    pub fn sync_range(&mut self, time: Time, bytes: Range<u64>) {
        self.sync_pages(time, bytes.start / PAGE..bytes.end.div_ceil(PAGE));
        self.durable.size = self.durable.size.max(bytes.end);
        for (_, size) in self.unsynced_sizes.iter_mut().filter(|(made, _)| *made <= time) {
            *size = bytes.end.max(*size);
        }
    }

    fn sync_pages(&mut self, time: Time, pages: Range<u64>) {
        for (&number, versions) in self.unsynced_pages.range_mut(pages) {
            if let Some(page) = take_until(versions, time).last() {
                put(&mut self.durable.pages, number, page);
            }
        }
        self.unsynced_pages.retain(|_, versions| !versions.is_empty());
    }

    pub fn cut(&mut self, cut: &Cut, rng: &mut Rng, losses: &mut Losses) {
        for (number, versions) in std::mem::take(&mut self.unsynced_pages) {
            let old = self.durable.pages.get(&number).cloned();
            let left = versions.iter().fold(old.clone(), |page, (_, new)| cut.mix(page, new, rng));
            let is_left = |page: &Option<Page>| bytes_of(page.as_ref()) == bytes_of(left.as_ref());
            let is_torn = !is_left(&old) && !versions.iter().any(|(_, page)| is_left(page));
            losses.pages += u32::from(!versions.last().is_some_and(|(_, page)| is_left(page)));
            losses.torn_pages += u32::from(is_torn);
            if is_torn && rng.f64() < cut.unreadable {
                self.unreadable.insert(number);
            }
            put(&mut self.durable.pages, number, left);
        }
        for (_, size) in std::mem::take(&mut self.unsynced_sizes) {
            if cut.keeps(rng) { self.durable.size = size } else { losses.lengths += 1 }
        }
        for (_, naming) in std::mem::take(&mut self.unsynced_names) {
            if cut.keeps(rng) {
                naming.into_iter().for_each(|(name, id)| put(&mut self.durable.names, name, id));
            } else {
                losses.names += 1;
            }
        }
        self.durable.pages.split_off(&self.durable.size.div_ceil(PAGE));
        self.unreadable.retain(|number| self.durable.pages.contains_key(number));
        (self.seen, self.is_overwritten) = (self.durable.clone(), false);
    }
}

impl Cut {
    fn keeps(&self, rng: &mut Rng) -> bool {
        rng.f64() < self.keep
    }

    /// What is left of a page that was changing from `old` to `new`.
    fn mix(&self, old: Option<Page>, new: &Option<Page>, rng: &mut Rng) -> Option<Page> {
        let Some(Page::Written(new)) = new else { return if self.keeps(rng) { new.clone() } else { old } };
        let (mut mixed, mut is_changed) = (*bytes_of(old.as_ref()), false);
        for (into, from) in mixed.chunks_mut(self.grain).zip(new.chunks(self.grain)) {
            if self.keeps(rng) {
                into.copy_from_slice(from);
                is_changed = true;
            }
        }
        if is_changed { Some(Page::Written(Rc::new(mixed))) } else { old }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(file: &mut Inode, time: Time, number: u64, byte: u8) {
        file.set_page(time, number, Some(Page::Written(Rc::new([byte; PAGE as usize]))));
        file.set_size(time, file.seen.size.max((number + 1) * PAGE));
    }

    fn cut(file: &mut Inode, keep: f64) -> Losses {
        let mut losses = Losses::default();
        file.cut(&Cut { keep, grain: 512, unreadable: 0.0 }, &mut Rng::with_seed(1), &mut losses);
        losses
    }

    fn first_bytes(file: &Inode) -> Vec<u8> {
        (0..file.seen.size / PAGE).map(|number| bytes_of(file.seen.pages.get(&number))[0]).collect()
    }

    #[test]
    fn a_sync_saves_only_what_came_before_it_began() {
        let mut file = Inode::default();
        write(&mut file, 1, 0, 1);
        write(&mut file, 3, 0, 2);
        write(&mut file, 4, 1, 2);
        file.sync(2);
        cut(&mut file, 0.0);
        assert_eq!(first_bytes(&file), [1]);
    }

    #[test]
    fn a_synced_write_saves_only_itself() {
        let mut file = Inode::default();
        (0..3).for_each(|number| write(&mut file, number, number, 7));
        file.sync_range(3, PAGE..2 * PAGE);
        cut(&mut file, 0.0);
        assert_eq!(first_bytes(&file), [0, 7]);
    }

    #[test]
    fn a_cut_tears_pages_between_sectors() {
        let mut file = Inode::default();
        write(&mut file, 1, 0, 1);
        file.sync(1);
        write(&mut file, 2, 0, 2);
        assert_eq!(cut(&mut file, 0.5).torn_pages, 1);
        let sectors = || bytes_of(file.seen.pages.get(&0)).chunks(512);
        assert!(sectors().all(|sector| sector == [1; 512] || sector == [2; 512]));
    }

    #[test]
    fn a_rename_survives_whole_or_not_at_all() {
        for (keep, name) in [(0.0, "old"), (1.0, "new")] {
            let mut folder = Inode::default();
            folder.rename(1, vec![("old".into(), Some(2))]);
            folder.sync(1);
            folder.rename(2, vec![("old".into(), None), ("new".into(), Some(2))]);
            cut(&mut folder, keep);
            assert_eq!(folder.seen.names, [(name.to_owned(), 2)].into());
        }
    }
}
