//! Health that is ok promises three good copies of every saved block.
//!
//! A check takes time and writes disks back, which would blunt a fault that is to strike in that very instant. So
//! a run may leave an `ok` unchecked. The seed is then run again as far as that `ok`, and ends with the check.
//! One such replay serves for several, if at each but the last a copy of the process makes the check.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Rt, Signal};
use kelpie_node::Node;
use kelpie_node_api::{CheckOptions, CheckReport, Control, Error, Refusal};
use kelpie_types::{Branch, COPIES, Coverage, DiskId, ObjectId, Partition, Position, Slot};

use super::Nemesis;
use crate::Cluster;
use crate::swarm::RECOVERY;

/// As long as a check itself waits for a copy that is on its way.
const CATCH_UP_WAIT: Duration = Duration::from_secs(3);
/// In a finding, this comes between an object and what is wrong on each of its homes.
const GOOD_COPIES: &str = " good copies: ";

/// A time that health was ok, and the world's trace up to then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    number: u64,
    trace: u64,
}

/// The times that the nemesis has seen health ok.
#[derive(Default)]
pub struct Moments {
    count: u64,
    /// Those at which some disk's copies weren't checked, by their numbers.
    unchecked: BTreeMap<u64, Moment>,
    replay: Option<Replay>,
}

/// A second run, which makes the checks that the first left out.
pub struct Replay {
    /// In order. The run ends with the check of the last.
    pub due: VecDeque<Moment>,
    /// Copies the process, and says whether this is the copy.
    pub fork: Box<dyn Fn() -> bool>,
    pub ended: Rc<Signal>,
}

impl Moments {
    pub fn of(replay: Replay) -> Self {
        Self { replay: Some(replay), ..Self::default() }
    }

    pub fn unchecked(&self) -> Vec<Moment> {
        self.unchecked.values().copied().collect()
    }
}

impl Nemesis {
    /// Health is ok. It never returns if the run is to end here.
    pub(super) async fn note_health(&mut self) {
        let moment = Moment { number: self.moments.count, trace: self.cluster.world.trace() };
        self.moments.count += 1;
        self.moments.unchecked.insert(moment.number, moment);
        let Some(replay) = &mut self.moments.replay else { return };
        let Some(due) = replay.due.pop_front_if(|due| due.number == moment.number) else { return };
        assert_eq!(moment, due, "the seed ran differently the second time");
        let (is_last, ended) = (replay.due.is_empty(), replay.ended.clone());
        if !is_last && !(replay.fork)() {
            return;
        }
        tracing::info!("checking the copies at {moment:?}");
        let deadline = self.cluster.rt().now() + RECOVERY;
        while !self.check_copies().await {
            assert!(
                self.cluster.rt().now() < deadline,
                "stuck: a disk can't be checked though health was ok"
            );
            self.cluster.sleep(Duration::from_millis(250)).await;
        }
        if !is_last {
            std::process::exit(0);
        }
        ended.notify();
        std::future::pending().await
    }

    /// Says whether every disk could be checked. The tenants go on meanwhile, so one may be deleted under its check.
    pub(super) async fn check_copies(&mut self) -> bool {
        let rotten = self.cluster.nodes().filter(|&index| self.budget.is_rotten(index));
        let rotten: BTreeSet<_> = rotten.map(|index| self.cluster.member(index).name.clone()).collect();
        let number = self.moments.count - 1;
        let (rt, cluster) = (self.cluster.rt(), self.cluster.clone());
        let checks = async move |node: Rc<Node>| {
            let at_first = node.view();
            let Ok(disks) = node.disks().await else { return (0, false) };
            let (mut checked, mut is_whole) = (0, true);
            for disk in disks {
                match check_disk(&rt, &node, &disk.name, &rotten).await {
                    Ok(mut report) => {
                        let view = node.view();
                        let dropped = drop_later_news(&mut report, &rotten, |partition, home| {
                            let is_its = |nodes: &[_]| nodes.iter().any(|&id| view.name_of(id) == home);
                            !is_its(&at_first.homes(partition))
                                || (is_its(&at_first.holders(partition)) && !is_its(&view.holders(partition)))
                        });
                        is_whole &=
                            expect_copies_anywhere(&cluster, &node, &disk.name, &dropped).await.is_some();
                        assert!(
                            has_every_copy(&report, &rotten),
                            "missing copies while health is ok (time {number}, rot on {rotten:?}): {:?}",
                            report.findings
                        );
                        checked += 1;
                        is_whole &= report.unchecked == 0;
                    }
                    Err(Error::Refused(Refusal::NoSuchDisk)) => {}
                    Err(_) => is_whole = false,
                }
            }
            (checked, is_whole)
        };
        let server = self.cluster.any_server().await;
        let outcome = self.cluster.rt().timeout(RECOVERY, server.call(checks)).await;
        let (checked, is_whole) = outcome.expect("stuck: a check while health is ok").unwrap_or_default();
        self.stage.work.borrow_mut().checks += checked;
        if is_whole {
            self.moments.unchecked.remove(&number);
        }
        is_whole
    }
}

/// A check waits for copies that are on their way, unless it has also found damage. Rot that is excused mustn't take
/// that wait from the other copies, so objects that have theirs after it are dropped from the findings.
async fn check_disk(
    rt: &Rt,
    node: &Node,
    disk: &str,
    rotten: &BTreeSet<String>,
) -> Result<CheckReport, Error> {
    let mut report = node.check_disk(disk, CheckOptions::PLAIN).await?;
    if has_rot_cost_the_wait(&report.findings, rotten) && report.lost == 0 && !has_every_copy(&report, rotten)
    {
        rt.sleep(CATCH_UP_WAIT).await;
        let later = node.check_disk(disk, CheckOptions::PLAIN).await?;
        let object = |finding: &str| finding.split_once(" has ").map(|(object, _)| object.to_owned());
        let still_short: BTreeSet<_> =
            later.findings.iter().filter(|it| !is_excused(it, rotten)).map(|it| object(it)).collect();
        let found = report.findings.len();
        report.findings.retain(|it| is_excused(it, rotten) || still_short.contains(&object(it)));
        report.degraded -= (found - report.findings.len()) as u64;
        report.lost = later.lost;
        report.unchecked += later.unchecked;
    }
    Ok(report)
}

/// An `ok` speaks of its own epoch. A node that has since become an object's home, or has been marked down and so gets
/// no write-back, may lag in that object. `has_changed` tells those. Damage and silence count even there.
/// Returns the findings that it drops.
fn drop_later_news(
    report: &mut CheckReport,
    rotten: &BTreeSet<String>,
    has_changed: impl Fn(Partition, &str) -> bool,
) -> Vec<String> {
    let is_later_news = |finding: &str| {
        let is_later =
            |(home, fault)| is_lag(fault) && partition_of(finding).is_some_and(|it| has_changed(it, home));
        faults(finding).any(is_later) && faults(finding).all(|it| is_later(it) || rotten.contains(it.0))
    };
    let dropped = Vec::from_iter(report.findings.extract_if(.., |it| report.lost == 0 && is_later_news(it)));
    if !dropped.is_empty() {
        report.degraded = report.findings.iter().filter(|it| it.contains(GOOD_COPIES)).count() as u64;
    }
    dropped
}

/// Whatever a home lacks of these findings' objects must be on another host. `None` if the disk can't say what it needs.
async fn expect_copies_anywhere(
    cluster: &Cluster,
    node: &Node,
    disk: &str,
    findings: &[String],
) -> Option<()> {
    for finding in findings {
        let needed = node.needed_versions(disk).await.ok()?;
        let is_meant = |(object, _): &(ObjectId, _)| finding.contains(&format!(": object {object} has "));
        // It may have been freed since.
        let Some((object, version)) = needed.into_iter().find(is_meant) else { continue };
        let mut hosts = BTreeMap::<usize, Coverage>::new();
        // Twice, since a patch may move from a node that is yet to be asked to one that has been.
        for server in cluster.nodes().chain(cluster.nodes()).filter_map(|index| cluster.try_server(index)) {
            let pieces = server.call(async move |node| node.pieces_held(object).await).await?;
            let joint = hosts.entry(cluster.member(server.index).host).or_default();
            pieces.iter().for_each(|piece| joint.merge(piece));
        }
        assert!(
            is_on_three_hosts(&Vec::from_iter(hosts.values().cloned()), version)
                || !node.needed_versions(disk).await.ok()?.contains_key(&object),
            "missing copies just after health was ok: {finding}; of {version}, the hosts have {hosts:?}"
        );
    }
    Some(())
}

/// Whether three have each change up to `version`. The count can fall only at the start, or where a span ends.
fn is_on_three_hosts(hosts: &[Coverage], version: Position) -> bool {
    let ends = hosts.iter().flat_map(|it| it.spans()).map(|&(_, end)| end).chain([Position::ZERO]);
    let copies_after = |end: Position| hosts.iter().filter(|it| it.contains(Position(end.0 + 1))).count();
    ends.filter(|&end| end < version).all(|end| copies_after(end) >= COPIES)
}

fn partition_of(finding: &str) -> Option<Partition> {
    let (disk, rest) = finding.split_once(": object d")?.1.split_once("/s")?;
    let disk = DiskId(u64::from_str_radix(disk, 16).ok()?);
    let slot = Slot(rest.split_once('@')?.0.parse().ok()?);
    Some(ObjectId { disk, slot, birth: Position::ZERO, branch: Branch::ZERO }.partition())
}

fn is_lag(fault: &str) -> bool {
    fault == "is behind" || fault.starts_with("has no copy")
}

/// The rot may be in the very object of which another copy is on its way.
fn has_rot_cost_the_wait(findings: &[String], rotten: &BTreeSet<String>) -> bool {
    let is_rot = |(node, fault): (&str, &str)| rotten.contains(node) && fault.contains("damaged");
    let all = || findings.iter().flat_map(|it| faults(it));
    findings.iter().any(|it| it.contains("damaged") && is_excused(it, rotten))
        || (all().any(is_rot) && all().all(|it| is_rot(it) || is_lag(it.1)))
}

fn has_every_copy(report: &CheckReport, rotten: &BTreeSet<String>) -> bool {
    let is_explained = report.degraded == 0 || report.findings.iter().any(|it| it.contains(GOOD_COPIES));
    report.lost == 0 && is_explained && report.findings.iter().all(|it| is_excused(it, rotten))
}

/// Health can't know of rot that nothing has read. That excuses copies on the nodes that have it, and no others.
fn is_excused(finding: &str, rotten: &BTreeSet<String>) -> bool {
    faults(finding).all(|(node, _)| rotten.contains(node))
}

/// Each home that a finding names, and what is wrong there.
fn faults(finding: &str) -> impl Iterator<Item = (&str, &str)> {
    let faults = finding.split_once(GOOD_COPIES).into_iter().flat_map(|(_, faults)| faults.split(", "));
    faults.map(|fault| fault.split_once(' ').unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_lag_of_a_home_that_has_changed_since_the_ok_is_dropped() {
        let moved = partition_of("d: object d101/s0@1");
        let passes = |object: &str, faults: &str| {
            let findings = vec![format!("d: object {object} has 2{GOOD_COPIES}{faults}")];
            let (mut report, none) =
                (CheckReport { findings, degraded: 1, ..Default::default() }, BTreeSet::new());
            drop_later_news(&mut report, &none, |partition, home| Some(partition) == moved && home == "n5");
            has_every_copy(&report, &none)
        };
        assert!(passes("d101/s0@430", "n5 is behind"));
        assert!(!passes("d101/s1@430", "n5 is behind"));
        assert!(!passes("d101/s0@430", "n5 is behind, n4 is behind"));
        assert!(!passes("d101/s0@430", "n5 has damaged blocks"));
    }

    #[test]
    fn a_home_that_lags_needs_stand_ins_for_every_change_that_it_lacks() {
        let passes = |others: &[(u64, u64)]| {
            let spans = [(0, 9), (0, 12)].iter().chain(others);
            let hosts = Vec::from_iter(spans.map(|&(from, to)| Coverage::span(Position(from), Position(to))));
            is_on_three_hosts(&hosts, Position(9))
        };
        assert!(passes(&[(0, 9)]) && passes(&[(0, 5), (5, 9)]));
        assert!(!passes(&[(0, 8)]) && !passes(&[(5, 9)]) && !passes(&[(0, 4), (5, 9)]));
    }

    #[test]
    fn a_late_copy_is_awaited_beside_excused_rot_in_the_same_object() {
        let waits = |faults: &str| {
            has_rot_cost_the_wait(&[format!("d: object o has 1{GOOD_COPIES}{faults}")], &["n6".into()].into())
        };
        assert!(waits("n6 has damaged blocks, n1 is behind"));
        assert!(!waits("n5 has damaged blocks, n1 is behind"));
        assert!(!waits("n6 has damaged blocks, n1 has damaged blocks"));
        assert!(!waits("n6 has damaged blocks, n1 doesn't answer"));
        assert!(!waits("n6 is behind, n1 is behind"));
    }
}
