//! Timing the trash, and emptying it. The catalog's `shard/trash.rs` adds the time up.
//!
//! A stretch is measured on the steady clocks of a shard's homes, and counts for as long as three of them agree that it
//! has lasted. So no date matters, and neither do two clocks that race or stand still. Whatever fails only loses time.
//!
//! Those clocks run on while the network is down and nobody can undelete. So the shard is tried throughout a stretch, and
//! whatever time it wasn't seen to serve is taken off.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_gateway::Settle;
use kelpie_inode::Action;
use kelpie_node_api::{Error, TrashedSnapshots};
use kelpie_peers::{Call, Kind, UnlessDead, policy};
use kelpie_types::{COPIES, DiskId, Life, LogId, NodeId};
use serde::{Deserialize, Serialize};

use crate::wiring::context::Context;

/// Each stretch costs its shard a checkpoint, and the one under way is lost when the shard changes hands.
const STRETCH_MAX: Duration = Duration::from_secs(600);
/// The chores come round this often even when some of them time out. Any more is time in which this node was stuck.
const GAP_MAX: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Clone, Serialize, Deserialize)]
struct ReadClock;

impl Call for ReadClock {
    const KIND: Kind = Kind::ReadClock;
    /// In nanoseconds. Two readings compare only within one life.
    type Reply = (Life, u64);
}

policy!(ReadClock => UnlessDead(READ_TIMEOUT));

type Readings = BTreeMap<(NodeId, Life), Instant>;

struct Stretch {
    /// The last that the shard had counted when it began.
    after: u64,
    began: Instant,
    readings: Readings,
    last_served: Instant,
    /// The shard has failed a try since then.
    has_failed: bool,
    downtime: Duration,
}

impl Stretch {
    fn note_service(&mut self, now: Instant) {
        let allowed = if self.has_failed { Duration::ZERO } else { GAP_MAX };
        self.downtime += (now - self.last_served).saturating_sub(allowed);
        (self.last_served, self.has_failed) = (now, false);
    }

    /// By this node's clock, which only says when to read the others.
    fn uptime(&self) -> Duration {
        (self.last_served - self.began).saturating_sub(self.downtime)
    }
}

pub(crate) struct TrashTimer {
    cx: Rc<Context>,
    under_way: RefCell<BTreeMap<LogId, Stretch>>,
}

impl TrashTimer {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        let this = Rc::new(Self { cx: cx.clone(), under_way: RefCell::default() });
        cx.peers.serve(&this, Self::tell_time);
        this
    }

    async fn tell_time(self: Rc<Self>, _: NodeId, ReadClock: ReadClock) -> (Life, u64) {
        (self.cx.logs.life(), self.cx.rt().now().0)
    }

    async fn read_clocks(&self, shard: LogId) -> Readings {
        let view = self.cx.peers.view();
        let read = async |node| {
            let (life, nanos) = self.cx.peers.call(node, ReadClock).await.ok()?;
            Some(((node, life), Instant(nanos)))
        };
        let homes = view.keepers(shard.partition()).into_iter().filter(|&node| view.is_up(node));
        join_all(homes.map(read)).await.into_iter().flatten().collect()
    }

    /// Ends the stretch that comes `after` that one, once it is long enough, and begins the next.
    pub async fn time(&self, shard: LogId, mut after: u64, wanted: Duration, deadline: Instant) {
        let last = self.under_way.borrow_mut().remove(&shard).filter(|stretch| stretch.after == after);
        if let Some(mut stretch) = last {
            match self.cx.catalog.is_serving(shard, deadline).await {
                true => stretch.note_service(self.cx.rt().now()),
                false => stretch.has_failed = true,
            }
            if stretch.has_failed || stretch.uptime() < wanted.min(STRETCH_MAX) {
                return drop(self.under_way.borrow_mut().insert(shard, stretch));
            }
            let passed = least_passed(&stretch.readings, &self.read_clocks(shard).await);
            // This node may have been paused just now.
            stretch.note_service(self.cx.rt().now());
            let passed = passed.saturating_sub(stretch.downtime);
            let Ok(last) = self.cx.catalog.time_trash(shard, after, passed, deadline).await else { return };
            after = last;
        }
        let last_served = self.cx.rt().now();
        let readings = self.read_clocks(shard).await;
        if readings.len() >= COPIES {
            let (began, downtime) = (self.cx.rt().now(), Duration::ZERO);
            let mut stretch = Stretch { after, began, readings, last_served, has_failed: false, downtime };
            stretch.note_service(began);
            self.under_way.borrow_mut().insert(shard, stretch);
        }
    }

    /// An `undelete` that comes after the disk has been looked at supersedes this.
    pub async fn empty(&self, disk: DiskId, stay: u64, deadline: Instant) -> Result<(), Error> {
        let meta = self.cx.gateway.describe(disk, Settle::No, deadline).await?.meta;
        let Some(trash) = meta.trash().filter(|trash| trash.id == stay) else { return Ok(()) };
        let action = match trash.snapshots {
            TrashedSnapshots::Delete => Action::Delete { with_snapshots: true },
            TrashedSnapshots::Keep | TrashedSnapshots::Refuse => Action::DeleteKeepingSnapshots,
        };
        self.cx.gateway.act(disk, self.cx.rt().random(), meta.recent.count(), action, deadline).await?;
        tracing::info!(id = disk.0, disk = trash.name, "deleted a disk whose time in the trash was up");
        Ok(())
    }
}

/// The most that three clocks agree has passed.
fn least_passed(before: &Readings, now: &Readings) -> Duration {
    let mut passed = Vec::from_iter(before.iter().filter_map(|(clock, &then)| Some(*now.get(clock)? - then)));
    passed.sort_unstable();
    let agreeing = if broken(Rule::TrustFastestClock) { 1 } else { COPIES };
    passed.into_iter().nth_back(agreeing - 1).unwrap_or_default()
}
