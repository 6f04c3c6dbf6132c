//! Test data, and a record of what a disk should hold.

use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering};

use super::SECTOR;
use super::nbd::Client;

/// Bytes unlike those of any other call, so that stale and misplaced data can't pass for right.
pub fn pattern(length: usize) -> Vec<u8> {
    static SEED: AtomicU64 = AtomicU64::new(1);
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(SEED.fetch_add(1, Ordering::Relaxed)).fill(&mut bytes);
    bytes
}

pub fn compare(found: &[u8], expected: &[u8], what: &str) -> Result<(), String> {
    if found.len() != expected.len() {
        return Err(format!("{what} has {} bytes, not {}", found.len(), expected.len()));
    }
    let sectors = found.chunks(SECTOR).zip(expected.chunks(SECTOR)).enumerate();
    let mut wrong = sectors.filter(|(_, (found, expected))| found != expected);
    let Some((first, (sector, _))) = wrong.next() else { return Ok(()) };
    let content = if sector.iter().all(|&byte| byte == 0) { "zeros" } else { "other data" };
    Err(format!("{what} has {} wrong sectors, first {content} at {}", 1 + wrong.count(), first * SECTOR))
}

#[track_caller]
pub fn assert_same(found: &[u8], expected: &[u8], what: &str) {
    compare(found, expected, what).unwrap();
}

/// What a disk should hold.
#[derive(Clone)]
pub struct Image(pub Vec<u8>);

impl Image {
    pub fn zeros(size: usize) -> Self {
        Self(vec![0; size])
    }

    /// Writes new data to the disk, with no flush, and to this image.
    #[track_caller]
    pub fn scribble(&mut self, client: &mut Client, offset: usize, length: usize) {
        let data = pattern(length);
        client.write(offset, &data).expect("a write failed");
        self.0[offset..][..length].copy_from_slice(&data);
    }

    #[track_caller]
    pub fn trim(&mut self, client: &mut Client, offset: usize, length: usize) {
        client.trim(offset, length).expect("a trim failed");
        self.0[offset..][..length].fill(0);
    }
}

impl Deref for Image {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}
