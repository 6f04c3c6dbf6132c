//! Keeping every seat up to date with the roster and the mark.

use std::rc::Rc;
use std::time::Duration;

use super::{Shared, State};
use crate::messages::{Brief, Refusal};
use crate::roster::Seat;

const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(250);
const RETRY_WHEN_DOWN: Duration = Duration::from_secs(1);

impl State {
    fn seats_to_brief(&self) -> Vec<Seat> {
        self.members.seats(|member| {
            !self.deposed && !member.gone && !member.being_briefed && !self.is_current(member)
        })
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
