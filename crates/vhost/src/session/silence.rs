//! Telling the operator of a QEMU that has connected, and has neither made a handshake nor started a ring.
//!
//! It has missed its node's restart (see `handshake`). If its guest is running, that guest's disk hangs until QEMU next
//! starts the device, and nothing that the node can send is read.

use std::cell::Cell;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, LocalBoxFuture};
use kelpie_front::{DeviceChange, Error, Exports, PATIENCE, Refusal, SILENT_QEMU, is_snapshot};
use tokio::time::{sleep, timeout};
use tracing::error;

use crate::Target;

/// Any other QEMU speaks as soon as it has connected, unless it is slow to start.
const REPORT_AFTER: Duration = Duration::from_secs(3);
const REPORT_RETRY: Duration = Duration::from_secs(1);

/// A start of the rings takes the report back by itself.
pub(super) struct Silence {
    report: Fuse<LocalBoxFuture<'static, ()>>,
    may_be_recorded: Rc<Cell<bool>>,
}

impl Silence {
    pub fn begin<E: Exports>(exports: Rc<E>, target: Target) -> Self {
        let may_be_recorded = Rc::new(Cell::new(false));
        let is_recording = may_be_recorded.clone();
        let report = async move {
            sleep(REPORT_AFTER).await;
            error!(disk = &*target.name, "{SILENT_QEMU}");
            if !is_snapshot(&target.export) {
                is_recording.set(true);
                record(&*exports, &target, true).await;
            }
        };
        Self { report: report.boxed_local().fuse(), may_be_recorded }
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) {
        let _ = self.report.poll_unpin(cx);
    }

    /// For when that QEMU has gone, or has made its handshake after all.
    pub fn withdraw<E: Exports>(self, exports: Rc<E>, target: Target) {
        if self.may_be_recorded.get() {
            tokio::task::spawn_local(
                async move { timeout(PATIENCE, record(&*exports, &target, false)).await },
            );
        }
    }
}

async fn record(exports: &impl Exports, target: &Target, is_silent: bool) {
    while let Err(Error::Unavailable | Error::Unknown | Error::Refused(Refusal::Superseded)) =
        exports.change_device(&target.export, DeviceChange::Silence(is_silent)).await
    {
        sleep(REPORT_RETRY).await;
    }
}
