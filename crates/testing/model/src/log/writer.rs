//! A writer after its fence: sending, counting acknowledgements, committing and working through its tasks.

use super::scenarios::Task;
use super::state::{Acks, Briefed, COPIES, Generation, Phase, Record, SIDES, Seat, Side, Stamp, State};
use super::{Action, Log, Payload, Rule, Step};

impl State {
    /// How many seats of one of the writer's sets have acknowledged something.
    pub fn count(&self, generation: Generation, side: Side, has: impl Fn(&Acks) -> bool) -> usize {
        self.nodes.iter().filter(|node| has(&node.view(generation).acks[side as usize])).count()
    }

    /// Begins sending the next roster, whose seats the caller fills in. What was acknowledged so far
    /// counts for `at_most`.
    pub fn next_roster(&mut self, generation: Generation, at_most: Briefed) -> Stamp {
        self.update_acks(generation, |acks| acks.roster = acks.roster.min(at_most));
        let writer = self.writer_mut(generation);
        writer.roster = writer.roster.next(generation);
        writer.roster
    }

    pub fn confirm_roster(&mut self, generation: Generation) {
        let provisional = self.writer(generation).roster;
        let confirmed = self.next_roster(generation, Briefed::SameSets);
        self.nodes.iter_mut().for_each(|node| node.set_seats(confirmed, node.seats_in(provisional)));
        if self.is_evacuating(provisional) {
            self.evacuating |= confirmed.bit();
        }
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

    pub fn commit_next(&mut self, generation: Generation) {
        let writer = self.writer_mut(generation);
        writer.committed += 1;
        let position = usize::from(writer.committed);
        let record = writer.log[position].accepted_under(0);
        self.forked |= ![Record::HOLE, record].contains(&self.history[position]);
        self.history[position] = record;
    }
}

impl Log {
    /// How many seats speak for a set: three, or all that it has left.
    pub fn quorum(&self, state: &State, roster: Stamp, side: Side) -> usize {
        let size = state.size(roster, side);
        let vacant = state.nodes.iter().filter(|node| node.seat_in(roster, side) == Seat::VACANT).count();
        let wanted = if self.keeps(Rule::QuorumOfThree) { COPIES } else { size / 2 + 1 };
        wanted.min(size - vacant).max(1)
    }

    pub fn is_briefed(&self, state: &State, generation: Generation, side: Side, on: Briefed) -> bool {
        let quorum = self.quorum(state, state.writer(generation).quorum, side);
        state.count(generation, side, |acks| acks.roster >= on) >= quorum
    }

    /// The task that the writer is free to take up now.
    pub fn task(&self, state: &State, generation: Generation) -> Option<Task> {
        let writer = state.writer(generation);
        let task = self.scenario.tasks(generation).get(usize::from(writer.tasks_done));
        task.copied().filter(|task| match task {
            Task::Append | Task::Mark | Task::Abandon => writer.phase == Phase::Serving,
            Task::Move { .. } => writer.phase >= Phase::CommittingPrefix,
        })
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
            let with_mark = self.keeps(Rule::MarkWithRoster);
            if acks.roster != Briefed::Present || !acks.mark && with_mark {
                offer(Payload::Brief);
            }
            if !acks.mark && !with_mark {
                offer(Payload::Mark);
            }
            if acks.roster == Briefed::Never && self.keeps(Rule::BriefBeforeRecords) {
                continue;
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

    pub fn can_commit_next(&self, state: &State, generation: Generation) -> bool {
        let writer = state.writer(generation);
        let has_evacuated = self.has_evacuated(state, generation);
        let sides: &[Side] = match writer.ending {
            _ if has_evacuated => &[Side::New],
            true if !self.keeps(Rule::BothSetsUntilFinalStored) => &[Side::New],
            false if !self.keeps(Rule::CommitInNewSet) => &[Side::Old],
            false if !self.keeps(Rule::CommitInOldSet) => &[Side::New],
            _ => &SIDES,
        };
        let slack = usize::from(!self.keeps(Rule::CommitOnThree));
        let has_record = |acks: &Acks| acks.records >> writer.committed >> 1 & 1 == 1;
        let hosts = if writer.ending || has_evacuated {
            state.count(generation, Side::New, has_record)
        } else {
            state.nodes.iter().filter(|node| node.view(generation).acks.iter().any(has_record)).count()
        };
        let has_quorum = |&side: &Side| {
            state.count(generation, side, has_record) + slack >= self.quorum(state, writer.quorum, side)
        };
        hosts + slack >= COPIES && sides.iter().all(has_quorum)
    }

    /// Takes every step that only adds to what the writer may do next. Putting one off would show nothing new.
    pub fn advance(&self, state: &mut State, generation: Generation) {
        self.settle(state, generation);
        while !self.commits_late(state, generation) && self.can_commit_next(state, generation) {
            state.commit_next(generation);
        }
        if state.writer(generation).phase == Phase::StoringRoster
            && SIDES.iter().all(|&side| self.is_briefed(state, generation, side, Briefed::Present))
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
