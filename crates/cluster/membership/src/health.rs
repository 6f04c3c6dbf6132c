//! This node's part of a truthful health report. The cluster is well if no node has anything to say.

use std::time::Duration;

use kelpie_epoch::Sickness;
use kelpie_node_api::Advice;
use kelpie_types::NodeId;

use crate::node::{Node, Phase};
use crate::seats;

/// A change that has waited this long isn't just being gathered.
const STALLED: Duration = Duration::from_secs(3);

/// With its advice, for a status.
pub fn describe_sickness(sickness: Sickness) -> String {
    match sickness {
        Sickness::Network => format!("{sickness}; {}", Advice::CheckFirewall),
        Sickness::Drive => sickness.to_string(),
    }
}

const UNFIT_DRIVE: &str = "has a failing or very slow drive";

/// Whether one of a node's problems is that.
pub fn tells_of_unfit_drive(problems: &[String]) -> bool {
    problems.iter().any(|problem| problem.ends_with(UNFIT_DRIVE))
}

impl Node {
    pub fn suspects(&self) -> Vec<NodeId> {
        let ledger = self.ledger();
        self.findings.borrow().suspects.iter().copied().filter(|&suspect| ledger.is_up(suspect)).collect()
    }

    pub fn problems(&self) -> Vec<String> {
        let (ledger, findings, me) = (self.ledger(), self.findings.borrow(), &self.config.name);
        if self.phase.get() != Phase::Running {
            return vec![format!("{me} hasn't joined the cluster yet")];
        }
        let mut problems = Vec::new();
        if ledger.is_removed(self.identity.node) {
            problems.push(format!("{me} was removed from the cluster, but is still running"));
        } else if ledger.member(self.identity.node).is_none() {
            problems.push(format!("another data folder has taken the name {me}"));
        } else if !self.is_listed(&ledger) {
            problems.push(format!("{me} has restarted, and the epoch doesn't say so yet"));
        } else if self.stored.borrow().newest < ledger.changed(self.identity.node)
            && !self.is_folder_aside.get()
        {
            // A power cut could still bring back an epoch in which it isn't trusted.
            problems.push(format!("{me} hasn't yet stored the epoch that lists it"));
        }
        problems.extend(self.era_problems());
        problems.extend(self.rival_problem());
        problems.extend(self.attendance_problem());
        problems.extend(self.host_problem(&ledger));
        problems.extend(self.anchor_problem());
        if !self.fit.get() && !self.is_folder_aside.get() {
            problems.push(format!("{me} {UNFIT_DRIVE}"));
        }
        if self.links.borrow().are_mostly_blocked() {
            problems.push(format!(
                "{me} can't reach most of its neighbours: {}",
                describe_sickness(Sickness::Network)
            ));
        }
        // Nodes that dispute an epoch ignore each other's heartbeats.
        if findings.deaf && !self.is_contested() {
            problems.push(format!("{me} hears no heartbeats; {}", Advice::CheckUdp));
        }
        if self.rival.get().is_some() {
            problems.push(format!("two different epochs have the number {}", ledger.number));
        }
        if ledger.mass_failure {
            problems.push("so many hosts are down that re-copying is suspended".into());
        }
        let (seated, wanted) = (
            ledger.voters.iter().filter(|&&voter| ledger.is_up(voter)).count(),
            seats::wanted(ledger.members.iter()),
        );
        if seated < wanted {
            problems.push(format!("only {seated} of {wanted} voters are up"));
        }
        if self.agenda.borrow().pending_since.is_some_and(|since| self.now() - since > STALLED) {
            problems.push("the voters can't agree on the next epoch".into());
        }
        problems
    }
}
