//! The operator's commands on nodes, including the one for when a majority is gone for good.

mod capacity;
mod choices;
mod refusals;
mod stopping;

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_catalog::Fate;
use kelpie_epoch::{Feature, View, survivors_needed};
use kelpie_log::Fork;
use kelpie_membership::{Awaited, Margin, OrderTicket, Request, RequestError, SecretChange};
use kelpie_node_api::{ClusterCommand, Error, Refusal};
use kelpie_peers::{Call, Handling, Kind, WhileAlive, policy};
use kelpie_types::{LogId, NodeId, Recent};
use serde::{Deserialize, Serialize};

use crate::durability::stakes::{Assessor, UndoneLogs};
use crate::health::reports::Reports;
use crate::wiring::context::{Context, error_of, id_of};

const SALVAGE_TIMEOUT: Duration = Duration::from_secs(300);
const SILENCE: Duration = Duration::from_secs(5);
const FENCE_TIMEOUT: Duration = Duration::from_secs(10);
const FATE_TIMEOUT: Duration = Duration::from_secs(3);
const SALVAGE_PAUSE: Duration = Duration::from_millis(2500);
const SALVAGE_ROUNDS: usize = 4;
const LOGS_AT_ONCE: usize = 16;

/// Has a node take over the stranded logs that it keeps.
#[derive(Serialize, Deserialize)]
struct Salvage {
    /// The epoch in which the loss was accepted.
    epoch: u64,
    /// The nodes whose history to go on from, where a log has two.
    kept: Vec<NodeId>,
}

/// In rising order, so that the outcome for many logs is the greatest of theirs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Salvaged {
    Done,
    /// Some log has two histories still.
    Forked,
    Unfinished,
}

impl Call for Salvage {
    const KIND: Kind = Kind::Salvage;
    /// It may take a log over, and a takeover that is longer than its caller waits must still end.
    const HANDLING: Handling = Handling::Long;
    type Reply = Salvaged;
}

policy!(Salvage => WhileAlive { timeout: SALVAGE_TIMEOUT, silence: SILENCE });

/// Has a node store the inode pages that only its caches have, and then empty those. An older release rejects it.
#[derive(Serialize, Deserialize)]
struct StoreCachedPages;

impl Call for StoreCachedPages {
    const KIND: Kind = Kind::StoreCachedPages;
    const HANDLING: Handling = Handling::Long;
    type Reply = ();
}

policy!(StoreCachedPages => WhileAlive { timeout: SALVAGE_TIMEOUT, silence: SILENCE });

/// Leaves out the nodes that `accept-loss` has removed already.
pub(crate) fn ids_to_give_up(view: &View, names: &[String]) -> Result<Vec<NodeId>, Refusal> {
    names.iter().filter(|&name| !view.given_up.contains(name)).map(|name| id_of(view, name)).collect()
}

/// "The rule of a tenth" in `docs/internals/epochs.md`. A host that is out isn't waited for by those that are given up, and nor
/// is one that has such a node to answer for it.
fn check_enough_survive(view: &View, lost: &[NodeId]) -> Result<(), Refusal> {
    let mut survivors = view.counted_hosts();
    let hosts = survivors.len();
    let lost = Vec::from_iter(lost.iter().filter_map(|&node| view.storage_member(node)));
    lost.iter().for_each(|it| _ = survivors.remove(&it.host));
    let needed = survivors_needed(hosts, !view.allows(Feature::RuleOfATenth));
    if lost.is_empty() || survivors.len() >= needed {
        return Ok(());
    }
    let why = format!(
        "only {} of {hosts} hosts would be left whole, and it takes {needed} to keep the others from restarting the \
         cluster by themselves, with its old data. Start more hosts. Failing that, make sure that those which you give \
         up can never run on their folders again, and add --destroyed",
        survivors.len()
    );
    Err(Refusal::Unsafe { why })
}

/// For a command that is refused only until every node has been prepared for it.
fn unready(error: RequestError) -> Error {
    if let RequestError::Refused(why) = error { Refusal::NotReady { why }.into() } else { error_of(error) }
}

/// Checks the operator's commands before the voters get them. The epoch has their state.
pub(crate) struct ClusterAdmin {
    cx: Rc<Context>,
    reports: Rc<Reports>,
    assessor: Rc<Assessor>,
    undone: Rc<UndoneLogs>,
    unrecorded: refusals::Unrecorded,
}

impl ClusterAdmin {
    pub fn new(
        cx: &Rc<Context>,
        reports: &Rc<Reports>,
        assessor: &Rc<Assessor>,
        undone: &Rc<UndoneLogs>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            reports: reports.clone(),
            assessor: assessor.clone(),
            undone: undone.clone(),
            unrecorded: refusals::Unrecorded::default(),
        });
        cx.peers.serve(&this, Self::salvage);
        cx.peers.serve(&this, Self::store_cached_pages);
        this
    }

    pub async fn change(&self, command: ClusterCommand, epoch: u64) -> Result<(), Error> {
        use ClusterCommand::{ConfirmHistory, ConfirmVoter, Resume, ResumeWithoutMargin};
        let is_for_waiting_voters =
            matches!(command, ConfirmHistory | ConfirmVoter | Resume | ResumeWithoutMargin);
        let id = Recent::id_of(&command);
        let is_removal = matches!(command, ClusterCommand::Remove { .. });
        self.check_named_nodes_are_unchanged(&command, epoch)?;
        Box::pin(self.check_follows_no_refusal(id, epoch)).await?;
        let outcome = Box::pin(self.carry_out(command, OrderTicket { epoch, command: Some(id) })).await;
        let is_refused = matches!(&outcome, Err(Error::Refused(it)) if *it != Refusal::Superseded);
        if is_refused && !is_for_waiting_voters && !Box::pin(self.record_refusal(id)).await? && is_removal {
            self.unrecorded.note(id, self.cx.peers.view().number);
        }
        outcome
    }

    async fn carry_out(&self, command: ClusterCommand, ticket: OrderTicket) -> Result<(), Error> {
        let view = self.cx.peers.view();
        let request = match command {
            ClusterCommand::Drain { node, on } => {
                let node = id_of(&view, &node)?;
                if on {
                    return self.begin_drain(&view, node, ticket).await;
                }
                Request::Drain { node, on }
            }
            ClusterCommand::Maintenance { node, on } => {
                let node = id_of(&view, &node)?;
                if on {
                    return self.begin_maintenance(&view, node, ticket).await;
                }
                Request::Maintenance { node, on }
            }
            ClusterCommand::Remove { nodes, yes } => {
                let nodes = nodes.iter().filter(|&name| !view.given_up.contains(name));
                let checks = nodes.map(|name| self.removable(&view, name));
                let nodes = futures::future::try_join_all(checks).await?;
                if !yes && !self.assessor.work_out_stakes(&view, &nodes).await.is_harmless() {
                    return Err(Refusal::Unconfirmed.into());
                }
                Request::Remove { nodes }
            }
            ClusterCommand::Resume => return self.cx.membership.resume(Margin::Kept).await.map_err(error_of),
            ClusterCommand::ResumeWithoutMargin => {
                return self.cx.membership.resume(Margin::Waived).await.map_err(error_of);
            }
            ClusterCommand::Upgrade => match view.format_on_offer() {
                format if format == view.format => return Ok(()),
                format => {
                    return self
                        .cx
                        .membership
                        .request_as_of(Request::Upgrade { format }, ticket)
                        .await
                        .map_err(unready);
                }
            },
            ClusterCommand::ChangeSecret => {
                return self
                    .cx
                    .membership
                    .change_secret(SecretChange::Routine, ticket)
                    .await
                    .map_err(unready);
            }
            ClusterCommand::ChangeLeakedSecret => {
                return self.cx.membership.change_secret(SecretChange::Leaked, ticket).await.map_err(unready);
            }
            ClusterCommand::RecoveryRate { rate } => Request::RecoveryRate(rate),
            ClusterCommand::ScrubRate { rate } => Request::ScrubRate(rate),
            ClusterCommand::DismissLoss => Request::DismissLosses { serial: view.losses.serial },
            ClusterCommand::ConfirmVoter => match self.cx.membership.awaited_voters().await {
                Some(Awaited { unconfirmed: Some(incarnations), .. }) => {
                    Request::ConfirmVoters { incarnations }
                }
                Some(awaited) => return Err(error_of(self.cx.membership.obstacle(&awaited).await)),
                None => return Ok(()),
            },
            ClusterCommand::ConfirmHistory => {
                self.cx.membership.confirm_history().await.map_err(error_of)?;
                let unconfirmed = self.cx.membership.awaited_voters().await.and_then(|it| it.unconfirmed);
                let Some(incarnations) = unconfirmed else { return Ok(()) };
                // Any other error would say that the history hadn't been confirmed.
                let confirmed = self.cx.request(Request::ConfirmVoters { incarnations }, ticket).await;
                return confirmed.map_err(|_| Error::Unknown);
            }
            ClusterCommand::AcceptLoss { lost } => {
                check_enough_survive(&view, &ids_to_give_up(&view, &lost)?)?;
                return self.accept_loss(&view, &lost, &[], ticket).await;
            }
            ClusterCommand::AcceptLossOfDestroyed { lost } => {
                return self.accept_loss(&view, &lost, &[], ticket).await;
            }
            ClusterCommand::KeepHistory { nodes } => {
                let kept: Vec<_> = nodes.iter().map(|name| id_of(&view, name)).collect::<Result<_, _>>()?;
                self.check_choice(&view, &kept).await?;
                return self.accept_loss(&view, &[], &kept, ticket).await;
            }
        };
        self.cx.request(request, ticket).await
    }

    async fn removable(&self, view: &View, name: &str) -> Result<NodeId, Refusal> {
        let node = id_of(view, name)?;
        let report = self.reports.ask(node, Vec::new()).await;
        if report.as_ref().is_some_and(|report| report.holder.is_loading) {
            return Err(Refusal::Unsafe {
                why: format!("{name} is still loading its stores, which may have objects"),
            });
        }
        let is_aside = match &report {
            Some(report) => report.is_folder_aside() && !view.is_gateway_only(node),
            None => self.cx.runs_without_its_drive(node).await,
        };
        if is_aside {
            let why = format!(
                "{name} still runs without its log device, and its drives may have objects; stop it first"
            );
            return Err(Refusal::Unsafe { why });
        }
        match report.map(|report| (report.holder.objects, report.keeper.logs)) {
            None | Some((0, 0)) => Ok(node),
            Some((objects, logs)) => Err(Refusal::Unsafe {
                why: format!("{name} still has {objects} objects and {logs} logs; drain it first"),
            }),
        }
    }

    async fn accept_loss(
        &self,
        view: &View,
        names: &[String],
        kept: &[NodeId],
        ticket: OrderTicket,
    ) -> Result<(), Error> {
        let lost = ids_to_give_up(view, names)?;
        // Gateways too: a salvage must reach every writer and every cache, or else bar it.
        let reports = self.reports.gather_from_everybody(view, |_| true).await;
        let mut forks = Fork::default();
        reports.iter().flatten().for_each(|report| forks.add(&report.keeper.forks));
        for (member, report) in view.everybody().zip(reports) {
            let is_aside = match &report {
                Some(report) => report.is_folder_aside(),
                None => self.cx.runs_without_its_drive(member.id).await,
            };
            let why = match (lost.contains(&member.id), report) {
                _ if is_aside => format!(
                    "{} runs without its log device; replace that, or stop the node and name it as lost",
                    member.name
                ),
                (true, Some(_)) => format!("{} still answers, so it isn't lost", member.name),
                (false, None) => {
                    format!("{} doesn't answer either; bring it back, or name it as lost too", member.name)
                }
                (false, Some(_)) | (true, None) => continue,
            };
            return Err(Refusal::Unsafe { why }.into());
        }
        if !forks.is_empty() && lost.is_empty() && kept.is_empty() {
            let why = "some logs have two histories; `kelpie status` names the sides, and `accept-loss --keep` \
                       chooses one";
            return Err(Refusal::Unsafe { why: why.into() }.into());
        }
        let may_choose_unasked = |&&node: &&NodeId| {
            self.may_miss_forks(view, node) && view.member(node).is_some() && !lost.contains(&node)
        };
        let older = Vec::from_iter(forks.ahead.union(&forks.others).filter(may_choose_unasked));
        if !older.is_empty() {
            let names = Vec::from_iter(older.into_iter().map(|&node| view.name_of(node))).join(", ");
            let why = format!(
                "some logs have two histories, and the older release on {names} could go on from the wrong one. \
                 Restart {names} with this release first"
            );
            return Err(Refusal::Unsafe { why }.into());
        }
        self.cx.request(Request::AcceptLoss { lost }, ticket).await?;

        // One node at a time, or they would fight over the logs that they share.
        for round in 1..=SALVAGE_ROUNDS {
            let (view, mut outcome) = (self.view_that_all_holders_have().await?, Salvaged::Done);
            if round == 1 {
                // One node's salvage may need a page that only another has.
                let calls = view.everybody().map(|member| self.cx.peers.call(member.id, StoreCachedPages));
                futures::future::join_all(calls).await;
            }
            // One that is down or sick may be the last keeper of some log, so the work isn't done without it.
            // The sick come last, and so are left only what nobody else could do.
            let mut members = Vec::from_iter(view.everybody());
            members.sort_by_key(|member| (self.may_miss_forks(&view, member.id), member.sickness.is_some()));
            let mut are_others_done = true;
            for member in members {
                // The others may find a fork only now, or have yet to settle one, so it waits for all their logs.
                let is_older = self.may_miss_forks(&view, member.id);
                if is_older && !are_others_done {
                    break;
                }
                let salvage = Salvage { epoch: view.number, kept: kept.into() };
                let reply = self.cx.peers.call(member.id, salvage).await;
                outcome = outcome.max(reply.unwrap_or(Salvaged::Unfinished));
                are_others_done &= is_older || outcome == Salvaged::Done;
            }
            // Keepers speak only for the logs that they have.
            match (outcome, self.cx.catalog.replace_lost_shards().await) {
                (Salvaged::Done, true) => return Ok(()),
                // A side that was chosen may have failed for some passing reason.
                (Salvaged::Forked, true) if kept.is_empty() || round == SALVAGE_ROUNDS => {
                    // A refusal would say that nothing has changed.
                    tracing::warn!(
                        "the loss is accepted, but the logs that have two histories are left as they are"
                    );
                    break;
                }
                _ => self.cx.rt().sleep(SALVAGE_PAUSE).await,
            }
        }
        Err(Error::Unknown)
    }

    fn may_miss_forks(&self, view: &View, node: NodeId) -> bool {
        kelpie_log::may_miss_forks(view, node, self.cx.peers.me())
    }

    /// A holder that has yet to hear of the loss would still take changes from the writers of the logs to be salvaged.
    async fn view_that_all_holders_have(&self) -> Result<Rc<View>, Error> {
        let give_up = self.cx.rt().now() + FENCE_TIMEOUT;
        loop {
            let view = self.cx.peers.view();
            let reports = self.reports.gather_from_everybody(&view, |_| true).await;
            let behind = reports.iter().position(|it| it.as_ref().is_none_or(|it| it.epoch < view.number));
            let Some(behind) = behind else { return Ok(view) };
            if self.cx.rt().now() >= give_up {
                let node = view.everybody().nth(behind).map(|it| &it.name);
                tracing::warn!(node, "no log is salvaged until this node has heard of the loss");
                return Err(Error::Unknown);
            }
            self.cx.rt().sleep(FENCE_TIMEOUT / 100).await;
        }
    }

    async fn store_cached_pages(self: Rc<Self>, _: NodeId, _: StoreCachedPages) {
        self.cx.shards.on_each(async |shard| shard.empty_caches().await).await;
    }

    async fn salvage(self: Rc<Self>, from: NodeId, salvage: Salvage) -> Salvaged {
        if self.cx.peers.view().number != salvage.epoch {
            return Salvaged::Unfinished;
        }
        // A caller of an older release hasn't asked for this.
        self.clone().store_cached_pages(from, StoreCachedPages).await;
        // Accepting the loss made a new epoch, so what was found hopeless before is looked at again.
        let still_stranded = self.cx.keeper.ask(async |there| {
            let look_again = |log| there.keeper.retire_if_left_out(&there.logs, log);
            stream::iter(there.keeper.stranded())
                .map(look_again)
                .buffer_unordered(LOGS_AT_ONCE)
                .count()
                .await;
            there.keeper.stranded()
        });
        let (stranded, undone) = (still_stranded.await, self.undone.logs().await);
        // Another restore may have brought its name back.
        let has_name = async |disk| {
            self.cx.catalog.fate(disk, self.cx.peers.deadline(FATE_TIMEOUT)).await == Ok(Fate::Alive)
        };
        let salvage_one = async |log: LogId| {
            let is_done = match log.disk() {
                Some(disk) if undone.contains(&log) && !has_name(disk).await => true,
                Some(disk) => {
                    let kept = salvage.kept.clone();
                    self.cx.shards.on(disk, async move |shard| shard.salvage(disk, &kept).await).await
                }
                None => self.cx.catalog.salvage(log, &salvage.kept).await,
            };
            match is_done {
                true => Salvaged::Done,
                false if self.cx.keeper.read(move |keeper| keeper.is_forked(log)).await => Salvaged::Forked,
                false => Salvaged::Unfinished,
            }
        };
        let outcomes = stream::iter(stranded).map(salvage_one).buffer_unordered(LOGS_AT_ONCE);
        outcomes.fold(Salvaged::Done, async |all, one| all.max(one)).await
    }
}
