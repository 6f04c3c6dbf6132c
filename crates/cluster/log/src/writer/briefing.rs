//! Keeping every seat up to date with the roster and the mark.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::sabotage::{Rule, broken};

use super::members::Member;
use super::{Shared, State};
use crate::messages::{Brief, Refusal};
use crate::roster::{Seat, quorum_size};

const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(250);
const RETRY_WHEN_DOWN: Duration = Duration::from_secs(1);

impl State {
    fn seats_to_brief(&self) -> Vec<Seat> {
        let is_due = |member: &Member| !member.gone && !member.being_briefed && !self.is_current(member);
        self.members.seats(|member| !self.deposed && is_due(member) && !self.awaits_old_set(member))
    }

    /// This writer may have run on while all other hosts were restored. Its brief would then give a restored keeper an
    /// undone mark, and end the note that tells the backup from this history. Restored keepers store nothing as their old
    /// seats, so a quorum of those that has stored the move rules that out. No move can end without one anyway.
    fn awaits_old_set(&self, member: &Member) -> bool {
        let roster = &self.roster;
        // An evacuation does without its first set, once that has stored it.
        let is_newcomer =
            member.stamp.is_none() && self.quorum.is_joint() && !roster.seats.contains(&member.seat);
        let has_stored_move = || {
            let stored = self.members.bits(&roster.seats) & self.members.briefed_on(roster.stamp);
            stored.count_ones() as usize >= quorum_size(&roster.seats)
        };
        is_newcomer && !has_stored_move() && !broken(Rule::BriefNewcomersAtOnce)
    }
}

impl Shared {
    pub(super) async fn keep_seats_briefed(self: Rc<Self>) {
        loop {
            let changed = self.seating.notified();
            let due = self.state.borrow().seats_to_brief();
            due.into_iter().for_each(|seat| self.brief(seat));
            changed.await;
        }
    }

    fn brief(self: &Rc<Self>, seat: Seat) {
        let state = &mut *self.state.borrow_mut();
        let Some((_, member)) = state.members.find(seat) else { return };
        member.being_briefed = true;
        let (stamp, through) = (state.roster.stamp, state.mark.through());
        let mark = (member.mark < Some(through)).then(|| state.mark.clone());
        let brief = Brief {
            authority: self.authority(seat),
            roster: state.roster.clone(),
            mark,
            optional_move: state.optional_move,
        };
        let (call, rt, this) =
            (self.logs.call_synced(seat.node, brief, PATIENCE), self.rt().clone(), Rc::downgrade(self));
        let retry = if member.down { RETRY_WHEN_DOWN } else { RETRY };
        self.rt().spawn(async move {
            // Silence, like a lack of room, may pass: the seat is tried again after a pause.
            let reply = call.await.unwrap_or(Err(Refusal::NoRoom));
            if let Err(Refusal::NoRoom | Refusal::OutdatedMove) = reply {
                rt.sleep(retry).await;
            }
            let Some(this) = this.upgrade() else { return };
            if let Some((_, member)) = this.state.borrow_mut().members.find(seat) {
                member.being_briefed = false;
                if reply.is_ok() {
                    (member.stamp, member.mark) = (Some(stamp), Some(through));
                }
            }
            if let Err(refusal) = reply {
                this.refused(seat, refusal);
            }
            this.seating.notify();
        });
    }
}
