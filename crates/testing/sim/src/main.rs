//! Runs many seeds, or replays one with its logs.

mod expected_failures;
mod replay;
mod sweep;

use std::ops::Range;
use std::process::ExitCode;

use clap::Parser;
use kelpie_sim::{Kind, SWEEP};
use tracing::Level;

/// The system's allocator took a fifth of a seed's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates whole Kelpie clusters under faults, and checks every answer against the promises.
#[derive(Parser)]
#[command(group = clap::ArgGroup::new("which").required(true))]
struct Arguments {
    /// Run these seeds, such as 0..1000, and list those that fail.
    #[arg(long, value_parser = parse_range, group = "which")]
    seeds: Option<Range<u64>>,
    /// Run the sweep's seeds of every kind, or only this percentage of them.
    #[arg(long, value_name = "PERCENT", group = "which", conflicts_with = "Additions")]
    #[arg(num_args = 0..=1, default_missing_value = "100", value_parser = clap::value_parser!(u64).range(1..=100))]
    sweep: Option<u64>,
    /// Begin each kind of the sweep at this seed, to hunt among seeds that no stage runs.
    #[arg(long, default_value = "0", conflicts_with_all = ["seed", "seeds"])]
    from: u32,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// Also print each seed's trace and CPU time. A change that only moves code keeps every trace.
    #[arg(long, conflicts_with = "seed")]
    traces: bool,
    /// Replay one seed, with its logs.
    #[arg(long, group = "which")]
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
    // schedule; the sweep has some seeds with it. Turn it on after a change to how space is counted or
    // freed. See `journal/new-faults.md`.
    /// End each seed with guests that fill the drives.
    #[arg(long)]
    fill: bool,
    // Finds what plain seeds miss: on 6fbfada, 33 of 1,500 failed with it and none without. Off so that a
    // plain seed keeps its schedule; the sweep has some seeds with it. Turn it on after a change to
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
    // longer; the sweep has some. Turn it on after a change to calls' limits or to how nodes are marked down.
    // See `journal/loosened-tests.md`.
    /// Give each seed 12 to 16 nodes, and more slow links.
    #[arg(long)]
    fleet: bool,
    // Finds histories that mix. Off because it is a schedule of its own, with none of the other faults;
    // the sweep has some seeds with it. Turn it on after a change to branches, eras, takeovers or how
    // stores are admitted. See `journal/random-restores.md`.
    /// Instead, restore whole clusters to backups, drill them, and have the other histories' files turn up.
    #[arg(long)]
    restores: bool,
    // Finds stale sectors that pass for records. Off because a plain seed writes too little to go round a keeper's files.
    // Turn it on after a change to `wal`. See `journal/bugs/4200-torn-frame-revives-an-old-lap.md`.
    /// Instead, cut the power again and again while keepers write over earlier laps, with blocks that share a CRC-32C.
    #[arg(long)]
    laps: bool,
    // Finds faults in what only drivers ask for. Off so that a plain seed keeps its schedule. Turn it on after a change
    // to how disks are made or deleted. See `journal/drivers-api.md`.
    /// Also clone disks that are in use, label snapshots, and delete disks while their snapshots stay.
    #[arg(long)]
    drivers: bool,
    // Finds faults in commands on several disks. Off so that a plain seed keeps its schedule; the sweep has some seeds
    // with it. Turn it on after a change to snapshots or deletes. See `journal/snapshot-groups.md`.
    /// Add a VM with several disks, whose snapshots are taken in groups.
    #[arg(long)]
    groups: bool,
    // Finds sums that count a node which stores nothing. Off so that a plain seed keeps its schedule. Turn it on after a
    // change to membership or health. See `journal/gateway-only.md`.
    /// Add two to five gateway-only nodes, any number of which may be emptied or rolled back. Log devices die too.
    #[arg(long)]
    gateways: bool,
    // Finds blocks that are freed too soon, kept for good or billed wrongly where two features meet. Off because it is a
    // schedule of its own; the sweep has some seeds with it. Turn it on after a change to snapshots, clones, freeing or
    // bills. See `journal/families.md`.
    /// Instead, grow a family of disks by every command that shares blocks, and check what is stored and billed.
    #[arg(long)]
    families: bool,
}

impl Additions {
    fn kind(self) -> Kind {
        let Self { fill, chores, resumes, runs, fleet, restores, laps, drivers, groups, gateways, families } =
            self;
        let flags = [
            (fill, Kind::Fill),
            (chores, Kind::Chores),
            (resumes, Kind::Resumes),
            (runs, Kind::Runs),
            (fleet, Kind::Fleet),
            (restores, Kind::Restores),
            (laps, Kind::Laps),
            (drivers, Kind::Drivers),
            (groups, Kind::Groups),
            (gateways, Kind::Gateways),
            (families, Kind::Families),
        ];
        flags.into_iter().find_map(|(is_given, kind)| is_given.then_some(kind)).unwrap_or(Kind::Plain)
    }
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let ends = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    ends.filter(|range| !range.is_empty()).ok_or_else(|| "give a range such as 0..1000".into())
}

fn main() -> ExitCode {
    let Arguments { seeds, sweep, from, jobs, traces, seed, additions, log } = Arguments::parse();
    if let Some(seed) = seed {
        kelpie_sim::print_logs(log);
        replay::run(additions.kind(), seed);
        return ExitCode::SUCCESS;
    }
    let batches = match (seeds, sweep) {
        (Some(seeds), _) => vec![(additions.kind(), seeds)],
        (None, percent) => {
            let (from, percent) = (u64::from(from), percent.expect("one of the three is required"));
            SWEEP.iter().map(|&(kind, count)| (kind, from..from + (count * percent).div_ceil(100))).collect()
        }
    };
    let jobs = jobs.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from);
    if sweep::run(batches, jobs, traces) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
