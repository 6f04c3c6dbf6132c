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

/// The nodes that some fault has struck since health was last ok, besides the losses that the budget counts.
///
/// Each may have been rebooted, and so be in doubt. Or it may have been silent or slow as a log was made or
/// moved, and so have been left out of its set.
#[derive(Default)]
pub struct Disturbed(BTreeSet<usize>);

impl Disturbed {
    pub fn note(&mut self, cluster: &Cluster, fault: Fault, index: usize) {
        use Fault::*;
        match fault {
            // The budget knows whom these struck.
            Destroy | OlderCopy | OlderVolume | Rot | Join | Drain => {}
            Kill | Restart | Terminate | Pause | StoppedClock | NewAddress | Isolate | Flap | SlowLink
            | SlowDrive | FailingDrive | Filtered | FrozenDrive => drop(self.0.insert(index)),
            // These may strike any nodes. A voter whose clock races can also put others out.
            Churn | PowerCut | Blackout | WrongClock | Split | OneWay | Bridge | Storm | BadReads
            | FullDrives => self.0.extend(cluster.nodes()),
        }
    }
}

impl Nemesis {
    /// Whether some set of keepers or voters may have fewer than three members that are above doubt.
    fn may_lack_a_quorum(&self) -> bool {
        let is_disturbed = |index: &usize| self.budget.is_harmed(*index) || self.disturbed.0.contains(index);
        let disturbed = self.cluster.nodes().filter(is_disturbed);
        let hosts: BTreeSet<_> = disturbed.map(|index| self.cluster.member(index).host).collect();
        self.budget.host_count().min(FULL_SET) < QUORUM + hosts.len()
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
