//! The main load: the 67 guests of one host at its peak.
//!
//! `traces/host.txt` gives each disk 30 s of a recording from `trace`, which `replay` plays round and round.
//! `setup` makes, fills and clones the disks, and plans their snapshots. `statistics` describes the result.
//! `surge` says which requests are part of one, and `ideal` what writes would wait if only a link held them up.
//! `storms` makes the load harder.

mod ideal;
mod replay;
mod setup;
mod statistics;
mod storms;
mod surge;
mod trace;

use std::sync::LazyLock;

pub use ideal::ideal_report;
pub(crate) use replay::{Replay, Replays};
pub use setup::{Site, set_up};
pub use statistics::Statistics;
pub(crate) use surge::SurgeMeter;
pub(crate) use trace::{Operation, Recorded};

use crate::block::{GOLDEN, scramble};

/// As long as the main number's two phases, so that they meet the same requests.
const PERIOD_US: u64 = 30_000_000;
/// The main number is the wait of writes up to this size.
const SMALL_REQUEST_MAX: u64 = 64 << 10;

#[derive(Debug)]
pub struct HostDisk {
    pub recording: &'static str,
    /// Where in the recording its 30 s begin.
    pub from_second: u64,
    pub bytes: u64,
    /// Which image it is a clone of. An image is as large as its clones.
    pub image: Option<usize>,
}

/// The busiest come first.
pub fn disks() -> &'static [HostDisk] {
    static DISKS: LazyLock<Vec<HostDisk>> = LazyLock::new(|| {
        let lines = include_str!("../../traces/host.txt").lines().filter(|line| !line.starts_with('#'));
        lines.map(|line| parse(line).expect("the host's table is well formed")).collect()
    });
    &DISKS
}

fn parse(line: &'static str) -> Option<HostDisk> {
    let [recording, from_second, mib, image] = *line.split_whitespace().collect::<Vec<_>>() else {
        return None;
    };
    Some(HostDisk {
        recording,
        from_second: from_second.parse().ok()?,
        bytes: mib.parse::<u64>().ok()? << 20,
        image: if image == "-" { None } else { Some(image.parse().ok()?) },
    })
}

/// The disk's number in the stamps that it starts out with. Images are numbered after the disks.
pub(crate) fn filled_as(index: usize, clones: bool) -> u32 {
    disks()[index].image.filter(|_| clones).map_or(index, |image| disks().len() + image) as u32
}

/// A random number for one disk. It comes from no library, so that no upgrade can change the load.
fn draw(seed: u64, index: usize) -> u64 {
    scramble(scramble(seed ^ GOLDEN).wrapping_add(GOLDEN.wrapping_mul(index as u64 + 1)))
}
