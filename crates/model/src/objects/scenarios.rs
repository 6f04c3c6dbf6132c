//! The bounds within which objects are explored.

use Sight::*;

use super::Change::{self, Delete, Snapshot, Trim, Write};
use super::Rule;

#[derive(Clone, Copy, Debug)]
pub enum Histories {
    /// Every log of up to this many records.
    UpTo(u8),
    Just(&'static [Change]),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Gateway {
    /// It folds and checkpoints step by step, on the strength of these holders' answers.
    Running,
    /// The whole log is checkpointed on holders outside the model, and every merge and Retain that any
    /// gateway could have sent is still on its way. With no progress to track, the logs can be longer.
    Finished,
}

/// How often each thing may still happen. Merges, Retains and their repetition are unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub gateway_crashes: u8,
    pub tears: u8,
    /// Holders emptied or rolled back. At most two.
    pub losses: u8,
    pub backups: u8,
    pub fetches: u8,
    pub drops: u8,
}

/// A situation that shows a scenario to be testing what it is meant to.
#[derive(Clone, Copy, Debug)]
pub enum Sight {
    Patch,
    Discarded,
    Torn,
    AheadOfSuccessor,
    SourceMovesOn,
    SurplusConfirmed,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub histories: Histories,
    pub gateway: Gateway,
    pub holders: usize,
    /// The homes in each epoch. Each holder learns of the next epoch in its own time.
    pub homes: &'static [&'static [usize]],
    pub budget: Budget,
    pub reaches: &'static [Sight],
}

const NOTHING: Budget = Budget { gateway_crashes: 0, tears: 0, losses: 0, backups: 0, fetches: 0, drops: 0 };

/// Merges, one of them torn, and Retains in every order.
const ONE_COPY: Scenario = Scenario {
    name: "one_copy",
    histories: Histories::UpTo(8),
    gateway: Gateway::Finished,
    holders: 1,
    homes: &[&[0]],
    budget: Budget { tears: 1, ..NOTHING },
    reaches: &[Patch, Discarded, Torn],
};

/// Either end of a fetch changes, or loses its copy, half way.
const FETCH: Scenario = Scenario {
    name: "fetch",
    histories: Histories::UpTo(4),
    gateway: Gateway::Finished,
    holders: 2,
    homes: &[&[0]],
    budget: Budget { losses: 1, fetches: 1, ..NOTHING },
    reaches: &[SourceMovesOn, Discarded],
};

/// Retain can lower a floor at the source alone.
const FETCH_AFTER_FOLD: Scenario = Scenario {
    name: "fetch_after_fold",
    histories: Histories::Just(&[Write(0), Snapshot, Write(0), Trim(0), Snapshot, Write(0)]),
    gateway: Gateway::Finished,
    holders: 2,
    homes: &[&[0]],
    budget: Budget { tears: 1, fetches: 2, ..NOTHING },
    reaches: &[Discarded, Patch],
};

/// A successor folds to another boundary than the gateway that crashed.
const WRITE_BACK: Scenario = Scenario {
    name: "write_back",
    histories: Histories::UpTo(3),
    gateway: Gateway::Running,
    holders: 4,
    homes: &[&[0, 1, 2]],
    budget: Budget { gateway_crashes: 1, ..NOTHING },
    reaches: &[AheadOfSuccessor, Patch, Discarded],
};

/// A torn merge, a crashed gateway and a lost holder, with recovery under way.
const TORN_WRITE_BACK: Scenario = Scenario {
    name: "torn_write_back",
    histories: Histories::Just(&[Write(0), Write(1)]),
    gateway: Gateway::Running,
    holders: 4,
    homes: &[&[0, 1, 2]],
    budget: Budget { gateway_crashes: 1, tears: 1, losses: 1, fetches: 1, ..NOTHING },
    reaches: &[Torn, AheadOfSuccessor, SourceMovesOn],
};

/// A snapshot is written back while a holder rolls back.
const SNAPSHOT_WRITE_BACK: Scenario = Scenario {
    name: "snapshot_write_back",
    histories: Histories::Just(&[Write(0), Snapshot, Write(0), Write(1)]),
    gateway: Gateway::Running,
    holders: 4,
    homes: &[&[0, 1, 2]],
    budget: Budget { gateway_crashes: 1, losses: 1, backups: 1, ..NOTHING },
    reaches: &[AheadOfSuccessor],
};

/// Two nodes in different epochs each take the other for a home.
const CROSSED_DROPS: Scenario = Scenario {
    name: "crossed_drops",
    histories: Histories::Just(&[Write(0)]),
    gateway: Gateway::Running,
    holders: 4,
    homes: &[&[0, 1, 2], &[0, 1, 3]],
    budget: Budget { tears: 1, fetches: 2, drops: 2, ..NOTHING },
    reaches: &[SurplusConfirmed, Torn],
};

/// A stand-in is sent more while it asks whether it may drop its copy.
const DROP_DURING_WRITES: Scenario = Scenario {
    name: "drop_during_writes",
    histories: Histories::Just(&[Write(0), Write(1)]),
    gateway: Gateway::Running,
    holders: 4,
    homes: &[&[0, 1, 2], &[0, 1, 3]],
    budget: Budget { fetches: 1, drops: 1, ..NOTHING },
    reaches: &[SurplusConfirmed],
};

/// Longer logs around a fetch.
const LONG_FETCH: Scenario = Scenario {
    name: "long_fetch",
    histories: Histories::UpTo(5),
    gateway: Gateway::Finished,
    holders: 2,
    homes: &[&[0]],
    budget: Budget { losses: 1, fetches: 1, ..NOTHING },
    reaches: &[SourceMovesOn],
};

/// Two fetches, a tear and a rollback.
const FETCH_WITH_FAULTS: Scenario = Scenario {
    name: "fetch_with_faults",
    histories: Histories::Just(&[Write(0), Write(1), Write(0), Write(0)]),
    gateway: Gateway::Finished,
    holders: 2,
    homes: &[&[0]],
    budget: Budget { tears: 1, losses: 1, backups: 1, fetches: 2, ..NOTHING },
    reaches: &[SourceMovesOn, Torn],
};

/// Longer logs around a gateway's crash.
const LONG_WRITE_BACK: Scenario = Scenario {
    name: "long_write_back",
    histories: Histories::UpTo(4),
    gateway: Gateway::Running,
    holders: 4,
    homes: &[&[0, 1, 2]],
    budget: Budget { gateway_crashes: 1, ..NOTHING },
    reaches: &[AheadOfSuccessor],
};

/// A snapshot comes and goes amid a crash, a tear and a fetch.
const SNAPSHOT_LIFE: Scenario = Scenario {
    name: "snapshot_life",
    histories: Histories::Just(&[Write(0), Snapshot, Write(0), Delete(2)]),
    gateway: Gateway::Running,
    holders: 4,
    homes: &[&[0, 1, 2]],
    budget: Budget { gateway_crashes: 1, tears: 1, fetches: 1, ..NOTHING },
    reaches: &[AheadOfSuccessor, Torn],
};

/// A partition moves away and back.
const HOME_AND_BACK: Scenario = Scenario {
    name: "home_and_back",
    histories: Histories::Just(&[Write(0)]),
    gateway: Gateway::Running,
    holders: 4,
    homes: &[&[0, 1, 2], &[0, 1, 3], &[0, 1, 2]],
    budget: Budget { tears: 1, losses: 1, fetches: 1, drops: 3, ..NOTHING },
    reaches: &[SurplusConfirmed],
};

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[
    ONE_COPY,
    FETCH,
    FETCH_AFTER_FOLD,
    WRITE_BACK,
    TORN_WRITE_BACK,
    SNAPSHOT_WRITE_BACK,
    CROSSED_DROPS,
    DROP_DURING_WRITES,
];

/// Checked by the `deep` example.
pub const DEEP: &[Scenario] = &[LONG_FETCH, FETCH_WITH_FAULTS, LONG_WRITE_BACK, SNAPSHOT_LIFE, HOME_AND_BACK];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::FloorKeepsSnapshots, ONE_COPY),
    (Rule::ReplacerInheritsFloor, ONE_COPY),
    (Rule::PatchIsNoVersion, ONE_COPY),
    (Rule::ReadChecksVersion, ONE_COPY),
    (Rule::LaterFloorMeansGone, ONE_COPY),
    (Rule::WriteBackOnThree, WRITE_BACK),
    (Rule::RetainSparesNewerBlocks, ONE_COPY),
    (Rule::FoldLowersFloor, ONE_COPY),
    (Rule::FetchGainsFirstCoverage, FETCH),
    (Rule::FetchSendsLoweredFloors, FETCH_AFTER_FOLD),
    (Rule::FetchChecksSource, FETCH),
    (Rule::FetchGainsOnlyWhatItAsked, FETCH),
    (Rule::FetchRepairsDamage, TORN_WRITE_BACK),
    (Rule::DropNeedsAllHomes, CROSSED_DROPS),
    (Rule::DropNeedsUndamaged, CROSSED_DROPS),
    (Rule::DropInOneEpoch, CROSSED_DROPS),
    (Rule::DropRechecksCopy, DROP_DURING_WRITES),
];

/// Rules whose removal has done no harm, with a scenario that gives it the chance.
pub const HARMLESS: &[(Rule, Scenario)] = &[(Rule::RetainWaitsForVersion, ONE_COPY)];
