//! Carrying on from a log that has lost committed records.
//!
//! Holders may have blocks and pages from those. So the objects that exist take no more writes, not even
//! the tail's, and the log leaps past every position that was lost before it takes any.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_front::PATIENCE;
use kelpie_inode::{Action, Op};
use kelpie_log::{Deposed, Payload, Replay, Writer};
use kelpie_types::{DiskId, codec};

use super::session::{Base, Session};
use crate::{Gateway, Settle};

const CLONES_RETRY: Duration = Duration::from_secs(2);

/// On record, so that whoever is the writer next knows too, even if this one can't replay the log.
pub(super) async fn record_salvage(writer: &Writer, replay: &mut Replay) -> Result<(), Deposed> {
    let Some(salvage) = replay.salvage else { return Ok(()) };
    let op = Op::act(
        0,
        Action::Salvaged { leap: salvage.leap(), only_follows_restore: salvage.only_follows_restore },
    );
    writer.record_salvage(Payload { head: codec::encode(&op), body: Bytes::new() }, replay).await
}

impl Session {
    /// Until it has, the disk can be read and commanded, but not written.
    pub fn must_leap(&self) -> bool {
        let head = self.head.borrow();
        head.salvaged.as_ref().is_some_and(|it| self.writer.last() < it.first_new_position())
            && !head.is_dead()
    }

    /// Only for a session that nobody else has yet.
    ///
    /// Makes a checkpoint and leaps, unless the checkpoint needs something that can't be read. That
    /// may be gone for good, and the operator must still be able to copy the rest out and delete the disk.
    /// The same goes for a checkpoint that finds no room.
    pub async fn try_to_leap(&self, gateway: &Gateway) -> Result<(), Deposed> {
        if !self.can_fold(gateway).await? {
            return Ok(());
        }
        while !self.writer.is_trimmed() {
            self.while_writer(self.checkpoint(gateway)).await??;
            if self.out_of_space.get() && self.has_unfolded_salvage() {
                return Ok(());
            }
        }
        let distance = self.head.borrow().salvaged.as_ref().expect("only a salvaged log leaps").leap;
        self.writer.leap(distance).await?;
        // The checkpoint has moved the tail's writes and snapshots to positions that were skipped.
        let meta = self.base.borrow().meta.clone();
        self.head.replace(meta.clone());
        self.base.replace(Rc::new(Base { meta, through: self.writer.last() }));
        Ok(())
    }

    /// If not, a checkpoint has moved the tail past the leap already, and no command may come before the leap.
    fn has_unfolded_salvage(&self) -> bool {
        self.tail.borrow().iter().any(|step| matches!(step.op.action(), Some(Action::Salvaged { .. })))
    }

    /// Whether all that a checkpoint needs can be read.
    pub(super) async fn can_fold(&self, gateway: &Gateway) -> Result<bool, Deposed> {
        let (base, steps) = (self.base.borrow().clone(), Vec::from(self.tail.borrow().clone()));
        self.writer.commit(self.writer.last()).await?;
        Ok(matches!(self.fold_and_load(gateway, &base, &steps).await, Ok(Some(_))))
    }

    /// Gives the clones whose holds a salvage has lost new ones. Until then the disk frees nothing that it had.
    /// It never returns.
    pub async fn recover_holds(&self, gateway: &Gateway) {
        while self.head.borrow().may_lack_holds() {
            let commands = self.head.borrow().recent.count();
            // A clone that let go meanwhile would never do so again.
            match self.clones_without_holds(gateway).await {
                Some(clones) if self.head.borrow().recent.count() == commands => {
                    clones.into_iter().for_each(|clone| self.append_action(Action::RecoverHold { clone }));
                    self.append_action(Action::HoldsRecovered);
                }
                _ => self.rt.sleep(self.rt.jitter(CLONES_RETRY)).await,
            }
        }
        std::future::pending().await
    }

    async fn clones_without_holds(&self, gateway: &Gateway) -> Option<Vec<DiskId>> {
        let (disk, mut found) = (self.head.borrow().disk, Vec::new());
        for summary in gateway.clones_of(disk).await? {
            let clone = DiskId(summary.id);
            if self.head.borrow().snapshots.iter().any(|it| it.holds.contains(&clone)) {
                continue;
            }
            let has_let_go = summary.parent.is_none() && gateway.has_let_go(clone).await;
            found.extend((!has_let_go).then_some(clone));
        }
        Some(found)
    }
}

impl Gateway {
    /// Whether a flattened clone is known to need nothing of its parent, even for a replay of its log.
    async fn has_let_go(&self, clone: DiskId) -> bool {
        let description = self.describe_log(clone, Settle::IfPossible, self.rt().now() + PATIENCE).await;
        description.is_ok_and(|it| !it.meta.needs_parent() && it.meta.unlisted.is_none())
    }
}
