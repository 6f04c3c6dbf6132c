//! A lane's guest: keeps its disk busy, moves it from node to node, and fights for it when a gateway
//! goes quiet. Connections and URLs that lose the disk are kept, and must never work again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::thread::{self, Scope};

use fastrand::Rng;

use super::feed::{GIVE_UP_AFTER, Pace, feed};
use super::lane::Lane;
use super::session::Session;
use super::urls::Url;
use super::workload::Workload;
use super::{Moment, Recorder, Whereabouts, sleep_ms};
use crate::front::nbd;
use crate::history::{Micros, SECOND, Target, Volume};

/// How many of its URLs a guest remembers, to try them again.
const URLS_KEPT: usize = 4;
/// How long a guest may wait for its node to be restarted, to try its URL there.
const RESTART_WAIT: Micros = 2 * SECOND;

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
    /// The latest is last.
    urls: VecDeque<Url>,
}

pub fn run(lane: &Lane, mut rng: Rng) {
    let recorder = &lane.recorder;
    let workload = Mutex::new(Workload::new(rng.fork(), recorder.first_sectors(), recorder.load.large_share));
    thread::scope(|scope| {
        let mut guest =
            Guest { scope, lane, recorder, workload: &workload, rng, orphaned: false, urls: VecDeque::new() };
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
            guest.try_old_names(&volume);
        }
    });
}

impl Guest<'_, '_> {
    fn attach(&mut self, volume: &Volume, rival: Option<&Session>) -> Option<Visit> {
        let (recorder, workload) = (self.recorder, self.workload);
        let is_stuck = rival.is_some_and(|session| session.failed() || session.waiting() > Some(SECOND / 2));
        // A second URL at the rival's own node is as much an intruder as one elsewhere.
        let avoided = rival.filter(|_| is_stuck || self.rng.u32(0..4) > 0);
        let gateway = recorder.pick_gateway(&mut self.rng, avoided.map(|session| &*session.node));
        if self.orphaned || is_stuck {
            recorder.cues.give(Moment::Takeover, &gateway.name);
        }
        let sectors = self.lane.sectors();
        let target = Target::Volume(volume.id);
        let (session, url) = Session::open(recorder, gateway, target, &volume.name, &mut self.rng)?;
        if self.urls.len() == URLS_KEPT {
            self.urls.pop_front();
        }
        self.urls.push_back(url);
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

    /// Watches over a visit until it ends. Returns the next one if it ended in a takeover.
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

    /// Between visits the disk has no client, so a dead URL has no other reason to be refused.
    fn try_old_names(&mut self, volume: &Volume) {
        let (recorder, rng) = (self.recorder, &mut self.rng);
        let Some(latest) = self.urls.back() else { return };
        if self.orphaned {
            // Others go straight on, so that a takeover still meets a gateway that has just died.
            if rng.u32(0..3) == 0 {
                let until = recorder.journal.now() + RESTART_WAIT;
                while !nbd::greets(&latest.node.nbd) && recorder.journal.now() < until {
                    sleep_ms(50);
                }
                latest.try_again(recorder, rng);
            }
            return;
        }
        match rng.u32(0..8) {
            0 => recorder.try_bare_name(&latest.node, &volume.name),
            1..3 => latest.try_again(recorder, rng),
            3..6 => self.urls[rng.usize(..self.urls.len())].try_again(recorder, rng),
            _ => {}
        }
    }
}
