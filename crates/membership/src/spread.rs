//! Taking on new epochs. Whoever hears of one fetches the difference from the peer that has it.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Address;
use kelpie_epoch::{Member, is_leap_apart};

use crate::StartError;
use crate::acceptor::Acceptor;
use crate::heartbeats::Plan;
use crate::ledger::{Delta, Ledger, Stamp};
use crate::node::{CALL_LIMIT, Node, Phase, Rival};
use crate::quorum::QUORUM;
use crate::wire::{Answer, Ask, Sender};

/// A node that is further behind than this gets the whole epoch.
const HISTORY_KEPT: usize = 32;
/// After this long, a second source is tried beside the first.
const FETCH_LATE: Duration = Duration::from_millis(300);
pub const FETCH_LIMIT: Duration = Duration::from_secs(5);

impl Node {
    pub fn heard_of(self: &Rc<Self>, number: u64, from: &Address) {
        let have = self.ledger.borrow().number;
        let next_fetch = if is_leap_apart(number, have) { &self.next_far_fetch } else { &self.next_fetch };
        // A node without an epoch takes its first only from a join address.
        if have == 0 || number <= have || self.now() < next_fetch.get() {
            return;
        }
        next_fetch.set(self.now() + FETCH_LATE);
        let (node, from) = (self.clone(), from.clone());
        self.env.rt.spawn(async move { node.fetch(&from).await });
    }

    pub async fn fetch(self: &Rc<Self>, from: &Address) {
        let Ok(reply) = self.ask(from, Ask::Fetch, FETCH_LIMIT).await else { return };
        let before = self.ledger();
        match reply.body {
            Answer::Deltas(deltas) => self.advance(deltas),
            Answer::Whole(ledger)
                if ledger.number > before.number
                    && (before.number == 0 || ledger.cluster.matches(before.cluster)) =>
            {
                if before.is_established && !ledger.is_established {
                    // A founder that was rolled back to when it was the only voter has made epochs of its own.
                    // It takes on only higher numbers, so the real ones have to catch up.
                    self.rival.set(self.rival.get().or(Some(Rival { hash: 0, since: self.now() })));
                    return self.changed.notify();
                }
                if ledger.has_undone(before.number) {
                    // The stored epoch stays, so that every later start is refused too.
                    return self.halt_if_undone(&before, &reply.from).await;
                }
                self.history.borrow_mut().clear();
                self.adopt(ledger);
            }
            _ => {}
        }
        if self.ledger().number > before.number {
            self.next_fetch.set(self.now());
        }
    }

    /// `peer`'s epoch undoes `mine`, but it may be the stray itself: a copy that was tried out, or a host that missed a
    /// later restore. So this node stops only if three of its own voters say the same, which two losses can't make them.
    async fn halt_if_undone(self: &Rc<Self>, mine: &Ledger, peer: &Sender) {
        if self.strays.borrow_mut().insert(peer.node) {
            tracing::warn!(
                name = peer.name,
                address = %peer.address,
                "that node and this one are on different sides of a restore, and refuse each other"
            );
        }
        let ask = async |voter: &Member| {
            let reply = self.ask(&self.address_of(voter), Ask::Fetch, CALL_LIMIT).await.ok()?;
            let agrees = matches!(reply.body, Answer::Whole(theirs) if theirs.has_undone(mine.number));
            (agrees && reply.from.node == voter.id).then(|| voter.name.clone())
        };
        let answers = join_all(mine.voters.iter().filter_map(|&id| mine.member(id)).map(ask)).await;
        let voters: Vec<_> = answers.into_iter().flatten().collect();
        if voters.len() >= QUORUM {
            self.env.rt.halt(&StartError::Undone { voters }.to_string()).await
        }
    }

    /// What a peer that has the epoch `have` lacks.
    pub fn since(&self, have: Stamp) -> Answer {
        let (ledger, history) = (self.ledger(), self.history.borrow());
        if have.number >= ledger.number {
            return Answer::Deltas(Vec::new());
        }
        match history.iter().position(|delta| delta.parent == have) {
            Some(first) => Answer::Deltas(history.range(first..).cloned().collect()),
            None => Answer::Whole(ledger),
        }
    }

    /// Applies those of these agreed differences that follow on from the present epoch.
    pub fn advance(&self, deltas: impl IntoIterator<Item = Rc<Delta>>) {
        let mut ledger = self.ledger();
        for delta in deltas {
            if ledger.can_apply(&delta) {
                ledger = Rc::new(ledger.apply(&delta));
                let mut history = self.history.borrow_mut();
                if history.len() == HISTORY_KEPT {
                    history.pop_front();
                }
                history.push_back(delta);
            }
        }
        if ledger.number > self.ledger().number {
            self.adopt(ledger);
        }
    }

    /// Nobody waits for the epoch to be stored: it is agreed already, and a slow drive mustn't hide it.
    pub fn adopt(&self, ledger: Rc<Ledger>) {
        tracing::debug!(epoch = ledger.number, members = ledger.members.len(), "new epoch");
        let before = self.ledger.replace(ledger.clone());
        if before.number == 0 {
            self.abandoned_for.take();
        }
        self.acceptor.replace(Acceptor::default());
        self.saver.request();
        self.rival.set(None);
        self.moved.borrow_mut().retain(|&node, _| ledger.changed(node) == before.changed(node));
        self.agenda.borrow_mut().follow(&ledger, self.now());
        self.publish();
    }

    /// Hands the present epoch to the rest of the node, and to the heartbeats, which pass the news on.
    pub fn publish(&self) {
        if self.phase.get() == Phase::Running {
            let ledger = self.ledger();
            self.views.send_replace(ledger.view());
            self.plan.send_replace(Some(Plan::new(&ledger, self.identity.node, &self.env.rt)));
        }
        self.changed.notify();
        self.agenda_grew.notify();
    }

    /// Waits, for no longer than `limit`, until the epoch's number is above `number`.
    pub async fn await_epoch_after(&self, number: u64, limit: Duration) {
        let newer = self.changed.until(|| (self.ledger.borrow().number > number).then_some(()));
        let _ = self.env.rt.timeout(limit, newer).await;
    }
}
