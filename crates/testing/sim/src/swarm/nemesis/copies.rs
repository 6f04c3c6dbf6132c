//! Health that is ok promises three good copies of every saved block.
//!
//! A check takes time and writes disks back, which would blunt a fault that is to strike in that very instant. So
//! a run may leave an `ok` unchecked. The seed is then run again as far as that `ok`, and ends with the check.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Rt, Signal};
use kelpie_node::Node;
use kelpie_node_api::{CheckOptions, CheckReport, Control, Error, Refusal};

use super::Nemesis;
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
    /// Where this run is to end with a check, and how it says that it has.
    last: Option<(Moment, Rc<Signal>)>,
}

impl Moments {
    pub fn ending_at(moment: Moment, ended: Rc<Signal>) -> Self {
        Self { last: Some((moment, ended)), ..Self::default() }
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
        let Some((last, ended)) = self.moments.last.take_if(|(last, _)| last.number == moment.number) else {
            return;
        };
        assert_eq!(moment, last, "the seed ran differently the second time");
        let deadline = self.cluster.rt().now() + RECOVERY;
        while !self.check_copies().await {
            assert!(
                self.cluster.rt().now() < deadline,
                "stuck: a disk can't be checked though health was ok"
            );
            self.cluster.sleep(Duration::from_millis(250)).await;
        }
        ended.notify();
        std::future::pending().await
    }

    /// Says whether every disk could be checked. The tenants go on meanwhile, so one may be deleted under its check.
    pub(super) async fn check_copies(&mut self) -> bool {
        let rotten = self.cluster.nodes().filter(|&index| self.budget.is_rotten(index));
        let rotten: BTreeSet<_> = rotten.map(|index| self.cluster.member(index).name.clone()).collect();
        let number = self.moments.count - 1;
        let rt = self.cluster.rt().clone();
        let checks = async move |node: Rc<Node>| {
            let Ok(disks) = node.disks().await else { return (0, false) };
            let (mut checked, mut is_whole) = (0, true);
            for disk in disks {
                match check_disk(&rt, &node, &disk.name, &rotten).await {
                    Ok(report) => {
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
/// that wait from the other objects, so those that have their copies after it are dropped from the findings.
async fn check_disk(
    rt: &Rt,
    node: &Node,
    disk: &str,
    rotten: &BTreeSet<String>,
) -> Result<CheckReport, Error> {
    let mut report = node.check_disk(disk, CheckOptions::PLAIN).await?;
    let has_excused_rot = report.findings.iter().any(|it| it.contains("damaged") && is_excused(it, rotten));
    if has_excused_rot && report.lost == 0 && !has_every_copy(&report, rotten) {
        rt.sleep(CATCH_UP_WAIT).await;
        let later = node.check_disk(disk, CheckOptions::PLAIN).await?;
        let object = |finding: &str| finding.split_once(" has ").map(|(object, _)| object.to_owned());
        let still_short: BTreeSet<_> =
            later.findings.iter().filter(|it| !is_excused(it, rotten)).map(|it| object(it)).collect();
        report.findings.retain(|it| is_excused(it, rotten) || still_short.contains(&object(it)));
        report.lost = later.lost;
        report.unchecked += later.unchecked;
    }
    Ok(report)
}

fn has_every_copy(report: &CheckReport, rotten: &BTreeSet<String>) -> bool {
    let is_explained = report.degraded == 0 || report.findings.iter().any(|it| it.contains(GOOD_COPIES));
    report.lost == 0 && is_explained && report.findings.iter().all(|it| is_excused(it, rotten))
}

/// Health can't know of rot that nothing has read. That excuses copies on the nodes that have it, and no others.
fn is_excused(finding: &str, rotten: &BTreeSet<String>) -> bool {
    let is_on_rotten_node =
        |fault: &str| fault.split_once(' ').is_some_and(|(node, _)| rotten.contains(node));
    finding.split_once(GOOD_COPIES).is_none_or(|(_, faults)| faults.split(", ").all(is_on_rotten_node))
}
