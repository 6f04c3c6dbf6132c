//! `kelpie disk limit`. A cap that isn't mentioned stays as it was.

use kelpie_client::Client;
use kelpie_node_api::Limits;

use crate::error::{Error, Result};
use crate::output::Output;
use crate::units::{Size, Span};

const BURST_SECONDS_DEFAULT: u32 = 1;

#[derive(clap::Args)]
pub struct Change {
    /// Requests a second; 0 lifts the cap
    #[arg(long)]
    iops: Option<u64>,
    /// Bytes a second, such as 100M; 0 lifts the cap
    #[arg(long, value_name = "SIZE", visible_alias = "bandwidth")]
    bytes_per_second: Option<Size>,
    /// How much unused allowance can be spent at once, such as 10s
    #[arg(long, value_name = "DURATION", value_parser = whole_seconds)]
    burst: Option<u32>,
    /// Lift both caps
    #[arg(long, conflicts_with_all = ["iops", "bytes_per_second", "burst"])]
    clear: bool,
}

fn whole_seconds(text: &str) -> std::result::Result<u32, String> {
    let span = text.parse::<Span>().map_err(|error| error.to_string())?;
    if span.subsec_nanos() != 0 {
        return Err("a burst is a whole number of seconds".into());
    }
    span.as_secs().try_into().map_err(|_| "that is too long".into())
}

pub async fn run(client: &Client, name: &str, change: Change, output: Output) -> Result {
    let old = client.disk(name).await.map_err(kelpie_client::ClientError::in_change)?.limits;
    let for_people = |limits: &Limits| format!("Limits on {name}: {}.", describe(limits));
    let new = change.apply(old);
    // The next cap would begin with the default.
    if change.burst.is_some()
        && change.iops.is_none()
        && change.bytes_per_second.is_none()
        && !is_capped(&new)
    {
        return Err(Error::failed(format!(
            "{name} has no cap; give `--burst` with `--iops` or `--bytes-per-second`"
        )));
    }
    // One that seems to change nothing is sent too, since that ends any earlier attempt which is still on its way.
    if matches!(change, Change { iops: None, bytes_per_second: None, burst: None, clear: false }) {
        return output.show(&old, for_people);
    }
    let limits = client.change_limits(name, |old| change.apply(old)).await?;
    output.show_changed(&limits, for_people)
}

fn is_capped(limits: &Limits) -> bool {
    limits.iops.or(limits.bytes_per_second).is_some()
}

impl Change {
    fn apply(&self, old: Limits) -> Limits {
        let cap = |new: Option<u64>, old: Option<u64>| new.or(old).filter(|&cap| cap > 0 && !self.clear);
        let iops = cap(self.iops, old.iops);
        let bytes_per_second = cap(self.bytes_per_second.map(|size| size.0), old.bytes_per_second);
        let burst_seconds = match iops.or(bytes_per_second) {
            Some(_) if !is_capped(&old) => self.burst.unwrap_or(BURST_SECONDS_DEFAULT),
            _ => self.burst.unwrap_or(old.burst_seconds),
        };
        Limits { iops, bytes_per_second, burst_seconds }
    }
}

pub fn describe(limits: &Limits) -> String {
    let iops = limits.iops.map(|iops| format!("{iops} I/Os a second"));
    let bytes = limits.bytes_per_second.map(|bytes| format!("{}/s", Size(bytes)));
    match iops.into_iter().chain(bytes).collect::<Vec<_>>().join(" and ") {
        caps if caps.is_empty() => "none".into(),
        caps => format!("{caps}, with bursts of {}s", limits.burst_seconds),
    }
}
