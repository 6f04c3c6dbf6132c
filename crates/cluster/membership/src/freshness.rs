//! Whether the epoch's tokens are current: asking the voters before one is used, and suspending all of them when a
//! revocation may have been forgotten.
//!
//! A check needs less than a decision does: a majority in any incarnation, and no drive. So tokens work after a power
//! cut, and while agreement waits. `crates/testing/model/src/revocations.rs` has its rules.
//!
//! It is made in every format, since a node that is cut off can't know that the cluster hasn't been upgraded.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::{Instant, race};
use kelpie_epoch::{Feature, Member};
use serde::{Deserialize, Serialize};

use crate::ledger::{Amendment, Delta, Ledger};
use crate::node::Node;
use crate::wire::{Answer, Ask, Sender};
use crate::{Request, RequestError};

/// Long enough for a call to find a way round a broken link.
const CHECK_TIMEOUT: Duration = Duration::from_secs(4);
/// From the start of one check to the next. Voters answer on a thread that serves guests, so tenants mustn't set the pace.
const CHECK_INTERVAL: Duration = Duration::from_millis(4);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What a voter knows against the tokens of its own epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Doubts {
    /// Its folder is evidently a copy, which may be from before a revocation. A plain reboot never sets this.
    pub is_on_copy: bool,
    /// It has accepted a proposal that may have been decided, and that may have led to a revocation.
    pub has_pending_change: bool,
}

/// One check runs at a time, for all who were waiting when it began.
#[derive(Default)]
pub struct Checks {
    /// Has the time before which the next may not begin.
    turn: tokio::sync::Mutex<Option<Instant>>,
    begun: Cell<u64>,
    /// Which of those was the last to pass.
    passed: Cell<u64>,
}

/// Unless it seats other voters, these must take it on before they can decide anything later.
fn may_lead_to_revocation(ledger: &Ledger, delta: &Delta) -> bool {
    delta.voters != ledger.voters
        || delta.amendments.contains(&Amendment::SuspendTokens)
        || matches!(
            delta.receipt,
            Some((_, Request::SetToken { record: None, .. } | Request::ChangeLeakedSecret { .. }))
        )
}

/// For an epoch that may follow one which wasn't the last.
pub fn suspension(ledger: &Ledger) -> Option<Amendment> {
    (ledger.allows(Feature::FreshTokens) && !ledger.tokens.is_empty()).then_some(Amendment::SuspendTokens)
}

impl Node {
    pub async fn check_tokens(self: &Rc<Self>) -> Result<(), RequestError> {
        let (checks, rt) = (&self.token_checks, &self.env.rt);
        let earlier = checks.begun.get();
        let checking = async {
            let mut next = checks.turn.lock().await;
            while checks.passed.get() <= earlier {
                if let Some(next) = next.filter(|&it| it > self.now()) {
                    rt.sleep(next - self.now()).await;
                }
                *next = Some(self.now() + CHECK_INTERVAL);
                checks.begun.set(checks.begun.get() + 1);
                if self.poll_voters().await {
                    checks.passed.set(checks.begun.get());
                }
            }
            drop(next);
            self.until_epoch_is_in_view().await;
        };
        rt.timeout(CHECK_TIMEOUT + self.timeout_slack(), checking)
            .await
            .map_err(|_| RequestError::Unavailable)
    }

    /// No view has a new era until that is stored, and a suspension always comes with one.
    pub async fn until_epoch_is_in_view(&self) {
        let number = self.ledger().number;
        let _ = self.views.subscribe().wait_for(|view| view.number >= number).await;
    }

    /// Whether a majority have this node's epoch, and no doubts. It gives up when the node gets another.
    async fn poll_voters(self: &Rc<Self>) -> bool {
        let ledger = self.ledger();
        let vouch = async |voter: &Member| {
            while !self.ask_for_doubts(voter).await.is_some_and(|(from, doubts)| {
                let is_in_doubt = doubts.is_on_copy || doubts.has_pending_change || from.contender.is_some();
                from.stamp == ledger.stamp() && !is_in_doubt
            }) {
                self.env.rt.sleep(RETRY_INTERVAL).await;
            }
        };
        let majority = ledger.voters.len() / 2 + 1;
        let vouching = FuturesUnordered::from_iter(ledger.voting_members().map(vouch));
        let overtaken =
            async { self.changed.until(|| (self.ledger().stamp() != ledger.stamp()).then_some(false)).await };
        race(async { vouching.take(majority).count().await == majority }, overtaken).await
    }

    pub async fn ask_for_doubts(self: &Rc<Self>, voter: &Member) -> Option<(Sender, Doubts)> {
        if voter.id == self.identity.node {
            return Some((self.sender(), self.doubts()));
        }
        let reply = self.ask_repeatedly(&self.address_of(voter), Ask::Doubts).await?;
        match reply.body {
            Answer::Doubts(doubts) if reply.from.node == voter.id => Some((reply.from, doubts)),
            // A voter of 0.3.0 can't read the question, but its reply names its epoch. The upgrade needs it gone.
            Answer::Misdirected
                if reply.from.node == voter.id && !self.ledger().allows(Feature::FreshTokens) =>
            {
                Some((reply.from, Doubts { is_on_copy: false, has_pending_change: false }))
            }
            _ => None,
        }
    }

    /// The other end of that. The reply's header names the epoch that they are about.
    pub async fn tell_doubts(self: &Rc<Self>, from: &Sender) -> Answer {
        if self.is_news(from.epoch()) && !self.disputes(from.epoch()) {
            self.fetch(&from.address).await;
        }
        Answer::Doubts(self.doubts())
    }

    fn doubts(&self) -> Doubts {
        let (ledger, acceptor) = (self.ledger(), self.acceptor.borrow());
        let pending = acceptor.accepted.as_ref();
        Doubts {
            is_on_copy: self.is_on_copy(),
            has_pending_change: pending.is_some_and(|it| may_lead_to_revocation(&ledger, &it.delta)),
        }
    }
}
