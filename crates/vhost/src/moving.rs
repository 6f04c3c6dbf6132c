//! Lets a node that is told to stop first see its guests' migrations and reboots through.
//!
//! QEMU ends a migration whether or not its back ends are there, and the guest is then stranded or without its disk.
//! QEMU 7.2 also misses a restart that finds its device stopped (see `handshake`).

use std::time::Duration;

use tokio::sync::watch;
use tracing::{info, warn};

/// It leaves most of the time that systemd and `kelpie down` allow a stop for saving cached writes.
const STOP_DELAY_MAX: Duration = Duration::from_secs(10);

thread_local! {
    /// Every socket is served on the node's thread.
    static MOVES: watch::Sender<()> = watch::Sender::new(());
}

/// Held for as long as a guest needs this node in order to leave, to arrive or to start its device.
pub struct Moving {
    _counted: watch::Receiver<()>,
}

impl Moving {
    pub fn begin() -> Self {
        Self { _counted: MOVES.with(watch::Sender::subscribe) }
    }
}

/// Waits, for a bounded time. Call it before any guest is dismissed, so that none waits meanwhile.
pub async fn let_guests_settle() {
    let moves = MOVES.with(Clone::clone);
    if moves.is_closed() {
        return;
    }
    info!("putting off the stop, since a vhost-user guest is migrating, rebooting or paused");
    if tokio::time::timeout(STOP_DELAY_MAX, moves.closed()).await.is_err() {
        warn!(
            "stopping all the same; have this node back before that guest's migration, reboot or pause ends"
        );
    }
}
