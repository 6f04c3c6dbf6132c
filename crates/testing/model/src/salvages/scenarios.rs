//! The histories whose copies are explored.

use super::Rule;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// A letter for each record: `w` writes the block, `o` writes another, `s` takes the snapshot and `d` deletes it.
    pub log: &'static str,
    /// The records after this many are lost.
    pub intact: u64,
    /// Where write-backs end. Each copy begins with any of those.
    pub checkpoints: &'static [u64],
}

const OVERWRITE: Scenario =
    Scenario { name: "salvage_overwrite", log: "wwoow", intact: 4, checkpoints: &[1, 2, 4, 5] };
const SNAPSHOT: Scenario =
    Scenario { name: "salvage_snapshot", log: "wswowd", intact: 4, checkpoints: &[2, 4, 6] };
const DELETION: Scenario =
    Scenario { name: "salvage_lost_deletion", log: "wsodw", intact: 3, checkpoints: &[1, 3, 5] };
const LONG: Scenario =
    Scenario { name: "salvage_long", log: "wswwowdw", intact: 5, checkpoints: &[2, 3, 4, 5, 8] };

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[OVERWRITE, SNAPSHOT, DELETION];
pub const DEEP: &[Scenario] = &[LONG];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::FetchOnlyFills, OVERWRITE),
    (Rule::FetchOnlyFills, DELETION),
    (Rule::DropNeedsEvidence, OVERWRITE),
    (Rule::DropNeedsBytes, SNAPSHOT),
    (Rule::HomesCompareEvidence, OVERWRITE),
];
