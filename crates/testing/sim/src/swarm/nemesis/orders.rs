//! An operator's commands on the cluster. Each is given in the midst of the faults, and again until it is known to
//! have taken effect, so that the members are known whenever health is ok.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::{ClusterCommand, Health, Status};

use super::Nemesis;
use crate::swarm::RECOVERY;
use crate::{Cluster, Server};

const RETRY: Duration = Duration::from_secs(1);
/// A node that is paused answers nothing, so another is asked.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Undrain,
    Retire,
    Evict,
}

/// What the operator knows and means to do.
pub struct Orders {
    cluster: Rc<Cluster>,
    /// The members when health was last ok, less those that have been told to leave since.
    members: RefCell<BTreeSet<usize>>,
    /// The nodes for which an order is under way.
    subjects: RefCell<BTreeSet<usize>>,
    /// Told to leave, whether or not they have.
    leavers: RefCell<BTreeSet<usize>>,
    /// Those of them that are given up with whatever they hold.
    evicted: RefCell<BTreeSet<usize>>,
    removed: RefCell<BTreeSet<usize>>,
    /// Machines with a folder that had been removed or replaced.
    formers: RefCell<BTreeSet<usize>>,
    is_rate_being_set: Cell<bool>,
    is_paused: Cell<bool>,
}

impl Orders {
    pub fn new(cluster: &Rc<Cluster>) -> Rc<Self> {
        Rc::new(Self {
            cluster: cluster.clone(),
            members: RefCell::new(cluster.nodes().collect()),
            subjects: RefCell::default(),
            leavers: RefCell::default(),
            evicted: RefCell::default(),
            removed: RefCell::default(),
            formers: RefCell::default(),
            is_rate_being_set: Cell::new(false),
            is_paused: Cell::new(false),
        })
    }

    /// Whether it is a member for sure, and has no order under way.
    pub fn is_free(&self, index: usize) -> bool {
        self.members.borrow().contains(&index) && !self.subjects.borrow().contains(&index)
    }

    pub fn is_leaver(&self, index: usize) -> bool {
        self.leavers.borrow().contains(&index)
    }

    pub fn note_evicted(&self, index: usize) {
        self.evicted.borrow_mut().insert(index);
    }

    /// It is being removed on the status's advice.
    pub fn note_given_up(&self, index: usize) {
        self.members.borrow_mut().remove(&index);
    }

    pub fn note_former(&self, index: usize) {
        self.formers.borrow_mut().insert(index);
    }

    /// Health is ok, with just the running nodes reporting.
    pub fn renew(&self) {
        let running = self.cluster.nodes().filter(|&index| self.cluster.try_server(index).is_some());
        self.members.replace(running.collect());
    }

    fn running_formers(&self) -> Vec<usize> {
        let formers = self.formers.borrow();
        formers.iter().copied().filter(|&index| self.cluster.machine(index).process().is_some()).collect()
    }

    /// What the status advises when its list of members isn't the true one.
    pub fn stop_formers(&self) {
        self.running_formers().into_iter().for_each(|index| self.cluster.machine(index).kill());
    }

    /// Whether the operator can vouch for this list of members, as a confirmation or a removal does.
    pub fn can_vouch_for(&self, status: &Status) -> bool {
        let is_listed = |&index: &usize| self.find(status, index).is_some();
        self.running_formers().is_empty()
            && self.members.borrow().iter().all(is_listed)
            && !self.removed.borrow().iter().any(is_listed)
    }

    fn find<'a>(&self, status: &'a Status, index: usize) -> Option<&'a kelpie_node_api::NodeStatus> {
        status.nodes.iter().find(|node| node.name == self.cluster.member(index).name)
    }

    /// Tries one node after another, until `attempt` says that it has worked.
    async fn persist(&self, attempt: impl AsyncFn(Server) -> Option<bool>) {
        loop {
            let server = self.cluster.any_server().await;
            if self.cluster.rt().timeout(COMMAND_TIMEOUT, attempt(server)).await == Ok(Some(true)) {
                return;
            }
            self.cluster.sleep(RETRY).await;
        }
    }

    async fn carry_out(&self, command: ClusterCommand) {
        self.persist(async |server| give(&server, command.clone()).await).await;
    }

    /// Gives up if the node is evicted meanwhile.
    async fn drain(&self, index: usize) {
        let command = ClusterCommand::Drain { node: self.cluster.member(index).name.clone(), on: true };
        let is_moot = || self.evicted.borrow().contains(&index);
        self.persist(async |server| Some(is_moot() || give(&server, command.clone()).await?)).await;
    }

    async fn remove(&self, index: usize) {
        let attempt = async |server: Server| {
            let (status, is_evicted) = (server.status().await?, self.evicted.borrow().contains(&index));
            let Some(node) = self.find(&status, index) else { return Some(status.health == Health::Ok) };
            let is_empty = node.reporting && node.objects + node.logs == 0;
            if !(is_evicted || is_empty) || !self.can_vouch_for(&status) {
                return None;
            }
            // Even an empty node may have guests.
            give(&server, ClusterCommand::Remove { nodes: vec![node.name.clone()], yes: true }).await
        };
        self.persist(attempt).await;
        self.removed.borrow_mut().insert(index);
    }

    async fn undrain(&self, index: usize) {
        let (cluster, node) = (&self.cluster, self.cluster.member(index).name.clone());
        let on = ClusterCommand::Drain { node: node.clone(), on: true };
        let _ = cluster.rt().timeout(COMMAND_TIMEOUT, give(&cluster.any_server().await, on)).await;
        cluster.sleep(cluster.random().duration(&(Duration::ZERO..=Duration::from_secs(6)))).await;
        let attempt = async |server: Server| {
            let status = server.status().await?;
            if self.find(&status, index).is_none() {
                return Some(status.health == Health::Ok);
            }
            give(&server, ClusterCommand::Drain { node: node.clone(), on: false }).await
        };
        self.persist(attempt).await;
    }

    pub fn set_recovery_rate(self: &Rc<Self>, rate: Option<u64>) {
        if self.is_rate_being_set.replace(true) {
            return;
        }
        self.is_paused.set(rate == Some(0));
        let this = self.clone();
        self.cluster.rt().spawn(async move {
            this.carry_out(ClusterCommand::RecoveryRate { rate }).await;
            this.is_rate_being_set.set(false);
        });
    }

    /// Resumes recovery, and waits until no order is under way. A limit on its pace stays.
    pub async fn settle(self: &Rc<Self>) {
        let deadline = self.cluster.rt().now() + 2 * RECOVERY;
        while !self.subjects.borrow().is_empty() || self.is_rate_being_set.get() || self.is_paused.get() {
            if self.is_paused.get() {
                self.set_recovery_rate(None);
            }
            if self.cluster.rt().now() >= deadline {
                let problems = self.cluster.any_server().await.status().await.map(|status| status.problems);
                panic!("stuck: orders on {:?}, or on recovery: {problems:?}", self.subjects.borrow());
            }
            self.cluster.sleep(RETRY / 4).await;
        }
    }
}

async fn give(server: &Server, command: ClusterCommand) -> Option<bool> {
    let outcome = server.administer(command.clone()).await;
    tracing::info!("{command:?} through n{}: {outcome:?}", server.index);
    Some(outcome?.is_ok())
}

impl Nemesis {
    /// A harmed node's name may be about to pass to a new folder, which an order on the old one would miss.
    pub(super) fn takes_orders(&self, index: usize) -> bool {
        self.orders.is_free(index) && !self.budget.is_gone(index) && !self.budget.is_harmed(index)
    }

    pub(super) fn give(&mut self, order: Order, index: usize) {
        let orders = self.orders.clone();
        orders.subjects.borrow_mut().insert(index);
        if order != Order::Undrain {
            self.set_aside(index);
            orders.members.borrow_mut().remove(&index);
            orders.leavers.borrow_mut().insert(index);
        }
        self.cluster.rt().spawn(async move {
            match order {
                Order::Undrain => orders.undrain(index).await,
                Order::Retire => {
                    orders.drain(index).await;
                    orders.remove(index).await;
                }
                Order::Evict => orders.remove(index).await,
            }
            orders.subjects.borrow_mut().remove(&index);
        });
    }
}
