//! The CSI driver. `docs/kubernetes.md` is the manual, and `journal/csi-driver.md` has the reasons.
//!
//! A volume is a disk, and a host has it as a mapped device. Each call looks at the cluster and the host,
//! so any may be cut short and repeated. One host at a time is the reservation's doing.
//!
//! `server` takes the calls of `spec`. `controller` and `snapshots` answer those about the cluster, and `node` those
//! about a host, with `filesystem`, `formatting` and `mounts`. `volume` ties a volume's id to its disk.

mod controller;
mod filesystem;
mod formatting;
mod mounts;
mod node;
mod server;
mod snapshots;
pub mod spec;
mod status;
mod volume;

pub use server::{DRIVER_NAME, Plugin, serve};
pub use volume::Prefix;

type Result<T = ()> = std::result::Result<T, tonic::Status>;
