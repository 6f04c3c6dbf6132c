//! Draws out evidence that the client is still there, for writes that its volume is holding back.
//!
//! In a migration, a write can wait in a socket while its QEMU dies and the VM goes on at the other node. So the
//! volume lets it land only on evidence that its client was still there afterwards:
//!
//! | Connection | Evidence |
//! |---|---|
//! | Unix socket | The kernel says that it is open. |
//! | TCP | The client has acknowledged a byte sent since. A closed socket would have reset. |
//!
//! The client can only acknowledge what it is sent, and there may be no reply to send. But every reply
//! begins with the same magic number, so a *challenge* sends a little of that early. A client might then
//! block until it has the rest, so the write is taken in whole beforehand, if that can be done promptly.

use std::ops::Range;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use kelpie_event_loop::yield_turn;
use kelpie_node_api::{OutagePolicy, Volume};
use tokio::time::{Instant, Sleep, sleep};

use crate::Hangup;
use crate::outbox::Outbox;
use crate::socket::{Sighting, Socket};

/// Sent one at a time. Linux acknowledges two small segments as soon as they are read, but one after 40 ms.
const CHALLENGE_BYTES: usize = 2;
/// Nothing wakes a task for an acknowledgment, so it looks this often, and less as time goes on.
const LOOK_EVERY: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(100);
/// After this long, the client is challenged in the middle of its write.
const TAKING_TIME_MAX: Duration = Duration::from_millis(250);
/// How long a write that has no time limit waits for some reply, once there is no byte left to challenge with.
/// Nothing else would end its wait. A client that is still there connects again, and repeats it.
const UNCHALLENGED_MAX: Duration = Duration::from_secs(10);

/// How far the connection has got with taking in its latest write.
#[derive(Clone, Copy)]
pub enum Payload {
    Whole,
    Arriving,
    /// There is no room for the rest.
    Blocked,
}

/// A count of the bytes written to a client. Its acknowledging any later one shows that it was there since.
type Mark = u64;

pub struct Witness {
    socket: Socket,
    /// The bytes that have certainly reached the socket, through any TLS.
    flushed: Mark,
    wait: Option<Wait>,
}

struct Wait {
    began: Instant,
    next_look: Pin<Box<Sleep>>,
    /// The doubt that the client was challenged for, and what it had been sent by then.
    challenge: Option<(u64, Mark)>,
    challenge_bytes: usize,
}

impl Witness {
    pub fn new(volume: &impl Volume, socket: Socket) -> Self {
        volume.dispel_doubt(0);
        Self { socket, flushed: 0, wait: None }
    }

    pub fn note_flushed(&mut self, bytes_sent: u64) {
        self.flushed = bytes_sent;
    }

    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Whether the rest of a write should be taken in, so that the client isn't challenged in the middle of it.
    pub fn wants_whole_write(&self) -> bool {
        self.wait.as_ref().is_some_and(|wait| wait.challenge.is_none())
    }

    /// For each turn. It sees to it that there is another for as long as it waits.
    pub fn attend(
        &mut self,
        cx: &mut Context<'_>,
        volume: &impl Volume,
        outbox: &mut Outbox,
        payload: Payload,
    ) -> Result<(), Hangup> {
        let Some(newest) = volume.doubt() else {
            self.wait = None;
            return Ok(());
        };
        let wait = self.wait.get_or_insert_with(|| Wait {
            began: Instant::now(),
            next_look: Box::pin(sleep(Duration::ZERO)),
            challenge: None,
            challenge_bytes: 0,
        });
        let waited = wait.began.elapsed();
        let (doubt, mark) = wait.challenge.unwrap_or((newest, outbox.bytes_sent()));
        if mark < last_seen(self.socket, self.flushed)? {
            // This wakes the writes, and so there is a turn for any newer doubt.
            volume.dispel_doubt(doubt);
            self.wait = None;
            return Ok(());
        }
        let is_unchallenged = wait.challenge_bytes == 0 && outbox.bytes_sent() == mark;
        let is_stuck = wait.challenge.is_some() && is_unchallenged && outbox.is_out_of_early_bytes();
        if is_stuck && waited >= UNCHALLENGED_MAX && volume.outage() == OutagePolicy::Wait {
            return Err(Hangup::Unproven);
        }
        let may_challenge = match payload {
            Payload::Whole => true,
            // Its later pieces may be doubted too, so the last bytes are kept until all have come.
            Payload::Arriving => waited >= TAKING_TIME_MAX && outbox.early_bytes_left() > CHALLENGE_BYTES,
            Payload::Blocked => waited >= TAKING_TIME_MAX,
        };
        if may_challenge {
            wait.challenge = Some((doubt, mark));
        }
        if wait.challenge.is_some() && wait.challenge_bytes < CHALLENGE_BYTES {
            // A second byte only hastens the answer, so it isn't taken from the next two challenges.
            let reserve = if wait.challenge_bytes == 0 { 0 } else { CHALLENGE_BYTES };
            if outbox.push_early_byte(reserve) {
                wait.challenge_bytes += 1;
                yield_turn(cx);
            }
        }
        while wait.next_look.as_mut().poll(cx).is_ready() {
            let gap = (waited / 8).clamp(LOOK_EVERY.start, LOOK_EVERY.end);
            wait.next_look.as_mut().reset(Instant::now() + gap);
        }
        Ok(())
    }
}

/// The client was there after every mark below this.
fn last_seen(socket: Socket, flushed: Mark) -> Result<Mark, Hangup> {
    match socket.sighting() {
        // A client that the kernel has given up on hasn't left, and may come back.
        Sighting::Gone => Err(socket.check_open().map_or_else(Hangup::from, |()| Hangup::Left)),
        Sighting::There => Ok(Mark::MAX),
        Sighting::Afar { unacknowledged } => Ok(flushed.saturating_sub(unacknowledged)),
    }
}
