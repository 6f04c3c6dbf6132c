//! One disk's socket, which takes one QEMU at a time.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use kelpie_front::Exports;
use tokio::net::UnixListener;
use tracing::{debug, warn};

use crate::{Hangup, Stop, session};

const ACCEPT_RETRY: Duration = Duration::from_millis(250);

/// After `retired` it accepts no more, and returns when the last has left.
pub async fn serve<E: Exports>(
    exports: Rc<E>,
    export: &str,
    listener: UnixListener,
    retired: impl Future,
    stop: Stop,
) {
    let mut retired = pin!(retired);
    let mut current = pin!(Fuse::terminated());
    loop {
        tokio::select! {
            biased;
            () = &mut current => {}
            accepted = listener.accept() => match accepted {
                Ok((stream, _)) if current.is_terminated() => {
                    let session = session::run(exports.clone(), export, stream, stop.clone());
                    current.set(session.map(|end| report(export, end)).fuse());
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
