//! A tenant's snapshots: taking, deleting and reading them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Error, IoError, Refusal, Volume};

use super::Tenant;
use crate::judge::{Image, SECTOR};
use crate::swarm::client::read_stamps;
use crate::swarm::commands::Outcome;
use crate::swarm::stage::Stage;

pub struct Snapshot {
    pub(super) disk: String,
    pub(super) name: String,
    pub(super) size: u64,
    pub(super) image: Rc<Image>,
    /// Its deletion has been asked for, and may have happened.
    pub(super) doomed: Cell<bool>,
    /// It is odd while its disk may have another name.
    pub(super) name_changes: Cell<u64>,
}

impl Snapshot {
    pub(super) fn new(disk: &str, name: &str, size: u64, image: Rc<Image>) -> Rc<Self> {
        let (doomed, name_changes) = Default::default();
        Rc::new(Self { disk: disk.into(), name: name.into(), size, image, doomed, name_changes })
    }

    /// Whether a look-up that began at this count of changes may rightly find nothing.
    pub(super) fn may_be_missed(&self, name_changes: u64) -> bool {
        self.doomed.get() || name_changes % 2 == 1 || self.name_changes.get() != name_changes
    }
}

impl Tenant {
    pub(super) async fn take_snapshot(&mut self) {
        // Names are used again, but not while anybody may still mean the old snapshot by one.
        let known = self.stage.known_snapshots();
        let is_free =
            |name: &String| !known.iter().any(|other| other.disk == self.name && other.name == *name);
        let name = (0..).map(|number| format!("s{number}")).find(is_free).expect("numbers don't run out");
        drop(known);
        let issued = self.stage.tick();
        let (limit, disk) = (self.stage.plan.layout.bounds.snapshots, self.disk());
        let must_be_refused = disk.snapshots.len() >= limit;
        // One that is deleted still counts while a clone holds it.
        let may_be_refused = disk.snapshots.len() + disk.deleted_snapshots >= limit;
        let command = match self.stage.plan.drivers {
            true => DiskCommand::CreateLabelledSnapshot { snapshot: name.clone(), labels: self.labels() },
            false => DiskCommand::CreateSnapshot { snapshot: name.clone() },
        };
        let is_taken = match self.commands.run(command).await {
            Outcome::Done if !must_be_refused => true,
            Outcome::Unavailable => false,
            // It is superseded if a copy of it was refused before there was room.
            Outcome::Refused(Refusal::TooManySnapshots { .. } | Refusal::Superseded)
            | Outcome::RefusedOnRepeat(Refusal::TooManySnapshots { .. } | Refusal::Superseded)
                if may_be_refused =>
            {
                false
            }
            outcome => panic!("wrong answer: {}: snapshot {name} gave {outcome:?}", self.name),
        };
        if is_taken {
            let (size, image) = (self.disk().size, Rc::new(self.disk().history.borrow().snapshot(issued)));
            let snapshot = Snapshot::new(&self.name, &name, size, image);
            self.stage.snapshots.borrow_mut().push(Rc::downgrade(&snapshot));
            self.disk().snapshots.push(snapshot);
        }
    }

    pub(super) async fn delete_snapshot(&mut self, snapshot: Rc<Snapshot>) {
        snapshot.doomed.set(true);
        if self.must_work(DiskCommand::DeleteSnapshot { snapshot: snapshot.name.clone() }).await {
            self.disk().snapshots.retain(|other| !Rc::ptr_eq(other, &snapshot));
            self.disk().deleted_snapshots += 1;
        }
    }
}

/// Says whether all of it could be read.
pub async fn read_snapshot(stage: &Rc<Stage>, snapshot: &Rc<Snapshot>) -> bool {
    let (server, stage, snapshot) = (stage.cluster.any_server().await, stage.clone(), snapshot.clone());
    let reading = async move |node: Rc<Node>| {
        let name = format!("{}@{}", snapshot.disk, snapshot.name);
        let is_doomed = || assert!(snapshot.doomed.get(), "wrong answer: {name} is said to be gone");
        let name_changes = snapshot.name_changes.get();
        let opened = node.open_by_name(&name).await;
        if matches!(opened, Err(Error::Refused(_))) && !snapshot.may_be_missed(name_changes) {
            is_doomed();
        }
        let handle = opened.ok()?;
        assert_eq!(handle.info().size, snapshot.size, "wrong answer: the size of {name}");
        for window in &stage.plan.area.0 {
            let sectors = window.start..window.end.min(snapshot.size / SECTOR);
            let read = read_stamps(&name, &handle, sectors.clone()).await;
            let stamps = read.inspect_err(|&error| _ = (error == IoError::Fenced).then(is_doomed)).ok()?;
            for ((index, sector), stamp) in stage.plan.area.within(sectors).zip(stamps) {
                let verdict = snapshot.image.read(index, stamp);
                verdict.unwrap_or_else(|why| panic!("wrong answer: {name}, sector {sector}: {why}"));
            }
            stage.dally(Duration::from_millis(300)).await;
        }
        snapshot.image.check_point().unwrap_or_else(|why| panic!("wrong answer: {name}: {why}"));
        Some(())
    };
    server.call(reading).await.flatten().is_some()
}
