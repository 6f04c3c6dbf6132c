//! `disk attach --follow`: the detaches, and then the attach or migration, that bring a VM's disk to a node.
//!
//! Each step is an ordinary command, so the log needs no rule for this. Each is chosen from a look that was taken after
//! the ticket, and is superseded by any change to the reservation but the steps before it.

use kelpie_gateway::Settle;
use kelpie_inode::{Action, Meta, ReservationChange};
use kelpie_node_api::{
    Elsewhere, Error, Grant, Grantee, Refusal, ReservationCommand, ReservationInfo, Ticket,
};
use kelpie_types::DiskId;

use super::{Reservations, check_owner};

#[derive(Debug, PartialEq, Eq)]
enum Step {
    /// The log refuses it if the reservation is another owner's.
    Attach,
    Migrate,
    /// The VM may be running at this node.
    Refuse(String),
    /// Detaches this node by force.
    End(String),
    EndIfUnused(String),
}

fn next_step(held: Option<&ReservationInfo>, node: &str, owner: &str, elsewhere: Elsewhere) -> Step {
    let own = held.filter(|held| held.owner.as_deref() == Some(owner));
    let (here, others): (Vec<_>, Vec<_>) =
        own.iter().flat_map(|it| &it.nodes).partition(|it| it.node == node);
    let Some(live) = others.iter().find(|part| !part.is_ended).map(|part| part.node.clone()) else {
        // An ended export is refused for ever, so nobody loses anything by that.
        return others.first().map_or(Step::Attach, |ended| Step::End(ended.node.clone()));
    };
    let ended = others.iter().chain(&here).find(|part| part.is_ended);
    match (elsewhere, ended) {
        (Elsewhere::Refuse, _) => Step::Refuse(live),
        (Elsewhere::Managed, Some(ended)) => Step::End(ended.node.clone()),
        (Elsewhere::Managed, None) => Step::Migrate,
        (Elsewhere::TakeOver, _) => Step::EndIfUnused(live),
        (Elsewhere::Force, _) => Step::End(live),
    }
}

/// All changes to a reservation have one subject, so any will do to ask about.
fn has_carried_out(meta: &Meta, ticket: Ticket) -> bool {
    let any = Action::Reservation(ReservationChange::Detach { node: String::new(), force: false });
    meta.has_carried_out(ticket.id, ticket.disk_seen, &any)
}

impl Reservations {
    pub(super) async fn follow(
        &self,
        name: &str,
        disk: DiskId,
        command: ReservationCommand,
        first: Ticket,
        asker: Option<Grantee>,
    ) -> Result<Option<Grant>, Error> {
        let ReservationCommand::Follow { node, owner, socket, machine, outage, elsewhere } = command else {
            unreachable!("its caller has looked");
        };
        check_owner(&owner)?;
        // Before any part is ended for its sake.
        self.node_named(&node)?;
        let (mut ticket, mut last_step, deadline) = (first, None, self.cx.deadline());
        let steps = async {
            loop {
                let meta = self.cx.gateway.describe(disk, Settle::No, deadline).await?.meta;
                // A detach also succeeds if somebody else's came first, and that one supersedes the rest.
                if last_step.is_some_and(|step| !has_carried_out(&meta, step)) {
                    return Err(Refusal::Superseded.into());
                }
                let step = match has_carried_out(&meta, first) {
                    // A copy of this command has been through, so this only fetches the answer.
                    true if elsewhere == Elsewhere::Managed => Step::Migrate,
                    true => Step::Attach,
                    false => next_step(meta.reservation_info().as_ref(), &node, &owner, elsewhere),
                };
                let (other, force) = match step {
                    Step::End(other) => (other, true),
                    Step::EndIfUnused(other) => (other, false),
                    Step::Migrate => {
                        let migrate =
                            ReservationCommand::Migrate { to: node, socket, machine, managed: true };
                        return self.change_once(name, disk, migrate, ticket, asker, None).await;
                    }
                    Step::Attach | Step::Refuse(_) => {
                        let veto = if let Step::Refuse(node) = step {
                            Some(Refusal::Reserved { node })
                        } else {
                            None
                        };
                        let owner = Some(owner);
                        let attach =
                            ReservationCommand::Attach { node, owner, socket, machine, outage, force: false };
                        return self.change_once(name, disk, attach, ticket, asker, veto).await;
                    }
                };
                let step = ticket.bound_to(&other);
                self.end_part(name, disk, other, force, step).await?;
                // This passes over one record. Unless that is the detach's own, the detach supersedes the next step.
                (last_step, ticket.disk_seen) = (Some(step), ticket.disk_seen.saturating_add(1));
            }
        };
        match self.cx.rt().deadline(deadline, steps).await {
            // It has ended a part, so it can't be said to have changed nothing. A repeat gets the plain answer.
            Ok(Err(_)) if last_step.is_some() => Err(Error::Unknown),
            Ok(outcome) => outcome,
            Err(_) => Err(Error::Unknown),
        }
    }

    /// Without `force`, only if the node has no client on its part, or is marked down.
    async fn end_part(
        &self,
        name: &str,
        disk: DiskId,
        node: String,
        force: bool,
        ticket: Ticket,
    ) -> Result<(), Error> {
        let send = async |command| self.change_once(name, disk, command, ticket, None, None).await.map(drop);
        let if_down = ReservationCommand::DetachIfDown { node: node.clone() };
        if !force && self.check_is_down(&node).await.is_ok() {
            return send(if_down).await;
        }
        match send(ReservationCommand::Detach { node, force }).await {
            // The node may have been marked down meanwhile. If not, this keeps a late copy from finding it so.
            Err(Error::Refused(refusal @ (Refusal::InUse { .. } | Refusal::NodeSilent { .. }))) => {
                match send(if_down).await {
                    Err(Error::Refused(_)) => Err(refusal.into()),
                    outcome => outcome,
                }
            }
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use kelpie_node_api::ReservedNode;

    use super::*;

    /// A capital is a part that hasn't ended. The VM is to run at `c`.
    fn step(owner: &str, parts: &str, elsewhere: Elsewhere) -> Step {
        let part = |it: char| ReservedNode {
            node: it.to_ascii_lowercase().into(),
            socket: None,
            is_ended: it.is_lowercase(),
            relay_fault: None,
        };
        let nodes = parts.chars().map(part).collect();
        let held = ReservationInfo { owner: Some(owner.into()), outage: Default::default(), nodes };
        next_step(Some(&held), "c", "vm", elsewhere)
    }

    #[test]
    fn a_live_part_is_ended_only_on_the_callers_word_and_another_owners_never() {
        use Elsewhere::{Force, Managed, Refuse, TakeOver};
        let (end, unused, refuse) = (
            |it: &str| Step::End(it.into()),
            |it: &str| Step::EndIfUnused(it.into()),
            |it: &str| Step::Refuse(it.into()),
        );
        let table = [
            ("C", [Step::Attach, Step::Attach, Step::Attach, Step::Attach]),
            ("c", [Step::Attach, Step::Attach, Step::Attach, Step::Attach]),
            ("a", [end("a"), end("a"), end("a"), end("a")]),
            ("aC", [end("a"), end("a"), end("a"), end("a")]),
            ("A", [refuse("a"), Step::Migrate, unused("a"), end("a")]),
            ("AC", [refuse("a"), Step::Migrate, unused("a"), end("a")]),
            ("AB", [refuse("a"), Step::Migrate, unused("a"), end("a")]),
            ("aB", [refuse("b"), end("a"), unused("b"), end("b")]),
            ("cB", [refuse("b"), end("c"), unused("b"), end("b")]),
        ];
        for (parts, steps) in table {
            assert_eq!([Refuse, Managed, TakeOver, Force].map(|it| step("vm", parts, it)), steps, "{parts}");
            assert_eq!(step("stranger", parts, Force), Step::Attach, "{parts}");
        }
    }
}
