//! What a status warns of in how a node is set up on its host.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_epoch::{Member, State};
use kelpie_membership::{NO_EVIDENCE, describe_missing_evidence};
use kelpie_node_api::Advice;

use super::problems::SENTENCES_MAX;
use super::{RollCall, list_some};
use crate::wiring::context::Context;

pub(crate) fn host_warnings(cx: &Context) -> Vec<String> {
    let me = cx.membership.name();
    // The logs are there, and so may be files that aren't Kelpie's. A node's usage counts neither.
    let file_system = kelpie_epoch::Usage::new(cx.folder.used_space(), cx.folder.free_space());
    let fullness = (file_system.is_nearly_full() && !cx.membership.is_gateway_only()).then(|| {
        format!(
            "the file system of {me}'s data folder is nearly full ({:.0}%), and writes stop when it is; {}",
            100.0 * file_system.fullness(),
            Advice::MakeRoomForLogs
        )
    });
    let naming = cx.membership.unused_name().map(|unused| {
        format!("{me} was started as {unused}, but a member keeps its name. {}", Advice::SetName { node: me })
    });
    let refusal = cx.membership.recent_refusal().map(|wrong| wrong.to_string());
    let anchor = cx.membership.is_anchor_no_evidence().then(|| NO_EVIDENCE.into());
    [fullness, naming, cx.membership.host_warning(), refusal, anchor].into_iter().flatten().collect()
}

impl RollCall<'_> {
    /// Machines that boot under one hostname look just like nodes that were gathered on one, which may have every copy.
    pub fn hosts_with_one_hostname(&self) -> Vec<String> {
        let mut by_hostname = BTreeMap::<_, Vec<_>>::new();
        for (member, report) in self.answered().filter(|(member, _)| member.state != State::Out) {
            if let Some(hostname) = kelpie_membership::changed_hostname(member, &report.warnings) {
                by_hostname.entry(hostname).or_default().push(member);
            }
        }
        let describe = |(hostname, members): (&str, Vec<&Member>)| {
            let first = members.first()?;
            let other = members.iter().find(|it| it.host != first.host)?;
            Some(format!(
                "one machine may count as two hosts, since {} and {} both have the hostname {hostname}. {}",
                first.name,
                other.name,
                Advice::ChooseHost { node: &other.name, shared: &first.host, own: &other.host }
            ))
        };
        by_hostname.into_iter().filter_map(describe).take(SENTENCES_MAX).collect()
    }

    pub fn host_warnings(&self) -> Vec<String> {
        // Many may have refused the same node.
        let mut said = BTreeSet::new();
        let lacking =
            self.answered().filter(|(_, report)| report.warnings.iter().any(|it| it == NO_EVIDENCE));
        let anchors =
            list_some(lacking.map(|(member, _)| &member.name)).map(|it| describe_missing_evidence(&it));
        self.answers()
            .flat_map(|report| &report.warnings)
            .filter(|&it| it != NO_EVIDENCE && said.insert(it))
            .take(SENTENCES_MAX)
            .cloned()
            .chain(anchors)
            .collect()
    }
}
