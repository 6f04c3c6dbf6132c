//! The one place where a caller's ticket is checked. Anybody can edit one, and all that follows relies on it.
//!
//! A right goes by the name in the path, but a command goes to the ticket's disk. And whatever a command looks at before
//! it acts holds only because any later change supersedes its ticket, which one with counts from the future escapes.

use kelpie_client::Fault;
use kelpie_node_api::{Control, Refusal, Ticket};

use super::link::Link;

/// It is for the disk that had the name at the check, and no newer than one that was taken then.
#[derive(Clone, Copy)]
pub(super) struct CheckedTicket(Ticket);

impl CheckedTicket {
    /// It must come before any look that a command's right rests on. `export` is `NAME` or `NAME@SNAP`.
    pub async fn new<N: Control>(link: &Link<N>, export: &str, ticket: Ticket) -> Result<Self, Fault> {
        let name = export.split_once('@').map_or(export, |(disk, _snapshot)| disk).to_owned();
        let present = link.ask(|node| async move { node.ticket(&name).await }).await??;
        let refusal = if ticket.name_checksum != present.name_checksum {
            Refusal::WrongTicket
        } else if ticket.disk == present.disk {
            if ticket.disk_seen <= present.disk_seen && ticket.catalog_seen <= present.catalog_seen {
                return Ok(Self(ticket));
            }
            Refusal::Superseded
        } else if ticket.disk.is_none() {
            // It reaches no disk, and may be of the very creation that has taken the name.
            return Ok(Self(ticket));
        } else {
            // Its caller would answer `Superseded` with a new ticket, for whichever disk has the name now.
            Refusal::NoSuchDisk
        };
        Err(kelpie_node_api::Error::from(refusal).into())
    }

    pub fn get(self) -> Ticket {
        self.0
    }
}
