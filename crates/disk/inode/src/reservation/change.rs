//! `attach`, `migrate` and `detach`: when each is refused, and what it does.

use kelpie_node_api::{Refusal, Token};
use kelpie_types::Position;
use serde::{Deserialize, Serialize};

use super::{Outage, Part, Reservation, Socket};
use crate::Verdict;

/// A token in one of these is new, and is used only if the command makes a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReservationChange {
    Attach(Application),
    Migrate { to: String, token: Token, socket: Option<Socket> },
    Detach { node: String, force: bool },
}

/// A request for a reservation. A setting that isn't given stays as it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub token: Token,
    pub ticket: u64,
    pub disk_name: String,
    pub node: String,
    pub owner: Option<String>,
    pub socket: Option<Socket>,
    pub outage: Option<Outage>,
    pub force: bool,
}

impl Reservation {
    pub(super) fn new(application: &Application, position: Position, outage: Outage) -> Self {
        Self {
            id: position,
            ticket: application.ticket,
            disk_name: application.disk_name.clone(),
            owner: application.owner.clone(),
            outage,
            parts: vec![Part::new(position, &application.node, application.token, None)],
            last_attached: None,
            moves: 0,
            legacy: Default::default(),
        }
    }

    /// Whether the application is this reservation's own VM asking again. Without an owner, nothing
    /// tells that from a second VM on the same host.
    pub fn is_repeated_by(&self, application: &Application) -> bool {
        let is_same_owner = self.owner.is_some() && self.owner == application.owner;
        let has_part = self.live_parts().any(|part| part.node == application.node);
        is_same_owner && has_part && !application.force
    }

    /// Whether all that is left is an ended source at the application's node. No VM can be using that.
    fn is_renewed_by(&self, application: &Application) -> bool {
        let is_stranger =
            self.owner.is_some() && application.owner.is_some() && self.owner != application.owner;
        let is_vacant = matches!(&self.parts[..], [only] if only.is_ended && only.node == application.node);
        is_vacant && !is_stranger && !application.force
    }

    /// Whether a migration to the node would be to a third, or back to a source that has yet to be detached.
    ///
    /// That source needn't have ended: a guest can arrive without writing. Its way back would then have the parts'
    /// roles reversed, so that a write by the QEMU that it had left would end the one that it runs in.
    fn has_no_place_for(&self, node: &str) -> bool {
        matches!(&self.parts[..], [_, destination] if destination.node != node)
    }

    pub(super) fn set_socket(&mut self, node: &str, socket: &Option<Socket>) {
        let part =
            self.parts.iter_mut().find(|part| part.node == node).expect("the node has its part by now");
        part.socket = socket.clone().or(part.socket.take());
    }

    pub(super) fn without_part_at(mut self, node: &str) -> Option<Self> {
        self.parts.retain(|part| part.node != node);
        (!self.parts.is_empty()).then_some(self)
    }
}

impl ReservationChange {
    pub fn node(&self) -> &str {
        let (Self::Attach(Application { node, .. })
        | Self::Migrate { to: node, .. }
        | Self::Detach { node, .. }) = self;
        node
    }

    pub fn socket(&self) -> Option<&Socket> {
        match self {
            Self::Attach(Application { socket, .. }) | Self::Migrate { socket, .. } => socket.as_ref(),
            Self::Detach { .. } => None,
        }
    }

    pub fn is_forced(&self) -> bool {
        matches!(self, Self::Attach(Application { force: true, .. }) | Self::Detach { force: true, .. })
    }

    pub(crate) fn vet(&self, reservation: Option<&Reservation>) -> Result<Verdict, Refusal> {
        match (self, reservation) {
            (Self::Attach(it), Some(held))
                if !(it.force || held.is_repeated_by(it) || held.is_renewed_by(it)) =>
            {
                Err(held.refusal())
            }
            (Self::Migrate { .. }, None) => Err(Refusal::NotReserved),
            (Self::Migrate { to, .. }, Some(held)) if held.has_no_place_for(to) => {
                Err(Refusal::Migrating { from: held.parts[0].node.clone(), to: held.parts[1].node.clone() })
            }
            (Self::Migrate { .. }, Some(held)) if held.live_parts().next().is_none() => {
                Err(Refusal::ExportEnded)
            }
            (Self::Detach { node, .. }, _) if reservation.and_then(|held| held.part_at(node)).is_none() => {
                Ok(Verdict::AlreadyDone)
            }
            _ => Ok(Verdict::Append),
        }
    }

    /// The reservation after this change, which has been vetted. `outage` is the disk's setting so far.
    pub(super) fn apply(
        &self,
        before: Option<Reservation>,
        position: Position,
        outage: Outage,
    ) -> Option<Reservation> {
        match self {
            Self::Attach(application) => {
                let mut reservation = match before {
                    Some(held) if held.is_repeated_by(application) => held,
                    Some(ended) if ended.is_renewed_by(application) => {
                        let mut renewed = Reservation::new(application, position, outage);
                        renewed.set_socket(&application.node, &ended.parts[0].socket);
                        Reservation { owner: application.owner.clone().or(ended.owner), ..renewed }
                    }
                    _ => Reservation::new(application, position, outage),
                };
                reservation.outage = application.outage.unwrap_or(outage);
                reservation.set_socket(&application.node, &application.socket);
                Some(reservation)
            }
            Self::Migrate { to, token, socket } => {
                let mut reservation = before.expect("a migration is vetted before it is appended");
                // Only the upgrade from format 9 ends a destination.
                let ended = reservation.parts.pop_if(|part| part.node == *to && part.is_ended);
                if reservation.part_at(to).is_none() {
                    reservation.parts.push(Part::new(position, to, *token, ended.and_then(|it| it.socket)));
                }
                assert!(reservation.parts.len() <= 2, "a third part is refused before it is appended");
                reservation.set_socket(to, socket);
                Some(reservation)
            }
            Self::Detach { node, .. } => {
                before.expect("a detach is vetted before it is appended").without_part_at(node)
            }
        }
    }
}
