//! The top of the command line, and the documents generated from it.

use std::path::PathBuf;

use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use clap_complete::Shell;

use crate::error::{Context, Error, Result};
use crate::output::{self, Output};
use crate::target::Target;
use crate::{bench, csi, libvirt, local, manage, node};

const EXIT_STATUS: &str = "Exit status: 0 done; 1 refused or failed, nothing changed; 2 bad usage; \
                           3 outcome unknown, safe to repeat.";

/// Replicated block storage for virtual machines, with no coordinator
#[derive(Parser)]
#[command(name = "kelpie", version, after_help = EXIT_STATUS, max_term_width = 110)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten, next_help_heading = "Common options")]
    pub target: Target,
    #[command(flatten)]
    pub output: Output,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, or bring one back
    Up(local::Up),
    /// Stop the cluster that `up` started; its data stays
    ///
    /// Exits 3, and names the nodes, if any had to be killed. That loses no answered write.
    Down(local::Folder),
    /// Print a new cluster secret
    Secret,
    /// Print a key for one node's dashboard; it can only look, and ends when that node restarts
    DashboardKey,
    /// Print the cluster's certificate authority, for `curl --cacert` and other clients of the API
    Certificate,
    /// Run one node, in the foreground
    Node(Box<node::Flags>),
    /// Run the privileged service that makes the block devices of `disk map`, in the foreground
    DeviceService(node::DeviceService),
    #[command(flatten)]
    Manage(manage::Command),
    /// Reserve and grow the disks of libvirt's domains
    #[command(subcommand)]
    Libvirt(libvirt::Command),
    /// Run one half of the CSI driver, for Kubernetes, in the foreground
    #[command(subcommand)]
    Csi(csi::Command),
    /// Back disks up to a directory or S3, and restore them
    #[command(subcommand)]
    Backup(manage::backup::Command),
    /// Take snapshots and backups regularly, and expire them
    #[command(subcommand)]
    Schedule(manage::schedule::Command),
    /// Load NBD disks, on Kelpie or anything else, and report the waits. Overwrites them
    Bench(Box<bench::Bench>),
    /// Print completions for a shell
    Completions { shell: Shell },
    /// Print the manual page
    Man {
        /// Instead, write a page for every command into this folder
        #[arg(long)]
        dir: Option<PathBuf>,
    },
    /// Print the OpenAPI description of the HTTP API
    Openapi,
}

/// Also gives the words that say what the command is about, such as `disk attach web1 --node n3`.
pub fn parse() -> (Cli, String) {
    let mut grammar = Cli::command();
    let parsed = grammar
        .try_get_matches_from_mut(std::env::args_os())
        .and_then(|matches| Ok((Cli::from_arg_matches(&matches)?, subject(&grammar, &matches).join(" "))));
    parsed.unwrap_or_else(|error| {
        if error.use_stderr() && std::env::args_os().any(|word| word == "--json") {
            output::note(Error::Usage(error.to_string().trim().into()).report("", true));
            std::process::exit(error.exit_code());
        }
        error.exit()
    })
}

/// Other options are left out, since some are secret.
fn subject(grammar: &clap::Command, matches: &ArgMatches) -> Vec<String> {
    const ECHO_LENGTH_MAX: usize = 260;
    if let Some((name, inner)) = matches.subcommand() {
        let grammar = grammar.find_subcommand(name).expect("it has matched");
        return [vec![name.into()], subject(grammar, inner)].concat();
    }
    let mut words = Vec::new();
    for argument in grammar.get_arguments().filter(|it| it.is_positional() || it.get_long() == Some("node")) {
        for value in matches.get_raw(argument.get_id().as_str()).into_iter().flatten() {
            words.extend(argument.get_long().map(|long| format!("--{long}")));
            words.push(value.to_string_lossy().escape_debug().take(ECHO_LENGTH_MAX).collect());
        }
    }
    words
}

pub fn completions(shell: Shell) -> Result {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "kelpie", &mut script);
    output::write(String::from_utf8_lossy(&script))
}

pub fn man(dir: Option<PathBuf>) -> Result {
    match dir {
        Some(dir) => clap_mangen::generate_to(Cli::command(), &dir).on("write into", &dir),
        None => clap_mangen::Man::new(Cli::command()).render(&mut std::io::stdout()).doing("print the page"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_line_is_consistent() {
        Cli::command().debug_assert();
    }
}
