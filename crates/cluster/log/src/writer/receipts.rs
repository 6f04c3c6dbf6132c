//! Putting on record how far the log is committed, so that a takeover on full drives needn't commit that again.
//!
//! A record that was on three keepers may be left on two, with no room for a third copy. Unless a later record proves
//! that it was committed, it can be neither shown nor dropped.

use bytes::Bytes;
use kelpie_types::{Position, codec};

use super::{Shared, State, Writer};
use crate::record::{Payload, Record, RecordKind};

/// Besides what is in flight, no more than this is without a receipt. It must fit in a full keeper's reserve.
const BYTES_PER_RECEIPT: usize = 64 << 10;

impl Writer {
    /// To be called before a record with a body of this size is appended.
    pub(super) fn give_receipt_if_due(&self, bytes: usize) {
        let (committed, (proven, unproven_bytes)) = (self.committed(), self.last_receipt.get());
        if bytes > 0 && unproven_bytes >= BYTES_PER_RECEIPT && committed > proven && !self.is_trimmed() {
            self.shared
                .append(RecordKind::Start, Payload { head: codec::encode(&committed), body: Bytes::new() });
            self.last_receipt.set((committed, 0));
        }
        self.last_receipt.update(|(proven, unproven_bytes)| (proven, unproven_bytes + bytes));
    }

    /// For a tail that can't be trimmed for now. It does nothing while records are in flight.
    pub fn give_receipt(&self) {
        if self.last_receipt.get().1 > 0 && self.committed() == self.last() {
            self.last_receipt.set((self.committed(), 0));
            self.shared.append(RecordKind::Start, Payload::default());
        }
    }
}

impl State {
    /// How far the tail is known to have been committed. A provisional roster may seat keepers that have forgotten
    /// those records, so it can go by no receipt.
    pub(super) fn trustworthy_through(&self) -> Position {
        let proven = self.tail.records().map(Record::proves_committed).max();
        proven.filter(|_| !self.roster.provisional).unwrap_or_default()
    }
}

impl Shared {
    /// Counts as committed the inherited records that are known to have been. They stay on the seats that committed
    /// them, which every quorum meets, and a move copies them like any other.
    pub(super) fn trust_receipts(&self) {
        let state = &mut *self.state.borrow_mut();
        let proven = state.trustworthy_through();
        if !state.deposed && proven > state.tail.committed() {
            tracing::debug!(log = %self.log, %proven, "no quorum has room for records that were committed before");
            state.tail.commit_through(proven);
            state.commit_waiters.wake_through(proven.0);
            self.enqueue();
            self.advance(state);
        }
    }
}
