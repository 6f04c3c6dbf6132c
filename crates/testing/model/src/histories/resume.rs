//! Takeovers on an operator's word, which hear only some keepers. They run the shipping [`kelpie_log::resume`].
//!
//! The word covers every node that is heard, but for one whose own folder has been swapped. So after a restore of the
//! cluster it is false.

use kelpie_log::ancestry::BranchId;
use kelpie_log::resume::{
    Claim, Worth, are_absentees_only_late, before_unserved_branches, is_being_retracted, is_retracted,
    is_undisputed_resume, may_go_on,
};

use super::takeover::{Plan, choose, rosters};
use super::writer::MoveEnd;
use super::{Cluster, Histories, Nodes, Roster, Rule, Seat, State, each, those};

/// The incarnation of a seat that a takeover went on without. No node has it.
const EXCUSED: u8 = u8::MAX;
/// The keepers for which empty folders may stand in.
const UNMOUNTED: Nodes = 0b111;

impl Cluster {
    pub(super) fn without_unserved_branches(&self, roster: &Roster) -> Option<Self> {
        let heard = rosters(self, Nodes::MAX).into_iter().map(|it| (&it.ancestry, it.provisional));
        let before = before_unserved_branches(&roster.ancestry, roster.provisional, heard)?;
        let mut seen = self.clone();
        let stored = seen.folders.iter_mut().filter_map(|folder| folder.roster.as_mut());
        for stored in stored.filter(|it| is_retracted(&it.ancestry, &before)) {
            std::sync::Arc::make_mut(stored).ancestry = before.clone();
        }
        Some(seen)
    }
}

impl Histories {
    /// Whether the node's folder is on the branch, or was only absent when that began.
    pub(super) fn is_of_history(
        &self,
        cluster: &Cluster,
        heard: Nodes,
        roster: &Roster,
        (node, seat): (usize, Seat),
    ) -> bool {
        cluster.folders[node].is_on(roster.ancestry.branch())
            || (self.keeps(Rule::AbsenteesAreNoLoss) && self.is_only_late(cluster, heard, roster, seat))
    }

    /// Whether the seat is an absentee's whose node has since been invited into the branch.
    pub(super) fn is_being_reseated(
        &self,
        cluster: &Cluster,
        heard: Nodes,
        roster: &Roster,
        (node, seat): (usize, Seat),
    ) -> bool {
        let folder = &cluster.folders[node];
        self.keeps(Rule::InvitedAbsenteesAreNoLoss)
            && folder.tenure.is_some()
            && folder.is_on(roster.ancestry.branch())
            && self.is_only_late(cluster, heard, roster, seat)
    }

    fn is_only_late(&self, cluster: &Cluster, heard: Nodes, roster: &Roster, seat: Seat) -> bool {
        seat.incarnation == EXCUSED && {
            let rivals =
                rosters(cluster, if self.keeps(Rule::RivalsMakeAbsenteesLosses) { heard } else { 0 });
            let is_provisional = roster.provisional && self.keeps(Rule::AbsenteesAreLossesUntilStart);
            are_absentees_only_late(&roster.ancestry, is_provisional, rivals.iter().map(|it| &it.ancestry))
        }
    }

    /// How a takeover that hears everybody sees the cluster, if it retracts the roster's branch.
    pub(super) fn without_interrupted_resume(&self, cluster: &Cluster, roster: &Roster) -> Option<Cluster> {
        self.keeps(Rule::RetractInterruptedResume).then_some(())?;
        let seats =
            roster.sets().flat_map(|set| set.iter().zip(&cluster.folders)).filter_map(|(seat, folder)| {
                let seat = (*seat)?;
                let own =
                    folder.roster.as_ref().filter(|_| seat.tenure.is_some() && seat.tenure == folder.tenure);
                Some((seat.incarnation == EXCUSED, own.map(|it| &it.ancestry)))
            });
        let heard = || rosters(cluster, Nodes::MAX).into_iter().map(|it| &it.ancestry);
        let is_due = is_being_retracted(&roster.ancestry, heard())
            || is_undisputed_resume(&roster.ancestry, seats, heard());
        cluster.without_unserved_branches(roster).filter(|_| is_due)
    }

    /// Absentees count among the losses if a resume was cut short beside another takeover, or beside a rival branch, or
    /// if a second resume has cut short the move that was seating them.
    pub(super) fn may_stop_for_absentees(&self, state: &State) -> bool {
        if state.absent == 0 {
            return false;
        }
        let is_anything_lost = state.lost != 0 || !self.scenario.is_drill;
        let roster = choose(&state.now, Nodes::MAX).map(|(_, roster)| roster);
        let vacant = those(|node| roster.as_ref().is_some_and(|it| it.seats[node] == Some(Seat::VACANT)));
        // A takeover that could do without the absentees has vacated their seats instead.
        let is_retracted = self.scenario.stages[2].takeovers <= 2
            && self.scenario.losses == [super::Loss::Emptied]
            && vacant & state.absent == 0;
        let is_invited_to_a_parent = |roster: &Roster| {
            roster.seats.iter().zip(&state.now.folders).any(|(seat, folder)| {
                let has_new_tenure = |seat: Seat| folder.tenure.is_some() && folder.tenure != seat.tenure;
                seat.is_some_and(|seat| seat.incarnation == EXCUSED && has_new_tenure(seat))
                    && !folder.is_on(roster.ancestry.branch())
            })
        };
        let may_count = (!self.scenario.interruptions.is_empty() && !is_retracted)
            || self.scenario.stages[1].takeovers > 0
            || roster.as_ref().is_some_and(is_invited_to_a_parent);
        may_count && is_anything_lost && (state.lost | state.absent | vacant).count_ones() > super::LOSSES_MAX
    }

    pub(super) fn plan_on_word(&self, state: &State, heard: Nodes) -> Option<Plan> {
        let cluster = &state.now;
        let (branch, found) = choose(cluster, heard)?;
        let is_word_true = self.keeps(Rule::WordEndsWithTheFolder) && !self.scenario.has_margin;
        let is_waived = !self.scenario.has_margin || !self.keeps(Rule::WordNeedsAMargin);
        let attested = if is_word_true { !state.swapped } else { Nodes::MAX };
        let claim = |node: usize, seat: Seat| Claim {
            is_same_node: state.renamed >> node & 1 == 0 || !self.keeps(Rule::WordNeedsTheSameNode),
            is_same_tenure: seat.tenure.is_some()
                && (seat.tenure == cluster.seat(node).tenure || !self.keeps(Rule::WordNeedsTheSameTenure)),
            is_same_incarnation: seat.incarnation == cluster.incarnations[node],
            is_same_history: self.is_of_history(cluster, heard, &found, (node, seat)),
            is_attested: attested >> node & 1 == 1,
        };
        let is_provisional = found.provisional && self.keeps(Rule::ProvisionalSeatsNeedTheWord);
        let counts =
            |node, seat| heard >> node & 1 == 1 && claim(node, seat).has_forgotten_nothing(is_provisional);
        let is_heard = |node, seat| {
            heard >> node & 1 == 1
                && Claim { is_attested: true, ..claim(node, seat) }.has_forgotten_nothing(false)
        };
        let worth = |(node, seat): (usize, &Option<Seat>)| {
            seat.map(|seat| match counts(node, seat) {
                true if is_waived => Worth::Sure,
                true => Worth::Attested,
                false if is_heard(node, seat) => Worth::Heard,
                false => Worth::Nothing,
            })
        };
        let mut sets = std::iter::once(&found.seats).chain(&found.next);
        (sets.all(|set| may_go_on(&Vec::from_iter(set.iter().enumerate().filter_map(worth))))
            && !cluster.has_latecomers(heard, branch))
        .then_some(())?;
        let roster = found.reseated(|node, seat| {
            let Claim { is_same_tenure, is_same_history, .. } = claim(node, seat);
            let incarnation = match heard >> node & 1 == 1 {
                _ if seat == Seat::VACANT => return seat,
                true if !is_same_tenure || !is_same_history => return Seat::VACANT,
                true if counts(node, seat) || !self.keeps(Rule::UncoveredSeatsAreExcused) => {
                    cluster.incarnations[node]
                }
                false if !self.keeps(Rule::SilentSeatsAreExcused) => seat.incarnation,
                _ => EXCUSED,
            };
            Seat { incarnation, ..seat }
        });
        let sources = heard & those(|node| cluster.folders[node].is_on(branch));
        Some(Plan {
            heard,
            sources,
            floor: 0,
            roster,
            is_weak: true,
            must_branch: self.keeps(Rule::WordBranches),
        })
    }

    /// Empty folders stand in for three keepers, the log is salvaged onto the other nodes, and the real folders
    /// come back under new ids.
    pub(super) fn salvage_without_unmounted(&self, state: &mut State) -> Option<()> {
        let real = state.now.folders.clone();
        let branch = BranchId { salvages: 1, random: state.fresh().into() };
        state.now.writer = Some(state.now.writer.as_ref()?.restamped(|roster| {
            roster.ancestry.propose(branch);
            roster.ancestry.begin(branch);
        }));
        self.move_log(state, !UNMOUNTED, MoveEnd::Done { is_announced: false })?;
        for node in each(UNMOUNTED) {
            (state.now.folders[node], state.now.incarnations[node]) = (real[node].clone(), state.fresh());
        }
        state.renamed = UNMOUNTED;
        Some(())
    }
}
