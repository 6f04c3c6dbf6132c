//! Settings of the nodes and of the load, each of which steers the work onto one of Kelpie's fast paths.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::batch::Options;
use crate::record::UNLIMITED_RATE;

const VM_DISKS: usize = 2;

/// In all but the first, VMs use vhost-user, beside tools that use NBD.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// NBD alone
    Plain,
    /// Twice as many VMs on vhost-user, and nothing else special
    Vhost,
    /// Writes of 16 KiB and more go straight to their holders
    Staged,
    /// 384 requests in flight on each disk
    Deep,
    /// One request after another with no pause, which makes nodes poll
    Serial,
    /// The same, with polling switched off
    Unpolled,
    /// Disks that saturate their gateways, beside quiet ones
    Hogs,
    /// NBD clients with huge queues, which often close without waiting, beside the usual guests
    Floods,
    /// Clones of shared images, on two gateways with room to cache them
    Clones,
    /// Many disks that fall idle, and then wake
    Drowsy,
    /// Resize, flatten, import and export
    Chores,
    /// Four disks that are reserved for VMs, beside two that aren't
    Reserved,
    /// Thirty-two small disks, so that any three nodes are likely to be some log's quorum
    Crowd,
    /// Guests that stay with a gateway for long enough that their logs follow it
    Residents,
    /// A third of all requests are of 32 to 256 KiB, which are staged and travel apart from the small
    Bulk,
    /// Up to twelve snapshots of each disk, taken, read and deleted in quick succession
    Snapshots,
    /// The threads I/O engine, in place of io_uring
    Threads,
    /// Guests' disks keep moving between their gateways' threads, which takes four cores
    Restless,
}

impl Mode {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }

    /// For the nodes, on top of our own.
    pub fn environment(self) -> &'static [(&'static str, &'static str)] {
        match self {
            Mode::Staged => &[("KELPIE_STAGE_FROM", "16K"), ("KELPIE_STAGE_ABOVE", "0")],
            Mode::Unpolled => &[("KELPIE_POLLING", "off")],
            Mode::Threads => &[("KELPIE_IO_ENGINE", "threads")],
            Mode::Restless => &[("KELPIE_BALANCING", "random")],
            _ => &[],
        }
    }

    pub fn adjust(self, options: &mut Options) {
        let load = &mut options.load;
        match self {
            Mode::Plain | Mode::Vhost | Mode::Staged | Mode::Threads | Mode::Restless => {}
            Mode::Deep => (load.depth, load.rate) = (384, 4000),
            Mode::Serial | Mode::Unpolled => (load.depth, load.rate) = (1, UNLIMITED_RATE),
            Mode::Hogs => (load.hogs, load.gateways, load.depth, load.rate) = (2, Some(2), 1, 200),
            Mode::Floods => (load.deserters, load.disks, load.gateways) = (4, load.disks + 4, Some(2)),
            Mode::Clones => {
                (load.from_images, load.gateways) = (true, Some(2));
                options.cache_size = "128M".into();
            }
            Mode::Drowsy => (load.disks, load.drowsy_disks) = (2, 10),
            Mode::Reserved => (load.reserved, load.disks, load.drowsy_disks) = (4, load.disks + 2, 0),
            Mode::Crowd => {
                (load.disks, load.drowsy_disks, load.disk_mib, load.depth, load.rate) = (32, 0, 8, 2, 100);
            }
            Mode::Chores => load.chores = true,
            Mode::Residents => (load.disks, load.stay, load.rate) = (8, 14, 500),
            Mode::Bulk => (load.large_share, load.depth, load.rate) = (33, 16, 400),
            Mode::Snapshots => (load.snapshots, load.disk_mib) = (12, 12),
        }
        // So that every fault meets VMs. They come on top, since URLs need their share too. Only a VM can use
        // vhost-user, so all of these do.
        if load.reserved == 0 {
            let count = if self == Mode::Vhost { 2 * VM_DISKS } else { VM_DISKS };
            (load.disks, load.reserved, load.vhost_share) = (load.disks + VM_DISKS, count, 100);
        }
    }

    /// Tallies that must not be zero, or the trial has missed its point.
    pub fn evidence(self) -> &'static [&'static str] {
        match self {
            Mode::Staged | Mode::Bulk => &["kelpie_staged_bytes_total"],
            Mode::Clones => &["kelpie_cache_hits_total", "disk clone"],
            Mode::Hogs => &["kelpie_contended_steps_total"],
            Mode::Restless => &["kelpie_relocations_total"],
            Mode::Drowsy => &["naps"],
            Mode::Reserved => &["disk attach", "disk detach"],
            Mode::Chores => &["disk import"],
            Mode::Residents => &["logs that followed a gateway"],
            Mode::Snapshots => &["snapshot delete"],
            _ => &[],
        }
    }
}
