//! `kelpie bench`: the flags of the load generator, and where its report goes.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use kelpie_bench::host::{self, Site, Statistics};
use kelpie_bench::{Action, Contents, Mix, Overrides, Pace, Plan, RateChange, Report, Uri};

use crate::error::{Context, Error, Result};
use crate::output::Output;
use crate::units::{Size, Span};

/// As deep as a guest's virtio queue commonly is.
const OPEN_LOOP_DEPTH: usize = 128;
const BATCH_DURATION_MAX: Duration = Duration::from_secs(86_400);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Bench {
    #[command(subcommand)]
    other: Option<Other>,
    /// What `kelpie disk url` prints, or any nbd://HOST:PORT/EXPORT, nbd+unix:///EXPORT?socket=PATH or
    /// vhost-user:PATH. Their data is overwritten!
    #[arg(value_name = "URI")]
    uris: Vec<Uri>,
    /// A file of more URIs, one a line
    #[arg(long, value_name = "FILE")]
    uris_from: Option<PathBuf>,
    /// 4k, mixed, mixed-write, commit, boot, write, write-flush, read, seq-write, seq-read or append
    #[arg(long, default_value = "4k")]
    mix: Mix,
    /// For a mix with one size, another: from 4K to 1M
    #[arg(long, value_name = "SIZE")]
    request_size: Option<Size>,
    /// Leave out the mix's flushes
    #[arg(long)]
    no_flushes: bool,
    /// Begin requests this far past a multiple of 4K; a partition at sector 63 has 3584. Any later load must prefill
    /// the disks again
    #[arg(long, value_name = "SIZE", requires = "prefill")]
    misalign: Option<Size>,
    /// Use only this many blocks, two in each 4M, all over the disks. With --rate, the busier disks have more of them
    #[arg(long, value_name = "BLOCKS")]
    scatter: Option<u64>,
    /// Make only this many requests of each disk, with no warm-up, and report how long that took
    #[arg(long, conflicts_with_all = ["rate", "warm_up", "duration"])]
    requests: Option<u64>,
    /// Open loop: this many reads and writes a second over all disks [default: closed loop]
    #[arg(long)]
    rate: Option<f64>,
    /// Change the rate this long after measuring begins, as in 60s=5000; may be repeated
    #[arg(long, value_name = "DURATION=RATE", requires = "rate", value_parser = rate_change)]
    rate_from: Vec<RateChange>,
    /// Requests in flight on each disk [default: 16; with --rate, at most 128]
    #[arg(long)]
    depth: Option<usize>,
    /// The Zipf exponent within a disk; 0 is uniform
    #[arg(long, default_value_t = 1.1)]
    skew: f64,
    /// The Zipf exponent between disks, the first being the busiest
    #[arg(long, default_value_t = 1.1, requires = "rate")]
    disk_skew: f64,
    /// The most requests that fall due on a disk at once; 1 for no bursts
    #[arg(long, default_value_t = 32, requires = "rate")]
    burst: u32,
    /// First write every block. Needed unless the disks are new or hold only this benchmark's data
    #[arg(long)]
    prefill: bool,
    /// An earlier run prefilled the disks, so zeros are a wrong answer
    #[arg(long, conflicts_with = "prefill")]
    prefilled: bool,
    /// The disks hold what `bench host` wrote
    #[arg(long, conflicts_with_all = ["prefill", "prefilled"])]
    after_host: bool,
    /// Each disk is served by one of them
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Decides the requests and their times [default: random]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    common: Common,
}

fn rate_change(text: &str) -> std::result::Result<RateChange, String> {
    let (at, rate) = text.split_once('=').ok_or("expected DURATION=RATE, as in 60s=5000")?;
    let at = at.parse::<Span>().map_err(|error| error.to_string())?.0;
    Ok(RateChange { at, rate: rate.parse().map_err(|_| format!("{rate} is not a number"))? })
}

/// The flags of every load.
#[derive(clap::Args)]
struct Common {
    /// How long to measure
    #[arg(long, default_value = "30s")]
    duration: Span,
    /// How long to load the disks before measuring
    #[arg(long, default_value = "2s", value_name = "DURATION")]
    warm_up: Span,
    /// A run of three or more such stretches has figures for each
    #[arg(long, default_value = "60s", value_name = "DURATION")]
    interval: Span,
    /// In an open loop, drop a request that falls due while its disk is at its depth, instead of queueing it
    #[arg(long)]
    drop_excess: bool,
    /// Or queue it, unless its disk's queue is already this far behind
    #[arg(long, value_name = "DURATION", conflicts_with = "drop_excess")]
    backlog: Option<Span>,
    /// If a server hangs up, connect again and repeat what it had not answered, as a VM does
    #[arg(long)]
    reconnect: bool,
    /// Use only this much of each disk
    #[arg(long, value_name = "SIZE")]
    span: Option<Size>,
    /// When to run the matching --run; the earliest divides the report into before and after
    #[arg(long, value_name = "DURATION")]
    at: Vec<Span>,
    /// A shell command, such as 'kill -STOP 1234'; may be repeated, each with its --at
    #[arg(long, value_name = "COMMAND")]
    run: Vec<String>,
    /// Begin measuring at this time, to line up with other machines
    #[arg(long, value_name = "UNIX_TIME", value_parser = unix_time)]
    start_at: Option<SystemTime>,
    /// Divide the report at this time, when something else will cause a fault
    #[arg(long, value_name = "UNIX_TIME", value_parser = unix_time)]
    mark_at: Option<SystemTime>,
    /// Count the CPU and memory of these processes
    #[arg(long, value_name = "PID,...", value_delimiter = ',')]
    pids: Vec<u32>,
    /// Give up on a server that is silent for this long
    #[arg(long, default_value = "60s", value_name = "DURATION")]
    patience: Span,
    #[command(flatten)]
    files: Files,
}

#[derive(clap::Args)]
struct Host {
    /// For a server that takes disks' names: where each is served, with {} for its name, such as nbd://HOST:PORT/{}.
    /// Their data is overwritten! For Kelpie, give only --manage
    #[arg(value_name = "URI", required_unless_present_any = ["manage", "describe", "list", "ideal"])]
    uri: Option<String>,
    /// Creates, clones and snapshots the disks, and gives their URLs: `kelpie`, or a command that takes the same words. Without it the
    /// disks must exist, and there are no clones or snapshots
    #[arg(long, value_name = "COMMAND")]
    manage: Option<String>,
    #[arg(long, hide = true)]
    cache: Option<String>,
    /// First write this many times its size over each disk, at random, with snapshots coming and going
    #[arg(long, value_name = "TIMES", default_value_t = 0)]
    age: u32,
    /// Begins the disks' names
    #[arg(long, default_value = "bench")]
    name: String,
    /// Multiplies the rate, by playing the recordings faster or slower
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
    /// Put every guest off the 4K grid, and have three write this much a second, for 1 to 2 s in each 30
    #[arg(long, value_name = "SIZE", conflicts_with = "describe")]
    storms: Option<Size>,
    /// Decides where each guest is in its recording, and the order of the snapshots
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Runs once the disks have been made and filled; the load waits for it to end
    #[arg(long, value_name = "COMMAND")]
    when_ready: Option<String>,
    /// Runs after --when-ready, and prints the time for --start-at, so that hosts can agree on one once all are ready
    #[arg(long, value_name = "COMMAND", conflicts_with = "start_at")]
    start_from: Option<String>,
    /// Prints more --pids, once the disks have been made
    #[arg(long, value_name = "COMMAND")]
    pids_from: Option<String>,
    /// The server keeps nothing: measure the benchmark itself, in a run that is void
    #[arg(long, conflicts_with = "manage")]
    null_server: bool,
    /// Only print the load's statistics
    #[arg(long)]
    describe: bool,
    /// Only work out the writes' waits at an ideal server that takes this much a second, from each disk in turn
    #[arg(long, value_name = "SIZE", conflicts_with_all = ["describe", "list", "manage", "uri"])]
    ideal: Option<Size>,
    /// Only print each disk's name and size in bytes
    #[arg(long, conflicts_with = "describe")]
    list: bool,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Subcommand)]
enum Other {
    /// The main load: one host's 67 guests at their peak, replayed from recordings of real ones
    Host(Box<Host>),
    /// Add up the reports of runs made at the same time, or show or plot one again
    Merge {
        #[arg(required = true, value_name = "REPORT")]
        reports: Vec<PathBuf>,
        #[command(flatten)]
        files: Files,
    },
}

#[derive(clap::Args)]
struct Files {
    /// Also save the report as JSON
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Draw the timeline as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Begins the plot's heading
    #[arg(long, requires = "plot")]
    title: Option<String>,
}

fn unix_time(text: &str) -> std::result::Result<SystemTime, &'static str> {
    let since = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    since.and_then(|since| UNIX_EPOCH.checked_add(since)).ok_or("expected seconds since 1970")
}

impl Bench {
    pub fn run(self, output: Output) -> Result {
        match &self.other {
            Some(Other::Host(host)) => host.run(output),
            Some(Other::Merge { reports, files }) => {
                let reports = reports.iter().map(|path| load(path)).collect::<Result<_>>()?;
                let unrelated = "the runs must overlap in time, and all have a mark or all have none";
                files.deliver(&Report::merge(reports).ok_or(Error::failed(unrelated))?, output)
            }
            None => self.common.run(&self.plan()?, output),
        }
    }

    fn plan(&self) -> Result<Plan> {
        let mut uris = self.uris.clone();
        if let Some(path) = &self.uris_from {
            for line in kelpie_client::read_text(path).on("read", path)?.lines().map(str::trim) {
                if !line.is_empty() {
                    uris.push(line.parse().doing(format_args!("understand {line}"))?);
                }
            }
        }
        let (pace, depth) = match self.rate {
            Some(rate) => {
                (Pace::Open { rate, disk_skew: self.disk_skew, burst_max: self.burst }, OPEN_LOOP_DEPTH)
            }
            None => (self.requests.map_or(Pace::Closed, |requests| Pace::Batch { requests }), 16),
        };
        let mut common = self.common.plan()?;
        if self.requests.is_some() {
            (common.warm_up, common.duration) = (Duration::ZERO, BATCH_DURATION_MAX);
        }
        Ok(Plan {
            uris,
            mix: self.mix,
            overrides: Overrides {
                request_size: self.request_size.map(|size| size.0),
                no_flushes: self.no_flushes,
                misalignment: self.misalign.map(|size| size.0),
                scattered_blocks: self.scatter,
                storm_rate: None,
            },
            pace,
            rate_changes: self.rate_from.clone(),
            depth: self.depth.unwrap_or(depth),
            skew: self.skew,
            contents: match (self.prefill, self.prefilled) {
                (true, _) => Contents::Prefill,
                (_, true) => Contents::Prefilled,
                _ if self.after_host => Contents::LeftByHost,
                _ => Contents::Sparse,
            },
            threads: self.threads,
            // Repeating the last run's addresses would find them all in a cache.
            seed: self.seed.unwrap_or_else(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64),
            ..common
        })
    }
}

impl Host {
    fn run(&self, output: Output) -> Result {
        if self.cache.is_some() {
            return Err(Error::Usage(
                "--cache is gone, since every answered write is saved; leave it out".into(),
            ));
        }
        let site = Site {
            uri: self.uri.clone(),
            name: self.name.clone(),
            manage: self.manage.clone(),
            age: self.age,
        };
        let mut plan = Plan {
            pace: Pace::Host { speed: self.speed },
            overrides: Overrides { storm_rate: self.storms.map(|rate| rate.0), ..Overrides::default() },
            contents: if self.null_server { Contents::Discarded } else { Contents::Sparse },
            // So that making or checking one disk's surge never delays another's requests.
            threads: host::disks().len(),
            seed: self.seed,
            ..self.common.plan()?
        };
        if self.describe {
            return output.show(&Statistics::of(self.seed), Statistics::to_string);
        }
        if let Some(rate) = self.ideal {
            return self.common.files.deliver(&host::ideal_report(&plan, rate.0).map_err(explain)?, output);
        }
        if self.list {
            let line = |(name, bytes): &(String, u64)| format!("{name} {bytes}");
            let disks = site.names_and_sizes(plan.span);
            return output.show(&disks, |disks| disks.iter().map(line).collect::<Vec<_>>().join("\n"));
        }
        host::set_up(&site, &mut plan).map_err(explain)?;
        if let Some(command) = &self.when_ready {
            kelpie_bench::output_of(command).map_err(explain)?;
        }
        if let Some(command) = &self.start_from {
            let time = kelpie_bench::output_of(command).map_err(explain)?;
            let unclear = |why| Error::failed(format!("--start-from printed {time:?}: {why}"));
            plan.start_at = Some(unix_time(time.trim()).map_err(unclear)?);
        }
        if let Some(command) = &self.pids_from {
            for pid in kelpie_bench::output_of(command).map_err(explain)?.split_whitespace() {
                plan.pids.push(pid.parse().doing(format_args!("understand {pid} as a process id"))?);
            }
        }
        self.common.run(&plan, output)
    }
}

impl Common {
    /// A plan with no disks, for each load to complete.
    fn plan(&self) -> Result<Plan> {
        if self.at.len() != self.run.len() {
            return Err(Error::Usage("give one --at for each --run".into()));
        }
        let actions =
            self.at.iter().zip(&self.run).map(|(at, run)| Action { at: at.0, command: run.clone() });
        Ok(Plan {
            uris: Vec::new(),
            mix: Mix::Small,
            overrides: Overrides::default(),
            pace: Pace::Closed,
            depth: OPEN_LOOP_DEPTH,
            drops_excess: self.drop_excess,
            backlog_max: self.backlog.map(|span| span.0),
            rate_changes: Vec::new(),
            reconnects: self.reconnect,
            skew: 0.0,
            span: self.span.map(|size| size.0),
            contents: Contents::Sparse,
            warm_up: self.warm_up.0,
            duration: self.duration.0,
            interval: self.interval.0,
            start_at: self.start_at,
            actions: actions.collect(),
            background: Vec::new(),
            mark_at: self.mark_at,
            pids: self.pids.clone(),
            threads: 1,
            seed: 0,
            patience: self.patience.0,
        })
    }

    fn run(&self, plan: &Plan, output: Output) -> Result {
        self.files.deliver(&kelpie_bench::run(plan).map_err(explain)?, output)
    }
}

fn explain(error: kelpie_bench::Error) -> Error {
    match error {
        kelpie_bench::Error::Plan(why) => Error::Usage(why.into()),
        error => Error::failed(error),
    }
}

fn load(path: &Path) -> Result<Report> {
    serde_json::from_slice(&fs::read(path).on("read", path)?).on("understand", path)
}

impl Files {
    fn deliver(&self, report: &Report, output: Output) -> Result {
        output.show(report, Report::to_string)?;
        if let Some(path) = &self.out {
            fs::write(path, serde_json::to_vec(report).on("write", path)?).on("write", path)?;
        }
        if let Some(path) = &self.plot {
            fs::write(path, report.plot(self.title.as_deref())).on("write", path)?;
        }
        report.void.as_ref().map_or(Ok(()), |why| Err(Error::failed(format!("the run is void: {why}"))))
    }
}
