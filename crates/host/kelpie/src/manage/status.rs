//! The cluster's state, in words.

use std::collections::BTreeMap;
use std::time::Duration;

use kelpie_node_api::{DriveState, Health, NextStep, NodeState, NodeStatus, Recovery, Status};

use crate::output::headed;
use crate::units::{Size, count};

/// In a larger cluster, `status` lists only the nodes that need attention.
const LISTED_MAX: usize = 24;

pub fn describe(status: &Status) -> String {
    let verdict = match status.health {
        Health::Ok => "ok. Everything has three copies.",
        Health::Degraded => "degraded. Disks are being served, with less margin than usual.",
        Health::Unavailable => "unavailable. Some disks or commands are waiting for nodes to come back.",
    };
    let mut lines = vec![format!("Health    {verdict}")];
    lines.extend(status.problems.iter().map(|problem| format!("          - {problem}")));
    if let Some(NextStep { command, risk }) = &status.next_step {
        lines.extend([format!("Next      {command}"), format!("Risk      {risk}")]);
    }
    lines.extend(status.warnings.iter().map(|warning| format!("Warning   {warning}")));
    let nodes = &status.nodes;
    if nodes.is_empty() {
        return lines.join("\n");
    }
    let states = |gateway_only| {
        let [up, down, out] = [NodeState::Up, NodeState::Down, NodeState::Out].map(|state| {
            nodes.iter().filter(|node| (node.state, node.gateway_only) == (state, gateway_only)).count()
        });
        format!("{up} up, {down} down, {out} out")
    };
    let total = |figure: fn(&NodeStatus) -> u64| nodes.iter().map(figure).sum::<u64>();
    lines.push(format!("Nodes     {}, in epoch {}", states(false), status.epoch));
    if nodes.iter().any(|node| node.gateway_only) {
        lines.push(format!("Gateways  {}, besides those", states(true)));
    }
    lines.extend([
        format!("Release   {}", releases(status)),
        format!("Voters    {}", status.voters.join(", ")),
        format!("Space     {} used, counting every copy", Size(total(|node| node.used_bytes))),
        format!("Recovery  {}", recovery(&status.recovery)),
        format!("Scrub     {}", scrub(status)),
    ]);
    lines.push(String::new());
    let unusual = |node: &&NodeStatus| {
        node.state != NodeState::Up || !node.reporting || node.draining || node.maintenance
    };
    if nodes.len() <= LISTED_MAX {
        lines.push(node_table(status, nodes.iter()));
    } else {
        lines.extend(nodes.iter().find(unusual).map(|_| node_table(status, nodes.iter().filter(unusual))));
        lines.push("`kelpie member list` shows every node.".into());
    }
    lines.join("\n")
}

fn version(node: &NodeStatus) -> &str {
    node.version.as_deref().unwrap_or("unknown")
}

fn releases(status: &Status) -> String {
    let mut counts = BTreeMap::<&str, u64>::new();
    for node in status.nodes.iter().filter(|node| node.state != NodeState::Out) {
        *counts.entry(version(node)).or_default() += 1;
    }
    let versions = counts.iter().map(|(version, &nodes)| format!("{version} on {}", count(nodes, "node")));
    let next = match status.newest_format {
        newest if newest == status.format => String::new(),
        newest if counts.len() == 1 => format!("; `kelpie cluster upgrade` goes on to {newest}"),
        newest => format!(", until all have {newest}"),
    };
    format!("{}, using format {}{next}", versions.collect::<Vec<_>>().join(" and "), status.format)
}

pub fn recovery(recovery: &Recovery) -> String {
    let mut text = match recovery.objects_left {
        0 => "nothing to copy".to_owned(),
        left if recovery.bytes_per_second == 0 => format!("{} to copy", count(left, "object")),
        left => format!("{} to copy, at {}/s", count(left, "object"), Size(recovery.bytes_per_second)),
    };
    if let Some(seconds @ 1..) = recovery.seconds_left {
        text += &format!(", about {} left", roughly(seconds));
    }
    text + &pace(recovery.rate_limit)
}

/// Of the node that has been at its round the longest.
pub fn scrub(status: &Status) -> String {
    let slowest =
        status.nodes.iter().filter(|node| node.reporting).max_by_key(|node| node.scrub.round_seconds);
    let text = match slowest.filter(|node| node.scrub.round_seconds > 0) {
        None => "between rounds".to_owned(),
        Some(NodeStatus { name, scrub, .. }) => {
            let (taken, period) = (roughly(scrub.round_seconds), roughly(scrub.period_seconds));
            format!("{}% done on {name}, which began first: {taken} into its {period}", scrub.percent_done)
        }
    };
    text + &pace(status.recovery.scrub_rate_limit)
}

fn roughly(seconds: u64) -> humantime::FormattedDuration {
    let unit = [3600, 60].into_iter().find(|unit| seconds > 5 * unit).unwrap_or(1);
    humantime::format_duration(Duration::from_secs(seconds / unit * unit))
}

fn pace(limit: Option<u64>) -> String {
    match limit {
        None => String::new(),
        Some(0) => " (paused)".into(),
        Some(rate) => format!(" (limited to {}/s on each node)", Size(rate)),
    }
}

pub fn node_table<'a>(status: &Status, nodes: impl Iterator<Item = &'a NodeStatus>) -> String {
    let header = [
        "NODE", "STATE", "ADDRESS", "HOST", "RACK", "VOTER", "OBJECTS", "USED", "FREE", "LOGS", "DISKS",
        "DRIVES", "VERSION",
    ];
    let row = |node: &NodeStatus| {
        let reported = |figure: String| if node.reporting { figure } else { "-".into() };
        let stored = |figure: String| if node.gateway_only { "-".into() } else { reported(figure) };
        let counted = |figure: String| stored(if node.has_figures() { figure } else { "?".into() });
        [
            node.name.clone(),
            standing(node),
            node.address.clone(),
            node.host.clone(),
            if node.rack.is_empty() { "-".into() } else { node.rack.clone() },
            if status.voters.contains(&node.name) { "yes" } else { "-" }.into(),
            counted(node.objects.to_string()),
            counted(Size(node.used_bytes).to_string()),
            counted(Size(node.free_bytes).to_string()),
            stored(node.logs.to_string()),
            reported(node.attached_disks.to_string()),
            stored(working_drives(node)),
            version(node).into(),
        ]
    };
    let mut nodes: Vec<_> = nodes.collect();
    // Shorter names first, so that n9 comes before n10.
    nodes.sort_by_key(|node| (&node.rack, node.name.len(), &node.name));
    headed(header, nodes.into_iter().map(row))
}

/// Such as `12`, or `11/12`.
fn working_drives(node: &NodeStatus) -> String {
    let count = |state| node.drives.iter().filter(|drive| drive.state == state).count();
    let (working, all) = (count(DriveState::Ok), node.drives.len() - count(DriveState::Removed));
    if working == all { all.to_string() } else { format!("{working}/{all}") }
}

fn standing(node: &NodeStatus) -> String {
    let state = match node.state {
        NodeState::Up if !node.reporting => "up,silent",
        NodeState::Up => "up",
        NodeState::Down => "down",
        NodeState::Out => "out",
    };
    let draining = if node.draining { ",draining" } else { "" };
    let maintenance = if node.maintenance { ",maintenance" } else { "" };
    let role = if node.gateway_only { ",gateway-only" } else { "" };
    format!("{state}{role}{draining}{maintenance}")
}
