//! Whose operations may have been in a last frame that can't be read, and that no blank sector shows to be unfinished.
//!
//! After a reboot, one that a power cut spoiled can't be told from one that was synced, acknowledged and then damaged.

use std::collections::BTreeSet;

use kelpie_types::LogId;
use serde::{Deserialize, Serialize};

/// As many as surely fit in the manifest.
pub const LOGS_MAX: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dropped {
    Of(BTreeSet<LogId>),
    /// There were too many to list, or no table is left.
    OfAnyLog,
}

impl Default for Dropped {
    fn default() -> Self {
        Self::Of(BTreeSet::new())
    }
}

impl Dropped {
    pub fn concerns(&self, log: LogId) -> bool {
        match self {
            Self::Of(logs) => logs.contains(&log),
            Self::OfAnyLog => true,
        }
    }

    pub(crate) fn add(&mut self, more: Vec<LogId>) {
        if let Self::Of(logs) = self {
            logs.extend(more);
            if logs.len() > LOGS_MAX {
                *self = Self::OfAnyLog;
            }
        }
    }
}
