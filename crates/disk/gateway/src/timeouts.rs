//! All of the gateway's time limits, pauses and intervals. Each decides when to try something, and none what is true.

use std::time::Duration;

// Guests' requests

/// A read's first pause, after a try that failed at once.
pub const READ_RETRY_MIN: Duration = Duration::from_millis(5);
/// How often a read that is behind a write looks whether that lacks room.
pub const BLOCKED_READ_POLL: Duration = Duration::from_millis(100);
/// On full drives, a read may be behind a write that it can't pass, and that came a moment before it. That one is refused
/// in time for the read to be made within this much more.
pub const BLOCKED_READ_GRACE: Duration = Duration::from_secs(2);
pub const CLOSING_POLL: Duration = Duration::from_secs(1);
/// For this long after records were abandoned, the disk still counts as short of space.
pub const FULL_AFTER_ABANDONMENT: Duration = Duration::from_secs(10);
/// Large writes may come faster than the log is left to take for this long, before they are staged.
pub const LOGGED_BURST: Duration = Duration::from_millis(250);
/// How often a request that is held back, or slow to be routed, looks at the disk's limits.
pub const LIMITS_POLL: Duration = Duration::from_secs(1);
/// A little slack makes up for timers that fire late.
pub const LIMITS_BURST_MIN: Duration = Duration::from_millis(20);
/// As long as the front ends give any request before they take its queue to have stopped moving.
pub const THROTTLED_AFTER_RELEASE: Duration = Duration::from_secs(3);
/// A guest that still writes after this long is likely to stay, so that moving its log here will pay.
pub const LOG_FOLLOWS_AFTER: Duration = Duration::from_secs(3);

// Reading snapshots

pub const SNAPSHOT_RETRY: Duration = Duration::from_millis(50);
/// How long the disk's writer gets to say whether the snapshot still exists.
pub const SNAPSHOT_DESCRIBE: Duration = Duration::from_secs(1);
/// And to read one that is only in its tail.
pub const SNAPSHOT_READ: Duration = Duration::from_secs(10);
/// How often the reader of a mirror's snapshot tells the writer of itself.
pub const LEASE_RENEWAL: Duration = Duration::from_millis(500);
/// A new writer has heard from every reader by then.
pub const LEASE_DISCOVERY: Duration = LEASE_RENEWAL.saturating_mul(3);
pub const LEASE: Duration = Duration::from_secs(30);
/// A look for changes ends with the slot that brings it to this much time.
pub const DIFF_LOOK_MAX: Duration = Duration::from_secs(2);
pub const DIFF_RETRY: Duration = Duration::from_millis(100);
pub const DIFF_DESCRIBE: Duration = Duration::from_secs(1);

// Commands

/// How long a disk's writer is sought before the catalog is asked whether there still is such a disk.
pub const WRITER_SEARCH: Duration = Duration::from_secs(6);
/// The search goes on after this, since a disk must be reachable while the catalog is not.
pub const WRITER_SEARCH_CATALOG: Duration = Duration::from_secs(1);
pub const WRITER_SEARCH_RETRY: Duration = Duration::from_millis(100);
/// How long a command stays with this node before the caller is sent to look again.
pub const COMMAND: Duration = Duration::from_secs(5);
/// How often a forced command looks whether this node still reaches the keepers.
pub const KEEPERS_REACH_POLL: Duration = Duration::from_millis(500);
pub const COMMAND_SETTLE: Duration = Duration::from_secs(1);
/// A snapshot lets the writes that are in the log in part get there whole. But only a block is atomic, and they may be
/// waiting for room or for holders, which it needn't.
pub const SNAPSHOT_BARRIER: Duration = Duration::from_secs(1);
/// The longest that a group of snapshots holds a guest's writes back.
pub const GROUP_PAUSE_MAX: Duration = Duration::from_millis(500);
/// How long a snapshot may be pending before its disk asks the catalog, which calls off a group that isn't made yet.
pub const GROUP_GRACE: Duration = Duration::from_secs(2);
pub const GROUP_POLL: Duration = Duration::from_millis(20);
/// How long one command copies for. The caller repeats it until nothing is left.
pub const FLATTEN_STEP: Duration = Duration::from_secs(1);
pub const FLATTEN_RETRY: Duration = Duration::from_millis(500);
pub const LAST_ROLLBACK_CALL: Duration = Duration::from_secs(2);
pub const STOPPED_DISK_CATALOG: Duration = Duration::from_secs(3);
pub const AUDIT: Duration = Duration::from_secs(5);
/// For storing cached inode pages again after a loss, and for finding out which of one disk's are garbage.
pub const RESCUE: Duration = Duration::from_secs(15);
pub const RESCUE_JUDGEMENT: Duration = Duration::from_secs(1);

// Work in the background

/// Waiting lets overwrites merge. A checkpoint comes this long after the last write, or the first.
pub const CHECKPOINT_QUIET: Duration = Duration::from_secs(2);
pub const CHECKPOINT_AGE_MAX: Duration = Duration::from_secs(15);
/// The longest that a checkpoint's messages are spread over.
pub const WRITE_BACK_SPREAD_MAX: Duration = Duration::from_secs(1);
pub const WRITE_BACK_RETRY: Duration = Duration::from_millis(250);
pub const CACHE_FILL_BURST: Duration = Duration::from_secs(2);
/// A write-back that has taken this long gives way to those that wait. It has twice as long the next time.
pub const LOAN_TURN: Duration = Duration::from_secs(5);
/// How often full keepers are asked whether they have free space again.
pub const LOG_SPACE_POLL: Duration = Duration::from_millis(500);
pub const MERGE_BURST: Duration = Duration::from_secs(2);
/// Lets a guest that is overwriting the whole slot finish first.
pub const MERGE_DELAY: Duration = Duration::from_millis(100);
/// How long a writer with no client stays, in case another command follows.
pub const IDLE_LINGER: Duration = Duration::from_secs(2);
pub const CHORES_POLL: Duration = Duration::from_millis(20);
/// How long it waits for keepers that can't be put in order. They will adopt the log when they can be.
pub const KEEPERS_SETTLE: Duration = Duration::from_secs(10);
pub const CLONES_RETRY: Duration = Duration::from_secs(2);

// Getting a disk's log, and giving it up

/// The pause between tries for the log, which grows to the next.
pub const RETRY: Duration = Duration::from_millis(50);
pub const RETRY_MAX: Duration = Duration::from_millis(200);
/// A client that has just left one gateway may reach the next before the first has noticed.
pub const CLIENT_DEPARTURE: Duration = Duration::from_millis(500);
/// The longest that a writer takes to decide whether it gives way.
pub const GIVE_WAY: Duration = Duration::from_secs(10);
pub const FATE_CALL: Duration = Duration::from_secs(3);
/// A writer waits half a second for its client to leave. The rest is for finding a way to it.
pub const YIELD_CALL: Duration = Duration::from_secs(2);
pub const ADOPTION: Duration = Duration::from_secs(2);
pub const LONE_MARK_SILENCE: Duration = Duration::from_secs(2);
/// How long a gateway gets to take its log back, if it had already been trying.
pub const RECLAIM: Duration = Duration::from_millis(600);
/// The same, if it didn't know that it had lost it.
pub const SURPRISED_RECLAIM: Duration = Duration::from_secs(2);
pub const RECLAIM_MAX: Duration = Duration::from_secs(10);
pub const STALL_POLL: Duration = Duration::from_millis(50);
/// If this node stands still for so long, it may not yet have read an answer that has come.
pub const OWN_STALL: Duration = Duration::from_millis(500);

// Reserved disks, and migrations

pub const ATTACHMENT_DEPARTURE: Duration = Duration::from_secs(3);
/// Longer than the waits of the node that is asked, and shorter than the writer keeps a command.
pub const HAS_CLIENT_CALL: Duration = Duration::from_secs(4);
pub const HAS_CLIENT_SILENCE: Duration = Duration::from_secs(1);
pub const HAS_GROWN_CALL: Duration = Duration::from_secs(2);
pub const HAS_GROWN_SILENCE: Duration = Duration::from_secs(1);
/// A writer that answers nothing for this long may be dead, so the keepers are asked again.
pub const WRITER_SILENCE: Duration = Duration::from_millis(500);
/// The disk's limits can hold a read back for any time, so it is for the sender's own deadline to end the call.
pub const FORWARDED_READ_CALL: Duration = Duration::from_secs(24 * 3600);
/// How long the writer holds new requests back while it waits for those under way.
pub const HAND_OVER_DRAIN: Duration = Duration::from_secs(2);
/// How long it then gives the other node to take the log, before its own requests may want it again.
pub const HAND_OVER_TAKEOVER: Duration = Duration::from_secs(1);
/// A stopping node waits this long for reads that are behind a throttled writer's own writes.
pub const STOP_BEHIND_LIMITS: Duration = Duration::from_secs(1);

// Moving disks between threads

/// How often a shard that has requests looks at its load.
pub const BALANCING_LOOK: Duration = Duration::from_millis(250);
/// A shard that has said nothing of its load for this long is idle.
pub const LOAD_MEMORY: Duration = Duration::from_secs(2);
/// For how long another thread must have had room for all of a shard's disks, before they go there.
pub const GATHERING_CALM_MIN: Duration = Duration::from_secs(2);
pub const GATHERING_CALM_MAX: Duration = Duration::from_secs(256);
/// If disks have to spread again this soon, that time doubles.
pub const GATHERING_REGRET: Duration = Duration::from_secs(60);
/// A disk that can't move within this time is left until the next decision.
pub const RELOCATION_WANTED: Duration = Duration::from_secs(1);
/// The longest that a guest's new requests wait for its earlier ones to end.
pub const RELOCATION_PAUSE: Duration = Duration::from_millis(20);
pub const RELOCATION_POLL: Duration = Duration::from_millis(2);

// Logs and measurements

/// One line for each disk and kind of event in this time.
pub const EVENT_LOG_INTERVAL: Duration = Duration::from_secs(10);
pub const SLOW_LOG_INTERVAL: Duration = Duration::from_secs(2);
/// A log line leaves out shorter waits.
pub const SLOW_WAIT_SHOWN_MIN: Duration = Duration::from_micros(100);
pub const ACTIVITY_WINDOW: Duration = Duration::from_secs(2);
