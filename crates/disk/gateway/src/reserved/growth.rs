//! Telling a VM's connection that its disk has grown, when it has no attachment from which to learn that.
//!
//! That is so at a migration's destination until its guest's first request.

use std::rc::Rc;

use futures::future::join_all;
use kelpie_inode::{Part, Socket};
use kelpie_node_api::Refusal;
use kelpie_peers::{AnyWay, Call, Kind, policy};
use kelpie_types::{DiskId, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::disk::Disk;
use crate::session::Session;
use crate::{Gateway, timeouts};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HasGrown {
    pub disk: DiskId,
    part: Position,
    size: u64,
    asks_to_reconnect: bool,
}

impl Call for HasGrown {
    const KIND: Kind = Kind::HasGrown;
    type Reply = ();
}

policy!(HasGrown => AnyWay { timeout: timeouts::HAS_GROWN_CALL, silence: timeouts::HAS_GROWN_SILENCE });

impl Gateway {
    pub(crate) async fn note_growth(self: Rc<Self>, _: NodeId, news: HasGrown) {
        let disk = self.disk(news.disk);
        let Some(router) = disk.connection(|pass| pass.part == news.part) else { return };
        router.note_size(news.size);
        if news.asks_to_reconnect {
            disk.ask_to_reconnect();
        }
    }
}

impl Disk {
    /// `size` must be committed. Gives a node that didn't answer.
    pub(crate) async fn announce_size(
        &self,
        session: &Session,
        size: u64,
        asks_to_reconnect: bool,
    ) -> Option<String> {
        let (peers, view) = (&self.gateway.peers, self.gateway.peers.view());
        let held = session.head().reservation.clone()?;
        let attached = session.head().attached.and_then(|it| it.part).filter(|_| self.has_client());
        let tell = async |part: &Part| {
            let node = view.named(&part.node)?.id;
            let news = HasGrown { disk: self.id, part: part.id, size, asks_to_reconnect };
            peers.call(node, news).await.err().map(|_| part.node.clone())
        };
        join_all(held.live_parts().filter(|part| Some(part.id) != attached).map(tell))
            .await
            .into_iter()
            .flatten()
            .next()
    }

    /// A destination's QEMU keeps the size that it was first told, and fails whatever its guest asks for beyond that.
    /// Hanging up doesn't help, since it notices that only once the guest is running there.
    pub(crate) fn object_to_reconnect(&self, session: &Session) -> Option<Refusal> {
        let head = session.head();
        let [from, to] = &head.reservation.as_ref()?.parts[..] else { return None };
        let may_be_on_its_way = !from.is_ended && !matches!(to.socket, Some(Socket::Vhost(_)));
        may_be_on_its_way.then(|| Refusal::Migrating { from: from.node.clone(), to: to.node.clone() })
    }
}
