//! A run from start to finish: attach, prefill, warm up, measure, and wait for the last answers.

use std::collections::VecDeque;
use std::process::{Child, Command as Shell, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::arrivals::{Arrivals, disk_rates};
use crate::block::BLOCK_SIZE;
use crate::disk::{Demand, Disk};
use crate::ledger::{Ledger, Original};
use crate::link::{Command, Link};
use crate::mix::{REQUEST_BLOCKS_MAX, Requests};
use crate::report::{Mark, Phase, Report};
use crate::tally::{Tally, Window};
use crate::worker::Worker;
use crate::{Contents, Error, Fault, Mix, Pace, Plan, Process};

const ATTACHES_AT_ONCE: usize = 32;
/// For each thread.
const PREFILL_DISKS_AT_ONCE: usize = 4;
const PREFILL_DEPTH: usize = 4;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

struct Attached {
    index: usize,
    link: Link,
    blocks: u64,
}

/// A failure once the load has begun is not an error here: it gives a report that is void.
pub fn run(plan: &Plan) -> Result<Report, Error> {
    plan.check()?;
    plan.pids.iter().try_for_each(|pid| Process::watch(*pid).map(drop))?;
    let began = Instant::now();
    let mut shares = attach(plan)?;
    let (attach_seconds, disks) = (began.elapsed().as_secs_f64(), plan.uris.len() as u64);
    let mut report = Report { load: describe(plan), disks, attach_seconds, ..Report::default() };

    let [prefill_id, id] = rand::random();
    let run = Run { plan, prefill_id, id, void: AtomicBool::new(false) };
    if plan.contents == Contents::Prefill {
        in_parallel(&mut shares, |share| run.guard(run.prefill(share)))
            .into_iter()
            .try_for_each(|done| done)?;
    }
    let window = schedule(plan, &mut report)?;
    let (watched, loaded) = thread::scope(|scope| {
        let loading = scope.spawn(|| in_parallel(&mut shares, |share| run.load(share, window)));
        (run.guard(run.watch(window, &mut report)), loading.join().expect("no worker panics"))
    });

    let mut outcome = Ok(());
    for (tally, done) in loaded {
        report.add(&tally.phases, &tally.lag, &tally.timeline, 0);
        outcome = outcome.and(done);
    }
    report.void = outcome.and(watched).err().map(|error| error.to_string());
    let split = window.mark.unwrap_or(window.end);
    for (phase, length) in report.phases_mut().zip([split - window.start, window.end - split]) {
        phase.set_seconds(length.as_secs_f64());
    }
    report.work_out_ratios();
    for disk in shares.iter_mut().flatten() {
        disk.link.queue(0, Command::Disconnect);
        // Only a courtesy: the socket is closed next.
        let _ = disk.link.send(&mut Vec::new());
    }
    Ok(report)
}

fn in_parallel<T: Send, R: Send>(items: &mut [T], work: impl Fn(&mut T) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.iter_mut().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no worker panics")).collect()
    })
}

/// Returns each thread's disks. They are dealt in turn, so that the busiest go to different threads.
fn attach(plan: &Plan) -> Result<Vec<Vec<Attached>>, Error> {
    let connect = |index: usize| {
        let blame = |fault| Error::Disk { uri: plan.uris[index].clone(), fault };
        let (link, size) = Link::connect(&plan.uris[index], plan.patience).map_err(blame)?;
        match size.min(plan.span.unwrap_or(size)) / BLOCK_SIZE as u64 {
            ..REQUEST_BLOCKS_MAX => Err(blame(Fault::TooSmall)),
            blocks => Ok(Attached { index, link, blocks }),
        }
    };
    let count = plan.uris.len();
    let mut firsts: Vec<usize> = (0..count.min(ATTACHES_AT_ONCE)).collect();
    let batches = in_parallel(&mut firsts, |first| {
        (*first..count).step_by(ATTACHES_AT_ONCE).map(connect).collect::<Result<Vec<_>, _>>()
    });
    let threads = plan.threads.min(count);
    let mut shares: Vec<Vec<Attached>> = (0..threads).map(|_| Vec::new()).collect();
    for batch in batches {
        batch?.into_iter().for_each(|disk| shares[disk.index % threads].push(disk));
    }
    Ok(shares)
}

/// Fixes the times of the start, the marks and the end.
fn schedule(plan: &Plan, report: &mut Report) -> Result<Window, Error> {
    let (now, now_wall) = (Instant::now(), SystemTime::now());
    let start_wall = plan.start_at.unwrap_or(now_wall + plan.warm_up);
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
    Ok(Window { start, mark: marks.first().map(|(at, _)| start + *at), end: start + plan.duration })
}

fn describe(plan: &Plan) -> String {
    let (mix, disks) = (plan.mix, plan.uris.len());
    let disks = format!("{disks} disk{}", if disks == 1 { "" } else { "s" });
    match plan.pace {
        Pace::Closed => format!("{mix} on {disks}, closed loop at depth {}", plan.depth),
        Pace::Open { rate, .. } => format!("{mix} on {disks}, open loop at {rate} I/Os a second"),
    }
}

struct Run<'a> {
    plan: &'a Plan,
    /// These two go into the blocks' stamps.
    prefill_id: u64,
    id: u64,
    void: AtomicBool,
}

impl Run<'_> {
    /// Makes one thread's failure stop the others.
    fn guard(&self, outcome: Result<(), Error>) -> Result<(), Error> {
        outcome.inspect_err(|_| self.void.store(true, Ordering::Relaxed))
    }

    fn prefill(&self, share: &mut [Attached]) -> Result<(), Error> {
        let now = Instant::now();
        let mut unreported = Tally::new(Window { start: now, mark: None, end: now });
        for batch in share.chunks_mut(PREFILL_DISKS_AT_ONCE) {
            let disks = batch.iter_mut().map(|Attached { index, link, blocks }| {
                let requests = Requests::new(Mix::SeqWrite, *blocks, 0.0, 0);
                let ledger = Ledger::new(self.prefill_id, *index as u32, None);
                let demand = Demand::Count(blocks.div_ceil(REQUEST_BLOCKS_MAX));
                Disk::new(*index, link, requests, ledger, demand, PREFILL_DEPTH)
            });
            Worker::new(self.plan, disks.collect(), None, &mut unreported)?.run(&self.void)?;
        }
        Ok(())
    }

    fn load(&self, share: &mut [Attached], window: Window) -> (Tally, Result<(), Error>) {
        let plan = self.plan;
        let seed = |index: usize| plan.seed.rotate_left(32) ^ index as u64;
        let warm_up_start =
            window.start.checked_sub(plan.warm_up).unwrap_or(window.start).max(Instant::now());
        let arrivals = match plan.pace {
            Pace::Closed => None,
            Pace::Open { rate, disk_skew, burst_max } => {
                let all = disk_rates(rate, plan.uris.len(), disk_skew);
                let rates: Vec<f64> = share.iter().map(|disk| all[disk.index]).collect();
                Some(Arrivals::new(&rates, burst_max, warm_up_start..window.end, !seed(share[0].index)))
            }
        };
        let original = plan.mix.reads().then_some(match plan.contents {
            Contents::Sparse => Original::ZerosOrAnyRun,
            Contents::Prefilled => Original::AnyRun,
            Contents::Prefill => Original::Run(self.prefill_id),
        });
        let disks = share.iter_mut().map(|Attached { index, link, blocks }| {
            let requests = Requests::new(plan.mix, *blocks, plan.skew, seed(*index));
            let ledger = Ledger::new(self.id, *index as u32, original);
            let demand = match plan.pace {
                Pace::Closed => Demand::Until(window.end),
                Pace::Open { .. } => Demand::Backlog(VecDeque::new()),
            };
            Disk::new(*index, link, requests, ledger, demand, plan.depth)
        });
        let (disks, mut tally) = (disks.collect(), Tally::new(window));
        thread::sleep(warm_up_start - Instant::now());
        let done = Worker::new(plan, disks, arrivals, &mut tally).and_then(|worker| worker.run(&self.void));
        (tally, self.guard(done))
    }

    /// Runs the plan's commands on time, and samples the servers' processes in between.
    fn watch(&self, window: Window, report: &mut Report) -> Result<(), Error> {
        if !self.sample_until(window.start, &mut []) {
            return Ok(());
        }
        let mut own = Process::watch(std::process::id())?;
        report.processes = self.plan.pids.iter().map(|pid| Process::watch(*pid)).collect::<Result<_, _>>()?;
        let cpu_seconds =
            |processes: &[Process]| processes.iter().fold(0.0, |sum, one| sum + one.cpu_seconds);

        self.sample_until(window.mark.unwrap_or(window.end), &mut report.processes);
        report.before.cpu_seconds = cpu_seconds(&report.processes);
        let mut actions: Vec<_> = self.plan.actions.iter().collect();
        actions.sort_by_key(|action| action.at);
        let mut started = Vec::new();
        for action in actions {
            if self.sample_until(window.start + action.at, &mut report.processes) {
                started.push((&action.command, spawn(&action.command)));
            }
        }
        self.sample_until(window.end, &mut report.processes);
        if let Some(after) = &mut report.after {
            after.cpu_seconds = cpu_seconds(&report.processes) - report.before.cpu_seconds;
        }
        own.sample();
        report.own_cpu_seconds = own.cpu_seconds;

        let mut outcome = Ok(());
        for (command, child) in started {
            let why = match child.and_then(|mut child| child.wait()) {
                Ok(status) if status.success() => continue,
                Ok(status) => status.to_string(),
                Err(error) => error.to_string(),
            };
            outcome = outcome.and(Err(Error::Command { command: command.clone(), why }));
        }
        outcome
    }

    /// Returns false, early, if the run is void.
    fn sample_until(&self, deadline: Instant, processes: &mut [Process]) -> bool {
        while !self.void.load(Ordering::Relaxed) {
            if Instant::now() >= deadline {
                return true;
            }
            thread::sleep(SAMPLE_INTERVAL.min(deadline - Instant::now()));
            processes.iter_mut().for_each(Process::sample);
        }
        false
    }
}

/// The command's output goes to stderr, to stay out of the report.
fn spawn(command: &str) -> std::io::Result<Child> {
    Shell::new("sh").args(["-c", command]).stdin(Stdio::null()).stdout(std::io::stderr()).spawn()
}
