//! Bounding the memory of long replies, from before they are read from the drive until they have been sent.
//!
//! A lane counts only its requests, and a few bytes can ask for megabytes. Each caller may hold a part of what the
//! others leave, and one reply in any case. So it waits only for its own, and a frozen caller holds up nobody else.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use kelpie_env::Message;
use kelpie_types::{Map, NodeId};
use tokio::sync::{Mutex, Notify};

/// Shorter ones are left to the limits on running requests.
pub(crate) const LONG_REPLY_BYTES: usize = 32 << 10;
const BYTES_MAX: usize = 32 << 20;
const SHARE_DIVISOR: usize = 4;

/// The counts are atomic since the thread that sends a reply is the one that drops it.
#[derive(Default)]
pub(crate) struct ReplyMemory {
    total: Arc<AtomicUsize>,
    callers: RefCell<Map<NodeId, Arc<Caller>>>,
}

#[derive(Default)]
struct Caller {
    held: AtomicUsize,
    queue: Mutex<()>,
    freed: Notify,
}

pub(crate) struct Reservation {
    total: Arc<AtomicUsize>,
    caller: Arc<Caller>,
    bytes: usize,
}

impl ReplyMemory {
    pub async fn reserve(&self, from: NodeId, bytes: usize) -> Reservation {
        let caller = self.callers.borrow_mut().entry(from).or_default().clone();
        let _first = caller.queue.lock().await;
        while !self.has_room(caller.held.load(Relaxed), bytes) {
            caller.freed.notified().await;
        }
        caller.held.fetch_add(bytes, Relaxed);
        self.total.fetch_add(bytes, Relaxed);
        Reservation { total: self.total.clone(), caller: caller.clone(), bytes }
    }

    fn has_room(&self, held: usize, bytes: usize) -> bool {
        let others = self.total.load(Relaxed).saturating_sub(held);
        held == 0 || held + bytes <= BYTES_MAX.saturating_sub(others) / SHARE_DIVISOR
    }
}

impl Reservation {
    /// As an empty part, so that it lasts for as long as the reply does.
    pub fn attach_to(self, mut reply: Message) -> Message {
        reply.0.push(Bytes::from_owner(self));
        reply
    }
}

impl AsRef<[u8]> for Reservation {
    fn as_ref(&self) -> &[u8] {
        &[]
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
        self.caller.held.fetch_sub(self.bytes, Relaxed);
        self.caller.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn callers_that_take_no_replies_hold_little_and_stop_nobody() {
        let memory = ReplyMemory::default();
        let reply = |node| Some(memory.reserve(NodeId(node), MIB).now_or_never()?.attach_to("data".into()));
        let mut unsent: Vec<Vec<_>> =
            (0..20).map(|node| std::iter::from_fn(|| reply(node)).collect()).collect();
        assert_eq!([0, 1, 19].map(|node| unsent[node].len()), [8, 6, 1]);
        assert!(memory.total.load(Relaxed) <= BYTES_MAX + 20 * MIB);

        let mut waiting = Box::pin(memory.reserve(NodeId(19), MIB));
        assert!((&mut waiting).now_or_never().is_none());
        unsent[19].clear();
        assert!(waiting.now_or_never().is_some());
    }
}
