//! The thread that sends a session's requests, at the pace that its guest sets.

use std::sync::Mutex;

use super::link::PROBES;
use super::load::Appetite;
use super::session::Session;
use super::workload::Workload;
use super::{Recorder, sleep_ms};
use crate::history::{Micros, Op, SECOND};

/// Longer than any request may wait.
pub const GIVE_UP_AFTER: Micros = 40 * SECOND;

#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    Busy,
    /// Send one last flush, then go idle.
    Flushing,
    /// Finish the burst, then go idle.
    Finishing,
    Idle,
    /// Another node has the disk.
    Superseded,
}

pub fn feed(
    recorder: &Recorder,
    session: &Session,
    appetite: Appetite,
    pace: &Mutex<Pace>,
    workload: &Mutex<Workload>,
) {
    let (journal, Appetite { depth, rate }) = (&recorder.journal, appetite);
    let (mut burst_left, mut next_burst) = (0, 0);
    while !session.closed() {
        let current = *pace.lock().unwrap();
        match current {
            Pace::Busy if burst_left > 0 => {
                if session.has_room(depth) {
                    let op = workload.lock().unwrap().next();
                    session.submit(op);
                    burst_left -= 1;
                }
            }
            Pace::Busy if journal.now() >= next_burst => {
                // Twice the depth, so that the second half starts while the first is being answered.
                burst_left = 2 * depth as u64;
                next_burst = journal.now() + burst_left * SECOND / rate;
            }
            Pace::Busy | Pace::Idle => sleep_ms(5),
            Pace::Flushing | Pace::Finishing => {
                if current == Pace::Flushing {
                    session.submit(Op::FLUSH);
                }
                let mut pace = pace.lock().unwrap();
                if *pace == current {
                    *pace = Pace::Idle;
                }
            }
            Pace::Superseded => probe(recorder, session, workload),
        }
    }
}

/// Tries a superseded session for long enough that its node may wake up, or be given the disk again.
fn probe(recorder: &Recorder, session: &Session, workload: &Mutex<Workload>) {
    for _ in 0..PROBES {
        if session.closed() || recorder.stopping() {
            break;
        }
        let op = workload.lock().unwrap().probe();
        session.submit(op);
        sleep_ms(100);
    }
    while session.waiting().is_some_and(|waited| waited < GIVE_UP_AFTER) {
        sleep_ms(100);
    }
    session.close();
}
