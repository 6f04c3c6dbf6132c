//! The owner of one disk name, who does one thing after another to it while its client keeps busy.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use kelpie_env::Task;
use kelpie_front::{CacheMode, Control, DiskCommand, Error, Exports, IoError, Refusal, Volume};
use kelpie_node::Node;

use super::client::{Client, Request, read_stamps};
use super::commands::{Commands, Outcome, STUCK};
use super::plan::FIRST_SIZE;
use super::stage::Stage;
use crate::Server;
use crate::judge::{History, Image, SECTOR, Tick, Write};

const SNAPSHOTS_MAX: usize = 4;
const OLD_CLIENTS_MAX: usize = 2;

#[derive(Clone, Copy, Debug)]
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
}

impl Deed {
    pub const USUAL: [Self; 4] = [Self::Move, Self::Barge, Self::Snapshot, Self::DeleteSnapshot];
    pub const ALL: [Self; 12] = [
        Self::Move,
        Self::Barge,
        Self::Leave,
        Self::Snapshot,
        Self::ReadSnapshot,
        Self::DeleteSnapshot,
        Self::Rollback,
        Self::Resize,
        Self::Flatten,
        Self::Delete,
        Self::RepeatSpent,
        Self::Describe,
    ];
}

pub struct Snapshot {
    disk: String,
    name: String,
    size: u64,
    image: Rc<Image>,
    /// Its deletion has been asked for, and may have happened.
    doomed: Cell<bool>,
}

struct Disk {
    size: u64,
    cache: CacheMode,
    history: Rc<RefCell<History>>,
    snapshots: Vec<Rc<Snapshot>>,
}

/// A client, and the task that keeps it busy.
type Busy = (Rc<Client>, Task);

pub struct Tenant {
    stage: Rc<Stage>,
    name: String,
    commands: Commands,
    disk: Option<Disk>,
    client: Option<Busy>,
    /// Clients that have been superseded, and go on trying.
    old_clients: VecDeque<Busy>,
    /// The last client's node and era, and the cached writes that it left behind.
    departed: Option<(Server, Tick, Vec<Rc<Write>>)>,
}

impl Tenant {
    pub fn new(stage: &Rc<Stage>, number: usize) -> Self {
        let name = format!("disk{number}");
        let (stage, commands) = (stage.clone(), Commands::new(stage, &name));
        Self { stage, name, commands, disk: None, client: None, old_clients: VecDeque::new(), departed: None }
    }

    pub fn disk_name(&self) -> Option<String> {
        self.disk.as_ref().map(|_| self.name.clone())
    }

    fn disk(&mut self) -> &mut Disk {
        self.disk.as_mut().expect("the disk exists")
    }

    pub async fn run(&mut self) {
        let (stage, rt) = (self.stage.clone(), self.stage.cluster.rt());
        while !stage.closing.get() {
            let deed = *stage.random().pick(&stage.plan.deeds);
            let step = async {
                let is_well = |(client, _): &Busy| client.server.process.is_alive() && !client.troubled.get();
                if self.disk.is_none() {
                    self.make_disk().await;
                } else if !self.client.as_ref().is_some_and(is_well) && stage.random().chance(0.7) {
                    self.attach(stage.cluster.any_server().await).await;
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
    }

    /// Lets the client go idle until its gateway rests. It wakes during the deed or after it.
    async fn perform_in_lull(&mut self, deed: Deed) {
        let Some(client) = self.client.as_ref().map(|(client, _)| Rc::downgrade(client)) else { return };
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
                self.attach(stage.cluster.any_server().await).await;
            }
            (Deed::Barge, _) => self.attach(stage.cluster.any_server().await).await,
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

    async fn make_disk(&mut self) {
        let (stage, random) = (self.stage.clone(), self.stage.random());
        let writeback = random.chance(stage.plan.writeback_share);
        let cache = if writeback { CacheMode::Writeback } else { CacheMode::Writethrough };
        let disk = |size, image| {
            let history = Rc::new(RefCell::new(History::new(image)));
            Some(Disk { size, cache, history, snapshots: Vec::new() })
        };
        let mut parents: Vec<_> = stage.snapshots.borrow().iter().filter_map(Weak::upgrade).collect();
        parents.retain(|snapshot| !snapshot.doomed.get());
        let mut maybe_cloned = None;
        if !parents.is_empty() && random.chance(0.8) {
            let parent = random.pick(&parents).clone();
            let (snapshot, cache) = (parent.name.clone(), Some(cache));
            match self.commands.run(DiskCommand::Clone { parent: parent.disk.clone(), snapshot, cache }).await
            {
                Outcome::Done => return self.disk = disk(parent.size, parent.image.clone()),
                Outcome::Unavailable => return,
                Outcome::Refused(Refusal::NoSuchSnapshot | Refusal::NoSuchDisk) if parent.doomed.get() => {
                    return;
                }
                // The earlier attempt may have got its hold in time. Taking the name settles that.
                Outcome::RefusedOnRepeat(_) if parent.doomed.get() => maybe_cloned = Some(parent),
                refused => panic!("wrong answer: {}: cloning gave {refused:?}", self.name),
            }
        }
        while self.disk.is_none() {
            let outcome = self.commands.run(DiskCommand::Create { size: FIRST_SIZE, cache }).await;
            self.disk = match (outcome, &maybe_cloned) {
                (Outcome::Done, _) => disk(FIRST_SIZE, Rc::new(Image::blank(stage.plan.area.sectors()))),
                (Outcome::Unavailable, _) => None,
                (
                    Outcome::Refused(Refusal::NameTaken) | Outcome::RefusedOnRepeat(Refusal::NameTaken),
                    Some(parent),
                ) => disk(parent.size, parent.image.clone()),
                (refused, _) => panic!("wrong answer: {}: creating it gave {refused:?}", self.name),
            };
        }
    }

    /// Hangs up, with whatever requests are under way.
    fn leave(&mut self) {
        if let Some((client, _)) = self.client.take() {
            tracing::info!("{}: leaving n{}", self.name, client.server.index);
            self.departed = Some((client.server.clone(), client.era, client.unsaved()));
        }
    }

    /// The disk has been taken from its client, if it has one. That must not happen to a healthy one.
    fn supersede(&mut self) {
        if let Some((client, task)) = self.client.take() {
            assert!(!client.is_healthy(), "wrong answer: {} was taken from a healthy client", self.name);
            client.superseded.set(true);
            self.old_clients.push_front((client, task));
            self.old_clients.truncate(OLD_CLIENTS_MAX);
        }
    }

    async fn attach(&mut self, server: Server) {
        let (stage, name, rt) = (self.stage.clone(), self.name.clone(), self.stage.cluster.rt());
        if self.client.as_ref().is_some_and(|(client, _)| client.server.is(&server)) {
            self.leave();
        }
        tracing::info!("{name}: attaching through n{}", server.index);
        stage.last_node.set(server.index);
        stage.commanded.notify();
        let rival = self.client.as_ref().map(|(client, _)| client);
        let was_healthy = rival.as_ref().is_some_and(|rival| rival.is_healthy());
        let at_rest = u64::from(rival.as_ref().is_some_and(|rival| rival.is_resting()));
        stage.work.borrow_mut().at_rest.attaches += at_rest;
        let began = stage.tick();
        let connections = 1 + stage.random().below(2);
        let opening = server.call(async move |node| {
            let mut handles = Vec::new();
            for _ in 0..connections {
                handles.push(node.open(&name).await?);
            }
            Ok(handles)
        });
        let handles = match rt.timeout(self.commands.patience(), opening).await {
            Ok(Some(Ok(handles))) => handles,
            Ok(Some(Err(Error::Refused(refusal)))) if !matches!(refusal, Refusal::InUse { .. }) => {
                panic!("wrong answer: {}: attaching gave {refusal:?}", self.name)
            }
            failure => {
                let failure = failure.map(|it| it.map(Result::err));
                if was_healthy && stage.is_calm_since(began) {
                    let is_refused = matches!(failure, Ok(Some(Some(Error::Refused(_)))));
                    assert!(is_refused, "needless error: {}: a second attach gave {failure:?}", self.name);
                    stage.work.borrow_mut().refusals += 1;
                    stage.work.borrow_mut().at_rest.refusals += at_rest;
                }
                let is_free = self.departed.as_ref().is_some_and(|(_, era, _)| stage.is_calm_since(*era));
                assert!(!is_free, "needless error: {}: attaching gave {failure:?}", self.name);
                return tracing::info!("{}: {failure:?}", self.name);
            }
        };
        let size = self.disk().size;
        assert_eq!(handles[0].info().size, size, "wrong answer: the size of {}", self.name);
        self.supersede();
        stage.work.borrow_mut().at_rest.takeovers += at_rest;
        let (history, writeback) = (self.disk().history.clone(), self.disk().cache == CacheMode::Writeback);
        let client = Client::new(&stage, &self.name, server, handles, history, writeback);
        tracing::info!("{}: era {} begins", self.name, client.era);
        if let Some((last, era, unsaved)) = &self.departed {
            // On the same node this may be the same attachment, so the old era must be brought to an end.
            if last.is(&client.server) && !client.send(Request::Flush).await {
                return;
            }
            if stage.is_calm_since(*era) {
                unsaved.iter().for_each(|write| write.saved.set(client.era));
            }
        }
        self.departed = None;
        stage.work.borrow_mut().attachments += 1;
        self.client = Some((client.clone(), rt.task(client.keep_busy())));
    }

    async fn take_snapshot(&mut self) {
        // Names are used again, but not while anybody may still mean the old snapshot by one.
        let known: Vec<_> = self.stage.snapshots.borrow().iter().filter_map(Weak::upgrade).collect();
        let is_free =
            |name: &String| !known.iter().any(|other| other.disk == self.name && other.name == *name);
        let name = (0..).map(|number| format!("s{number}")).find(is_free).expect("numbers don't run out");
        drop(known);
        let issued = self.stage.tick();
        if self.must_work(DiskCommand::CreateSnapshot { snapshot: name.clone() }).await {
            let (size, image) = (self.disk().size, Rc::new(self.disk().history.borrow().snapshot(issued)));
            let snapshot =
                Rc::new(Snapshot { disk: self.name.clone(), name, size, image, doomed: Cell::new(false) });
            self.stage.snapshots.borrow_mut().push(Rc::downgrade(&snapshot));
            self.disk().snapshots.push(snapshot);
        }
    }

    async fn delete_snapshot(&mut self, snapshot: Rc<Snapshot>) {
        snapshot.doomed.set(true);
        if self.must_work(DiskCommand::DeleteSnapshot { snapshot: snapshot.name.clone() }).await {
            self.disk().snapshots.retain(|other| !Rc::ptr_eq(other, &snapshot));
        }
    }

    /// Runs a command that needs the disk to have no client, usually after leaving. Says whether it was done.
    async fn vacate_for(&mut self, command: DiskCommand) -> bool {
        if self.stage.random().chance(0.8) {
            self.leave();
        }
        let deletes = matches!(command, DiskCommand::Delete { .. });
        match self.commands.run(command.clone()).await {
            Outcome::Done => {}
            Outcome::RefusedOnRepeat(Refusal::NoSuchDisk) if deletes => {}
            // It is superseded if a copy of it was refused while the client was still there.
            Outcome::Refused(Refusal::InUse { .. } | Refusal::Superseded)
            | Outcome::RefusedOnRepeat(Refusal::InUse { .. } | Refusal::Superseded)
            | Outcome::Unavailable => return false,
            refused => panic!("wrong answer: {}: {command:?} gave {refused:?}", self.name),
        }
        self.supersede();
        self.departed = None;
        true
    }

    async fn roll_back(&mut self, snapshot: Rc<Snapshot>) {
        if self.vacate_for(DiskCommand::Rollback { snapshot: snapshot.name.clone() }).await {
            self.disk().history = Rc::new(RefCell::new(History::new(snapshot.image.clone())));
            self.disk().size = snapshot.size;
        }
    }

    async fn delete(&mut self) {
        self.disk().snapshots.iter().for_each(|snapshot| snapshot.doomed.set(true));
        if self.vacate_for(DiskCommand::Delete { with_snapshots: true }).await {
            self.disk = None;
        }
    }

    async fn describe(&mut self) {
        let found = self.commands.query(async |node: Rc<Node>, name| {
            let snapshots = node.snapshots(&name).await?.into_iter().map(|it| (it.name, it.size)).collect();
            Ok((node.disk(&name).await?.size, node.describe(&name).await?.size, snapshots))
        });
        let (found, disk) = (found.await, self.disk());
        let snapshots: Vec<_> = disk.snapshots.iter().map(|it| (it.name.clone(), it.size)).collect();
        let expected = Ok((disk.size, disk.size, snapshots));
        assert_eq!(found, expected, "wrong answer: the description of {}", self.name);
    }

    /// Reads the disk through another node than the last, and all its snapshots.
    pub async fn read_everything(&mut self) {
        if self.disk.is_none() {
            return;
        }
        let (stage, last) = (self.stage.clone(), self.departed.as_ref().map(|(server, ..)| server.index));
        while self.client.is_none() {
            let server = stage.cluster.any_server().await;
            if Some(server.index) != last {
                self.attach(server).await;
            }
        }
        let (client, _) = self.client.take().expect("it was just attached");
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

/// Says whether all of it could be read.
async fn read_snapshot(stage: &Rc<Stage>, snapshot: &Rc<Snapshot>) -> bool {
    let (server, stage, snapshot) = (stage.cluster.any_server().await, stage.clone(), snapshot.clone());
    let reading = async move |node: Rc<Node>| {
        let name = format!("{}@{}", snapshot.disk, snapshot.name);
        let is_doomed = || assert!(snapshot.doomed.get(), "wrong answer: {name} is said to be gone");
        let opened = node.open(&name).await;
        let handle =
            opened.inspect_err(|error| _ = matches!(error, Error::Refused(_)).then(is_doomed)).ok()?;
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
