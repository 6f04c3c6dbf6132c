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

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_drives::Presence;
use kelpie_env::{FileError, Folder, small_file};
use kelpie_store::{CopyInfo, Export};
use kelpie_types::{Block, Content, Coverage, NodeId, ObjectId, Position};

use crate::messages::{Fetch, Inspect, Inspected, Screen};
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
        Self { folder, is_under_way: is_under_way.into(), parts: RefCell::default() }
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
            // It may have replaced a write in a hole, and then an older one mustn't show instead.
            for &(from, to) in self.holes.spans() {
                let floor = block.floor.max(from);
                let gone = Block { position: floor.next(), floor, content: Content::Discarded, ..block };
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
            rt.sleep(RETRY).await;
        }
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
        if theirs.is_empty() {
            return Some(());
        }
        let intact = mine.coverage.without(&Coverage::span(intact_through, Position(u64::MAX)));
        let holes = theirs.iter().fold(intact.clone(), |holes, (_, copy)| holes.without(&copy.coverage));
        let has_holes = !holes.spans().is_empty();
        if has_holes || !self.is_any_verified(object, &theirs, &intact).await {
            self.rejoining.parts.borrow_mut().insert(object, Part { intact_through, holes: holes.clone() });
            let fetch =
                || Fetch { object, coverage: holes.clone(), source: self.peers.me(), urgent: has_holes };
            let fetches =
                theirs.iter().map(|&(node, _)| self.peers.call_while_alive(node, fetch(), PATIENCE, SILENCE));
            let have_answered = join_all(fetches).await.iter().all(Result::is_ok);
            self.rejoining.parts.borrow_mut().remove(&object);
            let now = self.copies_elsewhere(object).await?;
            (have_answered && now.iter().any(|(_, copy)| copy.coverage.includes(&holes))).then_some(())?;
        }
        self.store.remove(object);
        Some(())
    }

    /// Whether one of `copies` covers `wanted`, and reads back well now. Rot that nothing has read doesn't show otherwise.
    async fn is_any_verified(
        &self,
        object: ObjectId,
        copies: &[(NodeId, CopyInfo)],
        wanted: &Coverage,
    ) -> bool {
        let verify = |node| self.peers.call_while_alive(node, Inspect::verify(object), PATIENCE, SILENCE);
        let replies = join_all(copies.iter().map(|&(node, _)| verify(node))).await;
        replies
            .into_iter()
            .flatten()
            .flat_map(Inspected::held)
            .any(|it| !it.damaged && it.coverage.includes(wanted))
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
