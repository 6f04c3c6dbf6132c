//! The one way in which a copy that may be needed goes in favour of others.
//!
//! That another copy covers as much is only what its store's log claims. Its drive may have rotted or lost a file while
//! it was away, and records that were undone may have replaced its blocks. So the others are given this copy's
//! [`Evidence`], and each [reconciles](Store::reconcile) with it: reads those blocks from its drive, and takes what it lacks.

use std::collections::BTreeSet;

use kelpie_types::{Coverage, ObjectId, Position};

use crate::watch::Watch;
use crate::{Evidence, Store};

/// Proof that other copies have just read, from their own drives, every block that one copy has intact.
#[must_use]
pub struct Redundant {
    store: Store,
    /// Interrupted once the copy gains anything, or is removed.
    unchanged: Watch,
    covered: Coverage,
}

impl Store {
    /// The other copies must be known to cover `covered`. `reconcile` has each of them reconcile with the evidence, and
    /// gives all the writes that any then lacks, or `None` if one didn't answer.
    pub async fn prove_redundant(
        &self,
        object: ObjectId,
        covered: &Coverage,
        reconcile: impl AsyncFnOnce(Evidence) -> Option<BTreeSet<(u16, Position)>>,
    ) -> Option<Redundant> {
        let unchanged = self.shared.unchanged.watch(object);
        let lacking = reconcile(self.evidence(object).await.ok()?).await?;
        // To wait for a block that this copy can't read either would never end.
        let has_more = self.has_any_write_intact(object, &lacking).await.ok()?;
        (!has_more).then(|| Redundant { store: self.clone(), unchanged, covered: covered.clone() })
    }
}

impl Redundant {
    /// Removes the copy, unless it has more than the proof is about. Says whether it did.
    ///
    /// Nothing waits between the look and the removal, and a merge that is under way is refused.
    pub fn remove(self) -> bool {
        let Self { store, unchanged, covered } = self;
        let holds = !unchanged.is_interrupted()
            && store.info(unchanged.object).is_some_and(|copy| covered.includes(&copy.coverage));
        if holds {
            store.remove(unchanged.object);
        }
        holds
    }
}
