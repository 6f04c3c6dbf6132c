//! Reservations as folder format 9 stored them, and the records that it logged. Nothing writes these any more.
//!
//! There, all parts had one token, and a disk could answer writes before they were saved. The result of reading
//! them must be the same whether a change is found in a checkpoint or in a record, since keepers differ in that.
//!
//! | Format 9 had                                | Now                                                          |
//! |---------------------------------------------|--------------------------------------------------------------|
//! | one part                                    | it keeps the token                                           |
//! | two parts                                   | the last to write keeps it, or else the source; the other is ended |
//! | a part that was detached by force           | its QEMU has the token too, so the others get another        |
//! | answered writes that may have been lost     | every part is refused, until `attach --force` or `detach`    |
//! | a saved vhost-user VM that may lack pages   | the same                                                     |

mod devices;

use std::collections::BTreeMap;

pub use devices::{DeviceRecordV9, OldDevices};
use kelpie_node_api::Token;
use kelpie_types::{Life, Position};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Application, LastWrite, Outage, Part, Reservation, Server, Socket, mix};
use crate::Meta;

/// What a reservation keeps from that format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Legacy {
    /// An attachment ended while it may have had writes that were answered and not saved.
    writes_lost: bool,
    /// A vhost-user guest can have been saved without its node being asked.
    has_served_device: bool,
    has_new_token: bool,
}

#[derive(Deserialize)]
struct ReservationV9 {
    token: Token,
    ticket: u64,
    disk_name: String,
    owner: Option<String>,
    outage: Outage,
    parts: Vec<PartV9>,
    writes_lost: bool,
    has_served_device: bool,
    last_writer: Option<Position>,
    last_attached: Option<Position>,
    moves: u64,
    forced_out: BTreeMap<String, (u64, bool)>,
}

#[derive(Deserialize)]
struct PartV9 {
    id: Position,
    node: String,
    socket: Option<Socket>,
    last_write: Option<LastWrite>,
    server: Server,
    served_in: u64,
    _listing: Listing,
}

/// What the epoch said of a node, from which that format guessed where an old QEMU might be.
type Listing = (u64, u64, Life);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeV9 {
    Attach {
        token: Token,
        ticket: u64,
        disk_name: String,
        node: String,
        listing: Listing,
        owner: Option<String>,
        socket: Option<Socket>,
        outage: Option<Outage>,
        force: bool,
    },
    Migrate {
        to: String,
        listing: Listing,
        socket: Option<Socket>,
        force: bool,
    },
    Detach {
        node: String,
        force: bool,
    },
}

/// Its first two variants are encoded as that format's `Option` was.
#[derive(Deserialize)]
enum Stored {
    None,
    V9(ReservationV9),
    V10(Reservation),
}

pub(crate) fn serialize<S: Serializer>(held: &Option<Reservation>, to: S) -> Result<S::Ok, S::Error> {
    match held {
        None => to.serialize_unit_variant("Stored", 0, "None"),
        Some(held) => to.serialize_newtype_variant("Stored", 2, "V10", held),
    }
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Reservation>, D::Error> {
    Ok(match Stored::deserialize(from)? {
        Stored::None => None,
        Stored::V9(old) => Some(old.into()),
        Stored::V10(held) => Some(held),
    })
}

impl From<ReservationV9> for Reservation {
    fn from(old: ReservationV9) -> Self {
        let first = old.parts.first().map_or(Position::ZERO, |part| part.id);
        let live = old.last_writer.filter(|&id| old.parts.iter().any(|part| part.id == id)).unwrap_or(first);
        let convert = |part: PartV9| Part {
            is_ended: part.id != live,
            last_write: part.last_write,
            server: part.server,
            served_in: part.served_in,
            ..Part::new(part.id, &part.node, old.token, part.socket)
        };
        let (writes_lost, has_served_device) = (old.writes_lost, old.has_served_device);
        let mut new = Self {
            id: first,
            ticket: old.ticket,
            disk_name: old.disk_name,
            owner: old.owner,
            outage: old.outage,
            parts: old.parts.into_iter().map(convert).collect(),
            last_attached: old.last_attached,
            moves: old.moves,
            legacy: Legacy { writes_lost, has_served_device, has_new_token: false },
        };
        if !old.forced_out.is_empty() {
            new.replace_shared_token();
        }
        new
    }
}

impl Reservation {
    /// The new token must follow from the log alone. It comes from the ticket, which no QEMU was given.
    fn replace_shared_token(&mut self) {
        if !std::mem::replace(&mut self.legacy.has_new_token, true) {
            let mask = u128::from(mix(self.ticket)) << u64::BITS | 1;
            self.parts.iter_mut().for_each(|part| part.token.0 ^= mask);
        }
    }
}

impl ChangeV9 {
    /// Whether it can be applied. It was vetted by that format's rules when it was logged.
    pub(crate) fn fits(&self, reservation: Option<&Reservation>) -> bool {
        let Self::Migrate { to, .. } = self else { return true };
        reservation.is_some_and(|held| !held.is_migrating() || held.part_at(to).is_some())
    }

    fn apply(&self, before: Option<Reservation>, position: Position) -> Option<Reservation> {
        match self.clone() {
            Self::Attach { token, ticket, disk_name, node, owner, socket, outage, force, .. } => {
                let is_repeated = |held: &Reservation| {
                    !force && owner.is_some() && held.owner == owner && held.part_at(&node).is_some()
                };
                let repeated = before.filter(is_repeated);
                let application =
                    Application { token, ticket, disk_name, node, owner, socket, outage, force };
                let mut held =
                    repeated.unwrap_or_else(|| Reservation::new(&application, position, Outage::Fail));
                held.outage = outage.unwrap_or(held.outage);
                held.set_socket(&application.node, &application.socket);
                Some(held)
            }
            Self::Migrate { to, socket, .. } => {
                let mut held = before.expect("it fits");
                if held.part_at(&to).is_none() {
                    // Its first write will give it the token, as will the source's detach.
                    let part = Part::new(position, &to, held.parts[0].token, None);
                    held.parts.push(Part { is_ended: true, ..part });
                }
                held.set_socket(&to, &socket);
                Some(held)
            }
            Self::Detach { node, force } => {
                let mut held = before?.without_part_at(&node)?;
                held.parts[0].is_ended = false;
                if force {
                    held.replace_shared_token();
                }
                Some(held)
            }
        }
    }
}

impl Meta {
    pub(crate) fn change_reservation_v9(&mut self, change: &ChangeV9, position: Position) {
        if !matches!(change, ChangeV9::Detach { node, .. } if !self.reserved_at().contains(node)) {
            self.take_reservation(change.apply(self.reservation.clone(), position));
        }
    }

    fn may_owe_writes(&self) -> bool {
        self.attached.is_some_and(|attached| attached.unflushed_since.is_some())
    }

    /// Whether its VM may believe in writes that are lost. No process that had them outlives the upgrade.
    fn may_lack_answered_writes(&self) -> bool {
        self.reservation.as_ref().is_some_and(|held| held.legacy.writes_lost || self.may_owe_writes())
    }

    /// Whether the reservation's VM must be replaced, since it may believe in lost writes or lack pages.
    pub(super) fn has_spent_reservation(&self) -> bool {
        self.may_lack_answered_writes() || self.old_devices.doubts_saved_guest()
    }

    /// Whether a vhost-user guest might be left believing in lost writes or lost pages, if the reservation ended now.
    pub(crate) fn may_deceive_guest(&self) -> bool {
        let has_served_device = self.reservation.as_ref().is_some_and(|held| held.legacy.has_served_device);
        (has_served_device && self.may_lack_answered_writes()) || self.old_devices.doubts_saved_guest()
    }

    /// The same for a guest that is restored on a clone of a snapshot that is taken now.
    pub(crate) fn may_deceive_clones_guest(&self) -> bool {
        let has_lost = |held: &Reservation| held.legacy.has_served_device && held.legacy.writes_lost;
        self.has_unconfirmed_loss
            || self.old_devices.doubts_saved_guest()
            || self.reservation.as_ref().is_some_and(has_lost)
    }

    pub(crate) fn end_attachment(&mut self) {
        self.note_lost_writes(self.may_lack_answered_writes());
        self.attached = None;
    }

    pub(crate) fn note_lost_writes(&mut self, are_lost: bool) {
        self.reservation.iter_mut().for_each(|held| held.legacy.writes_lost = are_lost);
    }

    pub(crate) fn change_device_v9(&mut self, record: &DeviceRecordV9) {
        self.old_devices.apply(record, self.reservation.as_ref().is_some_and(Reservation::is_migrating));
        self.reservation.iter_mut().for_each(|held| held.legacy.has_served_device |= record.is_start());
    }
}
