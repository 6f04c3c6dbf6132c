//! The state that a node's membership tasks share, and its calls in both directions.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Address, Env, Fuse, Instant, NetError, Signal};
use kelpie_epoch::{Identity, Member, State, View};
use kelpie_peers::Congestion;
use kelpie_types::{EpochId, EraId, History, NodeId, codec};
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::acceptor::Acceptor;
use crate::agenda::Agenda;
use crate::anchor::Anchor;
use crate::attendance::Attendance;
use crate::attestation::Attestation;
use crate::eras::Encounters;
use crate::folder::{Record, Saver};
use crate::heartbeats::{Findings, Inbox, Plan};
use crate::ledger::{Delta, Ledger};
use crate::probes::Links;
use crate::relay::{Relaying, Unanswered};
use crate::releases::Refusals;
use crate::rivals::Rivals;
use crate::wire::{Answer, Ask, Envelope, Sender};
use crate::{Config, FileLabel, SERVICE};

/// Long enough to open a connection to a busy peer.
pub const CALL_LIMIT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Joining,
    /// The first epoch exists, but nobody may see it until it is durable.
    Founding,
    Running,
}

/// Another epoch that has the present one's number.
#[derive(Clone, Copy)]
pub struct Rival {
    pub hash: u64,
    /// When this node learnt of it.
    pub since: Instant,
}

pub type Labeller = Box<dyn Fn(&History)>;

pub struct Node {
    pub env: Env,
    pub config: Config,
    pub identity: Identity,
    /// The name that it was started under, if that isn't the member's.
    pub unused_name: Option<String>,
    pub started_on_copy: bool,
    pub started_rolled_back: bool,
    /// The keeper may find that out, once it has read its files.
    pub started_behind_anchor: Cell<bool>,
    pub attestation: Attestation,
    pub attendance: RefCell<Attendance>,
    pub phase: Cell<Phase>,
    pub keeper_incarnation: Cell<kelpie_types::Incarnation>,
    /// The bytes of objects that its drives can hold.
    pub capacity: Cell<u64>,
    pub fit: Cell<bool>,
    pub secrets: RefCell<Option<crate::secrets::LookAtSecrets>>,
    pub token_checks: crate::freshness::Checks,
    /// Notified when the epoch, the findings or `fit` change.
    pub changed: Signal,

    // What the folder keeps.
    pub saver: Saver,
    pub fuse: Fuse,
    /// See [`Membership::set_folder_aside`](crate::Membership::set_folder_aside).
    pub is_folder_aside: Cell<bool>,
    pub anchor: Rc<Anchor>,
    pub ledger: RefCell<Rc<Ledger>>,
    pub acceptor: RefCell<Acceptor>,
    pub abandoned_for: RefCell<Option<Address>>,
    pub invitations: RefCell<Vec<EraId>>,
    pub given_up_in: RefCell<Vec<EpochId>>,

    // For the folder's other files.
    /// As of the last save.
    pub stored: RefCell<History>,
    /// What they named at the start.
    pub files: RefCell<Vec<FileLabel>>,
    pub label: RefCell<Labeller>,

    // For spreading epochs.
    pub views: watch::Sender<Rc<View>>,
    pub bulletins: watch::Sender<crate::Bulletin>,
    /// The latest differences, oldest first, ending at the present epoch.
    pub history: RefCell<VecDeque<Rc<Delta>>>,
    /// No new fetch starts before this, unless the last one ends.
    pub next_fetch: Cell<Instant>,
    /// How many that news has started are under way.
    pub fetches: Cell<u32>,
    pub encounters: RefCell<Encounters>,
    pub rivals: RefCell<Rivals>,
    /// Members met at an address that isn't in the epoch yet. Voters that have all moved need this.
    pub moved: RefCell<BTreeMap<NodeId, Address>>,
    /// The last node of another, established cluster that called.
    pub foreign_caller: Cell<Option<Address>>,
    pub unanswered: RefCell<Unanswered>,
    pub congestion: std::sync::Arc<Congestion<NodeId>>,
    pub has_worked: std::sync::Arc<std::sync::atomic::AtomicBool>,
    pub relaying: RefCell<Relaying>,
    pub refusals: RefCell<Refusals>,

    // To and from the heartbeats.
    pub plan: watch::Sender<Option<Plan>>,
    pub inbox: Cell<Option<Inbox>>,
    pub findings: RefCell<Findings>,
    pub probation: RefCell<crate::probation::Probation>,
    pub links: RefCell<Links>,
    pub rival: Cell<Option<Rival>>,

    // For when this node is a voter.
    pub agenda: RefCell<Agenda>,
    /// Notified when there may be something new to propose.
    pub agenda_grew: Signal,
}

impl Node {
    pub fn now(&self) -> Instant {
        self.env.rt.now()
    }

    /// See [`Congestion`].
    pub fn slack(&self) -> Duration {
        self.congestion.slack(self.now())
    }

    pub fn timeout_slack(&self) -> Duration {
        self.congestion.timeout_slack(self.now())
    }

    pub fn note_work(&self) {
        self.has_worked.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    pub fn ledger(&self) -> Rc<Ledger> {
        self.ledger.borrow().clone()
    }

    pub fn record(&self) -> Record {
        Record {
            node: self.identity.node,
            ledger: self.ledger(),
            acceptor: self.acceptor.borrow().clone(),
            abandoned_for: self.abandoned_for.borrow().clone(),
            invitations: self.invitations.borrow().clone(),
            given_up_in: self.given_up_in.borrow().clone(),
        }
    }

    /// Waits until all that the record has by now is durable, in the folder and in its anchor.
    pub async fn until_remembered(&self) {
        self.saver.settled().await;
        self.anchor.until_copied(self.saver.serial()).await;
    }

    /// This node's entry, as its configuration has it.
    pub fn entry(&self, state: State) -> Member {
        let (weight, auto_weight) = match self.config.gateway_only {
            true => (0, 0),
            false => (self.config.weight, kelpie_epoch::initial_weight(self.capacity.get())),
        };
        Member {
            id: self.identity.node,
            life: self.identity.life,
            voter_incarnation: self.saver.incarnation(),
            keeper_incarnation: self.keeper_incarnation.get(),
            name: self.config.name.clone(),
            address: self.config.address.clone(),
            host: self.config.host_in(&self.ledger()).into(),
            rack: self.config.rack.clone(),
            weight,
            auto_weight,
            state,
            draining: false,
            maintenance: false,
            sickness: None,
            damage_reports: 0,
            nbd_hash: self.config.nbd_hash(),
            placed_in: 0,
        }
    }

    pub fn is_listed(&self, ledger: &Ledger) -> bool {
        ledger.member(self.identity.node).is_some_and(|member| member.life == self.identity.life)
    }

    pub fn address_of(&self, member: &Member) -> Address {
        self.moved.borrow().get(&member.id).unwrap_or(&member.address).clone()
    }

    /// Where the member may answer, and where a folder that wants its name may.
    pub fn addresses_for_name(&self, member: &Member) -> Vec<Address> {
        let mut addresses = vec![self.address_of(member)];
        addresses.extend(self.agenda.borrow().claimant(member));
        addresses.dedup();
        addresses
    }

    pub fn sender(&self) -> Sender {
        let ledger = self.ledger();
        let visible = ledger.number > 0 && self.phase.get() != Phase::Founding;
        Sender {
            cluster: visible.then_some(ledger.cluster),
            is_established: ledger.is_established,
            stamp: ledger.stamp(),
            era: ledger.eras.current(),
            contender: self.encounters.borrow().contender_address().or_else(|| self.superseder_address()),
            node: self.identity.node,
            life: self.identity.life,
            name: self.config.name.clone(),
            address: self.config.address.clone(),
            release: self.config.release.clone(),
            format: ledger.format,
        }
    }

    pub fn is_ours(&self, peer: &Sender) -> bool {
        let ledger = self.ledger.borrow();
        ledger.number > 0 && peer.cluster.is_some_and(|theirs| theirs.matches(ledger.cluster))
    }

    /// A peer that is too slow, or talks nonsense, counts as unreachable.
    pub async fn ask(
        self: &Rc<Self>,
        to: &Address,
        body: Ask,
        limit: Duration,
    ) -> Result<Envelope<Answer>, NetError> {
        let (asked_at, is_instant) = (self.now(), body.is_instant());
        let reply = self.send(to, body, limit).await?;
        let reply: Envelope<Answer> = self.open_envelope(&reply).ok_or(NetError::Unreachable)?;
        if is_instant {
            self.congestion.note_answer(reply.from.node, asked_at, self.now());
        }
        self.met(&reply.from);
        Ok(reply)
    }

    pub fn open_envelope<T: DeserializeOwned>(&self, bytes: &[u8]) -> Option<Envelope<T>> {
        let (from, body) =
            codec::decode_prefix(bytes).ok().filter(|(from, _)| self.shares_format_with(from))?;
        Some(Envelope { from, body: codec::decode(body).ok()? })
    }

    /// Who answers at `address`.
    pub async fn greet(self: &Rc<Self>, address: &Address) -> Result<Sender, NetError> {
        let Envelope { from, body } = self.ask(address, Ask::Hello, CALL_LIMIT).await?;
        if let Answer::Hello { moved } = body
            && from.stamp == self.ledger().stamp()
        {
            for (voter, address) in moved {
                // A voter may have moved again, and behind a broken link only hearsay can tell of that.
                let mut known = self.moved.borrow_mut();
                if known.get(&voter).is_none_or(|known| self.unanswered.borrow().contains(known)) {
                    known.insert(voter, address);
                }
            }
            self.post_bulletin();
        }
        Ok(from)
    }

    /// Those of `nodes` that answer a call.
    pub async fn roll_call(self: &Rc<Self>, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let ledger = self.ledger();
        let calls = nodes.into_iter().filter_map(|id| ledger.member(id)).map(async |member| {
            let peer = self.greet(&self.address_of(member)).await.ok()?;
            (peer.node == member.id).then_some(member.id)
        });
        futures::future::join_all(calls).await.into_iter().flatten().collect()
    }

    /// Each member, with its own reply if it gave one.
    pub async fn ask_members<'a>(
        self: &Rc<Self>,
        ledger: &'a Ledger,
        question: Ask,
    ) -> Vec<(&'a Member, Option<Envelope<Answer>>)> {
        let limit = CALL_LIMIT + self.timeout_slack();
        let calls = ledger.everybody().map(async |member| {
            let reply = self.ask(&self.address_of(member), question.clone(), limit).await;
            (member, reply.ok().filter(|reply| reply.from.node == member.id))
        });
        futures::future::join_all(calls).await
    }

    fn met(self: &Rc<Self>, peer: &Sender) {
        self.note_work();
        if !self.is_ours(peer) {
            return;
        }
        self.heard_of(peer.epoch(), &peer.address);
        if !self.lineage(peer.epoch()).is_same_history() {
            return;
        }
        self.share_doubt(peer);
        self.note_attendance(peer);
        self.agenda.borrow_mut().downtime.meet(peer.node, self.now());
        let ledger = self.ledger();
        // One that waits for an era can't catch up until it has been reached, so its old epoch is no sign of a late call.
        if let Some(member) = ledger.member(peer.node)
            && (peer.stamp.number >= ledger.changed(peer.node) || peer.contender.is_some())
        {
            if member.address == peer.address {
                self.moved.borrow_mut().remove(&peer.node);
            } else {
                self.moved.borrow_mut().insert(peer.node, peer.address.clone());
            }
            self.post_bulletin();
        }
    }

    pub async fn handle(self: Rc<Self>, request: Bytes) -> Bytes {
        let body = match request.strip_prefix(&[SERVICE]).and_then(|rest| self.open_envelope(rest)) {
            Some(request) if self.phase.get() != Phase::Founding => self.answer(request).await,
            _ => Answer::Misdirected,
        };
        let is_stranger = matches!(body, Answer::OtherCluster { .. });
        let from = if is_stranger { self.sender_for_strangers() } else { self.sender() };
        codec::encode(&Envelope { from, body })
    }

    async fn answer(self: &Rc<Self>, Envelope { from, body }: Envelope<Ask>) -> Answer {
        self.met(&from);
        let newcomer = from.cluster.is_none() && matches!(body, Ask::Fetch);
        if !newcomer && !self.is_ours(&from) {
            if from.is_established {
                self.foreign_caller.set(Some(from.address));
            }
            return Answer::OtherCluster { lists_caller: self.ledger().named(&from.name).is_some() };
        }
        match body {
            Ask::Fetch => self.since(&from),
            Ask::Hello => {
                let (ledger, moved) = (self.ledger(), self.moved.borrow());
                let moved = ledger.voters.iter().filter_map(|&id| Some((id, moved.get(&id)?.clone())));
                Answer::Hello { moved: moved.collect() }
            }
            Ask::Wish(_) | Ask::Report { .. } if !self.lineage(from.epoch()).is_same_history() => {
                Answer::Misdirected
            }
            Ask::Wish(wish) => self.take_wish(&from, wish).await,
            Ask::Report { seen, serial, suspects } => {
                self.agenda.borrow_mut().report(&from, seen, serial, suspects, self.now());
                self.agenda_grew.notify();
                Answer::Noted
            }
            Ask::Probe { call_back, .. } => {
                Answer::Probed(!call_back || self.send_probe(from.node, &from.address, false).await)
            }
            Ask::Opinion(epoch, stamp) => self.give_opinion(epoch, stamp),
            Ask::Confirm => self.take_confirmation(&from).await,
            Ask::Force(delta) => self.choose_forced_epoch(&from, delta).await,
            Ask::Witness(_) if self.is_folder_aside.get() => Answer::Misdirected,
            Ask::Witness(era) => self.witness(era).await,
            Ask::Attest(life) => self.take_attestation(life),
            Ask::WaiveMargin(lives) => self.take_waivers(lives),
            Ask::Secrets => Answer::Secrets(self.held_secrets().await),
            Ask::Doubts => self.tell_doubts(&from).await,
            Ask::IsSaving => Answer::Saving(self.saver.is_busy() && !self.is_folder_aside.get()),
            Ask::Relay { to, request } => self.relay(&to, request).await,
            Ask::Vote { epoch, voter, step, is_repeat } => {
                self.take_step(&from, epoch, voter, step, is_repeat, &[]).await
            }
            Ask::VoteWithout { given_up, epoch, voter, step, is_repeat } => {
                self.take_step(&from, epoch, voter, step, is_repeat, &given_up).await
            }
        }
    }
}
