//! One QEMU's connection: obeys its commands, and meanwhile serves its guest's rings.

use std::cell::RefCell;
use std::future::poll_fn;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture, LocalBoxFuture};
use futures::stream::{FuturesUnordered, StreamExt};
use kelpie_front::{Exports, Volume};
use kelpie_turns::yield_turn;
use rustix::net::SendFlags;
use tokio::net::UnixStream;
use tokio::time::{Interval, MissedTickBehavior, interval};
use tracing::{error, warn};
use vhost::vhost_user::message::{BackendReq, VhostUserVirtioFeatures};
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use virtio_queue::QueueT;

use crate::attachment::Attachment;
use crate::chain::Chain;
use crate::config::QUEUES_MAX;
use crate::control::{Command, Control, RingCommand};
use crate::inflight::Records;
use crate::memory::Memory;
use crate::request::{PIECE_SIZE_MAX, Request};
use crate::ring::Ring;
use crate::unsaved::Unsaved;
use crate::{Hangup, Stop};

/// A guest's requests wait in its own memory once those under way cost this much.
const COST_MAX: u64 = 8 << 20;
/// A busy guest has to let the thread's other work in.
const COST_PER_TURN: u64 = 1 << 20;
/// Covers the longest chain, and so allows some 400 small requests at once.
const COST_PER_REQUEST: u64 = 16 << 10;
const CHORE_PERIOD: Duration = Duration::from_secs(1);

struct Finished {
    ring: usize,
    head: u16,
    cost: u64,
    written: Result<u32, Hangup>,
}

struct Session<E: Exports> {
    exports: Rc<E>,
    export: Rc<str>,
    attachment: Attachment<E::Volume>,
    features: u64,
    memory: Rc<RefCell<Memory>>,
    records: Option<Records>,
    rings: Vec<Ring>,
    /// Rings take turns, so that a busy one can't use up the allowance.
    next_ring: usize,
    running: FuturesUnordered<LocalBoxFuture<'static, Finished>>,
    cost: u64,
    size: u64,
    /// Unset after a reconnection, when QEMU's idea of the size may be old.
    size_told: Option<u64>,
    chores: Interval,
    unsaved: Rc<Unsaved>,
    saving: Fuse<LocalBoxFuture<'static, ()>>,
    notices: Option<OwnedFd>,
}

pub async fn run<E: Exports>(
    exports: Rc<E>,
    export: &str,
    stream: UnixStream,
    stop: Stop,
) -> Result<(), Hangup> {
    let info = tokio::select! {
        info = exports.describe(export) => info?,
        _ = stop.clone() => return Ok(()),
    };
    let mut control = Control::start(stream.into_std()?, info.read_only)?;
    let mut chores = interval(CHORE_PERIOD);
    chores.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut session = Session {
        exports,
        export: export.into(),
        attachment: Attachment::Detached,
        features: 0,
        memory: Rc::default(),
        records: None,
        rings: Vec::new(),
        next_ring: 0,
        running: FuturesUnordered::new(),
        cost: 0,
        size: info.size,
        size_told: None,
        chores,
        unsaved: Rc::default(),
        saving: Fuse::terminated(),
        notices: None,
    };
    let serving = async {
        while let Some((command, reply)) = session.serve_until(|_, cx| control.messages.poll_recv(cx)).await?
        {
            // If the thread has gone, the next message says so.
            let _ = reply.send(session.obey(command).await?);
        }
        Ok(())
    };
    let end = tokio::select! {
        end = serving => end,
        _ = stop => Ok(()),
    };
    // Whatever is still unanswered is left to the next session.
    session.running.clear();
    session.saving = Fuse::terminated();
    session.save().await;
    end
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
            self.announce_size();
            // So that a guest that has gone quiet without a flush can outlive the node.
            if self.unsaved.any() && self.saving.is_terminated() {
                self.saving = self.save().fuse();
            }
        }
        let _ = self.saving.poll_unpin(cx);
        if !self.attachment.poll_settled(cx) {
            return Ok(());
        }
        self.rings.iter_mut().try_for_each(|ring| ring.await_kick(cx))?;
        let drained = self.take_requests();
        while let Poll::Ready(Some(finished)) = self.running.poll_next_unpin(cx) {
            self.cost -= finished.cost;
            self.rings[finished.ring].answer(&self.memory.borrow(), finished.head, finished.written?);
        }
        self.rings.iter_mut().for_each(|ring| ring.tell_guest(&self.memory.borrow()));
        if !drained && self.cost < COST_MAX {
            yield_turn(cx);
        }
        Ok(())
    }

    /// Flushes, if the guest has unsaved writes. On failure they simply stay marked.
    fn save(&self) -> LocalBoxFuture<'static, ()> {
        let (unsaved, volume) = (self.unsaved.clone(), self.attachment.volume().cloned());
        Box::pin(async move {
            if let Some(volume) = volume.filter(|_| unsaved.any()) {
                let _ = unsaved.flush(&*volume).await;
            }
        })
    }

    fn attach(&mut self) {
        if self.unsaved.inherited() {
            error!(
                export = &*self.export,
                "a guest's unflushed writes may have been lost, so its requests will fail until it reboots"
            );
            self.attachment = Attachment::Refused;
        } else {
            self.attachment.open(&self.exports, &self.export);
        }
    }

    /// Returns whether it took all that there were.
    fn take_requests(&mut self) -> bool {
        let limit = COST_MAX.min(self.cost + COST_PER_TURN);
        let mut empty_in_a_row = 0;
        while empty_in_a_row < self.rings.len() {
            if self.cost >= limit {
                return false;
            }
            let ring = self.next_ring;
            self.next_ring = (ring + 1) % self.rings.len();
            let taken = self.rings[ring].take(&self.memory.borrow());
            empty_in_a_row += 1;
            if let Some((head, chain)) = taken {
                self.start_request(ring, head, chain);
                empty_in_a_row = 0;
            }
        }
        true
    }

    fn start_request(&mut self, ring: usize, head: u16, chain: Chain) {
        let cost = COST_PER_REQUEST + PIECE_SIZE_MAX.min(chain.readable.length() + chain.writable.length());
        self.cost += cost;
        let request = Request {
            chain,
            volume: self.attachment.volume().cloned(),
            memory: self.memory.clone(),
            export: self.export.clone(),
            unsaved: self.unsaved.clone(),
            fua: !self.agreed(VIRTIO_BLK_F_FLUSH),
        };
        self.running
            .push(Box::pin(async move { Finished { ring, head, cost, written: request.run().await } }));
    }

    fn agreed(&self, feature: u32) -> bool {
        self.features & 1 << feature != 0
    }

    fn announce_size(&mut self) {
        const VERSION: u32 = 1;
        let Some(volume) = self.attachment.volume() else { return };
        self.size = volume.info().size;
        if let Some(notices) = self.notices.as_ref().filter(|_| self.size_told != Some(self.size)) {
            let notice = [BackendReq::CONFIG_CHANGE_MSG.into(), VERSION, 0].map(u32::to_ne_bytes);
            // It is repeated until QEMU reads the config space.
            let _ =
                rustix::net::send(notices, notice.as_flattened(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
    }

    async fn obey(&mut self, command: Command) -> Result<u64, Hangup> {
        match command {
            Command::Features(features) => {
                self.features = features;
                self.memory.borrow_mut().logging = features & VhostUserVirtioFeatures::LOG_ALL.bits() != 0;
            }
            Command::MemoryTable(table) => self.memory.borrow_mut().set_table(table)?,
            Command::Log(log, file) => self.memory.borrow_mut().set_log(log, file)?,
            Command::Inflight(shape, file) => {
                self.unsaved.keep_in(self.records.insert(Records::map(shape, file)?).mark());
            }
            Command::Notices(socket) => self.notices = Some(socket),
            Command::GetSize => return Ok(*self.size_told.insert(self.size)),
            Command::Ring(index, command) => return self.obey_for_ring(index, command).await,
        }
        Ok(0)
    }

    async fn obey_for_ring(&mut self, index: usize, command: RingCommand) -> Result<u64, Hangup> {
        if index >= QUEUES_MAX.into() {
            return Err(Hangup::Protocol("there is no such ring"));
        }
        self.rings.resize_with(self.rings.len().max(index + 1), Ring::new);
        let event_index = self.agreed(VIRTIO_RING_F_EVENT_IDX);
        let first = !self.rings.iter().any(Ring::is_started);
        let ring = &mut self.rings[index];
        match command {
            RingCommand::Size(_) | RingCommand::Base(_) if ring.is_started() => {
                return Err(Hangup::Protocol("a running ring was changed"));
            }
            RingCommand::Size(size) => {
                let set = u16::try_from(size).ok().and_then(|size| ring.queue.try_set_size(size).ok());
                set.ok_or(Hangup::Protocol("a ring's size must be a power of two, up to 1024"))?;
            }
            RingCommand::Base(base) => ring.queue.set_next_avail(base as u16),
            RingCommand::Addresses { descriptors, available, used } => {
                let memory = self.memory.borrow();
                let aligned = ring.queue.try_set_desc_table_address(memory.translate(descriptors)?).is_ok()
                    && ring.queue.try_set_avail_ring_address(memory.translate(available)?).is_ok()
                    && ring.queue.try_set_used_ring_address(memory.translate(used)?).is_ok();
                aligned.then_some(()).ok_or(Hangup::Protocol("a ring is misaligned"))?;
            }
            RingCommand::Call(call) => ring.set_call(call)?,
            RingCommand::Enable(enabled) => ring.enabled = enabled,
            RingCommand::Kick(kick) => {
                ring.set_kick(kick)?;
                if !ring.is_started() {
                    let record = self.records.as_ref().map(|all| all.of_queue(index, ring.queue.size()));
                    ring.start(&self.memory.borrow(), event_index, record.transpose()?)?;
                }
                if first {
                    self.attach();
                }
            }
            RingCommand::Stop => return self.stop_ring(index).await.map(u64::from),
        }
        Ok(0)
    }

    async fn stop_ring(&mut self, index: usize) -> Result<u16, Hangup> {
        self.rings[index].enabled = false;
        self.serve_until(|this, _| if this.rings[index].is_idle() { Poll::Ready(()) } else { Poll::Pending })
            .await?;
        let base = self.rings[index].stop();

        // Stopping while pages are being logged is a migration's last step. The destination can't start
        // before this is answered, so there are never two writers. If it fails, the rings start again here.
        if self.memory.borrow().logging && !self.rings.iter().any(Ring::is_started) {
            self.saving = Fuse::terminated();
            if let Some(volume) = self.attachment.volume()
                && let Err(error) = self.unsaved.flush(&**volume).await
            {
                warn!(export = &*self.export, %error, "cannot save a migrating guest's writes; keeping its disk");
            } else {
                self.attachment = Attachment::Detached;
            }
        }
        Ok(base)
    }
}
