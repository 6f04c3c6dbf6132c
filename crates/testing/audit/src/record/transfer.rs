//! `disk import` and `disk export`. Each is recorded as a session that wrote or read what the file holds,
//! so the checker judges them as it does any other.

use std::fs;
use std::path::PathBuf;

use fastrand::Rng;

use super::Recorder;
use super::command::{Evidence, Verdict};
use crate::history::{
    Admission, Attach, Detach, Ending, Event, Front, Id, Key, Kind, Op, Reply, Request, Snapshot, Target,
};
use crate::sector::{SECTOR, Value};

/// The writes that a raw image amounts to.
pub struct Image(Vec<(Id, Op)>);

impl Recorder {
    /// Makes a disk from an image with holes in it. The caller must then record it, with `imported`.
    pub(super) fn import(&self, name: &str, rng: &mut Rng) -> Option<Image> {
        let sectors = self.first_sectors();
        let mut bytes = vec![0; sectors as usize * SECTOR];
        let (mut writes, mut first) = (Vec::new(), 0);
        while first < sectors {
            let (id, count) = (self.journal.new_id(), rng.u32(1..6000).min(sectors - first));
            if rng.u32(0..4) > 0 {
                self.pattern.fill(
                    id,
                    first,
                    &mut bytes[first as usize * SECTOR..][..count as usize * SECTOR],
                );
                writes.push((id, Op { kind: Kind::Write, fua: true, first, count }));
            }
            first += count;
        }
        let path = self.scratch_file();
        fs::write(&path, bytes).expect("there is room beside the history");
        let line = format!("disk import {} {name}", path.display());
        let verdict = self.command(&line, Evidence::disk(name, true), rng);
        fs::remove_file(&path).expect("we have just made it");
        matches!(verdict, Verdict::Done(_)).then_some(Image(writes))
    }

    pub(super) fn imported(&self, volume: Id, image: Image) {
        self.log_transfer(Target::Volume(volume), image.0.into_iter().map(|(id, op)| (id, op, Vec::new())));
    }

    pub(super) fn export(&self, snapshot: &Snapshot, rng: &mut Rng) {
        let path = self.scratch_file();
        let line = format!("disk export {} {}", snapshot.name, path.display());
        if let Verdict::Done(_) = self.command(&line, None, rng) {
            let mut bytes = fs::read(&path).unwrap_or_default();
            // A file that is too short must not pass for one that ends in zeros.
            bytes.resize(snapshot.sectors as usize * SECTOR, 0xff);
            let read =
                (self.journal.new_id(), Op::read(0, snapshot.sectors), self.pattern.recognise(0, &bytes));
            self.log_transfer(Target::Snapshot(snapshot.id), [read].into_iter());
        }
        // A failed export may have left none.
        let _ = fs::remove_file(&path);
    }

    /// All at one instant: nobody has used the new disk yet, and a snapshot is the same at any time.
    fn log_transfer(&self, target: Target, requests: impl Iterator<Item = (Id, Op, Vec<(u32, Value)>)>) {
        let journal = &self.journal;
        let (session, span) = (journal.new_id(), journal.since(journal.now()));
        let (node, front, admission) = ("a file".into(), Front::Transfer, Admission::Granted);
        let key = Key::Url(session);
        journal.log(Event::Attach(Attach { session, target, node, front, key, span, admission }));
        for (id, op, runs) in requests {
            let span = journal.since(journal.now());
            journal.log(Event::Request(Request { id, session, op, span, reply: Reply::Done(runs) }));
        }
        journal.log(Event::Detach(Detach { session, at: journal.now(), ending: Ending::ByClient }));
    }

    fn scratch_file(&self) -> PathBuf {
        self.journal.path().with_extension(format!("{}.img", self.journal.new_id()))
    }
}
