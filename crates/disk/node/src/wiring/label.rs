//! The data directory's label, which says whose its logs and objects are even when its identity is lost.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Folder;
use kelpie_membership::{Contents, StartError};
use kelpie_wal::Wal;

use crate::wiring::context::Context;

const RETRY: Duration = Duration::from_secs(5);

pub(crate) async fn contents_of(folder: &dyn Folder) -> Result<Contents, StartError> {
    Ok(Contents {
        has_logs: Wal::exists_in(folder).await?,
        has_store: kelpie_drives::has_store(folder).await?,
        label: kelpie_drives::cluster_of(folder).await,
        logs_label: Wal::peek_cluster(folder).await?,
        store_label: kelpie_drives::peek_store_cluster(folder).await?,
        logs_epoch: Wal::peek_epoch(folder).await?,
        store_epoch: kelpie_drives::peek_store_epoch(folder).await?,
    })
}

/// Has the stores name the epochs that they are written in, so that another history can refuse them.
/// The keeper's thread does the same for its files.
pub(crate) fn label_with_epochs(cx: &Context, found: &Contents) {
    let holder = cx.holder.clone();
    cx.membership.guard_files(found.epochs(), move |history| {
        let history = history.clone();
        // Posts arrive in order, so this comes before any view of its era.
        holder.post(|there| there.holder.store().set_history(history));
    });
}

/// Labels the directory and the keeper's files once the cluster has had three hosts. Until then it holds nothing,
/// and may be given up. `found` is what the start found.
pub(crate) async fn label_folder(cx: Rc<Context>, found: Contents) {
    let mut views = cx.peers.views();
    let established = views.wait_for(|view| view.cluster.is_established()).await.map(|view| view.cluster);
    let cluster = established.expect("the membership outlives the node");
    if let Some(other) = found.cluster().unwrap_or_default().filter(|found| !found.matches(cluster)) {
        let error = StartError::MixedClusters { identity: cluster, label: other };
        cx.rt().halt(&error.to_string()).await
    }
    cx.keeper.ask(async move |there| there.wal.label(cluster)).await;
    while found.label != Ok(Some(cluster))
        && let Err(error) = kelpie_drives::label_data_directory(&*cx.folder, cluster).await
    {
        tracing::warn!(%error, "can't label the data folder");
        cx.rt().sleep(RETRY).await;
    }
}
