//! A disk's reservation for one VM, and the commands that change it.
//!
//! It is in the disk's own log, so it holds whether or not any gateway runs, and a change to it is
//! ordered with every write.

use std::collections::BTreeMap;

use kelpie_front::{GuestSocket, OutagePolicy, Refusal, ReservationInfo, ReservedNode, Token};
use kelpie_types::{Life, Position};
use serde::{Deserialize, Serialize};

use crate::Verdict;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub token: Token,
    /// The ticket of the command that made it.
    pub ticket: u64,
    /// For a gateway's messages, since it opens the export without the catalog.
    pub disk_name: String,
    pub owner: Option<String>,
    pub outage: OutagePolicy,
    /// One, or two during a migration.
    pub parts: Vec<Part>,
    /// An attachment ended while it may have had writes that were answered and not saved.
    pub writes_lost: bool,
    /// A vhost-user device has been let in. Its guest can be saved without its node being asked.
    pub has_served_device: bool,
    /// The part that the VM's newest write came through.
    pub last_writer: Option<Position>,
    /// The part of the newest attachment, and how often that has passed from one part to another.
    pub last_attached: Option<Position>,
    pub moves: u64,
    /// The nodes whose last part was ended by force, or while its client was away. Their QEMUs may still be trying to
    /// reconnect, with writes to repeat, and would look like a migration's destination.
    forced_out: BTreeMap<String, ForcedOut>,
}

/// It outlasts the operator's word about that node, who may have meant a host that no epoch had listed yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ForcedOut {
    /// The epoch in which the first such part was granted.
    epoch: u64,
    /// A migration to the node itself has been forced since the last.
    is_vouched_for: bool,
}

/// One node's right to serve the export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The record that began it. A node that is detached and later migrated to has a new part, so the
    /// connections of its old one stay dead.
    pub id: Position,
    /// A name and not an id, since the VM's host is the same one after its data directory is emptied.
    pub node: String,
    pub socket: Option<GuestSocket>,
    /// The VM's newest write through this node. A node that lost the log learns here what it got in.
    pub last_write: Option<LastWrite>,
    pub server: Server,
    /// The newest epoch in which it has been served. In an older one, its name may be another node's.
    pub served_in: u64,
    /// Its node, when it was granted.
    pub listing: Listing,
}

/// What the epoch said of a node when a command named it. The log's records are judged without any epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub epoch: u64,
    /// The epoch since which its name has had its addresses, for peers and for NBD.
    pub placed_in: u64,
    /// Any other process of that node doesn't know of every client that it has had since.
    pub life: Life,
}

impl Listing {
    /// Whether the node may have the host, and so the NBD address or socket, that another had in that epoch.
    fn is_newer_than(self, epoch: u64) -> bool {
        self.placed_in > epoch
    }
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReservationChange {
    Attach(Application),
    Migrate { to: String, listing: Listing, socket: Option<GuestSocket>, force: bool },
    Detach { node: String, force: bool },
}

/// A request for a reservation. Its token is used only if it makes a new one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub token: Token,
    pub ticket: u64,
    pub disk_name: String,
    pub node: String,
    pub listing: Listing,
    pub owner: Option<String>,
    pub socket: Option<GuestSocket>,
    pub outage: Option<OutagePolicy>,
    pub force: bool,
}

impl Reservation {
    pub fn part_at(&self, node: &str) -> Option<&Part> {
        self.parts.iter().find(|part| part.node == node)
    }

    pub fn part(&self, id: Position) -> Option<&Part> {
        self.parts.iter().find(|part| part.id == id)
    }

    pub fn is_migrating(&self) -> bool {
        self.parts.len() > 1
    }

    /// Whether this is a migration's second part, and nothing shows that the guest has run there.
    pub fn is_unused_destination(&self, part: &Part) -> bool {
        part.id != self.parts[0].id && part.last_write.is_none()
    }

    /// Why anybody else is turned away.
    pub fn refusal(&self) -> Refusal {
        Refusal::Reserved { node: self.parts[0].node.clone() }
    }

    /// Whether the application is this reservation's own VM asking again. Without an owner, nothing
    /// tells that from a second VM on the same host.
    pub fn is_repeated_by(&self, application: &Application) -> bool {
        let is_same_owner = self.owner.is_some() && self.owner == application.owner;
        is_same_owner && !application.force && self.part_at(&application.node).is_some()
    }

    pub fn info(&self) -> ReservationInfo {
        let describe = |part: &Part| ReservedNode { node: part.node.clone(), socket: part.socket.clone() };
        ReservationInfo {
            owner: self.owner.clone(),
            outage: self.outage,
            nodes: self.parts.iter().map(describe).collect(),
        }
    }

    pub(crate) fn note_server(&mut self, id: Position, life: Life, epoch: u64) {
        let part = self.parts.iter_mut().find(|part| part.id == id).expect("an attachment has its part");
        part.server = part.server.succeeded_by(life);
        part.served_in = part.served_in.max(epoch);
        let has_moved = self.last_attached.replace(id).is_some_and(|last| last != id);
        self.moves = self.moves.wrapping_add(has_moved.into());
    }

    pub(crate) fn note_write(&mut self, id: Position, write: LastWrite) {
        let part = self.parts.iter_mut().find(|part| part.id == id);
        part.expect("an attachment ends with its part").last_write = Some(write);
        self.last_writer = Some(id);
    }

    /// Those of [`Self::forced_out`] whose QEMUs this node might let back in, as it is listed now.
    pub fn forced_out_at(&self, node: &str, listing: Listing) -> Vec<String> {
        let is_new_place = self.is_new_place(node, listing);
        let may_be_there = self.forced_out.iter().filter(|&(name, mark)| {
            (name == node && !mark.is_vouched_for) || listing.is_newer_than(mark.epoch)
        });
        may_be_there.filter(|_| is_new_place).map(|(name, _)| name.clone()).collect()
    }

    /// Another node's part, if this node may have the host on which that was granted.
    pub fn older_part(&self, node: &str, listing: Listing) -> Option<&Part> {
        let is_older = |part: &&Part| part.node != node && listing.is_newer_than(part.listing.epoch);
        self.parts.iter().find(is_older).filter(|_| self.is_new_place(node, listing))
    }

    /// A node that has stayed where it was granted its part has been judged already.
    fn is_new_place(&self, node: &str, listing: Listing) -> bool {
        self.part_at(node).is_none_or(|part| listing.placed_in > part.listing.placed_in)
    }

    /// No old QEMU is on this node's present host. That says nothing of other hosts, nor of one that it has left.
    fn vouch_for(&mut self, node: &str, listing: Listing) {
        if let Some(mark) = self.forced_out.get_mut(node) {
            mark.is_vouched_for = true;
        }
        if let Some(part) = self.parts.iter_mut().find(|part| part.node == node) {
            part.listing.placed_in = part.listing.placed_in.max(listing.placed_in);
        }
    }

    /// Gives the node a part if it has none. A socket that isn't given stays as it was.
    fn serve_at(&mut self, node: &str, listing: Listing, socket: &Option<GuestSocket>, position: Position) {
        let socket = socket.clone();
        match self.parts.iter_mut().find(|part| part.node == node) {
            Some(part) => part.socket = socket.or(part.socket.take()),
            None => self.parts.push(Part {
                id: position,
                node: node.into(),
                socket,
                last_write: None,
                server: Server::default(),
                served_in: 0,
                listing,
            }),
        }
        assert!(self.parts.len() <= 2, "a third part is refused before it is appended");
    }
}

impl ReservationChange {
    pub(crate) fn vet(&self, reservation: Option<&Reservation>) -> Result<Verdict, Refusal> {
        match (self, reservation) {
            (Self::Attach(application), Some(held))
                if !application.force && !held.is_repeated_by(application) =>
            {
                Err(held.refusal())
            }
            (Self::Migrate { .. }, None) => Err(Refusal::NotReserved),
            (Self::Migrate { to, .. }, Some(held)) if held.is_migrating() && held.part_at(to).is_none() => {
                Err(Refusal::Migrating { from: held.parts[0].node.clone(), to: held.parts[1].node.clone() })
            }
            (Self::Migrate { to, listing, force: false, .. }, Some(held)) => {
                let nodes = held.forced_out_at(to, *listing);
                if nodes.is_empty() { Ok(Verdict::Append) } else { Err(Refusal::ForcedOut { nodes }) }
            }
            (Self::Detach { node, .. }, _) if reservation.and_then(|held| held.part_at(node)).is_none() => {
                Ok(Verdict::AlreadyDone)
            }
            _ => Ok(Verdict::Append),
        }
    }

    /// The reservation after this change, which has been vetted.
    pub(crate) fn apply(&self, before: Option<Reservation>, position: Position) -> Option<Reservation> {
        match self {
            Self::Attach(application) => {
                let repeated = before.filter(|held| held.is_repeated_by(application));
                let mut reservation = repeated.unwrap_or_else(|| Reservation {
                    token: application.token,
                    ticket: application.ticket,
                    disk_name: application.disk_name.clone(),
                    owner: application.owner.clone(),
                    outage: OutagePolicy::default(),
                    parts: Vec::new(),
                    writes_lost: false,
                    has_served_device: false,
                    last_writer: None,
                    last_attached: None,
                    moves: 0,
                    forced_out: BTreeMap::new(),
                });
                reservation.outage = application.outage.unwrap_or(reservation.outage);
                reservation.serve_at(&application.node, application.listing, &application.socket, position);
                Some(reservation)
            }
            Self::Migrate { to, listing, socket, .. } => {
                let mut reservation = before.expect("a migration is vetted before it is appended");
                reservation.vouch_for(to, *listing);
                reservation.serve_at(to, *listing, socket, position);
                Some(reservation)
            }
            Self::Detach { node, force } => {
                let mut reservation = before.expect("a detach is vetted before it is appended");
                let ended = reservation.parts.extract_if(.., |part| part.node == *node).next();
                if let Some(part) = ended.filter(|_| *force) {
                    // A mark that it still has is older, and so covers more hosts.
                    let epoch =
                        reservation.forced_out.get(&part.node).map_or(part.listing.epoch, |it| it.epoch);
                    reservation.forced_out.insert(part.node, ForcedOut { epoch, is_vouched_for: false });
                }
                Some(reservation).filter(|reservation| !reservation.parts.is_empty())
            }
        }
    }
}
