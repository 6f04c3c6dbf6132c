//! The vhost-user-blk front end: guests' rings are served directly by the node's own thread.
//!
//! `folder` gives each wanted disk a socket. For each QEMU, a thread (`control`) decodes the set-up
//! messages and hands them to a task (`session`), which takes requests from the `ring`s and runs them.
//! `inflight` lets a restarted node pick up exactly the requests that its last life left unanswered,
//! and `unsaved` tells it whether that life may have lost writes that it did answer.

mod attachment;
mod chain;
mod config;
mod control;
mod folder;
mod inflight;
mod memory;
mod request;
mod ring;
mod session;
mod unsaved;

use std::fs::File;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture, Shared};
use kelpie_front::Exports;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::UnixListener;
use tokio::sync::oneshot;
use tracing::{debug, warn};

pub use folder::{Folder, FolderError, socket_path};

const ACCEPT_RETRY: Duration = Duration::from_millis(250);

/// Resolves when the node is stopping.
type Stop = Shared<oneshot::Receiver<()>>;

/// Why a session ended early.
#[derive(Debug, thiserror::Error)]
enum Hangup {
    #[error("the disk can't be served: {0}")]
    Refused(#[from] kelpie_front::Error),
    #[error("the client broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("the node is shutting down")]
    ShuttingDown,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Serves one export to one QEMU at a time. After `retired` it accepts no more, and returns when the
/// last has left.
async fn serve<E: Exports>(
    exports: Rc<E>,
    export: &str,
    listener: UnixListener,
    retired: impl Future,
    stop: Stop,
) {
    let mut retired = std::pin::pin!(retired);
    let mut current = std::pin::pin!(Fuse::terminated());
    loop {
        tokio::select! {
            biased;
            () = &mut current => {}
            accepted = listener.accept() => match accepted {
                Ok((stream, _)) if current.is_terminated() => {
                    current.set(session::run(exports.clone(), export, stream, stop.clone()).map(|end| report(export, end)).fuse());
                }
                Ok(_) => warn!(export, "refused a second vhost-user client"),
                Err(error) => {
                    warn!(export, %error, "cannot accept a vhost-user client");
                    tokio::select! {
                        () = &mut current => {}
                        () = tokio::time::sleep(ACCEPT_RETRY) => {}
                    }
                }
            },
            _ = &mut retired => break,
        }
    }
    drop(listener);
    if !current.is_terminated() {
        current.await;
    }
}

fn report(export: &str, end: Result<(), Hangup>) {
    match end {
        Ok(()) => debug!(export, "a vhost-user client left"),
        Err(reason) => warn!(export, %reason, "closed a vhost-user connection"),
    }
}

fn watch(file: File) -> std::io::Result<AsyncFd<File>> {
    // SAFETY: the `File` owns its descriptor, and nothing in this crate swaps it while it is registered.
    Ok(unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?)
}
