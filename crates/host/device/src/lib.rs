//! The device service: it makes a block device of a reserved disk, by the kernel's NBD driver.
//!
//! The kernel talks to the node by itself, so this is off the data path, and holds no connection. It only opens one and
//! hands it over: at first, and after each restart of the node. `docs/devices.md` is the manual, and
//! `journal/block-devices.md` has the reasons.
//!
//! `server` takes the node's orders, and `service` carries them out. Each `device` has a `record`, by which a later
//! process of the service takes it up. `kernel`, `netlink` and `queue` drive the driver, and `host` has what must hold
//! around it.

mod device;
mod host;
mod kernel;
mod netlink;
mod queue;
mod record;
mod server;
mod service;

use std::io;

pub use host::{become_io_flusher, drop_right_to_become_io_flusher};
pub use server::{MESSAGE_SIZE_MAX, Request, serve};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing was changed.
    #[error("{0}")]
    Refused(String),
    #[error("the node has ended that part of the reservation")]
    Ended,
    #[error("the node doesn't open the disk: {0}")]
    Unopened(String),
    #[error("the node doesn't answer at its NBD socket: {0}")]
    NodeAway(String),
    #[error("netlink failed: {0}")]
    Netlink(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

type Result<T = ()> = std::result::Result<T, Error>;

/// For a file that may not be there.
fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a panic aborts")
}
