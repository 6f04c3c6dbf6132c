//! One turn as a disk's writer: the last checkpoint, and everything appended since.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Instant, Pacer, Rt, Signal, race};
use kelpie_inode::{Layer, Meta, Op, Step, Suspect};
use kelpie_log::{Deposed, Payload, Replay, Writer};
use kelpie_types::{ObjectId, Position, codec};

use super::staging::Stager;
use crate::Gateway;
use crate::budget::Share;
use crate::cache::Vintage;
use crate::dirty::{DirtyMap, Run};
use crate::image::Image;

/// What a record costs in memory beyond its body, here and in the log's writer.
const RECORD_OVERHEAD: u64 = 384;
/// At this share of its allowance a disk starts a checkpoint, and at this its writes begin to slow.
pub(super) const CHECKPOINT_AT: f64 = 0.4;
const SLOW_AT: f64 = 0.8;
const OVERDRAFT_MAX: u32 = 4096;

/// A committed checkpoint.
pub(super) struct Base {
    pub meta: Meta,
    pub through: Position,
}

pub(super) struct Session {
    pub writer: Writer,
    pub rt: Rt,
    /// Tells this session's cached blocks from any other's.
    pub number: u64,
    /// The state after the newest record, committed or not. Its root may not be stored yet.
    pub head: RefCell<Meta>,
    pub base: RefCell<Rc<Base>>,
    /// The records after `base`.
    pub tail: RefCell<VecDeque<Step>>,
    pub dirty: RefCell<DirtyMap>,
    pub share: Share,
    pub stager: Stager,
    /// Changes when write-back starts to update the clean cache, so that older reads keep out of it.
    pub cache_round: Cell<u64>,

    pub last_command: Cell<Position>,
    /// The newest write that was answered before it was saved.
    pub last_acknowledged: Cell<Position>,
    /// When the oldest record that no checkpoint has taken up was appended, and the newest.
    pub dirty_since: Cell<Instant>,
    pub last_append: Cell<Instant>,
    pub last_use: Cell<Instant>,
    pub began: Instant,
    /// Somebody is waiting for a checkpoint that covers this.
    pub wanted: Cell<Position>,
    pub checkpoint_due: Signal,
    /// A checkpoint was committed, or inherited staged blocks have arrived.
    pub checkpointed: Signal,
    /// A command was appended, or the catalog has been told of one.
    pub commanded: Signal,
    /// The newest change that this session has passed on to the catalog.
    pub listed: Cell<Position>,
    pub buried: Cell<bool>,
    /// Bytes a second of the last checkpoint.
    pub drain_rate: Cell<u64>,
    pub brake: Pacer,
    pub out_of_space: Cell<bool>,
    /// Trims let past the bound since the last checkpoint.
    pub overdraft: Cell<u32>,
    /// It ended by giving up records that the keepers had no room for.
    pub abandoned: Cell<bool>,

    pub suspects: RefCell<Vec<Suspect>>,
    pub retired: RefCell<Vec<ObjectId>>,
    pub sweeping: Cell<bool>,
}

pub(super) fn weight(step: &Step) -> u64 {
    RECORD_OVERHEAD + step.body.len() as u64
}

impl Session {
    pub fn new(gateway: &Gateway, writer: Writer, replay: Replay) -> Rc<Self> {
        let meta: Meta = codec::decode(&replay.state).expect("a committed checkpoint decodes");
        let (rt, now) = (gateway.rt().clone(), gateway.rt().now());
        let session = Self {
            writer,
            number: rt.random(),
            head: RefCell::new(meta.clone()),
            base: RefCell::new(Rc::new(Base { meta, through: replay.through })),
            tail: RefCell::default(),
            dirty: RefCell::default(),
            share: gateway.budget.share(),
            stager: Stager::new(&rt, gateway.staging),
            cache_round: Cell::new(0),
            last_command: Cell::default(),
            last_acknowledged: Cell::default(),
            dirty_since: Cell::new(now),
            last_append: Cell::new(now),
            last_use: Cell::new(now),
            began: now,
            wanted: Cell::default(),
            checkpoint_due: Signal::default(),
            checkpointed: Signal::default(),
            commanded: Signal::default(),
            listed: Cell::default(),
            buried: Cell::new(false),
            drain_rate: Cell::new(u64::MAX),
            brake: Pacer::new(rt.clone(), Duration::from_millis(2)),
            out_of_space: Cell::new(false),
            overdraft: Cell::new(0),
            abandoned: Cell::new(false),
            suspects: RefCell::default(),
            retired: RefCell::default(),
            sweeping: Cell::new(false),
            rt,
        };
        for (position, Payload { head, body }) in replay.records {
            session.take_in(
                Step { position, op: codec::decode(&head).expect("a committed record decodes"), body },
                false,
            );
        }
        Rc::new(session)
    }

    /// With `acknowledged`, the guest is told at once, and reads may show it before it commits.
    pub fn append(&self, op: Op, body: Bytes, acknowledged: bool) -> Position {
        let logged = if matches!(op, Op::Staged { .. }) { Bytes::new() } else { body.clone() };
        let position = self.writer.append(Payload { head: codec::encode(&op), body: logged });
        if acknowledged {
            self.last_acknowledged.set(position);
        }
        self.take_in(Step { position, op, body }, acknowledged);
        position
    }

    fn take_in(&self, step: Step, acknowledged: bool) {
        self.head.borrow_mut().apply(step.position, &step.op);
        match step.blocks() {
            Some(blocks) => {
                let absent = matches!(step.op, Op::Staged { .. }) && step.body.is_empty();
                if absent {
                    self.ask_for_checkpoint(step.position);
                }
                self.dirty.borrow_mut().insert(Run {
                    absent,
                    blocks,
                    position: step.position,
                    acknowledged,
                    bytes: step.body.clone(),
                });
            }
            None => {
                self.last_command.set(step.position);
                self.commanded.notify();
            }
        }
        self.share.take(weight(&step));
        self.last_append.set(self.rt.now());
        let mut tail = self.tail.borrow_mut();
        if tail.is_empty() {
            self.dirty_since.set(self.last_append.get());
        }
        if tail.is_empty() || self.share.fullness() >= CHECKPOINT_AT {
            self.checkpoint_due.notify();
        }
        tail.push_back(step);
    }

    pub fn abandon(&self) {
        self.abandoned.set(true);
        self.writer.abandon();
    }

    /// Whether there are writes that were answered and aren't saved yet.
    pub fn owes_guest(&self) -> bool {
        self.last_acknowledged.get() > self.writer.committed()
    }

    /// Waits until the disk may hold `bytes` more. Near its bound it is slowed to the pace of
    /// write-back, so that it seldom has to stop.
    pub async fn admit(&self, gateway: &Gateway, bytes: u64) -> Result<(), Deposed> {
        if self.must_leap() {
            return self.while_writer(std::future::pending()).await;
        }
        let fullness = self.share.fullness();
        if fullness < SLOW_AT {
            return Ok(());
        }
        self.checkpoint_due.notify();
        let factor = (2.0 * (1.0 - fullness) / (1.0 - SLOW_AT)).max(0.5);
        let wait = async {
            // When the cluster is full, a trim is the way out.
            let may_overdraw =
                || bytes == 0 && self.out_of_space.get() && self.overdraft.get() < OVERDRAFT_MAX;
            if !may_overdraw() {
                // The rate may be that of a tiny or a stalled checkpoint, so it holds only until the next.
                let rate = (self.drain_rate.get() as f64 * factor) as u64;
                race(self.brake.pay(bytes + RECORD_OVERHEAD, rate), self.checkpointed.notified()).await;
            }
            gateway
                .budget
                .freed
                .until(|| (self.share.fullness() < 1.0 || may_overdraw()).then_some(()))
                .await;
            self.overdraft.update(|count| count + u32::from(self.share.fullness() >= 1.0));
        };
        self.while_writer(wait).await
    }

    pub fn ask_for_checkpoint(&self, position: Position) {
        self.wanted.update(|wanted| wanted.max(position));
        self.checkpoint_due.notify();
    }

    /// Waits for a checkpoint that covers `position`, asking for one if need be.
    pub async fn settle(&self, position: Position) -> Result<(), Deposed> {
        if self.base.borrow().through >= position {
            return Ok(());
        }
        self.ask_for_checkpoint(position);
        self.while_writer(self.checkpointed.until(|| (self.base.borrow().through >= position).then_some(())))
            .await
    }

    /// Waits for a checkpoint that covers every change so far.
    pub async fn settle_all(&self) -> Result<(), Deposed> {
        let last = self.tail.borrow().back().map_or(Position::ZERO, |step| step.position);
        self.settle(last).await
    }

    pub async fn while_writer<T>(&self, future: impl Future<Output = T>) -> Result<T, Deposed> {
        race(async { Ok(future.await) }, async {
            self.writer.deposed().await;
            Err(Deposed)
        })
        .await
    }

    /// The last checkpoint as it is now, to read from.
    pub fn image(&self) -> LiveImage<'_> {
        LiveImage { session: self, base: self.base.borrow().clone(), cache_round: self.cache_round.get() }
    }
}

pub(super) struct LiveImage<'a> {
    session: &'a Session,
    base: Rc<Base>,
    cache_round: u64,
}

impl Image for LiveImage<'_> {
    fn root(&self) -> Option<ObjectId> {
        self.base.meta.root
    }

    fn vintage(&self, layer: &Layer) -> Vintage {
        if self.base.meta.is_writable(layer.object) {
            Vintage::Live(self.session.number)
        } else {
            Vintage::Version(layer.version)
        }
    }

    fn is_current(&self) -> bool {
        self.session.cache_round.get() == self.cache_round
    }
}
