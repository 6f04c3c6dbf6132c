//! Keeping ghosts that have begun no era from erasing anything: "Ghosts" in `docs/fault-model.md`.
//!
//! Their epoch is an ancestor of the real one, so they pass for nodes that are only behind. But it is always from before
//! health was ok without some of them. So what erases data counts only if it was said in an epoch since then. A node that
//! really is behind gets the epoch, and says it again.

use kelpie_epoch::View;

use crate::{Kind, Peers};

#[derive(Clone, Copy, Default)]
pub(crate) struct Absences {
    /// The last epoch that was looked at.
    seen_in: u64,
    /// Of the random ids of the nodes that it has done without.
    sum: u64,
    /// The earliest epoch that is known to have done without just those.
    since: u64,
}

impl Absences {
    fn as_of(self, view: &View) -> Self {
        if self.seen_in == view.number {
            return self;
        }
        let nodes = view.members.iter().map(|it| &it.id).chain(&view.removed).chain(&view.replaced);
        let sum = nodes.filter(|&&it| view.has_done_without(it, 0)).fold(0, |sum, it| it.0.wrapping_add(sum));
        Self { seen_in: view.number, sum, since: if sum == self.sum { self.since } else { view.number } }
    }
}

impl Peers {
    fn may_be_of_ghosts(&self, epoch: u64) -> bool {
        let absences = self.0.absences.get().as_of(&self.view());
        self.0.absences.set(absences);
        epoch < absences.since
    }

    pub(crate) fn is_unsafe_request(&self, kind: u8, epoch: u64) -> bool {
        let erasing = [Kind::Install, Kind::Point, Kind::Dismiss, Kind::Free];
        erasing.iter().any(|&it| it as u8 == kind) && self.may_be_of_ghosts(epoch)
    }

    /// A checkpoint proves blocks to be garbage, and the catalog whole disks.
    pub(crate) fn is_unsafe_reply(&self, kind: Kind, epoch: u64) -> bool {
        matches!(kind, Kind::ReadMark | Kind::Catalog) && self.may_be_of_ghosts(epoch)
    }
}
