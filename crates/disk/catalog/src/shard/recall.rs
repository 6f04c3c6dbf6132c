//! Reading a shard that has no owner, from a checkpoint and some keepers' records.

use std::collections::BTreeMap;

use kelpie_node_api::DiskSummary;
use kelpie_types::{Branch, DiskId};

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
    /// same, since it tells what the disk's own log has committed, and it shows which listing it follows.
    pub fn recall(&self, changes: &[Change]) -> BTreeMap<DiskId, Recalled> {
        let listed = |disk: &DiskId| (*disk, (self.entries[disk].branch, &self.entries[disk].listing));
        let mut listings: BTreeMap<DiskId, (Branch, &Listing)> =
            self.listed_entries().map(|(disk, _)| listed(disk)).collect();
        let (mut published, mut updates) = (BTreeMap::new(), Vec::new());
        for change in changes {
            match *change {
                Change::Publish { disk, ref name, .. } => drop(published.insert(disk, name.as_str())),
                Change::UpdateV9(disk, ref listing) => {
                    updates.push((disk, listing, Branch::ZERO, Branch::ZERO))
                }
                Change::Update { disk, ref listing, branch, replaces }
                | Change::UpdateWithSnapshots { disk, ref listing, branch, replaces, .. } => {
                    updates.push((disk, listing, branch, replaces));
                }
                _ => {}
            }
        }
        updates.retain(|(disk, ..)| {
            listings.contains_key(disk) || matches!(self.fate(*disk), Fate::Creating | Fate::Unissued)
        });
        // An update of one branch may have to wait for that of the branch before.
        let mut waiting = usize::MAX;
        while updates.len() < waiting {
            waiting = updates.len();
            updates.retain(|&(disk, listing, branch, replaces)| {
                let known = listings.entry(disk).or_insert((branch, listing));
                let is_newer =
                    if known.0 == branch { known.1.as_of < listing.as_of } else { known.0 == replaces };
                if is_newer {
                    *known = (branch, listing);
                }
                known.0 != branch
            });
        }
        let listings = listings.into_iter().map(|(disk, (_, listing))| (disk, listing));
        let recall = |(disk, listing): (DiskId, &Listing)| {
            let name = self.name_of(disk).or(published.get(&disk).copied()).map(String::from);
            (disk, Recalled { name, reserved_at: listing.reserved_at.clone() })
        };
        listings.filter(|(_, listing)| !listing.deleted).map(recall).collect()
    }
}
