//! Finding out whether losses have left anything without a copy, which recovery can't notice.
//!
//! The epoch lists the hosts that may have lost copies since all was well. One node, the surveyor, empties that
//! list once all is well again. If it may have cost every copy of something, the surveyor first has
//! each disk's inodes compared with the copies, and until then health isn't ok.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_epoch::{State, View};
use kelpie_holder::{Inspection, Loss, Unsure};
use kelpie_inode::{Action, Checkpoint, Region, Unreadable};
use kelpie_membership::Request;
use kelpie_node_api::{Advice, Error, Health, Refusal};
use kelpie_peers::{Call, Handling, Kind, WhileAlive};
use kelpie_types::{DiskId, LogId, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::durability::inventory::{Inventory, Search, may_be_outrun};
use crate::health::status::{Look, list_some};

const INTERVAL: Duration = Duration::from_secs(2);
/// Disks that were found harmed are looked at again this often, for the operator may have seen to them.
const HARMED_INTERVAL: Duration = Duration::from_secs(10);
const DISKS_PER_NODE: usize = 2;
const DISKS_AT_ONCE_MAX: usize = 256;
const PATIENCE: Duration = Duration::from_secs(600);
const DOUBLINGS_MAX: u32 = 8;
const SILENCE: Duration = Duration::from_secs(2);
const NAMES_MAX: usize = 1000;

/// Has a node look over one disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey(DiskId);

impl Call for Survey {
    const KIND: Kind = Kind::Survey;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Verdict;
}

/// In rising order, so that a disk's verdict is the greatest of its regions'.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Verdict {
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
    /// How many passes have given up on some disk. Each doubles the patience, so that a disk of any size gets through.
    timeouts: u32,
}

impl Node {
    pub(crate) async fn account_for_losses(self: Rc<Self>) {
        let (mut views, mut findings) = (self.peers.views(), Findings::default());
        loop {
            let view = views.borrow_and_update().clone();
            let is_due = view.surveyor() == Some(self.peers.me()) && !view.losses.is_empty();
            if !is_due || findings.serial != view.losses.serial {
                findings = Findings { serial: view.losses.serial, ..Findings::default() };
                self.harmed_disks.take();
                self.unsurveyed_disks.take();
            }
            if is_due && view.members.iter().all(|member| member.state != State::Down) {
                self.try_to_clear(&view, &mut findings).await;
                let is_harmed = !self.harmed_disks.borrow().is_empty();
                self.rt().sleep(if is_harmed { HARMED_INTERVAL } else { INTERVAL }).await;
            } else if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Whether the holder has found more copies ruined than the epoch's losses account for.
    pub(crate) fn is_unreported(&self, ruined_copies: u64) -> bool {
        ruined_copies > self.ruined_copies_reported.get()
    }

    /// A copy that is dropped as ruined leaves no trace, so the same on three hosts would go unnoticed.
    pub(crate) async fn report_damage(self: Rc<Self>) {
        loop {
            self.rt().sleep(INTERVAL).await;
            let ruined = self.holder.read(|there| there.holder.ruined_copies()).await;
            let request = Request::ReportDamage { node: self.peers.me() };
            if self.is_unreported(ruined) && self.membership.request(request).await.is_ok() {
                self.ruined_copies_reported.set(ruined);
                self.damage_reported_by.set(self.peers.view().number);
            }
        }
    }

    async fn try_to_clear(&self, view: &View, findings: &mut Findings) {
        let Look { status, logs_out_of_service, .. } = self.look_without_losses(view).await;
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
            let _ = self.membership.request(Request::ClearLosses { serial: findings.serial }).await;
        }
    }

    /// Deals out to all nodes the disks that aren't yet known to be sound, but for those whose log or shard is `skipped`.
    async fn survey_all(&self, view: &View, skipped: &BTreeSet<LogId>, findings: &mut Findings) {
        let all_listed = skipped.is_empty()
            && self.list_nameless_disks(view).await & self.catalog.mend_links().await.is_ok();
        let Ok(mut disks) = self.catalog.list_without(skipped, self.deadline()).await else { return };
        disks.retain(|disk| !findings.sound.contains(&disk.id) && !skipped.contains(&DiskId(disk.id).into()));
        let nodes: Vec<_> = view.members.iter().filter(|member| member.state == State::Up).collect();
        let (patience, began) = (PATIENCE * (1 << findings.timeouts.min(DOUBLINGS_MAX)), self.rt().now());
        let calls = disks.into_iter().zip(nodes.iter().cycle()).map(async |(disk, node)| {
            let survey = Survey(DiskId(disk.id));
            (
                disk,
                self.peers
                    .call(node.id, survey.with(WhileAlive { timeout: patience, silence: SILENCE }))
                    .await,
            )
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
        findings.timeouts += u32::from(!unsurveyed.is_empty() && self.rt().now() - began >= patience);
        harmed.truncate(NAMES_MAX);
        findings.all_sound = all_sound;
        self.harmed_disks.replace(harmed);
        self.unsurveyed_disks.replace(unsurveyed);
    }

    /// What the survey waits for, if this node is the surveyor.
    pub(crate) fn survey_problem(&self, view: &View) -> Option<String> {
        let names = list_some(self.unsurveyed_disks.borrow().iter()).filter(|_| view.losses.is_grave())?;
        Some(format!(
            "these disks can't be looked over yet, since their write-back is behind, or a node or a drive \
             doesn't answer: {names}; nothing has been found lost in them, and {}",
            Advice::CheckUnsurveyed
        ))
    }

    pub(crate) async fn survey(self: Rc<Self>, _: NodeId, Survey(disk): Survey) -> Verdict {
        match self.judge_disk(disk).await {
            Ok(verdict) => verdict,
            Err(Error::Refused(Refusal::NoSuchDisk)) => {
                // If this fails, the disk is on the next list again.
                let _ = self.catalog.unlist(disk, self.deadline()).await;
                Verdict::Deleted
            }
            Err(Error::Refused(Refusal::Stopped { .. })) => Verdict::Harmed,
            Err(_) if self.logs.is_nowhere(disk.into()).await => Verdict::Harmed,
            Err(_) if Box::pin(self.lost_snapshot_list(disk)).await.is_some() => Verdict::Harmed,
            Err(_) => Verdict::Unfinished,
        }
    }

    /// Such a disk can't be taken over, and so has no inventory.
    pub(crate) async fn lost_snapshot_list(&self, disk: DiskId) -> Option<Inspection> {
        let mark = self.logs.read_mark(disk.into()).await.ok()?;
        let Unreadable(list) =
            codec::decode::<Checkpoint>(&mark.state).ok()?.load(&*self.gateway).await.err()?;
        let inspection =
            self.gateway.objects().inspect([(list, list.birth)].into(), None).await.faulty.remove(&list)?;
        matches!(inspection.loss(&self.peers.view()), Loss::Gone | Loss::Unknown(Unsure::Drive))
            .then_some(inspection)
    }

    /// It goes a region at a time. A walk starts again whenever a checkpoint frees a page that it was about to read,
    /// so one of a large and busy disk might never end.
    async fn judge_disk(&self, disk: DiskId) -> Result<Verdict, Error> {
        let (mut verdict, mut next) = (Verdict::Sound, Some(Region::FIRST));
        while let Some(region) = next {
            let inventory = self.inventory(disk, &region).await?;
            let meta = &inventory.meta;
            next = region.next(meta.snapshots.iter().map(|it| it.size).fold(meta.size, u64::max));
            // Each region would wait for write-back again, and without that no page is freed.
            if inventory.is_behind && next.is_some() {
                let inventory = self.inventory(disk, &Region::ALL).await?;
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
        let mut missing = self.gateway.objects().missing(named, &[]).await;
        self.drop_unnamed(disk, region, &mut missing).await?;
        let remains = self.remains(disk, region, missing.keys().copied().collect(), false).await?;
        missing.retain(|object, _| remains.get(object).is_none_or(|remains| remains.sufficient.is_empty()));
        let pages = missing.iter().filter(|(object, _)| object.slot.is_inode()).map(|(&it, &at)| (it, at));
        let (pages, view) = (self.gateway.objects().inspect(pages.collect(), None).await, self.peers.view());
        let loss_of = |object| {
            let of_page = || pages.faulty.get(object).map(|inspection| inspection.loss(&view));
            remains.get(object).map(|remains| remains.loss).or_else(of_page)
        };
        // Writes then go to new objects, which can be whole.
        let needs_freeze = |object| loss_of(object) != Some(Loss::Unknown(Unsure::Tail));
        if missing.keys().any(|it| !it.slot.is_inode() && meta.is_writable(*it) && needs_freeze(it)) {
            self.gateway.act(disk, 0, 0, Action::Freeze, self.deadline()).await?;
        }
        // What only a drive that is out of service could have is at least out of reach.
        if missing.keys().any(|it| matches!(loss_of(it), Some(Loss::Gone | Loss::Unknown(Unsure::Drive)))) {
            return Ok(Verdict::Harmed);
        }
        // Every power cut makes a branch, and is followed by a survey.
        let is_thorough = meta.branches.was_salvaged || view.losses.found;
        let search = if is_thorough { Search::Thorough } else { Search::Likely };
        if may_be_outrun(&meta) && !self.outrun_for_good(disk, region, search).await?.is_empty() {
            // Its clones may share the loss, and only a thorough survey looks into what they have of a live snapshot.
            let losses = &self.peers.view().losses;
            if has_clones && losses.is_grave() && !losses.found {
                let _ = self.membership.request(Request::ReportLoss).await;
            }
            return Ok(Verdict::Harmed);
        }
        Ok(if is_whole && !is_behind && missing.is_empty() { Verdict::Sound } else { Verdict::Unfinished })
    }
}
