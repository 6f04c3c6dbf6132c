//! A bridge, with one namespace for each node. The recorder sits on the bridge and is never cut off.

use std::process::Command;

use super::tool;
use crate::error::Result;

pub fn address(node: usize) -> String {
    format!("10.91.0.{}", node + 1)
}

/// A command that runs `program` in the node's namespace, as the same process.
pub fn inside(node: usize, program: impl AsRef<std::ffi::OsStr>) -> Command {
    let mut command = Command::new("nsenter");
    command.arg(format!("--net=/run/netns/n{node}")).arg(program);
    command
}

pub fn build(nodes: usize) -> Result<()> {
    // `ip netns` keeps its names under /run, which must not be the machine's own.
    tool(Command::new("mount").args(["-t", "tmpfs", "audit", "/run"]), "")?;
    let mut script = "link set lo up\n\
                      link add name hub type bridge\n\
                      addr add 10.91.0.254/24 dev hub\n\
                      link set hub address 02:00:00:00:00:fe up\n"
        .to_owned();
    for node in 0..nodes {
        script += &format!(
            "netns add n{node}\n\
             link add name port{node} type veth peer name eth0 netns n{node}\n\
             link set port{node} master hub up\n"
        );
    }
    tool(Command::new("ip").args(["-batch", "-"]), &script)?;
    for node in 0..nodes {
        let script = format!("link set lo up\naddr add {}/24 dev eth0\nlink set eth0 up\n", address(node));
        tool(inside(node, "ip").args(["-batch", "-"]), &script)?;
    }
    Ok(())
}

/// Makes `node` drop all that comes from `senders`, and nothing else. Dropping on arrival gives the
/// sender no error, just as a dead switch wouldn't.
pub fn deafen(node: usize, senders: &[usize]) -> Result<()> {
    let rules: String = senders.iter().map(|sender| format!("ip saddr {} drop;", address(*sender))).collect();
    filter(node, &rules)
}

/// Makes `node` drop the packets of NBD clients at these ports, and nothing else. Their kernels keep sending them.
pub fn withhold(node: usize, ports: &[u16]) -> Result<()> {
    let rules: String = ports.iter().map(|port| format!("tcp sport {port} tcp dport 7402 drop;")).collect();
    filter(node, &rules)
}

fn filter(node: usize, rules: &str) -> Result<()> {
    let script = format!(
        "flush ruleset\ntable ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"
    );
    tool(inside(node, "nft").args(["-f", "-"]), &script)
}
