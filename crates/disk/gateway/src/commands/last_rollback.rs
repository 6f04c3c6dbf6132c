//! Finding out what a new URL must know of its disk, without delaying its client's takeover.

use std::rc::Rc;

use kelpie_catalog::Fate;
use kelpie_log::TakeoverError;
use kelpie_node_api::Refusal;
use kelpie_peers::{Call, Handling, Kind, UnlessDead, policy};
use kelpie_types::{DiskId, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::disk::Disk;
use crate::messages::{Command, Reply, Request};
use crate::{Gateway, timeouts};

/// [`Command::FindLastRollback`] as a kind of its own, so that slow commands on other disks can't keep it out.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindLastRollback(pub DiskId);

impl Call for FindLastRollback {
    const KIND: Kind = Kind::FindLastRollback;
    const HANDLING: Handling = Request::HANDLING;
    type Reply = Option<Reply>;
}

policy!(FindLastRollback => UnlessDead(timeouts::LAST_ROLLBACK_CALL));

impl Gateway {
    pub(crate) async fn tell_last_rollback(
        self: Rc<Self>,
        from: NodeId,
        FindLastRollback(disk): FindLastRollback,
    ) -> Option<Reply> {
        self.answer(from, Request { disk, command: Command::FindLastRollback }).await
    }
}

impl Disk {
    /// The position of the last rollback, or move to the trash. It tries for as long as the caller waits.
    ///
    /// It seeks the writer as a client does, and not as a command does. So a log whose writer is dead is taken over
    /// here, where it is about to be needed. By way of a keeper, that took two takeovers and over 5 s.
    pub async fn find_last_rollback(self: Rc<Self>) -> Result<Position, Refusal> {
        let (gateway, rt, mut pause) = (&self.gateway, self.gateway.rt(), timeouts::RETRY / 4);
        loop {
            let request = Request { disk: self.id, command: Command::FindLastRollback };
            let reply = match self.acquire().await {
                Ok(session) if session.writer.confirm().await.is_err() => None,
                Ok(_) | Err(TakeoverError::Stopped) => {
                    gateway.clone().answer(gateway.peers.me(), request).await
                }
                Err(TakeoverError::HasWriter { node, .. }) => {
                    gateway.peers.call(node, FindLastRollback(self.id)).await.ok().flatten()
                }
                Err(TakeoverError::Unavailable | TakeoverError::NoRoom) => {
                    let is_deleted =
                        gateway.catalog.fate(self.id, rt.now() + timeouts::RETRY_MAX).await == Ok(Fate::Dead);
                    is_deleted.then_some(Reply::Refused(Refusal::NoSuchDisk))
                }
            };
            match reply {
                Some(Reply::RolledBackAt(position)) => return Ok(position),
                Some(Reply::Refused(refusal) | Reply::Stopped { refusal, .. }) => return Err(refusal),
                _ => rt.sleep(rt.jitter(pause)).await,
            }
            pause = (pause * 2).min(timeouts::RETRY_MAX / 2);
        }
    }
}
