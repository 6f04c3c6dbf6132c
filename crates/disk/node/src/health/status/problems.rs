//! What a status says is wrong, in plain sentences.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kelpie_catalog::SHARDS;
use kelpie_epoch::{Member, RackLoss, Sickness, State};
use kelpie_holder::Examples;
use kelpie_membership::{Awaited, Whereabouts, describe_sickness, tells_of_awaited_hosts};
use kelpie_node_api::{Advice, DriveState};
use kelpie_types::{COPIES, DiskId, NodeId, ObjectId};

use super::{RollCall, Stranded};
use crate::health::drive_timing::SLOW_WRITE;
use crate::health::report::NodeReport;

/// A drive is slow if its writes take this many times as long as those of the median node.
pub(super) const SLOW_FACTOR: u32 = 4;
/// A node whose event loop is less late than this is never called short of CPU.
const STARVED_DELAY: Duration = Duration::from_millis(5);
/// The most sentences of a kind that every node may have one of.
pub(super) const SENTENCES_MAX: usize = 10;

type Example = fn(&Examples) -> Option<ObjectId>;

impl RollCall<'_> {
    /// The problems that stop some disk or command from working at all.
    pub fn outages(&self, stranded: &Stranded) -> Vec<String> {
        let up = self
            .answered()
            .filter(|(_, report)| !report.is_folder_aside())
            .map(|(member, _)| member)
            .filter(|member| member.state == State::Up);
        let (draining, serving): (Vec<_>, Vec<_>) = up.partition(|member| member.draining);
        let hosts = serving.iter().map(|member| &member.host).collect::<BTreeSet<_>>().len();
        let kept: BTreeSet<_> = self.answers().flat_map(|report| &report.keeper.shards).collect();
        let unkept = SHARDS.saturating_sub(kept.len() as u64);
        let mut problems = Vec::new();
        if hosts < COPIES {
            let apart = name_some(draining.into_iter())
                .map(|names| format!(", apart from what is draining: {names}"));
            let apart = apart.unwrap_or_default();
            problems.push(format!(
                "only {hosts} of the {COPIES} hosts that a write needs are up and answering{apart}"
            ));
        }
        problems.extend(self.unconfirmed());
        problems.extend(self.stranded_logs(stranded));
        if unkept > 0 {
            problems.push(format!(
                "no node that answers has the log of {unkept} of the catalog's {SHARDS} shards, so their \
                 disks can't be found"
            ));
        }
        problems
    }

    pub fn unconfirmed(&self) -> Option<String> {
        let behind = self.awaited.as_ref()?.behind.iter().filter_map(|&voter| self.view.member(voter));
        if let Some(names) = name_some(behind) {
            return Some(format!(
                "agreement on epochs waits: {names} never had this node's epoch, and too few hosts vouch for it. {}",
                Advice::ConfirmDisputedHistory { behind: &names }
            ));
        }
        let voters = self.awaited.as_ref()?.unconfirmed.as_ref()?;
        // The word seats the voters that answer, and admits an emptied one. It may be able to do neither.
        let are_seated = voters
            .iter()
            .all(|&(id, it)| self.view.member(id).is_some_and(|voter| voter.voter_incarnation == it));
        if are_seated && self.kept_out().is_some() && !self.unheard().any(|it| self.is_replaceable(it)) {
            return None;
        }
        let names = name_some(voters.iter().filter_map(|&(voter, _)| self.view.member(voter)))?;
        Some(format!(
            "agreement on epochs and the disks wait: after reboots, or lost or copied folders, {names} can't tell whether the \
             cluster has since gone on with other members. {}",
            Advice::ConfirmVoters
        ))
    }

    fn stranded_logs(&self, stranded: &Stranded) -> Option<String> {
        let count = Some(stranded.logs.len()).filter(|&count| count > 0)?;
        let mut problem = format!("{count} logs can't be taken over, so their disks are stopped");
        if let Some(names) = name_some(self.missing_keepers(stranded)) {
            problem += &format!(". They wait to hear from {names}");
        }
        if !stranded.forks.is_empty() {
            // In full, since the command takes them.
            let names = |side: &BTreeSet<NodeId>| {
                let members = side.iter().filter_map(|&node| self.view.member(node));
                Vec::from_iter(members.map(|it| it.name.as_str()).collect::<BTreeSet<_>>()).join(",")
            };
            problem += &format!(
                ". Some have two histories: one on {}, and an earlier or different one on {}. {}",
                names(&stranded.forks.ahead),
                names(&stranded.forks.others),
                Advice::KeepHistory
            );
        } else if self.have_logs_lost_too_many(stranded) {
            problem += &format!(
                ". Three or more keepers of some are silent or lost, so {}",
                Advice::AcceptLostKeepers
            );
        }
        Some(problem)
    }

    /// Not if they seem to have only because some keepers that are running count as silent.
    fn have_logs_lost_too_many(&self, stranded: &Stranded) -> bool {
        let awaited = self.unheard().filter(|member| stranded.awaited.contains(&member.id));
        let (running, gone): (Vec<&Member>, Vec<_>) = awaited.partition(|it| self.running.contains(&it.id));
        let may_only_be_late = (!stranded.awaited.is_empty() && gone.is_empty())
            || running.iter().any(|it| it.state == State::Up);
        stranded.has_lost_too_many && !may_only_be_late
    }

    /// Whether only accepting a loss would end the waits, if the missing hosts are gone.
    pub fn is_beyond_removal(&self, stranded: &Stranded) -> bool {
        let are_gone = |awaited: &Awaited| {
            awaited.voters.is_empty() || self.missing_voters().any(|it| !self.running.contains(&it.id))
        };
        self.have_logs_lost_too_many(stranded)
            || self.awaited.as_ref().is_some_and(|it| !it.can_be_removed && are_gone(it))
    }

    pub fn loss(&self) -> String {
        let losses = &self.view.losses;
        let only_restarts = losses.folders.is_empty() && !losses.found && !losses.accepted;
        match list_some(self.answers().flat_map(|report| &report.harmed_disks)) {
            Some(names) => {
                let out = as_arguments(self.view.out_before_repair());
                let advice = match out.is_empty() {
                    true => Advice::SeeToLostData,
                    false => Advice::BringBackLastCopies { nodes: &out },
                };
                format!("data is lost or out of reach in: {names}; {advice}")
            }
            None if only_restarts => {
                "three or more hosts have restarted, so every disk is being looked over \
                                      in case their drives have gone back in time"
                    .into()
            }
            None => {
                "some data may have no copy left; every disk is looked over once recovery has ended".into()
            }
        }
    }

    /// Once health is ok without a node that is out or gone, its folder is no longer one of the two losses. So the epoch
    /// must show that first, or a roster that the node brings back wouldn't be known to be old.
    pub fn unrecorded_repair(&self) -> Option<String> {
        let name = |(&node, host): (&NodeId, &String)| match self.view.member(node) {
            Some(member) => member.name.clone(),
            None => format!("the former node of {host}"),
        };
        list_some(Vec::from_iter(self.view.losses.folders.iter().map(name)).iter())
            .map(|names| format!("the epoch is yet to record that all is repaired without {names}"))
    }

    pub fn absences(&self) -> Vec<String> {
        let view = self.view;
        let down = || view.members.iter().filter(|member| member.state == State::Down);
        let risk = match down().map(|member| &member.host).collect::<BTreeSet<_>>().len() {
            1 => "some older data has two copies",
            2 => "some older data may have one copy, and is being re-copied first",
            _ => "some older data may have no copy in reach",
        };
        let reached = |how| name_some(self.silent().filter(|it| self.reached.get(&it.id) == Some(&how)));
        let problems = [
            name_some(down())
                .map(|names| format!("down: {names}; new writes still get three copies, but {risk}")),
            name_some(self.silent().filter(|it| !self.is_emptied(it) && !self.reached.contains_key(&it.id)))
                .map(|names| format!("not answering: {names}")),
            reached(Whereabouts::Running).map(|names| format!("running, but sent no report in time: {names}")),
            reached(Whereabouts::Apart).map(|names| format!("running, but in another era of the cluster's history than this node: {names}")),
            name_some(self.unheard().filter(|member| self.is_emptied(member)))
                .map(|names| format!("running on an empty folder, and waiting to be admitted: {names}")),
            self.kept_out(),
            name_some(self.silent().filter(|member| self.is_congested && self.running.contains(&member.id))).map(|names| {
                format!("most nodes are slow to answer, so these may only be busy: {names}; look at the hosts' CPU")
            }),
            view.mass_failure.then(|| "so many nodes are down that their data is not being re-copied".into()),
        ];
        problems.into_iter().flatten().chain(self.sicknesses(State::Down, "down")).collect()
    }

    fn kept_out(&self) -> Option<String> {
        let members = || self.unheard().filter(|it| self.is_emptied(it) && !self.is_replaceable(it));
        Some(format!(
            "two hosts' folders were replaced and are yet to be repaired, so the last copies of saved writes may be in \
             the old folders of: {}. {}",
            name_some(members())?,
            Advice::MountOldFolder { nodes: &as_arguments(members()) }
        ))
    }

    /// Why the nodes in `state` are there, of those that didn't simply fall silent.
    pub fn sicknesses(&self, state: State, word: &str) -> Vec<String> {
        let members = self.view.members.iter().filter(|member| member.state == state);
        let describe = |member: &Member| {
            // One that is out isn't asked for its report, which would say so.
            let caution = match (state, member.sickness?) {
                (State::Out, Sickness::Drive) => {
                    ". If it runs, it still serves its guests, and can't start again unless its log device works"
                }
                _ => "",
            };
            Some(format!("{} is {word}: {}{caution}", member.name, describe_sickness(member.sickness?)))
        };
        members.filter_map(describe).take(SENTENCES_MAX).collect()
    }

    /// While agreement is halted, a node that keepers take to be down may be answering.
    fn missing_keepers<'a>(&'a self, stranded: &'a Stranded) -> impl Iterator<Item = &'a Member> {
        self.unheard().filter(|member| stranded.awaited.contains(&member.id) && !self.is_replaceable(member))
    }

    /// Whether an empty folder will take its place without an operator.
    fn is_replaceable(&self, member: &Member) -> bool {
        self.is_emptied(member) && !self.view.is_third_replacement(member, &[])
    }

    fn is_emptied(&self, member: &Member) -> bool {
        self.emptied.contains(&member.id)
    }

    /// Without the only voter, a removal must hear from every other member or name it, and nobody can take an emptied
    /// one's place first.
    fn missing_with_sole_voter(&self) -> impl Iterator<Item = &Member> {
        let is_sole_voter = |member: &Member| self.view.voters == [member.id];
        let is_lost = self.awaited.is_some() && self.unheard().any(is_sole_voter);
        self.unheard().filter(move |_| is_lost)
    }

    /// Voters that lack over a tenth of the hosts answer no takeover, so no keeper can say whom its logs wait for. They
    /// don't wait for hosts that a removal names. That is advised only for as many as can be lost: more are far likelier
    /// to be booting. It names those that are out too, since a log that has lost a keeper waits for every member.
    fn awaited_hosts(&self) -> Option<String> {
        self.answers().find(|report| tells_of_awaited_hosts(&report.problems))?;
        self.few_missing(self.missing().map(|it| it.id)).map(|_| as_arguments(self.missing()))
    }

    /// The arguments of the removal that would end the waits of the voters and of the logs.
    pub fn to_remove(&self, stranded: &Stranded) -> String {
        if let Some(nodes) = self.awaited_hosts() {
            return nodes;
        }
        let missing = self.missing_voters().chain(self.missing_keepers(stranded));
        let missing = missing.chain(self.missing_with_sole_voter());
        as_arguments(missing.filter(|member| !self.running.contains(&member.id)))
    }

    /// Whom agreement waits for, and the one command that would end its wait and the logs' too.
    /// It names no node that is running, and an emptied one only if that can't be admitted otherwise.
    pub fn waits(&self, stranded: &Stranded) -> Vec<String> {
        if self.unconfirmed().is_some() {
            return Vec::from_iter(
                self.awaited_hosts().map(|nodes| Advice::Remove { nodes: &nodes }.to_string()),
            );
        }
        if self.awaited.as_ref().is_some_and(|it| it.voters.is_empty() && !it.can_be_removed) {
            return vec![format!(
                "agreement on epochs waits, since empty folders answer for too many of the voters. {}",
                Advice::AcceptEmptiedVoters
            )];
        }
        // A voter whose drive has stalled still reports, but can't vote.
        let ailing =
            self.answered().filter(|(member, report)| self.is_awaited(member) && !report.problems.is_empty());
        let voters = name_some(self.missing_voters().chain(ailing.map(|(member, _)| member)));
        let is_beyond_removal =
            voters.is_some() && self.awaited.as_ref().is_some_and(|it| !it.can_be_removed);
        let nodes = &self.to_remove(stranded);
        let remedy = if is_beyond_removal {
            Advice::AcceptLostVoters
        } else if self.missing_with_sole_voter().any(|member| self.is_emptied(member)) {
            Advice::RemoveOldFolders { nodes }
        } else {
            Advice::Remove { nodes }
        };
        let remedy = (!nodes.is_empty()).then(|| remedy.to_string());
        voters
            .map(|names| format!("agreement on epochs waits for {names}"))
            .into_iter()
            .chain(remedy)
            .collect()
    }

    /// The disks whose names [`shortcomings`](Self::shortcomings) has use for.
    pub fn disks_of_examples(&self) -> Vec<DiskId> {
        let kinds: [Example; 3] = [|it| it.patch, |it| it.damaged, |it| it.beyond_repair];
        kinds.into_iter().filter_map(|kind| Some(self.example(kind)?.1.disk)).collect()
    }

    fn example(&self, kind: Example) -> Option<(&Member, ObjectId)> {
        self.answered().find_map(|(member, report)| Some((member, kind(&report.holder.examples)?)))
    }

    /// Work that is outstanding, or held up, on the nodes that answered.
    pub fn shortcomings(&self, disk_names: &BTreeMap<DiskId, String>) -> Vec<String> {
        let view = self.view;
        let those = |test: &dyn Fn(&NodeReport) -> bool| {
            name_some(self.answered().filter(|(_, report)| test(report)).map(|(member, _)| member))
        };
        let total = |figure: fn(&NodeReport) -> u64| Some((self.sum(figure), those(&|r| figure(r) > 0)?));
        let one = |kind: Example| {
            let Some((member, object)) = self.example(kind) else { return String::new() };
            let disk =
                disk_names.get(&object.disk).map(|name| format!(" of disk {name}")).unwrap_or_default();
            format!(" (one is object {object}{disk}, on {})", member.name)
        };
        let paused = match view.settings.recovery_rate {
            Some(0) => format!(" (recovery is paused; {})", Advice::ResumeRecovery),
            _ => String::new(),
        };
        let objects_left = self.sum(|r| r.holder.objects_left);
        // Keepers speak for the logs that they have. This notices a shard that none of them has.
        let served: BTreeSet<_> = self.answers().flat_map(|report| &report.shards).collect();
        let unserved = SHARDS.saturating_sub(served.len() as u64);
        let problems = [
        (unserved > 0).then(|| {
            format!(
                "{unserved} of the catalog's {SHARDS} shards have no owner, so some disks can't be looked up"
            )
        }),
        those(&|r| r.holder.is_loading)
            .map(|names| format!("still loading their stores after a start: {names}; the other copies serve meanwhile")),
        those(&|r| r.epoch != view.number && !r.holder.is_loading).map(|names| format!("not yet on epoch {}: {names}", view.number)),
        total(|r| r.holder.doubted_partitions).map(|(count, names)| {
            format!(
                "recovery has {count} partitions to compare, and up to {objects_left} objects to copy{paused}, from: {names}"
            )
        }),
        total(|r| r.holder.patches).map(|(count, names)| {
            format!("{count} copies hold only recent writes, and wait to be completed, on: {names}{}", one(|it| it.patch))
        }),
        total(|r| r.holder.damaged).map(|(count, names)| {
            format!("{count} copies have damaged blocks, which are being replaced, on: {names}{}", one(|it| it.damaged))
        }),
        total(|r| r.holder.beyond_repair).filter(|_| !view.losses.dismissed).map(|(count, names)| {
            format!(
                "{count} copies have damaged blocks that no node has intact, on: {names}{}; {}",
                one(|it| it.beyond_repair),
                Advice::CheckDamage
            )
        }),
        those(&|r| r.holder.seen_damaged > 0)
            .map(|names| format!("a check has found damaged copies on: {names}; {}", Advice::RepairDamage)),
        those(&|r| r.holder.has_unread_copies)
            .map(|names| format!("stores that were not closed, or have been changed since, are being read for damage on: {names}")),
        those(&|r| r.has_unreported_damage).map(|names| format!("copies have been found ruined on: {names}")),
        self.waiting_seats(),
        those(&|r| !r.holder.usage().has_room() && knows_its_room(r))
            .map(|names| format!("out of space: {names}; {}", Advice::MakeRoom)),
        those(&|r| r.writes_lack_space).map(|names| {
            format!(
                "writes through {names} are held up by drives that are out of space; {}", Advice::MakeRoom
            )
        }),
    ];
        let own: BTreeSet<_> = self.answers().flat_map(|report| &report.problems).collect();
        problems.into_iter().flatten().chain(own.into_iter().take(SENTENCES_MAX).cloned()).collect()
    }

    pub fn waiting_seats(&self) -> Option<String> {
        let keepers = self.answered().filter(|(_, report)| report.keeper.unsettled > 0);
        let names = name_some(keepers.map(|(member, _)| member))?;
        let count = self.sum(|report| report.keeper.unsettled);
        Some(format!(
            "{count} keeper seats wait for their log to be moved, replayed or re-trusted, on: {names}"
        ))
    }

    pub fn critical_racks(&self) -> Vec<String> {
        let describe = |(rack, loss): (&str, RackLoss)| {
            let rack =
                if rack.is_empty() { "the hosts with no --rack".into() } else { format!("rack {rack}") };
            let effect = match loss {
                RackLoss::EveryCopy => "lose every copy of everything",
                RackLoss::TooFewHosts => "leave fewer than three hosts, and stop every disk",
                RackLoss::Keepers => "take three of some disks' five keepers, and stop those disks",
                RackLoss::Voters => "take three of the five voters, and stop repair",
            };
            format!("losing {rack} would {effect}; {}", Advice::AddRacks)
        };
        self.view.critical_racks().into_iter().map(describe).take(SENTENCES_MAX).collect()
    }

    pub fn nearly_full(&self) -> Vec<String> {
        let nodes = self
            .answered()
            .filter(|(_, report)| report.holder.usage().is_nearly_full() && knows_its_room(report));
        let names = name_some(nodes.map(|(member, _)| member));
        let now = names.map(|names| format!("nearly full: {names}; if that lasts, {}", Advice::MakeRoom));
        now.into_iter().chain(self.no_room_for_repair()).collect()
    }

    /// Among few hosts this comes long before any is nearly full: among four, at 71%.
    fn no_room_for_repair(&self) -> Option<String> {
        let (mut used, mut capacity) = (0, kelpie_node_api::Capacity::default());
        for (member, report) in self.all().filter(|(member, _)| member.state != State::Out) {
            let usage = report.filter(|report| !report.holder.is_loading)?.holder.usage();
            used += usage.used;
            if !member.draining {
                capacity.add(&member.rack, &member.host, usage.recovery_limit());
            }
        }
        let largest = capacity.remove_largest_host()?;
        let lacking = capacity.mebibytes_lacking(used)?;
        Some(format!(
            "if host {largest} were lost, the others would lack {lacking}M of room to make its copies afresh; {}",
            Advice::MakeRoom
        ))
    }

    /// The nodes at which some time is at least `floor`, and far above the median. The worst come first.
    fn outliers(
        &self,
        time: fn(&NodeReport) -> Duration,
        floor: Duration,
    ) -> (Vec<(&Member, &NodeReport)>, Duration) {
        let mut timed: Vec<_> = self.answered().collect();
        timed.sort_by_key(|(_, report)| std::cmp::Reverse(time(report)));
        let median = timed.get(timed.len() / 2).map_or(Duration::ZERO, |(_, report)| time(report));
        timed.retain(|(_, report)| time(report) >= floor.max(SLOW_FACTOR * median));
        (timed, median)
    }

    pub fn slow_drives(&self) -> Vec<String> {
        let (mut slow, usual) = self.outliers(|report| report.write_time, SLOW_WRITE);
        // A node that is short of CPU is late to notice that a write has ended.
        slow.retain(|(_, report)| report.write_time >= SLOW_FACTOR * report.event_loop_delay);
        let describe = |(member, report): (&Member, &NodeReport)| {
            format!(
                "{} on host {} has a slow drive ({}): a synced write takes {:.0?}, against {usual:.1?} on most nodes",
                member.name, member.host, report.drive, report.write_time
            )
        };
        slow.into_iter().map(describe).take(SENTENCES_MAX).collect()
    }

    pub fn starved_nodes(&self) -> Vec<String> {
        let (starved, usual) = self.outliers(|report| report.event_loop_delay, STARVED_DELAY);
        let describe = |(member, report): (&Member, &NodeReport)| {
            format!(
                "{} on host {} is short of CPU: its event loop runs {:.0?} late, against {usual:.1?} on most nodes",
                member.name, member.host, report.event_loop_delay
            )
        };
        starved.into_iter().map(describe).take(SENTENCES_MAX).collect()
    }

    pub fn overdue_scrubs(&self) -> Vec<String> {
        let is_overdue =
            |report: &NodeReport| report.holder.scrub.round_seconds > report.holder.scrub.period_seconds;
        let overdue = self.answered().filter(|(_, report)| is_overdue(report)).map(|(member, _)| member);
        let cause = match self.view.settings.scrub_rate {
            Some(_) => Advice::ResumeScrubbing.to_string(),
            None => "it is catching up".into(),
        };
        Vec::from_iter(name_some(overdue).map(|names| format!("scrubbing is overdue on {names}; {cause}")))
    }

    pub fn broken_links(&self) -> Vec<String> {
        let answered = self.everybody().filter_map(|(member, report)| Some((member, report?)));
        let mut cut_off: Vec<_> = answered.filter(|(_, report)| !report.relayed.is_empty()).collect();
        // A node that has lost many links is the likeliest culprit.
        cut_off.sort_by_key(|(member, report)| (std::cmp::Reverse(report.relayed.len()), &member.name));
        let describe = |(member, report): (&Member, &NodeReport)| {
            let names = name_some(report.relayed.iter().filter_map(|&node| self.view.member(node)))?;
            Some(format!(
                "{} reaches {names} only by way of other nodes; {}",
                member.name,
                Advice::CheckLinks
            ))
        };
        cut_off.into_iter().filter_map(describe).take(SENTENCES_MAX).collect()
    }
}

/// A node with no drive in service shows no free space, but deleting data would give it none.
fn knows_its_room(report: &NodeReport) -> bool {
    !report.holder.is_loading && report.drives.iter().any(|drive| drive.state == DriveState::Ok)
}

/// All the names, as a command takes them.
fn as_arguments<'a>(members: impl Iterator<Item = &'a Member>) -> String {
    Vec::from_iter(members.map(|member| member.name.as_str()).collect::<BTreeSet<_>>()).join(" ")
}

/// A few names, and how many more there are.
fn name_some<'a>(members: impl Iterator<Item = &'a Member>) -> Option<String> {
    list_some(members.map(|member| &member.name))
}

pub(crate) fn list_some<'a>(names: impl Iterator<Item = &'a String>) -> Option<String> {
    let mut names: Vec<_> = names.map(String::as_str).collect();
    names.sort_unstable();
    match names.len() {
        0 => None,
        1..=6 => Some(names.join(", ")),
        count => Some(format!("{} and {} more", names[..5].join(", "), count - 5)),
    }
}
