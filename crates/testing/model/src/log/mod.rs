//! The log of `docs/internals/log.md`: holes, takeover, moves, marks, retirement, full and forgetful keepers, together.
//!
//! A [`Scenario`] is a series of *acts*. The writers of an act run side by side, their steps interleaved
//! in every way, and at any moment they may all die and the next act begin. After the last comes the
//! *audit*, which tries every takeover that the rules would let one more writer make.
//!
//! Five things keep this small enough to check without dropping behaviour:
//!
//! - **There is no network.** A keeper handles a request in one step, and the writer remembers the answer
//!   for as long as it likes, so it acts on answers from incarnations that ended long ago. A lost request is a
//!   step not taken. A lost answer only leaves a writer able to do less, unless it may abandon records:
//!   that writer commits when it likes.
//! - **Only a writer's present roster and mark travel.** A late message either meets a higher promise and
//!   is refused, or could as well have come before the writer moved on. That isn't true of a late
//!   retirement, which can arrive at any time.
//! - **Faults wait to be noticed.** A reboot only disables steps until the keeper is next fenced or
//!   installed, so it happens as part of that step. So does a removal.
//! - **Keepers have no identity.** All that anybody knows about a node is kept in that node, rosters
//!   included, so sorting the nodes gives symmetric states one form.
//! - **There is no clock,** because no rule has one. A silence of any length is a step not taken.
//!
//! Nothing is assumed but a scenario's budget of faults. There is no placement either, so a takeover that
//! also hears the present placement, or every member, is only safer than these. Nor is the budget ever renewed:
//! [`pointers`](crate::pointers) has placement, and ex-keepers that are emptied over the years.

mod full;
mod keeper;
mod moves;
mod properties;
mod rules;
pub mod scenarios;
mod state;
mod takeover;
mod writer;

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use keeper::Fault;
pub use rules::Rule;
use scenarios::Scenario;
use state::{Generation, NODES, Phase, Seat, Stamp, State};

/// Explores `scenario` under all the rules but `without`.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Log { scenario, without }, search)
}

struct Log {
    scenario: Scenario,
    without: Option<Rule>,
}

/// Nodes are given by their present index in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write(Generation, Step),
    /// A fault, if any, and then a request that any incarnation of the node would answer.
    Ask(Generation, usize, Option<Fault>, Request),
    Send(Generation, usize, Payload),
    /// The writer learns that an operator has removed the node, and stops waiting for its answer.
    GiveUp(Generation, usize),
    Retire(usize, Stamp),
    BackUp(usize),
    RollBack(usize),
    Remove(usize),
    NextAct,
}

/// What a writer does by itself, at a time of its choosing.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    StopFencing,
    /// The same, for the successor of a writer that abandoned records.
    LeaveOutAbandoned,
    /// The same, leaving out what can't have been committed.
    LeaveOutUncommitted,
    /// Counts the next inherited record as committed, because an earlier writer committed it.
    TrustCommit,
    /// Only for a writer that may abandon records. The others commit as soon as they can.
    Commit,
    Abandon,
    ConfirmRoster,
    Mark,
    AdoptJoint {
        leavers: u8,
    },
    /// Makes the old set the destination.
    TurnBack,
    /// Makes the destination final, so that it can commit by itself.
    Evacuate,
    SendFinal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Request {
    Fence,
    Install,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Payload {
    /// The roster, and the mark with it.
    Brief,
    /// Only when marks are made to travel by themselves.
    Mark,
    Record(u8),
}

impl Log {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn auditing(&self, state: &State) -> bool {
        usize::from(state.act) == self.scenario.acts.len()
    }

    fn begin_act(&self, state: &mut State) {
        let present = state.act;
        for (generation, _) in self.scenario.writers().filter(|&(_, act)| act == present) {
            state.writer_mut(generation).phase = Phase::Fencing;
        }
    }

    fn take_step(&self, state: &mut State, generation: Generation, step: Step) -> Option<()> {
        match step {
            Step::StopFencing => {
                let end = self.prefix_end(state.writer(generation), &state.history);
                self.stop_fencing(state, generation, end)?
            }
            Step::LeaveOutAbandoned => {
                let end = self.shortened_end(state, generation, state.writer(generation))?;
                self.stop_fencing(state, generation, end)?
            }
            Step::LeaveOutUncommitted => {
                let answers = state.nodes.each_ref().map(|node| node.view(generation).answer);
                let listed = |node: usize| state.nodes[node].view(generation).listed;
                let end = self.possibly_committed_end(state, state.writer(generation), &answers, listed)?;
                self.stop_fencing(state, generation, end)?
            }
            Step::Evacuate => state.evacuate(generation),
            Step::Commit | Step::TrustCommit => state.commit_next(generation),
            Step::Abandon => state.abandon(generation),
            Step::ConfirmRoster => state.confirm_roster(generation),
            Step::Mark => state.mark(generation),
            Step::AdoptJoint { leavers } => self.adopt_joint(state, generation, leavers),
            Step::TurnBack => self.turn_back(state, generation),
            Step::SendFinal => state.send_final(generation),
        }
        if step != Step::Abandon {
            self.advance(state, generation);
        }
        Some(())
    }
}

impl Model for Log {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::new(&self.scenario);
        self.begin_act(&mut state);
        state.begin_first_writer();
        self.advance(&mut state, 1);
        state.normalise();
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let keepers = || state.distinct_nodes().filter(|&node| state.nodes[node].tenures > 0);
        // Where any incarnation may answer an append, a fault can't wait for the next fence.
        if self.auditing(state) || !self.keeps(Rule::AppendsNameTheIncarnation) {
            actions.extend(keepers().filter(|_| state.budget.may_roll_back()).map(Action::RollBack));
        }
        // To the audit, a lost keeper is no different from a removed one.
        if self.auditing(state) && state.budget.harms > 0 {
            actions.extend(keepers().filter(|&node| !state.nodes[node].removed).map(Action::Remove));
        }
        if !self.auditing(state) {
            for generation in state.generations() {
                if state.writer(generation).phase == Phase::Fencing {
                    self.takeover_actions(state, generation, actions);
                } else {
                    self.writer_actions(state, generation, actions);
                    self.move_actions(state, generation, actions);
                    self.abandon_actions(state, generation, actions);
                }
            }
            if state.budget.backups > 0 && state.budget.may_roll_back() {
                actions.extend(state.distinct_nodes().map(Action::BackUp));
            }
            actions.push(Action::NextAct);
        }
        self.retire_actions(state, actions);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Write(generation, step) => self.take_step(&mut state, generation, step)?,
            Action::Ask(generation, node, fault, request) => {
                if let Some(fault) = fault {
                    state.suffer(node, fault);
                }
                match request {
                    Request::Fence => state.fence(generation, node, self.scenario.lacks_room)?,
                    Request::Install => self.install(&mut state, generation, node)?,
                }
            }
            Action::Send(generation, node, payload) => {
                self.send(&mut state, generation, node, payload);
                self.advance(&mut state, generation);
            }
            Action::GiveUp(generation, node) => {
                state.remove(node);
                state.nodes[node].view_mut(generation).answer = Some(Seat::NONE);
            }
            Action::Remove(node) => state.remove(node),
            Action::Retire(node, roster) => self.retire(&mut state, node, roster),
            Action::BackUp(node) => state.back_up(node)?,
            Action::RollBack(node) => state.suffer(node, Fault::RollBack),
            Action::NextAct => {
                state.end_act();
                self.begin_act(&mut state);
                if self.auditing(&state) {
                    state.forget_all_but_audit();
                }
            }
        }
        state.normalise();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::of(&self.scenario)
    }
}

impl Narrate for Log {
    fn setting(&self, _: &State) -> String {
        format!("W1 has the log, on {}", &"ABCDE"[..self.scenario.keepers])
    }

    fn step(&self, before: &State, action: &Action) -> String {
        let name = |node: usize| before.nodes[node].name.0;
        match *action {
            Action::Write(writer, Step::AdoptJoint { leavers }) => {
                let leavers: String = (0..NODES).filter(|node| leavers >> node & 1 == 1).map(name).collect();
                format!("W{writer} adopts a joint roster, with leavers [{leavers}]")
            }
            Action::Write(writer, step) => format!("W{writer}: {step:?}"),
            Action::Ask(writer, node, None, request) => format!("W{writer} -> {}: {request:?}", name(node)),
            Action::Ask(writer, node, Some(fault), request) => {
                format!("W{writer} -> {}: {request:?}, after its {fault:?}", name(node))
            }
            Action::Send(writer, node, payload) => format!("W{writer} -> {}: {payload:?}", name(node)),
            Action::GiveUp(writer, node) => format!("W{writer} learns that {} is removed", name(node)),
            Action::Remove(node) => format!("{} is removed", name(node)),
            Action::Retire(node, roster) => format!("{} retires for roster {roster}", name(node)),
            Action::BackUp(node) => format!("{}'s folder is copied", name(node)),
            Action::RollBack(node) => format!("{} rolls back", name(node)),
            Action::NextAct => "the writers die".to_owned(),
        }
    }
}
