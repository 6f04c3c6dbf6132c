//! When the requests that wait in a ring were first seen there, since their time limits run from then.

use std::collections::VecDeque;

use tokio::time::Instant;

#[derive(Default)]
pub struct Queued {
    /// Oldest first.
    groups: VecDeque<Group>,
}

struct Group {
    count: usize,
    seen: Instant,
}

impl Queued {
    /// The ring has `waiting` requests that haven't been taken.
    pub fn note(&mut self, waiting: usize, now: Instant) {
        let known: usize = self.groups.iter().map(|group| group.count).sum();
        if waiting > known {
            self.groups.push_back(Group { count: waiting - known, seen: now });
        }
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.groups.front().map(|group| group.seen)
    }

    /// The oldest request is being taken. Says since when it has waited, if it was ever seen waiting.
    pub fn take(&mut self) -> Option<Instant> {
        let group = self.groups.front_mut()?;
        group.count -= 1;
        let seen = group.seen;
        self.groups.pop_front_if(|group| group.count == 0);
        Some(seen)
    }
}
