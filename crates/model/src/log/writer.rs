//! A writer after its fence: sending, counting acknowledgements, committing and working through its tasks.

use super::scenarios::Task;
use super::state::{Acks, Generation, Phase, Record, SIDES, Side, Stamp, State};
use super::takeover::MAJORITY;
use super::{Action, Log, Payload, Rule, Step};

impl State {
    /// How many seats of one of the writer's sets have acknowledged something.
    pub fn count(&self, generation: Generation, side: Side, has: impl Fn(&Acks) -> bool) -> usize {
        self.nodes.iter().filter(|node| has(&node.view(generation).acks[side as usize])).count()
    }

    pub fn roster_is_stored(&self, generation: Generation, side: Side) -> bool {
        self.count(generation, side, |acks| acks.roster) >= MAJORITY
    }

    /// Begins sending the next roster, whose seats the caller fills in.
    pub fn next_roster(&mut self, generation: Generation) -> Stamp {
        self.update_acks(generation, |acks| acks.roster = false);
        let writer = self.writer_mut(generation);
        writer.roster = writer.roster.next(generation);
        writer.roster
    }

    pub fn confirm_roster(&mut self, generation: Generation) {
        let provisional = self.writer(generation).roster;
        let confirmed = self.next_roster(generation);
        self.nodes.iter_mut().for_each(|node| node.set_seats(confirmed, node.seats_in(provisional)));
        self.writer_mut(generation).quorum = confirmed;
    }

    pub fn mark(&mut self, generation: Generation) {
        let writer = self.writer_mut(generation);
        writer.mark = writer.committed;
        writer.tasks_done += 1;
        writer.log[..=usize::from(writer.mark)].fill(Record::HOLE);
        let after_mark = u8::MAX << writer.mark << 1;
        self.update_acks(generation, |acks| {
            *acks = Acks { records: acks.records & after_mark, mark: false, ..*acks }
        });
    }

    fn update_acks(&mut self, generation: Generation, update: impl Fn(&mut Acks)) {
        self.nodes.iter_mut().flat_map(|node| &mut node.view_mut(generation).acks).for_each(update);
    }

    fn propose(&mut self, generation: Generation, record: Record) {
        let writer = self.writer_mut(generation);
        writer.proposed += 1;
        writer.log[usize::from(writer.proposed)] = record;
    }

    fn commit_next(&mut self, generation: Generation) {
        let writer = self.writer_mut(generation);
        writer.committed += 1;
        let position = usize::from(writer.committed);
        let record = writer.log[position].accepted_under(0);
        self.forked |= ![Record::HOLE, record].contains(&self.history[position]);
        self.history[position] = record;
    }
}

impl Log {
    /// The task that the writer is free to take up now.
    pub fn task(&self, state: &State, generation: Generation) -> Option<Task> {
        let writer = state.writer(generation);
        let task = self.scenario.tasks(generation).get(usize::from(writer.tasks_done));
        task.copied().filter(|_| writer.phase == Phase::Serving)
    }

    pub fn writer_actions(&self, state: &State, generation: Generation, actions: &mut Vec<Action>) {
        let writer = state.writer(generation);
        let last = if writer.phase == Phase::StoringRoster { writer.mark } else { writer.proposed };
        for index in state.distinct_nodes() {
            let node = &state.nodes[index];
            let accepts = |side: &Side| self.accepts(node, generation, node.seat_in(writer.quorum, *side));
            // A node that sits in both sets as one seat has acknowledged the same to both.
            let Some(side) = SIDES.into_iter().find(accepts) else { continue };
            let acks = node.view(generation).acks[side as usize];
            let mut offer = |payload| actions.push(Action::Send(generation, index, payload));
            if !acks.roster {
                offer(Payload::Roster);
            }
            if !acks.mark && (acks.roster || !self.keeps(Rule::MarkRidesAlong)) {
                offer(Payload::Mark);
            }
            let missing = (writer.mark + 1..=last).filter(|position| acks.records >> position & 1 == 0);
            missing.map(Payload::Record).for_each(offer);
        }
        if writer.phase == Phase::Serving && state.is_provisional(writer.roster) {
            actions.push(Action::Write(generation, Step::ConfirmRoster));
        }
        if self.task(state, generation) == Some(Task::Mark) && writer.committed > writer.mark {
            actions.push(Action::Write(generation, Step::Mark));
        }
    }

    fn can_commit_next(&self, state: &State, generation: Generation) -> bool {
        let writer = state.writer(generation);
        let sides: &[Side] = match &writer.ending_in {
            Some(side) if !self.keeps(Rule::BothSetsUntilFinalStored) => std::slice::from_ref(side),
            None if !self.keeps(Rule::CommitInNewSet) => &[Side::Old],
            None if !self.keeps(Rule::CommitInOldSet) => &[Side::New],
            _ => &SIDES,
        };
        let needed = if self.keeps(Rule::CommitOnThree) { MAJORITY } else { 2 };
        let has_record = |acks: &Acks| acks.records >> writer.committed >> 1 & 1 == 1;
        sides.iter().all(|&side| state.count(generation, side, has_record) >= needed)
    }

    /// Takes every step that only adds to what the writer may do next. Putting one off would show nothing new.
    pub fn advance(&self, state: &mut State, generation: Generation) {
        state.settle(generation);
        while self.can_commit_next(state, generation) {
            state.commit_next(generation);
        }
        if state.writer(generation).phase == Phase::StoringRoster
            && SIDES.iter().all(|&side| state.roster_is_stored(generation, side))
            && !state.nodes.iter().any(|node| node.view(generation).awaited)
        {
            state.writer_mut(generation).phase = Phase::CommittingPrefix;
        }
        let writer = state.writer_mut(generation);
        match writer.phase {
            Phase::CommittingPrefix if writer.committed == writer.proposed => {
                writer.phase = Phase::CommittingStart;
                state.propose(generation, Record::start(generation));
            }
            Phase::CommittingStart if writer.committed == writer.proposed => writer.phase = Phase::Serving,
            _ => {}
        }
        while self.task(state, generation) == Some(Task::Append) {
            state.propose(generation, Record::data(generation));
            state.writer_mut(generation).tasks_done += 1;
        }
    }
}
