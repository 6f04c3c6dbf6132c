//! Takeover: when a writer has heard enough, what it recovers, and what it does with the roster.

use super::state::{
    COPIES, Folder, Generation, NODES, Node, POSITIONS, Phase, Record, Records, SIDES, Seat, Side, Stamp,
    State, Writer,
};
use super::{Action, Log, Request, Rule, Step};

pub type Answers = [Option<Seat>; NODES];

/// What a writer has to go on: the answers to its fences, and the highest roster among them.
#[derive(Clone, Copy)]
pub struct Hearing<'a> {
    pub roster: Stamp,
    pub answers: &'a Answers,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Case {
    Weak,
    Strong,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Silent,
    /// It lacks the log or has it under another tenure, or it was removed.
    Lost,
    /// The same tenure in another incarnation, which may have been rolled back.
    Unproven,
    Trusted,
}

fn standing(seat: Seat, answer: Option<Seat>) -> Standing {
    match answer {
        _ if seat == Seat::VACANT => Standing::Lost,
        None => Standing::Silent,
        Some(answer) if answer == seat => Standing::Trusted,
        Some(answer) if answer.tenure() == seat.tenure() => Standing::Unproven,
        Some(_) => Standing::Lost,
    }
}

impl Writer {
    pub fn merge(&mut self, folder: &Folder) {
        self.roster = self.roster.max(folder.roster);
        self.mark = self.mark.max(folder.mark);
        let records = folder.accepted();
        self.log = std::array::from_fn(|position| self.log[position].max(records[position]));
    }
}

impl Log {
    pub fn takeover_actions(&self, state: &State, generation: Generation, actions: &mut Vec<Action>) {
        for node in state.distinct_nodes() {
            if self.is_asked(&state.nodes[node]) && state.nodes[node].view(generation).answer.is_none() {
                state.ask(generation, node, Request::Fence, actions);
                actions.extend(state.may_remove(node).then_some(Action::GiveUp(generation, node)));
            }
        }
        actions.push(Action::Write(generation, Step::StopFencing));
        actions
            .extend(self.scenario.lacks_room.then_some(Action::Write(generation, Step::LeaveOutUncommitted)));
        actions.extend(state.abandoned.map(|_| Action::Write(generation, Step::LeaveOutAbandoned)));
    }

    /// A node that never had the log has nothing to tell, but a founder's set needs to hear that.
    pub fn is_asked(&self, node: &Node) -> bool {
        node.tenures > 0 || node.exists && self.scenario.keepers < COPIES
    }

    /// The case in which a writer goes on after this hearing, if it may.
    pub fn case(&self, state: &State, Hearing { roster, answers }: Hearing) -> Option<Case> {
        let count = |side: Side, wanted: Standing| {
            let seats = state.nodes.iter().map(|node| node.seat_in(roster, side)).zip(answers);
            seats.filter(|&(seat, &answer)| seat != Seat::NONE && standing(seat, answer) == wanted).count()
        };
        let has_trusted_quorum = |side| {
            let mistaken =
                if self.keeps(Rule::DistrustRebooted) { 0 } else { count(side, Standing::Unproven) };
            count(side, Standing::Trusted) + mistaken >= self.quorum(state, roster, side)
        };
        let has_enough_left = |side| {
            let (size, silent) = (state.size(roster, side), count(side, Standing::Silent));
            let missing = count(side, Standing::Lost) + silent;
            let all_are_heard = silent == 0 || !self.keeps(Rule::SilenceIsNoLoss);
            let few_are_lost = missing < COPIES || !self.keeps(Rule::AtMostTwoLost);
            all_are_heard && few_are_lost && missing < size
        };
        let is_founders = state.size(roster, Side::Old) < COPIES && self.keeps(Rule::FounderHearsAll);
        let everybody_is_heard =
            state.nodes.iter().zip(answers).all(|(node, answer)| !node.exists || answer.is_some());
        if roster == Stamp::default() {
            None
        } else if !state.is_provisional(roster) && SIDES.into_iter().all(has_trusted_quorum) {
            Some(Case::Strong)
        } else {
            let may_go_on = SIDES.into_iter().all(has_enough_left) && (everybody_is_heard || !is_founders);
            may_go_on.then_some(Case::Weak)
        }
    }

    /// The last position of the prefix that a writer takes from what it has heard.
    pub fn prefix_end(&self, heard: &Writer, history: &Records) -> u8 {
        let mut end = usize::from(heard.mark);
        // A mark covers only committed records, so the history has the author that it would carry.
        let mut previous = history[end];
        while end + 1 < POSITIONS {
            let record = heard.log[end + 1];
            if record == Record::HOLE || record.author() < previous.author() && self.keeps(Rule::AuthorOrder)
            {
                break;
            }
            (end, previous) = (end + 1, record);
        }
        end as u8
    }

    /// The writer goes on, if it may, with the records up to `end`.
    pub fn stop_fencing(&self, state: &mut State, generation: Generation, end: u8) -> Option<()> {
        let heard = *state.writer(generation);
        let answers = state.nodes.each_ref().map(|node| node.view(generation).answer);
        let case = self.case(state, Hearing { roster: heard.roster, answers: &answers })?;

        let restamp = case == Case::Weak || self.keeps(Rule::RestampRoster);
        let relabel = case == Case::Weak
            || !self.keeps(Rule::StrongTakeoverKeepsLabels)
            || !self.keeps(Rule::DistrustRebooted);
        let roster = if restamp { Stamp::first(generation) } else { heard.roster };
        for node in &mut state.nodes {
            let answer = node.view_mut(generation).answer.take();
            node.view_mut(generation).listed = Records::default();
            let mut seats = node.seats_in(heard.roster);
            for seat in seats.iter_mut().filter(|seat| relabel && **seat != Seat::NONE) {
                match standing(*seat, answer) {
                    Standing::Trusted | Standing::Unproven => {
                        *seat = answer?;
                        node.view_mut(generation).awaited =
                            case == Case::Weak && self.keeps(Rule::WeakRosterOnAll);
                    }
                    Standing::Lost if case == Case::Weak => *seat = Seat::VACANT,
                    Standing::Lost | Standing::Silent => {}
                }
            }
            node.set_seats(roster, seats);
        }
        if case == Case::Weak && self.keeps(Rule::ProvisionalRoster) {
            state.provisional |= roster.bit();
        }
        if state.is_evacuating(heard.roster) && self.keeps(Rule::EvacuationIsInherited) {
            state.evacuating |= roster.bit();
        }

        let log = std::array::from_fn(|position| match heard.log[position] {
            _ if !(heard.mark + 1..=end).contains(&(position as u8)) => Record::HOLE,
            found if self.keeps(Rule::RestampRecords) => found.accepted_under(generation),
            found => found,
        });
        let waits = case == Case::Weak || self.keeps(Rule::StrongRosterFirst);
        let phase = if waits { Phase::StoringRoster } else { Phase::CommittingPrefix };
        *state.writer_mut(generation) =
            Writer { phase, log, roster, quorum: roster, proposed: end, committed: heard.mark, ..heard };
        Some(())
    }
}
