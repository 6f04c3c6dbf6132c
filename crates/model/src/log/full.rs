//! What full keepers call for: accepting a record again without storing it again, and abandoning records.

use super::scenarios::Task;
use super::state::{Folder, Generation, Phase, Record, Records, Stamp, State, Writer};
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
