//! The one table of what each format allows, so that no other code compares format numbers.
//!
//! It lists only what the oldest format that this release can write lacks. When [`crate::OLDEST_FORMAT`] reaches a
//! feature's format, delete the feature, and the compiler finds each fallback that goes with it.

use kelpie_types::NodeId;

use crate::Epoch;

/// Something that a node may store, send or rely on only from some format on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// A restart lacks at most a tenth of the hosts, so `accept-loss` may keep fewer than half. A vote can say which
    /// hosts an operator gives up.
    RuleOfATenth,
    /// The call that declares a vhost-user guest's machine. What that keeps, beside a socket, 0.3.0 ignores.
    Machines,
    /// The calls that carry a staged write or a long read in one buffer.
    BlockRuns,
    /// The call that maps a disk as a block device, and the role of a token that may ask for that.
    Devices,
    /// Retiring a secret together with every token and URL, and the URLs that say under which secret they were made.
    LeakedSecrets,
    /// Asking the voters before a token is used, and suspending tokens.
    FreshTokens,
    /// Keepers' segments with a stamp in each sector, which need no blanking between their uses.
    StampedSegments,
    /// Labels on snapshots and on disks that are being made, clones of a disk, and a deleted disk that keeps its snapshots.
    Provisioning,
    /// Snapshots of several disks at one instant: their pending form, and the catalog's decisions on them.
    SnapshotGroups,
    /// Protected disks, and the trash.
    WayBack,
    /// The catalog's table of schedules.
    Schedules,
    /// Disks whose ids say that they are striped, and the catalog's record that hands such an id out.
    StripedDisks,
    /// Every keeper that may have been restored asks a writer's other keepers before it gives up a log, and
    /// every node sees the fork beside a keeper that has run on through a restore.
    WaryKeepers,
    /// A command may pass over the withdrawal of a part at a removed node, which a disk's writer must allow for.
    QuietWithdrawals,
    /// Members with no weight, which older releases would take for storage nodes.
    GatewayOnlyNodes,
}

impl Feature {
    /// The first format that has it.
    pub const fn format(self) -> u32 {
        match self {
            Self::RuleOfATenth => 12,
            Self::SnapshotGroups => 12,
            Self::WayBack => 12,
            Self::BlockRuns => 12,
            Self::StampedSegments => 12,
            Self::Provisioning => 12,
            Self::Schedules => 12,
            Self::Machines | Self::Devices => 12,
            Self::StripedDisks => 12,
            Self::WaryKeepers => 12,
            Self::GatewayOnlyNodes => 12,
            Self::QuietWithdrawals => 12,
            Self::LeakedSecrets | Self::FreshTokens => 12,
        }
    }
}

impl Epoch {
    /// Whether the feature may be stored, and sent to any member. It holds in every later epoch.
    pub fn allows(&self, feature: Feature) -> bool {
        self.format >= feature.format()
    }

    /// Whether the node's release had the feature at its latest known start. Until [`Self::allows`], the node may
    /// have gone back since. So this is enough only for a call that stores nothing and is safe to lose.
    pub fn node_supports(&self, node: NodeId, feature: Feature) -> bool {
        self.allows(feature) || self.has_release_with(node, feature.format())
    }
}
