//! A budget for the takeovers that a node runs at once.
//!
//! After a power cut every log needs one. If there isn't the CPU for them all, those that race only lengthen each
//! other's round trips, until none gets through a step in time. Those that queue cost nothing while they wait.

use kelpie_peers::Peers;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// So many that those which wait for dead keepers hold up no others.
const AT_ONCE: u32 = 256;
const AT_ONCE_WHEN_CONGESTED: u32 = 4;

pub(crate) struct TakeoverQueue {
    /// Held by the first in the queue, so that each is charged by how things are when its turn comes.
    head: Mutex<()>,
    budget: Semaphore,
}

impl TakeoverQueue {
    pub fn new() -> Self {
        Self { head: Mutex::new(()), budget: Semaphore::new(AT_ONCE as usize) }
    }

    pub async fn admit(&self, peers: &Peers) -> SemaphorePermit<'_> {
        let _head = self.head.lock().await;
        let charge = if peers.is_congested() { AT_ONCE / AT_ONCE_WHEN_CONGESTED } else { 1 };
        self.budget.acquire_many(charge).await.expect("it is never closed")
    }
}
