//! Passing a disk's log from one node to another, and who gets to keep it.
//!
//! A gateway with a client keeps its disk for as long as it can reach the keepers. While it is the log's
//! writer it is asked to give way, and refuses. If it has lost the log for a while, as to a keeper that
//! took it for dead, whoever has the log must give it the chance to take it back.

use std::rc::Rc;
use std::time::Duration;

use kelpie_log::Deposed;
use kelpie_peers::CallError;
use kelpie_types::NodeId;

use super::session::Session;
use super::stopped::refusal;
use super::{Disk, SHUTDOWN_PATIENCE};
use crate::Gateway;
use crate::messages::{Reclaim, Yield, Yielded};

/// How long a gateway gets to take its log back, if it had already been trying.
const RECLAIM_TIME: Duration = Duration::from_millis(600);
/// The same, if it didn't know that it had lost it.
const SURPRISED_RECLAIM_TIME: Duration = Duration::from_secs(2);

/// What became of the attachment that a log names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Absentee {
    /// There is none, it is this node's, or it has ended.
    None,
    /// Its gateway still has a client, but can't get the log back.
    CutOff(NodeId),
    Silent,
}

impl Disk {
    /// Lets the node that has the disk attached take the log back, which ends this session.
    pub(super) async fn defer_to_gateway(&self, session: &Session) -> Result<Absentee, Deposed> {
        let (peers, rt) = (&self.gateway.peers, self.gateway.rt());
        let Some(attached) = session.head.borrow().attached.filter(|attached| attached.gateway != peers.me())
        else {
            return Ok(Absentee::None);
        };
        let (gateway, question) = (attached.gateway, Reclaim { disk: self.id, attachment: attached.id });
        // However long it takes, the session mustn't end for want of use meanwhile.
        let asking = peers.call_unless_dead(gateway, question, SURPRISED_RECLAIM_TIME + RECLAIM_TIME);
        session.last_use.set(rt.now() + SURPRISED_RECLAIM_TIME);
        let reply = session.while_writer(asking).await?;
        session.last_use.set(rt.now());
        let absentee = match reply {
            Ok(true) => Absentee::CutOff(gateway),
            // Another node may have its address.
            Ok(false) | Err(CallError::NoSuchNode) => Absentee::None,
            Err(_) => Absentee::Silent,
        };
        if session.writer.is_deposed() { Err(Deposed) } else { Ok(absentee) }
    }
}

impl Gateway {
    /// Tries to get the log back for an attachment, and says whether that still has a guest to serve.
    pub(crate) async fn reclaim(self: Rc<Self>, _: NodeId, request: Reclaim) -> bool {
        let disk = self.disk(request.disk);
        let Some(attachment) = disk.attachment().filter(|attachment| attachment.id == request.attachment)
        else {
            return false;
        };
        let now = self.rt().now();
        let deadline = || attachment.surprised_at.get().map(|at| at + SURPRISED_RECLAIM_TIME);
        // The same question may come by several ways.
        let is_news = disk.live_session().is_some_and(|session| !session.writer.was_found_cut_off());
        if is_news && deadline() < Some(now) {
            attachment.surprised_at.set(Some(now));
        }
        let deadline = deadline().unwrap_or_default().max(now + RECLAIM_TIME);
        let regained = async {
            let next = || if attachment.fenced.get() { Some(None) } else { disk.live_session().map(Some) };
            while let Some(session) = disk.changed.until(next).await
                && session.writer.confirm().await.is_err()
            {}
        };
        let _ = self.rt().deadline(deadline, regained).await;
        !attachment.fenced.get()
    }

    pub(crate) async fn give_way(self: Rc<Self>, _: NodeId, request: Yield) -> Yielded {
        let disk = self.disk(request.disk);
        if let Some(stopped) = disk.stopped() {
            if request.resuming.is_none() {
                return Yielded::Refused(refusal(&stopped));
            }
            // It may well be able to replay what it wrote itself.
            stopped.writer.close().await;
        }
        let Some(session) = disk.live_session() else { return Yielded::Gone };
        let outcome = async {
            let attached = session.head.borrow().attached.map(|attached| attached.id);
            if request.resuming.is_some_and(|id| attached != Some(id)) {
                // The asker ends its attachment on this word, so it mustn't come from a stale session.
                session.writer.confirm().await?;
                return session.commit_commands().await.map(|()| Yielded::Superseded);
            }
            if request.resuming.is_none() || request.cut_off {
                // First come, first served. Or newcomers would take the log from each other for ever,
                // and none keep it for long enough to find that its gateway is dead.
                let is_decided = || disk.arriving.get() == 0 || disk.has_client();
                session.while_writer(disk.changed.until(|| is_decided().then_some(()))).await?;
            }
            loop {
                if !disk.is_vacated().await {
                    return Ok(Yielded::InUse);
                }
                session.writer.commit(session.writer.last()).await?;
                if !disk.has_client() && !session.owes_guest() {
                    session.writer.close().await;
                    return Ok(Yielded::Gone);
                }
            }
        };
        let outcome = self.rt().timeout(SHUTDOWN_PATIENCE, outcome).await;
        outcome.ok().and_then(Result::ok).unwrap_or(Yielded::Gone)
    }
}
