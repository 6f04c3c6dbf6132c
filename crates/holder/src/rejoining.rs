//! What a folder brings back when it rejoins may fill a hole, and never replaces anything.
//!
//! Say that n2 was given up, and a disk's log was salvaged at position 10. n2 may have blocks from the lost records
//! 11 to 15, which would replace those that the disk names. Coverage can't tell those from the disk's own.
//! So before n2 serves or offers
//! anything, it screens its copies of such a disk's old objects:
//!
//! | The other nodes have | Then |
//! |---|---|
//! | no copy | It keeps its own, which has nothing to disagree with. |
//! | all that it has from before the lost records | It drops its own. |
//! | less than that, or damaged blocks | They fetch that part from it, and then it drops its own. |
//!
//! That they have all of it is shown only by reading their copies back. Until then it keeps its own, and waits.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_drives::Presence;
use kelpie_env::{FileError, Folder, small_file};
use kelpie_store::{CopyDamage, CopyInfo, Export};
use kelpie_types::{Block, Content, Coverage, NodeId, ObjectId, Position};

use crate::damage::{joint_coverage, joint_damage};
use crate::messages::{Fetch, FindDamage, Screen};
use crate::{Auditor, Holder};

/// In the data directory for as long as its copies are yet to be screened.
const MARKER: &str = "rejoining";
const COPIES_PER_SCAN: usize = 4096;
const DISKS_AT_ONCE: usize = 16;
const RETRY: Duration = Duration::from_secs(1);
const REMOVAL_POLL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(60);
const SILENCE: Duration = Duration::from_secs(2);

/// Must come before the folder gets its new identity.
pub async fn mark_as_rejoining(folder: &dyn Folder) -> Result<(), FileError> {
    small_file::save(folder, MARKER, &[]).await
}

pub async fn is_rejoining(folder: &dyn Folder) -> Result<bool, FileError> {
    Ok(folder.list().await?.iter().any(|name| name == MARKER))
}

pub(crate) struct Rejoining {
    folder: Rc<dyn Folder>,
    pub is_under_way: Cell<bool>,
    /// The copies that other nodes are fetching a part of.
    parts: RefCell<BTreeMap<ObjectId, Part>>,
    /// For each copy that it can't drop yet, the nodes that are in the way. It may be among them itself.
    pub awaited: RefCell<BTreeMap<ObjectId, Vec<NodeId>>>,
}

/// What is safe to take of a copy.
#[derive(Clone)]
pub(crate) struct Part {
    /// Up to here its writes are the disk's own.
    intact_through: Position,
    /// The stretches before that which no other node has.
    holes: Coverage,
}

impl Rejoining {
    pub fn new(folder: Rc<dyn Folder>, is_under_way: bool) -> Self {
        Self {
            folder,
            is_under_way: is_under_way.into(),
            parts: RefCell::default(),
            awaited: RefCell::default(),
        }
    }

    pub fn part_of(&self, object: ObjectId) -> Option<Part> {
        self.parts.borrow().get(&object).cloned()
    }
}

impl Part {
    pub fn has(&self, block: &Block) -> bool {
        block.position <= self.intact_through
    }

    /// Turns a chunk of the whole copy into one of the part.
    pub fn cut(&self, export: &mut Export) {
        for block in std::mem::take(&mut export.blocks) {
            if self.has(&block) {
                export.blocks.push(block);
                continue;
            }
            // It may have replaced a write in a hole, and then an older one mustn't show instead. That write's
            // position is unknown, so this replaces the whole hole: another node that rejoins may bring an older one.
            for &(from, to) in self.holes.spans() {
                let floor = block.floor.max(from);
                let gone = Block { position: to, floor, content: Content::Discarded, ..block };
                export.blocks.extend((floor < to).then_some(gone));
            }
        }
        export.coverage =
            if export.coverage.includes(&self.holes) { self.holes.clone() } else { Coverage::default() };
    }
}

impl Holder {
    /// Returns once no copy is left, even after a crash, that could disagree with another node's.
    pub(crate) async fn screen_copies(&self, auditor: &dyn Auditor) {
        let rt = self.peers.rt();
        while self.peers.view().losses_accepted > 0 && !self.screen_all(auditor).await {
            self.rejoining.awaited.borrow_mut().retain(|&object, _| self.store.info(object).is_some());
            rt.sleep(RETRY).await;
        }
        self.rejoining.awaited.take();
        while self.store.has_unsaved_removals() {
            rt.sleep(REMOVAL_POLL).await;
        }
        let folder = &self.rejoining.folder;
        if let Err(error) = async { folder.remove(MARKER).await.and(folder.sync().await) }.await {
            tracing::warn!(%error, "this node's copies will be screened again at its next start");
        }
        self.rejoining.is_under_way.set(false);
    }

    /// Says whether it could judge every copy. One on a drive that isn't serving would come back unseen.
    async fn screen_all(&self, auditor: &dyn Auditor) -> bool {
        let (mut is_done, mut last) = (true, None);
        loop {
            if !self.store.all_serve() {
                return false;
            }
            let objects = self.copies_after(last, COPIES_PER_SCAN);
            let Some(&next) = objects.last() else { return is_done };
            let disks = stream::iter(objects.chunk_by(|one, other| one.disk == other.disk));
            let outcomes =
                disks.map(|objects| self.screen_disk(auditor, objects)).buffer_unordered(DISKS_AT_ONCE);
            is_done &= !outcomes.collect::<Vec<_>>().await.contains(&None);
            last = Some(next);
        }
    }

    async fn screen_disk(&self, auditor: &dyn Auditor, objects: &[ObjectId]) -> Option<()> {
        let lost: Vec<Range<Position>> = auditor.lost_positions(objects[0].disk).await?;
        for &object in objects {
            // Objects that were born after a salvage have nothing from before it.
            if let Some(after) =
                lost.iter().filter(|lost| object.birth < lost.end).map(|lost| lost.start).min()
            {
                self.screen(object, Position(after.0.saturating_sub(1))).await?;
            }
        }
        Some(())
    }

    async fn screen(&self, object: ObjectId, intact_through: Position) -> Option<()> {
        let (mine, theirs) = (self.store.info(object)?, self.copies_elsewhere(object).await?);
        if !theirs.is_empty() {
            let intact = mine.coverage.without(&Coverage::span(intact_through, Position(u64::MAX)));
            let holes = theirs.iter().fold(intact.clone(), |holes, (_, copy)| holes.without(&copy.coverage));
            let nodes: Vec<_> = theirs.iter().map(|&(node, _)| node).collect();
            self.rejoining.parts.borrow_mut().insert(object, Part { intact_through, holes: holes.clone() });
            let outcome = self.hand_over(object, &nodes, &intact, &holes).await;
            self.rejoining.parts.borrow_mut().remove(&object);
            if let Err(awaited) = outcome {
                if self.rejoining.awaited.borrow_mut().insert(object, awaited).is_none() {
                    tracing::warn!(%object, "the rejoin waits until other nodes are shown to need nothing of this copy");
                }
                return None;
            }
            self.store.remove(object);
        }
        self.rejoining.awaited.borrow_mut().remove(&object);
        Some(())
    }

    /// Succeeds once `nodes` have been shown to need nothing of the copy's `intact` part. Otherwise it gives the
    /// nodes that are in the way. No answer to a fetch is taken on trust: only what they read back counts.
    async fn hand_over(
        &self,
        object: ObjectId,
        nodes: &[NodeId],
        intact: &Coverage,
        holes: &Coverage,
    ) -> Result<(), Vec<NodeId>> {
        if !holes.spans().is_empty() {
            self.offer_part(object, nodes, holes).await;
        }
        let mut copies = self.read_back(object, nodes).await;
        let damaged = copies.iter().filter(|(_, copy)| !copy.blocks.is_empty());
        let damaged: Vec<_> = damaged.map(|(&node, _)| node).collect();
        if !damaged.is_empty() {
            self.offer_part(object, &damaged, &Coverage::default()).await;
            copies = self.read_back(object, nodes).await;
        }
        let copies = Vec::from_iter(copies.values());
        let me = self.peers.me();
        if !joint_coverage(&copies).includes(intact) {
            // What they lack can't be fetched from a map that can't be read.
            let is_unreadable = self.store.known_damage(object).await.is_err();
            return Err(nodes.iter().copied().chain(is_unreadable.then_some(me)).collect());
        }
        match self.can_supply_any(object, joint_damage(&copies)).await {
            Some(false) => Ok(()),
            Some(true) => Err(nodes.to_vec()),
            None => Err(vec![me]),
        }
    }

    /// Has `nodes` fetch `holes` from this node or, if there are none, their damaged blocks.
    async fn offer_part(&self, object: ObjectId, nodes: &[NodeId], holes: &Coverage) {
        let urgent = !holes.spans().is_empty();
        let fetch = || Fetch { object, coverage: holes.clone(), source: self.peers.me(), urgent };
        join_all(nodes.iter().map(|&node| self.peers.call_while_alive(node, fetch(), PATIENCE, SILENCE)))
            .await;
    }

    /// The copies that have just been read from their drives. Rot that nothing has read doesn't show otherwise.
    async fn read_back(&self, object: ObjectId, nodes: &[NodeId]) -> BTreeMap<NodeId, CopyDamage> {
        let read = async |&node| {
            Some((
                node,
                self.peers.call_while_alive(node, FindDamage(object), PATIENCE, SILENCE).await.ok()??,
            ))
        };
        join_all(nodes.iter().map(read)).await.into_iter().flatten().collect()
    }

    /// Whether it has a good copy of any of these blocks. Waiting for one that it lacks too would never end.
    async fn can_supply_any(&self, object: ObjectId, wanted: BTreeSet<(u16, Position)>) -> Option<bool> {
        let part = self.rejoining.part_of(object).expect("it is being handed over");
        self.store.has_any_intact(object, &wanted, part.intact_through).await.ok()
    }

    /// `None` unless every member knows. The only copy may be on a former home, even one that is out.
    async fn copies_elsewhere(&self, object: ObjectId) -> Option<Vec<(NodeId, CopyInfo)>> {
        let (view, mut copies) = (self.peers.view(), Vec::new());
        let nodes: Vec<_> = view.members.iter().map(|it| it.id).filter(|&it| it != self.peers.me()).collect();
        let replies =
            join_all(nodes.iter().map(|&node| self.peers.call(node, Screen(object), SILENCE))).await;
        for (node, reply) in nodes.into_iter().zip(replies) {
            match reply.ok()? {
                Presence::Held(copy) => copies.push((node, copy)),
                Presence::Absent => {}
                Presence::Unknown => return None,
            }
        }
        Some(copies)
    }

    /// Nodes that rejoin together must neither wait for each other, nor drop their copies for each other's.
    pub(crate) async fn answer_screening(self: Rc<Self>, _: NodeId, Screen(object): Screen) -> Presence {
        if self.rejoining.is_under_way.get() { Presence::Absent } else { self.store.look_up(object) }
    }
}
