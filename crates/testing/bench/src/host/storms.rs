//! A harder host: no guest is on the 4 KiB grid, and a few now and then write as fast as a link can carry.

use super::{Operation, PERIOD_US, Recorded, disks, draw};
use crate::block::{BLOCK_SIZE, SECTOR_SIZE};

/// Where old partitioning tools began the first partition.
pub(super) const FIRST_SECTOR: u64 = 63;
/// The last so many disks, which are otherwise nearly idle. Each has one storm, in its own part of the period.
const STORMING_DISKS: usize = 3;
const SHORTEST_US: u64 = 1_000_000;
const LONGEST_US: u64 = 2_000_000;
/// A full queue of these doesn't reach round a disk of 64 MiB, and so doesn't overlap itself.
const WRITE_BYTES: u64 = 256 << 10;

/// One period's storm, if this disk has any: writes in order, and then a flush. All but one guest leave gaps.
pub(super) fn requests(index: usize, seed: u64, bytes_per_second: u64) -> Vec<Recorded> {
    let Some(turn) = index.checked_sub(disks().len() - STORMING_DISKS) else { return Vec::new() };
    let part_us = PERIOD_US / STORMING_DISKS as u64;
    let from_us = turn as u64 * part_us + draw(seed, disks().len() + turn) % (part_us - LONGEST_US);
    let length_us = SHORTEST_US + draw(!seed, disks().len() + turn) % (LONGEST_US - SHORTEST_US);
    let count = (bytes_per_second * length_us / 1_000_000).div_ceil(WRITE_BYTES);
    // Writes that follow on share a block, so a server may take them one at a time, and never fill its link.
    let step = WRITE_BYTES + if turn == 0 { 0 } else { BLOCK_SIZE as u64 };
    let sector = |byte: u64| FIRST_SECTOR + byte / SECTOR_SIZE as u64;
    let writes = (0..count).map(|write| Recorded {
        at_us: from_us + write * length_us / count,
        operation: Operation::Write,
        sectors: sector(write * step)..sector(write * step + WRITE_BYTES),
    });
    let flush = Recorded { at_us: from_us + length_us, operation: Operation::Flush, sectors: 0..0 };
    writes.chain([flush]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_guests_storm_at_the_rate_for_a_second_or_two_in_each_period() {
        for seed in 0..20 {
            let storms = (0..disks().len()).map(|index| requests(index, seed, 500_000_000));
            let storms: Vec<_> = storms.filter(|storm| !storm.is_empty()).collect();
            assert_eq!(storms.len(), 3);
            for storm in storms {
                let (flush, writes) = storm.split_last().unwrap();
                let seconds = (flush.at_us - writes[0].at_us) as f64 / 1e6;
                let rate = (writes.len() as u64 * WRITE_BYTES) as f64 / seconds;
                assert!((1.0..2.0).contains(&seconds) && flush.at_us < PERIOD_US, "{seconds}");
                assert!((rate / 500e6 - 1.0).abs() < 0.001, "{rate}");
            }
        }
    }
}
