//! Checks Kelpie's promises from outside. It shares no code with the product: it runs the `kelpie`
//! command and speaks NBD and vhost-user, as any user could. docs/internals/audit.md says what is checked, and how.

mod check;
mod error;
mod front;
mod history;
mod kelpie;
mod lab;
mod record;
mod sector;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;

use error::{Error, Result, at};
use history::{Event, Journal};
use kelpie::{Endpoint, Kelpie};
use lab::trial::Trial;
use record::{Load, Recorder};

const DEFAULT_BINARY: &str = "target/release/kelpie";
const LEAST_REQUESTS: u64 = 5000;

/// Checks Kelpie's promises from outside. Exits 0 if they held, 1 if not, and 2 if it couldn't tell.
#[derive(Parser)]
enum Cli {
    /// Start clusters on this machine, inject faults under load, and judge the result
    Run(lab::batch::Options),
    /// Put load on a running cluster, whose faults come from elsewhere, and judge the result
    Record(Record),
    /// Judge a history
    Check {
        history: PathBuf,
        /// Fail if fewer requests succeeded.
        #[arg(long, default_value_t = LEAST_REQUESTS)]
        least_requests: u64,
        #[arg(long)]
        json: bool,
    },
    /// Print a history: without --sector, everything but the requests
    Show {
        history: PathBuf,
        /// Also print the flushes, and the requests that touch this sector of any disk.
        #[arg(long)]
        sector: Option<u32>,
    },
    /// One trial of `run`, inside its namespaces
    #[command(hide = true)]
    Trial { json: String },
}

#[derive(clap::Args)]
struct Record {
    /// Where to write the history.
    history: PathBuf,
    /// The cluster.json that `kelpie up` wrote.
    #[arg(long, conflicts_with = "node", required_unless_present = "node")]
    cluster: Option<PathBuf>,
    /// A node, as [NAME=]HOST:API_PORT,HOST:NBD_PORT; --reserved needs its name. Give every node, each once. For one on this machine,
    /// add its --socket-dir after another comma, and VMs will use vhost-user too.
    #[arg(long, value_parser = parse_node, requires = "secret_file")]
    node: Vec<Endpoint>,
    #[arg(long, env = "KELPIE_SECRET_FILE")]
    secret_file: Option<PathBuf>,
    /// The binary whose commands to use.
    #[arg(long, default_value = DEFAULT_BINARY)]
    kelpie: PathBuf,
    /// Seconds of load. Every node must be running again by the end.
    #[arg(long, default_value_t = 60)]
    duration: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Nobody will disturb the cluster, so apply the rules for calm times too.
    #[arg(long)]
    no_faults: bool,
    /// Fail if fewer requests succeed.
    #[arg(long, default_value_t = LEAST_REQUESTS)]
    least_requests: u64,
    #[command(flatten)]
    load: Load,
}

#[derive(serde::Deserialize)]
struct ClusterFile {
    secret_file: PathBuf,
    nodes: Vec<LocalNode>,
}

#[derive(serde::Deserialize)]
struct LocalNode {
    #[serde(flatten)]
    endpoint: Endpoint,
    argv: Vec<String>,
}

impl LocalNode {
    fn endpoint(self) -> Endpoint {
        let socket_dir =
            self.argv.iter().skip_while(|word| *word != "--socket-dir").nth(1).map(PathBuf::from);
        Endpoint { socket_dir, ..self.endpoint }
    }
}

fn main() -> ExitCode {
    let held = match Cli::parse() {
        Cli::Run(options) => lab::batch::run(options),
        Cli::Record(options) => record(options),
        Cli::Check { history, least_requests, json } => judge(&history, least_requests, json),
        Cli::Show { history, sector } => show(&history, sector),
        Cli::Trial { json } => trial(&json),
    };
    match held {
        Ok(held) => ExitCode::from(u8::from(!held)),
        Err(error) => {
            eprintln!("kelpie-audit: {error}");
            ExitCode::from(2)
        }
    }
}

fn parse_node(text: &str) -> std::result::Result<Endpoint, &'static str> {
    let (name, text) = text.split_once('=').map_or((None, text), |(name, rest)| (Some(name), rest));
    match text.split(',').collect::<Vec<_>>()[..] {
        [api, nbd, ref folder @ ..] if folder.len() <= 1 => {
            let socket_dir = folder.first().map(PathBuf::from);
            Ok(Endpoint { name: name.unwrap_or(nbd).into(), api: api.into(), nbd: nbd.into(), socket_dir })
        }
        _ => Err("expected [NAME=]HOST:API_PORT,HOST:NBD_PORT[,SOCKET_DIR]"),
    }
}

fn record(options: Record) -> Result<bool> {
    let (secret_file, nodes) = match &options.cluster {
        Some(path) => {
            let cluster: ClusterFile = serde_json::from_slice(&std::fs::read(path).map_err(at(path))?)
                .map_err(|source| Error::Json { path: path.clone(), source })?;
            (cluster.secret_file, cluster.nodes.into_iter().map(LocalNode::endpoint).collect())
        }
        None => (options.secret_file.expect("--node requires it"), options.node),
    };
    let binary = std::fs::canonicalize(&options.kelpie).map_err(at(&options.kelpie))?;
    let kelpie = Kelpie { binary, secret_file, members: nodes.into() };
    let wants_reservations = options.load.reserved > 0;
    let recorder = Recorder::new(Journal::create(&options.history)?, kelpie, options.load);
    if wants_reservations {
        recorder.journal.log(Event::Needed("disk attach".into()));
    }
    if options.no_faults {
        recorder.journal.log(Event::FaultsAreKnown);
    }
    let healthy = recorder.record(options.seed, || {
        std::thread::sleep(Duration::from_secs(options.duration));
        recorder.await_health(|| ())
    });
    if healthy && recorder.await_health(|| ()) {
        recorder.verify(false);
    }
    recorder.journal.flush()?;
    judge(&options.history, options.least_requests, false)
}

fn judge(history: &Path, least_requests: u64, json: bool) -> Result<bool> {
    let report = check::check(&history::load(history)?, least_requests);
    if json {
        println!("{}", serde_json::to_string_pretty(&report).expect("a report is plain data"));
    } else {
        println!("{report}");
    }
    Ok(report.passed())
}

fn show(history: &Path, sector: Option<u32>) -> Result<bool> {
    let mut out = io::BufWriter::new(io::stdout().lock());
    let wanted = |event: &&Event| match event {
        Event::Request(history::Request { op, .. }) => {
            sector.is_some_and(|sector| op.count == 0 || (op.first..op.first + op.count).contains(&sector))
        }
        _ => true,
    };
    // A closed pipe only means that the reader has seen enough.
    let _ = history::load(history)?.iter().filter(wanted).try_for_each(|event| writeln!(out, "{event:?}"));
    Ok(true)
}

fn trial(json: &str) -> Result<bool> {
    let trial: Trial = serde_json::from_str(json).expect("`run` wrote this argument");
    std::thread::spawn(|| {
        // Returns only when `run` has gone. We are the namespace's first process, so all the nodes go with us.
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(2);
    });
    let report = trial.run()?;
    println!("{}", serde_json::to_string(&report).expect("a report is plain data"));
    Ok(report.passed())
}
