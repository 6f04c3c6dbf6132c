//! One disk on this node: becoming its writer, staying so while it has a client, and letting go.
//!
//! A [`Session`] is one turn as the log's writer. An [`Attachment`] is a guest's use of the disk, and
//! outlives any number of sessions: when one ends, the next re-appends what was unsaved.

mod attachment;
mod checkpoint;
mod chores;
mod commands;
mod handover;
mod io;
mod salvage;
mod session;
mod staging;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use attachment::Attachment;
pub(crate) use attachment::Client;
use handover::Arrival;
pub(crate) use io::Data;
use kelpie_catalog::Fate;
use kelpie_env::{Instant, Signal, race};
use kelpie_front::{DiskLoad, Error, Refusal};
use kelpie_inode::Op;
use kelpie_log::TakeoverError;
use kelpie_types::{DiskId, NodeId};
use session::Session;
pub use staging::StagingPolicy;

use crate::messages::{Yield, Yielded};
use crate::order::Order;
use crate::{Gateway, Unsaved};

const RETRY: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_millis(200);
/// A client that has just left one gateway may reach the next before the first has noticed.
const DEPARTURE_WAIT: Duration = Duration::from_millis(500);
/// For this long after writes were given up, the disk still counts as short of space.
const FULL_MEMORY: Duration = Duration::from_secs(10);
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Disk {
    gateway: Rc<Gateway>,
    id: DiskId,
    /// The latest, which may be over.
    session: RefCell<Option<Rc<Session>>>,
    attachment: RefCell<Option<Rc<Attachment>>>,
    /// The session or the attachment has changed, or a client has left.
    changed: Signal,
    order: Order,
    /// Guests' writes that have begun and not ended.
    writing: Cell<usize>,
    /// When there last were none.
    writing_since: Cell<Instant>,
    /// Clients that this node has the log for, and is yet to admit.
    arriving: Cell<usize>,
    gave_up_at: Cell<Option<Instant>>,
    takeover: tokio::sync::Mutex<()>,
    last_failure: Cell<TakeoverError>,
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.gateway.disks.borrow_mut().remove(&self.id);
    }
}

impl Disk {
    pub fn new(gateway: Rc<Gateway>, id: DiskId) -> Rc<Self> {
        Rc::new(Self {
            gateway,
            id,
            session: RefCell::default(),
            attachment: RefCell::default(),
            changed: Signal::default(),
            order: Order::default(),
            writing: Cell::new(0),
            writing_since: Cell::default(),
            arriving: Cell::new(0),
            gave_up_at: Cell::new(None),
            takeover: tokio::sync::Mutex::new(()),
            last_failure: Cell::new(TakeoverError::Unavailable),
        })
    }

    fn live_session(&self) -> Option<Rc<Session>> {
        self.session.borrow().as_ref().filter(|session| !session.writer.is_deposed()).cloned()
    }

    fn attachment(&self) -> Option<Rc<Attachment>> {
        self.attachment.borrow().clone()
    }

    pub fn has_client(&self) -> bool {
        self.attachment.borrow().as_ref().is_some_and(|attachment| attachment.has_client())
    }

    pub fn lacks_space(&self) -> bool {
        let session = self.session.borrow();
        session.as_ref().is_some_and(|session| session.out_of_space.get() || session.writer.lacks_room())
            || self.gave_up_at.get().is_some_and(|at| self.gateway.rt().now() - at < FULL_MEMORY)
    }

    pub fn load(&self) -> Option<DiskLoad> {
        let gateway = &self.gateway;
        self.attachment()?.load(gateway.rt().now(), gateway.peers.view().name_of(gateway.peers.me()))
    }

    /// Makes one attempt to be the writer, unless this node is already.
    async fn acquire(self: &Rc<Self>, salvage: bool) -> Result<Rc<Session>, TakeoverError> {
        if let Some(session) = self.live_session() {
            return Ok(session);
        }
        // Those who arrive during a takeover share its outcome instead of queueing up for their own.
        let Ok(_turn) = self.takeover.try_lock() else {
            drop(self.takeover.lock().await);
            return self.live_session().ok_or(self.last_failure.get());
        };
        if self.gateway.stopping.get() && self.attachment().is_none() {
            return Err(TakeoverError::Unavailable);
        }
        let (logs, log) = (&self.gateway.logs, self.id.into());
        let taken =
            if salvage { Box::pin(logs.salvage(log)).await } else { Box::pin(logs.take_over(log)).await };
        let (writer, replay) = taken.inspect_err(|&error| self.last_failure.set(error))?;
        writer.allow_rest();
        let session = Session::new(&self.gateway, writer, replay);
        if salvage {
            session.note_salvage();
        }
        if session.must_leap() {
            Box::pin(session.try_to_leap(&self.gateway)).await.map_err(|_| TakeoverError::Unavailable)?;
        }
        let previous = self.session.replace(Some(session.clone()));
        if let Some(attachment) = self.attachment()
            && !attachment.resume(previous.as_deref(), &session)
        {
            self.fence();
        }
        self.changed.notify();
        self.gateway.rt().spawn(self.clone().run(session.clone()));
        Ok(session)
    }

    /// A session's background work, and afterwards the fight to get the log back if a guest needs it.
    async fn run(self: Rc<Self>, session: Rc<Session>) {
        let work = race(session.write_back(&self.gateway), session.sweep(&self.gateway));
        let ending = race(self.do_chores(&session), self.until_idle(&session));
        race(session.writer.deposed(), race(ending, work)).await;
        session.writer.close().await;
        if session.buried.get() {
            self.clear_away(&session).await;
        }
        if session.abandoned.get() {
            // At once, since only this node's takeover knows what can be left out.
            let _ = self.acquire(false).await;
        }
        let is_latest = || self.session.borrow().as_ref().is_some_and(|latest| Rc::ptr_eq(latest, &session));
        let mut pause = RETRY;
        while is_latest() {
            let wanted =
                self.attachment().filter(|attachment| attachment.has_client() || session.owes_guest());
            let Some(attachment) = wanted else {
                // Under the lock, or a takeover in progress would find nothing to resume from.
                let _turn = self.takeover.lock().await;
                if is_latest() && !self.has_client() {
                    self.fence();
                    self.session.take();
                }
                continue;
            };
            match self.contend(Some(attachment.id)).await {
                Ok(_) => {}
                Err(Setback::Superseded | Setback::Deleted) if is_latest() => self.fence(),
                Err(_) => self.gateway.rt().sleep(self.gateway.rt().jitter(pause)).await,
            }
            pause = (pause * 2).min(RETRY_MAX);
        }
    }

    /// Tries for the log, asking its present writer to give way if there is one.
    async fn contend(self: &Rc<Self>, resuming: Option<u64>) -> Result<Rc<Session>, Setback> {
        let (gateway, peers) = (&self.gateway, &self.gateway.peers);
        let holder = match self.acquire(false).await {
            Ok(session) => return Ok(session),
            Err(TakeoverError::Leased(holder)) => holder,
            Err(TakeoverError::Unavailable) => {
                let fate = gateway.catalog.fate(self.id, gateway.rt().now() + RETRY_MAX).await;
                return Err(if fate == Ok(Fate::Dead) { Setback::Deleted } else { Setback::Delay });
            }
        };
        let (request, patience) = (Yield { disk: self.id, resuming }, 2 * DEPARTURE_WAIT);
        // A holder that is dead must not use up the time in which its lease runs out.
        let mut reply = peers.call_while_alive(holder, request.clone(), patience, RETRY_MAX).await;
        if reply.is_err() && peers.view().is_up(holder) && resuming.is_some() {
            // The holder may be about to give this node's disk away, so this can't wait for a detour.
            reply = peers.call_around_while_alive(holder, request, patience, RETRY_MAX).await;
        }
        match reply {
            Ok(Yielded::Gone) => self.acquire(false).await.map_err(|_| Setback::Delay),
            Ok(Yielded::InUse) => Err(Setback::InUse(holder)),
            Ok(Yielded::Superseded) => Err(Setback::Superseded),
            Err(_) => Err(Setback::Delay),
        }
    }

    pub async fn attach(self: Rc<Self>, name: &str) -> Result<Client, Error> {
        let (rt, mut pause) = (self.gateway.rt(), RETRY / 4);
        while !self.gateway.stopping.get() {
            let failure = match self.contend(None).await {
                Ok(session) => match self.join(&session, name).await {
                    Ok(client) => return Ok(client),
                    Err(failure) => failure,
                },
                Err(failure) => failure,
            };
            match failure {
                Setback::InUse(node) => {
                    return Err(Refusal::InUse { node: self.gateway.peers.view().name_of(node) }.into());
                }
                Setback::Deleted => return Err(Refusal::NoSuchDisk.into()),
                Setback::Delay | Setback::Superseded => rt.sleep(rt.jitter(pause)).await,
            }
            pause = (pause * 2).min(RETRY_MAX / 2);
        }
        Err(Error::Unavailable)
    }

    /// Adds a client to this node's attachment, making one if there is none.
    async fn join(self: &Rc<Self>, session: &Session, name: &str) -> Result<Client, Setback> {
        let _arrival = Arrival::begin(self);
        if self.defer_to_gateway(session).await.is_err() || session.writer.is_deposed() {
            return Err(Setback::Delay);
        }
        if session.head.borrow().deleted {
            session.writer.commit(session.last_command.get()).await.map_err(|_| Setback::Delay)?;
            return Err(Setback::Deleted);
        }
        // A rollback ends an attachment that had no client left.
        let attached = session.head.borrow().attached.map(|attached| attached.id);
        if self.attachment().is_some_and(|attachment| Some(attachment.id) != attached) {
            self.fence();
        }
        let attachment = self.attachment().unwrap_or_else(|| {
            let attachment = Rc::new(Attachment::new(self.gateway.rt(), name));
            session.append(
                Op::Attach { id: attachment.id, gateway: self.gateway.peers.me() },
                bytes::Bytes::new(),
                false,
            );
            self.attachment.replace(Some(attachment.clone()));
            attachment
        });
        let client = Client::new(self.clone(), attachment, &session.head.borrow());
        // The lease shows that no other gateway has the disk by now, which a mere commit wouldn't.
        let confirmed = async {
            session.writer.commit(session.last_command.get()).await.and(session.writer.lease().await)
        };
        confirmed.await.map(|()| client).map_err(|_| Setback::Delay)
    }

    /// Records that full keepers refuse hold up all that follows them, even a trim or a delete that
    /// would make room. Once no write is waiting for them, they are given up: they were never answered.
    fn give_up_refused_writes(&self) {
        let is_stuck = |session: &Rc<Session>| session.writer.lacks_room() && !session.owes_guest();
        if let Some(session) =
            self.live_session().filter(|session| self.writing.get() == 0 && is_stuck(session))
        {
            self.gave_up_at.set(Some(self.gateway.rt().now()));
            session.abandon();
        }
    }

    /// Ends the attachment. Every request on it fails from now on.
    fn fence(&self) {
        if let Some(attachment) = self.attachment.take() {
            if attachment.has_client() {
                tracing::info!(
                    disk = attachment.name,
                    "the disk was taken over; its clients here are fenced"
                );
            }
            attachment.fenced.set(true);
            self.changed.notify();
        }
    }

    /// Waits a moment for the last client to leave, and says whether it has.
    async fn is_vacated(&self) -> bool {
        let vacated = self.changed.until(|| (!self.has_client()).then_some(()));
        self.gateway.rt().timeout(DEPARTURE_WAIT, vacated).await.is_ok()
    }

    pub async fn shut_down(&self) -> Result<(), Unsaved> {
        let saved = async {
            loop {
                let changed = self.changed.notified();
                let Some(session) = self.session.borrow().clone().filter(|session| session.owes_guest())
                else {
                    return;
                };
                if session.writer.commit(session.last_acknowledged.get()).await.is_err() {
                    if self.attachment().is_none() {
                        return;
                    }
                    changed.await;
                }
            }
        };
        let saved = self.gateway.rt().timeout(SHUTDOWN_PATIENCE, saved).await;
        self.attachment.take().inspect(|attachment| attachment.fenced.set(true));
        self.changed.notify();
        if let Some(session) = self.live_session() {
            if let Some(position) = session.detach(&self.gateway) {
                let _ = self.gateway.rt().timeout(DEPARTURE_WAIT, session.writer.commit(position)).await;
            }
            session.writer.close().await;
        }
        saved.map_err(|_| Unsaved)
    }
}

#[derive(Clone, Copy, Debug)]
enum Setback {
    InUse(NodeId),
    Superseded,
    Deleted,
    Delay,
}

impl Gateway {
    /// Takes up a disk that has no writer, and returns when its log is in order or can't be had.
    pub async fn adopt(self: &Rc<Self>, disk: DiskId) {
        if let Ok(session) = self.disk(disk).acquire(false).await {
            let _ = self.rt().timeout(Duration::from_secs(2), session.tidy(self)).await;
        }
    }

    /// Takes up a disk whose log has lost most of its keepers for good.
    pub async fn salvage(self: &Rc<Self>, disk: DiskId) -> bool {
        self.disk(disk).acquire(true).await.is_ok()
    }
}
