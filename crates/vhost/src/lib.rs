//! The vhost-user-blk front end: guests' rings are served directly by the node's own thread.
//!
//! `folder` gives each wanted disk a socket, and `accept` listens on it; a reservation's socket is the
//! node's own, which calls [`serve_client`]. For each QEMU, a thread (`control`)
//! decodes the set-up messages for a task (`session`), which takes `request`s from the `ring`s and runs them.
//! `inflight` lets a restarted node pick up exactly the requests that its last life left unanswered,
//! and `unsaved` tells it whether that life may have lost writes that it did answer.
//! A guest passes to another QEMU only through the disk's log: see `session::history` and `session::handover`.

mod accept;
mod attachment;
mod chain;
mod config;
mod control;
mod copying;
mod folder;
mod handshake;
mod inflight;
mod interrupt;
mod mapping;
mod mark;
mod memory;
mod moving;
mod note;
mod queued;
mod request;
mod resize;
mod ring;
mod session;
mod shared;
mod status;
mod tether;
mod unsaved;

use std::cell::Cell;
use std::fs::File;
use std::rc::Rc;

use futures::future::Shared;
use kelpie_front::OutagePolicy;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

pub use accept::serve_client;
pub use folder::{Folder, FolderError, socket_path};
pub use moving::let_guests_settle;
pub use note::{note_path, noted_socket};

/// What a socket serves.
#[derive(Clone)]
pub struct Target {
    /// For the log, and the guest's serial number.
    pub name: Rc<str>,
    /// What is opened. A reservation's is a secret.
    pub export: Rc<str>,
    /// Holds until the disk is attached, and says for itself.
    pub outage: OutagePolicy,
    /// Without it no QEMU gets a tether, since none that was left blocked could be reported. So none may migrate.
    pub note_tether: Option<Rc<NoteTether>>,
    /// The process that was last hung up on to free it from its tether. All of a socket's connections share this.
    pub freed_qemu: Rc<Cell<Option<i32>>>,
}

/// Notes, for the node's next process, whether this client has a tether, and so would never reconnect.
pub type NoteTether = dyn Fn(bool) -> std::io::Result<()>;

/// Resolves when the node is stopping.
type Stop = Shared<oneshot::Receiver<()>>;

/// Why a session ended early.
#[derive(Debug, thiserror::Error)]
enum Hangup {
    #[error("the disk can't be served: {0}")]
    Refused(#[from] kelpie_front::Error),
    #[error("the client broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("some of its memory has gone: its file has shrunk, or its huge pages or tmpfs have run out")]
    MemoryLost,
    #[error("its migration has finished with the device stopped, and it must be free to reconnect")]
    ArrivedStopped,
    #[error(
        "it awaits a migrating guest, and could run that without all its pages; use QEMU 7.2 or later there"
    )]
    CannotBeHeld,
    #[error("it has gone, and left requests unanswered")]
    Left,
    #[error("the node is shutting down")]
    ShuttingDown,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Has the event loop say when `file` is readable.
fn watch(file: File) -> std::io::Result<AsyncFd<File>> {
    // SAFETY: the `File` owns its descriptor, and nothing in this crate swaps it while it is registered.
    Ok(unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?)
}
