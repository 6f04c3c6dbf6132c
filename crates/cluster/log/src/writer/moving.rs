//! Keeping the log on the right keepers, while appends go on. The steps are those of `docs/internals/log.md`.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use kelpie_env::race;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::{Nodes, State as NodeState, View};
use kelpie_types::{COPIES, KEEPERS, NodeId};

use super::members::Member;
use super::{Deposed, Shared, State};
use crate::PATIENCE;
use crate::messages::{Dismiss, Install, Refusal};
use crate::roster::{Placement, Roster, Seat, Stamp};

const RETRY: Duration = Duration::from_millis(500);
const RETRY_MAX: Duration = Duration::from_secs(2);
/// When all is in order, only a new epoch or a lost seat is likely to change that.
const LOOK_AGAIN: Duration = Duration::from_secs(3600);
/// A step that takes longer is given up, and the move looked at afresh.
const STEP_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    InPlace,
    Moved,
    Stuck,
}

/// The best set of keepers to be had.
struct Recruits {
    seats: Vec<Seat>,
    follows: Option<NodeId>,
    /// The one that they were chosen by.
    epoch: u64,
    /// Nothing better can be hoped for in this epoch.
    is_ideal: bool,
}

impl Shared {
    pub(super) async fn keep_placed(self: Rc<Self>) {
        let mut views = self.logs.peers().views();
        let mut pause = RETRY;
        loop {
            let view = views.borrow_and_update().clone();
            {
                let mut state = self.state.borrow_mut();
                state.members.iter_mut().for_each(|(_, member)| member.down = !view.is_up(member.seat.node));
                state.members.group_by_host(&view);
                state.placed = false;
                self.advance(&mut state);
            }
            self.resign_without_quorum();
            let premises = |state: &State| {
                let may_need_stand_in =
                    state.takes_stand_ins() && state.members.seats(Member::is_usable).len() < KEEPERS;
                (state.members.those(|member| member.gone), state.to_follow, may_need_stand_in)
            };
            let premises_before = premises(&self.state.borrow());
            let Ok(outcome) = self.place().await else { return };
            if outcome == Outcome::Moved {
                continue;
            }
            self.state.borrow_mut().optional_move = None;
            let Ok(restored) = self.restore_copies().await else { return };
            let done = outcome == Outcome::InPlace && premises(&self.state.borrow()) == premises_before;
            self.state.borrow_mut().placed = done;
            self.seating.notify();
            let wait = if done && restored { LOOK_AGAIN } else { pause };
            pause = if done && restored { RETRY } else { (pause * 2).min(RETRY_MAX) };
            let changed = self
                .until(&self.seating, |state| premises(state) != premises_before || (done && !state.placed));
            let news = race(changed.map(drop), views.changed().map(drop));
            let _ = self.rt().timeout(wait, news).await;
            if self.state.borrow().deposed {
                return;
            }
        }
    }

    /// Takes one move from start to finish, if one is called for and possible.
    async fn place(self: &Rc<Self>) -> Result<Outcome, Deposed> {
        if !self.state.borrow().roster.is_evacuating {
            // An older epoch could bring back a node that the log has left, and the roster would pass for an old one.
            if self.state.borrow().roster.all_seats().any(|seat| self.logs.peers().is_behind(seat.node)) {
                return Ok(Outcome::Stuck);
            }
            let recruits = self.recruit().await;
            if let Some(outcome) = self.begin_move(&recruits) {
                return Ok(outcome);
            }
        }
        let seats = self.state.borrow().roster.next.clone().expect("a move has begun");
        let finished = self.finish_move(seats).await;
        let state = &mut *self.state.borrow_mut();
        state.quorum.alone = None;
        self.advance(state);
        Ok(if finished? { Outcome::Moved } else { Outcome::Stuck })
    }

    /// Step 1. An install protects a newcomer only from rosters up to the one that it names. If a later one
    /// has come to stand meanwhile, this writer's own pointer to it may have retired the newcomer again.
    async fn recruit(&self) -> Recruits {
        loop {
            let stamp = self.state.borrow().roster.stamp;
            let recruits = self.recruit_under(stamp).await;
            if self.state.borrow().roster.stamp == stamp {
                return recruits;
            }
        }
    }

    async fn recruit_under(&self, stamp: Stamp) -> Recruits {
        let view = self.logs.peers().view();
        let Placement { nodes: wanted, follows } =
            Placement::of(self.log, self.state.borrow().to_follow, &view);
        let [sitting, gone] =
            [false, true].map(|gone| self.state.borrow().members.seats(|member| member.gone == gone));
        let seat_among = |seats: &[Seat], node| seats.iter().copied().find(|seat| seat.node == node);
        // For each node, its seat if any, and whether that is the best to be had from it.
        let offers = wanted.iter().map(async |&node| match seat_among(&sitting, node) {
            Some(seat) => (Some(seat), true),
            None if !view.is_up(node) => (seat_among(&gone, node), true),
            None => match self.install(node, stamp).await {
                Some(seat) => (Some(seat), true),
                None => (seat_among(&gone, node), false),
            },
        });
        let offers = join_all(offers).await;
        let mut seats: Vec<_> = offers.iter().filter_map(|&(seat, _)| seat).collect();
        // A keeper is spared because the sitting ones can commit without it, so they must stay until they have.
        let needs_a_leaver = |seats: &[Seat]| {
            seats.iter().filter(|seat| !gone.contains(seat) && view.is_up(seat.node)).count() < COPIES
                && seats.len() < KEEPERS
                && wanted.iter().any(|&node| self.must_spare(node))
        };
        // Where a newcomer can't be had, somebody stays on: the set never shrinks for that.
        for &seat in &sitting {
            if (seats.len() < wanted.len() || needs_a_leaver(&seats)) && may_stay_on(seat, &seats, &view) {
                seats.push(seat);
            }
        }
        let mut is_ideal = offers.iter().all(|&(_, is_best)| is_best);
        if self.state.borrow().takes_stand_ins() {
            is_ideal &= Box::pin(self.add_stand_ins(&mut seats, wanted.len(), stamp, &view)).await;
        }
        seats.sort();
        Recruits { seats, follows, epoch: view.number, is_ideal }
    }

    pub(super) async fn install(&self, node: NodeId, stamp: Stamp) -> Option<Seat> {
        // An install erases any other branch, and an old roster's may be a ghost's.
        if self.state.borrow().roster.is_known_to_be_old(&self.logs.peers().view()) {
            self.resign_without_quorum();
            if self.is_deposed() {
                return None;
            }
        }
        if self.must_spare(node) || !self.may_erase_logs().await {
            return None;
        }
        if !self.state.borrow().invited.contains(&node) {
            self.state.borrow_mut().invited.push(node);
        }
        let install = Install {
            log: self.log,
            stamp,
            branch: self.state.borrow().roster.ancestry.branch(),
            is_creation: false,
            optional_move: self.state.borrow().optional_move,
        };
        let reply = self.logs.call_synced(node, install, PATIENCE).await.ok()?;
        if let Err(Refusal::Fenced(by)) = reply {
            self.logs.saw(by);
            self.depose("a newcomer has promised a later generation");
        }
        // The node and a copy of its folder have taken turns. No move replaces a seat by itself, but a takeover does.
        if reply.is_ok_and(|seat| self.state.borrow().members.seats(|member| member.gone).contains(&seat)) {
            self.depose("a keeper that was given up answers again");
        }
        reply.ok()
    }

    /// A keeper that a new branch began without may have the last copies of commits until the takeover has ended, and
    /// an install would erase those. So it is left alone that long, unless nothing can be committed without its host.
    fn must_spare(&self, node: NodeId) -> bool {
        let (state, view) = (self.state.borrow(), self.logs.peers().view());
        let roster = &state.roster;
        let was_left_out = |node| roster.all_seats().any(|seat| seat.node == node && !seat.is_filled());
        let has_ended =
            || !roster.provisional && state.quorum.is_met_in_each_set(state.members.briefed_on(roster.stamp));
        if !roster.is_branch_unrecorded || !was_left_out(node) || has_ended() {
            return false;
        }
        // A seat's node counts even if it is down, since no newcomer can commit in its place.
        let seated = roster.all_seats().filter(|seat| seat.is_filled()).map(|seat| seat.node);
        let wanted = Placement::of(self.log, state.to_follow, &view).nodes;
        let others = wanted.into_iter().filter(|&it| view.is_up(it) && !was_left_out(it)).chain(seated);
        BTreeSet::from_iter(others.filter_map(|it| Some(&view.member(it)?.host))).len() >= COPIES
    }

    /// Adopts the joint roster of step 2, or else says why there is no move to make.
    fn begin_move(&self, Recruits { seats, follows, epoch, is_ideal }: &Recruits) -> Option<Outcome> {
        let (state, view) = (&mut *self.state.borrow_mut(), self.logs.peers().view());
        if state.roster.is_evacuating {
            return None;
        }
        let gone = state.members.seats(|member| member.gone);
        let works =
            seats.iter().filter(|seat| !gone.contains(seat) && view.is_up(seat.node)).count() >= COPIES;
        if works && std::mem::replace(&mut state.roster.follows, *follows) != *follows {
            self.restamp(state);
        }
        // A writer that hadn't heard of a node's absence has seated it. A move to the same set dates that anew.
        let is_misdated = state.roster.is_known_to_be_old(&view) && state.roster.epoch < view.number;
        let is_in_place = state.roster.next.is_none() && *seats == state.roster.seats && !is_misdated;
        if !works || is_in_place {
            // A node that was invited in vain retires only for a later roster than it was invited under.
            let seated = state.roster.nodes();
            if *is_ideal && std::mem::take(&mut state.invited).iter().any(|node| !seated.contains(node)) {
                self.restamp(state);
            }
            return Some(if *is_ideal && works { Outcome::InPlace } else { Outcome::Stuck });
        }
        // The old set has every commit, so an unfinished move may change its destination.
        if state.roster.next.as_ref() != Some(seats) || state.roster.has_outdated_proposal(&view) {
            (state.roster.next, state.roster.next_epoch) = (Some(seats.clone()), *epoch);
            self.restamp(state);
            state.members.seat_all(&state.roster, &view);
            state.follow_roster();
        }
        None
    }

    /// The rest of step 2, and steps 3 to 5. Says whether the roster is now a single set.
    async fn finish_move(self: &Rc<Self>, seats: Vec<Seat>) -> Result<bool, Deposed> {
        let joint = self.state.borrow().roster.clone();
        let stored = |state: &State| state.quorum.is_met_in_each_set(state.members.briefed_on(joint.stamp));
        let started = |state: &State| {
            !state.roster.provisional && state.start.is_some_and(|start| state.tail.committed() >= start)
        };
        // An evacuation may take this move's place until then.
        let is_replaced = || {
            let roster = &self.state.borrow().roster;
            (&roster.next, roster.is_evacuating) != (&joint.next, joint.is_evacuating)
        };
        if !self.step(|state| stored(state) && started(state)).await?
            || is_replaced()
            || !self.hand_over(&seats).await?
        {
            return Ok(false);
        }
        let last = self.store_final_roster(seats).await?;
        self.report_move(&joint.seats, &last.seats);
        self.state.borrow_mut().follow_roster();
        let leavers: Nodes = joint.nodes().into_iter().filter(|node| !last.nodes().contains(node)).collect();
        self.logs.0.keeper_hints.remember(self.log, last.nodes());
        drop(self.logs.dismiss(&leavers, Dismiss::Retire(self.log, last)));
        Ok(true)
    }

    fn report_move(&self, from: &[Seat], to: &[Seat]) {
        let view = self.logs.peers().view();
        let cause = |seat: &Seat| match view.member(seat.node) {
            _ if to.iter().any(|other| other.node == seat.node) => "it may have forgotten",
            None => "it was removed or replaced",
            Some(member) if member.state == NodeState::Out => "it is out",
            Some(member) if member.draining => "it is draining",
            Some(_) => "placement has changed",
        };
        let leavers = from.iter().filter(|seat| !to.contains(seat));
        let left: Vec<_> =
            leavers.map(|seat| format!("{} ({})", view.name_of(seat.node), cause(seat))).collect();
        let keepers: Vec<_> = to.iter().map(|seat| view.name_of(seat.node)).collect();
        let (log, disk) = (self.log, self.name.get());
        let follows = self.state.borrow().roster.follows.map(|gateway| view.name_of(gateway));
        tracing::info!(%log, disk, follows, keepers = keepers.join(" "), left = left.join(", "), "moved a log");
    }

    /// Step 3. Says whether `seats` now have all that they need to keep the log by themselves.
    async fn hand_over(self: &Rc<Self>, seats: &[Seat]) -> Result<bool, Deposed> {
        let staying = self.state.borrow().members.bits(seats);
        let has_mark = |state: &State| {
            state.members.hosts(state.members.with_mark(state.mark.through()) & staying) >= COPIES
        };
        // Appends are made to depend on the new set only once it has shown that it answers.
        if !self.step(has_mark).await? {
            return Ok(false);
        }
        self.state.borrow_mut().quorum.alone = Some(staying);
        // A checkpoint may trim records before they are copied; then its mark must be there instead.
        Ok(broken(Rule::MoveWithoutTail) || (self.restore_copies().await? && self.step(has_mark).await?))
    }

    /// Step 4.
    async fn store_final_roster(&self, seats: Vec<Seat>) -> Result<Roster, Deposed> {
        let last = {
            let state = &mut *self.state.borrow_mut();
            (state.roster.seats, state.roster.next, state.roster.is_evacuating) = (seats, None, false);
            state.roster.epoch = state.roster.next_epoch;
            self.restamp(state);
            state.roster.clone()
        };
        let stands = |state: &State| {
            state.members.quorum_of(&last).is_met_in_each_set(state.members.briefed_on(last.stamp))
        };
        if !self.step(stands).await? {
            // Some keepers may have the final roster, so there is no way back within this generation.
            self.depose("its move could not be finished");
            return Err(Deposed);
        }
        Ok(last)
    }

    /// Has the seats briefed on a change to the roster.
    pub(super) fn restamp(&self, state: &mut State) {
        state.roster.stamp.serial += 1;
        self.seating.notify();
    }

    /// Waits a limited time for `condition`, and says whether it came true.
    async fn step(&self, condition: impl Fn(&State) -> bool) -> Result<bool, Deposed> {
        let either = race(self.until(&self.seating, &condition), self.until(&self.progress, &condition));
        self.within(STEP_MAX, either).await.map_or(Ok(false), |result| result.map(|()| true))
    }
}

impl State {
    /// Makes the roster's sets the ones that count, and lets go of all other members.
    pub(super) fn follow_roster(&mut self) {
        let leavers = self.members.those(|member| !self.roster.all_seats().any(|seat| seat == member.seat));
        self.tail.forget(leavers);
        self.members.unseat(leavers);
        self.quorum = self.members.quorum_of(&self.roster);
    }
}

pub(super) fn may_stay_on(seat: Seat, beside: &[Seat], view: &View) -> bool {
    view.member(seat.node).is_some_and(|member| member.state != NodeState::Out)
        && !beside.iter().any(|other| view.same_host(other.node, seat.node))
}
