//! How many packs share the link to the store.
//!
//! A request has a time limit, and on a slow link eight packs at once would all miss it. So it begins with one.

use std::cell::Cell;

use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::PACKS_AT_ONCE;
use crate::format::File;
use crate::location::S3_TIMEOUT;

pub struct Window {
    permits: Semaphore,
    size: Cell<usize>,
}

impl Window {
    pub fn new() -> Self {
        Self { permits: Semaphore::new(1), size: Cell::new(1) }
    }

    /// Runs a request for `file`, once there is room if that is a pack.
    pub async fn admit<T>(&self, file: &File, request: impl Future<Output = T>) -> T {
        if !matches!(file, File::Pack(..)) {
            return request.await;
        }
        let permit = self.permits.acquire().await.expect("it is never closed");
        let began = Instant::now();
        let outcome = request.await;
        if began.elapsed() < S3_TIMEOUT / 10 && self.size.get() < PACKS_AT_ONCE {
            self.size.update(|size| size + 1);
            self.permits.add_permits(1);
        } else if began.elapsed() > S3_TIMEOUT / 3 && self.size.get() > 1 {
            self.size.update(|size| size - 1);
            permit.forget();
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::format::Id;

    /// Sends packs over a link that they share. Gives the longest that one took, and the most that went at once.
    async fn send(seconds_alone: f64) -> (Duration, usize) {
        let (window, sharing) = (Window::new(), Cell::new(0));
        let request = async || {
            let (began, at_once, mut left) =
                (Instant::now(), sharing.replace(sharing.get() + 1) + 1, seconds_alone);
            while left > 0.0 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                left -= 1.0 / sharing.get() as f64;
            }
            sharing.update(|count| count - 1);
            (began.elapsed(), at_once)
        };
        let pack = File::Pack(Id::random(), 0);
        let all = futures::future::join_all((0..40).map(|_| window.admit(&pack, request()))).await;
        all.into_iter().fold((Duration::ZERO, 0), |most, it| (most.0.max(it.0), most.1.max(it.1)))
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_link_gets_every_pack_at_once_and_a_slow_one_no_timeout() {
        assert_eq!(send(1.0).await.1, PACKS_AT_ONCE);
        for seconds_alone in [17.0, 29.0, 70.0, 250.0] {
            assert!(send(seconds_alone).await.0 < S3_TIMEOUT);
        }
    }
}
