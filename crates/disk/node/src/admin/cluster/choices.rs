//! Judging the side of a fork that `accept-loss --keep` names, before anything is given up.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use kelpie_epoch::View;
use kelpie_log::{Fork, KnownRoster};
use kelpie_node_api::Refusal;
use kelpie_types::{COPIES, LogId, NodeId};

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
        self.check_side_can_be_kept_whole(view, kept).await?;
        forks.ahead.retain(|node| !kept.contains(node));
        self.check_no_disk_comes_back(view, &forks.ahead).await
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

    /// A disk that was made in the `later` history, which is given up, has no fork to settle. Its log would be salvaged
    /// like any other that has lost its keepers, and nothing would then tell it from a disk that has lost its name.
    async fn check_no_disk_comes_back(&self, view: &View, later: &BTreeSet<NodeId>) -> Result<(), Refusal> {
        if later.is_empty() {
            return Ok(());
        }
        let ask = async |node| (node, self.assessor.ask_for_holdings(node).await);
        let members = view.members.iter().map(|member| member.id);
        let mut answers = stream::iter(members).map(ask).buffer_unordered(KEEPERS_AT_ONCE);
        let mut keepers: BTreeMap<LogId, BTreeSet<NodeId>> = BTreeMap::new();
        while let Some((node, holdings)) = answers.next().await {
            let why = || format!("{} doesn't answer; bring it back", view.name_of(node));
            for kept in holdings.ok_or_else(|| Refusal::Unsafe { why: why() })?.logs {
                keepers.entry(kept.log).or_default().insert(node);
            }
        }
        keepers.retain(|log, nodes| log.disk().is_some() && nodes.len() < COPIES && nodes.is_subset(later));
        if keepers.is_empty() {
            return Ok(());
        }
        let nodes = BTreeSet::from_iter(keepers.values().flatten());
        let names = Vec::from_iter(nodes.into_iter().map(|&node| view.name_of(node))).join(", ");
        let why = format!(
            "some disks have their logs only on {names}, in the history that would be given up, and would come back \
             with its writes. If a restore has left those nodes out, put their copies back, or empty them. To keep their \
             history instead, name them too"
        );
        Err(Refusal::Unsafe { why })
    }
}
