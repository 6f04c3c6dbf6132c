//! Whether a command has changed anything yet, which decides what its failure means.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::ClientError;

/// Counts the changes that some clients have sent, other than those known to have done nothing. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct Changes(Arc<AtomicU64>);

impl Changes {
    pub fn any(&self) -> bool {
        self.0.load(Ordering::Relaxed) > 0
    }

    /// The caller's word that all so far have been undone, or only cleared away what an earlier attempt had left.
    pub fn forget(&self) {
        self.0.store(0, Ordering::Relaxed);
    }

    /// It counts from the start, since it may take effect although it is dropped half-way.
    pub(super) async fn count<T>(
        &self,
        change: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        self.0.fetch_add(1, Ordering::Relaxed);
        let outcome = change.await;
        if outcome.as_ref().is_err_and(|error| !error.may_have_happened()) {
            let before = self.0.fetch_sub(1, Ordering::Relaxed);
            assert!(before > 0, "a change was forgotten while it was under way");
        }
        outcome
    }
}
