//! Guests that cache their disk, and everybody else who can write it through a part of the same reservation.
//!
//! The disk's state is the shipping [`Meta`], and commands are checked by the shipping rules. The operator gives any
//! command, and keeps only a word that was asked for: after `--managed`, no source runs again and no storage is copied.
//! A relay is taken to refuse exactly the PCs whose memory is older than the disk.

use kelpie_inode::{
    Action as Command, Application, Meta, Op, Part, ReservationChange, Safeguards, Socket, Verdict,
};
use kelpie_node_api::Token;
use kelpie_types::{DiskId, Life, NodeId, Position, Recent, codec};
use stateright::{Model, Property};

use super::Rule;
use crate::check::Narrate;

const NODES: [&str; 2] = ["a", "b"];
const WAYS: [Way; 3] = [Way::Name, Way::NbdSocket, Way::Vhost];

pub(super) struct Caches {
    pub commands: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Way {
    Name,
    NbdSocket,
    Vhost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    /// Encoded, as in a checkpoint.
    meta: Vec<u8>,
    commands: u8,
    is_pc: bool,
    is_managed: bool,
    /// By node: whether the operator has been told its part's name.
    is_name_known: [bool; 2],
    /// By node.
    guests: [Option<Guest>; 2],
    has_undone_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Guest {
    way: Way,
    /// Somebody else has written since it filled its caches.
    is_stale: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    Attach {
        node: usize,
        way: Way,
    },
    Migrate {
        way: Way,
        is_managed: bool,
    },
    Boot,
    /// The guest's memory is copied to the second node.
    Move,
    Write {
        node: usize,
    },
    /// The source's QEMU mirrors the disk through the destination's, which only NBD allows.
    CopyStorage,
    /// A tool writes by a part's name, while a VM at its socket is cut off.
    UseName {
        node: usize,
    },
}

impl Way {
    fn socket(self) -> Option<Socket> {
        match self {
            Self::Name => None,
            Self::NbdSocket => Some(Socket::Nbd(String::new())),
            Self::Vhost => Some(Socket::Vhost(String::new())),
        }
    }

    fn of(part: &Part) -> Self {
        WAYS.into_iter().find(|way| way.socket() == part.socket).expect("it was given one of them")
    }
}

impl State {
    fn meta(&self) -> Meta {
        codec::decode(&self.meta).expect("it was encoded here")
    }

    /// Positions only tell parts apart here, so all the records between two commands have the same.
    fn append(&mut self, ops: &[Op]) {
        let mut meta = self.meta();
        ops.iter().for_each(|op| drop(meta.apply(Position(u64::from(self.commands)), op)));
        meta.recent = Recent::default();
        self.meta = codec::encode(&meta).into();
    }

    fn live_part(&self, node: usize) -> Option<Part> {
        self.meta().reservation?.live_parts().find(|part| part.node == NODES[node]).cloned()
    }

    /// Every guest but the writer is stale afterwards.
    fn write(&mut self, node: usize, writer: Option<usize>) -> Option<()> {
        let (part, life) = (Some(self.live_part(node)?.id), Life::default());
        let attach = Op::Attach { id: 1, gateway: NodeId(0), life, epoch: 0, part };
        self.append(&[attach, Op::Zero { serial: 1, block: 0, count: 1 }]);
        for (at, guest) in self.guests.iter_mut().enumerate() {
            guest.iter_mut().for_each(|guest| guest.is_stale |= Some(at) != writer);
        }
        Some(())
    }
}

impl Caches {
    fn operate(&self, state: &mut State, node: usize, way: Way, is_managed: Option<bool>) -> Option<()> {
        state.commands += 1;
        let (name, token, socket) = (NODES[node].to_owned(), Token(state.commands.into()), way.socket());
        let change = match is_managed {
            Some(_) => ReservationChange::Migrate { to: name, token, socket },
            None => ReservationChange::Attach(Application {
                token,
                ticket: 1,
                disk_name: "vm".into(),
                node: name,
                owner: Some("vm".into()),
                socket,
                outage: None,
                force: false,
            }),
        };
        let safeguards = Safeguards {
            is_managed: is_managed == Some(true) || self.without == Some(Rule::StampOrWord),
            is_pc: state.is_pc,
        };
        let meta = state.meta();
        let had_name = state.live_part(node).is_some_and(|part| part.socket.is_none());
        let is_let_through =
            had_name && is_managed.is_none() && self.without == Some(Rule::NamedPartGetsNoSocket);
        if let Some(held) = meta.reservation.as_ref().filter(|_| !is_let_through) {
            change.check_clients(held, safeguards).ok()?;
        }
        let command = Command::Reservation(change);
        (meta.vet(1, 0, &command) == Ok(Verdict::Append)).then_some(())?;
        state.append(&[Op::act(1, command)]);
        state.is_managed |= is_managed == Some(true);
        state.is_name_known[node] |=
            state.live_part(node)?.socket.is_none() || self.without == Some(Rule::SocketHidesName);
        Some(())
    }
}

impl Model for Caches {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let meta = Vec::from(codec::encode(&Meta::new(DiskId(16), 4096)));
        [false, true].map(|is_pc| State { meta: meta.clone(), is_pc, ..State::default() }).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for way in WAYS.into_iter().filter(|_| state.commands < self.commands) {
            let nodes = 0..if state.commands == 0 { 1 } else { NODES.len() };
            actions.extend(nodes.map(|node| Action::Attach { node, way }));
            actions.extend([false, true].map(|is_managed| Action::Migrate { way, is_managed }));
        }
        actions.extend([Action::Boot, Action::Move, Action::CopyStorage]);
        actions.extend((0..NODES.len()).flat_map(|node| [Action::Write { node }, Action::UseName { node }]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let way_at = |state: &State, node| state.live_part(node).as_ref().map(Way::of);
        match action {
            Action::Attach { node, way } => self.operate(&mut state, node, way, None)?,
            Action::Migrate { way, is_managed } => self.operate(&mut state, 1, way, Some(is_managed))?,
            Action::Boot => {
                state.guests.iter().all(Option::is_none).then_some(())?;
                state.guests[0] = Some(Guest { way: way_at(&state, 0)?, is_stale: false });
            }
            Action::Move => {
                state.guests[1].is_none().then_some(())?;
                state.guests[1] = Some(Guest { way: way_at(&state, 1)?, ..state.guests[0]? });
            }
            Action::Write { node } => {
                let Guest { way, is_stale } = state.guests[node]?;
                let has_left = node == 0 && state.guests[1].is_some();
                let is_refused = way == Way::Vhost && state.is_pc && is_stale;
                (!(is_refused || (has_left && state.is_managed))).then_some(())?;
                state.write(node, Some(node))?;
                state.has_undone_write |= is_stale;
            }
            Action::CopyStorage => {
                (!state.is_managed
                    && state.guests[0].and(way_at(&state, 0)).is_some()
                    && way_at(&state, 1)? != Way::Vhost)
                    .then_some(())?;
                state.has_undone_write = true;
            }
            Action::UseName { node } => {
                // Whoever has the name of a part with no socket is its VM.
                (state.is_name_known[node] && state.guests[node]?.way != Way::Name).then_some(())?;
                state.write(node, None)?;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nobody writes back what is older than the disk", |_, state: &State| {
                !state.has_undone_write
            }),
            Property::sometimes(
                "a guest moves with no word given, and its source writes",
                |_, state: &State| !state.is_managed && state.guests[1].is_some_and(|guest| guest.is_stale),
            ),
        ]
    }
}

impl Narrate for Caches {
    fn setting(&self, state: &State) -> String {
        format!("the guest is {}", if state.is_pc { "a PC" } else { "no PC" })
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
