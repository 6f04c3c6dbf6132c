//! Whom a node has heard since it took on its epoch: "A majority of the hosts" in `docs/epochs.md`.
//!
//! Five voters on old folders, or four hosts that were given up, have the same bits as the first to boot after a power
//! cut. What tells them apart is that the rest of the cluster follows. So a node that can't prove its memory goes on
//! unasked only once most hosts have answered it with no later epoch.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_epoch::{Member, State, is_majority};
use kelpie_node_api::Advice;
use kelpie_types::{Lineage, NodeId};

use crate::ledger::Ledger;
use crate::node::Node;
use crate::quorum::QUORUM;
use crate::start::RETRY;
use crate::wire::Sender;

const GREETINGS_AT_ONCE: usize = 32;
/// Most nodes are listed by an epoch within this, and then need greet nobody.
const LISTING_PATIENCE: Duration = Duration::from_secs(1);

pub struct Attendance {
    /// Those of the epoch that aren't out.
    hosts: usize,
    unheard: BTreeSet<String>,
}

impl Attendance {
    pub fn new(ledger: &Ledger, me: NodeId) -> Self {
        let counted = ledger.members.iter().filter(|it| it.state != State::Out);
        let mut unheard = BTreeSet::from_iter(counted.map(|it| it.host.clone()));
        let hosts = unheard.len();
        if let Some(me) = ledger.member(me) {
            unheard.remove(&me.host);
        }
        Self { hosts, unheard }
    }

    fn heard(&self) -> usize {
        self.hosts - self.unheard.len()
    }

    /// Nothing goes on with fewer than a quorum anyway, so a small cluster needs no count.
    fn is_majority(&self) -> bool {
        is_majority(self.heard().max(QUORUM), self.hosts)
    }
}

impl Node {
    pub fn note_attendance(&self, peer: &Sender) {
        let (ledger, mut attendance) = (self.ledger(), self.attendance.borrow_mut());
        let Some(member) = ledger.member(peer.node).or_else(|| ledger.named(&peer.name)) else { return };
        let is_new_host =
            ledger.lineage(peer.epoch()) == Lineage::Ancestor && attendance.unheard.remove(&member.host);
        drop(attendance);
        if is_new_host {
            self.post_bulletin();
        }
    }

    /// Whether nothing speaks for its epoch yet: not its memory, nor an operator, nor most of the hosts.
    pub fn awaits_majority(&self) -> bool {
        !self.attendance.borrow().is_majority() && !self.is_proven() && !self.was_told_to_resume()
    }

    /// A takeover after a power cut must hear three voters. So it is enough that those withhold their answers.
    pub fn holds_up_takeovers(&self) -> bool {
        self.awaits_majority() && self.ledger().voters.contains(&self.identity.node)
    }

    /// Each node begins with the members that follow it, so that no host is greeted by all at once.
    pub async fn seek_majority(self: Rc<Self>) {
        let is_wanted = || self.holds_up_takeovers() || (self.config.trust_drives && self.awaits_majority());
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

    pub fn majority_problem(&self) -> Option<String> {
        let attendance = self.attendance.borrow();
        self.holds_up_takeovers().then(|| {
            format!(
                "{} has heard only {} of {} hosts since it was rebooted, so the rest may have gone on without it. {}",
                self.config.name,
                attendance.heard(),
                attendance.hosts, Advice::ResumeWithoutMajority)
        })
    }
}
