//! Each command, in the cluster and in the model. Whatever it gives up is read first.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node::Node;
use kelpie_node_api::{
    Control, DiskCommand, Error, GroupMember, Labels, MirrorCommand, Refusal, SnapshotGroup,
    TrashedSnapshots, UsageMode,
};

use super::checks::{expect_blocks, filled_with, read_numbers};
use super::model::{Disk, Image, SIZES, Snapshot, State};
use super::{BLOCK, Operator, RECOVERY};
use crate::Guest;

const WRITES_IN_A_GROUP_MAX: usize = 8;

impl Operator {
    /// Notes a disk that has just been made.
    async fn adopt(&mut self, name: String, source: Option<(u64, u64)>, live: Image) -> u64 {
        let listed = self.list(UsageMode::Skip).await;
        let id = listed.iter().find(|it| it.name == name).expect("wrong answer: a new disk isn't listed").id;
        self.latest = id;
        let descent = source.map_or_else(Vec::new, |(parent, snapshot)| {
            [&self.disk(parent).descent[..], &[(snapshot, id)]].concat()
        });
        self.family.0.insert(id, Disk { name, state: State::Plain, descent, live, snapshots: Vec::new() });
        id
    }

    /// For after a command that gives the disk a name of Kelpie's choosing.
    async fn learn_name(&mut self, id: u64) {
        let listed = self.list(UsageMode::Skip).await.into_iter().find(|it| it.id == id);
        self.disk_mut(id).name = listed.expect("wrong answer: a disk isn't listed").name;
    }

    pub(super) async fn create(&mut self) -> u64 {
        let (name, size) = (format!("d{}", self.next_serial()), *self.random().pick(&SIZES[1..]));
        self.execute_on(&name, DiskCommand::Create { size: size * BLOCK }).await;
        let id = self.adopt(name.clone(), None, Image::empty(size)).await;
        let guest = self.open(&name).await;
        for area in self.disk(id).live.areas() {
            self.disk_mut(id).live = self.change(&guest, id, self.disk(id).live.clone(), area, false).await;
        }
        id
    }

    /// Writes or trims some blocks.
    async fn change(
        &self,
        guest: &Guest,
        id: u64,
        mut image: Image,
        blocks: Range<u64>,
        is_trim: bool,
    ) -> Image {
        expect_blocks(guest, &self.disk(id).name, &image, blocks.clone()).await;
        let (offset, count, number) = (blocks.start * BLOCK, blocks.end - blocks.start, self.next_serial());
        let outcome = if is_trim {
            image.trim(blocks);
            guest.zero(offset, count * BLOCK).await
        } else {
            image.write(blocks, id, number);
            guest.write(offset, filled_with(number, count)).await
        };
        outcome.expect("needless error");
        image
    }

    async fn change_at_random(&self, guest: &Guest, id: u64, image: Image) -> Image {
        let area = self.random().pick(&image.areas()).clone();
        let start = area.start + self.random().below(area.end - area.start);
        let blocks = match self.random().below(4) {
            0 => area,
            _ => start..start + 1 + self.random().below(area.end - start),
        };
        self.change(guest, id, image, blocks, self.random().chance(0.2)).await
    }

    async fn change_a_little(&mut self, guest: &Guest, id: u64) {
        for _ in 0..=self.random().below(3) {
            self.disk_mut(id).live = self.change_at_random(guest, id, self.disk(id).live.clone()).await;
        }
    }

    pub(super) async fn write(&mut self, id: u64) {
        let guest = self.open(&self.disk(id).name).await;
        self.change_a_little(&guest, id).await;
    }

    /// A block in each area. Their objects get a new version, which shares the rest with the last.
    pub(super) async fn write_lightly(&mut self, id: u64) {
        let guest = self.open(&self.disk(id).name).await;
        for area in self.disk(id).live.areas() {
            let index = area.start + self.random().below(area.end - area.start);
            self.disk_mut(id).live =
                self.change(&guest, id, self.disk(id).live.clone(), index..index + 1, false).await;
        }
    }

    pub(super) async fn snapshot(&mut self, id: u64) {
        self.take_snapshot(id, self.next_serial()).await;
    }

    async fn take_snapshot(&mut self, id: u64, serial: u64) {
        let snapshot = Snapshot { serial, image: self.disk(id).live.clone() };
        self.execute(id, DiskCommand::CreateSnapshot { snapshot: snapshot.name() }).await;
        self.disk_mut(id).snapshots.push(snapshot);
    }

    /// Its maker is slow, and the disks are written and written back while their snapshots are pending.
    pub(super) async fn group(&mut self, first: u64) {
        let mut ids = self.plain_disks();
        ids.retain(|&id| id != first);
        let (ids, serial) = ([first, *self.random().pick(&ids)], self.next_serial());
        let (maker, snapshot) = (self.cluster.any_server().await, format!("s{serial}"));
        let names = ids.map(|id| self.disk(id).name.clone());
        let guests = [self.open(&names[0]).await, self.open(&names[1]).await];
        let (machine, is_over) = (self.cluster.machine(maker.index), Cell::new(false));
        let delay = Duration::from_millis(*self.random().pick(&[0, 30, 60, 90]));
        let members = names.clone().map(|disk| (disk, snapshot.clone()));
        let take = async move |node: Rc<Node>| {
            let mut snapshots = Vec::new();
            for (disk, snapshot) in members {
                snapshots.push(GroupMember { ticket: node.ticket(&disk).await?, disk, snapshot });
            }
            machine.set_extra_latency(delay);
            let outcome = node.create_snapshots(SnapshotGroup { snapshots, labels: Labels::new() }).await;
            machine.set_extra_latency(Duration::ZERO);
            outcome
        };
        let writes = async {
            let mut instants = vec![ids.map(|id| self.disk(id).live.clone())];
            while !is_over.get() && instants.len() <= WRITES_IN_A_GROUP_MAX {
                self.cluster.sleep(self.random().duration(&(Duration::ZERO..=2 * delay))).await;
                let (nth, mut images) =
                    (self.random().below(2) as usize, instants[instants.len() - 1].clone());
                images[nth] = self.change_at_random(&guests[nth], ids[nth], images[nth].clone()).await;
                instants.push(images);
                self.has_parent(ids[nth]).await;
            }
            self.cluster.sleep(4 * delay).await;
            instants
        };
        let freeing = async {
            loop {
                self.bring_freeing_on().await;
                self.cluster.sleep(Duration::from_millis(20)).await;
            }
        };
        let writes = kelpie_env::race(writes, freeing);
        let (outcome, mut instants) =
            futures::join!(async { (maker.call(take).await, is_over.set(true)).0 }, writes);
        for (id, image) in ids.into_iter().zip(instants[instants.len() - 1].clone()) {
            self.disk_mut(id).live = image;
        }
        match outcome.expect("no node dies during a step") {
            Ok(()) => self.tally.groups += 1,
            Err(Error::Refused(Refusal::Interrupted)) => return,
            Err(error) => panic!("needless error: a group of {names:?}: {error}"),
        }
        for (nth, name) in names.iter().map(|name| format!("{name}@{snapshot}")).enumerate() {
            let guest = self.open(&name).await;
            for area in self.disk(ids[nth]).live.areas() {
                let found = read_numbers(&guest, &name, area.clone()).await;
                instants.retain(|images| images[nth].numbers(area.clone()).eq(found.iter().copied()));
            }
        }
        let images = instants.pop().expect("wrong answer: a group's snapshots are of no one instant");
        for (id, image) in ids.into_iter().zip(images) {
            self.disk_mut(id).snapshots.push(Snapshot { serial, image });
        }
    }

    /// Asking also has the disk written back.
    async fn has_parent(&self, id: u64) -> bool {
        let (server, name) = (self.cluster.any_server().await, self.disk(id).name.clone());
        let details = server.call(async move |node| node.disk(&name).await).await;
        details.expect("no node dies during a step").expect("needless error").parent.is_some()
    }

    pub(super) async fn delete_snapshot(&mut self, id: u64, nth: usize) {
        self.expect_snapshot(id, nth).await;
        let snapshot = self.disk_mut(id).snapshots.remove(nth);
        self.execute(id, DiskCommand::DeleteSnapshot { snapshot: snapshot.name() }).await;
        let is_its_clone = |disk: &&Disk| disk.descent.last().is_some_and(|it| it.0 == snapshot.serial);
        self.tally.orphaned_clones += self.family.0.values().filter(is_its_clone).count() as u32;
        self.forget_if_gone(id);
    }

    fn forget_if_gone(&mut self, id: u64) {
        if self.disk(id).state == State::Kept && self.disk(id).snapshots.is_empty() {
            self.family.0.remove(&id);
        }
    }

    pub(super) async fn clone_snapshot(&mut self, parent: u64) {
        let (name, snapshot) =
            (format!("d{}", self.next_serial()), self.random().pick(&self.disk(parent).snapshots));
        let command =
            DiskCommand::Clone { parent: self.disk(parent).name.clone(), snapshot: snapshot.name() };
        self.execute_on(&name, command).await;
        self.adopt(name, Some((parent, snapshot.serial)), snapshot.image.clone()).await;
    }

    pub(super) async fn clone_present(&mut self, parent: u64) -> u64 {
        let (serial, mut image) = (self.next_serial(), self.disk(parent).live.clone());
        image.resize(image.size.max(*self.random().pick(&SIZES)));
        let (name, from, size) =
            (format!("d{serial}"), Some(self.disk(parent).name.clone()), Some(image.size * BLOCK));
        self.execute_on(&name, DiskCommand::Provision { from, size, labels: BTreeMap::new() }).await;
        self.tally.orphaned_clones += 1;
        self.adopt(name, Some((parent, serial)), image).await
    }

    pub(super) async fn roll_back(&mut self, id: u64, nth: usize) {
        self.expect_live(id).await;
        self.execute(id, DiskCommand::Rollback { snapshot: self.disk(id).snapshots[nth].name() }).await;
        self.note_rollback(id, nth);
    }

    fn note_rollback(&mut self, id: u64, nth: usize) {
        self.tally.rollbacks += 1;
        let disk = self.disk_mut(id);
        disk.live = disk.snapshots[nth].image.clone();
    }

    pub(super) async fn flatten(&mut self, id: u64) {
        while self.has_parent(id).await {
            self.execute(id, DiskCommand::Flatten).await;
        }
        let serial = self.next_serial();
        self.disk_mut(id).live.flatten(id, serial);
        self.tally.flattens += 1;
    }

    pub(super) async fn grow(&mut self, id: u64) {
        let size = self.disk(id).live.size.max(*self.random().pick(&SIZES));
        self.execute(id, DiskCommand::Resize { size: size * BLOCK }).await;
        self.disk_mut(id).live.resize(size);
    }

    /// As `kelpie disk import` does it: a draft is filled, cloned and deleted, and the clone is flattened.
    pub(super) async fn import(&mut self) {
        let draft = self.create().await;
        let id = self.clone_present(draft).await;
        self.delete(draft).await;
        self.flatten(id).await;
        self.tally.imports += 1;
    }

    pub(super) async fn delete(&mut self, id: u64) {
        self.expect_whole_disk(id).await;
        self.execute(id, DiskCommand::Delete { with_snapshots: true }).await;
        self.family.0.remove(&id);
    }

    pub(super) async fn delete_keeping_snapshots(&mut self, id: u64) {
        self.expect_live(id).await;
        self.execute(id, DiskCommand::DeleteKeepingSnapshots).await;
        let disk = self.disk_mut(id);
        disk.state = State::Kept;
        disk.live.blocks.clear();
        if !disk.snapshots.is_empty() {
            self.learn_name(id).await;
        }
        self.forget_if_gone(id);
    }

    /// Either it stays until it is undeleted or deleted, or its time runs out at once.
    pub(super) async fn trash(&mut self, id: u64) {
        self.expect_whole_disk(id).await;
        let (stays, snapshots) = (self.random().chance(0.7), TrashedSnapshots::Delete);
        self.execute(id, DiskCommand::Trash { seconds: if stays { 86_400 } else { 1 }, snapshots }).await;
        self.tally.trashings += 1;
        if stays {
            self.disk_mut(id).state = State::Trashed;
            return self.learn_name(id).await;
        }
        let give_up = self.cluster.rt().now() + RECOVERY;
        while self.list(UsageMode::Skip).await.iter().any(|it| it.id == id) {
            assert!(self.cluster.rt().now() < give_up, "never freed: the trash isn't emptied");
            self.cluster.sleep(Duration::from_secs(1)).await;
        }
        self.family.0.remove(&id);
    }

    pub(super) async fn undelete(&mut self, id: u64) {
        let name = format!("d{}", self.next_serial());
        self.execute(id, DiskCommand::Rename { to: name.clone() }).await;
        self.execute_on(&name, DiskCommand::Undelete).await;
        let disk = self.disk_mut(id);
        (disk.name, disk.state) = (name, State::Plain);
    }

    pub(super) async fn demote(&mut self, id: u64) {
        self.snapshot(id).await;
        self.execute(id, DiskCommand::Mirror(MirrorCommand::Demote)).await;
        self.disk_mut(id).state = State::Mirror;
    }

    /// A flatten or a transfer that was given up must be undone first. A sender does it, and so does a promotion.
    async fn return_to_newest_snapshot(&mut self, id: u64) {
        let newest = self.disk(id).snapshots.len() - 1;
        if self.disk(id).live != self.disk(id).snapshots[newest].image {
            self.roll_back(id, newest).await;
        }
    }

    /// It may be of any size. Its sender may not zero what that cuts off, and may give up.
    pub(super) async fn transfer(&mut self, id: u64) {
        self.return_to_newest_snapshot(id).await;
        let (serial, size, old_size) =
            (self.next_serial(), *self.random().pick(&SIZES), self.disk(id).live.size);
        let (snapshot, base) = (format!("s{serial}"), self.disk(id).snapshots.last().map(Snapshot::name));
        let name = format!("{}@{snapshot}", self.disk(id).name);
        let receive = MirrorCommand::Receive { snapshot, base, size: size * BLOCK, created: serial };
        self.execute(id, DiskCommand::Mirror(receive)).await;
        self.disk_mut(id).live.resize(size.max(old_size));
        let guest = self.cluster.any_server().await.open_by_name(&name).await.expect("needless error");
        // This one is sure to change the image, so the model can tell whether there is anything to undo.
        let first = self.disk(id).live.areas()[0].start;
        self.disk_mut(id).live =
            self.change(&guest, id, self.disk(id).live.clone(), first..first + 1, false).await;
        if self.may_roll_back() && self.random().chance(0.2) {
            return;
        }
        self.change_a_little(&guest, id).await;
        if size < old_size && self.random().chance(0.5) {
            guest.zero(size * BLOCK, (old_size - size) * BLOCK).await.expect("needless error");
        }
        self.disk_mut(id).live.resize(size);
        self.take_snapshot(id, serial).await;
        self.tally.shrinks += u32::from(size < old_size);
    }

    pub(super) async fn promote(&mut self, id: u64) {
        self.execute(id, DiskCommand::Mirror(MirrorCommand::Promote)).await;
        let newest = self.disk(id).snapshots.len() - 1;
        if self.disk(id).live != self.disk(id).snapshots[newest].image {
            self.note_rollback(id, newest);
        }
        self.disk_mut(id).state = State::Plain;
    }
}
