//! Proving that copies are garbage, on any node, without disturbing the disk's writer.

use std::time::Duration;

use kelpie_catalog::Fate;
use kelpie_holder::Garbage;
use kelpie_inode::{Census, Meta, Suspect};
use kelpie_types::{DiskId, ObjectId, Position, codec};

use crate::Gateway;

const PATIENCE: Duration = Duration::from_secs(5);

impl Gateway {
    /// What can be proved of these objects of one disk, if a proof can be had just now. With many
    /// snapshots it is only of the first few, so it also says how many it has judged.
    ///
    /// Any committed checkpoint will do, however old: what it doesn't name, no later one can.
    pub async fn judge(&self, disk: DiskId, objects: &[ObjectId]) -> Option<(Vec<Garbage>, usize)> {
        let deadline = self.rt().now() + PATIENCE;
        let by_checkpoint = async {
            let mark = self.logs.read_mark(disk.into()).await.ok()?;
            let (meta, as_of): (Meta, _) = (codec::decode(&mark.state).ok()?, mark.through());
            let census = Census { meta: &meta, as_of, pages: self };
            let first = objects.iter().take(census.suspects_within(self.rt().bounds().pins));
            let suspects: Vec<_> = first.copied().map(Suspect::whole).collect();
            let pins = census.pins(&suspects).await.ok()?;
            let garbage = pins.into_iter().map(|(object, pins)| Garbage::Blocks {
                object,
                after: Position::ZERO,
                as_of,
                pins,
            });
            Some((garbage.collect(), suspects.len()))
        };
        if let Ok(Some(judged)) = self.rt().deadline(deadline, by_checkpoint).await {
            return Some(judged);
        }
        let fate = self.catalog.fate(disk, self.rt().now() + PATIENCE).await;
        (fate == Ok(Fate::Dead)).then(|| (vec![Garbage::Disk(disk)], objects.len()))
    }
}
