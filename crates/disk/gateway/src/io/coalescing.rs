//! Letting the reads of a deep queue begin together, so that they share messages to holders and keepers.
//!
//! A client with many reads under way sends a new one as each ends, so they trickle in. Every few would pay for
//! their own calls, which are most of what keeps the thread busy. So they wait while the thread has other things to
//! do, and never for a timer: on an idle thread the wait is a few microseconds. A shallow queue doesn't wait at all.

use std::cell::Cell;

use kelpie_env::{Signal, race, yield_now};

/// With fewer reads under way, a client is waiting for each of them.
const DEEP_QUEUE: u32 = 32;
/// The longest wait, in turns of the event loop.
const YIELDS_MAX: u32 = 4;

/// One client's reads.
#[derive(Default)]
pub(crate) struct Coalescer {
    /// Including those that wait.
    under_way: Cell<u32>,
    waiting: Cell<u32>,
    releases: Cell<u64>,
    released: Signal,
}

/// One read, until it ends.
pub(crate) struct Counted<'a>(&'a Coalescer);

/// Releases a group when its first read has waited long enough, or is given up.
struct Leader<'a> {
    coalescer: &'a Coalescer,
    group: u64,
}

impl Coalescer {
    pub async fn begin_read(&self) -> Counted<'_> {
        self.under_way.update(|count| count + 1);
        let counted = Counted(self);
        if self.under_way.get() < DEEP_QUEUE {
            return counted;
        }
        let group = self.releases.get();
        let is_released = || self.releases.get() != group;
        self.waiting.update(|count| count + 1);
        if 2 * self.waiting.get() >= self.under_way.get() {
            // Holders serve one half while this thread answers the other.
            self.release();
        } else if self.waiting.get() == 1 {
            let _leader = Leader { coalescer: self, group };
            let mut yields = 0;
            while yields < YIELDS_MAX && !is_released() {
                yields += 1;
                race(self.released.notified(), yield_now()).await;
            }
        } else {
            self.released.until(|| is_released().then_some(())).await;
        }
        counted
    }

    fn release(&self) {
        self.waiting.set(0);
        self.releases.update(|count| count + 1);
        self.released.notify();
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.under_way.update(|count| count - 1);
    }
}

impl Drop for Leader<'_> {
    fn drop(&mut self) {
        if self.coalescer.releases.get() == self.group {
            self.coalescer.release();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_a_deep_queue_waits_and_never_for_a_read_that_was_given_up() {
        let coalescer = Coalescer::default();
        let shallow = (1..DEEP_QUEUE).map(|_| coalescer.begin_read().now_or_never());
        let _running = shallow.collect::<Option<Vec<_>>>().expect("none of them waits");
        let [mut first, mut second] = [(); 2].map(|()| Box::pin(coalescer.begin_read()));
        assert!(first.as_mut().now_or_never().is_none());
        assert!(second.as_mut().now_or_never().is_none());
        drop(first);
        assert!(second.now_or_never().is_some());
        assert_eq!(coalescer.under_way.get(), DEEP_QUEUE - 1);
    }
}
