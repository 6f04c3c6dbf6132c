//! Recovery: whoever has a copy sees to it that the copy's homes have it too.
//!
//! Progress lives in the stores, not in a plan, so a new epoch changes only the destinations.

mod ceiling;
mod doubts;
mod gauge;
mod intake;
mod mend;
mod offer;

use std::rc::Rc;
use std::time::Duration;

pub(crate) use doubts::Doubts;
pub(crate) use intake::Intake;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::yield_now;
use kelpie_epoch::{Nodes, View};
use kelpie_types::{BLOCK_SIZE, COPIES, Life, NodeId, Partition};
pub(crate) use mend::RESEND_BLOCKS;

use crate::Holder;

/// Bytes a second into, and out of, each node. 20 TB spread over 600 hosts takes 9 minutes at the lower.
const RATE_WITH_GUESTS: u64 = 60 << 20;
const RATE_IDLE: u64 = 400 << 20;
/// Where links or drives are too slow for that, guests leave recovery one part in this many.
const SHARE: u64 = 3;
const RATE_MIN: u64 = 64 << 10;
/// A guest's message may have to wait behind a chunk, so a chunk is what gets through in this long.
const CHUNK_TIME: Duration = Duration::from_millis(1);
const CHUNK_BYTES_MIN: u64 = 2 * BLOCK_SIZE as u64;
const CHUNK_BYTES_MAX: u64 = 128 << 10;
pub(crate) const BURST: Duration = Duration::from_millis(10);

/// How hard one end of a fetch lets it go.
#[derive(Clone, Copy)]
struct Pace {
    /// Bytes a second; zero while the operator has paused recovery.
    rate: u64,
    chunk_bytes: u64,
}

impl Pace {
    const FLAT_OUT: Self = Self::fixed(u64::MAX);

    const fn fixed(rate: u64) -> Self {
        Self { rate, chunk_bytes: CHUNK_BYTES_MAX }
    }

    fn beside_guests(speed: u64) -> Self {
        let chunk_bytes = (speed as f64 * CHUNK_TIME.as_secs_f64()) as u64;
        Self {
            rate: (speed / SHARE).clamp(RATE_MIN, RATE_WITH_GUESTS),
            chunk_bytes: chunk_bytes.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX),
        }
    }
}

/// Where this node's copies of one partition should go, under one epoch.
pub(crate) struct Duty {
    /// The other nodes that are to have them.
    pub targets: Nodes,
    /// They are to be dropped once the targets have them.
    pub surplus: bool,
    /// How many of the homes are up. The fewer, the sooner it is seen to.
    pub homes_up: usize,
}

impl Duty {
    pub fn of(view: &View, me: NodeId, partition: Partition) -> Self {
        let homes = view.homes(partition);
        let mut targets: Nodes = homes.iter().copied().filter(|&home| view.is_up(home)).collect();
        let homes_up = targets.len();
        if homes_up <= 1 && !view.mass_failure {
            targets = view.holders(partition);
        }
        targets.retain(|&mut node| node != me);
        Self { targets, surplus: homes_up == COPIES && !homes.contains(&me), homes_up }
    }
}

/// Everything about an epoch that matters to one partition.
fn circumstances(view: &View, partition: Partition) -> impl PartialEq + use<> {
    let (homes, holders) = (view.homes(partition), view.holders(partition));
    let lives: Vec<Option<Life>> =
        holders.iter().map(|&node| view.member(node).map(|member| member.life)).collect();
    let suspended = view.mass_failure && homes != holders;
    (homes, holders, lives, suspended)
}

impl Holder {
    /// `speed` is that of the way between the two ends, if it has been measured.
    fn pace(&self, speed: Option<u64>) -> Pace {
        let chosen = self.peers.view().settings.recovery_rate;
        match chosen {
            _ if broken(Rule::UnpacedRecovery) => Pace::FLAT_OUT,
            Some(rate) => Pace::fixed(rate),
            None if self.has_guests() => speed.map_or(Pace::fixed(RATE_WITH_GUESTS), Pace::beside_guests),
            None => Pace::fixed(RATE_IDLE),
        }
    }

    pub(crate) async fn follow_epochs(self: Rc<Self>) {
        let mut views = self.peers.views();
        let mut old = views.borrow_and_update().clone();
        self.doubts.examined(old.number);
        while views.changed().await.is_ok() {
            let new = views.borrow_and_update().clone();
            let me = self.peers.me();
            if !old.is_up(me) && new.is_up(me) {
                self.may_hold_garbage.set(true);
                self.returned.notify();
            }
            for partitions in self.store.partitions().chunks(256) {
                for &partition in partitions {
                    if circumstances(&old, partition) != circumstances(&new, partition) {
                        self.doubt(partition);
                    }
                }
                yield_now().await;
            }
            self.doubts.examined(new.number);
            old = new;
        }
    }

    /// The newest epoch whose consequences show in [`report`](Self::report).
    pub fn epoch(&self) -> u64 {
        self.doubts.epoch()
    }
}
