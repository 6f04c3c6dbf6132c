//! Commands that change nothing in a disk's state, and must honour their tickets all the same.
//!
//! Each goes on record as an [`Action::Refused`], which every release replays, and which only stops older tickets.

use kelpie_types::Novelty;

use crate::{Action, Meta, ReservationChange};

#[derive(Clone, Copy)]
pub enum Errand<'a> {
    Reconnect,
    Flatten,
    /// A detach that found no part at the node. It calls off whatever is on its way to give it one.
    CallOff {
        node: &'a str,
    },
    /// A snapshot's attach or detach at a node.
    SnapshotSockets {
        node: u64,
        snapshot: &'a str,
        opens: bool,
    },
}

impl Errand<'_> {
    pub fn record(self) -> Action {
        let intent = match self {
            Self::Reconnect => "reconnect".into(),
            Self::Flatten => "flatten".into(),
            Self::CallOff { node } => format!("part at {node}"),
            Self::SnapshotSockets { node, snapshot, opens } => format!("sockets {node} @{snapshot} {opens}"),
        };
        Action::Refused { intent }
    }
}

impl Meta {
    /// Whether the errand, or a command that ends all tickets, may have gone on record since a ticket saw this count.
    pub fn may_have_run_since(&self, errand: Errand, seen: u64) -> bool {
        errand
            .record()
            .subject()
            .is_some_and(|subject| self.recent.judge(0, seen, &subject) != Novelty::Fresh)
    }

    pub fn is_called_off(&self, action: &Action, seen: u64) -> bool {
        match action {
            Action::Reservation(
                change @ (ReservationChange::Attach(_) | ReservationChange::Migrate { .. }),
            ) => self.may_have_run_since(Errand::CallOff { node: change.node() }, seen),
            _ => false,
        }
    }

    /// What must go on record for a command that has found nothing to do.
    pub fn call_off<'a>(&self, action: &'a Action, ticket: u64, seen: u64) -> Option<Errand<'a>> {
        let Action::Reservation(ReservationChange::Detach { node, .. }) = action else { return None };
        // Otherwise every older ticket has been superseded already.
        let is_latest = self.is_latest_but_for_withdrawals(ticket, seen, action);
        Some(Errand::CallOff { node }).filter(|&errand| is_latest && !self.may_have_run_since(errand, seen))
    }
}
