//! A disk's reservation for one VM.
//!
//! It is in the disk's own log, so it holds whether or not any gateway runs, and a change to it is
//! ordered with every write. Everything here is stored, so no type is the API's.
//!
//! | For                                             | See        |
//! |-------------------------------------------------|------------|
//! | parts, their tokens, and what a write ends      | this file  |
//! | `attach`, `migrate` and `detach`                | `change`   |
//! | which of those would let a stale guest in       | `clients`  |
//! | vhost-user relays, and who last wrote           | `relay`    |
//! | what all of those do to the rest of the disk    | `disk`     |
//! | a part that is taken back from a removed node   | `withdrawal` |
//! | settings, as they are stored                    | `settings` |
//! | reservations and records of folder format 9     | `format_9` |

mod change;
mod clients;
mod disk;
pub(crate) mod format_9;
mod relay;
mod settings;
mod withdrawal;

pub use change::{Application, ReservationChange};
pub use clients::Safeguards;
pub use disk::Guests;
use kelpie_node_api::{Refusal, Token};
use kelpie_types::{Life, Position};
pub use relay::{NamedRelay, RelayChange, RelayRecord};
use serde::{Deserialize, Serialize};
pub use settings::{Fault, Outage, Socket};
pub use withdrawal::WITHDRAWAL;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// Tells it from the disk's other reservations.
    id: Position,
    /// The ticket of the command that made it.
    pub ticket: u64,
    /// For a gateway's messages, since it opens the export without the catalog.
    pub disk_name: String,
    pub owner: Option<String>,
    pub outage: Outage,
    /// One, or a migration's source and then its destination.
    pub parts: Vec<Part>,
    /// The part of the newest attachment, and how often that has passed from one part to another.
    last_attached: Option<Position>,
    pub moves: u64,
    legacy: format_9::Legacy,
}

/// One node's right to serve the VM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The record that began it.
    pub id: Position,
    /// A name and not an id, since the VM's host is the same one after its data directory is emptied.
    pub node: String,
    /// Good only at that node, and never given out again. So no QEMU that was cut off can pass for a later one.
    pub token: Token,
    /// The VM has written through the other part. This one serves nothing, and is listed until it is detached.
    pub is_ended: bool,
    pub socket: Option<Socket>,
    pub relay: Option<NamedRelay>,
    /// The VM's newest write through this node. A node that lost the log learns here what it got in.
    pub last_write: Option<LastWrite>,
    pub server: Server,
    /// The newest epoch in which it has been served. In an older one, its name may be another node's.
    pub served_in: u64,
}

/// The process that last attached through a part. Two can run under one name, if the first was only paused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    pub life: Life,
    /// How often that has changed, so that no value comes back.
    changes: u64,
}

impl Server {
    #[must_use]
    pub fn succeeded_by(self, life: Life) -> Self {
        if life == self.life { self } else { Self { life, changes: self.changes.wrapping_add(1) } }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWrite {
    pub attachment: u64,
    pub serial: u64,
}

/// Turns numbers that are close into ones that are not, and no two into the same.
fn mix(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
}

impl Part {
    fn new(id: Position, node: &str, token: Token, socket: Option<Socket>) -> Self {
        Self {
            id,
            node: node.into(),
            token,
            is_ended: false,
            socket,
            relay: None,
            last_write: None,
            server: Server::default(),
            served_in: 0,
        }
    }
}

impl Reservation {
    pub fn part_at(&self, node: &str) -> Option<&Part> {
        self.parts.iter().find(|part| part.node == node)
    }

    pub fn part(&self, id: Position) -> Option<&Part> {
        self.parts.iter().find(|part| part.id == id)
    }

    pub fn live_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| !part.is_ended)
    }

    pub fn is_migrating(&self) -> bool {
        self.parts.len() > 1
    }

    /// Why anybody else is turned away.
    pub fn refusal(&self) -> Refusal {
        Refusal::Reserved { node: self.live_parts().next().unwrap_or(&self.parts[0]).node.clone() }
    }

    fn part_mut(&mut self, id: Position) -> &mut Part {
        self.parts.iter_mut().find(|part| part.id == id).expect("an attachment ends with its part")
    }

    pub(crate) fn note_server(&mut self, id: Position, life: Life, epoch: u64) {
        let part = self.part_mut(id);
        part.server = part.server.succeeded_by(life);
        part.served_in = part.served_in.max(epoch);
        let has_moved = self.last_attached.replace(id).is_some_and(|last| last != id);
        self.moves = self.moves.wrapping_add(has_moved.into());
    }

    /// Whether a write through this part is a destination's first.
    fn is_switched_by_write_through(&self, id: Position) -> bool {
        matches!(&self.parts[..], [source, destination] if destination.id == id && !source.is_ended)
    }

    fn note_write(&mut self, id: Position, write: LastWrite) {
        // Only a record of format 9 comes through an ended part. There the VM could go back and forth.
        if self.is_switched_by_write_through(id) || self.part_mut(id).is_ended {
            self.parts.iter_mut().for_each(|part| part.is_ended = part.id != id);
        }
        self.part_mut(id).last_write = Some(write);
    }
}
