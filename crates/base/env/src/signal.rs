//! A condition variable for tasks on one thread. Most notifications find nobody waiting, and then cost two loads.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use smallvec::SmallVec;

/// A condition variable for tasks on one thread.
#[derive(Default)]
pub struct Signal {
    notifications: Cell<u64>,
    last_ticket: Cell<u64>,
    /// By ticket, which is the order in which they began to wait.
    waiters: RefCell<SmallVec<[(u64, Waker); 1]>>,
}

impl Signal {
    /// Wakes every task that is waiting now.
    #[inline]
    pub fn notify(&self) {
        self.notifications.set(self.notifications.get() + 1);
        if !self.waiters.borrow().is_empty() {
            self.waiters.take().into_iter().for_each(|(_, waker)| waker.wake());
        }
    }

    /// Ends at the first [`notify`](Self::notify) after this call, even one before the first poll.
    #[inline]
    pub fn notified(&self) -> impl Future<Output = ()> + '_ {
        Notified { signal: self, notifications: self.notifications.get(), ticket: None }
    }

    /// Waits until `check` gives a value, trying now and after every notification.
    pub async fn until<T>(&self, mut check: impl FnMut() -> Option<T>) -> T {
        loop {
            if let Some(value) = check() {
                return value;
            }
            self.notified().await;
        }
    }
}

struct Notified<'a> {
    signal: &'a Signal,
    /// How many there had been when it was made.
    notifications: u64,
    ticket: Option<u64>,
}

impl Notified<'_> {
    #[inline]
    fn is_due(&self) -> bool {
        self.signal.notifications.get() != self.notifications
    }

    /// Its place among the waiters, if it has one.
    fn index(&self) -> Option<usize> {
        let ticket = self.ticket.filter(|_| !self.is_due())?;
        self.signal.waiters.borrow().binary_search_by_key(&ticket, |waiter| waiter.0).ok()
    }
}

impl Future for Notified<'_> {
    type Output = ();

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.is_due() {
            return Poll::Ready(());
        }
        let Signal { last_ticket, waiters, .. } = self.signal;
        match self.index() {
            Some(index) => waiters.borrow_mut()[index].1.clone_from(context.waker()),
            None => {
                last_ticket.set(last_ticket.get() + 1);
                self.ticket = Some(last_ticket.get());
                waiters.borrow_mut().push((last_ticket.get(), context.waker().clone()));
            }
        }
        Poll::Pending
    }
}

impl Drop for Notified<'_> {
    #[inline]
    fn drop(&mut self) {
        // The waker is dropped once nothing is borrowed, since that may drop its task.
        drop(self.index().map(|index| self.signal.waiters.borrow_mut().remove(index)));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_wait_ends_at_the_first_notification_after_it_began_and_leaves_nothing_if_dropped() {
        let signal = Signal::default();
        signal.notify();
        let [mut polled, mut dropped, unpolled] = [(); 3].map(|()| Box::pin(signal.notified()));
        for _ in 0..2 {
            assert_eq!([&mut dropped, &mut polled].map(|wait| wait.now_or_never()), [None; 2]);
        }
        assert_eq!(signal.waiters.borrow().len(), 2);
        drop(dropped);
        assert_eq!(signal.waiters.borrow().len(), 1);
        signal.notify();
        let mut later = Box::pin(signal.notified());
        assert_eq!((&mut later).now_or_never(), None);
        assert_eq!([polled, unpolled].map(FutureExt::now_or_never), [Some(()); 2]);
        assert_eq!(signal.waiters.borrow().len(), 1);
    }
}
