//! Fetching bodies from the drive.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kelpie_env::{ALIGNMENT, FileError, Instant, READ_PATIENCE};
use kelpie_types::{LogId, Position};

use crate::index::Place;
use crate::layout::Payload;
use crate::state::Shared;
use crate::{Key, ReadError};

/// Reading through a gap this small is quicker than a second read.
const GAP_MAX: u64 = 64 << 10;
/// What is read for a caller stays in memory with its gaps, so those may only be the ends of frames.
const SHARED_GAP_MAX: u64 = 2 * ALIGNMENT as u64;
/// No read keeps the drive from an append for long.
pub const READ_SIZE_MAX: u64 = 1 << 20;
/// Failures further apart than this aren't the same trouble.
const FAILURE_GAP_MAX: Duration = Duration::from_secs(10);

/// The entries that have lately been unreadable.
#[derive(Default)]
pub struct Failures(BTreeMap<Key, Streak>);

struct Streak {
    first: Instant,
    last: Instant,
}

impl Failures {
    /// Takes in how a read went, and says for how long the entry has now been failing.
    fn note(&mut self, key: Key, is_failing: bool, now: Instant) -> Duration {
        self.0.retain(|_, streak| now - streak.last < FAILURE_GAP_MAX);
        if !is_failing {
            self.0.remove(&key);
            return Duration::ZERO;
        }
        let streak = self.0.entry(key).or_insert(Streak { first: now, last: now });
        streak.last = now;
        now - streak.first
    }
}

pub async fn read(shared: &Shared, key: Key) -> Result<Option<Bytes>, ReadError> {
    let outcome = read_once(shared, key).await;
    let is_failing = outcome == Err(ReadError::Unreadable);
    let failing_for = shared.state.borrow_mut().failures.note(key, is_failing, shared.rt.now());
    if failing_for >= READ_PATIENCE {
        shared.rt.halt("the drive can't read a record in the keeper's files").await
    }
    outcome
}

/// Like [`read`] for each position, but entries that lie together share a read.
pub async fn read_all(
    shared: &Shared,
    log: LogId,
    positions: &[Position],
) -> Vec<Result<Option<Bytes>, ReadError>> {
    let entries: Vec<(Key, Option<Place>)> = {
        let state = shared.state.borrow();
        let is_changing = state.queue.touches(log);
        let with_place = |key| (key, state.index.sole_place(key).filter(|_| !is_changing).cloned());
        positions.iter().map(|&position| with_place(Key { log, position })).collect()
    };
    let runs = entries.chunk_by(|(_, first), (_, second)| match (first, second) {
        (Some(first), Some(second)) => first.gap_to(second).is_some_and(|gap| gap <= SHARED_GAP_MAX),
        _ => false,
    });
    join_all(runs.map(|run| read_run(shared, run))).await.concat()
}

/// Whatever is amiss is left to [`read`], which tells damage from a passing fault.
async fn read_run(shared: &Shared, run: &[(Key, Option<Place>)]) -> Vec<Result<Option<Bytes>, ReadError>> {
    let places: Vec<Place> = run.iter().filter_map(|(_, place)| place.clone()).collect();
    let mut fetched = fetch(shared, &places).await.ok().flatten().unwrap_or_default().into_iter();
    let mut bodies = Vec::with_capacity(run.len());
    for &(key, _) in run {
        bodies.push(match fetched.next().flatten() {
            Some(body) => {
                shared.state.borrow_mut().failures.note(key, false, shared.rt.now());
                Ok(Some(body))
            }
            None => read(shared, key).await,
        });
    }
    bodies
}

pub async fn read_once(shared: &Shared, key: Key) -> Result<Option<Bytes>, ReadError> {
    loop {
        let places: Vec<Place> = {
            let state = shared.state.borrow();
            match (state.queue.outcome(key), state.index.look_up(key)) {
                (Some(outcome), _) => return Ok(outcome),
                (None, None) => return Ok(None),
                (None, Some((_, false))) => return Err(ReadError::Damaged),
                (None, Some((places, true))) => places.cloned().collect(),
            }
        };
        let Some(parts) = fetch(shared, &places).await.map_err(|_| ReadError::Unreadable)? else { continue };
        let parts: Vec<Bytes> = parts.into_iter().collect::<Option<_>>().ok_or(ReadError::Damaged)?;
        return Ok(Some(match &parts[..] {
            [only] => only.clone(),
            _ => parts.concat().into(),
        }));
    }
}

/// Each place's bytes, unless what the drive really holds there isn't whole. There is no list if a segment retired
/// meanwhile and may be overwritten. Places that are near each other share a read.
pub async fn fetch(shared: &Shared, mut places: &[Place]) -> Result<Option<Vec<Option<Bytes>>>, FileError> {
    let file_of = |place: &Place| {
        shared.state.borrow().index.segment(place.segment).map(|it| (it.file.clone(), it.lap()))
    };
    let mut parts = Vec::with_capacity(places.len());
    while let Some(first) = places.first() {
        if first.part.length == 0 {
            parts.push(first.part.passes_checksum(&[]).then(Bytes::new));
            places = &places[1..];
            continue;
        }
        // There may be a bad sector in a gap.
        let is_unsound = shared.state.borrow().index.segment(first.segment).is_some_and(|it| it.is_unsound);
        let is_near = |pair: &&[Place]| {
            !is_unsound
                && pair[0].gap_to(&pair[1]).is_some_and(|gap| gap <= GAP_MAX)
                && pair[1].extent().end - first.offset <= READ_SIZE_MAX
        };
        let run;
        (run, places) = places.split_at(1 + places.windows(2).take_while(is_near).count());
        let Some((file, lap)) = file_of(first) else { return Ok(None) };
        let pages = lap.layout.pages(first.offset..run[run.len() - 1].extent().end);
        let length = (pages.end - pages.start) as usize;
        // The parts, whether all are whole that may be, and whether it was all zeros if not.
        let unpack = |bytes: &Bytes| {
            let payload = Payload::of(bytes, pages.start, lap);
            let found = Vec::from_iter(run.iter().map(|place| place.bytes_in(&payload)));
            let is_good =
                run.iter().zip(&found).all(|(it, bytes)| bytes.is_some() || it.part.checksum.is_none());
            (found, is_good, !is_good && payload.is_all_zeros())
        };
        let result = match file.read(pages.start, length).await.map(|bytes| unpack(&bytes)) {
            Ok(unpacked @ (_, true, _)) => Ok(unpacked),
            _ => {
                let read =
                    shared.witness.read_surely(&*file, pages.start, length, |bytes| unpack(bytes).1).await;
                read.map(|bytes| unpack(&bytes))
            }
        };
        if file_of(first).is_none() {
            return Ok(None);
        }
        let (found, _, is_erased) = result?;
        // A controller in trouble may repeat zeros for ever. If they are real, the next start will say so.
        if is_erased {
            return Err(FileError::Failed("a record reads as zeros".into()));
        }
        parts.extend(found);
    }
    Ok(Some(parts))
}
