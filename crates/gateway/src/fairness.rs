//! Keeping a disk with a deep queue from making its quiet neighbours wait.
//!
//! A node has one thread. When that is saturated, every request waits at each of its steps for all
//! the others that are under way. So then, and only if a quiet disk is in use too, a busy one gets
//! fewer requests under way at once: as many as keep a turn of the event loop short.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Instant, Rt, yield_now};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A disk is busy if it has had this many requests waiting or running within `MEMORY`.
const BUSY_DEPTH: u32 = 12;
const MEMORY: Duration = Duration::from_millis(100);
const TURN_TIME_MAX: Duration = Duration::from_micros(150);
const LOOK_EVERY: Duration = Duration::from_millis(4);
const DEPTH_MIN: u32 = 8;
/// At this depth, the limit is lifted altogether.
const DEPTH_MAX: u32 = 64;
/// Each disk has this many, and a request takes its share of them.
const PERMITS: u32 = 1 << 16;
/// Requests that take this long aren't waiting for the thread, and mustn't hold up the rest.
const WAIT_MAX: Duration = Duration::from_millis(100);

pub(crate) struct Fairness {
    rt: Rt,
    depth: Cell<u32>,
    last_look: Cell<Instant>,
    quiet_until: Cell<Instant>,
    waits: Cell<u64>,
}

/// One disk's requests.
pub(crate) struct Queue {
    permits: Semaphore,
    depth: Cell<u32>,
    busy_until: Cell<Instant>,
}

/// A request that has come, until it has been answered.
pub(crate) struct Admission<'a> {
    queue: &'a Queue,
    _permit: Option<SemaphorePermit<'a>>,
}

impl Default for Queue {
    fn default() -> Self {
        Self { permits: Semaphore::new(PERMITS as usize), depth: Cell::new(0), busy_until: Cell::default() }
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        self.queue.depth.update(|depth| depth - 1);
    }
}

impl Fairness {
    pub fn new(rt: Rt) -> Rc<Self> {
        Rc::new(Self {
            rt,
            depth: DEPTH_MAX.into(),
            last_look: Cell::default(),
            quiet_until: Cell::default(),
            waits: Cell::new(0),
        })
    }

    /// How many requests have been held back.
    pub fn waits(&self) -> u64 {
        self.waits.get()
    }

    /// Requests of one disk are let in in the order that they came.
    pub async fn admit<'a>(self: &Rc<Self>, queue: &'a Queue, now: Instant) -> Admission<'a> {
        queue.depth.update(|depth| depth + 1);
        let mut admission = Admission { queue, _permit: None };
        if queue.depth.get() >= BUSY_DEPTH {
            queue.busy_until.set(now + MEMORY);
        }
        if now >= queue.busy_until.get() {
            self.quiet_until.set(now + 5 * MEMORY);
            return admission;
        }
        if now >= self.quiet_until.get() || now - self.last_look.get() >= MEMORY {
            self.depth.set(DEPTH_MAX);
        }
        if now < self.quiet_until.get() && now - self.last_look.get() >= LOOK_EVERY {
            self.last_look.set(now);
            self.rt.spawn(self.clone().time_a_turn(now));
        }
        let share = if self.depth.get() < DEPTH_MAX { PERMITS / self.depth.get() } else { 1 };
        admission._permit = match queue.permits.try_acquire_many(share) {
            Ok(permit) => Some(permit),
            Err(_) => {
                self.waits.update(|waits| waits + 1);
                let turn = self.rt.timeout(WAIT_MAX, queue.permits.acquire_many(share));
                Box::pin(turn).await.ok().and_then(Result::ok)
            }
        };
        admission
    }

    async fn time_a_turn(self: Rc<Self>, began: Instant) {
        yield_now().await;
        let is_long = self.rt.now() - began > TURN_TIME_MAX;
        self.depth
            .update(|depth| if is_long { depth * 7 / 8 } else { depth + 1 }.clamp(DEPTH_MIN, DEPTH_MAX));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// How many of 40 requests on one disk are let in at once, after turns have been found too long.
    fn admitted(has_quiet_neighbour: bool) -> usize {
        let world = kelpie_fake::World::new(1);
        let (rt, busy, quiet) = (world.rt(), Queue::default(), Queue::default());
        let fairness = Fairness::new(rt.clone());
        world.run(async {
            rt.sleep(Duration::from_secs(1)).await;
            let now = rt.now();
            busy.busy_until.set(now + MEMORY);
            if has_quiet_neighbour {
                fairness.admit(&quiet, now).await;
            }
            fairness.depth.set(DEPTH_MIN);
            fairness.last_look.set(now);
            let admissions: Vec<_> = (0..40).map(|_| fairness.admit(&busy, now).now_or_never()).collect();
            assert!(fairness.admit(&quiet, now).now_or_never().is_some());
            let admitted = admissions.iter().flatten().count();
            assert_eq!(fairness.waits(), 40 - admitted as u64);
            admitted
        })
    }

    #[test]
    fn a_busy_disk_is_held_back_only_for_a_quiet_one() {
        assert_eq!([admitted(true), admitted(false)], [DEPTH_MIN as usize, 40]);
    }
}
