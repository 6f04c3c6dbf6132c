//! Proving, across a restart, that the files have lost nothing that was synced.
//!
//! Nothing in the files can show that: an older copy of them is just as consistent, and a damaged last
//! frame looks like a torn one. So the last frame is noted in the run directory, which a rollback of
//! the drive doesn't touch, before any `sync` reports it.
//!
//! | The marker names                      | The files are | The incarnation is |
//! |---------------------------------------|---------------|--------------------|
//! | the last frame, or the one before it  | proven whole  | kept               |
//! | a frame later than any that was found | damaged       | new                |
//! | anything else, or there is none       | unproven      | new                |

use kelpie_env::Marker;
use kelpie_types::{Incarnation, codec};
use serde::{Deserialize, Serialize};

use crate::frame::FrameId;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Progress {
    pub incarnation: Incarnation,
    pub synced: FrameId,
}

impl Progress {
    pub fn load(marker: &dyn Marker) -> Option<Self> {
        codec::decode(&marker.load()?).ok()
    }

    pub fn store(self, marker: &dyn Marker) {
        marker.store(&codec::encode(&self));
    }
}
