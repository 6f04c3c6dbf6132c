//! Which vhost-user relay a part serves.
//!
//! A relay outlives its connections, and sends its unanswered writes again on the next. So one that has been
//! replaced must never get another. The part names only the latest. A relay may ask to be named only until it has
//! once been let in, which is before it has taken any request from its guest.

use kelpie_node_api::{Refusal, Token};
use serde::{Deserialize, Serialize};

use super::{Fault, Part};
use crate::Verdict;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedRelay {
    pub id: u64,
    /// How many the part had named before.
    number: u64,
    pub fault: Option<Fault>,
}

/// It has no ticket, and is harmless to repeat or to deliver late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRecord {
    pub token: Token,
    pub relay: u64,
    pub change: RelayChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayChange {
    /// `seen` is [`Part::relays_named`] when the record was made, so that a late copy displaces no later relay.
    Name {
        seen: u64,
    },
    Report(Fault),
}

impl Part {
    pub fn relays_named(&self) -> u64 {
        self.relay.map_or(0, |relay| relay.number.wrapping_add(1))
    }

    pub fn names_relay(&self, id: u64) -> bool {
        self.relay.is_some_and(|relay| relay.id == id)
    }
}

impl RelayRecord {
    pub(super) fn vet(&self, part: &Part) -> Result<Verdict, Refusal> {
        let is_named = part.names_relay(self.relay);
        match self.change {
            RelayChange::Name { .. } if is_named => Ok(Verdict::AlreadyDone),
            RelayChange::Name { seen } if seen == part.relays_named() => Ok(Verdict::Append),
            RelayChange::Name { .. } => Err(Refusal::Superseded),
            RelayChange::Report(fault) => {
                let is_news = is_named && part.relay.is_some_and(|relay| relay.fault != Some(fault));
                Ok(if is_news { Verdict::Append } else { Verdict::AlreadyDone })
            }
        }
    }

    pub(super) fn apply(&self, part: &mut Part) {
        match self.change {
            RelayChange::Name { seen } => {
                part.relay = Some(NamedRelay { id: self.relay, number: seen, fault: None });
            }
            RelayChange::Report(fault) => part.relay.iter_mut().for_each(|relay| relay.fault = Some(fault)),
        }
    }
}
