//! Keeps a dead client's queued writes from landing after newer requests for the same bytes.
//!
//! A write can wait in a socket or the network while its client gives up, closes it, and carries on over another connection.
//! Nothing tells that write from a new one, and the end of the stream lies behind it, unseen. So each
//! connection has a lane, where the others note what they have *overtaken* it on. It starts a write to
//! any of those bytes only on evidence that its client was still there afterwards:
//!
//! | Connection | Evidence |
//! |---|---|
//! | Unix socket | The kernel says that it is open. |
//! | TCP | The client has acknowledged a byte sent since. A closed socket would have reset. |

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
}

/// A count of the bytes written to a client. Its acknowledging any later one shows that it was there since.
pub type Mark = u64;

struct Overtaking {
    bytes: Range<u64>,
    mark: Mark,
}

/// A write that is waiting for evidence, which has to be newer than the wait.
///
/// It ignores further overtakings, or a busy block would starve it. So requests that come after the byte
/// that is to draw the evidence give way. If one stops doing so, the wait begins again.
struct Waiting {
    bytes: Range<u64>,
    mark: Mark,
    /// When the first byte beyond `mark` was written.
    challenged: Option<Instant>,
    /// There is nothing left to challenge with, so the wait can't begin again, and its right of way doesn't lapse.
    is_last_challenge: bool,
}

impl Waiting {
    /// When it was challenged, if that was too early to show that its client outlived a request.
    fn challenged_before(&self, bytes: &Range<u64>, held_since: Option<Instant>) -> Option<Instant> {
        let came_later = |challenged: &Instant| held_since.is_none_or(|held_since| *challenged <= held_since);
        self.challenged.filter(came_later).filter(|_| overlap(&self.bytes, bytes))
    }
}

struct Traffic {
    socket: Socket,
    written: Cell<Mark>,
    /// Of those written, the ones that have certainly reached the socket, through any TLS.
    flushed: Cell<u64>,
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
            overtakings: RefCell::default(),
            waiting: RefCell::default(),
        });
        let road = match can_be_overtaken {
            true => self.0.borrow_mut().entry(export.clone()).or_default().clone(),
            false => Road::default(),
        };
        road.borrow_mut().push(own.clone());
        Lane { roads: self, export, road, own, can_be_overtaken }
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
    pub fn note_written(&self, count: u64, is_flushed: bool) {
        self.own.written.set(count);
        if let Some(waiting) = self.own.waiting.borrow_mut().as_mut().filter(|waiting| count > waiting.mark) {
            waiting.challenged.get_or_insert_with(Instant::now);
        }
        if is_flushed {
            self.own.flushed.set(count);
        }
    }

    /// It has stood still for so long that its client may have gone on by a way that was open already, and has no lane.
    pub fn note_stuck(&self) {
        if self.can_be_overtaken {
            self.own.overtake(0..u64::MAX);
        }
    }

    pub fn socket(&self) -> Socket {
        self.own.socket
    }

    pub fn is_waiting(&self) -> bool {
        self.awaited_mark().is_some()
    }

    pub fn awaited_mark(&self) -> Option<Mark> {
        self.own.waiting.borrow().as_ref().map(|waiting| waiting.mark)
    }

    /// Whether the client has acknowledged all that it was sent before the present wait.
    pub fn is_acknowledged_up_to_mark(&self) -> bool {
        self.awaited_mark().zip(self.own.last_seen()).is_some_and(|(mark, seen)| mark <= seen)
    }

    pub fn was_seen_since(&self, mark: Mark) -> Result<bool, Hangup> {
        Ok(mark < self.own.last_seen().ok_or_else(|| self.own.why_gone())?)
    }

    pub fn note_last_challenge(&self, is_last: bool) {
        self.own.waiting.borrow_mut().iter_mut().for_each(|waiting| waiting.is_last_challenge = is_last);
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
        let seen = own.last_seen().ok_or_else(|| own.why_gone())?;
        own.overtakings.borrow_mut().retain(|overtaking| overtaking.mark >= seen);
        if mark < seen {
            own.waiting.take();
        } else if !self.is_waiting() {
            let waiting = Waiting {
                bytes: bytes.clone(),
                mark: own.written.get(),
                challenged: None,
                is_last_challenge: false,
            };
            own.waiting.replace(Some(waiting));
        }
        Ok(mark < seen)
    }

    /// The request that was waiting won't be carried out.
    pub fn give_up(&self) {
        self.own.waiting.take();
    }

    /// A request for `bytes` is starting.
    pub fn overtake(&self, bytes: &Range<u64>, held_since: Option<Instant>) {
        for other in self.road.borrow().iter().filter(|other| !Rc::ptr_eq(other, &self.own)) {
            other.waiting.borrow_mut().take_if(|it| it.challenged_before(bytes, held_since).is_some());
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
            let Some(challenged) = waiting.challenged_before(bytes, held_since) else { return false };
            let has_evidence = || self.last_seen().is_some_and(|seen| waiting.mark < seen);
            waiting.is_last_challenge || challenged.elapsed() < RIGHT_OF_WAY || has_evidence()
        })
    }

    /// A client that the kernel has given up on hasn't left, and may come back.
    fn why_gone(&self) -> Hangup {
        self.socket.check_open().map_or_else(Hangup::from, |()| Hangup::Left)
    }

    /// The client was there after every mark below this. `None` if it has gone.
    fn last_seen(&self) -> Option<Mark> {
        match self.socket.sighting() {
            Sighting::Gone => None,
            Sighting::There => Some(Mark::MAX),
            Sighting::Afar { unacknowledged } => Some(self.flushed.get().saturating_sub(unacknowledged)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_acknowledgment_is_no_evidence_against_a_request_that_came_after_the_challenge() {
        let (roads, bytes) = (Roads::default(), 0..1);
        let [old, new] = [(); 2].map(|()| roads.join("disk".into(), true, Socket::Opaque));
        let may_write = |lane: &Lane| lane.may_start(&bytes, true, None).unwrap();
        new.overtake(&bytes, None);
        assert!(!may_write(&old));
        old.note_written(2, false);

        tokio::time::sleep(RIGHT_OF_WAY).await;
        assert!(may_write(&new));
        new.overtake(&bytes, None);
        old.note_written(2, true);
        assert!(!may_write(&old));
        old.note_written(4, true);
        assert!(may_write(&old));
    }
}
