//! Who may use a reserved disk, as `docs/internals/reservations.md` has it.
//!
//! | For                                               | See       |
//! |---------------------------------------------------|-----------|
//! | tokens, one-way migrations and relays' ids        | `parts`   |
//! | who else may write under a guest's caches         | `caches`  |
//! | a relay's writes, sent again on a new connection  | `resends` |

mod caches;
mod parts;
mod resends;

use crate::check::check;
use crate::{Report, Search};

/// The rules that can be switched off. Each comment says what happens instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A migration's destination gets the source's token.
    OwnToken,
    /// A part is served for as long as it is listed.
    OneWay,
    /// A migration may go back to a source that hasn't ended, and keeps that part.
    DetachBeforeReturn,
    /// A QEMU that migrates gets a part for having the right owner, whatever its own token.
    HeldAtSource,
    /// Any relay that has the token is let in.
    LatestRelay,
    /// A relay that has been served asks to be named again.
    NamedOnce,
    /// A request to be named counts however late it comes.
    NamedInOrder,
    /// A second part needs neither a stamp nor the caller's word.
    StampOrWord,
    /// The name of a part with a socket is given out.
    SocketHidesName,
    /// A part whose name has been given out can be given a socket.
    NamedPartGetsNoSocket,
    /// A relay sends overlapping writes again one after another, each with its own data.
    NewestData,
    /// It sends each again by itself, less the sectors that a later one covers.
    MergeResends,
    /// It answers a write although an earlier one that overlaps it may have to be sent again.
    AnswerInOrder,
    /// A node opens a connection while it is still reading the last.
    OneConnection,
}

#[derive(Clone, Copy, Debug)]
pub enum Scenario {
    /// The operator gives this many commands after the first `attach`, and starts this many QEMUs.
    Parts { name: &'static str, commands: u8, clients: usize, has_relays: bool },
    /// The operator gives this many commands, for a guest of any kind.
    Caches { commands: u8 },
    /// The guest makes this many writes to two blocks, and the relay loses this many connections.
    Resends { writes: u8, breaks: u8 },
}

impl Scenario {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Parts { name, .. } => name,
            Self::Caches { .. } => "caches",
            Self::Resends { .. } => "resends",
        }
    }
}

const TOKENS: Scenario = Scenario::Parts { name: "tokens", commands: 4, clients: 2, has_relays: false };
const RELAYS: Scenario = Scenario::Parts { name: "relays", commands: 1, clients: 2, has_relays: true };
const CACHES: Scenario = Scenario::Caches { commands: 4 };
const RESENDS: Scenario = Scenario::Resends { writes: 3, breaks: 2 };

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[TOKENS, RELAYS, CACHES, RESENDS];

/// Too big for the tests.
pub const DEEP: &[Scenario] =
    &[Scenario::Parts { name: "relays_and_tokens", commands: 3, clients: 2, has_relays: true }];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::OwnToken, TOKENS),
    (Rule::OneWay, TOKENS),
    (Rule::DetachBeforeReturn, TOKENS),
    (Rule::HeldAtSource, TOKENS),
    (Rule::LatestRelay, RELAYS),
    (Rule::NamedOnce, RELAYS),
    (Rule::NamedInOrder, RELAYS),
    (Rule::StampOrWord, CACHES),
    (Rule::SocketHidesName, CACHES),
    (Rule::NamedPartGetsNoSocket, CACHES),
    (Rule::NewestData, RESENDS),
    (Rule::MergeResends, RESENDS),
    (Rule::AnswerInOrder, RESENDS),
    (Rule::OneConnection, RESENDS),
];

/// Visits every state of a scenario, with all the rules or without one.
pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    match scenario {
        Scenario::Parts { commands, clients, has_relays, .. } => {
            check(parts::Parts { commands, clients, has_relays, without }, search)
        }
        Scenario::Caches { commands } => check(caches::Caches { commands, without }, search),
        Scenario::Resends { writes, breaks } => check(resends::Resends { writes, breaks, without }, search),
    }
}
