//! Finding out whether losses have left anything without a copy, which recovery can't notice.
//!
//! The epoch lists the hosts that may have lost copies since all was well. One node, the surveyor, empties that
//! list once all is well again. If it may have cost every copy of something, the surveyor first has
//! each disk's inodes compared with the copies, and until then health isn't ok.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_epoch::{State, View};
use kelpie_holder::{Loss, Unsure};
use kelpie_inode::{Action, Region};
use kelpie_membership::Request;
use kelpie_node_api::{Advice, Error, Health, Refusal};
use kelpie_peers::{Call, Handling, Kind, WhileAlive};
use kelpie_types::{DiskId, LogId, NodeId};
use serde::{Deserialize, Serialize};

use crate::durability::inventory::{Inventories, Inventory, Search, may_be_outrun};
use crate::durability::nameless::Nameless;
use crate::health::status::{Look, StatusCollector, list_some};
use crate::wiring::context::Context;

const INTERVAL: Duration = Duration::from_secs(2);
/// Disks that were found harmed are looked at again this often, for the operator may have seen to them.
const HARMED_INTERVAL: Duration = Duration::from_secs(10);
const DISKS_PER_NODE: usize = 2;
const DISKS_AT_ONCE_MAX: usize = 256;
const SURVEY_TIMEOUT: Duration = Duration::from_secs(600);
const DOUBLINGS_MAX: u32 = 8;
const SILENCE: Duration = Duration::from_secs(2);
const NAMES_MAX: usize = 1000;

/// Has a node look over one disk.
#[derive(Serialize, Deserialize)]
struct Survey(DiskId);

impl Call for Survey {
    const KIND: Kind = Kind::Survey;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Verdict;
}

/// In rising order, so that a disk's verdict is the greatest of its regions'.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Verdict {
    /// Everything in it has a copy.
    Sound,
    /// Nothing was found to be lost, but not all of it could be looked over.
    Unfinished,
    Harmed,
    /// What it had may live on in a clone that is newer than the list of disks.
    Deleted,
}

/// What the surveyor has found since the epoch's losses last changed.
#[derive(Default)]
struct Findings {
    serial: u64,
    sound: BTreeSet<u64>,
    /// One list of the disks has been gone through, and none of them was harmed or deleted.
    all_sound: bool,
    /// How many passes have given up on some disk. Each doubles the timeout, so that a disk of any size gets through.
    timeouts: u32,
}

/// Leads the survey if the epoch picks this node, and looks over disks for whichever does.
pub(crate) struct Surveyor {
    cx: Rc<Context>,
    nameless: Rc<Nameless>,
    status: Rc<StatusCollector>,
    inventories: Rc<Inventories>,
    /// If this node is the surveyor, the disks that it last found wanting.
    harmed_disks: RefCell<Vec<String>>,
    /// And those of which it couldn't tell.
    unsurveyed_disks: RefCell<Vec<String>>,
}

impl Surveyor {
    pub fn new(
        cx: &Rc<Context>,
        nameless: &Rc<Nameless>,
        status: &Rc<StatusCollector>,
        inventories: &Rc<Inventories>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            nameless: nameless.clone(),
            status: status.clone(),
            inventories: inventories.clone(),
            harmed_disks: RefCell::default(),
            unsurveyed_disks: RefCell::default(),
        });
        cx.peers.serve(&this, Self::survey);
        this
    }

    pub async fn account_for_losses(self: Rc<Self>) {
        let (mut views, mut findings) = (self.cx.peers.views(), Findings::default());
        loop {
            let view = views.borrow_and_update().clone();
            let is_due = view.surveyor() == Some(self.cx.peers.me()) && !view.losses.is_empty();
            if !is_due || findings.serial != view.losses.serial {
                findings = Findings { serial: view.losses.serial, ..Findings::default() };
                self.harmed_disks.take();
                self.unsurveyed_disks.take();
            }
            if is_due && view.members.iter().all(|member| member.state != State::Down) {
                self.try_to_clear(&view, &mut findings).await;
                let is_harmed = !self.harmed_disks.borrow().is_empty();
                self.cx.rt().sleep(if is_harmed { HARMED_INTERVAL } else { INTERVAL }).await;
            } else if views.changed().await.is_err() {
                return;
            }
        }
    }

    async fn try_to_clear(&self, view: &View, findings: &mut Findings) {
        let Look { status, logs_out_of_service, .. } = self.status.look_without_losses(view).await;
        tracing::debug!(problems = ?status.problems, all_sound = findings.all_sound, "accounting for losses");
        if view.losses.is_grave() && !findings.all_sound {
            // Lost data can itself keep health from being ok, so this waits only for the copying. Nor does it wait for
            // single logs, which may wait for an operator: only a survey mends what a restore has cost the other disks.
            let is_outage_general = status.health == Health::Unavailable && logs_out_of_service.is_empty();
            if is_outage_general || status.recovery.objects_left > 0 {
                return;
            }
            self.survey_all(view, &logs_out_of_service, findings).await;
        }
        // Having a copy isn't enough, or the next loss would count as the first and take that copy.
        if status.health == Health::Ok && (findings.all_sound || !view.losses.is_grave()) {
            let _ = self.cx.membership.request(Request::ClearLosses { serial: findings.serial }).await;
        }
    }

    /// Deals out to all nodes the disks that aren't yet known to be sound, but for those whose log or shard is `skipped`.
    async fn survey_all(&self, view: &View, skipped: &BTreeSet<LogId>, findings: &mut Findings) {
        let all_listed = skipped.is_empty()
            && self.nameless.list_all(view).await & self.cx.catalog.mend_links().await.is_ok();
        let Ok(mut disks) = self.cx.catalog.list_without(skipped, self.cx.deadline()).await else { return };
        disks.retain(|disk| !findings.sound.contains(&disk.id) && !skipped.contains(&DiskId(disk.id).into()));
        let nodes: Vec<_> = view.members.iter().filter(|member| member.state == State::Up).collect();
        let (timeout, began) =
            (SURVEY_TIMEOUT * (1 << findings.timeouts.min(DOUBLINGS_MAX)), self.cx.rt().now());
        let calls = disks.into_iter().zip(nodes.iter().cycle()).map(async |(disk, node)| {
            let survey = Survey(DiskId(disk.id));
            (disk, self.cx.peers.call(node.id, survey.with(WhileAlive { timeout, silence: SILENCE })).await)
        });
        let at_once = (nodes.len() * DISKS_PER_NODE).min(DISKS_AT_ONCE_MAX);
        let mut replies = stream::iter(calls).buffer_unordered(at_once);
        let (mut harmed, mut unsurveyed, mut all_sound) = (Vec::new(), Vec::new(), all_listed);
        while let Some((disk, verdict)) = replies.next().await {
            tracing::debug!(disk = disk.name, ?verdict, "surveyed a disk");
            all_sound &= matches!(verdict, Ok(Verdict::Sound));
            match verdict {
                Ok(Verdict::Sound) => drop(findings.sound.insert(disk.id)),
                Ok(Verdict::Harmed) => harmed.push(disk.name),
                Ok(Verdict::Unfinished) | Err(_) => unsurveyed.push(disk.name),
                Ok(Verdict::Deleted) => {}
            }
        }
        findings.timeouts += u32::from(!unsurveyed.is_empty() && self.cx.rt().now() - began >= timeout);
        harmed.truncate(NAMES_MAX);
        findings.all_sound = all_sound;
        self.harmed_disks.replace(harmed);
        self.unsurveyed_disks.replace(unsurveyed);
    }

    /// What the survey waits for, if this node is the surveyor.
    pub fn survey_problem(&self, view: &View) -> Option<String> {
        let names = list_some(self.unsurveyed_disks.borrow().iter()).filter(|_| view.losses.is_grave())?;
        Some(format!(
            "these disks can't be looked over yet, since their write-back is behind, or a node or a drive \
             doesn't answer: {names}; nothing has been found lost in them, and {}",
            Advice::CheckUnsurveyed
        ))
    }

    async fn survey(self: Rc<Self>, _: NodeId, Survey(disk): Survey) -> Verdict {
        match self.judge_disk(disk).await {
            Ok(verdict) => verdict,
            Err(Error::Refused(Refusal::NoSuchDisk)) => {
                // If this fails, the disk is on the next list again.
                let _ = self.cx.catalog.unlist(disk, self.cx.deadline()).await;
                Verdict::Deleted
            }
            Err(Error::Refused(Refusal::Stopped { .. })) => Verdict::Harmed,
            Err(_) if self.cx.logs.is_nowhere(disk.into()).await => Verdict::Harmed,
            Err(_) if Box::pin(self.inventories.lost_snapshot_list(disk)).await.is_some() => Verdict::Harmed,
            Err(_) => Verdict::Unfinished,
        }
    }

    /// It goes a region at a time, so that its memory doesn't grow with the disk.
    async fn judge_disk(&self, disk: DiskId) -> Result<Verdict, Error> {
        let (mut verdict, mut next) = (Verdict::Sound, Some(Region::FIRST));
        while let Some(region) = next {
            let inventory = self.inventories.inventory(disk, &region).await?;
            next = region.next(inventory.meta.largest_size());
            // Each region would wait for write-back again, and without that no page is freed.
            if inventory.is_behind && next.is_some() {
                let inventory = self.inventories.inventory(disk, &Region::ALL).await?;
                return self.judge_region(disk, &Region::ALL, inventory).await;
            }
            verdict = verdict.max(self.judge_region(disk, &region, inventory).await?);
        }
        Ok(verdict)
    }

    async fn judge_region(
        &self,
        disk: DiskId,
        region: &Region,
        inventory: Inventory,
    ) -> Result<Verdict, Error> {
        let Inventory { meta, has_clones, named, is_whole, is_behind, .. } = inventory;
        let mut missing = self.cx.gateway.objects().missing(named, &[]).await;
        self.inventories.drop_unnamed(disk, region, &mut missing).await?;
        let remains =
            self.inventories.remains(disk, region, missing.keys().copied().collect(), false).await?;
        missing.retain(|object, _| remains.get(object).is_none_or(|remains| remains.sufficient.is_empty()));
        let pages = missing.iter().filter(|(object, _)| object.slot.is_inode()).map(|(&it, &at)| (it, at));
        let (pages, view) =
            (self.cx.gateway.objects().inspect(pages.collect(), None).await, self.cx.peers.view());
        let loss_of = |object| {
            let of_page = || pages.faulty.get(object).map(|inspection| inspection.loss(&view));
            remains.get(object).map(|remains| remains.loss).or_else(of_page)
        };
        // Writes then go to new objects, which can be whole.
        let needs_freeze = |object| loss_of(object) != Some(Loss::Unknown(Unsure::Tail));
        if missing.keys().any(|it| !it.slot.is_inode() && meta.is_writable(*it) && needs_freeze(it)) {
            self.cx.gateway.act(disk, 0, 0, Action::Freeze, self.cx.deadline()).await?;
        }
        // What only a drive that is out of service could have is at least out of reach.
        if missing.keys().any(|it| matches!(loss_of(it), Some(Loss::Gone | Loss::Unknown(Unsure::Drive)))) {
            return Ok(Verdict::Harmed);
        }
        // Every power cut makes a branch, and is followed by a survey.
        let is_thorough = meta.branches.was_salvaged || view.losses.found;
        let search = if is_thorough { Search::Thorough } else { Search::Likely };
        if may_be_outrun(&meta) && !self.inventories.outrun_for_good(disk, region, search).await?.is_empty() {
            // Its clones may share the loss, and only a thorough survey looks into what they have of a live snapshot.
            let losses = &self.cx.peers.view().losses;
            if has_clones && losses.is_grave() && !losses.found {
                let _ = self.cx.membership.request(Request::ReportLoss).await;
            }
            return Ok(Verdict::Harmed);
        }
        Ok(if is_whole && !is_behind && missing.is_empty() { Verdict::Sound } else { Verdict::Unfinished })
    }

    pub fn harmed_disks(&self) -> Vec<String> {
        self.harmed_disks.borrow().clone()
    }
}
