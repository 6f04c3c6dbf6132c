//! A lane's disks and snapshots, and what an operator does to them.

use std::sync::{Arc, Mutex};

use fastrand::Rng;

use super::command::{Evidence, Verdict};
use super::session::Session;
use super::{Recorder, sleep_ms};
use crate::history::{Event, Id, Snapshot, Target, Volume};

const MOST_SNAPSHOTS: usize = 3;

pub struct Lane {
    pub recorder: Arc<Recorder>,
    pub index: usize,
    /// Only the guest changes this, and only while it holds `estate`.
    current: Mutex<Option<Volume>>,
    /// The operator holds this for as long as a command takes, so the guest only ever tries for it.
    estate: Mutex<Estate>,
}

#[derive(Default)]
struct Estate {
    /// Of the current disk. Each has been read in full, so the checker knows what a clone starts as.
    snapshots: Vec<Snapshot>,
    /// The disk that the current one was cloned from, while it lasts.
    parent: Option<Volume>,
    /// A name freed by a delete. Using it again would show up anything that is remembered by name.
    free_name: Option<String>,
}

impl Lane {
    pub fn new(recorder: Arc<Recorder>, index: usize) -> Lane {
        Lane { recorder, index, current: Mutex::default(), estate: Mutex::default() }
    }

    /// A store may treat a disk that nobody has used for a while differently from a busy one.
    pub fn is_drowsy(&self) -> bool {
        self.index >= self.recorder.load.disks
    }

    /// The volume to work on, which is created if there is none.
    pub fn volume(&self, rng: &mut Rng) -> Option<Volume> {
        if self.current().is_none() {
            let name = self.estate.lock().unwrap().free_name.take().unwrap_or_else(|| self.new_name());
            let writeback = self.index % 2 == 1;
            let cache = if writeback { "writeback" } else { "writethrough" };
            let line = format!("disk create {name} --size {}M --cache {cache}", self.recorder.load.disk_mib);
            if let Verdict::Done(_) = self.recorder.command(&line, Evidence::disk(&name, true), rng) {
                self.begin_volume(name, writeback, None);
            }
        }
        self.current()
    }

    /// The operator's thread.
    pub fn operate(&self, mut rng: Rng) {
        let rng = &mut rng;
        while !self.recorder.stopping() {
            sleep_ms(rng.u64(500..2500));
            if self.is_drowsy() {
                // Commands count as use.
                self.recorder.doze(rng.u64(8000..16_000));
            }
            let mut estate = self.estate.lock().unwrap();
            let Some(volume) = self.current() else { continue };
            let count = estate.snapshots.len();
            if count == 0 || (count < MOST_SNAPSHOTS && rng.bool()) {
                estate.snapshots.extend(self.take_snapshot(&volume, rng));
                continue;
            }
            let chosen = rng.usize(..count);
            let snapshot = &estate.snapshots[chosen];
            self.read(Target::Snapshot(snapshot.id), &snapshot.name, None, rng);
            if rng.bool() && self.delete_snapshot(snapshot, rng) {
                estate.snapshots.remove(chosen);
            }
        }
    }

    /// Between visits: rolls the disk back, moves on to a clone of it, or deletes it.
    pub fn reshape(&self, rng: &mut Rng) {
        let Ok(mut estate) = self.estate.try_lock() else { return };
        let Some(volume) = self.current() else { return };
        let Some(snapshot) = rng.choice(&estate.snapshots).cloned() else { return };
        // The last chance to see what the volume holds.
        self.read(Target::Volume(volume.id), &volume.name, None, rng);
        match rng.u32(0..5) {
            0 | 1 => self.roll_back(&volume, &snapshot, rng),
            2 | 3 => self.move_to_clone(&mut estate, volume, &snapshot, rng),
            _ => self.delete_current(&mut estate, volume, rng),
        }
    }

    /// Tries a rollback or a delete under an idle session, which should be refused.
    pub fn meddle(&self, session: &Session, rng: &mut Rng) {
        let Ok(mut estate) = self.estate.try_lock() else { return };
        let Some(volume) = self.current() else { return };
        let snapshot = rng.choice(&estate.snapshots).filter(|_| rng.bool()).cloned();
        let line = snapshot.as_ref().map_or_else(|| delete_line(&volume), rollback_line);
        let evidence = Evidence::disk(&volume.name, false).filter(|_| snapshot.is_none());
        match (self.recorder.command_despite(&line, evidence, session, rng), snapshot) {
            (Verdict::Refused, _) => {}
            (Verdict::Done(_), Some(snapshot)) => {
                self.begin_volume(volume.name, volume.writeback, Some(snapshot.id));
            }
            _ => self.forget_current(&mut estate),
        }
    }

    pub fn read_everything(&self, mut rng: Rng) {
        let estate = self.estate.lock().unwrap();
        let last_gateway = self.recorder.guests.lock().unwrap().get(&self.index).map(|g| g.gateway.clone());
        let volumes = self.current().into_iter().chain(estate.parent.clone());
        let snapshots = estate.snapshots.iter().map(|s| (Target::Snapshot(s.id), s.name.clone()));
        for (target, export) in volumes.map(|v| (Target::Volume(v.id), v.name)).chain(snapshots) {
            let session = self.read(target, &export, last_gateway.as_deref(), &mut rng);
            self.recorder.journal.log(Event::FinalRead(target, session));
        }
    }

    fn take_snapshot(&self, volume: &Volume, rng: &mut Rng) -> Option<Snapshot> {
        let id = self.recorder.journal.new_id();
        let name = format!("{}@s{id}", volume.name);
        let line = format!("snapshot create {name}");
        let Verdict::Done(span) = self.recorder.command(&line, Evidence::snapshot(&name, true), rng) else {
            return None;
        };
        let snapshot = Snapshot { id, name, volume: volume.id, span };
        self.recorder.journal.log(Event::Snapshot(snapshot.clone()));
        if self.read(Target::Snapshot(id), &snapshot.name, None, rng).is_none() {
            self.recorder.journal.log(Event::FinalRead(Target::Snapshot(id), None));
            return None;
        }
        Some(snapshot)
    }

    /// Whether it is, or may be, gone.
    fn delete_snapshot(&self, snapshot: &Snapshot, rng: &mut Rng) -> bool {
        let line = format!("snapshot delete {}", snapshot.name);
        !matches!(
            self.recorder.command(&line, Evidence::snapshot(&snapshot.name, false), rng),
            Verdict::Refused
        )
    }

    fn roll_back(&self, volume: &Volume, snapshot: &Snapshot, rng: &mut Rng) {
        match self.recorder.command(&rollback_line(snapshot), None, rng) {
            Verdict::Done(_) => self.begin_volume(volume.name.clone(), volume.writeback, Some(snapshot.id)),
            Verdict::Refused => {}
            Verdict::Unknown => *self.current.lock().unwrap() = None,
        }
    }

    /// Then takes away what the clone was made from, which must do it no harm.
    fn move_to_clone(&self, estate: &mut Estate, volume: Volume, snapshot: &Snapshot, rng: &mut Rng) {
        let (recorder, name) = (&self.recorder, self.new_name());
        let line = format!("disk clone {} {name}", snapshot.name);
        let Verdict::Done(_) = recorder.command(&line, Evidence::disk(&name, true), rng) else { return };
        // The interface doesn't say which mode a clone gets. Unless told, assume the one that promises less.
        let shown = recorder.kelpie.query(&recorder.kelpie.pick(rng, None), &format!("disk show {name}"));
        let writeback = shown.is_none_or(|disk| disk["cache"] != "writethrough");
        self.begin_volume(name, writeback, Some(snapshot.id));

        if let Some(grandparent) = estate.parent.take() {
            self.read(Target::Volume(grandparent.id), &grandparent.name, None, rng);
            self.delete_disk(&grandparent, rng);
        }
        let snapshots = std::mem::take(&mut estate.snapshots);
        if rng.bool() {
            self.delete_disk(&volume, rng);
        } else {
            for snapshot in &snapshots {
                self.delete_snapshot(snapshot, rng);
            }
            estate.parent = Some(volume);
        }
    }

    fn delete_current(&self, estate: &mut Estate, volume: Volume, rng: &mut Rng) {
        match self.delete_disk(&volume, rng) {
            Verdict::Refused => return,
            Verdict::Done(_) => estate.free_name = Some(volume.name),
            Verdict::Unknown => {}
        }
        self.forget_current(estate);
    }

    fn delete_disk(&self, volume: &Volume, rng: &mut Rng) -> Verdict {
        self.recorder.command(&delete_line(volume), Evidence::disk(&volume.name, false), rng)
    }

    /// Reads all of a target, through one node after another. Returns the session that managed it.
    fn read(&self, target: Target, export: &str, avoid: Option<&str>, rng: &mut Rng) -> Option<Id> {
        while !self.recorder.out_of_time() {
            match Session::open(&self.recorder, avoid, target, export, rng) {
                Some(session) if session.read_all() => return Some(session.id),
                _ => sleep_ms(300),
            }
        }
        None
    }

    fn begin_volume(&self, name: String, writeback: bool, base: Option<Id>) {
        let (id, sectors) = (self.recorder.journal.new_id(), self.recorder.sectors());
        let volume = Volume { id, name, sectors, writeback, base };
        self.recorder.journal.log(Event::Volume(volume.clone()));
        *self.current.lock().unwrap() = Some(volume);
    }

    fn forget_current(&self, estate: &mut Estate) {
        estate.snapshots.clear();
        *self.current.lock().unwrap() = None;
    }

    fn current(&self) -> Option<Volume> {
        self.current.lock().unwrap().clone()
    }

    fn new_name(&self) -> String {
        format!("audit-{:06x}-{}", self.recorder.pattern.salt >> 40, self.recorder.journal.new_id())
    }
}

fn rollback_line(snapshot: &Snapshot) -> String {
    format!("snapshot rollback {}", snapshot.name)
}

fn delete_line(volume: &Volume) -> String {
    format!("disk delete {} --with-snapshots", volume.name)
}
