//! Whether the nodes that stay have all that the next writer of a disk will need.
//!
//! A write-back changes objects before its checkpoint commits, and a power cut may leave it half done. The next
//! writer copes with that, so neither of these is a loss:
//!
//! | What is found | Why nothing is lost |
//! |---|---|
//! | A block from after the checkpoint is damaged | It reached an object, so it is committed, and the log still has it. |
//! | A staged object is missing, and its write is intact in the slot's object | It was promoted. |

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_epoch::View;
use kelpie_store::CopyDamage;
use kelpie_types::{BlockMask, COPIES, Coverage, DiskId, NodeId, ObjectId, Pin, Position};
use serde::{Deserialize, Serialize};

use super::Objects;
use super::check::HOMES_AT_ONCE;
use super::inspect::{CALLS_AT_ONCE, Versions};
use crate::damage::{joint_coverage, joint_damage};
use crate::messages::{INSPECTIONS_PER_MESSAGE, Inspect, ListSlot, Reading, Wanted};

const SLOTS_AT_ONCE: usize = 8;
/// Few enough to be read in time from a slow drive that is being read for damage too.
const BLOCKS_PER_PROOF: usize = 16;

/// A record that points to a staged object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StagedWrite {
    pub object: ObjectId,
    pub position: Position,
}

/// What a checkpoint and the records after it need of the holders.
pub struct Needs {
    pub disk: DiskId,
    /// How far the checkpoint goes. It must be the newest, since a writer replays only what comes after that.
    pub through: Position,
    pub named: Versions,
    pub staged: Vec<StagedWrite>,
}

impl Needs {
    /// `copies` are those of all its slot's objects.
    fn is_met(&self, object: ObjectId, version: Position, copies: &[CopyDamage]) -> bool {
        let own: Vec<_> = copies.iter().filter(|copy| copy.info.object == object).collect();
        // Positions in an ancestor's object are of another log, and nothing after the version is needed.
        let settled = if object.disk == self.disk { self.through.max(version) } else { version };
        let is_there = joint_coverage(&own).version() >= version
            && joint_damage(&own).iter().all(|&(_, position)| position > settled);
        let mut writes = self.staged.iter().filter(|write| write.object == object).peekable();
        is_there || (writes.peek().is_some() && writes.all(|write| is_promoted(write.position, copies)))
    }
}

/// Whether the write at `position` is intact in the object that it was made to, or replaced there.
fn is_promoted(position: Position, copies: &[CopyDamage]) -> bool {
    // An object covers the positions from before its birth too, and has none of their blocks.
    let has_it =
        |copy: &&CopyDamage| copy.info.object.birth <= position && copy.info.coverage.contains(position);
    let copies: Vec<_> = copies.iter().filter(has_it).collect();
    !copies.is_empty() && joint_damage(&copies).iter().all(|&(_, damaged)| damaged != position)
}

impl Objects {
    /// Some of the objects that all nodes but the `absent` ones together lack a needed part of. None if there are none.
    ///
    /// It goes by coverage, which is quick, and leaves the last word on each to `is_lost`.
    pub async fn lost_without(
        &self,
        mut needs: Needs,
        absent: &[NodeId],
        is_lost: &impl AsyncFn(ObjectId) -> bool,
    ) -> Vec<ObjectId> {
        let members = self.peers.view().members.iter().map(|member| member.id).collect::<Vec<_>>();
        let staying: Vec<_> = members.into_iter().filter(|node| !absent.contains(node)).collect();
        let mut objects = std::mem::take(&mut needs.named);
        objects.extend(needs.staged.iter().map(|write| (write.object, write.object.birth)));
        let missing = Vec::from_iter(self.missing(objects, absent).await);
        for batch in missing.chunks(INSPECTIONS_PER_MESSAGE) {
            let doubtful = self.without_undamaged_pieces(batch, &staying).await;
            let slots =
                doubtful.chunk_by(|(one, _), (next, _)| (one.disk, one.slot) == (next.disk, next.slot));
            for some in Vec::from_iter(slots).chunks(SLOTS_AT_ONCE) {
                let looks = some.iter().map(|objects| self.lost_in_slot(&needs, objects, &staying));
                let short = stream::iter(join_all(looks).await.concat());
                let lost: Vec<_> = short.filter(|&object| is_lost(object)).collect().await;
                if !lost.is_empty() {
                    return lost;
                }
            }
        }
        Vec::new()
    }

    /// Takes out of `needs` what the `unread` nodes are shown to have, though their stores may list copies that are torn.
    ///
    /// Three listed copies bear two losses, as in a healthy cluster. Of any other object that no read store has, the
    /// homes read their copies until one is sound.
    pub async fn strike_off_proven(&self, needs: &mut Needs, absent: &[NodeId], unread: &[NodeId], run: u64) {
        let (view, mut objects) = (self.peers.view(), needs.named.clone());
        objects.extend(needs.staged.iter().map(|write| (write.object, write.object.birth)));
        let mut unproven = self.missing(objects, &[absent, unread].concat()).await;
        let mut on_all_homes = unproven.clone();
        for rank in 0..COPIES {
            let listed = self.sound_at(&view, rank, &on_all_homes, absent, None).await;
            on_all_homes.retain(|object, _| listed.contains(object));
        }
        unproven.retain(|object, _| !on_all_homes.contains_key(object));
        let reading = Reading { run, repair: false, unshared: None };
        for rank in 0..COPIES {
            // Reading a copy that is known to be damaged would only use up the time.
            let listed = self.sound_at(&view, rank, &unproven, absent, None).await;
            let mut hopeful = unproven.clone();
            hopeful.retain(|object, _| listed.contains(object));
            let sound = self.sound_at(&view, rank, &hopeful, absent, Some(reading)).await;
            unproven.retain(|object, _| !sound.contains(object));
        }
        needs.named.retain(|object, _| unproven.contains_key(object));
        needs.staged.retain(|write| unproven.contains_key(&write.object));
    }

    /// Whether the homes that stay serve all of these blocks now. That is proof even of a copy that is damaged elsewhere,
    /// on a store that has yet to be read.
    pub async fn are_read_from_homes(&self, object: ObjectId, pin: &Pin, absent: &[NodeId]) -> bool {
        let mut homes = self.peers.view().homes(object.partition());
        homes.retain(|home| !absent.contains(home));
        let indices = Vec::from_iter(pin.blocks.iter());
        let read = async |(nth, indices): (usize, &[u16])| {
            let mut blocks = BlockMask::default();
            indices.iter().for_each(|&index| blocks.insert(index..index + 1));
            // One at a time, since a hedge would only double the work of drives that are busy.
            for &home in homes.iter().cycle().skip(nth).take(homes.len()) {
                let wanted = Wanted { object, version: pin.version, blocks: blocks.clone() };
                if self.read_in_order(wanted, [home].into_iter().collect()).await.is_ok() {
                    return true;
                }
            }
            false
        };
        let reads = stream::iter(indices.chunks(BLOCKS_PER_PROOF).enumerate()).map(read);
        reads.buffer_unordered(COPIES).all(std::future::ready).await
    }

    /// Those of `objects` whose home of that rank has an undamaged copy of the version, after any `reading` of it.
    async fn sound_at(
        &self,
        view: &View,
        rank: usize,
        objects: &Versions,
        absent: &[NodeId],
        reading: Option<Reading>,
    ) -> BTreeSet<ObjectId> {
        let mut by_home = BTreeMap::<NodeId, Vec<ObjectId>>::new();
        for (count, &object) in objects.keys().enumerate() {
            if let Some(&home) = view.homes(object.partition()).get(rank).filter(|it| !absent.contains(it)) {
                by_home.entry(home).or_default().push(object);
            }
            if count % INSPECTIONS_PER_MESSAGE == 0 {
                kelpie_env::yield_now().await;
            }
        }
        let ask = async |(home, held): (NodeId, Vec<ObjectId>)| {
            let (mut rest, mut sound) = (&held[..], Vec::new());
            while !rest.is_empty() {
                let Ok(reply) = self.ask_about(home, rest, reading).await else { break };
                let answered = rest.split_off(..reply.copies.len().min(rest.len())).unwrap_or_default();
                for (&object, copy) in answered.iter().zip(reply.copies) {
                    if copy.held().is_some_and(|it| !it.damaged && it.coverage.version() >= objects[&object])
                    {
                        sound.push(object);
                    }
                }
            }
            sound
        };
        stream::iter(by_home).map(ask).buffer_unordered(HOMES_AT_ONCE).concat().await.into_iter().collect()
    }

    /// Those of `objects` that undamaged copies don't add up to. Stand-ins and former homes can be anywhere.
    async fn without_undamaged_pieces(
        &self,
        objects: &[(ObjectId, Position)],
        nodes: &[NodeId],
    ) -> Vec<(ObjectId, Position)> {
        let inspect = Inspect { objects: objects.iter().map(|&(object, _)| object).collect() };
        let ask = |&node| self.peers.call(node, inspect.clone());
        let mut replies = stream::iter(nodes).map(ask).buffer_unordered(CALLS_AT_ONCE);
        let mut found = BTreeMap::<ObjectId, Coverage>::new();
        while let Some(reply) = replies.next().await {
            let copies = reply.unwrap_or_default().held().filter(|copy| !copy.damaged);
            copies.for_each(|copy| found.entry(copy.object).or_default().merge(&copy.coverage));
        }
        let is_short =
            |(object, version): &(_, _)| found.get(object).is_none_or(|it| it.version() < *version);
        objects.iter().copied().filter(is_short).collect()
    }

    /// Judges some objects of one slot block by block.
    async fn lost_in_slot(
        &self,
        needs: &Needs,
        objects: &[(ObjectId, Position)],
        nodes: &[NodeId],
    ) -> Vec<ObjectId> {
        let ObjectId { disk, slot, .. } = objects[0].0;
        let ask = |&node| self.peers.call(node, ListSlot(disk, slot));
        let replies = stream::iter(nodes).map(ask).buffer_unordered(CALLS_AT_ONCE);
        let copies = replies.map(Result::unwrap_or_default).concat().await;
        let lost = objects.iter().filter(|&&(object, version)| !needs.is_met(object, version, &copies));
        let lost: Vec<_> = lost.map(|&(object, _)| object).collect();
        if let Some(first) = lost.first() {
            tracing::debug!(%first, version = ?objects, through = %needs.through, ?copies, "all that stays of a slot");
        }
        lost
    }
}
