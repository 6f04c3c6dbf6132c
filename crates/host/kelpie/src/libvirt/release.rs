//! Giving up all that a domain has reserved on this host.
//!
//! Snapshots' sockets stay, since closing one would close those of other domains that are just starting.

use std::collections::BTreeSet;
use std::path::Path;

use futures::future::join_all;
use kelpie_client::Client;
use kelpie_node_api::is_snapshot;

use super::domain::{Domain, name_at};
use super::{folder, insist};
use crate::error::{Context, Result};
use crate::node::noted;

/// `sockets` are those that it started or ended with. Others may have been plugged in and out beside them.
pub async fn release(client: &Client, domain: &Domain<'_>, sockets: Vec<String>) -> Result {
    let mut paths = BTreeSet::from_iter(sockets);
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
    // By name first, since a start that failed may have made a part and no socket.
    client.release(name, &node, &domain.uuid).await?;
    if let Some(export) = noted(path).on("look at", path)?.export {
        client.release_by_id(export.reserved.disk.0, &node, &domain.uuid).await?;
    }
    Ok(())
}
