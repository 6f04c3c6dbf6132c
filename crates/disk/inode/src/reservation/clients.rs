//! Changes that would let in a client which can't be told from the VM, and whose writes would leave its caches stale.
//!
//! The node that takes a command checks these, and no log does: a caller's word is never stored, and the records of
//! earlier releases must still apply. The command's ticket keeps the reservation from changing after the check.

use kelpie_node_api::Refusal;

use super::{Reservation, ReservationChange, Socket};
use crate::Verdict;

/// What keeps a migration's two QEMUs from undoing each other's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Safeguards {
    /// The caller ends the source before it can run again, and copies no storage.
    pub is_managed: bool,
    /// The guest is declared to be a PC, so over vhost-user it always carries a stamp.
    pub is_pc: bool,
}

fn is_vhost(socket: Option<&Socket>) -> bool {
    matches!(socket, Some(Socket::Vhost(_)))
}

impl ReservationChange {
    /// Whether [`Self::check_clients`] can refuse it at all.
    pub fn may_add_client(&self, safeguards: Safeguards) -> bool {
        let is_unmanaged = matches!(self, Self::Migrate { .. }) && !safeguards.is_managed;
        !self.is_forced() && (is_unmanaged || self.socket().is_some())
    }

    /// What the log would refuse anyway is left to the log.
    pub fn check_clients(&self, held: &Reservation, safeguards: Safeguards) -> Result<(), Refusal> {
        if !self.may_add_client(safeguards) || self.vet(Some(held)) != Ok(Verdict::Append) {
            return Ok(());
        }
        let node = self.node();
        let own = held.live_parts().find(|part| part.node == node);
        if own.is_some_and(|part| part.socket.is_none()) && self.socket().is_some() {
            let why = format!(
                "the disk's part at {node} has an export name, and a client by that name could write behind the back \
                 of one at a socket. Stop its client, run `kelpie disk detach` for that node, and try again"
            );
            return Err(Refusal::Unsafe { why });
        }
        let Some(other) = held.live_parts().find(|part| part.node != node) else { return Ok(()) };
        let present = own.and_then(|part| part.socket.as_ref());
        let socket = self.socket().or(present);
        let is_stamped = safeguards.is_pc && is_vhost(socket) && is_vhost(other.socket.as_ref());
        let why = match self {
            Self::Migrate { .. } if !is_stamped && !safeguards.is_managed => {
                "no node can tell if this guest's source runs again after it has moved, or if its disk is copied onto \
                 itself, and either undoes writes. If you end the source before it can run again, as libvirt does, and \
                 copy no storage, add --managed. A PC with vhost-user at both nodes needs only --machine pc"
            }
            Self::Attach(_) if is_vhost(present) && !is_vhost(socket) => {
                "the disk is migrating over vhost-user, and an NBD client wouldn't be checked against the other \
                 node's writes. First detach one of the two nodes"
            }
            _ => return Ok(()),
        };
        Err(Refusal::Unsafe { why: why.into() })
    }
}
