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
//! | all that it has | It drops its own. |
//! | less than that, or damaged blocks | They fetch that part from it, and then it drops its own. |
//! | a lost record's block over one that it has intact | They make room for that one, and then it is as above. |
//!
//! The lost records' blocks are such a part too, since a clone or a salvaged pointer may need them. They go with floors
//! that replace nothing which the others have.
//!
//! That they have all of it is shown only by reading their copies back. Until then it keeps its own, and waits.
//! It waits as well while one of its disks has a log that may yet be salvaged, since nobody knows yet what that will lose.
//! Nodes that rejoin together take turns at each object, so that it goes as if one had come after the other.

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
use crate::messages::{EVIDENCE_PER_MESSAGE, Fetch, FindDamage, LiftShadows, Screen};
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
    /// The copies that it is screening just now.
    in_hand: RefCell<BTreeSet<ObjectId>>,
    /// Those that it has screened and kept, and that another node which rejoins may add to.
    kept: RefCell<BTreeSet<ObjectId>>,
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
    /// The stretches that no other node has.
    holes: Coverage,
}

impl Rejoining {
    pub fn new(folder: Rc<dyn Folder>, is_under_way: bool) -> Self {
        Self {
            folder,
            is_under_way: is_under_way.into(),
            in_hand: RefCell::default(),
            kept: RefCell::default(),
            parts: RefCell::default(),
            awaited: RefCell::default(),
        }
    }

    pub fn answers_for(&self, object: ObjectId) -> bool {
        !self.is_under_way.get() || self.kept.borrow().contains(&object)
    }

    pub fn part_of(&self, object: ObjectId) -> Option<Part> {
        self.parts.borrow().get(&object).cloned()
    }
}

impl Part {
    pub fn has(&self, position: Position) -> bool {
        position <= self.intact_through
    }

    /// Turns a chunk of the whole copy into one of the part. No block of that reaches beyond its hole: a lost record
    /// may have deleted a snapshot, and so have freed or replaced blocks here that the others still need.
    pub fn cut(&self, export: &mut Export) {
        for block in std::mem::take(&mut export.blocks) {
            for &(from, to) in self.holes.spans() {
                let floor = block.floor.max(from);
                // It may have replaced a write in an earlier hole, and then an older one mustn't show instead. That
                // write's position is unknown, so a discarded block stands in for all the rest of the hole.
                let (position, content) = match block.position <= to {
                    true => (block.position, block.content.clone()),
                    false => (to, Content::Discarded),
                };
                export.blocks.extend((floor < position).then_some(Block {
                    position,
                    floor,
                    content,
                    ..block
                }));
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
        loop {
            // Each time, since a screening also waits for drives that have yet to open.
            self.store.until_no_salvage_is_due().await;
            if self.peers.view().losses_accepted == 0 || self.screen_all(auditor).await {
                break;
            }
            self.rejoining.awaited.borrow_mut().retain(|&object, _| self.store.info(object).is_some());
            rt.sleep(rt.jitter(RETRY)).await;
        }
        self.rejoining.awaited.take();
        while self.store.has_unsaved_removals() {
            rt.sleep(REMOVAL_POLL).await;
        }
        self.store.end_screening();
        // With an old label and no marker, a drive would be refused at the next start.
        let folder = &self.rejoining.folder;
        if rt.timeout(PATIENCE, self.store.until_labels_are_current()).await.is_ok()
            && let Err(error) = async { folder.remove(MARKER).await.and(folder.sync().await) }.await
        {
            tracing::warn!(%error, "this node's copies will be screened again at its next start");
        }
        self.rejoining.is_under_way.set(false);
        self.rejoining.kept.take();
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
        // Objects that were born after a salvage have nothing from before it.
        let intact_through = |object: ObjectId| {
            let after = lost.iter().filter(|lost| object.birth < lost.end).map(|lost| lost.start).min()?;
            Some(Position(after.0.saturating_sub(1)))
        };
        let is_due =
            |&object: &ObjectId| intact_through(object).is_some() && !self.rejoining.answers_for(object);
        let due: Vec<_> = objects.iter().copied().filter(is_due).collect();
        // Or the others would be given back all that they have rightly discarded since.
        auditor.audit(due.clone()).await;
        for object in due {
            self.rejoining.in_hand.borrow_mut().insert(object);
            let outcome = self.screen(object, intact_through(object).expect("it is due")).await;
            self.rejoining.in_hand.borrow_mut().remove(&object);
            outcome?;
        }
        Some(())
    }

    async fn screen(&self, object: ObjectId, intact_through: Position) -> Option<()> {
        // A recovery that was under way when shadows were lifted may have copied them, so it then looks again.
        for is_last_try in [false, true] {
            let mine = match self.store.look_up(object) {
                Presence::Held(mine) => mine,
                Presence::Absent => break,
                Presence::Unknown => return None,
            };
            let theirs = self.copies_elsewhere(object).await?;
            if theirs.is_empty() {
                // Nothing can be added to an inode page, or to what only lost records wrote.
                if object.birth <= intact_through && !object.slot.is_inode() {
                    self.rejoining.kept.borrow_mut().insert(object);
                }
                break;
            }
            let holes =
                theirs.iter().fold(mine.coverage.clone(), |holes, (_, copy)| holes.without(&copy.coverage));
            let nodes: Vec<_> = theirs.iter().map(|&(node, _)| node).collect();
            let part = Part { intact_through, holes };
            self.rejoining.parts.borrow_mut().insert(object, part.clone());
            let outcome = self.hand_over(object, &nodes, &mine.coverage, &part).await;
            self.rejoining.parts.borrow_mut().remove(&object);
            match outcome {
                Ok(()) => {
                    self.store.remove(object);
                    break;
                }
                Err(awaited) if is_last_try => {
                    if self.rejoining.awaited.borrow_mut().insert(object, awaited).is_none() {
                        tracing::warn!(%object, "the rejoin waits until other nodes are shown to need nothing of this copy");
                    }
                    return None;
                }
                Err(_) => {}
            }
        }
        self.rejoining.awaited.borrow_mut().remove(&object);
        Some(())
    }

    /// Succeeds once `nodes` have been shown to need nothing of the copy, which has this `coverage`. Otherwise it gives the
    /// nodes that are in the way. No answer to a fetch is taken on trust: only what they read back counts.
    async fn hand_over(
        &self,
        object: ObjectId,
        nodes: &[NodeId],
        coverage: &Coverage,
        part: &Part,
    ) -> Result<(), Vec<NodeId>> {
        let me = self.peers.me();
        if !part.holes.spans().is_empty() {
            self.offer_part(object, nodes, &part.holes).await;
        }
        let shadowed = self.offer_evidence(object, nodes, part).await;
        let mut copies = self.read_back(object, nodes).await;
        let damaged = copies.iter().filter(|(_, copy)| !copy.blocks.is_empty());
        let damaged: Vec<_> = damaged.map(|(&node, _)| node).collect();
        if !damaged.is_empty() {
            self.offer_part(object, &damaged, &Coverage::default()).await;
            copies = self.read_back(object, nodes).await;
        }
        let copies = Vec::from_iter(copies.values());
        if !joint_coverage(&copies).includes(coverage) {
            // What they lack can't be fetched from a map that can't be read.
            let is_unreadable = self.store.known_damage(object).await.is_err();
            return Err(nodes.iter().copied().chain(is_unreadable.then_some(me)).collect());
        }
        match (self.can_supply_any(object, part, joint_damage(&copies)).await, shadowed) {
            (Some(false), Some(shadowed)) if shadowed.is_empty() => Ok(()),
            (Some(false), Some(shadowed)) => Err(shadowed),
            (Some(true), _) => Err(nodes.to_vec()),
            (None, _) | (_, None) => Err(vec![me]),
        }
    }

    /// Has `nodes` lift their shadows from what this copy serves or rules out. Gives those that didn't say that they
    /// had none, or `None` if its own map can't be read.
    async fn offer_evidence(&self, object: ObjectId, nodes: &[NodeId], part: &Part) -> Option<Vec<NodeId>> {
        let evidence = self.store.evidence(object, part.intact_through).await.ok()?;
        let if_shadowed = async |&node| {
            let mut is_clear = true;
            for piece in evidence.pieces(EVIDENCE_PER_MESSAGE) {
                let call = LiftShadows(object, piece);
                is_clear &=
                    self.peers.call_while_alive(node, call, PATIENCE, SILENCE).await == Ok(Some(false));
            }
            (!is_clear).then_some(node)
        };
        Some(join_all(nodes.iter().map(if_shadowed)).await.into_iter().flatten().collect())
    }

    pub(crate) async fn lift_shadows(
        self: Rc<Self>,
        _: NodeId,
        LiftShadows(object, evidence): LiftShadows,
    ) -> Option<bool> {
        self.rejoining.answers_for(object).then_some(())?;
        self.store.lift_shadows(object, evidence).await.ok()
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
    async fn can_supply_any(
        &self,
        object: ObjectId,
        part: &Part,
        mut wanted: BTreeSet<(u16, Position)>,
    ) -> Option<bool> {
        wanted.retain(|&(_, position)| part.has(position));
        self.store.has_any_intact(object, &wanted).await.ok()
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

    /// A copy that is yet to be screened doesn't count, or nodes that rejoin together would wait for each other, or
    /// drop their copies for each other's.
    pub(crate) async fn answer_screening(self: Rc<Self>, _: NodeId, Screen(object): Screen) -> Presence {
        if self.rejoining.in_hand.borrow().contains(&object) || self.intake.is_fetching(object) {
            Presence::Unknown
        } else if self.rejoining.answers_for(object) {
            self.store.look_up(object)
        } else {
            Presence::Absent
        }
    }
}
