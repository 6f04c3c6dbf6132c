//! When things are tried. None of these decides what is true.

use std::time::Duration;

/// How often a drive that is in use is looked at.
pub const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// A drive that is waited for, and ends nothing for this many looks, is left aside. They are counted and not timed,
/// so that a node which was paused doesn't blame its drives.
pub const STALLED_LOOKS: u32 = 6;
pub const STALL: Duration = LOOK_INTERVAL.saturating_mul(STALLED_LOOKS);
// The rest of a second is for the gateway, which may pause 200 ms before it sends a refused write again.
const _: () = assert!(STALL.as_millis() + LOOK_INTERVAL.as_millis() <= 500);
/// The same for a slow drive that the cluster needs, and for calling a node's last drive stalled.
pub const SLOW_LOOKS: u32 = 60;

/// A look counts against a drive only if that has had some operation for this long.
pub const HELD_MIN: Duration = Duration::from_millis(2);

/// A batch that has taken this long may be reading rubbish again and again, so it brings the next probe forward.
pub const OVERDUE: Duration = Duration::from_millis(150);
/// For a batch whose reads fail, or whose drive crawls. It is less than has a whole node marked down.
pub const BATCH_MAX: Duration = Duration::from_secs(3);
/// An operation hangs if it takes this long while later writes end promptly.
pub const OVERTAKEN_MAX: Duration = Duration::from_secs(3);
pub const PROBE_INTERVAL_BUSY: Duration = Duration::from_secs(1);
/// Health must show a dead drive within a few seconds, even one that nothing uses.
pub const PROBE_INTERVAL_IDLE: Duration = Duration::from_secs(3);
/// A stalled drive is used again after this many good probes in a row.
pub const PROBES_TO_RETURN: u32 = 3;
/// A node's last drive is called stalled after this many bad ones in a row, since its whole node is then marked down.
pub const PROBES_TO_AIL: u32 = 3;
/// A drive that has refused a write for want of room is taken for full this long.
pub const FULL_MEMORY: Duration = Duration::from_secs(5);

/// A store whose files haven't changed for this long is at rest.
pub const REST: Duration = Duration::from_secs(1);
/// How long a node that stops waits for a store to close.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Between readings of the small files that are kept twice. Otherwise only the next start would find them rotten.
pub const REREAD_INTERVAL: Duration = Duration::from_secs(60);
/// Between tries at opening a drive.
pub const OPEN_INTERVAL: Duration = Duration::from_secs(5);
/// Once one drive is loaded, a start waits as long again for the others, and at least this.
pub const START_GRACE: Duration = Duration::from_secs(2);
/// How long a start waits for the first, and health for any.
pub const START_TIMEOUT: Duration = Duration::from_secs(30);
/// How long `drive add` waits to see whether the folder will do.
pub const ADD_TIMEOUT: Duration = Duration::from_secs(10);

/// Before a pass that left something behind is repeated. It doubles each time.
pub const PASS_PAUSE_MIN: Duration = Duration::from_millis(500);
pub const PASS_PAUSE_MAX: Duration = Duration::from_secs(60);
