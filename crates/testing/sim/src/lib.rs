//! Whole clusters of real nodes in a seeded, fake world.
//!
//! [`Cluster`] is the harness, for scripted tests. [`run_seed`] makes up a cluster, a workload and faults
//! from one number, and has `judge` check every answer. Nodes are driven only through the `Control` and
//! `Exports` traits, and the checks share no code with them. A broken promise is a panic.

mod cluster;
mod connection;
mod families;
mod guest;
mod judge;
mod kinds;
mod laps;
mod logging;
mod restores;
pub mod storm;
mod swarm;

pub use cluster::{Cluster, Layout, Member, STEADY_BUSY_SHARE, Server};
pub use connection::{Connection, follow_to_its_thread};
pub use families::{FamilyTally, run_seed_with_families};
pub use guest::Guest;
pub use kinds::{Kind, SWEEP};
pub use laps::run_seed_with_laps;
pub use logging::print_logs;
pub use restores::{Tally, run_seed_with_restores};
pub use swarm::{
    Extras, Summary, UncheckedOk, Work, run_seed, run_seed_and_fill, run_seed_in_a_fleet,
    run_seed_with_chores, run_seed_with_drivers, run_seed_with_gateways, run_seed_with_groups,
    run_seed_with_resumes, run_seed_with_runs, scaled_bounds,
};
