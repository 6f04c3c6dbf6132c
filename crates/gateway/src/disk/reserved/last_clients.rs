//! Whether a part's client has left for good, which having no connection doesn't show.
//!
//! A QEMU that has lost its connection waits between its tries for another, with its writes ready to repeat.

use std::cell::RefCell;
use std::collections::BTreeMap;

use kelpie_types::{DiskId, Position};

/// For each reserved disk that this process has served. It outlasts the disk's other state here.
#[derive(Default)]
pub(crate) struct LastClients(RefCell<BTreeMap<DiskId, LastClient>>);

#[derive(Clone, Copy)]
struct LastClient {
    part: Position,
    ending: Ending,
}

/// What a client has shown of its leaving, from least to most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Ending {
    Nothing,
    /// It closed a connection on which it had sent no write.
    HangUp,
    Goodbye,
}

impl LastClients {
    /// A client of an older part may be late, both to come and to go.
    pub(super) fn note(&self, disk: DiskId, part: Position, ending: Ending) {
        let mut all = self.0.borrow_mut();
        if all.get(&disk).is_none_or(|last| last.part <= part) {
            all.insert(disk, LastClient { part, ending });
        }
    }

    /// `None` if the part has had no client in this process, or only vhost-user devices.
    pub(super) fn ending(&self, disk: DiskId, part: Position) -> Option<Ending> {
        self.0.borrow().get(&disk).filter(|last| last.part == part).map(|last| last.ending)
    }
}
