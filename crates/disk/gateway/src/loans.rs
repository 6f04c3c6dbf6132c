//! Memory beyond the guests' budget, which checkpoints take turns at.

use std::cell::Cell;
use std::sync::Arc;

use kelpie_env::Rt;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::timeouts;

const DOUBLINGS_MAX: u32 = 7;

/// Lends in the order of asking.
pub(crate) struct Lender {
    size: u64,
    bytes: Semaphore,
    /// Each disk that waits for a loan has a copy, so the copies are the count.
    borrowers: Arc<()>,
}

pub(crate) type Loan<'a> = SemaphorePermit<'a>;

/// How often one session's checkpoints have had to give a loan up.
#[derive(Default)]
pub(crate) struct Turns {
    lost: Cell<u32>,
}

impl Lender {
    pub fn new(size: u64) -> Self {
        Self { size, bytes: Semaphore::new(size as usize), borrowers: Arc::default() }
    }

    /// Whoever asks for more than there is gets all of it.
    pub async fn lend(&self, bytes: u64) -> Loan<'_> {
        let _waiting = self.borrowers.clone();
        self.bytes.acquire_many(bytes.min(self.size) as u32).await.expect("it is never closed")
    }

    pub fn has_borrowers_waiting(&self) -> bool {
        Arc::strong_count(&self.borrowers) > 1
    }
}

impl Turns {
    /// `None` if the `work` that a loan is for had to give way to others. It may wait for holders without end. Each turn
    /// that is lost doubles the next, so that slow work still ends.
    pub async fn take<T>(&self, rt: &Rt, lender: &Lender, work: impl Future<Output = T>) -> Option<T> {
        let giving_way = async {
            rt.sleep(timeouts::LOAN_TURN * (1 << self.lost.get())).await;
            while !lender.has_borrowers_waiting() {
                rt.sleep(timeouts::WRITE_BACK_RETRY).await;
            }
            self.lost.update(|lost| (lost + 1).min(DOUBLINGS_MAX));
            None
        };
        kelpie_env::race(async { Some(work.await) }, giving_way).await
    }
}
