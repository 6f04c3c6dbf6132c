//! The one case that needs an operator, worked out from what the nemesis did and from nothing that a node says.
//!
//! A set of keepers or voters goes on by itself if three of them are known to have forgotten nothing, or once
//! all have answered. So it can wait for ever only if one of them is gone for good, and fewer than three are
//! above doubt. In every other case there is no operator, and health must return without one.

use std::collections::BTreeSet;

use kelpie_front::{ClusterCommand, Control};

use super::{Fault, Nemesis};
use crate::Cluster;

const QUORUM: usize = 3;
const FULL_SET: usize = 5;

/// What has happened since health was last ok, besides the losses that the budget counts.
#[derive(Default)]
pub struct Disturbances {
    /// Nodes that may have been silent for long enough to go out, and so to be left out of sets.
    silenced: BTreeSet<usize>,
    /// Nodes whose drives have failed them, so that they may be unable to show what they remember.
    ailing: BTreeSet<usize>,
    /// How often each node had been rebooted by then.
    reboots_before: Vec<u64>,
}

impl Disturbances {
    pub fn begin(cluster: &Cluster) -> Self {
        let reboots_before = cluster.nodes().map(|index| cluster.machine(index).reboots()).collect();
        Self { reboots_before, ..Self::default() }
    }

    pub fn note(&mut self, cluster: &Cluster, fault: Fault, index: usize) {
        use Fault::*;
        match fault {
            // The budget knows whom these struck.
            Destroy | OlderCopy | OlderVolume | Rot | Join | Drain => {}
            Kill | Restart | Terminate | Pause | StoppedClock | NewAddress | Isolate | Flap | SlowLink
            | SlowDrive | FailingDrive | Filtered | FrozenDrive => drop(self.silenced.insert(index)),
            // These may strike any nodes. A voter whose clock races can also put others out.
            Churn | PowerCut | Blackout | WrongClock | Split | OneWay | Bridge | Storm | BadReads
            | FullDrives => self.silenced.extend(cluster.nodes()),
        }
    }

    pub fn note_ailing(&mut self, index: usize) {
        self.ailing.insert(index);
    }

    fn casts_doubt_on(&self, cluster: &Cluster, index: usize) -> bool {
        let reboots_before = self.reboots_before.get(index).copied().unwrap_or(0);
        self.ailing.contains(&index) || cluster.machine(index).reboots() > reboots_before
    }
}

impl Nemesis {
    /// Whether some set of keepers or voters may have fewer than three members that are above doubt.
    fn may_lack_a_quorum(&self) -> bool {
        let (cluster, disturbances) = (&self.cluster, &self.disturbances);
        let is_doubtful =
            |&index: &usize| self.budget.is_harmed(index) || disturbances.casts_doubt_on(cluster, index);
        let doubtful: Vec<_> = cluster.nodes().filter(is_doubtful).collect();
        let full_set_may = doubtful.len() > FULL_SET - QUORUM;
        // A smaller set has a member on every host that was to be had, and so on each undisturbed one.
        let disturbed = doubtful.iter().chain(&disturbances.silenced);
        let disturbed: BTreeSet<_> = disturbed.map(|&index| cluster.member(index).host).collect();
        let smaller_set_may = self.budget.hosts().difference(&disturbed).count() < QUORUM;
        full_set_may || smaller_set_may
    }

    /// Runs the `member remove` that the status advises, if this is a case that may need it.
    pub(super) async fn call_operator_if_due(&self) {
        let cluster = &self.cluster;
        // Whatever was on a node that went earlier had left it by the time that health was ok.
        let is_newly_gone = |index| self.budget.is_gone(index) && self.budget.is_harmed(index);
        if !cluster.nodes().any(is_newly_gone) || !self.may_lack_a_quorum() {
            return;
        }
        let server = cluster.any_server().await;
        let Some(status) = server.status().await else { return };
        let advice = status
            .problems
            .iter()
            .filter_map(|it| it.split_once("`kelpie member remove ")?.1.split_once('`'));
        let named: BTreeSet<_> = advice.flat_map(|(names, _)| names.split(' ')).collect();
        let is_due = |name: &&str| !name.starts_with('-') && is_newly_gone(cluster.index_of(name));
        let nodes: Vec<_> = named.into_iter().filter(is_due).map(String::from).collect();
        if nodes.is_empty() {
            return;
        }
        tracing::info!("removing {nodes:?}");
        self.stage.work.borrow_mut().removals += 1;
        let command = ClusterCommand::Remove { nodes, yes: true };
        let outcome = server.call(async |node| node.administer(command).await).await;
        tracing::info!("the removal ended with {outcome:?}");
    }
}
