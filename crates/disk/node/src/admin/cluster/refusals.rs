//! Keeping a command that was held up on its way from taking effect after its repeat has been refused.

use std::cell::RefCell;
use std::collections::VecDeque;

use kelpie_membership::{Request, RequestError};
use kelpie_node_api::{ClusterCommand, Error, Refusal};

use super::ClusterAdmin;
use crate::wiring::context::id_of;

const UNRECORDED_MAX: usize = 64;

/// The removals that this node has refused while the voters couldn't record that, each with the epoch of the time.
#[derive(Default)]
pub(super) struct Unrecorded(RefCell<VecDeque<(u64, u64)>>);

impl Unrecorded {
    pub fn note(&self, command: u64, epoch: u64) {
        let mut refusals = self.0.borrow_mut();
        refusals.retain(|&(other, _)| other != command);
        refusals.truncate(UNRECORDED_MAX - 1);
        refusals.push_front((command, epoch));
    }

    fn refused_in(&self, command: u64) -> Option<u64> {
        self.0.borrow().iter().find(|&&(other, _)| other == command).map(|&(_, epoch)| epoch)
    }
}

impl ClusterAdmin {
    /// Ends the command's earlier attempts, which may arrive once the reason to refuse it has gone. While the voters
    /// can't agree, the refusal stands unrecorded, since it is what tells the operator how to end that. Says which it is.
    pub(super) async fn record_refusal(&self, command: u64) -> Result<bool, Error> {
        match self.cx.membership.request(Request::RecordRefusal { command }).await {
            Ok(()) => Ok(true),
            Err(RequestError::Unavailable | RequestError::Refused(_)) => Ok(false),
            Err(RequestError::Unknown | RequestError::Superseded) => Err(Error::Unknown),
        }
    }

    /// A node is given up only as it was in the epoch of the `ticket`. If it has been back since, a repeat may have
    /// been refused for that, even by the client. A caller that still waits takes a new ticket.
    pub(super) fn check_named_nodes_are_unchanged(
        &self,
        command: &ClusterCommand,
        ticket: u64,
    ) -> Result<(), Refusal> {
        let (ClusterCommand::Remove { nodes, .. }
        | ClusterCommand::AcceptLoss { lost: nodes }
        | ClusterCommand::AcceptLossOfDestroyed { lost: nodes }) = command
        else {
            return Ok(());
        };
        let view = self.cx.peers.view();
        // Tickets come from the view, which may be behind the membership's epoch.
        let has_changed = |node| self.cx.membership.last_change_of(node).min(view.number) > ticket;
        match nodes.iter().filter_map(|name| id_of(&view, name).ok()).any(has_changed) {
            true => Err(Refusal::Superseded),
            false => Ok(()),
        }
    }

    /// An attempt from before an unrecorded refusal may have the same `ticket` as one from after it. Recording it
    /// now makes an epoch, and so a ticket that only a caller who still waits can take.
    pub(super) async fn check_follows_no_refusal(&self, command: u64, ticket: u64) -> Result<(), Error> {
        let Some(epoch) = self.unrecorded.refused_in(command).filter(|&epoch| ticket <= epoch) else {
            return Ok(());
        };
        match self.cx.peers.view().number > epoch || self.record_refusal(command).await? {
            true => Err(Refusal::Superseded.into()),
            false => Ok(()),
        }
    }
}
