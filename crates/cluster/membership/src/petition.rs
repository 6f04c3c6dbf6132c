//! What every node tells the voters: how its own entry should read, and whom it suspects.
//!
//! Voters keep none of this for long, so it is repeated until the epoch makes it needless.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_epoch::{Member, Sickness, State};
use tokio::sync::mpsc;

use crate::chair::WISH_HELD;
use crate::heartbeats::{Beats, Hint};
use crate::ledger::Ledger;
use crate::node::{CALL_LIMIT, Node, Rival};
use crate::wire::{Answer, Ask, Suspects, Wish};

const RETRY: Duration = Duration::from_millis(200);
/// Of two epochs with one number, the one with the lower hash gives the other this long to move on.
const RIVAL_HEAD_START: Duration = Duration::from_secs(5);
/// A node that hears nobody looks for its cluster once in this many heartbeats.
const SEARCH_EVERY: u64 = 4;
/// How long the voters get to record a new address, before the node tells everybody itself, and again.
const ANNOUNCE_PAUSE: Duration = Duration::from_secs(3);
const GREETINGS_AT_ONCE: usize = 32;

impl Node {
    /// Puts `wish` to one voter, and waits a moment for its effect. Gives the reason if it is refused.
    ///
    /// Everybody begins with the same voter, so that wishes made together share an epoch.
    pub async fn wish(self: &Rc<Self>, wish: Wish, turn: usize) -> Option<String> {
        let ledger = self.ledger();
        let voter = ledger.member(ledger.voters[turn % ledger.voters.len()]).expect("voters are members");
        let limit = WISH_HELD + CALL_LIMIT / 2 + self.timeout_slack();
        match self.ask(&self.address_of(voter), Ask::Wish(wish), limit).await.map(|reply| reply.body) {
            Ok(Answer::Refused(reason)) => return Some(reason),
            Ok(Answer::Noted) => {}
            _ if turn >= ledger.voters.len() => self.search(),
            _ => {}
        }
        self.await_epoch_after(ledger.number, RETRY + self.timeout_slack() / 2).await;
        None
    }

    /// Whom to ask after a wish made in the epoch `before`. A new epoch that changes no member doesn't
    /// show that the first voter can get anything decided: another may be making them without the wish.
    pub fn next_turn(&self, before: &Ledger, turn: usize) -> usize {
        let ledger = self.ledger();
        let are_gateways_alike = !self.config.gateway_only || ledger.gateways == before.gateways;
        if ledger.members == before.members && are_gateways_alike { turn + 1 } else { 0 }
    }

    /// Greets a random join address or member, which may know a newer epoch, or where the voters went.
    fn search(self: &Rc<Self>) {
        let (ledger, draw) = (self.ledger(), self.env.rt.random() as usize);
        let address = match &self.config.join[..] {
            join if !join.is_empty() && draw.is_multiple_of(2) => join[draw / 2 % join.len()].clone(),
            _ => self.address_of(&ledger.members[draw / 2 % ledger.members.len()]),
        };
        let node = self.clone();
        self.env.rt.spawn(async move { drop(node.greet(&address).await) });
    }

    /// This node's entry as it ought to read, if it doesn't.
    fn correction(&self, ledger: &Ledger) -> Option<Member> {
        let Some(listed) = ledger.member(self.identity.node) else {
            // It may have been admitted only by an epoch that a rival has outrun. Taking the name from a node
            // that is up would start a tug of war.
            let taken = ledger.named(&self.config.name).is_some_and(|other| other.state == State::Up);
            let barred = taken || ledger.is_former(self.identity.node);
            return (!barred).then(|| self.entry(State::Up));
        };
        let is_still_blocked =
            listed.sickness == Some(Sickness::Network) && !self.links.borrow().are_mended();
        // Nobody waits for a gateway's drive.
        let is_fit = self.fit.get() || self.config.gateway_only;
        let (state, sickness) = match listed.state {
            State::Up if !is_fit => (State::Down, Some(Sickness::Drive)),
            state if !is_fit => (state, Some(Sickness::Drive)),
            _ if self.may_be_up(ledger) && !is_still_blocked => (State::Up, None),
            state => (state, listed.sickness),
        };
        let has_restarted =
            listed.life != self.identity.life || listed.voter_incarnation != self.saver.incarnation();
        let has_changed = (listed.state, listed.sickness) != (state, sickness);
        (has_restarted || has_changed).then(|| Member { sickness, ..self.entry(state) })
    }

    fn may_be_up(&self, ledger: &Ledger) -> bool {
        let findings = self.findings.borrow();
        let is_up = ledger.is_up(self.identity.node);
        let is_served =
            || self.probation.borrow().is_served(ledger, findings.prompt_beats, self.config.repair_after);
        findings.well_heard && (is_up || is_served())
    }

    fn must_outrun_rival(&self, ledger: &Ledger) -> bool {
        let must =
            |rival: Rival| ledger.stamp().hash > rival.hash || self.now() - rival.since > RIVAL_HEAD_START;
        self.rival.get().is_some_and(must)
    }

    /// Keeps asking the voters for whatever this node needs of the next epoch.
    pub async fn petition(self: Rc<Self>) {
        let mut turn = 0;
        loop {
            let ledger = self.ledger();
            if let Err(error) = self.check_names(&ledger).and(self.check_release_with_voters()) {
                return self.env.rt.halt(&error.to_string()).await;
            }
            let wish = match self.correction(&ledger) {
                // The voters may know that name to be a member's that has joined since this node's epoch.
                Some(entry) => {
                    Wish::Announce(Member { name: self.unused_name.clone().unwrap_or(entry.name), ..entry })
                }
                None if self.must_outrun_rival(&ledger) => Wish::Advance,
                None => {
                    turn = 0;
                    self.changed.notified().await;
                    continue;
                }
            };
            if turn == 0 && ledger.member(self.identity.node).is_some_and(|it| it.state == State::Down) {
                // The wish goes to one voter, but any of them may be about to mark this node out.
                let (node, voters) = (self.clone(), ledger.voters.clone());
                self.env.rt.spawn(async move { drop(node.roll_call(voters).await) });
            }
            if let Some(address) = self.namesake(&ledger).await {
                // Both would serve the exports that are reserved at this name, and take them from each other.
                if ledger.member(self.identity.node).is_some() {
                    let reason = format!("this node is now running at {address}, on a copy of its folder");
                    return self.env.rt.halt(&reason).await;
                }
                self.env.rt.sleep(CALL_LIMIT).await;
            } else if self.ledger().number == ledger.number {
                if self.wish(wish, turn).await.is_some() {
                    self.env.rt.sleep(CALL_LIMIT).await;
                }
                turn = self.next_turn(&ledger, turn);
            }
        }
    }

    /// While agreement is halted, being met is the only way for a node that has moved to be found.
    pub async fn announce_address(self: Rc<Self>) {
        loop {
            self.env.rt.sleep(ANNOUNCE_PAUSE).await;
            let (ledger, me) = (self.ledger(), self.identity.node);
            if ledger.member(me).is_none_or(|listed| listed.address == self.config.address) {
                return;
            }
            let others = ledger.members.iter().filter(|member| member.id != me && member.state != State::Out);
            let greet = async |member| drop(self.greet(&self.address_of(member)).await);
            stream::iter(others).for_each_concurrent(GREETINGS_AT_ONCE, greet).await;
        }
    }

    pub async fn follow_hints(self: Rc<Self>, mut hints: mpsc::Receiver<Hint>) {
        while let Some(Hint { epoch, from }) = hints.recv().await {
            self.heard_of(epoch, &from);
        }
    }

    /// Acts on what the heartbeats saw at each beat.
    pub async fn report_findings(self: Rc<Self>, mut inbox: Beats) {
        let (mut serial, mut reported) = (0, Suspects::default());
        while let Some(findings) = inbox.next(self.timeout_slack()).await {
            serial += 1;
            let (ledger, before) = (self.ledger(), self.findings.replace(findings.clone()));
            if let Some(rival) = findings.rival.filter(|rival| rival.number == ledger.number)
                && self.rival.get().is_none()
            {
                tracing::error!(
                    epoch = rival.number,
                    "two epochs have one number; a new one will replace both"
                );
                self.rival.set(Some(Rival { hash: rival.hash, since: self.now() }));
            }
            let is_down = !ledger.is_up(self.identity.node);
            if findings.well_heard != before.well_heard || is_down || self.rival.get().is_some() {
                self.changed.notify();
            }
            if findings.deaf && serial % SEARCH_EVERY == 0 {
                self.search();
            }
            let suspects = Suspects { silent: findings.suspects, blocked: self.links.borrow().suspects() };
            if self.config.gateway_only || (suspects == Suspects::default() && reported == suspects) {
                continue;
            }
            reported = suspects;
            // Every voter is told, so that losing one of them doesn't delay the verdict.
            for voter in ledger.voters.iter().filter_map(|&id| ledger.member(id)) {
                let report = Ask::Report { seen: findings.epoch, serial, suspects: reported.clone() };
                let (node, address) = (self.clone(), self.address_of(voter));
                self.env.rt.spawn(async move { drop(node.ask(&address, report, CALL_LIMIT).await) });
            }
        }
    }
}
