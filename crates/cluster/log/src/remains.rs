//! Reading a log that can't be taken over just now.

use std::collections::BTreeSet;

use bytes::Bytes;
use kelpie_types::LogId;

use crate::Logs;
use crate::answers::Trust;
use crate::poll::Purpose;
use crate::record::RecordKind;

/// All that some keepers have of a log. Any of it may be out of date, or never have been committed.
#[derive(Default)]
pub struct Remains {
    pub checkpoints: BTreeSet<Bytes>,
    pub record_heads: BTreeSet<Bytes>,
}

impl Logs {
    /// `None` unless so many keepers answer that every commit is among what they have. Nobody is fenced.
    pub async fn remains(&self, log: LogId) -> Option<Remains> {
        let answers = self.poll(log, Purpose::Probe).await;
        let is_unheard = |seat| !matches!(answers.trust(seat), Trust::Trusted | Trust::Unproven);
        answers.roster.as_ref().filter(|roster| roster.survives(is_unheard))?;
        let mut remains = Remains::default();
        for (&node, _) in answers.by_node.iter().filter(|(_, it)| it.has_mark && it.is_on(answers.branch)) {
            // In this order, so that a record which is trimmed meanwhile is in the mark.
            for record in self.records_of(log, node).await? {
                match record.kind {
                    RecordKind::Data => _ = remains.record_heads.insert(record.payload.head),
                    RecordKind::Checkpoint { .. } => _ = remains.checkpoints.insert(record.payload.body),
                    RecordKind::Start => {}
                }
            }
            remains.checkpoints.insert(self.read_mark_from(node, log).await?.state);
        }
        Some(remains)
    }
}
