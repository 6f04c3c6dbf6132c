//! The slow round that finds garbage. Writers free what dies, but only as far as they live to and can reach.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Pacer, race};

use crate::{Auditor, Holder};

/// Objects a second.
const AUDIT_RATE: u64 = 100;
const AUDIT_RATE_AFTER_ABSENCE: u64 = 2000;
/// Fetching a disk's checkpoint costs about as much as auditing this many objects.
const DISK_COST: u64 = 20;
/// In a large cluster a holder has a few objects of nearly every disk, and would never stop making calls for them.
/// So after this many in a round, disks are charged more.
const CHEAP_DISKS: u64 = 64;
const LATER_DISK_COST: u64 = 100;
const AUDIT_BATCH: usize = 128;
/// The checkpoint that proves a block dead commits only after its successor has been stored.
const AFTER_FILLING: Duration = Duration::from_millis(500);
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

    /// A fetch replaces nothing, so a copy that has caught up has two of each block that was overwritten meanwhile.
    pub(crate) async fn audit_filled_copies(self: Rc<Self>, auditor: Rc<dyn Auditor>) {
        let rt = self.peers.rt();
        let pacer = Pacer::new(rt.clone(), Duration::ZERO);
        loop {
            let objects = self.store.next_filled().await;
            rt.sleep(AFTER_FILLING).await;
            for of_one_disk in objects.chunk_by(|a, b| a.disk == b.disk).flat_map(|it| it.chunks(AUDIT_BATCH))
            {
                auditor.audit(of_one_disk.to_vec()).await;
                pacer.pay(of_one_disk.len() as u64 + DISK_COST, AUDIT_RATE_AFTER_ABSENCE).await;
            }
        }
    }

    async fn audit_all(&self, auditor: &dyn Auditor, pacer: &Pacer, rate: u64) {
        let (mut objects, mut disks) = (self.copies_after(None, AUDIT_BATCH), 0);
        while let Some(&last) = objects.last() {
            for of_one_disk in objects.chunk_by(|a, b| a.disk == b.disk) {
                auditor.audit(of_one_disk.to_vec()).await;
                disks += 1;
                let is_cheap = disks <= CHEAP_DISKS || self.may_hold_garbage.get();
                let disk_cost = if is_cheap { DISK_COST } else { LATER_DISK_COST };
                pacer.pay(of_one_disk.len() as u64 + disk_cost, rate).await;
            }
            objects = self.copies_after(Some(last), AUDIT_BATCH);
        }
    }
}
