//! Power cuts from which some hosts return only at the end of the episode, and an operator who goes on without them.

use std::time::Duration;

use kelpie_node_api::ClusterCommand;

use super::{Fault, Nemesis};
use crate::swarm::timing::{after, ambush, victim};

const QUORUM: usize = 3;
const FULL_SET: usize = 5;
/// From the command until every disk with three keepers running is served.
const RESUME_LIMIT: Duration = Duration::from_secs(60);
/// Enough for a node to open its folder and try its join addresses.
const BOOT_TIME: Duration = Duration::from_secs(3);

impl Nemesis {
    /// The word must be true, so this does nothing while a folder may be rolled back or damaged unseen.
    pub(super) async fn black_out_and_resume(&mut self, was_healthy: bool) {
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        if cluster.nodes().any(|index| self.budget.is_harmed(index)) {
            return;
        }
        if cluster.random().chance(0.5) {
            after(&stage, &stage.saved).await
        } else {
            ambush(&stage).await
        }
        // A host that misses the beginning of an era can't vouch for it, any more than one that is rolled back.
        let spare = self.budget.host_count().min(FULL_SET).saturating_sub(QUORUM);
        let missing: Vec<_> =
            (0..spare).map(|_| victim(&stage)).filter(|&it| self.budget.try_harm(it)).collect();
        tracing::info!("a blackout, after which {missing:?} stay off");
        stage.count_fault();
        self.disturbed.note(&cluster, Fault::Blackout, 0);
        missing.iter().for_each(|&index| cluster.machine(index).set_isolated(cluster.random().chance(0.5)));
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.nodes().filter(|index| !missing.contains(index)).for_each(|index| self.start(index));
        cluster.sleep(BOOT_TIME).await;

        let has_margin = was_healthy && missing.len() < spare;
        let command = if has_margin { ClusterCommand::Resume } else { ClusterCommand::ResumeWithoutMargin };
        let outcome = cluster.any_server().await.administer(command).await;
        tracing::info!("resuming ended with {outcome:?}");
        stage.work.borrow_mut().resumes += u64::from(outcome == Some(Ok(())));
        // Lost messages can leave a log with four keepers. In the other half, faults strike the takeovers.
        let is_owed = was_healthy && stage.plan.weather.loss == 0.0 && stage.plan.lasting_cut.is_none();
        if is_owed && cluster.random().chance(0.5) {
            assert_eq!(outcome, Some(Ok(())));
            self.until_nothing_is_stranded().await;
        }
    }

    async fn until_nothing_is_stranded(&self) {
        let deadline = self.cluster.rt().now() + RESUME_LIMIT;
        while let Some(status) = self.cluster.any_server().await.status().await
            && !status.stranded.is_empty()
        {
            assert!(
                self.cluster.rt().now() < deadline,
                "not resumed: {:?} {:?}",
                status.stranded,
                status.problems
            );
            self.cluster.sleep(Duration::from_secs(1)).await;
        }
    }
}
