//! Carrying on from a log that may have lost its end, as after a restore, a salvage or what looks like a power cut.
//!
//! The branch is one record. [`Meta::ready_for`](kelpie_inode::Meta::ready_for) does the rest, whenever the tail is folded.

use bytes::Bytes;
use kelpie_inode::{Action, LostHolds, Op};
use kelpie_log::{Deposed, Payload, Replay, Writer};
use kelpie_node_api::PATIENCE;
use kelpie_types::{Branch, DiskId, codec};

use crate::ownership::format9::{finish_leap, has_unfinished_salvage};
use crate::session::Session;
use crate::{Gateway, Settle, timeouts};

/// On record, so that whoever is the writer next knows too, even if this one can't replay the log.
pub(crate) async fn branch_if_due(
    gateway: &Gateway,
    writer: &Writer,
    replay: &mut Replay,
) -> Result<(), Deposed> {
    finish_leap(writer, replay).await?;
    let record = |is_salvage| {
        let action = Action::Branch { branch: Branch(gateway.rt().random().max(1)), is_salvage };
        Payload { head: codec::encode(&Op::act(0, action)), body: Bytes::new() }
    };
    if replay.must_branch {
        let is_salvage = replay.salvage.is_some_and(|it| !it.only_follows_restore);
        writer.record_branch(record(is_salvage), replay).await
    } else if has_unfinished_salvage(replay) {
        let record = record(false);
        replay.records.push((writer.append(record.clone()), record));
        writer.commit(writer.last()).await
    } else {
        Ok(())
    }
}

impl Session {
    /// Gives new holds to the clones whose holds were in lost records. Until then the disk frees nothing that it had.
    /// It never returns.
    pub async fn recover_holds(&self, gateway: &Gateway) {
        while self.head().may_lack_holds() {
            let commands = self.head().recent.count();
            let found = self.clones_without_holds(gateway).await;
            // A clone that let go meanwhile would never do so again.
            match found.filter(|_| self.head().recent.count() == commands) {
                Some(clones) => {
                    for clone in clones.into_iter().filter(|&clone| !self.has_hold_for(clone)) {
                        self.append_action(Action::RecoverHold { clone });
                    }
                    self.append_action(Action::HoldsRecovered);
                }
                None => self.rt.sleep(self.rt.jitter(timeouts::CLONES_RETRY)).await,
            }
        }
        std::future::pending().await
    }

    fn has_hold_for(&self, clone: DiskId) -> bool {
        self.head().snapshots.iter().any(|it| it.holds.contains(&clone))
    }

    async fn clones_without_holds(&self, gateway: &Gateway) -> Option<Vec<DiskId>> {
        let (disk, mut found) = (self.head().disk, Vec::new());
        let follows_loss = self.head().branches.lost_holds == LostHolds::OfAnyClones;
        let clones = match follows_loss {
            true => gateway.clones_of(disk).await?,
            false => gateway.node()?.listed_clones(disk).await?,
        };
        for summary in clones.into_iter().filter(|clone| !self.has_hold_for(DiskId(clone.id))) {
            let clone = DiskId(summary.id);
            // After a loss, the clone's log may never answer again.
            let has_let_go = summary.parent.is_none()
                && gateway.has_let_go(clone).await.or(follows_loss.then_some(false))?;
            found.extend((!has_let_go).then_some(clone));
        }
        Some(found)
    }
}

impl Gateway {
    /// Whether a flattened clone needs nothing of its parent, even for a replay of its log. One that still does will
    /// say so when it no longer does.
    async fn has_let_go(&self, clone: DiskId) -> Option<bool> {
        let meta = self.describe_log(clone, Settle::IfPossible, self.rt().now() + PATIENCE).await.ok()?.meta;
        Some(!meta.needs_parent() && meta.unlisted.is_none())
    }
}
