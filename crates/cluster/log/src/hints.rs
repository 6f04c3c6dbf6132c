//! What a node remembers of logs that it has dealt with. Nothing may depend on its being kept.

use std::cell::RefCell;

use kelpie_types::{LogId, Map};

/// Hints are only a short cut, so when there are too many they are simply dropped.
const HINTS_MAX: usize = 4096;

pub(crate) struct Hints<T>(RefCell<Map<LogId, T>>);

impl<T: Clone> Hints<T> {
    pub fn new() -> Self {
        Self(RefCell::default())
    }

    pub fn get(&self, log: LogId) -> Option<T> {
        self.0.borrow().get(&log).cloned()
    }

    pub fn take(&self, log: LogId) -> Option<T> {
        self.0.borrow_mut().remove(&log)
    }

    pub fn remember(&self, log: LogId, hint: T) {
        let mut hints = self.0.borrow_mut();
        if hints.len() >= HINTS_MAX {
            hints.clear();
        }
        hints.insert(log, hint);
    }
}
