//! Whole clusters in the fake world: scripted scenarios, and a sample of seeds. Times are virtual.

mod bounds;
mod checking;
mod clocks;
mod confirming;
mod drives;
mod failover;
mod fleet;
mod following;
mod inodes;
mod late_holders;
mod lineage;
mod links;
mod losses;
mod many_drives;
mod message_loss;
mod overload;
mod patches;
mod power_cuts;
mod racks;
mod reads;
mod recovery;
mod regressions;
mod reservations;
mod resting;
mod rig;
#[cfg(feature = "sabotage")]
mod sabotage;
mod scrubbing;
mod seeds;
mod sessions;
mod sickness;
mod snapshots;
mod staging;
mod stakes;
mod storm;
