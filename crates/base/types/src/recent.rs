//! Making a command take effect at most once, and never after a later command on the same thing.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const REMEMBERED: usize = 256;

/// The last few commands that a replicated state has carried out.
///
/// A client first reads [`count`](Self::count), and sends it with its command and a random id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recent {
    count: u64,
    /// Each command's id, and a hash of what it was about.
    last: VecDeque<(u64, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty {
    Fresh,
    /// This very command has been carried out.
    Repeat,
    /// Another on the same subject has been since the client looked.
    Superseded,
    /// There have been too many since to tell. It must not be carried out, yet may have been.
    Forgotten,
}

impl Recent {
    /// A command on this subject supersedes all others.
    pub const EVERY_SUBJECT: &str = "*";

    /// As if `count` commands had been carried out and forgotten.
    pub fn after(count: u64) -> Self {
        Self { count, last: VecDeque::new() }
    }

    /// An id that only copies of this command have.
    pub fn id_of(command: &impl Serialize) -> u64 {
        xxh3_64(&crate::codec::encode(command))
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn judge(&self, id: u64, seen: u64, subject: &str) -> Novelty {
        // The client looked at some other state, so there is no telling what has been done since.
        let Some(since) = self.count.checked_sub(seen) else { return Novelty::Superseded };
        let since = since as usize;
        let (subject, newer) = (hash(subject), self.last.iter().rev().take(since));
        if newer.clone().any(|&command| command == (id, subject)) {
            Novelty::Repeat
        } else if since > self.last.len() {
            Novelty::Forgotten
        } else if newer.clone().any(|&(_, other)| other == subject || other == hash(Self::EVERY_SUBJECT)) {
            Novelty::Superseded
        } else {
            Novelty::Fresh
        }
    }

    /// The id of the last command on this subject, if that is remembered.
    pub fn last_on(&self, subject: &str) -> Option<u64> {
        let subject = hash(subject);
        self.last.iter().rfind(|&&(_, other)| other == subject).map(|&(id, _)| id)
    }

    /// As if the commands with this id had been about nothing. They still count.
    #[must_use]
    pub fn disregarding(&self, id: u64) -> Self {
        let blank = |&(other, subject)| (other, if other == id { hash("") } else { subject });
        Self { count: self.count, last: self.last.iter().map(blank).collect() }
    }

    pub fn record(&mut self, id: u64, subject: &str) {
        self.count += 1;
        self.last.push_back((id, hash(subject)));
        if self.last.len() > REMEMBERED {
            self.last.pop_front();
        }
    }
}

fn hash(subject: &str) -> u32 {
    xxh3_64(subject.as_bytes()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_first_attempt_is_refused_after_its_repeat() {
        let mut recent = Recent::default();
        assert_eq!(recent.judge(1, 0, "a"), Novelty::Fresh);
        recent.record(2, "a");
        assert_eq!(recent.judge(2, 0, "a"), Novelty::Repeat);
        assert_eq!(recent.judge(1, 0, "a"), Novelty::Superseded);
        assert_eq!(recent.judge(1, 0, "b"), Novelty::Fresh);
        assert_eq!(recent.judge(3, 1, "a"), Novelty::Fresh);
        (0..REMEMBERED).for_each(|_| recent.record(9, "c"));
        assert_eq!(recent.judge(2, 0, "a"), Novelty::Forgotten);
    }
}
