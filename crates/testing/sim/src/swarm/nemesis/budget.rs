//! The account of harm done, which keeps the faults within what `docs/internals/audit.md` promises to bear.
//!
//! A folder that is emptied, damaged or rolled back is one loss. Silence, of any kind and length, is none.

use std::collections::BTreeSet;
use std::rc::Rc;

use kelpie_node_api::Status;

use crate::Cluster;

/// How many nodes may be harmed between one healthy moment and the next.
const HARMED_MAX: usize = 2;
const COPIES: usize = 3;

pub struct Budget {
    cluster: Rc<Cluster>,
    /// Nodes whose data was lost or rolled back since health was last ok.
    harmed: BTreeSet<usize>,
    /// Those of them whose data folder it was, and so whose keeper may have lost its seats.
    harmed_folders: BTreeSet<usize>,
    /// Those of them whose data folder was emptied.
    emptied: BTreeSet<usize>,
    /// Nodes with flipped bits. Health can't know of those, so they count until the folder is emptied.
    rotten: BTreeSet<usize>,
    drained: Option<usize>,
    /// Destroyed, and never to be started again.
    gone: BTreeSet<usize>,
    /// The hosts that held data when health was last ok.
    hosts: BTreeSet<usize>,
}

impl Budget {
    pub fn new(cluster: Rc<Cluster>) -> Self {
        Self {
            hosts: (0..cluster.layout.hosts).collect(),
            cluster,
            harmed: BTreeSet::new(),
            harmed_folders: BTreeSet::new(),
            emptied: BTreeSet::new(),
            rotten: BTreeSet::new(),
            drained: None,
            gone: BTreeSet::new(),
        }
    }

    /// Health is ok, so what was lost has been made up for on the hosts that are left.
    pub fn renew(&mut self, status: &Status) {
        let is_draining = |&index: &usize| {
            status.nodes.iter().any(|node| node.draining && node.name == self.cluster.member(index).name)
        };
        self.drained = self.drained.filter(is_draining);
        self.hosts = self.hosts_without(None);
        self.harmed.clear();
        self.harmed_folders.clear();
        self.emptied.clear();
    }

    pub fn may_harm(&self, index: usize) -> bool {
        self.harmed.iter().chain(&self.rotten).chain([&index]).collect::<BTreeSet<_>>().len() <= HARMED_MAX
    }

    /// Counts the node as harmed, if the limits allow that.
    pub fn try_harm(&mut self, index: usize) -> bool {
        self.is_gateway_only(index) || self.try_harm_folder(index)
    }

    /// Its folder is no loss, whatever befalls it.
    fn is_gateway_only(&self, index: usize) -> bool {
        self.cluster.member(index).is_gateway_only()
    }

    fn try_harm_folder(&mut self, index: usize) -> bool {
        let allowed = self.try_harm_drive(index);
        self.harmed_folders.extend(allowed.then_some(index));
        allowed
    }

    /// The same, for harm to a drive that has only objects.
    pub fn try_harm_drive(&mut self, index: usize) -> bool {
        let allowed = self.may_harm(index);
        self.harmed.extend(allowed.then_some(index));
        allowed
    }

    /// The same, for a node whose bits are to be flipped.
    pub fn try_rot(&mut self, index: usize) -> bool {
        let allowed = self.try_harm_folder(index);
        self.rotten.extend(allowed.then_some(index));
        allowed
    }

    /// Counts the node as drained, if it is the first and its host can be spared.
    pub fn try_drain(&mut self, index: usize) -> bool {
        let allowed = self.drained.is_none() && self.hosts.len() > COPIES && self.can_do_without(index);
        if allowed {
            self.drained = Some(index);
            self.hosts.remove(&self.cluster.member(index).host);
        }
        allowed
    }

    pub fn note_emptied(&mut self, index: usize) {
        self.rotten.remove(&index);
        if self.is_gateway_only(index) {
            return;
        }
        self.harmed.insert(index);
        self.harmed_folders.insert(index);
        self.emptied.insert(index);
    }

    pub fn note_gone(&mut self, index: usize) {
        self.gone.insert(index);
    }

    pub fn drained(&self) -> Option<usize> {
        self.drained
    }

    pub fn may_have_lost_seats(&self) -> bool {
        !self.harmed_folders.is_empty() || !self.rotten.is_empty()
    }

    pub fn is_rotten(&self, index: usize) -> bool {
        self.rotten.contains(&index)
    }

    pub fn was_emptied(&self, index: usize) -> bool {
        self.emptied.contains(&index)
    }

    pub fn is_gone(&self, index: usize) -> bool {
        self.gone.contains(&index)
    }

    pub fn is_harmed(&self, index: usize) -> bool {
        self.harmed.contains(&index) || self.is_rotten(index)
    }

    /// Of those that held data when health was last ok, and haven't been drained since.
    pub fn host_count(&self) -> usize {
        self.hosts.len()
    }

    pub fn can_do_without(&self, index: usize) -> bool {
        self.hosts_without(Some(index)).len() >= COPIES
    }

    /// The hosts that will be left to hold data.
    fn hosts_without(&self, node: Option<usize>) -> BTreeSet<usize> {
        let stays = |&index: &usize| ![self.drained, node].contains(&Some(index)) && !self.is_gone(index);
        let storing = self.cluster.nodes().filter(|&index| !self.is_gateway_only(index));
        storing.filter(stays).map(|index| self.cluster.member(index).host).collect()
    }
}
