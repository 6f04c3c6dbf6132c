//! What has changed between two snapshots of a disk.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Bytes that may differ between two snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangedRange {
    pub offset: u64,
    pub length: u64,
    /// The new snapshot has a hole there.
    pub zero: bool,
}

impl ChangedRange {
    pub fn end(&self) -> u64 {
        self.offset + self.length
    }

    /// Adds it to a list of earlier ranges, as part of the last if it continues that.
    pub fn append_to(self, ranges: &mut Vec<Self>) {
        match ranges.last_mut() {
            Some(last) if (last.end(), last.zero) == (self.offset, self.zero) => last.length += self.length,
            _ => ranges.push(self),
        }
    }
}

/// One stretch of a diff. Up to `end`, every byte outside `changes` is the same in both snapshots.
///
/// The old snapshot counts as cut off, or extended with zeros, to the new one's size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiffPage {
    /// In order.
    pub changes: Vec<ChangedRange>,
    /// Where the next page begins.
    pub end: u64,
    /// Of the new snapshot. The last page ends there.
    pub size: u64,
    /// The `content_id`s of the two snapshots. Pages belong to one diff only if they agree in both.
    pub old_id: Option<String>,
    pub new_id: String,
}
