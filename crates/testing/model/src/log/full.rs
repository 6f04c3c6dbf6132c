//! What full keepers call for: accepting a record again without storing it again, abandoning records, leaving out
//! those that were never committed, trusting those that were, and evacuating a log.

use super::scenarios::Task;
use super::state::{
    Briefed, Folder, Generation, NODES, Phase, Record, Records, SIDES, Seat, Stamp, State, Writer,
};
use super::takeover::{Answers, Case, Hearing};
use super::{Action, Log, Rule, Step};

impl Folder {
    /// The records as a keeper would load them, each under the generation that last accepted it.
    pub fn accepted(&self) -> Records {
        std::array::from_fn(|position| {
            let (record, note) = (self.records[position], self.notes[position]);
            if record.author() == note.author() {
                record.accepted_under(record.accepted().max(note.accepted()))
            } else {
                record
            }
        })
    }

    /// A note joins up with a like one on the record before, over any holes between them.
    fn note(&mut self, position: usize, record: Record) {
        let previous = self.records[..position].iter().rposition(|&held| held != Record::HOLE);
        let from = previous.filter(|&previous| self.notes[previous] == record).unwrap_or(position);
        self.notes[from..=position].fill(record);
    }
}

impl State {
    pub fn evacuate(&mut self, generation: Generation) {
        let joint = self.writer(generation).roster;
        let roster = self.next_roster(generation, Briefed::Earlier);
        self.nodes.iter_mut().for_each(|node| node.set_seats(roster, node.seats_in(joint)));
        if self.is_provisional(joint) {
            self.provisional |= roster.bit();
        }
        self.evacuating |= roster.bit();
        self.writer_mut(generation).quorum = roster;
    }

    pub fn abandon(&mut self, generation: Generation) {
        self.abandoned = Some((generation, self.writer(generation).committed));
        *self.writer_mut(generation) = Writer::default();
        self.nodes.iter_mut().for_each(|node| *node.view_mut(generation) = Default::default());
    }
}

impl Log {
    /// Once the budget of `notes` is spent, records are stored again after all.
    pub fn accept(&self, folder: &mut Folder, notes: &mut u8, position: usize, record: Record) {
        let held = folder.records[position];
        let is_same = held.author() == record.author() || !self.keeps(Rule::ReacceptSameAuthor);
        if held == Record::HOLE || !is_same || *notes == 0 {
            folder.records[position] = record;
        } else if self.keeps(Rule::ReacceptanceIsNoted) {
            *notes -= 1;
            folder.note(position, held.accepted_under(record.accepted()));
        }
    }

    /// Whether the new set commits by itself. The final roster is sent only after both have stored the joint one.
    pub fn has_evacuated(&self, state: &State, generation: Generation) -> bool {
        let writer = state.writer(generation);
        let is_stored =
            || SIDES.iter().all(|&side| self.is_briefed(state, generation, side, Briefed::SameSets));
        state.is_evacuating(writer.quorum)
            && (writer.ending || is_stored() || !self.keeps(Rule::EvacuationStoredFirst))
    }

    /// Where the prefix ends without the first record that no set can have had on a quorum, if there is one.
    pub fn possibly_committed_end(
        &self,
        state: &State,
        heard: &Writer,
        answers: &Answers,
        listed: impl Fn(usize) -> Records,
    ) -> Option<u8> {
        let roster = heard.roster;
        if self.case(state, Hearing { roster, answers })? == Case::Weak
            && self.keeps(Rule::OnlyStrongLeavesOut)
        {
            return None;
        }
        let is_ruled_out = |side, position: usize| {
            let lacks = |&node: &usize| {
                let seat = state.nodes[node].seat_in(roster, side);
                let is_believed = answers[node] == Some(seat)
                    || answers[node].is_some() && !self.keeps(Rule::OnlyTrustedSeatsLack);
                seat != Seat::NONE
                    && is_believed
                    && listed(node)[position].author() != heard.log[position].author()
            };
            state.size(roster, side) - (0..NODES).filter(lacks).count() < self.quorum(state, roster, side)
        };
        let is_uncommitted = |&position: &u8| {
            let sets = SIDES.map(|side| is_ruled_out(side, position.into()));
            if self.keeps(Rule::EverySetLacks) { !sets.contains(&false) } else { sets.contains(&true) }
        };
        (heard.mark + 1..=self.prefix_end(heard, &state.history)).find(is_uncommitted).map(|first| first - 1)
    }

    /// Such a writer may be slow to hear its answers, so that what it abandons can be on a quorum already.
    pub fn commits_late(&self, state: &State, generation: Generation) -> bool {
        state.writer(generation).phase == Phase::Serving
            && self.scenario.tasks(generation).contains(&Task::Abandon)
    }

    pub fn abandon_actions(&self, state: &State, generation: Generation, actions: &mut Vec<Action>) {
        if self.commits_late(state, generation) && self.can_commit_next(state, generation) {
            actions.push(Action::Write(generation, Step::Commit));
        }
        let writer = state.writer(generation);
        let may_trust = self.scenario.lacks_room
            && writer.phase == Phase::CommittingPrefix
            && (!state.is_provisional(writer.roster) || !self.keeps(Rule::OnlyStrongTrustsCommits));
        if may_trust
            && writer.committed < writer.proposed
            && state.history[usize::from(writer.committed) + 1] != Record::HOLE
            && state.history[usize::from(writer.committed) + 1].author() < generation
        {
            actions.push(Action::Write(generation, Step::TrustCommit));
        }
        let may_abandon = if self.keeps(Rule::AbandonAfterStart) {
            self.task(state, generation) == Some(Task::Abandon)
        } else {
            self.scenario.tasks(generation).contains(&Task::Abandon)
        };
        if may_abandon && writer.committed < writer.proposed {
            actions.push(Action::Write(generation, Step::Abandon));
        }
    }

    /// Where the prefix ends for a takeover that knows of the abandoned records, if it leaves any out.
    /// Only the abandoner's next one knows, but here any later writer may be that one.
    pub fn shortened_end(&self, state: &State, generation: Generation, heard: &Writer) -> Option<u8> {
        let (abandoner, committed) = state.abandoned.filter(|&(abandoner, _)| abandoner < generation)?;
        let end = self.prefix_end(heard, &state.history);
        let prefix = &heard.log[usize::from(heard.mark) + 1..usize::from(end) + 1];
        let roster = (Stamp::first(abandoner)..Stamp::first(abandoner + 1)).contains(&heard.roster);
        let records = prefix.iter().all(|record| record.accepted() <= abandoner);
        let untouched = (roster || !self.keeps(Rule::UntouchedRoster))
            && (records || !self.keeps(Rule::UntouchedRecords));
        let shortened = committed.max(heard.mark);
        (shortened < end && (untouched || !self.keeps(Rule::AbandonedUntouched))).then_some(shortened)
    }
}
