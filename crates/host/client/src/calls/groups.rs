//! Snapshots of several disks, all of one instant.

use std::time::Duration;

use kelpie_node_api::{DiskCommand, GroupMember, Labels, Refusal, SnapshotGroup, check_group};

use super::exchange::Patience;
use super::{Client, ClientError, until_not_superseded};

/// A try that is interrupted may have held guests up for half a second, so there are few, and far apart.
const RETRIES_MAX: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Client {
    /// Takes all of the snapshots at one instant, or none. Each is a disk's name, and its snapshot's.
    pub async fn create_snapshots(
        &self,
        snapshots: &[(&str, &str)],
        labels: &Labels,
    ) -> Result<(), ClientError> {
        check_group(snapshots, labels)?;
        // A node of 0.3.0 knows only the first of these.
        if let &[(disk, snapshot)] = snapshots {
            let command = match (snapshot.into(), labels.clone()) {
                (snapshot, labels) if labels.is_empty() => DiskCommand::CreateSnapshot { snapshot },
                (snapshot, labels) => DiskCommand::CreateLabelledSnapshot { snapshot, labels },
            };
            return self.change(disk, command).await;
        }
        let attempt = || async {
            let mut group = SnapshotGroup { snapshots: Vec::new(), labels: labels.clone() };
            for &(disk, snapshot) in snapshots {
                let ticket = self.ticket(disk).await?;
                group.snapshots.push(GroupMember { disk: disk.into(), snapshot: snapshot.into(), ticket });
            }
            self.command("/v1/snapshots".into(), &group, Patience::Limited).await.map(drop)
        };
        for _ in 0..RETRIES_MAX {
            match until_not_superseded(attempt).await {
                Err(error) if error.refusal() == Some(&Refusal::Interrupted) => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                outcome => return outcome,
            }
        }
        until_not_superseded(attempt).await
    }
}
