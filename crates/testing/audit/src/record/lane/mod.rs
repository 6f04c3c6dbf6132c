//! A lane's disks and snapshots, and what an operator does to them.

mod chores;

use std::sync::{Arc, Mutex};

use fastrand::Rng;

use super::command::{Evidence, Verdict};
use super::session::Session;
use super::{Recorder, sleep_ms};
use crate::history::{Event, Id, Snapshot, Target, Volume};

pub struct Lane {
    pub recorder: Arc<Recorder>,
    pub index: usize,
    /// What new disks are cloned from.
    image: Option<Snapshot>,
    /// Only the guest changes which volume this is. The operator may change its size.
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
    /// The greatest size that the current disk may have. A rollback needn't shrink it.
    largest: u32,
    /// Whether the current disk is a clone that nobody has tried to flatten.
    shares: bool,
}

/// What can be opened and read.
#[derive(Clone, Copy)]
struct Export<'a> {
    target: Target,
    name: &'a str,
    sectors: u32,
}

impl<'a> From<&'a Volume> for Export<'a> {
    fn from(volume: &'a Volume) -> Export<'a> {
        Export { target: Target::Volume(volume.id), name: &volume.name, sectors: volume.sectors }
    }
}

impl<'a> From<&'a Snapshot> for Export<'a> {
    fn from(snapshot: &'a Snapshot) -> Export<'a> {
        Export { target: Target::Snapshot(snapshot.id), name: &snapshot.name, sectors: snapshot.sectors }
    }
}

impl Lane {
    pub fn new(recorder: Arc<Recorder>, index: usize, image: Option<Snapshot>) -> Lane {
        Lane { recorder, index, image, current: Mutex::default(), estate: Mutex::default() }
    }

    /// A store may treat a disk that nobody has used for a while differently from a busy one.
    pub fn is_drowsy(&self) -> bool {
        self.index >= self.recorder.load.disks
    }

    /// Whether its guests are VMs with reservations.
    pub fn is_reserved(&self) -> bool {
        let load = &self.recorder.load;
        (load.disks.saturating_sub(load.reserved)..load.disks).contains(&self.index)
    }

    /// The volume to work on, which is created if there is none.
    pub fn volume(&self, rng: &mut Rng) -> Option<Volume> {
        if self.current().is_none() {
            let mut estate = self.estate.lock().unwrap();
            let name = estate.free_name.take().unwrap_or_else(|| self.new_name());
            (estate.largest, estate.shares) = (0, false);
            match &self.image {
                Some(image) => _ = self.clone_as(&mut estate, image, name, rng),
                None if self.recorder.load.chores && self.index % 4 < 2 => self.import(name, rng),
                None => self.create(name, rng),
            }
        }
        self.current()
    }

    /// A snapshot of a disk that has data, for other lanes to clone.
    pub fn make_image(&self, rng: &mut Rng) -> Snapshot {
        loop {
            match self.current() {
                None => self.import(self.new_name(), rng),
                Some(volume) => {
                    if let Some(snapshot) = self.take_snapshot(&volume, rng) {
                        return snapshot;
                    }
                }
            }
        }
    }

    /// The current disk is known to have at least this many.
    pub fn sectors(&self) -> u32 {
        self.current().map_or(self.recorder.first_sectors(), |volume| volume.sectors)
    }

    /// The operator's thread.
    pub fn operate(&self, mut rng: Rng) {
        let rng = &mut rng;
        let most = self.recorder.load.snapshots;
        while !self.recorder.stopping() {
            sleep_ms(rng.u64(1500..7500) / most);
            if self.is_drowsy() {
                // Commands count as use.
                self.recorder.doze(rng.u64(8000..16_000));
            }
            let mut estate = self.estate.lock().unwrap();
            let Some(volume) = self.current() else { continue };
            if self.recorder.load.chores && rng.bool() {
                self.do_chore(&mut estate, &volume, rng);
                continue;
            }
            let count = estate.snapshots.len();
            if count == 0 || (count < most as usize && rng.bool()) {
                estate.snapshots.extend(self.take_snapshot(&volume, rng));
                continue;
            }
            let chosen = rng.usize(..count);
            let snapshot = &estate.snapshots[chosen];
            self.read(snapshot.into(), None, rng);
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
        self.read((&volume).into(), None, rng);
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
        let verdict = self.recorder.command_despite(&line, evidence, session, rng);
        match (self.note_end(&volume, verdict), snapshot) {
            (Verdict::Refused, _) => {}
            (Verdict::Done(_), Some(snapshot)) => {
                self.begin_volume(volume.name, Some(&snapshot));
            }
            _ => self.forget_current(&mut estate),
        }
    }

    /// A delete, or a rollback to one of the disk's snapshots.
    pub fn destructive_line(&self, volume: &Volume, rng: &mut Rng) -> String {
        let snapshot = self.estate.try_lock().ok().and_then(|estate| rng.choice(&estate.snapshots).cloned());
        snapshot.filter(|_| rng.bool()).as_ref().map_or_else(|| delete_line(volume), rollback_line)
    }

    pub fn read_everything(&self, mut rng: Rng) {
        let estate = self.estate.lock().unwrap();
        let last_gateway = self.recorder.guests.lock().unwrap().get(&self.index).map(|g| g.gateway.clone());
        let current = self.current();
        let volumes = current.iter().chain(&estate.parent).map(Export::from);
        for export in volumes.chain(estate.snapshots.iter().map(Export::from)) {
            let session = self.read(export, last_gateway.as_deref(), &mut rng);
            self.recorder.journal.log(Event::FinalRead(export.target, session));
        }
    }

    fn create(&self, name: String, rng: &mut Rng) {
        let line = format!("disk create {name} --size {}M", self.recorder.load.disk_mib);
        if let Verdict::Done(_) = self.recorder.command(&line, Evidence::disk(&name, true), rng) {
            self.begin_volume(name, None);
        }
    }

    fn import(&self, name: String, rng: &mut Rng) {
        if let Some(image) = self.recorder.import(&name, rng) {
            self.recorder.imported(self.begin_volume(name, None), image);
        }
    }

    /// Whether the clone was made. If so it is now the current disk.
    fn clone_as(&self, estate: &mut Estate, snapshot: &Snapshot, name: String, rng: &mut Rng) -> bool {
        let recorder = &self.recorder;
        let line = format!("disk clone {} {name}", snapshot.name);
        let Verdict::Done(_) = recorder.command(&line, Evidence::disk(&name, true), rng) else {
            return false;
        };
        self.begin_volume(name, Some(snapshot));
        estate.shares = true;
        true
    }

    fn take_snapshot(&self, volume: &Volume, rng: &mut Rng) -> Option<Snapshot> {
        let id = self.recorder.journal.new_id();
        let name = format!("{}@s{id}", volume.name);
        let line = format!("snapshot create {name}");
        let Verdict::Done(span) = self.recorder.command(&line, Evidence::snapshot(&name, true), rng) else {
            return None;
        };
        let snapshot = Snapshot { id, name, volume: volume.id, sectors: volume.sectors, span };
        self.recorder.journal.log(Event::Snapshot(snapshot.clone()));
        if self.read((&snapshot).into(), None, rng).is_none() {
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
        match self.note_end(volume, self.recorder.command(&rollback_line(snapshot), None, rng)) {
            Verdict::Done(_) => _ = self.begin_volume(volume.name.clone(), Some(snapshot)),
            Verdict::Refused => {}
            Verdict::Unknown => *self.current.lock().unwrap() = None,
        }
    }

    /// Then takes away what the clone was made from, which must do it no harm.
    fn move_to_clone(&self, estate: &mut Estate, volume: Volume, snapshot: &Snapshot, rng: &mut Rng) {
        if !self.clone_as(estate, snapshot, self.new_name(), rng) {
            return;
        }
        if let Some(grandparent) = estate.parent.take() {
            self.read((&grandparent).into(), None, rng);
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
        let evidence = Evidence::disk(&volume.name, false);
        self.note_end(volume, self.recorder.command(&delete_line(volume), evidence, rng))
    }

    /// Records the outcome of a rollback or a delete, and passes it on.
    fn note_end(&self, volume: &Volume, verdict: Verdict) -> Verdict {
        if let Verdict::Done(span) = verdict {
            self.recorder.journal.log(Event::VolumeEnd(volume.id, span.end));
        }
        verdict
    }

    /// Reads all of a target, through one node after another. Returns the session that managed it.
    fn read(&self, export: Export, avoid: Option<&str>, rng: &mut Rng) -> Option<Id> {
        while !self.recorder.out_of_time() {
            match self.open(export, avoid, rng) {
                Some(session) if session.read_all(export.sectors) => return Some(session.id),
                _ => sleep_ms(300),
            }
        }
        None
    }

    fn open(&self, export: Export, avoid: Option<&str>, rng: &mut Rng) -> Option<Arc<Session>> {
        let node = self.recorder.pick_gateway(rng, avoid);
        Some(Session::open(&self.recorder, node, export.target, export.name, rng)?.0)
    }

    fn begin_volume(&self, name: String, base: Option<&Snapshot>) -> Id {
        let id = self.recorder.journal.new_id();
        let sectors = base.map_or(self.recorder.first_sectors(), |snapshot| snapshot.sectors);
        let volume = Volume { id, name, sectors, base: base.map(|snapshot| snapshot.id) };
        self.recorder.journal.log(Event::Volume(volume.clone()));
        *self.current.lock().unwrap() = Some(volume);
        id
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
