//! Choosing among the ways on that a status's problems offer: the one that gives up least, and is enough by itself.

use std::collections::BTreeSet;

use futures::future::join_all;
use kelpie_epoch::{Member, QUORUM_WITH_MARGIN, State};
use kelpie_node_api::{Advice, NextStep};
use kelpie_types::{COPIES, NodeId};

use super::{RollCall, StatusCollector, Stranded};

impl RollCall<'_> {
    /// With more hosts missing than can be lost, they are probably booting, and the margin is never waived at once.
    pub fn few_missing(&self, missing: impl Iterator<Item = NodeId>) -> Option<Vec<NodeId>> {
        let missing = Vec::from_iter(missing);
        let counted =
            missing.iter().filter_map(|&it| self.view.member(it)).filter(|it| it.state != State::Out);
        (1..COPIES).contains(&BTreeSet::from_iter(counted.map(|it| &it.host)).len()).then_some(missing)
    }

    /// `resume` is what [`Self::resume_that_helps`] gave.
    pub fn next_step(
        &self,
        stranded: &Stranded,
        resume: Option<Advice>,
        has_log_without_margin: bool,
    ) -> Option<NextStep> {
        // Which history is the real one takes judgement, and the usual answer is to empty a stray.
        let is_disputed = self.awaited.as_ref().is_some_and(|it| !it.behind.is_empty());
        if is_disputed || !stranded.forks.is_empty() || self.advice_to_lagging_voters().is_some() {
            return None;
        }
        let voters = self
            .answered()
            .filter(|(it, report)| report.may_be_attested && self.view.voters.contains(&it.id));
        let voters = Vec::from_iter(voters.map(|(_, report)| report));
        let is_unconfirmed = self.unconfirmed().is_some();
        // A confirmation would satisfy the voters, and leave the missing hosts' logs waiting.
        let does_resume_confirm = is_unconfirmed
            && self.missing_or_mute().any(|it| it.state != State::Out)
            && voters.len() >= COPIES
            && voters.iter().any(|it| !it.is_attested);
        let is_margin_short =
            has_log_without_margin || (self.awaited.is_some() && voters.len() < QUORUM_WITH_MARGIN);
        if resume == Some(Advice::Resume) || (resume.is_none() && does_resume_confirm) {
            let are_few_missing = self.few_missing(self.missing_or_mute().map(|it| it.id)).is_some();
            Some(if is_margin_short && are_few_missing {
                NextStep::resume_without_margin()
            } else {
                NextStep::resume()
            })
        } else if resume.is_some() {
            Some(NextStep::resume_without_margin())
        } else if is_unconfirmed {
            Some(NextStep::confirm_voters())
        } else if self.is_beyond_removal(stranded) {
            Some(NextStep::list_losses())
        } else {
            let nodes = self.to_remove(stranded);
            (!nodes.is_empty()).then(|| NextStep::remove(&nodes))
        }
    }
}

impl StatusCollector {
    /// Whether a plain resume would leave some log stopped. Each keeper is asked to count itself among the missing: a log
    /// has a margin just if it could bear that.
    pub(super) async fn has_log_without_margin(&self, roll: &RollCall<'_>) -> bool {
        let has_waits = roll.awaited.is_some() || roll.answers().any(|it| !it.keeper.awaited.is_empty());
        let off = roll.unheard().filter(|it| !roll.running.contains(&it.id));
        let missing = roll.few_missing(off.chain(roll.mute()).map(|it| it.id));
        let Some(missing) = missing.filter(|_| has_waits) else { return false };
        let ask = |&Member { id, .. }| self.reports.ask(id, [&missing[..], &[id]].concat());
        let reports = join_all(roll.answered().map(|(member, _)| ask(member))).await;
        reports.into_iter().flatten().any(|report| report.keeper.has_lost_too_many)
    }
}
