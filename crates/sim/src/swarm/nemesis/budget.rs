//! The account of harm done, which keeps the faults within "How many faults" in `docs/promises.md`.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::Fault;
use crate::Cluster;
use crate::swarm::plan::LastingCut;

/// How many nodes may be harmed between one healthy moment and the next.
const HARMED_MAX: usize = 2;
/// With fewer hosts than this a log is short-handed, and only one loss leaves it a majority.
const KEEPERS: usize = 5;
const COPIES: usize = 3;

pub struct Budget {
    cluster: Rc<Cluster>,
    lasting_cut: Option<LastingCut>,
    /// Nodes whose data was lost or rolled back since health was last ok.
    harmed: BTreeSet<usize>,
    /// Nodes with flipped bits. Health can't know of those, so they count until the folder is emptied.
    rotten: BTreeSet<usize>,
    /// Some node has been rolled back unawares, so silent nodes count as harmed too.
    unaware: bool,
    drained: Option<usize>,
    /// Destroyed, and never to be started again.
    gone: BTreeSet<usize>,
    /// The hosts that held data when health was last ok.
    hosts: BTreeSet<usize>,
}

impl Budget {
    pub fn new(cluster: Rc<Cluster>, lasting_cut: Option<LastingCut>) -> Self {
        Self {
            hosts: (0..cluster.layout.hosts).collect(),
            cluster,
            lasting_cut,
            harmed: BTreeSet::new(),
            rotten: BTreeSet::new(),
            unaware: false,
            drained: None,
            gone: BTreeSet::new(),
        }
    }

    /// Health is ok, so what was lost has been made up for on the hosts that are left.
    pub fn renew(&mut self) {
        self.hosts = self.hosts_without(None);
        self.harmed.clear();
        self.unaware = false;
    }

    /// Whether `fault` may strike this node. One that makes it silent is charged here, if that counts.
    pub fn admits(&mut self, fault: Fault, index: usize, opens_episode: bool) -> bool {
        use Fault::*;
        match fault {
            // Later in an episode, any number of nodes may be silent already.
            OlderVolume => (opens_episode || self.unaware) && self.leaves_room_for_cut(index),
            _ if !self.unaware => true,
            Restart | Blackout | Destroy | OlderCopy | Rot => true,
            Kill | Terminate | Pause | StoppedClock | Isolate => self.try_harm(index),
            _ => false,
        }
    }

    /// Counts the node as harmed, if the limits allow that.
    pub fn try_harm(&mut self, index: usize) -> bool {
        let most = if self.hosts.len() >= KEEPERS { HARMED_MAX } else { 1 };
        let allowed = self.harmed_with([index]) <= most && (!self.unaware || self.leaves_room_for_cut(index));
        self.harmed.extend(allowed.then_some(index));
        allowed
    }

    /// The same, for a node whose bits are to be flipped.
    pub fn try_rot(&mut self, index: usize) -> bool {
        let allowed = self.try_harm(index);
        self.rotten.extend(allowed.then_some(index));
        allowed
    }

    /// Counts the node as drained, if it is the first and its host can be spared.
    pub fn try_drain(&mut self, index: usize) -> bool {
        let needed = if self.harmed_with([]) == HARMED_MAX { KEEPERS } else { COPIES };
        let allowed = self.drained.is_none() && self.hosts.len() > needed && self.can_do_without(index);
        if allowed {
            self.drained = Some(index);
            self.hosts.remove(&self.cluster.member(index).host);
        }
        allowed
    }

    pub fn note_unaware_rollback(&mut self) {
        self.unaware = true;
    }

    pub fn note_emptied(&mut self, index: usize) {
        self.rotten.remove(&index);
        self.harmed.insert(index);
    }

    pub fn note_gone(&mut self, index: usize) {
        self.gone.insert(index);
    }

    pub fn is_rotten(&self, index: usize) -> bool {
        self.rotten.contains(&index)
    }

    pub fn is_gone(&self, index: usize) -> bool {
        self.gone.contains(&index)
    }

    /// Whether enough was lost to strand a short-handed log.
    pub fn is_spent(&self) -> bool {
        self.harmed.len() == HARMED_MAX
    }

    pub fn can_do_without(&self, index: usize) -> bool {
        self.hosts_without(Some(index)).len() >= COPIES
    }

    /// The lasting cut, unless three hosts would have to bear a loss as well: the two that are left must
    /// hear each other to be a majority.
    pub fn bearable_cut(&self) -> Option<LastingCut> {
        self.lasting_cut.filter(|_| self.has_spare_host() || self.harmed_with([]) == 0)
    }

    /// Whether this node may be harmed while one is rolled back unawares. To a takeover from either end of
    /// the lasting cut, the other end is then one more silent node, and three hosts can't bear a second.
    fn leaves_room_for_cut(&self, index: usize) -> bool {
        self.lasting_cut.is_none_or(|cut| {
            let fits = |end| self.harmed_with([index, end]) <= HARMED_MAX;
            self.has_spare_host() && fits(cut.from) && fits(cut.to)
        })
    }

    /// How many nodes would be harmed if these were too.
    fn harmed_with<const N: usize>(&self, more: [usize; N]) -> usize {
        self.harmed.iter().chain(&self.rotten).chain(&more).collect::<BTreeSet<_>>().len()
    }

    fn has_spare_host(&self) -> bool {
        self.hosts.len() > COPIES && self.hosts_without(None).len() > COPIES
    }

    /// The hosts that will be left to hold data.
    fn hosts_without(&self, node: Option<usize>) -> BTreeSet<usize> {
        let stays = |&index: &usize| ![self.drained, node].contains(&Some(index)) && !self.is_gone(index);
        self.cluster.nodes().filter(stays).map(|index| self.cluster.member(index).host).collect()
    }
}
