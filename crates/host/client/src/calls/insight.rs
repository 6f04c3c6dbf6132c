//! The calls that show how full and how busy the cluster is, and what has happened to it.

use hyper::Method;
use kelpie_node_api::{
    DiskFilter, DiskSummary, Events, FoundSnapshot, LoadFilter, Loads, Refusal, SnapshotFilter, Space,
    UsageMode, check_name,
};

use super::exchange::Call;
use super::{Client, ClientError, parse, path};
use crate::protocol::bodies::SILENT_VOTERS;

impl Client {
    pub async fn find_disks(&self, filter: &DiskFilter) -> Result<Vec<DiskSummary>, ClientError> {
        filter.check()?;
        let DiskFilter { prefix, label, node, after, limit, usage } = filter.clone();
        let limit = limit.map(|limit| limit.to_string());
        let rest =
            query([("prefix", prefix), ("label", label), ("node", node), ("after", after), ("limit", limit)]);
        self.get(format!("/v1/disks?usage={usage}{rest}")).await
    }

    /// One page if the filter has a limit, and otherwise all.
    pub async fn find_snapshots(&self, filter: &SnapshotFilter) -> Result<Vec<FoundSnapshot>, ClientError> {
        filter.check()?;
        let (mut all, size) = (Vec::<FoundSnapshot>::new(), filter.page_size());
        loop {
            let SnapshotFilter { label, disk_id, prefix, after, limit } = filter.clone();
            let (after, disk_id) =
                (all.last().map(FoundSnapshot::full_name).or(after), disk_id.map(|id| id.to_string()));
            let rest = query([("label", label), ("disk_id", disk_id), ("prefix", prefix), ("after", after)]);
            let page: Vec<_> = self.get(format!("/v1/snapshots?limit={size}{rest}")).await?;
            let is_last = page.len() < size || limit.is_some();
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    pub async fn space(&self, usage: UsageMode) -> Result<Space, ClientError> {
        self.get(format!("/v1/space?usage={usage}")).await
    }

    pub async fn loads(&self, filter: &LoadFilter) -> Result<Loads, ClientError> {
        let LoadFilter { node, sort, limit } = filter.clone();
        node.as_deref().map_or(Ok(()), check_name).map_err(|_| Refusal::NoSuchNode)?;
        let rest = query([("node", node), ("limit", limit.map(|limit| limit.to_string()))]);
        self.get(format!("/v1/loads?sort={sort}{rest}")).await
    }

    pub async fn disk_load(&self, disk: &str) -> Result<Loads, ClientError> {
        self.get(path(disk, "/load")?).await
    }

    pub async fn events(&self) -> Result<Events, ClientError> {
        let answer = self.exchange(Call::new(Method::GET, "/v1/events".into())).await?;
        let silent = answer.head.headers.get(SILENT_VOTERS).and_then(|names| names.to_str().ok());
        let silent_voters = silent.unwrap_or_default().split_whitespace().map(String::from).collect();
        Ok(Events { events: parse(&answer.body)?, silent_voters })
    }
}

/// The values have been checked, and need no escaping.
fn query<const N: usize>(parameters: [(&str, Option<String>); N]) -> String {
    parameters.into_iter().filter_map(|(name, value)| Some(format!("&{name}={}", value?))).collect()
}
