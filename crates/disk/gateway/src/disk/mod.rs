//! One disk on this node: becoming its writer, staying so while it has a client, and letting go.
//!
//! A [`Session`] is one turn as the log's writer. An [`Attachment`] is a guest's use of the disk, and
//! outlives any number of sessions: when one ends, the next re-appends what was uncommitted. Each of the
//! guest's connections is a [`Client`] of that attachment.
//!
//! | For                     | See                                              |
//! |-------------------------|--------------------------------------------------|
//! | getting and keeping it  | `takeover`, `handover`, `inherit`, `salvage`     |
//! | a log that is unusable  | `stopped`                                        |
//! | a session's records     | `session`, `tail`, `provisional`                 |
//! | guests                  | `client`, `read`, `write`, `edges`, `staging`    |
//! | bounding memory         | `throttle`, `surcharge`, `shedding`              |
//! | drives that are full    | `shortage`, `claims`, `rollback`, `tail_snapshot` |
//! | a VM that has reserved it | `reserved`                                     |
//! | operators               | `commands`, `flatten`                            |
//! | work in the background  | `checkpoint`, `patches`, `sweep`, `chores`       |

mod attachment;
mod branch;
mod checkpoint;
mod chores;
mod claims;
mod client;
mod coalescing;
mod commands;
mod edges;
mod flatten;
mod format9;
mod handover;
mod inherit;
mod line;
mod merge;
mod patches;
mod prefetch;
mod provisional;
mod read;
pub(crate) mod readers;
mod reserved;
mod rollback;
mod session;
mod shedding;
mod shortage;
mod staging;
mod stopped;
mod surcharge;
mod sweep;
mod tail;
pub(crate) mod tail_snapshot;
mod takeover;
mod throttle;
mod trickle;
pub(crate) mod url;
mod write;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use attachment::Attachment;
pub use claims::claim_of;
pub(crate) use client::Client;
use kelpie_env::Signal;
use kelpie_log::TakeoverError;
use kelpie_node_api::DiskRef;
use kelpie_types::DiskId;
pub(crate) use merge::MergeThrottle;
pub(crate) use read::Asker;
pub(crate) use reserved::Connection;
use session::Session;
pub use staging::StagingPolicy;
pub(crate) use write::Data;
use write::Writes;

use crate::Gateway;
use crate::fairness::DiskQueue;
use crate::order::Order;

const RETRY: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_millis(200);
/// A client that has just left one gateway may reach the next before the first has noticed.
const DEPARTURE_WAIT: Duration = Duration::from_millis(500);
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Disk {
    gateway: Rc<Gateway>,
    id: DiskId,
    /// The latest, which may be over.
    session: RefCell<Option<Rc<Session>>>,
    attachment: RefCell<Option<Rc<Attachment>>>,
    connections: reserved::Connections,
    /// The session or the attachment has changed, or a client has left.
    changed: Signal,
    pub reconnection_asked: Signal,
    order: Order,
    queue: DiskQueue,
    writes: Writes,
    /// Clients that this node has the log for, and is yet to admit.
    arriving: Cell<usize>,
    /// Held during a takeover. Those who waited for it find in `last_failure` why it failed.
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
            queue: DiskQueue::new(&gateway.load),
            gateway,
            id,
            session: RefCell::default(),
            attachment: RefCell::default(),
            connections: RefCell::default(),
            changed: Signal::default(),
            reconnection_asked: Signal::default(),
            order: Order::default(),
            writes: Writes::default(),
            arriving: Cell::new(0),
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

    /// The name that its client opened it by, if it has a client here.
    pub fn in_use(&self) -> Option<DiskRef> {
        let attachment = self.attachment().filter(|_| self.has_client())?;
        Some(DiskRef { name: Some(attachment.name.clone()), id: self.id.0 })
    }

    /// Ends the attachment. Every request on it fails from now on.
    fn fence(&self, cause: &str) {
        if let Some(attachment) = self.attachment.take() {
            if attachment.has_client() {
                tracing::warn!(disk = attachment.name, cause, "fenced the clients at this node");
            }
            attachment.fenced.set(true);
            self.session.borrow().iter().for_each(|session| session.give_up_withheld_writes());
            self.changed.notify();
        }
    }

    /// Waits a moment for the last client to leave, and says whether it has.
    async fn is_vacated(&self) -> bool {
        let vacated = self.changed.until(|| (!self.has_client()).then_some(()));
        self.gateway.rt().timeout(DEPARTURE_WAIT, vacated).await.is_ok()
    }

    /// Ends the attachment, and gives up the log. Every answered write is saved already.
    pub async fn shut_down(&self) {
        self.attachment.take().inspect(|attachment| attachment.fenced.set(true));
        self.changed.notify();
        if let Some(session) = self.live_session() {
            if let Some(position) = session.detach(&self.gateway) {
                let _ = self.gateway.rt().timeout(DEPARTURE_WAIT, session.writer.commit(position)).await;
            }
            session.writer.close().await;
        }
    }
}
