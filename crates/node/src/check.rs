//! Inodes against copies: whether everything that a disk names has three good ones.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_epoch::View;
use kelpie_front::{CheckReport, Error};
use kelpie_holder::{Fault, Inspection};
use kelpie_membership::Request;
use kelpie_types::{BLOCK_SIZE, BlockMask, COPIES, DiskId, ObjectId, Position};

use crate::Node;
use crate::inventory::{Inventory, Named, OBJECTS_AT_ONCE};

const FINDINGS_MAX: usize = 20;
/// How many stretches of lost bytes one finding lists.
const RANGES_MAX: usize = 16;
const REPAIR_PAUSE: Duration = Duration::from_secs(1);
/// Repair is given up after this many pauses in a row with no progress.
const REPAIR_STALLS_MAX: u32 = 8;

/// The objects that lack a good copy on some home, with the version needed of each.
type Faulty = BTreeMap<ObjectId, (Position, Inspection)>;

pub(crate) fn note(report: &mut CheckReport, finding: impl FnOnce() -> String) {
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
        let lost_blocks = self.excuse_sufficient_patches(disk, &mut faulty).await?;
        let found = faulty.len();
        if repair {
            faulty = self.repair(disk, faulty, &mut report).await?;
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
        let is_lost = faulty.values().any(|(_, inspection)| inspection.good + inspection.silent() == 0);
        if (is_lost || !outrun.is_empty()) && !view.losses.found {
            // So that health shows it. If the voters can't be had, health isn't ok anyway.
            let _ = self.membership.request(Request::ReportLoss).await;
        }
        for (object, (_, inspection)) in faulty {
            count_fault(&mut report, &inspection);
            let lost = lost_blocks.get(&object).filter(|_| inspection.is_lacking_everywhere());
            let lost = lost.map(|blocks| describe_lost(object, blocks)).unwrap_or_default();
            note(&mut report, || {
                format!("{name}: object {object} has {}{lost}", describe(&view, &inspection))
            });
        }
        Ok(report)
    }

    /// Counts as good each copy that is behind only in blocks that nothing needs. Returns, of the objects that
    /// no home has all of, the blocks that the live disk has lost.
    async fn excuse_sufficient_patches(
        &self,
        disk: DiskId,
        faulty: &mut Faulty,
    ) -> Result<BTreeMap<ObjectId, BlockMask>, Error> {
        let is_partial = |inspection: &Inspection| {
            inspection.is_lacking_everywhere() || inspection.faults.iter().any(|(_, it)| *it == Fault::Behind)
        };
        let partial = faulty.iter().filter(|(_, (_, inspection))| is_partial(inspection));
        let remains = self.remains(disk, partial.map(|(&object, _)| object).collect()).await?;
        faulty.retain(|object, (_, inspection)| {
            let suffices =
                |node| remains.get(object).is_some_and(|remains| remains.sufficient.contains(node));
            let excused =
                inspection.faults.iter().filter(|(node, it)| *it == Fault::Behind && suffices(node));
            let excused: Vec<_> = excused.copied().collect();
            inspection.faults.retain(|fault| !excused.contains(fault));
            inspection.good += excused.len();
            inspection.good < COPIES
        });
        Ok(remains.into_iter().map(|(object, remains)| (object, remains.lost)).collect())
    }

    /// Prompts recovery for as long as that helps, and returns what is still faulty.
    async fn repair(
        &self,
        disk: DiskId,
        mut faulty: Faulty,
        report: &mut CheckReport,
    ) -> Result<Faulty, Error> {
        let mut stalls = 0;
        while !faulty.is_empty() && stalls < REPAIR_STALLS_MAX {
            let prompts =
                stream::iter(faulty.keys()).map(|&object| self.gateway.objects().prompt_recovery(object));
            prompts.buffer_unordered(OBJECTS_AT_ONCE).count().await;
            self.rt().sleep(REPAIR_PAUSE).await;
            let before = faulty.len();
            let named = faulty.into_iter().map(|(object, (version, _))| (object, version)).collect();
            faulty = self.inspect(named, report).await;
            self.drop_unnamed(disk, &mut faulty).await?;
            self.excuse_sufficient_patches(disk, &mut faulty).await?;
            stalls = if faulty.len() < before { 0 } else { stalls + 1 };
        }
        Ok(faulty)
    }

    async fn inspect(&self, objects: Named, report: &mut CheckReport) -> Faulty {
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
}

fn count_fault(report: &mut CheckReport, inspection: &Inspection) {
    if inspection.good == 0 {
        report.lost += 1;
    } else {
        report.degraded += 1;
        report.awaiting_holders += u64::from(inspection.good + inspection.silent() == COPIES);
    }
}

fn describe(view: &View, inspection: &Inspection) -> String {
    let faults = inspection.faults.iter().map(|&(node, fault)| format!("{} {fault}", view.name_of(node)));
    format!("{} good copies: {}", inspection.good, faults.collect::<Vec<_>>().join(", "))
}

/// Exact, since an operator who overwrote the whole slot would destroy the blocks that are left.
fn describe_lost(object: ObjectId, blocks: &BlockMask) -> String {
    let mut runs = blocks.runs().map(|run| {
        let offset = object.slot.block(run.start) * BLOCK_SIZE as u64;
        format!("{} bytes at {offset}", run.len() * BLOCK_SIZE)
    });
    let listed = runs.by_ref().take(RANGES_MAX).collect::<Vec<_>>().join(", ");
    match runs.count() {
        0 if blocks.is_empty() => "; only snapshots need what is lost".into(),
        0 => format!("; the disk has lost {listed}"),
        more => format!("; the disk has lost {listed}, and {more} more stretches"),
    }
}
