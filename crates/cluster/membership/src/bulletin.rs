//! What the node's other threads must know of the membership.
//!
//! A bulletin is posted in the same step as the change that it tells of. So nothing that follows from the change, on
//! this node or another, can reach a thread before the bulletin can be read there.

use std::collections::BTreeMap;
use std::sync::Arc;

use kelpie_env::Address;
use kelpie_epoch::Epoch;
use kelpie_types::{EpochId, NodeId};
use tokio::sync::watch;

use crate::Membership;
use crate::attestation::Waivers;
use crate::eras::is_disputed_with;
use crate::node::Node;

/// The answers of [`Membership`]'s methods at one instant.
#[derive(Clone, Default)]
pub struct Bulletin {
    /// That of the newest view.
    pub epoch: Arc<Epoch>,
    /// What the folder's files must name before anything is written under that view.
    pub file_label: Option<EpochId>,
    pub is_contested: bool,
    pub holds_up_takeovers: bool,
    pub is_attested: bool,
    pub waivers: Arc<Waivers>,
    pub moved: BTreeMap<NodeId, Address>,
    contenders: Vec<EpochId>,
}

impl Bulletin {
    pub fn disputes(&self, epoch: EpochId) -> bool {
        self.contenders.iter().any(|&contender| is_disputed_with(contender, epoch))
    }
}

impl Membership {
    pub fn bulletins(&self) -> watch::Receiver<Bulletin> {
        self.0.post_bulletin();
        self.0.bulletins.subscribe()
    }
}

/// Says whether that changed it.
fn update<T: PartialEq>(field: &mut T, value: T) -> bool {
    std::mem::replace(field, value) != *field
}

impl Node {
    /// To be called after any change to what a [`Bulletin`] holds. It wakes nobody if there was none.
    pub fn post_bulletin(&self) {
        let view = self.views.borrow().clone();
        let encounters = self.encounters.borrow();
        self.bulletins.send_if_modified(|bulletin| {
            let is_new_epoch = bulletin.epoch.number != view.number;
            if is_new_epoch {
                bulletin.epoch = Arc::new(Epoch::clone(&view));
            }
            is_new_epoch
                | update(&mut bulletin.is_contested, self.is_contested())
                | update(&mut bulletin.holds_up_takeovers, self.withholds_takeovers())
                | update(&mut bulletin.waivers, self.attestation.waivers.borrow().clone())
                | update(&mut bulletin.is_attested, self.is_attested())
                | update(&mut bulletin.moved, self.moved.borrow().clone())
                | update(&mut bulletin.contenders, encounters.contending_epochs().collect())
        });
    }

    pub fn post_file_label(&self, epoch: EpochId) {
        self.bulletins.send_if_modified(|bulletin| update(&mut bulletin.file_label, Some(epoch)));
    }
}
