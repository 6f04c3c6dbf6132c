//! What a front end holds: any kind of open export, with its refusals, failures and slow requests logged.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use kelpie_env::{Instant, Wait};
use kelpie_node_api::{
    DiffPage, Error, Extent, IoError, OutagePolicy, REQUEST_SIZE_MAX, Refusal, Relay, ReservedExport, Volume,
    VolumeInfo,
};
use kelpie_types::DiskId;

use crate::activity::{Activity, Windows};
use crate::diff::Comparison;
use crate::disk::Disk;
use crate::io::client::Client;
use crate::io::image::BLOCK;
use crate::io::volume::{Direct, PackedDirect};
use crate::ownership::attachment::Attachment;
use crate::reserved::{Connection, PackedConnection};
use crate::url::{Target, Url, ended_if_gone};
use crate::{Gateway, Pin};

/// A longer trim than NBD can ask for goes in pieces, so that the memory bound can hold it up between them.
pub(crate) const ZEROING_MAX: u64 = 4 << 30;

pub struct Handle {
    gateway: Rc<Gateway>,
    disk: DiskId,
    name: String,
    export: Export,
    activity: Rc<Activity>,
    /// Holding it keeps it from lapsing.
    url: Option<Arc<Url>>,
    comparison: RefCell<Option<Rc<Comparison>>>,
    /// How long the next request has waited in the front end.
    queued: Cell<Duration>,
    /// How many of the disk's requests to reconnect it knows of.
    reconnections_seen: Cell<u64>,
    _counted: Arc<()>,
    _pin: Pin,
}

/// A live disk's, on its way to another thread.
pub(crate) struct PackedHandle {
    name: String,
    export: PackedExport,
    activity: Windows,
    url: Option<Arc<Url>>,
    _counted: Arc<()>,
}

enum PackedExport {
    Named(PackedDirect),
    Reserved(Box<PackedConnection>),
}

enum Export {
    /// A disk or a snapshot, by a URL.
    Named(Direct),
    Reserved(Connection),
}

/// Evaluates `$body` with whichever volume the handle has.
macro_rules! with_volume {
    ($handle:expr, |$volume:ident| $body:expr) => {
        match &$handle.export {
            Export::Named($volume) => $body,
            Export::Reserved($volume) => $body,
        }
    };
}

impl Gateway {
    pub async fn open_url(self: &Rc<Self>, url: Arc<Url>, deadline: Instant) -> Result<Handle, Error> {
        let volume = match &url.target {
            Target::Disk { .. } | Target::Incoming { .. } => {
                let client = self.attach_by_url(&url, deadline).await;
                client.map(|client| Direct::live(self.clone(), client, url.outage))
            }
            Target::Snapshot { name, id } => {
                let snapshot = self.snapshot_by_id(url.disk, name, *id, deadline).await;
                snapshot.map(|snapshot| Direct::snapshot(self.clone(), snapshot, &url))
            }
        };
        let volume = volume
            .map_err(ended_if_gone)
            .inspect_err(|error| self.log_refusal(url.disk, &url.name, error))?;
        Ok(self.handle(url.disk, &url.name, Export::Named(volume), Some(url.clone())))
    }

    async fn attach_by_url(self: &Rc<Self>, url: &Url, deadline: Instant) -> Result<Client, Error> {
        let attaching = self.disk(url.disk).attach_by(&url.name, None, Some(url));
        let attached = self.rt().deadline(deadline, attaching).await.unwrap_or(Err(Error::Unavailable));
        match attached {
            Ok(_) => url.is_used.store(true, Relaxed),
            // A gateway that won't give way doesn't say whether this URL has ended, which is the better answer.
            Err(Error::Refused(Refusal::InUse { .. })) if url.is_used.load(Relaxed) => {
                self.describe_url(url, deadline).await?;
            }
            Err(_) => {}
        }
        attached
    }

    pub async fn open_reserved(
        self: &Rc<Self>,
        export: ReservedExport,
        relay: Option<Relay>,
        deadline: Instant,
    ) -> Result<Handle, Error> {
        let disk = export.disk;
        let meta = self.look_up_to_open(export, deadline).await;
        let reservation = meta.as_ref().ok().and_then(|meta| meta.reservation.as_ref());
        let name = reservation.map_or_else(|| disk.to_string(), |held| held.disk_name.clone());
        let connection = async { self.connect(export, &meta?, relay, deadline).await };
        let connection = connection.await.inspect_err(|error| self.log_refusal(disk, &name, error))?;
        Ok(self.handle(disk, &name, Export::Reserved(connection), None))
    }

    /// Looks at a reserved export without opening it.
    pub async fn describe_reserved(
        &self,
        export: ReservedExport,
        deadline: Instant,
    ) -> Result<VolumeInfo, Error> {
        let meta = self.look_up(export, deadline).await?;
        self.pass_for(export, None, &meta).map(|_| VolumeInfo { size: meta.size, read_only: false })
    }

    fn handle(self: &Rc<Self>, disk: DiskId, name: &str, export: Export, url: Option<Arc<Url>>) -> Handle {
        Handle {
            gateway: self.clone(),
            disk,
            name: name.into(),
            reconnections_seen: Cell::new(
                export.live_disk().map_or(0, |disk| disk.reconnections_asked.get()),
            ),
            export,
            activity: self.activities.open(self.rt(), disk, name),
            url,
            comparison: RefCell::default(),
            queued: Cell::default(),
            _counted: self.common.handles.clone(),
            _pin: self.pin(disk),
        }
    }

    fn log_refusal(&self, id: DiskId, disk: &str, cause: &Error) {
        if let Some(skipped) = self.events.admit(id, "refusal") {
            tracing::info!(disk, %cause, skipped, "refused a client");
        }
    }
}

impl Export {
    fn live_disk(&self) -> Option<&Rc<Disk>> {
        match self {
            Self::Named(direct) => direct.client().ok().map(|client| &client.disk),
            Self::Reserved(connection) => Some(connection.disk()),
        }
    }
}

impl PackedHandle {
    pub(crate) fn unpack(self, disk: Rc<Disk>, attachment: Rc<Attachment>) -> Handle {
        let (gateway, id) = (disk.gateway.clone(), disk.id);
        gateway.ledgers.note_url(id, self.url.as_ref().map(|url| url.id));
        let export = match self.export {
            PackedExport::Named(direct) => Export::Named(direct.unpack(disk, attachment)),
            PackedExport::Reserved(connection) => Export::Reserved(connection.unpack(disk, attachment)),
        };
        let handle = gateway.handle(id, &self.name, export, self.url);
        handle.activity.carry_on(self.activity);
        handle
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.export.live_disk().inspect(|disk| disk.relocation.forget_front_end());
    }
}

impl Handle {
    /// For a front end that has been [asked to move](Volume::is_asked_to_move), and has no request under way. If the disk
    /// does move, this gives its id. The handle is then of no more use, and the disk's new shard has [another](Gateway::claim).
    pub fn depart(&self) -> Option<DiskId> {
        self.export.live_disk()?.depart(self).then_some(self.disk)
    }

    pub(crate) fn pack(&self, attachment: &Rc<Attachment>) -> Option<PackedHandle> {
        let export = match &self.export {
            Export::Named(direct) => PackedExport::Named(direct.pack(attachment)?),
            Export::Reserved(connection) => PackedExport::Reserved(Box::new(connection.pack(attachment)?)),
        };
        // Its front end has yet to act on that.
        let is_told_to_reconnect =
            self.export.live_disk()?.reconnections_asked.get() != self.reconnections_seen.get();
        (!is_told_to_reconnect).then(|| PackedHandle {
            name: self.name.clone(),
            export,
            activity: self.activity.windows(),
            url: self.url.clone(),
            _counted: self._counted.clone(),
        })
    }

    /// It is no `async fn`, which would hold a second copy of the large `request`.
    fn run<T>(
        &self,
        kind: &'static str,
        bytes: u64,
        request: impl Future<Output = Result<T, IoError>>,
    ) -> impl Future<Output = Result<T, IoError>> {
        self.gateway.common.note_request(self.gateway.shard);
        // A trim's length says little of its work.
        self.gateway.note_work(
            self.export.live_disk().map(|disk| &**disk),
            if kind == "zero" { 0 } else { bytes.min(REQUEST_SIZE_MAX as u64) },
        );
        let queued = self.queued.take();
        self.activity.track(self.gateway.rt().timed(request)).map(move |(outcome, mut breakdown)| {
            breakdown.charge(Wait::Queued, queued);
            self.gateway.slow_requests.note(&self.name, kind, bytes, &breakdown);
            // A request that failed moved nothing, and its length may be any number.
            self.activity.count(kind, if outcome.is_ok() { bytes } else { 0 }, &breakdown);
            self.report(kind, outcome)
        })
    }

    fn report<T>(&self, request: &str, outcome: Result<T, IoError>) -> Result<T, IoError> {
        // A request that meets a shutdown goes unanswered, and its client sends it again.
        outcome.inspect_err(|&cause| {
            if cause == IoError::ShuttingDown {
                return;
            }
            self.gateway.traffic.borrow_mut().errors += 1;
            self.activity.count_error();
            if let Some(skipped) = self.gateway.events.admit(self.disk, "failure") {
                tracing::warn!(disk = self.name, request, %cause, skipped, "failed a guest's request");
            }
        })
    }
}

async fn zero_in_pieces(volume: &impl Volume, mut start: u64, length: u64) -> Result<(), IoError> {
    let end =
        start.checked_add(length).filter(|&end| end <= volume.info().size).ok_or(IoError::OutOfRange)?;
    while end - start > ZEROING_MAX {
        let cut = (start + ZEROING_MAX) / BLOCK * BLOCK;
        zero_piece(volume, start..cut).await?;
        start = cut;
    }
    zero_piece(volume, start..end).await
}

/// A block that is zeroed only in part is logged as data, which needs room. The whole blocks need none, and give some
/// back, so on full drives they go by themselves. All three parts take their places in the order at once.
async fn zero_piece(volume: &impl Volume, bytes: Range<u64>) -> Result<(), IoError> {
    let zero = |part: Range<u64>| volume.zero(part.start, part.end - part.start);
    let whole = bytes.start.next_multiple_of(BLOCK)..bytes.end / BLOCK * BLOCK;
    // A disk that has written nothing since the drives filled doesn't know that they have.
    let may_make_room =
        || volume.lacks_space() || whole.end - whole.start >= kelpie_types::OBJECT_SIZE as u64;
    if whole.is_empty() || whole == bytes || !may_make_room() {
        return zero(bytes).await;
    }
    let parts = [whole.clone(), bytes.start..whole.start, whole.end..bytes.end];
    join_all(parts.into_iter().filter(|part| !part.is_empty()).map(zero)).await.into_iter().collect()
}

impl Volume for Handle {
    fn info(&self) -> VolumeInfo {
        with_volume!(self, |volume| volume.info())
    }

    fn snapshot_id(&self) -> Option<u64> {
        with_volume!(self, |volume| volume.snapshot_id())
    }

    fn lacks_space(&self) -> bool {
        with_volume!(self, |volume| volume.lacks_space())
    }

    fn is_throttled(&self) -> bool {
        with_volume!(self, |volume| volume.is_throttled())
    }

    fn outage(&self) -> OutagePolicy {
        with_volume!(self, |volume| volume.outage())
    }

    fn doubt(&self) -> Option<u64> {
        with_volume!(self, |volume| volume.doubt())
    }

    fn dispel_doubt(&self, doubt: u64) {
        with_volume!(self, |volume| volume.dispel_doubt(doubt));
    }

    fn keeps_old_serial(&self) -> bool {
        with_volume!(self, |volume| volume.keeps_old_serial())
    }

    fn last_writer(&self) -> u64 {
        with_volume!(self, |volume| volume.last_writer())
    }

    fn relay_writes(&self) -> u64 {
        with_volume!(self, |volume| volume.relay_writes())
    }

    fn note_overdue(&self, cause: IoError) {
        let _ = self.report::<()>("queued", Err(cause));
    }

    fn note_queued(&self, time: Duration) {
        self.queued.set(time);
    }

    async fn until_asked_to_reconnect(&self) {
        let Some(disk) = self.export.live_disk() else {
            return self.gateway.disk(self.disk).reconnection_asked.notified().await;
        };
        // They are counted, since one may come while the front end is following the disk to its thread.
        let news =
            || Some(disk.reconnections_asked.get()).filter(|&count| count != self.reconnections_seen.get());
        self.reconnections_seen.set(disk.reconnection_asked.until(news).await);
    }

    fn is_asked_to_move(&self, waker: &Waker) -> bool {
        self.export.live_disk().is_some_and(|disk| disk.relocation.is_asked(waker))
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Vec<Bytes>, IoError> {
        self.run("read", length as u64, async {
            with_volume!(self, |volume| volume.read(offset, length).await)
        })
        .await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), IoError> {
        let bytes = data.len() as u64;
        self.run("write", bytes, async { with_volume!(self, |volume| volume.write(offset, data).await) })
            .await
    }

    async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError> {
        let zeroing = async { with_volume!(self, |volume| zero_in_pieces(volume, offset, length).await) };
        self.run("zero", length, zeroing).await
    }

    async fn flush(&self) -> Result<(), IoError> {
        self.run("flush", 0, async { with_volume!(self, |volume| volume.flush().await) }).await
    }

    async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        self.report("extents", with_volume!(self, |volume| volume.extents(offset, length).await))
    }

    async fn compare_with(&self, old: Option<&str>) -> Result<(), Error> {
        let url = self.url.as_ref().ok_or(Refusal::NoSuchSnapshot)?;
        let comparison = Box::pin(Comparison::new(&self.gateway, url, old)).await?;
        self.comparison.replace(Some(Rc::new(comparison)));
        Ok(())
    }

    async fn changes(&self, offset: u64, length: u64) -> Result<DiffPage, IoError> {
        let comparison = self.comparison.borrow().clone().ok_or(IoError::OutOfRange)?;
        Box::pin(comparison.page(&self.gateway, offset, length)).await
    }
}
