//! Each open disk's rate and waits, for `kelpie top`.
//!
//! It runs for every request, so it takes no lock, allocates nothing, and reads the clock once, or twice if the disk
//! was idle. Counts of finished requests would show a hung disk as an idle one, so those under way are counted too.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use kelpie_env::{Breakdown, Instant, Rt, Wait};
use kelpie_node_api::{DiskLoad, DiskTraffic};
use kelpie_types::DiskId;
use pin_project_lite::pin_project;

use crate::timeouts;

/// An entry lasts for as long as some handle has the disk open.
#[derive(Default)]
pub(crate) struct Activities(RefCell<BTreeMap<DiskId, Weak<Activity>>>);

pub(crate) struct Activity {
    rt: Rt,
    /// The name that it was opened by.
    name: String,
    windows: RefCell<Windows>,
    in_flight: Cell<u64>,
    /// When a request last ended, or began on an idle disk.
    last_progress: Cell<Instant>,
    /// The oldest request that is known to be held up, and by what. Later ones may only be behind that one.
    blocked_on: Cell<Option<(u64, Wait)>>,
    begun: Cell<u64>,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    reads: u64,
    writes: u64,
    bytes_read: u64,
    bytes_written: u64,
    errors: u64,
    longest: Duration,
    waits: Breakdown,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Windows {
    /// When the present one began.
    began: Instant,
    present: Counts,
    previous: Counts,
    /// Of all before the present one.
    total: Counts,
}

impl Activities {
    pub fn open(&self, rt: &Rt, disk: DiskId, export: &str) -> Rc<Activity> {
        let mut all = self.0.borrow_mut();
        all.retain(|_, activity| activity.strong_count() > 0);
        all.get(&disk).and_then(Weak::upgrade).unwrap_or_else(|| {
            let activity = Rc::new(Activity {
                rt: rt.clone(),
                name: export.split_once('@').map_or(export, |(disk, _snapshot)| disk).into(),
                windows: RefCell::new(Windows { began: rt.now(), ..Windows::default() }),
                in_flight: Cell::new(0),
                last_progress: Cell::default(),
                blocked_on: Cell::new(None),
                begun: Cell::new(0),
            });
            all.insert(disk, Rc::downgrade(&activity));
            activity
        })
    }

    pub fn loads(&self, node: &str) -> Vec<DiskLoad> {
        self.0.borrow().iter().filter_map(|(&disk, it)| Some(it.upgrade()?.load(disk, node))).collect()
    }
}

impl Activity {
    /// What it has counted, for the one on another thread that takes its place.
    pub fn windows(&self) -> Windows {
        *self.windows.borrow()
    }

    pub fn carry_on(&self, windows: Windows) {
        self.windows.replace(windows);
    }

    /// Counts `request` as under way until it is dropped.
    pub fn track<F: Future>(&self, request: F) -> Tracked<'_, F> {
        if self.in_flight.replace(self.in_flight.get() + 1) == 0 {
            self.last_progress.set(self.rt.now());
        }
        let serial = self.begun.replace(self.begun.get() + 1);
        Tracked { in_flight: InFlight { activity: self, serial }, request }
    }

    /// For each request as it ends. `kind` is as in the log.
    pub fn count(&self, kind: &str, bytes: u64, breakdown: &Breakdown) {
        // It has nothing to wait for, and would only hide the others' waits.
        if kind == "flush" {
            return;
        }
        let (now, mut windows) = (self.rt.now(), self.windows.borrow_mut());
        self.last_progress.set(now);
        let counts = windows.advance(now);
        if kind == "read" {
            counts.reads += 1;
            counts.bytes_read += bytes;
        } else {
            counts.writes += 1;
            counts.bytes_written += if kind == "write" { bytes } else { 0 };
        }
        counts.longest = counts.longest.max(breakdown.total());
        counts.waits.add(breakdown);
    }

    pub fn count_error(&self) {
        self.windows.borrow_mut().advance(self.rt.now()).errors += 1;
    }

    fn load(&self, disk: DiskId, node: &str) -> DiskLoad {
        let (now, mut windows) = (self.rt.now(), self.windows.borrow_mut());
        let mut total = *windows.advance(now);
        total.add(&windows.total);
        let recent = windows.previous;
        let requests = recent.reads + recent.writes;
        let stalled = if self.in_flight.get() > 0 { now - self.last_progress.get() } else { Duration::ZERO };
        let stalled_on = self.blocked_on.get().filter(|_| stalled > recent.longest).map(|(_, wait)| wait);
        let waits_for = stalled_on.or((requests > 0).then(|| recent.waits.longest()));
        DiskLoad {
            name: self.name.clone(),
            id: disk.0,
            node: node.into(),
            iops: requests.div_ceil(timeouts::ACTIVITY_WINDOW.as_secs()),
            bytes_per_second: (recent.bytes_read + recent.bytes_written)
                / timeouts::ACTIVITY_WINDOW.as_secs(),
            mean_wait_micros: recent.waits.total().as_micros() as u64 / requests.max(1),
            in_flight: self.in_flight.get(),
            stalled_micros: stalled.as_micros() as u64,
            waits_for: waits_for.map(|wait| <&str>::from(wait).into()),
            recent: recent.report(),
            total: total.report(),
        }
    }
}

impl Windows {
    /// Gives the present one.
    fn advance(&mut self, now: Instant) -> &mut Counts {
        let age = now - self.began;
        if age >= timeouts::ACTIVITY_WINDOW {
            let ended = std::mem::take(&mut self.present);
            self.total.add(&ended);
            (self.began, self.previous) = if age < 2 * timeouts::ACTIVITY_WINDOW {
                (self.began + timeouts::ACTIVITY_WINDOW, ended)
            } else {
                (now, Counts::default())
            };
        }
        &mut self.present
    }
}

impl Counts {
    fn add(&mut self, other: &Self) {
        self.reads += other.reads;
        self.writes += other.writes;
        self.bytes_read += other.bytes_read;
        self.bytes_written += other.bytes_written;
        self.errors += other.errors;
        self.longest = self.longest.max(other.longest);
        self.waits.add(&other.waits);
    }

    fn report(&self) -> DiskTraffic {
        let &Self { reads, writes, bytes_read, bytes_written, errors, longest, ref waits } = self;
        let waits = waits.iter().filter(|(_, time)| !time.is_zero());
        DiskTraffic {
            reads,
            writes,
            bytes_read,
            bytes_written,
            errors,
            longest_micros: longest.as_micros() as u64,
            wait_micros: waits
                .map(|(wait, time)| (<&str>::from(wait).into(), time.as_micros() as u64))
                .collect(),
        }
    }
}

struct InFlight<'a> {
    activity: &'a Activity,
    serial: u64,
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.activity.in_flight.update(|count| count - 1);
        self.activity.blocked_on.update(|blocked| blocked.filter(|&(serial, _)| serial != self.serial));
    }
}

pin_project! {
    pub(crate) struct Tracked<'a, F> {
        in_flight: InFlight<'a>,
        #[pin]
        request: F,
    }
}

impl<F: Future> Future for Tracked<'_, F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let (poll, &mut InFlight { activity, serial }) = (this.request.poll(cx), this.in_flight);
        if poll.is_pending() && activity.blocked_on.get().is_none_or(|(oldest, _)| serial <= oldest) {
            activity.blocked_on.set(Some((serial, Wait::of_last_poll())));
        }
        poll
    }
}
