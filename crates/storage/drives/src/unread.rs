//! A store counts towards health only once it is known to be whole.
//!
//! Its log says which pages have its blocks, and a start believes that. But a data file may be missing or short, or
//! come from a backup that took it a moment before the log. The scrubber would need days to find that, while health said
//! that two more hosts could be lost. Nothing in the files can show it, since a backup has all that they had.
//!
//! Their change times do: the kernel sets those at every write, and no tool that copies can set them back. So a store
//! that is whole notes them whenever it comes to rest, and as it closes. A start that finds other times, or no note,
//! reads every copy once. They serve meanwhile, since every read checks its blocks. So does a drive that has
//! [failed](crate::failures), whatever its times.
//!
//! That is only for health. No copy lets another [be dropped](kelpie_store::Redundant) without being read.

use std::time::Duration;

use futures::future::join_all;
use kelpie_env::{Folder, Pacer, small_file};
use kelpie_store::{FILE_PREFIX, Store};
use kelpie_types::{ObjectId, codec};

use crate::Drives;
use crate::drive::Volume;
use crate::seen_damage::is_gone_or_sound;
use crate::timeouts::{CLOSE_TIMEOUT, REST};

/// For each drive.
const BYTES_PER_SECOND: u64 = 200 << 20;
/// A sleep lasts a millisecond or two at least, which is far longer than one step's share. With nothing saved up, the
/// pace would be a step for each tick of the timer: 8 MB a second at most, if copies are small.
const BURST: Duration = Duration::from_millis(10);
const NOTE: &str = "change-times";

async fn change_times(folder: &dyn Folder) -> Option<Vec<u8>> {
    Some(codec::encode(&folder.change_times(FILE_PREFIX).await.ok()?).into())
}

/// The note of a store whose files are just as a process left them that knew it to be whole.
pub(crate) struct Untouched {
    /// Release 0.2.0 didn't note it.
    log_end: Option<u64>,
}

impl Untouched {
    /// Ask before the store is opened.
    pub async fn load(folder: &dyn Folder) -> Option<Self> {
        let noted = small_file::load(folder, NOTE).await.ok()??;
        match noted.strip_prefix(&change_times(folder).await?[..])? {
            [] => Some(Self { log_end: None }),
            rest => Some(Self { log_end: Some(u64::from_le_bytes(rest.try_into().ok()?)) }),
        }
    }

    /// Rot can cut a log short, and its older roots name pages that have been overwritten since.
    pub fn describes(&self, store: &Store) -> bool {
        self.log_end.is_none_or(|end| end == store.log_end_at_open())
    }
}

impl Volume {
    /// Says whether the note is saved. A failure only costs the next start a reading.
    async fn note_times(&self, times: &[u8]) -> bool {
        let _noting = self.noting.lock().await;
        let note = [times, &self.store.log_end().to_le_bytes()].concat();
        // What the reading has found, and had no room to mark, would be forgotten otherwise.
        self.seen_damage.save().await && small_file::save(&*self.folder, NOTE, &note).await.is_ok()
    }
}

impl Drives {
    /// Whether a drive in service has copies that can't be counted on until they have been read.
    pub fn has_unread_copies(&self) -> bool {
        self.serving().iter().any(|volume| volume.is_unread.get())
    }

    /// Has the stores make no more changes, so that the next start needn't read them. The process should then end.
    pub async fn close_stores(&self) {
        let close = async |volume: &Volume| {
            volume.store.close().await;
            volume.note_times(&change_times(&*volume.folder).await?).await.then_some(())
        };
        let serving = self.serving();
        let whole = serving.iter().filter(|volume| !volume.is_unread.get());
        let closed = join_all(whole.map(|volume| self.rt.timeout(CLOSE_TIMEOUT, close(volume))));
        let _ = futures::join!(closed, self.rt.timeout(CLOSE_TIMEOUT, self.save_failures()));
    }

    /// Has the store read before it next counts, in this process or a later one.
    pub(crate) fn distrust(&self, volume: &Volume) {
        volume.is_unread.set(true);
        volume.failures.update(|count| count + 1);
        self.failures.set(volume.share.get(), true);
        self.changed.notify();
    }

    /// Reads the copies whenever it must, and otherwise notes the files' times at each rest. It never returns.
    pub(crate) async fn keep_known_whole(&self, volume: &Volume) {
        let (mut earlier, mut noted) = (None, None);
        loop {
            self.changed.until(|| volume.is_serving().then_some(())).await;
            while volume.is_unread.get() {
                tracing::info!(
                    "a store has failed, wasn't at rest when it was last used, or has changed since, so it will be read"
                );
                let failures = volume.failures.get();
                self.read_all_copies(volume).await;
                if volume.failures.get() == failures {
                    volume.is_unread.set(false);
                    // What there was no room to mark must outlast a restart first.
                    if volume.seen_damage.save().await && !volume.is_unread.get() {
                        self.failures.set(volume.share.get(), false);
                    }
                    self.changed.notify();
                }
            }
            let times = change_times(&*volume.folder).await;
            if let Some(now) = times.as_ref().filter(|_| times == earlier && times != noted)
                && volume.note_times(now).await
            {
                noted = times.clone();
            }
            earlier = times;
            self.rt.sleep(REST).await;
        }
    }

    async fn read_all_copies(&self, volume: &Volume) {
        let pacer = Pacer::new(self.rt.clone(), BURST);
        // A list of millions would hold up the thread, and take more memory than the store.
        for partition in volume.store.partitions() {
            // Write-back moves staged blocks, unread, into objects of the same partition, which may be new.
            // Going the same way, and listing those afterwards, meets each block in one place or the other.
            for is_staged in [true, false] {
                let objects = volume.store.list(partition).into_iter().map(|copy| copy.object);
                for object in objects.filter(|object| object.is_staged() == is_staged) {
                    while volume.attempt(self.mark_any_damage(volume, object, &pacer)).await.is_none() {
                        self.changed.until(|| volume.is_serving().then_some(())).await;
                    }
                }
            }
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
