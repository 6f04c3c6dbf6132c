//! Taking on new epochs. Whoever hears of one fetches the difference from the peer that has it.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Address;
use kelpie_types::{EpochId, History, Lineage};

use crate::StartError;
use crate::acceptor::Acceptor;
use crate::attendance::Attendance;
use crate::heartbeats::Plan;
use crate::ledger::{Delta, Ledger};
use crate::node::{Node, Phase, Rival};
use crate::wire::{Answer, Ask, Envelope, Sender};

/// A node that is further behind than this gets the whole epoch.
const HISTORY_KEPT: usize = 32;
/// After this long, a second source is tried beside the first. It doubles with each that is under way, since every
/// one may put questions to the voters, who have the whole cluster's to answer.
const FETCH_LATE: Duration = Duration::from_millis(300);
pub const FETCH_LIMIT: Duration = Duration::from_secs(5);

impl Node {
    /// Whether a peer with this epoch has anything to tell, if only that the two are of different histories.
    pub fn is_news(&self, epoch: EpochId) -> bool {
        self.lineage(epoch) != Lineage::Ancestor
    }

    pub fn heard_of(self: &Rc<Self>, epoch: EpochId, from: &Address) {
        let now = self.now();
        let late = || now + (FETCH_LATE + self.slack()) * 2_u32.saturating_pow(self.fetches.get());
        let is_due = match self.lineage(epoch) {
            // A node without an epoch takes its first only from a join address.
            _ if self.ledger.borrow().number == 0 => false,
            Lineage::Ancestor => false,
            Lineage::Ahead if now < self.next_fetch.get() => false,
            Lineage::Ahead => {
                self.next_fetch.set(late());
                true
            }
            Lineage::Undone | Lineage::Unknown => {
                self.encounters.borrow_mut().take_turn(epoch.era, now, late())
            }
        };
        if is_due {
            let (node, from) = (self.clone(), from.clone());
            self.fetches.update(|count| count + 1);
            self.env.rt.spawn(async move {
                node.fetch(&from).await;
                node.fetches.update(|count| count - 1);
            });
        }
    }

    pub async fn fetch(self: &Rc<Self>, from: &Address) {
        self.catch_up(from, false).await
    }

    /// The same, on an operator's word that the peer has the cluster's history.
    pub async fn fetch_confirmed(self: &Rc<Self>, from: &Address) {
        self.catch_up(from, true).await
    }

    async fn catch_up(self: &Rc<Self>, from: &Address, is_confirmed: bool) {
        let limit = FETCH_LIMIT + self.timeout_slack();
        let Ok(Envelope { from: peer, body }) = self.ask(from, Ask::Fetch, limit).await else { return };
        let before = self.ledger();
        // A member that can't prove its memory may be on a backup, and a later epoch one that was undone.
        let may_be_restored =
            before.is_established && before.member(self.identity.node).is_some() && !self.is_proven();
        let is_believable = async |theirs: &Ledger| {
            !may_be_restored || Box::pin(self.is_believable(theirs, &peer, is_confirmed)).await
        };
        match body {
            Answer::Deltas(deltas) => {
                // A peer of another era sends its whole epoch.
                let (theirs, deltas) = self.following(deltas.into_iter().take_while(|it| it.era.is_none()));
                if !deltas.is_empty() && is_believable(&theirs).await {
                    match self.ledger().stamp() == before.stamp() {
                        true => self.advance_to(theirs, deltas),
                        false => self.advance(deltas),
                    }
                }
            }
            Answer::Whole(ledger) if before.number > 0 && !ledger.cluster.matches(before.cluster) => {}
            Answer::Whole(ledger) if before.is_established && !ledger.is_established => {
                // A founder that was rolled back to when it was the only voter has made epochs of its own.
                // It takes on only higher numbers, so the real ones have to catch up.
                if ledger.number < before.number {
                    return;
                }
                self.rival.set(self.rival.get().or(Some(Rival { hash: 0, since: self.now() })));
                self.changed.notify();
            }
            Answer::Whole(ledger) if before.is_established && ledger.eras != before.eras => {
                Box::pin(self.meet_era(ledger, &peer, is_confirmed)).await
            }
            Answer::Whole(ledger) if ledger.number > before.number => {
                let is_still_newer =
                    || self.ledger().eras == before.eras && ledger.number > self.ledger().number;
                if is_believable(&ledger).await && is_still_newer() {
                    self.history.borrow_mut().clear();
                    self.adopt(ledger);
                }
            }
            _ => {}
        }
        if self.ledger().number > before.number {
            self.next_fetch.set(self.now());
        }
    }

    /// What the peer lacks.
    pub fn since(&self, peer: &Sender) -> Answer {
        let (ledger, history, have) = (self.ledger(), self.history.borrow(), peer.stamp);
        if peer.era != ledger.eras.current() {
            return Answer::Whole(ledger);
        }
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
        let (ledger, deltas) = self.following(deltas);
        if !deltas.is_empty() {
            self.advance_to(ledger, deltas);
        }
    }

    /// Those of the differences that follow on from the present epoch, and the epoch that they lead to.
    fn following(&self, deltas: impl IntoIterator<Item = Rc<Delta>>) -> (Rc<Ledger>, Vec<Rc<Delta>>) {
        let (mut ledger, mut applied) = (self.ledger(), Vec::new());
        for delta in deltas {
            if ledger.can_apply(&delta) {
                ledger = Rc::new(ledger.apply(&delta));
                applied.push(delta);
            }
        }
        (ledger, applied)
    }

    fn advance_to(&self, ledger: Rc<Ledger>, deltas: Vec<Rc<Delta>>) {
        let mut history = self.history.borrow_mut();
        history.extend(deltas);
        let excess = history.len().saturating_sub(HISTORY_KEPT);
        history.drain(..excess);
        drop(history);
        self.adopt(ledger);
    }

    /// Nobody waits for the epoch to be stored: it is agreed already, and a slow drive mustn't hide it.
    pub fn adopt(&self, ledger: Rc<Ledger>) {
        // A voter that was taken back to an old release may find itself finishing the round that raises the format.
        if !self.config.release.has_format(ledger.format) {
            return self.history.borrow_mut().clear();
        }
        tracing::debug!(epoch = ledger.number, members = ledger.members.len(), "new epoch");
        let before = self.ledger.replace(ledger.clone());
        if before.number == 0 {
            self.abandoned_for.take();
        }
        self.acceptor.replace(Acceptor::default());
        // It may have been invited to the era that follows this epoch before it had heard of this.
        self.invitations.borrow_mut().retain(|&era| era != ledger.eras.current());
        self.encounters.take();
        self.attendance.replace(Attendance::new(&ledger, self.identity.node));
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
            self.probation.borrow_mut().follow(&ledger, &self.identity, self.now());
            self.publish_view();
            self.plan.send_replace(Some(Plan::new(&ledger, self.identity.node, &self.env.rt)));
        }
        self.post_bulletin();
        self.changed.notify();
        self.agenda_grew.notify();
    }

    /// Nothing is done in an era before it is stored. Files that name it would otherwise be refused after a power cut.
    /// Nor is anything written in a format before that is, or an old release could open the folder and meet it.
    /// A node whose folder is set aside writes no files, so it needn't wait.
    fn publish_view(&self) {
        let ledger = self.ledger();
        let is_stored = ledger.eras.current() == self.stored.borrow().eras.current()
            && ledger.format <= self.saver.stored_format();
        // One that was given up in an undone epoch may have had a higher number. It is about to stop.
        if (is_stored || self.is_folder_aside.get()) && ledger.number > self.views.borrow().number {
            self.views.send_replace(ledger.view());
            self.post_bulletin();
        }
    }

    pub async fn note_saved(&self, history: &History) {
        if self.stored.replace(history.clone()) != *history && self.phase.get() == Phase::Running {
            if let Err(error) = self.label_files() {
                self.env.rt.halt(&error.to_string()).await
            }
            self.publish_view();
        }
    }

    /// Fails if the folder's other files turn out to be of another history than the stored one.
    pub fn label_files(&self) -> Result<(), StartError> {
        let stored = self.stored.borrow();
        self.files.borrow().iter().try_for_each(|label| label.check(&stored))?;
        if self.ledger().is_established {
            self.label.borrow()(&stored);
            self.post_file_label(stored.epoch());
        }
        Ok(())
    }

    /// Waits, for no longer than `limit`, until the epoch's number is above `number`.
    pub async fn await_epoch_after(&self, number: u64, limit: Duration) {
        let newer = self.changed.until(|| (self.ledger.borrow().number > number).then_some(()));
        let _ = self.env.rt.timeout(limit, newer).await;
    }
}
