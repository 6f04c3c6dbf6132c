//! Draws out evidence that the client is still there, for writes that its volume is holding back.
//!
//! The [gate](crate::gate) does so for what this node's other connections have overtaken. Only the volume knows
//! what the other node of a migration has, and only once a write has begun. The evidence is the same.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use kelpie_event_loop::yield_turn;
use kelpie_node_api::{OutagePolicy, Volume};
use tokio::time::{Instant, Sleep, sleep};

use crate::Hangup;
use crate::gate::{CHALLENGE_BYTES, TAKING_TIME_MAX, look_again};
use crate::outbox::Outbox;
use crate::overtaking::{Lane, Mark};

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

pub struct Witness(Option<Wait>);

struct Wait {
    began: Instant,
    next_look: Pin<Box<Sleep>>,
    /// The doubt that the client was challenged for, and what it had been sent by then.
    challenge: Option<(u64, Mark)>,
    challenge_bytes: usize,
}

impl Witness {
    pub fn new(volume: &impl Volume) -> Self {
        volume.dispel_doubt(0);
        Self(None)
    }

    pub fn is_waiting(&self) -> bool {
        self.0.is_some()
    }

    /// Whether the rest of a write should be taken in, so that the client isn't challenged in the middle of it.
    pub fn wants_whole_write(&self) -> bool {
        self.0.as_ref().is_some_and(|wait| wait.challenge.is_none())
    }

    /// For each turn. It sees to it that there is another for as long as it waits.
    pub fn attend(
        &mut self,
        cx: &mut Context<'_>,
        volume: &impl Volume,
        (lane, outbox): (&Lane, &mut Outbox),
        payload: Payload,
    ) -> Result<(), Hangup> {
        let Some(newest) = volume.doubt() else {
            self.0 = None;
            return Ok(());
        };
        let wait = self.0.get_or_insert_with(|| Wait {
            began: Instant::now(),
            next_look: Box::pin(sleep(Duration::ZERO)),
            challenge: None,
            challenge_bytes: 0,
        });
        let waited = wait.began.elapsed();
        let (doubt, mark) = wait.challenge.unwrap_or((newest, outbox.bytes_sent()));
        if lane.was_seen_since(mark)? {
            // This wakes the writes, and so there is a turn for any newer doubt.
            volume.dispel_doubt(doubt);
            self.0 = None;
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
        look_again(cx, &mut wait.next_look, waited);
        Ok(())
    }
}
