//! Pinging, answering and counting misses. It has no clock: it is told of each beat.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kelpie_env::{Address, Datagrams};
use kelpie_types::{ClusterId, EpochId, EraId, Life, Lineage, NodeId, codec};
use serde::{Deserialize, Serialize};

use super::plan::{Peer, Plan};
use super::{Findings, Heartbeats, Hint, LATE, beats_in};
use crate::ledger::Stamp;

/// A neighbour is suspected after this many beats in a row with no new answer.
pub(super) const MISSES_SUSPECT: u64 = 5;
/// A peer that missed fewer than this many is being heard.
const MISSES_HEARD: u64 = 2;
/// An answer within this many beats is prompt: it would count at any watcher, with a second to spare.
const BEATS_PROMPT: u64 = 3;
/// The node stops answering pings when its main thread has ignored this many beats.
pub(super) const BEATS_STUCK: u64 = 20;
/// The node is busy for this many beats after its main thread has missed one.
const BEATS_BUSY: u64 = 10;

#[derive(Serialize, Deserialize)]
struct Datagram {
    cluster: ClusterId,
    stamp: Stamp,
    era: EraId,
    from: NodeId,
    address: Address,
    to: NodeId,
    body: Body,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Body {
    Ping(Challenge),
    Answer(Challenge),
    /// An answer from a node that will be late with calls, for want of CPU.
    BusyAnswer(Challenge),
}

/// The pinger's life and beat, which an answer echoes.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Challenge {
    life: Life,
    beat: u64,
}

/// A peer that is pinged.
struct Watch {
    /// Its misses are counted from the beat after this.
    excused: u64,
    /// The latest beat that it answered.
    answered: Option<u64>,
    /// The beat in which that answer came. Silence counts from here, since a queue delays answers and doesn't end them.
    heard: Option<u64>,
    /// What that answer said.
    is_busy: bool,
}

pub(super) struct Watcher {
    link: Heartbeats,
    socket: Rc<dyn Datagrams>,
    plan: Plan,
    beat: u64,
    /// For how many beats in a row the main thread has left the findings unread, and done nothing else.
    beats_ignored: u64,
    /// The first beat in which this node is no longer busy.
    busy_until: u64,
    /// For how many beats in a row nobody has answered.
    beats_deaf: u64,
    prompt_beats: u64,
    /// For how many beats its neighbours may now have been without an answer that they would count.
    lapse: u64,
    watches: BTreeMap<NodeId, Watch>,
    /// The beat in which each recent sender was last heard.
    senders: BTreeMap<NodeId, u64>,
    rival: Option<Stamp>,
}

impl Watcher {
    pub fn new(link: Heartbeats, socket: Rc<dyn Datagrams>, plan: Plan) -> Self {
        let mut watcher = Self {
            link,
            socket,
            plan: plan.clone(),
            beat: 0,
            beats_ignored: 0,
            busy_until: 0,
            beats_deaf: 0,
            prompt_beats: 0,
            lapse: 0,
            watches: BTreeMap::new(),
            senders: BTreeMap::new(),
            rival: None,
        };
        watcher.follow(plan);
        watcher
    }

    pub fn follow(&mut self, plan: Plan) {
        let mut all = std::mem::take(&mut self.watches);
        // A witness wasn't being pinged, so its silence means nothing if it becomes a neighbour.
        let mut before =
            BTreeMap::from_iter(self.plan.watched().filter_map(|peer| all.remove_entry(&peer.id)));
        for peer in plan.watched().chain(&plan.witnesses) {
            let fresh = Watch { excused: self.beat, answered: None, heard: None, is_busy: false };
            self.watches.entry(peer.id).or_insert_with(|| before.remove(&peer.id).unwrap_or(fresh));
        }
        self.plan = plan;
        self.ping(self.plan.watched().chain(&self.plan.news));
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        let Ok(Datagram { cluster, stamp, era, from, address, to, body }) = codec::decode(bytes) else {
            return;
        };
        if !cluster.matches(self.plan.cluster) || to != self.link.node {
            return;
        }
        let epoch = EpochId { number: stamp.number, era };
        let lineage = self.plan.eras.lineage(self.plan.stamp.number, epoch);
        if lineage != Lineage::Ancestor {
            // If the queue is full, a fetch is on its way already.
            let _ = self.link.hints.try_send(Hint { epoch, from: address.clone() });
        }
        if lineage.is_same_history() {
            self.senders.insert(from, self.beat);
        }
        match body {
            Body::Ping(challenge) if self.beats_ignored < BEATS_STUCK => {
                let answer = if self.is_busy() { Body::BusyAnswer } else { Body::Answer };
                self.send(&Peer { id: from, address }, answer(challenge));
            }
            // A node whose calls are refused must be marked down.
            Body::Answer(_) | Body::BusyAnswer(_) if !lineage.is_same_history() => {}
            Body::Answer(Challenge { life, beat }) | Body::BusyAnswer(Challenge { life, beat })
                if life == self.link.life && beat <= self.beat =>
            {
                // A node that is too slow for calls is of no use, and must be replaced like a dead one.
                let patience = MISSES_SUSPECT + self.link.slack_beats.load(Relaxed);
                if let Some(watch) = self.watches.get_mut(&from)
                    && Some(beat) > watch.answered
                    && self.beat - beat < patience
                {
                    (watch.answered, watch.heard) = (Some(beat), Some(self.beat));
                    watch.is_busy = matches!(body, Body::BusyAnswer(_));
                }
                if stamp.number == self.plan.stamp.number && stamp != self.plan.stamp {
                    self.rival = Some(stamp);
                }
            }
            Body::Ping(_) | Body::Answer(_) | Body::BusyAnswer(_) => {}
        }
    }

    /// Reports on the pings so far, and sends the next. After a late beat no miss so far counts.
    pub fn beat(&mut self, lateness: Duration) {
        let late = lateness > LATE;
        let Plan { neighbours, witnesses, strays, .. } = &self.plan;
        let heard = self.count_heard(neighbours);
        // With a single neighbour there may be nobody else to hear.
        let alone = heard == 0 && neighbours.len() + witnesses.len() > 1;
        let hears_nobody = alone && self.count_heard(witnesses) == 0;
        self.beats_deaf = if hears_nobody { self.beats_deaf + 1 } else { 0 };
        let deaf = self.beats_deaf > MISSES_HEARD;
        if late || deaf {
            // The fault is probably here. When it ends, the others need time to be heard again.
            self.watches.values_mut().for_each(|watch| watch.excused = self.beat);
        }
        if late {
            self.lapse += 1 + beats_in(lateness);
        } else if 2 * self.count_prompt(neighbours) < neighbours.len() {
            self.lapse = (self.lapse + 1).max(BEATS_PROMPT);
        } else {
            (self.lapse, self.prompt_beats) = (0, self.prompt_beats + 1);
        }
        // A hiccup that would mark no node down keeps none down.
        if self.lapse >= MISSES_SUSPECT {
            self.prompt_beats = 0;
        }
        self.senders.retain(|_, beat| self.beat - *beat < MISSES_HEARD);
        let findings = Findings {
            running: self.senders.keys().copied().collect(),
            epoch: self.plan.stamp.number,
            suspects: if hears_nobody { Vec::new() } else { self.suspects() },
            busy: self.busy_nodes(),
            well_heard: 2 * heard >= neighbours.len(),
            prompt_beats: self.prompt_beats,
            deaf,
            rival: self.rival.take(),
        };
        let taken = self.link.findings.try_send(findings).is_ok();
        let has_worked = self.link.has_worked.swap(false, Relaxed);
        self.beats_ignored = if taken || has_worked { 0 } else { self.beats_ignored + 1 };
        if !taken {
            self.busy_until = self.beat + BEATS_BUSY;
        }

        self.beat += 1;
        self.ping(self.plan.watched());
        if alone {
            self.ping(witnesses.iter().filter(|witness| !neighbours.contains(witness)));
        }
        self.ping(strays.get(self.beat as usize % strays.len().max(1)));
    }

    fn is_busy(&self) -> bool {
        self.beat < self.busy_until
    }

    fn busy_nodes(&self) -> Vec<NodeId> {
        let watched = self.plan.watched().map(|peer| peer.id);
        watched
            .filter(|id| self.watches[id].is_busy)
            .chain(self.is_busy().then_some(self.link.node))
            .collect()
    }

    fn count_heard(&self, peers: &[Peer]) -> usize {
        let recent = |beat| self.beat - beat < MISSES_HEARD;
        peers.iter().filter(|peer| self.watches[&peer.id].heard.is_some_and(recent)).count()
    }

    fn count_prompt(&self, peers: &[Peer]) -> usize {
        let recent = |beat| self.beat - beat < BEATS_PROMPT;
        peers.iter().filter(|peer| self.watches[&peer.id].answered.is_some_and(recent)).count()
    }

    fn suspects(&self) -> Vec<NodeId> {
        let misses = |watch: &Watch| self.beat - watch.excused.max(watch.heard.unwrap_or(0));
        let watched = self.plan.watched().map(|peer| peer.id);
        watched.filter(|id| misses(&self.watches[id]) >= MISSES_SUSPECT).collect()
    }

    fn ping<'a>(&self, peers: impl IntoIterator<Item = &'a Peer>) {
        let ping = Body::Ping(Challenge { life: self.link.life, beat: self.beat });
        peers.into_iter().for_each(|peer| self.send(peer, ping));
    }

    fn send(&self, to: &Peer, body: Body) {
        let (cluster, stamp, from) = (self.plan.cluster, self.plan.stamp, self.link.node);
        let datagram = Datagram {
            cluster,
            stamp,
            era: self.plan.eras.current(),
            from,
            address: self.link.address.clone(),
            to: to.id,
            body,
        };
        self.socket.send(&to.address, &codec::encode(&datagram));
    }
}
