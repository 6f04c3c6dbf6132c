//! Keepers whose drives are full: finding out what room they have, and evacuating a tail that they can't take.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kelpie_epoch::View;
use kelpie_peers::{Call, Reliable};
use kelpie_types::{COPIES, KEEPERS, NodeId};

use super::members::Member;
use super::moving::may_stay_on;
use super::{Deposed, Shared, State, Writer};
use crate::PATIENCE;
use crate::claim::Claim;
use crate::messages::{Ask, AskRoom};
use crate::poll::RUNNERS_UP;
use crate::roster::{Seat, Stamp};

/// Records that some keeper has refused go to the others in far less time than this.
const REFUSED_FOR: Duration = Duration::from_secs(1);
const ROOM_POLL: Duration = Duration::from_millis(500);
/// Room is asked for with this margin, since a record that is refused after all costs a takeover.
const MARGIN: usize = 32 << 10;
/// A keeper with less is of no use to a guest's writes.
const ROOM_FOR_WRITES: u64 = 1 << 20;

impl Writer {
    /// Whether records are waiting, and a keeper has lately refused one for lack of space.
    pub fn lacks_room(&self) -> bool {
        self.shared.state.borrow().lacks_room()
    }

    /// Waits until a record has been refused for lack of space, and nothing has committed for a while since.
    pub async fn stalled_for_room(&self) -> Result<(), Deposed> {
        loop {
            self.shared.until(&self.shared.no_room, State::lacks_room).await?;
            let committed = self.committed();
            self.shared.rt().sleep(REFUSED_FOR).await;
            if self.committed() == committed {
                return Ok(());
            }
        }
    }

    /// Asks the keepers how many bytes a commit quorum of them has room for. It is no promise, since logs share that.
    pub async fn room(&self) -> u64 {
        let shared = &self.shared;
        let seats = shared.state.borrow().members.seats(Member::is_usable);
        let rooms = join_all(seats.iter().map(|seat| shared.room_at(seat.node))).await;
        let state = shared.state.borrow();
        let fits = |&bytes: &u64| {
            let roomy =
                seats.iter().zip(&rooms).filter(|(_, room)| room.is_some_and(|(room, _)| room >= bytes));
            state.quorum.is_met(roomy.map(|(&seat, _)| state.members.bit(seat)).sum(), &state.members)
        };
        rooms.iter().flatten().map(|&(room, _)| room).filter(fits).max().unwrap_or(0)
    }

    /// Asks whether a commit quorum would take a record with this claim, and a body of so many bytes.
    pub async fn has_room(&self, claim: Claim, bytes: usize) -> bool {
        let shared = &self.shared;
        let ask = AskRoom { bytes: (bytes + MARGIN).try_into().unwrap_or(u32::MAX), claim };
        let (peers, seats) = (shared.logs.peers(), shared.state.borrow().members.seats(|it| !it.gone));
        let ask_of = async |seat: Seat| (seat, peers.call(seat.node, ask).await);
        let (mut answers, mut roomy) =
            (FuturesUnordered::from_iter(seats.into_iter().map(ask_of)), Vec::new());
        while let Some((seat, answer)) = answers.next().await {
            if answer == Ok(false) {
                shared.note_full_keeper();
            }
            // One that is merely late mustn't hold anything up.
            roomy.extend(answer.unwrap_or(peers.view().is_up(seat.node)).then_some(seat));
            let state = shared.state.borrow();
            if state.quorum.is_met(state.members.bits(&roomy), &state.members) {
                return true;
            }
        }
        false
    }

    /// To be awaited before a record that can wait. Once records have been abandoned, it waits for room: each refusal
    /// costs a takeover, and each of those leaves a record.
    pub async fn admit(&self, claim: Claim) -> Result<(), Deposed> {
        if self.follows_abandonment.get() && claim != Claim::Free {
            Box::pin(self.until_room(claim, 0)).await?;
        }
        Ok(())
    }

    pub(super) async fn until_room(&self, claim: Claim, bytes: usize) -> Result<(), Deposed> {
        while !self.has_room(claim, bytes).await {
            if self.shared.rt().timeout(ROOM_POLL, self.deposed()).await.is_ok() {
                return Err(Deposed);
            }
        }
        Ok(())
    }
}

impl State {
    fn lacks_room(&self) -> bool {
        self.refused_for_room > self.tail.committed()
    }

    fn has_started(&self) -> bool {
        self.start.is_some_and(|start| self.tail.committed() >= start)
    }

    /// Not during a takeover: no move can end before that does, and a stand-in would be sent the tail in vain.
    pub(super) fn takes_stand_ins(&self) -> bool {
        self.has_met_full_keeper && self.has_started()
    }

    fn can_commit_on(&self, nodes: &[NodeId]) -> bool {
        let able = self.members.those(|member| !member.gone && nodes.contains(&member.seat.node));
        self.quorum.is_met(able, &self.members)
    }

    /// A full keeper can't take a long tail, and trying would leave it no room for the end of that, which has no
    /// receipt. A takeover needs that room if its evacuation fails. So the rest is sent to it only as copies are.
    fn spare_reserves(&mut self, roomy: &[NodeId]) {
        let (through, usable) =
            (self.trustworthy_through(), Claim::Write.must_leave() - Claim::Grow.must_leave());
        let is_too_full = |node| !roomy.contains(&node) && self.weight_lacked_by(node) > usable as u64;
        let full = self.members.those(|member| is_too_full(member.seat.node));
        for (_, member) in self.members.iter_mut().filter(|(bit, _)| bit & full != 0) {
            member.spared_through = through;
        }
    }

    /// The weight of the uncommitted records that the node would have to be sent whole.
    fn weight_lacked_by(&self, node: NodeId) -> u64 {
        let bits = self.members.those(|member| !member.gone && member.seat.node == node);
        let lacked = self.tail.uncommitted_entries().filter(|entry| (entry.held | entry.had) & bits == 0);
        lacked.map(|entry| entry.record.weight() as u64).sum()
    }
}

impl Shared {
    /// Its room, and the newest epoch that it knows.
    async fn room_at(&self, node: NodeId) -> Option<(u64, u64)> {
        let ask = Ask { log: self.log, fence: None, durable: false };
        self.logs.peers().call(node, ask.with(Reliable(PATIENCE))).await.ok().map(|it| (it.room, it.epoch))
    }

    pub(super) fn note_full_keeper(&self) {
        if !std::mem::replace(&mut self.state.borrow_mut().has_met_full_keeper, true) {
            self.seating.notify();
        }
    }

    /// Beside full keepers, a set that is short of `count` seats that are up may have no quorum with room. Runners-up
    /// that have some then stand in for the others. Says whether that is the best to be had.
    pub(super) async fn add_stand_ins(
        &self,
        seats: &mut Vec<Seat>,
        count: usize,
        stamp: Stamp,
        view: &View,
    ) -> bool {
        let (mut up, down): (Vec<Seat>, Vec<Seat>) = seats.iter().partition(|seat| view.is_up(seat.node));
        let has_room = async |node| self.room_at(node).await.map(|(room, _)| room >= ROOM_FOR_WRITES);
        if up.len() >= count {
            return true;
        }
        let answers = join_all(up.iter().map(|seat| has_room(seat.node))).await;
        if answers.iter().filter(|&&answer| answer != Some(false)).count() >= COPIES {
            return true;
        }
        let sitting = self.state.borrow().members.seats(|member| !member.gone);
        let mut is_best = true;
        for node in view.first_up(self.log.partition(), RUNNERS_UP) {
            let is_eligible = view.member(node).is_some_and(|member| !member.draining)
                && !up.iter().chain(&down).any(|seat| view.same_host(seat.node, node));
            if up.len() >= count || !is_eligible {
                continue;
            }
            let seat = match (has_room(node).await, sitting.iter().find(|seat| seat.node == node)) {
                (Some(false), _) => continue,
                (_, Some(&seat)) => Some(seat),
                (Some(true), None) => self.install(node, stamp).await,
                (None, None) => None,
            };
            is_best &= seat.is_some();
            up.extend(seat);
        }
        is_best |= up.len() >= count;
        *seats = up.into_iter().chain(down).take(count).collect();
        is_best
    }

    /// Begins to move the log to keepers that have room for the inherited tail, if its own lack that and there are such.
    /// Says whether it has. An ordinary move wouldn't do, since the old set would have to take the tail too.
    pub(super) async fn begin_evacuation(self: &Rc<Self>) -> bool {
        let stamp = self.state.borrow().roster.stamp;
        let Some(seats) = self.recruit_with_room(stamp).await else { return false };
        let (state, view) = (&mut *self.state.borrow_mut(), self.logs.peers().view());
        // An install protects a newcomer only from rosters up to the one that it names.
        if state.has_started() || state.roster.stamp != stamp {
            return false;
        }
        tracing::warn!(log = %self.log, "evacuating a log whose keepers have no room for its records");
        (state.roster.next, state.roster.next_epoch) = (Some(seats), view.number);
        (state.roster.is_evacuating, state.placed) = (true, false);
        self.restamp(state);
        state.members.seat_all(&state.roster, &view);
        state.follow_roster();
        true
    }

    /// Whether the keepers can take what they lack of the uncommitted records, or an evacuation may find some that can.
    pub(super) async fn is_there_room_for_tail(&self) -> bool {
        let has_quorum = |state: &State| {
            state
                .tail
                .uncommitted_entries()
                .all(|it| !it.record.carries_bulk() || state.quorum.is_met(it.had, &state.members))
        };
        if has_quorum(&self.state.borrow()) {
            return true;
        }
        let (roomy, _) = self.nodes_with_room().await;
        let state = &mut *self.state.borrow_mut();
        state.spare_reserves(&roomy);
        state.can_commit_on(&roomy) || (roomy.len() >= COPIES && !state.roster.is_evacuating)
    }

    /// Also says whether any that was asked knows a later epoch than they were chosen by.
    async fn nodes_with_room(&self) -> (Vec<NodeId>, bool) {
        let view = self.logs.peers().view();
        let sitting = self.state.borrow().members.seats(|member| !member.gone);
        let mut nodes: Vec<_> =
            sitting.iter().map(|seat| seat.node).filter(|&node| view.is_up(node)).collect();
        nodes.extend(view.first_up(self.log.partition(), RUNNERS_UP));
        let rooms = join_all(nodes.iter().map(|&node| self.room_at(node))).await;
        let is_outdated = rooms.iter().flatten().any(|&(_, epoch)| epoch > view.number);
        let mut roomy: Vec<NodeId> = Vec::new();
        for (node, room) in nodes.into_iter().zip(rooms) {
            let has_room = room.is_some_and(|(room, _)| room >= self.state.borrow().weight_lacked_by(node));
            if has_room && roomy.len() < KEEPERS && !roomy.iter().any(|&other| view.same_host(other, node)) {
                roomy.push(node);
            }
        }
        (roomy, is_outdated)
    }

    async fn recruit_with_room(&self, stamp: Stamp) -> Option<Vec<Seat>> {
        let view = self.logs.peers().view();
        let sitting = self.state.borrow().members.seats(|member| !member.gone);
        let (roomy, is_outdated) = self.nodes_with_room().await;
        // No keeper may refuse an evacuation, and one onto a node that has since gone would pass for an old roster.
        if is_outdated || roomy.len() < COPIES || self.state.borrow().can_commit_on(&roomy) {
            return None;
        }
        let offers = roomy.iter().map(async |&node| match sitting.iter().find(|seat| seat.node == node) {
            Some(&seat) => Some(seat),
            None => self.install(node, stamp).await,
        });
        let mut seats: Vec<_> = join_all(offers).await.into_iter().flatten().collect();
        let has_quorum = seats.len() >= COPIES;
        for &seat in &sitting {
            if seats.len() < KEEPERS && may_stay_on(seat, &seats, &view) {
                seats.push(seat);
            }
        }
        seats.sort();
        // No seat can be replaced until the evacuation is over, so three must be left after two losses.
        (has_quorum && seats.len() == KEEPERS).then_some(seats)
    }
}
