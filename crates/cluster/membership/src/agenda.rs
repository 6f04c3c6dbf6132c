//! What a voter has been told and has seen, and the next epoch that follows from it.
//!
//! None of this is agreed or stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kelpie_env::{Address, Instant};
use kelpie_epoch::{Member, Release, Sickness, State};
use kelpie_types::{Incarnation, Life, NodeId};

use crate::Request;
use crate::downtime::Downtime;
use crate::draft::Draft;
use crate::ledger::{Delta, Ledger};
use crate::quorum::QUORUM;
use crate::roles::check_role;
use crate::verdict::{self, Accusations};
use crate::wire::{Sender, Suspects, Wish};

const REPORT_KEPT: Duration = Duration::from_millis(1500);
const WISH_KEPT: Duration = Duration::from_secs(4);
/// Watchers of nodes that failed together report within one heartbeat of each other.
const SETTLE: Duration = Duration::from_millis(600);
/// How long accusations may stay inconclusive before the other watchers are called.
const ROLL_CALL_AFTER: Duration = Duration::from_millis(1500);
const ROLL_CALL_KEPT: Duration = Duration::from_secs(4);
/// Every epoch costs every node work, so a large cluster gathers announcements for longer.
const GATHER_PER_MEMBER: Duration = Duration::from_millis(2);

/// An epoch with newcomers costs far more, since data moves, and some of it would move again for the next. So those
/// that come soon after one wait, and share an epoch: for 6.5 s among 150 members. Nothing else waits for them.
const JOIN_PAUSE_PER_MEMBER: Duration = Duration::from_millis(50);
const JOIN_PAUSE_MAX: Duration = Duration::from_secs(10);
/// A cluster of so many has no such pause.
const FEW_MEMBERS: usize = 20;

struct Report {
    life: Life,
    serial: u64,
    seen: u64,
    suspects: Suspects,
    at: Instant,
}

struct Petition {
    seen: u64,
    wish: Wish,
    release: Release,
    at: Instant,
}

pub struct NextEpoch {
    pub delta: Delta,
    /// There is reason to propose it now.
    pub is_due: bool,
}

#[derive(Default)]
pub struct Agenda {
    pub downtime: Downtime,
    epoch_since: Instant,
    members: usize,
    /// Newcomers alone are no reason for an epoch before this.
    next_join_at: Instant,
    reports: BTreeMap<NodeId, Report>,
    /// By sender and, for orders, their id.
    petitions: BTreeMap<(NodeId, Option<u64>), Petition>,
    /// Since when the reports have condemned somebody.
    condemned_since: Option<Instant>,
    /// Since when a verdict has been waiting for watchers that say nothing.
    inconclusive_since: Option<Instant>,
    /// The watchers that didn't answer the last roll call.
    absent: BTreeSet<NodeId>,
    roll_called: Instant,
    /// Since when there has been something to propose in this epoch.
    pub pending_since: Option<Instant>,
    /// Another voter is proposing, or this one has just failed to.
    pub quiet_until: Instant,
    /// The same, while another's round waits for a slow drive. No shorter pause replaces this one.
    pub slow_round_until: Instant,
    /// Nodes repeat their announcements this much more slowly, in congestion.
    pub slack: Duration,
}

impl Agenda {
    pub fn new(repair_after: Duration) -> Self {
        Self { downtime: Downtime::new(repair_after), ..Self::default() }
    }

    /// Takes note of a new epoch.
    pub fn follow(&mut self, ledger: &Ledger, now: Instant) {
        self.downtime.follow(ledger, now);
        if std::mem::replace(&mut self.members, ledger.members.len()) < self.members {
            let pause = JOIN_PAUSE_PER_MEMBER * self.members.saturating_sub(FEW_MEMBERS) as u32;
            self.next_join_at = now + pause.min(JOIN_PAUSE_MAX);
        }
        self.absent.clear();
        self.expire(now);
        (self.epoch_since, self.quiet_until, self.slow_round_until) = (now, now, now);
        (self.pending_since, self.inconclusive_since) = (None, None);
    }

    pub fn report(&mut self, from: &Sender, seen: u64, serial: u64, suspects: Suspects, at: Instant) {
        if self.reports.get(&from.node).is_none_or(|last| last.life != from.life || last.serial < serial) {
            self.reports.insert(from.node, Report { life: from.life, serial, seen, suspects, at });
        }
    }

    pub fn petition(&mut self, from: &Sender, wish: Wish, at: Instant) {
        let order = if let Wish::Order { id, .. } = wish { Some(id) } else { None };
        let petition = Petition { seen: from.stamp.number, wish, release: from.release.clone(), at };
        self.petitions.insert((from.node, order), petition);
    }

    /// A round that began with this order has been so slow that its sender may have stopped asking.
    pub fn renew_order(&mut self, id: u64, now: Instant) {
        let orders = self.petitions.iter_mut().filter(|((_, order), _)| *order == Some(id));
        orders.for_each(|(_, petition)| petition.at = now);
    }

    fn expire(&mut self, now: Instant) {
        self.reports.retain(|_, report| now - report.at < REPORT_KEPT);
        self.petitions.retain(|_, petition| match petition.wish {
            Wish::Announce(_) => now - petition.at < WISH_KEPT + self.slack,
            Wish::Advance | Wish::Order { .. } => now - petition.at < WISH_KEPT,
        });
        if now - self.roll_called > ROLL_CALL_KEPT {
            self.absent.clear();
        }
    }

    /// Whether nobody is asking for anything.
    pub fn is_quiet(&self) -> bool {
        self.reports.is_empty() && self.petitions.is_empty()
    }

    fn accusations(&self, ledger: &Ledger) -> Accusations {
        self.accusations_of(ledger, |suspects| [&suspects.silent[..], &suspects.blocked].concat())
    }

    fn accusations_of(&self, ledger: &Ledger, accused: fn(&Suspects) -> Vec<NodeId>) -> Accusations {
        let mut accusations = Accusations::new();
        for (&accuser, report) in self.reports.iter().filter(|(id, _)| ledger.storage_member(**id).is_some())
        {
            for suspect in accused(&report.suspects) {
                if ledger.is_up(suspect) && report.seen >= ledger.changed(suspect) {
                    accusations.entry(suspect).or_default().insert(accuser);
                }
            }
        }
        accusations
    }

    /// The voters that are ahead of `me` in line to propose, and seem able to.
    pub fn rank(&self, ledger: &Ledger, me: NodeId) -> u32 {
        let accusations = self.accusations(ledger);
        let ahead = ledger.voters.iter().take_while(|&&voter| voter != me);
        ahead.filter(|&&voter| ledger.is_up(voter) && !accusations.contains_key(&voter)).count() as u32
    }

    /// The watchers to call, if their silence has been holding up a verdict.
    pub fn take_roll_call(&mut self, ledger: &Ledger, now: Instant) -> Option<BTreeSet<NodeId>> {
        let reticent = verdict::judge(ledger, &self.accusations(ledger), &self.absent).reticent;
        if reticent.is_empty() {
            self.inconclusive_since = None;
            return None;
        }
        if now - *self.inconclusive_since.get_or_insert(now) < ROLL_CALL_AFTER {
            return None;
        }
        self.inconclusive_since = None;
        Some(reticent)
    }

    pub fn note_absent(&mut self, absent: BTreeSet<NodeId>, now: Instant) {
        (self.absent, self.roll_called) = (absent, now);
    }

    /// This voter is cut off, so what it has been told may be one side of a partition.
    pub fn doubt_reports(&mut self) {
        self.condemned_since = None;
    }

    fn announce(
        &self,
        draft: &mut Draft,
        ledger: &Ledger,
        entry: &Member,
        petition: &Petition,
        now: Instant,
    ) {
        let namesake = draft.named(&entry.name).map(|member| member.id);
        let stale = |node| draft.has_touched(node) || ledger.changed(node) > petition.seen;
        if stale(entry.id) || namesake.is_some_and(stale) || ledger.is_former(entry.id) {
            return;
        }
        // Its own epoch may be too old to show it the mistake.
        if ledger.name_if_usurping(entry.id, &entry.name).is_some() {
            return;
        }
        if draft.must_keep_waiting(entry) || check_role(ledger, entry).is_err() {
            return;
        }
        let state = match (ledger.member(entry.id).map(|listed| listed.state), entry.state) {
            (Some(State::Up), State::Down) if !draft.can_spare(entry.id) => State::Up,
            // One that is out has waited already, and the voters may be short of its seat.
            (Some(State::Down), State::Up) if self.downtime.is_penalised(entry.id, now) => State::Down,
            (_, wanted) => wanted,
        };
        let sickness = if state == entry.state { entry.sickness } else { ledger.sickness(entry.id) };
        // A member keeps its name.
        let name = ledger.member(entry.id).unwrap_or(entry).name.clone();
        draft.admit(Member { name, state, sickness, ..entry.clone() });
        draft.set_release(entry.id, &petition.release);
    }

    /// Where another folder has asked for this member's name.
    pub fn claimant(&self, member: &Member) -> Option<Address> {
        self.petitions.values().find_map(|petition| match &petition.wish {
            Wish::Announce(it) if it.name == member.name && it.id != member.id => Some(it.address.clone()),
            _ => None,
        })
    }

    /// Where the nodes are that have asked to be listed.
    pub fn applicants(&self) -> impl Iterator<Item = Address> {
        self.petitions.values().filter_map(|petition| match &petition.wish {
            Wish::Announce(entry) => Some(entry.address.clone()),
            Wish::Order { .. } | Wish::Advance => None,
        })
    }

    /// The order to carry out next. One that speaks for voters goes first, since they may need it to decide.
    ///
    /// There is one order to an epoch, and none made before the last: a late repeat must not undo it.
    pub fn next_order(&self, ledger: &Ledger) -> Option<(u64, &Request)> {
        let orders = self.petitions.values().filter_map(|Petition { seen, wish, .. }| match wish {
            Wish::Order { id, request } if *seen >= ledger.last_order() => Some((*id, request)),
            _ => None,
        });
        let is_valid = |&(id, request): &(u64, &Request)| {
            !ledger.has_receipt(id) && Draft::new(ledger).order(id, request).is_ok()
        };
        orders.filter(is_valid).min_by_key(|(_, request)| !request.speaks_for_voters())
    }

    /// The next epoch. It seats the incarnations in which voters were `met`, so that it won't need everybody too.
    pub fn propose(&mut self, ledger: &Ledger, now: Instant, met: &[(NodeId, Incarnation)]) -> NextEpoch {
        self.expire(now);
        // A voter that is back on its own folder mustn't be replaced, by its own vote, with one that asked in its absence.
        let is_met = |member: &Member| met.iter().any(|&(voter, _)| voter == member.id);
        self.petitions.retain(|_, petition| match &petition.wish {
            Wish::Announce(entry) => {
                !ledger.named(&entry.name).is_some_and(|it| it.id != entry.id && is_met(it))
            }
            Wish::Advance | Wish::Order { .. } => true,
        });
        let (mut draft, accusations) = (Draft::new(ledger), self.accusations(ledger));
        let mut is_due = self.grant_wishes(&mut draft, ledger, now);
        is_due |= self.mark_down(&mut draft, ledger, &accusations, now);
        if !ledger.mass_failure {
            is_due |= self.mark_out(&mut draft, ledger, &accusations, now);
        }
        for &(voter, incarnation) in met {
            if !draft.has_touched(voter) {
                draft.set_voter_incarnation(voter, incarnation);
            }
        }
        NextEpoch { delta: draft.finish(|node| accusations.contains_key(&node)), is_due }
    }

    /// Like the two below, it says whether what it found calls for an epoch now.
    fn grant_wishes(&self, draft: &mut Draft, ledger: &Ledger, now: Instant) -> bool {
        let ordered = self.next_order(ledger).is_some_and(|(id, request)| draft.order(id, request).is_ok());
        let (mut advance, mut changes_member) = (false, false);
        let (mut changes_storage, mut changes_gateway) = (false, false);
        for petition in self.petitions.values() {
            match &petition.wish {
                Wish::Announce(entry) => {
                    self.announce(draft, ledger, entry, petition, now);
                    if entry.is_gateway_only() {
                        changes_gateway |= draft.has_touched(entry.id);
                    } else if draft.has_touched(entry.id) {
                        changes_storage = true;
                        changes_member |= ledger.named(&entry.name).is_some();
                    }
                }
                Wish::Advance => advance |= petition.seen == ledger.number,
                Wish::Order { .. } => {}
            }
        }
        let gathered = now - self.epoch_since >= GATHER_PER_MEMBER * ledger.members.len() as u32;
        let may_wait = !changes_member && now < self.next_join_at;
        ordered
            || advance
            || (changes_storage && gathered && !may_wait)
            || (changes_gateway && self.is_batch_of_gateways_due(ledger, now))
    }

    /// No data waits for an epoch that changes only gateways, so those come the more seldom the more there are.
    fn is_batch_of_gateways_due(&self, ledger: &Ledger, now: Instant) -> bool {
        now - self.epoch_since >= GATHER_PER_MEMBER * ledger.node_count() as u32
    }

    fn mark_down(
        &mut self,
        draft: &mut Draft,
        ledger: &Ledger,
        accusations: &Accusations,
        now: Instant,
    ) -> bool {
        let judge = |accusations| verdict::judge(ledger, accusations, &self.absent).condemned;
        let of_silence = self.accusations_of(ledger, |suspects| suspects.silent.clone());
        let (silent, mut condemned) = (judge(&of_silence), judge(accusations));
        // A node that answers heartbeats, or whose own reports still arrive, may be of some use by way of others.
        // That beats having too few hosts to write.
        let is_gone = |node: &NodeId| silent.contains(node) && !self.reports.contains_key(node);
        condemned.retain(|node| is_gone(node) || draft.can_spare(*node));
        if condemned.is_empty() {
            self.condemned_since = None;
            return false;
        }
        if now - *self.condemned_since.get_or_insert(now) < SETTLE {
            return false;
        }
        let is_due = self.is_batch_of_gateways_due(ledger, now)
            || !condemned.iter().all(|&node| ledger.is_gateway_only(node));
        let (gone, running): (Vec<_>, Vec<_>) = condemned.into_iter().partition(is_gone);
        // A node that has just announced itself is alive, whatever was true of its last life.
        for node in gone {
            if !draft.has_touched(node) {
                draft.set_state(node, State::Down);
            }
        }
        for node in running {
            if draft.has_touched(node) || !draft.can_spare(node) {
                continue;
            }
            match silent.contains(&node) {
                true => draft.set_state(node, State::Down),
                false => draft.mark_sick(node, Sickness::Network),
            }
        }
        is_due
    }

    fn mark_out(&self, draft: &mut Draft, ledger: &Ledger, accusations: &Accusations, now: Instant) -> bool {
        // A voter that is down may be back, and be all that keeps a quorum answering.
        let is_needed = |node: NodeId| {
            let others = || ledger.voters.iter().filter(|&&voter| voter != node);
            // A single accuser shows only a broken link, which votes go round.
            let is_sound = |voter: &&NodeId| accusations.get(voter).is_none_or(|accusers| accusers.len() < 2);
            let sound = others().filter(is_sound).count();
            ledger.voters.contains(&node) && sound < QUORUM.min(others().count())
        };
        let mut any = false;
        for node in self.downtime.overdue(now) {
            if !is_needed(node) && !draft.has_touched(node) && draft.can_replace(node) {
                draft.set_state(node, State::Out);
                any |= !ledger.is_gateway_only(node) || self.is_batch_of_gateways_due(ledger, now);
            }
        }
        any
    }
}
