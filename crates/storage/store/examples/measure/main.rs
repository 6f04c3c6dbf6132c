//! Measures a lone store, for `journal/store-layout.md`. Build with `--release`; delete the folder afterwards.

mod age;
mod large;
mod load;
mod meter;
mod stage;

use std::path::PathBuf;
use std::rc::Rc;
use std::time::Instant;

use clap::{Parser, Subcommand};
use kelpie_env::Folder;
use kelpie_os::DataFolder;
use kelpie_store::Options;

use crate::large::StandIn;
use crate::load::Bench;
use crate::meter::Meter;

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    folder: PathBuf,
    /// The store sees a drive of this many MiB.
    #[arg(long, default_value_t = 4096)]
    drive: u64,
    /// KiB of memory, besides 200 MB for each TB stored.
    #[arg(long, default_value_t = 64)]
    base_memory: u64,
    /// Blocks that may be cleaned for each hundred written.
    #[arg(long, default_value_t = Options::default().cleaning_percent)]
    cleaning: u64,
    /// MiB a second that may be moved to keep objects in order. This writes far faster than a drive's guests do.
    #[arg(long, default_value_t = Options::default().reordering_bytes_per_second >> 20)]
    reordering: u64,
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
    /// Writes the log of a store of this many full objects.
    Generate(large::Generate),
    /// Opens what `generate` wrote, and reads and writes it.
    Serve(large::Options),
}

impl Arguments {
    fn options(&self) -> Options {
        Options {
            base_memory: self.base_memory << 10,
            cleaning_percent: self.cleaning,
            reordering_bytes_per_second: self.reordering << 20,
            ..Options::default()
        }
    }
}

fn main() {
    let arguments = Arguments::parse();
    kelpie_os::run(async |rt| {
        let started = Instant::now();
        let real: Rc<dyn Folder> = DataFolder::open(rt.clone(), &arguments.folder).unwrap();
        let meter = Rc::new(Meter::new(&arguments.folder, arguments.drive << 20));
        let open = async |folder| Bench::open(rt.clone(), folder, meter.clone(), arguments.options()).await;
        match &arguments.command {
            Command::Age(options) => age::age(&open(real).await, options).await,
            Command::Stage(options) => stage::stage(&open(real).await, options).await,
            Command::Snapshots(options) => age::snapshots(&open(real).await, options).await,
            Command::Generate(options) => large::generate(rt.clone(), real, options).await,
            Command::Serve(options) => {
                let stand_in = Rc::new(StandIn::new(real, options.objects, meter.clone()));
                large::serve(&open(stand_in).await, options, started).await
            }
        }
        // With no shutdown, like a node that is killed.
        std::process::exit(0)
    })
}
