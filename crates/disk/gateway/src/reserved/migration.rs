//! What the two nodes of a migration ask of each other.
//!
//! Both serve the disk until the destination writes, and one is the writer. The other sends it reads, so that a
//! destination which only looks at the disk never stalls the running VM. Writes are never forwarded, since one that
//! was delayed on its way could land on a later one.

use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{Lane, race};
use kelpie_node_api::{BLOCK_SIZE, Volume};
use kelpie_peers::{Call, Handling, Kind, Untimed, WhileAlive, policy};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use super::Pass;
use super::router::Router;
use crate::io::read::Asker;
use crate::{Gateway, timeouts};

const FORWARDED_READ_MAX: u64 = 1 << 20;

/// A read for the writer to make. One of no bytes only confirms that the sender's pass is good.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ForwardedRead {
    pub disk: DiskId,
    pass: Pass,
    offset: u64,
    length: u64,
    /// The sender is dismissing its guests, and has lifted its own limits.
    is_stopping: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ForwardedReply {
    parts: Vec<Bytes>,
    /// The disk's limits are holding other requests back, so the sender's queue is no outage.
    is_throttled: bool,
}

impl Call for ForwardedRead {
    const KIND: Kind = Kind::ForwardedRead;
    const HANDLING: Handling = Handling::Cancellable;
    /// `None` sends the caller to look for the writer again, and to learn there if its export has ended.
    type Reply = Option<ForwardedReply>;

    fn lane(&self) -> Lane {
        Lane::Guest
    }

    fn is_well_formed(&self) -> bool {
        self.length <= FORWARDED_READ_MAX
    }
}

policy!(ForwardedRead => WhileAlive { timeout: timeouts::FORWARDED_READ_CALL, silence: timeouts::WRITER_SILENCE });

/// Asks the writer whether the disk's limits are why it has yet to answer.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct IsThrottled {
    pub disk: DiskId,
    pass: Pass,
}

impl Call for IsThrottled {
    const KIND: Kind = Kind::IsThrottled;
    type Reply = bool;
}

policy!(IsThrottled => Untimed(timeouts::WRITER_SILENCE));

/// Asks the writer to finish what it is doing, and to let the log be taken.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HandOver {
    pub disk: DiskId,
    pass: Pass,
}

impl Call for HandOver {
    const KIND: Kind = Kind::HandOver;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = ();
}

policy!(HandOver => WhileAlive { timeout: 2 * timeouts::HAND_OVER_DRAIN, silence: timeouts::WRITER_SILENCE });

impl Router {
    pub(super) async fn read_at(&self, writer: NodeId, offset: u64, length: usize) -> Option<Vec<Bytes>> {
        let (mut start, end) = (offset, offset + length as u64);
        let mut parts = Vec::new();
        loop {
            // Cut between blocks, so that each is read in one instant.
            let cut = end.min(start - start % BLOCK_SIZE + FORWARDED_READ_MAX);
            let gateway = &self.disk.gateway;
            let (lifting, is_stopping) = (gateway.lifting_limits.notified(), gateway.are_limits_lifted.get());
            let (disk, pass) = (self.disk.id, self.pass);
            let request = ForwardedRead { disk, pass, offset: start, length: cut - start, is_stopping };
            let call = gateway.peers.call(writer, request);
            let call = race(call.map(Result::ok), Box::pin(self.until_down(writer)).map(|()| None));
            let answer = self.in_time(gateway.rt().now(), call).map(Some);
            // The writer may be holding it back, so it is sent again.
            let Some(answer) = race(answer, lifting.map(|()| None)).await else { continue };
            let reply = answer???;
            self.is_writer_throttled.set(reply.is_throttled);
            parts.extend(reply.parts);
            if cut == end {
                return Some(parts).filter(|parts| parts.iter().map(Bytes::len).sum::<usize>() == length);
            }
            start = cut;
        }
    }

    /// A node that is marked down may still answer pings, as when it loses only large messages.
    async fn until_down(&self, writer: NodeId) {
        let peers = &self.disk.gateway.peers;
        let mut views = peers.views();
        while peers.view().is_up(writer) {
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Returns if this node is stopping, and is kept waiting by the limits at another. It can't lift those, nor may a read
    /// pass the writes that they hold. So the read goes unanswered, and its client repeats it after the restart.
    pub(super) async fn until_stop_is_held_up(&self) {
        let gateway = &self.disk.gateway;
        if !gateway.are_limits_lifted.get() {
            gateway.lifting_limits.notified().await;
        }
        loop {
            gateway.rt().sleep(timeouts::STOP_BEHIND_LIMITS).await;
            if self.local().is_none() && self.is_throttled() {
                return;
            }
        }
    }

    pub(super) async fn confirm_at(&self, writer: NodeId) -> Option<()> {
        self.read_at(writer, 0, 0).await.map(drop)
    }

    pub(super) async fn ask_if_throttled(&self, writer: NodeId) {
        let request = IsThrottled { disk: self.disk.id, pass: self.pass };
        let reply = self.disk.gateway.peers.call(writer, request).await;
        self.is_writer_throttled.set(reply.unwrap_or(false));
    }

    /// Whether it worked shows when this node tries for the log.
    pub(super) async fn ask_for_log(&self, writer: NodeId) {
        let request = HandOver { disk: self.disk.id, pass: self.pass };
        let peers = &self.disk.gateway.peers;
        let _ = peers.call(writer, request).await;
    }
}

/// Holds a connection's new requests back for as long as it lasts.
struct Pause(Rc<Router>);

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.is_handing_over.set(false);
        self.0.changed.notify();
    }
}

impl Gateway {
    /// This node's connection to the reservation that the pass belongs to, if it is the writer's.
    fn counterpart(self: &Rc<Self>, disk: DiskId, pass: Pass) -> Option<Rc<Router>> {
        let disk = self.disk(disk);
        let session = disk.live_session()?;
        let head = session.head();
        pass.find(&head)?;
        disk.connection(|own| own.find(&head).is_some())
    }

    pub(crate) async fn read_for(
        self: Rc<Self>,
        _: NodeId,
        request: ForwardedRead,
    ) -> Option<ForwardedReply> {
        let ForwardedRead { disk, pass, offset, length, is_stopping } = request;
        let asker = if is_stopping { Asker::StoppingNode } else { Asker::OtherNode };
        let router = self.counterpart(disk, pass)?;
        let local = router.local()?;
        let read = async {
            match length {
                0 => local.confirm().await.map(|()| Vec::new()),
                _ => {
                    router.doubts.raise(offset..offset.saturating_add(length));
                    local.read_for(asker, offset, length as usize).await
                }
            }
        };
        // The read keeps the attachment, which mustn't outlive this node's own client.
        let has_left = router.disk.changed.until(|| router.has_ended().then_some(None));
        let parts = race(async { read.await.ok() }, has_left).await?;
        // Only now is this node known to have been the writer since the request came.
        self.counterpart(disk, pass).map(|_| ForwardedReply { parts, is_throttled: local.is_throttled() })
    }

    pub(crate) async fn is_throttled_for(self: Rc<Self>, _: NodeId, request: IsThrottled) -> bool {
        self.counterpart(request.disk, request.pass).is_some_and(|router| router.is_throttled())
    }

    pub(crate) async fn hand_over(self: Rc<Self>, to: NodeId, request: HandOver) {
        let Some(router) = self.counterpart(request.disk, request.pass) else { return };
        if router.is_handing_over.replace(true) {
            return;
        }
        let (pause, rt) = (Pause(router.clone()), self.rt().clone());
        if rt.timeout(timeouts::HAND_OVER_DRAIN, router.until_drained()).await.is_err() {
            return;
        }
        router.let_go();
        if self.events.admit(request.disk, "hand-over").is_some() {
            let to = self.peers.view().name_of(to);
            tracing::info!(disk = router.disk_name, to, "handing the log to the node that the VM writes to");
        }
        let Some(session) = router.disk.live_session() else { return };
        self.rt().spawn(async move {
            let _ = rt.timeout(timeouts::HAND_OVER_TAKEOVER, session.writer.deposed()).await;
            drop(pause);
        });
    }
}
