//! The one command that a status names while disks wait for an operator: "After a power cut" in `docs/recovering.md`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::advice::LIST_IS_CURRENT;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NextStep {
    /// As it is typed, on any host.
    pub command: String,
    /// What to check first, and what is lost if that is false.
    pub risk: String,
}

const RESTORED: &str = "been put back from a backup or a snapshot";
/// Hosts that were given up while they were off don't know it, and ask to go on just as the real cluster would.
const NONE_GIVEN_UP: &str = "Check first that no running host has been given up by `accept-loss`, or removed. If one has, \
                             stop it, or disks go back to what it had.";

impl NextStep {
    fn new(command: &str, risk: String) -> Self {
        Self { command: format!("kelpie {command}"), risk }
    }

    pub fn resume() -> Self {
        let risk = format!(
            "{NONE_GIVEN_UP} Saved writes can also be undone if two running hosts' files have {RESTORED}, and their \
             anchors don't show it. Nobody is removed. Starting the missing hosts instead risks nothing."
        );
        Self::new("cluster resume", risk)
    }

    pub fn resume_without_margin() -> Self {
        let risk = format!(
            "{NONE_GIVEN_UP} Some logs or the voters have only three hosts running. Saved writes can be undone if one of \
             those has lost its last write, or its files have {RESTORED} and its anchor doesn't show it. Nobody is \
             removed. Starting the missing hosts instead risks nothing."
        );
        Self::new("cluster resume --yes", risk)
    }

    pub fn confirm_voters() -> Self {
        let risk = format!(
            "{NONE_GIVEN_UP} Check too that {LIST_IS_CURRENT}. If the voters' files have {RESTORED}, the cluster goes back \
             to that time."
        );
        Self::new("cluster confirm-voter", risk)
    }

    pub fn remove(nodes: &str) -> Self {
        let risk = format!(
            "Those nodes are given up for good. {NONE_GIVEN_UP} Check too that {LIST_IS_CURRENT}. Saved writes can be \
             undone if a running host's files have {RESTORED}, and its anchor doesn't show it. If data or VMs are \
             known to be at stake, it lists them and changes nothing. Bringing the nodes back instead risks nothing."
        );
        Self::new(&format!("member remove {nodes}"), risk)
    }

    pub fn list_losses() -> Self {
        let risk = "None: it lists the disks that may lose saved writes, and the command that would accept that. Bring \
                    back any host that you can first.";
        Self::new("cluster accept-loss", risk.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3820.
    #[test]
    fn every_step_that_goes_on_warns_of_hosts_that_were_given_up_or_restored() {
        let resumes = [NextStep::resume(), NextStep::resume_without_margin()];
        for step in resumes.into_iter().chain([NextStep::confirm_voters(), NextStep::remove("n1")]) {
            assert!(
                step.risk.contains("given up by `accept-loss`") && step.risk.contains(RESTORED),
                "{step:?}"
            );
        }
    }
}
