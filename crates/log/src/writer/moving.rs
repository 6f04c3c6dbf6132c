//! Keeping the log on the right keepers, while appends go on. The steps are those of `docs/log.md`.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use kelpie_env::race;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::{Nodes, State as NodeState};
use kelpie_types::COPIES;

use super::{Deposed, Shared, State};
use crate::PATIENCE;
use crate::messages::{Dismiss, Install, Refusal};
use crate::roster::Seat;

const RETRY: Duration = Duration::from_millis(500);
/// A step that takes longer is given up, and the move looked at afresh.
const STEP_MAX: Duration = Duration::from_secs(3);

impl Shared {
    pub(super) async fn keep_placed(self: Rc<Self>) {
        let mut views = self.logs.peers().views();
        let mut pause = RETRY;
        loop {
            let view = views.borrow_and_update().clone();
            {
                let mut state = self.state.borrow_mut();
                state.members.iter_mut().for_each(|(_, member)| member.down = !view.is_up(member.seat.node));
                state.placed = false;
            }
            let gone = |state: &State| state.members.those(|member| member.gone);
            let gone_before = gone(&self.state.borrow());
            let Ok(outcome) = self.place().await else { return };
            if outcome == Outcome::Moved {
                continue;
            }
            let Ok(restored) = self.restore_copies().await else { return };
            let done = outcome == Outcome::InPlace && gone(&self.state.borrow()) == gone_before;
            self.state.borrow_mut().placed = done;
            let wait = if done && restored { Duration::from_secs(3600) } else { pause };
            pause = if done && restored { RETRY } else { (pause * 2).min(4 * RETRY) };
            let lost_another = self.wait(&self.seating, |state| (gone(state) != gone_before).then_some(()));
            let news = race(lost_another.map(drop), views.changed().map(drop));
            let _ = self.rt().timeout(wait, news).await;
            if self.state.borrow().deposed {
                return;
            }
        }
    }

    /// Takes one move from start to finish, if one is called for and possible.
    async fn place(self: &Rc<Self>) -> Result<Outcome, Deposed> {
        let (seats, ideal) = self.recruit().await;
        {
            let (state, view) = (&mut *self.state.borrow_mut(), self.logs.peers().view());
            let gone =
                |seat: &&Seat| state.members.iter().any(|(_, member)| member.seat == **seat && member.gone);
            let works = seats.iter().filter(|seat| !gone(seat) && view.is_up(seat.node)).count() >= COPIES;
            if !works || (state.roster.next.is_none() && seats == state.roster.seats) {
                let seated = state.roster.nodes();
                if ideal && std::mem::take(&mut state.invited).iter().any(|node| !seated.contains(node)) {
                    self.restamp(state);
                }
                return Ok(if ideal && works { Outcome::InPlace } else { Outcome::Stuck });
            }
            // The old set has every commit, so an unfinished move may change its destination.
            if state.roster.next.as_ref() != Some(&seats) {
                state.roster.next = Some(seats.clone());
                self.restamp(state);
                state.members.seat_all(&state.roster, &view);
                state.follow_roster();
            }
        }
        let finished = self.finish_move(seats).await;
        let state = &mut *self.state.borrow_mut();
        state.quorum.alone = None;
        self.advance(state);
        Ok(if finished? { Outcome::Moved } else { Outcome::Stuck })
    }

    /// Step 1. Returns the best set to be had, and whether nothing better can be hoped for in this epoch.
    async fn recruit(&self) -> (Vec<Seat>, bool) {
        let (peers, view) = (self.logs.peers(), self.logs.peers().view());
        let wanted = view.keepers(self.log.partition());
        let mut present: Vec<_> = self.state.borrow().members.iter().map(|(_, m)| (m.seat, m.gone)).collect();
        present.sort_by_key(|&(_, gone)| gone);
        let stamp = self.state.borrow().roster.stamp;
        let offers = wanted.iter().map(async |&node| {
            let seated = present.iter().find(|(seat, _)| seat.node == node);
            if !view.is_up(node) || seated.is_some_and(|&(_, gone)| !gone) {
                return (seated.map(|&(seat, _)| seat), true);
            }
            if !self.state.borrow().invited.contains(&node) {
                self.state.borrow_mut().invited.push(node);
            }
            match peers.call(node, Install { log: self.log, stamp }, PATIENCE).await {
                Ok(Ok(seat)) => return (Some(seat), true),
                Ok(Err(Refusal::Fenced(by))) => {
                    self.logs.saw(by);
                    self.depose("a newcomer has promised a later generation");
                }
                Ok(Err(_)) | Err(_) => {}
            }
            (seated.map(|&(seat, _)| seat), false)
        });
        let offers = join_all(offers).await;
        let mut seats: Vec<_> = offers.iter().filter_map(|&(seat, _)| seat).collect();
        // Where a newcomer can't be had, somebody stays on: the set never shrinks for that.
        for &(seat, gone) in &present {
            let is_in = view.member(seat.node).is_some_and(|member| member.state != NodeState::Out);
            if seats.len() < wanted.len()
                && is_in
                && !gone
                && !seats.iter().any(|s| view.same_host(s.node, seat.node))
            {
                seats.push(seat);
            }
        }
        seats.sort();
        (seats, offers.iter().all(|&(_, ideal)| ideal))
    }

    /// Steps 2 to 5. Says whether the roster is now a single set.
    async fn finish_move(self: &Rc<Self>, seats: Vec<Seat>) -> Result<bool, Deposed> {
        let joint = self.state.borrow().roster.clone();
        let stored = |state: &State| state.quorum.has_majority(state.members.briefed_on(joint.stamp));
        let started = |state: &State| {
            !state.roster.provisional && state.start.is_some_and(|start| state.tail.committed() >= start)
        };
        if !self.step(|state| stored(state) && started(state)).await? {
            return Ok(false);
        }

        let staying = self.state.borrow().members.bits(&seats);
        let has_mark = |state: &State| {
            state.members.hosts(state.members.with_mark(state.mark.through()) & staying) >= COPIES
        };
        // Appends are made to depend on the new set only once it has shown that it answers.
        if !self.step(has_mark).await? {
            return Ok(false);
        }
        self.state.borrow_mut().quorum.alone = Some(staying);
        // A checkpoint may trim records before they are copied; then its mark must be there instead.
        let copied =
            broken(Rule::MoveWithoutTail) || (self.restore_copies().await? && self.step(has_mark).await?);
        if !copied {
            return Ok(false);
        }
        // A taker that hears the final roster asks only the new set, so the lease must rest on that too.
        self.renew_now();
        if !self.step(State::lease_rests_on_every_set).await? {
            return Ok(false);
        }

        let last = {
            let state = &mut *self.state.borrow_mut();
            (state.roster.seats, state.roster.next) = (seats, None);
            self.restamp(state);
            state.roster.clone()
        };
        let stands =
            |state: &State| state.members.quorum_of(&last).has_majority(state.members.briefed_on(last.stamp));
        if !self.step(stands).await? {
            // Some keepers may have the final roster, so there is no way back within this generation.
            self.depose("its move could not be finished");
            return Err(Deposed);
        }

        self.state.borrow_mut().follow_roster();
        let leavers: Nodes = joint.nodes().into_iter().filter(|node| !last.nodes().contains(node)).collect();
        crate::remember(&self.logs.0.keeper_hints, self.log, last.nodes());
        drop(self.logs.dismiss(&leavers, Dismiss::Retire(self.log, last)));
        Ok(true)
    }

    /// Has the seats briefed on a change to the roster.
    pub(super) fn restamp(&self, state: &mut State) {
        state.roster.stamp.serial += 1;
        self.seating.notify();
    }

    /// Waits a limited time for `condition`, and says whether it came true.
    async fn step(&self, condition: impl Fn(&State) -> bool) -> Result<bool, Deposed> {
        let check = |state: &State| condition(state).then_some(());
        let either = race(self.wait(&self.seating, check), self.wait(&self.progress, check));
        self.rt().timeout(STEP_MAX, either).await.map_or(Ok(false), |result| result.map(|()| true))
    }
}

impl State {
    /// Makes the roster's sets the ones that count, and lets go of all other members.
    fn follow_roster(&mut self) {
        let leavers = self.members.those(|member| !self.roster.all_seats().any(|seat| seat == member.seat));
        self.tail.forget(leavers);
        self.members.unseat(leavers);
        self.quorum = self.members.quorum_of(&self.roster);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    InPlace,
    Moved,
    Stuck,
}
