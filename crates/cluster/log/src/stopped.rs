//! Logs whose contents their user can't replay, as when a newer release or a bug wrote them.
//!
//! Aborting would only pass the log to the next node, and so end every node in turn. Instead this node stays
//! its writer and makes no change to it. So it keeps its copies as keepers come and go, nobody takes it over
//! again and again, and there is one node to ask about it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use kelpie_env::{Bound, Rt};
use kelpie_types::codec::{self, Malformed};
use kelpie_types::{LogId, Position};
use serde::Serialize;

use crate::{Logs, Writer};

/// A writer may add this much to a state as it makes a checkpoint of it.
const CHECKPOINT_MARGIN: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreplayable {
    #[error("its checkpoint can't be decoded ({0})")]
    UnknownCheckpoint(Malformed),
    #[error("its checkpoint contradicts itself")]
    ImpossibleCheckpoint,
    #[error("its record {0} can't be decoded ({1})")]
    UnknownRecord(Position, Malformed),
    #[error("its record {0} can't follow those before it")]
    ImpossibleRecord(Position),
    #[error("its state takes {bytes} bytes, and a checkpoint may take {limit}")]
    Oversized { bytes: usize, limit: usize },
    #[error("part of its state, {0}, has no copy left")]
    LostObject(kelpie_types::ObjectId),
}

impl Unreplayable {
    /// Fails if the replayed `state` could never be checkpointed.
    pub fn check_size(state: &impl Serialize, rt: &Rt) -> Result<(), Self> {
        let (bytes, limit) = (codec::size(state) + CHECKPOINT_MARGIN, rt.bounds().checkpoint_bytes);
        if bytes > limit {
            rt.reached(Bound::CheckpointBytes);
            return Err(Self::Oversized { bytes, limit });
        }
        Ok(())
    }
}

pub struct Stopped {
    /// Closing it lets another node try, or this one again.
    pub writer: Writer,
    pub cause: Unreplayable,
    /// Random. It stands in for the state that can't be read, in tickets for the log.
    pub nonce: Cell<u64>,
}

pub(crate) type StoppedLogs = RefCell<BTreeMap<LogId, Rc<Stopped>>>;

impl Logs {
    /// Holds the log for as long as this node stays its writer. Until then, this node's own takeovers
    /// fail with [`TakeoverError::Stopped`](crate::TakeoverError::Stopped).
    pub fn stop(&self, log: LogId, writer: Writer, cause: Unreplayable) {
        let nonce = Cell::new(self.rt().random());
        let (this, stopped) = (self.clone(), Rc::new(Stopped { writer, cause, nonce }));
        self.0.stopped.borrow_mut().insert(log, stopped.clone());
        self.rt().spawn(async move {
            stopped.writer.deposed().await;
            this.0.stopped.borrow_mut().retain(|_, other| !Rc::ptr_eq(other, &stopped));
        });
    }

    pub fn stopped(&self, log: LogId) -> Option<Rc<Stopped>> {
        self.0.stopped.borrow().get(&log).filter(|stopped| !stopped.writer.is_deposed()).cloned()
    }

    /// Up to `count` of the logs that this node has stopped, each with the cause in words.
    pub fn list_stopped(&self, count: usize) -> Vec<(LogId, String)> {
        self.0.stopped.borrow().iter().take(count).map(|(&log, it)| (log, it.cause.to_string())).collect()
    }
}
