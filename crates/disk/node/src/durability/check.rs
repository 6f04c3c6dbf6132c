//! Inodes against copies: whether everything that a disk names has three good ones.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_epoch::{State, View};
use kelpie_holder::{Fault, Inspection, Loss, Reading, Remains, Unsure};
use kelpie_inode::Region;
use kelpie_membership::Request;
use kelpie_node_api::{CheckOptions, CheckReport, Error};
use kelpie_peers::{Call, Handling, Kind, WhileAlive, policy};
use kelpie_types::{BLOCK_SIZE, COPIES, DiskId, NodeId, ObjectId};
use serde::{Deserialize, Serialize};

use crate::durability::inventory::{Inventories, Inventory, Named, OBJECTS_AT_ONCE, Search, may_be_outrun};
use crate::health::status::list_some;
use crate::wiring::context::Context;

pub(crate) const FINDINGS_MAX: usize = 20;
/// How many stretches of lost bytes one finding lists.
const RANGES_MAX: usize = 16;
const REPAIR_PAUSE: Duration = Duration::from_secs(1);
/// Repair is given up after this many pauses in a row with no progress.
const REPAIR_STALLS_MAX: u32 = 8;
/// Without repair, copies that recovery may be about to complete are waited for this long.
const CATCH_UP_STALLS_MAX: u32 = 3;
/// A node works on this many regions at once. It deals out any more that its API is asked for.
const REGIONS_AT_ONCE: usize = 4;
/// Three holders with guests may take this long to read a full region.
const REGION_TIMEOUT: Duration = Duration::from_secs(12 * 3600);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// The objects that lack a good copy on some home.
type Faulty = BTreeMap<ObjectId, Inspection>;

/// Has a node check one region of a disk.
#[derive(Clone, Serialize, Deserialize)]
struct CheckRegion {
    name: String,
    disk: DiskId,
    region: Region,
    options: CheckOptions,
}

/// What was found in a region, and the next one, if the disk or a snapshot reaches that far.
type Checked = Result<(CheckReport, Option<Region>), Error>;

impl Call for CheckRegion {
    const KIND: Kind = Kind::CheckRegion;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Checked;
}

policy!(CheckRegion => WhileAlive { timeout: REGION_TIMEOUT, silence: SILENCE_TIMEOUT });

pub(crate) fn note(report: &mut CheckReport, finding: impl FnOnce() -> String) {
    if report.findings.len() < FINDINGS_MAX {
        report.findings.push(finding());
    }
}

/// Runs `kelpie check` on disks, a region at a time.
pub(crate) struct Checker {
    cx: Rc<Context>,
    inventories: Rc<Inventories>,
    /// One for each region that may be checked here at once.
    permits: tokio::sync::Semaphore,
}

impl Checker {
    pub fn new(cx: &Rc<Context>, inventories: &Rc<Inventories>) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            inventories: inventories.clone(),
            permits: tokio::sync::Semaphore::new(REGIONS_AT_ONCE),
        });
        cx.peers.serve(&this, Self::check_for_peer);
        this
    }

    /// It goes a region at a time, so that its memory doesn't grow with the disk.
    pub async fn check_copies(
        &self,
        name: &str,
        disk: DiskId,
        options: CheckOptions,
    ) -> Result<CheckReport, Error> {
        let (mut report, mut next) = (CheckReport::default(), Some(Region::FIRST));
        while let Some(region) = next {
            let found;
            (found, next) = self.deal_out(CheckRegion { name: name.into(), disk, region, options }).await?;
            report.add(found, FINDINGS_MAX);
        }
        report.unchecked = report.unchecked.min(1);
        Ok(report)
    }

    /// One node's thread can't walk a fleet's inodes, so what it has no room for goes to any other.
    async fn deal_out(&self, request: CheckRegion) -> Checked {
        if self.permits.available_permits() == 0 {
            let view = self.cx.peers.view();
            let up: Vec<_> = view.members.iter().filter(|member| member.state == State::Up).collect();
            if let Some(member) = up.get(self.cx.rt().random() as usize % up.len().max(1)) {
                let call = self.cx.peers.call(member.id, request.clone());
                match call.await {
                    Ok(Err(Error::Unavailable)) | Err(_) => {}
                    Ok(checked) => return checked,
                }
            }
        }
        self.check_region(&request).await
    }

    async fn check_for_peer(self: Rc<Self>, _: NodeId, request: CheckRegion) -> Checked {
        self.check_region(&request).await
    }

    async fn check_region(&self, request: &CheckRegion) -> Checked {
        let _permit = self.permits.acquire().await;
        let &CheckRegion { ref name, disk, ref region, options } = request;
        let mut report = CheckReport::default();
        let Inventory { meta, has_clones, named, is_whole, is_behind, .. } =
            match self.inventories.inventory(disk, region).await {
                Ok(inventory) => inventory,
                Err(Error::Unavailable) => {
                    return Ok((Box::pin(self.report_lost_list(name, disk)).await?, None));
                }
                Err(error) => return Err(error),
            };
        if is_behind {
            report.unchecked = 1;
            note(&mut report, || {
                format!("{name}: its latest changes can't be written back, so weren't checked")
            });
        }
        report.objects = named.len() as u64;
        let (mut faulty, mut lost_blocks) = self.find_faulty(request, named, has_clones, &mut report).await?;
        if options.repair {
            let found = faulty.len();
            faulty = self.recheck(request, faulty, &mut lost_blocks, &mut report, REPAIR_STALLS_MAX).await?;
            report.repaired = (found - faulty.len()) as u64;
        } else if faulty.values().all(may_be_catching_up) {
            // The check's own write-back may have gone round a late holder, whose stand-in is passing it on.
            faulty =
                self.recheck(request, faulty, &mut lost_blocks, &mut report, CATCH_UP_STALLS_MAX).await?;
        }
        // The page is well by now, but nothing that it or the others name has been looked at.
        if !is_whole && faulty.is_empty() {
            return Err(Error::Unavailable);
        }
        let outrun = match (may_be_outrun(&meta), options.repair) {
            (false, _) => Ok(Vec::new()),
            (true, false) => self.inventories.outrun(disk, region, Search::Check).await,
            (true, true) => self.inventories.outrun_for_good(disk, region, Search::Check).await,
        };
        let outrun = match outrun {
            // As when all of an object's homes are silent. An error would hide that finding.
            Err(Error::Unavailable) if !faulty.is_empty() => {
                report.unchecked = 1;
                note(&mut report, || format!("{name}: too few nodes answer to check all of its blocks"));
                Vec::new()
            }
            outcome => outcome?,
        };
        let (left, view) =
            (self.inventories.remains_of_outrun(disk, region, &outrun).await?, self.cx.peers.view());
        let is_any_down = view.members.iter().any(|member| member.state == State::Down);
        for &object in &outrun {
            faulty.remove(&object);
            report.lost += 1;
            let lost = left.get(&object).filter(|_| !is_any_down).map(|it| describe_lost(&view, object, it));
            let lost = lost.unwrap_or_default();
            note(&mut report, || {
                format!("{name}: object {object} has blocks that went with the end of its log{lost}")
            });
        }
        let loss_of = |object, inspection: &Inspection| match lost_blocks.get(&object) {
            Some(remains) if inspection.has_no_copy() => remains.loss,
            _ => inspection.loss(&view),
        };
        // Damage in every copy, or a drive that is out, is reason enough to have the disks looked over.
        let is_lost = faulty.iter().any(|(&object, it)| {
            matches!(loss_of(object, it), Loss::Gone | Loss::Unknown(Unsure::Drive | Unsure::Damage))
        });
        if (is_lost || !outrun.is_empty()) && !view.losses.found {
            // So that health shows it. If the voters can't be had, health isn't ok anyway.
            let _ = self.cx.membership.request(Request::ReportLoss).await;
        }
        for (object, inspection) in faulty {
            let loss = loss_of(object, &inspection);
            count_fault(&mut report, &inspection, loss);
            // A mirror's sender goes by this finding, so there is room for one however many others there are.
            if object.slot.is_inode() && loss != Loss::None && !report.has_lost_map() {
                let copies = describe(&view, &inspection);
                report
                    .findings
                    .push(format!("{name}: object {object} has {copies}{}", CheckReport::LOST_MAP));
                continue;
            }
            // The operator is told to overwrite what is named.
            let lost = lost_blocks.get(&object).filter(|_| inspection.loss(&view) == Loss::Gone);
            let lost = lost.map(|remains| describe_lost(&view, object, remains)).unwrap_or_default();
            note(&mut report, || {
                format!("{name}: object {object} has {}{lost}", describe(&view, &inspection))
            });
        }
        Ok((report, region.next(meta.largest_size())))
    }

    /// For a disk that can't be taken over, if that is because its list of snapshots has no copy.
    async fn report_lost_list(&self, name: &str, disk: DiskId) -> Result<CheckReport, Error> {
        let inspection = self.inventories.lost_snapshot_list(disk).await.ok_or(Error::Unavailable)?;
        let finding = format!(
            "{name}: it can't be opened, since its list of snapshots has {}. Bring back a drive or a node that has that. \
             Failing that, the disk can be deleted after `kelpie cluster accept-loss`",
            describe(&self.cx.peers.view(), &inspection)
        );
        Ok(CheckReport {
            objects: 1,
            lost: 1,
            unchecked: 1,
            findings: vec![finding],
            ..CheckReport::default()
        })
    }

    /// Also gives the blocks that the live disk has lost.
    async fn find_faulty(
        &self,
        request @ CheckRegion { disk, region, options, .. }: &CheckRegion,
        objects: Named,
        has_clones: bool,
        report: &mut CheckReport,
    ) -> Result<(Faulty, BTreeMap<ObjectId, Remains>), Error> {
        let reading = (!options.quick).then(|| Reading {
            run: options.run.unwrap_or_else(|| self.cx.rt().random()),
            unshared: (!has_clones).then_some(*disk),
            repair: options.repair,
        });
        let found = self.cx.gateway.objects().inspect(objects, reading).await;
        report.bytes_read = report.bytes_read.saturating_add(found.bytes_read);
        let mut faulty = found.faulty;
        self.drop_freed(request, &mut faulty, report).await?;
        let lost_blocks = self.excuse_sufficient_patches(*disk, region, &mut faulty).await?;
        Ok((faulty, lost_blocks))
    }

    /// The disk is live, so something that is missing may have been rightly freed. While write-back is behind, no
    /// checkpoint says whether it was, and it counts as unchecked.
    async fn drop_freed(
        &self,
        CheckRegion { name, disk, region, .. }: &CheckRegion,
        faulty: &mut Faulty,
        report: &mut CheckReport,
    ) -> Result<(), Error> {
        if faulty.is_empty() {
            return Ok(());
        }
        let inventory = self.inventories.inventory_of(*disk, region, faulty.keys()).await?;
        if !inventory.is_whole {
            return Ok(());
        }
        if !inventory.is_behind {
            faulty.retain(|object, _| inventory.named.contains_key(object));
            return Ok(());
        }
        let mut undecided = Vec::new();
        for (&object, inspection) in faulty.iter() {
            let is_missing =
                inspection.faults.iter().any(|(_, it)| matches!(it, Fault::Absent | Fault::Unknown));
            if is_missing && inventory.may_have_freed(object, &*self.cx.gateway).await {
                undecided.push(object);
            }
        }
        faulty.retain(|object, _| undecided.binary_search(object).is_err());
        if !undecided.is_empty() {
            report.unchecked = 1;
            note(report, || {
                let count = undecided.len();
                format!(
                    "{name}: its latest changes may have freed {count} of its objects, so those weren't checked"
                )
            });
        }
        Ok(())
    }

    /// Counts as good each copy that is behind or damaged only in blocks that nothing needs. Returns, of the objects that
    /// no home has all of, the blocks that the live disk has lost.
    async fn excuse_sufficient_patches(
        &self,
        disk: DiskId,
        region: &Region,
        faulty: &mut Faulty,
    ) -> Result<BTreeMap<ObjectId, Remains>, Error> {
        let is_partial = |inspection: &Inspection| {
            inspection.is_lacking_everywhere()
                || inspection.faults.iter().any(|(_, it)| matches!(it, Fault::Behind | Fault::Damaged))
        };
        let partial = faulty.iter().filter(|(_, inspection)| is_partial(inspection));
        let remains = self
            .inventories
            .remains(disk, region, partial.map(|(&object, _)| object).collect(), false)
            .await?;
        faulty.retain(|object, inspection| {
            let suffices =
                |node| remains.get(object).is_some_and(|remains| remains.sufficient.contains(node));
            let excused = inspection
                .faults
                .iter()
                .filter(|(node, it)| matches!(it, Fault::Behind | Fault::Damaged) && suffices(node));
            let excused: Vec<_> = excused.copied().collect();
            inspection.faults.retain(|fault| !excused.contains(fault));
            inspection.good += excused.len();
            inspection.good < COPIES
        });
        Ok(remains)
    }

    /// Looks again for as long as that helps, prompting recovery if it may repair. Returns what is still faulty.
    async fn recheck(
        &self,
        request: &CheckRegion,
        mut faulty: Faulty,
        lost_blocks: &mut BTreeMap<ObjectId, Remains>,
        report: &mut CheckReport,
        stalls_max: u32,
    ) -> Result<Faulty, Error> {
        // Each round is a run of its own, so that what has been repaired is read.
        let again = CheckRegion { options: CheckOptions { run: None, ..request.options }, ..request.clone() };
        let (mut stalls, mut excused) = (0, 0);
        while !faulty.is_empty() && stalls < stalls_max {
            if request.options.repair {
                let prompts = stream::iter(faulty.keys())
                    .map(|&object| self.cx.gateway.objects().prompt_recovery(object));
                prompts.buffer_unordered(OBJECTS_AT_ONCE).count().await;
            }
            // A home may still be in the slow write for which write-back went round it.
            let is_last_wait = !request.options.repair && stalls + 1 == stalls_max;
            if is_last_wait && excused < REPAIR_STALLS_MAX && self.is_any_home_busy(&faulty).await {
                (stalls, excused) = (stalls - 1, excused + 1);
            }
            self.cx.rt().sleep(REPAIR_PAUSE).await;
            let before = faulty.len();
            let named = faulty.into_iter().map(|(object, inspection)| (object, inspection.version)).collect();
            (faulty, *lost_blocks) = self.find_faulty(&again, named, false, report).await?;
            stalls = if faulty.len() < before { 0 } else { stalls + 1 };
        }
        Ok(faulty)
    }

    async fn is_any_home_busy(&self, faulty: &Faulty) -> bool {
        let homes: BTreeSet<_> = faulty.values().flat_map(|it| &it.faults).map(|&(home, _)| home).collect();
        let probes = stream::iter(homes).map(|home| self.cx.gateway.objects().is_store_busy(home));
        probes.buffer_unordered(OBJECTS_AT_ONCE).any(std::future::ready).await
    }
}

fn may_be_catching_up(inspection: &Inspection) -> bool {
    inspection.faults.iter().all(|(_, fault)| matches!(fault, Fault::Behind | Fault::Absent | Fault::Unknown))
}

fn count_fault(report: &mut CheckReport, inspection: &Inspection, loss: Loss) {
    // What can't be read now counts, though it may be back. Only the findings say which bytes are gone for good.
    if loss != Loss::None {
        report.lost += 1;
    } else {
        report.degraded += 1;
        report.awaiting_holders += u64::from(inspection.good + inspection.silent() == COPIES);
    }
}

fn describe(view: &View, inspection: &Inspection) -> String {
    let faults = inspection.faults.iter().map(|&(node, fault)| format!("{} {fault}", view.name_of(node)));
    let faults = faults.collect::<Vec<_>>().join(", ");
    let elsewhere: Vec<_> = inspection.elsewhere.iter().map(|&node| view.name_of(node)).collect();
    if !elsewhere.is_empty() {
        return format!("yet to reach its homes: {faults}; it can be read from {}", elsewhere.join(", "));
    }
    let hope = match inspection.unheard[..] {
        [] => String::new(),
        [node] => format!("; {} may have it, but can't say", view.name_of(node)),
        ref nodes => format!("; one of {} other nodes may have it, but they can't say", nodes.len()),
    };
    format!("{} good copies: {faults}{hope}", inspection.good)
}

/// Exact, since an operator who overwrote the whole slot would destroy the blocks that are left.
fn describe_lost(view: &View, object: ObjectId, remains: &Remains) -> String {
    let blocks = &remains.lost;
    if blocks.is_empty() && !remains.harms_snapshots {
        return "; each block that is needed is left on some node".into();
    }
    match remains.loss {
        Loss::Unknown(Unsure::Tail) => {
            return "; the disk's latest changes may have replaced what is missing".into();
        }
        Loss::Unknown(_) => {
            return "; which bytes are lost can't be told yet: run `kelpie check --repair`".into();
        }
        Loss::None | Loss::Gone => {}
    }
    if let Some(names) = list_some(view.out_before_repair().map(|it| &it.name)) {
        return format!("; which bytes are lost can't be told until these are back or removed: {names}");
    }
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
