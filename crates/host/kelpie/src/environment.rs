//! Every environment variable that the binary reads. `docs/settings.md` describes them for operators.
//!
//! An empty variable counts as unset. A flag wins over a variable, and that over the configuration file.
//! The one variable read elsewhere is `KELPIE_SABOTAGE`, which a release build doesn't have.

use std::ffi::OsString;
use std::fmt::Display;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use kelpie_backup::S3Access;
use kelpie_env::Bounds;
use kelpie_event_loop::Polling;
use kelpie_node::Balancing;
use kelpie_os::{Engine, KeeperThread};
use tracing_subscriber::filter::{LevelFilter, Targets};

use crate::error::{Error, Result};
use crate::units::Size;

/// The node that management commands talk to. It is never an address to listen on.
pub fn api() -> Result<Option<String>> {
    parsed("KELPIE_API")
}

/// The cluster's secret, for a node or a command.
pub fn secret_file() -> Option<PathBuf> {
    value("KELPIE_SECRET_FILE").map(PathBuf::from)
}

/// What a command shows the API in place of the secret.
pub fn token() -> Result<Option<String>> {
    parsed("KELPIE_TOKEN")
}

/// Where `kelpie up` keeps its cluster, unless it is told otherwise.
pub fn state_dir() -> Option<PathBuf> {
    let state = value("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("kelpie"))
}

/// Where a node notes the mounts of its folders.
pub fn mount_notes_dir() -> Option<PathBuf> {
    Some(state_dir()?.with_file_name("kelpie-mounts"))
}

/// The variables that Amazon's own tools read. Credentials come from nowhere else.
pub fn s3_access() -> Result<S3Access> {
    Ok(S3Access {
        key_id: parsed("AWS_ACCESS_KEY_ID")?,
        secret_key: parsed("AWS_SECRET_ACCESS_KEY")?,
        session_token: parsed("AWS_SESSION_TOKEN")?,
        region: parsed("AWS_REGION")?.or(parsed("AWS_DEFAULT_REGION")?),
        endpoint: parsed("AWS_ENDPOINT_URL_S3")?.or(parsed("AWS_ENDPOINT_URL")?).or(parsed("AWS_ENDPOINT")?),
    })
}

pub fn log_filter() -> Result<Targets> {
    let usual = || Targets::new().with_default(LevelFilter::INFO);
    Ok(parsed("KELPIE_LOG")?.unwrap_or_else(usual))
}

pub fn io_engine() -> Result<Engine> {
    Ok(parsed("KELPIE_IO_ENGINE")?.unwrap_or_default())
}

pub fn polling() -> Polling {
    if value("KELPIE_POLLING").is_some_and(|value| value == "off") { Polling::Off } else { Polling::On }
}

pub fn balancing() -> Balancing {
    if value("KELPIE_BALANCING").is_some_and(|value| value == "random") {
        Balancing::AtRandom
    } else {
        Balancing::ByLoad
    }
}

pub fn keeper_thread() -> KeeperThread {
    if value("KELPIE_KEEPER_THREAD").is_some_and(|value| value == "shared") {
        KeeperThread::Shared
    } else {
        KeeperThread::Own
    }
}

pub fn stage_from() -> Result<Option<Size>> {
    parsed("KELPIE_STAGE_FROM")
}

pub fn stage_above() -> Result<Option<Size>> {
    parsed("KELPIE_STAGE_ABOVE")
}

/// The standard ones, but for caches that a benchmark has cut down to suit the little data that it has.
pub fn bounds() -> Result<Bounds> {
    let bytes = |name, usual| Ok::<_, Error>(parsed(name)?.map_or(usual, |Size(bytes)| bytes as usize));
    Ok(Bounds {
        store_bytes: bytes("KELPIE_STORE_MEMORY", Bounds::STANDARD.store_bytes)?,
        block_cache_bytes: bytes("KELPIE_BLOCK_CACHE", Bounds::STANDARD.block_cache_bytes)?,
        ..Bounds::STANDARD
    })
}

/// Where systemd waits to hear that the node has started.
pub fn notify_socket() -> Option<OsString> {
    value("NOTIFY_SOCKET")
}

/// How long systemd lets the node go without a sign of life.
pub fn watchdog_timeout() -> Result<Option<Duration>> {
    Ok(parsed::<NonZeroU64>("WATCHDOG_USEC")?.map(|micros| Duration::from_micros(micros.get())))
}

fn value(name: &str) -> Option<OsString> {
    std::env::var_os(name).filter(|value| !value.is_empty())
}

fn parsed<T: FromStr<Err: Display>>(name: &str) -> Result<Option<T>> {
    let parsed = value(name).map(|value| value.to_string_lossy().parse());
    parsed.transpose().map_err(|error| Error::Usage(format!("{name}: {error}")))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_manual_has_a_row_for_every_variable() {
        let is_name = |text: &&str| text.contains('_') && text.chars().all(|c| c == '_' || c.is_uppercase());
        let names: Vec<_> = include_str!("environment.rs").split('"').filter(is_name).collect();
        assert!(names.len() > 1);
        for name in names {
            assert!(
                include_str!("../../../../docs/settings.md").contains(&format!("\n| `{name}` |")),
                "{name}"
            );
        }
    }
}
