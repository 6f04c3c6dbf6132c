//! Whom a node has heard since it took on its epoch: "The rule of a tenth" in `docs/internals/epochs.md`.
//!
//! Five voters on old folders, or four hosts that were given up, have the same bits as the first to boot after a power
//! cut. What tells them apart is that the rest of the cluster follows. So a node that can't prove its memory goes on
//! unasked only once all but a tenth of the hosts have answered it with no later epoch.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_epoch::{Member, is_majority, may_restart_without};
use kelpie_node_api::Advice;
use kelpie_types::{KEEPERS, Lineage, NodeId};

use crate::ledger::Ledger;
use crate::node::Node;
use crate::start::RETRY;
use crate::wire::Sender;

const GREETINGS_AT_ONCE: usize = 32;
/// Most nodes are listed by an epoch within this, and then need greet nobody.
const LISTING_PATIENCE: Duration = Duration::from_secs(1);

/// A report's layout has no room for the fact, so it travels in this part of a problem.
const SINCE_REBOOT: &str = "since it was rebooted, so the rest may have gone on without it";

/// Whether the node that has these problems [holds up takeovers](Node::holds_up_takeovers).
pub fn tells_of_awaited_hosts(problems: &[String]) -> bool {
    problems.iter().any(|problem| problem.contains(SINCE_REBOOT))
}

pub struct Attendance {
    /// Those of the epoch that aren't out.
    hosts: usize,
    unheard: BTreeSet<String>,
}

impl Attendance {
    pub fn new(ledger: &Ledger, me: NodeId) -> Self {
        let mut unheard = BTreeSet::from_iter(ledger.counted_hosts().into_iter().cloned());
        let hosts = unheard.len();
        if let Some(me) = ledger.storage_member(me) {
            unheard.remove(&me.host);
        }
        Self { hosts, unheard }
    }

    fn heard(&self) -> usize {
        self.hosts - self.unheard.len()
    }

    /// With no more hosts than a quorum of everybody has, a round or a takeover that nobody has attested hears them all
    /// anyway, or waits for `confirm-voter`.
    fn has_bystanders(&self) -> bool {
        self.hosts > KEEPERS
    }
}

impl Node {
    pub fn note_attendance(&self, peer: &Sender) {
        let (ledger, mut attendance) = (self.ledger(), self.attendance.borrow_mut());
        let Some(member) = ledger.member(peer.node).or_else(|| ledger.named(&peer.name)) else { return };
        // A gateway may share its host with a storage node, and knows nothing of that one's folder.
        let is_new_host = !member.is_gateway_only()
            && ledger.lineage(peer.epoch()) == Lineage::Ancestor
            && attendance.unheard.remove(&member.host);
        drop(attendance);
        if is_new_host {
            self.post_bulletin();
        }
    }

    /// Whether nothing speaks for its epoch yet: not its memory, nor an operator, nor nearly all the hosts.
    pub fn awaits_hosts(&self) -> bool {
        let attendance = self.attendance.borrow();
        self.is_unspoken_for() && !may_restart_without(attendance.unheard.len(), attendance.hosts)
    }

    /// The same for a vote, which needn't wait for the nodes that its round gives up, nor for silent voters: without an
    /// operator's word a quorum hears them all. But a minority never stands for the cluster.
    pub fn vote_awaits_hosts(&self, given_up: &[NodeId]) -> bool {
        let (ledger, attendance) = (self.ledger(), self.attendance.borrow());
        let excused = given_up.iter().chain(&ledger.voters).filter_map(|&node| ledger.storage_member(node));
        let excused = BTreeSet::from_iter(excused.map(|it| &it.host));
        let unheard = attendance.unheard.iter().filter(|host| !excused.contains(host)).count();
        let are_enough = may_restart_without(unheard, attendance.hosts)
            && is_majority(attendance.heard(), attendance.hosts);
        self.is_unspoken_for() && attendance.has_bystanders() && !are_enough
    }

    fn is_unspoken_for(&self) -> bool {
        !self.is_proven() && !self.was_told_to_resume()
    }

    /// A takeover after a power cut must hear three voters. So it is enough that those withhold their answers.
    pub fn holds_up_takeovers(&self) -> bool {
        self.awaits_hosts()
            && self.attendance.borrow().has_bystanders()
            && self.ledger().voters.contains(&self.identity.node)
    }

    /// Each node begins with the members that follow it, so that no host is greeted by all at once.
    pub async fn seek_hosts(self: Rc<Self>) {
        let seeks_attestation = self.config.trust_drives && !self.config.gateway_only;
        let is_wanted = || self.holds_up_takeovers() || (seeks_attestation && self.awaits_hosts());
        let mut last = self.identity.node;
        loop {
            self.changed.until(|| is_wanted().then_some(())).await;
            if !self.holds_up_takeovers() {
                self.env.rt.sleep(LISTING_PATIENCE + self.timeout_slack()).await;
            }
            let ledger = self.ledger();
            let (before, after) = ledger.members.split_at(ledger.members.partition_point(|it| it.id <= last));
            let is_due = |it: &&Member| is_wanted() && self.attendance.borrow().unheard.contains(&it.host);
            let due = Vec::from_iter(after.iter().chain(before).filter(is_due).take(GREETINGS_AT_ONCE));
            last = due.last().map_or(last, |it| it.id);
            join_all(due.into_iter().map(async |it| self.greet(&self.address_of(it)).await)).await;
            self.env.rt.sleep(RETRY + self.timeout_slack()).await;
        }
    }

    pub fn attendance_problem(&self) -> Option<String> {
        let attendance = self.attendance.borrow();
        self.holds_up_takeovers().then(|| {
            format!(
                "{} has heard only {} of {} hosts {SINCE_REBOOT}. {}",
                self.config.name,
                attendance.heard(),
                attendance.hosts,
                Advice::ResumeWithoutHosts
            )
        })
    }
}
