//! Mending rot in the file from other keepers' copies, before a start or a takeover can meet it.
//!
//! A keeper that drops a damaged body loses its seat, and three that did so together would stop a log that two
//! others have whole. So nothing here drops anything, at either end: a body is replaced by its like, or stays damaged.

use std::rc::Rc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kelpie_types::NodeId;
use kelpie_wal::{Condition, Key};

use super::Keeper;
use super::kept::MARK;
use crate::messages::{BodyId, ReadBody};

const BODIES_AT_ONCE: usize = 8;

impl Keeper {
    /// Reads all of the file back, and begins to mend what is damaged. Says whether it was found sound.
    pub async fn scrub(&self) -> bool {
        let outcome = self.wal.reread().await;
        self.reread_failed.set(outcome.is_err());
        let condition = match outcome {
            Ok(condition) => condition,
            Err(error) => {
                tracing::warn!(%error, "the keeper's files can't be reread just now");
                return false;
            }
        };
        let is_sound = condition == Condition::Sound;
        match (self.has_rot.replace(!is_sound), is_sound) {
            (false, false) => tracing::warn!("the keeper's files are damaged; mending them"),
            (true, true) => tracing::info!("the keeper's files are mended"),
            _ => {}
        }
        if let Condition::Ruined(keys) = condition {
            stream::iter(keys).for_each_concurrent(BODIES_AT_ONCE, |key| self.mend(key)).await;
            self.wal.sync().await;
        }
        is_sound
    }

    /// Whether the file has damage that is yet to be mended.
    pub fn has_rot(&self) -> bool {
        self.has_rot.get() || self.wal.has_met_bad_sector()
    }

    /// Whether the last reread failed, so that the file may have any damage.
    pub fn reread_failed(&self) -> bool {
        self.reread_failed.get()
    }

    async fn mend(&self, key: Key) {
        let Some(id) = self.body_id(key) else { return };
        for node in self.other_keepers(key) {
            let reply = self.peers.call(node, ReadBody(id)).await;
            if self.body_id(key) != Some(id) {
                return;
            }
            if let Ok(Some(body)) = reply
                && self.wal.mend(key, body).await
            {
                return;
            }
        }
    }

    fn other_keepers(&self, key: Key) -> Vec<NodeId> {
        let (logs, view) = (self.logs.borrow(), self.peers.view());
        let roster = logs.get(&key.log).and_then(|kept| kept.duty.roster.as_ref());
        let nodes = roster.iter().flat_map(|roster| roster.all_seats()).map(|seat| seat.node);
        nodes.filter(|&node| node != self.peers.me() && view.is_up(node)).collect()
    }

    fn body_id(&self, Key { log, position }: Key) -> Option<BodyId> {
        let logs = self.logs.borrow();
        let kept = logs.get(&log)?;
        let (position, author, is_mark) = match position {
            MARK => kept.mark.map(|mark| (mark.through, mark.author, true))?,
            _ => (position, kept.records.get(&position)?.author, false),
        };
        Some(BodyId { log, position, author, is_mark })
    }

    pub(super) async fn read_body(self: Rc<Self>, _: NodeId, ReadBody(id): ReadBody) -> Option<Bytes> {
        let key = Key { log: id.log, position: if id.is_mark { MARK } else { id.position } };
        let has_it = || (self.body_id(key) == Some(id)).then_some(());
        has_it()?;
        let body = self.wal.peek(key).await?;
        // It may have been replaced during the read.
        has_it().map(|()| body)
    }
}
