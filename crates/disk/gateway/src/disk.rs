//! One disk on this node: becoming its writer, staying so while it has a client, and letting go.
//!
//! A [`Session`] is one turn as the log's writer. An [`Attachment`] is a guest's use of the disk, and
//! outlives any number of sessions: when one ends, the next re-appends what was uncommitted. Each of the
//! guest's connections is a [`Client`](crate::io::client::Client) of that attachment.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_env::Signal;
use kelpie_log::TakeoverError;
use kelpie_node_api::DiskRef;
use kelpie_types::DiskId;

use crate::io::fairness::DiskQueue;
use crate::io::order::Order;
use crate::io::write::Writes;
use crate::ownership::attachment::Attachment;
use crate::relocation::Relocation;
use crate::session::Session;
use crate::state::DiskState;
use crate::{Gateway, Pin, reserved, timeouts};

pub(crate) struct Disk {
    pub gateway: Rc<Gateway>,
    pub id: DiskId,
    /// The latest, which may be over.
    pub session: RefCell<Option<Rc<Session>>>,
    pub attachment: RefCell<Option<Rc<Attachment>>>,
    pub connections: reserved::Connections,
    /// The session or the attachment has changed, or a client has left.
    pub changed: Signal,
    /// How often an operator has asked that its clients learn its size.
    pub reconnections_asked: Cell<u64>,
    pub reconnection_asked: Signal,
    pub order: Order,
    pub queue: DiskQueue,
    pub writes: Writes,
    /// Clients that this node has the log for, and is yet to admit.
    pub arriving: Cell<usize>,
    /// Held during a takeover. Those who waited for it find in `last_failure` why it failed.
    pub takeover: tokio::sync::Mutex<()>,
    pub last_failure: Cell<TakeoverError>,
    /// Its requests since its shard last looked at its load.
    pub work: Cell<u64>,
    pub relocation: Relocation,
    _pin: Pin,
}

impl Drop for Disk {
    fn drop(&mut self) {
        // Otherwise it may have come back since.
        if !self.relocation.has_left.get() {
            self.gateway.disks.borrow_mut().remove(&self.id);
        }
    }
}

impl Disk {
    pub fn new(gateway: Rc<Gateway>, id: DiskId) -> Rc<Self> {
        Rc::new(Self {
            queue: DiskQueue::new(&gateway.load),
            _pin: gateway.pin(id),
            gateway,
            id,
            session: RefCell::default(),
            attachment: RefCell::default(),
            connections: RefCell::default(),
            changed: Signal::default(),
            reconnections_asked: Cell::new(0),
            reconnection_asked: Signal::default(),
            order: Order::default(),
            writes: Writes::default(),
            arriving: Cell::new(0),
            takeover: tokio::sync::Mutex::new(()),
            last_failure: Cell::new(TakeoverError::Unavailable),
            work: Cell::new(0),
            relocation: Relocation::default(),
        })
    }

    pub fn ask_to_reconnect(&self) {
        self.reconnections_asked.update(|count| count + 1);
        self.reconnection_asked.notify();
    }

    pub fn live_session(&self) -> Option<Rc<Session>> {
        self.session.borrow().as_ref().filter(|session| !session.writer.is_deposed()).cloned()
    }

    pub fn attachment(&self) -> Option<Rc<Attachment>> {
        self.attachment.borrow().clone()
    }

    pub fn has_client(&self) -> bool {
        self.attachment.borrow().as_ref().is_some_and(|attachment| attachment.has_client())
    }

    /// The name that its client opened it by, if it has a client here.
    pub fn in_use(&self) -> Option<DiskRef> {
        let attachment = self.attachment().filter(|_| self.has_client())?;
        Some(DiskRef { name: Some(attachment.name.clone()), id: self.id.0 })
    }

    /// Ends the attachment. Every request on it fails from now on.
    pub fn fence(&self, cause: &str) {
        if let Some(attachment) = self.attachment.take() {
            if attachment.has_client() {
                tracing::warn!(disk = attachment.name, cause, "fenced the clients at this node");
            }
            attachment.fenced.set(true);
            self.session
                .borrow()
                .iter()
                .for_each(|session| session.change(DiskState::give_up_withheld_writes));
            self.changed.notify();
        }
    }

    /// Waits a moment for the last client to leave, and says whether it has.
    pub async fn is_vacated(&self) -> bool {
        let vacated = self.changed.until(|| (!self.has_client()).then_some(()));
        self.gateway.rt().timeout(timeouts::CLIENT_DEPARTURE, vacated).await.is_ok()
    }

    /// Ends the attachment, and gives up the log. Every answered write is saved already.
    pub async fn shut_down(&self) {
        self.attachment.take().inspect(|attachment| attachment.fenced.set(true));
        self.changed.notify();
        if let Some(session) = self.live_session() {
            if let Some(position) = session.detach(&self.gateway) {
                let _ = self
                    .gateway
                    .rt()
                    .timeout(timeouts::CLIENT_DEPARTURE, session.writer.commit(position))
                    .await;
            }
            session.writer.close().await;
        }
    }
}
