//! Moving: installing newcomers, the joint roster, changing its destination, and ending it.

use super::scenarios::Task;
use super::state::{Acks, Briefed, COPIES, Generation, NODES, Phase, SIDES, Seat, Side, State};
use super::{Action, Log, Request, Rule, Step};

impl State {
    /// How many strangers, and how many new incarnations of its own keepers, the writer has installed for a move.
    fn newcomers(&self, generation: Generation) -> (usize, usize) {
        let roster = self.writer(generation).roster;
        let installed = || self.nodes.iter().filter(|node| node.view(generation).newcomer != Seat::NONE);
        let strangers = installed().filter(|node| node.seat_in(roster, Side::Old) == Seat::NONE).count();
        (strangers, installed().count() - strangers)
    }

    pub fn send_final(&mut self, generation: Generation) {
        let joint = self.writer(generation).quorum;
        let roster = self.next_roster(generation, Briefed::Earlier);
        self.nodes.iter_mut().for_each(|node| node.set_seats(roster, [node.seat_in(joint, Side::New); 2]));
        self.writer_mut(generation).ending = true;
    }

    fn count_only_new(&mut self, generation: Generation) {
        for node in &mut self.nodes {
            let acks = &mut node.view_mut(generation).acks;
            *acks = [acks[Side::New as usize]; 2];
        }
        let writer = self.writer_mut(generation);
        (writer.quorum, writer.ending) = (writer.roster, false);
    }
}

impl Log {
    /// Leaves the joint roster behind once the final one is stored, and lets those outside it retire.
    pub fn settle(&self, state: &mut State, generation: Generation) {
        let roster = state.writer(generation).roster;
        if self.is_briefed(state, generation, Side::New, Briefed::Present)
            && !state.is_joint(roster)
            && !state.is_provisional(roster)
        {
            state.settled |= roster.bit();
            state.count_only_new(generation);
        }
    }

    pub fn move_actions(&self, state: &State, generation: Generation, actions: &mut Vec<Action>) {
        let writer = state.writer(generation);
        if writer.phase < Phase::CommittingPrefix || writer.ending {
            return;
        }
        let is_evacuating = state.is_evacuating(writer.roster);
        let may_redirect = !is_evacuating || !self.keeps(Rule::EvacuationIsFinal);
        if state.is_joint(writer.roster) {
            actions.extend(may_redirect.then_some(Action::Write(generation, Step::TurnBack)));
            if self.scenario.lacks_room && !is_evacuating && writer.phase < Phase::Serving {
                actions.push(Action::Write(generation, Step::Evacuate));
            }
            if self.may_end(state, generation) {
                actions.push(Action::Write(generation, Step::SendFinal));
            }
        }
        if !may_redirect {
            return;
        }
        if let Some(Task::Move { strangers, reseated, leavers }) = self.task(state, generation) {
            let installed = state.newcomers(generation);
            let is_member = |node: usize| state.nodes[node].seat_in(writer.roster, Side::Old) != Seat::NONE;
            let is_newcomer = |node: usize| state.nodes[node].view(generation).newcomer != Seat::NONE;
            for node in state.distinct_nodes().filter(|&node| !is_newcomer(node)) {
                if if is_member(node) { installed.1 < reseated } else { installed.0 < strangers } {
                    state.ask(generation, node, Request::Install, actions);
                }
            }
            if installed == (strangers, reseated) {
                let may_leave: u8 =
                    (0..NODES).filter(|&n| is_member(n) && !is_newcomer(n)).map(|n| 1 << n).sum();
                let choices = (0..=may_leave).filter(|set| set & !may_leave == 0);
                let choices = choices.filter(|set| set.count_ones() as usize == leavers);
                actions
                    .extend(choices.map(|leavers| Action::Write(generation, Step::AdoptJoint { leavers })));
            }
        }
    }

    /// Returns nothing if the node refuses, or turns out to need no new seat.
    pub fn install(&self, state: &mut State, generation: Generation, node: usize) -> Option<()> {
        let roster = state.writer(generation).roster;
        let node = &mut state.nodes[node];
        if node.folder.promise > generation {
            return None;
        }
        if node.folder.tenure == 0 {
            node.tenures += 1;
            node.folder.tenure = node.tenures;
        }
        node.folder.promise = generation;
        node.folder.installed = node.folder.installed.max(roster);
        node.view_mut(generation).newcomer = node.seat();
        (node.seat() != node.seat_in(roster, Side::Old)).then_some(())
    }

    /// The destination is the old set, less `leavers`, with those installed. It replaces any earlier one.
    pub fn adopt_joint(&self, state: &mut State, generation: Generation, leavers: u8) {
        let before = state.writer(generation).roster;
        let destination = std::array::from_fn(|index| {
            let node = &mut state.nodes[index];
            let newcomer = std::mem::take(&mut node.view_mut(generation).newcomer);
            let stays = newcomer == Seat::NONE && leavers >> index & 1 == 0;
            if stays { node.seat_in(before, Side::Old) } else { newcomer }
        });
        self.head_for(state, generation, destination);
        state.writer_mut(generation).tasks_done += 1;
        if !self.keeps(Rule::JointRoster) {
            state.count_only_new(generation);
        }
    }

    /// The result passes for a single set at once. The code goes on to end it like any other move, which
    /// changes only the serial.
    pub fn turn_back(&self, state: &mut State, generation: Generation) {
        let roster = state.writer(generation).roster;
        let old = state.nodes.each_ref().map(|node| node.seat_in(roster, Side::Old));
        self.head_for(state, generation, old);
    }

    fn head_for(&self, state: &mut State, generation: Generation, destination: [Seat; NODES]) {
        let before = state.writer(generation).roster;
        let joint = state.next_roster(generation, Briefed::Earlier);
        for (node, new) in state.nodes.iter_mut().zip(destination) {
            let seats = node.seats_in(before);
            let acks = &mut node.view_mut(generation).acks;
            let same_seat = seats.iter().position(|&seat| seat == new && new != Seat::NONE);
            acks[Side::New as usize] = same_seat.map_or(Acks::default(), |side| acks[side]);
            let old = if self.keeps(Rule::JointRoster) { seats[Side::Old as usize] } else { new };
            node.set_seats(joint, [old, new]);
        }
        if state.is_provisional(before) && self.keeps(Rule::JointStaysProvisional) {
            state.provisional |= joint.bit();
        }
        state.writer_mut(generation).quorum = joint;
    }

    fn may_end(&self, state: &State, generation: Generation) -> bool {
        let writer = state.writer(generation);
        let on_quorum = |has: &dyn Fn(&Acks) -> bool| state.count(generation, Side::New, has) >= COPIES;
        let started = writer.phase == Phase::Serving && !state.is_provisional(writer.roster);
        let joint_stored =
            SIDES.iter().all(|&side| self.is_briefed(state, generation, side, Briefed::SameSets));
        let tail_copied =
            (writer.mark + 1..=writer.committed).all(|at| on_quorum(&|acks| acks.records >> at & 1 == 1));
        (started || !self.keeps(Rule::EndAfterStart))
            && (joint_stored || !self.keeps(Rule::JointStoredFirst))
            && (tail_copied || !self.keeps(Rule::CopyTail))
            && (on_quorum(&|acks| acks.mark) || !self.keeps(Rule::MarkWithRoster))
    }
}
