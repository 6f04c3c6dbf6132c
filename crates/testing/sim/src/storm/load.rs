//! The storm's guests: they fill their disks, then read and write on a timetable and check what they read.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::{Control, DiskCommand};

use crate::{Cluster, Guest};

const BLOCK: u64 = 4096;
const SLOT: u64 = 4 << 20;
const DISK_SIZE: u64 = 1 << 40;
/// Most writes go to one block in each of this many slots, wherever those are placed.
const HOT_SLOTS: u64 = 4;
const COLD_WRITE_CHANCE: f64 = 0.05;
pub(super) const OBJECT_BYTES: u64 = 256 << 10;

/// What all the guests have seen.
#[derive(Default)]
pub(super) struct Tally {
    pub writes: RefCell<Vec<Duration>>,
    pub longest_wait: Cell<Duration>,
    pub errors: Cell<u64>,
}

pub(super) struct Disk {
    guest: Guest,
    /// The offsets of the objects that were filled.
    cold: Vec<u64>,
    /// What was last written to a block, unless that failed. Any other holds its own offset.
    written: BTreeMap<u64, Option<u64>>,
}

fn block(number: u64) -> Vec<u8> {
    (!number).to_le_bytes().repeat(BLOCK as usize / 8)
}

impl Disk {
    /// Makes a disk, and for each `(nodes, count)` fills that many objects that have a copy on one of those nodes.
    /// Objects that lose no copy would only cost memory.
    pub async fn fill(cluster: &Cluster, name: String, gateway: usize, quotas: &[(&[String], u64)]) -> Self {
        let server = cluster.server(gateway);
        let create = DiskCommand::Create { size: DISK_SIZE };
        server.execute(&name, create).await.expect("the disk is created");
        let guest = server.open(&name).await.expect("the disk opens");
        let (mut cold, mut offset) = (Vec::new(), HOT_SLOTS * SLOT);
        for &(nodes, count) in quotas {
            let wanted = cold.len() + count as usize;
            while cold.len() < wanted {
                let name = name.clone();
                let place = server.call(async move |node| node.locate(&name, offset).await).await;
                let holders = place.and_then(Result::ok).expect("the slot is located").holders;
                if holders.iter().any(|holder| nodes.contains(holder)) {
                    cold.push(offset);
                }
                offset += SLOT;
            }
        }
        let hot = (0..HOT_SLOTS).map(|slot| (slot * SLOT, BLOCK));
        for (start, length) in cold.iter().map(|&start| (start, OBJECT_BYTES)).chain(hot) {
            let blocks: Vec<_> = (start..start + length).step_by(BLOCK as usize).map(block).collect();
            guest.write(start, blocks.concat()).await.expect("the disk is filled");
        }
        Self { guest, cold, written: BTreeMap::new() }
    }

    /// Half reads and half durable writes, for ever. A wait counts from when the request was due.
    pub async fn work(mut self, cluster: Rc<Cluster>, interval: Duration, tally: Rc<Tally>) {
        let (rt, random) = (cluster.rt(), cluster.random());
        let mut due = rt.now();
        loop {
            due = due + random.duration(&(interval / 2..=interval * 3 / 2));
            rt.sleep_until(due).await;
            let is_write = random.chance(0.5);
            let offset = if self.cold.is_empty() || (is_write && !random.chance(COLD_WRITE_CHANCE)) {
                random.below(HOT_SLOTS) * SLOT
            } else {
                random.pick(&self.cold) + random.below(OBJECT_BYTES / BLOCK) * BLOCK
            };
            let succeeded =
                if is_write { self.write(offset, random.u64()).await } else { self.read(offset).await };
            let wait = rt.now() - due;
            tally.errors.update(|errors| errors + u64::from(!succeeded));
            tally.longest_wait.update(|longest| longest.max(wait));
            tally.writes.borrow_mut().extend(is_write.then_some(wait));
        }
    }

    async fn write(&mut self, offset: u64, number: u64) -> bool {
        let saved = self.guest.write(offset, block(number)).await.is_ok();
        self.written.insert(offset, saved.then_some(number));
        saved
    }

    async fn read(&self, offset: u64) -> bool {
        let Ok(data) = self.guest.read(offset, BLOCK as usize).await else { return false };
        let expected = self.written.get(&offset).copied().unwrap_or(Some(offset));
        assert!(expected.is_none_or(|number| data == block(number)), "wrong answer at {offset}");
        true
    }
}
