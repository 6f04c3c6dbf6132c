//! The latest calls that were slow to be answered, so that a slow request can be put down to a node.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_types::NodeId;

use crate::Kind;

const SLOW: Duration = Duration::from_millis(5);
const REMEMBERED_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct SlowCalls(RefCell<VecDeque<SlowCall>>);

struct SlowCall {
    node: NodeId,
    kind: Kind,
    began: Instant,
    ended: Instant,
}

impl SlowCalls {
    /// For each call that is answered.
    pub fn note(&self, node: NodeId, kind: Kind, began: Instant, ended: Instant) {
        if ended - began >= SLOW {
            let mut calls = self.0.borrow_mut();
            calls.truncate(REMEMBERED_MAX - 1);
            calls.push_front(SlowCall { node, kind, began, ended });
        }
    }

    /// The node whose call of this kind took up the most of the `period` before `now`.
    pub fn slowest(&self, kind: Kind, now: Instant, period: Duration) -> Option<NodeId> {
        let time_within = |call: &SlowCall| (now - call.began).min(period).saturating_sub(now - call.ended);
        let calls = self.0.borrow();
        let candidates = calls.iter().filter(|call| call.kind == kind && time_within(call) >= SLOW);
        candidates.max_by_key(|call| time_within(call)).map(|call| call.node)
    }
}
