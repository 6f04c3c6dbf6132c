//! A budget for the takeovers that a node runs at once.
//!
//! After a power cut every log needs one. If there isn't the CPU for them all, those that race only lengthen each
//! other's round trips, until none gets through a step in time. Those that queue cost nothing while they wait.

use kelpie_peers::Peers;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// So many that those which wait for dead keepers hold up no others.
const AT_ONCE: u32 = 256;
const AT_ONCE_WHEN_CONGESTED: u32 = 4;
/// A takeover has its whole tail in memory. This bounds the sum of the long ones, which short ones don't wait for.
const TAIL_BYTES_MAX: u32 = 128 << 20;
const SHORT_TAIL_MAX: u32 = TAIL_BYTES_MAX / AT_ONCE;

pub(crate) struct TakeoverQueue {
    /// Held by the first in the queue, so that each is charged by how things are when its turn comes.
    head: Mutex<()>,
    budget: Semaphore,
    memory: Semaphore,
}

impl TakeoverQueue {
    pub fn new() -> Self {
        Self {
            head: Mutex::new(()),
            budget: Semaphore::new(AT_ONCE as usize),
            memory: Semaphore::new(TAIL_BYTES_MAX as usize),
        }
    }

    pub async fn admit_tail(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        let bytes = Some(bytes.min(TAIL_BYTES_MAX.into()) as u32).filter(|&bytes| bytes > SHORT_TAIL_MAX)?;
        Some(self.memory.acquire_many(bytes).await.expect("it is never closed"))
    }

    pub async fn admit(&self, peers: &Peers) -> SemaphorePermit<'_> {
        let _head = self.head.lock().await;
        let charge = if peers.is_congested() { AT_ONCE / AT_ONCE_WHEN_CONGESTED } else { 1 };
        self.budget.acquire_many(charge).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn long_tails_wait_for_memory_and_short_ones_pass_them() {
        let queue = TakeoverQueue::new();
        let [first, _second] = [(); 2].map(|()| queue.admit_tail(64 << 20).now_or_never().unwrap());
        let mut third = Box::pin(queue.admit_tail(64 << 20));
        assert!(third.as_mut().now_or_never().is_none());
        assert!(queue.admit_tail(256 << 10).now_or_never().is_some());
        drop(first);
        assert!(third.now_or_never().is_some());
    }
}
