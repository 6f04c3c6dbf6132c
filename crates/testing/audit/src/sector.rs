//! Sectors that describe themselves: each names the request that wrote it and where it belongs, and
//! the rest of its bytes follow from those, so a read can be recorded in a few bytes and lose nothing.

use serde::{Deserialize, Serialize};

use crate::history::Id;

pub const SECTOR: usize = 512;
/// Sectors in a 4 KiB block, the unit of atomicity.
pub const BLOCK: u32 = 8;
/// Sectors in a MiB.
pub const MIB: u32 = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    Zero,
    Data(Id),
    /// An intact sector of that write, at the wrong offset.
    Misplaced(Id),
    Garbage,
}

/// Makes and reads one run's sectors. The salt turns another run's sectors into garbage.
#[derive(Clone, Copy)]
pub struct Pattern {
    pub salt: u64,
}

impl Pattern {
    pub fn fill(self, write: Id, first: u32, data: &mut [u8]) {
        for (sector, bytes) in (first..).zip(data.chunks_exact_mut(SECTOR)) {
            let label = u64::from(write) << 32 | u64::from(sector);
            bytes[..8].copy_from_slice(&label.to_le_bytes());
            fastrand::Rng::with_seed(label ^ self.salt).fill(&mut bytes[8..]);
        }
    }

    /// Runs of (sectors, value).
    pub fn recognise(self, first: u32, data: &[u8]) -> Vec<(u32, Value)> {
        let mut runs: Vec<(u32, Value)> = Vec::new();
        for (sector, bytes) in (first..).zip(data.chunks_exact(SECTOR)) {
            let value = self.value(sector, bytes);
            match runs.last_mut() {
                Some((count, last)) if *last == value => *count += 1,
                _ => runs.push((1, value)),
            }
        }
        runs
    }

    fn value(self, sector: u32, bytes: &[u8]) -> Value {
        let mut expected = [0; SECTOR];
        if bytes == expected {
            return Value::Zero;
        }
        let label = u64::from_le_bytes(*bytes.first_chunk().expect("a whole sector"));
        let (write, home) = ((label >> 32) as Id, label as u32);
        if home == u32::MAX {
            return Value::Garbage;
        }
        self.fill(write, home, &mut expected);
        match (bytes == expected, home == sector) {
            (true, true) => Value::Data(write),
            (true, false) => Value::Misplaced(write),
            (false, _) => Value::Garbage,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_sector_is_told_apart() {
        let pattern = Pattern { salt: 1 };
        let mut data = vec![0; 7 * SECTOR];
        pattern.fill(7, 10, &mut data[..3 * SECTOR]);
        data[3 * SECTOR - 1] ^= 1;
        pattern.fill(8, 99, &mut data[4 * SECTOR..5 * SECTOR]);
        Pattern { salt: 2 }.fill(9, 15, &mut data[5 * SECTOR..6 * SECTOR]);
        data[6 * SECTOR..].fill(0xff);
        assert_eq!(
            pattern.recognise(10, &data),
            [
                (2, Value::Data(7)),
                (1, Value::Garbage),
                (1, Value::Zero),
                (1, Value::Misplaced(8)),
                (2, Value::Garbage)
            ]
        );
    }
}
