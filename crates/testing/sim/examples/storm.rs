//! Loses a host and then a rack in a large simulated cluster, and fails if a goal is missed.
//!
//! For the control, build with `--features sabotage` and set `KELPIE_SABOTAGE=UnpacedRecovery,SharedHeartbeatPath`.

use std::process::ExitCode;

use clap::Parser;
use kelpie_sim::storm::Storm;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    storm: Storm,
    #[arg(long, default_value = "error")]
    log: tracing::Level,
}

fn main() -> ExitCode {
    let Arguments { storm, log } = Arguments::parse();
    kelpie_sim::print_logs(log);
    let report = storm.run();
    println!("{storm:?}\n{report}");
    if report.misses().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
