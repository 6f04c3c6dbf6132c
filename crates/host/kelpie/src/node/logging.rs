//! A node's messages to its operator, on stderr.

use std::io::IsTerminal;

use serde::Deserialize;
use tracing_subscriber::prelude::*;

use crate::environment;
use crate::error::Result;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

pub fn start(format: LogFormat) -> Result {
    let filter = environment::log_filter()?;
    // Reporting a failure to log would panic, and a full log drive must not stop the node.
    let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(std::io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer).with(filter).init();
    Ok(())
}
