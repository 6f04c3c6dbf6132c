//! Keeping restored blocks from a writer of 0.3.0 that has run on through the restore.
//!
//! The [fence](crate::fence) relies on a writer's being confirmed in each epoch, and such a one isn't. So the holder asks
//! the disk's keepers itself. Once is enough, since a restore of this host would end this process.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use futures::future::join_all;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::Feature;
use kelpie_types::{DiskId, NodeId, ObjectId, Slot};

use crate::messages::Garbage;
use crate::{Auditor, Holder};

/// Beyond this they are all asked about again.
const CLEARED_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct OlderWriters {
    auditor: OnceCell<Weak<dyn Auditor>>,
    /// The disks whose keepers have ruled a restore out.
    cleared: RefCell<BTreeSet<DiskId>>,
}

impl OlderWriters {
    pub fn set_auditor(&self, auditor: &Rc<dyn Auditor>) {
        self.auditor.get_or_init(|| Rc::downgrade(auditor));
    }

    fn auditor(&self) -> Option<Rc<dyn Auditor>> {
        self.auditor.get()?.upgrade()
    }

    pub async fn may_change(&self, disks: impl Iterator<Item = DiskId>) -> bool {
        let unknown = BTreeSet::from_iter(disks.filter(|disk| !self.cleared.borrow().contains(disk)));
        !join_all(unknown.into_iter().map(|disk| self.clear(disk))).await.contains(&false)
    }

    async fn clear(&self, disk: DiskId) -> bool {
        let Some(auditor) = self.auditor() else { return false };
        if !auditor.rules_out_restore(disk).await {
            return false;
        }
        let mut cleared = self.cleared.borrow_mut();
        if cleared.len() >= CLEARED_MAX {
            cleared.clear();
        }
        cleared.insert(disk);
        true
    }
}

fn disk_of(garbage: &Garbage) -> DiskId {
    match *garbage {
        Garbage::Blocks { object, .. } | Garbage::Unpromoted { object, .. } => object.disk,
        Garbage::Disk(disk) => disk,
    }
}

impl Holder {
    /// This node's own release counts because the simulator's older nodes run this code too.
    pub(crate) fn is_older(&self, node: NodeId) -> bool {
        let view = self.peers.view();
        let is_wary = |node| view.node_supports(node, Feature::WaryKeepers);
        !is_wary(node) && is_wary(self.peers.me()) && !broken(Rule::TrustOlderNodes)
    }

    /// Leaves what can be freed on an older node's word. The rest is left to the audits.
    pub(crate) async fn vet(&self, mut garbage: Vec<Garbage>) -> Vec<Garbage> {
        // A deleted disk has no keepers to ask, and its tombstone may have been undone.
        let deleted = Vec::from_iter(garbage.extract_if(.., |it| matches!(it, Garbage::Disk(_))));
        for disk in deleted.iter().map(disk_of) {
            let copies = self.store.scan(ObjectId::first_in(disk, Slot(0)), 1);
            let first = copies.first().map(|copy| copy.object).filter(|object| object.disk == disk);
            if let Some((auditor, object)) = self.older_writers.auditor().zip(first) {
                auditor.audit(vec![object]).await;
            }
        }
        if !self.older_writers.may_change(garbage.iter().map(disk_of)).await {
            garbage.clear();
        }
        garbage
    }
}
