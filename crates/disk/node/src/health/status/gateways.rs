//! What a status says of gateway-only nodes.
//!
//! They have no copies, so one that is down is no reason for health not to be ok. But one that runs must have the epoch,
//! like any writer: it could otherwise end a write-back on the word of a holder that has since lost its copy.

use kelpie_epoch::{Member, State};
use kelpie_node_api::Advice;

use super::problems::SENTENCES_MAX;
use super::{RollCall, list_some};
use crate::health::report::NodeReport;

/// Whether health waits for the node's report.
pub(super) fn is_awaited(member: &Member) -> bool {
    if member.is_gateway_only() { member.state == State::Up } else { member.state != State::Out }
}

impl RollCall<'_> {
    fn gateways(&self) -> impl Iterator<Item = (&Member, Option<&NodeReport>)> {
        self.view.gateways.iter().zip(self.of_gateways.iter().map(Option::as_ref))
    }

    pub fn everybody(&self) -> impl Iterator<Item = (&Member, Option<&NodeReport>)> {
        self.all().chain(self.gateways())
    }

    pub fn answers_of_everybody(&self) -> impl Iterator<Item = &NodeReport> {
        self.reports.iter().chain(&self.of_gateways).flatten()
    }

    fn name_gateways(&self, test: impl Fn(&Member, Option<&NodeReport>) -> bool) -> Option<String> {
        list_some(self.gateways().filter(|&(member, report)| test(member, report)).map(|(it, _)| &it.name))
    }

    pub fn problems_of_gateways(&self) -> Vec<String> {
        let those = |test: &dyn Fn(&NodeReport) -> bool| self.name_gateways(|_, it| it.is_some_and(test));
        let problems = [
            self.name_gateways(|member, report| is_awaited(member) && report.is_none()).map(|names| {
                format!("gateway-only nodes that aren't answering, and are yet to be marked down: {names}")
            }),
            those(&|it| it.epoch != self.view.number)
                .map(|names| format!("gateway-only nodes in another epoch than this node: {names}")),
            those(&|it| it.keeper.unsettled > 0)
                .map(|names| format!("logs' homes are yet to be told where they are, by: {names}")),
            those(&|it| it.writes_lack_space).map(|names| {
                format!(
                    "writes through {names} are held up by drives that are out of space; {}",
                    Advice::MakeRoom
                )
            }),
        ];
        problems.into_iter().flatten().collect()
    }

    pub fn warnings_of_gateways(&self) -> Vec<String> {
        let down = self.name_gateways(|member, _| member.state == State::Down && !member.maintenance);
        let down = down.map(|names| format!("gateway-only nodes are down, which costs no copy: {names}"));
        let own = self.of_gateways.iter().flatten().flat_map(|it| it.problems.iter().chain(&it.warnings));
        let sick = self.view.gateways.iter().filter_map(|it| {
            Some(format!("{} is sick: {}", it.name, kelpie_membership::describe_sickness(it.sickness?)))
        });
        down.into_iter().chain(sick.take(SENTENCES_MAX)).chain(own.take(SENTENCES_MAX).cloned()).collect()
    }
}
