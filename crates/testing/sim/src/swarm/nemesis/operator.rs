//! The two cases that need an operator. The nemesis's faults must allow for it, and such a set must really exist.
//!
//! A set of keepers or voters goes on by itself if three of them are known to have forgotten nothing, or once
//! all have answered. So it can wait for ever only if one of them is gone for good, and fewer than three are
//! above doubt. A set that has lost a keeper waits for every member, so then any node that is gone for good can
//! hold it up. And voters wait to be confirmed if fewer than three are above doubt, and they are three or four, or two
//! have been emptied.
//!
//! In every other case there is no operator, and health must return without one.

use std::collections::BTreeSet;

use kelpie_node_api::ClusterCommand;

use super::{Fault, Nemesis};
use crate::{Cluster, Server};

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
            Destroy | OlderCopy | OlderVolume | OlderThanAnchor | Rot | Join | Drain => {}
            Kill | Restart | Terminate | Pause | StoppedClock | NewAddress | Isolate | Flap | SlowLink
            | SlowDrive | FailingDrive | Filtered | FrozenDrive | AilingAnchor => drop(self.0.insert(index)),
            // These may strike any nodes. A voter whose clock races can also put others out.
            Churn | PowerCut | Blackout | WrongClock | Split | OneWay | Bridge | Storm | BadReads
            | FullDrives => self.0.extend(cluster.nodes()),
        }
    }
}

/// Why a node that has lost nothing may be unable to prove that, since health was last ok. Silence is no reason.
#[derive(Default)]
pub struct Doubts {
    ailing: BTreeSet<usize>,
    reboots_before: Vec<u64>,
}

impl Doubts {
    pub fn begin(cluster: &Cluster) -> Self {
        let reboots_before = cluster.nodes().map(|index| cluster.machine(index).reboots()).collect();
        Self { reboots_before, ailing: BTreeSet::new() }
    }

    pub fn note_ailing(&mut self, index: usize) {
        self.ailing.insert(index);
    }

    fn fall_on(&self, cluster: &Cluster, index: usize) -> bool {
        let reboots_before = self.reboots_before.get(index).copied().unwrap_or(0);
        self.ailing.contains(&index) || cluster.machine(index).reboots() > reboots_before
    }
}

impl Nemesis {
    /// The names of the nodes that are above doubt.
    fn sound(&self) -> BTreeSet<String> {
        let (cluster, budget) = (&self.cluster, &self.budget);
        let is_sound = |&index: &usize| {
            !budget.is_harmed(index) && !budget.is_gone(index) && !self.doubts.fall_on(cluster, index)
        };
        cluster.nodes().filter(is_sound).map(|index| cluster.member(index).name.clone()).collect()
    }

    /// Whether some set that a node knows of does have fewer than three members that are above doubt, for a reason.
    async fn lacks_a_quorum(&self) -> bool {
        let (cluster, sound) = (&self.cluster, self.sound());
        // A new log goes without its fifth keeper if a message to that is lost, though no fault has struck it.
        let may_have_begun_short = self.stage.plan.weather.loss > 0.0 && self.stage.has_struck_new_log.get();
        let is_disturbed = self.may_lack_a_quorum();
        if !may_have_begun_short && !is_disturbed {
            return false;
        }
        let lacks_one = |set: &Vec<String>| {
            let is_explained = is_disturbed || set.len() == FULL_SET - 1;
            is_explained && set.iter().filter(|&name| sound.contains(name)).count() < QUORUM
        };
        for server in cluster.nodes().filter_map(|index| cluster.try_server(index)) {
            let sets = server.call(async |node| node.known_sets().await).await.unwrap_or_default();
            if sets.iter().any(lacks_one) {
                return true;
            }
        }
        false
    }

    /// Whether the faults alone may have left some set of keepers or voters with fewer than three members above doubt.
    fn may_lack_a_quorum(&self) -> bool {
        let is_disturbed = |index: &usize| self.budget.is_harmed(*index) || self.disturbed.0.contains(index);
        let storing = self.cluster.nodes().filter(|&index| !self.cluster.member(index).is_gateway_only());
        let disturbed = storing.filter(is_disturbed);
        let hosts: BTreeSet<_> = disturbed.map(|index| self.cluster.member(index).host).collect();
        self.budget.host_count().min(FULL_SET) < QUORUM + hosts.len()
    }

    pub(super) async fn call_operator_if_due(&self) {
        self.confirm_if_due().await;
        self.remove_if_due().await;
    }

    /// Any node, unless its status says to ask at another, which has a later epoch.
    async fn node_to_ask(&self) -> Server {
        let first = self.cluster.any_server().await;
        let running = self.cluster.nodes().filter_map(|index| self.cluster.try_server(index));
        for server in [first.clone()].into_iter().chain(running.filter(|it| !it.process.is_paused())) {
            let problems = server.status().await.map(|status| status.problems).unwrap_or_default();
            if !problems.iter().any(|problem| problem.contains("confirm-history` there")) {
                return server;
            }
        }
        first
    }

    /// Runs the `confirm-voter` that the status advises, if this is a case that needs it and every node that has
    /// joined is listed. The nemesis never starts a folder again that has been removed or replaced.
    async fn confirm_if_due(&self) {
        let (server, sound) = (self.node_to_ask().await, self.sound());
        let Some(status) = server.status().await else { return };
        let doubted = status.voters.iter().filter(|&voter| !sound.contains(voter)).count();
        // Five voters need this word only for a removal that too few remember.
        let has_one_left =
            self.cluster.nodes().any(|it| self.orders.is_leaver(it) || self.budget.is_gone(it));
        let may_lack_vouchers =
            status.voters.len() - doubted < QUORUM && (status.voters.len() < FULL_SET || has_one_left);
        // These runs have no drill and no restore, so it is the others that were rolled back.
        if may_lack_vouchers && crate::cluster::is_history_disputed(&status) {
            self.orders.stop_formers();
            let outcome = server.administer(ClusterCommand::ConfirmHistory).await;
            return tracing::info!("confirming the history ended with {outcome:?}");
        }
        let was_emptied = |voter: &&String| self.budget.was_emptied(self.cluster.index_of(voter));
        let are_few = (QUORUM..FULL_SET).contains(&status.voters.len())
            || status.voters.iter().filter(was_emptied).count() == 2;
        let is_due = are_few && status.voters.len() - doubted < QUORUM;
        let is_listed = |index| status.nodes.iter().any(|node| node.name == self.cluster.member(index).name);
        let is_complete =
            self.cluster.nodes().filter(|&it| self.cluster.try_server(it).is_some()).all(is_listed);
        if is_due && !self.orders.can_vouch_for(&status) && server.is_confirmation_advised().await {
            return self.orders.stop_formers();
        }
        if is_due && is_complete && server.is_confirmation_advised().await {
            let outcome = server.administer(ClusterCommand::ConfirmVoter).await;
            tracing::info!("confirming the voters ended with {outcome:?}");
        }
    }

    /// Runs the `member remove` that the status advises, if this is a case that may need it.
    async fn remove_if_due(&self) {
        let cluster = &self.cluster;
        // Whatever was on a node that went earlier had left it by the time that health was ok. So it is waited
        // for only by a set that has lost a keeper since.
        let has_new_loss = self.budget.may_have_lost_seats();
        let may_be_awaited = |index| self.budget.is_gone(index) && has_new_loss;
        if !cluster.nodes().any(may_be_awaited) || !self.lacks_a_quorum().await {
            return;
        }
        let server = self.node_to_ask().await;
        let Some(status) = server.status().await else { return };
        let advice = status
            .problems
            .iter()
            .filter_map(|it| it.split_once("`kelpie member remove ")?.1.split_once('`'));
        let named: BTreeSet<_> = advice.flat_map(|(names, _)| names.split(' ')).collect();
        let is_due = |name: &&str| !name.starts_with('-') && may_be_awaited(cluster.index_of(name));
        let nodes: Vec<_> = named.into_iter().filter(is_due).map(String::from).collect();
        if nodes.is_empty() {
            return;
        }
        if !self.orders.can_vouch_for(&status) {
            return self.orders.stop_formers();
        }
        nodes.iter().for_each(|name| self.orders.note_given_up(cluster.index_of(name)));
        tracing::info!("removing {nodes:?}");
        self.stage.work.borrow_mut().removals += 1;
        let command = ClusterCommand::Remove { nodes, yes: true };
        let outcome = server.administer(command).await;
        tracing::info!("the removal ended with {outcome:?}");
    }
}
