//! Recovery: whoever has a copy sees to it that the copy's homes have it too.
//!
//! Progress lives in the stores, not in a plan, so a new epoch changes only the destinations.

mod ceiling;
mod disputes;
mod doubts;
mod drives;
mod fetched;
mod filling;
mod gauge;
mod headroom;
mod intake;
mod late;
mod lost_blocks;
mod mend;
mod offer;
mod pace;
mod screening;
mod source;
mod stand_ins;
mod summary;
mod surplus;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

pub(crate) use disputes::{Disputes, Reconciliations};
pub(crate) use doubts::Doubts;
pub(crate) use fetched::Fetched;
pub(crate) use intake::Intake;
use kelpie_env::yield_now;
use kelpie_epoch::{Nodes, View};
use kelpie_types::{COPIES, NodeId, Partition};
pub(crate) use lost_blocks::LostBlocks;
pub(crate) use pace::BURST;
pub(crate) use summary::{Cause, Summary};

use crate::{Auditor, Holder, STAGING_NODES};

const PARTITIONS_PER_TURN: usize = 256;

/// Passes run side by side, each over its own partitions, so that a node which is slow or takes hours to fill holds up
/// no other repair.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pass {
    /// Every doubt begins here. It supplies the targets that are ready, and leaves the rest to the others.
    Repair,
    /// Settles by their digests alone the partitions that agree, and gives the rest back.
    Screen,
    /// Supplies every target, however long that takes.
    Fill,
    /// Meanwhile gives a third copy to stand-ins.
    StandIn,
    /// Supplies one target that another pass found slow to answer.
    Late(NodeId),
}

/// The partitions that [`Pass::Repair`] has left to the others.
#[derive(Default)]
pub(crate) struct Deferred {
    screenings: Doubts,
    late: late::Late,
    /// Those in which some target was filling or full.
    fills: Doubts,
    stand_ins: Doubts,
    /// The nodes that last said that they were refilling or full.
    in_need: RefCell<BTreeSet<NodeId>>,
}

impl Deferred {
    /// A partition counts once for each pass that is to supply it.
    fn len(&self) -> usize {
        self.screenings.len() + self.late.len() + self.fills.len()
    }
}

/// Where this node's copies of one partition should go, under one epoch.
struct Duty {
    /// The other nodes that are to have them.
    targets: Nodes,
    /// They are to be dropped once the targets have them.
    surplus: bool,
    /// How many of the homes are up.
    homes_up: usize,
}

impl Duty {
    fn of(view: &View, me: NodeId, partition: Partition) -> Self {
        let homes = view.homes(partition);
        let mut targets: Nodes = homes.iter().copied().filter(|&home| view.is_up(home)).collect();
        let homes_up = targets.len();
        if homes_up <= 1 && !view.mass_failure {
            targets = view.holders(partition);
        }
        targets.retain(|&mut node| node != me);
        Self { targets, surplus: homes_up == COPIES && !homes.contains(&me), homes_up }
    }

    /// Lower ranks are seen to first: no home up, one, and then any more.
    fn rank(&self) -> usize {
        self.homes_up.min(2)
    }
}

/// Everything about an epoch that matters to one partition.
fn circumstances(view: &View, partition: Partition) -> impl PartialEq + use<> {
    let (homes, holders) = (view.homes(partition), view.holders(partition));
    // Any of these may have the third copy of a staged object, without the other two knowing.
    let near = view.first_up(partition, STAGING_NODES);
    let stores: Vec<_> = near.iter().map(|&node| (node, view.store_version(node))).collect();
    let suspended = view.mass_failure && homes != holders;
    // A salvage puts copies in dispute.
    (homes, holders, stores, suspended, view.losses_accepted)
}

impl Holder {
    pub(crate) async fn follow_epochs(self: Rc<Self>) {
        let mut views = self.peers.views();
        let mut old = views.borrow_and_update().clone();
        self.doubts.examined(old.number);
        while views.changed().await.is_ok() {
            let new = views.borrow_and_update().clone();
            assert!(new.number >= old.number, "epoch {} came after {}", new.number, old.number);
            let me = self.peers.me();
            if !old.is_up(me) && new.is_up(me) {
                self.may_hold_garbage.set(true);
                self.returned.notify();
            }
            for partitions in self.store.partitions().chunks(PARTITIONS_PER_TURN) {
                for &partition in partitions {
                    // It may have stood in for a home that was down only in an epoch that this loop has missed.
                    let may_have_stood_in =
                        new.number > old.number + 1 && !new.holders(partition).contains(&me);
                    if may_have_stood_in || circumstances(&old, partition) != circumstances(&new, partition) {
                        self.doubt(partition, Cause::Epoch);
                    }
                }
                yield_now().await;
            }
            self.doubts.examined(new.number);
            old = new;
        }
    }

    pub(crate) async fn settle_doubts(self: Rc<Self>, pass: Pass, auditor: Rc<dyn Auditor>) {
        let doubts = match pass {
            Pass::Repair => &self.doubts,
            Pass::Screen => &self.deferred.screenings,
            Pass::Fill => &self.deferred.fills,
            Pass::StandIn => &self.deferred.stand_ins,
            Pass::Late(_) => unreachable!("a late target's pass ends with its doubts"),
        };
        loop {
            doubts.raised.until(|| (!doubts.is_empty()).then_some(())).await;
            self.make_pass(pass, doubts, &*auditor).await;
        }
    }

    /// How many partitions are in doubt, and how many copies their homes may lack.
    pub(crate) fn left_to_repair(&self) -> (u64, u64) {
        // The sources of what was fetched count what the other homes lack of it.
        let mut left: BTreeMap<_, _> = self.fetched.partitions().into_iter().map(|it| (it, 0)).collect();
        let Deferred { screenings, late, fills, .. } = &self.deferred;
        let all = [self.doubts.lacking(), screenings.lacking(), late.lacking(), fills.lacking()];
        for (partition, lacking) in all.concat() {
            let most = left.entry(partition).or_default();
            *most = lacking.unwrap_or_else(|| self.store.count(partition) as u64).max(*most);
        }
        (left.len() as u64, left.values().sum())
    }

    /// The newest epoch whose consequences show in [`report`](Self::report).
    pub fn epoch(&self) -> u64 {
        // While the stores load, none has any.
        if self.store.is_in_service() { self.doubts.epoch() } else { self.peers.view().number }
    }
}
