//! The keeper's files, on a fake drive, against a model.

mod crashes;
mod damage;
mod rig;
mod space;
