//! The tasks that wait for a counter to reach their number: a position to commit, or a request to be confirmed.
//! A deep queue has many, and each step of the counter concerns only a few.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};

use super::Deposed;

/// In order of their numbers. Nearly all join at the back.
#[derive(Default)]
pub(super) struct Waiters(VecDeque<(u64, Waker)>);

impl Waiters {
    /// The outcome of a wait for `wanted`, with the counter at `reached`. If there is none yet, the task is listed.
    pub fn poll(
        &mut self,
        context: &Context,
        wanted: u64,
        reached: u64,
        deposed: bool,
    ) -> Poll<Result<(), Deposed>> {
        if reached >= wanted {
            return Poll::Ready(Ok(()));
        }
        if deposed {
            return Poll::Ready(Err(Deposed));
        }
        let index = self.0.partition_point(|&(other, _)| other <= wanted);
        // A task that is polled for other reasons, or gives up and tries again, comes back many times.
        let mut alike = self.0.range(..index).rev().take_while(|&&(other, _)| other == wanted);
        if !alike.any(|(_, known)| known.will_wake(context.waker())) {
            self.0.insert(index, (wanted, context.waker().clone()));
        }
        Poll::Pending
    }

    pub fn wake_through(&mut self, reached: u64) {
        while let Some((_, waker)) = self.0.pop_front_if(|(wanted, _)| *wanted <= reached) {
            waker.wake();
        }
    }
}
