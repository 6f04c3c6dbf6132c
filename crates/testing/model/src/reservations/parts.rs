//! An operator who attaches, migrates and detaches in any order, and QEMUs that never give up.
//!
//! The disk's state is the shipping [`Meta`], and every record is vetted and applied by it. The log is taken to be
//! one sequence, which [`log`](crate::log) and [`reads`](crate::reads) show. Any QEMU may reach any node, since
//! addresses change hands. Who has been replaced is worked out from the commands and writes alone.

use std::collections::BTreeSet;

use kelpie_inode::{Action as Command, Application, Meta, Op, Part, RelayChange, RelayRecord};
use kelpie_inode::{ReservationChange, Verdict};
use kelpie_node_api::Token;
use kelpie_types::{DiskId, Life, NodeId, Position, Recent, codec};
use stateright::{Model, Property};

use super::Rule;
use crate::check::Narrate;

const NODES: [&str; 2] = ["a", "b"];

pub(super) struct Parts {
    pub commands: u8,
    pub clients: usize,
    pub has_relays: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    /// Encoded, as in a checkpoint.
    meta: Vec<u8>,
    commands: u8,
    /// One for each part that there has been.
    grants: Vec<Grant>,
    clients: Vec<Client>,
    /// Requests to be named. Each may arrive at any time, and again.
    requests: BTreeSet<Request>,
    has_served_replaced: bool,
    has_displaced_unasked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Grant {
    node: usize,
    token: u128,
    /// The grant that it is a migration from.
    source: Option<usize>,
    is_over: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Client {
    grant: usize,
    has_been_served: bool,
    /// Another relay has been served on its grant since it was.
    is_replaced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Request {
    client: usize,
    seen: u64,
    /// The relay that was named when it was made, which is the only one that it may displace.
    rival: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    Attach {
        node: usize,
        force: bool,
    },
    Migrate {
        node: usize,
    },
    Detach {
        node: usize,
    },
    StartQemu {
        grant: usize,
    },
    /// libvirt migrates a QEMU, and the hook there asks for its part.
    Move {
        client: usize,
        node: usize,
    },
    AskToBeNamed {
        client: usize,
    },
    Arrive(Request),
    Read {
        client: usize,
        node: usize,
    },
    Write {
        client: usize,
        node: usize,
    },
}

impl State {
    fn meta(&self) -> Meta {
        codec::decode(&self.meta).expect("it was encoded here")
    }

    /// Positions only tell parts apart here, so all the records between two commands have the same.
    fn append(&mut self, op: &Op) {
        let mut meta = self.meta();
        meta.apply(Position(1 + u64::from(self.commands)), op);
        meta.recent = Recent::default();
        self.meta = codec::encode(&meta).into();
    }

    /// Says whether it was appended.
    fn command(&mut self, command: Command) -> bool {
        let is_due = self.meta().vet(1, 0, &command) == Ok(Verdict::Append);
        if is_due {
            self.append(&Op::act(1, command));
        }
        is_due
    }

    fn token_of(&self, client: usize) -> Token {
        Token(self.grants[self.clients[client].grant].token)
    }

    fn part_at(&self, node: usize) -> Option<Part> {
        self.meta().reservation?.part_at(NODES[node]).cloned()
    }
}

impl Parts {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn operate(&self, state: &mut State, node: usize, action: Action) -> Option<()> {
        state.commands += 1;
        let (name, before) = (NODES[node].to_owned(), state.part_at(node));
        let (token, source) = (Token(state.commands.into()), state.grants.iter().position(|it| !it.is_over));
        let change = match action {
            Action::Attach { force, .. } => ReservationChange::Attach(Application {
                token,
                ticket: 1,
                disk_name: "vm".into(),
                node: name,
                owner: Some("vm".into()),
                socket: None,
                outage: None,
                force,
            }),
            Action::Migrate { .. } => {
                let token =
                    if self.keeps(Rule::OwnToken) { token } else { Token(state.grants[source?].token) };
                ReservationChange::Migrate { to: name, token, socket: None }
            }
            _ => ReservationChange::Detach { node: name, force: true },
        };
        let is_return = action == Action::Migrate { node } && before.as_ref().is_some_and(|it| !it.is_ended);
        let is_let_through = is_return && !self.keeps(Rule::DetachBeforeReturn);
        (state.command(Command::Reservation(change)) || is_let_through).then_some(())?;
        for grant in &mut state.grants {
            grant.is_over |= matches!(action, Action::Attach { force: true, .. })
                || (action == Action::Detach { node } && grant.node == node);
        }
        if let Some(part) = state.part_at(node).filter(|part| before.is_none_or(|old| old.id != part.id)) {
            state.grants.push(Grant { node, token: part.token.0, source: None, is_over: false });
        }
        // An operator whose `migrate` succeeds moves the VM to that node, whether or not its grant is new.
        let source = state.grants.iter().position(|it| !it.is_over && it.node != node);
        if action == (Action::Migrate { node })
            && let Some(destination) = state.grants.iter_mut().find(|it| !it.is_over && it.node == node)
        {
            destination.source = source.or(destination.source);
        }
        Some(())
    }

    /// Lets a client read through a node, if the rules do. Gives its part.
    fn serve(&self, state: &mut State, client: usize, node: usize) -> Option<Position> {
        let (token, part) = (state.token_of(client), state.part_at(node)?);
        let is_good = match self.without {
            Some(Rule::OneWay) => part.token == token,
            Some(Rule::OwnToken) => part.token == token && !part.is_ended,
            _ => state.meta().part_for(token) == Some(&part),
        };
        let needs_name = self.has_relays && self.keeps(Rule::LatestRelay);
        (is_good && (!needs_name || part.names_relay(client as u64))).then_some(())?;
        let grant = state.clients[client].grant;
        state.has_served_replaced |= state.grants[grant].is_over || state.clients[client].is_replaced;
        for (other, it) in state.clients.iter_mut().enumerate() {
            it.is_replaced |= self.has_relays && other != client && it.grant == grant && it.has_been_served;
        }
        state.clients[client].has_been_served = true;
        Some(part.id)
    }

    fn write(&self, state: &mut State, client: usize, node: usize) -> Option<()> {
        let (part, life) = (Some(self.serve(state, client, node)?), Life::default());
        state.append(&Op::Attach { id: 1, gateway: NodeId(0), life, epoch: 0, part });
        state.append(&Op::Zero { serial: 1, block: 0, count: 1 });
        if let Some(source) = state.grants[state.clients[client].grant].source {
            state.grants[source].is_over = true;
        }
        Some(())
    }

    fn name(&self, state: &mut State, request: Request) -> Option<()> {
        let token = state.token_of(request.client);
        let part = state.meta().part_for(token)?.clone();
        let seen = if self.keeps(Rule::NamedInOrder) { request.seen } else { part.relays_named() };
        let record = RelayRecord { token, relay: request.client as u64, change: RelayChange::Name { seen } };
        state.command(Command::Relay(record)).then_some(())?;
        state.has_displaced_unasked |= part.relay.map(|relay| relay.id) != request.rival;
        Some(())
    }
}

impl Model for Parts {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state =
            State { meta: codec::encode(&Meta::new(DiskId(16), 4096)).into(), ..State::default() };
        self.operate(&mut state, 0, Action::Attach { node: 0, force: false }).expect("the disk is free");
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in 0..NODES.len() {
            if state.commands <= self.commands {
                actions.extend([false, true].map(|force| Action::Attach { node, force }));
                actions.extend([Action::Migrate { node }, Action::Detach { node }]);
                let movable = (0..state.clients.len()).filter(|_| !self.has_relays);
                actions.extend(movable.map(|client| Action::Move { client, node }));
            }
            for client in 0..state.clients.len() {
                actions.extend([Action::Read { client, node }, Action::Write { client, node }]);
            }
        }
        if state.clients.len() < self.clients {
            actions.extend((0..state.grants.len()).map(|grant| Action::StartQemu { grant }));
        }
        for (client, it) in state.clients.iter().enumerate() {
            let may_ask = !it.has_been_served || !self.keeps(Rule::NamedOnce);
            if self.has_relays && may_ask && state.requests.len() < 2 * self.clients {
                actions.push(Action::AskToBeNamed { client });
            }
        }
        actions.extend(state.requests.iter().copied().map(Action::Arrive));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Attach { node, .. } | Action::Migrate { node } | Action::Detach { node } => {
                self.operate(&mut state, node, action)?;
            }
            Action::Move { client, node } => {
                let is_held = state.meta().is_held_by("vm", state.token_of(client));
                (is_held || !self.keeps(Rule::HeldAtSource)).then_some(())?;
                state.clients[client].is_replaced |= state.grants[state.clients[client].grant].is_over;
                self.operate(&mut state, node, Action::Migrate { node })?;
                state.clients[client].grant = state.grants.iter().rposition(|it| it.node == node)?;
            }
            Action::StartQemu { grant } => {
                state.clients.push(Client { grant, has_been_served: false, is_replaced: false });
            }
            Action::AskToBeNamed { client } => {
                let part = state.meta().part_for(state.token_of(client))?.clone();
                let (seen, rival) = (part.relays_named(), part.relay.map(|relay| relay.id));
                (!part.names_relay(client as u64)).then_some(())?;
                state.requests.insert(Request { client, seen, rival });
            }
            Action::Arrive(request) => self.name(&mut state, request)?,
            Action::Read { client, node } => drop(self.serve(&mut state, client, node)?),
            Action::Write { client, node } => self.write(&mut state, client, node)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a client that has been replaced is never served", |_, state: &State| {
                !state.has_served_replaced
            }),
            Property::always("a late request displaces no later relay", |_, state: &State| {
                !state.has_displaced_unasked
            }),
            Property::always("an export works until it is over", |model: &Self, state: &State| {
                let meta = state.meta();
                // Without a rule, the harm to look for is wrong data.
                model.without.is_some()
                    || state
                        .grants
                        .iter()
                        .all(|grant| grant.is_over || meta.part_for(Token(grant.token)).is_some())
            }),
            Property::sometimes("two clients are served, and one is replaced", |_, state: &State| {
                let is_replaced = |it: &Client| it.is_replaced || state.grants[it.grant].is_over;
                let served = || state.clients.iter().filter(|it| it.has_been_served);
                served().count() >= 2 && served().any(is_replaced)
            }),
        ]
    }
}

impl Narrate for Parts {
    fn setting(&self, _: &State) -> String {
        "the disk is attached at node 0".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
