//! The calls that give a VM its disks.

use kelpie_node_api::{Arrival, DiskDetails, Grant, Refusal, ReservationCommand, Ticket, check_export_name};

use super::exchange::Patience;
use super::{Client, ClientError};
use crate::Fault;
use crate::protocol::bodies::Reserve;

impl Client {
    /// Takes a ticket and changes the disk's reservation. Only a detach grants nothing.
    /// For `NAME@SNAP` it only opens or closes sockets.
    pub async fn reserve(
        &self,
        name: &str,
        command: ReservationCommand,
    ) -> Result<Option<Grant>, ClientError> {
        check_export_name(name)?;
        let disk = name.split_once('@').map_or(name, |(disk, _snapshot)| disk);
        let send = async |command: &ReservationCommand| {
            self.with_ticket(disk, |ticket| self.reserve_by(name, command.clone(), ticket)).await
        };
        match (send(&command).await, command) {
            // A node of 0.3.0 asks for no word, and refuses one.
            (
                Err(ClientError::Fault(Fault::UnknownInput { name, .. })),
                ReservationCommand::Migrate { to, socket, machine, managed: true },
            ) if name == "command.managed" => {
                send(&ReservationCommand::Migrate { to, socket, machine, managed: false }).await
            }
            (outcome, _) => outcome,
        }
    }

    pub async fn reserve_by(
        &self,
        name: &str,
        command: ReservationCommand,
        ticket: Ticket,
    ) -> Result<Option<Grant>, ClientError> {
        check_export_name(name)?;
        let target = format!("/v1/disks/{name}/reservation");
        let reply = self.command(target, &Reserve { command, ticket }, Patience::Limited).await?;
        serde_json::from_slice(&reply).map_err(|error| ClientError::Lost { why: error.to_string() })
    }

    /// Sends a command unless the disk isn't the one that is meant. It is looked at after the ticket is taken, so a
    /// rename in between, or a change to the same thing, supersedes the attempt.
    pub async fn if_meant<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        disk: &str,
        is_meant: impl Fn(&DiskDetails) -> bool,
        send: impl Fn(Ticket) -> F,
    ) -> Result<Option<T>, ClientError> {
        let (is_meant, send) = (&is_meant, &send);
        let attempt = |ticket: Ticket| async move {
            let details = self.disk(disk).await.map_err(ClientError::in_change)?;
            if ticket.disk != Some(details.id) {
                return Err(Refusal::Superseded.into());
            }
            if is_meant(&details) { send(ticket).await.map(Some) } else { Ok(None) }
        };
        self.with_ticket(disk, attempt).await
    }

    pub async fn receive(&self, arrival: &Arrival) -> Result<(), ClientError> {
        self.command("/v1/node/arrivals".into(), arrival, Patience::Limited).await.map(drop)
    }
}
