//! An action's first phase, which has all of the waits that come before its record: for space in the log, for the
//! disk's clients to leave, for writes that are under way, and for the keepers to confirm this writer.

use kelpie_inode::{Action, ReservationChange, Verdict};
use kelpie_log::{Claim, Deposed};
use kelpie_node_api::Refusal;
use kelpie_types::NodeId;

use super::claims::claim_of_action;
use super::decide::{Assumptions, Proposal};
use crate::disk::Disk;
use crate::io::order::Barrier;
use crate::ownership::handover::Absentee;
use crate::session::Session;
use crate::timeouts;

/// An action that is ready to be decided, until the task next waits.
pub(super) struct Prepared<'a> {
    pub assumptions: Assumptions,
    /// A gateway that may still have a client, and hasn't got the log.
    pub cut_off: Option<NodeId>,
    /// Holds a snapshot's later writes back.
    pub barrier: Option<Barrier<'a>>,
}

impl Disk {
    /// It may add an objection to the proposal.
    pub(super) async fn prepare(
        &self,
        session: &Session,
        proposal: &mut Proposal,
    ) -> Result<Prepared<'_>, Deposed> {
        let action = &proposal.action;
        if proposal.cut.is_none() {
            session.outlast_groups(action).await?;
        }
        let ends_transfer = session.head().ends_transfer(action);
        let needs_vacancy = match action {
            _ if action.needs_disk_unused() || matches!(action, Action::Mirror(_)) => !ends_transfer,
            Action::Reservation(ReservationChange::Attach(application)) => {
                !application.force && session.head().reservation.is_none()
            }
            _ => false,
        };
        let vet = || proposal.vet(&session.head(), &session.rt);
        // These can't be repeated without end, and may be what lets write-back go on.
        let deletes = action.deletes_disk()
            || matches!(
                action,
                Action::DeleteSnapshot { .. }
                    | Action::EndGroup { .. }
                    | Action::Reservation(ReservationChange::Detach { .. })
            );
        if !(deletes && vet() == Ok(Verdict::Append)) {
            let claim = match vet() {
                Ok(Verdict::Append) => claim_of_action(action),
                Ok(Verdict::AlreadyDone) => Claim::Free,
                Err(_) => Claim::Note,
            };
            session.admit_command(claim).await?;
        }
        let is_due = vet() == Ok(Verdict::Append);
        let (objection, mut cut_off) = (&mut proposal.objection, None);
        if needs_vacancy && is_due {
            match self.defer_to_gateway(session).await? {
                Absentee::CutOff(gateway) | Absentee::Returning(gateway) => cut_off = Some(gateway),
                // Silence doesn't show that the client has left. An attach takes no more from it than
                // another connection may, but these would destroy what it has saved.
                Absentee::Silent(gateway) if !matches!(action, Action::Reservation(_)) => {
                    let node = self.gateway.peers.view().name_of(gateway);
                    objection.get_or_insert(Refusal::MayBeInUse { node });
                }
                Absentee::Silent(_) | Absentee::None => {}
            }
            self.is_vacated().await;
        }
        if objection.is_none() && is_due {
            let to_detach = self.object_to_detach(session, action).await;
            *objection = to_detach.or(session.object_for_readers(&self.gateway, action).await);
        }
        // A refusal is logged too, and that of a delete can be repeated without end.
        let is_in_use = needs_vacancy && (self.has_client() || cut_off.is_some());
        if deletes && (objection.is_some() || is_in_use) {
            session.admit_command(Claim::Note).await?;
        }
        let barrier = action.takes_snapshot().then(|| self.order.barrier());
        if let Some(barrier) = &barrier {
            let _ = session.rt.timeout(timeouts::SNAPSHOT_BARRIER, barrier.reached()).await;
        }
        let mut shrink = session.head().shrink_by(action);
        if shrink.is_some() && objection.is_none() && is_due {
            shrink = Box::pin(self.clear_beyond_end(session, action)).await?;
        }
        session.writer.confirm().await?;
        let assumptions = Assumptions { ends_transfer, needs_vacancy, is_due, shrink };
        Ok(Prepared { assumptions, cut_off, barrier })
    }
}
