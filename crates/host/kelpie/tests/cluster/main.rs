//! Whole clusters of real processes, driven from outside as a user would: by NBD, the `kelpie` command
//! and signals. docs/behaviours.md says which test shows what.
//!
//! A failing test prints the end of each node's log. Set `KELPIE_KEEP=1` to keep its folder too.

mod access;
mod addresses;
mod anchors;
mod backups;
mod bad_input;
mod bench;
mod bounds;
mod btrfs;
mod checking;
mod cinder;
mod clients;
mod csi;
mod damage;
mod data_path;
mod drivers;
mod drives;
mod failures;
mod formats;
mod founders;
mod gateway_only;
mod gateways;
mod groups;
mod guests;
mod harness;
mod host_limits;
mod hostile;
mod insight;
mod libvirt;
mod lineage;
mod links;
mod membership;
mod migration;
mod operations;
mod outages;
mod package;
mod power_cuts;
mod predecessors;
mod proxmox;
mod reservations;
mod restarts;
mod resuming;
mod returning;
mod secrets;
mod shards;
mod sickness;
mod slips;
mod slow_requests;
mod snapshots;
mod sockets;
mod tenants;
mod unmounted;
mod urls;
mod voters;
