//! The proposer: the one process that may append to a log.
//!
//! [`Writer`] is the handle, and `shared` what it has in common with its tasks.
//!
//! | Module       | Job                                                              |
//! |--------------|------------------------------------------------------------------|
//! | `inherit`    | commits again what a takeover found, and starts the tasks        |
//! | `dispatch`   | gets each record of the `tail` onto a quorum of the `members`    |
//! | `marks`      | turns committed checkpoints into marks, which trim the tail      |
//! | `briefing`   | tells the members of new rosters and marks                       |
//! | `moving`     | replaces members; `copying` gives the tail to those that lack it |
//! | `following`  | takes the log to this node's keepers, and tells its homes        |
//! | `room`       | asks full keepers for their room, and evacuates the log from them |
//! | `receipts`   | spares a takeover the room for what was committed before          |
//! | `shedding`   | leaves committed records' bodies to the keepers, and recalls them |
//! | `confirming` | proves to reads that there is no later writer                    |
//! | `checking`   | finds out whether the members are in reach, and still seated     |
//! | `packing`    | takes the writer to another thread                               |

mod briefing;
mod checking;
mod confirming;
mod copying;
mod dispatch;
mod following;
mod inherit;
mod marks;
mod members;
mod moving;
mod packing;
mod receipts;
mod room;
mod shared;
mod shedding;
mod tail;
mod waiters;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;

pub(crate) use confirming::{CONFIRM_TIMEOUT, Question};
pub(crate) use inherit::Inheritance;
use kelpie_env::{Task, Wait};
use kelpie_types::{LogId, Position};
pub use packing::PackedWriter;
pub(crate) use shared::Shared;
use shared::State;

use crate::Logs;
use crate::record::{Generation, Payload, RecordKind};
use crate::roster::Roster;
use crate::takeover::Abandonment;

/// The writer's turn is over. Records that it hadn't committed may or may not be in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this writer has lost the log")]
pub struct Deposed;

/// Dropping it ends its turn, and tells the keepers so.
pub struct Writer {
    shared: Rc<Shared>,
    tasks: RefCell<Vec<Task>>,
    /// Present once the log has been asked to follow this node.
    following: RefCell<Option<Task>>,
    /// What that proved, and the size of the bodies that have been appended since.
    last_receipt: Cell<(Position, usize)>,
    /// This node's last turn ended for lack of room.
    pub(crate) follows_abandonment: Cell<bool>,
}

impl Writer {
    pub(crate) fn new(logs: &Logs, log: LogId, generation: Generation, roster: Roster) -> Self {
        Self::with_state(logs, log, generation, State::new(roster, &logs.peers().view()))
    }

    fn with_state(logs: &Logs, log: LogId, generation: Generation, state: State) -> Self {
        let shared = Shared::new(logs.clone(), log, generation, state);
        logs.0.writers.add(log, &shared);
        Self {
            shared,
            tasks: RefCell::default(),
            following: RefCell::default(),
            last_receipt: Cell::default(),
            follows_abandonment: Cell::new(false),
        }
    }

    /// For the node's own log of events.
    pub fn set_name(&self, name: &str) {
        self.shared.name.get_or_init(|| name.into());
    }

    /// Gives the record the next position, and sends it on its way.
    pub fn append(&self, payload: Payload) -> Position {
        self.give_receipt_if_due(payload.body.len());
        self.shared.append(RecordKind::Data, payload)
    }

    /// The position of the newest record, committed or not.
    pub fn last(&self) -> Position {
        self.shared.state.borrow().tail.last()
    }

    pub fn committed(&self) -> Position {
        self.shared.state.borrow().tail.committed()
    }

    /// Waits until `position` is committed.
    pub async fn commit(&self, position: Position) -> Result<(), Deposed> {
        let committed = poll_fn(|context| {
            let state = &mut *self.shared.state.borrow_mut();
            state.commit_waiters.poll(context, position.0, state.tail.committed().0, state.deposed)
        });
        Wait::Commit.during(committed).await
    }

    /// Ends the turn, and lets this node's next takeover leave out what is still uncommitted.
    /// Nobody has seen those records take effect, and only this writer can know that.
    pub fn abandon(&self) {
        let shared = &self.shared;
        shared.depose("it has records that no keeper has room for");
        let abandonment = Abandonment { by: shared.generation, after: self.committed() };
        shared.logs.0.abandoned.remember(shared.log, abandonment);
    }

    pub fn is_deposed(&self) -> bool {
        self.shared.is_deposed()
    }

    /// Waits for the turn to end.
    pub async fn deposed(&self) {
        let _ = self.shared.until(&self.shared.seating, |_| false).await;
    }

    /// Whether the writer has nothing left to tell any keeper or home that is up.
    pub fn is_settled(&self) -> bool {
        self.shared.state.borrow().is_settled() && !self.shared.lacks_pointers()
    }

    /// Ends the turn, and waits briefly until the keepers know, so that another writer can start at once.
    pub async fn close(&self) {
        self.tasks.take();
        self.following.take();
        self.shared.release().await;
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.logs.0.writers.remove(self.shared.log, &self.shared);
        // With neither tasks nor a turn it was closed, or its takeover failed, and the keepers were told then.
        if !self.tasks.take().is_empty() || !self.is_deposed() {
            drop(self.shared.release());
        }
    }
}
