//! The keeper's files, on a fake drive, against a model.

mod crashes;
mod damage;
mod ends;
mod eras;
mod hiccups;
mod incarnations;
mod laps;
mod rereading;
mod rig;
mod space;
mod stale_sectors;
