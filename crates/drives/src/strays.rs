//! Keeping out a drive that a salvage didn't see.
//!
//! Say that n2 is given up, and a disk's log is salvaged without its last records. n2's drives may have those
//! records' blocks, which recovery would merge over the ones that the disk still names. A node that rejoins screens
//! its copies first, but only those on the drives that it started with. Any other node refuses such a **stray**.

use kelpie_front::DriveState;
use kelpie_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::Drives;
use crate::drive::Drive;
use crate::label::Label;

/// A node, and how many losses its cluster has accepted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    pub node: Option<NodeId>,
    pub losses_accepted: u64,
}

impl Drives {
    /// Must come before each [`set_cluster`](Self::set_cluster), which lets drives in.
    pub fn set_losses_accepted(&self, node: NodeId, losses_accepted: u64) {
        let service = Service { node: Some(node), losses_accepted };
        if self.service.replace(service) != service {
            self.changed.notify();
        }
    }

    /// The holder will screen the copies on the drives that are listed now, before it serves any.
    pub fn begin_screening(&self) {
        self.is_being_screened.set(true);
        self.listed()
            .iter()
            .for_each(|drive| drive.will_be_screened.set(drive.state() != DriveState::Removed));
    }

    pub fn end_screening(&self) {
        self.is_being_screened.set(false);
        self.listed().iter().for_each(|drive| drive.will_be_screened.set(false));
        self.changed.notify();
    }

    /// A salvage waits for every drive that a remaining node lists. So it has seen one that this node served last,
    /// and has listed ever since.
    pub(crate) fn is_stray(&self, drive: &Drive, label: Label) -> bool {
        let (then, now) = (label.service, self.service.get());
        let has_missed_a_loss = then.node.is_some() && then.losses_accepted < now.losses_accepted;
        let stayed_listed = drive.state() != DriveState::Removed && drive.entry().mount_point.is_some();
        let was_in_sight = stayed_listed && then.node == now.node;
        has_missed_a_loss && !was_in_sight && !drive.will_be_screened.get()
    }

    /// What the label of a drive that is serving should say. An unscreened one must stay a stray to other nodes.
    pub(crate) fn service_after(&self, then: Service) -> Service {
        let now = self.service.get();
        if self.is_being_screened.get() { Service { node: now.node, ..then } } else { now }
    }
}
