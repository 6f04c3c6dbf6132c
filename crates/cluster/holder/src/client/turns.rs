//! Trying several ways to the same bytes, without fetching them several times or waiting long for any.

use std::time::Duration;

use kelpie_env::Rt;
use tokio::sync::Mutex;

/// Enough for a well holder to send a long write, and short enough for a guest to wait several times.
const PATIENCE: Duration = Duration::from_millis(100);

/// Attempts run one at a time, in the order in which they are first polled. But none waits long for its turn.
pub(super) struct Turns<'a> {
    rt: &'a Rt,
    turn: Mutex<()>,
}

impl<'a> Turns<'a> {
    pub fn new(rt: &'a Rt) -> Self {
        Self { rt, turn: Mutex::new(()) }
    }

    pub async fn run<T>(&self, attempt: impl Future<Output = T>) -> T {
        let _turn = self.rt.timeout(PATIENCE, self.turn.lock()).await;
        attempt.await
    }
}
