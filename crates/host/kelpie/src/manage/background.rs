//! `kelpie recovery` and `kelpie scrub`, which are watched and paced in the same way.

use kelpie_client::Client;
use kelpie_node_api::{ClusterCommand, Health};

use super::{POLL, status};
use crate::error::Result;
use crate::output::{Output, write};
use crate::units::Size;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    Recovery,
    Scrub,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a line whenever progress is made; for recovery, until health is ok
    Watch,
    /// Cap the pace on each node
    Limit {
        /// Bytes a second, such as 50M
        rate: Size,
    },
    /// Stop until resumed
    Pause,
    /// Go back to the default pace
    Resume,
}

impl Command {
    pub async fn run(self, work: Work, client: &Client, output: Output) -> Result {
        let rate = match self {
            Self::Watch => return watch(work, client, output).await,
            Self::Limit { rate } => Some(rate.0),
            Self::Pause => Some(0),
            Self::Resume => None,
        };
        let command = match work {
            Work::Recovery => ClusterCommand::RecoveryRate { rate },
            Work::Scrub => ClusterCommand::ScrubRate { rate },
        };
        client.administer(command).await?;
        output.done(match rate {
            None => format!("{work:?} runs at its default pace."),
            Some(0) => format!("{work:?} is paused."),
            Some(rate) => format!("{work:?} is limited to {}/s on each node.", Size(rate)),
        })
    }
}

async fn watch(work: Work, client: &Client, output: Output) -> Result {
    let mut previous = String::new();
    loop {
        let status = client.status().await?;
        let progress = &status.recovery;
        let line = match work {
            _ if output.json => serde_json::to_string(progress).expect("reports have only string keys"),
            Work::Recovery => match status.problems.first().filter(|_| progress.objects_left == 0) {
                Some(problem) => format!("{:?}: {problem}", status.health),
                None => format!("{:?}: {}", status.health, status::recovery(progress)),
            },
            Work::Scrub => format!("{} scrubbed; {}", Size(progress.scrubbed_bytes), status::scrub(&status)),
        };
        if line != previous {
            write(format_args!("{line}\n"))?;
            previous = line;
        }
        if work == Work::Recovery && status.health == Health::Ok {
            return Ok(());
        }
        tokio::time::sleep(POLL).await;
    }
}
