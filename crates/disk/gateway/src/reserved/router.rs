//! Finding the writer for a VM's request: this node, if need be by taking the log, or the other node
//! of a migration.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Deref;
use std::rc::Rc;

use kelpie_env::{Instant, Signal, race};
use kelpie_inode::Meta;
use kelpie_node_api::{Error, IoError, OutagePolicy, PATIENCE, Refusal, Volume};
use kelpie_types::NodeId;

use super::Pass;
use super::doubts::{Doubts, PackedDoubts};
use crate::disk::Disk;
use crate::io::client::Client;
use crate::io::volume::{Direct, PackedDirect};
use crate::ownership::attachment::Attachment;
use crate::{Settle, timeouts};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// Any writer will do, since the request is harmless to repeat or to deliver late.
    Writer,
    /// This node must be the writer.
    Log,
}

pub(super) enum Route<'a> {
    Local(Local<'a>),
    Remote(NodeId),
}

/// The state of one connection, which the other node of a migration can call upon too.
pub(crate) struct Router {
    pub(super) disk: Rc<Disk>,
    pub(super) pass: Pass,
    pub(super) disk_name: String,
    pub(super) outage: OutagePolicy,
    size: Cell<u64>,
    /// The client has been given the connection, and with it this [`Volume::last_writer`].
    pub(super) is_open: Cell<bool>,
    pub(super) last_writer: Cell<u64>,
    pub(super) relay_writes: Cell<u64>,
    pub(super) doubts: Doubts,
    /// [`kelpie_inode::Reservation::moves`], when the connection was opened or last attached.
    moves: Cell<u64>,

    /// The way to this node's attachment, while it has one.
    direct: RefCell<Option<Rc<Direct>>>,
    /// Its latest, which may have ended.
    attachment: RefCell<Option<Rc<Attachment>>>,
    /// The other node, while that is thought to be the writer.
    writer: Cell<Option<NodeId>>,
    /// What that node said with its latest answer.
    pub(super) is_writer_throttled: Cell<bool>,
    /// When it was last asked that alone.
    asked_if_throttled: Cell<Option<Instant>>,
    /// What every request fails with from now on.
    ended: Cell<Option<IoError>>,

    /// Requests are numbered as they come. Those without a writer queue in that order, so that writes
    /// which overlap take effect in it.
    arrivals: Cell<u64>,
    queue: RefCell<BTreeSet<u64>>,
    /// Requests that are using an attachment.
    under_way: Cell<usize>,
    /// No more may begin, because the log is being passed to the other node.
    pub(super) is_handing_over: Cell<bool>,
    /// One of those three has changed.
    pub(super) changed: Signal,
    /// Held by the one request that looks for the writer on behalf of all.
    searching: tokio::sync::Mutex<()>,
}

/// One request's use of this node's attachment.
pub(super) struct Local<'a> {
    router: &'a Router,
    direct: Rc<Direct>,
    pub attachment: Rc<Attachment>,
}

/// A request's place in the queue.
struct Place<'a>(&'a Router, u64);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.queue.borrow_mut().remove(&self.1);
        self.0.changed.notify();
    }
}

impl Deref for Local<'_> {
    type Target = Direct;

    fn deref(&self) -> &Direct {
        &self.direct
    }
}

impl Drop for Local<'_> {
    fn drop(&mut self) {
        self.router.under_way.update(|count| count - 1);
        if self.router.under_way.get() == 0 {
            self.router.changed.notify();
        }
    }
}

/// What a [`Router`] knows, whichever thread it is on.
struct Facts {
    pass: Pass,
    disk_name: String,
    outage: OutagePolicy,
    size: u64,
    last_writer: u64,
    relay_writes: u64,
    moves: u64,
}

/// An open one that has this node's attachment and no request, on its way to another thread.
pub(super) struct PackedRouter {
    facts: Facts,
    doubts: PackedDoubts,
    direct: PackedDirect,
}

impl PackedRouter {
    pub fn unpack(self, disk: Rc<Disk>, attachment: Rc<Attachment>) -> Router {
        Router {
            is_open: Cell::new(true),
            doubts: self.doubts.unpack(),
            direct: Some(Rc::new(self.direct.unpack(disk.clone(), attachment.clone()))).into(),
            attachment: Some(attachment).into(),
            ..Router::knowing(disk, self.facts)
        }
    }
}

impl Router {
    pub(super) fn new(disk: Rc<Disk>, pass: Pass, meta: &Meta) -> Self {
        let reservation = meta.reservation.as_ref().expect("the pass was made from this state");
        let facts = Facts {
            pass,
            disk_name: reservation.disk_name.clone(),
            outage: reservation.outage.into(),
            size: meta.size,
            last_writer: meta.last_writer(),
            relay_writes: meta.guests.relay_writes,
            moves: reservation.moves,
        };
        Self::knowing(disk, facts)
    }

    /// `None` unless it serves through this attachment, and is at rest.
    pub(super) fn pack(&self, attachment: &Rc<Attachment>) -> Option<PackedRouter> {
        let is_at_rest = self.under_way.get() == 0 && !self.has_queue() && !self.is_handing_over.get();
        let direct =
            self.direct.borrow().as_ref().filter(|_| is_at_rest && !self.has_ended())?.pack(attachment)?;
        let facts = Facts {
            pass: self.pass,
            disk_name: self.disk_name.clone(),
            outage: self.outage,
            size: self.size(),
            last_writer: self.last_writer.get(),
            relay_writes: self.relay_writes.get(),
            moves: self.moves.get(),
        };
        Some(PackedRouter { facts, doubts: self.doubts.pack(), direct })
    }

    fn knowing(disk: Rc<Disk>, facts: Facts) -> Self {
        Self {
            disk,
            pass: facts.pass,
            disk_name: facts.disk_name,
            outage: facts.outage,
            size: Cell::new(facts.size),
            is_open: Cell::new(false),
            last_writer: Cell::new(facts.last_writer),
            relay_writes: Cell::new(facts.relay_writes),
            doubts: Doubts::default(),
            moves: Cell::new(facts.moves),
            direct: RefCell::default(),
            attachment: RefCell::default(),
            writer: Cell::new(None),
            is_writer_throttled: Cell::new(false),
            asked_if_throttled: Cell::new(None),
            ended: Cell::new(None),
            arrivals: Cell::new(0),
            queue: RefCell::default(),
            under_way: Cell::new(0),
            is_handing_over: Cell::new(false),
            changed: Signal::default(),
            searching: tokio::sync::Mutex::new(()),
        }
    }

    pub(super) fn size(&self) -> u64 {
        if let Some(direct) = &*self.direct.borrow() {
            self.size.set(direct.info().size);
        }
        self.size.get()
    }

    /// A disk only grows while it is reserved.
    pub(super) fn note_size(&self, size: u64) {
        self.size.update(|known| known.max(size));
    }

    pub(super) fn local(&self) -> Option<Local<'_>> {
        let direct = self.direct.borrow().clone().filter(|_| !self.is_handing_over.get())?;
        self.under_way.update(|count| count + 1);
        let attachment = self.attachment.borrow().clone().expect("it is set with `direct`");
        Some(Local { router: self, direct, attachment })
    }

    pub(super) fn is_throttled(&self) -> bool {
        let at_writer = || self.writer.get().is_some() && self.is_writer_throttled.get();
        self.local().map_or_else(at_writer, |local| local.is_throttled())
    }

    /// Gives `None` if the request has waited for 25 s since it began, apart from when the disk's limits were at work.
    pub(super) async fn in_time<T>(&self, began: Instant, request: impl Future<Output = T>) -> Option<T> {
        let rt = self.disk.gateway.rt();
        let overdue = async {
            let mut due = began + PATIENCE;
            while rt.now() < due {
                let last_look = rt.now();
                rt.sleep_until(due.min(last_look + timeouts::LIMITS_POLL)).await;
                self.refresh_writers_limits().await;
                if self.is_throttled() {
                    due = due + (rt.now() - last_look);
                }
            }
            None
        };
        race(async { Some(request.await) }, Box::pin(overdue)).await
    }

    /// The writer's answers say whether it is throttled, but under a low limit there may be none for a long time.
    async fn refresh_writers_limits(&self) {
        let now = self.disk.gateway.rt().now();
        let is_stale = self.asked_if_throttled.get().is_none_or(|asked| now - asked >= timeouts::LIMITS_POLL);
        if let Some(writer) = self.writer.get().filter(|_| is_stale) {
            self.asked_if_throttled.set(Some(now));
            self.ask_if_throttled(writer).await;
        }
    }

    pub(super) fn note_relay_writes(&self, committed: u64) {
        self.relay_writes.update(|count| count.max(committed));
    }

    pub(super) fn next_number(&self) -> u64 {
        self.arrivals.replace(self.arrivals.get() + 1)
    }

    pub(super) fn has_queue(&self) -> bool {
        !self.queue.borrow().is_empty()
    }

    pub(super) async fn until_drained(&self) {
        self.changed.until(|| (self.under_way.get() == 0).then_some(())).await;
    }

    /// The attachment that `local` used has ended.
    pub(super) fn lose(&self, local: &Local<'_>) {
        self.direct.borrow_mut().take_if(|direct| Rc::ptr_eq(direct, &local.direct));
    }

    pub(super) fn let_go(&self) {
        self.direct.take();
    }

    pub(super) fn end(&self, error: IoError) {
        self.ended.set(self.ended.get().or(Some(error)));
        self.let_go();
    }

    /// Whether it has never had the log, and knows of nothing that has ended it.
    pub(super) fn has_never_attached(&self) -> bool {
        self.attachment.borrow().is_none() && !self.has_ended()
    }

    pub(super) fn has_ended(&self) -> bool {
        self.ended.get().is_some()
    }

    pub(super) async fn forget_writer(&self) {
        self.writer.set(None);
        self.is_writer_throttled.set(false);
        self.disk.gateway.rt().sleep(timeouts::RETRY / 4).await;
    }

    pub(super) fn end_because(&self, error: IoError, cause: &str) {
        if self.ended.get().is_none() {
            tracing::warn!(disk = self.disk_name, cause, "a VM's connection gets only errors from now on");
        }
        self.end(error);
    }

    /// Tries for as long as the caller waits.
    pub(super) async fn route(&self, need: Need, number: u64) -> Result<Route<'_>, IoError> {
        self.queue.borrow_mut().insert(number);
        let _place = Place(self, number);
        let is_next = || self.queue.borrow().first() == Some(&number) && !self.is_handing_over.get();
        loop {
            self.changed.until(|| is_next().then_some(())).await;
            if self.disk.gateway.stopping.get() {
                return Err(IoError::ShuttingDown);
            }
            if let Some(error) = self.ended.get() {
                return Err(error);
            }
            if let Some(local) = self.local() {
                return Ok(Route::Local(local));
            }
            if let Some(writer) = self.writer.get().filter(|_| need == Need::Writer) {
                return Ok(Route::Remote(writer));
            }
            // A later request may have begun a search before this one found its attachment ended.
            let Ok(_searching) = self.searching.try_lock() else {
                drop(self.searching.lock().await);
                continue;
            };
            match self.search(need).await {
                Ok(()) => {}
                Err(Error::Refused(Refusal::ExportEnded | Refusal::NoSuchDisk)) => {
                    self.end_because(IoError::Fenced, "its export has been ended at this node");
                }
                Err(_) => self.disk.gateway.peers.back_off(timeouts::RETRY).await,
            }
        }
    }

    /// Makes one try to set `writer`, `direct` or `ended`.
    async fn search(&self, need: Need) -> Result<(), Error> {
        let gateway = &self.disk.gateway;
        // A connection that is being opened has just seen a description, and attaching checks its pass again.
        let attached_to = if !self.is_open.get() && self.disk.live_session().is_some() {
            None
        } else {
            let description =
                gateway.describe(self.disk.id, Settle::No, gateway.rt().now() + PATIENCE).await?;
            self.pass.find(&description.meta).ok_or(Refusal::ExportEnded)?;
            self.note_size(description.meta.size);
            description.attached_to
        };
        match attached_to.filter(|&node| node != gateway.peers.me()) {
            Some(other) if need == Need::Writer && gateway.peers.view().is_up(other) => {
                self.writer.set(Some(other));
                return Ok(());
            }
            Some(other) => self.ask_for_log(other).await,
            None => {}
        }
        // Those that are still on the last attachment must be in the queue before any goes to the next.
        self.until_drained().await;
        let client = self.disk.clone().attach(&self.disk_name, Some(self.pass)).await?;
        self.take_up(client).await
    }

    /// Serves through a new attachment.
    async fn take_up(&self, client: Client) -> Result<(), Error> {
        let session = client.session().await.map_err(|_| Error::Unavailable)?;
        {
            let head = session.head();
            // A change that isn't committed yet is no reason for a final answer.
            let (reservation, part) = self.pass.find(&head).ok_or(Error::Unavailable)?;
            if !self.is_open.get() {
                self.last_writer.set(head.last_writer());
            }
            if self
                .pass
                .writer()
                .is_some_and(|own| ![own, self.last_writer.get()].contains(&head.last_writer()))
            {
                self.end_because(
                    IoError::Fenced,
                    "another client has written since its relay opened the disk",
                );
                return Ok(());
            }
            if let Some(ended) =
                self.attachment.borrow().as_ref().filter(|last| last.id != client.attachment.id)
            {
                let last_write = part.last_write.filter(|write| write.attachment == ended.id);
                ended.last_survivor.set(Some(last_write.map_or(0, |write| write.serial)));
            }
            if self.moves.replace(reservation.moves) != reservation.moves {
                self.doubts.raise(0..u64::MAX);
            }
        }
        // It covers the last attachment's writes that are now found to have landed.
        self.note_relay_writes(session.state().committed_guests().relay_writes);
        self.writer.set(None);
        self.attachment.replace(Some(client.attachment.clone()));
        self.direct.replace(Some(Rc::new(Direct::live(self.disk.gateway.clone(), client, self.outage))));
        Ok(())
    }
}
