//! A relay whose connections break while its guest writes to one block.
//!
//! The guest may issue a write before the last is answered. The node carries out each connection's writes in order,
//! and answers them in any. What is in a broken connection may still be carried out, but is never answered.

use stateright::{Model, Property};

use super::Rule;
use crate::check::Narrate;

pub(super) struct Resends {
    pub writes: u8,
    pub breaks: u8,
    pub without: Option<Rule>,
}

/// Writes are numbered from 1, in the order that the guest issued them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    issued: u8,
    unanswered: Vec<u8>,
    /// The newest that has been sent on the present connection.
    sent: u8,
    /// What the node has yet to carry out of each connection. The last is the present one.
    queues: Vec<Vec<u8>>,
    replies: Vec<u8>,
    block: u8,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    Issue,
    Send,
    CarryOut { connection: usize },
    Answer { write: u8 },
    Reconnect,
}

impl Model for Resends {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { queues: vec![Vec::new()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.issued < self.writes).then_some(Action::Issue));
        actions.extend((state.queues.len() <= self.breaks.into()).then_some(Action::Reconnect));
        actions.push(Action::Send);
        actions.extend((0..state.queues.len()).map(|connection| Action::CarryOut { connection }));
        actions.extend(state.replies.iter().map(|&write| Action::Answer { write }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, present) = (state.clone(), state.queues.len() - 1);
        match action {
            Action::Issue => {
                state.issued += 1;
                state.unanswered.push(state.issued);
            }
            Action::Send => {
                let next = *state.unanswered.iter().find(|&&write| write > state.sent)?;
                (next == state.unanswered[0] || self.without == Some(Rule::HoldOverlaps)).then_some(())?;
                state.sent = next;
                state.queues[present].push(next);
            }
            Action::CarryOut { connection } => {
                let queue = &mut state.queues[connection];
                let write = (!queue.is_empty()).then(|| queue.remove(0))?;
                state.has_gone_back |= write < state.block;
                state.block = write;
                state.replies.extend((connection == present).then_some(write));
            }
            Action::Answer { write } => {
                state.replies.retain(|&other| other != write);
                state.unanswered.retain(|&other| other != write);
            }
            Action::Reconnect => {
                if self.without != Some(Rule::OneConnection) {
                    state.queues[present].clear();
                }
                state.queues.push(Vec::new());
                (state.sent, state.replies) = (0, Vec::new());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no write lands on a later one", |_, state: &State| !state.has_gone_back),
            Property::sometimes("all are answered after every break", |model: &Self, state: &State| {
                let is_done = state.issued == model.writes && state.unanswered.is_empty();
                is_done && state.queues.len() > model.breaks.into()
            }),
        ]
    }
}

impl Narrate for Resends {
    fn setting(&self, _: &State) -> String {
        "the relay is connected".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
