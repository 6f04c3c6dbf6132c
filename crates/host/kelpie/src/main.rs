//! The one binary: a node, a local cluster of them, and the commands that manage a cluster.

// These macros panic if the stream is full, or its reader has gone. Use `output`.
#![cfg_attr(not(test), deny(clippy::print_stderr, clippy::print_stdout))]

mod allocator;
mod bench;
mod cli;
mod csi;
mod environment;
mod error;
mod libvirt;
mod local;
mod manage;
mod node;
mod output;
mod secret;
mod signals;
mod target;
mod units;

use std::path::Path;
use std::process::ExitCode;

use kelpie_os::Log;

use crate::cli::{Cli, Command};
use crate::error::Result;

fn main() -> ExitCode {
    if std::env::args_os().next().is_some_and(|name| Path::new(&name).ends_with(kelpie_vhost::PROGRAM_NAME)) {
        return kelpie_vhost::run_relay();
    }
    let (cli, subject) = cli::parse();
    let is_json = cli.output.json;
    kelpie_os::raise_file_limit();
    let is_node = matches!(cli.command, Command::Node(_));
    let changes = cli.target.changes.clone();
    let outcome = kelpie_os::run(|rt| run(rt, cli)).map_err(|error| error.after(&changes));
    if is_node {
        kelpie_os::prepare_to_exit();
    }
    match outcome {
        Ok(()) => {
            Log::flush();
            ExitCode::SUCCESS
        }
        Err(error) => {
            Log::last_words(error.report(&subject, is_json));
            ExitCode::from(error.exit_code())
        }
    }
}

async fn run(rt: kelpie_env::Rt, Cli { target, output, command }: Cli) -> Result {
    match command {
        Command::Up(up) => local::up(up, output).await,
        Command::Down(folder) => local::down(folder, output).await,
        Command::Secret => secret::print(),
        Command::DashboardKey => secret::print_dashboard_key(&target.first_client().await?).await,
        Command::Certificate => output::write(target.key()?.certificate()),
        Command::Node(flags) => node::run(rt, flags.settle(target)?).await,
        Command::DeviceService(service) => service.run(),
        Command::Manage(command) => command.run(&target, output).await,
        Command::Libvirt(command) => command.run(&target, output).await,
        Command::Csi(command) => command.run(&target).await,
        Command::Backup(command) => Box::pin(command.run(&target, output)).await,
        Command::Schedule(command) => Box::pin(command.run(&target, output)).await,
        Command::Bench(bench) => bench.run(output),
        Command::Completions { shell } => cli::completions(shell),
        Command::Man { dir } => cli::man(dir),
        Command::Openapi => output::write(format_args!("{}\n", kelpie_http_api::openapi())),
    }
}
