//! Carrying on from a log that has lost committed records.
//!
//! Holders may have blocks and pages from those. So the objects that exist take no more writes, and
//! the log leaps past every position that was lost before it takes any.

use bytes::Bytes;
use kelpie_inode::{Action, Op, fold};
use kelpie_log::{Deposed, Payload, Replay, Writer};
use kelpie_types::codec;

use super::session::Session;
use crate::Gateway;

/// On record, so that whoever is the writer next knows too, even if this one can't replay the log.
pub(super) fn note_salvage(writer: &Writer, replay: &mut Replay) {
    let payload = Payload { head: codec::encode(&Op::act(0, Action::Salvaged)), body: Bytes::new() };
    replay.records.push((writer.append(payload.clone()), payload));
}

impl Session {
    /// Until it has, the disk can be read and commanded, but not written.
    pub fn must_leap(&self) -> bool {
        let head = self.head.borrow();
        head.salvaged.is_some_and(|position| !self.writer.has_leapt_since(position)) && !head.is_dead()
    }

    /// Makes a checkpoint and leaps, unless the checkpoint needs something that can't be read. That
    /// may be gone for good, and the operator must still be able to copy the rest out and delete the disk.
    pub async fn try_to_leap(&self, gateway: &Gateway) -> Result<(), Deposed> {
        self.writer.commit(self.writer.last()).await?;
        let (base, steps) = (self.base.borrow().clone(), Vec::from(self.tail.borrow().clone()));
        let Ok(mut folded) = fold(&base.meta, &steps, gateway).await else { return Ok(()) };
        if !self.load_inherited(gateway, &mut folded.data).await {
            return Ok(());
        }
        while !self.writer.is_trimmed() {
            self.while_writer(self.checkpoint(gateway)).await??;
        }
        self.writer.leap().await
    }
}
