//! The cluster's status, put together from what every node says of itself. A missing report is never ok.

mod deleted;
mod drives;
mod figures;
mod gateways;
mod hosts;
mod next_step;
mod problems;
mod resume;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_catalog::SHARDS;
use kelpie_env::Instant;
use kelpie_epoch::{Member, State, View};
use kelpie_log::KeeperReport;
use kelpie_membership::{Awaited, Whereabouts};
use kelpie_node_api::{Advice, Health, Status};
use kelpie_types::{LogId, NodeId};

use self::deleted::Testimony;
pub(crate) use self::hosts::host_warnings;
pub(crate) use self::problems::list_some;
use crate::health::report::{NodeReport, STOPPED_MAX};
use crate::health::reports::{Reports, SECOND_REPORT_TIMEOUT};
use crate::wiring::context::Context;

/// A status is promised within two seconds.
const STATUS_TIMEOUT: Duration = Duration::from_millis(1950);

/// The pauses before each further look, while nothing is wrong but that keepers' seats wait.
const PAUSES_FOR_SEATS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(200), Duration::from_millis(400)];

/// An object's id will do, so the name of its disk isn't worth a longer wait.
const NAMING_TIMEOUT: Duration = Duration::from_millis(50);

/// What counts against health.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    Everything,
    /// Only what is wrong with the copies that exist, and not that some may be lost.
    WithoutLosses,
}

/// What one round of reports shows.
pub(crate) struct Look {
    pub status: Status,
    /// See [`RollCall::logs_out_of_service`].
    pub logs_out_of_service: BTreeSet<LogId>,
    do_only_seats_wait: bool,
}

/// The logs that no takeover can have, from all keepers' reports.
#[derive(Default)]
struct Stranded {
    logs: BTreeSet<LogId>,
    could_resume: bool,
    awaited: BTreeSet<NodeId>,
    has_lost_too_many: bool,
    forks: kelpie_log::Fork,
}

impl Stranded {
    fn add(&mut self, report: &KeeperReport) {
        self.logs.extend(&report.stranded);
        self.could_resume |= report.could_resume;
        self.awaited.extend(&report.awaited);
        self.has_lost_too_many |= report.has_lost_too_many;
        self.forks.add(&report.forks);
    }
}

/// The members of one epoch, and what each has answered.
struct RollCall<'a> {
    view: &'a View,
    /// One for each storage node, in order.
    reports: Vec<Option<NodeReport>>,
    /// The same for the gateway-only nodes.
    of_gateways: Vec<Option<NodeReport>>,
    /// The voters without whom no epoch can be agreed.
    awaited: Option<Awaited>,
    /// The neighbours that don't answer this node's heartbeats.
    suspects: Vec<NodeId>,
    /// The members that sent no report, and whose names new folders answer to.
    emptied: Vec<NodeId>,
    /// Those that sent none, but have answered some other call.
    reached: BTreeMap<NodeId, Whereabouts>,
    /// The members that sent no report, but are running or may well be. No advice gives those up.
    running: BTreeSet<NodeId>,
    /// Most nodes are slow to answer this one, so a missing report says little.
    is_congested: bool,
}

impl RollCall<'_> {
    fn all(&self) -> impl Iterator<Item = (&Member, Option<&NodeReport>)> {
        self.view.members.iter().zip(self.reports.iter().map(Option::as_ref))
    }

    fn answered(&self) -> impl Iterator<Item = (&Member, &NodeReport)> {
        self.all().filter_map(|(member, report)| Some((member, report?)))
    }

    fn answers(&self) -> impl Iterator<Item = &NodeReport> {
        self.reports.iter().flatten()
    }

    fn unheard(&self) -> impl Iterator<Item = &Member> {
        self.all().filter(|(_, report)| report.is_none()).map(|(member, _)| member)
    }

    /// Those that didn't answer although the epoch has them up.
    fn silent(&self) -> impl Iterator<Item = &Member> {
        let silent = self.all().filter(|(member, report)| member.state == State::Up && report.is_none());
        silent.map(|(member, _)| member)
    }

    /// The awaited voters that have sent no report either, so that one lost message alarms nobody.
    fn missing_voters(&self) -> impl Iterator<Item = &Member> {
        self.all().filter(|(member, report)| report.is_none() && self.is_awaited(member)).map(|(it, _)| it)
    }

    fn is_awaited(&self, member: &Member) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| awaited.voters.contains(&member.id))
    }

    /// A voter that agreement waits for can't be marked down, so the heartbeats' verdict is shown instead.
    fn state(&self, member: &Member) -> State {
        let is_missing =
            self.suspects.contains(&member.id) && self.missing_voters().any(|it| it.id == member.id);
        if is_missing { State::Down } else { member.state }
    }

    /// Goes by everybody's heartbeats, this node's being those that it has `heard`.
    fn running_unheard(&self, heard: &[NodeId]) -> BTreeSet<NodeId> {
        let heard: BTreeSet<_> = self.answers().flat_map(|report| &report.heard).chain(heard).collect();
        let missed: BTreeSet<_> = self.answers().flat_map(|it| &it.suspects).chain(&self.suspects).collect();
        // Its neighbours' reports may be missing too.
        let may_be_late = |member: &Member| {
            let fell_silent = member.state != State::Up && member.sickness.is_none();
            self.is_congested && !fell_silent && !missed.contains(&member.id)
        };
        self.unheard().filter(|it| heard.contains(&it.id) || may_be_late(it)).map(|it| it.id).collect()
    }

    /// The logs that are stranded, stopped or kept by nobody, though every node that is up answers and agreement goes
    /// on. If that isn't so, nothing shows that any other log serves, and it gives none.
    fn logs_out_of_service(&self, stranded: &Stranded) -> BTreeSet<LogId> {
        if self.awaited.is_some() || self.silent().next().is_some() {
            return BTreeSet::new();
        }
        let kept: BTreeSet<_> = self.answers().flat_map(|report| &report.keeper.shards).collect();
        let unkept = (0..SHARDS).map(LogId).filter(|shard| !kept.contains(shard));
        let stopped = self.answers_of_everybody().flat_map(|report| &report.stopped).map(|&(log, _)| log);
        stranded.logs.iter().copied().chain(stopped).chain(unkept).collect()
    }

    fn sum(&self, figure: impl Fn(&NodeReport) -> u64) -> u64 {
        self.answers().map(figure).fold(0, u64::saturating_add)
    }
}

/// Puts a status together.
pub(crate) struct StatusCollector {
    cx: Rc<Context>,
    reports: Rc<Reports>,
    /// The last epoch that every node has told this one that it has.
    epoch_known_to_all: Cell<u64>,
}

impl StatusCollector {
    pub fn new(cx: &Rc<Context>, reports: &Rc<Reports>) -> Rc<Self> {
        let this =
            Rc::new(Self { cx: cx.clone(), reports: reports.clone(), epoch_known_to_all: Cell::default() });
        cx.peers.serve(&this, Self::report_on_living);
        cx.peers.serve(&this, Self::recall_deaths);
        this
    }

    /// Seats wait for a moment whenever a disk is created or changes gateways, and a keeper can't tell that from a fault.
    /// So they are looked at again. Nothing is excused: the answer is always one whole look, the latest.
    pub async fn settled(&self) -> Status {
        let rt = self.cx.rt();
        let look = async || self.look(&self.cx.peers.view(), Scope::Everything).await;
        let began = rt.now();
        let mut latest = look().await;
        let (deadline, time_to_look) = (began + STATUS_TIMEOUT, rt.now() - began);
        for pause in PAUSES_FOR_SEATS {
            if !latest.do_only_seats_wait || rt.now() + pause + time_to_look > deadline {
                break;
            }
            rt.sleep(pause).await;
            let Ok(later) = rt.deadline(deadline, Box::pin(look())).await else { break };
            latest = later;
        }
        latest.status
    }

    pub async fn look_without_losses(&self, view: &View) -> Look {
        self.look(view, Scope::WithoutLosses).await
    }

    async fn look(&self, view: &View, scope: Scope) -> Look {
        let deadline = self.cx.rt().now() + STATUS_TIMEOUT;
        let reports = self.current_reports(view);
        let ((mut reports, are_outdated), awaited) =
            futures::join!(reports, self.cx.membership.awaited_voters());
        let of_gateways = reports.split_off(view.members.len());
        let suspects = self.cx.membership.suspects();
        let ((emptied, reached, running), is_congested) = (Default::default(), self.cx.peers.is_congested());
        let mut roll = RollCall {
            view,
            reports,
            of_gateways,
            awaited,
            suspects,
            emptied,
            reached,
            running,
            is_congested,
        };
        roll.running = roll.running_unheard(&self.cx.membership.heard());
        let of_those_out =
            self.reports.gather(view, |member| view.losses.accepted && member.state == State::Out, &[]);
        let (stranded, mut reached, of_those_out, has_log_without_margin) = futures::join!(
            self.stranded_logs(&roll, deadline),
            self.running_after_all(&roll),
            of_those_out,
            self.has_log_without_margin(&roll)
        );
        let emptied =
            Vec::from_iter(reached.extract_if(.., |_, it| *it == Whereabouts::Emptied).map(|it| it.0));
        roll.running.retain(|node| !emptied.contains(node));
        roll.running.extend(reached.keys());
        (roll.emptied, roll.reached) = (emptied, reached);
        if scope == Scope::WithoutLosses {
            // One that is out has no copies that count, and may be waiting for the losses to be cleared.
            roll.emptied.retain(|&id| view.member(id).is_some_and(|member| member.state != State::Out));
        }

        let mut problems = roll.outages(&stranded);
        problems.extend(self.stopped_logs(&roll, deadline).await);
        // Voters that wait for hosts answer no takeover, so no keeper can tell which logs are stopped.
        let waiting_voters =
            roll.answers().filter(|it| kelpie_membership::tells_of_awaited_hosts(&it.problems));
        let is_unavailable = !problems.is_empty() || waiting_voters.count() >= kelpie_types::COPIES;
        if scope == Scope::Everything && view.losses.is_grave() {
            problems.push(roll.loss());
            problems.extend(roll.drives_that_may_have_lost_data(&of_those_out));
        }
        let resume = roll.resume_that_helps(&stranded, |node| self.cx.membership.waived_life(node));
        problems.extend(resume.map(|advice| roll.advice_to_resume(advice)));
        problems.extend(roll.advice_to_lagging_voters());
        problems.extend(roll.waits(&stranded));
        problems.extend(roll.absences());
        problems.extend(roll.awaited_drives());
        if scope == Scope::Everything {
            problems.extend(roll.hosts_with_one_hostname());
        }
        let soon = deadline.min(self.cx.rt().now() + NAMING_TIMEOUT);
        problems
            .extend(roll.shortcomings(&self.cx.catalog.recall_names(&roll.disks_of_examples(), soon).await));
        problems.extend(roll.problems_of_gateways());
        if are_outdated {
            problems.push("some nodes were too slow to report again, now that all have the epoch".into());
        }
        if scope == Scope::Everything && problems.is_empty() {
            problems.extend(roll.unrecorded_repair());
        }
        let do_only_seats_wait = roll.waiting_seats().is_some_and(|it| problems == [it]);
        let logs_out_of_service = roll.logs_out_of_service(&stranded);
        let status = Status {
            health: match (is_unavailable, problems.is_empty()) {
                (true, _) => Health::Unavailable,
                (false, false) => Health::Degraded,
                (false, true) => Health::Ok,
            },
            epoch: view.number,
            format: view.format,
            newest_format: view.format_on_offer(),
            voters: view.voters.iter().map(|&voter| view.name_of(voter)).collect(),
            nodes: roll.nodes(),
            recovery: roll.recovery(),
            problems,
            next_step: roll.next_step(&stranded, resume, has_log_without_margin),
            warnings: [
                roll.sicknesses(State::Out, "out"),
                roll.critical_racks(),
                roll.broken_links(),
                roll.slow_drives(),
                roll.starved_nodes(),
                roll.overdue_scrubs(),
                roll.ailing_drives(),
                roll.nearly_full(),
                roll.host_warnings(),
                roll.warnings_of_gateways(),
            ]
            .concat(),
            stranded: self.name_logs(stranded.logs, deadline).await,
            hosts_short_of_copies: roll.hosts_short_of_copies(),
            traffic: roll.traffic(),
            busiest_disks: roll.busiest_disks(),
        };
        Look { status, logs_out_of_service, do_only_seats_wait }
    }

    /// A node that lacks the epoch can give others work after they have reported, and get it before it reports itself.
    /// So reports show that all is well only if everybody was known to have the epoch before the first was made.
    /// Also says whether some are from before that, for want of time.
    async fn current_reports(&self, view: &View) -> (Vec<Option<NodeReport>>, bool) {
        let deadline = self.cx.rt().now() + (STATUS_TIMEOUT - SECOND_REPORT_TIMEOUT);
        // While agreement is halted, a node that is down may well be back. The operator must see that.
        let is_asked = |member: &Member| member.state != State::Out;
        let was_known_to_all = self.epoch_known_to_all.get() == view.number;
        let reports = self.reports.gather_from_everybody(view, is_asked).await;
        let has_epoch = |(member, report): (&Member, &Option<NodeReport>)| {
            report.as_ref().map_or(!gateways::is_awaited(member), |report| report.epoch == view.number)
        };
        if was_known_to_all || !view.everybody().zip(&reports).all(has_epoch) {
            return (reports, false);
        }
        self.epoch_known_to_all.set(view.number);
        let again = view.everybody().map(async |member| {
            let report = is_asked(member).then(|| self.reports.ask(member.id, Vec::new()))?;
            self.cx.rt().deadline(deadline, report).await.ok()?
        });
        let both: Vec<_> = join_all(again).await.into_iter().zip(reports).collect();
        let are_outdated = both.iter().any(|(second, first)| second.is_none() && first.is_some());
        (both.into_iter().map(|(second, first)| second.or(first)).collect(), are_outdated)
    }

    /// What the keepers say, if the silent nodes count as down too.
    async fn stranded_logs(&self, roll: &RollCall<'_>, deadline: Instant) -> Stranded {
        let is_only_late = |node: &NodeId| roll.is_congested && roll.running.contains(node);
        let silent: Vec<NodeId> =
            roll.silent().map(|member| member.id).filter(|it| !is_only_late(it)).collect();
        let mut again = Vec::new();
        if !silent.is_empty() {
            let is_heard = |member: &Member| member.state == State::Up && !silent.contains(&member.id);
            again = self.reports.gather(roll.view, is_heard, &silent).await;
        }
        let mut testimonies = Vec::new();
        for (reports, absent) in [(&roll.reports, &[][..]), (&again, &silent)] {
            testimonies.extend(roll.view.members.iter().zip(reports).filter_map(|(member, report)| {
                Some(Testimony { keeper: member.id, absent, report: report.as_ref()?.keeper.clone() })
            }));
        }
        self.leave_out_deleted(&mut testimonies, deadline).await;
        let mut stranded = Stranded::default();
        testimonies.iter().for_each(|it| stranded.add(&it.report));
        stranded
    }

    /// The nodes that sent no report but answer other calls, if anything may be waiting for them. One was only late,
    /// one that is out wasn't asked, and one of another era or on an empty folder refuses.
    async fn running_after_all(&self, roll: &RollCall<'_>) -> BTreeMap<NodeId, Whereabouts> {
        let has_waits = roll.answers().any(|report| !report.keeper.awaited.is_empty());
        let may_be_kept_out = roll.unheard().any(|member| roll.view.is_third_replacement(member, &[]));
        if !has_waits && !may_be_kept_out && roll.awaited.is_none() && roll.silent().next().is_none() {
            return Default::default();
        }
        let looks = roll.unheard().map(async |&Member { id, .. }| {
            let (is_pinged, found) = futures::join!(
                self.cx.peers.ping(id, SECOND_REPORT_TIMEOUT),
                self.cx.membership.whereabouts(id, SECOND_REPORT_TIMEOUT)
            );
            (id, found.max(if is_pinged { Whereabouts::Running } else { Whereabouts::Silent }))
        });
        join_all(looks).await.into_iter().filter(|&(_, found)| found != Whereabouts::Silent).collect()
    }

    /// A sentence for each log that can't be replayed.
    async fn stopped_logs(&self, roll: &RollCall<'_>, deadline: Instant) -> Vec<String> {
        let stopped = roll.answers_of_everybody().flat_map(|report| report.stopped.clone());
        let causes: BTreeMap<_, _> = stopped.take(STOPPED_MAX).collect();
        let names = self.name_logs(causes.keys().copied().collect(), deadline).await;
        let describe = |(name, (log, cause)): (String, (LogId, String))| {
            format!(
                "{name} is stopped, because {cause}; {}",
                Advice::for_stopped_log(&cause, log.disk().is_some())
            )
        };
        names.into_iter().zip(causes).map(describe).collect()
    }

    async fn name_logs(&self, logs: BTreeSet<LogId>, deadline: Instant) -> Vec<String> {
        let disks: Vec<_> = logs.iter().filter_map(|log| log.disk()).collect();
        let names = self.cx.catalog.recall_names(&disks, deadline).await;
        let name = |log: LogId| match log.disk().map(|disk| names.get(&disk)) {
            Some(Some(name)) => format!("disk {name}"),
            Some(None) => format!("the disk with id {}", log.0),
            None => format!("catalog shard {}", log.0),
        };
        logs.into_iter().map(name).collect()
    }
}
