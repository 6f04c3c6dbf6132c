//! Group commit: one frame at a time, each begun the moment that the last is durable.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken};

use crate::frame::{FRAME_OVERHEAD_MAX, Frame, FrameId, Record};
use crate::incarnation::Progress;
use crate::space;
use crate::state::{Shared, State, Writing};

pub const FRAME_SIZE_MAX: u64 = 4 << 20;
/// Moves may add this much to a frame, or else double it. So they cost an append little, and still
/// keep up with any load.
const MOVES_PER_FRAME: u64 = 128 << 10;
/// How long moves wait for an append to ride with. In a frame of their own they could hold one up.
const RIDE_WAIT: Duration = Duration::from_millis(2);

/// A frame for the open segment.
struct Commit {
    frame: Frame,
    /// How many of its records are from the queue. The others are the cleaner's moves.
    queued: usize,
    queued_cost: u64,
    moved_cost: u64,
    pages: Bytes,
}

pub async fn run(shared: Rc<Shared>) {
    let has_queued = || (shared.state.borrow().queue.cost() > 0).then_some(());
    loop {
        if has_queued().is_none() {
            let woken = shared.work_queued.notified();
            if shared.state.borrow().moves.is_empty() && !is_close_due(&shared.state.borrow()) {
                woken.await;
                continue;
            }
            let _ = shared.rt.timeout(RIDE_WAIT, shared.work_queued.until(has_queued)).await;
        }
        let commit = begin(&shared);
        if let Some(commit) = commit {
            shared.state.borrow_mut().writing_since = Some(shared.rt.now());
            let write = || write(&shared.state.borrow(), &commit);
            shared.or_halt(shared.overwrite(write).await).await;
            shared.state.borrow_mut().writing_since = None;
            finish(&shared, commit);
        } else {
            // There was nothing to write after all, or no space for it, or the cleaner or the manifest must catch up first.
            shared.upkeep_due.notify();
            shared.work_queued.notified().await;
        }
    }
}

fn is_close_due(state: &State) -> bool {
    state.index.open_number() < state.close_before && space::can_close_early(state)
}

fn open_next_segment(shared: &Shared, state: &mut State) {
    state.index.closed += 1;
    state.index.segments[state.index.closed].first_serial = state.next_serial;
    shared.upkeep_due.notify();
}

fn begin(shared: &Shared) -> Option<Commit> {
    let state = &mut *shared.state.borrow_mut();
    if state.is_era_unsaved() {
        return None;
    }
    if is_close_due(state) {
        open_next_segment(shared, state);
    }
    let only_moves = space::is_overgrown(state);
    loop {
        let is_urgent =
            !state.moves.is_empty() && (only_moves || space::is_short(state, shared.folder.free_space()));
        if let Some(commit) = fill_frame(state, shared.nonce, is_urgent, only_moves) {
            if space::is_outrun(state) {
                shared.upkeep_due.notify();
            }
            return Some(commit);
        }
        let is_done = (only_moves || state.queue.cost() == 0) && state.moves.is_empty();
        if is_done || state.index.spares() == 0 {
            return None;
        }
        open_next_segment(shared, state);
    }
}

/// Lays out as much as fits in the open segment, unless nothing does.
fn fill_frame(state: &mut State, nonce: u64, moves_are_urgent: bool, only_moves: bool) -> Option<Commit> {
    let open = &state.index.segments[state.index.closed];
    let room = open.unfilled().min(open.layout.capacity(FRAME_SIZE_MAX)).saturating_sub(FRAME_OVERHEAD_MAX);
    let fair_share = state.queue.cost().clamp(MOVES_PER_FRAME, FRAME_SIZE_MAX / 2);
    let mut items = (Vec::new(), Vec::new());
    // Moves go first: they are checked against the index, which knows nothing of the queued records.
    let moved_cost =
        take_moves(state, if moves_are_urgent { room } else { room.min(fair_share) }, &mut items);
    let (mut queued, mut queued_cost) = (0, 0);
    for (record, bytes) in state.queue.waiting() {
        if only_moves || moved_cost + queued_cost + record.cost() > room {
            break;
        }
        queued += 1;
        queued_cost += record.cost();
        items.extend([(record, bytes)]);
    }
    let (records, bodies) = items;
    if records.is_empty() {
        return None;
    }
    let open = &state.index.segments[state.index.closed];
    let id = FrameId { serial: state.next_serial, nonce };
    let (frame, pages) = Frame::encode(open.lap(), id, open.filled, records, &bodies, |length, fill| {
        open.file.lay_out(length, fill)
    });
    Some(Commit { frame, queued, queued_cost, moved_cost, pages })
}

fn write(state: &State, Commit { frame, pages, .. }: &Commit) -> Writing {
    let file = &state.index.segments[state.index.closed].file;
    match broken(Rule::SkipLogSync) {
        true => file.write(frame.extent.start, vec![pages.clone()]),
        false => file.write_synced(frame.extent.start, vec![pages.clone()]),
    }
}

fn take_moves(state: &mut State, budget: u64, items: &mut impl Extend<(Record, Bytes)>) -> u64 {
    let mut cost = 0;
    while let Some((place, bytes)) = state.moves.pop_front_if(|(place, _)| cost + place.part.cost() <= budget)
    {
        // It may have been removed or replaced since the cleaner read it.
        if state.index.place_in(place.segment, place.part.id).is_some() {
            cost += place.part.cost();
            items.extend([(Record::Part(place.part), bytes)]);
        }
    }
    cost
}

fn finish(shared: &Shared, Commit { frame, queued, queued_cost, moved_cost, .. }: Commit) {
    Progress { incarnation: shared.incarnation, synced: frame.id }.store(&*shared.marker);
    let state = &mut *shared.state.borrow_mut();
    let was_sealed = state.sealed_before == state.next_serial;
    let unmoved_length = (frame.extent.end - frame.extent.start).saturating_sub(moved_cost);
    let freed = state.index.apply(frame);
    state.queue.release(queued);
    state.next_serial += 1;
    state.last_commit = shared.rt.now();
    state.is_exhausted = shared.folder.is_exhausted();
    if queued > 0 {
        state.demand.count(unmoved_length, state.index.live_bytes());
        let padding = unmoved_length.saturating_sub(queued_cost);
        state.garbage_made = state.garbage_made.saturating_add(freed + padding);
        shared.committed.notify();
    }
    if was_sealed || freed > 0 || moved_cost > 0 {
        shared.upkeep_due.notify();
    }
}
