//! What a gateway knows of an object that it has staged, and sending its blocks by reference.

use std::cell::{Ref, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::{Rt, Signal};
use kelpie_epoch::Nodes;
use kelpie_types::{
    BLOCK_SIZE, Block, BlockData, BlockRun, Change, Content, Map, NodeId, ObjectId, Position, crc32c,
    fingerprint, readdress,
};

use crate::messages::StagedRun;

/// One staged object, and where it is.
pub struct Staging {
    pub object: ObjectId,
    first: u16,
    /// Empty if an earlier writer staged it.
    blocks: BlockRun,
    fingerprints: Vec<u32>,
    /// It can still grow after the third, when a late holder answers.
    stored_on: RefCell<Nodes>,
    /// The nodes that it has been sent to, and that are yet to answer.
    unanswered: RefCell<Nodes>,
    stand_ins: RefCell<Vec<NodeId>>,
    pub(super) answered: Signal,
}

/// The staged writes of one checkpoint, by the position of the record that points to each.
pub type Stagings = Map<Position, Rc<Staging>>;

/// Whole blocks, with all that staging needs to have gone over them for.
#[derive(Default)]
pub struct Summed {
    bytes: Bytes,
    crcs: Vec<u32>,
    fingerprints: Vec<u32>,
}

impl Summed {
    pub async fn of(rt: &Rt, bytes: Bytes) -> Self {
        let length = bytes.len();
        let sum = || {
            // In one pass, so that the second finds the block in the core's cache.
            let (crcs, fingerprints) =
                bytes.chunks(BLOCK_SIZE).map(|it| (crc32c(it), fingerprint(it))).unzip();
            Self { bytes, crcs, fingerprints }
        };
        match rt.offload(length, sum) {
            Ok(summed) => summed.await,
            Err(sum) => sum(),
        }
    }
}

impl Staging {
    /// For blocks from index `first` on.
    pub fn new(object: ObjectId, first: u16, Summed { bytes, crcs, fingerprints }: Summed) -> Rc<Self> {
        let address = |(crc, index)| BlockData::checksum_from_crc(object, index, crc);
        let checksums = crcs.into_iter().zip(first..).map(address).collect();
        Rc::new(Self {
            object,
            first,
            blocks: BlockRun { checksums, bytes },
            fingerprints,
            stored_on: RefCell::default(),
            unanswered: RefCell::default(),
            stand_ins: RefCell::default(),
            answered: Signal::default(),
        })
    }

    /// What an earlier writer staged.
    pub fn inherited(object: ObjectId) -> Rc<Self> {
        Self::new(object, 0, Summed::default())
    }

    /// How many of its blocks this node has in memory.
    pub fn blocks(&self) -> usize {
        self.blocks.checksums.len()
    }

    /// Of those blocks, for its pointer.
    pub fn fingerprints(&self) -> &[u32] {
        &self.fingerprints
    }

    pub(super) fn to_send(&self) -> StagedRun {
        StagedRun { object: self.object, first: self.first, blocks: self.blocks.clone() }
    }

    /// The nodes besides its holders that it was sent to, whether or not they answered.
    pub fn stand_ins(&self) -> Vec<NodeId> {
        self.stand_ins.borrow().clone()
    }

    /// One of its blocks as a block of `object`, without going over the bytes again.
    pub fn block_for(&self, object: ObjectId, index: u16) -> Option<BlockData> {
        let BlockData { bytes, checksum } = self.blocks.block(usize::from(index.checked_sub(self.first)?))?;
        Some(BlockData { bytes, checksum: readdress(checksum, index, self.object, object) })
    }

    fn is_on(&self, node: NodeId) -> bool {
        self.stored_on.borrow().contains(&node)
    }

    /// Where an inherited one is, nobody knows. A wrong guess costs a round trip, while sending the bytes
    /// would need room a second time, which a full drive hasn't got.
    fn may_be_on(&self, node: NodeId) -> bool {
        self.blocks() == 0 || self.is_on(node)
    }

    pub(super) fn note_sent(&self, node: NodeId, is_stand_in: bool) {
        self.unanswered.borrow_mut().push(node);
        self.stand_ins.borrow_mut().extend(is_stand_in.then_some(node));
    }

    pub(super) fn note_answer(&self, node: NodeId, is_stored: bool) {
        assert!(!self.is_on(node), "{node} would count as two copies of {}", self.object);
        self.unanswered.borrow_mut().retain(|&mut other| other != node);
        self.stored_on.borrow_mut().extend(is_stored.then_some(node));
        // One copy changes nothing for the write that is waiting.
        if !is_stored || self.copies() > 1 || self.unanswered.borrow().is_empty() {
            self.answered.notify();
        }
    }

    pub(super) fn unanswered(&self) -> Ref<'_, Nodes> {
        self.unanswered.borrow()
    }

    pub(super) fn copies(&self) -> usize {
        self.stored_on.borrow().len()
    }

    pub(super) fn count_copies(&self, counts: impl Fn(NodeId) -> bool) -> usize {
        self.stored_on.borrow().iter().filter(|&&node| counts(node)).count()
    }
}

/// The change as `node` needs it: blocks that are staged there go by reference.
pub(super) fn by_reference(change: &Rc<Change>, stagings: &Stagings, node: NodeId) -> Rc<Change> {
    let origin_of = |position| {
        stagings
            .get(&position)
            .filter(|staging| staging.may_be_on(node))
            .map(|staging| staging.object.origin())
    };
    // An inode page has the position of the last write that changed it, but none of its bytes.
    if stagings.is_empty()
        || change.object.slot.is_inode()
        || !change.blocks.iter().any(|block| origin_of(block.position).is_some())
    {
        return change.clone();
    }
    let writes = change.blocks.chunk_by(|one, next| one.position == next.position);
    let mut blocks = Vec::with_capacity(change.blocks.len());
    for write in writes {
        let origin = origin_of(write[0].position);
        blocks.extend(write.iter().map(|block| match (&block.content, origin) {
            (Content::Data(data), Some(origin)) => {
                Block { content: Content::Staged { origin, checksum: data.checksum }, ..*block }
            }
            _ => block.clone(),
        }));
    }
    Rc::new(Change { object: change.object, coverage: change.coverage.clone(), blocks })
}
