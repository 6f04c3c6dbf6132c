//! The controller's calls about snapshots. One's id is `DISK@NAME`, with its disk's id, so it outlasts that disk's name.

use kelpie_node_api::{DiskCommand, FoundSnapshot, Labels, Refusal, SnapshotFilter, check_name};
use tonic::Status;

use crate::Result;
use crate::controller::{Controller, next_token, page};
use crate::spec::*;
use crate::status::{from_client, required};
use crate::volume::{
    NAME_LABEL, SOURCE_LABEL, VolumeId, changed_meanwhile, is_refused_as, own_keys, safe_name, ticket,
};

fn entry(found: &FoundSnapshot) -> SnapshotEntry {
    let snapshot = Snapshot {
        size_bytes: found.snapshot.size as i64,
        snapshot_id: format!("{}@{}", found.disk_id, found.snapshot.name),
        source_volume_id: found.snapshot.labels.get(SOURCE_LABEL).cloned().unwrap_or_default(),
        creation_time: Some(Timestamp { seconds: found.snapshot.created as i64 }),
        ready_to_use: true,
    };
    SnapshotEntry { snapshot: Some(snapshot) }
}

impl Controller {
    async fn search(&self, filter: SnapshotFilter) -> Result<Vec<FoundSnapshot>> {
        self.client.find_snapshots(&filter).await.map_err(from_client)
    }

    /// `None` only if the cluster says that there is none.
    pub(crate) async fn find_snapshot(&self, id: &str) -> Result<Option<FoundSnapshot>> {
        let parts = id.split_once('@').and_then(|(disk, name)| Some((disk.parse::<u64>().ok()?, name)));
        let Some((disk, name)) =
            parts.filter(|(disk, name)| check_name(name).is_ok() && format!("{disk}@{name}") == id)
        else {
            return Ok(None);
        };
        let of_disk =
            self.search(SnapshotFilter { disk_id: Some(disk), ..SnapshotFilter::default() }).await?;
        Ok(of_disk.into_iter().find(|found| found.snapshot.name == name))
    }

    pub async fn create_snapshot(&self, request: CreateSnapshotRequest) -> Result<SnapshotEntry> {
        let name = format!("{}{}", self.prefix.0, safe_name(required("the name", &request.name)?));
        let source = required("the source's id", &request.source_volume_id)?;
        if own_keys(&request.parameters).next().is_some() {
            return Err(Status::invalid_argument("a snapshot has no parameters"));
        }
        // A platform's names are unique among all its volumes' snapshots.
        let by_name =
            SnapshotFilter { label: Some(format!("{NAME_LABEL}={name}")), ..SnapshotFilter::default() };
        let taken = || Status::already_exists(format!("there is another snapshot called {name}"));
        let earlier = self.search(by_name).await?;
        if !earlier.is_empty() {
            let is_same =
                |it: &&FoundSnapshot| it.snapshot.labels.get(SOURCE_LABEL).is_some_and(|id| id == source);
            return earlier.iter().find(is_same).map(entry).ok_or_else(taken);
        }
        let disk = VolumeId::existing(source)?.get(&self.client).await?;
        let labels = Labels::from([(NAME_LABEL.into(), name.clone()), (SOURCE_LABEL.into(), source.into())]);
        let command = DiskCommand::CreateLabelledSnapshot { snapshot: name.clone(), labels: labels.clone() };
        let made =
            self.client.execute(&disk.name, command, ticket(&self.client, &disk.name, disk.id).await?).await;
        if !is_refused_as(&made, &Refusal::NameTaken) {
            made.map_err(from_client)?;
        }
        let found =
            self.find_snapshot(&format!("{}@{name}", disk.id)).await?.ok_or_else(changed_meanwhile)?;
        if found.snapshot.labels == labels { Ok(entry(&found)) } else { Err(taken()) }
    }

    pub async fn delete_snapshot(&self, request: Named) -> Result<Empty> {
        let Some(found) = self.find_snapshot(required("the snapshot's id", &request.id)?).await? else {
            return Ok(Empty {});
        };
        // Taken before a second look, so that a snapshot which gets the name meanwhile supersedes the command.
        let ticket = ticket(&self.client, &found.disk, found.disk_id).await?;
        let Some(found) = self.find_snapshot(&request.id).await?.filter(|now| now.disk == found.disk) else {
            return Err(changed_meanwhile());
        };
        if !found.snapshot.labels.contains_key(NAME_LABEL) {
            return Err(Status::failed_precondition(
                "this driver didn't take that snapshot; use `kelpie snapshot delete`",
            ));
        }
        let delete = DiskCommand::DeleteSnapshot { snapshot: found.snapshot.name };
        self.client.execute(&found.disk, delete, ticket).await.map(|()| Empty {}).map_err(from_client)
    }

    pub async fn list_snapshots(&self, request: ListSnapshotsRequest) -> Result<ListSnapshotsResponse> {
        let (after, limit) = page(&request.starting_token, request.max_entries)?;
        let disk_id = match &*request.source_volume_id {
            "" => None,
            source => match VolumeId::parse(source)? {
                Some(id) => Some(id.disk),
                None => return Ok(ListSnapshotsResponse::default()),
            },
        };
        if !request.snapshot_id.is_empty() {
            let found = self.find_snapshot(&request.snapshot_id).await?;
            let entries =
                found.iter().filter(|it| disk_id.is_none_or(|id| id == it.disk_id)).map(entry).collect();
            return Ok(ListSnapshotsResponse { entries, next_token: String::new() });
        }
        let prefix = disk_id.is_none().then(|| self.prefix.0.clone());
        let found = self
            .search(SnapshotFilter { label: Some(NAME_LABEL.into()), disk_id, prefix, after, limit })
            .await?;
        let next_token = next_token(&found, limit, FoundSnapshot::full_name);
        Ok(ListSnapshotsResponse { entries: found.iter().map(entry).collect(), next_token })
    }
}
