//! Telling that the data folder was put together from copies of its files, as by a restore from a backup.
//!
//! Its [`birthmark`] is made afresh in every epoch, so an older one is told even if it was copied over the present
//! one in place.
//!
//! A snapshot of the volume keeps birth times, and some file systems have none. So finding no sign proves nothing,
//! and a sign only ever makes a node count for less. Inode and device numbers aren't used, since a reboot may change
//! them, and nor are change times, since `chown` does.

use std::rc::Rc;

use kelpie_env::{Folder, birthmark};

use crate::ledger::Ledger;
use crate::node::Node;
use crate::signs;

const NAME: &str = "origin";

pub async fn is_copy(folder: &dyn Folder) -> bool {
    birthmark::is_copy(folder, NAME).await
}

impl Node {
    /// Whether it started on a copy of its folder or behind its anchor, and has seen no epoch that was decided since.
    pub fn is_on_copy(&self) -> bool {
        (self.started_on_copy || self.started_behind_anchor.get()) && !self.is_listed(&self.ledger())
    }

    /// Leaves the file alone until an epoch that lists this life is stored, so that the sign outlasts restarts.
    pub async fn note_origin(self: Rc<Self>) {
        let (folder, mut noted) = (&*self.env.folder, 0);
        loop {
            let is_news = |ledger: &Rc<Ledger>| self.is_listed(ledger) && ledger.number > noted;
            let epoch = self.changed.until(|| Some(self.ledger()).filter(is_news)).await.number;
            self.saver.settled().await;
            // The sign must go even if the drive has no room for another file.
            if self.started_on_copy && noted == 0 && folder.remove(NAME).await.is_ok() {
                let _ = folder.sync().await;
            }
            let signs = [
                (signs::ROLLED_BACK, self.started_rolled_back),
                (signs::BEHIND_ANCHOR, self.started_behind_anchor.get()),
                (signs::UNANCHORED, self.anchor.is_unanchored),
            ];
            for (sign, _) in signs.into_iter().filter(|&(_, is_put)| is_put && noted == 0) {
                // A sign that stays only makes the next boot count for less.
                let _ = signs::remove(folder, sign).await;
            }
            if let Err(error) = birthmark::renew(folder, NAME).await {
                tracing::debug!(%error, "can't note the folder's origin");
            }
            noted = epoch;
        }
    }
}
