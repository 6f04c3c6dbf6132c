//! The owner of one disk name, who does one thing after another to it while its client keeps busy.

mod attachment;
mod disk;
mod driver;
mod snapshots;
mod vm;

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use attachment::{Busy, Departure};
use disk::Disk;
use kelpie_node_api::DiskCommand;
pub use snapshots::Snapshot;
use snapshots::read_snapshot;

use super::client::Request;
use super::commands::{Commands, Outcome, STUCK};
use super::stage::{Phase, Stage};
use crate::judge::{SECTOR, Tick};

const SNAPSHOTS_MAX: usize = 4;

/// Seeds draw from these in this order, so a change to it changes every seed.
#[derive(Clone, Copy, Debug, strum::VariantArray)]
pub enum Deed {
    /// Leaves, and comes back through any node.
    Move,
    /// Comes in through another node without leaving.
    Barge,
    Leave,
    Snapshot,
    ReadSnapshot,
    DeleteSnapshot,
    Rollback,
    Resize,
    Flatten,
    Delete,
    RepeatSpent,
    Describe,
    /// Gives the disk another name, and then its own again.
    Rename,
}

impl Deed {
    pub const USUAL: [Self; 4] = [Self::Move, Self::Barge, Self::Snapshot, Self::DeleteSnapshot];
}

pub struct Tenant {
    stage: Rc<Stage>,
    name: String,
    commands: Commands,
    disk: Option<Disk>,
    client: Option<Busy>,
    /// Clients that have been superseded, and go on trying.
    old_clients: VecDeque<Busy>,
    /// The last client, from its leaving until another has the disk.
    departed: Option<Departure>,
    /// When its VM reserved the disk, if it has one.
    reserved_at: Option<Tick>,
    /// The first snapshot of a disk that was cloned from this one itself.
    copy: Option<Rc<Snapshot>>,
}

impl Tenant {
    pub fn new(stage: &Rc<Stage>, number: usize) -> Self {
        let name = format!("disk{number}");
        let (stage, commands) = (stage.clone(), Commands::new(stage, &name));
        Self {
            stage,
            name,
            commands,
            disk: None,
            client: None,
            old_clients: VecDeque::new(),
            departed: None,
            reserved_at: None,
            copy: None,
        }
    }

    pub fn disk_name(&self) -> Option<String> {
        self.disk.as_ref().map(|_| self.name.clone())
    }

    fn disk(&mut self) -> &mut Disk {
        self.disk.as_mut().expect("the disk exists")
    }

    pub async fn run(&mut self) {
        let (stage, rt) = (self.stage.clone(), self.stage.cluster.rt());
        while stage.phase.get() != Phase::Closing {
            let deed = *stage.random().pick(&stage.plan.deeds);
            let step = async {
                if self.disk.is_none() {
                    self.make_disk().await;
                    if self.disk.is_none() {
                        // The copy keeps its deleted source in the catalog, which may have room for only one.
                        self.discard_copy().await;
                    }
                } else if !self.client.as_ref().is_some_and(Busy::is_well) && stage.random().chance(0.7) {
                    self.attach_anywhere().await;
                } else if stage.plan.drivers && stage.random().chance(0.4) {
                    self.act_as_driver().await;
                } else if stage.is_lull_due() {
                    self.perform_in_lull(deed).await;
                } else {
                    self.perform(deed).await;
                }
            };
            rt.timeout(STUCK, step).await.unwrap_or_else(|_| panic!("stuck: {} at {deed:?}", self.name));
            stage.dally(4 * stage.plan.deed_gap).await;
        }
        self.leave();
        self.old_clients.clear();
        self.discard_copy().await;
    }

    /// Lets the client go idle until its disk is at rest. It wakes during the deed or after it.
    async fn perform_in_lull(&mut self, deed: Deed) {
        let Some(client) = self.client.as_ref().map(|busy| Rc::downgrade(&busy.client)) else { return };
        // It is held weakly, so that it can still hang up.
        let set_idle = |idle| client.upgrade().iter().for_each(|client| client.idle.set(idle));
        let is_resting = || client.upgrade().is_some_and(|client| client.is_resting());
        let stage = self.stage.clone();
        set_idle(true);
        stage.until_resting(is_resting).await;
        stage.cluster.sleep(stage.random().duration(&(Duration::ZERO..=Duration::from_secs(8)))).await;
        let deed = if stage.random().chance(0.3) { Deed::Barge } else { deed };
        let is_command = !matches!(deed, Deed::Move | Deed::Barge | Deed::Leave | Deed::ReadSnapshot);
        stage.work.borrow_mut().at_rest.commands += u64::from(is_command && is_resting());
        let wake = async {
            stage.dally(Duration::from_secs(16)).await;
            set_idle(false);
        };
        futures::join!(self.perform(deed), wake);
    }

    async fn perform(&mut self, deed: Deed) {
        let stage = self.stage.clone();
        let snapshots = self.disk().snapshots.clone();
        let snapshot = (!snapshots.is_empty()).then(|| stage.random().pick(&snapshots).clone());
        match (deed, snapshot) {
            (Deed::Move, _) => {
                stage.stir_up().await;
                self.leave();
                self.attach_anywhere().await;
            }
            (Deed::Barge, _) => self.attach_anywhere().await,
            (Deed::Leave, _) => {
                self.leave();
                stage.dally(Duration::from_secs(16)).await;
            }
            (Deed::Snapshot, Some(snapshot)) if snapshots.len() >= SNAPSHOTS_MAX => {
                self.delete_snapshot(snapshot).await
            }
            (Deed::DeleteSnapshot, Some(snapshot)) => self.delete_snapshot(snapshot).await,
            (Deed::Rollback, Some(snapshot)) => self.roll_back(snapshot).await,
            (Deed::ReadSnapshot, Some(snapshot)) => {
                // In the background, so that the snapshot may be deleted under it.
                stage.cluster.rt().spawn(async move { _ = read_snapshot(&stage, &snapshot).await });
            }
            (Deed::Snapshot | Deed::DeleteSnapshot | Deed::Rollback | Deed::ReadSnapshot, _) => {
                self.take_snapshot().await
            }
            (Deed::Resize, _) => {
                let size = self.disk().size + (1 + stage.random().below(12)) * SECTOR;
                if self.must_work(DiskCommand::Resize { size }).await {
                    self.disk().size = size;
                }
            }
            (Deed::Flatten, _) => {
                // It takes two steps at least.
                self.must_work(DiskCommand::Flatten).await;
                self.must_work(DiskCommand::Flatten).await;
            }
            (Deed::Delete, _) => self.delete().await,
            (Deed::RepeatSpent, _) => self.commands.repeat_spent().await,
            (Deed::Rename, _) => self.rename_and_back().await,
            (Deed::Describe, _) => self.describe().await,
        }
    }

    /// Says whether it was done. There is no reason to refuse it.
    async fn must_work(&self, command: DiskCommand) -> bool {
        match self.commands.run(command.clone()).await {
            Outcome::Done => true,
            Outcome::Unavailable => false,
            refused => panic!("wrong answer: {}: {command:?} gave {refused:?}", self.name),
        }
    }

    /// Reads the disk through another node than the last, and all its snapshots.
    pub async fn read_everything(&mut self) {
        if self.disk.is_none() {
            return;
        }
        let (stage, last) =
            (self.stage.clone(), self.departed.as_ref().map(|departure| departure.server.index));
        while self.client.is_none() {
            let server = stage.cluster.any_server().await;
            if Some(server.index) != last {
                self.attach(server).await;
            }
        }
        let client = self.client.take().expect("it was just attached").into_idle();
        for window in client.windows() {
            assert!(client.send(Request::Read(window)).await, "unreadable: {} at the end", self.name);
        }
        for snapshot in &self.disk().snapshots {
            assert!(read_snapshot(&stage, snapshot).await, "unreadable: {} at the end", snapshot.name);
        }
        self.describe().await;
    }

    pub async fn delete_everything(&mut self) {
        while self.disk.is_some() {
            self.delete().await;
        }
    }
}
