//! What a platform's driver does besides: cloning a disk that is in use, and deleting one whose snapshots are to stay.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Bounds;
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Labels, Refusal, SnapshotFilter};

use super::Tenant;
use super::snapshots::{Snapshot, read_snapshot};
use crate::judge::SECTOR;
use crate::swarm::commands::{Commands, Outcome};

/// For a command that there is no reason to refuse. One that removes a disk may find that its own first try has.
async fn insist(commands: &Commands, command: DiskCommand, removes_disk: bool) {
    loop {
        match commands.run(command.clone()).await {
            Outcome::Done => return,
            Outcome::RefusedOnRepeat(Refusal::NoSuchDisk) if removes_disk => return,
            Outcome::Unavailable => {}
            refused => panic!("wrong answer: {command:?} gave {refused:?}"),
        }
    }
}

async fn labels_of(commands: &Commands) -> Result<Labels, Refusal> {
    commands.query(async |node: Rc<Node>, name| Ok(node.disk(&name).await?.labels)).await
}

impl Tenant {
    pub(super) fn labels(&self) -> Labels {
        [("of".into(), self.name.clone())].into()
    }

    pub(super) async fn act_as_driver(&mut self) {
        if self.stage.random().chance(0.3) {
            self.delete_keeping_snapshots().await;
        } else if self.copy.is_some() {
            self.discard_copy().await;
        } else {
            self.make_copy().await;
        }
    }

    /// The copy is read only by a later deed, when its source may have been rolled back or deleted.
    async fn make_copy(&mut self) {
        let (name, issued) = (format!("{}-copy", self.name), self.stage.tick());
        let (commands, size) =
            (Commands::new(&self.stage, &name), self.disk().size + self.stage.random().below(3) * SECTOR);
        let command =
            DiskCommand::Provision { from: Some(self.name.clone()), size: Some(size), labels: self.labels() };
        // Each try takes a snapshot, which counts until its clone has been buried.
        self.disk().deleted_snapshots += 100;
        self.stage.note_creation();
        let outcome = commands.run(command).await;
        self.stage.note_creation();
        let image = Rc::new(self.disk().history.borrow().snapshot(issued));
        let has_low_limits = self.stage.plan.layout.bounds != Bounds::STANDARD;
        match &outcome {
            Outcome::Done | Outcome::Unavailable => {}
            _ if self.lacked_room(&outcome, issued) => {}
            Outcome::Refused(refusal) | Outcome::RefusedOnRepeat(refusal)
                if self.is_at_a_limit(refusal)
                    || has_low_limits && matches!(refusal, Refusal::TooManySnapshots { .. }) => {}
            refused => panic!("wrong answer: making {name} gave {refused:?}"),
        }
        let expected = if outcome == Outcome::Done { Ok(self.labels()) } else { Err(Refusal::NoSuchDisk) };
        assert_eq!(labels_of(&commands).await, expected, "wrong answer: {name} after {outcome:?}");
        if outcome == Outcome::Done {
            insist(&commands, DiskCommand::CreateSnapshot { snapshot: "first".into() }, false).await;
            self.copy = Some(Snapshot::new(&name, "first", size, image));
        }
    }

    pub(super) async fn discard_copy(&mut self) {
        let Some(copy) = self.copy.take() else { return };
        let is_read = read_snapshot(&self.stage, &copy).await;
        self.stage.work.borrow_mut().copies_read += u64::from(is_read);
        insist(&Commands::new(&self.stage, &copy.disk), DiskCommand::Delete { with_snapshots: true }, true)
            .await;
    }

    /// Checks that its label leads to exactly these snapshots, and gives the name that their disk has.
    pub(super) async fn find_by_label(&self, expected: &[Rc<Snapshot>]) -> Option<String> {
        let find = async |node: Rc<Node>, name| {
            node.find_snapshots(&SnapshotFilter { label: Some(format!("of={name}")), ..Default::default() })
                .await
        };
        let found = self.commands.query(find).await.expect("wrong answer: a search was refused");
        let mut expected = Vec::from_iter(expected.iter().map(|it| (&it.name, it.size)));
        expected.sort();
        let names = Vec::from_iter(found.iter().map(|it| (&it.snapshot.name, it.snapshot.size)));
        assert_eq!(names, expected, "wrong answer: the snapshots with the label of {}", self.name);
        found.first().map(|it| it.disk.clone())
    }

    async fn delete_keeping_snapshots(&mut self) {
        if self.disk().snapshots.is_empty() {
            self.take_snapshot().await;
        }
        let before = self.disk().snapshots.clone();
        before.iter().for_each(|snapshot| snapshot.doomed.set(true));
        if !self.vacate_for(DiskCommand::DeleteKeepingSnapshots).await {
            return;
        }
        self.disk = None;
        assert_eq!(labels_of(&self.commands).await, Err(Refusal::NoSuchDisk), "wrong answer: {}", self.name);
        let Some(name) = self.find_by_label(&before).await else { return };
        let kept =
            Vec::from_iter(before.iter().map(|it| Snapshot::new(&name, &it.name, it.size, it.image.clone())));
        // Any tenant may clone them, and this one does so under the name that has come free.
        self.stage.snapshots.borrow_mut().extend(kept.iter().map(Rc::downgrade));
        self.make_disk().await;
        let (commands, mut left) = (Commands::new(&self.stage, &name), &kept[..]);
        while let [snapshot, rest @ ..] = left {
            self.stage.dally(Duration::from_secs(8)).await;
            self.commands.repeat_spent().await;
            let is_read = read_snapshot(&self.stage, snapshot).await;
            self.stage.work.borrow_mut().kept_snapshots_read += u64::from(is_read);
            snapshot.doomed.set(true);
            insist(
                &commands,
                DiskCommand::DeleteSnapshot { snapshot: snapshot.name.clone() },
                rest.is_empty(),
            )
            .await;
            self.find_by_label(rest).await;
            left = rest;
        }
        assert_eq!(
            labels_of(&commands).await,
            Err(Refusal::NoSuchDisk),
            "wrong answer: {name} is still there"
        );
    }
}
