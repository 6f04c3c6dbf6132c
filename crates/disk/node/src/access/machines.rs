//! `--machine`: which kind of guest a vhost-user socket serves. Only the socket's own node keeps that, beside the socket.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_epoch::Feature;
use kelpie_gateway::Settle;
use kelpie_inode::Socket;
use kelpie_node_api::{Error, Machine, Refusal, ReservedExport};
use kelpie_peers::{AnyWay, Call, Handling, Kind, policy};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::access::sockets::Sockets;
use crate::wiring::context::Context;

/// Declares the machine of the socket that serves an export, if one is given, and asks what is declared.
#[derive(Clone, Serialize, Deserialize)]
struct DeclareMachine {
    export: String,
    machine: Option<Machine>,
}

impl Call for DeclareMachine {
    const KIND: Kind = Kind::DeclareMachine;
    const HANDLING: Handling = Handling::Long;
    type Reply = Result<Option<Machine>, String>;
}

policy!(DeclareMachine => AnyWay { timeout: Duration::from_secs(4), silence: Duration::from_secs(1) });

/// Passes declarations of machines to the node that has the socket.
pub(crate) struct Machines {
    cx: Rc<Context>,
    sockets: Rc<Sockets>,
}

impl Machines {
    pub fn new(cx: &Rc<Context>, sockets: &Rc<Sockets>) -> Rc<Self> {
        let this = Rc::new(Self { cx: cx.clone(), sockets: sockets.clone() });
        cx.peers.serve(&this, Self::declare_own_machine);
        this
    }

    async fn declare_own_machine(
        self: Rc<Self>,
        _: NodeId,
        DeclareMachine { export, machine }: DeclareMachine,
    ) -> Result<Option<Machine>, String> {
        self.sockets.listeners()?.declare(&export, machine)
    }

    /// A node of 0.3.0 keeps no declarations, so it has none, and isn't told.
    async fn call_about_machine(&self, node: &str, call: DeclareMachine) -> Result<Option<Machine>, String> {
        let view = self.cx.peers.view();
        let Some(id) =
            view.named(node).map(|it| it.id).filter(|&id| view.node_supports(id, Feature::Machines))
        else {
            return Ok(None);
        };
        self.cx.peers.call(id, call).await.map_err(|error| error.to_string())?
    }

    /// For a socket that is open. So a failure leaves the command half done, and a repeat finishes it.
    pub async fn declare(&self, node: &str, export: &str, machine: Option<Machine>) -> Result<(), Error> {
        if machine.is_some() {
            let call = DeclareMachine { export: export.into(), machine };
            self.call_about_machine(node, call).await.map_err(|cause| {
                tracing::warn!(node, cause, "cannot declare a guest's machine");
                Error::Unknown
            })?;
        }
        Ok(())
    }

    /// What is declared for the guest that is to move to `to`: there, if this is a repeat, or else at its source.
    pub async fn of_migrant(
        &self,
        disk: DiskId,
        to: &str,
        deadline: Instant,
    ) -> Result<Option<Machine>, Error> {
        let reservation = self.cx.gateway.describe(disk, Settle::No, deadline).await?.meta.reservation;
        let mut parts = reservation.map(|held| held.parts).unwrap_or_default();
        parts.retain(|part| matches!(part.socket, Some(Socket::Vhost(_))) && !part.is_ended);
        parts.sort_by_key(|part| part.node != to);
        for part in parts {
            let call =
                DeclareMachine { export: ReservedExport { disk, token: part.token }.name(), machine: None };
            let declared = self.call_about_machine(&part.node, call).await.map_err(|cause| {
                let why = format!(
                    "node {} can't say what machine the guest is: {cause}; give --machine",
                    part.node
                );
                Refusal::BadSocket { why }
            })?;
            if declared.is_some() {
                return Ok(declared);
            }
        }
        Ok(None)
    }
}
