//! The life of a tenant's disk: making it, rolling it back and deleting it, and what it should be meanwhile.

use std::cell::RefCell;
use std::rc::Rc;

use kelpie_env::Bounds;
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Exports, Refusal};

use super::{Snapshot, Tenant};
use crate::judge::{History, Image, Tick};
use crate::swarm::commands::{Commands, Outcome};
use crate::swarm::plan::FIRST_SIZE;

pub struct Disk {
    pub size: u64,
    pub history: Rc<RefCell<History>>,
    pub snapshots: Vec<Rc<Snapshot>>,
    pub deleted_snapshots: usize,
}

impl Disk {
    fn new(size: u64, image: Rc<Image>) -> Self {
        Self {
            size,
            history: Rc::new(RefCell::new(History::new(image))),
            snapshots: Vec::new(),
            deleted_snapshots: 0,
        }
    }

    fn clone_of(parent: &Snapshot) -> Self {
        Self::new(parent.size, parent.image.clone())
    }
}

impl Tenant {
    /// Usually as a clone of any tenant's snapshot. An attempt to clone may come to nothing.
    pub async fn make_disk(&mut self) {
        let random = self.stage.random();
        let mut parents = self.stage.known_snapshots();
        parents.retain(|snapshot| !snapshot.doomed.get());
        self.stage.note_creation();
        self.disk = if !parents.is_empty() && random.chance(0.8) {
            let parent: &Rc<Snapshot> = random.pick(&parents);
            self.clone_disk(parent).await
        } else {
            self.create_disk().await
        };
        self.stage.note_creation();
    }

    async fn clone_disk(&self, parent: &Snapshot) -> Option<Disk> {
        let snapshot = parent.name.clone();
        let command = DiskCommand::Clone { parent: parent.disk.clone(), snapshot };
        let (began, name_changes) = (self.stage.tick(), parent.name_changes.get());
        match self.commands.run(command).await {
            Outcome::Done => Some(Disk::clone_of(parent)),
            outcome if self.lacked_room(&outcome, began) => None,
            Outcome::Unavailable => None,
            Outcome::Refused(refusal) | Outcome::RefusedOnRepeat(refusal) if self.is_at_a_limit(&refusal) => {
                None
            }
            Outcome::Refused(Refusal::NoSuchSnapshot | Refusal::NoSuchDisk)
            | Outcome::RefusedOnRepeat(Refusal::NoSuchSnapshot | Refusal::NoSuchDisk | Refusal::Superseded)
                if parent.may_be_missed(name_changes) =>
            {
                None
            }
            refused => panic!("wrong answer: {}: cloning gave {refused:?}", self.name),
        }
    }

    /// Whether full drives explain the refusal of a clone, or that of another try which has superseded it.
    pub(super) fn lacked_room(&self, outcome: &Outcome, began: Tick) -> bool {
        self.stage.full_until.get() > began
            && matches!(
                outcome,
                Outcome::Refused(Refusal::NoRoomForSnapshot)
                    | Outcome::RefusedOnRepeat(Refusal::NoRoomForSnapshot | Refusal::Superseded)
            )
    }

    /// Whether it is a final refusal that only low limits explain. A command is superseded if another try of it met one.
    pub(super) fn is_at_a_limit(&self, refusal: &Refusal) -> bool {
        let has_low_limits = self.stage.plan.layout.bounds != Bounds::STANDARD;
        has_low_limits
            && matches!(
                refusal,
                Refusal::TooManyClones { .. } | Refusal::TooManyDisks { .. } | Refusal::Superseded
            )
    }

    async fn create_disk(&self) -> Option<Disk> {
        loop {
            match self.commands.run(DiskCommand::Create { size: FIRST_SIZE }).await {
                Outcome::Done => {
                    return Some(Disk::new(
                        FIRST_SIZE,
                        Rc::new(Image::blank(self.stage.plan.area.sectors())),
                    ));
                }
                Outcome::Unavailable => {}
                Outcome::Refused(refusal) | Outcome::RefusedOnRepeat(refusal)
                    if self.is_at_a_limit(&refusal) =>
                {
                    return None;
                }
                refused => panic!("wrong answer: {}: creating it gave {refused:?}", self.name),
            }
        }
    }

    /// Runs a command that needs the disk to have no client, usually after leaving. Says whether it was done.
    pub(super) async fn vacate_for(&mut self, command: DiskCommand) -> bool {
        if self.stage.random().chance(0.8) {
            self.leave();
        }
        let deletes = matches!(command, DiskCommand::Delete { .. } | DiskCommand::DeleteKeepingSnapshots);
        let began = self.stage.tick();
        match self.commands.run(command.clone()).await {
            Outcome::Done => {}
            Outcome::RefusedOnRepeat(Refusal::NoSuchDisk) if deletes => {}
            // It is superseded if a copy of it was refused while the client was still there.
            Outcome::Refused(Refusal::InUse { .. } | Refusal::Superseded)
            | Outcome::RefusedOnRepeat(Refusal::InUse { .. } | Refusal::Superseded)
            | Outcome::Unavailable => return false,
            Outcome::Refused(Refusal::MayBeInUse { node })
            | Outcome::RefusedOnRepeat(Refusal::MayBeInUse { node }) => {
                assert!(
                    !self.has_sound_gateway(&node, began),
                    "needless error: {}: {node} was called silent",
                    self.name
                );
                return false;
            }
            refused => panic!("wrong answer: {}: {command:?} gave {refused:?}", self.name),
        }
        self.supersede();
        self.departed = None;
        true
    }

    pub(super) async fn roll_back(&mut self, snapshot: Rc<Snapshot>) {
        if self.vacate_for(DiskCommand::Rollback { snapshot: snapshot.name.clone() }).await {
            self.disk().history = Rc::new(RefCell::new(History::new(snapshot.image.clone())));
            self.disk().size = snapshot.size;
        }
    }

    pub(super) async fn delete(&mut self) {
        self.disk().snapshots.iter().for_each(|snapshot| snapshot.doomed.set(true));
        if self.vacate_for(DiskCommand::Delete { with_snapshots: true }).await {
            self.disk = None;
        }
    }

    pub(super) async fn rename_and_back(&mut self) {
        let other_name = format!("{}-{}", self.name, self.stage.random().below(8));
        let (other, snapshots) = (Commands::new(&self.stage, &other_name), self.disk().snapshots.clone());
        snapshots.iter().for_each(|snapshot| snapshot.name_changes.update(|count| count + 1));
        self.commands.rename(&other_name).await;
        self.commands.repeat_spent().await;
        let size_of = async |node: Rc<Node>, name: String| Ok(node.disk(&name).await?.size);
        let sizes = (self.commands.query(size_of).await, other.query(size_of).await);
        assert_eq!(sizes, (Err(Refusal::NoSuchDisk), Ok(self.disk().size)), "wrong answer: {other_name}");
        other.rename(&self.name).await;
        other.repeat_spent().await;
        snapshots.iter().for_each(|snapshot| snapshot.name_changes.update(|count| count + 1));
    }

    pub(super) async fn describe(&mut self) {
        let found = self.commands.query(async |node: Rc<Node>, name| {
            let snapshots = node.snapshots(&name).await?.into_iter().map(|it| (it.name, it.size)).collect();
            let export = node.url(&name, None).await?.export;
            Ok((node.disk(&name).await?.size, node.describe(&export).await?.size, snapshots))
        });
        let (found, disk) = (found.await, self.disk());
        let snapshots: Vec<_> = disk.snapshots.iter().map(|it| (it.name.clone(), it.size)).collect();
        let expected = Ok((disk.size, disk.size, snapshots));
        assert_eq!(found, expected, "wrong answer: the description of {}", self.name);
        if self.stage.plan.drivers {
            let expected = self.disk().snapshots.clone();
            assert!(self.find_by_label(&expected).await.is_none_or(|disk| disk == self.name));
        }
    }
}
