//! Giving up all that a domain has reserved on this host.
//!
//! Snapshots' sockets stay, since closing one would close those of other domains that are just starting.

use std::collections::BTreeSet;
use std::path::Path;

use futures::future::join_all;
use kelpie_http_api::{Client, ClientError};
use kelpie_node_api::{DiskDetails, DiskFilter, Refusal, ReservationCommand, UsageMode, is_snapshot};

use super::domain::{Domain, name_at};
use super::{folder, insist, parts_owned_by};
use crate::error::{Context, Result};
use crate::node::noted;

/// `sockets` are those that it started with. Others may have been plugged in and out beside them.
pub async fn release(client: &Client, domain: &Domain<'_>, sockets: Vec<String>) -> Result {
    let mut paths =
        BTreeSet::from_iter(domain.disks.iter().map(|disk| disk.socket.path.clone()).chain(sockets));
    for path in paths.clone() {
        paths.extend(folder::sockets_beside(Path::new(&path))?);
    }
    let named = paths.iter().filter_map(|path| Some((Path::new(path), name_at(path)?)));
    let releases = named.filter(|(_, name)| !is_snapshot(name)).map(async |(path, name)| {
        insist(async || release_at(client, domain, path, name).await)
            .await
            .doing(format_args!("release {name}"))
    });
    join_all(releases).await.into_iter().collect()
}

async fn release_at(client: &Client, domain: &Domain<'_>, path: &Path, name: &str) -> Result {
    let node = client.about().await?.name;
    // A start that was refused is released too, and another domain of this host may have the disk.
    let is_own = |details: &DiskDetails| parts_owned_by(domain, details).any(|part| part.node == node);
    let detach = async |name: &str| {
        let command = ReservationCommand::Detach { node: node.clone(), force: false };
        client.if_meant(name, is_own, |ticket| client.reserve_by(name, command.clone(), ticket)).await
    };
    // By name first, since a start that failed may have made a part and no socket.
    match detach(name).await {
        Err(error) if matches!(error.refusal(), Some(Refusal::NoSuchDisk | Refusal::BadName { .. })) => {}
        outcome => drop(outcome?),
    }
    if let Some(export) = noted(path).on("look at", path)?.export
        && let Some(name) = present_name(client, &node, export.reserved.disk.0).await?
    {
        detach(&name).await?;
    }
    Ok(())
}

/// `None` if the disk isn't reserved at the node.
pub async fn present_name(
    client: &Client,
    node: &str,
    id: u64,
) -> std::result::Result<Option<String>, ClientError> {
    let filter = DiskFilter { node: Some(node.into()), usage: UsageMode::Skip, ..DiskFilter::default() };
    Ok(client.find_disks(&filter).await?.into_iter().find(|disk| disk.id == id).map(|disk| disk.name))
}
