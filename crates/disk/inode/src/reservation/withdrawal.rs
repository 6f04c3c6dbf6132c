//! A command that finds its node removed takes back the part that it made, with a forced detach.
//!
//! That is nobody's order, so it mustn't cost a later command its turn. But that command's checks may rest on the part.
//! So the log refuses it as superseded, and the node that took it checks it again, and sends it with a later count.

use kelpie_types::Novelty;

use crate::{Action, Meta};

/// The id of every such detach's ticket.
pub const WITHDRAWAL: u64 = u64::MAX;

impl Meta {
    pub(crate) fn is_latest_but_for_withdrawals(&self, ticket: u64, seen: u64, action: &Action) -> bool {
        let recent = self.recent.disregarding(WITHDRAWAL);
        action.subject().is_some_and(|subject| recent.judge(ticket, seen, &subject) == Novelty::Fresh)
    }

    /// For a command that was refused as superseded: the count with which to send it again, unless that is final.
    pub fn count_past_withdrawals(&self, ticket: u64, seen: u64, action: &Action) -> Option<u64> {
        // A copy may have passed them already, or nobody can tell any more.
        if self.has_carried_out(ticket, seen, action) || self.has_forgotten(ticket, seen, action) {
            return Some(seen);
        }
        let is_stopped = self.has_refused(ticket, seen, action) || self.is_called_off(action, seen);
        let count = self.recent.count();
        (count > seen && !is_stopped && self.is_latest_but_for_withdrawals(ticket, seen, action))
            .then_some(count)
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::{DiskId, Recent};

    use super::*;
    use crate::{Errand, ReservationChange};

    #[test]
    fn a_command_passes_withdrawals_and_nothing_that_would_have_stopped_it() {
        let token = kelpie_node_api::Token(1);
        let migrate = Action::Reservation(ReservationChange::Migrate { to: "a".into(), token, socket: None });
        let after = |id, subject: &str| {
            let mut meta = Meta::new(DiskId(16), 4096);
            meta.recent.record(id, subject);
            meta.recent.record(WITHDRAWAL, "reservation");
            meta.count_past_withdrawals(7, 0, &migrate)
        };
        assert_eq!(after(1, "size"), Some(2));
        assert_eq!(after(7, "reservation"), Some(0), "a copy must find that it is a repeat");
        let stoppers = [migrate.clone(), migrate.refusal(), Errand::CallOff { node: "a" }.record()];
        for subject in stoppers.iter().filter_map(Action::subject).chain([Recent::EVERY_SUBJECT.into()]) {
            assert_eq!(after(1, &subject), None, "{subject}");
        }
    }

    #[test]
    fn a_detach_that_finds_no_part_after_a_withdrawal_still_calls_off_older_commands() {
        let mut meta = Meta::new(DiskId(16), 4096);
        meta.recent.record(WITHDRAWAL, "reservation");
        let detach = Action::Reservation(ReservationChange::Detach { node: "a".into(), force: false });
        assert!(meta.call_off(&detach, 7, 0).is_some());
    }
}
