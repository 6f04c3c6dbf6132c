//! The drives that were given up, and haven't been [read](crate::unread) since.
//!
//! A drive can lose blocks without any change to its files' times, and one that has failed can't be relied on to take
//! a note of that. So the list is in the data directory.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_env::Folder;
use tokio::sync::Mutex;

use crate::placement::Share;
use crate::timeouts::OPEN_INTERVAL;
use crate::{DRIVES_MAX, Drives, mirrored};

const STEM: &str = "failed-drives";
/// Most never come back, so the oldest make way.
const LISTED_MAX: usize = 4 * DRIVES_MAX;

#[derive(Default)]
pub(crate) struct Failures {
    /// By the [id](Share::id) in each one's label, since drives change places.
    drives: RefCell<Vec<u64>>,
    /// The list couldn't be read, so any drive may have been on it.
    is_lost: bool,
    is_unsaved: Cell<bool>,
    saving: Mutex<()>,
}

impl Failures {
    pub async fn load(data_folder: &dyn Folder) -> Self {
        match mirrored::load(data_folder, STEM).await {
            Ok(drives) => Self { drives: RefCell::new(drives.unwrap_or_default()), ..Self::default() },
            Err(error) => {
                tracing::warn!(%error, "can't read which drives have failed, so all will be read");
                Self { is_lost: true, ..Self::default() }
            }
        }
    }

    pub fn may_include(&self, drive: Share) -> bool {
        self.is_lost || self.drives.borrow().contains(&drive.id())
    }

    pub fn set(&self, drive: Share, has_failed: bool) {
        let mut drives = self.drives.borrow_mut();
        if drives.contains(&drive.id()) != has_failed {
            drives.retain(|&other| other != drive.id());
            drives.splice(..0, has_failed.then_some(drive.id()));
            drives.truncate(LISTED_MAX);
            self.is_unsaved.set(true);
        }
    }
}

impl Drives {
    pub(crate) async fn keep_failures_saved(self: Rc<Self>) {
        loop {
            self.changed.until(|| self.failures.is_unsaved.get().then_some(())).await;
            if !self.save_failures().await {
                self.rt.sleep(OPEN_INTERVAL).await;
            }
        }
    }

    /// Says whether that worked.
    pub(crate) async fn save_failures(&self) -> bool {
        let Failures { drives, is_unsaved, saving, .. } = &self.failures;
        let _saving = saving.lock().await;
        let drives = drives.borrow().clone();
        if is_unsaved.take()
            && let Err(error) = mirrored::save(&*self.data_folder, STEM, &drives).await
        {
            tracing::warn!(%error, "can't save which drives have failed");
            is_unsaved.set(true);
            return false;
        }
        true
    }
}
