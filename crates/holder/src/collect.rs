//! The slow round that finds garbage. Writers free what dies, but only as far as they live to and can reach.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Pacer, race};

use crate::{Auditor, Holder};

/// Objects a second.
const AUDIT_RATE: u64 = 100;
const AUDIT_RATE_AFTER_ABSENCE: u64 = 2000;
/// Fetching a disk's checkpoint takes up to three calls, which is charged as this many objects. In a large cluster a
/// holder has a few objects of nearly every disk, so this sets how many calls it makes, however idle it is.
const DISK_COST: u64 = 100;
const AUDIT_BATCH: usize = 128;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(20);

impl Holder {
    pub(crate) async fn collect_garbage(self: Rc<Self>, auditor: Rc<dyn Auditor>) {
        let rt = self.peers.rt();
        let pacer = Pacer::new(rt.clone(), Duration::ZERO);
        loop {
            let returned = self.returned.notified();
            let rate = if self.may_hold_garbage.get() { AUDIT_RATE_AFTER_ABSENCE } else { AUDIT_RATE };
            let round = async {
                self.audit_all(&*auditor, &pacer, rate).await;
                self.may_hold_garbage.set(false);
                rt.sleep(rt.jitter(BETWEEN_ROUNDS)).await;
            };
            // A node that has been away starts again, since anything may have died meanwhile.
            race(returned, round).await;
        }
    }

    async fn audit_all(&self, auditor: &dyn Auditor, pacer: &Pacer, rate: u64) {
        let mut objects = self.copies_after(None, AUDIT_BATCH);
        while let Some(&last) = objects.last() {
            for of_one_disk in objects.chunk_by(|a, b| a.disk == b.disk) {
                auditor.audit(of_one_disk.to_vec()).await;
                pacer.pay(of_one_disk.len() as u64 + DISK_COST, rate).await;
            }
            objects = self.copies_after(Some(last), AUDIT_BATCH);
        }
    }
}
