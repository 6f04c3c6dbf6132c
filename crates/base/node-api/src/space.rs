//! How full the cluster is, worked out from its status and its disks.

use kelpie_types::COPIES;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Capacity, DiskSummary, DiskUsage, Health, NodeState, NodeStatus, Refusal, Status};

/// All but the raw figures count one of the three copies, so that they compare with disks' sizes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Space {
    /// The next two together.
    pub usable_bytes: u64,
    pub used_bytes: u64,
    /// What still fits with each copy on a different host, and in a different rack as far as there are racks.
    pub free_bytes: u64,
    /// The sum of the disks' sizes.
    pub provisioned_bytes: u64,
    /// The sum of the disks' `own_bytes`.
    pub disk_bytes: u64,
    /// What only snapshots keep.
    pub snapshot_bytes: u64,
    /// The part of those two that is in the trash.
    #[serde(default)]
    pub trash_bytes: u64,
    pub raw_used_bytes: u64,
    pub raw_free_bytes: u64,
    pub disks: u64,
    /// The disks that `disk_bytes` and `snapshot_bytes` leave out. Their measuring goes on.
    pub unmeasured_disks: u64,
    /// Those that take data, and have answered.
    pub hosts: u64,
    /// The nodes that aren't out, and whose space is left out since they didn't answer, or are still starting.
    pub silent_nodes: u64,
    /// How many more hosts could be lost at this moment, whichever they are, with no data lost.
    pub hosts_losable_at_once: u64,
    /// How many could be lost one after another, largest first, with room to repair after each.
    pub hosts_losable_in_turn: u64,
}

impl Space {
    pub fn of(status: &Status, disks: &[DiskSummary]) -> Self {
        let nodes = &status.nodes;
        let raw_used_bytes: u64 = nodes.iter().map(|node| node.used_bytes).sum();
        let used_bytes = raw_used_bytes / COPIES as u64;
        let free = capacity(nodes, |it| it.has_figures().then_some((&it.rack, it.free_bytes)));
        let mut sizes =
            capacity(nodes, |it| it.has_figures().then_some((&it.rack, it.used_bytes + it.free_bytes)));
        let after_each_loss = std::iter::from_fn(|| sizes.remove_largest_host().map(|_| sizes.usable()));
        let free_bytes = free.usable();
        let total = |figure: fn(DiskUsage) -> u64| disks.iter().filter_map(|it| it.usage).map(figure).sum();
        let trashed = disks.iter().filter(|it| it.is_in_trash()).filter_map(|it| it.usage);
        Self {
            usable_bytes: used_bytes + free_bytes,
            used_bytes,
            free_bytes,
            provisioned_bytes: disks.iter().map(|disk| disk.size).sum(),
            disk_bytes: total(|usage| usage.own_bytes),
            snapshot_bytes: total(|usage| usage.snapshot_bytes),
            trash_bytes: trashed.map(|usage| usage.own_bytes + usage.snapshot_bytes).sum(),
            raw_used_bytes,
            raw_free_bytes: free.hosts().sum(),
            disks: disks.len() as u64,
            unmeasured_disks: disks.iter().filter(|disk| disk.usage.is_none()).count() as u64,
            hosts: free.hosts().count() as u64,
            silent_nodes: nodes
                .iter()
                .filter(|it| it.state != NodeState::Out && !it.gateway_only && !it.has_figures())
                .count() as u64,
            hosts_losable_at_once: match status.health {
                Health::Ok => COPIES as u64 - 1,
                Health::Degraded => (COPIES as u64 - 1).saturating_sub(status.hosts_short_of_copies.max(1)),
                Health::Unavailable => 0,
            },
            hosts_losable_in_turn: after_each_loss.take_while(|&room| room >= used_bytes.max(1)).count()
                as u64,
        }
    }

    /// Refuses a copy of `bytes` that the drives are known to have no room for.
    pub fn check_room(nodes: &[NodeStatus], bytes: u64) -> Result<(), Refusal> {
        // Racks are left out, since other hosts stand in for a full one.
        let room =
            capacity(nodes, |it| Some(("", if it.has_figures() { it.free_bytes } else { bytes }))).usable();
        if room < bytes { Err(Refusal::NoRoom { bytes, room }) } else { Ok(()) }
    }
}

/// Of the nodes that take data, and have a figure.
fn capacity(nodes: &[NodeStatus], figure: impl Fn(&NodeStatus) -> Option<(&str, u64)>) -> Capacity<'_> {
    let mut capacity = Capacity::default();
    for node in
        nodes.iter().filter(|node| node.state != NodeState::Out && !node.draining && !node.gateway_only)
    {
        if let Some((rack, bytes)) = figure(node) {
            capacity.add(rack, &node.host, bytes);
        }
    }
    capacity
}
