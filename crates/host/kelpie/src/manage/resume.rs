//! `kelpie cluster resume`: going on without missing hosts, and telling what that leaves stopped.

use std::time::Duration;

use kelpie_client::Client;
use kelpie_node_api::{ClusterCommand, Status};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::error::Result;
use crate::output::Output;

/// The command reports once no further log has resumed for this long. Nothing but its report depends on that.
const LULL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const NAMES_MAX: usize = 100;

pub async fn run(client: &Client, yes: bool, output: Output) -> Result {
    client.administer(if yes { ClusterCommand::ResumeWithoutMargin } else { ClusterCommand::Resume }).await?;
    if yes {
        return output.done(
            "Disks with three keepers running are resuming, and nobody was removed. See `kelpie status`.",
        );
    }
    let Some(Status { stranded: stopped, problems, .. }) = settled_status(client).await else {
        return output.done(
            "All that has a margin is resuming, and nobody was removed. `kelpie status` names the rest.",
        );
    };
    let message = describe(&stopped, &problems);
    output.show_changed(&json!({"done": true, "message": message, "stopped": stopped}), |_| message.clone())
}

/// `None` if no status can be had. The command has taken effect all the same.
async fn settled_status(client: &Client) -> Option<Status> {
    let (mut fewest, mut since) = (usize::MAX, Instant::now());
    loop {
        let status = client.status().await.ok()?;
        let stopped = &status.stranded;
        if stopped.len() < fewest {
            (fewest, since) = (stopped.len(), Instant::now());
        }
        if stopped.is_empty() || since.elapsed() >= LULL {
            return Some(status);
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn describe(stopped: &[String], problems: &[String]) -> String {
    if stopped.is_empty() {
        // While the voters lack a margin, no epoch says which logs wait. The problems say so instead.
        let news = "All that has a margin is resuming, and nobody was removed. See `kelpie status`.";
        return problems.iter().fold(news.into(), |text, problem| format!("{text}\n  {problem}"));
    }
    let mut names = stopped[..stopped.len().min(NAMES_MAX)].join(", ");
    if stopped.len() > NAMES_MAX {
        names += &format!(" and {} more", stopped.len() - NAMES_MAX);
    }
    format!(
        "All that has a margin is resuming, and nobody was removed. Still stopped: {names}.\n\
         Start a missing host if you can; `kelpie status` names them. Failing that, `kelpie cluster resume --yes` serves \
         those that have three keepers running. Just one of the three may have their latest saved writes. If that host is \
         on older files than it last had, or its drive has lost its last write, those writes are undone for good."
    )
}
