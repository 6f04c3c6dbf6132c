//! Comparing the cluster with the model.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kelpie_node_api::{CheckOptions, Control, DiskFilter, DiskSummary, DiskUsage, UsageMode};

use super::model::{Bill, Image, State};
use super::{BLOCK, Operator, RECOVERY};
use crate::Guest;

/// Long enough for every disk to have been written back, and to have let go of a parent that it doesn't need.
const QUIET: Duration = Duration::from_secs(8);

pub fn filled_with(number: u64, blocks: u64) -> Vec<u8> {
    number.to_le_bytes().repeat((blocks * BLOCK / 8) as usize)
}

/// The number that each block is filled with.
pub async fn read_numbers(guest: &Guest, name: &str, blocks: Range<u64>) -> Vec<u64> {
    let read = guest.read(blocks.start * BLOCK, ((blocks.end - blocks.start) * BLOCK) as usize).await;
    let bytes = read.unwrap_or_else(|error| panic!("unreadable: blocks {blocks:?} of {name}: {error}"));
    let number = |block: &[u8]| {
        let number = u64::from_le_bytes(block.as_chunks().0[0]);
        assert!(block == filled_with(number, 1), "wrong answer: garbage among blocks {blocks:?} of {name}");
        number
    };
    bytes.chunks(BLOCK as usize).map(number).collect()
}

pub async fn expect_blocks(guest: &Guest, name: &str, image: &Image, blocks: Range<u64>) {
    let (found, expected) =
        (read_numbers(guest, name, blocks.clone()).await, Vec::from_iter(image.numbers(blocks.clone())));
    assert_eq!(found, expected, "wrong answer: blocks {blocks:?} of {name}");
}

impl Operator {
    pub(super) async fn open(&self, name: &str) -> Guest {
        let opened = self.cluster.any_server().await.open(name).await;
        opened.unwrap_or_else(|error| panic!("unreadable: {name}: {error}"))
    }

    pub(super) async fn list(&self, usage: UsageMode) -> Vec<DiskSummary> {
        let (server, filter) =
            (self.cluster.any_server().await, DiskFilter { usage, ..DiskFilter::default() });
        let listed = server.call(async move |node| node.find_disks(&filter).await).await;
        listed.expect("no node dies during a step").expect("needless error: the disks can't be listed")
    }

    async fn expect_image(&self, name: &str, image: &Image) {
        let guest = self.open(name).await;
        for area in image.areas() {
            expect_blocks(&guest, name, image, area).await;
        }
    }

    /// Only a plain disk's live inode can be opened.
    pub(super) async fn expect_live(&self, id: u64) {
        let disk = self.disk(id);
        if disk.state == State::Plain {
            self.expect_image(&disk.name, &disk.live).await;
        }
    }

    pub(super) async fn expect_snapshot(&self, id: u64, nth: usize) {
        let (disk, snapshot) = (self.disk(id), &self.disk(id).snapshots[nth]);
        self.expect_image(&format!("{}@{}", disk.name, snapshot.name()), &snapshot.image).await;
    }

    pub(super) async fn expect_whole_disk(&self, id: u64) {
        self.expect_live(id).await;
        for nth in 0..self.disk(id).snapshots.len() {
            self.expect_snapshot(id, nth).await;
        }
    }

    pub(super) async fn audit(&self) {
        self.expect_bills().await;
        let (stored, give_up) = (self.family.stored(), self.cluster.rt().now() + RECOVERY);
        loop {
            let nodes = self.cluster.until_healthy(RECOVERY).await.nodes;
            let used = nodes.iter().map(|node| node.used_bytes).sum::<u64>() / 3 / BLOCK;
            if used <= *stored.end() {
                break;
            }
            assert!(self.cluster.rt().now() < give_up, "never freed: {used} blocks are kept for {stored:?}");
            self.cluster.sleep(QUIET).await;
        }
        for &id in self.family.0.keys() {
            self.expect_whole_disk(id).await;
            self.expect_three_copies(id).await;
        }
    }

    async fn expect_three_copies(&self, id: u64) {
        let (server, name) = (self.cluster.any_server().await, self.disk(id).name.clone());
        let report = server.call(async move |node| node.check_disk(&name, CheckOptions::PLAIN).await).await;
        let report = report.expect("no node dies during a step").expect("needless error: a check failed");
        assert!(report.degraded + report.lost + report.unchecked == 0, "missing copies: {report:?}");
    }

    pub(super) async fn expect_bills(&self) {
        self.cluster.sleep(QUIET).await;
        let in_blocks = |usage: DiskUsage| Bill {
            own: usage.own_bytes / BLOCK,
            shared: usage.shared_bytes / BLOCK,
            in_snapshots: usage.snapshot_bytes / BLOCK,
        };
        let listed = self.list(UsageMode::Exact).await.into_iter();
        let found =
            BTreeMap::from_iter(listed.map(|it| (it.id, it.usage.filter(|it| it.is_exact).map(in_blocks))));
        assert!(found.keys().eq(self.family.0.keys()), "wrong answer: these disks are listed: {found:?}");
        for (id, bill) in self.family.bills() {
            assert_eq!(found[&id], Some(bill), "wrong bill for {}", self.disk(id).name);
        }
    }
}
