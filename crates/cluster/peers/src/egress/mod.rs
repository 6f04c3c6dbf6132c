//! The one queue in which a node's bulk data waits to be sent, whichever of its threads sends it.
//!
//! Connections, threads and drives serve in order of arrival, so one disk's surge would be every disk's queue. It
//! waits here instead, where disks take turns by bytes (`fair_queue`), and only as much is on its way as keeps the
//! holders busy (`window`). A class never waits for the room that a lower one holds, so no guest waits for a slow merge.
//!
//! Nothing here decides what is stored, or where: only when it is sent.

mod fair_queue;
#[cfg(test)]
mod tests;
mod window;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use fair_queue::{FairQueue, Ticket};
use kelpie_env::{Instant, Lane, Rt};
use kelpie_types::DiskId;
use tokio::sync::oneshot;
use window::{Sample, Window};

/// Staged bytes count once, though each goes to three holders.
const STAGING_WINDOW_MIN: usize = 2 << 20;
const STAGING_WINDOW_MAX: usize = 32 << 20;
/// Write-back's count for each holder.
const WRITE_BACK_WINDOW_MIN: usize = 1 << 20;
const WRITE_BACK_WINDOW_MAX: usize = 24 << 20;
/// A merge goes to one holder, which may be this very host. So one quick merge says nothing of the way to the others.
const WRITE_BACK_QUICK_RUN: u32 = 8;
/// A holder's other work delays a merge by up to this much. A window that narrowed for that would only yield its share.
const PRESSING_TOLERANCE: Duration = Duration::from_millis(100);

/// What is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transfer {
    /// A guest is waiting for it.
    Staging,
    /// Write-back that a command is waiting for, or that guests soon will be.
    UrgentWriteBack,
    /// Any other. It goes last, and has only the narrowest window while staged writes are queueing.
    WriteBack,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// A staged write that its disk has credit for.
    Burst,
    Surge,
    UrgentWriteBack,
    WriteBack,
}

/// A handle on the node's queue. Its lock is never held across a wait.
#[derive(Clone, Default)]
pub struct Egress(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// By [`Transfer`].
    queues: [FairQueue<Waiter>; 3],
    room: Room,
}

struct Room {
    staging: Window,
    write_back: Window,
    /// By [`Class`].
    in_flight: [usize; 4],
    /// What a ping to a typical member takes, and until when that is known.
    round_trip: (Duration, Instant),
}

struct Waiter {
    class: Class,
    bytes: usize,
    /// Is sent the bytes that are in flight ahead of it.
    admitted: oneshot::Sender<usize>,
}

/// Counts bytes as on their way, until it is dropped.
pub struct Permit {
    egress: Egress,
    transfer: Transfer,
    class: Class,
    bytes: usize,
    ticket: Ticket,
    ahead: usize,
    sent_at: Instant,
}

impl Egress {
    /// Waits for the disk's turn to send so many bytes. It may be cancelled.
    pub async fn admit(&self, rt: &Rt, transfer: Transfer, disk: DiskId, bytes: usize) -> Permit {
        let (admitted, admission) = oneshot::channel();
        let mut permit = self.join(rt.now(), transfer, disk, bytes, admitted);
        permit.ahead = admission.await.expect("only its permit takes a waiter out of the queue");
        permit.sent_at = rt.now();
        permit
    }

    fn join(
        &self,
        now: Instant,
        transfer: Transfer,
        disk: DiskId,
        bytes: usize,
        admitted: oneshot::Sender<usize>,
    ) -> Permit {
        let (mut state, mut class) = (self.lock(), Class::WriteBack);
        let ticket = state.queues[transfer as usize].push(now, disk, bytes as u64, |has_credit| {
            class = match transfer {
                Transfer::Staging if has_credit => Class::Burst,
                Transfer::Staging => Class::Surge,
                Transfer::UrgentWriteBack => Class::UrgentWriteBack,
                Transfer::WriteBack => Class::WriteBack,
            };
            Waiter { class, bytes, admitted }
        });
        state.dispatch();
        Permit { egress: self.clone(), transfer, class, bytes, ticket, ahead: 0, sent_at: now }
    }

    /// Whether guests' staged writes are waiting for room. Repair then holds back.
    pub fn is_surging(&self) -> bool {
        !self.lock().queues[Transfer::Staging as usize].is_empty()
    }

    pub(crate) fn note_round_trip(&self, round_trip: Duration, until: Instant) {
        self.lock().room.round_trip = (round_trip, until);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Permit {
    /// Surges have a lane of their own, so that other disks' writes also pass what is already on its way.
    pub fn lane(&self) -> Lane {
        match self.class {
            Class::Burst => Lane::HolderBulk,
            Class::Surge => Lane::Surge,
            Class::UrgentWriteBack | Class::WriteBack => Lane::Bulk,
        }
    }

    /// Ends a transfer that went well. One that met a failed holder says nothing of the queues, and is just dropped.
    pub fn delivered(self, now: Instant) {
        self.end(now, Duration::ZERO)
    }

    /// The same for write-back that guests are about to wait for, which matters more than a short queue.
    pub fn delivered_under_pressure(self, now: Instant) {
        self.end(now, PRESSING_TOLERANCE)
    }

    fn end(self, now: Instant, tolerance: Duration) {
        let sample = Sample { bytes: self.bytes, ahead: self.ahead, took: now - self.sent_at, tolerance };
        let room = &mut self.egress.lock().room;
        let window = match self.class {
            // It has passed their queue, and so hasn't measured it.
            Class::Burst if room.in_flight[Class::Surge as usize] > 0 => return,
            Class::Burst | Class::Surge => &mut room.staging,
            Class::UrgentWriteBack | Class::WriteBack => &mut room.write_back,
        };
        let (round_trip, until) = room.round_trip;
        window.allow_for(if now < until { round_trip } else { Duration::ZERO });
        window.adapt(sample);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.egress.lock();
        if !state.queues[self.transfer as usize].cancel(self.ticket) {
            state.room.in_flight[self.class as usize] -= self.bytes;
        }
        state.dispatch();
    }
}

impl State {
    fn dispatch(&mut self) {
        let mut others_wait = false;
        for queue in &mut self.queues {
            while let Some(waiter) = queue.pop_if(|it| self.room.admits(it.class, others_wait)) {
                self.room.start(waiter);
            }
            others_wait |= !queue.is_empty();
        }
    }
}

impl Default for Room {
    fn default() -> Self {
        Self {
            staging: Window::new(STAGING_WINDOW_MIN, STAGING_WINDOW_MAX, 1),
            write_back: Window::new(WRITE_BACK_WINDOW_MIN, WRITE_BACK_WINDOW_MAX, WRITE_BACK_QUICK_RUN),
            in_flight: [0; 4],
            round_trip: Default::default(),
        }
    }
}

impl Room {
    fn admits(&self, class: Class, others_wait: bool) -> bool {
        let [burst, surge, urgent, leisurely] = self.in_flight;
        match class {
            Class::Burst => burst < self.staging.width(),
            Class::Surge => burst + surge < self.staging.width(),
            Class::UrgentWriteBack => urgent < self.write_back.width(),
            // It has a floor, since a log that is never written back takes ever longer to take over.
            Class::WriteBack if leisurely < self.write_back.min() => true,
            Class::WriteBack => !others_wait && urgent + leisurely < self.write_back.width(),
        }
    }

    fn start(&mut self, Waiter { class, bytes, admitted }: Waiter) {
        let [burst, surge, urgent, leisurely] = self.in_flight;
        let ahead =
            if matches!(class, Class::Burst | Class::Surge) { burst + surge } else { urgent + leisurely };
        self.in_flight[class as usize] += bytes;
        // If the waiter has gone, its permit is about to give the bytes back.
        let _ = admitted.send(ahead);
    }
}
