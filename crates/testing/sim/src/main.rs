//! Runs many seeds, or replays one with its logs.

mod expected_failures;

use std::ops::Range;
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use clap::Parser;
use tracing::Level;

use crate::expected_failures::EXPECTED_FAILURES;

/// The system's allocator took a fifth of a seed's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A run of a seed that takes this much real time is in a loop that lets no virtual time pass. Time in which the
/// machine had no core for it doesn't count, so that seeds can run at the lowest priority.
const SEED_TIME_MAX: Duration = Duration::from_secs(120);

/// Simulates whole Kelpie clusters under faults, and checks every answer against the promises.
#[derive(Parser)]
struct Arguments {
    /// Run these seeds, such as 0..1000, and list those that fail.
    #[arg(long, value_parser = parse_range, required_unless_present = "seed", conflicts_with = "seed")]
    seeds: Option<Range<u64>>,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long)]
    jobs: Option<usize>,
    /// Also print each seed's trace and CPU time. A change that only moves code keeps every trace.
    #[arg(long, conflicts_with = "seed")]
    traces: bool,
    /// Replay one seed, with its logs.
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    additions: Additions,
    /// How much a replay logs: `trace` shows every request.
    #[arg(long, default_value = "debug")]
    log: Level,
}

/// Faults that a few seeds still fail under, and that are left out unless asked for.
#[derive(Clone, Copy, clap::Args)]
#[group(multiple = false)]
struct Additions {
    // Finds jams on full drives: 4 of 1,000 seeds failed on 6fbfada. Off so that a plain seed keeps its
    // schedule; `scripts/test` runs some seeds with it. Turn it on after a change to how space is counted or
    // freed. See `journal/new-faults.md`.
    /// End each seed with guests that fill the drives.
    #[arg(long)]
    fill: bool,
    // Finds what plain seeds miss: on 6fbfada, 33 of 1,500 failed with it and none without. Off so that a
    // plain seed keeps its schedule; `scripts/test` runs some seeds with it. Turn it on after a change to
    // membership, takeovers or repair. See `journal/new-faults.md`.
    /// Add operators' commands, old folders and slow syncs to each seed's faults.
    #[arg(long)]
    chores: bool,
    // Finds faults in going on without some keepers and voters. Off so that a plain seed keeps its schedule. Turn
    // it on after a change to membership or takeovers. See `journal/resuming.md`.
    /// Add power cuts that some hosts stay away from, and a `cluster resume` after each.
    #[arg(long)]
    resumes: bool,
    // Finds faults in writes that log a block for one another, which plain seeds seldom draw. Off so that a plain seed
    // keeps its schedule. Turn it on after a change to a write's path through the gateway. See `journal/misaligned-writes.md`.
    /// Make writes in runs that meet within blocks, and end every third seed as --fill does.
    #[arg(long)]
    runs: bool,
    // Reaches the rules for hot spots, which need more members than a plain seed has. Off because such seeds take
    // longer; `scripts/test` runs some. Turn it on after a change to calls' limits or to how nodes are marked down.
    // See `journal/loosened-tests.md`.
    /// Give each seed 12 to 16 nodes, and more slow links.
    #[arg(long)]
    fleet: bool,
    // Finds histories that mix. Off because it is a schedule of its own, with none of the other faults;
    // `scripts/test` runs some seeds with it. Turn it on after a change to branches, eras, takeovers or how
    // stores are admitted. See `journal/random-restores.md`.
    /// Instead, restore whole clusters to backups, drill them, and have the other histories' files turn up.
    #[arg(long)]
    restores: bool,
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let ends = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    ends.filter(|range| !range.is_empty()).ok_or_else(|| "give a range such as 0..1000".into())
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    match (arguments.seed, arguments.seeds) {
        (Some(seed), _) => replay(seed, arguments.log, arguments.additions),
        (None, seeds) => {
            let jobs = arguments.jobs.unwrap_or_else(cores);
            run_all(seeds.unwrap_or_default(), jobs, arguments.additions, arguments.traces)
        }
    }
}

fn replay(
    seed: u64,
    level: Level,
    Additions { fill, chores, resumes, runs, fleet, restores }: Additions,
) -> ExitCode {
    kelpie_sim::print_logs(level);
    if restores {
        let tally = within_time_limit(|| kelpie_sim::run_seed_with_restores(seed));
        println!("{tally:?}");
        print_trace(tally.trace);
        return ExitCode::SUCCESS;
    }
    let run = match (fill, chores) {
        (true, _) => kelpie_sim::run_seed_and_fill,
        (_, true) => kelpie_sim::run_seed_with_chores,
        _ if resumes => kelpie_sim::run_seed_with_resumes,
        _ if runs => kelpie_sim::run_seed_with_runs,
        _ if fleet => kelpie_sim::run_seed_in_a_fleet,
        _ => kelpie_sim::run_seed,
    };
    let summary = within_time_limit(|| run(seed));
    summary.unchecked.iter().for_each(|ok| within_time_limit(|| ok.check()));
    println!("{summary:?}");
    print_trace(summary.trace);
    ExitCode::SUCCESS
}

/// This is a replay's last line, which `--traces` passes on.
fn print_trace(trace: u64) {
    println!("trace {trace:016x}, {:.2} s of CPU", scheduler_time(0).as_secs_f64());
}

/// How long the main thread has been ready to run, and has not been running.
fn time_without_a_core() -> Duration {
    scheduler_time(1)
}

fn scheduler_time(field: usize) -> Duration {
    let statistics = std::fs::read_to_string("/proc/self/schedstat").unwrap_or_default();
    Duration::from_nanos(statistics.split(' ').nth(field).and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}

fn within_time_limit<T>(run: impl FnOnce() -> T) -> T {
    let (_running, ended) = mpsc::channel::<()>();
    let (began, waited_before) = (Instant::now(), time_without_a_core());
    let time_taken = move || (began.elapsed() + waited_before).saturating_sub(time_without_a_core());
    std::thread::spawn(move || {
        while ended.recv_timeout(SEED_TIME_MAX.saturating_sub(time_taken())) == Err(RecvTimeoutError::Timeout)
        {
            if time_taken() >= SEED_TIME_MAX {
                eprintln!("still running after {SEED_TIME_MAX:?} of real time");
                std::process::exit(1);
            }
        }
    });
    run()
}

/// Each seed gets a process of its own, because a node that panics aborts.
fn run_all(
    seeds: Range<u64>,
    jobs: usize,
    Additions { fill, chores, resumes, runs, fleet, restores }: Additions,
    prints_traces: bool,
) -> ExitCode {
    let program = std::env::current_exe().expect("this program has a path");
    let (next, failed, began) = (AtomicU64::new(seeds.start), AtomicU64::new(0), Instant::now());
    let flags = [
        (fill, "--fill"),
        (chores, "--chores"),
        (resumes, "--resumes"),
        (restores, "--restores"),
        (runs, "--runs"),
        (fleet, "--fleet"),
    ];
    let addition = flags.into_iter().find_map(|(is_given, flag)| is_given.then_some(flag));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            let mut child = Command::new(&program);
            child.args(["--log", "error", "--seed", &seed.to_string()]).env("RUST_BACKTRACE", "0");
            let output = child.args(addition).output().expect("this program can be run again");
            let complaint = String::from_utf8_lossy(&output.stderr);
            let expected = EXPECTED_FAILURES.iter().find(|it| (it.seed, it.addition) == (seed, addition));
            if output.status.success() {
                if prints_traces {
                    let trace = String::from_utf8_lossy(&output.stdout);
                    println!("seed {seed}: {}", trace.lines().last().unwrap_or_default());
                }
                if expected.is_some() {
                    failed.fetch_add(1, Ordering::Relaxed);
                    println!("seed {seed}: passed, but expected_failures.rs lists it");
                }
            } else if let Some(expected) = expected.filter(|it| complaint.contains(it.complaint)) {
                println!("seed {seed}: failed as expected, with a known bug: {}", expected.complaint);
            } else {
                failed.fetch_add(1, Ordering::Relaxed);
                let lines = complaint.lines().filter(|line| !line.is_empty() && !line.starts_with("note:"));
                let lines: Vec<_> =
                    lines.map(|line| line.split("panicked at ").last().unwrap_or(line)).collect();
                println!("seed {seed}: {}", lines.join(" "));
            }
        }
    };
    std::thread::scope(|scope| (0..jobs).for_each(|_| _ = scope.spawn(work)));
    let failed = failed.into_inner();
    println!("{failed} of {} seeds failed unexpectedly, in {:.0?}", seeds.end - seeds.start, began.elapsed());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
