//! Letting a data directory that can't be its old self join as a new node.
//!
//! The cluster has gone on without a removed or replaced node's promises, so its logs and votes must never count again. Its
//! objects may: they hold only committed writes, and each is asked for by version.

use std::time::Duration;

use kelpie_env::{Env, FileError};
use kelpie_types::NodeId;

use crate::folder::{Record, Saver};
use crate::ledger::Ledger;
use crate::node::Node;
use crate::{Config, StartError};

const STORE_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether the folder was put back in the very place of the one that replaced it, as when a backup is restored
/// that is older than the drive. Its successor can't be running there too, so it rejoins unasked.
pub fn has_successors_place(ledger: &Ledger, node: NodeId, config: &Config) -> bool {
    let successor = ledger.named(&config.name).filter(|_| ledger.is_replaced(node));
    successor.is_some_and(|it| it.address == config.address && it.host == config.host)
}

/// Gives a folder that was removed or replaced a new id. The epoch stays, so that the objects can't be taken into
/// another cluster.
pub async fn take_new_id(
    env: &Env,
    saver: Saver,
    Record { node, ledger, .. }: Record,
    erase_logs: impl AsyncFnOnce() -> Result<(), FileError>,
) -> Result<(), FileError> {
    erase_logs().await?;
    saver.write(Record { ledger, ..Record::blank(&env.rt) }).await?;
    tracing::warn!(old = %node, "this node was removed or replaced; it rejoins as a new one, with its objects only");
    Ok(())
}

impl Node {
    /// Returns once the epoch says that this node was removed or replaced.
    pub async fn until_former(&self) -> StartError {
        let me = self.identity.node;
        let ledger = self.changed.until(|| Some(self.ledger()).filter(|it| it.is_former(me))).await;
        if ledger.is_removed(me) {
            StartError::Removed
        } else if has_successors_place(&ledger, me, &self.config) {
            // The next start goes by the stored epoch, but a hung drive mustn't keep this process running.
            let _ = self.env.rt.timeout(STORE_TIMEOUT, self.saver.settled()).await;
            StartError::IdentityGivenUp
        } else {
            StartError::Replaced
        }
    }
}

/// Gives the directory a new identity if its stored epoch says that it was removed or replaced, or if its old one is damaged.
/// Otherwise it changes nothing.
///
/// `erase_logs` runs first, so a crash can't leave the old logs under the new identity.
pub async fn renew_identity(
    env: &Env,
    erase_logs: impl AsyncFnOnce() -> Result<(), FileError>,
) -> Result<(), StartError> {
    match Saver::open(env).await {
        Ok((saver, record)) if record.ledger.is_former(record.node) => {
            take_new_id(env, saver, record, erase_logs).await?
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
