//! A node's messages to its operator, on stderr.

use std::io::IsTerminal;

use kelpie_os::Log;
use serde::Deserialize;
use serde_json::json;
use tracing_subscriber::prelude::*;

use crate::environment;
use crate::error::{Context, Result};

const GAP: &str = "the log was not read in time, so some of it is missing here";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

pub fn start(format: LogFormat) -> Result {
    let filter = environment::log_filter()?;
    let describe_gap: fn(u64) -> String = match format {
        LogFormat::Text => |lines| format!("WARN {GAP} lines={lines}\n"),
        LogFormat::Json => |lines| format!("{}\n", json!({"level": "WARN", "message": GAP, "lines": lines})),
    };
    Log::start(describe_gap).doing("start a thread")?;
    // It would report its own failures straight to stderr.
    let layer = tracing_subscriber::fmt::layer().with_writer(|| Log).log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(std::io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer).with(filter).init();
    Ok(())
}
