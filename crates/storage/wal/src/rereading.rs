//! Finding rot while the process runs, and so still has in memory all that the files should say, except for bodies.
//!
//! A start that finds a frame missing can't know what was in it, and must doubt every log. Until then the index
//! knows, so it is enough to have the cleaner write what is live afresh. Nothing is given up on the word of a
//! reread, and one that is mistaken costs only that copying.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::{File, FileError, yield_now};
use kelpie_types::Set;

use crate::frame::{Frame, PART_SIZE_MAX};
use crate::index::Place;
use crate::layout::{Lap, Payload};
use crate::manifest::Listing;
use crate::reader::READ_SIZE_MAX;
use crate::state::{Shared, State};
use crate::{Key, bad_sectors};

/// What [`Wal::reread`](crate::Wal::reread) found.
#[derive(Debug, PartialEq, Eq)]
pub enum Condition {
    Sound,
    /// Some segments are damaged, but no live body is. They are being replaced.
    Rewriting,
    /// These entries' bodies are damaged. Segments are replaced only once the entries have been mended or removed,
    /// since the cleaner would give the bodies up, or halt.
    Ruined(Vec<Key>),
}

pub async fn reread(shared: &Shared) -> Result<Condition, FileError> {
    // Writing these again is as cheap as reading them.
    shared.state.borrow_mut().is_manifest_due = true;
    shared.upkeep_due.notify();
    shared.witness.renew().await?;

    let listings: Vec<Listing> = shared.state.borrow().index.segments.iter().map(|it| it.listing).collect();
    let (mut unsound, mut ruined_puts) = (Vec::new(), Set::default());
    for listing in listings {
        if let Some(puts) = examine(shared, listing).await? {
            unsound.push(listing);
            ruined_puts.extend(puts);
        }
    }

    let index = &mut shared.state.borrow_mut().index;
    ruined_puts.extend(index.places().filter(|it| it.part.checksum.is_none()).map(|it| it.part.id.put));
    let ruined = index.keys_of(&ruined_puts);
    if !ruined.is_empty() {
        return Ok(Condition::Ruined(ruined));
    }
    for segment in &mut index.segments {
        segment.is_unsound = unsound.contains(&segment.listing);
    }
    shared.upkeep_due.notify();
    Ok(if unsound.is_empty() { Condition::Sound } else { Condition::Rewriting })
}

/// If the segment is damaged, gives the puts whose live parts are.
///
/// Only the frames that were durable before the read are judged. Those stay as they are for as long as the segment
/// is listed with the same salt, so nothing that is read counts unless it still is.
async fn examine(shared: &Shared, listing: Listing) -> Result<Option<Vec<u64>>, FileError> {
    let look_up = || -> Option<(u64, Rc<dyn File>, Lap, u64)> {
        let index = &shared.state.borrow().index;
        let (number, segment) =
            (index.oldest..).zip(&index.segments).find(|(_, it)| it.listing == listing)?;
        Some((number, segment.file.clone(), segment.lap(), segment.filled))
    };
    let Some((_, file, lap @ Lap { layout, .. }, filled)) = look_up() else { return Ok(None) };
    let frames_in = |bytes: &Bytes| Payload::of(&bytes.slice(..filled as usize), 0, lap);
    // What is cut off reads as zeros, but a start can't tell that it had no frame.
    let is_short = file.size_uncached().await? < listing.size;
    if !is_short {
        match read_in_pieces(&*file, listing.size).await {
            Ok(bytes) if has_all_frames(&frames_in(&bytes), lap).await => return Ok(None),
            Err(_) if shared.witness.has_bad_sector(&*file, 0, listing.size as usize).await => {
                shared.has_met_bad_sector.set(true);
            }
            _ => {}
        }
    }
    let read = bad_sectors::read_around(
        &shared.witness,
        &*file,
        listing.size as usize,
        bad_sectors::BAD_PAGES_MAX,
        |_| false,
    )
    .await
    .map(|(bytes, bad_pages)| (frames_in(&bytes), bad_pages));
    let has_frames = match &read {
        Ok((payload, _)) => has_all_frames(payload, lap).await,
        Err(_) => false,
    };
    let has_many_bad_sectors =
        read.is_err() && shared.witness.has_bad_sector(&*file, 0, listing.size as usize).await;
    let Some((number, ..)) = look_up() else { return Ok(None) };
    let is_judged = |place: &&Place| place.segment == number && place.offset < layout.capacity(filled);
    if has_many_bad_sectors {
        let judged = shared.state.borrow().index.places().filter(is_judged).cloned().collect();
        let ruined = read_one_by_one(shared, &*file, lap, judged).await;
        return Ok(look_up().map(|_| ruined));
    }
    let (payload, bad_pages) = read?;
    // A bad sector counts even where nothing is written, since a start may be unable to tell that it hides no frame.
    if has_frames && bad_pages.is_empty() && !is_short {
        return Ok(None);
    }
    let is_ruined = |place: &&Place| {
        let is_unreadable = bad_pages.iter().any(|page| layout.pages(place.extent()).contains(page));
        place.part.length > 0 && (is_unreadable || place.bytes_in(&payload).is_none())
    };
    let index = &shared.state.borrow().index;
    Ok(Some(index.places().filter(is_judged).filter(is_ruined).map(|place| place.part.id.put).collect()))
}

/// Reads parts as the cleaner would from an unsound segment, and gives the puts of those that don't read well.
async fn read_one_by_one(shared: &Shared, file: &dyn File, lap: Lap, places: Vec<Place>) -> Vec<u64> {
    let mut ruined = Vec::new();
    for place in places.iter().filter(|place| place.part.length > 0) {
        let pages = lap.layout.pages(place.extent());
        let is_intact = |bytes: &Bytes| place.bytes_in(&Payload::of(bytes, pages.start, lap)).is_some();
        let read =
            shared.witness.read_surely(file, pages.start, (pages.end - pages.start) as usize, is_intact);
        if !read.await.is_ok_and(|it| is_intact(&it)) {
            ruined.push(place.part.id.put);
        }
    }
    ruined
}

async fn read_in_pieces(file: &dyn File, length: u64) -> Result<Bytes, FileError> {
    let mut bytes = Vec::with_capacity(length as usize);
    for offset in (0..length).step_by(READ_SIZE_MAX as usize) {
        let pages = file.read_uncached(offset, READ_SIZE_MAX.min(length - offset) as usize).await?;
        bytes.extend_from_slice(&pages);
    }
    Ok(bytes.into())
}

/// Whether frames with sound bodies lie end to end through all of the payload.
async fn has_all_frames(payload: &Payload, lap: Lap) -> bool {
    let mut offset = 0;
    while lap.layout.capacity(offset) < payload.end() {
        let Some(mut frame) = Frame::find(payload, lap, offset) else { return false };
        if frame.extent.start != offset || !frame.verify(payload) {
            return false;
        }
        offset = frame.extent.end;
        yield_now().await;
    }
    true
}

/// The entry's head, if `body` is its body as far as checksums remain to tell, and no change to it is queued.
pub fn head_to_go_with(state: &State, key: Key, body: &[u8]) -> Option<Bytes> {
    let (places, _) = state.index.look_up(key).filter(|_| state.queue.outcome(key).is_none())?;
    let (mut pieces, mut label) = (body.chunks(PART_SIZE_MAX), None);
    for Place { part, .. } in places {
        let piece = pieces.next().unwrap_or_default();
        if part.checksum.is_some() && !part.passes_checksum(piece) {
            return None;
        }
        label = part.label.clone();
    }
    label.filter(|_| pieces.next().is_none()).map(|(_, head)| head)
}
