//! A file as the page cache shows it and as the drive has it, and how the two come together or fall apart.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use crate::Random;
use crate::contents::{Contents, Edit};

pub(crate) type SharedInode = Rc<RefCell<Inode>>;

struct Pending {
    serial: u64,
    edit: Edit,
    /// It was synced by itself, and waits here only to be applied in its turn.
    is_safe: bool,
}

pub(crate) struct Inode {
    pub cached: Contents,
    durable: Contents,
    /// What leads from `durable` to `cached`.
    pending: VecDeque<Pending>,
}

impl Inode {
    pub fn shared(contents: Contents) -> SharedInode {
        let inode = Self { cached: contents.clone(), durable: contents, pending: VecDeque::new() };
        Rc::new(RefCell::new(inode))
    }

    pub fn edit(&mut self, serial: u64, edit: Edit) {
        self.cached.apply(&edit);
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

    pub fn flip_bit(&mut self, offset: u64, bit: u8) {
        self.cached.flip_bit(offset, bit);
        self.durable.flip_bit(offset, bit);
    }
}
