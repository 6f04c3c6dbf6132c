//! Telling the disk's log that a migration depends on this node's log of pages, before it does.
//!
//! QEMU drops the log of pages unread if the node dies. A guest that then resets its device leaves with unused rings,
//! and only the disk's log can tell its destination that it may lack what it has read.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use kelpie_front::{DeviceChange, DeviceRun, Error, Exports};
use tokio::time::sleep;

use crate::attachment::RETRY;
use crate::mark::Mark;

/// The record is made for the first request that waits for it, so a guest that reads nothing is never doubted.
pub struct Copying {
    /// Of the latest copy, so that a delayed cancellation of an earlier one changes nothing.
    number: Cell<u64>,
    record: RefCell<Shared<LocalBoxFuture<'static, bool>>>,
}

impl Copying {
    pub fn new() -> Self {
        Self { number: Cell::new(0), record: std::future::ready(false).boxed_local().shared().into() }
    }

    /// For each run, and each time that QEMU begins to copy the guest's memory.
    pub fn renew(&self, exports: Rc<impl Exports>, export: Rc<str>, mark: Mark) {
        self.number.update(|number| number + 1);
        let number = self.number.get();
        let record = commit(exports, export, move || DeviceChange::Copy(mark.run(), number));
        *self.record.borrow_mut() = record.boxed_local().shared();
    }

    /// For when QEMU stops logging pages while the rings run. It stops those before it finishes a copy.
    pub fn cancel(
        &self,
        exports: Rc<impl Exports>,
        export: Rc<str>,
        run: DeviceRun,
    ) -> LocalBoxFuture<'static, ()> {
        let change = DeviceChange::CancelCopy(run, self.number.get());
        commit(exports, export, move || change).map(drop).boxed_local()
    }

    pub fn is_recorded(&self) -> bool {
        self.record.borrow().peek() == Some(&true)
    }

    /// Gives false if the log refuses.
    pub fn record(&self) -> impl Future<Output = bool> + use<> {
        self.record.borrow().clone()
    }
}

async fn commit(exports: Rc<impl Exports>, export: Rc<str>, change: impl Fn() -> DeviceChange) -> bool {
    loop {
        match exports.change_device(&export, change()).await {
            Err(Error::Unavailable | Error::Unknown) => sleep(RETRY).await,
            outcome => return outcome.is_ok(),
        }
    }
}
