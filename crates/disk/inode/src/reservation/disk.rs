//! What a reservation means for the rest of a disk's state.

use kelpie_node_api::{Refusal, ReservationInfo, ReservedNode, Token};
use kelpie_types::Position;
use serde::{Deserialize, Serialize};

use super::{LastWrite, Outage, Part, RelayChange, RelayRecord, Reservation, ReservationChange, Socket, mix};
use crate::{Meta, Verdict};

/// What a disk keeps of its clients, whatever becomes of its reservation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guests {
    /// That of its last reservation.
    pub outage: Outage,
    /// The mark that the attachment's writes leave, if a relay has given one.
    pub writer: Option<u64>,
    /// That of the last change. `None` if there has been none since the disk was made or upgraded.
    pub last_writer: Option<u64>,
    /// See [`kelpie_node_api::Volume::relay_writes`]. Format 9 had none, so its tail gives one count from any checkpoint.
    pub relay_writes: u64,
}

impl Meta {
    /// The part that the token opens, unless it has ended.
    pub fn part_for(&self, token: Token) -> Option<&Part> {
        let held = self.reservation.as_ref().filter(|_| !self.has_spent_reservation())?;
        held.live_parts().find(|part| part.token == token)
    }

    /// See [`kelpie_node_api::Volume::last_writer`].
    pub fn last_writer(&self) -> u64 {
        self.guests.last_writer.unwrap_or_else(|| mix(self.disk.0))
    }

    /// See [`kelpie_node_api::DiskDetails::version`].
    pub fn version(&self) -> String {
        format!("{:016x}-{}", self.last_writer(), self.guests.relay_writes)
    }

    /// Whether the VM that was given this token is still the disk's, and so may take it to another host. An owner alone
    /// doesn't show that, since a VM's replacement has the same.
    pub fn is_held_by(&self, owner: &str, token: Token) -> bool {
        let is_owner = self.reservation.as_ref().is_some_and(|held| held.owner.as_deref() == Some(owner));
        is_owner && self.part_for(token).is_some()
    }

    /// Whether the attachment's next write is the first at a migration's destination, and so ends the source.
    pub fn next_write_ends_source(&self) -> bool {
        let part = self.attached.and_then(|attached| attached.part);
        self.reservation
            .as_ref()
            .zip(part)
            .is_some_and(|(held, part)| held.is_switched_by_write_through(part))
    }

    pub fn reservation_info(&self) -> Option<ReservationInfo> {
        let held = self.reservation.as_ref()?;
        let written_over_nbd = self.attached.filter(|it| it.serial != 0 && self.guests.writer.is_none());
        let mut info = held.info();
        for (node, part) in info.nodes.iter_mut().zip(&held.parts) {
            node.is_ended |= self.has_spent_reservation();
            node.relay_fault.take_if(|_| written_over_nbd.is_some_and(|it| it.part == Some(part.id)));
        }
        Some(info)
    }

    pub(crate) fn note_guest_write(&mut self, serial: u64, position: Position) {
        let Some(attached) = &mut self.attached else { return };
        (attached.serial, attached.position) = (serial, position);
        self.guests.last_writer = Some(self.guests.writer.unwrap_or_else(|| mix(attached.id ^ mix(serial))));
        self.guests.relay_writes =
            self.guests.relay_writes.saturating_add(self.guests.writer.is_some().into());
        if let (Some(reservation), Some(part)) = (&mut self.reservation, attached.part) {
            reservation.note_write(part, LastWrite { attachment: attached.id, serial });
        }
    }

    /// The disk's contents may have changed with no write, so no guest that is saved now may be restored on it.
    pub(crate) fn outdate_guests(&mut self, position: Position) {
        self.guests.last_writer = Some(mix(self.last_writer() ^ mix(position.0)));
    }

    pub(crate) fn vet_reservation(&self, change: &ReservationChange) -> Result<Verdict, Refusal> {
        let may_deceive = match change {
            ReservationChange::Attach(application) => {
                !application.force && (self.has_unconfirmed_loss || self.has_spent_reservation())
            }
            ReservationChange::Migrate { .. } => self.has_spent_reservation(),
            ReservationChange::Detach { .. } => false,
        };
        if may_deceive { Err(Refusal::UnconfirmedLoss) } else { change.vet(self.reservation.as_ref()) }
    }

    pub(crate) fn change_reservation(&mut self, change: &ReservationChange, position: Position) {
        // The writer of a stopped disk logs a forced detach without knowing the state.
        if change.vet(self.reservation.as_ref()) == Ok(Verdict::Append) {
            let after = change.apply(self.reservation.clone(), position, self.outage());
            self.take_reservation(after);
            // A salvage that keeps this record loses none that format 9 wrote.
            self.was_writeback = false;
        }
    }

    fn outage(&self) -> Outage {
        self.reservation.as_ref().map_or(self.guests.outage, |held| held.outage)
    }

    /// Takes up what a command has made of the reservation.
    pub(super) fn take_reservation(&mut self, reservation: Option<Reservation>) {
        self.has_unconfirmed_loss = reservation.is_none() && self.may_deceive_guest();
        self.set_reservation(reservation);
    }

    /// Ends the attachment unless it has the right to the disk under `reservation`.
    pub(crate) fn set_reservation(&mut self, reservation: Option<Reservation>) {
        let id = |reservation: &Option<Reservation>| reservation.as_ref().map(|held| held.id);
        if id(&reservation) != id(&self.reservation) {
            // Whatever it may have lost is no concern of the next VM's.
            self.attached = None;
            self.old_devices.note_end_of_reservation();
        }
        // Also after a salvage, whose lost records may have been another URL's.
        self.last_url = None;
        self.guests.outage = self.outage();
        self.reservation = reservation;
        let part = self.attached.and_then(|attached| attached.part);
        if part.is_some_and(|part| self.reservation.as_ref().and_then(|held| held.part(part)).is_none()) {
            self.end_attachment();
        }
    }

    pub(crate) fn vet_relay(&self, record: &RelayRecord) -> Result<Verdict, Refusal> {
        record.vet(self.part_for(record.token).ok_or(Refusal::ExportEnded)?)
    }

    pub(crate) fn change_relay(&mut self, record: &RelayRecord) {
        let id = self.part_for(record.token).expect("a relay's record is vetted before it is appended").id;
        record.apply(self.reservation.as_mut().expect("it has that part").part_mut(id));
        // The last relay may still be connected, to an older process of the same node.
        let is_attached = self.attached.is_some_and(|attached| attached.part == Some(id));
        if is_attached && matches!(record.change, RelayChange::Name { .. }) {
            self.end_attachment();
        }
    }
}

impl Reservation {
    pub fn info(&self) -> ReservationInfo {
        let describe = |part: &Part| ReservedNode {
            node: part.node.clone(),
            socket: part.socket.clone().map(Into::into),
            is_ended: part.is_ended,
            // Only a new relay clears it, and a VM that has been booted over NBD has none.
            relay_fault: part
                .relay
                .and_then(|relay| relay.fault)
                .filter(|_| !matches!(part.socket, Some(Socket::Nbd(_))))
                .map(Into::into),
        };
        let nodes = self.parts.iter().map(describe).collect();
        ReservationInfo { owner: self.owner.clone(), outage: self.outage.into(), nodes }
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::{DiskId, Life, NodeId};

    use super::*;
    use crate::reservation::{Application, Fault};
    use crate::{Action, Op};

    /// Bug 1823.
    #[test]
    fn a_relays_fault_is_not_shown_for_a_vm_that_uses_nbd() {
        let token = Token(1);
        let attach = |socket| {
            let (disk_name, node, owner) = ("vm".into(), "n0".into(), Some("vm".into()));
            let it =
                Application { token, ticket: 1, disk_name, node, owner, socket, outage: None, force: false };
            Op::act(1, Action::Reservation(ReservationChange::Attach(it)))
        };
        let relay = |change| Op::act(0, Action::Relay(RelayRecord { token, relay: 7, change }));
        let client = Op::Attach {
            id: 1,
            gateway: NodeId(0),
            life: Life::default(),
            epoch: 0,
            part: Some(Position(1)),
        };
        let write = Op::Zero { serial: 1, block: 0, count: 1 };
        for later in [vec![], vec![attach(Some(Socket::Nbd("/a".into())))], vec![client, write]] {
            let stale = [
                attach(Some(Socket::Vhost("/a".into()))),
                relay(RelayChange::Name { seen: 0 }),
                relay(RelayChange::Report(Fault::Stale)),
            ];
            let mut meta = Meta::new(DiskId(16), 4096);
            (1..).zip(stale.iter().chain(&later)).for_each(|(at, op)| drop(meta.apply(Position(at), op)));
            assert_eq!(meta.reservation_info().unwrap().nodes[0].relay_fault.is_some(), later.is_empty());
        }
    }
}
