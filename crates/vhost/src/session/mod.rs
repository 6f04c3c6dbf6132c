//! One QEMU's connection: serves its guest's rings, and between turns obeys its `commands`.

mod commands;
mod handover;
mod history;
mod presence;
mod silence;
mod tethering;

use std::cell::RefCell;
use std::future::poll_fn;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture, LocalBoxFuture};
use futures::stream::{FuturesUnordered, StreamExt};
use kelpie_front::{Exports, IoError, OutagePolicy, PATIENCE, Volume, is_snapshot};
use kelpie_turns::{Account, Budget, Guarded, GuardedStream, Outage, yield_turn};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, timeout};
use tracing::warn;
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;

use self::handover::Handover;
use self::history::History;
use self::silence::Silence;
use self::tethering::Tether;
use crate::attachment::Attachment;
use crate::control::Control;
use crate::copying::Copying;
use crate::inflight::Records;
use crate::mark::Mark;
use crate::memory::Memory;
use crate::moving::Moving;
use crate::request::{PIECE_SIZE_MAX, Request};
use crate::resize::DiskSize;
use crate::ring::{Ring, Taken};
use crate::unsaved::Unsaved;
use crate::{Hangup, Target, config};

/// What all guests' requests under way may cost. Beyond its share of that, a guest's wait in its own memory.
const COST_MAX: usize = 64 << 20;
/// A busy guest has to let the thread's other work in.
const COST_PER_TURN: usize = 512 << 10;
/// Covers the longest chain, and so allows some 400 small requests at once.
const COST_PER_REQUEST: usize = 16 << 10;
const CHORE_PERIOD: Duration = Duration::from_secs(1);

thread_local! {
    /// Every socket is served on the node's thread, whichever folder or reservation it belongs to.
    static BUDGET: Rc<Budget> = Budget::new(COST_MAX);
}

struct Finished {
    ring: usize,
    head: u16,
    cost: usize,
    written: Result<u32, Hangup>,
}

struct Session<E: Exports> {
    exports: Rc<E>,
    target: Target,
    stream: Rc<Guarded<UnixStream>>,
    attachment: Attachment<E::Volume>,
    features: u64,
    memory: Rc<RefCell<Memory>>,
    records: Option<Records>,
    mark: Mark,
    history: History,
    /// Until the handshake, or the first start of a ring.
    silence: Option<Silence>,
    tether: Option<Tether>,
    rings: Vec<Ring>,
    /// The sum of the digests of those that have stopped since the first last started.
    stopped_rings: u64,
    copying: Rc<Copying>,
    /// The record that QEMU has given a copy up, if that is on its way. Losing it only leaves a needless doubt.
    cancelling: Fuse<LocalBoxFuture<'static, ()>>,
    handover: Option<Handover>,
    /// While QEMU copies the guest's memory, or may be about to start the device.
    moving: Option<Moving>,
    /// Rings take turns, so that a busy one can't use up the allowance.
    next_ring: usize,
    running: FuturesUnordered<LocalBoxFuture<'static, Finished>>,
    /// Of the requests that are running.
    cost: Account,
    outage: Rc<Outage<IoError>>,
    size: DiskSize,
    chores: Interval,
    unsaved: Rc<Unsaved>,
    /// The flush that a chore started, if one is under way.
    saving: Fuse<LocalBoxFuture<'static, ()>>,
}

/// Says whether the guest's device had been stopped by the end.
pub async fn run<E: Exports>(
    exports: Rc<E>,
    target: Target,
    stream: GuardedStream,
    stop: impl Future,
) -> Result<bool, Hangup> {
    // Nothing is asked of the cluster yet: in an outage, a guest that reconnects must still get its errors.
    let features = config::features(is_snapshot(&target.export), target.note_tether.is_some());
    // A process in another PID namespace is reported as zero.
    let process = stream.peer_cred()?.pid().filter(|&pid| pid != 0);
    let was_freed = process.is_some() && target.freed_qemu.get() == process;
    if was_freed {
        target.freed_qemu.set(None);
    }
    let mut control = Control::start(stream, features)?;
    let mut chores = interval(CHORE_PERIOD);
    chores.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut session = Session {
        silence: Some(Silence::begin(exports.clone(), target.clone())),
        exports,
        target,
        stream: control.stream(),
        attachment: Attachment::new(),
        features: 0,
        memory: Rc::default(),
        records: None,
        mark: Mark::private()?,
        history: History::new(was_freed),
        tether: None,
        rings: Vec::new(),
        stopped_rings: 0,
        copying: Copying::new().into(),
        cancelling: Fuse::terminated(),
        handover: None,
        moving: None,
        next_ring: 0,
        running: FuturesUnordered::new(),
        cost: Account::new(BUDGET.with(Rc::clone)),
        outage: Outage::new(PATIENCE, IoError::TimedOut).into(),
        size: DiskSize::default(),
        chores,
        unsaved: Rc::default(),
        saving: Fuse::terminated(),
    };
    let serving = async {
        while let Some((command, reply)) = session.serve_until(|_, cx| control.poll_message(cx)).await? {
            let answer = session.obey(command).await?;
            session.check_memory()?;
            session.moving = session.is_moving().then(Moving::begin);
            // If the thread has gone, the next message says so.
            let _ = reply.send(answer);
        }
        Ok(())
    };
    let (end, is_node_stopping) = tokio::select! {
        end = serving => (end, false),
        _ = stop => (Ok(()), true),
    };
    if matches!(end, Err(Hangup::ArrivedStopped)) {
        session.target.freed_qemu.set(process);
    }
    if is_node_stopping && session.is_tethered() {
        control.leave_tethered();
        session.stall_migration();
    } else {
        session.forget_tether();
        if is_node_stopping && session.is_awaiting_hand_over() {
            control.leave_waiting();
        }
    }
    if let Some(silence) = session.silence.take().filter(|_| !is_node_stopping) {
        silence.withdraw(session.exports.clone(), session.target.clone());
    }
    // Whatever is still unanswered is left to the next session.
    session.running.clear();
    session.saving = Fuse::terminated();
    // Even a disk whose requests wait for ever mustn't keep the node from stopping.
    let saved = timeout(PATIENCE, session.save(Unsaved::last_flush));
    // Nor may a hand-over keep the socket from the next QEMU, which may be the one that waits for it.
    let finishing =
        session.handover.take().map(|it| it.finish(session.target.name.clone(), is_node_stopping));
    let handover = finishing.map(tokio::task::spawn_local);
    let _ = saved.await;
    if let Some(handover) = handover.filter(|_| is_node_stopping) {
        let _ = handover.await;
    }
    end.map(|()| !session.rings.iter().any(Ring::is_started))
}

impl<E: Exports> Session<E> {
    async fn serve_until<T>(
        &mut self,
        mut event: impl FnMut(&Self, &mut Context<'_>) -> Poll<T>,
    ) -> Result<T, Hangup> {
        let serving = poll_fn(|cx| {
            self.turn(cx)?;
            event(self, cx).map(Ok)
        });
        // A turn bounds its own work. Tokio's budget would put off some requests' first steps, out of order.
        tokio::task::unconstrained(serving).await
    }

    fn turn(&mut self, cx: &mut Context<'_>) -> Result<(), Hangup> {
        while self.chores.poll_tick(cx).is_ready() {
            if let Some(volume) = self.attachment.volume() {
                self.size.update(volume.info().size);
            }
            self.outage.note_throttled(self.attachment.volume().is_some_and(|volume| volume.is_throttled()));
            let now = Instant::now();
            self.rings.iter_mut().for_each(|ring| ring.note_queue(&self.memory.borrow(), now));
            self.forget_old_tether();
            // So that a guest that has gone quiet without a flush can outlive the node.
            if self.unsaved.any() && !self.unsaved.are_lost() && self.saving.is_terminated() {
                self.saving = self.save(Unsaved::flush).fuse();
            }
        }
        let _ = self.saving.poll_unpin(cx);
        let _ = self.cancelling.poll_unpin(cx);
        self.check_tether(cx)?;
        self.silence.iter_mut().for_each(|silence| silence.poll(cx));
        self.handover.take_if(|handover| handover.poll(cx).is_ready());
        if self.attachment.is_deferred() {
            self.rings.iter_mut().try_for_each(|ring| ring.await_kick(cx))?;
            self.apply_if_booting();
        }
        let is_settled = self.attachment.poll_settled(cx);
        let drained = if self.is_undecided() || self.memory.borrow().awaits_log() {
            true
        } else if is_settled {
            self.rings.iter_mut().try_for_each(|ring| ring.await_kick(cx))?;
            self.take_requests()
        } else {
            self.outage_policy() == OutagePolicy::Wait || self.take_overdue_requests()
        };
        while let Poll::Ready(Some(finished)) = self.running.poll_next_unpin(cx) {
            self.cost.give_back(finished.cost);
            self.check_memory()?;
            self.rings[finished.ring].answer(&self.memory.borrow(), finished.head, finished.written?);
        }
        self.rings.iter_mut().for_each(|ring| ring.tell_guest(&self.memory.borrow()));
        self.dispel_doubt()?;
        if !drained && self.cost.held() < self.cost.allowance() {
            yield_turn(cx);
        }
        self.check_memory()
    }

    /// What went into memory that is lost never reached the guest, so nothing more may be answered.
    fn check_memory(&self) -> Result<(), Hangup> {
        let is_lost = self.memory.borrow().is_lost() || self.records.as_ref().is_some_and(Records::is_lost);
        if is_lost { Err(Hangup::MemoryLost) } else { Ok(()) }
    }

    /// Flushes, if the guest has unsaved writes. On failure they simply stay marked.
    fn save(
        &self,
        flush: impl AsyncFnOnce(&Unsaved, &E::Volume) -> Result<(), IoError> + 'static,
    ) -> LocalBoxFuture<'static, ()> {
        let (unsaved, volume) = (self.unsaved.clone(), self.attachment.volume().cloned());
        Box::pin(async move {
            if let Some(volume) = volume.filter(|_| unsaved.any()) {
                let _ = flush(&unsaved, &volume).await;
            }
        })
    }

    fn limit_for_this_turn(&self) -> usize {
        self.cost.allowance().min(self.cost.held() + COST_PER_TURN)
    }

    /// Returns whether it took all that there were.
    fn take_requests(&mut self) -> bool {
        let limit = self.limit_for_this_turn();
        // Or in an outage, one ring's new requests would take the room that another's old ones wait for.
        while self.cost.held() < limit
            && let Some(ring) = self.longest_queued_ring()
        {
            self.take_from(ring);
        }
        let mut empty_in_a_row = 0;
        while empty_in_a_row < self.rings.len() {
            if self.cost.held() >= limit {
                return false;
            }
            let ring = self.next_ring;
            self.next_ring = (ring + 1) % self.rings.len();
            empty_in_a_row = if self.take_from(ring) { 0 } else { empty_in_a_row + 1 };
        }
        true
    }

    /// While the disk can't be attached, takes only those that have waited for as long as any may. They fail.
    fn take_overdue_requests(&mut self) -> bool {
        let limit = self.limit_for_this_turn();
        let is_overdue = |ring: &Ring| ring.queued_since().is_some_and(|since| since.elapsed() >= PATIENCE);
        if self.rings.iter().any(is_overdue) {
            warn!(
                disk = &*self.target.name,
                "failing a guest's requests, since its disk has yet to be attached"
            );
        }
        while let Some(ring) = self.rings.iter().position(is_overdue) {
            if self.cost.held() >= limit {
                return false;
            }
            self.take_from(ring);
        }
        true
    }

    fn longest_queued_ring(&self) -> Option<usize> {
        let queued = self.rings.iter().enumerate().filter_map(|(at, ring)| Some((ring.queued_since()?, at)));
        queued.min().map(|(_, ring)| ring)
    }

    /// Returns whether it had a request.
    fn take_from(&mut self, ring: usize) -> bool {
        let taken = self.rings[ring].take(&self.memory.borrow());
        taken.map(|taken| self.start_request(ring, taken)).is_some()
    }

    fn start_request(&mut self, ring: usize, Taken { head, chain, queued_since }: Taken) {
        let length = chain.readable.length() + chain.writable.length();
        let cost = COST_PER_REQUEST + PIECE_SIZE_MAX.min(length) as usize;
        // A long request's later pieces queue behind its first, and the volume would time each afresh.
        let queued_since = queued_since.or_else(|| (length > PIECE_SIZE_MAX).then(Instant::now));
        let queued_since = queued_since.filter(|_| self.outage_policy() == OutagePolicy::Fail);
        self.cost.take(cost);
        let request = Request {
            chain,
            volume: self.attachment.volume_for_requests().cloned(),
            memory: self.memory.clone(),
            copying: self.copying.clone(),
            disk_name: self.target.name.clone(),
            unsaved: self.unsaved.clone(),
            queued_since,
            outage: self.outage.clone(),
            fua: !self.agreed(VIRTIO_BLK_F_FLUSH),
        };
        self.running
            .push(Box::pin(async move { Finished { ring, head, cost, written: request.run().await } }));
    }

    fn outage_policy(&self) -> OutagePolicy {
        self.attachment.volume().map_or(self.target.outage, |volume| volume.outage())
    }

    fn agreed(&self, feature: u32) -> bool {
        self.features & 1 << feature != 0
    }
}
