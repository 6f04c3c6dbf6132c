//! A VM's one connection to its disk at this node, and its requests.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::Wait;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_inode::Meta;
use kelpie_node_api::{Error, Extent, IoError, OutagePolicy, REQUEST_SIZE_MAX, Refusal, Volume, VolumeInfo};
use kelpie_types::NodeId;

use super::Pass;
use super::router::{Local, Need, PackedRouter, Route, Router};
use crate::disk::Disk;
use crate::io::write::Data;
use crate::ownership::attachment::Attachment;

/// Dropping it is the client leaving. Its requests borrow it, so none of them is still on its way then.
pub(crate) struct Connection {
    router: Rc<Router>,
    keeps_old_serial: bool,
}

pub(crate) struct PackedConnection {
    router: PackedRouter,
    keeps_old_serial: bool,
}

impl PackedConnection {
    pub fn unpack(self, disk: Rc<Disk>, attachment: Rc<Attachment>) -> Connection {
        Connection::with_router(self.router.unpack(disk, attachment), self.keeps_old_serial)
    }
}

impl Connection {
    pub(super) fn new(disk: Rc<Disk>, pass: Pass, meta: &Meta) -> Self {
        Self::with_router(Router::new(disk, pass, meta), meta.old_devices.has_served())
    }

    fn with_router(router: Router, keeps_old_serial: bool) -> Self {
        assert!(
            router.disk.connection(|other| other.token == router.pass.token).is_none(),
            "an export has one connection at a node"
        );
        let router = Rc::new(router);
        router.disk.connections.borrow_mut().push(Rc::downgrade(&router));
        Self { router, keeps_old_serial }
    }

    pub fn disk(&self) -> &Rc<Disk> {
        &self.router.disk
    }

    pub fn pack(&self, attachment: &Rc<Attachment>) -> Option<PackedConnection> {
        Some(PackedConnection {
            router: self.router.pack(attachment)?,
            keeps_old_serial: self.keeps_old_serial,
        })
    }

    /// Takes the log now, so that the first request needn't wait for it. But a migration's destination
    /// connects long before its VM runs, and may never run it.
    pub(super) async fn start(&self, meta: &Meta) -> Result<(), Error> {
        let has_rival = meta.reservation.as_ref().is_some_and(|held| held.live_parts().count() > 1);
        if !has_rival {
            self.router.route(Need::Log, self.router.next_number()).await.map_err(|error| match error {
                IoError::Fenced => Refusal::ExportEnded.into(),
                _ => Error::Unavailable,
            })?;
        }
        self.router.is_open.set(true);
        Ok(())
    }

    /// Runs a request `here`, or `there` at a writer on another node, through any number of changes of writer.
    async fn run<T>(
        &self,
        need: Need,
        here: impl AsyncFn(&Local) -> Result<T, IoError>,
        there: impl AsyncFn(NodeId) -> Option<T>,
    ) -> Result<T, IoError> {
        let (router, rt) = (&self.router, self.router.disk.gateway.rt());
        let (began, number) = (rt.now(), router.next_number());
        if let Some(local) = router.local().filter(|_| !router.has_queue()) {
            match here(&local).await {
                Err(IoError::Fenced) => router.lose(&local),
                outcome => return outcome,
            }
        }
        let persist = Box::pin(async {
            loop {
                match Wait::Takeover.during(router.route(need, number)).await? {
                    Route::Local(local) => match here(&local).await {
                        Err(IoError::Fenced) => router.lose(&local),
                        outcome => return outcome,
                    },
                    Route::Remote(writer) => match there(writer).await {
                        Some(value) => return Ok(value),
                        None => router.forget_writer().await,
                    },
                }
            }
        });
        match router.outage {
            OutagePolicy::Wait => persist.await,
            OutagePolicy::Fail => router.in_time(began, persist).await.unwrap_or_else(|| {
                Err(if self.lacks_space() { IoError::NoSpace } else { IoError::TimedOut })
            }),
        }
    }

    /// A write whose attachment ends under it is made again under the next, unless the log kept it.
    async fn change(&self, offset: u64, length: u64, data: Data) -> Result<(), IoError> {
        let (serials, tried_under) = (Cell::new(None), Cell::new(None));
        let here = async |local: &Local| {
            let earlier = tried_under.replace(Some(local.attachment.clone())).zip(serials.take());
            if let Some((attachment, serials)) = earlier
                && has_landed(&attachment, serials)
            {
                return Ok(());
            }
            let clearance = self.router.doubts.until_dispelled(offset..offset.saturating_add(length));
            local.change(offset, length, data.clone(), &serials, clearance).await?;
            self.router.note_relay_writes(local.client()?.relay_writes.get());
            Ok(())
        };
        self.run(Need::Log, here, async |_| unreachable!("a write takes the log")).await
    }

    fn check_range(&self, offset: u64, length: u64) -> Result<(), IoError> {
        let is_within = offset.checked_add(length).is_some_and(|end| end <= self.router.size());
        if is_within { Ok(()) } else { Err(IoError::OutOfRange) }
    }
}

/// Whether the log has all of a write that an ended attachment appended with these serials.
///
/// If it has only some, they can land again: any write through the other part since would have ended this one.
fn has_landed(attachment: &Attachment, serials: RangeInclusive<u64>) -> bool {
    let last_survivor = attachment.last_survivor.get().expect("each attachment accounts for the one before");
    *serials.end() <= last_survivor && !broken(Rule::RepeatLandedWrite)
}

impl Drop for Connection {
    fn drop(&mut self) {
        let disk = &self.router.disk;
        disk.connections.borrow_mut().retain(|other| other.as_ptr() != Rc::as_ptr(&self.router));
        self.router.end(IoError::Fenced);
        disk.changed.notify();
    }
}

impl Volume for Connection {
    fn info(&self) -> VolumeInfo {
        VolumeInfo { size: self.router.size(), read_only: false }
    }

    fn lacks_space(&self) -> bool {
        self.router.disk.lacks_space()
    }

    fn is_throttled(&self) -> bool {
        self.router.is_throttled()
    }

    fn outage(&self) -> OutagePolicy {
        self.router.outage
    }

    fn doubt(&self) -> Option<u64> {
        self.router.doubts.pressing()
    }

    fn dispel_doubt(&self, doubt: u64) {
        self.router.doubts.dispel(doubt);
    }

    fn keeps_old_serial(&self) -> bool {
        self.keeps_old_serial
    }

    fn last_writer(&self) -> u64 {
        self.router.last_writer.get()
    }

    fn relay_writes(&self) -> u64 {
        self.router.relay_writes.get()
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Vec<Bytes>, IoError> {
        self.check_range(offset, length as u64)?;
        if length > REQUEST_SIZE_MAX {
            return Err(IoError::OutOfRange);
        }
        let there = async |writer| self.router.read_at(writer, offset, length).await;
        let read = self.run(Need::Writer, async |local| local.read(offset, length).await, there);
        let given_up = async {
            Box::pin(self.router.until_stop_is_held_up()).await;
            Err(IoError::ShuttingDown)
        };
        kelpie_env::race(read, given_up).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), IoError> {
        self.change(offset, data.len() as u64, Data::Bytes(data)).await
    }

    async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError> {
        self.change(offset, length, Data::Zeros).await
    }

    async fn flush(&self) -> Result<(), IoError> {
        // Once its own attachment has ended, only the log can say whether this client has been replaced.
        if self.router.has_never_attached() {
            return Ok(());
        }
        self.run(Need::Writer, async |local| local.flush().await, async |_| Some(())).await
    }

    async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        self.check_range(offset, length)?;
        // It is always true enough to say that a stretch may hold data.
        let all_data = |()| vec![Extent { length, hole: false }];
        let there = async |writer| self.router.confirm_at(writer).await.map(all_data);
        self.run(Need::Writer, async |local| local.extents(offset, length).await, there).await
    }
}
