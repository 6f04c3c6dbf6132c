//! The limits that a node works within. `docs/internals/bounds.md` says what happens at each.
//!
//! A real node always has [`Bounds::STANDARD`]. They come from the runtime so that the simulator can
//! scale them down, and a small workload then meets what otherwise only a fleet would.

use std::time::Duration;

use crate::{Lane, MESSAGE_SIZE_MAX};

/// Roughly what keeping track of a queued message costs, so that tiny ones can't pile up without limit.
pub const MESSAGE_OVERHEAD: usize = 256;
/// Roughly what a running request's task costs.
pub const REQUEST_OVERHEAD: usize = 2 << 10;
/// Appends aren't scaled down, and one must fit beside the relayed reads that may be waiting for it.
const GUEST_WORK_MIN: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// The largest request or reply.
    pub message_bytes: usize,
    /// A list that may be long is cut into messages of about this size.
    pub batch_bytes: usize,
    /// The lanes' queue and work limits are divided by this. Like the next, it spares the lane for probes,
    /// whose load follows from the number of a node's neighbours and can't be scaled with it.
    pub lane_divisor: usize,
    /// The requests that one peer may have running on one lane.
    pub requests_per_peer: usize,
    /// The running calls of any one kind that waits for other nodes.
    pub long_calls: usize,
    /// A log's encoded checkpoint. The three counts below keep a disk's and a shard's well within it.
    pub checkpoint_bytes: usize,
    /// Of one disk, with the deleted ones that clones still need.
    pub snapshots: usize,
    /// A disk with twice this many keeps the older ones in objects, and not in its checkpoint.
    pub snapshots_per_object: usize,
    /// Of all of one disk's snapshots together.
    pub clones: usize,
    /// With those that are being made, and the deleted ones that clones still need.
    pub disks_per_shard: usize,
    /// The commands in a disk's log that no checkpoint covers.
    pub pending_commands: usize,
    /// Beyond those, the records of clients that come and go.
    pub pending_attachments: usize,
    /// A disk that has made this many small checkpoints in a row makes its next ones in its node's rounds.
    pub small_checkpoints: u32,
    /// The time between those.
    pub write_back_round: Duration,
    /// The block masks that are worked out at a time to free what snapshots no longer need.
    pub pins: usize,
    /// The objects that one disk has waiting to be freed.
    pub sweep_backlog: usize,
    /// The memory that a store may use however little it holds.
    pub store_bytes: usize,
    /// Caps a gateway's cache of clean blocks, which otherwise has a share of the node's cache size.
    pub block_cache_bytes: usize,
    /// New disks have the layout of format 11. It is more even on a few hosts with a few disks, and is off because
    /// each disk then depends on every host (`journal/disk-layout.md`). It is for scripts that need a slot on a given
    /// three hosts, and keeps old disks tested in the newest format.
    pub scatters_new_disks: bool,
}

impl Bounds {
    pub const STANDARD: Self = Self {
        message_bytes: MESSAGE_SIZE_MAX,
        batch_bytes: 256 << 10,
        lane_divisor: 1,
        requests_per_peer: 1024,
        long_calls: 128,
        checkpoint_bytes: 10 << 20,
        snapshots: 16_384,
        snapshots_per_object: 64,
        clones: 131_072,
        disks_per_shard: 8192,
        pending_commands: 32_768,
        pending_attachments: 32_768,
        small_checkpoints: 3,
        write_back_round: Duration::from_secs(60),
        pins: 131_072,
        sweep_backlog: 262_144,
        store_bytes: 64 << 20,
        block_cache_bytes: usize::MAX,
        scatters_new_disks: false,
    };

    /// The bytes queued for one peer at which calls are refused.
    pub fn queue_bytes(&self, lane: Lane) -> usize {
        lane.queue_limit() / self.on(lane).lane_divisor
    }

    /// The bytes of running requests, from all peers, at which a lane's connections stop being read.
    pub fn work_bytes(&self, lane: Lane) -> usize {
        let scaled = lane.work_limit() / self.on(lane).lane_divisor;
        if lane == Lane::Guest { scaled.max(GUEST_WORK_MIN) } else { scaled }
    }

    pub fn requests_per_peer(&self, lane: Lane) -> usize {
        self.on(lane).requests_per_peer
    }

    fn on(&self, lane: Lane) -> &Self {
        if lane == Lane::Probe { &Self::STANDARD } else { self }
    }
}

/// What a node counts each time that it meets a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Bound {
    MessageBytes,
    BatchBytes,
    LaneQueue,
    LaneWork,
    RequestsPerPeer,
    LongCalls,
    /// Nobody waited for a call any more, and its handler was dropped.
    CancelledCalls,
    CheckpointBytes,
    Snapshots,
    Clones,
    DisksPerShard,
    PendingCommands,
    Pins,
    SweepBacklog,
}

/// How often each limit has been met. Those that never have are left out.
pub type BoundCounts = std::collections::BTreeMap<Bound, u64>;
