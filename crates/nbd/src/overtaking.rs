//! Keeps a dead client's queued writes from landing after newer requests for the same bytes.
//!
//! A write can wait in a socket while its client gives up, closes it, and carries on over another connection.
//! Nothing tells that write from a new one, and the end of the stream lies behind it, unseen. So each
//! connection has a lane, where the others note what they have *overtaken* it on. It starts a write to
//! any of those bytes only on evidence that its client was still there afterwards:
//!
//! | Connection | Evidence |
//! |---|---|
//! | Unix socket | The kernel says that it is open. |
//! | TCP, keeping up with its client | The stream hasn't ended. Its end would have come by now. |
//! | TCP, otherwise | The client has acknowledged a byte sent since. A closed socket would have reset. |

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::Instant;

use crate::Hangup;
use crate::socket::{Sighting, Socket};

/// Beyond this, the oldest are merged, which can only ask for more evidence than is needed.
const OVERTAKINGS_MAX: usize = 64;
/// A thread that was away for this long, paused perhaps, wasn't keeping up.
const ABSENCE: Duration = Duration::from_millis(10);
/// The longest that TCP lets a client delay an acknowledgment.
const RIGHT_OF_WAY: Duration = Duration::from_millis(500);

/// The connections of each writable disk.
#[derive(Default)]
pub struct Roads(RefCell<BTreeMap<String, Road>>);

type Road = Rc<RefCell<Vec<Rc<Traffic>>>>;

/// One connection's place on its disk's road.
pub struct Lane<'a> {
    roads: &'a Roads,
    export: String,
    road: Road,
    own: Rc<Traffic>,
    can_be_overtaken: bool,
    last_turn: Instant,
}

/// A count of the bytes written to a client. Its acknowledging any later one shows that it was there since.
type Mark = u64;

struct Overtaking {
    bytes: Range<u64>,
    mark: Mark,
}

/// A write that is waiting for evidence, which has to be newer than the wait.
///
/// It ignores further overtakings, or a busy block would starve it. So requests that come after the byte
/// that is to draw the evidence give way.
struct Waiting {
    bytes: Range<u64>,
    mark: Mark,
    /// When the first byte beyond `mark` was written.
    challenged: Option<Instant>,
}

struct Traffic {
    socket: Socket,
    written: Cell<Mark>,
    /// Of those written, the ones that have certainly reached the socket, through any TLS.
    flushed: Cell<u64>,
    /// When it last was behind its client, unless that has been seen since.
    fell_behind: Cell<Option<Mark>>,
    overtakings: RefCell<VecDeque<Overtaking>>,
    waiting: RefCell<Option<Waiting>>,
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

impl Roads {
    pub fn join(&self, export: String, can_be_overtaken: bool, socket: Socket) -> Lane<'_> {
        let own = Rc::new(Traffic {
            socket,
            written: Cell::new(0),
            flushed: Cell::new(0),
            fell_behind: Cell::new(None),
            overtakings: RefCell::default(),
            waiting: RefCell::default(),
        });
        let road = match can_be_overtaken {
            true => self.0.borrow_mut().entry(export.clone()).or_default().clone(),
            false => Road::default(),
        };
        road.borrow_mut().push(own.clone());
        Lane { roads: self, export, road, own, can_be_overtaken, last_turn: Instant::now() }
    }
}

impl Drop for Lane<'_> {
    fn drop(&mut self) {
        let mut road = self.road.borrow_mut();
        road.retain(|traffic| !Rc::ptr_eq(traffic, &self.own));
        if road.is_empty() {
            self.roads.0.borrow_mut().remove(&self.export);
        }
    }
}

impl Lane<'_> {
    /// Comes before anything is read in a turn.
    pub fn begin_turn(&mut self) {
        if self.road.borrow().len() == 1 && self.own.overtakings.borrow().is_empty() {
            return;
        }
        let now = Instant::now();
        let was_away = now - std::mem::replace(&mut self.last_turn, now) >= ABSENCE;
        if was_away && self.own.socket.was_neglected_for(ABSENCE) {
            self.note_behind();
        }
    }

    pub fn note_written(&self, count: u64, is_flushed: bool) {
        self.own.written.set(count);
        if let Some(waiting) = self.own.waiting.borrow_mut().as_mut().filter(|waiting| count > waiting.mark) {
            waiting.challenged.get_or_insert_with(Instant::now);
        }
        if is_flushed {
            self.own.flushed.set(count);
        }
    }

    /// It has left requests unread.
    pub fn note_behind(&self) {
        self.own.fell_behind.set(Some(self.own.written.get()));
    }

    /// It has stood still for so long that its client may have gone on by some way that has no lane.
    pub fn note_stuck(&self) {
        if self.can_be_overtaken {
            self.own.overtake(0..u64::MAX);
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.own.waiting.borrow().is_some()
    }

    /// Whether a request for `bytes` may start now. Until it may, it is the only one to ask about, and
    /// `held_since` is when it was first refused.
    pub fn may_start(
        &self,
        bytes: &Range<u64>,
        is_change: bool,
        held_since: Option<Instant>,
    ) -> Result<bool, Hangup> {
        let own = &*self.own;
        let mark = match &*own.waiting.borrow() {
            Some(waiting) => Some(waiting.mark),
            None if self.road.borrow().iter().any(|other| other.has_right_of_way(bytes, held_since)) => {
                return Ok(false);
            }
            None => is_change.then(|| own.last_overtaken(bytes)).flatten(),
        };
        let Some(mark) = mark else { return Ok(true) };
        let seen = own.last_seen().ok_or(Hangup::Left)?;
        own.overtakings.borrow_mut().retain(|overtaking| overtaking.mark >= seen);
        if mark < seen {
            own.waiting.take();
        } else if !self.is_waiting() {
            let waiting = Waiting { bytes: bytes.clone(), mark: own.written.get(), challenged: None };
            own.waiting.replace(Some(waiting));
        }
        Ok(mark < seen)
    }

    /// The request that was waiting won't be carried out.
    pub fn give_up(&self) {
        self.own.waiting.take();
    }

    /// A request for `bytes` is starting.
    pub fn overtake(&self, bytes: &Range<u64>) {
        for other in self.road.borrow().iter().filter(|other| !Rc::ptr_eq(other, &self.own)) {
            other.overtake(bytes.clone());
        }
    }
}

impl Traffic {
    fn overtake(&self, bytes: Range<u64>) {
        let mut overtakings = self.overtakings.borrow_mut();
        if overtakings.len() == OVERTAKINGS_MAX {
            let oldest = overtakings.pop_front().expect("it is full").bytes;
            let next = &mut overtakings[0].bytes;
            *next = next.start.min(oldest.start)..next.end.max(oldest.end);
        }
        overtakings.push_back(Overtaking { bytes, mark: self.written.get() });
    }

    fn last_overtaken(&self, bytes: &Range<u64>) -> Option<Mark> {
        let overtakings = self.overtakings.borrow();
        overtakings.iter().rfind(|overtaking| overlap(&overtaking.bytes, bytes)).map(|last| last.mark)
    }

    fn has_right_of_way(&self, bytes: &Range<u64>, held_since: Option<Instant>) -> bool {
        self.waiting.borrow().as_ref().is_some_and(|waiting| {
            let Some(challenged) = waiting.challenged else { return false };
            let has_evidence = || self.last_seen().is_some_and(|seen| waiting.mark < seen);
            overlap(&waiting.bytes, bytes)
                && held_since.is_none_or(|held_since| challenged <= held_since)
                && (challenged.elapsed() < RIGHT_OF_WAY || has_evidence())
        })
    }

    /// The client was there after every mark below this. `None` if it has gone.
    fn last_seen(&self) -> Option<Mark> {
        match self.socket.sighting() {
            Sighting::Gone => None,
            Sighting::There => Some(Mark::MAX),
            Sighting::Afar { is_suspect, unacknowledged } => {
                let acknowledged = self.flushed.get().saturating_sub(unacknowledged);
                self.fell_behind.update(|behind| behind.filter(|&mark| mark >= acknowledged));
                Some(if is_suspect || self.fell_behind.get().is_some() { acknowledged } else { Mark::MAX })
            }
        }
    }
}
