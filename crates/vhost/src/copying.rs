//! Telling the disk's log that a migration depends on this node's log of pages, before it does.
//!
//! QEMU drops the log of pages unread if the node dies. A guest that then resets its device leaves with unused rings,
//! and only the disk's log can tell its destination that it may lack what it has read.

use std::cell::RefCell;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use kelpie_front::{DeviceChange, Error, Exports};
use tokio::time::sleep;

use crate::attachment::RETRY;
use crate::mark::Mark;

/// The record is made for the first request that waits for it, so a guest that reads nothing is never doubted.
pub struct Copying(RefCell<Shared<LocalBoxFuture<'static, bool>>>);

impl Copying {
    pub fn new() -> Self {
        Self(std::future::ready(false).boxed_local().shared().into())
    }

    /// For each run, and each time that QEMU begins to copy the guest's memory.
    pub fn renew(&self, exports: Rc<impl Exports>, export: Rc<str>, mark: Mark) {
        let record = async move {
            loop {
                match exports.change_device(&export, DeviceChange::Copy(mark.run())).await {
                    Err(Error::Unavailable | Error::Unknown) => sleep(RETRY).await,
                    outcome => return outcome.is_ok(),
                }
            }
        };
        *self.0.borrow_mut() = record.boxed_local().shared();
    }

    pub fn is_recorded(&self) -> bool {
        self.0.borrow().peek() == Some(&true)
    }

    /// Gives false if the log refuses.
    pub fn record(&self) -> impl Future<Output = bool> + use<> {
        self.0.borrow().clone()
    }
}
