//! A lane's guest: keeps its disk busy, moves it from node to node, and fights for it when a gateway
//! goes quiet. Connections that lose the disk are kept, and must never work again.

use std::sync::{Arc, Mutex};
use std::thread::{self, Scope};

use fastrand::Rng;

use super::feed::{GIVE_UP_AFTER, Pace, feed};
use super::lane::Lane;
use super::session::{Contact, Session};
use super::workload::Workload;
use super::{Moment, Recorder, Whereabouts, sleep_ms};
use crate::history::{Micros, SECOND, Target, Volume};

/// How long a guest waits for its node to be restarted. Some never are.
const RECONNECT_FOR: Micros = 15 * SECOND;

/// A session, and the pace of the thread that feeds it.
struct Visit {
    session: Arc<Session>,
    pace: Arc<Mutex<Pace>>,
}

struct Guest<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    lane: &'env Lane,
    recorder: &'env Arc<Recorder>,
    workload: &'env Mutex<Workload>,
    rng: Rng,
    /// Whether its last session ended with its node.
    orphaned: bool,
}

pub fn run(lane: &Lane, mut rng: Rng) {
    let recorder = &lane.recorder;
    let workload = Mutex::new(Workload::new(rng.fork(), recorder.first_sectors(), recorder.load.large_share));
    thread::scope(|scope| {
        let mut guest = Guest { scope, lane, recorder, workload: &workload, rng, orphaned: false };
        while !recorder.stopping() {
            let Some(volume) = lane.volume(&mut guest.rng) else { continue };
            let mut visit = guest.attach(&volume, None);
            if visit.is_none() {
                sleep_ms(100);
                continue;
            }
            while let Some(current) = visit {
                let usurper = if lane.is_drowsy() { guest.nap(&volume, &current) } else { None };
                visit = usurper.or_else(|| guest.stay(&volume, current));
            }
            if guest.rng.u32(0..4) == 0 && !recorder.stopping() {
                lane.reshape(&mut guest.rng);
            }
        }
    });
}

impl Guest<'_, '_> {
    fn attach(&mut self, volume: &Volume, rival: Option<&Session>) -> Option<Visit> {
        let (recorder, workload) = (self.recorder, self.workload);
        let gateway = recorder.pick_gateway(&mut self.rng, rival.map(|session| &*session.node));
        if self.orphaned
            || rival.is_some_and(|session| session.failed() || session.waiting() > Some(SECOND / 2))
        {
            recorder.cues.give(Moment::Takeover, &gateway.0.name);
        }
        let sectors = self.lane.sectors();
        let session =
            Session::open(recorder, gateway, Target::Volume(volume.id), &volume.name, &mut self.rng)?;
        workload.lock().unwrap().confine(sectors);
        self.orphaned = false;
        let whereabouts = Whereabouts { disk: volume.name.clone(), gateway: session.node.clone() };
        recorder.guests.lock().unwrap().insert(self.lane.index, whereabouts);
        workload.lock().unwrap().review();
        let pace = Arc::new(Mutex::new(Pace::Busy));
        let visit = Visit { session: session.clone(), pace: pace.clone() };
        let appetite = recorder.load.appetite(self.lane.index);
        self.scope.spawn(move || feed(recorder, &session, appetite, &pace, workload));
        Some(visit)
    }

    /// Leaves the disk attached and unused, and then often tries to take, roll back or delete it before
    /// the next request. Returns the next visit if that ended in a takeover.
    fn nap(&mut self, volume: &Volume, visit: &Visit) -> Option<Visit> {
        let (recorder, session) = (self.recorder, &visit.session);
        recorder.doze(self.rng.u64(100..1000));
        *visit.pace.lock().unwrap() = Pace::Idle;
        recorder.doze(self.rng.u64(6000..12_000));
        if !recorder.stopping() {
            recorder.tally("naps");
        }
        if recorder.cues.give(Moment::Waking, &session.node) {
            // The fault comes before, with or just after the first request.
            sleep_ms(self.rng.u64(0..200));
        }
        match self.rng.u32(0..5) {
            0..3 => {
                if let Some(next) = self.attach(volume, Some(session)) {
                    *visit.pace.lock().unwrap() = Pace::Superseded;
                    return Some(next);
                }
            }
            3 if session.waiting().is_none() && !session.failed() && !session.closed() => {
                self.lane.meddle(session, &mut self.rng);
                session.close();
            }
            _ => {}
        }
        self.workload.lock().unwrap().review();
        *visit.pace.lock().unwrap() = Pace::Busy;
        None
    }

    /// Watches over a visit until it ends. Returns the next one if it ended in a takeover or a migration.
    fn stay(&mut self, volume: &Volume, visit: Visit) -> Option<Visit> {
        let (journal, session) = (&self.recorder.journal, &visit.session);
        let longest = self.recorder.load.stay * SECOND;
        let lengths = if self.lane.is_drowsy() { SECOND..2 * SECOND } else { longest / 7..longest };
        let leave_at = journal.now() + self.rng.u64(lengths);
        let mut intrude_at = journal.now() + self.rng.u64(0..12 * SECOND);
        // Some guests sit a fault out, as a VM would; others act like a scheduler that restarts the VM.
        let patience =
            if self.rng.u32(0..5) < 2 { GIVE_UP_AFTER } else { self.rng.u64(SECOND / 2..2 * SECOND) };
        while !session.closed() {
            sleep_ms(50);
            if session.contact() != Contact::Unbroken {
                self.sit_out_restart(session);
                continue;
            }
            let (now, waiting) = (journal.now(), session.waiting());
            if waiting > Some(patience) || session.failed() || now > intrude_at {
                intrude_at = Micros::MAX;
                if let Some(next) = self.attach(volume, Some(session)) {
                    *visit.pace.lock().unwrap() = Pace::Superseded;
                    return Some(next);
                }
                sleep_ms(150);
            }
            let pace = *visit.pace.lock().unwrap();
            if session.waiting() > Some(GIVE_UP_AFTER) {
                session.close();
            } else if pace == Pace::Idle && session.waiting().is_none() {
                if self.rng.u32(0..5) == 0 && !session.failed() {
                    self.lane.meddle(session, &mut self.rng);
                }
                session.close();
            } else if pace == Pace::Busy && (now > leave_at || self.recorder.stopping()) {
                if session.can_migrate() && !self.recorder.stopping() && self.rng.u32(0..3) == 0 {
                    *visit.pace.lock().unwrap() = Pace::Idle;
                    return session.migrate(|| self.attach(volume, Some(session)));
                }
                match self.rng.u32(0..5) {
                    0 if waiting < Some(SECOND / 2) => session.close(),
                    1 | 2 => *visit.pace.lock().unwrap() = Pace::Flushing,
                    _ => *visit.pace.lock().unwrap() = Pace::Finishing,
                }
            }
        }
        self.orphaned = session.dropped();
        None
    }

    /// Usually reconnects, as QEMU would. The disk isn't sought elsewhere meanwhile: docs/guests.md
    /// says that the old QEMU must be gone first, since one that reconnects is a new client.
    fn sit_out_restart(&mut self, session: &Arc<Session>) {
        let willing = self.rng.u32(0..4) > 0;
        while !session.closed() {
            let hopeless = match session.contact() {
                Contact::Unbroken => return,
                Contact::Lost(since) => !willing || self.recorder.journal.now() > since + RECONNECT_FOR,
                Contact::Regaining(_) => session.waiting() > Some(GIVE_UP_AFTER),
            };
            if hopeless || session.failed() {
                return session.close();
            }
            session.reconnect();
            sleep_ms(200);
        }
    }
}
