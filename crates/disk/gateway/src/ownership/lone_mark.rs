//! Whether the holders have what a checkpoint names, for a takeover that finds it on too few keepers.

use futures::future::join_all;
use kelpie_epoch::Member;
use kelpie_holder::{Loss, Needed, Unsure};
use kelpie_inode::{Census, Checkpoint, Region, Unreadable};
use kelpie_log::LoneCheckpoint;
use kelpie_types::{Position, codec};

use crate::{Gateway, timeouts};

impl Gateway {
    /// See [`kelpie_log::Logs::take_over_with_data`].
    pub(crate) async fn lacks_data(&self, lone: LoneCheckpoint) -> Option<bool> {
        let Ok(checkpoint) = codec::decode(&lone.state) else { return Some(false) };
        let loss =
            match self.first_loss(lone.through, checkpoint, codec::decode(&lone.earlier_state).ok()).await {
                Ok(loss) => loss,
                Err(Unreadable(page)) => {
                    let found = self.objects.inspect([(page, page.birth)].into(), None).await;
                    found.faulty.get(&page).map_or(Loss::None, |it| it.loss(&self.peers.view()))
                }
            };
        if loss != Loss::Unknown(Unsure::NoAnswer) {
            return Some(loss == Loss::Gone);
        }
        // A node that has just started will soon say. One that is away may never, and may have the last copy.
        let view = self.peers.view();
        let will_say = async |it: &Member| {
            view.sickness(it.id).is_none() && self.peers.ping(it.id, timeouts::LONE_MARK_SILENCE).await
        };
        join_all(view.members.iter().map(will_say)).await.contains(&false).then_some(false)
    }

    async fn first_loss(
        &self,
        through: Position,
        checkpoint: Checkpoint,
        earlier: Option<Checkpoint>,
    ) -> Result<Loss, Unreadable> {
        let meta = checkpoint.load(self).await?.without_deleted_snapshots();
        // What both name is just as lost if the log goes back, so there is nothing to choose.
        if let Some(earlier) = earlier
            && let Ok(earlier) = earlier.load(self).await
            && earlier.inode == meta.inode
            && earlier.without_deleted_snapshots().snapshots == meta.snapshots
        {
            return Ok(Loss::None);
        }
        let census = Census { meta: &meta, as_of: through, pages: self };
        for (object, version) in self.objects.missing(census.named(&Region::ALL).await?, &[]).await {
            let live = census.pins_on(object, meta.readable_inodes()).await?;
            let needed = Needed { object, live, snapshots: Vec::new(), is_dirty: false };
            match self.objects.judge_loss(&needed, &[], false).await.loss {
                Loss::None => {}
                // That is each node's word alone, and a read joins a stand-in's patch to a home's older copy.
                Loss::Gone => match self.objects.is_covered_in_pieces(object, version).await {
                    Some(true) => {}
                    Some(false) => return Ok(Loss::Gone),
                    None => return Ok(Loss::Unknown(Unsure::NoAnswer)),
                },
                loss => return Ok(loss),
            }
        }
        Ok(Loss::None)
    }
}
