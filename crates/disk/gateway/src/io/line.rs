//! A line of requests that wait for one thing, in which only the oldest is awake.
//!
//! If all were woken at every chance, each would cost the more, the longer the line, and overload would feed itself.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use kelpie_env::Signal;

/// By the order of arrival at the disk, so that one which has already waited for something else doesn't start again
/// at the back.
#[derive(Default)]
pub(crate) struct Line(RefCell<BTreeMap<u64, Rc<Signal>>>);

/// Given up when dropped.
pub(crate) struct Place<'a> {
    line: &'a Line,
    arrival: u64,
    moved_up: Rc<Signal>,
}

impl Line {
    pub fn has_none_before(&self, arrival: u64) -> bool {
        self.0.borrow().first_key_value().is_none_or(|(&first, _)| first >= arrival)
    }

    pub fn join(&self, arrival: u64) -> Place<'_> {
        let moved_up = Rc::<Signal>::default();
        let other = self.0.borrow_mut().insert(arrival, moved_up.clone());
        assert!(other.is_none(), "each request has its own number");
        Place { line: self, arrival, moved_up }
    }
}

impl Place<'_> {
    /// An older request may join at any time, and is then the first.
    pub fn is_first(&self) -> bool {
        self.line.has_none_before(self.arrival)
    }

    pub async fn until_first(&self) {
        self.moved_up.until(|| self.is_first().then_some(())).await;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut waiting = self.line.0.borrow_mut();
        waiting.remove(&self.arrival);
        waiting.values().next().inspect(|first| first.notify());
    }
}
