//! What happens on a keeper: faults, fences, appends and retirement.

use super::state::{Briefed, Folder, Generation, Node, Record, SIDES, Seat, Stamp, State};
use super::{Action, Log, Payload, Request, Rule};

/// A restart that the run directory vouches for changes nothing that the model has, so it isn't here.
/// No rollback is ever detected, since that could only make writers more careful.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Reboot,
    RollBack,
    Loss,
}

impl State {
    /// Offers `request` with no fault before it, and with each that the budget allows.
    pub fn ask(&self, generation: Generation, node: usize, request: Request, actions: &mut Vec<Action>) {
        let has_log = self.nodes[node].folder.tenure != 0;
        let faults = [
            (Fault::Reboot, self.budget.reboots > 0),
            (Fault::RollBack, self.budget.may_roll_back()),
            (Fault::Loss, self.budget.harms > 0),
        ];
        let faults =
            faults.into_iter().filter(|&(_, allowed)| allowed && has_log).map(|(fault, _)| Some(fault));
        actions.extend(faults.chain([None]).map(|fault| Action::Ask(generation, node, fault, request)));
    }

    pub fn suffer(&mut self, node: usize, fault: Fault) {
        let node = &mut self.nodes[node];
        node.incarnation += 1;
        if fault == Fault::Reboot {
            self.budget.reboots -= 1;
        } else {
            self.budget.harms -= 1;
            node.harmed_in = node.incarnation;
            node.folder = if fault == Fault::RollBack { node.backup } else { Folder::default() };
        }
    }

    pub fn may_remove(&self, node: usize) -> bool {
        self.nodes[node].removed || self.budget.harms > 0
    }

    pub fn remove(&mut self, node: usize) {
        self.budget.harms -= u8::from(!std::mem::replace(&mut self.nodes[node].removed, true));
    }

    pub fn back_up(&mut self, node: usize) -> Option<()> {
        let node = &mut self.nodes[node];
        (node.backup != node.folder).then(|| {
            node.backup = node.folder;
            self.budget.backups -= 1;
        })
    }

    /// Returns nothing if the keeper refuses. One without the log still tells of its forwarding pointer.
    pub fn fence(&mut self, generation: Generation, node: usize, keeps_list: bool) -> Option<()> {
        let node = &mut self.nodes[node];
        if node.folder.promise > generation {
            return None;
        }
        if node.folder.tenure != 0 {
            node.folder.promise = generation;
        }
        node.view_mut(generation).answer = Some(node.seat());
        let folder = node.folder;
        if keeps_list {
            node.view_mut(generation).listed = folder.records.map(|record| record.accepted_under(0));
        }
        self.writer_mut(generation).merge(&folder);
        Some(())
    }
}

impl Log {
    /// Whether the node would accept an append meant for `seat`.
    pub fn accepts(&self, node: &Node, generation: Generation, seat: Seat) -> bool {
        let same_incarnation =
            node.incarnation == seat.incarnation() || !self.keeps(Rule::AppendsNameTheIncarnation);
        seat != Seat::NONE
            && seat.tenure() == node.folder.tenure
            && same_incarnation
            && node.folder.promise <= generation
    }

    pub fn send(&self, state: &mut State, generation: Generation, node: usize, payload: Payload) {
        let writer = *state.writer(generation);
        let node = &mut state.nodes[node];
        let with_roster = payload == Payload::Brief;
        let with_mark = payload == Payload::Mark || with_roster && self.keeps(Rule::MarkWithRoster);

        let folder = &mut node.folder;
        folder.promise = generation;
        if with_roster {
            folder.roster = folder.roster.max(writer.roster);
        }
        let mut position_bit = 0;
        if let Payload::Record(position) = payload {
            let record = writer.log[usize::from(position)];
            self.accept(folder, &mut state.budget.notes, usize::from(position), record);
            position_bit = 1 << position;
        }
        if with_mark && writer.mark > folder.mark {
            folder.mark = writer.mark;
            let author = state.history[usize::from(folder.mark)].author();
            let superseded = folder.records.iter_mut().filter(|record| record.author() < author);
            superseded.for_each(|record| *record = Record::HOLE);
        }
        folder.records[..=usize::from(folder.mark)].fill(Record::HOLE);
        folder.notes[..=usize::from(folder.mark)].fill(Record::HOLE);

        for side in SIDES {
            if self.accepts(node, generation, node.seat_in(writer.quorum, side)) {
                let acks = &mut node.view_mut(generation).acks[side as usize];
                acks.records |= position_bit;
                acks.mark |= with_mark;
                if with_roster {
                    acks.roster = Briefed::Present;
                }
            }
        }
        node.view_mut(generation).awaited &= !with_roster;
    }

    /// Being told to retire and finding out for oneself come to the same: both follow a quorum's
    /// storing a single-set roster, after any delay.
    pub fn retire_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for roster in Stamp::all().filter(|roster| state.settled & roster.bit() != 0) {
            for index in state.distinct_nodes() {
                let node = &state.nodes[index];
                let left_out = node.folder.tenure != 0 && node.seats_in(roster) == [Seat::NONE; 2];
                let reinstalled =
                    node.folder.installed >= roster && self.keeps(Rule::InstallOutranksRetirement);
                let late = reinstalled || node.folder.roster > roster;
                if left_out && !(late && self.keeps(Rule::LateRetirementRefused)) {
                    actions.push(Action::Retire(index, roster));
                }
            }
        }
    }

    pub fn retire(&self, state: &mut State, node: usize, roster: Stamp) {
        state.budget.retirements -= 1;
        let folder = &mut state.nodes[node].folder;
        let roster = if self.keeps(Rule::ForwardingPointer) { roster } else { Stamp::default() };
        let Folder { promise, installed, .. } = *folder;
        *folder = Folder { roster, promise, installed, ..Folder::default() };
    }
}
