//! `kelpie check`: inodes against copies, and copies against inodes.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kelpie_epoch::State;
use kelpie_front::{CheckReport, Error};
use kelpie_holder::{Garbage, Inspection};
use kelpie_inode::{Census, Meta, Suspect};
use kelpie_membership::Request;
use kelpie_peers::{Call, Kind};
use kelpie_types::{COPIES, DiskId, NodeId, ObjectId, Position};
use serde::{Deserialize, Serialize};

use crate::Node;

const OBJECTS_AT_ONCE: usize = 16;
const FINDINGS_MAX: usize = 20;
const REPAIR_PAUSE: Duration = Duration::from_secs(1);
/// Repair is given up after this many pauses in a row with no progress.
const REPAIR_STALLS_MAX: u32 = 8;
const WRITE_BACK_PATIENCE: Duration = Duration::from_secs(20);
const LEAK_PAGE: usize = 512;

/// Has a node go through some more of its copies. The reply is the leaks, and where to go on from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindLeaks {
    after: Option<ObjectId>,
    repair: bool,
}

impl Call for FindLeaks {
    const KIND: Kind = Kind::FindLeaks;
    type Reply = (Vec<ObjectId>, Option<ObjectId>);
}

type Named = BTreeMap<ObjectId, Position>;

pub(crate) struct Inventory {
    pub meta: Meta,
    as_of: Position,
    pub named: Named,
    /// If not, an inode page can't be read, and `named` is just that page.
    pub is_whole: bool,
    /// Some changes are only in the log, or in staged objects, and write-back isn't getting them out.
    pub is_behind: bool,
}

fn note(report: &mut CheckReport, finding: impl FnOnce() -> String) {
    if report.findings.len() < FINDINGS_MAX {
        report.findings.push(finding());
    }
}

impl Node {
    pub(crate) async fn check_copies(
        &self,
        name: &str,
        disk: DiskId,
        repair: bool,
    ) -> Result<CheckReport, Error> {
        let mut report = CheckReport::default();
        let Inventory { meta, named, is_whole, is_behind, .. } = self.inventory(disk).await?;
        if is_behind {
            report.unchecked = 1;
            note(&mut report, || {
                format!("{name}: its latest changes can't be written back, so weren't checked")
            });
        }
        report.objects = named.len() as u64;
        let mut faulty = self.inspect(named, &mut report).await;
        self.drop_unnamed(disk, &mut faulty).await?;
        let (found, mut stalls) = (faulty.len(), 0);
        while repair && !faulty.is_empty() && stalls < REPAIR_STALLS_MAX {
            let prompts =
                stream::iter(faulty.keys()).map(|&object| self.gateway.objects().prompt_recovery(object));
            prompts.buffer_unordered(OBJECTS_AT_ONCE).count().await;
            self.rt().sleep(REPAIR_PAUSE).await;
            let before = faulty.len();
            faulty = self
                .inspect(
                    faulty.into_iter().map(|(object, (version, _))| (object, version)).collect(),
                    &mut report,
                )
                .await;
            self.drop_unnamed(disk, &mut faulty).await?;
            stalls = if faulty.len() < before { 0 } else { stalls + 1 };
        }
        // The page is well by now, but nothing that it or the others name has been looked at.
        if !is_whole && faulty.is_empty() {
            return Err(Error::Unavailable);
        }
        report.repaired = (found - faulty.len()) as u64;
        let outrun = if meta.salvaged.is_some() { self.outrun(disk).await? } else { Vec::new() };
        for object in &outrun {
            faulty.remove(object);
            report.lost += 1;
            note(&mut report, || {
                format!("{name}: object {object} has blocks that went with the end of its log")
            });
        }
        let view = self.peers.view();
        let is_lost = |(_, inspection): &(_, Inspection)| inspection.good + inspection.silent == 0;
        if (faulty.values().any(is_lost) || !outrun.is_empty()) && !view.losses.found {
            // So that health shows it. If the voters can't be had, health isn't ok anyway.
            let _ = self.membership.request(Request::ReportLoss).await;
        }
        for (object, (_, inspection)) in faulty {
            report.awaiting_holders +=
                u64::from(inspection.good > 0 && inspection.good + inspection.silent == COPIES);
            *(if inspection.good == 0 { &mut report.lost } else { &mut report.degraded }) += 1;
            let faults: Vec<_> = inspection
                .faults
                .iter()
                .map(|&(node, fault)| format!("{} {fault}", view.name_of(node)))
                .collect();
            note(&mut report, || {
                format!("{name}: object {object} has {} good copies: {}", inspection.good, faults.join(", "))
            });
        }
        Ok(report)
    }

    /// What the disk's inodes name, once write-back has caught up with this moment, or has had its time.
    pub(crate) async fn inventory(&self, disk: DiskId) -> Result<Inventory, Error> {
        let (mut unreadable, mut due) = (None, None);
        let give_up = self.rt().now() + WRITE_BACK_PATIENCE;
        loop {
            let description = self.gateway.describe(disk, true, self.deadline()).await?;
            let (as_of, due) = (description.settled, *due.get_or_insert(description.pending));
            // The root is the checkpoint's, and the one that was rolled back to may be named nowhere.
            let is_behind = as_of < due.max(description.meta.rolled_back);
            if is_behind && self.rt().now() < give_up {
                continue;
            }
            let meta = description.stored();
            let (named, is_whole) = match (Census { meta: &meta, as_of, pages: &*self.gateway }).named().await
            {
                Ok(named) => (named, true),
                // A newer checkpoint may have freed it, but then it isn't named a second time.
                Err(page) if unreadable.replace(page.0) != Some(page.0) => continue,
                Err(page) => (Named::from([(page.0, page.0.birth)]), false),
            };
            return Ok(Inventory { meta, as_of, named, is_whole, is_behind });
        }
    }

    /// The objects of a salvaged disk in which records that were lost have replaced blocks that it names.
    pub(crate) async fn outrun(&self, disk: DiskId) -> Result<Vec<ObjectId>, Error> {
        let mut found = None;
        // The disk is live, so they count only if its inodes still name the same blocks afterwards.
        loop {
            let Inventory { meta, as_of, named, is_whole, .. } = self.inventory(disk).await?;
            let Some(salvaged) = meta.salvaged.filter(|_| is_whole) else { return Ok(Vec::new()) };
            let is_suspect = |object: &ObjectId| {
                object.birth <= salvaged
                    && !object.slot.is_inode()
                    && found.as_ref().is_none_or(|found: &BTreeMap<_, _>| found.contains_key(object))
            };
            let suspects: Vec<_> = named.into_keys().filter(is_suspect).map(Suspect::whole).collect();
            let census = Census { meta: &meta, as_of, pages: &*self.gateway };
            let Ok(pins) = census.pins(&suspects).await else { continue };
            if found.as_ref() == Some(&pins) {
                return Ok(pins.into_keys().collect());
            }
            let looks = stream::iter(pins).map(async |(object, pins)| {
                let is_outrun = self.gateway.objects().is_outrun(object, &pins).await;
                Ok::<_, Error>(is_outrun.ok_or(Error::Unavailable)?.then_some((object, pins)))
            });
            let outrun: Vec<_> = looks.buffer_unordered(OBJECTS_AT_ONCE).try_collect().await?;
            found = Some(outrun.into_iter().flatten().collect());
        }
    }

    async fn inspect(
        &self,
        objects: Named,
        report: &mut CheckReport,
    ) -> BTreeMap<ObjectId, (Position, Inspection)> {
        let inspect = async |(object, version)| {
            (object, (version, self.gateway.objects().inspect(object, version).await))
        };
        let mut inspections = stream::iter(objects).map(inspect).buffer_unordered(OBJECTS_AT_ONCE);
        let mut faulty = BTreeMap::new();
        while let Some((object, (version, inspection))) = inspections.next().await {
            report.bytes_read += inspection.bytes_read;
            if inspection.good < COPIES {
                faulty.insert(object, (version, inspection));
            }
        }
        faulty
    }

    /// The disk is live, so something that is missing may have been rightly freed since.
    pub(crate) async fn drop_unnamed<T>(
        &self,
        disk: DiskId,
        faulty: &mut BTreeMap<ObjectId, T>,
    ) -> Result<(), Error> {
        if !faulty.is_empty()
            && let Inventory { named, is_whole: true, is_behind: false, .. } = self.inventory(disk).await?
        {
            faulty.retain(|object, _| named.contains_key(object));
        }
        Ok(())
    }

    pub(crate) async fn check_all_for_leaks(&self, repair: bool) -> CheckReport {
        let view = self.peers.view();
        let on_one = async |node: NodeId| {
            let (mut leaks, mut after) = (Vec::new(), None);
            loop {
                let call = self.peers.call_by_any_way(
                    node,
                    FindLeaks { after, repair },
                    Duration::from_secs(300),
                    2 * REPAIR_PAUSE,
                );
                let Ok((found, next)) = call.await else { return (node, leaks, false) };
                leaks.extend(found);
                after = next;
                if after.is_none() {
                    return (node, leaks, true);
                }
            }
        };
        let up = view.members.iter().filter(|member| member.state == State::Up);
        let mut outcomes = stream::iter(up).map(|member| on_one(member.id)).buffer_unordered(64);
        let mut report = CheckReport::default();
        while let Some((node, leaks, finished)) = outcomes.next().await {
            *(if repair { &mut report.repaired } else { &mut report.leaked }) += leaks.len() as u64;
            for object in leaks.iter().filter(|_| !repair) {
                note(&mut report, || {
                    format!("{} holds blocks of {object} that nothing names", view.name_of(node))
                });
            }
            if !finished {
                note(&mut report, || format!("{} could not be searched for leaks", view.name_of(node)));
            }
        }
        report
    }

    pub(crate) async fn find_leaks(
        self: Rc<Self>,
        _: NodeId,
        request: FindLeaks,
    ) -> (Vec<ObjectId>, Option<ObjectId>) {
        let objects = self.holder.copies_after(request.after, LEAK_PAGE);
        (self.leaks_among(&objects, request.repair).await, objects.last().copied())
    }

    /// Which of this node's copies, given in id order, hold something that no inode names.
    pub(crate) async fn leaks_among(&self, objects: &[ObjectId], free: bool) -> Vec<ObjectId> {
        let (store, mut leaks) = (self.holder.store(), Vec::new());
        for objects in objects.chunk_by(|a, b| a.disk == b.disk) {
            for garbage in self.gateway.judge(objects[0].disk, objects).await.unwrap_or_default() {
                match &garbage {
                    Garbage::Disk(_) => {
                        leaks.extend(objects.iter().filter(|&&object| store.info(object).is_some()))
                    }
                    Garbage::Blocks { object, pins, .. } if pins.is_empty() => {
                        leaks.extend(store.info(*object).map(|_| object))
                    }
                    Garbage::Blocks { object, as_of, pins } => {
                        match store.unpinned(*object, *as_of, pins).await {
                            Ok(1..) => leaks.push(*object),
                            _ => continue,
                        }
                    }
                }
                if free {
                    self.holder.discard(garbage).await;
                }
            }
        }
        leaks
    }
}
