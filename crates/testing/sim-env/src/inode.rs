//! A file as the page cache shows it and as the drive has it, and how the two come together or fall apart.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;

use crate::Random;
use crate::contents::{Contents, Edit, PAGE};

pub(crate) type SharedInode = Rc<RefCell<Inode>>;

struct Pending {
    serial: u64,
    edit: Edit,
    /// It was synced by itself, and waits here only to be applied in its turn.
    is_safe: bool,
}

pub(crate) struct Inode {
    pub cached: Contents,
    pub birth_time: u64,
    pub change_time: u64,
    /// Whether a test, and not the process, has removed or replaced it.
    pub is_unlinked: bool,
    durable: Contents,
    /// What leads from `durable` to `cached`.
    pending: VecDeque<Pending>,
    /// Pages that an ordinary read gets without asking the drive, by offset. They may differ from `cached`, which
    /// is what the drive has or is still to be sent.
    resident: BTreeMap<u64, Bytes>,
}

impl Inode {
    pub fn shared(contents: Contents, birth_time: u64) -> SharedInode {
        let (pending, resident) = Default::default();
        let inode = Self {
            cached: contents.clone(),
            birth_time,
            change_time: birth_time,
            is_unlinked: false,
            durable: contents,
            pending,
            resident,
        };
        Rc::new(RefCell::new(inode))
    }

    pub fn edit(&mut self, serial: u64, edit: Edit) {
        match &edit {
            Edit::Write(range, _) | Edit::Punch(range) => self.evict(range.clone()),
            Edit::Truncate(size) => self.evict(*size..u64::MAX),
            Edit::Reserve(_) => {}
        }
        self.cached.apply(&edit);
        self.change_time = self.change_time.max(serial);
        self.pending.push_back(Pending { serial, edit, is_safe: false });
    }

    pub fn sync_before(&mut self, serial: u64) {
        while let Some(first) = self.pending.pop_front_if(|first| first.serial < serial || first.is_safe) {
            self.durable.apply(&first.edit);
        }
    }

    /// Makes only the last edit before `serial` durable.
    pub fn sync_last_before(&mut self, serial: u64) {
        if let Some(last) = self.pending.iter_mut().rfind(|pending| pending.serial < serial) {
            last.is_safe = true;
        }
        self.sync_before(0);
    }

    /// Loses all that wasn't synced.
    pub fn drop_cache(&mut self) {
        for pending in self.pending.drain(..).filter(|pending| pending.is_safe) {
            self.durable.apply(&pending.edit);
        }
        self.cached = self.durable.clone();
    }

    /// Keeps, tears or loses each edit that wasn't synced, by chance.
    pub fn lose_cache(&mut self, random: &Random) {
        if !self.pending.is_empty() {
            for Pending { edit, is_safe, .. } in self.pending.drain(..) {
                if is_safe { self.durable.apply(&edit) } else { self.durable.gamble(&edit, random) }
            }
            self.cached = self.durable.clone();
        }
    }

    /// As on Linux, the pages stay in the cache and count as clean, so no later sync writes them.
    pub fn fail_sync(&mut self, random: &Random) {
        let writes = self.pending.iter().filter_map(|pending| match &pending.edit {
            Edit::Write(range, _) => Some(range.clone()),
            _ => None,
        });
        writes.collect::<Vec<_>>().into_iter().for_each(|range| self.make_resident(range));
        self.lose_cache(random);
    }

    pub fn make_resident(&mut self, range: Range<u64>) {
        for at in range.step_by(PAGE as usize) {
            self.resident.entry(at).or_insert_with(|| self.cached.read(at, PAGE as usize));
        }
    }

    /// Keeps what a read of the drive has brought, right or wrong.
    pub fn remember(&mut self, offset: u64, bytes: &Bytes) {
        for (at, page) in (offset..).step_by(PAGE as usize).zip(bytes.chunks(PAGE as usize)) {
            self.resident.insert(at, bytes.slice_ref(page));
        }
    }

    pub fn evict(&mut self, range: Range<u64>) {
        self.resident.extract_if(range, |_, _| true).for_each(drop);
    }

    /// Takes the pages that are resident from memory, and only if any are missing, calls `from_drive` for those.
    pub fn read_through_cache<E>(
        &self,
        range: Range<u64>,
        from_drive: impl FnOnce() -> Result<Bytes, E>,
    ) -> Result<Bytes, E> {
        let (resident, length) = (self.resident.range(range.clone()), range.end - range.start);
        let mut bytes = match resident.clone().count() as u64 * PAGE {
            0 => return from_drive(),
            known if known == length => vec![0; length as usize],
            _ => from_drive()?.to_vec(),
        };
        resident
            .for_each(|(at, page)| bytes[(at - range.start) as usize..][..page.len()].copy_from_slice(page));
        Ok(bytes.into())
    }

    /// With no write behind it.
    pub fn spoil(&mut self, edit: &Edit) {
        self.cached.apply(edit);
        self.durable.apply(edit);
    }

    pub fn flip_bit(&mut self, offset: u64, bit: u8) {
        self.cached.flip_bit(offset, bit);
        self.durable.flip_bit(offset, bit);
        // Or a sync would mend the durable page behind the back of the cached one.
        self.pending.iter_mut().for_each(|pending| pending.edit.flip_bit(offset, bit));
    }
}
