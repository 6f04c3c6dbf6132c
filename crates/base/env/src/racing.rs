//! Waiting for the first of two futures, or for one within a time limit.
//!
//! These are written out because an `async fn` keeps room for a future twice: as its argument, and where it is
//! awaited. Nested a few deep, that made each guest request's state many KB, all copied as it began.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use pin_project_lite::pin_project;

use crate::{Elapsed, Instant, Local, Rt};

const FINISHED: &str = "a future isn't polled after its end";

/// The result of whichever future ends first, `preferred` on a tie. The other is dropped.
pub fn race<A: Future, B: Future<Output = A::Output>>(preferred: A, other: B) -> Race<A, B> {
    Race { preferred: Some(preferred), other: Some(other) }
}

pin_project! {
    #[must_use = "futures do nothing unless awaited"]
    pub struct Race<A, B> {
        #[pin]
        preferred: Option<A>,
        #[pin]
        other: Option<B>,
    }
}

impl<A: Future, B: Future<Output = A::Output>> Future for Race<A, B> {
    type Output = A::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<A::Output> {
        let mut this = self.project();
        let mut outcome = this.preferred.as_mut().as_pin_mut().expect(FINISHED).poll(context);
        if outcome.is_pending() {
            outcome = this.other.as_mut().as_pin_mut().expect(FINISHED).poll(context);
        }
        if outcome.is_ready() {
            this.other.set(None);
            this.preferred.set(None);
        }
        outcome
    }
}

pub(crate) enum Limit {
    After(Duration),
    At(Instant),
}

pin_project! {
    /// A future with a time limit. It is dropped as soon as that has passed.
    #[must_use = "futures do nothing unless awaited"]
    pub struct Timeout<'a, F> {
        rt: &'a Rt,
        limit: Limit,
        timer: Option<Local<'static, ()>>,
        #[pin]
        future: Option<F>,
    }
}

impl<'a, F> Timeout<'a, F> {
    pub(crate) fn new(rt: &'a Rt, limit: Limit, future: F) -> Self {
        Self { rt, limit, timer: None, future: Some(future) }
    }
}

impl<F: Future> Future for Timeout<'_, F> {
    type Output = Result<F::Output, Elapsed>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut this = self.project();
        let mut outcome = this.future.as_mut().as_pin_mut().expect(FINISHED).poll(context).map(Ok);
        if outcome.is_pending() {
            let timer = this.timer.get_or_insert_with(|| match *this.limit {
                Limit::After(limit) => this.rt.sleep(limit),
                Limit::At(deadline) => this.rt.sleep_until(deadline),
            });
            outcome = timer.as_mut().poll(context).map(|()| Err(Elapsed));
        }
        if outcome.is_ready() {
            *this.timer = None;
            this.future.set(None);
        }
        outcome
    }
}
