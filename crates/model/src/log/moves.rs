//! Moving: installing newcomers, the joint roster, and ending it in either set.

use super::scenarios::Task;
use super::state::{Acks, Generation, NODES, Phase, SIDES, Seat, Side, State};
use super::takeover::MAJORITY;
use super::{Action, Log, Request, Rule, Step};

impl State {
    /// How many strangers, and how many new lives of its own keepers, the writer has installed for a move.
    fn newcomers(&self, generation: Generation) -> (usize, usize) {
        let roster = self.writer(generation).roster;
        let installed = || self.nodes.iter().filter(|node| node.view(generation).newcomer != Seat::NONE);
        let strangers = installed().filter(|node| node.seat_in(roster, Side::Old) == Seat::NONE).count();
        (strangers, installed().count() - strangers)
    }

    pub fn send_final(&mut self, generation: Generation, side: Side) {
        let joint = self.writer(generation).quorum;
        let roster = self.next_roster(generation);
        self.nodes.iter_mut().for_each(|node| node.set_seats(roster, [node.seat_in(joint, side); 2]));
        self.writer_mut(generation).ending_in = Some(side);
    }

    /// Leaves the joint roster behind once the final one is stored, and lets those outside it retire.
    pub fn settle(&mut self, generation: Generation) {
        let roster = self.writer(generation).roster;
        let side = self.writer(generation).ending_in.unwrap_or(Side::New);
        if self.roster_is_stored(generation, side) && !self.is_joint(roster) {
            self.settled |= roster.bit();
            self.count_only(generation, side);
        }
    }

    fn count_only(&mut self, generation: Generation, side: Side) {
        for node in &mut self.nodes {
            let acks = &mut node.view_mut(generation).acks;
            *acks = [acks[side as usize]; 2];
        }
        let writer = self.writer_mut(generation);
        (writer.quorum, writer.ending_in) = (writer.roster, None);
    }
}

impl Log {
    pub fn move_actions(&self, state: &State, generation: Generation, actions: &mut Vec<Action>) {
        let writer = state.writer(generation);
        if writer.phase != Phase::Serving || writer.ending_in.is_some() {
            return;
        }
        if state.is_joint(writer.roster) {
            let sides = SIDES.into_iter().filter(|&side| self.may_end_in(state, generation, side));
            actions.extend(sides.map(|side| Action::Write(generation, Step::SendFinal(side))));
        } else if let Some(Task::Move { strangers, reseated }) = self.task(state, generation) {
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
                let choices = choices.filter(|set| set.count_ones() as usize == strangers);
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

    pub fn adopt_joint(&self, state: &mut State, generation: Generation, leavers: u8) {
        let before = state.writer(generation).roster;
        let joint = state.next_roster(generation);
        for (index, node) in state.nodes.iter_mut().enumerate() {
            let old = node.seat_in(before, Side::Old);
            let view = node.view_mut(generation);
            let newcomer = std::mem::take(&mut view.newcomer);
            let stays = newcomer == Seat::NONE && leavers >> index & 1 == 0;
            let new = if stays { old } else { newcomer };
            if !stays {
                view.acks[Side::New as usize] = Acks::default();
            }
            node.set_seats(joint, [if self.keeps(Rule::JointRoster) { old } else { new }, new]);
        }
        let writer = state.writer_mut(generation);
        writer.quorum = joint;
        writer.tasks_done += 1;
        if !self.keeps(Rule::JointRoster) {
            state.count_only(generation, Side::New);
        }
    }

    fn may_end_in(&self, state: &State, generation: Generation, side: Side) -> bool {
        let writer = state.writer(generation);
        let on_quorum = |has: &dyn Fn(&Acks) -> bool| state.count(generation, side, has) >= MAJORITY;
        let joint_stored = SIDES.iter().all(|&side| state.roster_is_stored(generation, side));
        let tail_copied =
            (writer.mark + 1..=writer.committed).all(|at| on_quorum(&|acks| acks.records >> at & 1 == 1));
        (joint_stored || !self.keeps(Rule::JointStoredFirst))
            && (tail_copied || !self.keeps(Rule::CopyTail))
            && (on_quorum(&|acks| acks.mark) || !self.keeps(Rule::MarkRidesAlong))
    }
}
