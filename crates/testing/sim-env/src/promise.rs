//! A result that arrives later, or never: unlike a channel, it doesn't tell that the sender has gone.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use kelpie_env::Local;

pub(crate) struct Promise<T> {
    value: Cell<Option<T>>,
    waker: Cell<Option<Waker>>,
}

impl<T: 'static> Promise<T> {
    pub fn new() -> (Rc<Self>, Local<'static, T>) {
        let promise = Rc::new(Self { value: Cell::new(None), waker: Cell::new(None) });
        let shared = promise.clone();
        let future = poll_fn(move |context| match shared.value.take() {
            Some(value) => Poll::Ready(value),
            None => {
                shared.waker.set(Some(context.waker().clone()));
                Poll::Pending
            }
        });
        (promise, Box::pin(future))
    }

    /// The first value wins.
    pub fn keep(&self, value: T) {
        self.value.set(self.value.take().or(Some(value)));
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}
