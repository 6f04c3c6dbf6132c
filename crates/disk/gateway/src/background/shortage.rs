//! Keepers that have no room. What would make room must not wait for it.
//!
//! A record that they refuse holds up all that follows it in the log, even a trim, a delete or a checkpoint that would
//! make room. So a takeover takes such records out again, and the writes among them are **withheld**: kept in memory,
//! and appended again when there is room. None of them has been answered, so they are given up once nobody waits for them.
//! Trims of other blocks pass them.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use kelpie_env::Signal;
use kelpie_inode::Step;
use kelpie_log::{Claim, Deposed};
use kelpie_node_api::IoError;
use kelpie_types::OBJECT_SIZE;

use crate::disk::Disk;
use crate::io::client::Client;
use crate::io::order::overlap;
use crate::io::throttle::weight;
use crate::session::Session;
use crate::timeouts;

/// Keepers with this much room take any message of ordinary records.
const AMPLE: u64 = 1 << 20;
/// Its whole blocks, and each of its edges.
const RECORDS_OF_A_TRIM: u64 = 3;

#[derive(Default)]
pub(crate) struct Shortage {
    /// While there is one: the room that the keepers last had, less what has been appended since.
    room: Cell<Option<u64>>,
    /// Trims have used up their part of the keepers' reserve.
    bars_trims: Cell<bool>,
    /// In the order in which they were made.
    withheld: RefCell<Vec<Step>>,
    changed: Signal,
    has_abandoned: Cell<bool>,
}

impl Session {
    pub fn is_short_of_room(&self) -> bool {
        self.shortage.room.get().is_some()
    }

    /// Whether it ended by giving up records that the keepers had no room for.
    pub fn has_abandoned(&self) -> bool {
        self.shortage.has_abandoned.get()
    }

    pub fn withholds_writes(&self) -> bool {
        !self.shortage.withheld.borrow().is_empty()
    }

    /// If writes are withheld, the serials that lie between the log's last and their first.
    pub fn serials_before_withheld(&self) -> Option<Range<u64>> {
        let first = self.shortage.withheld.borrow().first()?.op.serial();
        Some(self.head.borrow().attached.map_or(first, |attached| attached.serial + 1)..first)
    }

    fn may_pass_withheld(&self, trimmed: Option<&Range<u64>>) -> bool {
        let Some(gap) = self.serials_before_withheld() else { return true };
        gap.start + RECORDS_OF_A_TRIM <= gap.end
            && trimmed.is_some_and(|it| !self.withholds_from_read(it, None))
    }

    /// Whether a read of `blocks` must wait for a withheld write. Its client may have left, and then the read would
    /// show that it never happened, which it still may. But the `reader` knows which of its own are yet to be answered.
    pub fn withholds_from_read(&self, blocks: &Range<u64>, reader: Option<&Client>) -> bool {
        let is_own = |step: &Step| reader.is_some_and(|it| it.uncommitted.awaits(step.op.serial()));
        let is_in_the_way =
            |step: &Step| step.blocks().is_some_and(|it| overlap(&it, blocks)) && !is_own(step);
        self.shortage.withheld.borrow().iter().any(is_in_the_way)
    }

    /// Keeps writes out of the log until the keepers say that they have room. Each refusal costs a takeover, and each
    /// of those leaves a record, so a guest that kept trying would use up the keepers' reserves.
    pub fn begin_shortage(&self) {
        self.shortage.room.set(Some(0));
    }

    pub fn withhold(&self, step: Step) {
        assert!(self.is_short_of_room(), "something must end the wait of a withheld write");
        self.throttle.share.take(weight(&step));
        let mut withheld = self.shortage.withheld.borrow_mut();
        assert!(withheld.last().is_none_or(|last| last.op.serial() < step.op.serial()), "serials only grow");
        withheld.push(step);
    }

    pub fn withheld_writes(&self) -> Vec<Step> {
        self.shortage.withheld.borrow().clone()
    }

    fn take_withheld_writes(&self) -> Vec<Step> {
        let withheld = self.shortage.withheld.take();
        self.throttle.share.give_back(withheld.iter().map(weight).sum());
        self.shortage.changed.notify();
        withheld
    }

    /// For when nobody waits for them any more, or their attachment has ended.
    pub fn give_up_withheld_writes(&self) {
        if self.withholds_writes() {
            self.take_withheld_writes();
        }
    }

    fn append_withheld_writes(&self) {
        for Step { op, body, .. } in self.take_withheld_writes() {
            self.append(op, body);
        }
    }

    /// Waits until something about the shortage has changed.
    pub async fn shortage_changed(&self) -> Result<(), Deposed> {
        self.while_writer(self.shortage.changed.notified()).await
    }

    /// Whether a change with this many bytes may be appended now. If so, it counts against the room.
    /// If it is a trim, `trimmed` has the blocks that it touches.
    pub fn claim_room(&self, bytes: u64, trimmed: Option<&Range<u64>>) -> bool {
        let has_room = self.has_room_in_log(bytes, trimmed);
        if has_room {
            self.shortage.room.update(|room| room.map(|room| room - bytes));
        }
        has_room
    }

    fn has_room_in_log(&self, bytes: u64, trimmed: Option<&Range<u64>>) -> bool {
        !self.writer.lacks_room()
            && self.shortage.room.get().is_none_or(|room| room >= bytes && !self.shortage.bars_trims.get())
            && self.may_pass_withheld(trimmed)
    }

    /// Waits until [`Self::claim_room`] may succeed.
    pub async fn until_room_in_log(&self, bytes: u64, trimmed: Option<&Range<u64>>) -> Result<(), Deposed> {
        while !self.has_room_in_log(bytes, trimmed) {
            if self.writer.lacks_room() {
                self.writer.commit(self.writer.committed().next()).await?;
            } else {
                Box::pin(self.shortage_changed()).await?;
            }
        }
        Ok(())
    }
}

impl Client {
    /// A session of this attachment that withholds no writes.
    pub(crate) async fn session_without_withheld(&self) -> Result<Rc<Session>, IoError> {
        loop {
            // This fails once the attachment has ended, which is the other way for them to go.
            let session = self.session().await?;
            if !session.withholds_writes() {
                return Ok(session);
            }
            let _ = Box::pin(session.shortage_changed()).await;
        }
    }
}

impl Disk {
    /// Appends withheld writes, and ends a shortage, when the keepers have room again.
    pub(crate) async fn await_room(&self, session: &Session) {
        let shortage = &session.shortage;
        while session.is_short_of_room() {
            let mut room = session.writer.room().await;
            shortage.bars_trims.set(room == 0 && !session.writer.has_room(Claim::Trim, 0).await);
            let weights = || shortage.withheld.borrow().iter().map(weight).collect::<Vec<_>>();
            let (total, largest) = (weights().iter().sum::<u64>(), weights().into_iter().max().unwrap_or(0));
            // Enough for some to commit, so that each further takeover is earned.
            if self.attachment().is_some()
                && room >= total.min(AMPLE + largest)
                && !session.writer.is_deposed()
            {
                room = room.saturating_sub(total);
                session.append_withheld_writes();
            }
            shortage.room.set((room < AMPLE || session.withholds_writes()).then_some(room));
            shortage.changed.notify();
            session.rt.sleep(timeouts::LOG_SPACE_POLL).await;
        }
    }

    /// Ends the session when its keepers have refused records, so that the next can do without those.
    pub(crate) async fn abandon_refused_records(&self, session: &Session) {
        while session.writer.stalled_for_room().await.is_ok() {
            // One keeper may be full, and the others merely slow. A staged write that is made again is one record.
            let is_short = session.writer.room().await < AMPLE + OBJECT_SIZE as u64;
            if is_short && session.writer.lacks_room() && !session.writer.is_deposed() {
                self.writes.note_abandonment(session.rt.now());
                session.shortage.has_abandoned.set(true);
                session.writer.abandon();
            }
        }
    }
}
