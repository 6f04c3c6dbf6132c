//! Keeping a folder, and a name, to one role: "Gateway-only nodes" in `docs/internals/epochs.md`.
//!
//! A storage node that came back as a gateway would leave its copies out of every search while it seemed to be up. A
//! gateway that came back as a storage node would be given data on a drive that was never meant to keep any.

use kelpie_env::{FileError, Folder};
use kelpie_epoch::{Feature, Member};

use crate::ledger::Ledger;
use crate::{Config, StartError, signs};

pub fn word_for(is_gateway_only: bool) -> &'static str {
    if is_gateway_only { "gateway-only" } else { "storage" }
}

pub fn flag_for(is_gateway_only: bool) -> &'static str {
    if is_gateway_only { "Start it with --gateway-only." } else { "Start it without --gateway-only." }
}

/// Changes nothing. `is_used` is whether the folder has an identity, logs or a store.
pub async fn check_folder(folder: &dyn Folder, config: &Config, is_used: bool) -> Result<(), StartError> {
    let is_gateway_only = signs::is_put(folder, signs::GATEWAY_ONLY).await?;
    match is_gateway_only != config.gateway_only && (is_used || is_gateway_only) {
        true => Err(StartError::FolderOfOtherRole { is_gateway_only }),
        false => Ok(()),
    }
}

/// Comes before anything else is put in the folder.
pub async fn mark_folder(folder: &dyn Folder, config: &Config) -> Result<(), FileError> {
    if config.gateway_only { signs::put(folder, signs::GATEWAY_ONLY).await } else { Ok(()) }
}

/// Whether the epoch could list `entry` in its role.
pub fn check_role(ledger: &Ledger, entry: &Member) -> Result<(), StartError> {
    let mut listed = ledger.member(entry.id).into_iter().chain(ledger.named(&entry.name));
    match listed.find(|it| it.is_gateway_only() != entry.is_gateway_only()) {
        Some(it) => {
            Err(StartError::NameOfOtherRole { name: it.name.clone(), is_gateway_only: it.is_gateway_only() })
        }
        None if entry.is_gateway_only() && !ledger.allows(Feature::GatewayOnlyNodes) => {
            Err(StartError::GatewayBeforeUpgrade)
        }
        None => Ok(()),
    }
}
