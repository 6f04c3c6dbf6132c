//! When a status advises going on without missing hosts: `kelpie cluster resume`, or `confirm-history`.

use kelpie_epoch::{Member, Sickness};
use kelpie_node_api::Advice;
use kelpie_types::{COPIES, Life, NodeId};

use super::{RollCall, Stranded, list_some};
use crate::health::report::NodeReport;

/// Enough for a few racks. The list of nodes has the rest.
const NAMES_MAX: usize = 100;

impl RollCall<'_> {
    /// A rebooted voter declines a later epoch while three of the voters that it knows are silent, since those may have
    /// begun an era. It disputes nothing, so only the reports show that.
    pub fn advice_to_lagging_voters(&self) -> Option<String> {
        self.unheard().nth(COPIES - 1)?;
        let newest = self.answers().map(|report| report.epoch).max()?;
        // To a node that is behind, the voters seem to have decided already.
        let is_waiting = self.awaited.as_ref().is_some_and(|it| it.behind.is_empty());
        (is_waiting || newest > self.view.number).then_some(())?;
        let (ahead, mut behind): (Vec<_>, Vec<_>) = self.answered().partition(|(_, it)| it.epoch == newest);
        behind.retain(|(member, _)| self.view.voters.contains(&member.id));
        // Three would vouch for it.
        (ahead.len() < COPIES).then_some(())?;
        let [ahead, behind] = [ahead, behind].map(|side| list_some(side.iter().map(|(it, _)| &it.name)));
        let advice = Advice::ConfirmNewestEpoch { ahead: &ahead?, is_here: newest == self.view.number };
        Some(format!(
            "{} can't take on epoch {newest} while so many former voters are silent, and no removal can be agreed \
             before that. {advice}",
            behind?
        ))
    }

    /// Those that are off, as far as anybody can tell.
    pub fn missing(&self) -> impl Iterator<Item = &Member> {
        self.unheard().filter(|it| !self.running.contains(&it.id) && !self.emptied.contains(&it.id))
    }

    /// Those that run without their log devices. They are as silent to voters and takeovers as if they were off. One whose
    /// device hangs can't store a new era either, and may then send no report.
    pub fn mute(&self) -> impl Iterator<Item = &Member> {
        let is_mute = |(member, report): &(&Member, Option<&NodeReport>)| match report {
            Some(report) => report.has_failed_drive(),
            None => member.sickness == Some(Sickness::Drive) && self.running.contains(&member.id),
        };
        self.all().filter(is_mute).map(|(member, _)| member)
    }

    /// Those that a resume goes on without. No removal is advised for the mute, which may have guests.
    pub fn missing_or_mute(&self) -> impl Iterator<Item = &Member> {
        self.missing().chain(self.mute())
    }

    /// The way on that removes nobody, if something waits for a missing host and the command would change that.
    pub fn resume_that_helps(
        &self,
        stranded: &Stranded,
        waived_life: impl Fn(NodeId) -> Option<Life>,
    ) -> Option<Advice<'static>> {
        let missing: Vec<_> = self.missing_or_mute().collect();
        let eligible =
            || self.answered().filter(|(_, report)| report.may_be_attested && !report.has_failed_drive());
        let voters = || eligible().filter(|(member, _)| self.view.voters.contains(&member.id));
        let do_voters_wait = missing.iter().any(|member| self.is_awaited(member));
        let do_logs_wait = missing.iter().any(|member| stranded.awaited.contains(&member.id))
            && stranded.could_resume
            && eligible().count() >= COPIES;
        let could_agree = voters().count() >= COPIES;
        let would_help = |lacks_it: &dyn Fn(&Member, &NodeReport) -> bool| {
            (do_voters_wait && could_agree && voters().any(|(it, report)| lacks_it(it, report)))
                || (do_logs_wait && eligible().any(|(it, report)| lacks_it(it, report)))
        };
        if would_help(&|_, report| !report.is_attested) {
            return Some(Advice::Resume);
        }
        let lacks_waiver = would_help(&|member, _| waived_life(member.id) != Some(member.life));
        ((could_agree || !do_voters_wait) && lacks_waiver).then_some(Advice::ResumeWithoutMargin)
    }

    pub fn advice_to_resume(&self, advice: Advice) -> String {
        let mut names: Vec<_> = self.missing_or_mute().map(|member| member.name.as_str()).collect();
        names.sort_unstable();
        if names.len() > NAMES_MAX {
            names.splice(NAMES_MAX.., ["and more"]);
        }
        format!("missing: {}. {advice}", names.join(", "))
    }
}
