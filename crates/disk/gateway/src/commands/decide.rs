//! An action's verdict, from the head of the log. Nothing here waits or changes the disk.

use kelpie_env::Rt;
use kelpie_inode::{Action, Meta, Op, Shrink, Verdict};
use kelpie_node_api::Refusal;

use crate::messages::Cut;

/// An operator's action, with its ticket.
pub(super) struct Proposal {
    pub ticket: u64,
    pub seen: u64,
    pub action: Action,
    /// A reason to refuse it that the log doesn't show.
    pub objection: Option<Refusal>,
    /// For a group's snapshot, what the disk must not have changed since.
    pub cut: Option<Cut>,
    pub overrides_protection: bool,
}

/// What the waits for an action were chosen by.
#[derive(Clone, Copy)]
pub(super) struct Assumptions {
    pub ends_transfer: bool,
    /// It is refused while the disk has a client.
    pub needs_vacancy: bool,
    /// The log had nothing against it.
    pub is_due: bool,
    /// Nothing lay beyond the end that it gives a mirror.
    pub shrink: Option<Shrink>,
}

pub(super) struct Decision {
    pub verdict: Result<Verdict, Refusal>,
    /// What the log is to get: the action, or a note that stops its ticket.
    pub record: Option<Op>,
}

impl Proposal {
    pub fn new(ticket: u64, seen: u64, action: Action) -> Self {
        Self { ticket, seen, action, objection: None, cut: None, overrides_protection: false }
    }

    /// By the log alone.
    pub fn vet(&self, head: &Meta, rt: &Rt) -> Result<Verdict, Refusal> {
        let verdict = match head.vet(self.ticket, self.seen, &self.action) {
            // It comes before those refusals, whose ways out would be taken in vain.
            Ok(Verdict::Append) | Err(Refusal::HasSnapshots { .. } | Refusal::Reserved { .. })
                if head.is_protected_from(&self.action) && !self.overrides_protection =>
            {
                Err(Refusal::Protected)
            }
            verdict => verdict,
        }?;
        match head.limit_passed_by(&self.action, &rt.bounds()).filter(|_| verdict == Verdict::Append) {
            Some((bound, refusal)) => {
                rt.reached(bound);
                Err(refusal)
            }
            None => Ok(verdict),
        }
    }

    /// Whether another command has cleared its way meanwhile, so that nobody has asked the disk's gateway.
    pub fn needs_preparing_again(&self, assumed: Assumptions, head: &Meta, rt: &Rt) -> bool {
        assumed.ends_transfer != head.ends_transfer(&self.action)
            || (!assumed.is_due && self.vet(head, rt) == Ok(Verdict::Append))
            || (assumed.is_due && self.objection.is_none() && assumed.shrink != head.shrink_by(&self.action))
            || (self.cut.is_none() && head.awaits_group(&self.action))
    }

    /// `obstacle` is a reason to refuse it that holds in this instant, such as a client that the disk has.
    ///
    /// The reason for a refusal may pass, and a copy of the command or an earlier attempt at it may
    /// still be on its way. So a refusal goes on record, and stops every ticket that was taken before it.
    pub fn decide(&self, obstacle: Option<Refusal>, head: &Meta, rt: &Rt) -> Decision {
        let &Self { ticket, seen, ref action, ref objection, .. } = self;
        let mut verdict = match (self.vet(head, rt), objection.clone().or(obstacle)) {
            (Ok(Verdict::Append), Some(objection)) => Err(objection),
            (verdict, _) => verdict,
        };
        // These have no ticket, and their reasons never pass.
        let has_ticket = !matches!(action, Action::Relay(_) | Action::EndGroup { .. });
        let was_refused = || head.has_refused(ticket, seen, action);
        let recorded = match verdict {
            Ok(Verdict::Append) if has_ticket && (was_refused() || head.is_called_off(action, seen)) => {
                verdict = Err(Refusal::Superseded);
                None
            }
            Ok(Verdict::Append) => Some(action.clone()),
            _ if !has_ticket => None,
            Ok(Verdict::AlreadyDone) => head.call_off(action, ticket, seen).map(|errand| errand.record()),
            // These reasons never pass.
            Err(Refusal::Superseded | Refusal::NoSuchDisk | Refusal::OnlySnapshotsLeft) => None,
            Err(_) => (!was_refused()).then(|| action.refusal()),
        };
        Decision { verdict, record: recorded.map(|action| Op::act(ticket, action)) }
    }
}
