//! Large writes that go to their holders once, and not through the log as well.
//!
//! Any three of an object's holders and their first stand-ins will do, so a late one costs a few milliseconds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::Nodes;
use kelpie_types::{
    BLOCK_SIZE, Block, BlockData, COPIES, Change, Content, Map, NodeId, ObjectId, Position, readdress,
};

use super::Objects;
use super::lateness::Typical;
use crate::STAGING_NODES;
use crate::messages::Stage;

/// The last copy is late after this many times its usual lag behind the second.
const HEDGE_FACTOR: u32 = 4;
const HEDGE_MIN: Duration = Duration::from_millis(2);
/// Early hedges may add one byte for this many staged, and save up this much. Where holders' times vary widely
/// they would otherwise add load just when there is too much.
const BYTES_PER_HEDGED_BYTE: usize = 32;
const HEDGE_CREDIT_MAX: usize = 4 << 20;
/// A node that has answered nothing for this long isn't tried. With too few others, the log is used instead.
const SILENCE_MAX: Duration = Duration::from_millis(60);
/// The same goes for one that has been late for this long.
const LATENESS_MAX: Duration = Duration::from_millis(250);
/// How long the nodes that were asked are waited for, once there is nobody else to ask.
const LAST_WAIT: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(4);

/// Decides when a write that has two copies stops waiting for the third.
#[derive(Default)]
pub(super) struct Hedging {
    /// How long after the second copy the third is stored.
    lag: Typical,
    /// The bytes hedged that later writes have yet to make up for.
    debt: Cell<usize>,
    pub count: Cell<u64>,
}

impl Hedging {
    /// The second copy `took` this long. Queues that made two holders slow have likely made the third slow too.
    fn delay(&self, took: Duration) -> Option<Duration> {
        let usual_lag = self.lag.get().unwrap_or_default();
        (self.debt.get() < HEDGE_CREDIT_MAX).then(|| (usual_lag * HEDGE_FACTOR).max(took).max(HEDGE_MIN))
    }

    fn note_write(&self, bytes: usize) {
        self.debt.update(|debt| debt.saturating_sub(bytes / BYTES_PER_HEDGED_BYTE));
    }

    fn note_hedge(&self, bytes: usize) {
        self.debt.update(|debt| (debt + bytes).min(HEDGE_CREDIT_MAX + bytes));
        self.count.update(|count| count + 1);
    }
}

/// One staged object, and where it is.
pub struct Staging {
    pub object: ObjectId,
    /// Empty if an earlier writer staged it.
    change: Rc<Change>,
    /// It can still grow after the third, when a late holder answers.
    stored_on: RefCell<Nodes>,
    stand_ins: RefCell<Vec<NodeId>>,
}

/// The staged writes of one checkpoint, by the position of the record that points to each.
pub type Stagings = Map<Position, Rc<Staging>>;

impl Staging {
    pub fn new(change: Change) -> Rc<Self> {
        let (object, change) = (change.object, Rc::new(change));
        Rc::new(Self { object, change, stored_on: RefCell::default(), stand_ins: RefCell::default() })
    }

    /// What an earlier writer staged.
    pub fn inherited(object: ObjectId) -> Rc<Self> {
        Self::new(Change { object, coverage: Default::default(), blocks: Vec::new() })
    }

    /// How many of its blocks this node has in memory.
    pub fn blocks(&self) -> usize {
        self.change.blocks.len()
    }

    /// The nodes besides its holders that it was sent to, whether or not they answered.
    pub fn stand_ins(&self) -> Vec<NodeId> {
        self.stand_ins.borrow().clone()
    }

    /// One of its blocks as a block of `object`, without going over the bytes again.
    pub fn block_for(&self, object: ObjectId, index: u16) -> Option<BlockData> {
        let blocks = &self.change.blocks;
        let block = blocks.get(usize::from(index.checked_sub(blocks.first()?.index)?))?;
        assert_eq!(block.index, index, "{} isn't one run of blocks", self.object);
        let Content::Data(data) = &block.content else { return None };
        let checksum = readdress(data.checksum, index, self.object, object);
        Some(BlockData { bytes: data.bytes.clone(), checksum })
    }

    fn is_on(&self, node: NodeId) -> bool {
        self.stored_on.borrow().contains(&node)
    }

    /// Where an inherited one is, nobody knows. A wrong guess costs a round trip, while sending the bytes
    /// would need room a second time, which a full drive hasn't got.
    fn may_be_on(&self, node: NodeId) -> bool {
        self.change.blocks.is_empty() || self.is_on(node)
    }

    fn copies(&self) -> usize {
        self.stored_on.borrow().len()
    }
}

impl Objects {
    /// Stores a staged object on three hosts, and says whether that worked.
    pub async fn stage(&self, staging: &Rc<Staging>) -> bool {
        let (view, rt) = (self.peers.view(), self.peers.rt());
        let nodes = view.first_up(staging.object.partition(), STAGING_NODES);
        let mut untried = self.prompt_first(&nodes).into_iter();
        let needed = if broken(Rule::StageOnOneCopy) { 1 } else { COPIES };
        let bytes = staging.blocks() * BLOCK_SIZE;
        self.hedging.note_write(bytes);
        let mut calls = FuturesUnordered::new();
        // The calls that aren't overdue yet, and when each was made.
        let mut awaited: Vec<(NodeId, Instant)> = Vec::new();
        let (began, mut second_copy_at) = (rt.now(), None);
        while staging.copies() < needed && staging.copies() + calls.len() + untried.len() >= needed {
            for node in untried.by_ref().take(needed.saturating_sub(staging.copies() + awaited.len())) {
                let is_stand_in = nodes.iter().skip(COPIES).any(|&other| other == node);
                staging.stand_ins.borrow_mut().extend(is_stand_in.then_some(node));
                awaited.push((node, rt.now()));
                calls.push(self.stage_on(node, view.number, staging));
            }
            let has_stand_in = untried.len() > 0;
            let deadline = |&(node, sent_at): &(NodeId, Instant)| {
                let early = second_copy_at
                    .filter(|_| has_stand_in)
                    .and_then(|at: Instant| Some(sent_at.max(at) + self.hedging.delay(at - began)?));
                early.unwrap_or_else(|| self.lateness.deadline(node, sent_at))
            };
            let last_wait = || rt.now() + self.lateness.overdue_after() + LAST_WAIT;
            let next_look = awaited.iter().map(deadline).min().unwrap_or_else(last_wait);
            match rt.deadline(next_look, calls.select_next_some()).await {
                Ok(node) => {
                    awaited.retain(|&(other, _)| other != node);
                    second_copy_at = second_copy_at.or((staging.copies() == COPIES - 1).then(|| rt.now()));
                }
                Err(_) if awaited.is_empty() => break,
                Err(_) => {
                    for (node, _) in awaited.extract_if(.., |call| deadline(call) <= rt.now()) {
                        self.lateness.suspect(node);
                        if has_stand_in {
                            self.hedging.note_hedge(bytes);
                        }
                    }
                }
            }
        }
        if let Some(at) = second_copy_at {
            self.hedging.lag.record(rt.now() - at);
        }
        // A holder that was merely a little late still gets its copy, so write-back needn't send the bytes again.
        if !calls.is_empty() {
            rt.spawn(calls.count().map(drop));
        }
        staging.copies() >= needed
    }

    /// The nodes that are worth asking, in placement order but for the late ones.
    fn prompt_first(&self, nodes: &Nodes) -> Nodes {
        let mut nodes = nodes.clone();
        nodes.retain(|&mut node| {
            self.peers.silence(node) < SILENCE_MAX && self.lateness.late_for(node) < LATENESS_MAX
        });
        nodes.sort_by_key(|&node| self.is_late(node));
        nodes
    }

    /// Sends one copy now. Ends with the node, whether or not it stored it.
    fn stage_on(
        &self,
        node: NodeId,
        epoch: u64,
        staging: &Rc<Staging>,
    ) -> impl Future<Output = NodeId> + use<> {
        let (staging, lateness, sent_at) = (staging.clone(), self.lateness.clone(), self.peers.rt().now());
        let stage = Stage { epoch, changes: vec![staging.change.clone()] };
        self.peers.call(node, stage, CALL_TIMEOUT).map(move |reply| {
            match reply {
                Ok(Ok(())) => {
                    assert!(!staging.is_on(node), "{node} would count as two copies of {}", staging.object);
                    staging.stored_on.borrow_mut().push(node);
                    lateness.note_stored(node, sent_at);
                }
                Ok(Err(_)) => {}
                Err(_) => lateness.suspect(node),
            }
            node
        })
    }
}

/// The change as `node` needs it: blocks that are staged there go by reference.
pub(super) fn by_reference(change: &Rc<Change>, stagings: &Stagings, node: NodeId) -> Rc<Change> {
    let birth_of = |position| {
        stagings.get(&position).filter(|staging| staging.may_be_on(node)).map(|staging| staging.object.birth)
    };
    // An inode page has the position of the last write that changed it, but none of its bytes.
    if stagings.is_empty()
        || change.object.slot.is_inode()
        || !change.blocks.iter().any(|block| birth_of(block.position).is_some())
    {
        return change.clone();
    }
    let writes = change.blocks.chunk_by(|one, next| one.position == next.position);
    let mut blocks = Vec::with_capacity(change.blocks.len());
    for write in writes {
        let birth = birth_of(write[0].position);
        blocks.extend(write.iter().map(|block| match (&block.content, birth) {
            (Content::Data(data), Some(birth)) => {
                Block { content: Content::Staged { birth, checksum: data.checksum }, ..*block }
            }
            _ => block.clone(),
        }));
    }
    Rc::new(Change { object: change.object, coverage: change.coverage.clone(), blocks })
}
