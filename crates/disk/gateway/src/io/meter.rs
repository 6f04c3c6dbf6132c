//! Measuring one disk's traffic against the operator's limits.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use kelpie_env::{Instant, Pacer, Rt};
use kelpie_inode::Meta;
use kelpie_node_api::Limits;
use kelpie_types::{DiskId, NodeId};

use crate::io::order::overlap;
use crate::timeouts;

/// Forgetting a URL only costs its disk's next tool a burst.
const URLS_REMEMBERED: usize = 4096;

/// What a request asks of its disk.
#[derive(Default)]
pub(crate) struct Demand {
    pub bytes: u64,
    pub blocks: Range<u64>,
    pub is_write: bool,
}

/// The blocks of a write that is being held back, and until when.
type Delay = (Range<u64>, Instant);
pub(crate) type DelayedWrite = Rc<Delay>;

pub(crate) struct Meter {
    rt: Rt,
    ledger: RefCell<Rc<Ledger>>,
}

/// What has been charged under one set of limits. New limits start afresh, and let go all that were waiting.
pub(crate) struct Ledger {
    limits: Limits,
    requests: Pacer,
    bytes: Pacer,
    delayed: RefCell<Vec<Weak<Delay>>>,
    /// How many requests are being held back until each time.
    held: RefCell<BTreeMap<Instant, usize>>,
    /// When the last request that they have held back goes ahead.
    last_release: Cell<Option<Instant>>,
    /// When all that was charged will have been paid for, and the whole burst saved up again.
    refilled_at: Cell<Instant>,
}

/// The ledgers of a node's disks. They outlive attachments, or a client could refill its burst by reconnecting.
pub(crate) struct Ledgers {
    open: RefCell<BTreeMap<DiskId, Rc<Ledger>>>,
    /// The last URL by which each disk was used here. If its log names another, it has been elsewhere since.
    last_urls: RefCell<BTreeMap<DiskId, u64>>,
    /// Any earlier time may have been spent by the node's last process.
    started: Instant,
}

/// A request that is being held back.
pub(crate) struct Held<'a> {
    ledger: &'a Ledger,
    rt: &'a Rt,
    until: Instant,
}

impl Drop for Held<'_> {
    /// Whatever is owed beyond the last request that still waits is for requests that were dropped, and never served.
    fn drop(&mut self) {
        let Ledger { held, requests, bytes, last_release, .. } = self.ledger;
        let mut held = held.borrow_mut();
        if let Some(count @ 2..) = held.remove(&self.until) {
            held.insert(self.until, count - 1);
        }
        let end = held.keys().next_back().copied().unwrap_or_default().max(self.rt.now());
        [requests, bytes].into_iter().for_each(|pacer| pacer.forgive_beyond(end));
        last_release.update(|release| release.min(Some(end)));
    }
}

impl Ledgers {
    pub fn new(rt: &Rt) -> Self {
        Self { open: RefCell::default(), last_urls: RefCell::default(), started: rt.now() }
    }

    /// A client is about to join a disk that is in the state `meta`. If that comes from another gateway, nothing here
    /// says what it has spent there, so it brings no burst. A VM that has just been given the disk boots with one.
    pub fn note_arrival(&self, rt: &Rt, me: NodeId, meta: &Meta, url: Option<u64>) {
        let own_url = self.note_url(meta.disk, url);
        let is_migrating = meta.reservation.as_ref().is_some_and(|held| held.parts.len() > 1);
        let was_elsewhere = match meta.attached {
            Some(attached) => attached.gateway != me,
            None => is_migrating || meta.last_url.is_some_and(|last| Some(last) != own_url),
        };
        if was_elsewhere && meta.limits != Limits::default() {
            self.open(rt, meta.disk, meta.limits).forfeit_until(rt.now());
        }
    }

    /// Gives the one before.
    pub fn note_url(&self, disk: DiskId, url: Option<u64>) -> Option<u64> {
        let mut last_urls = self.last_urls.borrow_mut();
        let earlier = last_urls.remove(&disk);
        if last_urls.len() == URLS_REMEMBERED {
            last_urls.pop_first();
        }
        last_urls.extend(url.map(|url| (disk, url)));
        earlier
    }

    fn open(&self, rt: &Rt, disk: DiskId, limits: Limits) -> Rc<Ledger> {
        let (mut ledgers, now) = (self.open.borrow_mut(), rt.now());
        // One that is unused and has refilled is no different from a new one.
        ledgers.retain(|_, ledger| Rc::strong_count(ledger) > 1 || now < ledger.refilled_at.get());
        if ledgers.get(&disk).is_none_or(|ledger| ledger.limits != limits) {
            ledgers.insert(disk, Ledger::new(rt, limits));
            ledgers[&disk].forfeit_until(self.started);
        }
        ledgers[&disk].clone()
    }
}

/// A [`Ledger`] that is holding nothing back.
pub(crate) struct PackedLedger {
    limits: Limits,
    paid_until: [Instant; 2],
    refilled_at: Instant,
}

impl PackedLedger {
    /// It replaces whatever this shard remembers of the disk.
    pub fn unpack(self, rt: &Rt, ledgers: &Ledgers, disk: DiskId) -> Meter {
        let ledger = Ledger::new(rt, self.limits);
        ledger.requests.forfeit_until(self.paid_until[0]);
        ledger.bytes.forfeit_until(self.paid_until[1]);
        ledger.refilled_at.set(self.refilled_at);
        ledgers.open.borrow_mut().remove(&disk);
        if self.limits != Limits::default() {
            ledgers.open.borrow_mut().insert(disk, ledger.clone());
        }
        Meter { rt: rt.clone(), ledger: ledger.into() }
    }
}

impl Meter {
    pub fn is_holding_back(&self) -> bool {
        self.ledger.borrow().is_holding_back(self.rt.now())
    }

    pub fn pack(&self) -> PackedLedger {
        let Ledger { limits, requests, bytes, refilled_at, .. } = &**self.ledger.borrow();
        PackedLedger {
            limits: *limits,
            paid_until: [requests, bytes].map(Pacer::paid_until),
            refilled_at: refilled_at.get(),
        }
    }

    pub fn new(rt: &Rt) -> Self {
        Self { rt: rt.clone(), ledger: Ledger::new(rt, Limits::default()).into() }
    }

    /// `limits` are the disk's, if they are known just now.
    pub fn ledger(&self, limits: Option<Limits>, ledgers: &Ledgers, disk: DiskId) -> Rc<Ledger> {
        let mut ledger = self.ledger.borrow_mut();
        if let Some(limits) = limits.filter(|&limits| limits != ledger.limits) {
            *ledger = ledgers.open(&self.rt, disk, limits);
        }
        ledger.clone()
    }
}

impl Ledger {
    fn new(rt: &Rt, limits: Limits) -> Rc<Self> {
        let pacer = || Pacer::new(rt.clone(), Duration::ZERO);
        Rc::new(Self {
            limits,
            requests: pacer(),
            bytes: pacer(),
            delayed: RefCell::default(),
            held: RefCell::default(),
            last_release: Cell::new(None),
            refilled_at: Cell::default(),
        })
    }

    /// Whether the limits are holding a request back, or have so lately that it may not have ended yet.
    pub fn is_holding_back(&self, now: Instant) -> bool {
        self.last_release.get().is_some_and(|release| now < release + timeouts::THROTTLED_AFTER_RELEASE)
    }

    pub fn hold<'a>(&'a self, rt: &'a Rt, until: Instant) -> Held<'a> {
        self.last_release.update(|release| release.max(Some(until)));
        *self.held.borrow_mut().entry(until).or_default() += 1;
        Held { ledger: self, rt, until }
    }

    fn burst(&self) -> Duration {
        Duration::from_secs(self.limits.burst_seconds.into()).max(timeouts::LIMITS_BURST_MIN)
    }

    fn forfeit_until(&self, time: Instant) {
        [&self.requests, &self.bytes].into_iter().for_each(|pacer| pacer.forfeit_until(time));
        self.refilled_at.update(|at| at.max(time + self.burst()));
    }

    /// Charges a request to the limits, if there are any, and says when it may go ahead.
    pub fn charge(&self, bytes: u64) -> Option<Instant> {
        let (limits, burst) = (self.limits, self.burst());
        let by_count = limits.iops.map(|rate| self.requests.charge_with_burst(1, rate, burst));
        let by_size = limits.bytes_per_second.map(|rate| self.bytes.charge_with_burst(bytes, rate, burst));
        by_count.max(by_size).inspect(|&due| self.refilled_at.set(due + burst))
    }

    /// It is noted only while it waits, or clients that leave could make the list, which each request reads, any length.
    pub fn delay_write(&self, blocks: Range<u64>, until: Instant) -> DelayedWrite {
        let write = Rc::new((blocks, until));
        self.delayed.borrow_mut().push(Rc::downgrade(&write));
        write
    }

    /// When the last write to any of `blocks` that is being held back may go ahead.
    pub fn delayed_until(&self, blocks: &Range<u64>, now: Instant) -> Option<Instant> {
        let mut delayed = self.delayed.borrow_mut();
        delayed.retain(|write| write.upgrade().is_some_and(|write| write.1 > now));
        let waiting = delayed.iter().filter_map(Weak::upgrade);
        waiting.filter(|write| overlap(&write.0, blocks)).map(|write| write.1).max()
    }
}
