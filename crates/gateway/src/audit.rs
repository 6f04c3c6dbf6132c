//! Proving that copies are garbage, on any node, without disturbing the disk's writer.

use std::time::Duration;

use kelpie_catalog::Fate;
use kelpie_holder::Garbage;
use kelpie_inode::{Census, Checkpoint, LostWrite, Proof, Suspect};
use kelpie_types::{DiskId, ObjectId, codec};

use crate::Gateway;

const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) fn garbage(Proof { object, span, pins }: Proof) -> Garbage {
    Garbage::Blocks { object, after: span.after, as_of: span.until, pins }
}

/// The staged object dies with the one that it is for. Nobody would say that they need none of its blocks then, and
/// if it is damaged it would keep the survey from ever ending.
async fn judge_lost_write(census: &Census<'_, Gateway>, write: &LostWrite) -> Garbage {
    let &LostWrite { staged, object, position, .. } = write;
    let (proofs, _) = census.judge(&[Suspect::whole(object)], 1).await.unwrap_or_default();
    if proofs.first().is_some_and(|proof| proof.pins.is_empty()) {
        garbage(Proof { object: staged, span: Suspect::whole(staged).span, pins: Vec::new() })
    } else {
        Garbage::Unpromoted { staged, object, position }
    }
}

impl Gateway {
    /// What can be proved of these objects of one disk, if a proof can be had just now. With many
    /// snapshots it is only of the first few, so it also says how many it has judged.
    ///
    /// Any committed checkpoint will do, however old: what it doesn't name, no later one can.
    pub async fn judge(&self, disk: DiskId, objects: &[ObjectId]) -> Option<(Vec<Garbage>, usize)> {
        let deadline = self.rt().now() + PATIENCE;
        let by_checkpoint = async {
            let mark = self.logs.read_mark(disk.into()).await.ok()?;
            let meta = codec::decode::<Checkpoint>(&mark.state).ok()?.load(self).await.ok()?;
            let census = Census { meta: &meta, as_of: mark.through(), pages: self };
            let suspects: Vec<_> = objects.iter().copied().map(Suspect::whole).collect();
            let (proofs, judged) = census.judge(&suspects, self.rt().bounds().pins).await.ok()?;
            let mut all: Vec<_> = proofs.into_iter().map(garbage).collect();
            for write in meta.lost_writes.iter().filter(|write| objects[..judged].contains(&write.staged)) {
                all.push(judge_lost_write(&census, write).await);
            }
            Some((all, judged))
        };
        if let Ok(Some(judged)) = self.rt().deadline(deadline, by_checkpoint).await {
            return Some(judged);
        }
        let fate = self.catalog.fate(disk, self.rt().now() + PATIENCE).await;
        (fate == Ok(Fate::Dead)).then(|| (vec![Garbage::Disk(disk)], objects.len()))
    }
}
