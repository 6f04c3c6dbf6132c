//! Measures a lone store, for `journal/store-layout.md`. Build with `--release`; delete the folder afterwards.

mod age;
mod load;
mod meter;
mod stage;

use std::path::PathBuf;

use clap::{Parser, Subcommand};

use crate::load::Bench;

#[derive(Parser)]
struct Arguments {
    folder: PathBuf,
    /// The store sees a drive of this many MiB.
    #[arg(long, default_value_t = 4096)]
    drive: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Fills the drive, and reads it before and after random overwrites.
    Age(age::Options),
    /// Staged writes and their promotion, alone and beside write-back.
    Stage(stage::Options),
    /// Reads before and after many snapshots.
    Snapshots(age::SnapshotOptions),
}

fn main() {
    let arguments = Arguments::parse();
    kelpie_os::run(async |rt| {
        let bench = Bench::open(rt, &arguments).await;
        match &arguments.command {
            Command::Age(options) => age::age(&bench, options).await,
            Command::Stage(options) => stage::stage(&bench, options).await,
            Command::Snapshots(options) => age::snapshots(&bench, options).await,
        }
        // With no shutdown, like a node that is killed.
        std::process::exit(0)
    })
}
