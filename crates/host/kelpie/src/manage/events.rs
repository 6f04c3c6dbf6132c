//! `kelpie events`.

use std::time::SystemTime;

use kelpie_client::Client;

use crate::error::Result;
use crate::output::{Output, headed, note};
use crate::units::{Span, date};

#[derive(clap::Args)]
pub struct Events {
    /// Only this node's, and those of the whole cluster
    #[arg(long)]
    node: Option<String>,
    /// Only the last so long, such as 2h
    #[arg(long, value_name = "DURATION")]
    since: Option<Span>,
}

impl Events {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let start = self.since.map_or(0, |since| now.saturating_sub(since.0).as_secs());
        let kelpie_node_api::Events { mut events, silent_voters } = client.events().await?;
        events.retain(|it| {
            it.time >= start && (self.node.is_none() || it.node.is_none() || it.node == self.node)
        });
        if !silent_voters.is_empty() {
            let names = silent_voters.join(", ");
            note(format_args!("No answer from {names}, so events may be missing; see `kelpie status`."));
        }
        output.show(&events, |events| match events[..] {
            [] if silent_voters.is_empty() => "Nothing has happened.".into(),
            [] => "The nodes that answer have seen nothing happen.".into(),
            _ => {
                let rows = events.iter().map(|it| [date(it.time), it.epoch.to_string(), it.message.clone()]);
                headed(["TIME", "EPOCH", "EVENT"], rows)
            }
        })
    }
}
