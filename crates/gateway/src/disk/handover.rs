//! Passing a disk's log from one node to another, and who gets to keep it.
//!
//! A gateway with a client keeps its disk for as long as it can reach the keepers. While it has a lease
//! it is asked to give way, and refuses. Without one, as when it rests, anybody can take the log, and
//! must then give the gateway the chance to take it back.

use std::rc::Rc;
use std::time::Duration;

use kelpie_log::{Deposed, LEASE};
use kelpie_peers::CallError;
use kelpie_types::NodeId;

use super::session::Session;
use super::{Disk, RETRY, RETRY_MAX, SHUTDOWN_PATIENCE};
use crate::Gateway;
use crate::messages::{Reclaim, Yield, Yielded};

/// A gateway that answers nothing for this long is taken to be dead.
const GATEWAY_SILENCE: Duration = Duration::from_secs(2);
/// How long a gateway gets to take its log back, if it had already been trying. One that was resting
/// gets as long as a lease lasts.
const RECLAIM_TIME: Duration = Duration::from_millis(600);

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
        let (mut around, deadline) = (false, rt.now() + LEASE + RECLAIM_TIME);
        let absentee = loop {
            session.last_use.set(rt.now());
            let (question, patience) = (question.clone(), deadline - rt.now());
            let reply = match around {
                true => peers.call_around_while_alive(gateway, question, patience, RETRY_MAX).await,
                false => peers.call_while_alive(gateway, question, patience, RETRY_MAX).await,
            };
            let is_hopeless = !peers.view().is_up(gateway) || peers.silence(gateway) >= GATEWAY_SILENCE;
            match reply {
                Ok(true) => break Absentee::CutOff(gateway),
                Ok(false) => break Absentee::None,
                // Another node has its address.
                Err(CallError::NoSuchNode) if !around => break Absentee::None,
                Err(_) if session.writer.is_deposed() || rt.now() >= deadline => break Absentee::Silent,
                Err(_) if around && is_hopeless => break Absentee::Silent,
                Err(_) => rt.sleep(RETRY / 2).await,
            }
            around = !around;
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
        if disk.live_session().is_some_and(|session| session.writer.rouse()) {
            attachment.roused_at.set(Some(self.rt().now()));
        }
        let deadline = attachment.roused_at.get().map(|at| at + LEASE).unwrap_or_default();
        let regained = async {
            let next = || if attachment.fenced.get() { Some(None) } else { disk.live_session().map(Some) };
            while let Some(session) = disk.changed.until(next).await
                && session.writer.lease().await.is_err()
            {}
        };
        let _ = self.rt().deadline(deadline.max(self.rt().now() + RECLAIM_TIME), regained).await;
        !attachment.fenced.get()
    }

    pub(crate) async fn give_way(self: Rc<Self>, _: NodeId, request: Yield) -> Yielded {
        let disk = self.disk(request.disk);
        let Some(session) = disk.live_session() else { return Yielded::Gone };
        let outcome = async {
            session.writer.lease().await?;
            let attached = session.head.borrow().attached.map(|attached| attached.id);
            if request.resuming.is_some_and(|id| attached != Some(id)) {
                return session.commit_commands().await.map(|()| Yielded::Superseded);
            }
            if request.resuming.is_none() {
                // First come, first served. Or newcomers would take the log from each other for ever,
                // and none keep it for long enough to find that its gateway is dead.
                let is_decided = || disk.arriving.get() == 0 || disk.has_client();
                session.while_writer(disk.changed.until(|| is_decided().then_some(()))).await?;
            }
            loop {
                if !disk.is_vacated().await {
                    // A node that is cut off from the keepers has no say, even while its old lease runs.
                    return session.writer.fresh_lease().await.map(|()| Yielded::InUse);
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
