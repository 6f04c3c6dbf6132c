//! Reading a shard that has no owner, from a checkpoint and some keepers' records.

use std::collections::BTreeMap;

use kelpie_front::DiskSummary;
use kelpie_types::DiskId;

use super::Shard;
use crate::messages::{Change, Fate, Listing};

/// What can be told of a listed disk without its shard's owner.
pub struct Recalled {
    pub name: Option<String>,
    pub reserved_at: Vec<String>,
}

impl From<DiskSummary> for Recalled {
    fn from(disk: DiskSummary) -> Self {
        Self { name: Some(disk.name), reserved_at: disk.reserved_at }
    }
}

impl Shard {
    /// Death is for ever, so any checkpoint can show it. A burial is asked for only once nothing needs the disk,
    /// so that counts even if it was never committed.
    pub fn recalls_death_of(&self, disk: DiskId, changes: &[Change]) -> bool {
        self.fate(disk) == Fate::Dead
            || changes.iter().any(|it| matches!(*it, Change::Bury(dead, _) if dead == disk))
    }

    /// `changes` may be in any order, older than this state, or never committed. An update is true all the
    /// same, since it tells what the disk's own log has committed, and its position shows which is the newest.
    pub fn recall(&self, changes: &[Change]) -> BTreeMap<DiskId, Recalled> {
        let mut listings: BTreeMap<DiskId, &Listing> =
            self.names.values().map(|disk| (*disk, &self.entries[disk].listing)).collect();
        let mut published = BTreeMap::new();
        for change in changes {
            match change {
                Change::Publish { disk, name, .. } => drop(published.insert(*disk, name.as_str())),
                Change::Update(disk, listing)
                    if listings.contains_key(disk)
                        || matches!(self.fate(*disk), Fate::Creating | Fate::Unissued) =>
                {
                    let known = listings.entry(*disk).or_insert(listing);
                    if known.as_of < listing.as_of {
                        *known = listing;
                    }
                }
                _ => {}
            }
        }
        let recall = |(disk, listing): (DiskId, &Listing)| {
            let name = self.name_of(disk).or(published.get(&disk).copied()).map(String::from);
            (disk, Recalled { name, reserved_at: listing.reserved_at.clone() })
        };
        listings.into_iter().filter(|(_, listing)| !listing.deleted).map(recall).collect()
    }
}
