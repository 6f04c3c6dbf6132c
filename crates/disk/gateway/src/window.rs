//! Bounding the staged bytes that a node has on their way, so that one disk's surge isn't every disk's queue.
//!
//! Connections and drives serve in order. So a surge waits here instead, where disks take turns and a quiet one
//! passes. The window is only as wide as it takes to keep the holders busy, which it learns from their delay.

use std::cell::Cell;
use std::time::Duration;

use kelpie_env::{Instant, Rt, Signal};
use tokio::sync::Mutex;

const WIDTH_MIN: usize = 4 << 20;
const WIDTH_MAX: usize = 32 << 20;
/// The window widens while a write takes less than this many times as long as a lone one. Otherwise it narrows.
const DELAY_FACTOR: u32 = 2;
/// What each disk may have on its way without regard to the window.
const PRIVATE_BYTES: usize = 512 << 10;
const SMOOTHING: u32 = 4;

pub(crate) struct Window {
    rt: Rt,
    width: Cell<usize>,
    in_flight: Cell<usize>,
    /// How long a write takes when there is no other.
    lone_time: Cell<Option<Duration>>,
    queue: Mutex<()>,
    freed: Signal,
}

/// One disk's way into the window.
#[derive(Default)]
pub(crate) struct Flow {
    private_in_flight: Cell<usize>,
    /// Only the first in this queue is in the window's, so disks alternate there.
    queue: Mutex<()>,
}

/// Counts bytes as on their way, until it is dropped.
pub(crate) struct Permit<'a> {
    window: &'a Window,
    bytes: usize,
    place: Place<'a>,
}

enum Place<'a> {
    Private(&'a Flow),
    Shared { since: Instant, is_lone: bool },
}

impl Window {
    pub fn new(rt: Rt) -> Self {
        Self {
            rt,
            width: Cell::new(WIDTH_MIN),
            in_flight: Cell::new(0),
            lone_time: Cell::new(None),
            queue: Mutex::new(()),
            freed: Signal::default(),
        }
    }

    pub async fn admit<'a>(&'a self, flow: &'a Flow, bytes: usize) -> Permit<'a> {
        if flow.private_in_flight.get() + bytes <= PRIVATE_BYTES {
            flow.private_in_flight.update(|in_flight| in_flight + bytes);
            return Permit { window: self, bytes, place: Place::Private(flow) };
        }
        let _first_of_its_disk = flow.queue.lock().await;
        let _first_of_all = self.queue.lock().await;
        self.freed.until(|| (self.in_flight.get() < self.width.get()).then_some(())).await;
        let is_lone = self.in_flight.replace(self.in_flight.get() + bytes) == 0;
        Permit { window: self, bytes, place: Place::Shared { since: self.rt.now(), is_lone } }
    }

    fn adapt(&self, bytes: usize, took: Duration, is_lone: bool) {
        let mut lone_time = self.lone_time.get().unwrap_or(took);
        if is_lone {
            // One stall mustn't make every later queue look short.
            lone_time = (lone_time * (SMOOTHING - 1) + took.min(2 * lone_time)) / SMOOTHING;
        }
        self.lone_time.set(Some(lone_time));
        let is_full = self.in_flight.get() >= self.width.get();
        let width = match took < lone_time * DELAY_FACTOR {
            true if is_full => self.width.get() + bytes / 2,
            true => self.width.get(),
            false => self.width.get() - bytes / 2,
        };
        self.width.set(width.clamp(WIDTH_MIN, WIDTH_MAX));
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let Self { window, bytes, .. } = *self;
        match self.place {
            Place::Private(flow) => flow.private_in_flight.update(|in_flight| in_flight - bytes),
            Place::Shared { since, is_lone } => {
                window.adapt(bytes, window.rt.now() - since, is_lone);
                window.in_flight.update(|in_flight| in_flight - bytes);
                window.freed.notify();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use kelpie_sim_env::World;

    use super::*;

    const MIB: usize = 1 << 20;
    const MS: Duration = Duration::from_millis(1);

    /// Sends 200 MiB of one disk's down a way that takes 1 ms for each and has this latency. Half-way, another
    /// disk sends a small write. Gives the times of both.
    fn surge(latency: Duration) -> (Duration, Duration) {
        let world = World::new(0);
        let (rt, window, busy_until) = (world.rt(), Window::new(world.rt()), Cell::new(Instant::default()));
        let send = async |flow: &Flow, bytes: usize| {
            let began = rt.now();
            let _permit = window.admit(flow, bytes).await;
            busy_until.set(busy_until.get().max(rt.now()) + MS.mul_f64(bytes as f64 / MIB as f64));
            rt.sleep_until(busy_until.get() + latency).await;
            rt.now() - began
        };
        let (busy, quiet) = (Flow::default(), Flow::default());
        world.run(async {
            let small = async {
                rt.sleep(100 * MS).await;
                send(&quiet, 64 << 10).await
            };
            let (surge, small) = futures::join!(join_all((0..200).map(|_| send(&busy, MIB))), small);
            (surge.into_iter().max().unwrap(), small)
        })
    }

    #[test]
    fn a_surge_fills_the_way_but_not_its_queue() {
        let (surge, small) = surge(MS);
        assert!(surge < 205 * MS && small < 7 * MS, "{surge:?} {small:?}");
    }

    #[test]
    fn the_window_widens_to_fill_a_long_way() {
        let (surge, small) = surge(20 * MS);
        assert!(surge < 300 * MS && small < 42 * MS, "{surge:?} {small:?}");
    }
}
