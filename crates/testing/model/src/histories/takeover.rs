//! Takeovers in both designs, and where they may be interrupted.

use std::cmp::Reverse;
use std::sync::Arc;

use kelpie_log::ancestry::{self, BranchId};

use super::{
    Action, Cluster, Folder, HOMES, Histories, LOSSES_MAX, Nodes, QUORUM, Registry, Roster, Rule, Seat,
    State, Writer, Writes, each, those,
};

/// How far a takeover gets.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum TakeoverEnd {
    /// Only so many seats have stored its roster.
    Briefed(u32),
    /// All have, and the lowest has accepted the first of its records, which it had already.
    Begun,
    /// All have, and so many have accepted its records.
    Appended(u32),
    Served,
}

/// What a takeover makes of the nodes that it has heard.
pub(super) struct Plan {
    pub heard: Nodes,
    /// Those whose marks and records count.
    pub sources: Nodes,
    /// Nothing from an earlier term does.
    pub floor: u8,
    /// As it was heard, but with each seat as it now is.
    pub roster: Roster,
    pub is_weak: bool,
    pub must_branch: bool,
}

impl Plan {
    pub fn absent(&self) -> Nodes {
        self.roster.nodes() & !self.heard
    }
}

fn is_strong(cluster: &Cluster, heard: Nodes, branch: BranchId, roster: &Roster) -> bool {
    let is_trusted = |node: usize, seat| {
        heard >> node & 1 == 1 && cluster.is_seated(node, seat) && cluster.folders[node].is_on(branch)
    };
    !roster.provisional && roster.count(is_trusted).0 >= QUORUM
}

pub(super) fn rosters(cluster: &Cluster, heard: Nodes) -> Vec<&Roster> {
    each(heard).filter_map(|node| cluster.folders[node].roster.as_deref()).collect()
}

pub(super) fn choose(cluster: &Cluster, heard: Nodes) -> Option<(BranchId, Roster)> {
    let rosters = rosters(cluster, heard);
    let stamped: Vec<_> = rosters.iter().map(|roster| (&roster.ancestry, roster.stamp)).collect();
    let (branch, index) =
        ancestry::choose(&stamped, |branch, index| is_strong(cluster, heard, branch, rosters[index]))?;
    let mut roster = rosters[index].clone();
    roster.ancestry.begin(branch);
    Some((branch, roster))
}

impl Histories {
    /// A takeover that isn't strong on the word of `heard` asks whoever it must, and nobody else.
    pub(super) fn plan(&self, cluster: &Cluster, mut heard: Nodes) -> Option<Plan> {
        loop {
            let Some((branch, roster)) = choose(cluster, heard) else {
                if heard == Nodes::MAX {
                    return None;
                }
                heard = Nodes::MAX;
                continue;
            };
            let sources = heard & those(|node| cluster.folders[node].is_on(branch));
            if is_strong(cluster, heard, branch, &roster) {
                let floor = roster.stamp.0.0;
                return Some(Plan { heard, sources, floor, roster, is_weak: false, must_branch: false });
            }
            if self.has_registry() {
                return Some(Self::plan_by_registry(cluster, roster));
            }
            let is_lost = |node: usize, seat: Seat| {
                (seat.tenure.is_none() || seat.tenure != cluster.folders[node].tenure)
                    && !self.is_being_reseated(cluster, heard, &roster, (node, seat))
            };
            let is_loss = |node: usize, seat| {
                is_lost(node, seat) || !self.is_of_history(cluster, heard, &roster, (node, seat))
            };
            let mut witnesses = heard | HOMES | roster.nodes();
            if witnesses == heard && (roster.count(is_lost).1 > 0 || roster.count(is_loss).1 > LOSSES_MAX) {
                witnesses = Nodes::MAX;
            }
            if witnesses == heard && self.keeps(Rule::HearThreeRosters) {
                let mut highest = rosters(cluster, sources);
                highest.sort_by_key(|roster| Reverse(roster.stamp));
                let three = highest.get(..QUORUM as usize);
                witnesses |=
                    three.map_or(Nodes::MAX, |three| three.iter().fold(0, |all, it| all | it.nodes()));
            }
            if witnesses != heard {
                heard = witnesses;
                continue;
            }
            if roster.count(is_loss).1 > LOSSES_MAX
                && let Some(retracted) = self.without_interrupted_resume(cluster, &roster)
            {
                return self.plan(&retracted, heard);
            }
            (roster.count(is_loss).1 <= LOSSES_MAX && !cluster.has_latecomers(heard, branch)).then_some(())?;
            let unproven = roster.count(|node, seat| !cluster.is_seated(node, seat)).1;
            let must_branch = unproven >= QUORUM || roster.ancestry.proposal().is_some();
            let roster = roster
                .reseated(|node, seat| if is_loss(node, seat) { Seat::VACANT } else { cluster.seat(node) });
            return Some(Plan { heard, sources, floor: 0, roster, is_weak: true, must_branch });
        }
    }

    /// It hears the registered set, and seats all of it again.
    fn plan_by_registry(cluster: &Cluster, any: Roster) -> Plan {
        let Registry { term, set } = cluster.registry;
        let seat =
            |node: usize| Seat { tenure: cluster.folders[node].tenure.or(Some(0)), ..cluster.seat(node) };
        let seats = std::array::from_fn(|node| (set >> node & 1 == 1).then(|| seat(node)));
        let roster = Roster { seats, next: None, ..any };
        Plan { heard: set, sources: set, floor: term, roster, is_weak: true, must_branch: false }
    }

    fn merge(&self, cluster: &Cluster, plan: &Plan) -> Option<Writer> {
        let floor = if self.keeps(Rule::Floor) { plan.floor } else { 0 };
        let (mark, log) = Self::merged(cluster, plan.sources, floor)?;
        Some(Writer { roster: Arc::new(plan.roster.clone()), mark, log })
    }

    /// The highest mark, and that with the records that were accepted last.
    pub(super) fn merged(cluster: &Cluster, sources: Nodes, floor: u8) -> Option<(Writes, Writes)> {
        let folders = || each(sources).map(|node| &cluster.folders[node]);
        let marks = folders().filter_map(|it: &Folder| it.mark.as_ref()).filter(|it| it.0 >= floor);
        let mark = marks.map(|it| &it.1).max_by_key(|mark| mark.len())?.clone();
        let records = folders().filter_map(|it| it.records.as_ref()).filter(|it| it.0.0 >= floor);
        let tail = records.max_by_key(|it| (it.0, it.1.len())).map_or(&[][..], |it| &it.1);
        let log = mark.iter().chain(tail.iter().skip(mark.len())).copied().collect();
        Some((mark, log))
    }

    /// Before a restore's first recovery the hosts' backups may not fit together. And a drill's branch looks just like
    /// one that three rollbacks have left, so that stops the log unless three keepers are trusted.
    pub(super) fn is_stuck(&self, state: &State) -> bool {
        let has_drilled = self.scenario.is_drill && self.scenario.stages[1].takeovers > 0;
        // A log that the restore had stranded goes on with the seats that it cost still vacant.
        let may_stop = state.now.saved.is_none()
            || state.stranded_with.is_some()
            || (has_drilled && state.lost != 0)
            || self.may_stop_for_absentees(state);
        !may_stop
            && self.plan(&state.now, Nodes::MAX).is_none_or(|plan| self.merge(&state.now, &plan).is_none())
    }

    pub(super) fn takeover_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let keepers = choose(&state.now, Nodes::MAX).map_or(0, |(_, roster)| roster.nodes());
        let mut askings = vec![Nodes::MAX, HOMES | state.lost];
        askings.extend(self.subsets(keepers & !state.lost, QUORUM).into_iter().map(|it| it | state.lost));
        // Nothing can follow the last takeover that would show the harm in an interruption.
        let is_last = state.stage() == 2 && state.left.takeovers == 1;
        let ends = if is_last { &[] } else { self.scenario.interruptions };
        for &end in ends.iter().chain([&TakeoverEnd::Served]).filter(|_| state.left.takeovers > 0) {
            for (&asking, after_power_cut) in askings.iter().flat_map(|it| [(it, false), (it, true)]) {
                actions.push(Action::TakeOver { after_power_cut, asking, has_word: false, end });
            }
            for (&asking, after_power_cut) in
                self.scenario.resuming.iter().flat_map(|it| [(it, false), (it, true)])
            {
                actions.push(Action::TakeOver { after_power_cut, asking, has_word: true, end });
            }
        }
    }

    pub(super) fn take_over(&self, state: &mut State, plan: &Plan, end: TakeoverEnd) -> Option<()> {
        let (fresh, stage) = (state.fresh(), state.stage());
        let cluster = &mut state.now;
        let mut writer = self.merge(cluster, plan)?;
        let promises = each(plan.heard).map(|node| cluster.folders[node].promised);
        let highest = promises.chain(rosters(cluster, plan.heard).iter().map(|it| it.stamp.0)).max()?;
        let is_recovery = plan.is_weak && self.has_registry();
        // A term begins with the era, so it is above every term of an earlier stage.
        let term = if is_recovery { (highest.0 + 1).max(32 * stage) } else { plan.roster.stamp.0.0 };
        let generation = (term, highest.1 + 1, fresh);
        (generation > highest).then_some(())?;
        for node in each(plan.heard) {
            let folder = &mut cluster.folders[node];
            if !self.keeps(Rule::WordNeedsTheSameTenure) {
                folder.tenure = folder.tenure.or(plan.roster.seats[node].and_then(|seat| seat.tenure));
            }
            if is_recovery {
                folder.tenure.get_or_insert(0);
            }
            if folder.tenure.is_some() {
                folder.promised = generation;
            }
        }
        cluster.writer = None;
        let roster = Arc::make_mut(&mut writer.roster);
        if !roster.provisional {
            roster.ancestry.settle();
        }
        (roster.stamp, roster.provisional) = ((generation, 0), plan.is_weak);
        let branch = BranchId { salvages: roster.ancestry.salvages(), random: fresh.into() };
        if plan.must_branch && self.keeps(Rule::Branches) {
            roster.ancestry.propose(branch);
            if !self.keeps(Rule::ProposeFirst) {
                roster.ancestry.begin(branch);
            }
        }
        let seated = cluster.obeying(&writer.roster) & plan.heard;
        let highest_seats = |count| self.subsets(seated, count).last().copied();
        if let TakeoverEnd::Briefed(count) = end {
            // A recovery's stores count for nothing until it is registered, and they replace nothing.
            if !is_recovery {
                self.brief(cluster, &writer, highest_seats(count)?);
            }
            return Some(());
        }
        if is_recovery {
            (end == TakeoverEnd::Served).then_some(())?;
            cluster.registry.term = term;
        }
        self.brief(cluster, &writer, seated);
        Arc::make_mut(&mut writer.roster).ancestry.begin(branch);
        if end == TakeoverEnd::Begun {
            cluster.folders[each(seated).next()?].roster = Some(writer.roster);
            return Some(());
        }
        if let TakeoverEnd::Appended(count) = end {
            self.append(cluster, &writer, highest_seats(count)?);
            return Some(());
        }
        // The records and the ordinary roster reach quorums that share as little as can be.
        let mut quorums = self.quorums(cluster, &writer.roster);
        quorums.retain(|&nodes| cluster.is_quorum(&writer.roster, nodes & seated));
        self.append(cluster, &writer, seated & quorums.first()?);
        let writer = writer.restamped(|roster| roster.provisional = false);
        self.brief(cluster, &writer, seated & quorums.last()?);
        state.serve(&writer.log);
        state.has_served_beside_undone |= state.lost.count_ones() == LOSSES_MAX;
        state.now.writer = Some(writer);
        Some(())
    }
}
