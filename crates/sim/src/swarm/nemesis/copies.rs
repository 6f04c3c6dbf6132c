//! Health that is ok promises three good copies of every saved block.
//!
//! A check takes time and writes disks back, which would blunt a fault that is to strike in that very instant. So
//! a run may leave an `ok` unchecked. The seed is then run again as far as that `ok`, and ends with the check.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Signal;
use kelpie_front::{CheckOptions, CheckReport, Control, Error, Refusal};
use kelpie_node::Node;

use super::Nemesis;
use crate::swarm::RECOVERY;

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
        let checks = async move |node: Rc<Node>| {
            let Ok(disks) = node.disks().await else { return (0, false) };
            let (mut checked, mut is_whole) = (0, true);
            for disk in disks {
                match node.check_disk(&disk.name, CheckOptions::PLAIN).await {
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

/// Health can't know of rot that nothing has read. That excuses copies on the nodes that have it, and no others.
fn has_every_copy(report: &CheckReport, rotten: &BTreeSet<String>) -> bool {
    let is_excused = |fault: &str| fault.split_once(' ').is_some_and(|(node, _)| rotten.contains(node));
    let mut faults = report.findings.iter().filter_map(|it| it.split_once(" good copies: ")).peekable();
    let is_explained = report.degraded == 0 || faults.peek().is_some();
    report.lost == 0 && is_explained && faults.all(|(_, faults)| faults.split(", ").all(is_excused))
}
