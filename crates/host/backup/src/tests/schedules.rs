//! What a schedule keeps, over months in which backups fail and clocks are wrong.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use kelpie_node_api::{FoundSnapshot, KeepRule, Schedule};
use object_store::ObjectStoreExt;

use super::disk::{MemoryDisk, Truth, restore};
use super::store::{Faults, connect};
use crate::disks::Snapshots;
use crate::format::{File, Id, Increment, Index, Run};
use crate::schedule::expiry::expire_backups;
use crate::schedule::policy::{Point, expired};
use crate::{Creation, Repository};

const DAY: u64 = 86_400;
/// In days since 1970.
const A_MONDAY: u64 = 20_003;

fn schedule(rules: &[(u64, u64)]) -> Schedule {
    let keep = rules.iter().map(|&(count, days)| KeepRule { count, period: days * DAY }).collect();
    Schedule { name: "s".into(), label: "plan".into(), every: DAY, keep, to: None, id: 1, created: 0 }
}

/// A VM of two disks under `--every 1d --keep 7d,4w`. Each disk has its backups, each with its true day.
#[derive(Default)]
struct Vm {
    disks: [Vec<(u64, Run, u64)>; 2],
    latest: Option<Run>,
    /// For each runner, the serial that it last saw, and the day when it first did.
    seen: [(u64, u64); 2],
}

impl Vm {
    /// `clocks` are the runner's and the node's, in days.
    fn run(&mut self, day: u64, runner: usize, clocks: [u64; 2], succeeds: [bool; 2]) {
        let (schedule, period) = (schedule(&[(7, 1), (4, 7)]), clocks[0] * DAY);
        let (serial, since) = self.seen[runner];
        let days = if self.latest.is_some_and(|it| it.serial == serial) { day - since } else { 0 };
        let run = *self.latest.insert(Run::after(
            self.latest,
            Duration::from_secs(days * DAY),
            &schedule,
            period,
            &["a".into(), "b".into()],
        ));
        if run.serial != serial {
            self.seen[runner] = (run.serial, day);
        }
        for (disk, _) in self.disks.iter_mut().zip(succeeds).filter(|it| it.1) {
            disk.push((day, run, clocks[1] * DAY));
        }
        let points = self.disks.each_ref().map(|disk| {
            let point = |(place, &(_, run, created)): (usize, &_)| Point {
                run,
                created,
                is_whole: true,
                later: (place + 1..disk.len()).collect(),
            };
            disk.iter().enumerate().map(point).collect()
        });
        for (disk, verdicts) in self.disks.iter_mut().zip(expired(&schedule, period, &points)) {
            verdicts.iter().rev().for_each(|it| _ = disk.remove(it.place));
        }
    }

    /// The days as of which the whole VM can be restored.
    fn days(&self) -> BTreeSet<u64> {
        self.disks[0].iter().filter(|it| self.disks[1].contains(it)).map(|it| it.0).collect()
    }
}

#[test]
fn with_right_clocks_exactly_a_week_of_days_and_four_mondays_are_kept() {
    let mut vm = Vm::default();
    for day in A_MONDAY..A_MONDAY + 200 {
        vm.run(day, 0, [day; 2], [true; 2]);
        let is_kept = |&it: &u64| day - it < 7 || (day - it < 28 && (it - A_MONDAY).is_multiple_of(7));
        assert_eq!(vm.days(), (A_MONDAY..=day).filter(is_kept).collect(), "day {}", day - A_MONDAY);
        assert_eq!(vm.disks[0], vm.disks[1]);
    }
}

#[test]
fn no_wrong_clock_or_failed_backup_makes_a_run_go_early_and_few_stay_late() {
    for seed in super::seeds(150) {
        let (mut vm, mut random, mut made) = (Vm::default(), Rng::with_seed(seed), BTreeSet::new());
        // Which clocks go wrong: the runners', the nodes', or both. A wrong runner may also jump many times a day.
        let (is_wrong, mut errors) =
            ([[true, false], [false, true], [true, true]][seed as usize % 3], [[0i64; 2]; 2]);
        let (runners, end) = (random.usize(1..=2), A_MONDAY + 200);
        for day in A_MONDAY..end + 100 {
            let jumps = if is_wrong == [true, false] && day < end && random.u8(..30) == 0 { 40 } else { 0 };
            for (nth, runner) in (0..runners).chain(std::iter::repeat_n(0, jumps)).enumerate() {
                for (error, _) in errors[runner].iter_mut().zip(is_wrong).filter(|it| it.1) {
                    if nth >= runners || random.u8(..12) == 0 || day >= end {
                        let range = if day < end { [0, 3, 30, 3000][random.usize(..4)] } else { 0 };
                        *error = random.i64(-range..=range);
                    }
                }
                let clocks = errors[runner].map(|it| day.saturating_add_signed(it));
                let succeeds = [(); 2].map(|()| day >= end || random.u8(..8) > 0);
                if vm.latest.is_some_and(|it| it.period == clocks[0] * DAY) {
                    continue;
                }
                made.extend((succeeds == [true; 2]).then_some(day));
                vm.run(day, runner, clocks, succeeds);

                let (kept, context) = (vm.days(), format!("seed {seed}, day {}", day - A_MONDAY));
                // With both wrong, only the count is left. Two runners' clocks that jump to a day apart may add to that.
                let (recent, far) = if is_wrong == [true; 2] && runners == 2 { (5, 24) } else { (7, 28) };
                assert!(made.iter().filter(|&it| day - it < recent).all(|it| kept.contains(it)), "{context}");
                for &it in made.iter().filter(|&it| day - it < far - 7) {
                    let has_stand_in = kept.range(it.saturating_sub(7)..=it).next().is_some();
                    let periods = made.range(kept.range(..=it).next_back().copied().unwrap_or(0)..it).count();
                    assert!(
                        has_stand_in || periods < 7,
                        "{context}: nothing is kept for day {}: {:?}",
                        it - A_MONDAY,
                        vm.disks[0]
                    );
                }
            }
        }
        assert!(vm.disks.iter().all(|it| it.len() <= 14), "seed {seed}: {:?}", vm.disks.map(|it| it.len()));
    }
}

#[test]
fn a_run_needs_its_followers_and_all_three_ages() {
    // Each has the days by which the count, the runner's clock and the nodes' clocks move on from one run to the next.
    let expires = |followers: u64, [count, runner, nodes]: [u64; 3]| {
        let point = |nth: u64| Point {
            run: Run {
                schedule: 1,
                period: nth * runner * DAY,
                serial: nth * count,
                disks: 1,
                vm: 1,
                instant: 0,
            },
            created: nth * nodes * DAY,
            is_whole: true,
            later: (nth as usize + 1..=followers as usize).collect(),
        };
        let points = Vec::from_iter((0..=followers).map(point));
        !expired(&schedule(&[(3, 1)]), followers * runner * DAY, &[points])[0].is_empty()
    };
    assert!(expires(3, [1, 1, 1]));
    assert!(!expires(2, [99, 99, 99]));
    assert!(
        !expires(4, [1, 99, 99]) && expires(5, [1, 99, 99]),
        "a count that no clock bears out needs a margin"
    );
    assert!([[0, 99, 99], [99, 0, 99], [99, 99, 0]].into_iter().all(|steps| !expires(3, steps)));
}

/// Each has its day, and the disks that it was taken with. Gives the days that expire on each disk.
fn expiring(disks: &[&[(u64, &str)]], today: u64) -> Vec<Vec<u64>> {
    expiring_under(&[(2, 1)], disks, today)
}

fn expiring_under(rules: &[(u64, u64)], disks: &[&[(u64, &str)]], today: u64) -> Vec<Vec<u64>> {
    let schedule = schedule(rules);
    let points = |runs: &&[(u64, &str)]| {
        let point = |(place, &(day, members)): (usize, &(u64, &str))| {
            let identities = Vec::from_iter(members.chars().map(String::from));
            let run =
                Run { serial: day, ..Run::after(None, Duration::ZERO, &schedule, day * DAY, &identities) };
            Point { run, created: day * DAY, is_whole: true, later: (place + 1..runs.len()).collect() }
        };
        runs.iter().enumerate().map(point).collect()
    };
    let verdicts = expired(&schedule, today * DAY, &Vec::from_iter(disks.iter().map(points)));
    verdicts.iter().zip(disks).map(|(all, runs)| all.iter().map(|it| runs[it.place].0).collect()).collect()
}

/// Bug 3840.
#[test]
fn runs_of_fewer_disks_never_take_the_place_of_the_whole_vms() {
    let mut first = vec![(1, "ab"), (2, "ab"), (3, "a"), (4, "a"), (5, "a"), (6, "a")];
    assert_eq!(expiring(&[&first], 6), [[3, 4]]);
    // Nor do those of as many, if another has joined.
    let swapped = [(1, "ab"), (2, "ac"), (3, "ac"), (4, "ac")];
    assert_eq!(expiring(&[&swapped, &swapped[1..]], 4), [[2], [2]]);

    first.extend([(7, "ab"), (8, "ab")]);
    let second = [(1, "ab"), (2, "ab"), (7, "ab"), (8, "ab")];
    assert_eq!(expiring(&[&first, &second], 8), [vec![1, 2, 3, 4, 5, 6], vec![1, 2]]);
}

/// Bug 4370.
#[test]
fn a_weeks_first_run_stands_in_for_no_run_that_has_more_disks() {
    // On Monday the second disk had yet to be added, or the VM was stopped.
    let first = Vec::from_iter((0..7).map(|day| (A_MONDAY + day, if day == 0 { "a" } else { "ab" })));
    let expired = expiring_under(&[(2, 1), (4, 7)], &[&first, &first[1..]], A_MONDAY + 6);
    assert_eq!(expired, [[2, 3, 4].map(|day| A_MONDAY + day); 2], "Tuesday's is the week's run of both");
}

/// Bug 4371.
#[test]
fn one_disk_finds_its_runs_instant_only_among_all_of_the_same_snapshots() {
    let run = Run::after(None, Duration::ZERO, &schedule(&[(2, 1)]), DAY, &["a".into(), "b".into()]);
    let found = |disk_id: u64, name: &str, created: u64| -> FoundSnapshot {
        let fields = serde_json::json!({
            "disk": "d", "disk_id": disk_id, "name": name, "size": 0, "created": created, "clones": 0,
            "content_id": format!("{disk_id}"),
        });
        serde_json::from_value(fields).unwrap()
    };
    let (a, b) = (found(1, "run", 5), found(2, "run", 5));
    let whole = run.of_backups([&a.snapshot, &b.snapshot].into_iter());
    assert_eq!(run.of_whole_vm(&b.snapshot, vec![b.clone(), found(1, "other", 5), a]), Some(whole));
    assert_eq!(run.of_whole_vm(&b.snapshot, vec![b.clone(), found(1, "run", 6)]), None);
}

/// Bugs 3841 and 3842.
#[test]
fn runs_of_one_period_differ_unless_they_are_of_the_same_snapshots() {
    let of = |disk: &str| Run::after(None, Duration::ZERO, &schedule(&[(2, 1)]), DAY, &[disk.into()]);
    assert_ne!(of("a"), of("b"));
    let taken = |content_id: &str| {
        let snapshot =
            serde_json::json!({"name": "s", "size": 0, "created": 0, "clones": 0, "content_id": content_id});
        of("a").of_backups([serde_json::from_value(snapshot).unwrap()].iter())
    };
    assert_eq!(taken("first"), taken("first"));
    assert_ne!(taken("first"), taken("again"));
}

/// Changes a block, and backs the disk up as that day's run of a schedule.
async fn back_up(disk: &MemoryDisk<'_>, repository: &Repository, schedule: u64, day: u64, disks: u64) -> Id {
    disk.state.borrow_mut().image[day as usize] += 1;
    let snapshot = format!("run-{}", Id::random());
    disk.take_snapshot(&snapshot).await.unwrap();
    disk.state.borrow_mut().snapshots.last_mut().unwrap().0.created = day * DAY;
    let mut creation = Creation::new(repository, "vm", &|_, _| {});
    (creation.snapshot, creation.trusts_store) = (Some(&*snapshot), true);
    creation.run = Some(Run { schedule, period: day * DAY, serial: day, disks, vm: 1, instant: 0 });
    let name = format!("{}-{schedule}-{day}", disk.state.borrow().id);
    Box::pin(creation.back_up(disk, &name, false)).await.unwrap().manifest.increment
}

#[tokio::test(start_paused = true)]
async fn only_a_schedules_own_backups_expire_and_only_behind_whole_runs_of_the_whole_vm() {
    let (files, truth) = (Arc::default(), Truth::default());
    let (disks, repository) = (
        [(); 2].map(|()| MemoryDisk::new(&truth)),
        connect(&files, Faults::default(), &mut Rng::with_seed(1)),
    );
    disks[1].state.borrow_mut().id = 1;
    let expire = async |is_wanted| {
        let identities = disks.each_ref().map(Snapshots::identity);
        Box::pin(expire_backups(&repository, &identities, &schedule(&[(2, 1)]), 999 * DAY, async || {
            Ok(is_wanted)
        }))
        .await
    };
    disks[0].back_up(&repository, "by-hand", false).await.unwrap();
    back_up(&disks[0], &repository, 2, 0, 2).await;
    let mut ids = Vec::new();
    for day in 1..=3 {
        ids.push([
            back_up(&disks[0], &repository, 1, day, 2).await,
            back_up(&disks[1], &repository, 1, day, 2).await,
        ]);
    }
    // A pack of one disk's last backup rots, at the same length. So the other's doesn't count either.
    let path = File::Pack(ids[2][1], 0).to_string().into();
    let good = files.get(&path).await.unwrap().bytes().await.unwrap();
    files.put(&path, vec![0; good.len()].into()).await.unwrap();
    let pruned = expire(true).await.unwrap();
    assert_eq!((pruned.deleted.len(), pruned.damage.len()), (0, 1));
    files.put(&path, good.into()).await.unwrap();
    expire(false).await.err().unwrap();

    // Another runner's backup was given up and freed, and then its index arrived.
    let (orphan, record) =
        (Id::random(), repository.read::<Increment>(File::Increment(ids[0][0])).await.unwrap());
    repository.enter(record.entries(orphan)).await.unwrap();
    repository.write(File::Index(orphan), Index::default()).await.unwrap();
    // The second disk's fourth backup has failed.
    back_up(&disks[0], &repository, 1, 4, 2).await;
    assert_eq!(expire(true).await.unwrap().deleted, ["0-1-1", "1-1-1"]);
    let left = repository.backups().await.unwrap().backups;
    assert_eq!(left.len(), 7);
    for backup in left {
        restore(&repository, &backup).await.unwrap();
    }
}
