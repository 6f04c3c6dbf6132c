//! Moving a guest's disk to another of the gateway's threads, while the guest stays connected.
//!
//! 1. `balancing` names a destination.
//! 2. Between two checkpoints, the session asks the front end to finish its requests and to begin no more.
//! 3. The front end gives up its [`Handle`]. In one step, that packs the log's writer, the attachment and the
//!    connection into a [`Parcel`], and has the disk's calls sent to the destination from then on.
//! 4. In one step too, and before it does anything else for the disk, the destination replays the writer's records
//!    into a new session, as after a takeover, and makes a new handle.
//!
//! Nothing is sent to another node, so a move can't be held up by one, and nobody sees the disk without its client.
//! If anything else is going on with the disk, it stays where it is.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Waker;

use bytes::Bytes;
use kelpie_env::Instant;
use kelpie_log::PackedWriter;
use kelpie_types::{DiskId, codec};

use crate::disk::Disk;
use crate::handle::{Handle, PackedHandle};
use crate::ownership::attachment::PackedAttachment;
use crate::ownership::stopped::Contents;
use crate::session::Session;
use crate::state::{DiskState, PackedStagings};
use crate::{Gateway, timeouts};

/// The destination replays them without a pause, which takes about a millisecond.
const RECORDS_MAX: usize = 2048;
/// Those of the [`Disk`] and of its one [`Handle`].
const OWN_PINS: usize = 2;

/// One disk's part in this.
#[derive(Default)]
pub(crate) struct Relocation {
    /// The shard to go to, and until when that is wanted.
    destination: Cell<Option<(usize, Instant)>>,
    /// The session is between checkpoints, and waits for the front end.
    is_ready: Cell<bool>,
    /// Present if it has a front end that follows it.
    front_end: RefCell<Option<Waker>>,
    pub has_left: Cell<bool>,
}

/// A disk that is between threads.
pub(crate) struct Parcel {
    disk: DiskId,
    writer: PackedWriter,
    /// The last checkpoint with all its snapshots, some of which the log's copy leaves to holders.
    base: Bytes,
    session_number: u64,
    writer_since: Instant,
    stagings: PackedStagings,
    attachment: PackedAttachment,
    handle: PackedHandle,
}

impl Relocation {
    pub fn is_asked(&self, waker: &Waker) -> bool {
        match &mut *self.front_end.borrow_mut() {
            Some(known) => known.clone_from(waker),
            none => *none = Some(waker.clone()),
        }
        self.is_ready.get()
    }

    /// To be called when the front end has gone.
    pub fn forget_front_end(&self) {
        self.front_end.take();
    }

    fn set_ready(&self, is_ready: bool) {
        self.is_ready.set(is_ready);
        self.front_end.borrow().iter().for_each(Waker::wake_by_ref);
    }
}

/// Asks the front end for as long as it lasts, which is no longer than the session.
struct Asking<'a>(&'a Relocation);

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.0.destination.take();
        self.0.set_ready(false);
    }
}

impl Disk {
    pub(crate) fn can_follow(&self) -> bool {
        self.relocation.front_end.borrow().is_some() && self.has_client()
    }

    pub(crate) fn ask_to_move(&self, to: usize) {
        if let Some(session) = self.live_session() {
            self.relocation.destination.set(Some((to, session.rt.now() + timeouts::RELOCATION_WANTED)));
            session.signals.checkpoint_due.notify();
        }
    }

    /// Whether its front end is worth pausing now.
    pub(crate) fn wants_to_move(&self, session: &Session) -> bool {
        let is_wanted = self.relocation.destination.get().is_some_and(|(_, until)| session.rt.now() < until);
        is_wanted
            && self.is_untroubled(session)
            && session.writer.is_in_place()
            && self.gateway.common.sharding.pins(self.id) == OWN_PINS
    }

    /// For the task that makes checkpoints, between two. If the disk moves, that is dropped here.
    pub(crate) async fn offer_to_move(&self, session: &Session) {
        let (rt, asking) = (&session.rt, Asking(&self.relocation));
        let deadline = rt.now() + timeouts::RELOCATION_PAUSE;
        // What the last checkpoint has given up would otherwise be left to the audits.
        while !session.sweeper.is_idle() {
            if rt.now() >= deadline {
                return;
            }
            rt.sleep(timeouts::RELOCATION_POLL).await;
        }
        asking.0.set_ready(true);
        let is_declined = self.changed.until(|| (!asking.0.is_ready.get()).then_some(()));
        let _ = rt.timeout(timeouts::RELOCATION_PAUSE, is_declined).await;
    }

    fn is_untroubled(&self, session: &Session) -> bool {
        let (gateway, state) = (&self.gateway, session.state());
        let has_trouble = self.lacks_space() || state.withholds_writes() || state.tail().is_shed();
        let is_migrating = state.head().reservation.as_ref().is_some_and(|held| held.parts.len() > 1);
        let is_ending =
            gateway.stopping.get() || gateway.are_limits_lifted.get() || state.head().is_deleted();
        let is_throttled = self.attachment().is_some_and(|it| it.meter.is_holding_back());
        !(has_trouble || is_migrating || is_ending || is_throttled)
            && state.tail().steps().len() <= RECORDS_MAX
    }

    /// Sends the disk to its destination, unless something else has a use for it. `handle` must have no request.
    pub(crate) fn depart(&self, handle: &Handle) -> bool {
        let was_ready = self.relocation.is_ready.replace(false);
        self.changed.notify();
        let (Some((to, _)), Some(session), Some(attachment)) =
            (self.relocation.destination.take(), self.live_session(), self.attachment())
        else {
            return false;
        };
        let is_at_rest = attachment.clients.get() == 1
            && self.arriving.get() == 0
            && self.writes.under_way.get() == 0
            && self.takeover.try_lock().is_ok()
            && session.sweeper.is_idle()
            && session.writer.can_be_packed();
        if !(was_ready && is_at_rest && self.is_untroubled(&session)) {
            return false;
        }
        let Some(handle) = handle.pack(&attachment) else { return false };
        let (base, writer_since) = (codec::encode(&session.base().meta), session.state().writer_since());
        let pack = || Parcel {
            disk: self.id,
            base,
            session_number: session.number,
            writer_since,
            stagings: session.change(DiskState::pack_stagings),
            writer: session.writer.pack(),
            attachment: attachment.pack(),
            handle,
        };
        if !self.gateway.common.sharding.send(self.id, OWN_PINS, to, pack) {
            return false;
        }
        // The next session goes on with this one's cached blocks, so no read that began here may add to those.
        session.change(DiskState::begin_cache_round);
        attachment.fenced.set(true);
        self.relocation.has_left.set(true);
        self.attachment.take();
        self.session.take();
        self.gateway.disks.borrow_mut().remove(&self.id);
        true
    }
}

impl Gateway {
    /// Takes in the disks that have been sent here. It must come before anything is done for a disk on this shard.
    pub fn receive_disks(self: &Rc<Self>) {
        while let Some((parcel, _pin)) = self.common.sharding.receive(self.shard) {
            let (disk, handle) = (parcel.disk, self.unpack(parcel));
            self.unclaimed.borrow_mut().insert(disk, handle);
            self.relocations.update(|count| count + 1);
        }
    }

    /// Gives the handle that takes the place of one that has [departed](Handle::depart).
    pub fn claim(self: &Rc<Self>, disk: DiskId) -> Handle {
        self.receive_disks();
        self.unclaimed.borrow_mut().remove(&disk).expect("each departure is followed by one claim")
    }

    fn unpack(self: &Rc<Self>, parcel: Parcel) -> Handle {
        let disk = self.disk(parcel.disk);
        let (writer, replay) = parcel.writer.unpack(&self.logs);
        let attachment = Rc::new(parcel.attachment.unpack(self, disk.id));
        disk.attachment.replace(Some(attachment.clone()));
        let meta = codec::decode(&parcel.base).expect("this process has encoded it");
        match Contents::decode(disk.id, meta, replay, self.rt()) {
            Ok(contents) => {
                let session = Session::carry_on(self, writer, contents, parcel.session_number);
                session.change(|state| state.unpack_stagings(parcel.stagings));
                session.change(|state| state.carry_on_since(parcel.writer_since));
                disk.session.replace(Some(session.clone()));
                self.rt().spawn(disk.clone().run(session));
            }
            Err(cause) => disk.stop(writer, cause),
        }
        parcel.handle.unpack(disk, attachment)
    }
}
