//! The commands that go through a node's API.

mod background;
pub mod backup;
mod check;
mod cluster;
mod device;
mod disk;
mod drive;
mod events;
mod limit;
mod list;
mod member;
mod mirror;
mod reserve;
mod restart;
mod resume;
pub mod schedule;
mod snapshot;
mod space;
mod stakes;
mod status;
mod token;
mod top;
mod transfer;
pub mod trash;
mod tree;

use std::time::Duration;

use kelpie_node_api::UsageMode;

use crate::error::Result;
use crate::output::Output;
use crate::target::Target;

/// How often a command that waits asks again.
const POLL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the cluster's health, and anything that is wrong
    Status,
    /// Show how much space is usable, used and promised, and how many hosts can be lost
    Df {
        /// Estimate no snapshot's bytes from a sample
        #[arg(long)]
        exact: bool,
        /// Measure no disk, and so leave out what disks and snapshots take
        #[arg(long, conflicts_with = "exact")]
        quick: bool,
    },
    /// Show the name of the node that is asked, without asking any other
    Whoami,
    /// Show the disks that wait longest, their rates, and what they wait for
    Top(top::Top),
    /// Show what went down when, and when it was repaired
    Events(events::Events),
    /// Read every copy of everything; succeed only if all have three good copies
    Check {
        /// Also mend bad copies and free leaked ones
        #[arg(long)]
        repair: bool,
        /// Read no data: find missing and outdated copies, but not rotten or leaked ones
        #[arg(long)]
        quick: bool,
    },
    /// Create, inspect, copy and delete disks
    #[command(subcommand)]
    Disk(disk::Command),
    /// Take, list, delete and roll back to snapshots
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Copy a disk, in use or not, to another cluster; after the first time, only its changes are sent
    ///
    /// The copy has the same name, and is read-only until `kelpie disk promote` is run there.
    Mirror(mirror::Mirror),
    /// List nodes, and take them out of service
    #[command(subcommand)]
    Member(member::Command),
    /// List nodes' drives, and add, drain and remove them
    #[command(subcommand)]
    Drive(drive::Command),
    /// Watch or slow the re-copying that follows a fault
    #[command(subcommand)]
    Recovery(background::Command),
    /// Watch or slow the background check of stored data
    #[command(subcommand)]
    Scrub(background::Command),
    /// Make, list and revoke tokens for the API
    #[command(subcommand)]
    Token(token::Command),
    /// Restart and upgrade the cluster, or go on when hosts are missing or lost
    #[command(subcommand)]
    Cluster(cluster::Command),
}

impl Command {
    pub async fn run(self, target: &Target, output: Output) -> Result {
        let client = &target.client().await?;
        match self {
            Self::Status => output.show(&client.status().await?, status::describe),
            Self::Df { exact, quick } => {
                let usage = if quick {
                    UsageMode::Skip
                } else if exact {
                    UsageMode::Exact
                } else {
                    UsageMode::Wait
                };
                Box::pin(space::run(client, usage, output)).await
            }
            Self::Whoami => output.show(&client.about().await?, |node| node.name.clone()),
            Self::Top(top) => top.run(client, output).await,
            Self::Events(events) => events.run(client, output).await,
            Self::Check { repair, quick } => check::run(client, repair, quick, output).await,
            Self::Disk(command) => command.run(client, output).await,
            Self::Snapshot(command) => command.run(client, output).await,
            Self::Mirror(mirror) => Box::pin(mirror.run(client, output)).await,
            Self::Member(command) => command.run(client, output).await,
            Self::Drive(command) => command.run(client, output).await,
            Self::Recovery(command) => command.run(background::Work::Recovery, client, output).await,
            Self::Scrub(command) => command.run(background::Work::Scrub, client, output).await,
            Self::Token(command) => command.run(client, output).await,
            Self::Cluster(command) => command.run(client, output).await,
        }
    }
}
