//! Takeover: when a writer has heard enough, what it recovers, and what it does with the roster.

use super::state::{
    Answer, COPIES, Folder, Generation, NODES, Node, POSITIONS, Phase, Record, Records, SIDES, Seat, Side,
    Stamp, State, Writer,
};
use super::{Action, Log, Request, Rule, Step};

pub type Answers = [Option<Answer>; NODES];

/// What a writer has to go on: the answers to its fences, and the highest roster among them.
#[derive(Clone, Copy)]
pub struct Hearing<'a> {
    pub generation: Generation,
    pub roster: Stamp,
    pub answers: &'a Answers,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Case {
    Weak,
    Strong,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Silent,
    Forgotten,
    Suspect,
    Restarted,
    Trusted,
}

fn standing(seat: Seat, answer: Option<Answer>) -> Standing {
    match answer {
        None => Standing::Silent,
        Some(answer) if answer.seat == seat => Standing::Trusted,
        Some(answer) if answer.seat.tenure() != seat.tenure() => Standing::Forgotten,
        Some(answer) if answer.lives >> seat.life() & 1 == 1 => Standing::Restarted,
        Some(_) => Standing::Suspect,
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
            }
        }
        actions.push(Action::Write(generation, Step::StopFencing));
        actions.extend(state.abandoned.map(|_| Action::Write(generation, Step::LeaveOutAbandoned)));
    }

    /// A node that never had the log has nothing to tell, but counts among the hosts that were heard.
    pub fn is_asked(&self, node: &Node) -> bool {
        node.tenures > 0 || node.folder.lives != 0 && self.scenario.keepers <= COPIES
    }

    /// The case in which a writer goes on after this hearing, if it may and the assumption allows it.
    pub fn case(&self, state: &State, hearing: Hearing) -> Option<Case> {
        let [old, new] = SIDES.map(|side| self.case_of_set(state, hearing, side));
        let heard_enough =
            hearing.answers.iter().flatten().count() >= COPIES || !self.keeps(Rule::WeakHearsThree);
        old.min(new).filter(|&case| case == Case::Strong || heard_enough)
    }

    pub fn case_of_set(&self, state: &State, hearing: Hearing, side: Side) -> Option<Case> {
        let Hearing { roster, answers, .. } = hearing;
        let at_least = |least: Standing| {
            let seats = state.nodes.iter().map(|node| node.seat_in(roster, side)).zip(answers);
            seats.filter(|&(seat, &answer)| seat != Seat::NONE && standing(seat, answer) >= least).count()
        };
        let trusted =
            if self.keeps(Rule::DistrustRestarted) { Standing::Trusted } else { Standing::Restarted };
        let majority = state.majority(roster, side);
        if !state.is_provisional(roster) && at_least(trusted) >= majority {
            return Some(Case::Strong);
        }
        let enough = at_least(Standing::Suspect) == state.size(roster, side).max(1)
            || at_least(Standing::Restarted) >= majority;
        (enough && self.within_budget(state, hearing, side)).then_some(Case::Weak)
    }

    /// The assumption behind weak takeovers. A keeper that was rolled back or lost stops counting once a
    /// later life of it has a seat in a roster that isn't provisional. Nothing is assumed of a founder,
    /// which is a set by itself.
    fn within_budget(&self, state: &State, hearing: Hearing, side: Side) -> bool {
        let Hearing { generation, roster, answers } = hearing;
        let newest = state.nodes.iter().map(|node| node.folder.roster).fold(roster, Stamp::max);
        let is_faulty = |node: &Node, answer: &Option<Answer>| {
            let seat = node.seat_in(roster, side);
            let vouched_for = if state.is_provisional(roster) { 0 } else { seat.life() };
            let excused = node.folder.promise > generation && !self.keeps(Rule::RefusalEndsTakeover);
            let counts = node.seats_in(newest) != [Seat::NONE; 2] || self.keeps(Rule::BudgetCoversOldRosters);
            seat != Seat::NONE && counts && (node.harmed_in > vouched_for || answer.is_none() && !excused)
        };
        let faulty = state.nodes.iter().zip(answers).filter(|(node, answer)| is_faulty(node, answer)).count();
        faulty < state.majority(roster, side) || state.size(roster, side) == 1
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
        let case = self.case(state, Hearing { generation, roster: heard.roster, answers: &answers })?;

        let restamp = case == Case::Weak || self.keeps(Rule::RestampRoster);
        let relabel = case == Case::Weak
            || !self.keeps(Rule::StrongTakeoverKeepsLabels)
            || !self.keeps(Rule::DistrustRestarted);
        let roster = if restamp { Stamp::first(generation) } else { heard.roster };
        for node in &mut state.nodes {
            let answer = node.view_mut(generation).answer.take();
            let mut seats = node.seats_in(heard.roster);
            for seat in seats.iter_mut().filter(|seat| relabel && **seat != Seat::NONE) {
                if standing(*seat, answer) >= Standing::Suspect {
                    *seat = answer?.seat;
                    node.view_mut(generation).awaited =
                        case == Case::Weak && self.keeps(Rule::WeakRosterOnAll);
                }
            }
            node.set_seats(roster, seats);
        }
        if case == Case::Weak && self.keeps(Rule::ProvisionalRoster) {
            state.provisional |= roster.bit();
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
