//! One connection to a disk: how it gets on, and off. Its requests are in `read.rs` and `write.rs`.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use kelpie_env::{Instant, Wait};
use kelpie_inode::{Meta, Op};
use kelpie_log::Claim;
use kelpie_node_api::{Error, IoError, Refusal};

use crate::disk::Disk;
use crate::io::coalescing::Coalescer;
use crate::io::meter::{Demand, Ledger};
use crate::io::order::ClientId;
use crate::io::prefetch::Prefetch;
use crate::io::write::Uncommitted;
use crate::ownership::attachment::Attachment;
use crate::ownership::takeover::Setback;
use crate::reserved::{Pass, admit};
use crate::session::Session;
use crate::url::Url;
use crate::{Gateway, timeouts};

/// One connection's share in an attachment.
pub(crate) struct Client {
    pub(crate) disk: Rc<Disk>,
    pub(crate) attachment: Rc<Attachment>,
    pub(crate) id: ClientId,
    pub(crate) uncommitted: Uncommitted,
    size: Cell<u64>,
    /// [`kelpie_node_api::Volume::relay_writes`], when a write of its own was last saved.
    pub(crate) relay_writes: Cell<u64>,
    pub(crate) reads: Coalescer,
    pub(crate) prefetch: Prefetch,
}

/// Counts a client as arriving, however that ends.
struct Arrival<'a>(&'a Disk);

impl<'a> Arrival<'a> {
    fn begin(disk: &'a Disk) -> Self {
        disk.arriving.update(|count| count + 1);
        Self(disk)
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        self.0.arriving.update(|count| count - 1);
        self.0.changed.notify();
    }
}

impl Disk {
    /// Gets a client onto the disk, trying for as long as the caller waits.
    pub async fn attach(self: Rc<Self>, name: &str, pass: Option<Pass>) -> Result<Client, Error> {
        self.attach_by(name, pass, None).await
    }

    pub async fn attach_by(
        self: Rc<Self>,
        name: &str,
        pass: Option<Pass>,
        url: Option<&Url>,
    ) -> Result<Client, Error> {
        let mut pause = timeouts::RETRY / 4;
        while !self.gateway.stopping.get() {
            let failure = match self.contend(None).await {
                Ok(session) => match self.join(&session, name, pass, url).await {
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
                Setback::Refused(refusal) => return Err(refusal.into()),
                Setback::Delay | Setback::Superseded => self.gateway.peers.back_off(pause).await,
            }
            pause = (pause * 2).min(timeouts::RETRY_MAX / 2);
        }
        Err(Error::Unavailable)
    }

    /// Adds a client to this node's attachment, making one if there is none.
    async fn join(
        self: &Rc<Self>,
        session: &Session,
        name: &str,
        pass: Option<Pass>,
        url: Option<&Url>,
    ) -> Result<Client, Setback> {
        let _arrival = Arrival::begin(self);
        let changes_url = || url.is_some_and(|url| session.head().last_url != Some(url.id));
        if url.is_some() {
            self.is_vacated().await;
        }
        let writer = pass.and_then(Pass::writer);
        let changes_writer = || session.head().guests.writer != writer;
        if self.attachment().is_none() || changes_writer() || (changes_url() && !self.has_client()) {
            session.admit_command(Claim::Open).await.map_err(|_| Setback::Delay)?;
        }
        self.outlast_gateway(session).await?;
        if session.writer.is_deposed() {
            return Err(Setback::Delay);
        }
        if session.head().is_deleted() {
            session.commit_commands().await.map_err(|_| Setback::Delay)?;
            return Err(Setback::Deleted);
        }
        let admission = url
            .map_or(Ok(()), |url| url.check(&session.head()).map(drop))
            .and_then(|()| admit(&session.head(), pass))
            .and_then(|()| self.admit_beside_others(url));
        if let Err(refusal) = admission {
            // The reservation that this session knows of may be out of date, or not committed yet.
            session
                .commit_commands()
                .await
                .and(session.writer.confirm().await)
                .map_err(|_| Setback::Delay)?;
            return Err(Setback::Refused(refusal));
        }
        // A rollback ends an attachment that had no client left.
        let attached = session.head().attached.map(|attached| attached.id);
        if self.attachment().is_some_and(|attachment| Some(attachment.id) != attached) {
            self.fence("the disk was rolled back");
        }
        let Gateway { ledgers, peers, .. } = &*self.gateway;
        ledgers.note_arrival(peers.rt(), peers.me(), &session.head(), url.map(|url| url.id));
        let part = pass.map(|pass| pass.part);
        let is_in_log = self.attachment().is_some();
        let attachment = self.attachment().unwrap_or_else(|| {
            let attachment = Rc::new(Attachment::new(self.gateway.rt(), name));
            session.writer.set_name(name);
            self.log_attachment(&session.head(), name);
            let (gateway, life) = (self.gateway.peers.me(), self.gateway.logs.life());
            let epoch = self.gateway.peers.view().number;
            session.append_command(Op::Attach { id: attachment.id, gateway, life, epoch, part });
            self.attachment.replace(Some(attachment.clone()));
            attachment
        });
        if changes_writer() {
            session.append_command(Op::UseWriter { writer });
        }
        if let Some(url) = url.filter(|_| changes_url()) {
            // After the attachment's record, so that no URL is ended while its own attachment can be resumed.
            session.append_command(Op::UseUrl { id: url.id });
        }
        let attached = session.head().attached.map(|attached| (attached.id, attached.part));
        assert_eq!(
            attached,
            Some((attachment.id, part)),
            "clients share an attachment only by the same right"
        );
        let client = Client::new(self.clone(), attachment, session.head().size);
        session.commit_commands().await.map_err(|_| Setback::Delay)?;
        // An attachment that is already in the log needs no commit, and may have ended unnoticed.
        if is_in_log {
            session.writer.confirm().await.map_err(|_| Setback::Delay)?;
        }
        Ok(client)
    }

    /// A tool has its disk alone, even beside its own URL's connections. The older connection may be one that the
    /// tool has given up, whose writes a proxy still holds, and nothing tells those from a live client's.
    fn admit_beside_others(&self, url: Option<&Url>) -> Result<(), Refusal> {
        let peers = &self.gateway.peers;
        match url.is_some() && self.has_client() {
            true => Err(Refusal::InUse { node: peers.view().name_of(peers.me()) }),
            false => Ok(()),
        }
    }

    /// `meta` is the state that the new attachment is about to change.
    fn log_attachment(&self, meta: &Meta, disk: &str) {
        let (id, is_reserved) = (self.id, meta.reservation.is_some());
        let from = meta.attached.map(|earlier| self.gateway.peers.view().name_of(earlier.gateway));
        let kind = if from.is_some() { "takeover" } else { "attachment" };
        let Some(skipped) = self.gateway.events.admit(id, kind) else { return };
        match from {
            Some(from) => {
                tracing::info!(disk, %id, is_reserved, from, skipped, "took the disk over for a client: its last gateway gave way, restarted or went silent")
            }
            None => tracing::info!(disk, %id, is_reserved, skipped, "attached the disk for a client"),
        }
    }
}

impl Client {
    pub(crate) fn new(disk: Rc<Disk>, attachment: Rc<Attachment>, size: u64) -> Self {
        attachment.clients.update(|clients| clients + 1);
        Self {
            id: disk.order.new_client(),
            uncommitted: Uncommitted::default(),
            disk,
            attachment,
            size: Cell::new(size),
            relay_writes: Cell::new(0),
            reads: Coalescer::default(),
            prefetch: Prefetch::default(),
        }
    }

    /// The running session, once there is one.
    pub(crate) async fn session(&self) -> Result<Rc<Session>, IoError> {
        let check = || match self.attachment.fenced.get() {
            true => Some(Err(self.why_fenced())),
            false => self.disk.live_session().map(Ok),
        };
        Wait::Takeover.during(self.disk.changed.until(check)).await
    }

    pub(crate) fn why_fenced(&self) -> IoError {
        if self.disk.gateway.stopping.get() { IoError::ShuttingDown } else { IoError::Fenced }
    }

    pub fn size(&self) -> u64 {
        if let Some(session) = self.disk.session.borrow().as_ref()
            && !self.attachment.fenced.get()
        {
            self.size.update(|size| size.max(session.state().committed_size()));
        }
        self.size.get()
    }

    pub fn lacks_space(&self) -> bool {
        self.disk.lacks_space()
    }

    fn ledger(&self) -> Rc<Ledger> {
        let limits = self.disk.session.borrow().as_ref().map(|session| session.head().limits);
        self.attachment.meter.ledger(limits, &self.disk.gateway.ledgers, self.disk.id)
    }

    pub fn is_throttled(&self) -> bool {
        self.ledger().is_holding_back(self.disk.gateway.rt().now())
    }

    /// Waits until the disk's limits have let all writes to `blocks` go, if they are holding any.
    pub async fn await_throttled_writes(&self, blocks: &Range<u64>) {
        let ledger = self.ledger();
        if let Some(due) = ledger.delayed_until(blocks, self.disk.gateway.rt().now()) {
            self.serve_time(&ledger, due).await;
        }
    }

    /// Waits until `due`, or until the limits have changed or been lifted.
    async fn serve_time(&self, ledger: &Rc<Ledger>, due: Instant) {
        let (rt, are_lifted) = (self.disk.gateway.rt(), &self.disk.gateway.are_limits_lifted);
        while rt.now() < due && !are_lifted.get() && Rc::ptr_eq(ledger, &self.ledger()) {
            Wait::Limits.during(rt.sleep_until(due.min(rt.now() + timeouts::LIMITS_POLL))).await;
        }
    }

    /// Counts a request, and holds it back as far as the disk's limits demand.
    pub async fn throttle(&self, Demand { bytes, blocks, is_write }: Demand, now: Instant) {
        let (rt, ledger) = (self.disk.gateway.rt(), self.ledger());
        // It can't pass a write to its blocks, and the wait for that mustn't count against its time limit.
        let due = ledger.charge(bytes).max(ledger.delayed_until(&blocks, now));
        if let Some(due) = due.filter(|&due| due > rt.now()) {
            let _held = ledger.hold(rt, due);
            let _delayed = is_write.then(|| ledger.delay_write(blocks, due));
            self.serve_time(&ledger, due).await;
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.attachment.clients.update(|clients| clients - 1);
        if let Some(session) = self.disk.session.borrow().as_ref() {
            session.last_use.set(session.rt.now());
        }
        self.disk.changed.notify();
    }
}
