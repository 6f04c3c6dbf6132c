//! Keeping out a drive that a salvage didn't see.
//!
//! Say that n2 is given up, and a disk's log is salvaged without its last records. n2's drives may have those
//! records' blocks, which recovery would merge over the ones that the disk still names. So may any drive that wasn't
//! serving when the loss was accepted. A node that rejoins screens its copies first, but only those on the drives that
//! it started with. Any other node refuses such a **stray**. It mustn't screen one beside its own drives either: the
//! mover unites their copies first, and its own may be the last good ones.
//!
//! The same blocks do the same harm if they come back before the salvage. So copies that another node had are held
//! back for as long as one may be due.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use kelpie_env::{Local, Runtime};
use kelpie_front::DriveState;
use kelpie_types::{DiskId, NodeId, ObjectId};

use crate::Drives;
use crate::drive::{Drive, Volume};
use crate::opening::Unusable;
use crate::timeouts::SALVAGES_RETRY;

const DISKS_AT_ONCE: usize = 16;

pub trait Salvages {
    /// The number of the last salvage of the disk's log, or 0. It is no less than the count of accepted losses was
    /// then. `None` if too few keepers answer.
    fn last(&self, disk: DiskId) -> Local<'_, Option<u64>>;

    /// Whether the disk's log may need a salvage, or may have had one, beyond those of so many accepted losses.
    fn may_be_due(&self, disk: DiskId, losses_accepted: u64) -> Local<'_, bool>;

    /// Whether the node is up, so that a salvage wouldn't do without it.
    fn is_survivor(&self, node: NodeId) -> Local<'_, bool>;
}

/// The disks that it has copies of.
fn disks_on(volume: &Volume) -> impl Iterator<Item = DiskId> {
    let first_from =
        |disk| Some(volume.store.scan(ObjectId { disk, ..ObjectId::default() }, 1).first()?.object.disk);
    std::iter::successors(first_from(DiskId(0)), move |disk| first_from(DiskId(disk.0.checked_add(1)?)))
}

impl Drives {
    /// A drive that has missed a loss waits for this.
    pub fn set_salvages(&self, salvages: impl Salvages + 'static) {
        self.salvages.get_or_init(|| Box::new(salvages));
        self.changed.notify();
    }

    /// Must come before each [`set_cluster`](Self::set_cluster), which lets drives in.
    pub fn set_losses_accepted(&self, losses_accepted: u64) {
        if self.losses_accepted.replace(losses_accepted) != losses_accepted {
            self.changed.notify();
        }
    }

    /// Must come before the first [`set_cluster`](Self::set_cluster).
    pub fn set_node(&self, node: NodeId) {
        self.node.set(Some(node));
    }

    /// The holder will screen the copies on the drives that are listed now, before it serves any.
    pub fn begin_screening(&self) {
        self.is_being_screened.set(true);
        self.listed()
            .iter()
            .for_each(|drive| drive.will_be_screened.set(drive.state() != DriveState::Removed));
    }

    pub fn end_screening(&self) {
        self.is_being_screened.set(false);
        self.listed().iter().for_each(|drive| drive.will_be_screened.set(false));
        self.changed.notify();
    }

    /// The data directory's path, if its store is stalled. That has no label to show that it missed a loss.
    pub fn stalled_data_store(&self) -> Option<String> {
        let is_stalled = |drive: &Drive| drive.entry().path.is_none() && drive.state() == DriveState::Stalled;
        self.listed().iter().any(|drive| is_stalled(drive)).then(|| self.config.data_path.clone())
    }

    /// Waits until no drive that is open would be a stray at the next start.
    pub async fn until_labels_are_current(&self) {
        let is_current = |drive: &Drive| {
            let losses_seen = drive.volume().and_then(|volume| volume.losses_seen.get());
            losses_seen.is_none_or(|seen| seen >= self.losses_accepted.get())
        };
        self.changed.until(|| self.listed().iter().all(|drive| is_current(drive)).then_some(())).await
    }

    /// Whether it has copies of a disk that was salvaged after the drive had last served. A loss that took no salvage
    /// is no reason to keep it out, and it may have the last copy of a saved write.
    pub(crate) async fn is_stray(&self, volume: &Volume, losses_seen: u64) -> bool {
        let mut judged_as_of = losses_seen;
        while judged_as_of < self.losses_accepted.get() {
            judged_as_of = self.losses_accepted.get();
            let disks = disks_on(volume);
            let salvages =
                stream::iter(disks).map(|disk| self.last_salvage(disk)).buffer_unordered(DISKS_AT_ONCE);
            if salvages.any(async |number| number > losses_seen).await {
                return true;
            }
        }
        false
    }

    /// Comes before any drive serves. A node that screens takes strays, but not beside a drive that has served since.
    pub(crate) async fn halt_strays_beside_newer_drives(&self) {
        if !self.is_being_screened.get() {
            return;
        }
        let open = self.listed().into_iter().filter_map(|drive| drive.volume());
        let with_copies = open.filter(|volume| volume.store.usage().objects > 0);
        let labelled: Vec<_> = with_copies.filter_map(|it| Some((it.losses_seen.get()?, it))).collect();
        let newest = labelled.iter().map(|&(losses_seen, _)| losses_seen).max().unwrap_or(0);
        for (losses_seen, volume) in labelled {
            if losses_seen < newest && self.is_stray(&volume, losses_seen).await {
                volume.scope.halt(&Unusable::Stray.to_string());
            }
        }
    }

    /// Waits until a screening would know of every salvage that the copies here could undo.
    pub async fn until_no_salvage_is_due(&self) {
        let mut settled = BTreeSet::new();
        loop {
            // A drive may have opened meanwhile.
            let open: Vec<_> = self.listed().iter().filter_map(|drive| drive.volume()).collect();
            let disks: BTreeSet<_> = open.iter().flat_map(|volume| disks_on(volume)).collect();
            drop(open);
            if disks.is_subset(&settled) {
                return;
            }
            if self.may_any_salvage_be_due(disks.difference(&settled).copied()).await {
                self.rt.sleep(SALVAGES_RETRY).await;
            } else {
                settled.extend(disks);
            }
        }
    }

    /// Whether it was last served by a node that may be lost, and has copies of a disk that may need a salvage for that.
    pub(crate) async fn is_premature(&self, volume: &Volume, served_by: Option<NodeId>) -> bool {
        let Some(other) = served_by.filter(|_| served_by != self.node.get()) else { return false };
        let salvages = self.changed.until(|| self.salvages.get()).await;
        !salvages.is_survivor(other).await && self.may_any_salvage_be_due(disks_on(volume)).await
    }

    async fn may_any_salvage_be_due(&self, disks: impl Iterator<Item = DiskId>) -> bool {
        let salvages = self.changed.until(|| self.salvages.get()).await;
        let answers = stream::iter(disks).map(|disk| salvages.may_be_due(disk, self.losses_accepted.get()));
        answers.buffer_unordered(DISKS_AT_ONCE).any(async |is_due| is_due).await
    }

    async fn last_salvage(&self, disk: DiskId) -> u64 {
        let salvages = self.changed.until(|| self.salvages.get()).await;
        loop {
            match salvages.last(disk).await {
                Some(number) => return number,
                None => self.rt.sleep(SALVAGES_RETRY).await,
            }
        }
    }

    /// What the label of a drive that is serving should say. An unscreened one must stay a stray to other nodes.
    pub(crate) fn losses_seen_after(&self, before: u64) -> u64 {
        if self.is_being_screened.get() { before } else { self.losses_accepted.get().max(before) }
    }

    /// Likewise, it mustn't pass for a survivor's.
    pub(crate) fn served_by_after(&self, before: Option<NodeId>) -> Option<NodeId> {
        before.filter(|_| self.is_being_screened.get()).or(self.node.get())
    }
}
