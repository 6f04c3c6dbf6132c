//! Copies against inodes: finding, and freeing, what no inode names.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_epoch::{Member, State};
use kelpie_gateway::Judgement;
use kelpie_holder::{Audited, Garbage, Holder};
use kelpie_node_api::CheckReport;
use kelpie_peers::{AnyWay, Call, Handling, Kind, policy};
use kelpie_types::{NodeId, ObjectId, Position};
use serde::{Deserialize, Serialize};

use crate::durability::check::{FINDINGS_MAX, note};
use crate::durability::inventory::OBJECTS_AT_ONCE;
use crate::durability::reclaim::Reclaimer;
use crate::wiring::context::Context;
use crate::wiring::holder_thread::HolderThread;

const COPIES_PER_CALL: usize = 512;
/// Each node has one call at a time, so a whole fleet may search together, as a small cluster does.
const NODES_AT_ONCE: usize = 1024;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(300);
const SILENCE: Duration = Duration::from_secs(2);

/// Has a node go through some more of its copies.
#[derive(Clone, Serialize, Deserialize)]
struct FindLeaks {
    after: Option<ObjectId>,
    repair: bool,
}

impl Call for FindLeaks {
    const KIND: Kind = Kind::FindLeaks;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Leaks;
}

policy!(FindLeaks => AnyWay { timeout: SEARCH_TIMEOUT, silence: SILENCE });

#[derive(Serialize, Deserialize)]
struct Leaks {
    found: Vec<ObjectId>,
    /// Where to go on from, unless the node has been through all its copies.
    next: Option<ObjectId>,
}

/// The same, with a reply that also says how many of the copies couldn't be judged.
#[derive(Clone, Serialize, Deserialize)]
struct JudgeCopies(FindLeaks);

impl Call for JudgeCopies {
    const KIND: Kind = Kind::JudgeCopies;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = (Leaks, u64);
}

policy!(JudgeCopies => AnyWay { timeout: SEARCH_TIMEOUT, silence: SILENCE });

/// Judges this node's copies, for `kelpie check` and for the holder's audit.
pub(crate) struct LeakFinder {
    cx: Rc<Context>,
    reclaimer: Rc<Reclaimer>,
}

impl LeakFinder {
    pub fn new(cx: &Rc<Context>, reclaimer: &Rc<Reclaimer>) -> Rc<Self> {
        let this = Rc::new(Self { cx: cx.clone(), reclaimer: reclaimer.clone() });
        cx.peers.serve(&this, Self::find_leaks);
        cx.peers.serve(&this, Self::judge_copies);
        this
    }

    pub async fn audit(&self, objects: Vec<ObjectId>) {
        self.leaks_among(&objects, true).await;
    }

    pub async fn audit_first(&self, objects: &[ObjectId]) -> Audited {
        self.leaks_among_first(objects, true).await.0
    }

    pub async fn check_all_for_leaks(&self, repair: bool) -> CheckReport {
        let view = self.cx.peers.view();
        let up = view.members.iter().filter(|member| member.state == State::Up);
        let searches = stream::iter(up).map(|member| self.search(member, repair));
        let mut searches = searches.buffer_unordered(NODES_AT_ONCE);
        let mut report = CheckReport::default();
        if repair && self.cx.catalog.mend_links().await.is_err() {
            note(&mut report, || "the names of renamed disks could not be checked".into());
        }
        while let Some(found) = searches.next().await {
            report.add(found, FINDINGS_MAX);
        }
        report
    }

    async fn search(&self, member: &Member, repair: bool) -> CheckReport {
        let (mut report, mut after, name) = (CheckReport::default(), None, &member.name);
        let mut unjudged = 0;
        loop {
            let request = FindLeaks { after, repair };
            let reply = self.cx.peers.call(member.id, JudgeCopies(request)).await;
            let Ok((Leaks { found, next }, more_unjudged)) = reply else {
                note(&mut report, || format!("{name} could not be searched for leaks"));
                return report;
            };
            if repair {
                report.repaired += found.len() as u64;
            } else {
                report.leaked += found.len() as u64;
                for object in found {
                    note(&mut report, || format!("{name} holds blocks of {object} that nothing names"));
                }
            }
            unjudged = more_unjudged.saturating_add(unjudged);
            if next.is_none() {
                if unjudged > 0 {
                    note(&mut report, || {
                        format!(
                            "{unjudged} copies on {name} could not be searched for leaks, since their disks can't be read"
                        )
                    });
                }
                return report;
            }
            after = next;
        }
    }

    async fn find_leaks(self: Rc<Self>, from: NodeId, request: FindLeaks) -> Leaks {
        self.judge_copies(from, JudgeCopies(request)).await.0
    }

    async fn judge_copies(self: Rc<Self>, _: NodeId, JudgeCopies(request): JudgeCopies) -> (Leaks, u64) {
        let objects =
            self.cx.holder.read(move |there| there.holder.copies_after(request.after, COPIES_PER_CALL)).await;
        let (found, unjudged) = self.leaks_among(&objects, request.repair).await;
        (Leaks { found, next: objects.last().copied() }, unjudged)
    }

    /// Which of this node's copies, given in id order, hold something that no inode names. With
    /// `repair`, that is freed. Also says how many couldn't be judged.
    async fn leaks_among(&self, objects: &[ObjectId], repair: bool) -> (Vec<ObjectId>, u64) {
        let (mut leaks, mut unjudged) = (Vec::new(), 0);
        let mut rest = objects;
        while let Some(objects) = rest.chunk_by(|a, b| a.disk == b.disk).next() {
            let (audited, found) = self.leaks_among_first(objects, repair).await;
            unjudged += if found.is_none() { audited.count as u64 } else { 0 };
            leaks.extend(found.into_iter().flatten());
            rest = &rest[audited.count..];
        }
        (leaks, unjudged)
    }

    /// The same for the first few of one disk's copies. There is no list if they couldn't be judged.
    async fn leaks_among_first(
        &self,
        objects: &[ObjectId],
        repair: bool,
    ) -> (Audited, Option<Vec<ObjectId>>) {
        let (losses_accepted, cost) = (self.cx.peers.view().losses_accepted, Cell::default());
        let judgement = self.cx.gateway.judge(objects[0].disk, objects, &cost).await;
        // A salvage may have given up the checkpoint that it went by.
        let Some(judgement) = judgement.filter(|_| self.cx.peers.view().losses_accepted == losses_accepted)
        else {
            return (Audited { count: objects.len(), cost: cost.get(), clean_by: None }, None);
        };
        let has_undone_writes = repair && self.dispute_undone_writes(&judgement).await;
        if let Some(root) = judgement.deleted_root.filter(|_| repair) {
            self.reclaimer.note_deleted_snapshot(root);
        }
        let (count, basis, objects) = (judgement.judged, judgement.basis, objects.to_vec());
        let find = move |there: Rc<HolderThread>| async move {
            leaks_in(&there.holder, &objects, judgement, repair).await
        };
        let (leaks, is_all_seen) = self.cx.holder.ask(find).await;
        let clean_by = basis.filter(|_| leaks.is_empty() && is_all_seen && !has_undone_writes);
        (Audited { count, cost: cost.get(), clean_by }, Some(leaks))
    }

    /// A drive from after a restored backup may turn up at any time, and no survey follows that. Its copies have writes
    /// beyond what their ended branch names, and so do the others once they have been filled from them.
    /// Says whether any copy has such writes.
    async fn dispute_undone_writes(&self, judgement: &Judgement) -> bool {
        let of_ended_branches = judgement.garbage.iter().filter_map(|garbage| match garbage {
            Garbage::Blocks { object, as_of: Position(u64::MAX), pins, .. } if !pins.is_empty() => {
                Some((*object, pins.clone()))
            }
            _ => None,
        });
        let mut suspects = Vec::from_iter(of_ended_branches);
        if suspects.is_empty() {
            return false;
        }
        let with_later_writes = self.cx.holder.read(move |there| {
            suspects.retain(|(object, pins)| {
                let last =
                    there.holder.store().info(*object).and_then(|it| it.coverage.spans().last().copied());
                last.is_some_and(|(_, last)| pins.iter().all(|pin| pin.version < last))
            });
            suspects
        });
        let dispute = async |(object, pins): (ObjectId, Vec<_>)| {
            let objects = self.cx.gateway.objects();
            // A dispute also hands garbage back, which has it audited. For a block that all have lost, that would never end.
            if objects.is_outrun(object, &pins).await == Some(true)
                && objects.homes_differ(object, &pins).await
            {
                objects.dispute(object).await;
            }
        };
        let suspects = with_later_writes.await;
        let has_any = !suspects.is_empty();
        stream::iter(suspects).for_each_concurrent(OBJECTS_AT_ONCE, dispute).await;
        has_any
    }
}

/// Which of one disk's `objects` hold some of this garbage, and whether all could be read. It runs on the holder's thread.
async fn leaks_in(
    holder: &Holder,
    objects: &[ObjectId],
    judgement: Judgement,
    repair: bool,
) -> (Vec<ObjectId>, bool) {
    let (store, mut leaks, mut is_all_seen) = (holder.store(), Vec::new(), true);
    let mut spared = Vec::new();
    for write in &judgement.left_behind {
        if !(repair && holder.pass_on(write).await) {
            spared.push(write.old.object);
        }
    }
    for garbage in judgement.garbage {
        match &garbage {
            Garbage::Blocks { object, .. } if spared.contains(object) => continue,
            Garbage::Unpromoted { .. } => {}
            Garbage::Disk(_) => leaks.extend(objects.iter().filter(|&&object| store.info(object).is_some())),
            Garbage::Blocks { object, after, pins, .. } if pins.is_empty() && *after < object.birth => {
                leaks.extend(store.info(*object).map(|_| object))
            }
            Garbage::Blocks { object, after, as_of, pins } => {
                match store.unpinned(*object, *after, *as_of, pins).await {
                    Ok(1..) => leaks.push(*object),
                    // A damaged block that nothing needs takes no room, but no other copy will replace it.
                    Ok(0) if store.info(*object).is_some_and(|copy| copy.damaged) => {}
                    outcome => {
                        is_all_seen &= outcome.is_ok();
                        continue;
                    }
                }
            }
        }
        if repair {
            holder.discard(garbage).await;
        }
    }
    (leaks, is_all_seen)
}
