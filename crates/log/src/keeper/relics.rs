//! Logs that this folder kept before it was replaced.
//!
//! A host that starts before its data file system is mounted replaces itself, and its real folder may have the last
//! copy of a saved write. The cluster has gone on without that folder's promises, so a relic has no seat, promises
//! nothing and shows no roster. Only a salvage reads it.

use kelpie_epoch::View;
use kelpie_types::{LogId, Position};

use super::Keeper;
use super::kept::Kept;
use crate::messages::{Ask, Holdings, Relic};

impl Keeper {
    pub(super) fn relic(&self, ask: &Ask) -> Option<Relic> {
        let relics = self.relics.borrow();
        let kept = relics.get(&ask.log).filter(|kept| kept.duty.tenure.is_some())?;
        let holdings = |_| Holdings { mark: kept.mark.map(|mark| mark.through), records: kept.held() };
        Some(Relic {
            keeper: kept.duty.keeper,
            promised: kept.duty.promised,
            salvages: kept.duty.roster.as_ref()?.salvages.clone(),
            holdings: ask.fence.map(holdings),
        })
    }

    pub(super) fn with_kept_or_relic<T>(
        &self,
        log: LogId,
        read: impl FnOnce(&Kept) -> Option<T>,
    ) -> Option<T> {
        let (logs, relics) = (self.logs.borrow(), self.relics.borrow());
        read(logs.get(&log).or_else(|| relics.get(&log))?)
    }

    pub(super) fn drop_relic(&self, log: LogId) {
        if self.relics.borrow_mut().remove(&log).is_some() {
            self.wal.remove(log, Position::ZERO..=Position(u64::MAX));
        }
    }

    /// Once health has been ok without a folder, every log has left it.
    pub(super) fn drop_needless_relics(&self, view: &View) {
        let is_needless = |kept: &&Kept| view.has_done_without(kept.duty.keeper, view.number);
        let needless = Vec::from_iter(self.relics.borrow().values().filter(is_needless).map(|kept| kept.log));
        needless.into_iter().for_each(|log| self.drop_relic(log));
    }
}
