//! What a status warns of in how a node is set up on its host.

use kelpie_node_api::Advice;

use super::RollCall;
use super::problems::SENTENCES_MAX;
use crate::Node;

impl Node {
    pub(crate) fn host_warnings(&self) -> Vec<String> {
        let me = self.membership.name();
        // The logs are there, and so may be files that aren't Kelpie's. A node's usage counts neither.
        let file_system = kelpie_epoch::Usage::new(self.folder.used_space(), self.folder.free_space());
        let fullness = file_system.is_nearly_full().then(|| {
            format!(
                "the file system of {me}'s data folder is nearly full ({:.0}%), and writes stop when it is; {}", 100.0 * file_system.fullness(), Advice::MakeRoomForLogs
            )
        });
        let naming = self.membership.unused_name().map(|unused| {
            format!(
                "{me} was started as {unused}, but a member keeps its name. {}",
                Advice::SetName { node: me }
            )
        });
        let refusal = self.membership.recent_refusal().map(|wrong| wrong.to_string());
        fullness.into_iter().chain(naming).chain(self.membership.host_warning()).chain(refusal).collect()
    }
}

impl RollCall<'_> {
    pub fn host_warnings(&self) -> Vec<String> {
        // Many may have refused the same node.
        let mut said = std::collections::BTreeSet::new();
        self.answers()
            .flat_map(|report| &report.warnings)
            .filter(|&it| said.insert(it))
            .take(SENTENCES_MAX)
            .cloned()
            .collect()
    }
}
