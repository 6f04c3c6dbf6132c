//! Bounds what handshakes ask of the cluster. Anybody who can connect may ask, about any name.

use std::time::Duration;

use kelpie_node_api::{Error, PATIENCE};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::socket::Socket;

/// Each takes over 100 KiB while it runs.
const LOOKUPS_MAX: usize = 128;
/// A client that shuts its side of the connection straight after asking still gets an answer this quick.
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Lookups(Semaphore);

impl Lookups {
    pub fn new() -> Self {
        Self(Semaphore::new(LOOKUPS_MAX))
    }

    /// Waiting for a place is part of a lookup's time. Only one that has a place takes room for its work.
    pub async fn run<T>(&self, lookup: impl AsyncFnOnce() -> Result<T, Error>) -> Result<T, Error> {
        if let Ok(_place) = self.0.try_acquire() {
            return Box::pin(lookup()).await;
        }
        let queued = async {
            let _place = self.0.acquire().await;
            Box::pin(lookup()).await
        };
        timeout(PATIENCE, queued).await.unwrap_or(Err(Error::Unavailable))
    }
}

/// Returns once the client has no more use for an answer. It reads nothing, so nothing wakes it but time.
pub async fn abandonment(socket: Socket) {
    loop {
        sleep(LOOK_EVERY).await;
        if socket.is_exhausted() {
            return;
        }
    }
}
