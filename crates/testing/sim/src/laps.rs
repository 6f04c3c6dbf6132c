//! One seed of power cuts and kills in the middle of keepers' writes, over what earlier laps have left in their files.
//!
//! The guest writes what is likeliest to fool a start: bytes that pass for each other by their CRC-32C, zeros, and
//! copies of keepers' own frames. A cut keeps any subset of a write's sectors.

use std::time::Duration;

use kelpie_env::race;
use kelpie_node::StagingPolicy;
use kelpie_node_api::{DiskCommand, Health};
use kelpie_sim_env::Random;

use crate::judge::{SECTOR, without_crc};
use crate::{Cluster, Guest, Layout};

const BLOCK: usize = 4096;
const BLOCKS: usize = 32;
const DISK: &str = "disk";
const CUTS: u32 = 12;
/// It takes every keeper round the few small files that it starts with.
const BYTES_BEFORE_CUTS: usize = 10 << 20;
const RECOVERY: Duration = Duration::from_secs(120);

/// Gives the trace.
///
/// # Panics
/// If a promise is broken, or a node panics.
pub fn run_seed_with_laps(seed: u64) -> u64 {
    let random = Random::new(seed.rotate_left(8) ^ 13);
    let layout = Layout {
        // Every write goes through the keepers.
        staging: StagingPolicy { bytes_min: 1 << 20, ..StagingPolicy::default() },
        drives: *random.pick(&[0, 0, 1]),
        ..Layout::of(*random.pick(&[5, 5, 6]))
    };
    Cluster::simulate(seed, layout, async |cluster| {
        let create = DiskCommand::Create { size: (BLOCKS * BLOCK) as u64 };
        cluster.server(0).execute(DISK, create).await.expect("nothing has gone wrong yet");
        let mut writer =
            Writer { cluster: &cluster, random, saved: vec![0; BLOCKS * BLOCK], unanswered: None };
        let mut guest = writer.open_and_check().await;
        writer.write_at_least(&guest, BYTES_BEFORE_CUTS).await;
        for _ in 0..CUTS {
            writer.write_at_least(&guest, 1 << 16).await;
            let moment = writer.random.duration(&(Duration::ZERO..=Duration::from_millis(3)));
            race(writer.write_at_least(&guest, usize::MAX), cluster.sleep(moment)).await;
            writer.strike();
            guest = writer.open_and_check().await;
        }
        cluster.until_healthy(RECOVERY).await;
        cluster.world.trace()
    })
}

struct Writer<'a> {
    cluster: &'a Cluster,
    random: Random,
    /// What the disk holds, but for the write that is unanswered.
    saved: Vec<u8>,
    /// Its offset and bytes.
    unanswered: Option<(usize, Vec<u8>)>,
}

impl Writer<'_> {
    async fn write_at_least(&mut self, guest: &Guest, mut length: usize) {
        while length > 0 {
            let blocks = *self.random.pick(&[1, 2, 8, 15]);
            let offset = self.random.below((BLOCKS - blocks + 1) as u64) as usize * BLOCK;
            let bytes = self.draw(blocks * BLOCK);
            self.unanswered = Some((offset, bytes.clone()));
            guest.write(offset as u64, bytes.clone()).await.expect("needless error");
            self.saved[offset..][..bytes.len()].copy_from_slice(&bytes);
            (self.unanswered, length) = (None, length.saturating_sub(bytes.len()));
        }
    }

    fn draw(&self, length: usize) -> Vec<u8> {
        match self.random.below(24) {
            0 => self.copy_frames(length),
            1 | 2 => vec![0; length],
            // Among zeros, such words keep the checksum wherever a frame puts them.
            _ => {
                let word = without_crc(&self.random.u64().to_le_bytes());
                let zeros = vec![0; SECTOR as usize - word.len()];
                [word, zeros].concat().repeat(length / SECTOR as usize)
            }
        }
    }

    /// From some keeper's file as it is now, with its salts, and from any byte on.
    fn copy_frames(&self, length: usize) -> Vec<u8> {
        let drive = self.cluster.machine(self.random.below(self.cluster.size() as u64) as usize).drive();
        let segments = Vec::from_iter(drive.files().into_iter().filter(|name| name.starts_with("wal-")));
        let mut bytes = drive.read_file(self.random.pick(&segments).as_str()).expect("it is listed").to_vec();
        bytes.drain(..(self.random.below(2) * self.random.below(bytes.len() as u64)) as usize);
        bytes.resize(length, 0);
        bytes
    }

    fn strike(&self) {
        let is_power_cut = self.random.chance(0.8);
        for node in self.cluster.nodes() {
            let machine = self.cluster.machine(node);
            if is_power_cut {
                machine.power_cut()
            } else {
                machine.kill()
            }
            self.cluster.start(node);
        }
    }

    async fn open_and_check(&mut self) -> Guest {
        let (cluster, deadline) = (self.cluster, self.cluster.rt().now() + RECOVERY);
        let guest = loop {
            let server = cluster.any_server().await;
            if server.status().await.is_some_and(|status| status.health != Health::Unavailable)
                && let Ok(guest) = server.open(DISK).await
            {
                break guest;
            }
            assert!(cluster.rt().now() < deadline, "stuck: the disk doesn't open");
            cluster.sleep(Duration::from_millis(200)).await;
        };
        let found = guest.read(0, self.saved.len()).await.expect("unreadable");
        let mut if_written = self.saved.clone();
        if let Some((offset, bytes)) = self.unanswered.take() {
            if_written[offset..][..bytes.len()].copy_from_slice(&bytes);
        }
        for at in (0..found.len()).step_by(BLOCK) {
            let is = |image: &[u8]| found[at..][..BLOCK] == image[at..][..BLOCK];
            assert!(is(&self.saved) || is(&if_written), "wrong answer: block {} is stale", at / BLOCK);
        }
        self.saved = found;
        guest
    }
}
