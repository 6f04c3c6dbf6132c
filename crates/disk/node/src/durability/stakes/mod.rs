//! What it would cost to give some nodes up: which disks would lose data, and which their VM.
//!
//! The question comes when logs, the catalog and the voters may all be waiting for those very nodes. So nothing is
//! taken over. Each node that answers says what it keeps, and each disk is judged from the newest checkpoint
//! among them. Whatever can't be shown to be safe is listed.

mod holdings;
mod undone;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use holdings::{Examine, Holdings, Unread, Verdict};
use kelpie_catalog::{Catalog, Fate, Recalled, SHARDS};
use kelpie_env::Instant;
use kelpie_epoch::{Member, State, View};
use kelpie_holder::StagedWrite;
use kelpie_log::{KnownRoster, Tenure};
use kelpie_node_api::{DiskRef, Stakes};
use kelpie_peers::{Call, WhileAlive};
use kelpie_types::{COPIES, DiskId, Life, LogId, NodeId, Position};

pub(crate) use self::undone::UndoneLogs;
use crate::access::snapshot_sockets::SnapshotSockets;
use crate::durability::damage::DamageReporter;
use crate::health::reports::Reports;
use crate::wiring::context::Context;

const SILENCE: Duration = Duration::from_millis(1500);
/// How long the catalog's writers get, before its checkpoints are used instead.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(2);
/// Once a keeper has judged no disk for this long, the rest of its share are listed as unexamined.
const EXAMINATION_TIMEOUT: Duration = Duration::from_secs(60);
const DISKS_PER_NODE: usize = 8;
/// A small store is read in a moment, which is worth waiting for.
const READING_TIMEOUT: Duration = Duration::from_secs(5);
const READING_POLL: Duration = Duration::from_millis(500);
/// How long stores that are still unread get to read the copies that would be counted on.
const PROOF_TIMEOUT: Duration = Duration::from_secs(60);

/// What the nodes that would be left have of one log.
#[derive(Default)]
struct Remainder {
    /// The nodes that keep it, and how far each one's checkpoint goes.
    keepers: BTreeMap<NodeId, Option<Position>>,
    tenures: BTreeSet<Tenure>,
    /// The newest that any of them knows. A takeover goes by no other.
    roster: Option<KnownRoster>,
    staged: BTreeSet<StagedWrite>,
    /// Of a catalog shard, in no order.
    records: BTreeSet<Bytes>,
}

impl Remainder {
    fn hear_of(&mut self, roster: &KnownRoster) {
        if self.roster.as_ref().is_none_or(|newest| roster.is_newer_than(newest)) {
            self.roster = Some(roster.clone());
        }
    }

    /// A record is committed on three keepers, so it can be lost only with three of one set. A keeper that
    /// knows that it was damaged or rolled back is among them, though it still has something of the log.
    /// So is one on a copy of its folder, which may also have forgotten that the log has left this set.
    fn may_lack_records(&self, view: &View) -> bool {
        self.roster.as_ref().is_none_or(|roster| !roster.survives_on(&self.tenures, view))
    }

    fn examination(&self, disk: DiskId, absent: &[NodeId], running: &Option<Vec<Life>>) -> Examine {
        Examine {
            disk,
            keepers: self.keepers.keys().copied().collect(),
            staged: self.staged.iter().copied().collect(),
            absent: absent.to_vec(),
            roster: self.roster.clone(),
            running: running.clone(),
        }
    }

    /// A keeper with the newest checkpoint. It differs from log to log, so that the work is shared.
    fn best_keeper(&self, log: LogId) -> Option<NodeId> {
        let keepers = self.keepers.iter().filter(|(_, checkpoint)| checkpoint.is_some());
        let rank = |node: NodeId| (node.0 | 1).wrapping_mul(log.0);
        keepers.max_by_key(|&(&node, &checkpoint)| (checkpoint, rank(node))).map(|(&node, _)| node)
    }
}

/// The members, and what each has answered.
struct Answers<'a> {
    view: &'a View,
    leaving: &'a [NodeId],
    holdings: BTreeMap<NodeId, Holdings>,
}

impl Answers<'_> {
    fn is_absent(&self, member: &Member) -> bool {
        self.leaving.contains(&member.id) || !self.holdings.contains_key(&member.id)
    }

    /// The voters that are evidently on copies of their folders, if they make three with the absent ones. Those may be
    /// the three that stored a later epoch, and giving one up would bring this one back, and every log as it was then.
    fn voters_that_may_hide_an_epoch(&self) -> Vec<&Member> {
        let voters = self.view.voters.iter().filter_map(|&voter| self.view.member(voter));
        let (absent, mut copied): (Vec<_>, Vec<_>) = voters.partition(|voter| self.is_absent(voter));
        copied.retain(|voter| self.holdings[&voter.id].is_on_copy);
        if absent.len() + copied.len() >= COPIES { copied } else { Vec::new() }
    }

    /// Nobody can agree to its removal, so that is forced. A cluster that has never had three hosts has no data.
    fn silent_sole_voter(&self) -> Option<NodeId> {
        let [voter] = self.view.voters[..] else { return None };
        let is_forced = self.leaving.contains(&voter) && !self.holdings.contains_key(&voter);
        (is_forced && self.view.cluster.is_established()).then_some(voter)
    }

    /// The one voter of several that would be left, if it has been rebooted since the epoch listed it. It may have been
    /// rolled back, and nobody else would remember for it.
    fn unproven_last_voter(&self) -> Option<NodeId> {
        let (leaving, left): (Vec<_>, Vec<_>) =
            self.view.voters.iter().copied().partition(|voter| self.leaving.contains(voter));
        let [last] = left[..] else { return None };
        let is_unproven = self.holdings.get(&last).is_some_and(|it| it.is_unproven_voter);
        (!leaving.is_empty() && is_unproven).then_some(last)
    }

    /// Everything was on three hosts when the epoch's losses were last emptied, so it takes three to lose any.
    fn may_lose_data(&self) -> bool {
        let is_empty = |node: &NodeId| {
            self.view.is_gateway_only(*node) || self.holdings.get(node).is_some_and(Holdings::is_empty)
        };
        if !self.leaving.is_empty() && self.leaving.iter().all(is_empty) {
            return false;
        }
        let is_suspect = |member: &&Member| {
            let was_counted_on = member.state != State::Out;
            was_counted_on && (self.is_absent(member) || self.holdings[&member.id].may_have_lost_copies)
        };
        let (losses, suspects) = (&self.view.losses, self.view.members.iter().filter(is_suspect));
        let hosts: BTreeSet<_> = suspects.map(|member| &member.host).chain(losses.hosts()).collect();
        hosts.len() >= COPIES || losses.is_grave() || losses.dismissed
    }

    /// Whether some folder's copies would be gone that no all-clear has done without.
    fn may_leave_too_few_copies(&self) -> bool {
        self.view.members.iter().any(|it| it.state != State::Out && self.is_absent(it))
            || !self.view.losses.folders.is_empty()
    }

    fn remainders(&self) -> BTreeMap<LogId, Remainder> {
        let mut logs = BTreeMap::<LogId, Remainder>::new();
        for (&node, holdings) in self.holdings.iter().filter(|(node, _)| !self.leaving.contains(node)) {
            for kept in &holdings.logs {
                let remainder = logs.entry(kept.log).or_default();
                remainder.keepers.insert(node, kept.checkpoint);
                remainder.tenures.extend((!kept.is_on_copy).then_some(kept.tenure));
                kept.roster.iter().for_each(|roster| remainder.hear_of(roster));
            }
            for (shard, records) in &holdings.catalog_records {
                logs.entry(*shard).or_default().records.extend(records.iter().cloned());
            }
            for &write in &holdings.staged {
                logs.entry(write.object.disk.into()).or_default().staged.insert(write);
            }
        }
        // A pointer alone makes no entry, since those of deleted disks linger.
        for (log, roster) in self.holdings.values().flat_map(|holdings| &holdings.pointers) {
            logs.entry(*log).and_modify(|remainder| remainder.hear_of(roster));
        }
        logs
    }
}

/// The members' answers, and what the catalog listed after them.
struct Inventory<'a> {
    answers: Answers<'a>,
    logs: BTreeMap<LogId, Remainder>,
    listed: BTreeMap<DiskId, Recalled>,
    unread_shards: Vec<u64>,
}

impl Inventory<'_> {
    fn disks(&self) -> BTreeSet<DiskId> {
        self.logs.keys().filter_map(|log| log.disk()).chain(self.listed.keys().copied()).collect()
    }

    /// Whether the nodes that would be left have at most empty seats of its log, as when its creation is half done.
    fn is_blank(&self, disk: DiskId) -> bool {
        self.logs.get(&disk.into()).is_none_or(|left| {
            left.roster.is_none() && left.staged.is_empty() && left.keepers.values().all(Option::is_none)
        })
    }
}

/// Works out the impact of a removal, and answers other nodes that are doing so.
pub(crate) struct Assessor {
    cx: Rc<Context>,
    snapshot_sockets: Rc<SnapshotSockets>,
    reports: Rc<Reports>,
    damage: Rc<DamageReporter>,
    undone: Rc<UndoneLogs>,
}

impl Assessor {
    pub fn new(
        cx: &Rc<Context>,
        snapshot_sockets: &Rc<SnapshotSockets>,
        reports: &Rc<Reports>,
        damage: &Rc<DamageReporter>,
        undone: &Rc<UndoneLogs>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            snapshot_sockets: snapshot_sockets.clone(),
            reports: reports.clone(),
            damage: damage.clone(),
            undone: undone.clone(),
        });
        cx.peers.serve(&this, Self::list_holdings);
        cx.peers.serve(&this, Self::list_holdings_part);
        cx.peers.serve(&this, Self::examine);
        this
    }

    async fn take_inventory<'a>(&self, view: &'a View, leaving: &'a [NodeId]) -> Inventory<'a> {
        let ask = async |member: &Member| Some((member.id, self.ask_for_holdings(member.id).await?));
        // A gateway that leaves may have disks attached.
        let asked = view.members.iter().chain(view.gateways.iter().filter(|it| leaving.contains(&it.id)));
        let holdings = join_all(asked.map(ask)).await.into_iter().flatten().collect();
        let answers = Answers { view, leaving, holdings };
        let logs = answers.remainders();
        let (listed, unread_shards) = self.listed_disks(&logs).await;
        Inventory { answers, logs, listed, unread_shards }
    }

    /// A disk without a checkpoint has lost it, unless it was still being created when its keepers answered. To tell
    /// which, they are asked again. Also gives the disks that are to be judged.
    async fn settled_inventory<'a>(
        &self,
        view: &'a View,
        leaving: &'a [NodeId],
    ) -> (Inventory<'a>, BTreeSet<DiskId>) {
        let first = self.take_inventory(view, leaving).await;
        let mut older = first.disks();
        let blank: Vec<_> = older.iter().copied().filter(|&disk| first.is_blank(disk)).collect();
        if blank.is_empty() || !first.unread_shards.is_empty() || !first.answers.may_lose_data() {
            return (first, older);
        }
        // Between the two, so that any disk that this doesn't name had its log before the keepers are asked again.
        if blank.iter().any(|disk| !first.listed.contains_key(disk)) {
            for disk in self.unpublished_disks().await {
                older.remove(&disk);
            }
        }
        let second = self.take_inventory(view, leaving).await;
        // The others are passed over like a disk that is created a moment later.
        let is_due = |disk: &DiskId| older.contains(disk) || !second.is_blank(*disk);
        let due = second.disks().into_iter().filter(is_due).collect();
        (second, due)
    }

    /// None if the catalog doesn't answer, since a keeper's remains of it may lack a publication.
    async fn unpublished_disks(&self) -> Vec<DiskId> {
        let deadline = self.cx.rt().now() + CATALOG_TIMEOUT;
        match self.cx.rt().deadline(deadline, self.cx.catalog.unpublished(deadline)).await {
            Ok(Ok(disks)) => disks.into_iter().map(|disk| DiskId(disk.id)).collect(),
            _ => Vec::new(),
        }
    }

    pub async fn work_out_stakes(&self, view: &View, leaving: &[NodeId]) -> Stakes {
        let (inventory, mut disks) = self.settled_inventory(view, leaving).await;
        let is_unborn = |disk: &&DiskId| inventory.is_blank(**disk) && !inventory.listed.contains_key(disk);
        let unborn = BTreeSet::from_iter(disks.iter().filter(is_unborn).map(|disk| disk.0));
        let Inventory { answers, logs, listed, unread_shards } = inventory;
        let refer =
            |disk: DiskId| DiskRef { name: listed.get(&disk).and_then(|it| it.name.clone()), id: disk.0 };

        let absent = || view.members.iter().filter(|member| answers.is_absent(member));
        let silent = absent().filter(|member| !leaving.contains(&member.id) && member.state != State::Out);
        let mut stakes =
            Stakes { silent: silent.map(|member| member.name.clone()).collect(), ..Stakes::default() };
        let answering = leaving.iter().filter(|node| answers.holdings.contains_key(node));
        stakes.answering = answering.map(|&node| view.name_of(node)).collect();
        let attached = leaving.iter().filter_map(|node| answers.holdings.get(node)).flat_map(|it| &it.in_use);
        let names: BTreeSet<_> = leaving.iter().map(|&node| view.name_of(node)).collect();
        let reserved =
            listed.iter().filter(|(_, disk)| disk.reserved_at.iter().any(|node| names.contains(node)));
        stakes.in_use = attached.cloned().chain(reserved.map(|(&disk, _)| refer(disk))).collect();
        stakes.catalog_shards = unread_shards;
        stakes.restored = answers.voters_that_may_hide_an_epoch().iter().map(|it| it.name.clone()).collect();
        stakes.restored.sort();
        stakes.sole_voter = answers.silent_sole_voter().map(|voter| view.name_of(voter));
        stakes.last_voter = answers.unproven_last_voter().map(|voter| view.name_of(voter));
        if answers.may_lose_data() {
            let is_at_risk = |log| logs.get(&log).is_none_or(|left| left.may_lack_records(view));
            let is_in_doubt =
                |shard: &u64| is_at_risk(LogId(*shard)) || stakes.catalog_shards.contains(shard);
            stakes.catalog_shards = (0..SHARDS).filter(is_in_doubt).collect();
            for dead in self.dead_among(&disks, &logs).await {
                disks.remove(&dead);
            }
            stakes.latest_writes =
                disks.iter().copied().filter(|&disk| is_at_risk(disk.into())).map(refer).collect();
            let absent: Vec<_> = absent().map(|member| member.id).collect();
            let are_all_heard = absent.iter().all(|node| leaving.contains(node));
            let running = are_all_heard.then(|| answers.holdings.values().map(|it| it.life).collect());
            let unread = self.unread_stores(&answers).await;
            let mut safe = BTreeSet::new();
            for (disk, verdict) in self.examine_all(view, &disks, &logs, &absent, &running).await {
                match verdict {
                    Verdict::Safe => _ = safe.insert(disk),
                    Verdict::LosesData => stakes.last_copies.push(refer(disk)),
                    Verdict::Unknown => stakes.unexamined.push(refer(disk)),
                }
            }
            if !unread.is_empty() {
                let in_doubt = self.unproven_among(view, &safe, &logs, &absent, &running, unread).await;
                stakes.unexamined.extend(in_doubt.into_iter().map(refer));
            }
            self.strike_off_deleted(&mut stakes).await;
            // What is left of the catalog then has every publication, so these were cut short as they were created.
            if stakes.catalog_shards.is_empty() {
                for disks in [&mut stakes.last_copies, &mut stakes.latest_writes] {
                    disks.retain(|disk| !unborn.contains(&disk.id));
                }
            }
        }
        for disks in
            [&mut stakes.last_copies, &mut stakes.latest_writes, &mut stakes.unexamined, &mut stakes.in_use]
        {
            disks.sort();
            disks.dedup();
        }
        stakes
    }

    /// The nodes that would stay, perhaps with last copies, and whose stores are yet to be read for damage. Those list
    /// copies that they may not have. A drive that doesn't serve counts too, since it may open during the examination.
    async fn unread_stores(&self, answers: &Answers<'_>) -> Vec<NodeId> {
        if !answers.may_leave_too_few_copies() {
            return Vec::new();
        }
        let (view, deadline) = (answers.view, self.cx.rt().now() + READING_TIMEOUT);
        let staying = view.members.iter().filter(|member| !answers.is_absent(member)).map(|member| member.id);
        let mut unread = Vec::from_iter(staying.filter(|node| answers.holdings[node].may_have_lost_copies));
        let mut with_closed_drives = Vec::new();
        loop {
            let reports = self.reports.gather(view, |member| unread.contains(&member.id), &[]).await;
            for (member, report) in view.members.iter().zip(reports) {
                if let Some(report) = report.filter(|it| !it.holder.has_unread_copies) {
                    unread.retain(|&node| node != member.id);
                    with_closed_drives.extend((!report.holder.all_drives_serve).then_some(member.id));
                }
            }
            if unread.is_empty() || self.cx.rt().now() >= deadline {
                return [unread, with_closed_drives].concat();
            }
            self.cx.rt().sleep(READING_POLL).await;
        }
    }

    /// Those of the disks that need copies on the `unread` nodes, which those haven't found sound in time.
    async fn unproven_among(
        &self,
        view: &View,
        disks: &BTreeSet<DiskId>,
        logs: &BTreeMap<LogId, Remainder>,
        absent: &[NodeId],
        running: &Option<Vec<Life>>,
        unread: Vec<NodeId>,
    ) -> Vec<DiskId> {
        let (mut in_doubt, uncounted) = (disks.clone(), [absent, &unread].concat());
        if view.members.iter().any(|member| !uncounted.contains(&member.id)) {
            for (disk, verdict) in self.examine_all(view, disks, logs, &uncounted, running).await {
                if matches!(verdict, Verdict::Safe) {
                    in_doubt.remove(&disk);
                }
            }
        }
        // This node leads the reading, since a keeper of an older release can't be asked to.
        let unread = Unread { nodes: unread, run: self.cx.rt().random() };
        let deadline = self.cx.rt().now() + PROOF_TIMEOUT;
        let unless_proven = async |disk: DiskId| {
            let left = &logs[&disk.into()];
            let Some(keeper) = left.best_keeper(disk.into()).filter(|_| self.cx.rt().now() < deadline) else {
                return Some(disk);
            };
            let request = left.examination(disk, absent, running);
            let verdict =
                self.cx.rt().deadline(deadline, self.judge_by_mark_of(keeper, &request, Some(&unread))).await;
            (!matches!(verdict, Ok(Verdict::Safe))).then_some(disk)
        };
        let looks = stream::iter(in_doubt).map(unless_proven);
        let at_once = DISKS_PER_NODE.min(self.cx.rt().bounds().long_calls);
        looks.buffer_unordered(at_once).filter_map(std::future::ready).collect().await
    }

    /// From the catalog if it answers, and otherwise from what is left of its shards' checkpoints and records.
    /// Also returns the shards that couldn't be read either way.
    async fn listed_disks(
        &self,
        logs: &BTreeMap<LogId, Remainder>,
    ) -> (BTreeMap<DiskId, Recalled>, Vec<u64>) {
        let deadline = self.cx.rt().now() + CATALOG_TIMEOUT;
        if let Ok(Ok(disks)) = self.cx.rt().deadline(deadline, self.cx.catalog.list(deadline)).await {
            return (disks.into_iter().map(|disk| (DiskId(disk.id), disk.into())).collect(), Vec::new());
        }
        let recall = async |shard| {
            let left = logs.get(&shard)?;
            Catalog::listed_in(&self.checkpoint_of(shard, left).await?, &left.records)
        };
        let shards = join_all((0..SHARDS).map(LogId).map(recall)).await;
        let unread =
            (0..SHARDS).zip(&shards).filter(|(_, disks)| disks.is_none()).map(|(shard, _)| shard).collect();
        (shards.into_iter().flatten().flatten().collect(), unread)
    }

    /// A keeper that was away or rolled back has a deleted disk's log until the catalog can tell it so.
    async fn dead_among(&self, disks: &BTreeSet<DiskId>, logs: &BTreeMap<LogId, Remainder>) -> Vec<DiskId> {
        let recall = async |shard| {
            let left = logs.get(&shard)?;
            Catalog::dead_in(shard, &self.checkpoint_of(shard, left).await?, &left.records, disks)
        };
        join_all((0..SHARDS).map(LogId).map(recall)).await.into_iter().flatten().flatten().collect()
    }

    /// A disk that has been deleted since the members answered looks like one that is lost.
    async fn strike_off_deleted(&self, stakes: &mut Stakes) {
        let deadline = self.cx.rt().now() + CATALOG_TIMEOUT;
        let lists = [&mut stakes.last_copies, &mut stakes.latest_writes, &mut stakes.unexamined];
        let named: BTreeSet<_> = lists.iter().flat_map(|list| list.iter().map(|disk| disk.id)).collect();
        let mut dead = BTreeSet::new();
        for id in named {
            match self.cx.rt().deadline(deadline, self.cx.catalog.fate(DiskId(id), deadline)).await {
                Ok(Ok(Fate::Dead)) => _ = dead.insert(id),
                Ok(Ok(_)) => {}
                _ => break,
            }
        }
        for list in lists {
            list.retain(|disk| !dead.contains(&disk.id));
        }
    }

    async fn checkpoint_of(&self, shard: LogId, left: &Remainder) -> Option<Bytes> {
        Some(self.cx.logs.read_mark_from(left.best_keeper(shard)?, shard).await?.state)
    }

    async fn examine_all(
        &self,
        view: &View,
        disks: &BTreeSet<DiskId>,
        logs: &BTreeMap<LogId, Remainder>,
        absent: &[NodeId],
        running: &Option<Vec<Life>>,
    ) -> Vec<(DiskId, Verdict)> {
        let (mut by_keeper, mut verdicts) = (BTreeMap::<NodeId, Vec<DiskId>>::new(), Vec::new());
        for &disk in disks {
            match logs.get(&disk.into()).and_then(|log| log.best_keeper(disk.into())) {
                Some(keeper) => by_keeper.entry(keeper).or_default().push(disk),
                // Without a checkpoint, nothing says where its data is.
                None => verdicts.push((disk, Verdict::LosesData)),
            }
        }
        let examine = async |keeper, disk: DiskId, deadline: &Cell<Instant>| {
            let left = deadline.get().max(self.cx.rt().now()) - self.cx.rt().now();
            if left.is_zero() {
                return (disk, Verdict::Unknown);
            }
            let request = logs[&disk.into()].examination(disk, absent, running);
            let verdict = self
                .cx
                .peers
                .call(keeper, request.with(WhileAlive { timeout: left, silence: SILENCE }))
                .await
                .unwrap_or(Verdict::Unknown);
            // A new epoch may have outdated the earlier verdicts, so those mustn't get any older.
            if !matches!(verdict, Verdict::Unknown) && self.cx.peers.view().number == view.number {
                deadline.set(self.cx.rt().now() + EXAMINATION_TIMEOUT);
            }
            (disk, verdict)
        };
        let shares = by_keeper.into_iter().map(async |(keeper, disks)| {
            let deadline = Cell::new(self.cx.rt().now() + EXAMINATION_TIMEOUT);
            let calls = stream::iter(disks).map(|disk| examine(keeper, disk, &deadline));
            calls
                .buffer_unordered(DISKS_PER_NODE.min(self.cx.rt().bounds().long_calls))
                .collect::<Vec<_>>()
                .await
        });
        verdicts.extend(join_all(shares).await.into_iter().flatten());
        verdicts
    }
}
