//! Telling a guest's journal from its bulk data.
//!
//! A file system or a database commits by writing where its last commit ended, and flushing. Everything that the guest
//! has written since waits for that. The log saves such a write in one step, where staging takes two and shares the
//! holders' drives with every surge. So it is logged however large it is, while that costs few bytes.
//!
//! A wrong guess costs only time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use kelpie_env::Instant;

/// A file system's, and a few databases'.
const JOURNALS_MAX: usize = 4;
/// A file that grows by more between two flushes is bulk data.
const COMMIT_BYTES_MAX: u64 = 2 << 20;
/// A database writes its log's last page again.
const REWRITTEN_BYTES_MAX: u64 = 8 << 10;

#[derive(Default)]
pub(crate) struct Journals {
    /// Where the disk's latest write ended.
    last_end: u64,
    /// The one that was flushed last comes first.
    journals: VecDeque<Journal>,
    /// When the large writes that have been logged for this reason will have been paid for.
    paid_at: Instant,
}

struct Journal {
    end: u64,
    unflushed: u64,
    /// Its last commit was too long.
    is_bulk: bool,
}

impl Journals {
    /// Says whether the write looks like part of a commit.
    pub fn note_write(&mut self, bytes: &Range<u64>) -> bool {
        self.last_end = bytes.end;
        let is_continued =
            |it: &&mut Journal| (it.end.saturating_sub(REWRITTEN_BYTES_MAX)..=it.end).contains(&bytes.start);
        self.journals.iter_mut().find(is_continued).is_some_and(|journal| {
            journal.end = bytes.end;
            journal.unflushed = journal.unflushed.saturating_add(bytes.end - bytes.start);
            !journal.is_bulk && journal.unflushed <= COMMIT_BYTES_MAX
        })
    }

    pub fn note_flush(&mut self) {
        let known = self.journals.iter().position(|journal| journal.end == self.last_end);
        let is_bulk =
            known.and_then(|index| self.journals.remove(index)).is_some_and(|it| match it.unflushed {
                0 => it.is_bulk,
                bytes => bytes > COMMIT_BYTES_MAX,
            });
        self.journals.push_front(Journal { end: self.last_end, unflushed: 0, is_bulk });
        self.journals.truncate(JOURNALS_MAX);
    }

    /// Whether so many more bytes of commits keep within one long commit, and `rate` a second. If so, they are counted.
    pub fn try_spend(&mut self, bytes: u64, rate: u64, now: Instant) -> bool {
        if rate == 0 {
            return false;
        }
        let time_for = |bytes: u64| Duration::from_secs_f64(bytes as f64 / rate as f64);
        let paid_at = self.paid_at.max(now) + time_for(bytes);
        let fits = paid_at <= now + time_for(COMMIT_BYTES_MAX);
        if fits {
            self.paid_at = paid_at;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_commit_is_known_by_where_the_last_ended_whatever_was_written_between() {
        let mut journals = Journals::default();
        assert!(!journals.note_write(&(0..MIB)));
        journals.note_flush();
        assert!((10..1000).all(|nth| !journals.note_write(&(nth * MIB..(nth + 1) * MIB))));
        journals.note_flush();
        assert!(journals.note_write(&(MIB..2 * MIB)));
        assert!(journals.note_write(&(2 * MIB - 8192..2 * MIB + 8192)));
    }

    #[test]
    fn a_file_that_grows_by_much_between_flushes_is_bulk_until_it_grows_by_little() {
        let (mut journals, mut end) = (Journals::default(), 0);
        let picked = [8, 8, 1, 1].map(|mebibytes| {
            journals.note_flush();
            journals.note_flush();
            let mut write = || {
                end += MIB;
                journals.note_write(&(end - MIB..end))
            };
            (0..mebibytes).filter(|_| write()).count()
        });
        assert_eq!(picked, [2, 0, 0, 1]);
    }

    #[test]
    fn commits_are_logged_only_up_to_the_rate() {
        let (mut journals, start) = (Journals::default(), Instant::default());
        let mut logged = |rate| {
            (0..1000).filter(|&ms| journals.try_spend(MIB, rate, start + Duration::from_millis(ms))).count()
        };
        assert_eq!(logged(0), 0);
        assert_eq!(logged(24 * MIB), 25);
    }
}
