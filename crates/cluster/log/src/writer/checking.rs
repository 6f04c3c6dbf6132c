//! Calling on the keepers when there is a reason to. An idle writer sends them nothing otherwise.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kelpie_env::FULL_PACKET;
use kelpie_epoch::Feature;
use kelpie_peers::{Call, Once};

use super::members::Member;
use super::{Shared, Writer};
use crate::PATIENCE;
use crate::messages::{Confirm, Refusal};
use crate::roster::{Seat, quorum_size};

/// A writer has this many tries, this far apart, to show that it isn't cut off.
const TRIES: u32 = 4;
const RETRY: Duration = Duration::from_millis(250);
/// A keeper that answers this soon has time for an echo within the same try.
const PROMPT: Duration = Duration::from_millis(50);
const RESTART_RETRY: Duration = Duration::from_millis(700);

impl Writer {
    /// Whether it couldn't reach most keepers, the last time that somebody who wanted the log made it try.
    pub fn was_found_cut_off(&self) -> bool {
        self.shared.state.borrow().found_cut_off
    }

    /// Whether most keepers answer this node directly, by calls that are made from now on and for about `time`.
    /// Any answer counts, so a writer that has been deposed can ask too.
    pub async fn reaches_keepers_within(&self, time: Duration) -> bool {
        let tries = (time.div_duration_f32(RETRY) as u32).max(1);
        let reaches = self.shared.try_keepers(tries).await;
        self.shared.state.borrow_mut().found_cut_off = !reaches;
        reaches
    }
}

impl Shared {
    /// Whether a majority of the keepers answers without the help of a relay.
    ///
    /// All are asked. So each learns that the log has a writer, and the writer learns of any that has lost its seat.
    pub(crate) async fn reaches_keepers(self: &Rc<Self>) -> bool {
        // The question may come by several ways, and from several rivals. They share one try.
        let Ok(_turn) = self.checking.try_lock() else {
            drop(self.checking.lock().await);
            return !self.state.borrow().found_cut_off;
        };
        let reaches = self.try_keepers(if self.seems_cut_off() { 1 } else { TRIES }).await;
        self.state.borrow_mut().found_cut_off = !reaches;
        if !reaches || self.state.borrow().members.those(|member| member.gone) != 0 {
            // This ends the turn in time, if too few are left for the writer to mend its log.
            self.request_confirmation();
        }
        reaches
    }

    /// By what all this node's calls have shown, so that the wait is borne once and not for each log.
    fn seems_cut_off(&self) -> bool {
        let (state, peers) = (self.state.borrow(), self.logs.peers());
        let is_in_reach = |node| !peers.is_relayed(node) && peers.silence(node) < TRIES * RETRY;
        !state.quorum.has_majority(state.members.those(|member| is_in_reach(member.seat.node)))
    }

    async fn try_keepers(self: &Rc<Self>, tries: u32) -> bool {
        let seats = self.state.borrow().members.seats(|_| true);
        for &seat in seats.iter().filter(|seat| self.logs.peers().is_relayed(seat.node)) {
            let this = self.clone();
            self.rt().spawn(async move { _ = this.check(seat, false).await });
        }
        let (sender, mut answers) = mpsc::unbounded();
        let mut answered = Vec::new();
        for _ in 0..tries {
            for &seat in seats.iter().filter(|seat| !answered.contains(*seat)) {
                // In a task, so that a refusal is acted on even if it comes after the majority.
                let (this, sender) = (self.clone(), sender.clone());
                self.rt().spawn(async move {
                    if this.is_in_reach(seat).await {
                        _ = sender.unbounded_send(seat);
                    }
                });
            }
            let deadline = self.rt().now() + self.logs.peers().timeout_of_try(RETRY, tries);
            while let Ok(Some(seat)) = self.rt().deadline(deadline, answers.next()).await {
                answered.push(seat);
                let state = self.state.borrow();
                if state.quorum.has_majority(state.members.bits(&answered)) {
                    return true;
                }
            }
        }
        false
    }

    /// Asks each member that the epoch shows in another incarnation, so that it is seated anew if need be.
    pub(super) async fn notice_restarts(self: Rc<Self>) {
        let mut views = self.logs.peers().views();
        let mut answered = Vec::new();
        loop {
            let view = views.borrow_and_update().clone();
            let has_restarted = |member: &Member| {
                !member.gone && view.is_up(member.seat.node) && !member.seat.is_current(&view)
            };
            let mut seats = self.state.borrow().members.seats(has_restarted);
            seats.retain(|seat| !answered.contains(seat));
            let replies = join_all(seats.iter().map(|&seat| self.check(seat, false))).await;
            answered.extend(seats.iter().zip(&replies).filter(|&(_, &did)| did).map(|(&seat, _)| seat));
            let news = match replies.contains(&false) {
                true => self.rt().timeout(self.logs.peers().pause(RESTART_RETRY), views.changed()).await,
                false => Ok(views.changed().await),
            };
            match news {
                Ok(Ok(())) => answered.clear(),
                Ok(Err(_)) => return,
                Err(_) => {}
            }
        }
    }

    /// For an install or a pointer. A keeper of 0.3.0 takes either from a writer that has run on through its restore.
    pub(super) async fn may_erase_logs(&self) -> bool {
        self.logs.peers().view().allows(Feature::WaryKeepers)
            || Box::pin(self.is_confirmed_by_old_set()).await
    }

    /// Whether a quorum of the committing set answers as its seats, from now on. A move's destination has no say, since
    /// the install that this is for may be to replace it.
    async fn is_confirmed_by_old_set(&self) -> bool {
        let set = self.state.borrow().roster.committing_set().to_vec();
        let seats = set.iter().filter(|seat| seat.is_filled());
        let mut answers = FuturesUnordered::from_iter(seats.map(|&seat| self.ask_consent(seat, false)));
        let mut lacking = quorum_size(&set);
        while lacking > 0 {
            let Some(answer) = answers.next().await else { return false };
            lacking -= usize::from(answer.is_some_and(|replies| replies == [Ok(())]));
        }
        !self.is_deposed()
    }

    /// Whether the seat's node answers with no relay, and could send records too.
    async fn is_in_reach(&self, seat: Seat) -> bool {
        let (peers, began) = (self.logs.peers(), self.rt().now());
        if !self.check(seat, true).await {
            return false;
        }
        // On a slow link an echo would be late too, and a running guest mustn't lose its disk for that.
        let is_slow = self.rt().now() - began > PROMPT || peers.is_slow(seat.node);
        is_slow || !peers.loses_data_to(seat.node).await
    }

    /// Says whether the seat's node answered at all.
    async fn check(&self, seat: Seat, direct: bool) -> bool {
        self.ask_consent(seat, direct).await.is_some()
    }

    async fn ask_consent(&self, seat: Seat, direct: bool) -> Option<Vec<Result<(), Refusal>>> {
        // Records that are waiting may be stuck on a path that carries only small packets. Keepers that
        // are full, or slow to sync, answer this as promptly as ever.
        let has_records_waiting = {
            let tail = &self.state.borrow().tail;
            tail.committed() < tail.last()
        };
        let padding =
            if direct && has_records_waiting { Bytes::from_static(&FULL_PACKET) } else { Bytes::new() };
        let confirm = Confirm { logs: vec![self.authority(seat)], direct, padding, consents: Vec::new() };
        let replies = self.logs.peers().call(seat.node, confirm.with(Once(PATIENCE))).await.ok()?;
        if let Some(&Err(refusal)) = replies.first() {
            self.refused(seat, refusal);
        }
        Some(replies)
    }
}
