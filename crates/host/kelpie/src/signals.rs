//! Requests to stop.

use tokio::signal::unix::{SignalKind, signal};

use crate::error::{Context, Error, Result};

/// Drops `work` if `stop` ends first.
pub async fn unless_stopped<T, E: Into<Error>>(
    stop: impl Future<Output = ()>,
    work: impl Future<Output = std::result::Result<T, E>>,
) -> Result<T> {
    tokio::select! {
        outcome = work => outcome.map_err(Into::into),
        () = stop => Err(Error::failed("interrupted")),
    }
}

/// Ends at Ctrl-C or SIGTERM. From this call on, they no longer kill the process.
pub fn stop_request() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt()).doing("catch SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).doing("catch SIGTERM")?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
