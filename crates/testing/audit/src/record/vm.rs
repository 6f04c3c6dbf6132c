//! A VM on a reserved disk. Like QEMU it reconnects by itself, carries on after errors, and
//! doesn't know when it has been replaced.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;

use fastrand::Rng;

use super::feed::{GIVE_UP_AFTER, Pace, feed};
use super::lane::Lane;
use super::session::Session;
use super::sleep_ms;
use super::workload::Workload;
use crate::history::{Key, Kind, Micros, NEVER, Op, Part, SECOND, Target};
use crate::kelpie::Endpoint;

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Running,
    /// A migration's destination, which only reads, and over vhost-user not even that.
    Incoming,
    /// A migration's source, which is to finish its requests and flush.
    Draining,
    /// It has done so.
    Drained,
}

pub struct Vm {
    pub part: Part,
    pub node: Endpoint,
    pub export: String,
    /// If it uses vhost-user. Each of its sessions is then a new boot of the guest.
    pub socket: Option<PathBuf>,
    pub role: Mutex<Role>,
    /// When it is switched off.
    pub until: AtomicU64,
    /// Whether any request has been answered with an error.
    pub failed: AtomicBool,
    /// Whether any write has succeeded.
    pub has_written: AtomicBool,
    /// When it last had a connection on which nothing had waited long.
    pub last_served: AtomicU64,
    /// Whether it is off, with its connection closed.
    pub off: AtomicBool,
}

impl Vm {
    pub fn new(part: Part, node: Endpoint, export: String, socket: Option<PathBuf>, role: Role) -> Vm {
        let (role, until, last_served) = (role.into(), NEVER.into(), part.span.end.into());
        let (failed, has_written, off) = Default::default();
        Vm { part, node, export, socket, role, until, failed, has_written, last_served, off }
    }

    pub fn role(&self) -> Role {
        *self.role.lock().unwrap()
    }

    pub fn run(&self, lane: &Lane, workload: &Mutex<Workload>, mut rng: Rng) {
        let recorder = &lane.recorder;
        let (target, part) = (Target::Volume(self.part.volume), self.part.id);
        while self.is_on(lane) {
            let node = &self.node;
            let session = match &self.socket {
                None => Session::open_export(recorder, node, target, Key::Part(part), &self.export, &mut rng),
                Some(path) if matches!(self.role(), Role::Running | Role::Draining) => {
                    Session::open_socket(recorder, node, target, part, path, &mut rng)
                }
                Some(_) => None,
            };
            if let Some(session) = session {
                let pace = Mutex::new(Pace::Idle);
                let appetite = recorder.load.appetite(lane.index);
                thread::scope(|scope| {
                    scope.spawn(|| feed(recorder, &session, appetite, &pace, workload));
                    self.watch(lane, &session, &pace, workload, &mut rng);
                });
            } else {
                sleep_ms(rng.u64(20..400));
            }
        }
        self.off.store(true, Relaxed);
    }

    fn note_drained(&self) {
        let mut role = self.role.lock().unwrap();
        if *role == Role::Draining {
            *role = Role::Drained;
        }
    }

    fn is_on(&self, lane: &Lane) -> bool {
        lane.recorder.journal.now() < self.until.load(Relaxed) && !lane.recorder.out_of_time()
    }

    /// Until the session is closed.
    fn watch(
        &self,
        lane: &Lane,
        session: &Arc<Session>,
        pace: &Mutex<Pace>,
        workload: &Mutex<Workload>,
        rng: &mut Rng,
    ) {
        let (recorder, journal) = (&lane.recorder, &lane.recorder.journal);
        let is_impatient = rng.u32(0..4) < if self.part.waits { 1 } else { 3 };
        let patience: Micros = match (is_impatient, self.part.waits) {
            (true, _) => rng.u64(SECOND / 4..2 * SECOND),
            (false, true) => NEVER,
            (false, false) => GIVE_UP_AFTER,
        };
        if let Some(port) = session.port().filter(|_| is_impatient) {
            recorder.impatient.lock().unwrap().insert(session.id, (session.node.clone(), port));
        }
        let mut hang_up_at = journal.now() + rng.u64(SECOND / 2..8 * SECOND);
        let mut flush_sent = false;
        while !session.closed() {
            let (now, waiting) = (journal.now(), session.waiting());
            let is_served = waiting < Some(SECOND / 2);
            if is_served {
                self.last_served.store(now, Relaxed);
            }
            // A hang-up leaves requests unanswered, which must not land after those of the next connection.
            if !self.is_on(lane) || waiting > Some(patience) || (is_served && now > hang_up_at) {
                break;
            }
            let (role, current) = (self.role(), *pace.lock().unwrap());
            flush_sent &= role == Role::Draining;
            match (role, current) {
                (_, Pace::Superseded) => {}
                (Role::Running, _) if session.failed() => {
                    *pace.lock().unwrap() = Pace::Superseded;
                    hang_up_at = hang_up_at.min(now + rng.u64(0..2 * SECOND));
                }
                (Role::Running, Pace::Idle) => {
                    workload.lock().unwrap().review();
                    *pace.lock().unwrap() = Pace::Busy;
                }
                (Role::Draining, Pace::Busy | Pace::Idle) if session.can_migrate() => {
                    *pace.lock().unwrap() = Pace::Idle;
                    session.migrate();
                    if session.migrated() {
                        self.note_drained();
                    }
                }
                (Role::Draining, Pace::Busy) => *pace.lock().unwrap() = Pace::Finishing,
                (Role::Draining, Pace::Idle) if session.waiting().is_none() => {
                    if !flush_sent {
                        session.submit(Op::FLUSH);
                        flush_sent = true;
                    } else if !session.failed() && !session.closed() {
                        self.note_drained();
                    }
                }
                (Role::Incoming, Pace::Idle) if waiting.is_none() => {
                    let op = workload.lock().unwrap().probe();
                    if op.kind == Kind::Read {
                        session.submit(op);
                    }
                }
                _ => {}
            }
            self.failed.fetch_or(session.failed(), Relaxed);
            self.has_written.fetch_or(session.has_written(), Relaxed);
            sleep_ms(10);
        }
        session.close();
        self.failed.fetch_or(session.failed(), Relaxed);
        recorder.impatient.lock().unwrap().remove(&session.id);
    }
}
