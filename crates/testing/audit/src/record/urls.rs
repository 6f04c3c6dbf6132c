//! A tool's way to a disk: `kelpie disk url`, and the URLs that it has been given before.

use fastrand::Rng;

use super::Recorder;
use super::session::Session;
use crate::front::nbd;
use crate::history::{Admission, Id, IncidentKind, Target};
use crate::kelpie::{Endpoint, QUERY_TIMEOUT};

#[derive(Clone)]
pub struct Url {
    pub id: Id,
    pub target: Target,
    pub node: Endpoint,
    pub export: String,
}

impl Recorder {
    /// The export of a new URL of the disk or snapshot `name`, at `node`.
    pub(super) fn ask_for_url(&self, node: &Endpoint, name: &str) -> Result<String, Admission> {
        // A node that is paused or dead shouldn't hold up the search for another.
        if !nbd::greets(&node.nbd) {
            return Err(Admission::Unreachable);
        }
        let outcome = self.kelpie.run(node, &format!("disk url {name}"), QUERY_TIMEOUT);
        let printed: serde_json::Value = serde_json::from_str(&outcome.stdout).unwrap_or_default();
        match printed["export"].as_str() {
            Some(export) if outcome.exit == Some(0) => Ok(export.into()),
            _ => Err(Admission::NoUrl(format!("{:?}: {} {}", outcome.exit, outcome.stderr, outcome.stdout))),
        }
    }

    /// A name can be used again, so no node may take one in place of an export.
    pub(super) fn try_bare_name(&self, node: &Endpoint, name: &str) {
        self.tally("bare names tried");
        if nbd::connect(&node.nbd, name, nbd::Dialect { structured: false, export_name: false }).is_ok() {
            self.journal.incident(IncidentKind::BareName, format!("{} served {name}", node.name));
        }
    }
}

impl Url {
    /// Connects again, as a client that was left running would, and reads a little if it is let in.
    pub fn try_again(&self, recorder: &std::sync::Arc<Recorder>, rng: &mut Rng) {
        recorder.tally("URLs tried again");
        if let Some(session) = Session::reopen(recorder, self, rng) {
            session.read_all(1);
        }
    }
}
