//! What one record does to the state, whether it is new or an earlier writer's.

use bytes::Bytes;
use kelpie_env::Instant;
use kelpie_inode::{Action, Meta, Op, Reservation, Step};
use kelpie_types::{BLOCK_SIZE, Branch, Position};

use super::DiskState;
use crate::timeouts;

impl DiskState {
    /// Takes in an inherited record. [`Self::end_replay`] follows the last.
    pub fn replay(&mut self, step: Step) {
        self.take_in(step, self.rt.now());
    }

    pub fn end_replay(&mut self) {
        self.apply_rollbacks();
    }

    pub fn append_command(&mut self, op: Op) -> Position {
        let is_data = matches!(op, Op::Write { .. } | Op::Zero { .. } | Op::Staged { .. } | Op::Shed { .. });
        assert!(!is_data, "data needs a permit");
        self.append(op, Bytes::new())
    }

    /// Appends an action of the writer's own, which has no ticket.
    pub fn append_action(&mut self, action: Action) {
        self.append_command(Op::act(0, action));
    }

    pub(super) fn append(&mut self, op: Op, body: Bytes) -> Position {
        self.assert_may_append(&op, &body);
        let logged = if matches!(op, Op::Staged { .. }) { Bytes::new() } else { body.clone() };
        let (position, now) = (self.log.append(&op, logged), self.rt.now());
        let is_guests = op.serial() != 0;
        if is_guests && now - self.writer_since >= timeouts::LOG_FOLLOWS_AFTER {
            self.log.follow_this_node();
        }
        let step = Step { position, op, body };
        if is_guests && self.head.branch() != Branch::ZERO {
            self.queue_merges(&step);
        }
        self.take_in(step, now);
        if self.head.rolled_back == position {
            self.apply_rollbacks();
        }
        position
    }

    /// Whatever is appended is replayed by every later writer, so a mistake here must stop here.
    fn assert_may_append(&self, op: &Op, body: &Bytes) {
        assert!(body.len().is_multiple_of(BLOCK_SIZE), "a record holds whole blocks");
        if op.serial() == 0 {
            return;
        }
        let attached = self.head.attached.expect("a guest's write has an attachment");
        assert!(op.serial() > attached.serial, "an attachment's writes are appended once, and in order");
        let is_live = |held: &Reservation| held.live_parts().any(|part| Some(part.id) == attached.part);
        let has_right = self.head.reservation.as_ref().map_or(attached.part.is_none(), is_live);
        assert!(has_right, "only its VM writes to a reserved disk, through a part that hasn't ended");
    }

    fn take_in(&mut self, step: Step, now: Instant) {
        if step.op.serial() != 0 {
            self.guests_last = step.position;
        }
        // The source is told that it has ended only once that is committed, as for a command.
        if step.op.serial() != 0 && self.head.next_write_ends_source() {
            self.last_command = step.position;
        }
        let apply = |head: &mut Meta| _ = head.apply(step.position, &step.op);
        self.provisional.watch(&mut self.head, step.position, self.log.committed(), apply);
        if step.blocks().is_some() {
            let gap = self.serials_before_withheld();
            assert!(
                gap.is_none_or(|gap| (1..gap.end).contains(&step.op.serial())),
                "no serial passes a withheld write's"
            );
        } else {
            self.last_command = step.position;
            self.signals.commanded.notify();
        }
        if let Some(object) = step.inherited_staging(self.head.disk) {
            self.staged.inherit(step.position, object);
        }
        if step.lacks_bytes() {
            self.ask_for_checkpoint(step.position);
        }
        let cost = self.memory.charge(&step, &self.base, self.head.rolled_back);
        self.schedule_for(&step.op, cost, now);
        self.tail.push(step, &self.head);
    }

    fn apply_rollbacks(&mut self) {
        if self.tail.apply_rollbacks() {
            self.signals.supplied.notify();
        }
    }
}
