//! Health that is ok promises three good copies of every saved block.

use std::rc::Rc;

use kelpie_front::{CheckOptions, Control};
use kelpie_node::Node;

use super::Nemesis;
use crate::swarm::RECOVERY;

impl Nemesis {
    /// The tenants go on meanwhile, so a disk may be deleted under its check.
    pub(super) async fn check_copies(&self) {
        // Health can't know of rot that nothing has read.
        let has_rotted = self.has_rotted;
        let checks = async move |node: Rc<Node>| {
            let mut checked = 0;
            for disk in node.disks().await.unwrap_or_default() {
                let Ok(report) = node.check_disk(&disk.name, CheckOptions::PLAIN).await else { continue };
                let missing = report.lost + if has_rotted { 0 } else { report.degraded };
                assert!(missing == 0, "missing copies while health is ok: {:?}", report.findings);
                checked += 1;
            }
            checked
        };
        let server = self.cluster.any_server().await;
        let checked = self.cluster.rt().timeout(RECOVERY, server.call(checks)).await;
        self.stage.work.borrow_mut().checks +=
            checked.expect("stuck: a check while health is ok").unwrap_or(0);
    }
}
