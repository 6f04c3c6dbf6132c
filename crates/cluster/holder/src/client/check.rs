//! Asking all three homes about each of many objects, for `kelpie check`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_drives::Presence;
use kelpie_epoch::{Member, State, View};
use kelpie_peers::{Call, CallError, Once, ProbeStore};
use kelpie_types::{COPIES, Coverage, NodeId, ObjectId, Position};

use super::inspect::Versions;
use super::{Loss, Objects, Unsure};
use crate::messages::{
    INSPECTIONS_PER_MESSAGE, Inspect, Reading, VERIFICATIONS_PER_MESSAGE, Verified, Verify,
};
use crate::policies::CHECK;

pub(super) const HOMES_AT_ONCE: usize = 64;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A store that keeps a probe waiting for longer is busy.
const PROMPT: Duration = Duration::from_millis(250);

/// What the homes of one object have.
#[derive(Clone, Debug)]
pub struct Inspection {
    /// The version that was asked for.
    pub version: Position,
    /// Homes with an undamaged copy of it.
    pub good: usize,
    /// The others, and what is wrong with each.
    pub faults: Vec<(NodeId, Fault)>,
    /// If no home had a good copy, the nodes that were then found to have all of it between them.
    pub elsewhere: Vec<NodeId>,
    /// If it was sought elsewhere, the members besides its homes that couldn't say whether they have it.
    pub unheard: Vec<NodeId>,
}

/// The objects that have fewer than three good copies, and what it took to find them.
#[derive(Default)]
pub struct Inspections {
    pub faulty: BTreeMap<ObjectId, Inspection>,
    pub bytes_read: u64,
}

/// Why a home doesn't count as having a good copy. It displays as the end of a sentence about the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Silent,
    Absent,
    /// It shows no copy, but has a drive out of service.
    Unknown,
    Behind,
    Damaged,
}

impl Fault {
    fn of(presence: Presence, version: Position) -> Option<Self> {
        match presence {
            Presence::Absent => Some(Self::Absent),
            Presence::Unknown => Some(Self::Unknown),
            // Damage comes first, since a copy that is only behind may be excused.
            Presence::Held(copy) if copy.damaged => Some(Self::Damaged),
            Presence::Held(copy) => (copy.coverage.version() < version).then_some(Self::Behind),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Silent => "doesn't answer",
            Self::Absent => "has no copy",
            Self::Unknown => "has no copy on the drives that are in service",
            Self::Behind => "is behind",
            Self::Damaged => "has damaged blocks",
        })
    }
}

impl Inspection {
    /// Before any fault is known.
    fn new(view: &View, object: ObjectId, version: Position) -> Self {
        Self {
            version,
            good: view.homes(object.partition()).len(),
            faults: Vec::new(),
            elsewhere: Vec::new(),
            unheard: Vec::new(),
        }
    }

    /// Whether no good copy was seen, even in pieces.
    pub fn has_no_copy(&self) -> bool {
        self.good == 0 && self.elsewhere.is_empty()
    }

    /// Whether every home has said that it lacks the object, or a part of it, or has it damaged, and no other node has it.
    pub fn is_lacking_everywhere(&self) -> bool {
        self.has_no_copy()
            && self
                .faults
                .iter()
                .all(|(_, fault)| matches!(fault, Fault::Absent | Fault::Behind | Fault::Damaged))
    }

    /// For an object that is needed whole, as an inode page is.
    pub fn loss(&self, view: &View) -> Loss {
        // A former home that is away may have it.
        let is_awaited = |&node| view.member(node).is_some_and(|member| member.state != State::Out);
        if !self.has_no_copy() {
            Loss::None
        } else if self.silent() > 0 || self.unheard.iter().any(is_awaited) {
            Loss::Unknown(Unsure::NoAnswer)
        } else if self.is_lacking_everywhere() {
            Loss::Gone
        } else {
            Loss::Unknown(Unsure::Drive)
        }
    }

    /// How many homes didn't answer.
    pub fn silent(&self) -> usize {
        self.faults.iter().filter(|(_, fault)| *fault == Fault::Silent).count()
    }
}

impl Objects {
    /// Whether the node answers, and yet would keep a copy waiting for its drive.
    pub async fn is_store_busy(&self, node: NodeId) -> bool {
        let began = self.peers.rt().now();
        let answer =
            self.peers.call(node, ProbeStore { write_time_max: PROMPT }.with(Once(SILENCE_TIMEOUT))).await;
        answer.is_ok_and(|is_prompt| !is_prompt || self.peers.rt().now() - began > PROMPT)
    }

    /// With `reading`, each home first reads its copies from its drive. No data leaves it.
    pub async fn inspect(&self, mut objects: Versions, reading: Option<Reading>) -> Inspections {
        let mut all = Inspections::default();
        while !objects.is_empty() {
            let before = self.peers.view();
            let found = self.inspect_under(&before, &objects, reading).await;
            all.bytes_read = all.bytes_read.saturating_add(found.bytes_read);
            objects.clear();
            // That took a while, and a node that has ceased to be a home may rightly have dropped its copy.
            let after = self.peers.view();
            for (object, inspection) in found.faulty {
                if before.homes(object.partition()) == after.homes(object.partition()) {
                    all.faulty.insert(object, inspection);
                } else {
                    objects.insert(object, inspection.version);
                }
            }
        }
        self.look_elsewhere(&mut all, reading).await;
        all
    }

    /// After hosts have been added, all three homes may be new ones, with nothing or only the latest writes.
    async fn look_elsewhere(&self, all: &mut Inspections, reading: Option<Reading>) {
        let sought = all.faulty.iter().filter(|(_, inspection)| inspection.good == 0);
        let sought: BTreeMap<_, _> = sought.map(|(&object, it)| (object, it.faults.clone())).collect();
        let (view, bytes_read) = (self.peers.view(), Cell::new(0));
        let pieces = RefCell::new(BTreeMap::<ObjectId, (Coverage, Vec<NodeId>)>::new());
        let unheard = RefCell::new(BTreeMap::<ObjectId, Vec<NodeId>>::new());
        let ask = async |member: &Member, of_homes: bool| {
            let node = member.id;
            let note_unheard = |object| {
                if !of_homes {
                    unheard.borrow_mut().entry(object).or_default().push(node);
                }
            };
            let is_asked = |faults: &[(NodeId, Fault)]| match faults.iter().find(|&&(home, _)| home == node) {
                Some((_, fault)) => of_homes && matches!(fault, Fault::Absent | Fault::Behind),
                None => !of_homes,
            };
            let asked: Vec<_> =
                sought.iter().filter(|(_, faults)| is_asked(faults)).map(|it| *it.0).collect();
            let mut rest = &asked[..];
            while member.state == State::Up && !rest.is_empty() {
                let Ok(reply) = self.ask_about(node, rest, reading).await else { break };
                bytes_read.update(|total| reply.bytes_read.saturating_add(total));
                let answered = rest.split_off(..reply.copies.len().min(rest.len())).unwrap_or_default();
                for (&object, copy) in answered.iter().zip(reply.copies) {
                    if matches!(copy, Presence::Unknown) {
                        note_unheard(object);
                    }
                    let Some(copy) = copy.held().filter(|copy| !copy.damaged) else { continue };
                    let mut pieces = pieces.borrow_mut();
                    let (joint, nodes) = pieces.entry(object).or_default();
                    joint.merge(&copy.coverage);
                    nodes.push(node);
                }
            }
            rest.iter().copied().for_each(note_unheard);
        };
        // The homes come last, since a copy that has just left the others has gone there.
        for of_homes in [false, true] {
            stream::iter(view.members.iter())
                .for_each_concurrent(HOMES_AT_ONCE, |it| ask(it, of_homes))
                .await;
        }
        for (object, nodes) in unheard.into_inner() {
            all.faulty.get_mut(&object).expect("it was sought").unheard = nodes;
        }
        all.bytes_read = all.bytes_read.saturating_add(bytes_read.get());
        for (object, (joint, nodes)) in pieces.into_inner() {
            let inspection = all.faulty.get_mut(&object).expect("it was sought");
            if joint.version() >= inspection.version {
                inspection.elsewhere = nodes;
            }
        }
    }

    async fn inspect_under(&self, view: &View, objects: &Versions, reading: Option<Reading>) -> Inspections {
        let (mut found, mut by_home) = (Inspections::default(), BTreeMap::<NodeId, Vec<ObjectId>>::new());
        for (count, (&object, &version)) in objects.iter().enumerate() {
            let homes = view.homes(object.partition());
            if homes.len() < COPIES {
                found.faulty.insert(object, Inspection::new(view, object, version));
            }
            homes.into_iter().for_each(|home| by_home.entry(home).or_default().push(object));
            if count % VERIFICATIONS_PER_MESSAGE == 0 {
                kelpie_env::yield_now().await;
            }
        }
        let found = RefCell::new(found);
        let note = |object, home, fault| {
            let faulty = &mut found.borrow_mut().faulty;
            let inspection =
                faulty.entry(object).or_insert_with(|| Inspection::new(view, object, objects[&object]));
            inspection.good -= 1;
            inspection.faults.push((home, fault));
            inspection.faults.sort_by_key(|&(node, _)| node);
        };
        let ask_home = async |(home, held): (NodeId, Vec<ObjectId>)| {
            let mut rest = &held[..];
            while !rest.is_empty() {
                let Ok(reply) = self.ask_about(home, rest, reading).await else { break };
                let total = found.borrow().bytes_read.saturating_add(reply.bytes_read);
                found.borrow_mut().bytes_read = total;
                let answered = rest.split_off(..reply.copies.len().min(rest.len())).unwrap_or_default();
                for (&object, copy) in answered.iter().zip(reply.copies) {
                    Fault::of(copy, objects[&object]).inspect(|&fault| note(object, home, fault));
                }
            }
            for unanswered in rest.chunks(VERIFICATIONS_PER_MESSAGE) {
                unanswered.iter().for_each(|&object| note(object, home, Fault::Silent));
                kelpie_env::yield_now().await;
            }
        };
        // Disks that are checked side by side would otherwise all call on the same homes at once.
        let mut by_home = Vec::from_iter(by_home);
        let first = self.peers.rt().random() as usize % by_home.len().max(1);
        by_home.rotate_left(first);
        stream::iter(by_home).for_each_concurrent(HOMES_AT_ONCE, ask_home).await;
        found.into_inner()
    }

    /// The reply is about the first few of `objects`.
    pub(super) async fn ask_about(
        &self,
        home: NodeId,
        objects: &[ObjectId],
        reading: Option<Reading>,
    ) -> Result<Verified, CallError> {
        let first = |count: usize| objects[..count.min(objects.len())].to_vec();
        let Some(reading) = reading else {
            let inspect = Inspect { objects: first(INSPECTIONS_PER_MESSAGE) };
            let reply = self.peers.call(home, inspect.with(CHECK)).await?;
            return Ok(Verified { copies: reply.copies, bytes_read: 0 });
        };
        let verify = Verify { objects: first(VERIFICATIONS_PER_MESSAGE), reading };
        self.peers.call(home, verify).await
    }
}
