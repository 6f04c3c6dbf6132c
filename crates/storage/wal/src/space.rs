//! How much space to hold, and when to clean. Nothing here does I/O.
//!
//! Of the space in the open and spare segments, one segment's worth is kept for the cleaner, which
//! has to copy before it can free. [`SMALL_RESERVE`] is kept on top of that, and the rest is for guests.
//! Only that space admits a put. The drive's free space may be another program's a moment later.

use std::time::Duration;

use kelpie_env::ALIGNMENT;

use crate::Room;
use crate::frame::PART_SIZE_MAX;
use crate::index::Segment;
use crate::manifest::SEGMENTS_MAX;
use crate::state::State;

const MIB: u64 = 1 << 20;
pub const SEGMENT_SIZE_MIN: u64 = MIB;
const SEGMENT_SIZE_MAX: u64 = 32 * MIB;
/// A segment of more than this many times the largest would add more to the cleaner's reserve than it brings.
const SEGMENT_GROWTH_MAX: u64 = 8;
/// For the puts that let logs be fenced, moved and trimmed when the drive is full.
pub const SMALL_RESERVE: u64 = MIB;
/// The bounds on how far ahead of the writer space is prepared.
const LEAD_MIN: u64 = MIB / 2;
const LEAD_MAX: u64 = 128 * MIB;
/// Records get about this long to be trimmed before the cleaner copies them, within a bound on the space.
const CLEANER_PATIENCE_TICKS: u64 = 4;
const CLEANER_PATIENCE_MAX: u64 = 512 * MIB;
/// The cleaner may fall at least this far behind before it holds anything up.
const OVERGROWTH_MIN: u64 = 8 * MIB;
/// A segment in which no more than one part in this many is live costs next to nothing to empty.
const NEARLY_EMPTY: u64 = 64;
/// Guests' data may fill the queue this far, and small puts [`SMALL_RESERVE`] further.
const QUEUE_COST_MAX: u64 = 64 * MIB;

/// About what a file system's journal writes, for a sync in space that was only reserved.
const JOURNAL_COMMIT_SIZE: u64 = 16 << 10;
/// A frame moves the mean of their sizes by one part in this many.
const FRAME_SIZE_SMOOTHING: u64 = 512;

pub const TICK: Duration = Duration::from_secs(1);
/// Logs are trimmed in bursts. Space freed by one is held this long, rather than blanked all over again.
const TICKS_PER_WINDOW: u64 = 60;
/// The same, on a drive with less free space than this many times the files, where the store may need it.
const TICKS_PER_SHORT_WINDOW: u64 = 15;
const FREE_PER_HELD_MIN: u64 = 16;

/// The highest value of this window and the last.
#[derive(Default)]
struct Peak {
    this_window: u64,
    last_window: u64,
}

impl Peak {
    fn note(&mut self, value: u64) {
        self.this_window = self.this_window.max(value);
    }

    fn get(&self) -> u64 {
        self.this_window.max(self.last_window)
    }
}

/// What has been asked of the files lately.
#[derive(Default)]
pub struct Demand {
    ticks_this_window: u64,
    written_this_tick: u64,
    mean_frame_size: u64,
    written_per_tick: Peak,
    live_bytes: Peak,
    closed_size: Peak,
    /// What is queued, or waits for room to be.
    backlog: Peak,
}

impl Demand {
    /// A frame has added `bytes`, and left `live_bytes` live.
    pub fn count(&mut self, bytes: u64, live_bytes: u64) {
        self.live_bytes.note(live_bytes);
        self.mean_frame_size =
            (self.mean_frame_size * (FRAME_SIZE_SMOOTHING - 1) + bytes) / FRAME_SIZE_SMOOTHING;
        self.written_this_tick += bytes;
        self.written_per_tick.note(self.written_this_tick);
    }

    pub fn tick(&mut self, drive_free: u64) {
        self.written_this_tick = 0;
        self.ticks_this_window += 1;
        let has_room = drive_free >= FREE_PER_HELD_MIN * self.closed_size.get();
        if self.ticks_this_window >= if has_room { TICKS_PER_WINDOW } else { TICKS_PER_SHORT_WINDOW } {
            self.ticks_this_window = 0;
            for peak in
                [&mut self.written_per_tick, &mut self.live_bytes, &mut self.closed_size, &mut self.backlog]
            {
                peak.last_window = std::mem::take(&mut peak.this_window);
            }
        }
    }

    /// What to hold beyond the most that has lately been in use. A segment that is deleted and made again costs a whole
    /// blanking, so where there is room a load that merely varies keeps its files.
    fn slack(&self, drive_free: u64) -> u64 {
        let slack = self.backlog.get() + 2 * (self.lead() - LEAD_MIN);
        if drive_free >= FREE_PER_HELD_MIN * (self.closed_size.get() + slack) { slack } else { 0 }
    }

    /// How far ahead of the writer to prepare. A fast writer that trims as fast gets its own segments back
    /// before it has written more than is ever live.
    fn lead(&self) -> u64 {
        (self.written_per_tick.get() / 2).min(self.live_bytes.get()).clamp(LEAD_MIN, LEAD_MAX)
    }
}

pub fn note_peaks(state: &mut State) {
    state.demand.live_bytes.note(state.index.live_bytes());
    state.demand.closed_size.note(closed(state).map(|segment| segment.listing.size).sum());
    state.demand.backlog.note(state.queue.cost() + state.awaited);
}

fn closed(state: &State) -> impl Iterator<Item = &Segment> {
    state.index.segments.range(..state.index.closed)
}

fn closed_size_and_live_cost(state: &State) -> (u64, u64) {
    closed(state).fold((0, 0), |(size, live), it| (size + it.listing.size, live + it.live_cost))
}

fn unclosed(state: &State) -> impl Iterator<Item = &Segment> {
    state.index.segments.range(state.index.closed..)
}

/// Its end may be wasted, as parts aren't split between segments.
fn usable(segment: &Segment) -> u64 {
    segment.unfilled().saturating_sub(PART_SIZE_MAX as u64)
}

fn prepared(state: &State) -> u64 {
    unclosed(state).map(usable).sum()
}

/// The store shares the drive, and the figure is stale, so only some of it is counted on.
fn growth_possible(state: &State, drive_free: u64) -> u64 {
    if state.index.segments.len() >= SEGMENTS_MAX || drive_free < 4 * SEGMENT_SIZE_MIN {
        return 0;
    }
    drive_free / 4
}

/// What moving this much takes, with an allowance for padding.
fn padded(cost: u64) -> u64 {
    cost / 8 * 9
}

/// What the cleaner may need to empty any one segment.
fn cleaner_reserve(state: &State, may_yet_fill: impl Fn(&Segment) -> bool) -> u64 {
    let need =
        |it: &Segment| if may_yet_fill(it) { it.listing.size } else { it.live_cost.min(it.listing.size) };
    padded(state.index.segments.iter().map(need).max().unwrap_or(0))
}

/// What is left for puts, including the small reserve.
fn unspoken_for(state: &State, drive_free: u64) -> u64 {
    let mut for_cleaner = cleaner_reserve(state, |_| true).max(padded(state.largest_recycling));
    // The cleaner must be able to spend its reserve on the oldest segment, which will pay it back.
    if let Some(oldest) = closed(state).next() {
        let live = oldest.live_cost.min(oldest.listing.size);
        for_cleaner = padded(live).max(for_cleaner - (oldest.listing.size - live));
    }
    let available = prepared(state) + state.recycling + growth_possible(state, drive_free);
    let available = available.saturating_sub(state.queue.cost());
    // However large a segment is, it can't hold more than all that is live, together with what is put from now on.
    let live = state.index.segments.iter().map(|it| it.live_cost).sum::<u64>() + state.queue.cost();
    let while_little_is_live = available.saturating_sub(padded(live)) / (8 + padded(8)) * 8;
    available.saturating_sub(for_cleaner).max(while_little_is_live)
}

/// The same, as far as the file system would let it be written.
fn writable(state: &State, drive_free: u64) -> u64 {
    match (state.refused_overwrites, state.is_exhausted) {
        (1.., _) => 0,
        (0, true) => unspoken_for(state, drive_free).min(SMALL_RESERVE),
        (0, false) => unspoken_for(state, drive_free),
    }
}

pub fn room(state: &State, bytes: u64, drive_free: u64) -> Room {
    let in_queue = (QUEUE_COST_MAX + SMALL_RESERVE).saturating_sub(state.queue.cost());
    match writable(state, drive_free).min(in_queue).checked_sub(bytes.saturating_add(ALIGNMENT as u64)) {
        Some(SMALL_RESERVE..) => Room::Plenty,
        Some(_) => Room::ReserveOnly,
        None => Room::None,
    }
}

pub fn room_for_guests(state: &State, drive_free: u64) -> u64 {
    writable(state, drive_free).saturating_sub(SMALL_RESERVE + ALIGNMENT as u64)
}

pub fn has_long_queue(state: &State) -> bool {
    state.queue.cost() > QUEUE_COST_MAX / 2
}

/// Whether the drive is so full that guests are, or soon will be, turned away.
pub fn is_short(state: &State, drive_free: u64) -> bool {
    unspoken_for(state, drive_free) < SMALL_RESERVE + LEAD_MIN
}

/// Whether the cleaner could do without the rest of the open segment.
pub fn can_close_early(state: &State) -> bool {
    unclosed(state).skip(1).map(usable).sum::<u64>() > cleaner_reserve(state, |_| false)
}

/// Whether the writer is about to run out of segments.
pub fn is_outrun(state: &State) -> bool {
    state.queue.cost() > prepared(state) / 2 || state.awaited > 0
}

/// Whether writing a new segment through would cost the drive less than the journal commits that it spares.
pub fn is_worth_zeroing(state: &State) -> bool {
    state.demand.mean_frame_size <= JOURNAL_COMMIT_SIZE
}

/// Whether less than half of what should be prepared is.
pub fn is_running_low(state: &State) -> bool {
    prepared(state) < state.queue.cost() + SMALL_RESERVE + state.demand.lead() / 2
}

/// A squeeze rewrites everything once. On a full drive that is the only way to get at garbage that lies
/// behind live segments. Each must be earned by new garbage, or they would never end.
pub fn is_squeeze_due(state: &State, drive_free: u64) -> bool {
    state.index.oldest >= state.squeeze_before
        && state.garbage_made >= SMALL_RESERVE / 4
        && is_short(state, drive_free)
}

pub fn is_squeezing(state: &State, drive_free: u64) -> bool {
    state.index.oldest < state.squeeze_before && is_short(state, drive_free)
}

pub fn is_cleaning_due(state: &State, drive_free: u64) -> bool {
    let oldest = &state.index.segments[0];
    let (size, live) = closed_size_and_live_cost(state);
    // Most records are trimmed within seconds of being written, and copying those would be wasted.
    let patience = CLEANER_PATIENCE_TICKS * state.demand.written_per_tick.get();
    // One that has outlived all that is ever live at once is no such record, however short a time that took.
    let patience = patience.min(state.demand.live_bytes.get()).min(CLEANER_PATIENCE_MAX).min(drive_free / 4);
    oldest.live_cost <= oldest.listing.size / NEARLY_EMPTY
        || size > 2 * live + patience + MIB
        || state.index.oldest < state.repair_before
        || closed(state).any(|segment| segment.is_unsound)
        || is_squeezing(state, drive_free)
}

/// Whether the cleaner has fallen so far behind that the callers' records must wait for it.
///
/// It is due well before this, so that happens only when the writer is the faster. Without it the files
/// would grow for as long as that lasted, however little was live. A drive that refuses reads is not waited
/// for: that passes, or soon halts the node.
pub fn is_overgrown(state: &State) -> bool {
    let (size, live) = closed_size_and_live_cost(state);
    size > 2 * live + 2 * state.demand.live_bytes.get() + OVERGROWTH_MIN && !state.cleaner_is_stuck
}

fn load(state: &State) -> u64 {
    state.demand.live_bytes.get() + state.demand.lead()
}

/// Whether it was made for a far greater load than today's.
fn is_oversized(state: &State, segment: &Segment) -> bool {
    segment.listing.size > load(state).max(SEGMENT_SIZE_MIN)
}

pub enum Adjustment {
    Add {
        size: u64,
    },
    /// Delete the spare that is at this index.
    Delete(usize),
    CloseOpenSegment,
}

/// The next step towards holding the right amount of space, in segments of the right size.
pub fn adjustment(state: &State, drive_free: u64) -> Option<Adjustment> {
    let fits = |segment: &Segment| !is_oversized(state, segment) && !segment.is_unsound;
    let held: u64 = unclosed(state).filter(|segment| fits(segment)).map(usable).sum();
    let for_puts = SMALL_RESERVE + state.awaited + state.demand.lead();
    let wanted = state.queue.cost() + cleaner_reserve(state, fits) + for_puts;
    // Segments that don't fit count for nothing in `held`, but the cleaner's reserve allows for them until they have gone.
    let unspoken = unspoken_for(state, 0);
    if held < wanted || unspoken < for_puts || state.index.spares() == 0 {
        // What is being blanked will do.
        if state.recycling > 0 && held + state.recycling >= wanted && unspoken >= for_puts {
            return None;
        }
        let largest = state.index.segments.iter().map(|it| it.listing.size).max().unwrap_or(0);
        let size = (load(state).min(drive_free / 2) / 4).min(SEGMENT_GROWTH_MAX * largest);
        let size = size.clamp(SEGMENT_SIZE_MIN, SEGMENT_SIZE_MAX);
        let is_possible = drive_free >= size && state.index.segments.len() < SEGMENTS_MAX;
        return is_possible.then_some(Adjustment::Add { size: 1 << size.ilog2() });
    }
    let closed_size: u64 = closed(state).map(|segment| segment.listing.size).sum();
    // A margin, or segments would come and go as the open one fills.
    let surplus = (held - wanted).min(unspoken - for_puts).saturating_sub(SEGMENT_SIZE_MIN / 2);
    let surplus = surplus.saturating_sub(state.demand.closed_size.get().saturating_sub(closed_size));
    let surplus = surplus.saturating_sub(state.demand.slack(drive_free));
    let mut spares = state.index.segments.iter().enumerate().skip(state.index.closed + 1);
    let unwanted =
        |spare: &Segment| !fits(spare) || (spare.listing.size <= surplus && state.index.spares() > 1);
    if let Some((index, _)) = spares.rfind(|(_, spare)| unwanted(spare)) {
        return Some(Adjustment::Delete(index));
    }
    let is_closing = state.index.open_number() < state.close_before;
    (!fits(&state.index.segments[state.index.closed]) && !is_closing).then_some(Adjustment::CloseOpenSegment)
}
