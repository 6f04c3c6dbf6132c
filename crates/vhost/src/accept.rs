//! One disk's socket, which takes one QEMU at a time.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use kelpie_front::{Exports, OutagePolicy};
use kelpie_turns::{GuardedListener, GuardedStream};
use tracing::{debug, warn};

use crate::{Stop, Target, session};

const ACCEPT_RETRY: Duration = Duration::from_millis(250);

/// After `retired` it accepts no more, and returns when the last has left.
pub async fn serve<E: Exports>(
    exports: Rc<E>,
    export: &str,
    listener: GuardedListener,
    retired: impl Future,
    stop: Stop,
) {
    let target = Target {
        name: export.into(),
        export: export.into(),
        outage: OutagePolicy::Fail,
        note_tether: None,
        freed_qemu: Rc::default(),
    };
    let mut retired = pin!(retired);
    let mut current = pin!(Fuse::terminated());
    loop {
        tokio::select! {
            biased;
            () = &mut current => {}
            accepted = listener.accept() => match accepted {
                Ok(stream) if current.is_terminated() => {
                    let session = serve_client(exports.clone(), target.clone(), stream, stop.clone());
                    current.set(session.map(drop).fuse());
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

/// Serves one QEMU until it leaves, or until `stop`. Says whether it had stopped its device first, as for an unplug.
pub async fn serve_client<E: Exports>(
    exports: Rc<E>,
    target: Target,
    stream: GuardedStream,
    stop: impl Future,
) -> bool {
    let name = target.name.clone();
    let end = session::run(exports, target, stream, stop).await;
    match &end {
        Ok(_) => debug!(disk = &*name, "a vhost-user client left"),
        Err(reason) => warn!(disk = &*name, %reason, "closed a vhost-user connection"),
    }
    end.unwrap_or(false)
}
