//! Counting the time that a shard's disks have spent in the trash.
//!
//! No date is compared, since any clock may be set wrong. Stretches of time are measured and added up instead. A stretch
//! begins after its measurer has seen the id of the last, and counts only as the next. So no two overlap.

use std::collections::BTreeMap;
use std::time::Duration;

use kelpie_node_api::Trash;
use kelpie_types::{DiskId, LogId};
use serde::{Deserialize, Serialize};

use super::{Chore, Shard};
use crate::client::shard_of_disk;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct TrashTimes {
    /// Random, since a count would repeat after a loss.
    last_stretch: u64,
    /// The milliseconds of each disk's present stay. A stretch that was under way as one came doesn't count for it.
    counted: BTreeMap<DiskId, u64>,
}

impl TrashTimes {
    pub fn forget(&mut self, disk: DiskId) {
        self.counted.remove(&disk);
    }

    /// `None` until its time has begun to count.
    fn left(&self, disk: DiskId, trash: &Trash) -> Option<Duration> {
        let counted = Duration::from_millis(*self.counted.get(&disk)?);
        Some(Duration::from_secs(trash.seconds.into()).saturating_sub(counted))
    }
}

impl Shard {
    fn trashed(&self) -> impl Iterator<Item = (DiskId, &Trash)> {
        self.newer.digests.iter().filter_map(|(&disk, digest)| Some((disk, digest.trash.as_ref()?)))
    }

    pub(super) fn trash_labels(&self, disk: DiskId) -> Option<[(String, String); 4]> {
        let trash = self.newer.digests.get(&disk)?.trash.as_ref()?;
        let left = self.newer.trash_times.left(disk, trash);
        Some(trash.labels(left.map_or(trash.seconds.into(), |left| left.as_secs())))
    }

    /// Gives the id of the last stretch, whether that is this one or not.
    pub(super) fn count_stretch(&mut self, after: u64, id: u64, millis: u64) -> u64 {
        if after == self.newer.trash_times.last_stretch {
            let add = |disk| {
                self.newer.trash_times.counted.get(&disk).map_or(0, |so_far| so_far.saturating_add(millis))
            };
            let counted = self.trashed().map(|(disk, _)| (disk, add(disk))).collect();
            self.newer.trash_times = TrashTimes { last_stretch: id, counted };
        }
        self.newer.trash_times.last_stretch
    }

    /// How many disks are in the trash, and how many of those should have gone.
    pub fn count_trashed(&self) -> (u64, u64) {
        let is_due = |&(disk, trash): &(DiskId, &Trash)| {
            self.newer.trash_times.left(disk, trash) == Some(Duration::ZERO)
        };
        (self.trashed().count() as u64, self.trashed().filter(is_due).count() as u64)
    }

    pub(super) fn trash_chores(&self) -> Vec<Chore> {
        let (mut chores, mut soonest) = (Vec::new(), None::<(Duration, LogId)>);
        for (disk, trash) in self.trashed() {
            match self.newer.trash_times.left(disk, trash) {
                Some(Duration::ZERO) => chores.push(Chore::EmptyTrash { disk, stay: trash.id }),
                left => {
                    soonest =
                        soonest.into_iter().chain([(left.unwrap_or_default(), shard_of_disk(disk))]).min()
                }
            }
        }
        let after = self.newer.trash_times.last_stretch;
        chores.extend(soonest.map(|(wanted, shard)| Chore::TimeTrash { shard, after, wanted }));
        chores
    }
}
