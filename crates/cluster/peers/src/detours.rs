//! Other ways to a node that doesn't answer at its address in the epoch.
//!
//! A call that gets no answer starts a watch on its node. The watch pings it, and only when that has gone
//! unanswered too does it try a detour. Calls take the detour until the node answers directly again.
//! A node that is dead costs each caller a few pings, and nothing once the epoch says that it is down, unless others
//! are down too. It may then have the last copy of something, and be down only for its broken links.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::{Address, FULL_PACKET, Instant, race};
use kelpie_epoch::State;
use kelpie_types::{Map, NodeId};
use tokio::sync::{Notify, Semaphore};

use crate::envelope::{Echo, Ping};
use crate::reachability::locked;
use crate::timing::Path;
use crate::{CallError, Kind, Peers};

/// How long the direct way is given before another is tried. A busy node must not be taken for a broken link.
const DIRECT_PATIENCE: Duration = Duration::from_secs(2);
/// A node that was stalled or starting may have come round just as the detour was tried.
const LAST_CHANCE: Duration = Duration::from_millis(500);
const DETOUR_PATIENCE: Duration = Duration::from_secs(1);
/// A ping that takes longer shows a slow node or network, and not one that loses only large packets.
const PROMPT: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(8);
/// When everybody is late, this is all the probing that a node adds.
const SEARCHES_AT_ONCE: usize = 16;
const SEARCHES_WHEN_CONGESTED: usize = 2;
/// It doubles after each search in vain for a node that is up, since few of the others may be within reach.
const RELAYS_PER_SEARCH: usize = 3;
const RELAYS_PER_SEARCH_MAX: usize = 12;
/// A relay that answered this recently is likely to be alive, and to have a connection open.
const RECENT: Duration = Duration::from_secs(2);
const PROVEN_RELAYS_KEPT: usize = 2;
/// With fewer nodes down, no log or object depends on one of them.
const DOWN_NODES_SOUGHT_FROM: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Way {
    /// To the address in the epoch.
    Listed,
    /// To where the node was last met, which the epoch has yet to say.
    Moved(Address),
    Relay(NodeId),
}

pub(crate) struct Detours {
    /// The nodes that a watch is running for.
    watched: Mutex<Map<NodeId, Watch>>,
    /// Only those that aren't [`Way::Listed`].
    ways: Mutex<Map<NodeId, Way>>,
    /// Spares a healthy cluster's calls that lock.
    has_ways: AtomicBool,
    /// The last that have worked, newest first. Among many nodes, few may be left that this one reaches.
    proven_relays: Mutex<Vec<NodeId>>,
    /// When an echo last came back from each node, by any way.
    echoed: Mutex<Map<NodeId, Instant>>,
    searches: Semaphore,
    /// Apart, or the dead of a mass failure would hold up the search for a node that is up.
    searches_for_down_nodes: Semaphore,
    /// A probe or a watch has ended.
    probed: Notify,
}

#[derive(Default)]
struct Watch {
    /// A call has failed since the last probe.
    missed: bool,
    /// That probe found no way at all.
    in_vain: bool,
}

impl Detours {
    pub fn new() -> Self {
        let (watched, ways, has_ways, proven_relays, echoed, probed) = Default::default();
        let [searches, searches_for_down_nodes] = [SEARCHES_AT_ONCE; 2].map(Semaphore::new);
        Self { watched, ways, has_ways, proven_relays, echoed, probed, searches, searches_for_down_nodes }
    }

    /// Takes note of the way that a probe has `found`, in place of the one in use `before`.
    fn record(&self, node: NodeId, before: &Way, found: Option<Way>) {
        let in_vain = found.is_none();
        self.set_way(node, found.unwrap_or(Way::Listed));
        // If a detour has failed, the node is worth another try even though nobody is calling it.
        locked(&self.watched).insert(node, Watch { missed: in_vain && *before != Way::Listed, in_vain });
        self.probed.notify_waiters();
    }

    fn set_way(&self, node: NodeId, way: Way) {
        if let Way::Relay(via) = way {
            let mut proven = locked(&self.proven_relays);
            proven.retain(|&other| other != via);
            proven.insert(0, via);
            proven.truncate(PROVEN_RELAYS_KEPT);
        }
        let mut ways = locked(&self.ways);
        match way {
            Way::Listed => ways.remove(&node),
            detour => ways.insert(node, detour),
        };
        self.has_ways.store(!ways.is_empty(), SeqCst);
    }

    fn end_watch(&self, node: NodeId) {
        self.set_way(node, Way::Listed);
        locked(&self.watched).remove(&node);
        self.probed.notify_waiters();
    }
}

impl Peers {
    /// The nodes that are up, but that this one reaches only by way of a third.
    pub fn relayed(&self) -> Vec<NodeId> {
        let (view, ways) = (self.view(), locked(&self.detours().ways));
        let relayed = ways.iter().filter(|&(&node, way)| matches!(way, Way::Relay(_)) && view.is_up(node));
        relayed.map(|(&node, _)| node).collect()
    }

    pub fn is_relayed(&self, node: NodeId) -> bool {
        matches!(self.way_to(node), Way::Relay(_))
    }

    /// Says that `node` has failed to answer, so that another way to it is looked for. Cheap to repeat.
    pub fn miss(&self, node: NodeId) {
        self.sound(node);
        if node == self.me() || !self.is_worth_watching(node) {
            return;
        }
        let mut watched = locked(&self.detours().watched);
        if !watched.contains_key(&node) {
            self.rt().spawn(self.clone().watch(node));
        }
        watched.entry(node).or_default().missed = true;
    }

    /// After a call by the way `failed`: waits for the search, and says whether it has found another.
    pub(crate) async fn has_other_way(&self, node: NodeId, failed: &Way) -> bool {
        // One that is marked down is most likely dead, so no call waits for the search.
        let (detours, may_be_alive) = (self.detours(), self.may_be_alive(node));
        let outcome = || {
            let is_due = may_be_alive
                && locked(&detours.watched).get(&node).is_some_and(|it| it.missed && !it.in_vain);
            if self.way_to(node) != *failed { Some(true) } else { (!is_due).then_some(false) }
        };
        loop {
            // First, since the watch may be on another thread.
            let probed = detours.probed.notified();
            match outcome() {
                Some(outcome) => return outcome,
                None => probed.await,
            }
        }
    }

    /// A search that was in vain may be older than the end of whatever defeated it. So if the node answers by way of
    /// others now, this waits for the next search, and says so.
    pub(crate) async fn has_outlived_search(&self, node: NodeId, failed: &Way) -> bool {
        let watched = &self.detours().watched;
        let was_in_vain = locked(watched).get(&node).is_some_and(|it| it.in_vain) && self.may_be_alive(node);
        if !was_in_vain || self.call_around(node, Ping, DETOUR_PATIENCE).await.is_err() {
            return false;
        }
        self.miss(node);
        locked(watched).entry(node).and_modify(|watch| watch.in_vain = false);
        self.has_other_way(node, failed).await;
        true
    }

    pub(crate) fn way_to(&self, node: NodeId) -> Way {
        let Detours { ways, has_ways, .. } = &**self.detours();
        has_ways.load(SeqCst).then(|| locked(ways).get(&node).cloned()).flatten().unwrap_or(Way::Listed)
    }

    fn may_be_alive(&self, node: NodeId) -> bool {
        self.view().is_up(node) || self.0.membership.moved_to(node).is_some()
    }

    fn is_worth_watching(&self, node: NodeId) -> bool {
        let may_be_needed = || {
            let view = self.view();
            let down = view.members.iter().filter(|member| member.state != State::Up);
            view.member(node).is_some() && down.count() >= DOWN_NODES_SOUGHT_FROM
        };
        self.may_be_alive(node) || self.is_relayed(node) || may_be_needed()
    }

    /// Whether large messages get to the node and back, whatever the epoch says of it. If they do so only by a detour,
    /// calls take that from now on.
    pub async fn exchanges_data_with(&self, node: NodeId) -> bool {
        let present = self.way_to(node);
        if node == self.me()
            || self.has_exchanged_data_with(node, RECENT)
            || self.carries_data(present.clone(), node, DETOUR_PATIENCE).await
        {
            return true;
        }
        let Some(way) = self.find_detour(node, &present, RELAYS_PER_SEARCH_MAX).await else { return false };
        self.detours().set_way(node, way);
        self.miss(node);
        true
    }

    /// Whether that has been shown so lately, by this node's own probes.
    pub fn has_exchanged_data_with(&self, node: NodeId, within: Duration) -> bool {
        locked(&self.detours().echoed).get(&node).is_some_and(|&at| at + within > self.rt().now())
    }

    /// Whether large messages fail to get to the node and back with no relay. Those who ask at once share one echo.
    pub async fn loses_data_to(&self, node: NodeId) -> bool {
        // A full lane or a busy node says nothing about the link.
        node != self.me()
            && self.shared_ping(node, Path::Echo, DETOUR_PATIENCE).await == Err(CallError::TimedOut)
    }

    pub(crate) async fn echo_directly(&self, node: NodeId, limit: Duration) -> Result<(), CallError> {
        let way = Some(self.way_to(node)).filter(|way| !matches!(way, Way::Relay(_)));
        self.echo(way.unwrap_or(Way::Listed), node, limit).await
    }

    /// Probes the node again and again, for as long as it needs a detour or calls to it fail.
    async fn watch(self, node: NodeId) {
        let detours = self.detours();
        // A link that has needed a detour is taken to be broken until it answers, even while no detour works.
        let (mut pause, mut is_broken, mut relays) = (PAUSE, false, RELAYS_PER_SEARCH);
        loop {
            let before = self.way_to(node);
            let share = if self.is_congested() { SEARCHES_AT_ONCE / SEARCHES_WHEN_CONGESTED } else { 1 };
            let searches =
                if self.may_be_alive(node) { &detours.searches } else { &detours.searches_for_down_nodes };
            let turn =
                if before == Way::Listed { searches.acquire_many(share as u32).await.ok() } else { None };
            if !self.is_worth_watching(node) {
                break;
            }
            let found = self.probe(node, &before, is_broken, relays).await;
            drop(turn);
            let widens = found.is_none() && self.may_be_alive(node) && !self.is_congested();
            relays = if widens { (2 * relays).min(RELAYS_PER_SEARCH_MAX) } else { RELAYS_PER_SEARCH };
            let way = found.clone().unwrap_or(Way::Listed);
            if way != before {
                tracing::info!(node = self.view().name_of(node), ?way, "the way to a node has changed");
            }
            is_broken = found
                .as_ref()
                .map_or(is_broken && self.may_be_alive(node), |way| matches!(way, Way::Relay(_)));
            let may_be_dead = found.is_none() && !is_broken;
            detours.record(node, &before, found);
            self.back_off(if may_be_dead { pause } else { PAUSE }).await;
            pause = if may_be_dead { (pause * 2).min(PAUSE_MAX) } else { PAUSE };
            // A broken link is watched even if no call has just failed, or the next watch would take the node for dead.
            if way == Way::Listed && !is_broken && !locked(&detours.watched)[&node].missed {
                break;
            }
        }
        detours.end_watch(node);
    }

    /// The best way by which the node answers.
    async fn probe(&self, node: NodeId, present: &Way, is_broken: bool, relays: usize) -> Option<Way> {
        let listed = async {
            let (began, limit) = (self.rt().now(), DIRECT_PATIENCE + 3 * DETOUR_PATIENCE);
            let answers = self.ping_by(Way::Listed, node, limit).await;
            // That explains the calls that failed, and an echo would only add to the load.
            let is_slow = *present == Way::Listed && (self.rt().now() - began > PROMPT || self.is_slow(node));
            match answers && (is_slow || self.echoes(Way::Listed, node, DIRECT_PATIENCE).await) {
                true => Some(Way::Listed),
                false => std::future::pending().await,
            }
        };
        let detour = async {
            if *present == Way::Listed && !is_broken {
                self.outwait(node, DIRECT_PATIENCE).await;
            }
            let way = self.find_detour(node, present, relays).await?;
            Some(if self.carries_data(Way::Listed, node, LAST_CHANCE).await { Way::Listed } else { way })
        };
        let found = race(listed, detour).await;
        if found.is_some() {
            self.0.timing.begin_call(node, Kind::Ping).end(true);
        }
        found
    }

    async fn find_detour(&self, node: NodeId, present: &Way, relays: usize) -> Option<Way> {
        let moved = self.0.membership.moved_to(node).map(Way::Moved);
        let kept = matches!(present, Way::Relay(_)).then(|| present.clone());
        let if_it_works =
            async |way: Way| self.carries_data(way.clone(), node, DETOUR_PATIENCE).await.then_some(way);
        for way in moved.into_iter().chain(kept.clone()) {
            if let Some(way) = if_it_works(way).await {
                return Some(way);
            }
        }
        // Several, since one may be cut off too, and a search that fails isn't repeated until a call does.
        let drawn: BTreeSet<_> = (0..relays).filter_map(|_| self.draw_relay(node, present)).collect();
        // Whatever the epoch says of them, since a node that is cut off hears of no newer one until it has a relay.
        let mut proven = locked(&self.detours().proven_relays).clone();
        proven.retain(|via| *via != node && !drawn.contains(via) && Way::Relay(*via) != *present);
        let try_relay = async |via| {
            // They go last, or one relay would end up with all of this node's detours.
            if !drawn.contains(&via) {
                self.rt().sleep(PROMPT).await;
            }
            if_it_works(Way::Relay(via)).await
        };
        let mut tries: FuturesUnordered<_> = drawn.iter().copied().chain(proven).map(&try_relay).collect();
        while let Some(outcome) = tries.next().await {
            if outcome.is_some() {
                return outcome;
            }
        }
        // The relay in use gets a second try, since it may be the only one, and merely unlucky.
        if_it_works(kept?).await
    }

    pub(crate) fn draw_relay(&self, node: NodeId, failed: &Way) -> Option<NodeId> {
        let view = self.view();
        let is_possible = |&other: &NodeId| {
            ![node, self.me()].contains(&other)
                && Way::Relay(other) != *failed
                && !self.is_relayed(other)
                && self.silence(other) < DETOUR_PATIENCE
        };
        let up = view.members.iter().filter(|member| member.state == State::Up).map(|member| member.id);
        let possible: Vec<_> = up.filter(is_possible).collect();
        let draw = || possible.get(self.rt().random() as usize % possible.len().max(1)).copied();
        // Not only those that answered lately, since they may all be cut off from the node too.
        draw().filter(|&other| self.0.timing.answered_within(other, RECENT)).or_else(draw)
    }

    /// No echo is wasted on a node that is dead.
    async fn carries_data(&self, way: Way, node: NodeId, limit: Duration) -> bool {
        self.ping_by(way.clone(), node, limit).await && self.echoes(way, node, limit).await
    }

    /// Whether large messages get to the node and back.
    async fn echoes(&self, way: Way, node: NodeId, limit: Duration) -> bool {
        self.echo(way, node, limit).await.is_ok()
    }

    async fn echo(&self, way: Way, node: NodeId, limit: Duration) -> Result<(), CallError> {
        let echo = Echo(Bytes::from_static(&FULL_PACKET));
        self.send_repeatedly(way, node, &echo, limit + self.slack_for(node)).await?;
        locked(&self.detours().echoed).insert(node, self.rt().now());
        Ok(())
    }

    pub(crate) async fn ping_by(&self, way: Way, node: NodeId, patience: Duration) -> bool {
        self.send_repeatedly(way, node, &Ping, patience + self.slack_for(node)).await.is_ok()
    }
}
