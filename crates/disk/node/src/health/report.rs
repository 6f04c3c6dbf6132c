//! What one node says of itself, to the others and in its metrics.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_epoch::{Member, State};
use kelpie_holder::{HolderReport, ScrubReport};
use kelpie_log::KeeperReport;
use kelpie_node_api::{Advice, DiskLoad, DriveStatus, NodeMetrics, ScrubProgress, Traffic};
use kelpie_peers::{Call, Kind};
use kelpie_types::{LogId, NodeId};
use serde::{Deserialize, Serialize};

use crate::durability::damage::DamageReporter;
use crate::durability::survey::Surveyor;
use crate::health::drive_watch::DriveWatch;
use crate::health::event_loop::EventLoopWatch;
use crate::health::gateway_state::GatewayState;
use crate::health::log_device::LogDevice;
use crate::health::speed::Speed;
use crate::health::status::host_warnings;
use crate::wiring::context::Context;
use crate::wiring::holder_thread::{HolderState, HolderThread};

/// How many of the busiest disks are named.
pub(crate) const BUSIEST: usize = 10;
/// How many stopped logs are named, by one node and by a status.
pub(crate) const STOPPED_MAX: usize = 100;
/// In bytes, 8 PiB. Those of 2,000 nodes can be added up.
const FIGURE_MAX: u64 = 1 << 53;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Report {
    /// Nodes to count as down, whatever the epoch says: it may be unable to change.
    pub(super) absent: Vec<NodeId>,
}

impl Call for Report {
    const KIND: Kind = Kind::Report;
    type Reply = NodeReport;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    /// The epoch whose consequences the rest takes into account.
    pub epoch: u64,
    pub holder: HolderReport,
    pub drives: Vec<DriveStatus>,
    pub keeper: KeeperReport,
    pub shards: Vec<LogId>,
    /// An operator has said that its files were not restored.
    pub is_attested: bool,
    /// Nothing shows that they were.
    pub may_be_attested: bool,
    /// Some of the logs that it can't replay, and why.
    pub stopped: Vec<(LogId, String)>,
    pub problems: Vec<String>,
    pub warnings: Vec<String>,
    pub harmed_disks: Vec<String>,
    pub has_unreported_damage: bool,
    /// The nodes that it reaches only by way of a third.
    pub relayed: Vec<NodeId>,
    /// The nodes whose heartbeats it hears, and the neighbours whose heartbeats it misses.
    pub heard: Vec<NodeId>,
    pub suspects: Vec<NodeId>,
    pub writes_lack_space: bool,
    /// Where its data is, and how long a small synced write takes there.
    pub drive: String,
    pub write_time: Duration,
    /// How late its event loop has been running for some seconds.
    pub event_loop_delay: Duration,
    pub recovery_speed: Option<u64>,
    pub attached_disks: u64,
    pub traffic: Traffic,
    pub busiest: Vec<DiskLoad>,
}

impl NodeReport {
    /// Whether the figures that are summed over all nodes, or multiplied, are such as a node could have.
    pub(super) fn is_plausible(&self) -> bool {
        let times = [self.write_time, self.event_loop_delay].map(|time| time.as_secs());
        let bytes = [self.holder.used_bytes, self.recovery_speed.unwrap_or(0)];
        times.into_iter().chain(bytes).all(|figure| figure <= FIGURE_MAX)
    }
}

pub(crate) fn scrub_progress(report: ScrubReport) -> ScrubProgress {
    let ScrubReport { percent_done, round_seconds, period_seconds, last_finished, .. } = report;
    ScrubProgress { percent_done, round_seconds, period_seconds, last_finished }
}

/// Puts this node's report and metrics together from the other parts.
pub(crate) struct Reporter {
    cx: Rc<Context>,
    drive_watch: Rc<DriveWatch>,
    log_device: Rc<LogDevice>,
    event_loop: Rc<EventLoopWatch>,
    damage: Rc<DamageReporter>,
    surveyor: Rc<Surveyor>,
    /// Of what recovery brings in.
    recovery_speed: RefCell<Speed>,
}

impl Reporter {
    pub fn new(
        cx: &Rc<Context>,
        drive_watch: &Rc<DriveWatch>,
        log_device: &Rc<LogDevice>,
        event_loop: &Rc<EventLoopWatch>,
        damage: &Rc<DamageReporter>,
        surveyor: &Rc<Surveyor>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            drive_watch: drive_watch.clone(),
            log_device: log_device.clone(),
            event_loop: event_loop.clone(),
            damage: damage.clone(),
            surveyor: surveyor.clone(),
            recovery_speed: RefCell::default(),
        });
        cx.peers.serve(&this, Self::report);
        this
    }

    async fn report(self: Rc<Self>, _: NodeId, request: Report) -> NodeReport {
        let is_drive_stalling = self.drive_watch.is_drive_stalling().await;
        let holder = self.cx.holder.read(HolderThread::state).await;
        let (reread_failed, has_rot) = self.cx.keeper.read(|it| (it.reread_failed(), it.has_rot())).await;
        let mut metrics = NodeMetrics::default();
        let gateway = GatewayState::gather(&self.cx.shards, &mut metrics).await;
        let keeper = self.keeper_report(request.absent, gateway.lacking_pointers).await;
        let (view, relayed, mut problems) =
            (self.cx.peers.view(), gateway.relayed, self.cx.membership.problems());
        // A neighbour that answers by a relay is alive. Any other may be about to be marked down.
        for suspect in self.cx.membership.suspects().into_iter().filter(|node| !relayed.contains(node)) {
            self.cx.peers.miss(suspect);
            let (me, suspect) = (view.name_of(self.cx.peers.me()), view.name_of(suspect));
            problems.push(format!("{me} gets no answer from {suspect}"));
        }
        let failure = self.log_device.problem();
        let is_in_service = failure.is_none();
        problems.extend(failure);
        if is_drive_stalling && is_in_service {
            let me = view.name_of(self.cx.peers.me());
            problems.push(format!("{me} has a write overdue on its drive, and may soon be marked down"));
        }
        if reread_failed && is_in_service {
            problems.push(format!(
                "{} can't read its logs' files back; {}",
                view.name_of(self.cx.peers.me()),
                Advice::ReplaceDataDrive
            ));
        } else if has_rot && is_in_service {
            problems.push(format!(
                "{} is mending damage in its logs' files; {}",
                view.name_of(self.cx.peers.me()),
                Advice::RestartAlone
            ));
        }
        problems.extend(self.surveyor.survey_problem(&view));
        NodeReport {
            epoch: holder.epoch,
            holder: holder.report,
            drives: holder.drives,
            keeper,
            shards: self.cx.catalog.served(),
            is_attested: self.cx.membership.is_attested(),
            may_be_attested: self.cx.membership.may_be_attested(),
            stopped: gateway.stopped,
            problems,
            warnings: host_warnings(&self.cx),
            relayed,
            heard: self.cx.membership.heard(),
            suspects: self.cx.membership.suspects(),
            harmed_disks: self.surveyor.harmed_disks(),
            // A report that speaks for an earlier epoch mustn't pass with the others' from before they compared.
            has_unreported_damage: self.damage.is_unreported(holder.ruined_copies)
                || holder.epoch < self.damage.epoch_of_last_report(),
            writes_lack_space: gateway.lacks_space,
            drive: self.cx.folder.location(),
            write_time: holder.write_time,
            event_loop_delay: self.event_loop.lasting_delay(),
            recovery_speed: self.recovery_speed.borrow().bytes_per_second(),
            attached_disks: metrics.attached_disks,
            traffic: metrics.traffic,
            busiest: gateway.busiest,
        }
    }

    /// Only its writer knows when a log's homes lack their pointers.
    async fn keeper_report(&self, absent: Vec<NodeId>, lacking_pointers: u64) -> KeeperReport {
        let mut report = match self.cx.membership.is_folder_aside() {
            true => KeeperReport::default(),
            false => self.cx.keeper.read(move |keeper| keeper.report(&absent)).await,
        };
        report.unsettled += lacking_pointers;
        report
    }

    pub async fn metrics(&self) -> NodeMetrics {
        let HolderState { report: holder, sent, drives, .. } = self.cx.holder.read(HolderThread::state).await;
        let mut metrics = NodeMetrics::default();
        let gateway = GatewayState::gather(&self.cx.shards, &mut metrics).await;
        let sent = sent + self.cx.keeper.ask(async |there| there.peers.sent()).await + gateway.sent;
        let keeper = self.keeper_report(Vec::new(), gateway.lacking_pointers).await;
        let view = self.cx.peers.view();
        // One that hears nobody suspects nobody, since the fault may be its own. It is all that is left of three hosts, too.
        let (suspects, is_alone) = (self.cx.membership.suspects(), self.cx.membership.heard().is_empty());
        let is_missed = |id| id != self.cx.peers.me() && (is_alone || suspects.contains(&id));
        let state_of =
            |it: &Member| if it.state == State::Up && is_missed(it.id) { State::Down } else { it.state };
        let count = |state| view.members.iter().filter(|member| state_of(member) == state).count() as u64;
        let gateways = |state| view.gateways.iter().filter(|member| member.state == state).count() as u64;
        let is_gateway_only = self.cx.membership.is_gateway_only();
        // Its store stays empty, and no sum or alert should go by that one's room.
        let (holder, drives) = if is_gateway_only { Default::default() } else { (holder, drives) };
        NodeMetrics {
            epoch: view.number,
            is_gateway_only,
            has_log_device_failed: self.cx.membership.is_folder_aside(),
            gateways_up: gateways(State::Up),
            gateways_down: gateways(State::Down),
            nodes_up: count(State::Up),
            nodes_down: count(State::Down),
            is_degraded: count(State::Down) + holder.objects_left + holder.damaged > 0
                || holder.is_loading
                || !view.losses.is_empty(),
            critical_racks: view.critical_racks().len() as u64,
            logs: keeper.logs,
            logs_unsettled: keeper.unsettled,
            log_bytes: keeper.bytes,
            data_used_bytes: self.cx.folder.used_space(),
            data_free_bytes: self.cx.folder.free_space(),
            objects: holder.objects,
            used_bytes: holder.used_bytes,
            free_bytes: holder.free_bytes,
            damaged_objects: holder.damaged + holder.seen_damaged + holder.beyond_repair,
            drives,
            recovery_objects_left: holder.objects_left,
            recovery_bytes_copied: holder.bytes_copied,
            scrubbed_bytes: holder.scrub.bytes_read,
            scrub: scrub_progress(holder.scrub),
            checked_bytes: holder.checked_bytes,
            peer_bytes_sent: sent.bytes,
            relayed_calls: sent.relayed_calls,
            peer_calls: sent.calls_by_name(),
            bounds_reached: self
                .cx
                .rt()
                .bounds_reached()
                .iter()
                .map(|(bound, &count)| (bound.to_string(), count))
                .collect(),
            event_loop_delays: self.event_loop.delays(),
            ..metrics
        }
    }

    /// Takes the count of all that recovery has brought in.
    pub fn note_recovered(&self, bytes: u64) {
        self.recovery_speed.borrow_mut().sample(self.cx.rt().now(), bytes);
    }
}
