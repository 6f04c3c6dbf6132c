//! Which peers deserve a dedicated connection for one lane: those that get a good part of its calls.
//!
//! That is every peer in a small cluster, and in a large one a gateway's keepers and the holders of a hot object.
//! Calls are counted in rounds and not by the clock, so the answer is the same under any load.
//!
//! Rounds would take a minute on a lane of few, large calls. So a lane that has only ever called a few peers, as
//! in a small cluster, doesn't wait for them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kelpie_env::Address;
use kelpie_event_loop::share_of_descriptors;
use rustc_hash::FxHashMap;

const CALLS_PER_ROUND: u32 = 256;
/// A peer that gets this many of a round's calls is busy in it.
const BUSY_CALLS_MIN: u32 = 12;
/// In a row. A stream of writes keeps each object's holders busy for up to two.
const BUSY_ROUNDS_TO_OPEN: u32 = 3;
const QUIET_ROUNDS_TO_CLOSE: u32 = 64;
const DEDICATED_MAX: usize = 16;
/// After this many calls, and while they have all gone to so few peers, each of those has a connection.
const FIRST_CALLS: u32 = 48;
const FEW_PEERS: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub enum Change {
    /// To be answered with [`Usage::opened`].
    Open(Address),
    Close(Address),
}

/// Of one lane.
#[derive(Default)]
pub struct Usage {
    calls: u32,
    calls_ever: u32,
    /// The first to be called, up to one more than a few.
    first_peers: Vec<Address>,
    /// How many of those have been given a connection.
    first_peers_served: usize,
    peers: FxHashMap<Address, Peer>,
}

#[derive(Default)]
struct Peer {
    calls: u32,
    busy_rounds: u32,
    quiet_rounds: u32,
    connection: Option<Dedicated>,
}

/// Counted for the whole process. These connections are only for speed, so they get a small share of its descriptors.
/// Its peers make about as many to it.
struct Dedicated {
    is_open: bool,
}

static DEDICATED: AtomicUsize = AtomicUsize::new(0);

impl Dedicated {
    fn begin() -> Option<Self> {
        let one_more = |count| (count < share_of_descriptors(16, usize::MAX)).then_some(count + 1);
        DEDICATED.fetch_update(Relaxed, Relaxed, one_more).ok().map(|_| Self { is_open: false })
    }
}

impl Drop for Dedicated {
    fn drop(&mut self) {
        DEDICATED.fetch_sub(1, Relaxed);
    }
}

impl Usage {
    /// Counts a call, and says whether it has a dedicated connection to go by.
    pub fn note_call(&mut self, to: &Address) -> bool {
        self.calls += 1;
        self.calls_ever = self.calls_ever.saturating_add(1);
        let peer = match self.peers.get_mut(to) {
            Some(peer) => peer,
            None => {
                if self.has_few_peers() && !self.first_peers.contains(to) {
                    self.first_peers.push(to.clone());
                }
                self.peers.entry(to.clone()).or_default()
            }
        };
        peer.calls += 1;
        peer.connection.as_ref().is_some_and(|it| it.is_open)
    }

    fn has_few_peers(&self) -> bool {
        self.first_peers.len() <= FEW_PEERS
    }

    /// Each is tried once. A peer that can't be reached then must earn its connection in rounds.
    fn serve_first_peers(&mut self) -> Vec<Change> {
        if self.calls_ever < FIRST_CALLS || !self.has_few_peers() {
            return Vec::new();
        }
        let served = std::mem::replace(&mut self.first_peers_served, self.first_peers.len());
        let open = |address: &Address| {
            self.peers.entry(address.clone()).or_default().connection = Some(Dedicated::begin()?);
            Some(Change::Open(address.clone()))
        };
        self.first_peers[served..].iter().filter_map(open).collect()
    }

    /// To be asked after each call. Ends the round, if it is full.
    pub fn changes(&mut self) -> Vec<Change> {
        let mut changes = self.serve_first_peers();
        if self.calls < CALLS_PER_ROUND {
            return changes;
        }
        self.calls = 0;
        let mut dedicated = self.peers.values().filter(|peer| peer.connection.is_some()).count();
        let may_close = !self.has_few_peers();
        self.peers.retain(|address, peer| {
            let is_busy = std::mem::take(&mut peer.calls) >= BUSY_CALLS_MIN;
            peer.busy_rounds = if is_busy { peer.busy_rounds.saturating_add(1) } else { 0 };
            peer.quiet_rounds = if is_busy { 0 } else { peer.quiet_rounds + 1 };
            match peer.connection {
                None if peer.busy_rounds >= BUSY_ROUNDS_TO_OPEN && dedicated < DEDICATED_MAX => {
                    dedicated += 1;
                    peer.connection = Dedicated::begin();
                    changes.extend(peer.connection.is_some().then(|| Change::Open(address.clone())));
                }
                Some(Dedicated { is_open: true })
                    if may_close && peer.quiet_rounds >= QUIET_ROUNDS_TO_CLOSE =>
                {
                    peer.connection = None;
                    changes.push(Change::Close(address.clone()));
                }
                _ => {}
            }
            is_busy || peer.connection.is_some()
        });
        changes
    }

    pub fn opened(&mut self, to: &Address, has_succeeded: bool) {
        let peer = self.peers.get_mut(to).expect("a peer is listed while its connection opens");
        peer.connection.take_if(|_| !has_succeeded);
        peer.connection.iter_mut().for_each(|it| it.is_open = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many connections are opened and closed during calls to the peers with these numbers.
    fn churn(usage: &mut Usage, calls: impl Iterator<Item = u64>) -> (usize, usize) {
        let (mut opened, mut closed) = (0, 0);
        for peer in calls {
            usage.note_call(&peer.to_string().as_str().into());
            for change in usage.changes() {
                match change {
                    Change::Open(peer) => {
                        usage.opened(&peer, true);
                        opened += 1;
                    }
                    Change::Close(_) => closed += 1,
                }
            }
        }
        (opened, closed)
    }

    fn random(peers: u64) -> impl Iterator<Item = u64> {
        let draw =
            |n: u64| u64::from_le_bytes(*blake3::hash(&n.to_le_bytes()).as_bytes().first_chunk().unwrap());
        (0..100_000).map(move |n| draw(n) % peers)
    }

    #[test]
    fn a_lane_that_begins_with_a_few_peers_gets_their_connections_at_once() {
        assert_eq!(churn(&mut Usage::default(), random(599)), (0, 0));
        let usage = &mut Usage::default();
        assert_eq!(churn(usage, random(5).take(FIRST_CALLS as usize)), (5, 0));
        assert_eq!(churn(usage, random(2)), (0, 0));
        assert_eq!(churn(usage, [5].into_iter()), (1, 0));
        assert_eq!(churn(usage, random(599)), (FEW_PEERS - 6, FEW_PEERS));
    }

    #[test]
    fn only_peers_that_stay_busy_get_a_connection_and_lose_it_when_they_are_not() {
        let usage = &mut Usage::default();
        assert_eq!(churn(usage, random(9).take(1024)), (9, 0));
        assert_eq!(churn(usage, random(9)), (0, 0));
        assert_eq!(churn(usage, random(599)), (0, 9));
        assert_eq!(churn(usage, random(99)), (0, 0));
        let stream = random(599).take(500).flat_map(|holder| (0..192).map(move |n| holder + n % 3));
        assert!(churn(usage, stream).0 <= 5, "only a holder of two objects in a row is busy for long");
        assert_eq!(churn(&mut Usage::default(), random(19)), (DEDICATED_MAX, 0));
    }
}
