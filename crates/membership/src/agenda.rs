//! What a voter has been told and has seen, and the next epoch that follows from it.
//!
//! None of this is agreed or stored. The clocks for going out and for flapping run on every node from
//! the epochs that it sees, so a newly seated voter has them too; a restart only makes them later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_epoch::{Member, State};
use kelpie_types::{Life, NodeId};

use crate::draft::Draft;
use crate::ledger::{Delta, Ledger};
use crate::quorum::majority;
use crate::verdict::{self, Accusations};
use crate::wire::{Sender, Wish};

const REPORT_KEPT: Duration = Duration::from_millis(1500);
const WISH_KEPT: Duration = Duration::from_secs(4);
/// Watchers of nodes that failed together report within one heartbeat of each other.
const SETTLE: Duration = Duration::from_millis(600);
/// How long accusations may stay inconclusive before the other watchers are called.
const ROLL_CALL_AFTER: Duration = Duration::from_millis(1500);
const ROLL_CALL_KEPT: Duration = Duration::from_secs(4);
/// A node that went down more often than `FALLS_FREE` in this time is flapping.
const FALLS_KEPT: Duration = Duration::from_secs(180);
const FALLS_FREE: usize = 3;
const PENALTY_MAX: Duration = Duration::from_secs(20);
/// A node that is down but answers has this much longer to get itself marked up, before it goes out.
const REPRIEVE: Duration = Duration::from_secs(5);
/// Every epoch costs every node work, so a large cluster gathers announcements for longer.
const GATHER_PER_MEMBER: Duration = Duration::from_millis(2);

struct Report {
    life: Life,
    serial: u64,
    seen: u64,
    suspects: Vec<NodeId>,
    at: Instant,
}

struct Petition {
    seen: u64,
    wish: Wish,
    at: Instant,
}

#[derive(Default)]
pub struct Agenda {
    repair_after: Duration,
    epoch_since: Instant,
    reports: BTreeMap<NodeId, Report>,
    /// By sender and, for orders, their id.
    petitions: BTreeMap<(NodeId, Option<u64>), Petition>,
    condemned_since: Option<Instant>,
    inconclusive_since: Option<Instant>,
    absent: BTreeSet<NodeId>,
    roll_called: Instant,
    /// For each node that is down, when its wait for going out began.
    down: BTreeMap<NodeId, Instant>,
    /// When those of them that answer were last heard from.
    met: BTreeMap<NodeId, Instant>,
    /// When each node was lately seen to go down.
    falls: BTreeMap<NodeId, Vec<Instant>>,
    was_mass_failure: bool,
    in_maintenance: BTreeSet<NodeId>,
    /// Since when there has been something to propose in this epoch.
    pub pending_since: Option<Instant>,
    /// Another voter is proposing, or this one has just failed to.
    pub quiet_until: Instant,
}

impl Agenda {
    pub fn new(repair_after: Duration) -> Self {
        Self { repair_after, ..Self::default() }
    }

    /// Takes note of a new epoch.
    pub fn follow(&mut self, ledger: &Ledger, now: Instant) {
        let before = std::mem::take(&mut self.down);
        let planned = std::mem::take(&mut self.in_maintenance);
        for member in ledger.members.iter().filter(|member| member.state == State::Down) {
            let since = before.get(&member.id).copied();
            if since.is_none() && !member.maintenance {
                self.falls.entry(member.id).or_default().push(now);
            }
            // The wait starts afresh when a reason for suspending it ends.
            let suspended = self.was_mass_failure || planned.contains(&member.id);
            self.down.insert(member.id, since.filter(|_| !suspended).unwrap_or(now));
            self.in_maintenance.extend(member.maintenance.then_some(member.id));
        }
        self.met.retain(|node, _| self.down.contains_key(node));
        self.falls.retain(|_, falls| {
            falls.retain(|&at| now - at < FALLS_KEPT);
            !falls.is_empty()
        });
        self.was_mass_failure = ledger.mass_failure;
        self.absent.clear();
        self.expire(now);
        (self.epoch_since, self.quiet_until) = (now, now);
        (self.pending_since, self.inconclusive_since) = (None, None);
    }

    pub fn report(&mut self, from: &Sender, seen: u64, serial: u64, suspects: Vec<NodeId>, at: Instant) {
        if self.reports.get(&from.node).is_none_or(|last| last.life != from.life || last.serial < serial) {
            self.reports.insert(from.node, Report { life: from.life, serial, seen, suspects, at });
        }
    }

    pub fn petition(&mut self, from: &Sender, wish: Wish, at: Instant) {
        let order = if let Wish::Order { id, .. } = wish { Some(id) } else { None };
        self.petitions.insert((from.node, order), Petition { seen: from.stamp.number, wish, at });
    }

    pub fn meet(&mut self, node: NodeId, now: Instant) {
        if self.down.contains_key(&node) {
            self.met.insert(node, now);
        }
    }

    fn expire(&mut self, now: Instant) {
        self.reports.retain(|_, report| now - report.at < REPORT_KEPT);
        self.petitions.retain(|_, petition| now - petition.at < WISH_KEPT);
        if now - self.roll_called > ROLL_CALL_KEPT {
            self.absent.clear();
        }
    }

    /// Whether nobody is asking for anything.
    pub fn is_quiet(&self) -> bool {
        self.reports.is_empty() && self.petitions.is_empty()
    }

    pub fn has_nodes_down(&self) -> bool {
        !self.down.is_empty()
    }

    fn accusations(&self, ledger: &Ledger) -> Accusations {
        let mut accusations = Accusations::new();
        for (&accuser, report) in self.reports.iter().filter(|(id, _)| ledger.member(**id).is_some()) {
            for &suspect in &report.suspects {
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

    /// Whether `node` has flapped, and must stay down a little longer.
    fn is_penalised(&self, node: NodeId, now: Instant) -> bool {
        let falls = self.falls.get(&node).map_or(&[][..], Vec::as_slice);
        let excess = falls.len().saturating_sub(FALLS_FREE).min(8);
        let penalty = Duration::from_secs(1 << excess).min(PENALTY_MAX);
        excess > 0 && falls.last().is_some_and(|&last| now - last < penalty)
    }

    fn announce(&self, draft: &mut Draft, ledger: &Ledger, entry: &Member, seen: u64, now: Instant) {
        let namesake = draft.named(&entry.name).map(|member| member.id);
        let stale = |node| draft.has_touched(node) || ledger.changed(node) > seen;
        if stale(entry.id) || namesake.is_some_and(stale) || ledger.removed.contains(&entry.id) {
            return;
        }
        let state = match (ledger.member(entry.id).map(|listed| listed.state), entry.state) {
            (Some(State::Up), State::Down) if !draft.can_spare(entry.id) => State::Up,
            // One that is out has waited already, and the voters may be short of its seat.
            (Some(State::Down), State::Up) if self.is_penalised(entry.id, now) => State::Down,
            (_, wanted) => wanted,
        };
        draft.admit(Member { state, ..entry.clone() });
    }

    /// The next epoch, and whether there is reason to propose it now.
    ///
    /// Nobody goes out unless a majority of the voters is `trusted`. Going out can shrink the set of
    /// voters, and the ones that are left might be those that lost their folders.
    pub fn propose(&mut self, ledger: &Ledger, now: Instant, trusted: bool) -> (Delta, bool) {
        self.expire(now);
        let mut draft = Draft::new(ledger);
        let (mut ordered, mut advance) = (false, false);
        for Petition { seen, wish, .. } in self.petitions.values() {
            match wish {
                Wish::Announce(entry) => self.announce(&mut draft, ledger, entry, *seen, now),
                Wish::Advance => advance |= *seen == ledger.number,
                Wish::Order { .. } => {}
            }
        }
        for Petition { seen, wish, .. } in self.petitions.values() {
            // One order to an epoch, and none made before the last: a late repeat must not undo it.
            if let Wish::Order { id, request } = wish
                && !ordered
                && *seen >= ledger.last_order()
                && !ledger.has_receipt(*id)
            {
                ordered = draft.order(*id, request).is_ok();
            }
        }
        let gathered = now - self.epoch_since >= GATHER_PER_MEMBER * ledger.members.len() as u32;
        let mut due = ordered || advance || (gathered && !draft.is_empty());

        let accusations = self.accusations(ledger);
        let condemned = verdict::judge(ledger, &accusations, &self.absent).condemned;
        if condemned.is_empty() {
            self.condemned_since = None;
        } else if now - *self.condemned_since.get_or_insert(now) >= SETTLE {
            // A node that has just announced itself is alive, whatever was true of its last life.
            let silent: Vec<_> = condemned.into_iter().filter(|&node| !draft.has_touched(node)).collect();
            silent.into_iter().for_each(|node| draft.set_state(node, State::Down));
            due = true;
        }

        // A voter that is down may be back, and be all that keeps a majority answering.
        let is_needed = |node: NodeId| {
            let others = || ledger.voters.iter().filter(|&&voter| voter != node);
            let sound = others().filter(|&voter| !accusations.contains_key(voter)).count();
            ledger.voters.contains(&node) && sound < majority(others().count())
        };
        let overdue = self.down.iter().filter(|&(node, &since)| {
            let answers = self.met.get(node).is_some_and(|&at| now - at < REPRIEVE);
            now - since >= self.repair_after + if answers { REPRIEVE } else { Duration::ZERO }
        });
        for &node in overdue.map(|(node, _)| node).filter(|node| !self.in_maintenance.contains(node)) {
            let may_go = trusted && !ledger.mass_failure && !is_needed(node);
            if may_go && !draft.has_touched(node) && draft.can_replace(node) {
                draft.set_state(node, State::Out);
                due = true;
            }
        }
        (draft.finish(|node| accusations.contains_key(&node)), due)
    }
}
