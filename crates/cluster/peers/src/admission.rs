//! Counting the calls that wait for other nodes, so that no kind of them can fill a lane.
//!
//! A full lane isn't read at all. The node would then answer no ping and no question about its disks,
//! nor hear that the calls which fill it have been given up.

use std::cell::RefCell;
use std::rc::Rc;

use kelpie_env::{Bound, Lane, Rt};
use kelpie_types::Map;

/// Each running call has a copy, so the copies are the count.
type Count = Rc<()>;

#[derive(Clone, Default)]
pub(crate) struct Admission(Rc<RefCell<Map<(u8, Lane), Count>>>);

/// One running call.
pub(crate) struct Permit {
    _share: Count,
}

impl Admission {
    pub fn admit(&self, rt: &Rt, kind: u8, lane: Lane) -> Option<Permit> {
        let mut kinds = self.0.borrow_mut();
        let shared = kinds.entry((kind, lane)).or_default();
        let running = Rc::strong_count(shared) - 1;
        if running >= rt.bounds().long_calls {
            rt.reached(Bound::LongCalls);
            return None;
        }
        Some(Permit { _share: shared.clone() })
    }
}
