//! Letting a data directory that can't be its old self join as a new node.
//!
//! The cluster has gone on without a removed node's promises, so its logs and votes must never count again. Its
//! objects may: they hold only committed writes, and each is asked for by version.

use kelpie_env::{Env, FileError};

use crate::StartError;
use crate::folder::{Record, Saver};

/// Gives the directory a new identity if its stored epoch says that it was removed, or if its old one is damaged.
/// Otherwise it changes nothing.
///
/// `erase_logs` runs first, so a crash can't leave the old logs under the new identity.
pub async fn renew_identity(
    env: &Env,
    erase_logs: impl AsyncFnOnce() -> Result<(), FileError>,
) -> Result<(), StartError> {
    match Saver::open(env).await {
        Ok((saver, Record { node, ledger, .. })) if ledger.is_removed(node) => {
            erase_logs().await?;
            // The epoch stays, so that the objects can't be taken into another cluster.
            saver.write(Record { ledger, ..Record::blank(&env.rt) }).await?;
            tracing::warn!(old = %node, "this node was removed; it rejoins as a new one, with its objects only");
        }
        Ok(_) => {}
        Err(StartError::Damaged) => {
            erase_logs().await?;
            Saver::erase(&*env.folder).await?;
            tracing::warn!("this node's identity is damaged; it rejoins as a new one, with its objects only");
        }
        Err(error) => return Err(error),
    }
    Ok(())
}
