//! Loading block maps from the drive.
//!
//! A map is its base, then the edits in its state record, then the deltas in memory.
//!
//! | Neither mirror is good, and                   | A reader | The writer                        |
//! |-----------------------------------------------|----------|-----------------------------------|
//! | the drive reads, and repeats the same bytes   | unknown  | forgets the copy: it is ruined    |
//! | reads fail, or differ, or nothing else reads  | damaged  | waits, and in the end halts       |

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::READ_PATIENCE;
use kelpie_types::{ObjectId, codec, crc32c};

use crate::ReadError;
use crate::breath::Breath;
use crate::cache::BlockMap;
use crate::log::Location;
use crate::map::{self, Entry};
use crate::pages::Unreadable;
use crate::record::{Base, Record, State};
use crate::shared::Shared;
use crate::table::Row;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// After this many failures in a row, on a drive that reads other things, the sectors count as bad.
const FAILURES_MAX: u32 = 4;

impl From<Unreadable> for ReadError {
    fn from(_: Unreadable) -> Self {
        Self::Damaged
    }
}

/// Which mirrors a load reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mirrors {
    /// The second only where the first is bad.
    AsNeeded,
    /// Both, so that flaws in the second are found too.
    Both,
}

impl Shared {
    pub fn location(&self, object: ObjectId) -> Option<Location> {
        self.index.borrow().table.get(object).map(Row::state)
    }

    /// A copy's map as it is at the moment of returning. If it is ruined, the copy is forgotten.
    pub async fn map(&self, object: ObjectId) -> Result<Option<BlockMap>, Unreadable> {
        if let Some(map) = self.maps.cached(object) {
            return Ok(Some(map));
        }
        let _loading = self.maps.begin_load(object).await;
        self.map_unshared(object).await
    }

    /// Like [`map`](Self::map), but it waits for the drive, and never for a caller that is slow to poll.
    pub async fn map_for_writer(&self, object: ObjectId) -> Option<BlockMap> {
        self.insist(object, async || self.map_unshared(object).await).await
    }

    async fn map_unshared(&self, object: ObjectId) -> Result<Option<BlockMap>, Unreadable> {
        if let Some(map) = self.maps.cached(object) {
            return Ok(Some(map));
        }
        let map = self.map_from_drive(object, Mirrors::AsNeeded).await?;
        Ok(map.inspect(|map| self.maps.insert(object, map.clone())))
    }

    /// Passes the cache by.
    pub async fn map_from_drive(
        &self,
        object: ObjectId,
        mirrors: Mirrors,
    ) -> Result<Option<BlockMap>, Unreadable> {
        loop {
            let Some(location) = self.location(object) else { return Ok(None) };
            if mirrors == Mirrors::Both {
                self.log.inspect(location).await;
            }
            let stored = match self.state(location).await {
                Ok(Some(state)) => self.stored_map(&state, mirrors).await,
                other => other.map(|_| None),
            };
            if self.log.is_flawed() {
                self.work.notify();
            }
            // If it has been restated meanwhile, what was read may have been freed, and its deltas are gone.
            if self.location(object) == Some(location) {
                let stored = self.note_failure(object, stored)?;
                self.unreadable.borrow_mut().remove(&object);
                return Ok(self.finish_map(object, stored));
            }
        }
    }

    /// For the writer, under which nothing moves: the map of a copy whose state it has read.
    pub async fn map_of(&self, state: &State) -> Option<BlockMap> {
        let object = state.info.object;
        if let Some(map) = self.maps.cached(object) {
            return Some(map);
        }
        let read = async || self.note_failure(object, self.stored_map(state, Mirrors::AsNeeded).await);
        self.finish_map(object, self.insist(object, read).await)
    }

    pub async fn states_for_writer(
        &self,
        objects: &[ObjectId],
        locations: &[Location],
    ) -> Vec<Option<State>> {
        if let Ok(states) = self.states(locations).await {
            return states;
        }
        let mut states = Vec::new();
        for (&object, &location) in objects.iter().zip(locations) {
            states.push(
                self.insist(object, async || self.note_failure(object, self.state(location).await)).await,
            );
        }
        states
    }

    pub fn is_map_on_bad_sectors(&self, object: ObjectId) -> bool {
        self.unreadable.borrow().get(&object).is_some_and(|&failures| failures >= FAILURES_MAX)
    }

    fn note_failure<T>(&self, object: ObjectId, read: Result<T, Unreadable>) -> Result<T, Unreadable> {
        read.inspect_err(|&why| {
            let mut unreadable = self.unreadable.borrow_mut();
            let failures = unreadable.entry(object).or_default();
            *failures = if why == Unreadable::Sectors { failures.saturating_add(1) } else { 0 };
        })
    }

    /// Repeats a read that the writer can't go on without. `None` means that the copy is past saving.
    async fn insist<T>(
        &self,
        object: ObjectId,
        read: impl AsyncFn() -> Result<Option<T>, Unreadable>,
    ) -> Option<T> {
        // Counted in pauses, so that a node that was itself paused doesn't blame its drive.
        for _ in 0..READ_PATIENCE.as_millis() / RETRY_PAUSE.as_millis() {
            match read().await {
                Ok(found) => return found,
                // Only its pages are at stake, which can't be freed without the map.
                Err(_)
                    if self.is_map_on_bad_sectors(object) && self.index.borrow().doomed.contains(&object) =>
                {
                    return None;
                }
                Err(_) => self.rt.sleep(RETRY_PAUSE).await,
            }
        }
        self.rt.halt(&format!("the drive can't read the block map of {object}")).await
    }

    async fn state(&self, location: Location) -> Result<Option<State>, Unreadable> {
        Ok(self.states(&[location]).await?.remove(0))
    }

    async fn states(&self, locations: &[Location]) -> Result<Vec<Option<State>>, Unreadable> {
        let decode = |bytes: Option<bytes::Bytes>| match codec::decode(&bytes?) {
            Ok(Record::State(state)) => Some(state),
            _ => None,
        };
        Ok(self.log.fetch(locations).await?.into_iter().map(decode).collect())
    }

    fn finish_map(&self, object: ObjectId, stored: Option<Vec<Entry>>) -> Option<BlockMap> {
        let deltas = map::decode(self.index.borrow().deltas.get(&object).map_or(&[], Vec::as_slice));
        let Some((mut map, deltas)) = stored.zip(deltas) else {
            self.forget(object);
            return None;
        };
        map::apply(&mut map, deltas);
        Some(Rc::new(map))
    }

    async fn stored_map(&self, state: &State, mirrors: Mirrors) -> Result<Option<Vec<Entry>>, Unreadable> {
        let Some(base) = &state.base else { return Ok(decode_map(&[], &state.edits).await) };
        let first = self.read_base(base, 0).await;
        let second = if first.is_none() || mirrors == Mirrors::Both {
            Some(self.read_base(base, 1).await)
        } else {
            None
        };
        if first.is_none() || second == Some(None) {
            self.flawed.borrow_mut().insert(state.info.object);
            self.work.notify();
        }
        let mut found = first.or(second.flatten());
        if found.is_none() {
            found = self.read_base_surely(base).await?;
        }
        let Some(bytes) = found else { return Ok(None) };
        Ok(decode_map(&bytes, &state.edits).await)
    }

    async fn read_base(&self, base: &Base, mirror: usize) -> Option<Vec<u8>> {
        let pages: Vec<u64> = base.mirrors[mirror].iter().flat_map(|run| run.pages()).collect();
        checked(base, self.data.read(&pages).await.concat())
    }

    /// `None` only if what both mirrors really hold is no good.
    async fn read_base_surely(&self, base: &Base) -> Result<Option<Vec<u8>>, Unreadable> {
        self.log.check_drive().await?;
        let mut outcome = Ok(None);
        'mirrors: for runs in &base.mirrors {
            let mut bytes = Vec::new();
            for page in runs.iter().flat_map(|run| run.pages()) {
                let Ok(page) = self.data.read_surely(&self.log.witness, page, |_| false).await else {
                    outcome = Err(Unreadable::Sectors);
                    continue 'mirrors;
                };
                bytes.extend_from_slice(&page);
            }
            if let Some(bytes) = checked(base, bytes) {
                return Ok(Some(bytes));
            }
        }
        outcome
    }
}

fn checked(base: &Base, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    bytes.truncate(base.length);
    (crc32c(&bytes) == base.checksum).then_some(bytes)
}

async fn decode_map(mut base: &[u8], edits: &[u8]) -> Option<Vec<Entry>> {
    let (mut map, mut breath) = (Vec::new(), Breath::default());
    while !base.is_empty() {
        let length = base.len();
        base = map::decode_list(base, &mut map)?;
        breath.spend(2 * (length - base.len())).await;
    }
    map.shrink_to_fit();
    map::apply(&mut map, map::decode(edits)?);
    Some(map)
}
