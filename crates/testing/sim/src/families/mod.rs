//! Random families of disks, made by every command that shares or frees blocks, against a model of each block.
//!
//! Each of those features is sound alone, and bugs have been where two meet. So a seed draws them all together, and
//! checks three things:
//!
//! - **Nothing is freed too soon.** Each block is read, past every cache, just before its inode gives it up.
//! - **All else is freed.** What the holders store comes down to the blocks that can be read.
//! - **Each disk's exact bill** is the model's.

mod checks;
mod commands;
mod model;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Bounds;
use kelpie_node_api::{Control, DiskCommand, Error, Refusal};
use kelpie_sim_env::Random;

use self::model::{Disk, Family, State};
use crate::{Cluster, Layout};

const BLOCK: u64 = 4096;
const STEPS: u64 = 90;
const STEPS_PER_AUDIT: u64 = 10;
const RECOVERY: Duration = Duration::from_secs(120);

/// What a seed has done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FamilyTally {
    pub groups: u32,
    /// Of a disk that was in use, or of a snapshot that was deleted while the clone lived.
    pub orphaned_clones: u32,
    pub rollbacks: u32,
    pub flattens: u32,
    pub imports: u32,
    pub shrinks: u32,
    pub trashings: u32,
    pub power_cuts: u32,
    pub trace: u64,
}

/// The operator of one family, who gives one command at a time.
struct Operator {
    cluster: Rc<Cluster>,
    family: Family,
    serial: Cell<u64>,
    /// The step at which the power fails.
    cut_at: Option<u64>,
    /// Each deed as often as it is to be drawn. Every seed favours some, so that their rarer sequences come up.
    deeds: Vec<Deed>,
    disks_max: usize,
    /// The disk that was last made or changed. The next deed is likely to be for that too.
    latest: u64,
    tally: FamilyTally,
    story: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Deed {
    Write,
    Snapshot,
    Group,
    DeleteSnapshot,
    CloneSnapshot,
    ClonePresent,
    Rollback,
    Flatten,
    Grow,
    Import,
    Delete,
    Trash,
    Undelete,
    Demote,
    Transfer,
    Promote,
    Restart,
}

const WEIGHTS: [(Deed, usize); 17] = [
    (Deed::Write, 8),
    (Deed::Snapshot, 5),
    (Deed::Group, 4),
    (Deed::DeleteSnapshot, 3),
    (Deed::CloneSnapshot, 3),
    (Deed::ClonePresent, 2),
    (Deed::Rollback, 3),
    (Deed::Flatten, 1),
    (Deed::Grow, 1),
    (Deed::Import, 1),
    (Deed::Delete, 2),
    (Deed::Trash, 1),
    (Deed::Undelete, 4),
    (Deed::Demote, 1),
    (Deed::Transfer, 8),
    (Deed::Promote, 6),
    (Deed::Restart, 1),
];

/// # Panics
/// If a promise is broken, or a node panics.
pub fn run_seed_with_families(seed: u64) -> FamilyTally {
    let random = Random::new(seed ^ 0xfa31_11e5);
    let bounds = Bounds {
        block_cache_bytes: 0,
        pins: *random.pick(&[1, 8, Bounds::STANDARD.pins]),
        snapshots_per_object: *random.pick(&[1, Bounds::STANDARD.snapshots_per_object]),
        ..Bounds::STANDARD
    };
    let layout =
        Layout { bounds, gateway_threads: *random.pick(&[1, 2]), ..Layout::of(*random.pick(&[3, 5, 6])) };
    tracing::info!("{layout:?}");
    // Three voters would wait for an operator.
    let cut_at = (random.chance(1.0 / 3.0) && layout.nodes >= 5).then(|| random.below(STEPS));
    let favoured = |(deed, weight): (Deed, usize)| vec![deed; weight * random.pick(&[1, 1, 4])];
    let (deeds, disks_max) = (WEIGHTS.into_iter().flat_map(favoured).collect(), *random.pick(&[2, 3, 5]));
    Cluster::simulate(seed, layout, async |cluster| {
        let (family, serial, latest, tally, story) = Default::default();
        let mut operator =
            Operator { cluster, family, serial, cut_at, deeds, disks_max, latest, tally, story };
        operator.live().await;
        FamilyTally { trace: operator.cluster.world.trace(), ..operator.tally.clone() }
    })
}

/// A failure is of little use without the steps that led to it.
impl Drop for Operator {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("[after: {}]", self.story.join("; "));
        }
    }
}

impl Operator {
    async fn live(&mut self) {
        self.create().await;
        for step in 0..STEPS {
            if self.cut_at == Some(step) {
                self.cut_power().await;
            }
            let (deed, id) = self.draw();
            self.story.push(format!("{deed:?} {}", self.disk(id).name));
            tracing::info!(step, ?deed, disk = self.disk(id).name, id);
            self.latest = id;
            self.carry_out(deed, id).await;
            if self.random().chance(0.5) {
                self.bring_freeing_on().await;
            }
            self.cluster.sleep(Duration::from_millis(*self.random().pick(&[0, 0, 300, 3000]))).await;
            if (step + 1).is_multiple_of(STEPS_PER_AUDIT) {
                self.audit().await;
            }
        }
        while let Some(&id) = self.family.0.keys().next() {
            self.delete(id).await;
        }
        self.cluster.until_empty(RECOVERY).await;
    }

    fn draw(&self) -> (Deed, u64) {
        let mut ids = Vec::from_iter(self.family.0.keys().copied());
        if ids.contains(&self.latest) {
            ids.extend(vec![self.latest; ids.len()]);
        }
        loop {
            let (deed, id) = (*self.random().pick(&self.deeds), *self.random().pick(&ids));
            if self.allows(deed, self.disk(id)) {
                return (deed, id);
            }
        }
    }

    fn allows(&self, deed: Deed, disk: &Disk) -> bool {
        let (is_plain, snapshots) = (disk.state == State::Plain, disk.snapshots.len());
        let (has_room, is_alone) = (self.family.0.len() < self.disks_max, self.family.0.len() == 1);
        match deed {
            Deed::Write | Deed::Snapshot | Deed::Grow | Deed::Demote => is_plain,
            Deed::Group => is_plain && self.plain_disks().len() >= 2,
            Deed::DeleteSnapshot => match disk.state {
                State::Plain | State::Trashed => snapshots > 0,
                State::Mirror => snapshots > 1,
                State::Kept => snapshots > usize::from(is_alone),
            },
            Deed::CloneSnapshot => has_room && snapshots > 0,
            Deed::ClonePresent => has_room && is_plain,
            Deed::Rollback => is_plain && snapshots > 0 && self.may_roll_back(),
            Deed::Flatten => match disk.state {
                State::Plain | State::Trashed => true,
                State::Mirror => self.may_roll_back(),
                State::Kept => false,
            },
            Deed::Import => has_room,
            Deed::Delete => !is_alone,
            Deed::Trash => is_plain && !is_alone,
            Deed::Undelete => disk.state == State::Trashed,
            Deed::Transfer | Deed::Promote => disk.state == State::Mirror,
            Deed::Restart => true,
        }
    }

    async fn carry_out(&mut self, deed: Deed, id: u64) {
        match deed {
            Deed::Write => self.write(id).await,
            Deed::Snapshot => {
                for _ in 0..*self.random().pick(&[1, 1, 3]) {
                    if self.random().chance(0.8) {
                        self.write_lightly(id).await;
                    }
                    self.snapshot(id).await;
                }
            }
            Deed::Group => self.group(id).await,
            Deed::DeleteSnapshot => {
                let deletable =
                    self.disk(id).snapshots.len() - usize::from(self.disk(id).state == State::Mirror);
                self.delete_snapshot(id, self.random().below(deletable as u64) as usize).await;
            }
            Deed::CloneSnapshot => self.clone_snapshot(id).await,
            Deed::ClonePresent => _ = self.clone_present(id).await,
            Deed::Rollback => {
                let nth = self.random().below(self.disk(id).snapshots.len() as u64) as usize;
                self.roll_back(id, nth).await;
                if self.random().chance(0.5) {
                    self.delete_snapshot(id, nth).await;
                    self.write(id).await;
                    // Later commands would soon hide what the rollback has left.
                    self.expect_bills().await;
                }
            }
            Deed::Flatten => self.flatten(id).await,
            Deed::Grow => self.grow(id).await,
            Deed::Import => self.import().await,
            Deed::Delete if self.disk(id).state == State::Plain && self.random().chance(0.3) => {
                self.delete_keeping_snapshots(id).await;
            }
            Deed::Delete => self.delete(id).await,
            Deed::Trash => self.trash(id).await,
            Deed::Undelete => self.undelete(id).await,
            Deed::Demote => self.demote(id).await,
            Deed::Transfer => self.transfer(id).await,
            Deed::Promote => self.promote(id).await,
            Deed::Restart => {
                self.cluster.start(self.random().below(self.cluster.size() as u64) as usize);
                self.until_all_serve().await;
            }
        }
    }

    /// The audits would come to the same, but seldom while the checkpoints that a command leaves are still the newest.
    async fn bring_freeing_on(&self) {
        self.cluster.any_server().await.call(async |node| node.check_leaks(true).await).await;
    }

    async fn cut_power(&mut self) {
        self.story.push("a power cut".into());
        self.tally.power_cuts += 1;
        self.cluster.nodes().for_each(|node| self.cluster.machine(node).power_cut());
        self.cluster.nodes().for_each(|node| self.cluster.start(node));
        self.until_all_serve().await;
    }

    async fn until_all_serve(&self) {
        self.cluster.until_healthy(RECOVERY).await;
        while self.cluster.nodes().any(|node| self.cluster.try_server(node).is_none()) {
            self.cluster.sleep(Duration::from_millis(100)).await;
        }
    }

    fn random(&self) -> &Random {
        self.cluster.random()
    }

    fn next_serial(&self) -> u64 {
        self.serial.update(|serial| serial + 1);
        self.serial.get()
    }

    fn disk(&self, id: u64) -> &Disk {
        &self.family.0[&id]
    }

    fn disk_mut(&mut self, id: u64) -> &mut Disk {
        self.family.0.get_mut(&id).expect("the model has the disk")
    }

    fn plain_disks(&self) -> Vec<u64> {
        self.family.0.iter().filter(|(_, disk)| disk.state == State::Plain).map(|(&id, _)| id).collect()
    }

    /// After a power cut, a disk that has been rolled back may merge blocks that a snapshot keeps too. The model can't tell
    /// which of them are then stored twice.
    fn may_roll_back(&self) -> bool {
        self.cut_at.is_none()
    }

    async fn execute(&self, id: u64, command: DiskCommand) {
        self.execute_on(&self.disk(id).name, command).await;
    }

    async fn execute_on(&self, name: &str, command: DiskCommand) {
        let give_up = self.cluster.rt().now() + RECOVERY;
        loop {
            match self.cluster.any_server().await.execute(name, command.clone()).await {
                Ok(()) => return,
                // The checks' own reader may still be leaving.
                Err(Error::Refused(Refusal::InUse { .. })) if self.cluster.rt().now() < give_up => {}
                Err(error) => panic!("needless error: {command:?} on {name}: {error}"),
            }
            self.cluster.sleep(Duration::from_secs(1)).await;
        }
    }
}
