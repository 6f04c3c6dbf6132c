//! Sharing an overloaded thread between disks.
//!
//! Tasks, connections and keepers all serve in order of arrival, so whatever a thread has started is ahead of a quiet
//! disk's next request. When it has too much, disks with deep queues therefore start theirs a few at a time, in
//! turn. A turn comes with a look at the sockets, and not when a request ends, so no disk waits for another's keepers.

use std::cell::Cell;
use std::rc::Rc;

use kelpie_env::yield_before_starting;
use tokio::sync::Mutex;

/// Disks take turns once the others have this many requests under way, which is about 10 ms of the thread's time. So
/// neither a host's usual peak nor one hot disk ever waits here.
const OVERLOAD: u32 = 256;
/// A disk with at most this many under way is waiting for each of them, and never takes turns.
const SHALLOW: u32 = 4;
/// More would share messages better, and keep quiet disks waiting for longer. See `journal/taking-turns.md`.
const STARTS_PER_TURN: u32 = 16;

/// The requests that are under way on one thread, with those that wait for a turn.
#[derive(Clone, Default)]
pub(crate) struct ThreadLoad(Rc<Cell<u32>>);

/// One disk's part of that.
pub(crate) struct DiskQueue {
    thread: ThreadLoad,
    under_way: Cell<u32>,
    started_in_turn: Cell<u32>,
    /// Its waiters are served in order, so only the oldest has a place in the thread's queue.
    line: Mutex<()>,
}

/// Counts a request until it is dropped.
pub(crate) struct Request<'a>(&'a DiskQueue);

impl DiskQueue {
    pub fn new(thread: &ThreadLoad) -> Self {
        Self { thread: thread.clone(), under_way: 0.into(), started_in_turn: 0.into(), line: Mutex::new(()) }
    }

    pub fn enter(&self) -> Request<'_> {
        self.under_way.update(|count| count + 1);
        self.thread.0.update(|count| count + 1);
        Request(self)
    }

    async fn wait_for_turn(&self) {
        let _first = self.line.lock().await;
        if self.started_in_turn.get() >= STARTS_PER_TURN {
            yield_before_starting().await;
            self.started_in_turn.set(0);
        }
        self.started_in_turn.update(|count| count + 1);
    }
}

impl Request<'_> {
    pub async fn until_started(&self) {
        let queue = self.0;
        let own = queue.under_way.get();
        if own <= SHALLOW || queue.thread.0.get() - own < OVERLOAD {
            queue.started_in_turn.set(0);
        } else {
            // Boxed, so that the usual request's future doesn't carry it.
            Box::pin(queue.wait_for_turn()).await;
        }
    }
}

impl Drop for Request<'_> {
    fn drop(&mut self) {
        self.0.under_way.update(|count| count - 1);
        self.0.thread.0.update(|count| count - 1);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    const DEPTH: usize = 64;

    fn enter(disk: &DiskQueue, count: usize) -> Vec<Request<'_>> {
        (0..count).map(|_| disk.enter()).collect()
    }

    fn started_at_once(requests: &[Request<'_>]) -> usize {
        requests.iter().filter_map(|request| request.until_started().now_or_never()).count()
    }

    #[test]
    fn only_deep_queues_wait_and_only_while_other_disks_overload_the_thread() {
        let thread = ThreadLoad::default();
        let [hot, busy, quiet] = [(); 3].map(|()| DiskQueue::new(&thread));
        let surge = enter(&hot, 1000);
        assert_eq!(started_at_once(&surge), 1000);
        let deep = enter(&busy, DEPTH);
        assert_eq!(started_at_once(&deep), STARTS_PER_TURN as usize);
        for _ in 0..100 {
            assert_eq!(started_at_once(&enter(&quiet, SHALLOW as usize)), SHALLOW as usize);
        }
        drop(surge);
        assert_eq!(started_at_once(&deep), DEPTH);
    }

    /// Bug 3140. No request ever ends here, as if every disk's keepers were silent.
    #[test]
    fn deep_queues_start_a_few_requests_for_each_look_in_turn_and_in_order() {
        const DISKS: usize = 8;
        let event_loop =
            tokio::runtime::Builder::new_current_thread().build_local(Default::default()).unwrap();
        event_loop.spawn_local(kelpie_env::schedule_steps());
        let (thread, started) = (ThreadLoad::default(), Rc::new(RefCell::new(Vec::new())));
        let others = DiskQueue::new(&thread);
        let _stuck = enter(&others, OVERLOAD as usize);
        let guests = (0..DISKS).map(|number| {
            let (disk, started) = (DiskQueue::new(&thread), started.clone());
            event_loop.spawn_local(tokio::task::unconstrained(async move {
                let requests = enter(&disk, DEPTH);
                join_all(requests.iter().enumerate().map(async |(nth, request)| {
                    request.until_started().await;
                    started.borrow_mut().push((number, nth));
                }))
                .await;
            }))
        });
        event_loop.block_on(join_all(guests));
        let mut expected = Vec::from_iter((0..DISKS).flat_map(|disk| (0..DEPTH).map(move |nth| (disk, nth))));
        expected.sort_by_key(|&(disk, nth)| (nth / STARTS_PER_TURN as usize, disk));
        assert_eq!(started.take(), expected);
    }
}
