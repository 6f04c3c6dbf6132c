//! What a disk's writer does about a change of reservation, beyond appending it.

use std::rc::Rc;

use futures::future::{join, join_all};
use kelpie_inode::{Action, Part, ReservationChange};
use kelpie_node_api::{Refusal, ReservedExport, Token};
use kelpie_peers::{AnyWay, Call, Kind, UnlessDead, policy};
use kelpie_types::{DiskId, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::disk::Disk;
use crate::session::Session;
use crate::{Gateway, timeouts};

/// Asks a node whether it has a client on a disk.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HasClient {
    pub disk: DiskId,
    /// Its part of a reservation, if only that is of interest.
    pub part: Option<Position>,
    /// That part's, if a QEMU counts although it doesn't have the disk open.
    pub token: Option<Token>,
}

impl Call for HasClient {
    const KIND: Kind = Kind::HasClient;
    type Reply = bool;
}

policy!(HasClient => AnyWay { timeout: timeouts::HAS_CLIENT_CALL, silence: timeouts::HAS_CLIENT_SILENCE });

impl Gateway {
    pub(crate) async fn has_client(self: Rc<Self>, _: NodeId, request: HasClient) -> bool {
        let (is_connected, has_qemu) = join(self.is_connected(&request), self.has_qemu(&request)).await;
        is_connected || has_qemu
    }

    async fn has_qemu(&self, request: &HasClient) -> bool {
        let Some((node, token)) = self.node().zip(request.token) else { return false };
        let export = ReservedExport { disk: request.disk, token };
        if node.has_qemu(export).await {
            self.rt().sleep(timeouts::CLIENT_DEPARTURE).await;
        }
        node.has_qemu(export).await
    }

    async fn is_connected(self: &Rc<Self>, request: &HasClient) -> bool {
        let disk = self.disk(request.disk);
        let Some(part) = request.part else { return disk.has_client() };
        let has_left = || disk.connection(|pass| pass.part == part).is_none().then_some(());
        if self.rt().timeout(timeouts::CLIENT_DEPARTURE, disk.changed.until(has_left)).await.is_err() {
            return true;
        }
        // The other node's reads keep the attachment for a moment longer.
        let is_vacant = || has_left().filter(|()| !disk.has_client());
        self.rt().timeout(timeouts::ATTACHMENT_DEPARTURE, disk.changed.until(is_vacant)).await.is_err()
    }
}

impl Disk {
    /// Why the action may not go ahead, if it is a detach that would need `--force`.
    pub(crate) async fn object_to_detach(&self, session: &Session, action: &Action) -> Option<Refusal> {
        let Action::Reservation(ReservationChange::Detach { node, force: false }) = action else {
            return None;
        };
        let held = session.head().reservation.clone()?;
        let part = held.part_at(node)?;
        // A migration leaves a stopped QEMU at one of its two nodes. At the only one, that is the VM's own.
        let token = (!held.is_migrating()).then_some(part.token);
        match self.has_client_at(part, token).await {
            None => Some(Refusal::NodeSilent { node: node.clone() }),
            Some(has_client) => has_client.then(|| Refusal::InUse { node: node.clone() }),
        }
    }

    /// `None` if the part's node doesn't answer.
    async fn has_client_at(&self, part: &Part, token: Option<Token>) -> Option<bool> {
        let peers = &self.gateway.peers;
        let node = peers.view().named(&part.node)?.id;
        let question = HasClient { disk: self.id, part: Some(part.id), token };
        peers.call(node, question).await.ok()
    }

    /// Why a disk may not be deleted whose log can't say where it is attached. That may be at any member.
    pub(crate) async fn object_to_blind_delete(&self) -> Option<Refusal> {
        let (peers, view) = (&self.gateway.peers, self.gateway.peers.view());
        let question = HasClient { disk: self.id, part: None, token: None };
        let calls = view
            .everybody()
            .map(|it| peers.call(it.id, question.clone().with(UnlessDead(2 * timeouts::HAS_CLIENT_SILENCE))));
        let mut silent = Vec::new();
        for (member, reply) in view.everybody().zip(join_all(calls).await) {
            match reply {
                Ok(true) => return Some(Refusal::InUse { node: member.name.clone() }),
                Ok(false) => {}
                Err(_) => silent.push(member.name.as_str()),
            }
        }
        silent.sort_unstable();
        let why = format!(
            "the disk is stopped, and may still have a client at a node that doesn't answer; bring it back or, if it \
             is gone for good, run `kelpie member remove {}`",
            silent.join(" ")
        );
        (!silent.is_empty()).then_some(Refusal::Unsafe { why })
    }

    /// Follows the append of a change at once, so that no write of an ended attachment comes after it.
    pub(crate) fn obey_reservation(&self, session: &Session) {
        let attached = session.head().attached.map(|attached| attached.id);
        if self.attachment().is_some_and(|attachment| Some(attachment.id) != attached) {
            self.fence("an operator ended its attachment");
        }
        self.changed.notify();
    }
}
