//! Random commands and writes on a few names, which every history uses again, and the reads that judge them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Instant;
use kelpie_node_api::{CheckOptions, Control, DiskCommand, Error, Health, Refusal};

use super::Tally;
use super::ledger::{Expected, Ledger, Stamp, WATCHED, ZEROS, disk_of};
use crate::{Cluster, Guest, Server};

const BLOCK: u64 = 4096;
const SLOT: u64 = 4 << 20;
/// The watched blocks are the first few of each of the first few slots.
const PER_SLOT: usize = 4;
/// A write of a slot's watched blocks may go on to this length, so as to be staged.
const LARGE_BLOCKS: u64 = 16;
const DISKS: u64 = 8;
const SNAPSHOTS: [&str; 2] = ["s0", "s1"];
/// A guest that still writes after this long has its log follow its gateway.
const STAY: Duration = Duration::from_millis(3200);

/// More than most visits make.
const HOT_WRITES: usize = 45;
const CREATE: DiskCommand = DiskCommand::Create { size: 1 << 30 };

/// What all the histories of one seed share.
#[derive(Default)]
pub struct Record {
    /// Where each write was made. Its stamp is its place here, counting from one.
    writes: Vec<String>,
    pub tally: Tally,
}

pub struct Customers {
    cluster: Rc<Cluster>,
    pub record: Rc<RefCell<Record>>,
    pub ledger: Ledger,
    /// Names this history in messages.
    pub history: String,
    /// The hosts that run on files of another history, or have yet to start. No customer is sent there.
    pub strays: Vec<usize>,
    /// Every state that this cluster's disks have been in, in any of its histories.
    pub lived: Ledger,
    /// Disks that wouldn't open. Each attempt takes 25 s, so they are left alone until the cluster has changed.
    pub stranded: BTreeSet<String>,
    /// When each disk was last opened, changed or cloned.
    pub last_used: BTreeMap<String, Instant>,
    /// While a change is unanswered: the ledger with it and without.
    pub in_flight: Rc<RefCell<Option<Ledger>>>,
}

fn offset_of(block: usize) -> u64 {
    (block / PER_SLOT) as u64 * SLOT + (block % PER_SLOT) as u64 * BLOCK
}

fn contents(stamp: Stamp, offset: u64) -> Vec<u8> {
    let words = if stamp == ZEROS { [0, 0] } else { [stamp, offset] };
    words.map(u64::to_le_bytes).as_flattened().repeat(BLOCK as usize / 16)
}

impl Customers {
    pub fn new(cluster: Rc<Cluster>, record: Rc<RefCell<Record>>, history: String) -> Self {
        let (ledger, lived, strays, stranded, last_used, in_flight) = Default::default();
        Self { cluster, record, ledger, history, strays, lived, stranded, last_used, in_flight }
    }

    /// # Panics
    /// If it has stopped, since a stray stops nobody else.
    pub fn server(&self) -> Server {
        let sound: Vec<_> = self.cluster.nodes().filter(|node| !self.strays.contains(node)).collect();
        let node = *self.cluster.random().pick(&sound);
        self.cluster.try_server(node).unwrap_or_else(|| {
            panic!("a sound node doesn't serve: n{node}, {:?}", self.cluster.member(node).exit_reason())
        })
    }

    /// One command or one guest's visit. `window` is widened by each state that this passes through.
    pub async fn act(&mut self, window: &mut Ledger) {
        let cluster = self.cluster.clone();
        let random = cluster.random();
        let disk = format!("d{}", random.below(DISKS));
        if self.stranded.contains(&disk) {
            return;
        }
        let snapshot = random.pick(&SNAPSHOTS).to_string();
        let (export, mut after) = (format!("{disk}@{snapshot}"), self.ledger.clone());
        let command = if !after.entry(&disk).may_exist() {
            self.draw_creation(&disk, &mut after)
        } else if !after.entry(&disk).must_exist() || random.chance(0.6) {
            return self.visit(&disk, window).await;
        } else if random.chance(0.2) {
            *after.entry(&disk) = Expected::absent();
            SNAPSHOTS.iter().for_each(|name| *after.entry(&format!("{disk}@{name}")) = Expected::absent());
            DiskCommand::Delete { with_snapshots: true }
        } else if random.chance(0.1) {
            DiskCommand::Flatten
        } else if !after.entry(&export).may_exist() {
            after.copy(&disk, &export);
            DiskCommand::CreateSnapshot { snapshot }
        } else if !after.entry(&export).must_exist() {
            return self.verify(&export).await;
        } else if random.chance(0.5) {
            after.copy(&export, &disk);
            DiskCommand::Rollback { snapshot }
        } else {
            *after.entry(&export) = Expected::absent();
            DiskCommand::DeleteSnapshot { snapshot }
        };
        let is_new = matches!(command, DiskCommand::Create { .. } | DiskCommand::Clone { .. });
        if let DiskCommand::Clone { parent, .. } = &command {
            self.note_use(parent);
        }
        self.begin(&disk, &after);
        let outcome = self.server().execute(&disk, command.clone()).await;
        tracing::info!("{}: {disk}: {command:?} gave {outcome:?}", self.history);
        // A stray that is shunned is silent, and may have had the disk's last client.
        if let Err(Error::Refused(Refusal::MayBeInUse { node })) = &outcome
            && self.strays.contains(&cluster.index_of(node))
        {
            self.in_flight.take();
            return;
        }
        self.conclude(&disk, after, outcome.map_err(|error| format!("{command:?} gave {error:?}")), window);
        if is_new && random.chance(0.8) {
            self.visit(&disk, window).await;
        }
    }

    fn draw_creation(&self, disk: &str, after: &mut Ledger) -> DiskCommand {
        let mut sources = after.names();
        sources.retain(|name| name.contains('@') && after.entry(name).must_exist());
        if sources.is_empty() || self.cluster.random().chance(0.6) {
            *after.entry(disk) = Expected::empty();
            return CREATE;
        }
        let source = self.cluster.random().pick(&sources);
        after.copy(source, disk);
        let (parent, snapshot) = source.split_once('@').expect("it is a snapshot");
        DiskCommand::Clone { parent: parent.into(), snapshot: snapshot.into() }
    }

    fn note_use(&mut self, disk: &str) {
        self.last_used.insert(disk.into(), self.cluster.rt().now());
    }

    fn begin(&mut self, disk: &str, after: &Ledger) {
        let mut either = after.clone();
        either.widen(&self.ledger);
        self.in_flight.replace(Some(either));
        self.note_use(disk);
    }

    /// The power has failed, so a change that is in flight may have happened or not.
    pub fn lose_answer(&mut self) {
        if let Some(either) = self.in_flight.take() {
            self.lived.widen(&either);
            self.ledger = either;
        }
    }

    /// Only a change to an impaired disk may fail, and it may then have happened or not.
    fn conclude(&mut self, disk: &str, mut after: Ledger, outcome: Result<(), String>, window: &mut Ledger) {
        self.in_flight.take();
        self.note_use(disk);
        if let Err(failure) = outcome {
            let is_excused = self.ledger.entry(disk).is_impaired() || after.entry(disk).is_impaired();
            assert!(is_excused, "a sound disk can't be changed: {disk}: {failure}");
            self.record.borrow_mut().tally.failed_changes += 1;
            after.widen(&self.ledger);
        }
        self.ledger = after;
        window.widen(&self.ledger);
        self.lived.widen(&self.ledger);
    }

    async fn visit(&mut self, disk: &str, window: &mut Ledger) {
        let Some(guest) = self.open(disk).await else { return };
        let cluster = self.cluster.clone();
        let random = cluster.random();
        let most = *random.pick(&[2, 8, 30]);
        for _ in 0..=random.below(most) {
            let first = random.below(WATCHED as u64) as usize;
            let slot_start = first - first % PER_SLOT;
            let blocks =
                if random.chance(0.15) { slot_start..slot_start + PER_SLOT } else { first..first + 1 };
            if !self.write(disk, &guest, blocks, window).await {
                return;
            }
            if random.chance(0.02) {
                cluster.sleep(STAY).await;
            }
        }
    }

    /// Writes most blocks of every disk once, and then a few many times. So the same positions in two histories'
    /// logs have different blocks, and a holder's undone version of a block can pass for the new one.
    pub async fn write_everywhere(&mut self, window: &mut Ledger) {
        let cluster = self.cluster.clone();
        for disk in (0..DISKS).map(|number| format!("d{number}")) {
            if !self.ledger.entry(&disk).may_exist() {
                let mut after = self.ledger.clone();
                *after.entry(&disk) = Expected::empty();
                self.begin(&disk, &after);
                let outcome = self.server().execute(&disk, CREATE).await;
                self.conclude(
                    &disk,
                    after,
                    outcome.map_err(|error| format!("a create gave {error:?}")),
                    window,
                );
            }
            let Some(guest) = self.open(&disk).await else { continue };
            let hot = (cluster.random().below(PER_SLOT as u64) as usize..WATCHED).step_by(PER_SLOT);
            let once = (0..WATCHED).filter(|_| cluster.random().chance(0.6));
            for block in once.chain(hot.cycle().take(HOT_WRITES)) {
                if !self.write(&disk, &guest, block..block + 1, window).await {
                    break;
                }
            }
        }
    }

    /// Gives whether it was saved.
    async fn write(&mut self, disk: &str, guest: &Guest, blocks: Range<usize>, window: &mut Ledger) -> bool {
        let (start, count) = (offset_of(blocks.start), if blocks.len() > 1 { LARGE_BLOCKS } else { 1 });
        let stamp = if self.cluster.random().chance(0.05) { ZEROS } else { self.next_stamp(disk) };
        let mut after = self.ledger.clone();
        blocks.clone().for_each(|block| after.entry(disk).note_saved(block, stamp));
        self.begin(disk, &after);
        let outcome = if stamp == ZEROS {
            guest.zero(start, count * BLOCK).await
        } else {
            let data = (0..count).flat_map(|nth| contents(stamp, start + nth * BLOCK));
            guest.write(start, data.collect()).await
        };
        tracing::debug!("{}: {disk}: write {stamp} to blocks {blocks:?} gave {outcome:?}", self.history);
        self.conclude(disk, after, outcome.map_err(|error| format!("a write gave {error:?}")), window);
        outcome.is_ok()
    }

    fn next_stamp(&self, disk: &str) -> Stamp {
        let mut record = self.record.borrow_mut();
        record.writes.push(format!("{disk} in {}", self.history));
        record.tally.writes += 1;
        record.writes.len() as Stamp
    }

    async fn open(&mut self, export: &str) -> Option<Guest> {
        if self.stranded.contains(disk_of(export)) {
            return None;
        }
        let outcome = self.server().open(export).await;
        self.note_use(disk_of(export));
        let expected = self.ledger.entry(export);
        match outcome {
            Ok(guest) => {
                assert!(expected.may_exist(), "an undone or deleted disk is back: {export}");
                expected.note_existence(true);
                return Some(guest);
            }
            Err(Error::Refused(Refusal::NoSuchDisk | Refusal::NoSuchSnapshot)) if !expected.must_exist() => {
                expected.note_existence(false);
            }
            Err(error) => {
                // A snapshot's name is in its disk's log.
                let is_excused = expected.may_not_open || self.ledger.entry(disk_of(export)).may_not_open;
                assert!(is_excused, "a disk is gone or won't open: {export}: {error:?}");
                self.record.borrow_mut().tally.unopened += 1;
                self.expect_named_by_check(export).await;
                if disk_of(export) == export {
                    self.stranded.insert(export.into());
                }
            }
        }
        None
    }

    /// Reads every watched block of a disk or snapshot.
    pub async fn verify(&mut self, export: &str) {
        let Some(guest) = self.open(export).await else { return };
        let answers = join_all((0..WATCHED).map(|block| guest.read(offset_of(block), BLOCK as usize))).await;
        drop(guest);
        let mut has_errors = false;
        for (block, answer) in answers.into_iter().enumerate() {
            match answer {
                Ok(bytes) => self.judge(export, block, &bytes),
                Err(error) => {
                    let is_excused = self.ledger.entry(export).is_at_risk(block);
                    assert!(is_excused, "a saved block is lost: block {block} of {export} gave {error:?}");
                    self.record.borrow_mut().tally.unreadable += 1;
                    has_errors = true;
                }
            }
        }
        if has_errors {
            let status = self.server().status().await.expect("a sound node runs on");
            assert!(status.health != Health::Ok, "health is ok, though {export} has lost blocks");
            self.expect_named_by_check(export).await;
        }
    }

    fn judge(&mut self, export: &str, block: usize, bytes: &[u8]) {
        let stamp = u64::from_le_bytes(bytes.as_chunks().0[0]);
        assert!(
            bytes == contents(stamp, offset_of(block)),
            "wrong answer: garbage in block {block} of {export}"
        );
        let mut record = self.record.borrow_mut();
        record.tally.reads += 1;
        if let Err(allowed) = self.ledger.entry(export).note_read(block, stamp) {
            let describe = |stamp: Stamp| match stamp.checked_sub(1) {
                Some(index) => format!("write {stamp} to {}", record.writes[index as usize]),
                None => "zeros".into(),
            };
            let allowed: Vec<_> = allowed.into_iter().map(describe).collect();
            panic!("wrong answer: block {block} of {export} has {}, and not {allowed:?}", describe(stamp));
        }
    }

    async fn expect_named_by_check(&self, export: &str) {
        let disk = disk_of(export).to_owned();
        let check = self.server();
        let check = check.call(async move |node| node.check_disk(&disk, CheckOptions::PLAIN).await);
        if let Ok(report) = check.await.expect("a sound node runs on") {
            let is_named = report.lost + report.unchecked + report.awaiting_holders > 0;
            assert!(is_named, "`check` doesn't name what can't be read: {export}: {report:?}");
        }
    }
}
