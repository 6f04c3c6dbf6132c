//! Logs that no takeover can have, and of which the keepers have two histories: "Forks" in `docs/internals/log.md`.
//!
//! One folder of a drill beside four real ones has the same bits as one real folder beside four that were rolled back.
//! The first calls for the older history and the second for the newer, so only an operator can choose.

use std::collections::BTreeSet;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::{Feature, View};
use kelpie_peers::Peers;
use kelpie_types::{COPIES, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::ancestry::{BranchId, Stranding};
use crate::answers::{Answers, Trust};
use crate::messages::Standing;
use crate::record::Generation;
use crate::roster::Seat;

/// The author and position of a keeper's last record. Within a branch it only grows.
pub(crate) type LogEnd = (Generation, Position);

/// The keepers of some logs, by the history that they have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// Those of the history that seems to have gone further.
    pub ahead: BTreeSet<NodeId>,
    pub others: BTreeSet<NodeId>,
}

impl Fork {
    pub fn add(&mut self, other: &Self) {
        self.ahead.extend(&other.ahead);
        self.others.extend(&other.others);
    }

    pub fn is_empty(&self) -> bool {
        self.ahead.is_empty()
    }
}

/// Whether the node runs 0.3.0, unlike this one. It sees no fork beside a keeper that has run on through a restore, so
/// its salvage would take up the undone writes, whichever side was chosen.
pub fn may_miss_forks(view: &View, node: NodeId, me: NodeId) -> bool {
    let is_wary = |node| view.has_release_with(node, Feature::WaryKeepers.format());
    view.releases.contains_key(&node) && !is_wary(node) && is_wary(me) && !broken(Rule::TrustOlderNodes)
}

/// Whether the simulator has this node do without what 0.3.0 lacks: the rules for forks here, those for giving out and
/// believing marks, and a writer's confirmation in each epoch.
pub fn acts_as_older(peers: &Peers) -> bool {
    broken(Rule::OlderNodesVoidCopies)
        && !peers.view().has_release_with(peers.me(), Feature::WaryKeepers.format())
}

impl Standing {
    fn branch(&self) -> BranchId {
        self.joining.or(self.roster.as_ref().map(|roster| roster.ancestry.branch())).unwrap_or_default()
    }

    /// Whether it has run ever since a writer last called on it, so that its folder hasn't been exchanged.
    fn is_unstopped(&self) -> bool {
        self.stranding.is_some_and(|note| note == Stranding::of_unstopped(note.end))
    }

    /// Whether it may have more than a stranded branch had: an empty folder stood in for this one, which so was never
    /// heard, or a salvage has seated it.
    pub fn may_add_to(&self, branch: BranchId) -> bool {
        self.roster.as_ref().zip(self.seat).is_some_and(|(roster, seat)| {
            roster.has_under_another_id(seat) || roster.ancestry.salvages() > branch.salvages
        })
    }
}

impl Answers {
    /// Whether a salvage could go on from this answer.
    fn is_survivor(&self, standing: &Standing) -> bool {
        standing.has_mark && standing.seat.is_some_and(|seat| self.view.member(seat.node).is_some())
    }

    fn survivors(&self) -> impl Iterator<Item = (NodeId, &Standing)> {
        self.by_node.iter().filter(|(_, it)| self.is_survivor(it)).map(|(&node, it)| (node, it))
    }

    /// Whether so many seats are lost on copies of their folders, as after a restore that their anchors stayed out of,
    /// that the log needs a salvage anyway. A keeper that never stopped may then have been left out of that restore.
    fn is_lost_to_a_restore(&self) -> bool {
        let is_restored = |seat| self.standing_of(seat).is_some_and(|it| it.started_on_copy);
        let is_lost = |seat| self.trust(seat) == Trust::Lost && is_restored(seat);
        !self.acts_as_older && self.roster.as_ref().is_some_and(|roster| !roster.survives(is_lost))
    }

    /// Where the branch ended, by the earliest of the signs. An end that is too early only costs an operator's choice.
    fn stranded_at(&self, branch: BranchId) -> Option<LogEnd> {
        let by_all = self.end_by_all_notes(branch);
        if self.acts_as_older || broken(Rule::TrustOlderNodes) {
            return by_all;
        }
        [by_all, self.end_by_the_unseated(branch), self.end_by_a_salvage(branch)].into_iter().flatten().min()
    }

    /// Nothing fences a stranded log's writer, so its records may go on arriving after the note was made.
    fn end_by_all_notes(&self, branch: BranchId) -> Option<LogEnd> {
        let proven = self.by_node.values().filter(|it| it.is_on(branch) && it.is_unstopped());
        let proven = proven.filter(|_| !self.is_lost_to_a_restore());
        Stranding::end_of(branch, self.by_node.values().filter_map(|it| it.stranding))
            .map(|noted| proven.map(|it| it.end).fold(noted, Ord::max))
            .or_else(|| self.restored_to(branch))
    }

    /// A keeper that has run on through a restore has no say against three that were restored. It may have no note yet,
    /// or one of 0.3.0's, which is at its own end and outlasts every upgrade. The restored keepers are known by having
    /// lost their seats, which outlasts their reboots and the notes of copies.
    fn end_by_the_unseated(&self, branch: BranchId) -> Option<LogEnd> {
        let roster =
            self.roster.as_ref().filter(|it| !it.survives(|seat| self.trust(seat) == Trust::Lost))?;
        let has_seat = |it: Seat| roster.all_seats().any(|seat| seat.tenure == it.tenure);
        let unseated = self.by_node.values().filter(|it| it.is_on(branch) && !it.seat.is_some_and(has_seat));
        let notes =
            unseated.filter_map(|it| it.stranding).filter(|it| it.is_of_copy() || it.branch == branch);
        (notes.clone().count() >= COPIES).then_some(())?;
        Stranding::end_of(branch, notes).or_else(|| self.restored_to(branch))
    }

    /// A salvage that is cut short has seated only the side that was kept, and any takeover may finish it. That one must
    /// not take up what was given up.
    fn end_by_a_salvage(&self, branch: BranchId) -> Option<LogEnd> {
        let roster = self.roster.as_ref().filter(|it| it.ancestry.salvages() > branch.salvages)?;
        (branch == self.branch).then_some(())?;
        let seated = roster.all_seats().filter_map(|it| self.standing_of(it)).filter(|it| it.is_on(branch));
        let seated = Vec::from_iter(seated);
        // A keeper that the log had left may have more than any seat, and then the notes allow for that.
        let notes = seated.iter().filter_map(|it| it.stranding).filter(|it| it.branch == branch);
        seated.iter().map(|it| it.end).chain(notes.map(|it| it.end).min()).max()
    }

    fn restored_to(&self, branch: BranchId) -> Option<LogEnd> {
        // Once a salvage has begun, the operator has chosen.
        let counts = |it: &&Standing| it.is_on(branch) && it.branch().salvages == branch.salvages;
        // Copies of hosts that the log had left say nothing against three keepers that are none.
        let originals = || self.survivors().filter(|(_, it)| it.is_on(branch) && !it.started_on_copy).count();
        let noted = self
            .by_node
            .values()
            .filter(counts)
            .filter(|it| !(it.is_unstopped() && self.is_lost_to_a_restore()));
        Stranding::end_of_copies(noted.filter_map(|it| it.stranding))
            .filter(|_| originals() < COPIES || self.may_all_have_forgotten_a_move(|it| it.started_on_copy))
    }

    /// Whether it has records that no member had when the branch was found stranded. Its host was heard then, so it
    /// has had its folder exchanged since. Or they are beyond the backup that the other keepers were restored to.
    fn is_latecomer(&self, branch: BranchId, standing: &Standing) -> bool {
        let has_more = self.stranded_at(branch).is_some_and(|end| standing.end > end);
        has_more && standing.is_on(branch) && !standing.may_add_to(branch)
    }

    pub fn has_latecomers(&self) -> bool {
        self.stranded_at(self.branch).is_some()
            && self.survivors().any(|(_, standing)| self.is_latecomer(self.branch, standing))
    }

    /// Whether it takes a salvage even if every silent keeper answers as the seat that it was.
    fn needs_salvage(&self) -> bool {
        let roster = self.roster.as_ref().filter(|_| !self.is_strong());
        roster.is_some_and(|roster| {
            !roster.survives(|seat| self.trust(seat).is_loss())
                || roster.is_known_to_be_old(&self.view)
                || self.has_latecomers()
        })
    }

    /// What the keepers are to note, if everybody has been heard and the log needs a salvage.
    pub fn stranding(&self) -> Option<Stranding<LogEnd>> {
        let knows_all_members = self.by_node.values().all(|standing| standing.epoch <= self.view.number);
        (self.needs_salvage() && knows_all_members && self.obstacle()?.silent.is_empty()).then_some(())?;
        let ends = self.by_node.values().filter(|it| it.is_on(self.branch)).map(|it| it.end);
        Some(Stranding { branch: self.branch, end: self.stranded_at(self.branch).or(ends.max())? })
    }

    /// The sides, if the log needs a salvage that would have to choose between histories.
    pub fn fork(&self) -> Option<Fork> {
        self.needs_salvage().then_some(())?;
        // Only pointers may be left of the newest branch.
        let is_left = self.survivors().any(|(_, standing)| standing.is_on(self.branch));
        let branch = if is_left { self.branch } else { self.choose(|it| self.is_survivor(it))?.0 };
        let those = |test: &dyn Fn(&Standing) -> bool| -> BTreeSet<_> {
            self.survivors().filter(|(_, standing)| test(standing)).map(|(node, _)| node).collect()
        };
        let on_branch = those(&|it| it.is_on(branch));
        let latecomers = those(&|it| self.is_latecomer(branch, it));
        let rivals = those(&|it| !it.is_on(branch) && it.branch().may_rival(branch));
        if latecomers.is_empty() {
            (!rivals.is_empty()).then_some(Fork { ahead: on_branch, others: rivals })
        } else {
            Some(Fork { others: &(&on_branch - &latecomers) | &rivals, ahead: latecomers })
        }
    }

    /// The newest history that the `kept` nodes have, if that includes all that they have: its branch, and whether
    /// the latecomers are part of it.
    fn history_of(&self, kept: &[NodeId]) -> Option<(BranchId, bool)> {
        let is_kept =
            |it: &Standing| self.is_survivor(it) && it.seat.is_some_and(|seat| kept.contains(&seat.node));
        let (branch, newest) = self.choose(is_kept)?;
        let standings = || self.by_node.values().filter(|it| is_kept(it));
        let leads_to_it = |it: &Standing| {
            it.is_on(branch) || it.roster.as_ref().is_some_and(|it| newest.ancestry.supersedes(&it.ancestry))
        };
        // The losing side's roster has led the poll, and says nothing of who has the last write of this one.
        let all_have_answered = self.view.members.iter().all(|member| self.by_node.contains_key(&member.id));
        (all_have_answered && standings().all(leads_to_it))
            .then(|| (branch, standings().any(|it| self.is_latecomer(branch, it))))
    }

    /// Whether a salvage has only one history to go on from, given the nodes whose history an operator has chosen.
    pub fn has_one_history(&self, kept: &[NodeId]) -> bool {
        self.fork().is_none() || self.history_of(kept).is_some()
    }

    /// Has a salvage go on from the history of the `kept` nodes alone, if there are two.
    pub fn settle_fork(&mut self, kept: &[NodeId]) {
        let Some((mut branch, has_latecomers)) = self.fork().and_then(|_| self.history_of(kept)) else {
            return;
        };
        // A branch that has served nothing is no history of its own, so to keep it is to keep its parent's.
        let on_branch = self.by_node.values().filter(|it| it.is_on(branch));
        let mut newest = on_branch.filter_map(|it| it.roster.clone()).max_by_key(|it| it.stamp);
        newest.iter_mut().for_each(|it| it.ancestry.begin(branch));
        if let Some(before) = newest.and_then(|it| self.before_unserved_branches(&it)) {
            self.retract_to(&before);
            branch = before.branch();
        }
        let counts = |it: &Standing| it.is_on(branch) && (has_latecomers || !self.is_latecomer(branch, it));
        let given_up: Vec<_> = self.by_node.iter().filter(|(_, it)| !counts(it)).map(|(&it, _)| it).collect();
        (self.branch, self.roster) = (branch, self.choose(counts).map(|(_, roster)| roster));
        for (_, standing) in self.by_node.iter_mut().filter(|(node, _)| given_up.contains(node)) {
            standing.holdings = None;
        }
    }
}
