//! Reading a drive's copies once, when its files give cause to doubt that they are all there.
//!
//! A store's log says which pages have its blocks. A data file that is missing or short doesn't have them, and nor may
//! one that was backed up a moment before the log was. The scrubber would take days to find that, while health said
//! that two more hosts could be lost. The copies serve meanwhile, since every read checks its blocks.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Folder, Pacer, birthmark};
use kelpie_store::Store;
use kelpie_types::ObjectId;

use crate::Drives;
use crate::drive::Volume;
use crate::seen_damage::{SeenDamage, is_gone_or_sound};
use crate::timeouts::ORIGIN_INTERVAL;

/// For each drive.
const BYTES_PER_SECOND: u64 = 200 << 20;
/// Shows that a drive's files are copies. A data directory has a file of its own for that, which says more.
const ORIGIN: &str = "drive-origin";

impl Drives {
    pub(crate) async fn may_be_from_backup(&self, drive_folder: &dyn Folder) -> bool {
        self.is_on_copy || birthmark::is_copy(drive_folder, ORIGIN).await
    }

    /// Saves any new doubt at once, since its cause won't show at the next start.
    pub(crate) async fn load_seen_damage(
        &self,
        folder: Rc<dyn Folder>,
        store: &Store,
        is_copy: bool,
    ) -> SeenDamage {
        let seen_damage = SeenDamage::load(folder, store, self.new_finding()).await;
        if (is_copy || store.was_cut_short()) && store.usage().objects > 0 {
            tracing::warn!("a store's files are copies or were cut short, so all its blocks will be read");
            seen_damage.set_unread(true);
            seen_damage.save().await;
        }
        seen_damage
    }

    /// Whether a drive in service has copies that can't be counted on until they have been read.
    pub fn has_unread_copies(&self) -> bool {
        self.serving().iter().any(|volume| volume.seen_damage.is_unread())
    }

    pub(crate) async fn read_unread_copies(&self, volume: &Volume) {
        if !volume.seen_damage.is_unread() {
            return;
        }
        let pacer = Pacer::new(self.rt.clone(), Duration::ZERO);
        let copies = volume.store.scan(ObjectId::default(), usize::MAX);
        for object in copies.into_iter().map(|copy| copy.object) {
            while volume.attempt(self.mark_any_damage(volume, object, &pacer)).await.is_none() {
                self.changed.until(|| volume.is_serving().then_some(())).await;
            }
        }
        volume.seen_damage.set_unread(false);
        self.changed.notify();
    }

    /// The sign of a copy stays until the copies have been read, so no crash before that can lose the doubt.
    pub(crate) async fn read_and_note_origin(&self, volume: &Volume) {
        self.read_unread_copies(volume).await;
        loop {
            self.changed.until(|| volume.is_serving().then_some(())).await;
            if let Err(error) = birthmark::renew(&*volume.folder, ORIGIN).await {
                tracing::debug!(%error, "can't note a drive's origin");
            }
            self.rt.sleep(ORIGIN_INTERVAL).await;
        }
    }

    async fn mark_any_damage(&self, volume: &Volume, object: ObjectId, pacer: &Pacer) {
        if is_gone_or_sound(&volume.store, object, pacer, BYTES_PER_SECOND).await {
            return;
        }
        let has_read_all = volume.store.verify(object).await.is_ok();
        // There may have been no room for the mark.
        if volume.store.info(object).is_some_and(|copy| !(has_read_all && copy.damaged)) {
            volume.seen_damage.add(object, self.new_finding());
            self.changed.notify();
        }
    }
}
