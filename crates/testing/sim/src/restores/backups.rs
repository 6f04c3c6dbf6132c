//! Copies of hosts' files, and the ways to put them back.

use std::collections::BTreeSet;

use kelpie_node_api::Status;
use kelpie_sim_env::{Drive, DriveImage};

use super::ledger::Ledger;
use crate::Cluster;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// The files are born anew, which a node can notice.
    Files,
    /// A snapshot of the volume leaves no sign, if the anchor goes back too, as it does with both of these.
    Volume,
    /// The anchor stays.
    VolumeAlone,
}

/// One host's data directory, and then its drives, at one moment.
#[derive(Clone)]
pub struct HostCopy {
    images: Vec<DriveImage>,
    pub epoch: u64,
    pub is_voter: bool,
}

pub struct Backup {
    pub hosts: Vec<HostCopy>,
    /// What a cluster that is restored to it may read as.
    pub ledger: Ledger,
    /// Every state that its disks had been in by then.
    pub lived: Ledger,
    pub is_staggered: bool,
    /// The hosts whose data directories had come from another history, and been kept.
    pub on_stray_folders: BTreeSet<usize>,
}

impl HostCopy {
    pub async fn take(cluster: &Cluster, node: usize) -> Self {
        let Status { epoch, voters, .. } = cluster.server(node).status().await.expect("the node runs");
        let is_voter = voters.contains(&cluster.member(node).name);
        Self { images: cluster.machine(node).drives().iter().map(Drive::copy).collect(), epoch, is_voter }
    }

    pub async fn take_all(cluster: &Cluster) -> Vec<Self> {
        let mut copies = Vec::new();
        for node in cluster.nodes() {
            copies.push(Self::take(cluster, node).await);
        }
        // Asking for the epochs took time, and the files must all be of one instant.
        Self::retake_all(&mut copies, cluster);
        copies
    }

    pub fn retake_all(copies: &mut [Self], cluster: &Cluster) {
        for (node, copy) in copies.iter_mut().enumerate() {
            copy.images = cluster.machine(node).drives().iter().map(Drive::copy).collect();
        }
    }

    /// Puts back the numbered volume, or all of them. The node must not be running.
    pub fn put_back(&self, cluster: &Cluster, node: usize, method: Method, only: Option<usize>) {
        for (index, (drive, image)) in cluster.machine(node).drives().iter().zip(&self.images).enumerate() {
            match method {
                _ if only.is_some_and(|only| only != index) => {}
                Method::Files => drive.restore_files(image),
                Method::Volume => drive.restore(image),
                Method::VolumeAlone => drive.restore_volume(image),
            }
        }
    }
}
