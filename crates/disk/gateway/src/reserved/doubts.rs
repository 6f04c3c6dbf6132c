//! Keeping a dead client's writes from landing after requests that came through the other node of a migration.
//!
//! A write can wait in a socket, or for the log, while its QEMU is killed and the VM is started at the other node.
//! So whatever that node may have served raises a *doubt*: having had the log, or a read that it sent here.
//! A write then takes its place in the attachment's order, and waits there until the front end has seen its
//! client since. Any request that follows the client's going is thus behind the write, or ends its attachment.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;

use kelpie_env::Signal;

use crate::io::order::overlap;

/// Beyond this, the oldest are merged, which can only ask for more evidence than is needed.
const STANDING_MAX: usize = 64;

/// They are numbered from 1, and evidence against one serves for all before it.
#[derive(Default)]
pub(super) struct Doubts {
    raised: Cell<u64>,
    /// Those that haven't been dispelled, oldest first, with the bytes that each is about.
    standing: RefCell<VecDeque<(u64, Range<u64>)>>,
    /// Unset unless the front end looks for evidence.
    dispelled: Cell<Option<u64>>,
    /// How many writes are waiting, and the newest doubt that any has waited for.
    waiting: Cell<usize>,
    awaited: Cell<u64>,
    changed: Signal,
}

struct Waiter<'a>(&'a Doubts);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiting.update(|count| count - 1);
    }
}

/// Those of a connection that has no write under way.
pub(super) struct PackedDoubts {
    raised: u64,
    standing: VecDeque<(u64, Range<u64>)>,
    dispelled: Option<u64>,
}

impl PackedDoubts {
    pub fn unpack(self) -> Doubts {
        let Self { raised, standing, dispelled } = self;
        Doubts {
            raised: raised.into(),
            standing: standing.into(),
            dispelled: dispelled.into(),
            ..Doubts::default()
        }
    }
}

impl Doubts {
    pub fn pack(&self) -> PackedDoubts {
        let standing = self.standing.borrow().clone();
        PackedDoubts { raised: self.raised.get(), standing, dispelled: self.dispelled.get() }
    }

    pub fn raise(&self, bytes: Range<u64>) {
        self.raised.update(|count| count + 1);
        let mut standing = self.standing.borrow_mut();
        if standing.len() == STANDING_MAX {
            let (_, oldest) = standing.pop_front().expect("it is full");
            let (_, next) = &mut standing[0];
            *next = next.start.min(oldest.start)..next.end.max(oldest.end);
        }
        standing.push_back((self.raised.get(), bytes));
    }

    pub fn dispel(&self, doubt: u64) {
        assert!(doubt <= self.raised.get(), "evidence is newer than its doubt");
        self.dispelled.update(|dispelled| dispelled.max(Some(doubt)));
        self.standing.borrow_mut().retain(|(other, _)| *other > doubt);
        self.changed.notify();
    }

    fn stands(&self, doubt: u64) -> bool {
        self.dispelled.get().is_some_and(|dispelled| dispelled < doubt)
    }

    /// The newest, if a write is waiting for any.
    pub fn pressing(&self) -> Option<u64> {
        (self.waiting.get() > 0 && self.stands(self.awaited.get())).then(|| self.raised.get())
    }

    /// Waits for those about `bytes` that were raised by this call. A later read is behind the write already, and mustn't starve it.
    pub fn until_dispelled(&self, bytes: Range<u64>) -> impl Future<Output = ()> {
        let standing = self.standing.borrow();
        let doubt = standing.iter().rfind(|(_, other)| overlap(other, &bytes)).map_or(0, |(doubt, _)| *doubt);
        async move {
            if self.stands(doubt) {
                self.waiting.update(|count| count + 1);
                let _waiter = Waiter(self);
                self.awaited.update(|awaited| awaited.max(doubt));
                self.changed.until(|| (!self.stands(doubt)).then_some(())).await;
            }
        }
    }
}
