//! A checkpoint that fewer than three keepers have reached: "Forks" in `docs/internals/log.md`.
//!
//! It was committed on three, so some have gone back with no sign. If at most two hosts did, the holders have what it
//! names. If they don't, its keepers may have been left out of a restore, and to go on from it would cost blocks that the
//! backup has whole. No plain power cut leaves such a checkpoint, so none pays for asking the holders.

use bytes::Bytes;
use kelpie_types::{COPIES, LogId, Position};

use crate::ancestry::Stranding;
use crate::answers::{Answers, Verdict};
use crate::forks::LogEnd;
use crate::messages::Dismiss;
use crate::record::Generation;
use crate::{Logs, TakeoverError};

pub struct LoneCheckpoint {
    pub through: Position,
    pub state: Bytes,
    /// That of the highest mark of the keepers that haven't reached it.
    pub earlier_state: Bytes,
}

impl Answers {
    /// How far the log goes without its highest mark, if this fence shows that to be a lone one. A copy that has it was
    /// restored on purpose.
    fn end_before_lone_mark(&self) -> Option<LogEnd> {
        (self.may_have_gone_back() && self.verdict() == Verdict::Weak).then_some(())?;
        let highest = self.holdings().filter_map(|(_, holdings)| holdings.mark).max()?;
        let standings = self.holdings().map(|(node, _)| &self.by_node[&node]).filter(|it| it.has_mark);
        let (behind, ahead): (Vec<_>, Vec<_>) = standings.partition(|it| it.end.1 < highest);
        let end = behind.iter().map(|it| it.end).max()?;
        let is_lone = ahead.len() < COPIES && behind.len() >= COPIES;
        (is_lone && ahead.iter().all(|it| it.end > end && !it.started_on_copy && !it.may_add_to(self.branch)))
            .then_some(end)
    }
}

impl Logs {
    /// Fails if the fence found a lone mark that the holders may not have. If they don't, the log is forked.
    pub(crate) async fn check_lone_mark(
        &self,
        log: LogId,
        generation: Generation,
        answers: &Answers,
        lacks_data: impl AsyncFnOnce(LoneCheckpoint) -> Option<bool>,
    ) -> Result<(), TakeoverError> {
        let Some(end) = answers.end_before_lone_mark() else {
            return Ok(());
        };
        let keepers = Vec::from_iter(answers.holdings().map(|(node, _)| node));
        // A later one may have freed what the mark names.
        let newest = self.newest_checkpoint(log, self.fetch_mark(log, answers).await?, &keepers).await;
        let (through, state) = newest.ok_or(TakeoverError::Unavailable)?;
        let behind = answers.holdings().filter(|(node, _)| answers.by_node[node].end <= end);
        let (keeper, _) = behind.max_by_key(|(_, holdings)| holdings.mark).expect("three are behind");
        let earlier_state = self.read_mark_from(keeper, log).await.ok_or(TakeoverError::Unavailable)?.state;
        if !lacks_data(LoneCheckpoint { through, state, earlier_state })
            .await
            .ok_or(TakeoverError::Unavailable)?
        {
            return Ok(());
        }
        tracing::warn!(%log, "fewer than three keepers have the log's last checkpoint, and no node has its data");
        self.dismiss(&keepers, Dismiss::Strand(log, generation, Stranding { branch: answers.branch, end }))
            .await;
        Err(TakeoverError::Unavailable)
    }
}
