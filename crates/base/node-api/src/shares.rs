//! Something that a node has only so many of, of which no customer may take all.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// The digest of a token that gets only a share. The operator's own callers have none, and may take all.
pub type Tenant = [u8; 32];

/// A tenant gets one more only while it holds fewer than are left. So the first can take half, and the next half of the rest.
#[derive(Clone)]
pub struct Shares(Arc<Mutex<Counts>>);

struct Counts {
    total: usize,
    used: usize,
    held: BTreeMap<Tenant, usize>,
}

/// Dropping it gives it back.
pub struct Share {
    of: Shares,
    tenant: Option<Tenant>,
    count: usize,
}

impl Shares {
    pub fn new(total: usize) -> Self {
        Self(Arc::new(Mutex::new(Counts { total, used: 0, held: BTreeMap::new() })))
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn held_by(&self, tenant: Tenant) -> usize {
        self.counts().held.get(&tenant).copied().unwrap_or(0)
    }

    pub fn is_spent(&self) -> bool {
        let counts = self.counts();
        counts.used >= counts.total
    }

    pub fn take(&self, tenant: Option<Tenant>) -> Option<Share> {
        self.take_many(tenant, 1)
    }

    /// Whoever may take one may take any number, so that nothing is too large ever to be had.
    pub fn take_many(&self, tenant: Option<Tenant>, count: usize) -> Option<Share> {
        let mut counts = self.counts();
        let held = tenant.and_then(|tenant| counts.held.get(&tenant).copied()).unwrap_or(0);
        if held >= counts.total.saturating_sub(counts.used) {
            return None;
        }
        counts.used += count;
        counts.held.extend(tenant.map(|tenant| (tenant, held + count)));
        Some(Share { of: self.clone(), tenant, count })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut counts = self.of.counts();
        counts.used -= self.count;
        if let Some((tenant, held)) = self.tenant.and_then(|tenant| counts.held.remove_entry(&tenant))
            && held > self.count
        {
            counts.held.insert(tenant, held - self.count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_tenant_gets_half_of_what_is_left_and_the_operator_all() {
        let shares = Shares::new(32);
        for _ in 0..2 {
            let take_all = |tenant| Vec::from_iter(std::iter::from_fn(|| shares.take(tenant)));
            let taken = [Some([1; 32]), Some([2; 32]), None].map(take_all);
            assert_eq!(taken.each_ref().map(Vec::len), [16, 8, 8]);
        }
        assert!(shares.counts().held.is_empty());
    }
}
