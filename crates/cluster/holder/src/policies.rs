//! How each kind of call to a holder is made. Reads and write-back choose their timeouts call by call.

use std::time::Duration;

use kelpie_peers::{AnyWay, Once, WhileAlive, policy};

use crate::messages::*;

const fn while_alive(timeout_seconds: u64, silence_seconds: u64) -> WhileAlive {
    WhileAlive {
        timeout: Duration::from_secs(timeout_seconds),
        silence: Duration::from_secs(silence_seconds),
    }
}

/// A request or a command may be waiting for these, so a dead holder is soon given up.
pub(crate) const FOREGROUND: WhileAlive = while_alive(10, 1);
/// Background work that reads or writes one object, at the pace of repair.
pub(crate) const BACKGROUND: WhileAlive = while_alive(30, 2);
/// Background work that may wait for a turn behind other nodes' repairs.
pub(crate) const REPAIR: WhileAlive = while_alive(60, 2);
/// `kelpie check` has no other node to ask about a copy.
pub(crate) const CHECK: AnyWay = AnyWay { timeout: Duration::from_secs(60), silence: Duration::from_secs(2) };
/// For an answer that only saves work, or a notice that an audit would make up for.
pub(crate) const HINT: Once = Once(Duration::from_secs(1));
/// A damaged copy is repaired again later if these fail.
pub(crate) const MENDING: Once = Once(Duration::from_secs(3));

policy!(Dispute, Free, Inspect, LacksBlocks, ListPieces, ListSlot, Missed, Outrun, Resend, Unwritten => FOREGROUND);
policy!(AskIfUnlisted => FOREGROUND);
policy!(Export, FindDamage, Merge, MergeInto => BACKGROUND);
policy!(Compare, Fetch, Offer, Reconcile => REPAIR);
policy!(Verify => CHECK);
// A holder that is late with `Unchanged` is passed over for the next.
policy!(Doubt, Unchanged => HINT);
policy!(Stage, StageRuns => Once(Duration::from_secs(4)));
