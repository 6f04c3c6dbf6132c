//! Which of a schedule's snapshots or backups have expired.
//!
//! One goes only if enough whole ones follow it, as for `prune --keep`, and if it is old enough by each of three
//! measures: the runner's clock, the nodes' clocks, and the number of periods in which there has been a run since. So a
//! wrong clock makes nothing go early, and several can't take the newest.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_node_api::{KeepRule, Schedule};

use crate::format::Run;

/// Weeks begin on Mondays, and 1970 began on a Thursday. It moves no shorter period that divides a day.
const SINCE_MONDAY: u64 = 3 * 86_400;

/// In periods. A run may be late in its own, and a clock's jump may begin the next early.
const COUNT_ERROR_MAX: u64 = 2;

/// One disk's snapshot or backup.
#[derive(Clone, Debug)]
pub struct Point {
    pub run: Run,
    /// By the clock of the node that took the snapshot.
    pub created: u64,
    pub is_whole: bool,
    /// Those that follow it in the disk's history, by their places in the disk's list.
    pub later: BTreeSet<usize>,
}

/// One that may be deleted, with all that the verdict rests on. Both go by places in the disk's list.
#[derive(Debug)]
pub struct Expired {
    pub place: usize,
    pub witnesses: Vec<usize>,
}

/// `disks` has a list for each disk of one VM, oldest first, and `period` is when the present one began, by the runner's clock.
pub fn expired(schedule: &Schedule, period: u64, disks: &[Vec<Point>]) -> Vec<Vec<Expired>> {
    let (complete, holders) = (complete_runs(disks), holders(disks, |_| true));
    let of_disk = |points: &Vec<Point>| {
        let judge = Judge { schedule, period, points, complete: &complete, holders: &holders };
        // For each rule but the first, those that it keeps as the first of their periods.
        let (mut firsts, mut expired) = (vec![Vec::new(); schedule.keep.len() - 1], Vec::new());
        for place in 0..points.len() {
            let stand_in = |(&rule, firsts): (&KeepRule, &Vec<usize>)| judge.stand_in(place, rule, firsts);
            let stand_ins = Vec::from_iter(schedule.keep[1..].iter().zip(&firsts).map(stand_in));
            if let Some(witnesses) = judge.witnesses(place, &stand_ins) {
                expired.push(Expired { place, witnesses });
            } else if judge.counts(place) {
                firsts.iter_mut().zip(stand_ins).filter(|it| it.1.is_none()).for_each(|it| it.0.push(place));
            }
        }
        expired
    };
    disks.iter().map(of_disk).collect()
}

/// Those from which the whole VM can be restored. Only they count, so its disks all keep the same. Each has its disks.
fn complete_runs(disks: &[Vec<Point>]) -> BTreeMap<Run, BTreeSet<usize>> {
    let mut holders = holders(disks, |it| it.is_whole);
    let first_serials =
        Vec::from_iter(disks.iter().map(|points| points.iter().map(|it| it.run.serial).min()));
    let is_complete = |run: &Run, holders: &BTreeSet<usize>| {
        // A run is taken without a disk if the runner can't find out whose that is.
        let is_left_out =
            |nth| !holders.contains(&nth) && first_serials[nth].is_some_and(|it| it < run.serial);
        holders.len() as u64 >= run.disks && !(0..disks.len()).any(is_left_out)
    };
    holders.retain(|run, holders| is_complete(run, holders));
    holders
}

/// For each run, the disks that have it, by their places among the VM's.
fn holders(disks: &[Vec<Point>], counts: impl Fn(&Point) -> bool) -> BTreeMap<Run, BTreeSet<usize>> {
    let mut holders = BTreeMap::<Run, BTreeSet<usize>>::new();
    for (nth, points) in disks.iter().enumerate() {
        points
            .iter()
            .filter(|it| counts(it))
            .for_each(|it| _ = holders.entry(it.run).or_default().insert(nth));
    }
    holders
}

struct Judge<'a> {
    schedule: &'a Schedule,
    period: u64,
    points: &'a [Point],
    complete: &'a BTreeMap<Run, BTreeSet<usize>>,
    holders: &'a BTreeMap<Run, BTreeSet<usize>>,
}

impl Judge<'_> {
    fn counts(&self, place: usize) -> bool {
        self.points[place].is_whole && self.complete.contains_key(&self.points[place].run)
    }

    /// Whether `other` counts, and is known to have every disk that `point`'s run had. A VM may seem to have fewer than
    /// it has, as when one of them doesn't answer.
    fn covers(&self, other: usize, point: &Point) -> bool {
        let (run, had) = (&self.points[other].run, &self.holders[&point.run]);
        let has_all = || had.len() as u64 >= point.run.disks && had.is_subset(&self.complete[run]);
        self.counts(other) && (run.vm == point.run.vm || has_all())
    }

    /// `None` if some rule keeps it. `stand_ins` has an answer for each rule but the first.
    fn witnesses(&self, place: usize, stand_ins: &[Option<usize>]) -> Option<Vec<usize>> {
        let point = &self.points[place];
        let mut witnesses = Vec::from_iter(point.later.iter().copied().filter(|&it| self.covers(it, point)));
        let followers = BTreeSet::from_iter(witnesses.iter().map(|&it| self.points[it].run));
        let newest = witnesses.iter().map(|&it| &self.points[it]).max_by_key(|it| it.run.serial)?;
        let age = self.age(point, newest);
        if (followers.len() as u64) < self.schedule.recent_runs() || age < self.schedule.keep[0].span() {
            return None;
        }
        for (&rule, &stand_in) in self.schedule.keep[1..].iter().zip(stand_ins) {
            let mut periods = BTreeSet::from_iter(followers.iter().map(|it| period_of(it, rule)));
            periods.remove(&period_of(&point.run, rule));
            let needed = rule.count.min(rule.span() / self.schedule.every);
            if age < rule.span() || (periods.len() as u64) < needed {
                witnesses.push(stand_in?);
            }
        }
        Some(witnesses)
    }

    /// The least by any measure. A clock by which it has yet to be taken is or was wrong, and has no say.
    fn age(&self, point: &Point, newest: &Point) -> u64 {
        let by_count = self.time_between(&point.run, &newest.run);
        let by_clocks =
            [self.period.checked_sub(point.run.period), newest.created.checked_sub(point.created)];
        match by_clocks.into_iter().flatten().min() {
            Some(by_clock) if by_clock <= by_count.saturating_add(self.schedule.every) => {
                by_clock.min(by_count)
            }
            // Runs have been missed, or both clocks are wrong.
            _ => by_count.saturating_sub(COUNT_ERROR_MAX * self.schedule.every),
        }
    }

    fn time_between(&self, earlier: &Run, later: &Run) -> u64 {
        later.serial.saturating_sub(earlier.serial).saturating_mul(self.schedule.every)
    }

    /// One of `firsts`, which `rule` keeps in its place.
    fn stand_in(&self, place: usize, rule: KeepRule, firsts: &[usize]) -> Option<usize> {
        let point = &self.points[place];
        firsts.iter().copied().find(|&first| {
            let it = &self.points[first];
            // A clock that is set back goes through the same weeks again.
            let gap = self.time_between(&it.run, &point.run).max(it.created.abs_diff(point.created));
            period_of(&it.run, rule) == period_of(&point.run, rule)
                && gap < rule.period
                && it.later.contains(&place)
                && self.covers(first, point)
        })
    }
}

fn period_of(run: &Run, rule: KeepRule) -> u64 {
    run.period.saturating_add(SINCE_MONDAY) / rule.period
}
