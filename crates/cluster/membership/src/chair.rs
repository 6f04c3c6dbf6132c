//! A voter's duty: taking wishes, and deciding when to propose the next epoch.
//!
//! There is no standing leader. Voters go in the order in which the epoch lists them, each giving
//! those ahead of it a moment, so a dead voter costs that moment and not an election timeout.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::{Address, race};
use kelpie_epoch::{Member, State};
use kelpie_types::NodeId;

use crate::acceptor::Ballot;
use crate::draft::Draft;
use crate::ledger::{Delta, Ledger};
use crate::node::{CALL_LIMIT, Node};
use crate::round::{Round, RoundError, SYNC_TIMEOUT};
use crate::wire::{Answer, Sender, Wish};

/// How long a voter holds a wish's call, so that the reply can bring news of the epoch that grants it.
pub const WISH_HELD: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const LOOK_EVERY_WHEN_QUIET: Duration = Duration::from_millis(500);
const TURN: Duration = Duration::from_millis(300);
/// Grows with the ballot, so that duels end however slow the drives are.
const BACK_OFF_PER_ROUND: Duration = Duration::from_millis(500);
const BACK_OFF_ROUNDS_MAX: u64 = 8;

impl Node {
    fn is_voter(&self, ledger: &Ledger) -> bool {
        ledger.voters.contains(&self.identity.node) && !self.is_folder_aside.get()
    }

    pub async fn take_wish(self: &Rc<Self>, from: &Sender, wish: Wish) -> Answer {
        let ledger = self.ledger();
        if !self.is_voter(&ledger) {
            return Answer::Misdirected;
        }
        if let Wish::Order { id, request } = &wish
            && from.stamp == ledger.stamp()
            && let Err(objection) = Draft::new(&ledger).order(*id, request)
        {
            return Answer::Refused(objection.to_string());
        }
        // The newcomer has asked too, but may be unable to reach the member, and so may this voter.
        if let Wish::Announce(entry) = &wish
            && let Some(holder) = ledger.named(&entry.name).filter(|holder| holder.id != entry.id)
            && self.is_still_running(holder, &entry.address).await
        {
            return Answer::Refused(format!("{} still answers", holder.name));
        }
        self.agenda.borrow_mut().petition(from, wish, self.now());
        self.agenda_grew.notify();
        self.await_epoch_after(from.stamp.number, WISH_HELD).await;
        Answer::Noted
    }

    /// Whether any voter can reach the member, whose name is wanted by a node at the address `claimant`.
    async fn is_still_running(self: &Rc<Self>, member: &Member, claimant: &Address) -> bool {
        let (ledger, address) = (self.ledger(), self.address_of(member));
        let is_other = |voter: &&Member| voter.id != member.id && voter.id != self.identity.node;
        let others = ledger.voters.iter().filter_map(|&voter| ledger.member(voter)).filter(is_other);
        // Where the claimant has the member's own address, nobody else would find any more there.
        let relays = others.filter(|_| address != *claimant).map(|voter| Some(self.address_of(voter)));
        let greet = async |relay: Option<Address>| match relay {
            Some(relay) => self.greet_by_way_of(&relay, &address).await,
            None => self.greet(&address).await.ok(),
        };
        let answers: FuturesUnordered<_> = relays.chain([None]).map(greet).collect();
        answers.any(|peer| std::future::ready(peer.is_some_and(|peer| peer.node == member.id))).await
    }

    /// Leaves the floor to others for a while.
    pub fn stand_back(&self, round: u64) {
        let pause = self.env.rt.jitter(BACK_OFF_PER_ROUND * round.clamp(1, BACK_OFF_ROUNDS_MAX) as u32);
        let mut agenda = self.agenda.borrow_mut();
        agenda.quiet_until = agenda.slow_round_until.max(self.now() + pause + self.slack());
    }

    /// A rival would only make the slow voter start its sync again. The pause lasts until the step's next repeat.
    pub fn leave_floor_to_slow_round(&self) {
        let mut agenda = self.agenda.borrow_mut();
        agenda.slow_round_until = self.now() + SYNC_TIMEOUT + CALL_LIMIT;
        agenda.quiet_until = agenda.slow_round_until;
    }

    /// Runs a round whenever there is something to decide, and it is this voter's turn.
    pub async fn chair(self: Rc<Self>) {
        let rt = &self.env.rt;
        let (mut epoch, mut outbid) = (0, Ballot::default());
        loop {
            let ledger = self.ledger();
            if !self.is_voter(&ledger) {
                self.agenda_grew.notified().await;
                continue;
            }
            if !self.is_my_turn(&ledger) {
                self.rest().await;
                continue;
            }
            if epoch != ledger.number {
                (epoch, outbid) = (ledger.number, Ballot::default());
            }
            let (id, order) =
                self.agenda.borrow().next_order(&ledger).map(|(id, it)| (id, it.clone())).unzip();
            let draft = |met: &[_]| {
                let mut agenda = self.agenda.borrow_mut();
                id.inspect(|&id| agenda.renew_order(id, rt.now()));
                agenda.propose(&ledger, rt.now(), met).delta
            };
            // A round may wait seconds for calls that were lost, while the next epoch's wishes come here.
            let overtaken = async {
                self.changed.until(|| (self.ledger().number > ledger.number).then_some(())).await;
                Err(RoundError::Overtaken)
            };
            match race(Round::new(&self, order.as_ref()).run(outbid, draft), overtaken).await {
                Ok(delta) => {
                    log_decision(&ledger, &delta);
                    self.advance([delta]);
                    // This node's release lacks the format of what was decided.
                    if self.ledger().number == ledger.number {
                        self.stand_back(BACK_OFF_ROUNDS_MAX);
                    }
                }
                Err(_) if self.ledger().number > ledger.number => {}
                Err(RoundError::Outbid(ballot)) => {
                    outbid = ballot;
                    self.stand_back(ballot.round);
                }
                Err(error) => {
                    tracing::debug!(epoch, ?error, "no decision");
                    self.agenda.borrow_mut().doubt_reports();
                    self.stand_back(0);
                }
            }
        }
    }

    fn is_my_turn(self: &Rc<Self>, ledger: &Rc<Ledger>) -> bool {
        let (mut agenda, now) = (self.agenda.borrow_mut(), self.now());
        agenda.slack = self.timeout_slack();
        if let Some(watchers) = agenda.take_roll_call(ledger, now) {
            self.env.rt.spawn(self.clone().call_watchers(ledger.clone(), watchers));
        }
        // A proposal that this voter accepted may have been decided, and nobody else may know of it.
        if !agenda.propose(ledger, now, &[]).is_due && self.acceptor.borrow().accepted.is_none() {
            agenda.pending_since = None;
            return false;
        }
        let since = *agenda.pending_since.get_or_insert(now);
        now >= agenda.quiet_until
            && now - since >= (TURN + self.slack()) * agenda.rank(ledger, self.identity.node)
    }

    /// Waits until it is worth looking at the agenda again.
    async fn rest(&self) {
        let rt = &self.env.rt;
        let busy = !self.agenda.borrow().is_quiet() || self.agenda.borrow().pending_since.is_some();
        if busy {
            // Each look drafts an epoch from all the wishes, with CPU that their senders are waiting for.
            rt.sleep(LOOK_EVERY + self.timeout_slack() / 8).await;
        } else if self.agenda.borrow().downtime.has_nodes_down() {
            let _ = rt.timeout(LOOK_EVERY_WHEN_QUIET, self.agenda_grew.notified()).await;
        } else {
            self.agenda_grew.notified().await;
        }
    }

    async fn call_watchers(self: Rc<Self>, ledger: Rc<Ledger>, mut watchers: BTreeSet<NodeId>) {
        let present =
            self.roll_call(watchers.iter().chain(&ledger.voters).copied().collect::<BTreeSet<_>>()).await;
        // On the small side of a partition, the healthy would be the ones who seem absent.
        let voters = ledger.voters.iter().filter(|voter| present.contains(voter)).count();
        if voters > ledger.voters.len() / 2 && self.ledger().number == ledger.number {
            watchers.retain(|watcher| !present.contains(watcher));
            self.agenda.borrow_mut().note_absent(watchers, self.now());
        }
    }
}

fn log_decision(before: &Ledger, delta: &Delta) {
    let names = |state| {
        let changed = delta.members.iter().filter(|member| member.state == state);
        changed.map(|member| member.name.as_str()).collect::<Vec<_>>().join(",")
    };
    let [up, down, out] = [State::Up, State::Down, State::Out].map(names);
    tracing::info!(epoch = delta.number, up, down, out, "the voters agreed on an epoch");
    for member in delta.members.iter().filter(|member| before.is_up(member.id)) {
        member.sickness.inspect(|sickness| tracing::warn!("{} is marked down: {sickness}", member.name));
    }
    if delta.mass_failure && !before.mass_failure {
        tracing::warn!("so many hosts are down that re-copying is suspended");
    }
}
