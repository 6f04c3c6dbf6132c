//! A run from start to finish: attach, prefill, warm up, measure, and wait for the last answers.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::arrivals::{Arrivals, disk_rates};
use crate::attach::{Attached, attach, disconnect, fill, in_parallel};
use crate::disk::{Demand, Disk};
use crate::host::{self, Replay, Replays};
use crate::ledger::{Ledger, Original};
use crate::mix::Requests;
use crate::report::{Mark, Phase, Report};
use crate::scatter::Scatter;
use crate::shell::Running;
use crate::tally::{Tally, Window};
use crate::worker::{Schedule, Worker};
use crate::{Action, Contents, Error, Mix, Pace, Plan, Process};

/// For threads to start and decode their recordings, which would otherwise make the first requests late.
const REPLAY_LEAD: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// A failure once the load has begun is not an error here: it gives a report that is void.
pub fn run(plan: &Plan) -> Result<Report, Error> {
    plan.check()?;
    plan.pids.iter().try_for_each(|pid| Process::watch(*pid).map(drop))?;
    let began = Instant::now();
    let mut shares =
        attach(plan, |index| matches!(plan.pace, Pace::Host { .. }).then(|| host::disks()[index].bytes))?;
    let (attach_seconds, disks) = (began.elapsed().as_secs_f64(), plan.uris.len() as u64);
    let mut report = Report {
        load: describe(plan),
        disks,
        attach_seconds,
        interval_seconds: plan.interval.as_secs_f64(),
        ..Report::default()
    };

    let [prefill_id, id] = rand::random();
    if plan.contents == Contents::Prefill {
        fill(plan, &mut shares, prefill_id, |index| index as u32)?;
    }
    let lead = if matches!(plan.pace, Pace::Host { .. }) { REPLAY_LEAD } else { Duration::ZERO };
    let run =
        Run { plan, prefill_id, id, ready: Instant::now() + lead, void: false.into(), is_over: false.into() };
    let window = schedule(plan, lead, &mut report)?;
    let is_batch = matches!(plan.pace, Pace::Batch { .. });
    let (watched, (loaded, last_answer)) = thread::scope(|scope| {
        let loading = scope.spawn(|| {
            let loaded = in_parallel(&mut shares, |share| run.load(share, window));
            run.is_over.store(is_batch, Ordering::Relaxed);
            (loaded, Instant::now())
        });
        (run.guard(run.watch(window, &mut report)), loading.join().expect("no worker panics"))
    });

    let mut outcome = Ok(());
    for (tally, done) in loaded {
        report.add(&tally.phases, &tally.lag, &tally.timeline, 0);
        report.add_sums(tally.totals, &tally.intervals);
        outcome = outcome.and(done);
    }
    report.void = outcome.and(watched).err().map(|error| error.to_string());
    if plan.contents == Contents::Discarded {
        report.void.get_or_insert("the server keeps nothing, so reads were not verified".into());
    }
    let end = if is_batch { last_answer } else { window.end };
    let split = window.mark.unwrap_or(end);
    for (phase, length) in report.phases_mut().zip([split - window.start, end - split]) {
        phase.set_seconds(length.as_secs_f64());
    }
    report.work_out_ratios();
    disconnect(shares);
    Ok(report)
}

/// Fixes the times of the start, the marks and the end.
fn schedule(plan: &Plan, lead: Duration, report: &mut Report) -> Result<Window, Error> {
    let (now, now_wall) = (Instant::now(), SystemTime::now());
    let start_wall = plan.start_at.unwrap_or(now_wall + lead + plan.warm_up);
    let missed = |_| Error::Plan("the time to start had passed when the disks were ready");
    let start = now + start_wall.duration_since(now_wall).map_err(missed)?;

    let mut marks: Vec<_> = plan.actions.iter().map(|action| (action.at, action.command.as_str())).collect();
    if let Some(mark_at) = plan.mark_at {
        let at = mark_at.duration_since(start_wall).ok().filter(|at| *at < plan.duration);
        marks.push((at.ok_or(Error::Plan("the mark's time is not within the run"))?, "mark"));
    }
    marks.sort();
    report.started_unix = start_wall.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    for (at, label) in &marks {
        report.marks.push(Mark { unix: report.started_unix + at.as_secs_f64(), label: (*label).into() });
    }
    report.after = marks.first().map(|_| Phase::default());
    Ok(Window {
        start,
        mark: marks.first().map(|(at, _)| start + *at),
        end: start + plan.duration,
        interval: plan.interval,
    })
}

fn describe(plan: &Plan) -> String {
    let size = plan.overrides.request_size.map_or(String::new(), |bytes| format!(" of {} KiB", bytes >> 10));
    let flushes = if plan.overrides.no_flushes { " with no flushes" } else { "" };
    let (mix, disks) = (format!("{}{size}{flushes}", plan.mix), plan.uris.len());
    let disks = format!("{disks} disk{}", if disks == 1 { "" } else { "s" });
    match plan.pace {
        Pace::Closed => format!("{mix} on {disks}, closed loop at depth {}", plan.depth),
        Pace::Batch { requests } => {
            format!("{mix} on {disks}, {requests} requests each at depth {}", plan.depth)
        }
        Pace::Open { rate, .. } => {
            let changes = plan.rate_changes.iter().map(|it| format!(", {} from {:?}", it.rate, it.at));
            format!("{mix} on {disks}, open loop at {rate} I/Os a second{}", changes.collect::<String>())
        }
        Pace::Host { speed } => {
            format!("recorded guests on {disks}, at {speed} times their speed, seed {}", plan.seed)
        }
    }
}

struct Run<'a> {
    plan: &'a Plan,
    /// These two go into the blocks' stamps.
    prefill_id: u64,
    id: u64,
    /// The earliest that the load may begin.
    ready: Instant,
    void: AtomicBool,
    /// A batch has had its last answer.
    is_over: AtomicBool,
}

impl Run<'_> {
    /// Makes one thread's failure stop the others.
    fn guard(&self, outcome: Result<(), Error>) -> Result<(), Error> {
        outcome.inspect_err(|_| self.void.store(true, Ordering::Relaxed))
    }

    fn load(&self, share: &mut [Attached], window: Window) -> (Tally, Result<(), Error>) {
        let plan = self.plan;
        let seed = |index: usize| plan.seed.rotate_left(32) ^ index as u64;
        let warm_up_start = self.warm_up_start(window);
        let schedule = match plan.pace {
            Pace::Closed | Pace::Batch { .. } => Schedule::None,
            Pace::Open { rate, disk_skew, burst_max } => {
                let all = disk_rates(rate, plan.uris.len(), disk_skew);
                let rates: Vec<f64> = share.iter().map(|disk| all[disk.index]).collect();
                let during = warm_up_start..window.end;
                let changes = plan.rate_changes.iter().map(|it| (window.start + it.at, it.rate / rate));
                let seed = !seed(share[0].index);
                Schedule::Random(Arrivals::new(&rates, changes.collect(), burst_max, during, seed))
            }
            Pace::Host { speed } => {
                let replays = share.iter().map(|disk| Replay::planned(plan, disk.index, disk.bytes));
                Schedule::Recorded(Replays::new(replays.collect(), speed, warm_up_start..window.end))
            }
        };
        let disks = share.iter_mut().map(|disk| {
            // Clones of one image boot alike.
            let seed = seed(if plan.mix == Mix::Boot { 0 } else { disk.index });
            let requests = || match Scatter::planned(plan, disk.index, disk.blocks()) {
                Some(scatter) => Requests::scattered(plan.mix, scatter, plan.skew, seed).with(plan.overrides),
                None => Requests::new(plan.mix, disk.blocks(), plan.skew, seed).with(plan.overrides),
            };
            let demand = match plan.pace {
                Pace::Closed => Demand::Until(requests(), window.end),
                Pace::Batch { requests: count } => Demand::Count(requests(), count),
                Pace::Open { .. } => Demand::Backlog(requests(), VecDeque::new()),
                Pace::Host { .. } => Demand::Replay(VecDeque::new()),
            };
            let ledger = Ledger::new(self.id, disk.index as u32, self.original(disk.index));
            Disk::new(disk.index, &mut disk.link, ledger, demand, plan.depth)
        });
        let (disks, mut tally) = (disks.collect(), Tally::new(window));
        thread::sleep(warm_up_start - Instant::now());
        let done = Worker::new(plan, disks, schedule, &mut tally).and_then(|worker| worker.run(&self.void));
        tally.name_worst_disks(&plan.uris);
        (tally, self.guard(done))
    }

    fn warm_up_start(&self, window: Window) -> Instant {
        let planned = window.start.checked_sub(self.plan.warm_up).unwrap_or(window.start);
        // Not from when this thread got going, or what fell due before then would never be offered. Recorded guests
        // must also agree on the time, for a seed to decide which of their surges meet.
        planned.max(self.ready)
    }

    fn original(&self, index: usize) -> Option<Original> {
        let reads = self.plan.mix.reads() || matches!(self.plan.pace, Pace::Host { .. });
        reads.then(|| match self.plan.contents {
            Contents::Sparse | Contents::LeftByHost => Original::ZerosOrAnyRun,
            Contents::Prefilled => Original::AnyRun,
            Contents::Prefill => Original::Run { run: self.prefill_id, disk: index as u32 },
            Contents::Host { run, clones } => Original::Run { run, disk: host::filled_as(index, clones) },
            Contents::Discarded => Original::Discarded,
        })
    }

    /// Runs the plan's commands on time, and samples the servers' processes in between.
    fn watch(&self, window: Window, report: &mut Report) -> Result<(), Error> {
        if !self.sample_until(window.start, &mut []) {
            return Ok(());
        }
        let mut own = Process::watch(std::process::id())?;
        report.processes = self.plan.pids.iter().map(|pid| Process::watch(*pid)).collect::<Result<_, _>>()?;

        let split = window.mark.unwrap_or(window.end);
        let mut actions: Vec<_> = self.plan.actions.iter().chain(&self.plan.background).collect();
        actions.sort_by_key(|action| action.at);
        let (before, after) = actions.split_at(actions.partition_point(|one| window.start + one.at < split));
        let mut started = Vec::new();
        let mut cpu_seconds_by = |end, actions: &[&Action]| {
            for action in actions {
                if self.sample_until(window.start + action.at, &mut report.processes) {
                    started.push(Running::start(&action.command));
                }
            }
            self.sample_until(end, &mut report.processes);
            report.processes.iter().fold(0.0, |sum, process| sum + process.cpu_seconds)
        };
        report.before.cpu_seconds = cpu_seconds_by(split, before);
        let in_all = cpu_seconds_by(window.end, after);
        if let Some(after) = &mut report.after {
            after.cpu_seconds = in_all - report.before.cpu_seconds;
        }
        own.sample();
        report.own_cpu_seconds = own.cpu_seconds;
        let outcomes: Vec<_> = started.into_iter().map(Running::wait).collect();
        outcomes.into_iter().collect()
    }

    /// Returns false, early, if the run is void.
    fn sample_until(&self, deadline: Instant, processes: &mut [Process]) -> bool {
        while !self.void.load(Ordering::Relaxed) {
            if Instant::now() >= deadline || self.is_over.load(Ordering::Relaxed) {
                return true;
            }
            thread::sleep(SAMPLE_INTERVAL.min(deadline - Instant::now()));
            processes.iter_mut().for_each(Process::sample);
        }
        false
    }
}
