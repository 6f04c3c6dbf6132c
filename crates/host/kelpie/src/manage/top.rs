//! `kelpie top`: each open disk's rate and waits, and what it waits for.

use std::io::IsTerminal;
use std::time::Duration;

use kelpie_client::Client;
use kelpie_node_api::{DiskLoad, LoadFilter, LoadOrder, Loads};

use crate::error::Result;
use crate::output::{self, Output, headed};
use crate::units::{Size, count};

/// As long as the windows that gateways count in.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";
/// Any busy disk has been waiting for a moment.
const STALL_SHOWN_MIN_MICROS: u64 = 500_000;

#[derive(clap::Args)]
pub struct Top {
    /// Only this disk, with all that it waits for
    #[arg(conflicts_with_all = ["node", "sort", "limit"])]
    name: Option<String>,
    /// Only the disks that are open at this node
    #[arg(long)]
    node: Option<String>,
    #[arg(long, value_name = "wait|iops|bytes", default_value_t)]
    sort: LoadOrder,
    /// How many disks to show [default: 20]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1000))]
    limit: Option<u32>,
    /// Print once and exit, as it does anyway with --json or into a pipe
    #[arg(long)]
    once: bool,
}

impl Top {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let Self { name, node, sort, limit, once } = self;
        let filter = LoadFilter { node, sort, limit };
        let fetch = async || match &name {
            Some(name) => client.disk_load(name).await,
            None => client.loads(&filter).await,
        };
        let describe = |loads: &Loads| describe(loads, name.is_some());
        let first = fetch().await?;
        if once || output.json || !std::io::stdout().is_terminal() {
            return output.show(&first, describe);
        }
        let mut screen = describe(&first);
        loop {
            output::write(format_args!("{CLEAR_SCREEN}{screen}\n"))?;
            tokio::time::sleep(REFRESH_INTERVAL).await;
            // It is most wanted in a fault, so it outlasts one.
            screen = fetch().await.map_or_else(|error| error.to_string(), |loads| describe(&loads));
        }
    }
}

fn describe(loads: &Loads, in_detail: bool) -> String {
    let header = ["DISK", "NODE", "IOPS", "BYTES/S", "MEAN", "LONGEST", "QUEUE", "ERRORS", "WAITS FOR"];
    let scope = if loads.silent_nodes.is_empty() { "" } else { " at any node that answers" };
    let mut text = match loads.disks.len() {
        0 if in_detail => format!("It has no client{scope}."),
        0 => format!("No disk has a client{scope}."),
        _ => headed(header, loads.disks.iter().map(|load| row(load, if in_detail { usize::MAX } else { 2 }))),
    };
    if loads.open_disks > loads.disks.len() as u64 {
        text += &format!("\n\nThe first {} of {}.", loads.disks.len(), count(loads.open_disks, "open disk"));
    }
    if !loads.silent_nodes.is_empty() {
        text += &format!("\n\nNo answer from {}; see `kelpie status`.", loads.silent_nodes.join(", "));
    }
    text
}

fn row(load: &DiskLoad, waits_max: usize) -> [String; 9] {
    [
        load.name.clone(),
        load.node.clone(),
        load.iops.to_string(),
        Size(load.bytes_per_second).to_string(),
        time(load.mean_wait_micros),
        time(load.recent.longest_micros.max(load.stalled_micros)),
        load.in_flight.to_string(),
        load.total.errors.to_string(),
        waits(load, waits_max),
    ]
}

fn waits(load: &DiskLoad, count: usize) -> String {
    let Some(longest) = &load.waits_for else { return "-".into() };
    if load.stalled_micros >= STALL_SHOWN_MIN_MICROS || load.iops == 0 {
        return format!("{longest}, for {} so far", time(load.stalled_micros));
    }
    let total = load.recent.wait_micros.values().sum::<u64>().max(1);
    let mut shares: Vec<_> =
        load.recent.wait_micros.iter().map(|(wait, time)| (time * 100 / total, wait)).collect();
    shares.sort_by(|one, other| other.cmp(one));
    let shown = shares.iter().filter(|&&(percent, _)| percent > 0).take(count);
    shown.map(|(percent, wait)| format!("{wait} {percent}%")).collect::<Vec<_>>().join(", ")
}

fn time(micros: u64) -> String {
    match micros {
        0 => "-".into(),
        1..1_000_000 => format!("{:.1}ms", micros as f64 / 1e3),
        _ => format!("{:.1}s", micros as f64 / 1e6),
    }
}
