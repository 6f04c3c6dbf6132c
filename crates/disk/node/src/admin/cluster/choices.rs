//! Judging the side of a fork that `accept-loss --keep` names, before anything is given up.

use futures::{StreamExt, stream};
use kelpie_epoch::View;
use kelpie_log::{Fork, KnownRoster};
use kelpie_node_api::Refusal;
use kelpie_types::NodeId;

use super::ClusterAdmin;

const KEEPERS_AT_ONCE: usize = 16;

impl ClusterAdmin {
    pub(super) async fn check_choice(&self, view: &View, kept: &[NodeId]) -> Result<(), Refusal> {
        let mut forks = Fork::default();
        let reports = self.reports.gather(view, |_| true, &[]).await;
        reports.iter().flatten().for_each(|report| forks.add(&report.keeper.forks));
        if !forks.ahead.union(&forks.others).any(|node| kept.contains(node)) {
            return Err(Refusal::Unsafe {
                why: "none of those nodes keeps a log that has two histories".into(),
            });
        }
        self.check_side_can_be_kept_whole(view, kept).await
    }

    /// A branch that has served nothing may have only part of its ancestors' records, so to keep it is to keep theirs.
    /// A roster names too few of them for that after eight interrupted takeovers in a row.
    async fn check_side_can_be_kept_whole(&self, view: &View, kept: &[NodeId]) -> Result<(), Refusal> {
        let ask = async |&node| (view.name_of(node), self.assessor.ask_for_holdings(node).await);
        let mut answers = stream::iter(kept).map(ask).buffered(KEEPERS_AT_ONCE);
        while let Some((name, holdings)) = answers.next().await {
            let why = match holdings {
                None => format!("{name} doesn't answer; bring it back"),
                Some(it)
                    if it.logs.iter().flat_map(|it| &it.roster).any(KnownRoster::is_beyond_retraction) =>
                {
                    format!(
                        "a log's recovery on {name} was cut short eight times or more, so its side may lack saved \
                         writes that it was still copying. Keep the other side, which `kelpie status` names. That gives \
                         up any writes which only this side has"
                    )
                }
                Some(_) => continue,
            };
            return Err(Refusal::Unsafe { why });
        }
        Ok(())
    }
}
