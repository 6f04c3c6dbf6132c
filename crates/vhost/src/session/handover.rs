//! What follows a clean stop of all the rings: recording that another QEMU may have the guest.
//!
//! Every such stop counts, since a guest that is paused can be saved or migrated without another word to its node.
//! It can't be recorded before the stop is answered: if the node died in between, QEMU would drop its log of
//! written pages unread, and finish the migration all the same. So a destination waits for the record.

use std::cell::Cell;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture, LocalBoxFuture};
use kelpie_front::{DeviceChange, Error, Exports, PATIENCE, Parting, is_snapshot};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::Session;
use crate::attachment::RETRY;
use crate::mark::Standing;
use crate::memory::UnreadLog;
use crate::moving::Moving;
use crate::ring::Ring;

const LOOK_AFTER_MIN: Duration = Duration::from_millis(1);
/// QEMU reads the log as soon as its last vhost-user device has stopped.
const LAST_LOOK: Duration = Duration::from_secs(1);

/// Dropping it is safe: a record that is on its way is voided by the next start, or refused after it.
pub(super) struct Handover {
    log_read: Fuse<LocalBoxFuture<'static, ()>>,
    recorded: Fuse<LocalBoxFuture<'static, ()>>,
    /// The run has yet to be let in, or its writes to be saved.
    needs_disk: Rc<Cell<bool>>,
    _moving: Option<Moving>,
}

impl Handover {
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if !self.log_read.is_terminated() {
            std::task::ready!(self.log_read.poll_unpin(cx));
        }
        self.recorded.poll_unpin(cx)
    }

    /// For when the session has ended. A saved guest has no other way back, so the record outwaits any outage, unless
    /// that would keep the node from stopping, or the disk from its next client.
    pub async fn finish(mut self, disk: Rc<str>, is_node_stopping: bool) {
        let is_log_read = self.log_read.is_terminated() || timeout(LAST_LOOK, self.log_read).await.is_ok();
        if !is_log_read || timeout(PATIENCE, &mut self.recorded).await.is_ok() {
            return;
        }
        if is_node_stopping || self.needs_disk.get() {
            return warn!(
                disk = &*disk,
                "cannot hand over a guest in an outage; if it was saved, it can't be restored"
            );
        }
        self.recorded.await;
    }
}

impl<E: Exports> Session<E> {
    pub(super) fn renew_copying(&self) {
        self.copying.renew(self.exports.clone(), self.target.export.clone(), self.mark.clone());
    }

    /// Otherwise only this run's hand-over would end the doubt, and a restart of the node would leave it for good.
    pub(super) fn cancel_copying(&mut self) {
        if self.copying.is_recorded() && self.rings.iter().any(Ring::is_started) {
            let (exports, export) = (self.exports.clone(), self.target.export.clone());
            self.cancelling = self.copying.cancel(exports, export, self.mark.run()).fuse();
        }
    }

    /// The last ring has stopped, with every request that was taken answered. `used_ring` is where that one is.
    pub(super) async fn end_run(&mut self, used_ring: u64) {
        let is_logging = self.memory.borrow().logging;
        let log = self.memory.borrow_mut().close_log(used_ring);
        // QEMU can forge its mark. If that were enough, it could pile up records for as long as an outage lasts.
        let is_admitted = self.mark.standing() == Standing::Admitted && !self.attachment.is_deferred();
        let is_whole = is_admitted && (log.is_some() || !is_logging);
        let mut is_refused = self.attachment.is_refused();
        let opening = self.attachment.stop();
        if is_logging {
            self.save_and_let_go().await;
        }
        if !is_whole || is_snapshot(&self.target.export) {
            return;
        }

        let (exports, target, unsaved) = (self.exports.clone(), self.target.clone(), self.unsaved.clone());
        let mut volume = self.attachment.volume().cloned();
        let (run, rings) = (self.mark.run(), self.stopped_rings);
        let needs_disk = Rc::new(Cell::new(true));
        let still_needs_disk = needs_disk.clone();
        let record = async move {
            if let Some(opening) = opening {
                volume = opening.await;
                is_refused = volume.is_none();
            }
            while let Some(volume) = volume.as_ref().filter(|_| unsaved.any() && !unsaved.are_lost()) {
                match unsaved.flush(&**volume).await {
                    Err(error) if !error.is_timeout() && !unsaved.are_lost() => {
                        return warn!(disk = &*target.name, %error, "cannot hand over a guest that has stopped");
                    }
                    _ => {}
                }
            }
            drop(volume);
            still_needs_disk.set(false);
            let parting = Parting { rings, has_lost_writes: unsaved.any(), is_copied: is_logging };
            let change = if is_refused {
                DeviceChange::PassOn { run, rings }
            } else {
                DeviceChange::HandOver(run, parting)
            };
            loop {
                match exports.change_device(&target.export, change).await {
                    Err(Error::Unavailable | Error::Unknown) => sleep(RETRY).await,
                    Ok(()) if is_logging && !is_refused => {
                        return info!(disk = &*target.name, "handed a migrating guest over");
                    }
                    Ok(()) | Err(Error::Refused(_)) => return,
                }
            }
        };
        self.handover = Some(Handover {
            log_read: until_read(log).boxed_local().fuse(),
            recorded: record.boxed_local().fuse(),
            needs_disk,
            _moving: is_logging.then(Moving::begin),
        });
    }

    /// Stopping while pages are being logged is a migration's last step. The destination can't start
    /// before this is answered, so there are never two writers. If it fails, the rings start again here.
    async fn save_and_let_go(&mut self) {
        self.saving = Fuse::terminated();
        if let Some(volume) = self.attachment.volume()
            && let Err(error) = self.unsaved.flush(&**volume).await
        {
            warn!(disk = &*self.target.name, %error, "cannot save a migrating guest's writes; keeping its disk");
        } else {
            self.attachment.let_go();
        }
    }
}

async fn until_read(log: Option<UnreadLog>) {
    let mut pause = LOOK_AFTER_MIN;
    while log.as_ref().is_some_and(|log| !log.has_been_read()) {
        sleep(pause).await;
        pause = (2 * pause).min(RETRY);
    }
}
