//! Keepers that have no room. Only guests' writes may wait for it, and what vouches for those.
//!
//! A record that they refuse holds up all that follows it in the log, even a trim, a delete or a checkpoint that would
//! make room. So a takeover takes such records out again, and the writes among them are **withheld**: kept in memory,
//! and appended again when there is room. Those that were never answered are given up once nobody waits for them.
//! While any that was answered is withheld, no flush succeeds, and the log says that the disk has unsaved writes.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Signal;
use kelpie_front::IoError;
use kelpie_inode::{Op, Step};
use kelpie_log::Deposed;
use kelpie_types::{OBJECT_SIZE, Position};

use super::attachment::Attachment;
use super::session::{Answer, Session, weight};
use super::{Client, Disk};
use crate::dirty::Run;
use crate::order::overlap;

/// The position in the dirty map of a withheld write that was answered. It is never committed, and no checkpoint covers it.
const WITHHELD: Position = Position(u64::MAX);
/// Keepers with this much room take any message of ordinary records.
const AMPLE: u64 = 1 << 20;
const POLL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Shortage {
    /// While there is one: the room that the keepers last had, less what has been appended since.
    room: Cell<Option<u64>>,
    /// In the order in which they were made.
    withheld: RefCell<Vec<(Step, Answer)>>,
    /// How many of those were answered.
    owed: Cell<usize>,
    /// The records that were answered from memory, oldest first. Committed ones are dropped in time.
    answered: RefCell<VecDeque<Position>>,
    changed: Signal,
}

impl Session {
    pub fn is_short_of_room(&self) -> bool {
        self.shortage.room.get().is_some()
    }

    pub fn withholds_writes(&self) -> bool {
        !self.shortage.withheld.borrow().is_empty()
    }

    pub fn withholds_answered_writes(&self) -> bool {
        self.shortage.owed.get() > 0
    }

    fn withholds_unanswered_writes(&self) -> bool {
        self.shortage.owed.get() < self.shortage.withheld.borrow().len()
    }

    /// Whether a read of `blocks` must wait for a withheld write. Its client may have left, and then the read would
    /// show that it never happened, which it still may. But the `reader` knows which of its own are yet to be answered.
    pub fn withholds_from_read(&self, blocks: &Range<u64>, reader: Option<&Client>) -> bool {
        let is_own = |step: &Step| {
            reader.is_some_and(|it| {
                it.awaited.borrow().iter().any(|serials| serials.contains(&step.op.serial()))
            })
        };
        let is_in_the_way = |(step, answer): &(Step, Answer)| {
            *answer == Answer::OnCommit
                && step.blocks().is_some_and(|it| overlap(&it, blocks))
                && !is_own(step)
        };
        self.withholds_unanswered_writes() && self.shortage.withheld.borrow().iter().any(is_in_the_way)
    }

    pub fn note_answered(&self, position: Position) {
        let (mut answered, committed) = (self.shortage.answered.borrow_mut(), self.writer.committed());
        while answered.pop_front_if(|oldest| *oldest <= committed).is_some() {}
        answered.push_back(position);
        self.last_acknowledged.set(position);
    }

    /// For an uncommitted write.
    pub fn answer_to(&self, position: Position) -> Answer {
        let was_answered = self.shortage.answered.borrow().binary_search(&position).is_ok();
        if was_answered { Answer::AtOnce } else { Answer::OnCommit }
    }

    /// Keeps writes out of the log until the keepers say that they have room. Each refusal costs a takeover, and each
    /// of those leaves a record, so a guest that kept trying would use up the keepers' reserves.
    pub fn begin_shortage(&self) {
        self.shortage.room.set(Some(0));
    }

    pub fn withhold(&self, step: Step, answer: Answer) {
        assert!(self.is_short_of_room(), "something must end the wait of a withheld write");
        self.share.take(weight(&step));
        let run = self.run_of(&step, answer).expect("only writes are withheld");
        if answer == Answer::AtOnce {
            self.shortage.owed.update(|owed| owed + 1);
            self.dirty.borrow_mut().insert(Run { position: WITHHELD, absent: false, ..run });
        }
        self.shortage.withheld.borrow_mut().push((step, answer));
    }

    pub fn withheld_writes(&self) -> Vec<(Step, Answer)> {
        self.shortage.withheld.borrow().clone()
    }

    /// Leaves those that were answered in the dirty map.
    fn take_withheld_writes(&self) -> Vec<(Step, Answer)> {
        let withheld = self.shortage.withheld.take();
        self.shortage.owed.set(0);
        self.share.give_back(withheld.iter().map(|(step, _)| weight(step)).sum());
        self.shortage.changed.notify();
        withheld
    }

    /// For when their attachment has ended.
    pub fn lose_withheld_writes(&self) {
        if self.withholds_writes() {
            self.take_withheld_writes();
            self.rebuild_dirty_map();
        }
    }

    /// For when nobody waits for them any more.
    pub fn give_up_unanswered_writes(&self) {
        if self.withholds_unanswered_writes() {
            let answered =
                self.take_withheld_writes().into_iter().filter(|(_, answer)| *answer == Answer::AtOnce);
            answered.for_each(|(step, answer)| self.withhold(step, answer));
        }
    }

    fn append_withheld_writes(&self, attachment: &Attachment) {
        let withheld = self.take_withheld_writes();
        for blocks in withheld.iter().filter_map(|(step, _)| step.blocks()) {
            self.dirty.borrow_mut().remove(blocks);
        }
        for (Step { mut op, body, .. }, answer) in withheld {
            // A trim may have passed them, but never one whose guest is still waiting, and knows it by its serial.
            let newest = self.head.borrow().attached.map_or(0, |attached| attached.serial);
            if let Op::Write { serial, .. } | Op::Zero { serial, .. } = &mut op
                && *serial <= newest
            {
                *serial = attachment.next_serial();
            }
            self.append(op, body, answer);
        }
    }

    /// Waits until something about the shortage has changed.
    pub async fn shortage_changed(&self) -> Result<(), Deposed> {
        self.while_writer(self.shortage.changed.notified()).await
    }

    /// None is withheld afterwards either, since only a new session begins to withhold.
    pub async fn until_none_withheld(&self) -> Result<(), Deposed> {
        while self.withholds_writes() {
            self.shortage_changed().await?;
        }
        Ok(())
    }

    /// Whether a change with this many bytes may be appended now. If so, it counts against the room.
    ///
    /// A trim, which has none, may be what makes room. If it `is_cached`, it can be withheld as well as appended, and
    /// so needn't wait for answered writes.
    pub fn claim_room(&self, bytes: u64, is_cached: bool) -> bool {
        let has_room = self.has_room_in_log(bytes, is_cached);
        if has_room {
            self.shortage.room.update(|room| room.map(|room| room - bytes));
        }
        has_room
    }

    fn has_room_in_log(&self, bytes: u64, is_cached: bool) -> bool {
        let may_pass = || bytes == 0 && is_cached && !self.withholds_unanswered_writes();
        !self.writer.lacks_room()
            && self.shortage.room.get().is_none_or(|room| room >= bytes)
            && (!self.withholds_writes() || may_pass())
    }

    /// Waits until [`Self::claim_room`] may succeed.
    pub async fn until_room_in_log(&self, bytes: u64, is_cached: bool) -> Result<(), Deposed> {
        while !self.has_room_in_log(bytes, is_cached) {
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
    /// A session of this attachment that no longer `withholds` what the caller waits for.
    pub(super) async fn session_without(
        &self,
        withholds: fn(&Session) -> bool,
    ) -> Result<Rc<Session>, IoError> {
        loop {
            // This fails once the attachment has ended, which is the other way for them to go.
            let session = self.session().await?;
            if !withholds(&session) {
                return Ok(session);
            }
            let _ = Box::pin(session.shortage_changed()).await;
        }
    }
}

impl Disk {
    /// Appends withheld writes, and ends a shortage, when the keepers have room again.
    pub(super) async fn await_room(&self, session: &Session) {
        let shortage = &session.shortage;
        while session.is_short_of_room() {
            let mut room = session.writer.room().await;
            let weights =
                || shortage.withheld.borrow().iter().map(|(step, _)| weight(step)).collect::<Vec<_>>();
            let (total, largest) = (weights().iter().sum::<u64>(), weights().into_iter().max().unwrap_or(0));
            // Enough for some to commit, so that each further takeover is earned.
            if let Some(attachment) = self.attachment()
                && room >= total.min(AMPLE + largest)
                && !session.writer.is_deposed()
            {
                room = room.saturating_sub(total);
                session.append_withheld_writes(&attachment);
            }
            shortage.room.set((room < AMPLE || session.withholds_writes()).then_some(room));
            shortage.changed.notify();
            session.rt.sleep(POLL).await;
        }
    }

    /// Ends the session when its keepers have refused records, so that the next can do without those.
    pub(super) async fn abandon_refused_records(&self, session: &Session) {
        while session.writer.stalled_for_room().await.is_ok() {
            // One keeper may be full, and the others merely slow. A staged write that is made again is one record.
            let is_short = session.writer.room().await < AMPLE + OBJECT_SIZE as u64;
            if is_short && session.writer.lacks_room() && !session.writer.is_deposed() {
                self.writes.note_abandonment(session.rt.now());
                session.abandon();
            }
        }
    }
}
