//! Empties the oldest segment, by handing what is live there to the writer a batch at a time.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{READ_PATIENCE, yield_now};

use crate::index::{Index, Place};
use crate::state::Shared;
use crate::{reader, space};

const BATCH_COST_MAX: u64 = 2 << 20;
/// Bounds how long the node's thread is kept from other work.
const BATCH_LOOK_UPS_MAX: usize = 1024;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub async fn run(shared: Rc<Shared>) {
    loop {
        let mut places = shared.upkeep_due.until(|| next_batch(&shared)).await;
        // A failed read may pass, so it is no reason to write the parts off as damaged.
        let mut parts = reader::fetch(&shared, &places).await;
        for _ in 0..READ_PATIENCE.as_millis() / RETRY_PAUSE.as_millis() {
            if parts.is_ok() {
                break;
            }
            shared.state.borrow_mut().cleaner_is_stuck = true;
            shared.work_queued.notify();
            shared.rt.sleep(RETRY_PAUSE).await;
            places.retain(|it| shared.state.borrow().index.place_in(it.segment, it.part.id).is_some());
            parts = reader::fetch(&shared, &places).await;
        }
        shared.state.borrow_mut().cleaner_is_stuck = false;
        // There are none if the segment has retired meanwhile.
        let parts = shared.or_halt(parts).await;
        let moves = places.into_iter().zip(parts.unwrap_or_default()).map(checked);
        shared.state.borrow_mut().moves.extend(moves);
        shared.work_queued.notify();
        yield_now().await;
    }
}

/// The next parts to move, once the writer has taken the last. It also begins squeezes.
fn next_batch(shared: &Shared) -> Option<Vec<Place>> {
    let state = &mut *shared.state.borrow_mut();
    if !state.moves.is_empty() {
        return None;
    }
    let drive_free = shared.folder.free_space();
    if space::is_squeeze_due(state, drive_free) {
        state.garbage_made = 0;
        state.squeeze_before = state.index.open_number() + 1;
    }
    if state.index.closed == 0
        && state.close_before <= state.index.oldest
        && space::is_squeezing(state, drive_free)
    {
        state.close_before = state.index.oldest + 1;
        shared.work_queued.notify();
    }
    let oldest = &state.index.segments[0];
    let has_work = state.index.closed > 0 && oldest.live_cost > 0 && !oldest.unswept.is_empty();
    (has_work && space::is_cleaning_due(state, drive_free)).then(|| sweep(&mut state.index))
}

fn sweep(index: &mut Index) -> Vec<Place> {
    let (mut places, mut cost) = (Vec::new(), 0);
    for _ in 0..BATCH_LOOK_UPS_MAX {
        let Some(id) = index.segments[0].unswept.pop_front_if(|_| cost < BATCH_COST_MAX) else { break };
        if let Some(place) = index.place_in(index.oldest, id) {
            cost += place.part.cost();
            places.push(place.clone());
        }
    }
    places
}

/// A damaged part moves on as a mere marker: bad bytes would make its new frame look torn.
fn checked((mut place, bytes): (Place, Option<Bytes>)) -> (Place, Bytes) {
    if let Some(bytes) = bytes {
        return (place, bytes);
    }
    if place.part.checksum.take().is_some() {
        tracing::warn!(offset = place.offset, "a record in the keeper's files is damaged");
    }
    place.part.length = 0;
    (place, Bytes::new())
}
