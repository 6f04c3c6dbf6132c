//! An action's last phase: appending what was decided, in the instant that it is, and answering once that is committed.

use kelpie_inode::{Action, Reservation, Verdict};
use kelpie_log::Deposed;
use kelpie_node_api::Refusal;

use super::decide::{Decision, Proposal};
use super::prepare::Prepared;
use crate::disk::Disk;
use crate::messages::{Reply, ReservationOutcome};
use crate::session::Session;
use crate::state::DiskState;

/// What came of a prepared action.
enum Recorded {
    Decided {
        verdict: Result<Verdict, Refusal>,
        reservation_before: Option<Reservation>,
    },
    /// The log no longer remembers as far back as its ticket.
    Forgotten,
    Unprepared,
}

impl Disk {
    pub(super) async fn act(&self, session: &Session, mut proposal: Proposal) -> Result<Reply, Deposed> {
        let (verdict, before) = loop {
            let prepared = self.prepare(session, &mut proposal).await?;
            match self.record(session, &proposal, prepared) {
                Recorded::Decided { verdict, reservation_before } => break (verdict, reservation_before),
                Recorded::Forgotten => return Ok(Reply::Forgotten),
                Recorded::Unprepared => {}
            }
        };
        let (after, unlisted) = (session.head().reservation.clone(), session.head().unlisted);
        // A refusal, too, rests on what was appended before it.
        session.commit_commands().await?;
        session.catalog_informed(unlisted).await?;
        Ok(match verdict {
            Err(refusal) => Reply::Refused(refusal),
            Ok(_) if matches!(proposal.action, Action::Reservation(_)) => {
                Reply::Reservation(Box::new(ReservationOutcome { before, after }))
            }
            Ok(_) => Reply::Done,
        })
    }

    /// It can't wait, so the verdict still holds at the append, and no write of an ended attachment comes after that.
    fn record(&self, session: &Session, proposal: &Proposal, prepared: Prepared<'_>) -> Recorded {
        let (Prepared { assumptions, cut_off, barrier }, peers) = (prepared, &self.gateway.peers);
        if proposal.needs_preparing_again(assumptions, &session.head(), &session.rt) {
            return Recorded::Unprepared;
        }
        let &Proposal { ticket, seen, ref action, ref objection, cut, .. } = proposal;
        if session.head().has_forgotten(ticket, seen, action) {
            return Recorded::Forgotten;
        }
        let user = self.has_client().then(|| peers.me()).or(cut_off).filter(|_| assumptions.needs_vacancy);
        let in_use = user.map(|node| Refusal::InUse { node: peers.view().name_of(node) });
        let obstacle =
            in_use.or(cut.is_some_and(|cut| !cut.still_holds(session)).then_some(Refusal::Interrupted));
        let is_about_reservation = matches!(action, Action::Reservation(_));
        let frees = assumptions.needs_vacancy
            || assumptions.ends_transfer
            || matches!(action, Action::DeleteSnapshot { .. } | Action::EndGroup { is_made: false, .. });
        let (verdict, reservation_before) = session.change(|state: &mut DiskState| {
            if let Some(rollback) =
                state.head().rollback_before(ticket, seen, action).filter(|_| objection.is_none())
            {
                state.append_action(rollback);
            }
            let Decision { verdict, record } = proposal.decide(obstacle, state.head(), &session.rt);
            let before = state.head().reservation.clone();
            // A repeat of an older command would find no such disk, so its refusal could be on no record. This comes
            // first, since a takeover may keep it alone. Full keepers would refuse a `Renaming`, and so the delete.
            if verdict == Ok(Verdict::Append) && state.head().loses_name_by(action) {
                state.append_action(Action::Stopped);
            }
            let position = record.map(|record| state.append_command(record));
            // Keepers' checkpoints tell what a node's loss would stop, even when the disk has no writer.
            if let Some(position) =
                position.filter(|_| verdict == Ok(Verdict::Append) && (frees || is_about_reservation))
            {
                state.ask_for_checkpoint(position);
            }
            (verdict, before)
        });
        let may_end_attachment = is_about_reservation
            || assumptions.ends_transfer
            || matches!(action, Action::Relay(_) | Action::Mirror(_));
        if verdict == Ok(Verdict::Append) && may_end_attachment {
            self.obey_reservation(session);
        }
        drop(barrier);
        if let Some(attempt) = action.group_attempt() {
            self.order.pause.end(session.rt.now(), attempt);
        }
        Recorded::Decided { verdict, reservation_before }
    }
}
