//! Forgetting trouble that most nodes shared, as soon as it has ended.
//!
//! Estimates are remembered in order to avoid a slow node, and not to add to a long queue. What was measured while
//! everybody was late serves neither end once that is over, and would only delay the way round the next node to fail.
//! Nor would use put it right, since the nodes with the worst estimates are the ones that aren't called.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use kelpie_env::{Instant, Signal};

use super::congestion::{ROUND_TRIP_USUAL, SLACK_MAX};
use crate::envelope::Ping;
use crate::{Inner, Peers};

/// Shared trouble is over when there has been no sign of it for this long.
pub(super) const QUIET: Duration = Duration::from_millis(500);
/// An outage has no lulls to be deceived by, and TCP's back-off has already made it up to 0.8 s longer.
const QUIET_AFTER_OUTAGE: Duration = Duration::from_millis(100);
/// A shorter standstill may be the first burst of an overload.
const PLAIN_STANDSTILL: Duration = Duration::from_millis(700);
/// After a peer has turned out to be slow still. This and the samples are all that a node adds to real congestion.
const RETIMING_PAUSE: Duration = Duration::from_millis(200);

/// A time in which most nodes are late with some kind of call.
#[derive(Clone, Copy)]
struct Spell {
    last_sign: Instant,
    /// The longest that writes were waited for while none was answered.
    standstill: Duration,
}

#[derive(Default)]
pub(super) struct Trouble {
    spell: Cell<Option<Spell>>,
    has_begun: Signal,
    /// Notified when there may be slack that no longer has a cause.
    pub slack_is_in_doubt: Signal,
}

impl Trouble {
    pub fn note_sign(&self, now: Instant, standstill: Duration) {
        let standstill = self.spell.get().map_or(standstill, |spell| spell.standstill.max(standstill));
        self.spell.set(Some(Spell { last_sign: now, standstill }));
        self.has_begun.notify();
    }
}

impl Peers {
    pub(crate) fn start_forgetting(&self) {
        let trouble = self.0.timing.latencies.trouble();
        self.rt().spawn(forget_spells(Rc::downgrade(&self.0), trouble.clone()));
        self.rt().spawn(check_slack(Rc::downgrade(&self.0), trouble.clone()));
    }

    /// Whether no trouble has been shared for a while, so that the queues which are remembered may have gone for good.
    pub fn is_calm(&self) -> bool {
        let timing = &self.0.timing;
        timing.latencies.trouble().spell.get().is_none()
            && timing.backlogs.last_shared_queueing().is_none_or(|at| self.rt().now() - at >= QUIET)
    }

    async fn until_over(&self, trouble: &Trouble) -> Spell {
        let timing = &self.0.timing;
        loop {
            let (spell, now) = (trouble.spell.get().expect("only its watcher ends a spell"), self.rt().now());
            // Guests' own calls pause under overload, while they wait for write-back to free memory.
            let last_sign = spell.last_sign.max(timing.backlogs.last_shared_queueing().unwrap_or_default());
            let is_plain_outage = spell.standstill >= PLAIN_STANDSTILL && self.is_outage(spell);
            let end = last_sign + if is_plain_outage { QUIET_AFTER_OUTAGE } else { QUIET };
            if now < end {
                self.rt().sleep_until(end.min(now + QUIET_AFTER_OUTAGE)).await;
            } else if timing.latencies.are_most_stalled() {
                trouble.note_sign(now, Duration::ZERO);
            } else {
                trouble.spell.set(None);
                return spell;
            }
        }
    }

    /// Whether most of the longest wait passed with nothing answered at all, and so not in a queue.
    fn is_outage(&self, spell: Spell) -> bool {
        2 * spell.standstill > self.0.timing.backlogs.longest_of_all(self.rt().now())
    }

    /// Overload comes in bursts, and what a gateway has learnt of queues keeps it from adding to the next. So that is
    /// forgotten only after an outage.
    fn forget(&self, spell: Spell) {
        let (timing, now) = (&self.0.timing, self.rt().now());
        timing.latencies.forget_slow_calls();
        timing.hedging.forget(now);
        timing.backlogs.note_emptied();
        if self.is_outage(spell) {
            timing.backlogs.forget(now);
            timing.stores.forget(now);
        }
    }

    /// Slack comes of each peer's latest round trip, and a gateway that only writes, or pauses because of that slack,
    /// measures no more. So the slow ones are timed again, for as long as there is any.
    async fn retime_slow_peers(&self) {
        let (rt, congestion) = (self.rt(), &self.0.timing.congestion);
        let mut last = None;
        while congestion.present_slack(rt.now()) > Duration::ZERO {
            self.sample_if_due();
            while let Some(peer) = congestion.next_slow_peer(last) {
                last = Some(peer);
                // A slow answer has to count as much as a quick one, so the ping outlives the wait for it.
                let this = self.clone();
                let ping = async move {
                    let answer = this.send(this.way_to(peer), peer, &Ping, None);
                    let _ = this.rt().timeout(2 * SLACK_MAX, answer).await;
                };
                let ping = ping.boxed_local().shared();
                rt.spawn(ping.clone());
                if rt.timeout(ROUND_TRIP_USUAL, ping).await.is_err() || !congestion.is_quick(peer) {
                    break;
                }
            }
            if congestion.present_slack(rt.now()) > Duration::ZERO {
                rt.sleep(RETIMING_PAUSE).await;
            }
        }
    }
}

async fn forget_spells(peers: Weak<Inner>, trouble: Rc<Trouble>) {
    loop {
        trouble.has_begun.until(|| trouble.spell.get()).await;
        let Some(peers) = peers.upgrade().map(Peers) else { return };
        peers.forget(peers.until_over(&trouble).await);
    }
}

async fn check_slack(peers: Weak<Inner>, trouble: Rc<Trouble>) {
    loop {
        trouble.slack_is_in_doubt.notified().await;
        let Some(peers) = peers.upgrade().map(Peers) else { return };
        if let Some(_turn) = peers.0.timing.congestion.claim_retiming() {
            peers.retime_slow_peers().await;
        }
    }
}
