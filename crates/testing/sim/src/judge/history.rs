//! A live disk since its creation or last rollback: P1, P2, P4, and that what is settled stays so.

use std::rc::Rc;

use super::{Era, Image, NEVER, Stamp, Tick, Write};

/// One read.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    pub era: Era,
    pub issued: Tick,
    pub answered: Tick,
}

/// What reads have revealed of one write in one sector, and when.
#[derive(Debug)]
struct Entry {
    /// None stands for what the disk started with.
    write: Option<Rc<Write>>,
    shown: Tick,
    ruled_out: Tick,
}

pub struct History {
    base: Rc<Image>,
    /// Oldest first.
    sectors: Vec<Vec<Entry>>,
}

impl Entry {
    fn new(write: Option<Rc<Write>>) -> Self {
        Self { write, shown: NEVER, ruled_out: NEVER }
    }

    fn era(&self) -> Era {
        self.write.as_ref().map_or(0, |write| write.era)
    }

    /// Whether nothing older may be shown to what is issued at `tick`.
    fn hides_older(&self, tick: Tick) -> bool {
        self.write.as_ref().is_some_and(|write| write.answered.get().min(self.shown) < tick)
    }
}

/// Where the entries are that may be shown, newest first.
fn candidates(entries: &[Entry], tick: Tick, era: Option<Era>) -> impl Iterator<Item = usize> {
    let known = entries.partition_point(|entry| era.is_none_or(|era| entry.era() <= era));
    let oldest = entries[..known].iter().rposition(|entry| entry.hides_older(tick)).unwrap_or(0);
    (oldest..known).rev().filter(move |&at| entries[at].ruled_out > tick)
}

impl History {
    pub fn new(base: Rc<Image>) -> Self {
        Self { sectors: (0..base.sectors()).map(|_| vec![Entry::new(None)]).collect(), base }
    }

    pub fn write(&mut self, index: usize, write: &Rc<Write>) {
        self.sectors[index].push(Entry::new(Some(write.clone())));
    }

    /// Judges one sector of a read, and remembers what it settles.
    pub fn read(&mut self, index: usize, stamp: Stamp, reader: Reader) -> Result<(), String> {
        let entries = &mut self.sectors[index];
        let possible: Vec<_> = candidates(entries, reader.issued, Some(reader.era)).collect();
        let fits = |&at: &usize| match &entries[at].write {
            Some(write) => write.stamp == stamp,
            None => self.base.allows(index, stamp),
        };
        let (matches, others): (Vec<_>, Vec<_>) = possible.into_iter().partition(fits);
        let Some(&newest) = matches.first() else {
            let recent: Vec<_> = entries.iter().rev().take(others.len() + 2).collect();
            return Err(format!("{reader:?} shows {stamp}, after (newest first) {recent:?}"));
        };
        let is_inherited = entries[newest].era() < reader.era;
        for at in others {
            let entry = &mut entries[at];
            let has_failed = entry.write.as_ref().is_some_and(|write| write.failed.get() < reader.issued);
            let is_over = entry.era() < reader.era || has_failed;
            // What an earlier era left behind is saved, so it buries what is under it for good.
            if is_over && (at > newest || is_inherited) {
                entry.ruled_out = entry.ruled_out.min(reader.answered);
            }
        }
        if let [only] = matches[..] {
            entries[only].shown = entries[only].shown.min(reader.answered);
            if entries[only].write.is_none() {
                return self.base.read(index, stamp);
            }
        }
        Ok(())
    }

    /// What a snapshot may hold that was asked for at `issued`, and has just been acknowledged.
    pub fn snapshot(&self, issued: Tick) -> Image {
        let sectors = self
            .sectors
            .iter()
            .map(|entries| candidates(entries, issued, None).map(|at| entries[at].write.clone()).collect());
        Image::new(issued, self.base.clone(), sectors)
    }
}
