//! What follows if the anchor may have gone back with the folder: "An anchor that is no evidence" in
//! `docs/fault-model.md`.

use kelpie_node_api::Advice;

use crate::node::Node;

/// A node's warning. A report has no field for it, and one sentence serves however many nodes give it.
pub const NO_EVIDENCE: &str = "a node's anchor may share its data folder's snapshots, so a power cut can take \
    `kelpie cluster confirm-voter`. The setting `anchor` ends that";

/// The same, for a status that knows which nodes gave it.
pub fn describe_missing_evidence(nodes: &str) -> String {
    format!(
        "a power cut would need an operator once three voters are among these, whose anchors may share their data \
         folders' snapshots: {nodes}. {}",
        Advice::SetAnchor
    )
}

impl Node {
    /// A host whose files are never restored needs no anchor to say so, and nobody goes by a gateway's files.
    pub fn is_anchor_no_evidence(&self) -> bool {
        !self.config.trust_drives
            && !self.config.gateway_only
            && !self.anchor.place.as_ref().is_some_and(|place| place.is_separate)
    }

    /// Whether nothing would show that it has gone back, and neither its memory nor an operator says that it hasn't.
    pub fn lacks_evidence(&self) -> bool {
        let is_unanchored = self.anchor.is_unanchored && !self.config.trust_drives;
        (self.is_anchor_no_evidence() || is_unanchored) && !self.is_proven() && !self.was_told_to_resume()
    }

    /// A takeover after a power cut must hear three voters. So it is enough that those withhold their answers.
    pub fn withholds_takeovers(&self) -> bool {
        self.holds_up_takeovers()
            || (self.lacks_evidence() && self.ledger().voters.contains(&self.identity.node))
    }

    pub fn anchor_problem(&self) -> Option<String> {
        let (place, cause) = self.anchor.trouble()?;
        Some(format!(
            "{} can't save its anchor in {place}, so it can't vote, and would miss a rollback to this time: {cause}. {}",
            self.config.name,
            Advice::MendAnchor
        ))
    }
}
