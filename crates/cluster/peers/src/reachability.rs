//! What a node's threads know together of which others answer, how soon, and by which way.
//!
//! It takes seconds to find that a node is silent, or a link broken. Taking a disk over involves two threads, and if
//! each had to find that out in turn it would take too long. And a slow keeper would hold up some requests of each shard.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::Peers;
use crate::detours::Detours;
use crate::timing::SharedLatencies;

#[derive(Clone)]
pub struct Reachability {
    latencies: Arc<SharedLatencies>,
    detours: Arc<Detours>,
}

impl Peers {
    pub fn reachability(&self) -> Reachability {
        Reachability { latencies: self.0.timing.shared(), detours: self.detours().clone() }
    }

    /// Takes another thread's for its own, before it has made any call.
    pub fn share_reachability(&self, Reachability { latencies, detours }: Reachability) {
        self.0.timing.share(latencies);
        assert!(self.0.detours.set(detours).is_ok(), "they are shared before the first call");
    }

    pub(crate) fn detours(&self) -> &Arc<Detours> {
        self.0.detours.get_or_init(|| Arc::new(Detours::new()))
    }
}

pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
